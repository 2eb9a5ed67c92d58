//! Sharing out the memory that serves reads.
//!
//! A read holds memory from when the disk is asked until its reply has left the send queue, so a
//! reader that stops reading keeps what it has. Three rules stop that from blocking others. A stream
//! and a key may each use only a part of the memory. A stream that holds nothing may always start
//! one read from a reserve, which no single key can use up. And if even that is not enough, the
//! stream that has been stalled for longest is closed.
//!
//! A read that has gone to a disk cannot be taken back, and a hard disk takes many seconds for as many as fit in the
//! memory. So the disks get only what they [can end in time](Forecast). While they have that, the reads that would
//! wait for long behind it are refused, those of the greediest reader first.

use std::collections::BTreeMap;
use std::time::Duration;

use chunkcast_wire::{
    Begun, FairQueue, Forecast, KeyFingerprint, MAX_CHUNK_BYTES, Requester, Shares, StreamId, Time,
    timeouts,
};

use crate::core::jobs::Read;

/// Bounds the reads that wait, from all readers together. More are refused as busy.
const MAX_WAITING: usize = 12_288;
/// What a read is charged at least, which bounds the number of small ones.
const MIN_CHARGE_BYTES: usize = 64 << 10;
/// A key that is over its share may start only reads that are this many times smaller than what it has left.
const SMALLER_BY: usize = 4;
/// A request names no deadline. These leave a read with a timeout of 2 s time to arrive: how long the reads at the
/// disks may take, and how long those and the ones that wait.
const MAX_AT_DISKS: Duration = Duration::from_millis(400);
const MAX_WAIT_FOR_DISKS: Duration = Duration::from_millis(800);
/// So many may be at the disks in any case, and so many until one has shown their rate.
const LEAST_AT_DISKS: usize = 4;
const FIRST_AT_DISKS: usize = 64;
/// A read that a disk has had for this long counts no more, so that a hung disk keeps no reader from the others.
const STUCK_AT_DISK: Duration = Duration::from_secs(2);

pub struct ReadQueue {
    memory_bytes: usize,
    waiting: FairQueue<Read>,
    waiting_shares: Shares,
    /// The bytes that started reads hold.
    charged: Shares,
    accounts: BTreeMap<StreamId, Account>,
    /// The stream whose read is at the disk although it yields to writes.
    yielding: Option<StreamId>,
    /// It counts reads and not their bytes, so all are of one size there.
    forecast: Forecast,
    /// By stream and number. The memory bounds it.
    at_disks: BTreeMap<(StreamId, u64), Begun>,
}

/// A stream that holds memory.
struct Account {
    from: Requester,
    /// The bytes that the disk has yet to return. They outlast the stream.
    reading: usize,
    closed: bool,
    /// When the stream last got a reply to take, or took some of one.
    moved_at: Time,
    /// When it last got or finished a whole one.
    replied_at: Time,
}

fn charge(size: usize) -> usize {
    size.max(MIN_CHARGE_BYTES)
}

impl ReadQueue {
    /// Reads normally use `memory_bytes`. Stalled readers can raise that to twice as much, plus two
    /// chunks of the largest size.
    pub fn new(memory_bytes: usize) -> ReadQueue {
        ReadQueue {
            memory_bytes,
            waiting: FairQueue::default(),
            waiting_shares: Shares::new(MAX_WAITING),
            charged: Shares::new(memory_bytes),
            accounts: BTreeMap::new(),
            yielding: None,
            forecast: Forecast::default(),
            at_disks: BTreeMap::new(),
        }
    }

    /// False if the reader has too many waiting, or would wait for slow readers, which may take minutes.
    pub fn push(&mut self, read: Read) -> bool {
        let room = self.waiting_shares.has_room(read.from)
            && !(self.is_shut_out(&read) && self.is_held_by_slow_readers());
        if room {
            self.waiting_shares.add(read.from, 1);
            self.waiting.push(read.from, read);
        }
        room
    }

