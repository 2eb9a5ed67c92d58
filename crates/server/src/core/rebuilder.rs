//! Fetching the chunks that the leader says are short of copies.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use chunkcast_links::{Fetched, Fetcher};
use chunkcast_wire::timeouts::REBUILD_ADVICE_LIFE;
use chunkcast_wire::{
    Chunk, ClusterMap, Holder, NetOut, Record, ServerId, StreamEvent, StreamId, Time,
};

use super::copies::Copies;
use super::jobs::Jobs;
use super::pace::Pace;

/// Further advice is dropped. The leader gives it again, or to another server.
const MAX_ADVISED: usize = 1024;
/// Small chunks share round trips, fsyncs and log entries, so hundreds cost little more time than one.
const MAX_OPEN: usize = 512;
/// What a rebuilt chunk is charged at least, against the rate and the turn: one block of the disk.
const MIN_CHARGE_BYTES: u32 = 4 << 10;
const MAX_OPEN_BYTES: u64 = 64 << 20;
/// For this long after a writer's chunk, rebuilding goes in short turns with rests between.
const INGEST_LASTS: Duration = Duration::from_secs(1);
/// A turn starts as many bytes as the last one would have finished in this time, so on any hardware
/// a write waits about this long behind it at worst.
const TURN_TIME: Duration = Duration::from_millis(20);
const MIN_TURN_BYTES: u64 = 2 << 20;
/// A rest is so many times as long as the turn before it. Whatever the turn waited for, be it a
/// link or a disk, here or at the source, it thus leaves to the writers for most of the time.
const REST_PER_TURN: u32 = 3;
/// A chunk with one copy left is one more failure from being lost, so it takes half of the time.
const REST_PER_TURN_FOR_A_LAST_COPY: u32 = 1;
/// One turn may have waited for a frozen holder or an election, which says nothing of the load.
const LONGEST_REST: Duration = Duration::from_secs(1);

/// Advice is only advice: the fetched bytes are verified, stored and claimed like any write, and
/// the log decides whether the copy is needed.
pub struct Rebuilder {
    me: ServerId,
    advised: VecDeque<(Time, Record)>,
    fetcher: Fetcher,
    /// The chunks that are being fetched or stored, and their total size.
    open: BTreeSet<Chunk>,
    open_bytes: u64,
    /// Those that have been fetched, in that order.
    storing: VecDeque<Chunk>,
    last_token: u64,
    pace: Pace,
    ingest_until: Time,
    /// When the turn under way began, and the bytes that it has started.
    turn: Option<(Time, u64)>,
    /// As much of it as was not owed to the boost.
    last_turn: Range<Time>,
    /// A turn ends with the chunk that reaches this size, times the boost.
    turn_bytes: u64,
    boost: f64,
    /// The highest since the last turn ended.
    turn_boost: f64,
}

impl Rebuilder {
    pub fn new(me: ServerId, seed: u64) -> Rebuilder {
        Rebuilder {
            me,
            advised: VecDeque::new(),
            fetcher: Fetcher::new(seed),
            open: BTreeSet::new(),
            open_bytes: 0,
            storing: VecDeque::new(),
            last_token: 0,
            pace: Pace::default(),
            ingest_until: Time::ZERO,
            turn: None,
            last_turn: Time::ZERO..Time::ZERO,
            turn_bytes: MIN_TURN_BYTES,
            boost: 1.0,
            turn_boost: 1.0,
        }
    }

    pub fn advise(&mut self, now: Time, records: Vec<Record>) {
        self.advised.retain(|&(at, _)| now - at < REBUILD_ADVICE_LIFE);
        let room = MAX_ADVISED - self.advised.len();
        self.advised.extend(records.into_iter().take(room).map(|record| (now, record)));
    }

    /// Whether no copy is on its way here, or about to be fetched.
    pub fn is_idle(&self) -> bool {
        self.advised.is_empty() && self.open.len() == self.storing.len()
    }

    pub fn has_work(&self) -> bool {
        !self.advised.is_empty() || !self.open.is_empty()
    }

