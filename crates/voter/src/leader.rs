//! What a voter does only while it leads. Each leader starts afresh, from what the log says.

mod copysets;
pub mod healer;
mod liveness;
pub mod progress;
mod reconfiguration;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use chunkcast_consensus::{Replica, SeatChange};
use chunkcast_placement::{Command, Notice, StateMachine};
use chunkcast_wire::timeouts::{CLAIM_EXPIRY, LEADER_PAUSED};
use chunkcast_wire::{SeatId, ServerId, Space, Time};

use self::copysets::CopysetRenewal;
use self::healer::{Advice, Healer};
use self::liveness::Liveness;
use self::progress::{LagCause, LagCauses};
use self::reconfiguration::{Move, Reconfiguration, Servers};
use crate::applier::Applier;
use crate::entries::{propose_own, reconfiguration_entry};
use crate::survey::Survey;
use crate::voter_certificates::VoterCertificates;
use crate::{Out, VoterConfig};

/// A silence is recorded in the log each time that it has grown by this much. An election forgets
/// at most that, and a dead server costs the log one small command in that time.
const RECORD_SILENCE_EVERY: Duration = Duration::from_secs(2);

pub(crate) struct Leader {
    pub term: u64,
    pub liveness: Liveness,
    pub healer: Healer,
    /// Until then its survey may lack what earlier leaders committed.
    pub has_begun_healing: bool,
    reconfiguration: Reconfiguration,
    lag_causes: LagCauses,
    copysets: CopysetRenewal,
    repair_after: Duration,
    pub wanted_seats: usize,
    pub has_sound_table: bool,
    /// The log lives on its reserve, which nothing periodic may use up.
    pub is_rationed: bool,
    listed_racks: BTreeMap<ServerId, u16>,
    last_tick: Time,
    /// How far the log had come at each recent tick: the bridge from this clock to log indexes.
    milestones: VecDeque<(Time, u64)>,
}

impl Leader {
    pub fn new(now: Time, replica: &Replica, config: &VoterConfig) -> Leader {
        let (repair_after, listed) = (config.repair_after, config.configured.members.iter());
        Leader {
            term: replica.term(),
            liveness: Liveness::new(now),
            healer: Healer::new(replica.term()),
            has_begun_healing: false,
            reconfiguration: Reconfiguration::new(replica.seat(), repair_after),
            repair_after,
            wanted_seats: config.wanted_seats(&config.configured),
            has_sound_table: true,
            is_rationed: false,
            listed_racks: listed.map(|(&server, it)| (server, it.location.rack)).collect(),
            lag_causes: LagCauses::new(now),
            copysets: CopysetRenewal::new(now, config.copysets),
            last_tick: now,
            milestones: VecDeque::new(),
        }
    }

    /// Whether the state machine holds all that earlier leaders committed.
    fn is_current(&self, state_machine: &StateMachine) -> bool {
        state_machine.term() == self.term
    }

    /// A proposal that is refused or lost is made again on a later tick.
    pub fn tick(
        &mut self,
        now: Time,
        state_machine: &StateMachine,
        replica: &mut Replica,
        voter_certificates: &mut VoterCertificates,
        has_room: &dyn Fn(ServerId) -> bool,
        short_of_space: &[ServerId],
    ) {
        if now - std::mem::replace(&mut self.last_tick, now) > LEADER_PAUSED {
            self.liveness = Liveness::new(now);
            self.reconfiguration = Reconfiguration::new(replica.seat(), self.repair_after);
            self.milestones.clear();
        }
        self.milestones.push_back((now, state_machine.index()));
        let expiry = self.expiry(now, state_machine);
        if !self.is_current(state_machine) || replica.leader_in_touch().is_none() {
            return;
        }
        self.liveness.inherit(state_machine);
        // These bypass the intake, which would hand them to the next leader when they are stale.
        let active = state_machine.active_version();
        let [renewal, forget] = self.copysets.due(now, state_machine, !self.is_rationed);
        let waiver = self.copysets.waiver(now, state_machine);
        let upkeep =
            [expiry, waiver, renewal, forget, state_machine.excuse_beside_drained_servers()];
        let commands =
            self.fences_and_silences(now, state_machine).chain(upkeep.into_iter().flatten());
        if propose_own(replica, active, commands).is_err() {
            self.copysets.on_refused();
        }
        // A change is committed before it is applied. In between, a removed seat would have no peer
        // to be judged by, and would pass for fit.
        let applied =
            state_machine.map().seats.iter().map(|seat| (seat.id, seat.joining.is_none()));
        let committed = replica.seats().all().map(|(seat, _)| (seat, replica.seats().votes(seat)));
        if BTreeSet::from_iter(applied) != BTreeSet::from_iter(committed) {
            return;
        }
        let is_up = |server| self.liveness.route(now, server).is_some();
        let servers = Servers {
            is_up: &is_up,
            is_in_shortage: &|server| self.liveness.is_in_shortage(now, server),
            has_room,
            short_of_space,
            listed_racks: &self.listed_racks,
            wanted_seats: self.wanted_seats,
            has_sound_table: self.has_sound_table,
        };
        match self.reconfiguration.next_move(now, state_machine, &replica.peers(), &servers) {
            Some(Move::Change(change, joining)) => {
                // The voter certificate comes first in the log, so whoever has the seat can show it.
                if let SeatChange::AddLearner(_, server) = change
                    && let Some(voter_certificate) =
                        voter_certificates.owed(state_machine.map(), server)
                    && let command = Command::VoterCertificate(voter_certificate)
                    && propose_own(replica, active, [command]).is_err()
                {
                    return;
                }
                match replica.change_seats(change, reconfiguration_entry(joining)) {
                    Ok(index) => tracing::info!(?change, index, "changing the seats"),
                    Err(reason) => tracing::debug!(?change, %reason, "the seats cannot change yet"),
                }
            }
            Some(Move::PromoteAbsent(seat)) => {
                if let Ok(index) = replica.promote_absent(seat, reconfiguration_entry(None)) {
                    tracing::warn!(
                        index,
                        "only three servers can vote, so the log needs all three"
                    );
                }
            }
            Some(Move::HandOver) => {
                replica.hand_over_except(now, &self.reconfiguration.damaged());
            }
            None => {}
        }
    }