    /// The next read in turn that has memory. One whose key `yields` to writes waits until the disk has
    /// finished the last such read.
    pub fn start_next(
        &mut self,
        now: Time,
        yields: impl Fn(KeyFingerprint) -> bool,
    ) -> Option<Read> {
        if self.are_disks_full() {
            return None;
        }
        let read = self.waiting.pop_if(|read| {
            may_start(read, &self.charged, self.memory_bytes)
                && (self.yielding.is_none() || !yields(read.from.key))
        })?;
        self.yielding = self.yielding.or_else(|| yields(read.from.key).then_some(read.from.stream));
        let (from, cost) = (read.from, charge(read.slice.encoded_bytes()));
        self.waiting_shares.remove(from, 1);
        self.charged.add(from, cost);
        let new = Account { from, reading: 0, closed: false, moved_at: now, replied_at: now };
        self.accounts.entry(from.stream).or_insert(new).reading += cost;
        let begun = self.forecast.begin(now, 0);
        // A reader may use a number twice.
        if let Some(earlier) = self.at_disks.insert((from.stream, read.number), begun) {
            self.forecast.abandon(earlier);
        }
        Some(read)
    }

    fn are_disks_full(&self) -> bool {
        let needed = self.forecast.needed(0, 1);
        let is_known = !needed.is_zero();
        self.at_disks.len() >= if is_known { LEAST_AT_DISKS } else { FIRST_AT_DISKS }
            && (needed > MAX_AT_DISKS || !is_known)
    }

    /// A read that would wait too long for the disks, and must be refused as busy.
    pub fn next_refused(&mut self) -> Option<Read> {
        // So few may be all that a modest reader has beside a greedy one.
        let waiting = self.waiting_shares.total();
        if waiting <= LEAST_AT_DISKS
            || !self.are_disks_full()
            || self.forecast.needed(0, waiting) <= MAX_WAIT_FOR_DISKS
        {
            return None;
        }
        self.waiting.pop_greediest().inspect(|read| self.waiting_shares.remove(read.from, 1))
    }

    pub fn on_tick(&mut self, now: Time) {
        for (_, begun) in self.at_disks.extract_if(.., |_, it| now - it.at() >= STUCK_AT_DISK) {
            self.forecast.abandon(begun);
        }
    }

    /// The disk has finished a read. Returns whether its stream is still open.
    pub fn on_read(&mut self, now: Time, read: &Read) -> bool {
        let (stream, size) = (read.from.stream, read.slice.encoded_bytes());
        if let Some(begun) = self.at_disks.remove(&(stream, read.number)) {
            self.forecast.end(now, begun, 1.0);
        }
        self.yielding.take_if(|yielding| *yielding == stream);
        let Some(account) = self.accounts.get_mut(&stream) else { return false };
        if account.reading == self.charged.of_stream(stream) {
            // Until now the stream had nothing to take, so the wait was not the reader's fault.
            (account.moved_at, account.replied_at) = (now, now);
        }
        account.reading -= charge(size);
        let open = !account.closed;
        if !open {
            self.free(stream, charge(size));
        }
        open
    }

    /// The reader has taken more of a reply, so it has not stalled.
    pub fn on_leaving(&mut self, now: Time, stream: StreamId) {
        self.accounts.entry(stream).and_modify(|account| account.moved_at = now);
    }

    /// A read of `size` bytes was sent or refused.
    pub fn release(&mut self, now: Time, stream: StreamId, size: usize) {
        if let Some(account) = self.accounts.get_mut(&stream).filter(|account| !account.closed) {
            (account.moved_at, account.replied_at) = (now, now);
            self.free(stream, charge(size));
        }
    }

    fn free(&mut self, stream: StreamId, bytes: usize) {
        self.charged.remove(self.accounts[&stream].from, bytes);
        if self.charged.of_stream(stream) == 0 {
            self.accounts.remove(&stream);
        }
    }

