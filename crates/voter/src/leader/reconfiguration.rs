//! The leader's plan for keeping five or seven healthy voters in as many racks.
//!
//! One step at a time: add a learner, promote it once it has caught up, and remove the seat that it
//! replaces. That seat goes before the promotion if the log could otherwise not do without the learner.
//! Each step follows from the committed seats alone, so a new leader carries on.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use chunkcast_consensus::{PeerStatus, SeatChange};
use chunkcast_placement::{StateMachine, VOTERS_TO_OPEN};
use chunkcast_wire::timeouts::{
    BETTER_SEAT_STEADY, LEARNER_SILENT_MIN, SEAT_CATCH_UP, SEAT_DESERTED, SEAT_MISSED_ALONE,
    SEAT_SHORT_OF_SPACE, SEAT_WIPED,
};
use chunkcast_wire::{Incarnation, Member, RecoveryStage, Seat, SeatId, ServerId, Time};

const SLOWEST_RECORDS_PER_S: u64 = 20_000;
/// A new leader takes this long at most to find that a seat is wiped, deserted or short of space.
const FAULTS_SHOW_WITHIN: Duration = SEAT_DESERTED.saturating_add(SEAT_WIPED);
/// How long writes wait for a successor's first slow learner, beyond the time for a snapshot. It
/// doubles for each further one, since all may be slow.
const SLOW_LEARNER_WAIT: Duration = Duration::from_secs(3);

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Move {
    Change(SeatChange, Option<Incarnation>),
    /// A successor opens with four voters, of which three are a majority. If no fourth server can keep
    /// a voter, one is given a vote that it cannot cast, and the majority is the same.
    PromoteAbsent(SeatId),
    /// The leader's own seat has to go, or its table is no fit source for a snapshot.
    HandOver,
}

/// From the first to remove to the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Fitness {
    Gone,
    /// It has been missed for too long, but its folder may be sound. Only another server is better.
    Away,
    /// It still votes, but rot was found in its table.
    Damaged,
    Draining,
    /// It works, but its disk is nearly full. Only a server with room is better.
    ShortOfSpace,
    Fit,
}

/// What the leader knows of the servers, beyond what the log says.
pub(crate) struct Servers<'a> {
    pub is_up: &'a dyn Fn(ServerId) -> bool,
    /// Whether it says that it lacks the descriptors or memory for its voter.
    pub is_in_shortage: &'a dyn Fn(ServerId) -> bool,
    /// Whether its disk could take a voter's folder.
    pub has_room: &'a dyn Fn(ServerId) -> bool,
    /// Those whose voters say that they are short of space.
    pub short_of_space: &'a [ServerId],
    /// The racks of the cluster file. A server must not win a seat by naming an empty rack as its own.
    pub listed_racks: &'a BTreeMap<ServerId, u16>,
    pub wanted_seats: usize,
    /// Whether the leader could give a new seat its table.
    pub has_sound_table: bool,
}

/// What this leader has seen of a seat.
struct Watch {
    since: Time,
    /// The time for a slow snapshot of the table as it then was.
    first_copying: Duration,
    last_caught_up: Time,
    server_last_down: Time,
    /// When its server was last down or in a shortage, either of which explains a silence.
    last_excused: Time,
    last_had_space: Time,
    /// Its server's, when the seat last answered.
    incarnation: Incarnation,
}

pub(crate) struct Reconfiguration {
    me: SeatId,
    repair_after: Duration,
    known: BTreeMap<SeatId, Watch>,
    /// How often each server failed to take a seat, so that others are tried first.
    failures: BTreeMap<ServerId, u32>,
    /// Those that were only slow to take one.
    passed_over: BTreeSet<ServerId>,
    damaged: BTreeSet<SeatId>,
    /// Since when each server that could take a seat has been able to, without a break.
    able_since: BTreeMap<ServerId, Time>,
}

