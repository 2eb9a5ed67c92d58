//! The IDs in the order of their commits, for those who follow a run live.
//!
//! Commits are numbered from 0 by the rule, so a number means the same on every voter. The IDs lie
//! in a ring of pages in the table, which checkpoints and snapshots carry like anything else.

use std::io;

use chunkcast_disk::{View, prefix_range};
use chunkcast_wire::{ChunkId, Founding};

use crate::TableEdit;

const PAGE_COMMITS: u64 = 1024;
/// 8.4 million commits: 14 minutes at 10,000 a second, in about 150 MB.
const PAGES: u64 = 8192;

/// The number of the oldest commit that is still in the ring, when there have been `commits`.
pub fn oldest_in_feed(commits: u64) -> u64 {
    let in_ring = (commits / PAGE_COMMITS + 1).saturating_sub(PAGES) * PAGE_COMMITS;
    // A successor log knows nothing of the order of its predecessor's commits.
    in_ring.max(Founding::cursor_base_of(commits))
}

/// Consecutive commits that the table does not have yet.
#[derive(Default)]
pub(crate) struct Stretch {
    first: u64,
    ids: Vec<ChunkId>,
}

impl Stretch {
    pub fn push(&mut self, number: u64, id: ChunkId) {
        self.first = number - self.ids.len() as u64;
        self.ids.push(id);
    }

    /// A page's worth of IDs from commit `from` on, if this stretch has that commit.
    pub fn read(&self, from: u64) -> Option<Vec<ChunkId>> {
        let rest = self.ids.get(usize::try_from(from.checked_sub(self.first)?).ok()?..)?;
        (!rest.is_empty()).then(|| rest.iter().take(PAGE_COMMITS as usize).cloned().collect())
    }

    /// What adds this stretch to `table`, which has all earlier commits.
    pub fn edit(&self, table: &dyn View) -> io::Result<TableEdit> {
        let mut edit = TableEdit::default();
        let (mut number, mut rest) = (self.first, &self.ids[..]);
        while !rest.is_empty() {
            let begun = number % PAGE_COMMITS;
            let (ids, later) = rest.split_at(rest.len().min((PAGE_COMMITS - begun) as usize));
            let old = if begun > 0 { table.get(&key(number))? } else { None };
            // Cut to length, because a checkpoint that seemed to fail may be written again.
            let old = old.unwrap_or_default();
            let old = old.split_inclusive(|&byte| byte == b'\n').take(begun as usize).flatten();
            let new = ids.iter().flat_map(|id| id.as_str().as_bytes().iter().chain(b"\n"));
            edit.changes.push((key(number), Some(old.chain(new).copied().collect())));
            // A page of the last lap is cleared as well as overwritten. That frees its space now,
            // rather than whenever a compaction next reaches the table's oldest files.
            if begun == 0 && number >= PAGES * PAGE_COMMITS {
                let page = prefix_range(&key(number));
                match edit.cleared.last_mut().filter(|last| last.end == page.start) {
                    Some(last) => last.end = page.end,
                    None => edit.cleared.push(page),
                }
            }
            (number, rest) = (number + ids.len() as u64, later);
        }
        Ok(edit)
    }
}

/// The IDs from commit `from` to the end of its page. The caller knows that the table has it.
pub(crate) fn read_saved(table: &dyn View, from: u64) -> io::Result<Vec<ChunkId>> {
    let page = table.get(&key(from))?.unwrap_or_default();
    let lines = std::str::from_utf8(&page).map_err(io::Error::other)?.split_terminator('\n');
    lines
        .skip((from % PAGE_COMMITS) as usize)
        .map(|id| id.parse().map_err(io::Error::other))
        .collect()
}

fn key(number: u64) -> Vec<u8> {
    [&b"\0feed"[..], &(number / PAGE_COMMITS % PAGES).to_be_bytes()].concat()
}

#[cfg(test)]
mod tests {
    use chunkcast_disk::sim::SimDisk;

    use super::*;

    #[test]
    fn pages_fill_across_checkpoints_and_the_ring_overwrites_only_what_it_disowns() {
        let table = SimDisk::new(1).shared().table("t", 0).unwrap();
        let id = |number: u64| ChunkId::new(&format!("run/{number}")).unwrap();
        let lap = PAGES * PAGE_COMMITS;
        for numbers in [0..1000, 1000..1030, 1000..1030, lap..lap + 2] {
            let mut stretch = Stretch::default();
            numbers.for_each(|number| stretch.push(number, id(number)));
            let edit = stretch.edit(&*table).unwrap();
            table.clear_and_commit(&edit.cleared, edit.changes).unwrap();
            if stretch.first == 1000 {
                assert_eq!(read_saved(&*table, 999).unwrap(), Vec::from_iter((999..1024).map(id)));
            }
        }
        assert_eq!(oldest_in_feed(lap + 2), 1024);
        assert_eq!(read_saved(&*table, 1024).unwrap(), Vec::from_iter((1024..1030).map(id)));
        assert_eq!(read_saved(&*table, lap).unwrap(), [id(lap), id(lap + 1)]);
    }
}
