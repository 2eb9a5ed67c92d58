//! The checksums of the journal's latest pages, so that a mark can be checked after its page is trimmed.

use std::io;
use std::ops::Range;

use chunkcast_disk::KeyRange;

use super::{Index, rows, scan_table};
use crate::journal::Checksums;
use crate::lock;

/// Up to twice as many are kept, in about 6 bytes each.
const KEPT_PAGES: u64 = 1 << 17;

impl Index {
    pub fn add_checksums(&self, checksums: &[(u64, u16)]) {
        lock(&self.state).checksums.extend(checksums);
    }

    /// `None` unless a checkpoint has saved it.
    pub fn saved_checksum(&self, page: u64) -> io::Result<Option<u16>> {
        let (later, mut found) =
            (rows::checksums_key(page + 1)..rows::checksums_key(u64::MAX), None);
        scan_table(&*self.table, &later, |_, row| {
            found = rows::value::<Checksums>(row)?.into_iter().find(|it| it.0 == page);
            Ok(false)
        })?;
        Ok(found.map(|it| it.1))
    }
}

pub(super) fn take_below(checksums: &mut Checksums, next_page: u64) -> Checksums {
    checksums.drain(..checksums.partition_point(|it| it.0 < next_page)).collect()
}

/// The rows that a checkpoint of these pages clears.
pub(super) fn outdated_by(pages: Range<u64>) -> Option<KeyRange> {
    let (was, is) = (pages.start / KEPT_PAGES, pages.end / KEPT_PAGES);
    (is > was.max(1)).then(|| rows::checksums_key(0)..rows::checksums_key((is - 1) * KEPT_PAGES))
}
