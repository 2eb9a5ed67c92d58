//! Reads the journal after a restart, and tells a torn write from rot.

use chunkcast_disk::{Access, Aligned, BLOCK_BYTES, Disk, File};

use super::{FILE_PAGES, PAIR_BYTES, Page, file_name, list};
use crate::OpenError;

const READ_BYTES: usize = 32 * PAIR_BYTES;

/// What a page's two blocks amount to.
#[derive(Debug)]
enum Pair {
    Whole(Page),
    /// One block is good.
    Half(Page),
    /// No block is good and one still holds zeros, so the pair was never synced, unless a later
    /// page says so.
    Blank,
    /// Both blocks were written, and neither is good.
    Garbled,
}

impl Pair {
    fn of(number: u64, blocks: &[u8]) -> Pair {
        let (first, second) = blocks.split_at(BLOCK_BYTES);
        // Unused space rots too. No page comes within one byte of all zeros.
        let is_blank = |block: &[u8]| {
            block == [0; BLOCK_BYTES] || block.iter().filter(|byte| **byte != 0).nth(1).is_none()
        };
        let decode = |block| if is_blank(block) { None } else { Page::decode(number, block) };
        match decode(first).or_else(|| decode(second)) {
            Some(page) if first == second => Pair::Whole(page),
            Some(page) => Pair::Half(page),
            None if is_blank(first) || is_blank(second) => Pair::Blank,
            None => Pair::Garbled,
        }
    }

    fn page(&self) -> Option<&Page> {
        match self {
            Pair::Whole(page) | Pair::Half(page) => Some(page),
            Pair::Blank | Pair::Garbled => None,
        }
    }
}

/// The journal from the last checkpoint on.
#[derive(Debug, Default)]
pub(crate) struct Tail {
    pub pages: Vec<Page>,
    /// To be written before anything is built on them: the last batch, which may not be synced,
    /// with empty pages in its gaps, and pages that have one good block left.
    pub shaky: Vec<Page>,
    /// Pages that were synced and are gone. Nobody can say which copies they named.
    pub lost: Vec<u64>,
    pub next_page: u64,
}

impl Tail {
    pub fn read(disk: &dyn Disk, first_page: u64) -> Result<Tail, OpenError> {
        let mut files = list(disk)?;
        files.retain(|file| *file >= first_page / FILE_PAGES);
        if files.is_empty() || !files.iter().zip(first_page / FILE_PAGES..).all(|(a, b)| *a == b) {
            return Err(OpenError::Damaged("its index or a file of its journal is missing"));
        }
        let mut pairs = Vec::new();
        for &file in &files {
            let numbers = first_page.max(file * FILE_PAGES)..(file + 1) * FILE_PAGES;
            read_pairs(
                &*disk.open_read_only(&file_name(file), Access::Direct)?,
                numbers,
                &mut pairs,
            )?;
        }
        let tail = Tail::of(first_page, pairs);
        // A file is created, durably, before the last page of the one before it is written. So a
        // journal that ends exactly at the end of a file has lost at least one file.
        if !files.contains(&(tail.next_page / FILE_PAGES)) {
            return Err(OpenError::Damaged("the newest file of its journal is missing"));
        }
        Ok(tail)
    }

    pub fn checksums(&self) -> super::Checksums {
        self.pages.iter().map(|it| (it.number, super::page::short_checksum(&it.encode()))).collect()
    }

    fn of(first_page: u64, mut pairs: Vec<Pair>) -> Tail {
        while pairs.pop_if(|pair| matches!(pair, Pair::Blank)).is_some() {}
        let synced = pairs.iter().filter_map(Pair::page).map(|page| page.synced).max().unwrap_or(0);
        let mut tail = Tail { next_page: first_page + pairs.len() as u64, ..Tail::default() };
        for (number, pair) in (first_page..).zip(pairs) {
            match pair {
                Pair::Whole(page) if number < synced => tail.pages.push(page),
                Pair::Whole(page) | Pair::Half(page) => {
                    tail.shaky.push(page.clone());
                    tail.pages.push(page);
                }
                Pair::Blank if number >= synced => {
                    tail.shaky.push(Page { number, synced, entries: Vec::new() });
                }
                Pair::Blank | Pair::Garbled => tail.lost.push(number),
            }
        }
        tail
    }
}

