//! What a writer remembers of each server between transfers.

mod deafness;
mod racks;

use std::collections::BTreeSet;
use std::ops::{Index, IndexMut};
use std::time::Duration;

use chunkcast_wire::timeouts::{
    BLOCKED_PROBE_REPEAT, BUSY_SERVER_PROBE, FULL_SERVER_PROBE, LATE_KEEPER_AVOIDED, MEMBER_DEAF,
    MEMBER_SILENCE_MIN, REPORT_LIFE, SERVER_PROBE, SLOW_ANSWER, SLOW_MEMBER_DEAF,
};
use chunkcast_wire::{
    Addr, CANDIDATES, ClusterMap, DiskClass, Refusal, Report, ServerId, Stamp, Time,
};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use self::deafness::Deafness;
use super::batcher::BASE_BATCH_BYTES;
use super::log_relief::LogRelief;
use super::questions::QuestionWindow;
use crate::fading::MEMORY;
use crate::{CROWDED_LOAD, STAMP_LIFE, from_kb_s};

/// A question overtakes the data at a port, and on average waits only for half of the packet that is
/// leaving. Data behind a queue of a hundred packets waits this many times as long.
const DATA_WAIT_PER_QUESTION_WAIT: u32 = 200;
/// Sound ports behind one uplink, and busy disks, differ by nearly this factor by chance.
pub const MARGIN: f64 = 4.0;
/// What every write takes, however quick its servers are. Smaller differences between them are no
/// reason to choose one.
pub const LEAST_SECONDS: f64 = 0.005;
/// More transfers than this, at a full port, may overflow its buffer.
const OVERFLOWING_TRANSFERS: f64 = 4.0;
/// What is usual is the mean of about so many samples.
pub const MEMORY_SAMPLES: f64 = 64.0;

