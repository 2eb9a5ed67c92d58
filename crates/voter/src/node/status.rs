//! What the voter says of the cluster: to `status`, and with each pulse to those who are attached.

use std::collections::BTreeSet;
use std::time::Duration;

use chunkcast_wire::timeouts::{self, LIVENESS_REPORT_COVERS, VOTER_ABSENT};
use chunkcast_wire::{
    ClusterStatus, Healing, HistoryStatus, LeaderStatus, NetOut, Refusal, Reply, ReportedWriters,
    ServerId, ServerStatus, Time,
};

use super::{TICK, VoterCore};
use crate::channel::Channel;
use crate::queries::Asker;
use crate::silences::Phase;
use crate::voter_message::VoterMessage;

/// For how long a voter's word stands that it waits for others.
const AWAITING_HOLDS: Duration = TICK.saturating_mul(4);

/// Longer than any one election is given.
const ELECTION_HAS_FAILED: Duration = Duration::from_secs(5);

impl VoterCore {
    /// Rises by one with each commit, also where the commits' numbers jump.
    pub fn commits(&self) -> u64 {
        let numbers = self.applier.state_machine.commit_numbers();
        numbers.end - self.applier.records.numbers_passed_over(numbers.start)
    }

    /// Passes a request for the status on to the leader, or answers it if there is no other.
    pub(super) fn answer_status(&mut self, now: Time, asker: Asker, net: &mut NetOut) {
        let leader = self.other_leader().filter(|_| self.replica.leader_in_touch().is_some());
        let Some(leader) = leader else { return asker.reply(Reply::Status(self.status(now)), net) };
        match self.queries.await_status(now, asker) {
            Some(token) => self.say(now, leader, &VoterMessage::AskStatus(token), net),
            None => asker.reply(Reply::Refused(Refusal::Busy), net),
        }
    }

    /// The last reports of all the writers that use this voter.
    pub fn writers(&self, now: Time) -> ReportedWriters {
        self.writer_reports.list(now, None)
    }

    pub(super) fn list_writers(&mut self, now: Time, net: &mut NetOut) {
        // The limits of a stream that has closed are forgotten.
        let due = self.queries.writers_due.drain(..);
        for asker in due.filter(|it| self.connections.is_open(it.from.stream)) {
            let writers = self.writer_reports.list(now, Some(asker.from.stream));
            asker.reply(Reply::Writers(writers), net);
        }
    }

    /// Whom the log awaits after a power cut, and for what. Only the leader counts for a roll call.
    fn awaited(&self, now: Time) -> Option<(Phase, Vec<ServerId>)> {
        let state_machine = &self.applier.state_machine;
        match self.awaited_voters(now) {
            [] if self.leader_state.is_some() && state_machine.is_in_doubt() => {
                let HistoryStatus { roll_call, awaited, .. } =
                    state_machine.custody_status().history;
                Some((Phase::RollCall(self.replica.term(), roll_call), awaited))
            }
            [] => None,
            voters => Some((Phase::Voters, voters.to_vec())),
        }
    }

    pub(super) fn count_silences(&mut self, now: Time) {
        if let Some((phase, awaited)) = self.awaited(now) {
            let at_least = if phase == Phase::Voters {
                self.replica.least_awaited_silence()
            } else {
                Duration::ZERO
            };
            self.silences.observe(now, phase, &awaited, at_least);
        }
    }

    pub(super) fn status(&self, now: Time) -> Box<ClusterStatus> {
        let (state_machine, counters) =
            (&self.applier.state_machine, self.applier.state_machine.counters());
        let in_touch = self.replica.leader_in_touch().is_some();
        let attached = self.connections.servers_heard_within(now, LIVENESS_REPORT_COVERS);
        let heard = |server| {
            attached.binary_search(&server).is_ok()
                || self
                    .leader_state
                    .as_ref()
                    .is_some_and(|o| o.liveness.route(now, server).is_some())
        };
        // A process that has not registered may have other disks than those that the log counts.
        let is_up = |server| {
            let (newest, is_open) = state_machine.session(server);
            let here =
                attached.binary_search(&server).ok().and(self.connections.session_of(server));
            let reported =
                self.leader_state.as_ref().and_then(|it| it.liveness.session(now, server));
            is_open && [here, reported].contains(&Some(newest))
        };
        let servers = state_machine.map().members.iter().map(|(&server, &member)| ServerStatus {
            member,
            up: is_up(server),
            session: state_machine.session(server).0,
            space: self.spaces.get(server).filter(|_| heard(server)),
        });
        let unknown = Healing { rebuilt: counters.rebuilt, ..Healing::default() };
        let leader_state = self.leader_state.as_ref().filter(|_| in_touch);
        // Only the leader is told of all servers.
        let unheard = servers.clone().filter(|it| !it.up && !it.member.fenced);
        let unknown_servers = unheard
            .map(|it| it.member.location.server)
            .filter(|&server| leader_state.is_none_or(|it| it.liveness.may_be_moving(now, server)));
        let peers = self.replica.peers().into_iter();
        let absent = peers.filter(|peer| !peer.caught_up || peer.silent_for >= VOTER_ABSENT);
        let damaged =
            leader_state.map(|leader_state| leader_state.damaged_seats()).unwrap_or_default();
        let damaged = damaged.into_iter().filter_map(|seat| self.replica.seats().server(seat));
        let absent: BTreeSet<ServerId> = absent.map(|peer| peer.server).chain(damaged).collect();
        let mut custody = state_machine.custody_status();
        custody.history.went_back |= self.is_split_by_history(now);
        Box::new(ClusterStatus {
            leader: self.replica.leader().filter(|_| in_touch),
            term: self.replica.term(),
            seats: state_machine.map().seats.clone(),
            wanted_seats: self.config.wanted_seats(state_machine.map()),
            needs_every_voter: self.replica.seats().are_all_needed(),
            unknown_servers: unknown_servers.collect(),
            absent_voters: absent.into_iter().collect(),
            awaited_voters: self.awaited_voters(now).to_vec(),
            awaited_for: (self.awaited(now))
                .map_or(Duration::ZERO, |(phase, all)| self.silences.shortest(now, phase, &all)),
            voters_short_of_space: self.headroom.short_voters(now, self.config.me),
            log_is_full: self.headroom.log_is_full,
            servers: servers.collect(),
            groups: state_machine.map().groups.len() as u32,
            chunks: counters.chunks,
            bytes: counters.bytes,
            commits: self.commits(),
            pending_claims: state_machine.pending_claims() as u64,
            batches: counters.batches,
            leaders: counters.leaders,
            healing: self.healing().filter(|_| in_touch).unwrap_or(unknown),
            damaged_archives: self.damaged_archives(),
            custody,
        })
    }