impl Reconfiguration {
    pub fn new(me: SeatId, repair_after: Duration) -> Reconfiguration {
        Reconfiguration {
            me,
            repair_after,
            known: BTreeMap::new(),
            failures: BTreeMap::new(),
            passed_over: BTreeSet::new(),
            damaged: BTreeSet::new(),
            able_since: BTreeMap::new(),
        }
    }

    pub fn on_damaged(&mut self, seat: SeatId) {
        if self.damaged.insert(seat) {
            tracing::warn!(seat = seat.0, "a voter's table is damaged; replacing its seat");
        }
    }

    pub fn damaged(&self) -> Vec<SeatId> {
        self.damaged.iter().copied().collect()
    }

    pub fn next_move(
        &mut self,
        now: Time,
        state_machine: &StateMachine,
        peers: &[PeerStatus],
        servers: &Servers<'_>,
    ) -> Option<Move> {
        let Servers { is_up, has_room, listed_racks, .. } = servers;
        let map = state_machine.map();
        self.known.retain(|id, _| map.seats.iter().any(|seat| seat.id == *id));
        self.damaged.retain(|id| map.seats.iter().any(|seat| seat.id == *id));
        let healthy = map.members.values().filter(|member| {
            let server = member.location.server;
            // A voter's folder is on its server's first disk.
            member.takes_writes()
                && member.incarnations.first() != 0
                && state_machine.session(server).1
                && is_up(server)
        });
        let able = healthy.clone().map(|member| member.location.server);
        self.able_since =
            able.map(|it| (it, self.able_since.get(&it).copied().unwrap_or(now))).collect();
        let peer = |seat: Seat| peers.iter().find(|peer| peer.seat == seat.id);
        let seats: Vec<_> = map
            .seats
            .iter()
            .map(|&seat| (self.judge(now, state_machine, seat, peer(seat), servers), seat))
            .collect();
        let remove = |seat: Seat| Move::Change(SeatChange::Remove(seat.id), None);
        let could_lead = |&(fitness, seat): &(Fitness, Seat)| {
            fitness > Fitness::Damaged
                && seat.joining.is_none()
                && peer(seat).is_some_and(|peer| peer.caught_up)
        };
        if self.damaged.contains(&self.me) && seats.iter().any(could_lead) {
            return Some(Move::HandOver);
        }

        let seat_of = |server| seats.iter().find(|(_, seat)| seat.server == server);
        let free = healthy.clone().filter(|member| seat_of(member.location.server).is_none());
        let needs_every_seat = seats.len() == VOTERS_TO_OPEN
            && state_machine.founding().is_some_and(|it| it.recoveries > 0);
        if let Some(&(fitness, learner)) = seats.iter().find(|(_, seat)| seat.joining.is_some()) {
            if fitness < Fitness::ShortOfSpace {
                *self.failures.entry(learner.server).or_default() += 1;
                let mut others = free.map(|member| member.location.server);
                let is_open = state_machine.recovery_stage() == RecoveryStage::Complete;
                let is_the_last_hope = needs_every_seat
                    && (is_open && fitness == Fitness::Gone || state_machine.lacks_only_voters())
                    && is_up(learner.server)
                    && peers.iter().all(|peer| peer.caught_up || peer.seat == learner.id)
                    && others.all(|it| !has_room(it) || self.failures.contains_key(&it));
                return Some(match is_the_last_hope {
                    true => Move::PromoteAbsent(learner.id),
                    false => remove(learner),
                });
            }
            // One with no room is tried for want of a better, and must not keep that one waiting.
            let silence = peer(learner).map_or(Duration::ZERO, |peer| peer.silent_for);
            let Watch { since, first_copying, .. } = self.known[&learner.id];
            let mut others = free
                .map(|member| member.location.server)
                .filter(|&it| has_room(it) && !self.failures.contains_key(&it));
            if !has_room(learner.server)
                && silence.min(now - since) >= SEAT_WIPED
                && others.clone().next().is_some()
            {
                return Some(remove(learner));
            }
            if peer(learner).is_some_and(|peer| peer.caught_up) {
                let is_lost = |&&(fitness, seat): &&(Fitness, Seat)| {
                    let is_silent = peer(seat).is_some_and(|it| it.silent_for >= SEAT_MISSED_ALONE);
                    let is_stuck = |it: &Watch| now - it.last_caught_up >= SEAT_CATCH_UP;
                    let is_useless = is_silent || self.known.get(&seat.id).is_some_and(is_stuck);
                    fitness <= Fitness::Away || (fitness < Fitness::Fit && is_useless)
                };
                return step_towards_promotion(learner, &seats, peers, is_lost);
            }
            let writes_wait = seats.len() <= VOTERS_TO_OPEN
                && state_machine.recovery_stage() != RecoveryStage::Complete;
            let patience = SLOW_LEARNER_WAIT * 2u32.saturating_pow(self.passed_over.len() as u32);
            if writes_wait
                && now - since >= first_copying + patience
                && others.any(|it| !self.passed_over.contains(&it))
            {
                self.passed_over.insert(learner.server);
                return Some(remove(learner));
            }
            return None;
        }

        let fit = || seats.iter().filter(|(fitness, _)| *fitness == Fitness::Fit);
        let rack =
            |server| listed_racks.get(&server).copied().or(map.location(server).map(|it| it.rack));
        let rack_mates =
            |server| fit().filter(|(_, seat)| rack(seat.server) == rack(server)).count();
        let wanted = servers.wanted_seats;
        if seats.len() > wanted {
            let &(fitness, worst) = seats.iter().min_by_key(|&&(fitness, seat)| {
                let lags = peer(seat).is_some_and(|peer| !peer.caught_up);
                (fitness, !lags, std::cmp::Reverse(rack_mates(seat.server)), seat.id == self.me)
            })?;
            // An earlier leader may have added the sixth for a fault that this one has yet to see.
            let has_watched = self.known.values().any(|it| now - it.since >= FAULTS_SHOW_WITHIN);
            if fitness == Fitness::Fit && !has_watched {
                return None;
            }
            if servers.short_of_space.contains(&worst.server) {
                // Its chunks' disk may have room although its voter's has none, so do not go back.
                self.failures.insert(worst.server, 1);
            }
            return Some(if worst.id == self.me { Move::HandOver } else { remove(worst) });
        }
        // Its voter's disk may be full although its chunks' has room. So one that has failed to take
        // its seat is given another only once it has been away or full.
        for &(_, seat) in seats.iter().filter(|_| needs_every_seat) {
            let votes = peer(seat).is_none_or(|peer| peer.caught_up);
            if votes || !is_up(seat.server) || !has_room(seat.server) {
                self.failures.remove(&seat.server);
            }
        }
        let failures = |server| self.failures.get(&server).copied().unwrap_or(0);
        let add = |member: &Member| {
            let change = SeatChange::AddLearner(
                state_machine.map_history().unused_seat(),
                member.location.server,
            );
            Move::Change(change, Some(member.incarnations.first()))
        };
        let all_caught_up = peers.iter().all(|peer| peer.caught_up);
        if fit().count() == wanted {
            // Seats that were filled while a rack was away share racks. A sixth seat in an emptier
            // rack makes one of those the next to be removed.
            let most_crowded = fit().map(|(_, seat)| rack_mates(seat.server)).max()?;
            let better = free.filter(|member| {
                let server = member.location.server;
                all_caught_up
                    && listed_racks.contains_key(&server)
                    && rack_mates(server) + 1 < most_crowded
                    && has_room(server)
                    && failures(server) == 0
                    && now - self.able_since[&server] >= BETTER_SEAT_STEADY
            });
            return better.min_by_key(|member| rack_mates(member.location.server)).map(add);
        }
        let best = free.min_by_key(|member| {
            let server = member.location.server;
            (
                !has_room(server),
                failures(server),
                self.passed_over.contains(&server),
                rack_mates(server),
                !listed_racks.contains_key(&server),
            )
        });
        let working = seats.iter().filter(|(fitness, _)| *fitness >= Fitness::ShortOfSpace);
        let only_space_is_short = working.count() == wanted;
        let is_better = |server| has_room(server) && failures(server) == 0;
        let mut seated = healthy.filter_map(|member| seat_of(member.location.server));
        let could_start_anew = seated
            .clone()
            .any(|(fitness, seat)| *fitness == Fitness::Gone && has_room(seat.server));
        let is_worth_trying = |server| match only_space_is_short {
            true => is_better(server),
            false => has_room(server) || failures(server) == 0 || !could_start_anew,
        };
        if let Some(member) = best.filter(|it| is_worth_trying(it.location.server)) {
            return Some(add(member));
        }
        // With no server to spare, one that lost its voter gives up its seat to be given a new one.
        // A damaged seat still votes, so it does so only while all the others are there.
        let may_go = |&&(fitness, seat): &&(Fitness, Seat)| match fitness {
            Fitness::Gone if needs_every_seat => is_better(seat.server),
            Fitness::Gone => has_room(seat.server) || !could_start_anew,
            Fitness::Damaged => {
                let mut others = peers.iter().filter(|peer| peer.seat != seat.id);
                seat.id != self.me && servers.has_sound_table && others.all(|peer| peer.caught_up)
            }
            _ => false,
        };
        seated.find(may_go).map(|&(_, seat)| remove(seat))
    }

