//! A writer's side of every transfer.

mod egress;
mod leg;
mod member;
mod outlet;
mod peers;
mod repairs;
mod route;
mod shared;
mod timing;
mod write;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use chunkcast_wire::{
    Addr, Chunk, ChunkId, ClusterMap, Control, DATA_OVERHEAD_BYTES, NetOut, Refusal, Report,
    ServerId, Source, Suspects, Time, TransferId, Verdict,
};

use self::route::Router;
use self::shared::Shared;
use self::write::Write;
use crate::timers::Timers;

/// Writes that are offered and not finished. Others wait in the queue.
const MAX_OPEN: usize = 4096;
/// Writes with data still to send. Another is opened only while all of these wait for credit.
/// A new writer knows no port's load, so it starts with one and earns another with each chunk.
const MAX_SENDING: usize = 4;
/// More small ones may be sending, as each spends most of its time waiting a round trip: this
/// many, and this many bytes for each large one.
const MAX_SENDING_SMALL: (usize, usize) = (32, 256 << 10);
const MAX_BURSTS_PER_POLL: usize = 32;
const MAX_REVIEWS_PER_POLL: usize = 256;
/// How much of a late wake-up pacing makes up for.
const MOST_CATCH_UP: Duration = Duration::from_millis(2);
/// How often the queue tries again while fewer than three servers are usable.
const STUCK_RETRY: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Transport {
    /// To a group, or to half of one while the servers' ports are the bottleneck.
    #[default]
    Multicast,
    /// Always to a whole group.
    Wide,
    /// Three unicasts, with the same repair and rate control.
    Fanout,
}

