//! Chunks that wait for a transfer to share.
//!
//! A transfer costs about the same packets, wake-ups and syncs whether it carries one chunk or a
//! hundred. The rule is Nagle's (RFC 896): a chunk goes at once while few batches are open, so a lone
//! write never waits. Otherwise it waits until one of those is decided, or until a batch is full. The
//! slower the cluster answers, the larger the batches grow, and the less work each chunk makes.
//!
//! What counts as full follows the writer's rate: a batch holds a few milliseconds of it. So a
//! faster writer makes larger transfers and not more of them, whatever the size of its chunks, and on
//! a slow or failing path transfers stay small. A writer that is behind has its chunks at hand, so larger
//! batches delay nothing, and it gets cheaper just when it is short of time.
//!
//! Hundreds of slow writers can fill the servers' loops with transfers although none of them is busy. So in
//! a *crowd*, any two chunks that fit share a batch, and only the first few batches go before they are full.

use std::collections::BTreeMap;

use chunkcast_wire::timeouts::BATCH_DELAY_MAX;
use chunkcast_wire::{Backlog, Chunk, Forecast, MAX_BATCH_CHUNKS, NextUp, Time, Waiting};

use super::item::Item;
use super::payload::naming_bytes;
use super::window::Throughput;

/// What a batch may hold at any rate. A batch of this size is sent without asking for credit.
pub const BASE_BATCH_BYTES: usize = 240 << 10;
/// Likewise for the names of its chunks.
const BASE_BATCH_NAMES_BYTES: usize = 1289;
/// Beyond this, a transfer's fixed cost is a small part of the whole.
const CHEAP_BATCH_BYTES: usize = 4 << 20;
/// A batch grows further only so that a window has no more than so many, which is 640 a second, or while
/// its writer is behind.
const MOST_BATCHES_PER_WINDOW: usize = 32;
const MAX_BATCH_BYTES: usize = 16 << 20;
/// A batch travels at one port's share, whatever its writer's rate. So one of over so many bytes must
/// cross a port in so many seconds. Smaller ones would only be more, on ports that are crowded anyway.
const QUICK_BATCH: (usize, f64) = (1 << 20, 0.003);
/// A batch holds the window's throughput divided by this, which is 6 ms of it.
const BATCHES_PER_WINDOW: usize = 8;
/// A chunk shares a transfer if it is at most the throughput divided by this, within these bounds.
/// A larger one pays for a transfer by itself, unless two of its size fit a batch that has grown further.
const SHARING_CHUNKS_PER_WINDOW: usize = 4 * BATCHES_PER_WINDOW;
const SHARING_CHUNK_BYTES: (usize, usize) = (64 << 10, CHEAP_BATCH_BYTES / 2);
/// With this many batches open, one that is not full waits.
const MAX_OPEN_FOR_PARTIAL_BATCH: usize = 4;
/// The same for one of so many bytes. It pays for its transfer, and a writer that has few writes in flight
/// cannot fill its link while they wait.
const MAX_OPEN_FOR_FAIR_BATCH: (usize, usize) = (16, BASE_BATCH_BYTES / 2);

/// How large batches may be at present.
#[derive(Clone, Copy)]
pub struct BatchLimits {
    /// The largest chunk that shares a transfer.
    pub chunk_bytes: usize,
    bytes: usize,
    /// Whatever this is, a batch may have as many as [`BASE_BATCH_NAMES_BYTES`] can name.
    chunks: usize,
    is_in_a_crowd: bool,
}

impl BatchLimits {
    /// A transfer usually goes at `pace` bytes a second.
    pub fn new(throughput: Throughput, pace: f64, is_behind: bool) -> BatchLimits {
        let (least, most) = SHARING_CHUNK_BYTES;
        let bytes = throughput.bytes / BATCHES_PER_WINDOW;
        let for_the_loop =
            if is_behind { bytes } else { throughput.bytes / MOST_BATCHES_PER_WINDOW };
        let large = for_the_loop.min(MAX_BATCH_BYTES);
        let quick = QUICK_BATCH.0.max((pace * QUICK_BATCH.1) as usize);
        let chunk_bytes = (throughput.bytes / SHARING_CHUNKS_PER_WINDOW).clamp(least, most);
        BatchLimits {
            chunk_bytes: chunk_bytes.max(large / 2).min(quick / 2),
            bytes: bytes.clamp(BASE_BATCH_BYTES, CHEAP_BATCH_BYTES).max(large).min(quick),
            chunks: throughput.chunks / BATCHES_PER_WINDOW,
            is_in_a_crowd: false,
        }
    }