    fn judge(
        &mut self,
        now: Time,
        state_machine: &StateMachine,
        seat: Seat,
        peer: Option<&PeerStatus>,
        servers: &Servers<'_>,
    ) -> Fitness {
        let Some(member) = state_machine.map().members.get(&seat.server) else {
            return Fitness::Gone;
        };
        let copying = Duration::from_secs(state_machine.counters().chunks / SLOWEST_RECORDS_PER_S);
        let first = Watch {
            since: now,
            first_copying: copying,
            last_caught_up: now,
            server_last_down: now,
            last_excused: now,
            last_had_space: now,
            incarnation: member.incarnations.first(),
        };
        let Watch {
            since,
            last_caught_up,
            server_last_down,
            last_excused,
            last_had_space,
            incarnation,
            ..
        } = self.known.entry(seat.id).or_insert(first);
        if peer.is_none_or(|peer| peer.caught_up) {
            *last_caught_up = now;
        }
        if !(servers.is_up)(seat.server) {
            (*server_last_down, *last_excused) = (now, now);
        } else if (servers.is_in_shortage)(seat.server) {
            *last_excused = now;
        }
        let missed_for = |span: Duration| {
            let is_unexplained = span.min(now - *last_excused) >= SEAT_MISSED_ALONE;
            if is_unexplained || seat.joining.is_some() { Fitness::Gone } else { Fitness::Away }
        };
        if now - *last_caught_up >= self.repair_after + SEAT_CATCH_UP + copying {
            return missed_for(now - *last_caught_up);
        }
        // The fence shows that the server has been away for `repair_after`, whichever leaders
        // counted that time. This leader need not count it again for the seat.
        if member.fenced && now - *last_caught_up >= SEAT_WIPED {
            return Fitness::Gone;
        }
        let silence = peer.map_or(Duration::ZERO, |peer| peer.silent_for);
        // A rolled back disk changes the incarnation too, but its voter answers again.
        if *incarnation == 0 || silence < SEAT_WIPED / 4 {
            *incarnation = member.incarnations.first();
        }
        let silence = silence.min(now - *since);
        if silence.min(now - *server_last_down) >= SEAT_DESERTED {
            return missed_for(silence);
        }
        let is_wiped = *incarnation != member.incarnations.first();
        let patience = match seat.joining {
            Some(chosen) if chosen != member.incarnations.first() || member.fenced => {
                return Fitness::Gone;
            }
            Some(_) => self.repair_after.max(LEARNER_SILENT_MIN),
            None if is_wiped => SEAT_WIPED,
            None => self.repair_after,
        };
        if !servers.short_of_space.contains(&seat.server) {
            *last_had_space = now;
        }
        match member.draining {
            _ if silence >= patience && is_wiped => Fitness::Gone,
            _ if silence >= patience => missed_for(silence),
            _ if self.damaged.contains(&seat.id) => Fitness::Damaged,
            true => Fitness::Draining,
            false if now - *last_had_space >= SEAT_SHORT_OF_SPACE => Fitness::ShortOfSpace,
            false => Fitness::Fit,
        }
    }
}

