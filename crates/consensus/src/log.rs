//! The log in memory, which is all that raft-rs ever reads.

use bytes::Bytes;
use chunkcast_wire::codec;
use raft::{GetEntriesContext, RaftState, StorageError, eraftpb};
use serde::{Deserialize, Serialize};

use crate::Seats;
use crate::paged_queue::PagedQueue;

/// What an entry costs in memory beside its command: its place in the queue, the command's count of
/// references, and the allocator's rounding. The bounds on the log are thus bounds on memory too.
const ENTRY_OVERHEAD_BYTES: u64 = 152;

/// Names an entry. The order is Raft's "at least as up to date".
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogId {
    pub term: u64,
    pub index: u64,
}

/// An entry's name and its [digest](Entry::digest).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub id: LogId,
    pub digest: u32,
}

/// The digest of an entry from before there were digests. It contradicts none.
pub(crate) const NO_DIGEST: u32 = 0;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub term: u64,
    pub command: Bytes,
    /// The seats from here on. Whole sets, not changes, so that a report can quote one. Few
    /// entries have any, so they are boxed.
    pub seats: Option<Box<Seats>>,
    /// Of this entry and all before it. Voters that are resumed from snapshots can give one name to two
    /// entries, and this tells them apart. Only the leader that makes the entry works it out, so all
    /// copies of one entry have the same.
    pub digest: u32,
}

impl Entry {
    pub fn bytes(&self) -> u64 {
        self.command.len() as u64 + ENTRY_OVERHEAD_BYTES
    }

    /// Sets the digest, given that of the entry before, and returns it.
    pub fn chain_to(&mut self, before: u32) -> u32 {
        let head = codec::encode(&(self.term, &self.seats, self.command.len()));
        self.digest = crc32c::crc32c_append(crc32c::crc32c_append(before, &head), &self.command);
        self.digest
    }

    pub fn to_raft(&self, index: u64) -> eraftpb::Entry {
        let data = self.command.clone();
        let context = codec::encode(&(&self.seats, self.digest)).into();
        let mut entry =
            eraftpb::Entry { term: self.term, index, data, context, ..Default::default() };
        if self.seats.is_some() {
            entry.entry_type = eraftpb::EntryType::EntryConfChange;
        }
        entry
    }

