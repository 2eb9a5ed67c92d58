//! How much space segments may take, and how large they should therefore be.

use crate::{BLOCK, StoreConfig};

/// A store has about this many segments, unless that would make them smaller than the usual
/// minimum or larger than [`StoreConfig::segment_bytes`].
const SEGMENTS_IN_A_STORE: u64 = 128;
/// A record never spans segments, so each loses half a record on average: an eighth of this size
/// with frames of 4 MB.
const USUAL_MIN_SEGMENT_BYTES: u64 = 16 << 20;
/// A tiny store has this many segments, however small that makes them.
const SEGMENTS_IN_A_TINY_STORE: u64 = 16;
const MIN_SEGMENT_BYTES: u64 = 64 << 10;
/// Open segments take at most this fraction of the capacity. What they leave unfilled is not lost:
/// other directories continue there once nothing else is free.
const OPEN_SHARE: u64 = 2;
/// Each open segment holds a file descriptor.
const MAX_OPEN_SEGMENTS: u64 = 256;
/// The journal's files between two checkpoints, and the fraction of a small store set aside for them.
const JOURNAL_BYTES: u64 = 48 << 20;
const JOURNAL_SHARE: u64 = 32;
/// Of a small store's capacity, a voter's reserve takes this fraction, plus as much as the voter uses.
/// The whole reserve would leave such a server no room for chunks at all.
const VOTER_RESERVE_SHARE: u64 = 4;
/// A voter's quota ends this far below the capacity, for the writes that are under way when it is
/// reached. In a small store it is the given fraction.
const VOTER_MARGIN_BYTES: u64 = 64 << 20;
const VOTER_MARGIN_SHARE: u64 = 8;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Budget {
    /// What all segment files together may take.
    pub capacity_bytes: u64,
    /// By how much they may still grow. It is negative when they should shrink.
    pub growth_bytes: i64,
    /// What the files that wait to be overwritten take.
    pub free_file_bytes: u64,
    /// The size to which a file grows.
    pub segment_bytes: u64,
    pub max_open_segments: usize,
    /// What the other files leave of the store's capacity for a voter beside it, less a margin,
    /// if there is a capacity. Free files count as room, since they are deleted when the voter needs it.
    pub voter_quota_bytes: Option<u64>,
    /// By how much compaction may make files grow even when they should shrink.
    overdraft_bytes: u64,
}

/// What the store takes now.
pub(super) struct Taken {
    pub file_bytes: u64,
    pub free_file_bytes: u64,
    pub index_bytes: u64,
}

impl Budget {
    pub(super) fn new(config: &StoreConfig, file_system_free_bytes: u64, taken: Taken) -> Budget {
        let signed = |bytes: u64| bytes.min(1 << 62) as i64;
        let voter = &config.voter_space;
        let reserve = config.reserve_bytes + voter.reserve_bytes();
        let mut growth_bytes = signed(file_system_free_bytes) - signed(reserve);
        let mut voter_quota_bytes = None;
        if let Some(capacity) = config.capacity_bytes {
            let journal = JOURNAL_BYTES.min(capacity / JOURNAL_SHARE);
            let most = capacity / VOTER_RESERVE_SHARE + voter.used_bytes();
            let for_voter = voter.used_bytes() + voter.reserve_bytes().min(most);
            let others = journal + taken.index_bytes + for_voter;
            growth_bytes = growth_bytes.min(signed(capacity) - signed(others + taken.file_bytes));
            let in_use = journal + taken.index_bytes + taken.file_bytes - taken.free_file_bytes;
            let margin = VOTER_MARGIN_BYTES.min(capacity / VOTER_MARGIN_SHARE);
            voter_quota_bytes = Some(capacity.saturating_sub(in_use + margin));
        }
        let capacity_bytes = taken.file_bytes.saturating_add_signed(growth_bytes);
        let smallest = USUAL_MIN_SEGMENT_BYTES.min(capacity_bytes / SEGMENTS_IN_A_TINY_STORE);
        let segment_bytes = (capacity_bytes / SEGMENTS_IN_A_STORE)
            .max(smallest)
            .min(config.segment_bytes.into())
            .max(MIN_SEGMENT_BYTES)
            .next_multiple_of(BLOCK);
        let max_open = (capacity_bytes / OPEN_SHARE / segment_bytes).clamp(1, MAX_OPEN_SEGMENTS);
        let untouchable = config.reserve_bytes / 2 + voter.reserve_bytes();
        Budget {
            overdraft_bytes: file_system_free_bytes.saturating_sub(untouchable).min(segment_bytes),
            capacity_bytes,
            growth_bytes,
            free_file_bytes: taken.free_file_bytes,
            segment_bytes,
            max_open_segments: max_open as usize,
            voter_quota_bytes,
        }
    }

    /// The index or the voter may have grown into the segment that is kept back for compaction.
    /// Compaction is then the only way to get back under the limits, so it may exceed them for a
    /// while, as far as half the file system's reserve.
    pub fn for_compaction(self) -> Budget {
        Budget { growth_bytes: self.growth_bytes.max(self.overdraft_bytes as i64), ..self }
    }

    /// What may be written to free files and by growth. It is negative over the limits.
    pub fn available_bytes(&self) -> i64 {
        self.growth_bytes.saturating_add_unsigned(self.free_file_bytes)
    }

    /// What new chunks may take. They leave one segment, without which compaction could not free
    /// any other.
    pub fn spare_bytes(&self) -> i64 {
        self.available_bytes().saturating_sub_unsigned(self.segment_bytes)
    }
}
