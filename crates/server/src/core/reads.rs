//! Sharing out the memory that serves reads.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use chunkcast_wire::{Chunk, StreamId, Time};

/// The most reads that wait, from all readers together. More are refused as busy.
const MAX_WAITING: usize = 4096;
/// What a read is charged at least, which bounds the number of small ones.
const MIN_CHARGE_BYTES: usize = 64 << 10;
/// One stream may use this part of the memory, so that one frozen reader does not stop the rest.
const STREAM_SHARE: usize = 4;
/// A reader that takes nothing for this long loses its stream.
const STUCK_AFTER: Duration = Duration::from_secs(20);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Read {
    pub stream: StreamId,
    pub number: u64,
    pub chunk: Chunk,
}

/// A read holds memory from when the disk is asked until its reply has left the send queue.
pub struct ReadQueue {
    memory_bytes: usize,
    charged: usize,
    waiting: VecDeque<Read>,
    streams: BTreeMap<StreamId, Account>,
}

#[derive(Default)]
struct Account {
    charged: usize,
    /// The part of that which the disk has yet to return. It outlasts the stream.
    reading: usize,
    closed: bool,
    moved_at: Time,
}

fn charge(size: usize) -> usize {
    size.max(MIN_CHARGE_BYTES)
}

impl ReadQueue {
    pub fn new(memory_bytes: usize) -> ReadQueue {
        ReadQueue { memory_bytes, charged: 0, waiting: VecDeque::new(), streams: BTreeMap::new() }
    }

    /// False if too many wait.
    pub fn push(&mut self, read: Read) -> bool {
        let room = self.waiting.len() < MAX_WAITING;
        self.waiting.extend(room.then_some(read));
        room
    }

    /// The oldest read that may start. A chunk larger than the memory is read alone.
    pub fn start_next(&mut self, now: Time) -> Option<Read> {
        let share = self.memory_bytes / STREAM_SHARE;
        let has_room =
            |read: &Read| self.streams.get(&read.stream).is_none_or(|it| it.charged < share);
        let index = self.waiting.iter().position(has_room)?;
        let cost = charge(self.waiting[index].chunk.size as usize);
        if self.charged > 0 && self.charged + cost > self.memory_bytes {
            return None;
        }
        let read = self.waiting.remove(index)?;
        self.charged += cost;
        let new = Account { moved_at: now, ..Account::default() };
        let account = self.streams.entry(read.stream).or_insert(new);
        (account.charged, account.reading) = (account.charged + cost, account.reading + cost);
        Some(read)
    }

    /// The disk has finished a read of `size` bytes. Returns whether its stream is still open.
    pub fn on_read(&mut self, now: Time, stream: StreamId, size: usize) -> bool {
        let Some(account) = self.streams.get_mut(&stream) else { return false };
        account.reading -= charge(size);
        let open = !account.closed;
        if !open {
            self.release(now, stream, size);
        }
        open
    }

    /// A read of `size` bytes was sent or refused.
    pub fn release(&mut self, now: Time, stream: StreamId, size: usize) {
        let Some(account) = self.streams.get_mut(&stream) else { return };
        let cost = charge(size).min(account.charged);
        self.charged -= cost;
        (account.charged, account.moved_at) = (account.charged - cost, now);
        if account.charged == 0 {
            self.streams.remove(&stream);
        }
    }

    pub fn on_closed(&mut self, stream: StreamId) {
        self.waiting.retain(|read| read.stream != stream);
        let Some(account) = self.streams.remove(&stream) else { return };
        self.charged -= account.charged - account.reading;
        if account.reading > 0 {
            self.streams
                .insert(stream, Account { charged: account.reading, closed: true, ..account });
        }
    }

    pub fn stuck_stream(&self, now: Time) -> Option<StreamId> {
        let stuck =
            self.streams.iter().find(|(_, it)| !it.closed && now - it.moved_at >= STUCK_AFTER);
        stuck.map(|(&stream, _)| stream)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::core::tests::chunk;

    #[test]
    fn closing_a_stream_frees_no_memory_that_the_disk_is_still_filling() {
        let read = |stream| Read { stream: StreamId::Accepted(stream), number: 0, chunk: chunk(1) };
        let mut queue = ReadQueue::new(MIN_CHARGE_BYTES);
        [1, 2].into_iter().for_each(|stream| assert!(queue.push(read(stream))));
        assert_eq!(queue.start_next(Time::ZERO), Some(read(1)));
        queue.on_closed(StreamId::Accepted(1));
        assert_eq!(queue.start_next(Time::ZERO), None);
        assert!(!queue.on_read(Time::ZERO, StreamId::Accepted(1), 0));
        assert_eq!(queue.start_next(Time::ZERO), Some(read(2)));
    }

    #[test]
    fn a_reader_that_takes_nothing_does_not_hold_up_another() {
        let read = |stream| Read { stream: StreamId::Accepted(stream), number: 0, chunk: chunk(1) };
        let mut queue = ReadQueue::new(STREAM_SHARE * MIN_CHARGE_BYTES);
        [1, 1, 2].into_iter().for_each(|stream| assert!(queue.push(read(stream))));
        assert_eq!(queue.start_next(Time::ZERO), Some(read(1)));
        assert_eq!(queue.start_next(Time::ZERO), Some(read(2)));
        assert_eq!(queue.start_next(Time::ZERO), None);
        queue.release(Time::ZERO, StreamId::Accepted(2), 0);
        assert_eq!(queue.stuck_stream(Time::ZERO + STUCK_AFTER), Some(StreamId::Accepted(1)));
        queue.release(Time::ZERO, StreamId::Accepted(1), 0);
        assert_eq!(queue.start_next(Time::ZERO), Some(read(1)));
    }
}