    /// Returns whether it proposed anything.
    pub fn hasten_copysets(
        &mut self,
        now: Time,
        state_machine: &StateMachine,
        replica: &mut Replica,
    ) -> bool {
        if self.is_rationed
            || !self.is_current(state_machine)
            || !self.copysets.is_urgent(state_machine)
        {
            return false;
        }
        let commands = self.copysets.due(now, state_machine, true).into_iter().flatten();
        let proposed = propose_own(replica, state_machine.active_version(), commands);
        proposed.inspect_err(|_| self.copysets.on_refused()).unwrap_or(false)
    }

    /// Call for each notice of each entry that is applied.
    pub fn on_notice(&mut self, now: Time, notice: &Notice, state_machine: &StateMachine) {
        match notice {
            Notice::Changed { id, entry, .. } => {
                self.healer.on_changed(now, id, entry, state_machine.map())
            }
            Notice::Retired(target) => self.healer.on_retired(target, state_machine.index()),
            Notice::Admitted { server, admission, .. } => {
                self.liveness.on_admitted(now, *server, admission)
            }
            _ => {}
        }
    }

    pub fn on_lag(&mut self, now: Time, follower: ServerId, cause: LagCause) {
        self.lag_causes.on_report(now, follower, cause);
    }

    /// That seat's table is damaged, so it must be replaced, and must not lead.
    pub fn on_damaged(&mut self, seat: SeatId) {
        self.reconfiguration.on_damaged(seat);
    }

    pub fn damaged_seats(&self) -> Vec<SeatId> {
        self.reconfiguration.damaged()
    }

    /// Hands over the lead if another voter's checkpoints are far quicker. `waited` is how long the present
    /// one has taken.
    pub fn give_way_if_held_up(&mut self, now: Time, replica: &mut Replica, waited: Duration) {
        if let Some(mut unfit) = self.lag_causes.as_slow(now, replica.seats(), waited) {
            unfit.extend(self.damaged_seats());
            replica.hand_over_except(now, &unfit);
        }
    }

    /// What servers should rebuild next, or `None` while the log allows no healing.
    pub fn advise(
        &mut self,
        now: Time,
        applier: &mut Applier,
        survey: &mut Survey,
        space: &dyn Fn(ServerId) -> Option<Space>,
        out: &mut Out,
    ) -> Option<Advice> {
        if !self.is_current(&applier.state_machine) || !applier.state_machine.allows_healing() {
            return None;
        }
        self.has_begun_healing = true;
        let is_up = |server| self.liveness.route(now, server).is_some();
        let can_rebuild = |server| is_up(server) && !space(server).is_some_and(|it| it.is_full());
        let mut advice = self.healer.advise(now, applier, &mut survey.backlog, is_up, can_rebuild);
        let servers = healer::Servers { is_up: &is_up, space };
        self.healer.balance(now, applier, survey, &servers, &mut advice, out);
        Some(advice)
    }

    fn fences_and_silences(
        &self,
        now: Time,
        state_machine: &StateMachine,
    ) -> impl Iterator<Item = Command> {
        let may_fence = self.liveness.has_listened(now, self.repair_after);
        let unfenced = state_machine.map().members.iter().filter(|(_, member)| !member.fenced);
        unfenced.filter_map(move |(&server, _)| {
            let session = state_machine.session(server).0;
            let (silence, recorded) =
                (self.liveness.silence(now, server), state_machine.silence(server));
            if may_fence && silence >= self.repair_after {
                tracing::warn!(%server, "fencing a silent server");
                Some(Command::Fence { server, session })
            } else if silence >= recorded + RECORD_SILENCE_EVERY && !self.is_rationed {
                Some(Command::Silent { server, session, millis: silence.as_millis() as u64 })
            } else {
                (silence < recorded).then_some(Command::Silent { server, session, millis: 0 })
            }
        })
    }

    fn expiry(&mut self, now: Time, state_machine: &StateMachine) -> Option<Command> {
        let mut through = None;
        while let Some((_, index)) =
            self.milestones.pop_front_if(|(at, _)| now - *at >= CLAIM_EXPIRY)
        {
            through = Some(index);
        }
        through
            .filter(|&index| state_machine.has_pending_through(index))
            .map(|through| Command::Expire { through })
    }
}
