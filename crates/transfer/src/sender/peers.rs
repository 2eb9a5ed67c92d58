//! What a writer remembers of each server between transfers.

use std::collections::BTreeSet;
use std::ops::{Index, IndexMut};
use std::time::Duration;

use chunkcast_wire::timeouts::{
    BLOCKED_PROBE_REPEAT, BUSY_SERVER_PROBE, DEAF_SERVER_AVOIDED, FULL_SERVER_PROBE,
    LATE_KEEPER_AVOIDED, MEMBER_DEAF, REPORT_LIFE, SERVER_PROBE, SLOW_MEMBER_DEAF,
};
use chunkcast_wire::{Addr, ClusterMap, REPLICAS, Refusal, Report, ServerId, Stamp, Time};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::log_relief::LogRelief;
use super::questions::QuestionWindow;
use super::window::MAX_SENDING;
use crate::from_kb_s;

/// One answer raises a server's own round trip as if it took at most twice the usual, plus this.
const ROUND_TRIP_RISE: Duration = Duration::from_millis(4);
/// A question overtakes the data at a port, and on average waits only for half of the packet that is
/// leaving. Data behind a queue of a hundred packets waits this many times as long.
const DATA_WAIT_PER_QUESTION_WAIT: u32 = 200;
/// A port straggles if its capacity is under this part of the best one's in its half. Behind a full
/// uplink the estimates of sound ports differ fourfold.
pub const STRAGGLING_PORT: f64 = 0.2;
/// A server is slow if its whole port is under this part of the pace that the best three allow, or
/// of the third best port. One that is merely shared is not: overrunning it would hurt other writers.
const SLOW_AGAINST_PACE: f64 = 0.75;
const SLOW_AGAINST_PORTS: f64 = 0.25;
/// A writer that uses this much of its bound is held back by that, and not by the servers.
const OWN_LOAD_AT_BOUND: f64 = 0.92;
/// A port that has room is never slow for a transfer that it carries in this time.
const NEGLIGIBLE_SECONDS: f64 = 0.01;
/// But under this many bytes a second, even a few small transfers at once would make a queue.
pub const LEAST_FIT_CAPACITY: f64 = 12.5e6;
/// A server with this multiple of the mean number of our copies makes no other server slow.
const OVERUSED_LOAD: f64 = 1.5;
/// From this load on, data queues at a port.
pub const CROWDED_LOAD: f64 = 0.75;
/// A server averages its load over about this long, so an older report says little about it.
const LOAD_LIFE: Duration = Duration::from_millis(250);
/// A disk is slow at this multiple of another's delay, plus a margin for disks that are idle.
const SLOW_DISK: (u32, Duration) = (4, Duration::from_millis(10));
/// The counts of copies are halved whenever their mean passes this, so that old choices fade.
const MOST_MEAN_COPIES: f64 = 32.0;
/// A lower mean is taken to be this, as a few copies say nothing about balance.
const LEAST_MEAN_COPIES: f64 = 4.0;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Health {
    /// Or never heard from.
    Good,
    Silent,
    Refusing(Refusal),
}

#[derive(Clone)]
pub struct Peer {
    pub addr: Addr,
    pub rack: u16,
    takes_writes: bool,
    /// The voters have said that it has no room.
    listed_as_full: bool,
    health: Health,
    /// It is left alone until then, and if it is not in good health, probed next.
    rests_until: Time,
    /// The rests that it has been given since it last stored a chunk.
    rests: u32,
    /// When it was last probed, until it answers.
    probed_at: Option<Time>,
    jitter: SmallRng,
    refused_at: Option<Time>,
    late_at: Option<Time>,
    /// It got offers but no data, and is avoided until then. Its answers to probes do not end that.
    deaf_until: Time,
    /// How often in a row it has been found so.
    times_deaf: u32,
    /// The stamp of the newest data that it has had from us, and when it first said so.
    arrived: Option<(Stamp, Time)>,
    /// How many copies we have lately asked it to keep.
    copies: f64,
    heard_at: Option<Time>,
    /// When it last ended a silence. Answers to older questions measure that, not the network.
    back_at: Option<Time>,
    pub round_trip: Duration,
    least_round_trip: Duration,
    pub questions: QuestionWindow,
    /// Wire bytes a second.
    pub share: f64,
    pub capacity: f64,
    pub load: f64,
    /// How many transfers, of all writers, have data for it.
    pub transfers: u16,
    pub disk: Duration,
    /// The last burst towards it, which the share must pay off before the next.
    paced_from: Time,
    paced_bytes: usize,
}