    pub fn from_raft(entry: &eraftpb::Entry) -> Entry {
        let (seats, digest) = match entry.context.is_empty() {
            // raft-rs made it, to open a term.
            true => (None, NO_DIGEST),
            false => codec::decode(&entry.context).expect("`to_raft` encoded it"),
        };
        Entry { term: entry.term, command: entry.data.clone(), seats, digest }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Log {
    /// The entry before the first that is kept.
    base: LogId,
    base_digest: u32,
    base_bytes: u64,
    /// Each with the running total of bytes up to its end.
    entries: PagedQueue<(Entry, u64)>,
}

impl Log {
    pub fn starting_after(base: Mark) -> Log {
        Log { base: base.id, base_digest: base.digest, ..Log::default() }
    }

    pub fn base(&self) -> LogId {
        self.base
    }

    pub fn last(&self) -> LogId {
        let term = self.entries.back().map_or(self.base.term, |(entry, _)| entry.term);
        LogId { term, index: self.base.index + self.entries.len() as u64 }
    }

    pub fn get(&self, index: u64) -> Option<&Entry> {
        let place = index.checked_sub(self.base.index + 1)?;
        self.entries.get(place as usize).map(|(entry, _)| entry)
    }

    pub fn id(&self, index: u64) -> Option<LogId> {
        if index == self.base.index {
            return Some(self.base);
        }
        self.get(index).map(|entry| LogId { term: entry.term, index })
    }

    pub fn holds(&self, id: LogId) -> bool {
        self.id(id.index) == Some(id)
    }

    pub fn mark(&self, index: u64) -> Option<Mark> {
        let digest = self.get(index).map_or(self.base_digest, |entry| entry.digest);
        Some(Mark { id: self.id(index)?, digest })
    }

    /// Whether this log has another entry of that name, and so is of another history.
    pub fn contradicts(&self, other: Mark) -> bool {
        self.mark(other.id.index).is_some_and(|own| {
            own.id == other.id
                && own.digest != other.digest
                && ![own.digest, other.digest].contains(&NO_DIGEST)
        })
    }

    /// Whether this log can go on from that entry.
    pub fn reaches(&self, mark: Mark) -> bool {
        self.holds(mark.id) && !self.contradicts(mark)
    }

    pub fn entries_after(&self, index: u64) -> impl Iterator<Item = &Entry> {
        self.entries.iter_from(self.count_through(index)).map(|(entry, _)| entry)
    }

    /// Replaces all that follows `index`.
    pub fn splice(&mut self, index: u64, entries: impl IntoIterator<Item = Entry>) {
        self.entries.truncate(self.count_through(index));
        let mut total = self.bytes_through(index);
        for entry in entries {
            total += entry.bytes();
            self.entries.push_back((entry, total));
        }
    }

    /// Forgets the entries up to `index`.
    pub fn trim(&mut self, index: u64) {
        if let Some(base) = self.mark(index) {
            self.base_bytes = self.bytes_through(index);
            self.entries.remove_first(self.count_through(index));
            (self.base, self.base_digest) = (base.id, base.digest);
        }
    }

    /// The size of the kept entries after `from`, up to `to`.
    pub fn bytes_between(&self, from: u64, to: u64) -> u64 {
        self.bytes_through(to).saturating_sub(self.bytes_through(from))
    }

    pub fn bytes_after(&self, index: u64) -> u64 {
        self.bytes_between(index, u64::MAX)
    }

    /// The highest index that can be trimmed and still leave `bytes` up to `index`.
    pub fn reach_back(&self, index: u64, bytes: u64) -> u64 {
        let limit = self.bytes_through(index).saturating_sub(bytes);
        self.base.index + self.entries.partition_point(|(_, total)| *total <= limit) as u64
    }

    fn count_through(&self, index: u64) -> usize {
        index.saturating_sub(self.base.index).min(self.entries.len() as u64) as usize
    }

    fn bytes_through(&self, index: u64) -> u64 {
        let last = self.count_through(index).checked_sub(1).and_then(|at| self.entries.get(at));
        last.map_or(self.base_bytes, |(_, total)| *total)
    }
}

/// The log and what raft-rs starts from.
pub(crate) struct RaftStore {
    pub log: Log,
    pub initial: RaftState,
}

impl raft::Storage for RaftStore {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial.clone())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_bytes: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        if low <= self.log.base.index {
            return Err(StorageError::Compacted.into());
        }
        let max_bytes = max_bytes.into().unwrap_or(u64::MAX);
        let fits = |index| index == low || self.log.bytes_between(low - 1, index) <= max_bytes;
        let entries = (low..high).take_while(|index| fits(*index));
        let entries = entries.zip(self.log.entries_after(low - 1));
        Ok(entries.map(|(index, entry)| entry.to_raft(index)).collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match self.log.id(index) {
            Some(id) => Ok(id.term),
            None if index < self.log.base.index => Err(StorageError::Compacted.into()),
            None => Err(StorageError::Unavailable.into()),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.log.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.log.last().index)
    }

    /// Snapshots pass raft-rs by: to it, a peer that needs one is only slow.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<eraftpb::Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_follow_splices_and_trims() {
        let entry = |term| Entry { term, command: vec![0; 848].into(), ..Entry::default() };
        let mut log = Log::starting_after(Mark { id: LogId { term: 1, index: 10 }, digest: 7 });
        log.splice(10, vec![entry(1); 5]);
        log.splice(13, [entry(2)]);
        assert_eq!(log.last(), LogId { term: 2, index: 14 });
        assert_eq!(log.reach_back(14, 1500), 12);
        log.trim(12);
        assert_eq!((log.bytes_after(0), log.bytes_between(12, 13)), (2000, 1000));
        assert!(log.holds(LogId { term: 1, index: 12 }) && log.id(11).is_none());
        assert_eq!(log.reach_back(14, u64::MAX), 12);
    }

    /// A lagging peer can make the log many times as long as usual, for a while.
    #[test]
    fn memory_stays_within_the_size_that_is_counted_also_after_a_long_log() {
        let entry = Entry { term: 1, ..Entry::default() };
        let mut log = Log::default();
        log.splice(0, vec![entry; 270_000]);
        for trimmed in [0, 260_000] {
            log.trim(trimmed);
            // The other half of the overhead is for the allocations of a command.
            assert!(log.entries.memory_bytes() as u64 <= log.bytes_after(0) / 2);
        }
    }
}