    pub fn on_closed(&mut self, stream: StreamId) {
        for read in self.waiting.remove_stream(stream) {
            self.waiting_shares.remove(read.from, 1);
        }
        if let Some(account) = self.accounts.get_mut(&stream) {
            account.closed = true;
            let unsent = self.charged.of_stream(stream) - account.reading;
            self.free(stream, unsent);
        }
    }

    fn is_shut_out(&self, read: &Read) -> bool {
        self.charged.of_stream(read.from.stream) == 0
            && !may_start(read, &self.charged, self.memory_bytes)
    }

    /// Whether all who hold memory have been taking one reply for long, so none will soon end or be closed.
    fn is_held_by_slow_readers(&self) -> bool {
        self.accounts
            .values()
            .all(|it| it.moved_at - it.replied_at >= timeouts::STALLED_READER_IN_THE_WAY)
    }

    /// A stream that should be closed, because it holds memory and takes nothing.
    pub fn stalled_stream(&self, now: Time) -> Option<StreamId> {
        let limit = match self.waiting.heads().any(|read| self.is_shut_out(read)) {
            true => timeouts::STALLED_READER_IN_THE_WAY,
            false => timeouts::STALLED_READER,
        };
        let has_unsent = |it: &&Account| self.charged.of_stream(it.from.stream) > it.reading;
        let oldest = self.accounts.values().filter(has_unsent).min_by_key(|it| it.moved_at)?;
        (now - oldest.moved_at >= limit).then_some(oldest.from.stream)
    }
}