impl Peer {
    fn unknown(seed: u64) -> Peer {
        Peer {
            addr: Addr::new(0.into(), 0),
            rack: 0,
            takes_writes: false,
            listed_as_full: false,
            health: Health::Good,
            rests_until: Time::ZERO,
            rests: 0,
            probed_at: None,
            jitter: SmallRng::seed_from_u64(seed),
            refused_at: None,
            late_at: None,
            deaf_until: Time::ZERO,
            times_deaf: 0,
            arrived: None,
            copies: 0.0,
            heard_at: None,
            back_at: None,
            round_trip: Duration::ZERO,
            least_round_trip: Duration::MAX,
            questions: QuestionWindow::default(),
            share: f64::INFINITY,
            capacity: f64::INFINITY,
            load: 0.0,
            transfers: 0,
            disk: Duration::ZERO,
            paced_from: Time::ZERO,
            paced_bytes: 0,
        }
    }

    pub fn is_usable(&self, now: Time) -> bool {
        self.takes_writes && self.health == Health::Good && now >= self.rests_until
    }

    /// Whether it takes writes, or would if it were not busy.
    pub fn is_willing(&self) -> bool {
        self.takes_writes && self.refusal().is_none_or(|refusal| refusal == Refusal::Busy)
    }

    pub fn is_silent(&self) -> bool {
        self.health == Health::Silent
    }

    pub fn is_fresh(&self, now: Time) -> bool {
        self.report_age(now) < REPORT_LIFE
    }

    pub fn report_age(&self, now: Time) -> Duration {
        self.heard_at.map_or(Duration::MAX, |at| now - at)
    }

    /// About 0 for an idle port, and 1 for a full one that four transfers share. The count shows a
    /// crowd that has just gathered, long before the load does.
    pub fn crowd(&self) -> f64 {
        self.load / 2.0 + f64::from(self.transfers.min(64)) / 8.0
    }

    /// Whether data is known to queue at its port now.
    fn is_full(&self, now: Time) -> bool {
        self.load >= CROWDED_LOAD && self.report_age(now) < LOAD_LIFE
    }

    /// Whether its port is nearly full, and mostly with other writers' data.
    pub fn is_crowded(&self) -> bool {
        self.load >= CROWDED_LOAD && self.capacity.is_finite() && self.capacity > 2.0 * self.share
    }

    /// Whether we stay well under our own `bound`, of which we have lately used the part `own_load`.
    /// A server that is short of processor time grants a large share all the same.
    pub fn holds_back(&self, bound: f64, own_load: f64) -> bool {
        self.share < SLOW_AGAINST_PACE * bound || own_load < OWN_LOAD_AT_BOUND
    }

    /// Whether so many writers keep its port busy that overflow may explain any loss.
    pub fn may_overflow(&self) -> bool {
        self.load > CROWDED_LOAD / 2.0 && usize::from(self.transfers) > 2 * MAX_SENDING
    }

    pub fn refusal(&self) -> Option<Refusal> {
        if let Health::Refusing(refusal) = self.health { Some(refusal) } else { None }
    }

    pub fn refused_lately(&self, now: Time) -> bool {
        self.refused_at.is_some_and(|at| now - at < SERVER_PROBE.longest)
    }

    pub fn was_late_lately(&self, now: Time) -> bool {
        self.late_at.is_some_and(|at| now - at < LATE_KEEPER_AVOIDED)
    }

