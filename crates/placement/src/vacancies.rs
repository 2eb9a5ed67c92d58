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

/// A few for each writer's sequence of IDs. When there are more, all are forgotten.
const MAX_GAPS: usize = 4096;
/// With so many IDs in one gap that belong to no sequence, its IDs are taken to be in no order.
const MAX_LONE_IDS: usize = 16;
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

    /// These IDs are now in the table. Each gap keeps its parts after the last ID of each sequence in it.
    /// Otherwise all writers but one would lose theirs at once, and commits would stop while rows are read.
    pub fn on_saved(&mut self, saved: &Memtable) {
        let id = |text| ChunkId::new(text).expect("it came from an ID");
        let mut room = MAX_GAPS - self.gaps.len();
        for Gap { start, mut end } in std::mem::take(&mut self.gaps).into_iter().rev() {
            let mut lone_ids = 0;
            loop {
                let Some((last, _)) = saved.range(start.as_str(), Some(&end)).next_back() else {
                    self.gaps.push(Gap { start, end });
                    break;
                };
                self.gaps.push(Gap { start: id(last), end });
                let stem = stem_of(last);
                if stem <= start.as_str() || room == 0 || lone_ids == MAX_LONE_IDS {
                    break;
                }
                let first = saved.range(stem, None).next().map_or(last, |it| it.0);
                (end, room, lone_ids) =
                    (first.into(), room - 1, lone_ids + usize::from(first == last));
            }
        }
        self.gaps.reverse();
    }
}

/// What the IDs of a sequence begin with: all that comes before their last number. A digit in an ending
/// such as `.h5` is no such number.
fn stem_of(id: &str) -> &str {
    let name =
        id.rsplit_once('.').filter(|it| it.1.starts_with(char::is_alphabetic) && it.1.len() <= 4);
    let is_digit = |it: char| it.is_ascii_digit();
    let name = name.map_or(id, |it| it.0);
    name.rfind(is_digit).map_or(id, |at| name[..at].trim_end_matches(is_digit))
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::{Digest, Holder, Placement, ServerId};

    use super::*;
    use crate::Entry;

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

    #[test]
    fn every_sequence_keeps_its_gap_and_no_saved_id_lies_in_one() {
        let (mut vacancies, holder) =
            (Vacancies::default(), Holder { server: ServerId(1), incarnation: 1 });
        vacancies.add(Gap { start: ChunkId::new("a").unwrap(), end: END_OF_TABLE.into() });
        let entry =
            Entry::new(Digest([0; 32]), 1, Placement { generation: 1, holders: [holder; 3] });
        let ids = |frames: std::ops::Range<u32>| {
            frames.flat_map(|frame| {
                (0..300).map(move |host| format!("run{}/w{host}-{frame:06}.h5", host % 7))
            })
        };
        for end in [5, 10, 15] {
            let mut saved = Memtable::default();
            ids(end - 5..end).for_each(|id| saved.put(&id, entry));
            vacancies.on_saved(&saved);
            let covers = |id: String| vacancies.covers(id.as_bytes(), Folder::of(&id));
            assert!(ids(end..end + 9).all(covers) && !ids(0..end).any(covers));
            assert_eq!(vacancies.gaps.len(), 301);
        }
    }
}
