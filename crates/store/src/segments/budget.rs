//! How much space segments may take, and how large they should therefore be.

use crate::neighbours::Usage;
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
        let capacity = config.capacity_bytes.unwrap_or(0);
        let overhead = JOURNAL_BYTES.min(capacity / JOURNAL_SHARE) + taken.index_bytes;
        let most = capacity / VOTER_RESERVE_SHARE + voter.used_bytes();
        let usage = Usage {
            kept_bytes: overhead + taken.file_bytes - taken.free_file_bytes,
            voter_bytes: voter.used_bytes() + voter.reserve_bytes().min(most),
            voter_reserve_bytes: voter.reserve_bytes(),
        };
        let share = config.neighbours.share(usage, capacity);
        let reserve = config.reserve_bytes + share.voter_reserve_bytes;
        let mut growth_bytes =
            (signed(file_system_free_bytes) - signed(reserve)) / signed(share.stores);
        let mut voter_quota_bytes = None;
        if config.capacity_bytes.is_some() {
            let used = overhead + usage.voter_bytes + taken.file_bytes;
            growth_bytes = growth_bytes.min(signed(share.capacity_bytes) - signed(used));
            let margin = VOTER_MARGIN_BYTES.min(capacity / VOTER_MARGIN_SHARE);
            voter_quota_bytes = Some(share.unused_bytes.saturating_sub(margin));
        }
        let capacity_bytes = taken.file_bytes.saturating_add_signed(growth_bytes);
        let smallest = USUAL_MIN_SEGMENT_BYTES.min(capacity_bytes / SEGMENTS_IN_A_TINY_STORE);
        let segment_bytes = (capacity_bytes / SEGMENTS_IN_A_STORE)
            .max(smallest)
            .min(config.segment_bytes.into())
            .max(MIN_SEGMENT_BYTES)
            .next_multiple_of(BLOCK);
        let max_open = (capacity_bytes / OPEN_SHARE / segment_bytes).clamp(1, MAX_OPEN_SEGMENTS);
        let untouchable = config.reserve_bytes / 2 + share.voter_reserve_bytes;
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

#[cfg(test)]
mod tests {
    use chunkcast_wire::{ClusterId, ServerId};

    use super::*;
    use crate::Neighbours;

    const GB: u64 = 1 << 30;

    /// The first is beside a voter that wants a gigabyte.
    fn stores(count: usize, capacity_bytes: Option<u64>) -> Vec<StoreConfig> {
        let config = |neighbours| StoreConfig {
            capacity_bytes,
            neighbours,
            ..StoreConfig::new(ClusterId(1), ServerId(1))
        };
        let stores = Vec::from_iter(Neighbours::of(count).into_iter().map(config));
        stores[0].voter_space.set(0, GB);
        stores
    }

    fn budget(config: &StoreConfig, free_bytes: u64, file_bytes: u64) -> Budget {
        Budget::new(config, free_bytes, Taken { file_bytes, free_file_bytes: 0, index_bytes: 0 })
    }

    #[test]
    fn what_a_store_holds_above_its_share_is_taken_from_the_others_and_not_from_the_voter() {
        let stores = stores(3, Some(100 * GB));
        let [old, new, _] =
            [(0, 200), (1, 0), (2, 0)].map(|(n, held)| budget(&stores[n], 900 * GB, held * GB));
        assert_eq!(old.voter_quota_bytes.unwrap() / GB, 99);
        assert!(old.growth_bytes < 0);
        assert_eq!(new.growth_bytes as u64 / GB, 49);
    }

    #[test]
    fn stores_on_one_file_system_count_its_space_once_and_all_leave_the_voters_reserve() {
        let stores = stores(3, None);
        stores.iter().zip([7, 7, 8]).for_each(|(it, device)| it.neighbours.set_file_system(device));
        let free_bytes = 11 * GB + stores[0].reserve_bytes;
        let growth = [0, 1, 2].map(|n| budget(&stores[n], free_bytes, 0).growth_bytes as u64);
        assert_eq!(growth, [5 * GB, 5 * GB, 11 * GB]);
    }
}