    pub fn on_late(&mut self, now: Time) {
        self.late_at = Some(now);
    }

    pub fn is_deaf(&self, now: Time) -> bool {
        now < self.deaf_until
    }

    /// How long data may take to reach it. A very slow link and a host that is overloaded both slow
    /// its answers too, and deafness to data does not.
    pub fn longest_wait_for_data(&self) -> Duration {
        let question_wait = self.round_trip.saturating_sub(self.least_round_trip);
        (DATA_WAIT_PER_QUESTION_WAIT * question_wait).clamp(MEMBER_DEAF, SLOW_MEMBER_DEAF)
    }

    pub fn on_deaf(&mut self, now: Time) {
        if !self.is_deaf(now) {
            let is_again = now - self.deaf_until < DEAF_SERVER_AVOIDED.longest;
            let earlier = if is_again { self.times_deaf } else { 0 };
            self.deaf_until = now + DEAF_SERVER_AVOIDED.pause(earlier, &mut self.jitter);
            self.times_deaf = earlier.saturating_add(1);
        }
    }

    /// Whether it has been getting data that is older than `stamp` since `since`. What was sent
    /// with that stamp may then be in a queue, and not lost.
    pub fn is_catching_up(&self, stamp: Stamp, since: Time) -> bool {
        self.arrived.is_some_and(|(newest, at)| at > since && stamp.since(newest) > 0)
    }

    pub fn is_only_busy(&self) -> bool {
        self.takes_writes && matches!(self.health, Health::Good | Health::Refusing(Refusal::Busy))
    }

    /// Whether it should take writes again as soon as the log has caught up.
    pub fn awaits_log(&self) -> bool {
        self.is_only_busy() || (self.takes_writes && self.refusal() == Some(Refusal::NoMajority))
    }

    pub fn on_silent(&mut self, now: Time) {
        if self.health != Health::Silent {
            self.health = Health::Silent;
            self.begin_rest(now);
        }
    }

    pub fn on_refused(&mut self, now: Time, refusal: Refusal) {
        (self.health, self.refused_at) = (Health::Refusing(refusal), Some(now));
        if now >= self.rests_until {
            self.begin_rest(now);
        }
    }

    pub fn on_stored(&mut self) {
        self.rests = 0;
    }

    /// Whether to send it a probe now. Probes grow rarer for as long as it stays out of use.
    /// But while the writer `is_blocked` for want of servers, a lost probe is soon repeated.
    pub fn take_probe(&mut self, now: Time, is_blocked: bool) -> bool {
        let is_lost = self.probed_at.is_some_and(|at| now - at >= BLOCKED_PROBE_REPEAT);
        let due = self.takes_writes
            && self.health != Health::Good
            && (now >= self.rests_until || (is_blocked && is_lost));
        if due {
            self.probed_at = Some(now);
            self.begin_rest(now);
        }
        due
    }

    fn set_listed_as_full(&mut self, now: Time, full: bool) {
        if std::mem::replace(&mut self.listed_as_full, full) == full {
            return;
        }
        if full {
            self.health = Health::Refusing(Refusal::NoSpace);
            self.begin_rest(now);
        } else if self.health == Health::Refusing(Refusal::NoSpace) {
            self.health = Health::Good;
            // It may hear of the room a moment later than we do, and refuse once more.
            (self.rests_until, self.rests) = (now, 0);
        }
    }

    fn begin_rest(&mut self, now: Time) {
        if self.listed_as_full && self.health == Health::Refusing(Refusal::NoSpace) {
            self.rests_until = now + FULL_SERVER_PROBE;
            return;
        }
        let busy = self.health == Health::Refusing(Refusal::Busy);
        let policy = if busy { BUSY_SERVER_PROBE } else { SERVER_PROBE };
        self.rests_until = now + policy.pause(self.rests, &mut self.jitter);
        self.rests = self.rests.saturating_add(1);
    }

    pub fn next_burst_at(&self) -> Time {
        Time(self.paced_from.0 + self.pace_ns())
    }