    /// The same limits for a writer whose servers each have many transfers at once.
    pub fn in_a_crowd(self) -> BatchLimits {
        let chunk_bytes = self.chunk_bytes.max(self.bytes.min(QUICK_BATCH.0) / 2);
        BatchLimits { chunk_bytes, is_in_a_crowd: true, ..self }
    }

    pub fn accepts(&self, chunk: &Chunk) -> bool {
        chunk.size as usize <= self.chunk_bytes
    }
}

/// Holds the chunks by their numbers, which give the order in which they were started.
#[derive(Default)]
pub struct Batcher {
    /// Bounded by the caller, who holds these chunks' bytes too.
    waiting: BTreeMap<u64, Item>,
    bytes: usize,
    /// The chunks and the bytes of the last batch, which the next ones will be like.
    last_batch: (usize, usize),
}

impl Batcher {
    pub fn insert(&mut self, number: u64, item: Item) {
        self.bytes += item.bytes.len();
        self.waiting.insert(number, item);
    }

    pub fn remove(&mut self, number: u64) {
        self.bytes -= self.waiting.remove(&number).map_or(0, |item| item.bytes.len());
    }

    pub fn first_number(&self) -> Option<u64> {
        self.waiting.keys().next().copied()
    }

    /// The first chunk of the next batch, and what that batch would ask for.
    pub fn next_turn(&self, now: Time, forecast: &Forecast) -> Option<NextUp> {
        let ends = (self.first_number()?, *self.waiting.keys().next_back()?);
        let (chunks, bytes) = self.last_batch;
        let batches = self.waiting.len().div_ceil(chunks.max(1));
        let bytes = bytes.min(self.bytes);
        let at = |number| {
            let (&number, item) = self.waiting.range(number..).next().expect("it is in the queue");
            (number, Waiting { bytes, deadline: item.deadline })
        };
        Some(forecast.choose(now, ends, Backlog::of(batches, bytes), at))
    }

    pub fn items_from(&mut self, number: u64) -> impl Iterator<Item = &mut Item> {
        self.waiting.range_mut(number..).map(|(_, item)| item)
    }

    /// As how many large writes its chunks count.
    pub fn large_writes(&self) -> usize {
        self.bytes / CHEAP_BATCH_BYTES
    }

    /// When the next batch should go, given how many are open now.
    pub fn due_at(&self, open_batches: usize, limits: BatchLimits) -> Time {
        let Some((_, oldest)) = self.waiting.first_key_value() else { return Time::NEVER };
        let is_full = || {
            self.waiting.len() > MAX_BATCH_CHUNKS || self.waiting.len() > self.fitting(0, limits)
        };
        let (most_open, fair_bytes) = MAX_OPEN_FOR_FAIR_BATCH;
        if open_batches < MAX_OPEN_FOR_PARTIAL_BATCH
            || is_full()
            || (!limits.is_in_a_crowd && open_batches < most_open && self.bytes >= fair_bytes)
        {
            return Time::ZERO;
        }
        // The open batches may be stuck behind a fault that the next one would not meet.
        oldest.started_at + BATCH_DELAY_MAX
    }

    /// Takes the oldest chunks from number `from` on, as many as fit one transfer.
    pub fn take_batch(&mut self, from: u64, limits: BatchLimits) -> Vec<Item> {
        // The limits may have fallen below the first chunk while it waited.
        let count = self.fitting(from, limits).max(1);
        let batch = if self.first_number() < Some(from) {
            let taken = self.waiting.extract_if(from.., |_, _| true).take(count);
            Vec::from_iter(taken.map(|(_, item)| item))
        } else {
            // Popping them one by one would shift the others of their node each time.
            let first_left = self.waiting.keys().nth(count).copied();
            let left = first_left.map(|number| self.waiting.split_off(&number)).unwrap_or_default();
            Vec::from_iter(std::mem::replace(&mut self.waiting, left).into_values())
        };
        self.last_batch = (batch.len(), batch.iter().map(|item| item.bytes.len()).sum());
        self.bytes -= self.last_batch.1;
        batch
    }