    /// Whether all voters run, and elect nobody because several have other commits than this one. A
    /// leader could only close such a log.
    fn is_split_by_history(&self, now: Time) -> bool {
        let voters = &self.replica.seats().voters;
        let runs = |&it: &ServerId| it == self.config.me || self.peers.is_up(it, Channel::Control);
        now - self.last_led_at >= ELECTION_HAS_FAILED
            && voters.keys().filter(|&&seat| self.replica.has_diverged(seat)).count() > 1
            && voters.values().all(runs)
    }

    pub(super) fn leader_status(&mut self, now: Time, net: &mut NetOut) -> LeaderStatus {
        let (leading, applied) = (self.leader_state.is_some(), self.applier.state_machine.index());
        let uncommitted = if leading { self.replica.uncommitted_bytes() } else { 0 };
        let backlog = self.intake.bytes() as u64 + uncommitted + self.replica.untaken_bytes();
        self.replica.leader_in_touch().inspect(|&term| self.gauge.on_leader_in_touch(now, term));
        if self.gauge.measure(now, backlog / self.cadence.scale() as u64, &self.applier) && leading
        {
            self.send_beacons(now, net);
        }
        let can_forward = self.other_leader().is_none_or(|it| self.peers.is_up(it, Channel::Bulk));
        let useful = self.can_serve() && !self.gauge.lags(now, applied) && can_forward;
        let mut foreign = self.applier.state_machine.foreign_since_founding();
        LeaderStatus {
            wait: self.applier.state_machine.wait(),
            foreign: std::array::from_fn(|_| foreign.next()),
            losses: self.intake.losses(),
            check_gap_ms: self.check_pace.gap_ms(now),
            is_left_behind: self.gauge.is_left_behind(self.replica.commit_index()),
            awaits_voters: !self.awaited_voters(now).is_empty(),
            leader_term: self.replica.leader_in_touch().filter(|_| useful),
            overloaded: self.gauge.is_overloaded(leading),
            full: self.headroom.log_is_full,
            shut: !self.applier.state_machine.takes_new_ids(),
            takes_new_runs: self.applier.state_machine.takes_new_runs(),
            in_minority: self.applier.state_machine.is_in_minority(),
            in_doubt: self.applier.state_machine.is_in_doubt(),
            version: net.version,
        }
    }

    /// A client may ask any voter why there is no leader, and only those that wait know.
    pub(super) fn tell_of_awaited_voters(&mut self, now: Time, net: &mut NetOut) {
        let awaited = self.replica.awaited();
        if awaited.is_empty() {
            return;
        }
        if self.awaited_voters(now).is_empty() {
            tracing::warn!(?awaited, "this disk may be old, so the voter waits; see `status`");
        }
        for server in self.other_seats() {
            self.say(now, server, &VoterMessage::Awaiting(awaited.clone()), net);
        }
        self.awaited = (now, awaited);
    }

    pub(super) fn awaited_voters(&self, now: Time) -> &[ServerId] {
        let (said_at, servers) = &self.awaited;
        let holds = now - *said_at < AWAITING_HOLDS && self.replica.leader_in_touch().is_none();
        if holds { servers } else { &[] }
    }

    /// The latest time at which this voter is known to have been connected, both ways, to a majority
    /// that can vote. It needs no leader, so a slow election does not look like a partition.
    pub(crate) fn majority_proven_at(&self, now: Time) -> Option<Time> {
        let seats = self.replica.seats();
        let mut contacts: Vec<Option<Time>> = Vec::new();
        for (seat, server) in seats.all().filter(|&(seat, _)| seats.votes(seat)) {
            contacts.push(match server == self.config.me {
                true => (!self.replica.is_recovering()).then_some(now),
                false if self.replica.has_diverged(seat) || self.unheard.contains(&server) => None,
                false => self.peers.able_to_vote_at(server),
            });
        }
        contacts.sort_by(|a, b| b.cmp(a));
        let direct = contacts.get(seats.majority() - 1).copied().flatten();
        // Beside empty folders, voters that start listen for 2 s before any can vote.
        let starting = self
            .replica
            .age_of_enough_answers()
            .map(|age| Time(now.0.saturating_sub(age.as_nanos() as u64)));
        direct.max(starting).max(self.replica.leader_proven_at())
    }

    /// What to answer when the log has not confirmed a request in time.
    pub(super) fn refusal_for_delay(&self, now: Time) -> Refusal {
        match self.majority_proven_at(now) {
            Some(at) if now - at < timeouts::LEADERLESS_VOTER => Refusal::Busy,
            _ => Refusal::NoMajority,
        }
    }
}