/// A sixth or eighth vote raises the majority by one. If the other voters could not make that majority,
/// the learner's death would stop the log, although they were enough until then. So a lost seat then
/// goes first, which leaves the majority as it is in both steps.
fn step_towards_promotion(
    learner: Seat,
    seats: &[(Fitness, Seat)],
    peers: &[PeerStatus],
    is_lost: impl Fn(&&(Fitness, Seat)) -> bool,
) -> Option<Move> {
    let voters = seats.iter().filter(|(_, seat)| seat.joining.is_none());
    let count = voters.clone().count();
    let lagging =
        voters.filter(|(_, seat)| peers.iter().any(|it| it.seat == seat.id && !it.caught_up));
    let would_be_needed = count % 2 == 1 && lagging.clone().count() >= count / 2;
    // Fewer than four voters do not survive two old disks, so those must grow at any price.
    if count < VOTERS_TO_OPEN || !would_be_needed {
        return Some(Move::Change(SeatChange::Promote(learner.id), None));
    }
    // One that only lags could stand in for a voter that dies now. It will either catch up or be lost.
    let (_, lost) = lagging.filter(is_lost).min_by_key(|it| it.0)?;
    Some(Move::Change(SeatChange::Remove(lost.id), None))
}

#[cfg(test)]
mod tests {
    use chunkcast_placement::{Command, MemoryRecords};
    use chunkcast_wire::{
        ClusterMap, DiskState, Founding, Location, Mark, RecoveryStep, Registration,
    };

