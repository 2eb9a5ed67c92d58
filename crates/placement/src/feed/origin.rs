//! Where a table's feed begins, and what stands in for it before that.
//!
//! Tables up to format 8 kept the order of the last 8.4 million commits only, in a ring of pages.
//! That ring is still read, and never written. Chunks from before it are *unordered*: they are found
//! by a scan for the records that lack [`Entry::is_in_feed`](crate::Entry).

use std::io;
use std::ops::Range;

use chunkcast_disk::View;
use chunkcast_wire::{ChunkId, Founding, codec};
use serde::{Deserialize, Serialize};

use super::Excerpt;
use crate::rows::damaged;

const KEY: &[u8] = b"\0origin";
const RING_PAGE_COMMITS: u64 = 1024;
const RING_PAGES: u64 = 8192;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Origin {
    /// The commits that the ring has. Segments have all later ones. It depends on the checkpoint at
    /// which this table was upgraded, so it differs between voters.
    pub ring: Range<u64>,
    /// The first commit whose record is marked as being in the feed. A log entry sets it, so it is
    /// the same on every voter, and a scan can go on at any other.
    pub first_marked: Option<u64>,
    /// The commits that were inherited from each log that `recover` has replaced, oldest first.
    pub ancestors: Vec<Range<u64>>,
}

impl Origin {
    /// `commits` are those of the table's own log, as of its checkpoint.
    pub fn load(table: &dyn View, commits: Range<u64>) -> io::Result<Origin> {
        if let Some(row) = table.get(KEY)? {
            return codec::decode(&row).map_err(damaged);
        }
        let overwritten = (commits.end / RING_PAGE_COMMITS + 1).saturating_sub(RING_PAGES);
        let ring = commits.start.max(overwritten * RING_PAGE_COMMITS)..commits.end;
        Ok(Origin { ring, ..Origin::default() })
    }

    pub fn row(&self) -> (Vec<u8>, Option<Vec<u8>>) {
        (KEY.to_vec(), Some(codec::encode(self)))
    }

    /// Where to go on from a cursor that an earlier log gave out. Commits that were not inherited
    /// have new numbers, so it is the last point that both logs are known to share.
    pub fn last_shared(&self, cursor: u64) -> u64 {
        // Rival successors of one log start at least this far apart. The first log has no rival.
        let spacing = Founding { nonce: 1, ..Founding::LEGACY }.first_cursor();
        let gave_it_out = |log: &&Range<u64>| match cursor.checked_sub(log.start) {
            Some(count) if log.start > 0 => count < spacing || cursor <= log.end,
            Some(_) => Founding::cursor_base_of(cursor) == 0,
            None => false,
        };
        self.ancestors.iter().rfind(gave_it_out).map_or(0, |log| cursor.min(log.end))
    }

    /// Reads to the end of a page. `None` unless the ring has the commit `from`.
    pub fn read_ring(
        &self,
        table: &dyn View,
        prefix: &str,
        from: u64,
    ) -> io::Result<Option<Excerpt>> {
        if !self.ring.contains(&from) {
            return Ok(None);
        }
        let slot = from / RING_PAGE_COMMITS % RING_PAGES;
        let page = table.get(&[&b"\0feed"[..], &slot.to_be_bytes()].concat())?.unwrap_or_default();
        let lines = std::str::from_utf8(&page).map_err(damaged)?.split_terminator('\n');
        let ids = lines.skip((from % RING_PAGE_COMMITS) as usize).map(ChunkId::new);
        let ids = ids.collect::<Result<Vec<_>, _>>().map_err(damaged)?;
        if ids.is_empty() {
            return Err(damaged("its feed lacks a page"));
        }
        Ok(Some(Excerpt::of(from, &ids, prefix)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cursor_of_an_earlier_log_goes_back_only_as_far_as_it_must() {
        let log = |recoveries, nonce| Founding { lineage: 1, recoveries, nonce }.first_cursor();
        let ancestors = vec![0..50, log(1, 7)..log(1, 7) + 20];
        let origin = Origin { ancestors, ..Origin::default() };
        for (cursor, shared) in [
            (30, 30),
            (10_000_000_000, 50),
            (log(1, 7) + 5, log(1, 7) + 5),
            (log(1, 7) + 25, log(1, 7) + 20),
            (log(1, 6) + 5, 0),
            (log(1, 8) + 5, 0),
            (log(2, 7) + 5, 0),
        ] {
            assert_eq!(origin.last_shared(cursor), shared, "{cursor}");
        }
    }
}