    /// `due` is when the burst would have left had the process been on time.
    pub fn on_burst(&mut self, due: Time, wire_bytes: usize) {
        // Half a gap is forgiven, as a burst waits for the bucket and for other members too.
        let earliest = Time(due.0.saturating_sub(self.pace_ns() / 2));
        (self.paced_from, self.paced_bytes) = (self.next_burst_at().max(earliest), wire_bytes);
    }

    fn pace_ns(&self) -> u64 {
        (self.paced_bytes as f64 / self.share * 1e9) as u64
    }
}

/// Indexed by server number. Every server that a map has ever named has an entry.
#[derive(Default)]
pub struct Peers {
    peers: Vec<Peer>,
    seed: u64,
    /// When any server was last heard. Silence means little while we hear nobody.
    pub heard_at: Time,
    pub last_heard: Option<ServerId>,
    /// The load of the ports that we send to, smoothed over their reports.
    pub mean_load: f64,
    /// The mean of their [`Peer::crowd`].
    pub crowd: f64,
    /// The same for the seconds that a byte takes at our share.
    seconds_per_byte: f64,
    pub log_relief: LogRelief,
    /// How many servers take writes.
    writable: usize,
    /// The sum of every [`Peer::copies`].
    copies: f64,
}

impl Peers {
    pub fn new(seed: u64) -> Peers {
        Peers { seed, ..Peers::default() }
    }

    fn grow_to(&mut self, count: usize) {
        let new = self.peers.len() as u64..count as u64;
        self.peers.extend(new.map(|number| Peer::unknown(self.seed.wrapping_add(number))));
    }

    /// Ends the rest of the servers that refused for want of a majority. A long outage has made their
    /// probes rare, just when the backlog is waiting for them.
    pub fn on_majority_back(&mut self) {
        let refused = |peer: &&mut Peer| peer.health == Health::Refusing(Refusal::NoMajority);
        for peer in self.peers.iter_mut().filter(refused) {
            (peer.rests_until, peer.rests) = (Time::ZERO, 0);
        }
    }

    pub fn set_map(&mut self, map: &ClusterMap) {
        let count = map.members.last_key_value().map_or(0, |(id, _)| usize::from(id.0) + 1);
        self.grow_to(count);
        self.peers.iter_mut().for_each(|peer| peer.takes_writes = false);
        for (&server, member) in &map.members {
            let peer = &mut self[server];
            (peer.addr, peer.rack) = (member.location.addr, member.location.rack);
            peer.takes_writes = member.takes_writes();
        }
        self.log_relief.set_map(map);
        self.count_writable();
    }

    /// `full` may name servers that the map does not have yet.
    pub fn set_full(&mut self, now: Time, full: &[ServerId]) {
        let full = BTreeSet::from_iter(full.iter().map(|server| usize::from(server.0)));
        let count = full.last().map_or(0, |last| last + 1);
        self.grow_to(count);
        for (number, peer) in self.peers.iter_mut().enumerate() {
            peer.set_listed_as_full(now, full.contains(&number));
        }
        self.count_writable();
    }

    fn count_writable(&mut self) {
        let is_writable = |peer: &&Peer| peer.takes_writes && !peer.listed_as_full;
        self.writable = self.peers.iter().filter(is_writable).count();
    }

    /// Counts a copy for each server that has just been named a keeper.
    pub fn on_chosen(&mut self, keepers: &[ServerId]) {
        for &server in keepers {
            self[server].copies += 1.0;
            self.copies += 1.0;
        }
        if self.mean_copies() > MOST_MEAN_COPIES {
            self.peers.iter_mut().for_each(|peer| peer.copies /= 2.0);
            self.copies /= 2.0;
        }
    }

    /// The copies that we have lately given to `server`, as a multiple of the mean over all servers.
    pub fn relative_load(&self, server: ServerId) -> f64 {
        self[server].copies / self.mean_copies().max(LEAST_MEAN_COPIES)
    }

