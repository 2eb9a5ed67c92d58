//! What a voter does only while it leads. None of it is saved: each leader starts afresh.

use std::collections::VecDeque;
use std::time::Duration;

use chunkcast_consensus::Replica;
use chunkcast_placement::{Command, Ledger};
use chunkcast_wire::Time;

use crate::healer::Healer;
use crate::liveness::Liveness;
use crate::machine::{batch_entry, seating_entry};
use crate::seating::{Move, Seating};

const EXPIRE_AFTER: Duration = Duration::from_secs(10);
/// After a longer gap between ticks the leader was not listening, and blames nobody for silence.
const PAUSED_AFTER: Duration = Duration::from_millis(750);

pub(crate) struct Office {
    pub term: u64,
    pub liveness: Liveness,
    pub healer: Healer,
    seating: Seating,
    repair_after: Duration,
    last_tick: Time,
    /// How far the log had come at each recent tick: the bridge from this clock to log indexes.
    milestones: VecDeque<(Time, u64)>,
}

impl Office {
    pub fn new(now: Time, replica: &Replica, repair_after: Duration) -> Office {
        Office {
            term: replica.term(),
            liveness: Liveness::new(now),
            healer: Healer::new(replica.term()),
            seating: Seating::new(replica.seat(), repair_after),
            repair_after,
            last_tick: now,
            milestones: VecDeque::new(),
        }
    }

    /// Whether the ledger holds all that earlier leaders committed.
    pub fn is_current(&self, ledger: &Ledger) -> bool {
        ledger.term() == self.term
    }

    /// A proposal that is refused or lost is made again on a later tick.
    pub fn tick(&mut self, now: Time, ledger: &Ledger, replica: &mut Replica) {
        if now - std::mem::replace(&mut self.last_tick, now) > PAUSED_AFTER {
            self.liveness = Liveness::new(now);
            self.seating = Seating::new(replica.seat(), self.repair_after);
            self.milestones.clear();
        }
        self.milestones.push_back((now, ledger.index()));
        let expiry = self.expiry(now, ledger);
        if !self.is_current(ledger) || replica.leader_in_touch().is_none() {
            return;
        }
        // These bypass the intake, which would hand them to the next leader when they are stale.
        let mut batch = Vec::new();
        let commands = self.fences(now, ledger).chain(expiry);
        commands.for_each(|command| command.append_to(&mut batch));
        if !batch.is_empty() {
            let _ = replica.propose(batch_entry(&batch));
        }
        let is_up = |server| self.liveness.route(now, server).is_some();
        match self.seating.next_move(now, ledger, &replica.peers(), is_up) {
            Some(Move::Change(change, joining)) => {
                match replica.change_seats(change, seating_entry(joining)) {
                    Ok(index) => tracing::info!(?change, index, "changing the seats"),
                    Err(reason) => tracing::debug!(?change, %reason, "the seats cannot change yet"),
                }
            }
            Some(Move::HandOver) => drop(replica.hand_over(now)),
            None => {}
        }
    }

    fn fences(&self, now: Time, ledger: &Ledger) -> impl Iterator<Item = Command> {
        let unfenced = ledger.map().members.iter().filter(|(_, member)| !member.fenced);
        unfenced
            .filter(move |(server, _)| self.liveness.silence(now, **server) >= self.repair_after)
            .map(|(&server, _)| {
                tracing::warn!(%server, "fencing a silent server");
                Command::Fence { server, session: ledger.session(server).0 }
            })
    }

    fn expiry(&mut self, now: Time, ledger: &Ledger) -> Option<Command> {
        let mut through = None;
        while let Some((_, index)) =
            self.milestones.pop_front_if(|(at, _)| now - *at >= EXPIRE_AFTER)
        {
            through = Some(index);
        }
        through
            .filter(|&index| ledger.has_pending_through(index))
            .map(|through| Command::Expire { through })
    }
}
