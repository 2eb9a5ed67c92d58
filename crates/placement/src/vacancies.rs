//! Ranges of IDs that the table is known not to hold.
//!
//! The rule asks once for every new chunk whether its ID is committed, and an LSM tree answers by
//! asking each of its levels. But a run's next ID nearly always lies in the gap after its last, so
//! remembering a few gaps answers most of these questions whatever the table's size. IDs in no
//! order gain nothing, and pay for an occasional seek.

use std::cell::Cell;
use std::io;
use std::ops::ControlFlow;

use chunkcast_disk::View;
use chunkcast_wire::ChunkId;

use crate::memtable::Memtable;
use crate::store::Folder;

/// Several for each run that is being written. When there are more, all are forgotten.
const MAX_GAPS: usize = 1024;
const HINT_BITS: u32 = 12;
/// Finding a gap's end costs several lookups, so only one miss in this many does.
const MISSES_PER_SEEK: u32 = 16;
/// Sorts after all UTF-8.
const END_OF_TABLE: &[u8] = &[0xff];

/// Neither its start nor its end belongs to it.
pub(crate) struct Gap {
    start: ChunkId,
    end: Vec<u8>,
}

impl Gap {
    /// From an ID that the table lacks to the next that it has.
    pub fn after(id: &ChunkId, table: &dyn View) -> io::Result<Gap> {
        let mut end = END_OF_TABLE.to_vec();
        table.scan(id.as_str().as_bytes(), &mut |key, _| {
            end = key.to_vec();
            ControlFlow::Break(())
        })?;
        Ok(Gap { start: id.clone(), end })
    }
}

#[derive(Default)]
pub(crate) struct Vacancies {
    /// In order, and none overlaps another.
    gaps: Vec<Gap>,
    /// By a hash of the run, where its last ID was found. That spares nearly every search.
    hints: Vec<Cell<u16>>,
    misses: u32,
}

impl Vacancies {
    #[inline]
    pub fn covers(&self, key: &[u8], folder: Folder<'_>) -> bool {
        let Some(hint) = self.hints.get((folder.print >> (64 - HINT_BITS)) as usize) else {
            return false;
        };
        let is_in = |place| {
            self.gaps
                .get(place)
                .is_some_and(|it: &Gap| it.start.as_str().as_bytes() < key && key < &it.end[..])
        };
        is_in(hint.get().into()) || {
            let place = self.gaps.partition_point(|gap| &gap.end[..] <= key);
            hint.set(place as u16);
            is_in(place)
        }
    }

    /// Counts an ID that no gap covers. Returns whether to look for the gap after it.
    pub fn is_worth_a_seek(&mut self) -> bool {
        self.misses = (self.misses + 1) % MISSES_PER_SEEK;
        self.misses == 0
    }

    /// Returns whether the others were forgotten to make room.
    pub fn add(&mut self, mut new: Gap) -> bool {
        let is_full = self.gaps.len() == MAX_GAPS;
        if is_full {
            self.gaps.clear();
        }
        self.hints.resize(1 << HINT_BITS, Cell::new(0));
        let first = self.gaps.partition_point(|gap| &gap.end[..] <= new.start.as_str().as_bytes());
        let after = self.gaps.partition_point(|gap| gap.start.as_str().as_bytes() < &new.end[..]);
        for old in self.gaps.drain(first..after) {
            new = Gap { start: new.start.min(old.start), end: new.end.max(old.end) };
        }
        self.gaps.insert(first, new);
        is_full
    }

    /// These IDs are now in the table. Each gap keeps its part after the last of them.
    pub fn on_saved(&mut self, saved: &Memtable) {
        for Gap { start, end } in &mut self.gaps {
            let last = saved.range(start.as_str(), Some(end)).next_back();
            if let Some((last, _)) = last {
                *start = ChunkId::new(last).expect("it came from an ID");
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A gap is not narrowed while the IDs in it are in memory, but a seek finds them in the table.
    #[test]
    fn a_new_gap_hides_no_part_of_those_that_it_overlaps() {
        let (mut vacancies, id) = (Vacancies::default(), |name| ChunkId::new(name).unwrap());
        for (start, end) in [("b", "h"), ("e", "f"), ("j", "l"), ("m", "p"), ("k", "n"), ("p", "r")]
        {
            assert!(!vacancies.add(Gap { start: id(start), end: end.into() }));
        }
        let names = "r q p o n m l k j i h g f e d c b a".split(' ').rev();
        assert_eq!(
            String::from_iter(
                names.filter(|name| vacancies.covers(name.as_bytes(), Folder::of(name)))
            ),
            "cdefgklmnoq"
        );
    }
}