    fn mean_copies(&self) -> f64 {
        self.copies / self.writable.max(1) as f64
    }

    /// The share that a port usually grants us, in bytes a second.
    pub fn usual_share(&self) -> f64 {
        1.0 / self.seconds_per_byte
    }

    pub fn knows(&self, server: ServerId) -> bool {
        usize::from(server.0) < self.peers.len()
    }

    /// Returns the round trip that the report measures, if it does.
    pub fn on_report(
        &mut self,
        now: Time,
        report: &Report,
        patience: Duration,
    ) -> Option<Duration> {
        (self.heard_at, self.last_heard) = (now, Some(report.server));
        let load = f64::from(report.load_percent) / 100.0;
        self.mean_load += (load - self.mean_load) / 64.0;
        if report.refusal == Some(Refusal::NoMajority) {
            self.log_relief.on_no_majority(now, report.server);
        }
        let peer = &mut self[report.server];
        (peer.heard_at, peer.probed_at) = (Some(now), None);
        (peer.share, peer.capacity) =
            (from_kb_s(report.share_kb_s), from_kb_s(report.capacity_kb_s));
        if let Some(stamp) = report.arrived
            && peer.arrived.is_none_or(|(newest, _)| newest != stamp)
        {
            peer.arrived = Some((stamp, now));
        }
        peer.transfers = report.transfers;
        (peer.load, peer.disk) = (load, Duration::from_micros(report.disk_us.into()));

        let echo = report.echo.and_then(|stamp| u64::try_from(Stamp::of(now).since(stamp)).ok());
        let took = echo.map(Duration::from_micros);
        if let Some(took) = took {
            // A stamp is in whole microseconds.
            peer.questions
                .on_answer(now, Time((now.0 + 1000).saturating_sub(took.as_nanos() as u64)));
        }
        let took = took.filter(|&took| peer.back_at.is_none_or(|at| took <= now - at));
        if peer.health == Health::Silent && peer.questions.longest_wait(now) > patience {
            // It is working through a queue. New transfers would only find it silent again.
            return None;
        } else if peer.health == Health::Silent {
            (peer.back_at, peer.rests_until) = (Some(now), now);
        } else if let Some(took) = took {
            peer.least_round_trip = peer.least_round_trip.min(took);
            peer.round_trip =
                (peer.round_trip * 7 + took.min(2 * peer.round_trip + ROUND_TRIP_RISE)) / 8;
        }
        if peer.listed_as_full && report.refusal != Some(Refusal::NoSpace) {
            peer.rests_until = now;
        }
        peer.health = report.refusal.map_or(Health::Good, Health::Refusing);
        self.crowd += (self[report.server].crowd() - self.crowd) / 64.0;
        self.seconds_per_byte += (1.0 / self[report.server].share - self.seconds_per_byte) / 64.0;
        took
    }

    /// Those of `servers` whose disks take far longer than the third quickest.
    pub fn slow_disks_among(&self, now: Time, servers: &[ServerId]) -> Vec<ServerId> {
        let known = || servers.iter().copied().filter(|&server| self[server].is_fresh(now));
        let mut disks: Vec<Duration> = known().map(|server| self[server].disk).collect();
        disks.sort();
        let Some(&third) = disks.get(REPLICAS - 1) else { return Vec::new() };
        known().filter(|&server| self[server].disk > SLOW_DISK.0 * third + SLOW_DISK.1).collect()
    }

