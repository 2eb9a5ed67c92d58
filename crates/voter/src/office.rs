//! What a voter does only while it leads. Each leader starts afresh, from what the log says.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use chunkcast_consensus::{Replica, SeatChange};
use chunkcast_placement::{Command, Ledger};
use chunkcast_wire::timeouts::{CLAIM_EXPIRY, LEADER_PAUSED};
use chunkcast_wire::{ServerId, Time};

use crate::VoterConfig;
use crate::healer::Healer;
use crate::liveness::Liveness;
use crate::machine::{batch_entry, seating_entry};
use crate::progress::Hindrances;
use crate::seating::{Move, Seating, Servers};
use crate::warrants::Warrants;

/// A silence is recorded in the log each time that it has grown by this much. An election forgets
/// at most that, and a dead server costs the log one small command in that time.
const RECORD_SILENCE_EVERY: Duration = Duration::from_secs(2);

pub(crate) struct Office {
    pub term: u64,
    pub liveness: Liveness,
    pub healer: Healer,
    pub seating: Seating,
    pub hindrances: Hindrances,
    repair_after: Duration,
    listed_racks: BTreeMap<ServerId, u16>,
    last_tick: Time,
    /// How far the log had come at each recent tick: the bridge from this clock to log indexes.
    milestones: VecDeque<(Time, u64)>,
}

impl Office {
    pub fn new(now: Time, replica: &Replica, config: &VoterConfig) -> Office {
        let (repair_after, listed) = (config.repair_after, config.configured.members.iter());
        Office {
            term: replica.term(),
            liveness: Liveness::new(now),
            healer: Healer::new(replica.term()),
            seating: Seating::new(replica.seat(), repair_after),
            repair_after,
            listed_racks: listed.map(|(&server, it)| (server, it.location.rack)).collect(),
            hindrances: Hindrances::new(now),
            last_tick: now,
            milestones: VecDeque::new(),
        }
    }

    /// Whether the ledger holds all that earlier leaders committed.
    pub fn is_current(&self, ledger: &Ledger) -> bool {
        ledger.term() == self.term
    }

    /// A proposal that is refused or lost is made again on a later tick.
    pub fn tick(
        &mut self,
        now: Time,
        ledger: &Ledger,
        replica: &mut Replica,
        warrants: &mut Warrants,
        has_room: &dyn Fn(ServerId) -> bool,
        short_of_space: &[ServerId],
    ) {
        if now - std::mem::replace(&mut self.last_tick, now) > LEADER_PAUSED {
            self.liveness = Liveness::new(now);
            self.seating = Seating::new(replica.seat(), self.repair_after);
            self.milestones.clear();
        }
        self.milestones.push_back((now, ledger.index()));
        let expiry = self.expiry(now, ledger);
        if !self.is_current(ledger) || replica.leader_in_touch().is_none() {
            return;
        }
        self.liveness.inherit(ledger);
        // These bypass the intake, which would hand them to the next leader when they are stale.
        let mut batch = Vec::new();
        let commands = self.fences_and_silences(now, ledger).chain(expiry);
        commands.for_each(|command| command.append_to(&mut batch));
        if !batch.is_empty() {
            let _ = replica.propose(batch_entry(&batch));
        }
        // A change is committed before it is applied. In between, a removed seat would have no peer
        // to be judged by, and would pass for fit.
        let applied = ledger.map().seats.iter().map(|seat| (seat.id, seat.joining.is_none()));
        let committed = replica.seats().all().map(|(seat, _)| (seat, replica.seats().votes(seat)));
        if BTreeSet::from_iter(applied) != BTreeSet::from_iter(committed) {
            return;
        }
        let is_up = |server| self.liveness.route(now, server).is_some();
        let servers =
            Servers { is_up: &is_up, has_room, short_of_space, listed_racks: &self.listed_racks };
        match self.seating.next_move(now, ledger, &replica.peers(), &servers) {
            Some(Move::Change(change, joining)) => {
                // The warrant comes first in the log, so whoever has the seat can show it.
                if let SeatChange::AddLearner(_, server) = change
                    && let Some(warrant) = warrants.owed(ledger.map(), server)
                {
                    let mut batch = Vec::new();
                    Command::Warrant(warrant).append_to(&mut batch);
                    if replica.propose(batch_entry(&batch)).is_err() {
                        return;
                    }
                }
                match replica.change_seats(change, seating_entry(joining)) {
                    Ok(index) => tracing::info!(?change, index, "changing the seats"),
                    Err(reason) => tracing::debug!(?change, %reason, "the seats cannot change yet"),
                }
            }
            Some(Move::PromoteAbsent(seat)) => {
                if let Ok(index) = replica.promote_absent(seat, seating_entry(None)) {
                    tracing::warn!(
                        index,
                        "only three servers can vote, so the log needs all three"
                    );
                }
            }
            Some(Move::HandOver) => drop(replica.hand_over_except(now, &self.seating.damaged())),
            None => {}
        }
    }

    fn fences_and_silences(&self, now: Time, ledger: &Ledger) -> impl Iterator<Item = Command> {
        let may_fence = self.liveness.has_listened(now, self.repair_after);
        let unfenced = ledger.map().members.iter().filter(|(_, member)| !member.fenced);
        unfenced.filter_map(move |(&server, _)| {
            let session = ledger.session(server).0;
            let (silence, recorded) = (self.liveness.silence(now, server), ledger.silence(server));
            if may_fence && silence >= self.repair_after {
                tracing::warn!(%server, "fencing a silent server");
                Some(Command::Fence { server, session })
            } else if silence >= recorded + RECORD_SILENCE_EVERY {
                Some(Command::Silent { server, session, millis: silence.as_millis() as u64 })
            } else {
                (silence < recorded).then_some(Command::Silent { server, session, millis: 0 })
            }
        })
    }

    fn expiry(&mut self, now: Time, ledger: &Ledger) -> Option<Command> {
        let mut through = None;
        while let Some((_, index)) =
            self.milestones.pop_front_if(|(at, _)| now - *at >= CLAIM_EXPIRY)
        {
            through = Some(index);
        }
        through
            .filter(|&index| ledger.has_pending_through(index))
            .map(|through| Command::Expire { through })
    }
}