    /// Makes turns so many times as long, and not the rests.
    pub fn set_boost(&mut self, boost: f64) {
        (self.boost, self.turn_boost) = (boost, self.turn_boost.max(boost));
    }

    /// A writer's chunk has come to this server.
    pub fn on_ingest(&mut self, now: Time) {
        self.ingest_until = now + INGEST_LASTS;
    }

    pub fn on_stream(&mut self, now: Time, stream: StreamId, event: StreamEvent) {
        self.fetcher.on_stream(now, stream, event);
    }

    pub fn on_arriving(&mut self, now: Time, stream: StreamId, bytes: usize) {
        self.fetcher.on_arriving(now, stream, bytes);
    }

    /// Starts what the rate and the bounds allow. Returns when the rate allows more.
    pub fn start_fetches(
        &mut self,
        now: Time,
        bytes_per_s: u64,
        map: &ClusterMap,
        copies: &Copies,
    ) -> Time {
        // They finish in nearly the order in which they came, so only the oldest is looked at.
        while let Some(chunk) = self.storing.pop_front_if(|chunk| !copies.in_progress(chunk)) {
            self.close(&chunk);
        }
        let yielding = now < self.ingest_until;
        if (!yielding || self.open.is_empty())
            && let Some((began, bytes)) = self.turn.take()
        {
            let boost = std::mem::replace(&mut self.turn_boost, self.boost);
            self.last_turn = began + (now - began).mul_f64(1.0 - 1.0 / boost)..now;
            let in_time = bytes as f64 * TURN_TIME.div_duration_f64(now - began);
            self.turn_bytes = (in_time as u64).clamp(MIN_TURN_BYTES, MAX_OPEN_BYTES);
        }
        while self.has_room()
            && let Some((_, next)) = self.advised.front()
        {
            let rest_until = if yielding { self.rest_before(next, map) } else { Time::ZERO };
            let ready_at = self.pace.ready_at().max(rest_until);
            if now < ready_at {
                return ready_at;
            }
            let Some((at, record)) = self.advised.pop_front() else { break };
            if now - at < REBUILD_ADVICE_LIFE && self.open.insert(record.chunk.clone()) {
                self.open_bytes += u64::from(record.chunk.size);
                let charge = record.chunk.size.max(MIN_CHARGE_BYTES);
                self.pace.charge(now, charge, bytes_per_s);
                if yielding {
                    self.turn.get_or_insert((now, 0)).1 += u64::from(charge);
                }
                self.last_token += 1;
                self.fetcher.start(self.last_token, record, Some(self.me));
            }
        }
        Time::NEVER
    }

    /// Runs the fetches, and hands what has arrived to `copies`.
    pub fn poll(
        &mut self,
        now: Time,
        map: &ClusterMap,
        copies: &mut Copies,
        jobs: &mut Jobs,
        net: &mut NetOut,
    ) -> Time {
        let mut wake = self.fetcher.poll(now, map, net);
        while let Some(Fetched { record, bytes, .. }) = self.fetcher.next_fetched() {
            match bytes {
                Some(bytes) => {
                    self.storing.push_back(record.chunk.clone());
                    copies.keep_rebuilt(record, bytes, jobs);
                }
                None => {
                    tracing::debug!(id = %record.chunk.id, "no holder gave the chunk to be rebuilt");
                    self.close(&record.chunk);
                    wake = now;
                }
            }
        }
        wake
    }

    /// When the rest after the last turn ends, if `next` is to be fetched next.
    fn rest_before(&self, next: &Record, map: &ClusterMap) -> Time {
        let is_in_reach = |holder: &&Holder| {
            let member = map.members.get(&holder.server);
            member.is_some_and(|it| !it.fenced && it.incarnations.contains(holder.incarnation))
        };
        let is_last_copy = next.placement.holders.iter().filter(is_in_reach).count() == 1;
        let factor = if is_last_copy { REST_PER_TURN_FOR_A_LAST_COPY } else { REST_PER_TURN };
        let Range { start, end } = self.last_turn;
        end + ((end - start) * factor).min(LONGEST_REST)
    }

    fn close(&mut self, chunk: &Chunk) {
        assert!(self.open.remove(chunk), "only an open chunk is fetched or stored");
        self.open_bytes -= u64::from(chunk.size);
    }