    fn fitting(&self, from: u64, limits: BatchLimits) -> usize {
        let (mut chunks, mut offer_bytes, mut data_bytes) = (0, 0, 0);
        let fits = |item: &&Item| {
            chunks += 1;
            offer_bytes += naming_bytes(&item.chunk);
            data_bytes += item.bytes.len();
            (offer_bytes <= BASE_BATCH_NAMES_BYTES || chunks <= limits.chunks)
                && data_bytes <= limits.bytes
        };
        let items = self.waiting.range(from..).map(|(_, item)| item);
        items.take(MAX_BATCH_CHUNKS).take_while(fits).count()
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use chunkcast_wire::{ChunkId, Digest};

    use super::*;

    /// The chunks in the first batch of a long backlog, for a writer of so many MB/s.
    fn batch(size: usize, mb_s: usize) -> usize {
        let (mut batcher, bytes) = (Batcher::default(), Bytes::from(vec![0; size]));
        for number in 0..200 {
            let id = ChunkId::new(&format!("run/{number:08}")).unwrap();
            let chunk = Chunk { id, digest: Digest([0; 32]), size: size as u32 };
            let item = Item::new(Time::ZERO, number, chunk, bytes.clone(), Time::NEVER);
            batcher.insert(number, item);
        }
        let throughput = Throughput { bytes: mb_s * 50_000, chunks: mb_s * 50_000 / size };
        batcher.take_batch(0, BatchLimits::new(throughput, f64::INFINITY, false)).len()
    }

    #[test]
    fn a_batch_holds_a_few_milliseconds_of_the_writers_rate() {
        assert_eq!([0, 100, 400, 2500].map(|mb_s| batch(200_000, mb_s)), [1, 3, 12, 20]);
        assert_eq!([0, 2500].map(|mb_s| batch(1_000_000, mb_s)), [1, 4]);
    }

    #[test]
    fn a_batch_outgrows_4_mib_for_a_very_fast_or_late_writer_on_quick_ports() {
        let megabytes = |mb_s: usize, pace: f64, is_behind: bool| {
            let throughput = Throughput { bytes: mb_s * 50_000, chunks: 0 };
            let limits = BatchLimits::new(throughput, pace, is_behind);
            (limits.bytes / 1_000_000, limits.chunk_bytes / 1_000_000)
        };
        assert_eq!(megabytes(2000, 1e10, false), (4, 2));
        assert_eq!(megabytes(2000, 1e10, true), (12, 6));
        assert_eq!(megabytes(20_000, 1e10, false), (16, 8));
        assert_eq!(megabytes(20_000, 1e9, true), (3, 1));
        assert_eq!(megabytes(20_000, 1e6, true), (1, 0));
    }

    #[test]
    fn in_a_crowd_a_slow_writers_chunks_wait_for_each_other() {
        let throughput = Throughput { bytes: 5_000_000, chunks: 25 };
        let (alone, bytes) = (BatchLimits::new(throughput, 1e8, false), vec![0; 200_000]);
        let chunk = Chunk::of(ChunkId::new("run/0").unwrap(), &bytes).unwrap();
        let item = Item::new(Time::ZERO, 0, chunk.clone(), bytes.into(), Time::NEVER);
        let mut batcher = Batcher::default();
        batcher.insert(0, item);
        let waits = |limits, open| batcher.due_at(open, limits) > Time::ZERO;
        let seen = [alone, alone.in_a_crowd()]
            .map(|limits| (limits.accepts(&chunk), waits(limits, 3), waits(limits, 4)));
        assert_eq!(seen, [(false, false, false), (true, false, true)]);
    }

    #[test]
    fn only_a_fast_writer_batches_more_chunks_than_an_offer_can_name() {
        assert_eq!([0, 10, 100].map(|mb_s| batch(1000, mb_s)), [26, 62, MAX_BATCH_CHUNKS]);
    }
}
