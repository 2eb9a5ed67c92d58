//! Ranges of IDs that the table is known not to hold.
//!
//! The rule asks once for every new chunk whether its ID is committed, and an LSM tree answers by
//! asking each of its levels. But a run's next ID nearly always lies in the gap after its last, so
//! remembering a few gaps answers most of these questions whatever the table's size. IDs in no
//! order gain nothing, and pay for an occasional seek.

use std::collections::BTreeMap;
use std::io;
use std::ops::{Bound, ControlFlow};

use chunkcast_disk::View;
use chunkcast_wire::ChunkId;

/// Several for each run that is being written. When there are more, all are forgotten.
const MAX_GAPS: usize = 1024;
/// Finding a gap's end costs several lookups, so only one miss in this many does.
const MISSES_PER_SEEK: u32 = 16;
/// Sorts after all UTF-8.
const END_OF_TABLE: &[u8] = &[0xff];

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
    /// From each gap's end to its start. Neither belongs to it.
    gaps: BTreeMap<Vec<u8>, ChunkId>,
    misses: u32,
}

impl Vacancies {
    pub fn covers(&self, id: &ChunkId) -> bool {
        let later = (Bound::Excluded(id.as_str().as_bytes()), Bound::Unbounded);
        self.gaps.range::<[u8], _>(later).next().is_some_and(|(_, start)| start < id)
    }

    /// Counts an ID that no gap covers. Returns whether to look for the gap after it.
    pub fn is_worth_a_seek(&mut self) -> bool {
        self.misses = (self.misses + 1) % MISSES_PER_SEEK;
        self.misses == 0
    }

    /// Returns whether the others were forgotten to make room.
    pub fn add(&mut self, Gap { start, end }: Gap) -> bool {
        let is_full = self.gaps.len() == MAX_GAPS;
        if is_full {
            self.gaps.clear();
        }
        if self.gaps.get(&end).is_none_or(|known| start < *known) {
            self.gaps.insert(end, start);
        }
        is_full
    }

    /// These IDs are now in the table. Each gap keeps its part after the last of them.
    pub fn on_saved<T>(&mut self, saved: &BTreeMap<ChunkId, T>) {
        for (end, start) in &mut self.gaps {
            let end = std::str::from_utf8(end).ok().and_then(|end| ChunkId::new(end).ok());
            let before_end = (Bound::Unbounded, end.map_or(Bound::Unbounded, Bound::Excluded));
            if let Some((last, _)) =
                saved.range(before_end).next_back().filter(|(id, _)| *id > &*start)
            {
                *start = last.clone();
            }
        }
    }
}
