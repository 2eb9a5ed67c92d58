//! Reads several tiers as one series of rows, for scans and for compactions.

use std::io;
use std::sync::Arc;

use super::file::{FileCursor, Folder};
use super::version::{Slice, Tier, TierNumber};

/// Stands on one row of a tier.
struct TierCursor<'a> {
    tier: TierNumber,
    /// The first is the one that it stands in.
    slices: &'a [Arc<Slice>],
    file: FileCursor<'a>,
}

pub(super) struct MergedRows<'a> {
    folder: &'a Folder,
    until: Option<&'a [u8]>,
    /// The last stands on the lowest key, and of equal keys on the newest. With a dozen tiers, and
    /// neighbouring keys mostly in the same one, a sorted list takes fewer comparisons than a heap.
    #[expect(clippy::vec_box, reason = "cursors are large, and change places at every row")]
    cursors: Vec<Box<TierCursor<'a>>>,
}

impl<'a> MergedRows<'a> {
    /// Stands on the first row from `from` on.
    pub fn new(
        folder: &'a Folder,
        tiers: impl Iterator<Item = (&'a TierNumber, &'a Tier)>,
        from: &[u8],
        until: Option<&'a [u8]>,
    ) -> io::Result<MergedRows<'a>> {
        let mut rows = MergedRows { folder, until, cursors: Vec::new() };
        for (&number, tier) in tiers {
            rows.open(number, tier.slices_from(from), from)?;
        }
        Ok(rows)
    }

    /// The key, and its newest value or else `None` for a tombstone.
    pub fn row(&self) -> Option<(&[u8], Option<&[u8]>)> {
        let row = &self.cursors.last()?.file.row;
        self.until.is_none_or(|until| row.key() < until).then(|| (row.key(), row.value()))
    }

    /// Moves to the next key.
    pub fn advance(&mut self) -> io::Result<()> {
        let Some(newest) = self.cursors.pop() else { return Ok(()) };
        let key = newest.file.row.key();
        while let Some(hidden) = self.cursors.pop_if(|older| older.file.row.key() == key) {
            self.step(hidden)?;
        }
        self.step(newest)
    }

    fn step(&mut self, mut cursor: Box<TierCursor<'a>>) -> io::Result<()> {
        if cursor.file.advance()? && cursor.file.row.key() < &cursor.slices[0].keys.end[..] {
            self.insert(cursor);
            return Ok(());
        }
        self.open(cursor.tier, &cursor.slices[1..], &[])
    }

    /// Adds a cursor on the first row of `slices` from `from` on, if there is one.
    fn open(&mut self, tier: TierNumber, slices: &'a [Arc<Slice>], from: &[u8]) -> io::Result<()> {
        for (position, slice) in slices.iter().enumerate() {
            if self.until.is_some_and(|until| &slice.keys.start[..] >= until) {
                break;
            }
            let file = FileCursor::seek(self.folder, &slice.file, from.max(&slice.keys.start))?;
            if let Some(file) = file.filter(|file| file.row.key() < &slice.keys.end[..]) {
                self.insert(Box::new(TierCursor { tier, slices: &slices[position..], file }));
                break;
            }
        }
        Ok(())
    }

    fn insert(&mut self, cursor: Box<TierCursor<'a>>) {
        let comes_later = |other: &TierCursor| {
            let by_key = other.file.row.key().cmp(cursor.file.row.key());
            by_key.then(cursor.tier.cmp(&other.tier)).is_gt()
        };
        let later = self.cursors.iter().rposition(|other| comes_later(other));
        self.cursors.insert(later.map_or(0, |position| position + 1), cursor);
    }
}