    fn has_room(&self) -> bool {
        self.open.len() < MAX_OPEN
            && self.open_bytes < MAX_OPEN_BYTES
            && self
                .turn
                .is_none_or(|(_, started)| (started as f64) < self.turn_bytes as f64 * self.boost)
    }
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::{Incarnations, Location};

    use super::*;
    use crate::core::tests::{chunk, placement};

    fn ms(millis: u64) -> Time {
        Time::ZERO + Duration::from_millis(millis)
    }

    /// A map in which only the first so many of the three holders are not fenced.
    fn map(unfenced: u16) -> ClusterMap {
        let addr = "10.0.0.1:7000".parse().unwrap();
        let servers = [0, 1, 2].map(|rack| Location { server: ServerId(rack), rack, addr });
        let mut map = ClusterMap::seed(addr, &servers, &[]);
        for (server, member) in &mut map.members {
            member.incarnations = Incarnations::one(1);
            member.fenced = server.0 >= unfenced;
        }
        map
    }

    #[test]
    fn beside_writers_small_chunks_go_by_the_hundred_and_last_copies_rest_less() {
        let (mut rebuilder, copies) = (Rebuilder::new(ServerId(5), 1), &Copies::default());
        let records = (0..600).map(|n| Record {
            chunk: chunk(n),
            placement: placement(),
            committed_at: None,
            receipt: None,
        });
        rebuilder.advise(ms(0), records.collect());
        rebuilder.on_ingest(ms(0));
        rebuilder.start_fetches(ms(0), u64::MAX, &map(1), copies);
        assert_eq!(rebuilder.open.len(), 512);
        (0..512).for_each(|n| rebuilder.close(&chunk(n)));
        assert_eq!(rebuilder.start_fetches(ms(20), u64::MAX, &map(1), copies), ms(40));
        assert_eq!(rebuilder.start_fetches(ms(20), u64::MAX, &map(2), copies), ms(80));
    }

    fn advised(ingest: bool) -> Rebuilder {
        let mut rebuilder = Rebuilder::new(ServerId(5), 1);
        let large = |n| Chunk { size: 4_000_000, ..chunk(n) };
        let records = (0..3).map(|n| Record::new(large(n), placement()));
        rebuilder.advise(ms(0), records.collect());
        if ingest {
            rebuilder.on_ingest(ms(0));
        }
        rebuilder.start_fetches(ms(0), u64::MAX, &map(2), &Copies::default());
        rebuilder
    }

    #[test]
    fn a_turn_is_as_large_as_the_last_one_was_quick() {
        for (took_ms, chunks) in [(2, 10), (5, 4), (50, 1)] {
            let (mut rebuilder, copies) = (advised(true), &Copies::default());
            let large = |n| Chunk { size: 4_000_000, ..chunk(n) };
            rebuilder.advise(ms(0), (3..50).map(|n| Record::new(large(n), placement())).collect());
            rebuilder.close(&large(0));
            let rested = rebuilder.start_fetches(ms(took_ms), u64::MAX, &map(2), copies);
            rebuilder.start_fetches(rested, u64::MAX, &map(2), copies);
            assert_eq!((rested, rebuilder.open.len()), (ms(4 * took_ms), chunks));
        }
    }

    #[test]
    fn beside_writers_it_takes_one_chunk_at_a_time_and_rests_in_proportion() {
        assert_eq!(advised(false).open.len(), 3);
        let (mut rebuilder, copies) = (advised(true), &Copies::default());
        assert_eq!(rebuilder.open.len(), 1);
        rebuilder.close(&Chunk { size: 4_000_000, ..chunk(0) });
        assert_eq!(rebuilder.start_fetches(ms(20), u64::MAX, &map(2), copies), ms(80));
        rebuilder.start_fetches(ms(80), u64::MAX, &map(2), copies);
        assert_eq!(rebuilder.open.len(), 1);
        rebuilder.start_fetches(ms(0) + INGEST_LASTS, u64::MAX, &map(2), copies);
        assert_eq!(rebuilder.open.len(), 2);
    }
}
