//! Fetching the chunks that the leader says are short of copies.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use chunkcast_links::{Fetched, Fetcher};
use chunkcast_wire::{Chunk, ClusterMap, NetOut, Record, ServerId, StreamEvent, StreamId, Time};

use super::copies::{Copies, Want};
use super::jobs::Jobs;
use super::pace::{MIN_CHARGE_BYTES, Pace};

/// Further advice is dropped. The leader gives it again, or to another server.
const MAX_ADVISED: usize = 1024;
/// By now the leader has advised another server, and acting too would make a surplus copy.
const ADVICE_LIFE: Duration = Duration::from_secs(3);
const MAX_OPEN: usize = 64;
const MAX_OPEN_BYTES: u64 = 16 << 20;
/// For this long after a writer's chunk, rebuilding goes in short turns with rests between.
const INGEST_LASTS: Duration = Duration::from_secs(1);
/// A turn ends with the chunk that reaches this size.
const TURN_BYTES: u64 = 2 << 20;
/// A rest is so many times as long as the turn before it. Whatever the turn waited for, be it a
/// link or a disk, here or at the source, it thus leaves to the writers for most of the time.
const REST_PER_TURN: u32 = 3;
/// One turn may have waited for a frozen holder or an election, which says nothing of the load.
const LONGEST_REST: Duration = Duration::from_secs(1);

/// Advice is only advice: the fetched bytes are verified, stored and claimed like any write, and
/// the log decides whether the copy is needed.
pub struct Rebuilder {
    me: ServerId,
    advised: VecDeque<(Time, Record)>,
    fetcher: Fetcher,
    fetching: BTreeMap<u64, Chunk>,
    storing: Vec<Chunk>,
    last_token: u64,
    pace: Pace,
    ingest_until: Time,
    /// When the turn under way began, and the bytes that it has started.
    turn: Option<(Time, u64)>,
    rest_until: Time,
}

impl Rebuilder {
    pub fn new(me: ServerId, seed: u64) -> Rebuilder {
        Rebuilder {
            me,
            advised: VecDeque::new(),
            fetcher: Fetcher::new(seed),
            fetching: BTreeMap::new(),
            storing: Vec::new(),
            last_token: 0,
            pace: Pace::default(),
            ingest_until: Time::ZERO,
            turn: None,
            rest_until: Time::ZERO,
        }
    }

    pub fn advise(&mut self, now: Time, records: Vec<Record>) {
        self.advised.retain(|&(at, _)| now - at < ADVICE_LIFE);
        let room = MAX_ADVISED - self.advised.len();
        self.advised.extend(records.into_iter().take(room).map(|record| (now, record)));
    }

    /// Whether no copy is on its way here, or about to be fetched.
    pub fn is_idle(&self) -> bool {
        self.advised.is_empty() && self.fetching.is_empty()
    }

    /// A writer's chunk has come to this server.
    pub fn on_ingest(&mut self, now: Time) {
        self.ingest_until = now + INGEST_LASTS;
    }

    pub fn on_stream(&mut self, now: Time, stream: StreamId, event: StreamEvent) {
        self.fetcher.on_stream(now, stream, event);
    }

    /// Starts what the rate and the bounds allow. Returns when the rate allows more.
    pub fn start_fetches(&mut self, now: Time, bytes_per_s: u64, copies: &Copies) -> Time {
        self.storing.retain(|chunk| copies.in_progress(chunk));
        let yielding = now < self.ingest_until;
        if (!yielding || self.open().next().is_none())
            && let Some((began, _)) = self.turn.take()
        {
            self.rest_until = now + ((now - began) * REST_PER_TURN).min(LONGEST_REST);
        }
        while !self.advised.is_empty() && self.has_room() {
            let rest_until = if yielding { self.rest_until } else { Time::ZERO };
            let ready_at = self.pace.ready_at().max(rest_until);
            if now < ready_at {
                return ready_at;
            }
            let Some((at, record)) = self.advised.pop_front() else { break };
            if now - at < ADVICE_LIFE && self.open().all(|open| *open != record.chunk) {
                self.pace.charge(now, record.chunk.size, bytes_per_s);
                if yielding {
                    self.turn.get_or_insert((now, 0)).1 +=
                        u64::from(record.chunk.size.max(MIN_CHARGE_BYTES));
                }
                self.last_token += 1;
                self.fetching.insert(self.last_token, record.chunk.clone());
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
        while let Some(Fetched { token, record, bytes, .. }) = self.fetcher.next_fetched() {
            self.fetching.remove(&token);
            match bytes {
                Some(bytes) => {
                    self.storing.push(record.chunk.clone());
                    copies.want(
                        record.chunk,
                        Want::Keep { bytes, ticket: None, suspects: None },
                        jobs,
                    );
                }
                None => wake = now,
            }
        }
        wake
    }

    fn open(&self) -> impl Iterator<Item = &Chunk> {
        self.fetching.values().chain(&self.storing)
    }

    fn has_room(&self) -> bool {
        let bytes: u64 = self.open().map(|chunk| u64::from(chunk.size)).sum();
        self.fetching.len() + self.storing.len() < MAX_OPEN
            && bytes < MAX_OPEN_BYTES
            && self.turn.is_none_or(|(_, started)| started < TURN_BYTES)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::core::tests::{chunk, placement};

    fn ms(millis: u64) -> Time {
        Time::ZERO + Duration::from_millis(millis)
    }

    fn advised(ingest: bool) -> Rebuilder {
        let mut rebuilder = Rebuilder::new(ServerId(5), 1);
        let large = |n| Chunk { size: 4_000_000, ..chunk(n) };
        let records = (0..3).map(|n| Record::new(large(n), placement()));
        rebuilder.advise(ms(0), records.collect());
        if ingest {
            rebuilder.on_ingest(ms(0));
        }
        rebuilder.start_fetches(ms(0), u64::MAX, &Copies::default());
        rebuilder
    }

    #[test]
    fn beside_writers_it_takes_one_chunk_at_a_time_and_rests_in_proportion() {
        assert_eq!(advised(false).open().count(), 3);
        let (mut rebuilder, copies) = (advised(true), &Copies::default());
        assert_eq!(rebuilder.open().count(), 1);
        rebuilder.fetching.clear();
        assert_eq!(rebuilder.start_fetches(ms(20), u64::MAX, copies), ms(80));
        rebuilder.start_fetches(ms(80), u64::MAX, copies);
        assert_eq!(rebuilder.open().count(), 1);
        rebuilder.start_fetches(ms(0) + INGEST_LASTS, u64::MAX, copies);
        assert_eq!(rebuilder.open().count(), 2);
    }
}