    use super::*;

    #[test]
    fn a_server_wins_no_seat_by_naming_an_empty_rack_as_its_own() {
        let addr = "10.0.0.1:7000".parse().unwrap();
        let at = |n| Location { server: ServerId(n), rack: u16::from(n == 5), addr };
        let servers = [0, 1, 2, 3, 4, 5].map(at);
        let map = ClusterMap::seed(addr, &servers, &[0, 1, 2, 3, 4].map(ServerId));
        let mut state_machine = StateMachine::found(map);
        for location in servers {
            let disks = vec![Some(Default::default())];
            let command =
                Command::Register(Registration { location, nonce: 1, replaces: 0, disks });
            state_machine.apply(command, &mut MemoryRecords::default(), &mut Vec::new()).unwrap();
        }
        let gets_a_seat = |listed_rack: Option<u16>| {
            let founders = (0..5).map(|n| (ServerId(n), 0));
            let listed_racks = &founders.chain(listed_rack.map(|it| (ServerId(5), it))).collect();
            let servers = Servers {
                has_sound_table: true,
                is_up: &|_| true,
                is_in_shortage: &|_| false,
                has_room: &|_| true,
                short_of_space: &[],
                wanted_seats: 5,
                listed_racks,
            };
            let mut reconfiguration = Reconfiguration::new(SeatId(1), Duration::from_secs(10));
            let times = [Time::ZERO, Time::ZERO + BETTER_SEAT_STEADY];
            times
                .into_iter()
                .any(|now| reconfiguration.next_move(now, &state_machine, &[], &servers).is_some())
        };
        assert_eq!([Some(0), None, Some(1)].map(gets_a_seat), [false, false, true]);
    }