    /// Those of `servers` that would hold the best three back in a transfer of `bytes`. `bound` is our
    /// own highest rate.
    ///
    /// Capacities are estimates, and one that nobody tests does not improve. If the best three were
    /// always the measure, they could take every copy. So a server that already has far more than its
    /// part of our copies is no measure for the others, except for those whose ports are full.
    ///
    /// A queue on a writer's side also lowers the estimates, of whichever servers it happens to reach.
    /// Avoiding those would gain a small transfer nothing, and would crowd the others.
    pub fn slow_among(
        &self,
        now: Time,
        servers: &[ServerId],
        bound: f64,
        bytes: usize,
    ) -> Vec<ServerId> {
        let known = || servers.iter().copied().filter(|&server| self[server].is_fresh(now));
        let with_room = known().filter(|&server| self.relative_load(server) < OVERUSED_LOAD);
        let least_if_full = self.least_fit_capacity(known(), bound);
        let quick_enough = (bytes as f64 / NEGLIGIBLE_SECONDS).max(LEAST_FIT_CAPACITY);
        let least = self.least_fit_capacity(with_room, bound).min(quick_enough);
        let is_slow = |peer: &Peer| {
            peer.capacity < least || (peer.capacity < least_if_full && peer.is_full(now))
        };
        known().filter(|&server| is_slow(&self[server])).collect()
    }

    /// The capacity under which a port is slow beside the best three of `servers`.
    fn least_fit_capacity(&self, servers: impl Iterator<Item = ServerId>, bound: f64) -> f64 {
        let (mut shares, mut capacities) = ([0.0; REPLICAS], [0.0; REPLICAS]);
        for peer in servers.map(|server| &self[server]) {
            for (best, rate) in [(&mut shares, peer.share), (&mut capacities, peer.capacity)] {
                best[0] = rate.max(best[0]);
                best.sort_by(f64::total_cmp);
            }
        }
        f64::max(
            SLOW_AGAINST_PACE * bound.min(shares[0]),
            SLOW_AGAINST_PORTS * bound.min(capacities[0]),
        )
    }
}

impl Index<ServerId> for Peers {
    type Output = Peer;

    fn index(&self, server: ServerId) -> &Peer {
        &self.peers[usize::from(server.0)]
    }
}

impl IndexMut<ServerId> for Peers {
    fn index_mut(&mut self, server: ServerId) -> &mut Peer {
        &mut self.peers[usize::from(server.0)]
    }
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::Location;

    use super::*;

    #[test]
    fn a_server_that_the_voters_list_as_full_is_left_alone_until_they_take_it_off() {
        let at = Location { server: ServerId(0), rack: 0, addr: "10.0.0.1:1".parse().unwrap() };
        let (mut peers, later) = (Peers::default(), Time::ZERO + 4 * SERVER_PROBE.longest);
        peers.set_full(Time::ZERO, &[at.server]);
        peers.set_map(&ClusterMap::seed(at.addr, &[at], &[]));
        assert!(!peers[at.server].is_usable(later) && !peers[at.server].take_probe(later, true));
        assert_eq!(peers[at.server].refusal(), Some(Refusal::NoSpace));
        peers.set_full(later, &[]);
        assert!(peers[at.server].is_usable(later));
    }

    #[test]
    fn a_port_with_room_is_slow_only_for_a_transfer_that_it_would_delay() {
        let (mut peers, servers) = (Peers::default(), [0, 1, 2, 3].map(ServerId));
        peers.grow_to(servers.len());
        servers.iter().for_each(|&server| peers[server].heard_at = Some(Time::ZERO));
        (peers[servers[0]].capacity, peers[servers[0]].load) = (50e6, 0.4);
        let slow = |peers: &Peers, bytes| peers.slow_among(Time::ZERO, &servers, 1e9, bytes).len();
        assert_eq!([slow(&peers, 200_000), slow(&peers, 4_000_000)], [0, 1]);
        peers[servers[0]].load = 0.9;
        assert_eq!(slow(&peers, 200_000), 1);
    }

    #[test]
    fn a_blocked_writer_soon_repeats_a_probe_that_was_not_answered() {
        let mut peer = Peer { takes_writes: true, rests: 20, ..Peer::unknown(1) };
        peer.on_silent(Time::ZERO);
        let probed_at = Time::ZERO + SERVER_PROBE.longest;
        assert!(peer.take_probe(probed_at, true) && !peer.take_probe(probed_at, true));
        let soon = probed_at + BLOCKED_PROBE_REPEAT;
        assert!(!peer.take_probe(soon, false) && peer.take_probe(soon, true));
    }
}