fn may_start(read: &Read, charged: &Shares, memory: usize) -> bool {
    let (of_stream, of_key) = (charged.of_stream(read.from.stream), charged.of_key(read.from.key));
    if of_stream == 0 {
        // One key's last read may be of the largest size, and must still leave some reserve.
        // What a smaller one leaves of that is for smaller ones still, which slow readers must not shut out.
        let excess = MAX_CHUNK_BYTES.min(memory);
        let needed = (SMALLER_BY * charge(read.slice.encoded_bytes())).min(excess);
        return of_key + needed < memory * 3 / 2 + excess
            && charged.total() < 2 * memory + MAX_CHUNK_BYTES;
    }
    let fits = charged.total() + charge(read.slice.encoded_bytes()) <= memory;
    fits && of_stream < memory / 4 && of_key < memory * 3 / 4
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::{Chunk, Slice};

    use super::*;
    use crate::core::tests::chunk;

    const MEMORY: usize = 64 << 20;

    fn read(key: u64, stream: u64, size: usize) -> Read {
        let from = Requester { key: KeyFingerprint(key), stream: StreamId::Accepted(stream) };
        let chunk = Chunk { size: size as u32, ..chunk(1) };
        Read { from, number: 0, slice: Slice::whole(&chunk), chunk, committed: false }
    }

    /// Key 1 asks for all that it can on so many streams, and then takes none of it.
    fn stalled(streams: u64, size: usize) -> ReadQueue {
        let mut queue = ReadQueue::new(MEMORY);
        for stream in 0..streams {
            while queue.push(read(1, stream, size)) {}
        }
        while let Some(read) = queue.start_next(Time::ZERO, |_| false) {
            queue.on_read(Time::ZERO, &read);
        }
        queue
    }

    #[test]
    fn closing_a_stream_frees_no_memory_that_the_disk_is_still_filling() {
        let mut queue = ReadQueue::new(MIN_CHARGE_BYTES / 2);
        [1, 2].into_iter().for_each(|stream| assert!(queue.push(read(1, stream, 0))));
        assert_eq!(queue.start_next(Time::ZERO, |_| false), Some(read(1, 1, 0)));
        queue.on_closed(StreamId::Accepted(1));
        assert_eq!(queue.start_next(Time::ZERO, |_| false), None);
        assert!(!queue.on_read(Time::ZERO, &read(1, 1, 0)));
        assert_eq!(queue.start_next(Time::ZERO, |_| false), Some(read(1, 2, 0)));
    }

    #[test]
    fn reads_that_yield_to_writes_go_one_at_a_time_and_hold_up_no_other() {
        let mut queue = ReadQueue::new(MEMORY);
        for (key, stream) in [(1, 1), (1, 2), (2, 3), (2, 4)] {
            queue.push(read(key, stream, 0));
        }
        let started = |queue: &mut ReadQueue| {
            let reads = std::iter::from_fn(|| queue.start_next(Time::ZERO, |key| key.0 == 1));
            Vec::from_iter(reads.map(|it| it.from.stream))
        };
        assert_eq!(started(&mut queue), [1, 3, 4].map(StreamId::Accepted));
        queue.on_read(Time::ZERO, &read(1, 1, 0));
        assert_eq!(started(&mut queue), [StreamId::Accepted(2)]);
    }

    #[test]
    fn four_stalled_streams_do_not_hold_up_a_fifth_of_the_same_key() {
        let mut queue = stalled(4, 4 << 20);
        assert!(queue.push(read(1, 99, 4 << 20)));
        assert_eq!(queue.start_next(Time::ZERO, |_| false), Some(read(1, 99, 4 << 20)));
    }

    #[test]
    fn no_number_of_stalled_streams_holds_up_another_key() {
        for size in [1, 4 << 20, 40 << 20, MAX_CHUNK_BYTES] {
            let mut queue = stalled(5000, size);
            assert!(queue.charged.total() < MEMORY * 3 / 2 + MAX_CHUNK_BYTES);
            assert!(queue.push(read(2, 9999, MAX_CHUNK_BYTES)));
            assert_eq!(
                queue.start_next(Time::ZERO, |_| false),
                Some(read(2, 9999, MAX_CHUNK_BYTES))
            );
        }
    }

    #[test]
    fn a_stalled_stream_is_closed_sooner_if_it_shuts_another_out() {
        let is_closed_after = |streams, span| {
            stalled(streams, MAX_CHUNK_BYTES).stalled_stream(Time::ZERO + span).is_some()
        };
        assert!(!is_closed_after(1, timeouts::STALLED_READER_IN_THE_WAY));
        assert!(is_closed_after(1, timeouts::STALLED_READER));
        assert!(is_closed_after(3, timeouts::STALLED_READER_IN_THE_WAY));
    }

    #[test]
    fn a_stream_that_takes_bytes_is_not_stalled_however_long_its_reply_takes() {
        let mut queue = stalled(3, MAX_CHUNK_BYTES);
        let now = Time::ZERO + timeouts::STALLED_READER;
        queue.on_leaving(now, StreamId::Accepted(0));
        assert_eq!(queue.stalled_stream(now), Some(StreamId::Accepted(1)));
        queue.on_leaving(now, StreamId::Accepted(1));
        assert_eq!(queue.stalled_stream(now), None);
        assert!(queue.stalled_stream(now + timeouts::STALLED_READER_IN_THE_WAY).is_some());
    }

    #[test]
    fn slow_readers_leave_room_for_small_reads_and_have_large_ones_refused() {
        let mut queue = ReadQueue::new(MEMORY);
        let now = Time::ZERO + timeouts::STALLED_READER_IN_THE_WAY;
        for stream in 0..2 {
            assert!(queue.push(read(1, stream, 60_000_000)));
            queue.start_next(Time::ZERO, |_| false).unwrap();
            queue.on_read(Time::ZERO, &read(1, stream, 60_000_000));
            queue.on_leaving(now, StreamId::Accepted(stream));
        }
        assert!(!queue.push(read(1, 2, 60_000_000)));
        assert!(queue.push(read(1, 3, 4_000_000)));
        assert_eq!(queue.start_next(now, |_| false), Some(read(1, 3, 4_000_000)));
    }
}
