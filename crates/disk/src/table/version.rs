//! A version: which parts of which files make up the table at one moment.
//!
//! A version never changes once readers can see it. Commits and compactions make a new one, which
//! shares nearly everything with the old.

use std::collections::BTreeMap;
use std::io;
use std::ops::{Range, RangeBounds};
use std::sync::Arc;

use super::file::{FileCursor, FileInfo, Folder, TableFile};
use super::filter::KeyHash;
use crate::KeyRange;

/// The rows of one file that lie in a range of keys. The file's other rows do not count.
#[derive(Clone)]
pub(super) struct Slice {
    pub file: Arc<TableFile>,
    /// The file has a row at the start of this range, so a slice is never empty.
    pub keys: KeyRange,
    /// The part of the file that holds these rows, to the nearest block.
    pub offsets: Range<u64>,
}

impl Slice {
    pub fn bytes(&self) -> u64 {
        self.offsets.end.saturating_sub(self.offsets.start)
    }

    /// The part that sorts before `key`, which lies after its first key.
    fn before(&self, folder: &Folder, key: &[u8]) -> io::Result<Slice> {
        let cursor = FileCursor::seek(folder, &self.file, key)?;
        let end = cursor.map_or(u64::MAX, |cursor| cursor.block.end()).min(self.offsets.end);
        let keys = self.keys.start.clone()..key.to_vec();
        Ok(Slice { file: self.file.clone(), keys, offsets: self.offsets.start..end })
    }

    /// The part from `key` on, if it has a row.
    fn from(&self, folder: &Folder, key: &[u8]) -> io::Result<Option<Slice>> {
        let cursor = FileCursor::seek(folder, &self.file, key)?;
        Ok(cursor.filter(|cursor| cursor.row.key() < &self.keys.end[..]).map(|cursor| Slice {
            file: self.file.clone(),
            keys: cursor.row.key().to_vec()..self.keys.end.clone(),
            offsets: cursor.block.offset..self.offsets.end,
        }))
    }
}

/// Slices that do not overlap, in order of key. The literature calls this a sorted run, but here a
/// run is a user's series of chunks.
#[derive(Clone, Default)]
pub(super) struct Tier {
    pub slices: Vec<Arc<Slice>>,
}

impl Tier {
    pub fn bytes(&self) -> u64 {
        self.slices.iter().map(|slice| slice.bytes()).sum()
    }

    /// The slices that reach `key` or lie after it.
    pub fn slices_from(&self, key: &[u8]) -> &[Arc<Slice>] {
        &self.slices[self.slices.partition_point(|slice| &slice.keys.end[..] <= key)..]
    }

    pub fn slice_at(&self, key: &[u8]) -> Option<&Slice> {
        self.slices_from(key).first().map(|slice| &**slice).filter(|it| &it.keys.start[..] <= key)
    }

    /// The positions of the slices that overlap `keys`, which must not be empty.
    pub fn overlapping(&self, keys: &KeyRange) -> Range<usize> {
        let first = self.slices.partition_point(|slice| slice.keys.end <= keys.start);
        first..self.slices.partition_point(|slice| slice.keys.start < keys.end)
    }

    /// Takes a range of keys out. It reads two blocks at most, however many rows go.
    pub fn cut(&mut self, folder: &Folder, keys: &KeyRange) -> io::Result<()> {
        let overlapping = if keys.is_empty() { 0..0 } else { self.overlapping(keys) };
        let doomed = &self.slices[overlapping.clone()];
        let mut kept = Vec::new();
        if let Some(first) = doomed.first().filter(|first| first.keys.start < keys.start) {
            kept.push(first.before(folder, &keys.start)?);
        }
        if let Some(last) = doomed.last().filter(|last| last.keys.end > keys.end) {
            kept.extend(last.from(folder, &keys.end)?);
        }
        self.slices.splice(overlapping, kept.into_iter().map(Arc::new));
        Ok(())
    }

    pub fn insert(&mut self, slice: Arc<Slice>) {
        let overlapping = self.overlapping(&slice.keys);
        assert!(overlapping.is_empty(), "the slices of a tier do not overlap");
        self.slices.insert(overlapping.start, slice);
    }
}

/// A newer tier has a higher number, and its rows hide those of older tiers.
pub(super) type TierNumber = u64;

#[derive(Clone, Default)]
pub(super) struct Version {
    /// None is empty.
    pub tiers: BTreeMap<TierNumber, Tier>,
}

impl Version {
    pub fn get(&self, folder: &Folder, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        let hash = KeyHash::of(key);
        for slice in self.tiers.values().rev().filter_map(|tier| tier.slice_at(key)) {
            let Some(block) = slice.file.block_for(folder, key, hash)? else { continue };
            let mut row = slice.file.read_block(folder, block)?;
            if row.seek(key)? && row.key() == key {
                return Ok(row.value().map(<[u8]>::to_vec));
            }
        }
        Ok(None)
    }

    /// False only if no tier older than `tier` has a row with this key.
    pub fn may_hold_before(&self, folder: &Folder, tier: u64, key: &[u8]) -> io::Result<bool> {
        let hash = KeyHash::of(key);
        for slice in self.tiers.range(..tier).filter_map(|(_, older)| older.slice_at(key)) {
            if slice.file.block_for(folder, key, hash)?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Takes a range of keys out of some of the tiers.
    pub fn cut(
        &mut self,
        folder: &Folder,
        tiers: impl RangeBounds<TierNumber>,
        keys: &KeyRange,
    ) -> io::Result<()> {
        for (_, tier) in self.tiers.range_mut(tiers) {
            tier.cut(folder, keys)?;
        }
        self.tiers.retain(|_, tier| !tier.slices.is_empty());
        Ok(())
    }

    /// Each file once.
    pub fn files(&self) -> impl Iterator<Item = FileInfo> {
        let files = self.slices().map(|slice| (slice.file.info.number, slice.file.info));
        BTreeMap::from_iter(files).into_values()
    }

    pub fn slices(&self) -> impl Iterator<Item = &Slice> {
        self.tiers.values().flat_map(|tier| &tier.slices).map(|slice| &**slice)
    }
}