#[derive(Clone, Copy, Debug)]
pub struct SenderConfig {
    pub transport: Transport,
    pub mtu: usize,
    /// Bounds all that is emitted: in any 100 ms, this rate's worth of wire bytes plus 256 KiB.
    pub rate_limit_bits: Option<u64>,
    /// Must differ between runs, as transfer IDs are drawn from it.
    pub seed: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SenderEvent {
    /// Once for each member, and again if its verdict changes.
    Decided { token: u64, by: ServerId, verdict: Verdict },
    /// Some server refused. The write goes on until it is finished.
    Refused { token: u64, refusal: Refusal },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SenderCounters {
    /// Times that a chunk was routed: once, unless it had to start afresh.
    pub transfers: u64,
    /// Of those, to half a group.
    pub narrowed: u64,
    /// Of those, by three unicasts.
    pub unicast: u64,
    /// Keepers named beyond the first three.
    pub hedges: u64,
    /// Writes that were told `busy`, and waited or went elsewhere.
    pub told_busy: u64,
    pub repair_bytes: u64,
    pub nacks_heard: u64,
}

/// Start writes and hand it packets, then call [`Sender::poll`] and drain [`Sender::next_event`].
///
/// Writes are numbered as they start, and the lowest number goes first in everything.
pub struct Sender {
    shared: Shared,
    writes: BTreeMap<u64, Box<Write>>,
    numbers: BTreeMap<u64, u64>,
    started: u64,
    /// Bounded by the caller, who holds these chunks' bytes too.
    queue: BTreeSet<u64>,
    sending: BTreeSet<u64>,
    timers: Timers<u64>,
    stuck_until: Time,
    /// The refusal that keeps the queue stuck, and the number below which writes have been told.
    told: Option<(Refusal, u64)>,
    burst_due: Time,
}

impl Sender {
    pub fn new(config: SenderConfig) -> Sender {
        Sender {
            shared: Shared::new(config),
            writes: BTreeMap::new(),
            numbers: BTreeMap::new(),
            started: 0,
            queue: BTreeSet::new(),
            sending: BTreeSet::new(),
            timers: Timers::new(),
            stuck_until: Time::ZERO,
            told: None,
            burst_due: Time::NEVER,
        }
    }

    pub fn set_map(&mut self, map: &ClusterMap) {
        self.shared.peers.set_map(map);
        self.shared.router = Router::new(map);
        self.stuck_until = Time::ZERO;
    }

    /// Queues a write, which is retried and re-routed until [`Sender::finish`]. A `token` that is in
    /// use is ignored.
    pub fn start(&mut self, _now: Time, token: u64, chunk: Chunk, bytes: Bytes) {
        self.start_replacing(token, chunk, bytes, Suspects::default());
    }

    /// Like [`Sender::start`], for a chunk that is committed. The write adds keepers until each of
    /// the `suspects` has been replaced, or has stored the chunk itself.
    pub fn start_replacing(&mut self, token: u64, chunk: Chunk, bytes: Bytes, suspects: Suspects) {
        assert_eq!(chunk.size as usize, bytes.len(), "a chunk describes its own bytes");
        let number = self.started;
        if *self.numbers.entry(token).or_insert(number) == number {
            self.started += 1;
            self.writes.insert(number, Box::new(Write::new(number, token, chunk, bytes, suspects)));
            self.queue.insert(number);
        }
    }

    /// Ends a write, done or given up. Its members drop what they have not handed to their disks.
    pub fn finish(&mut self, now: Time, token: u64, net: &mut NetOut) {
        let Some(number) = self.numbers.remove(&token) else { return };
        let mut write = self.writes.remove(&number).expect("a token names a write");
        self.queue.remove(&number);
        self.sending.remove(&number);
        self.timers.set(number, &mut write.timer, Time::NEVER);
        write.close(now, &mut self.shared, net);
    }

    pub fn on_control(&mut self, now: Time, _from: Source, control: Control, net: &mut NetOut) {
        match control {
            Control::Status(status) if self.shared.peers.knows(status.report.server) => {
                self.on_report(now, &status.report);
                if let Some((write, shared)) = self.wake(now, status.transfer) {
                    write.on_status(now, &status, shared);
                }
            }
            Control::Probed(report) if self.shared.peers.knows(report.server) => {
                self.on_report(now, &report);
                self.stuck_until = Time::ZERO;
            }
            Control::Nack(nack) => {
                self.shared.counters.nacks_heard += 1;
                if let Some((write, shared)) = self.wake(now, nack.transfer)
                    && let Some(leg) = write.legs.iter_mut().find(|leg| leg.id == nack.transfer)
                {
                    leg.on_nack(now, &nack, shared, net);
                }
            }
            _ => {}
        }
    }

    /// Sends a packet of the caller's own within the rate bound. Like any, it may be lost.
    pub fn send_control(&mut self, now: Time, to: Addr, control: Control, net: &mut NetOut) {
        self.shared.outlet.control(now, to, control, net);
    }

    /// Does a bounded amount of work. Returns when to call again, which is `now` if more is due.
    pub fn poll(&mut self, now: Time, net: &mut NetOut) -> Time {
        // While control packets wait for tokens, nothing may add to them or take them for lost.
        if let Some(at) = self.review_due(now, net) {
            return at;
        }
        let earliest = Time(now.0.saturating_sub(MOST_CATCH_UP.as_nanos() as u64));
        self.shared.due = self.burst_due.clamp(earliest, now);
        self.burst_due = self.pump(now, net);
        if let Some(at) = self.review_due(now, net) {
            return at;
        }
        self.burst_due.min(self.timers.next()).max(now)
    }

    pub fn next_event(&mut self) -> Option<SenderEvent> {
        self.shared.events.pop_front()
    }

    /// Where a write of `id` goes unless something is amiss. A server may be named twice.
    pub fn likely_holders(&self, id: &ChunkId) -> impl Iterator<Item = ServerId> {
        self.shared.router.likely_holders(id)
    }

    pub fn counters(&self) -> SenderCounters {
        self.shared.counters
    }

    fn on_report(&mut self, now: Time, report: &Report) {
        if let Some(stamp) = report.arrived {
            self.shared.egress.on_arrived(now, stamp);
        }
        if let Some(took) = self.shared.peers.on_report(now, report) {
            self.shared.timing.on_answer(now, took);
        }
    }

    /// The write that `transfer` belongs to, which the next poll will review.
    fn wake(&mut self, now: Time, transfer: TransferId) -> Option<(&mut Write, &mut Shared)> {
        let number = *self.shared.transfers.get(&transfer)?;
        let write = self.writes.get_mut(&number)?;
        self.timers.hasten(number, &mut write.timer, now);
        Some((write, &mut self.shared))
    }

    /// Returns when to go on, if control packets are waiting for tokens.
    fn review_due(&mut self, now: Time, net: &mut NetOut) -> Option<Time> {
        for _ in 0..MAX_REVIEWS_PER_POLL {
            let backed_up = self.shared.outlet.flush(now, net);
            let (None, Some(number)) = (backed_up, self.timers.due(now)) else { return backed_up };
            let write = self.writes.get_mut(&number).expect("a timer ends with its write");
            let wake = write.review(now, &mut self.shared, net);
            self.timers.set(number, &mut write.timer, wake);
            if write.legs.is_empty() {
                self.queue.insert(number);
                self.burst_due = self.burst_due.min(now);
            }
            if !write.has_unsent() {
                self.sending.remove(&number);
            } else if self.sending.insert(number) {
                self.burst_due = self.burst_due.min(now);
            }
        }
        self.shared.outlet.flush(now, net)
    }

    /// Sends bursts, and opens writes when there is nothing to send. Returns when to go on.
    fn pump(&mut self, now: Time, net: &mut NetOut) -> Time {
        for _ in 0..MAX_BURSTS_PER_POLL {
            if let Some(at) = self.shared.outlet.flush(now, net) {
                return at;
            }
            let (number, leg) = match self.next_sendable(now) {
                Ok(sendable) => sendable,
                Err(paced_until) => match self.open_next(now, net) {
                    Ok(()) => continue,
                    Err(retry_at) => return paced_until.min(retry_at),
                },
            };
            let shared = &mut self.shared;
            if let Some(at) = shared.await_egress(now, net) {
                return at;
            }
            let write = self.writes.get_mut(&number).expect("a sending write is open");
            let leg = &mut write.legs[leg];
            let packet_bytes = usize::from(shared.piece_bytes) + DATA_OVERHEAD_BYTES;
            let wire_bytes = leg.burst_pieces(shared) as usize * packet_bytes;
            shared.outlet.forgo_idle_time(now, shared.due, wire_bytes);
            let at = shared.outlet.burst_at(now, wire_bytes);
            if at > now {
                return at;
            }
            if leg.send_burst(now, &write.bytes, shared, net) {
                self.timers.hasten(number, &mut write.timer, now);
                if !write.has_unsent() {
                    self.sending.remove(&number);
                }
            }
        }
        self.shared.due
    }

    /// The oldest write that may send now and its least advanced leg, or else when one may.
    fn next_sendable(&self, now: Time) -> Result<(u64, usize), Time> {
        let mut soonest = Time::NEVER;
        for &number in &self.sending {
            let ready = self.writes[&number].legs.iter().enumerate().filter(|(_, leg)| {
                let at = leg.next_burst_at(&self.shared.peers);
                soonest = soonest.min(at);
                at <= now
            });
            if let Some((leg, _)) = ready.min_by_key(|(_, leg)| leg.sent) {
                return Ok((number, leg));
            }
        }
        Err(soonest)
    }

    /// Opens the oldest queued write, or returns when to try again.
    fn open_next(&mut self, now: Time, net: &mut NetOut) -> Result<(), Time> {
        let &number = self.queue.first().ok_or(Time::NEVER)?;
        let sending = || self.sending.iter().map(|number| &self.writes[number]);
        let count = self.sending.len();
        let most = MAX_SENDING.min(self.shared.chunks_sent + 1);
        let room = count < most
            || (count < MAX_SENDING_SMALL.0
                && sending().map(|write| write.bytes.len()).sum::<usize>()
                    < most * MAX_SENDING_SMALL.1);
        if !room || self.writes.len() - self.queue.len() >= MAX_OPEN {
            return Err(Time::NEVER);
        }
        if now < self.stuck_until {
            return Err(self.stuck_until);
        }
        let engaged: Vec<ServerId> =
            sending().flat_map(|w| w.members()).map(|m| m.server).collect();
        let write = self.writes.get_mut(&number).expect("a queued write exists");
        if !write.open(now, &engaged, &mut self.shared, net) {
            self.tell_queue_why();
            self.stuck_until = now + STUCK_RETRY;
            return Err(self.stuck_until);
        }
        self.queue.remove(&number);
        self.told = None;
        self.timers.hasten(number, &mut write.timer, now);
        if write.has_unsent() {
            self.sending.insert(number);
        }
        Ok(())
    }

    /// Writes that were never offered learn of the refusal that holds them up.
    fn tell_queue_why(&mut self) {
        let shared = &mut self.shared;
        let refusal =
            shared.router.servers.iter().find_map(|&server| shared.peers[server].refusal());
        let Some(refusal) = refusal else { return };
        let from = self.told.filter(|(told, _)| *told == refusal).map_or(0, |(_, below)| below);
        for number in self.queue.range(from..) {
            self.writes.get_mut(number).expect("a queued write exists").on_refusal(refusal, shared);
        }
        self.told = Some((refusal, self.started));
    }
}