/// Adds a sample to what is `usual`.
pub fn follow(usual: &mut f64, sample: f64) {
    *usual += (sample - *usual) / MEMORY_SAMPLES;
}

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
    /// When a transfer last went on faster than its port, which closes its window for the others.
    pub overrun_at: Option<Time>,
    deafness: Deafness,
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
    log_share: f64,
    pub capacity: f64,
    pub load: f64,
    /// How many transfers, of all writers, have data for it.
    pub transfers: u16,
    pub disk: Duration,
    pub disk_class: DiskClass,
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
            overrun_at: None,
            deafness: Deafness::default(),
            copies: 0.0,
            heard_at: None,
            back_at: None,
            round_trip: Duration::ZERO,
            least_round_trip: Duration::MAX,
            questions: QuestionWindow::default(),
            share: f64::INFINITY,
            log_share: 0.0,
            capacity: f64::INFINITY,
            load: 0.0,
            transfers: 0,
            disk: Duration::ZERO,
            disk_class: DiskClass::Flash,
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

    /// How many transfers a new one would share the port with. Their count shows a crowd that has just
    /// gathered, and the load shows the small ones that come and go.
    fn crowd(&self) -> f64 {
        f64::from(self.transfers) + self.load
    }

    /// From 1 down to 0: how much its last report still says about its port.
    fn trust(&self, now: Time) -> f64 {
        1.0 / (1.0 + self.report_age(now).as_secs_f64() / MEMORY)
    }

    pub fn capacity(&self, now: Time) -> f64 {
        if self.is_fresh(now) { self.capacity } else { f64::INFINITY }
    }

    /// The capacity by which other ports may be judged. A port that overflows before it queues never learns
    /// its own, and one behind a full uplink keeps forgetting it. What a full port grants is a bound.
    pub fn proven_capacity(&self) -> f64 {
        let granted = self.share * f64::from(self.transfers.max(1));
        if self.load >= CROWDED_LOAD { self.capacity.min(granted) } else { self.capacity }
    }

    pub fn disk_seconds(&self, now: Time) -> f64 {
        // The cycle keeps ingest on flash, until that is as far behind.
        let queue = if self.is_fresh(now) { self.disk } else { Duration::ZERO };
        LEAST_SECONDS + (queue + self.disk_class.cycle()).as_secs_f64()
    }

    /// How long it would take to receive and store `bytes`, if they came no faster than at `pace`.
    pub fn seconds_to_store(&self, now: Time, bytes: usize, pace: f64) -> f64 {
        with_company(bytes) / self.capacity(now).min(pace) + self.disk_seconds(now)
    }

    /// How long `bytes` would take beside the transfers that fill its port, if any do.
    pub fn seconds_in_crowd(&self, now: Time, bytes: usize) -> Option<f64> {
        let is_full = self.transfers > 0 && self.load >= CROWDED_LOAD && self.is_fresh(now);
        is_full.then(|| bytes as f64 * (f64::from(self.transfers) + 1.0) / self.capacity)
    }

    /// Whether even its whole port would delay `bytes` that go at `pace`. One that is merely shared can
    /// keep up: overrunning it would hurt other writers. While it has room, a short delay does no harm.
    pub fn cannot_keep_up(&self, now: Time, pace: f64, bytes: usize) -> bool {
        let delay = with_company(bytes) * (1.0 / self.capacity - 1.0 / (CROWDED_LOAD * pace));
        delay > 2.0 * LEAST_SECONDS * (1.0 - self.load) && self.is_fresh(now)
    }

    /// Whether even its whole port is far slower than transfers that go at `pace`.
    pub fn has_slow_port(&self, now: Time, pace: f64) -> bool {
        MARGIN * self.capacity(now) < pace
    }

    /// Whether its port is nearly full, and mostly with other writers' data.
    pub fn is_crowded(&self) -> bool {
        self.load >= CROWDED_LOAD && self.capacity.is_finite() && self.capacity > 2.0 * self.share
    }

    /// Whether so many writers keep its port busy that overflow may explain any loss.
    pub fn may_overflow(&self) -> bool {
        self.load * f64::from(self.transfers) > OVERFLOWING_TRANSFERS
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

    pub fn was_overrun_lately(&self, now: Time) -> bool {
        self.overrun_at.is_some_and(|at| now - at < LATE_KEEPER_AVOIDED)
    }

    pub fn on_late(&mut self, now: Time) {
        self.late_at = Some(now);
    }

    /// How long data may take to reach it. A very slow link and a host that is overloaded both slow
    /// its answers too, and deafness to data does not.
    pub fn longest_wait_for_data(&self) -> Duration {
        let question_wait = self.round_trip.saturating_sub(self.least_round_trip);
        (DATA_WAIT_PER_QUESTION_WAIT * question_wait).clamp(MEMBER_DEAF, SLOW_MEMBER_DEAF)
    }

    pub fn is_only_busy(&self) -> bool {
        self.takes_writes && matches!(self.health, Health::Good | Health::Refusing(Refusal::Busy))
    }

    /// Whether it should take writes again as soon as the log has caught up.
    pub fn awaits_log(&self) -> bool {
        self.is_only_busy() || (self.takes_writes && self.refusal() == Some(Refusal::NoMajority))
    }

    fn on_silent(&mut self, now: Time) {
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

    /// What it failed has failed elsewhere too, so the fault was probably the write's.
    pub fn on_excused(&mut self) {
        if self.health == Health::Refusing(Refusal::Unavailable) {
            self.health = Health::Good;
        }
        if self.health == Health::Good {
            (self.rests_until, self.rests) = (Time::ZERO, 0);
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

fn age_of(now: Time, stamp: Stamp) -> Duration {
    Duration::from_micros(Stamp::of(now).since(stamp).max(0) as u64)
}

/// Small transfers come several at a time, so a port is judged as if they were one batch.
pub fn with_company(bytes: usize) -> f64 {
    bytes.max(BASE_BATCH_BYTES / 2) as f64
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
    /// How many reports that is the mean of.
    reports: f64,
    /// The mean of their [`Peer::crowd`].
    pub crowd: f64,
    /// The same for the bytes a second that they carry.
    pub carried: f64,
    /// The sum of the logarithms of our latest shares, and how many servers have told one.
    log_shares: (f64, f64),
    /// The newest of our data that any server has had, when we heard so, and how long it had taken.
    arrived: Option<(Stamp, Time, Duration)>,
    pub log_relief: LogRelief,
    /// When the next of the servers that were deaf may be tried.
    next_deaf_trial: Time,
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
        if self.mean_copies() > MEMORY_SAMPLES / 2.0 {
            self.peers.iter_mut().for_each(|peer| peer.copies /= 2.0);
            self.copies /= 2.0;
        }
    }

    /// The copies that we have lately given to `server`, as a multiple of the mean over all servers.
    pub fn relative_load(&self, server: ServerId) -> f64 {
        // A few copies say nothing about balance.
        self[server].copies / self.mean_copies().max(MEMORY_SAMPLES / 16.0)
    }

    fn mean_copies(&self) -> f64 {
        self.copies / self.writable.max(1) as f64
    }

    /// The share that a port usually grants us, in bytes a second.
    pub fn usual_share(&self) -> f64 {
        let (sum, count) = self.log_shares;
        if count > 0.0 { (sum / count).exp() } else { f64::INFINITY }
    }

    /// The crowd that we would meet at `server`, with `ours` of our own transfers, as a part of the usual
    /// one. What we know of a crowd fades as its transfers end.
    pub fn relative_crowd(&self, now: Time, server: ServerId, ours: usize) -> f64 {
        let peer = &self[server];
        let others = self.crowd + (peer.crowd() - self.crowd) * peer.trust(now);
        (others + ours as f64) / (self.crowd + 1.0)
    }

    /// For how long data may be waiting in front of our own link, where control packets overtake it. No
    /// single server can see that. But once any has a packet, all that were sent before it have left.
    pub fn own_queue(&self, now: Time) -> Duration {
        match self.arrived {
            Some((_, at, took))
                if now - at < MEMBER_DEAF.max(took / 2) && took > SLOW_ANSWER / 2 =>
            {
                2 * (took + (now - at))
            }
            _ => Duration::ZERO,
        }
    }

    /// Whether the data with `stamp` is evidently still in that queue.
    pub fn is_still_queued(&self, now: Time, stamp: Stamp) -> bool {
        self.arrived.is_some_and(|(newest, ..)| stamp.since(newest) > 0)
            && age_of(now, stamp) < self.own_queue(now)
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
        // The first reports count for more, or a slow writer would go six wide into full ports for long.
        self.reports = MEMORY_SAMPLES.min(self.reports + 1.0);
        self.mean_load += (load - self.mean_load) / self.reports.max(CANDIDATES as f64);
        // Stamps wrap, so an old one cannot be compared. But if we forgot one while servers still tell of
        // it, it would seem to have only just come out of a long queue.
        self.arrived.take_if(|(_, at, _)| now - *at > 2 * STAMP_LIFE);
        if let Some(stamp) = report.arrived
            && self.arrived.is_none_or(|(newest, ..)| stamp.since(newest) > 0)
        {
            // A report may come long after the data that it tells of. The one before did not have it.
            let took = age_of(now, stamp).saturating_sub(self[report.server].report_age(now));
            self.arrived = Some((stamp, now, took));
        }
        if report.refusal == Some(Refusal::NoMajority) {
            self.log_relief.on_no_majority(now, report.server);
        }
        let peer = &mut self.peers[usize::from(report.server.0)];
        let log_share = (1e3 * f64::from(report.share_kb_s.max(1))).ln();
        self.log_shares.0 += log_share - std::mem::replace(&mut peer.log_share, log_share);
        self.log_shares.1 += f64::from(peer.heard_at.is_none());
        (peer.heard_at, peer.probed_at) = (Some(now), None);
        (peer.share, peer.capacity) =
            (from_kb_s(report.share_kb_s), from_kb_s(report.capacity_kb_s));
        (peer.transfers, peer.disk_class) = (report.transfers, report.disk_class);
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
            // An answer counts for no longer than we would have waited for it.
            peer.round_trip =
                (peer.round_trip * 7 + took.min(2 * peer.round_trip + MEMBER_SILENCE_MIN)) / 8;
        }
        if peer.listed_as_full && report.refusal != Some(Refusal::NoSpace) {
            peer.rests_until = now;
        }
        peer.health = report.refusal.map_or(Health::Good, Health::Refusing);
        follow(&mut self.crowd, peer.crowd());
        if peer.capacity.is_finite() {
            follow(&mut self.carried, from_kb_s(report.carried_kb_s));
        }
        took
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
        let heard_at = Some(Time::ZERO);
        let mut peer = Peer { heard_at, capacity: 50e6, load: 0.4, ..Peer::unknown(1) };
        let is_slow = |peer: &Peer, bytes| peer.cannot_keep_up(Time::ZERO, 1e9, bytes);
        assert!(!is_slow(&peer, 200_000) && is_slow(&peer, 4_000_000));
        peer.load = 0.9;
        assert!(is_slow(&peer, 200_000));
        peer.capacity = f64::INFINITY;
        assert!(!is_slow(&peer, 200_000) && !is_slow(&peer, 4_000_000));
    }

    #[test]
    fn a_full_port_that_knows_no_capacity_is_no_quicker_than_what_it_grants() {
        let peer = Peer { share: 4e6, transfers: 12, load: CROWDED_LOAD, ..Peer::unknown(1) };
        assert_eq!(peer.proven_capacity(), 48e6);
        assert_eq!(Peer { load: 0.3, ..peer }.proven_capacity(), f64::INFINITY);
    }

    #[test]
    fn a_writer_that_has_long_sent_nothing_has_no_queue_of_its_own() {
        let mut peers = Peers::default();
        peers.grow_to(1);
        let report = Report {
            server: ServerId(0),
            echo: None,
            arrived: Some(Stamp::of(Time::ZERO)),
            refusal: None,
            share_kb_s: 1000,
            capacity_kb_s: 1000,
            carried_kb_s: 1000,
            load_percent: 100,
            transfers: 50,
            disk_us: 0,
            disk_class: Default::default(),
        };
        for now in (0..300).map(|poll| Time::ZERO + Duration::from_millis(200 * poll)) {
            peers.on_report(now, &report, Duration::ZERO);
            assert_eq!(peers.own_queue(now), Duration::ZERO, "at {now:?}");
        }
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