    #[test]
    fn a_successor_passes_over_each_slow_learner_once_and_waits_longer_each_time() {
        let addr = "10.0.0.1:7000".parse().unwrap();
        let locations = [0, 1, 2, 3].map(|rack| Location { server: ServerId(rack), rack, addr });
        let mut map = ClusterMap::seed(addr, &locations, &[ServerId(0)]);
        let founding = *map.founding.insert(Founding { lineage: 1, recoveries: 1, nonce: 1 });
        let (founder, records) = (map.seats[0], &mut MemoryRecords::default());
        let mut state_machine =
            StateMachine::found(map.clone()).into_successor(map, 1, records).unwrap();
        let registrations = locations.map(|location| {
            let mark = Mark { session: 1, ..Mark::default() };
            let disks = vec![Some(DiskState { incarnation: 1, mark })];
            let replaces = founding.counter_base();
            Command::Register(Registration { location, nonce: 1, replaces, disks })
        });
        let adopt = Command::Recover(RecoveryStep::Adopt { heard: Vec::new() });
        for command in [adopt].into_iter().chain(registrations) {
            state_machine.apply(command, records, &mut Vec::new()).unwrap();
        }
        let servers = Servers {
            has_sound_table: true,
            is_up: &|_| true,
            is_in_shortage: &|_| false,
            has_room: &|_| true,
            short_of_space: &[],
            wanted_seats: 5,
            listed_racks: &BTreeMap::new(),
        };
        let mut reconfiguration = Reconfiguration::new(founder.id, Duration::from_secs(600));
        let (mut peers, mut tried) = (Vec::new(), Vec::new());
        for tick in 0..600 {
            let now = Time::ZERO + Duration::from_millis(100 * tick);
            match reconfiguration.next_move(now, &state_machine, &peers, &servers) {
                Some(Move::Change(SeatChange::AddLearner(seat, server), joining)) => {
                    tried.push((tick / 10, server.0));
                    state_machine.set_seats(vec![founder, Seat { id: seat, server, joining }]);
                    let silent_for = Duration::ZERO;
                    peers = vec![PeerStatus { seat, server, silent_for, caught_up: false }];
                }
                Some(Move::Change(SeatChange::Remove(_), _)) => {
                    state_machine.set_seats(vec![founder]);
                    peers.clear();
                }
                other => assert_eq!(other, None),
            }
        }
        assert_eq!(tried, [(0, 1), (3, 2), (9, 3)], "the second, and the server");
    }

    #[test]
    fn a_learner_that_answers_but_never_catches_up_is_given_up() {
        let addr = "10.0.0.1:7000".parse().unwrap();
        let servers = [0, 1].map(|rack| Location { server: ServerId(rack), rack, addr });
        let mut map = ClusterMap::seed(addr, &servers, &[ServerId(0), ServerId(1)]);
        map.seats[1].joining = Some(0);
        let (state_machine, seat) = (StateMachine::found(map), SeatId(2));
        let peers = [PeerStatus {
            seat,
            server: ServerId(1),
            silent_for: Duration::ZERO,
            caught_up: false,
        }];
        let mut reconfiguration = Reconfiguration::new(SeatId(1), Duration::from_secs(10));
        let servers = Servers {
            has_sound_table: true,
            is_up: &|_| true,
            is_in_shortage: &|_| false,
            has_room: &|_| true,
            short_of_space: &[],
            wanted_seats: 5,
            listed_racks: &BTreeMap::new(),
        };
        let mut at = |s| {
            reconfiguration.next_move(
                Time::ZERO + Duration::from_secs(s),
                &state_machine,
                &peers,
                &servers,
            )
        };
        assert_eq!(
            [at(0), at(39), at(40)],
            [None, None, Some(Move::Change(SeatChange::Remove(seat), None))]
        );
    }
}
