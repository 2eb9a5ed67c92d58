//! The other side of trade-off 8: large chunks get extents in fixed files, by best fit, and small
//! chunks of all runs share segments that are compacted.
//!
//! An extent can be used again as soon as its copy is freed, whatever its neighbours are. In return
//! a retired run is freed copy by copy, and the free map is rebuilt from the whole index at a restart.

use std::collections::{BTreeMap, BTreeSet};

use crate::record::SegmentId;

/// Marks the files that hold extents. They are never recycled as a whole.
pub(crate) const EXTENT_GENERATION: u32 = u32::MAX - 1;
pub(super) const FILE_BYTES: u64 = 256 << 20;

pub(crate) fn holds_extents(segment: SegmentId) -> bool {
    segment.generation == EXTENT_GENERATION
}

#[derive(Default)]
pub(super) struct FreeMap {
    /// The length of each free range, by file and start.
    by_place: BTreeMap<(u32, u64), u64>,
    by_length: BTreeSet<(u64, u32, u64)>,
    pub files: BTreeSet<u32>,
}

impl FreeMap {
    /// The file and start of the shortest free range that is long enough.
    pub fn take(&mut self, len: u64) -> Option<(u32, u64)> {
        let &(found, file, start) = self.by_length.range((len, 0, 0)..).next()?;
        self.remove(file, start, found);
        if found > len {
            self.insert(file, start + len, found - len);
        }
        Some((file, start))
    }

    /// Joins the range with free neighbours.
    pub fn give_back(&mut self, file: u32, mut start: u64, mut len: u64) {
        if let Some(&after) = self.by_place.get(&(file, start + len)) {
            self.remove(file, start + len, after);
            len += after;
        }
        if let Some((&(_, at), &before)) = self.by_place.range((file, 0)..(file, start)).next_back()
            && at + before == start
        {
            self.remove(file, at, before);
            start = at;
            len += before;
        }
        if len > 0 {
            self.insert(file, start, len);
        }
    }

    /// Counts only the ranges that are at least `min_len` long.
    pub fn free_bytes(&self, min_len: u64) -> u64 {
        self.by_length.range((min_len, 0, 0)..).map(|(len, _, _)| len).sum()
    }

    fn insert(&mut self, file: u32, start: u64, len: u64) {
        self.by_place.insert((file, start), len);
        self.by_length.insert((len, file, start));
    }

    fn remove(&mut self, file: u32, start: u64, len: u64) {
        self.by_place.remove(&(file, start));
        self.by_length.remove(&(len, file, start));
    }
}
