//! Fetching the chunks that the leader says are short of copies.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use chunkcast_links::{Fetched, Fetcher};
use chunkcast_wire::{Chunk, ClusterMap, NetOut, Record, ServerId, StreamEvent, StreamId, Time};

use super::copies::{Copies, Want};
use super::jobs::Jobs;
use super::pace::Pace;

/// Further advice is dropped. The leader gives it again, or to another server.
const MAX_ADVISED: usize = 1024;
/// By now the leader has advised another server, and acting too would make a surplus copy.
const ADVICE_LIFE: Duration = Duration::from_secs(3);
const MAX_OPEN: usize = 64;
const MAX_OPEN_BYTES: u64 = 16 << 20;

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
        }
    }

    pub fn advise(&mut self, now: Time, records: Vec<Record>) {
        self.advised.retain(|&(at, _)| now - at < ADVICE_LIFE);
        let room = MAX_ADVISED - self.advised.len();
        self.advised.extend(records.into_iter().take(room).map(|record| (now, record)));
    }

    pub fn on_stream(&mut self, now: Time, stream: StreamId, event: StreamEvent) {
        self.fetcher.on_stream(now, stream, event);
    }

    /// Starts what the rate and the bounds allow. Returns when the rate allows more.
    pub fn start_fetches(&mut self, now: Time, bytes_per_s: u64, copies: &Copies) -> Time {
        self.storing.retain(|chunk| copies.in_progress(chunk));
        while !self.advised.is_empty() && self.has_room() {
            if now < self.pace.ready_at() {
                return self.pace.ready_at();
            }
            let Some((at, record)) = self.advised.pop_front() else { break };
            if now - at < ADVICE_LIFE && self.open().all(|open| *open != record.chunk) {
                self.pace.charge(now, record.chunk.size, bytes_per_s);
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
        while let Some(Fetched { token, record, bytes }) = self.fetcher.next_fetched() {
            self.fetching.remove(&token);
            match bytes {
                Some(bytes) => {
                    self.storing.push(record.chunk.clone());
                    copies.want(record.chunk, Want::Keep { bytes, ticket: None }, jobs);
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
        self.fetching.len() + self.storing.len() < MAX_OPEN && bytes < MAX_OPEN_BYTES
    }
}