/// The state of the worst of some pages that were all synced.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Soundness {
    Lost,
    OneBlockLeft,
    Whole,
}

pub(crate) fn soundness(
    disk: &dyn Disk,
    pages: std::ops::Range<u64>,
) -> std::io::Result<Soundness> {
    let mut worst = Soundness::Whole;
    for file in pages.start / FILE_PAGES..pages.end.div_ceil(FILE_PAGES) {
        let numbers = pages.start.max(file * FILE_PAGES)..pages.end.min((file + 1) * FILE_PAGES);
        let mut pairs = Vec::new();
        read_pairs(&*disk.open_read_only(&file_name(file), Access::Direct)?, numbers, &mut pairs)?;
        let each = pairs.iter().map(|pair| match pair {
            Pair::Whole(_) => Soundness::Whole,
            Pair::Half(_) => Soundness::OneBlockLeft,
            Pair::Blank | Pair::Garbled => Soundness::Lost,
        });
        worst = each.fold(worst, Soundness::min);
    }
    Ok(worst)
}

/// `None` if the page is trimmed, or cannot be read.
pub(crate) fn checksum_of(disk: &dyn Disk, page: u64) -> Option<u16> {
    let file = disk.open_read_only(&file_name(page / FILE_PAGES), Access::Direct).ok()?;
    let mut pairs = Vec::new();
    read_pairs(&*file, page..page + 1, &mut pairs).ok()?;
    Some(super::page::short_checksum(&pairs.first()?.page()?.encode()))
}

fn read_pairs(
    file: &dyn File,
    numbers: std::ops::Range<u64>,
    pairs: &mut Vec<Pair>,
) -> std::io::Result<()> {
    let size = file.size()? as usize / BLOCK_BYTES * BLOCK_BYTES;
    let mut window = Aligned::zeroed(READ_BYTES);
    for (step, number) in numbers.enumerate() {
        let offset = (number % FILE_PAGES) as usize * PAIR_BYTES;
        let within = step * PAIR_BYTES % READ_BYTES;
        if offset >= size {
            pairs.push(Pair::Blank);
            continue;
        }
        if within == 0 {
            let (present, absent) = window.split_at_mut(READ_BYTES.min(size - offset));
            absent.fill(0);
            if file.read_at(offset as u64, present).is_err() {
                read_around_bad_blocks(file, offset as u64, present)?;
            }
        }
        pairs.push(Pair::of(number, &window[within..within + PAIR_BYTES]));
    }
    Ok(())
}

/// An unreadable block counts as garbled. Two in a pair are an error, as they may yet come back.
fn read_around_bad_blocks(file: &dyn File, offset: u64, pairs: &mut [u8]) -> std::io::Result<()> {
    let mut first_was_bad = false;
    for (place, block) in pairs.chunks_mut(BLOCK_BYTES).enumerate() {
        let result = file.read_at(offset + (place * BLOCK_BYTES) as u64, block);
        if let Err(error) = &result {
            tracing::warn!(%error, "a block of the journal cannot be read");
            block.fill(0xff);
        }
        match place % 2 {
            0 => first_was_bad = result.is_err(),
            _ if first_was_bad => result?,
            _ => {}
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn whole(number: u64, synced: u64) -> Pair {
        Pair::Whole(Page { number, synced, entries: Vec::new() })
    }

    #[test]
    fn a_gap_in_the_last_batch_is_a_tear() {
        let tail = Tail::of(5, vec![whole(5, 5), Pair::Blank, whole(7, 6), Pair::Blank]);
        assert_eq!(Vec::from_iter(tail.shaky.iter().map(|page| page.number)), [6, 7]);
        assert_eq!((tail.lost, tail.next_page), (vec![], 8));
    }

    #[test]
    fn a_gap_that_a_later_page_calls_synced_is_a_loss() {
        let tail = Tail::of(5, vec![whole(5, 5), Pair::Blank, whole(7, 7), Pair::Garbled]);
        assert_eq!((tail.pages.len(), tail.lost, tail.next_page), (2, vec![6, 8], 9));
    }
}
