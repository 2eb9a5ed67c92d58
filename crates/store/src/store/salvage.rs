//! Finds the copies that a damaged journal no longer names.
//!
//! A record that the journal does not name is normally a write that a crash cut short, which was
//! never claimed. But only an intact journal shows that. If pages are lost, or the log finds that
//! the disk has gone back in time, every whole record past the known end of a segment is taken
//! into the index again as an undecided copy. The server claims it, and the log decides its fate.

use std::collections::BTreeMap;
use std::io;

use chunkcast_wire::Chunk;

use super::{Change, Store};
use crate::index::Occupancy;
use crate::record::{Extent, SegmentId};
use crate::segments::Pin;
use crate::{BLOCK, Failure};

/// So much of a file is read and journaled at a time.
const STEP_BYTES: u64 = 16 << 20;

impl Store {
    /// `trusted` is the segments' state as far as the journal can be believed. Nothing else may
    /// write or free meanwhile. Returns the chunks that were found.
    pub(super) fn salvage(
        &self,
        trusted: &BTreeMap<u32, Occupancy>,
    ) -> Result<Vec<Chunk>, Failure> {
        let (job, mut found) = (self.long_job(), Vec::new());
        for (file, (size, _)) in self.segments.survey() {
            job.advance();
            let start = self.first_unknown_record(file, trusted.get(&file));
            let Some(first) = start.map_err(|error| self.fail(error))? else { continue };
            let mut at = first.start;
            while at < size {
                let scanned = self.segments.scan(file, at..at + STEP_BYTES);
                let scanned = scanned.map_err(|error| self.fail(error))?;
                found.extend(self.adopt(first.segment, scanned.records, size)?);
                at = scanned.next;
                job.advance();
            }
        }
        if !found.is_empty() {
            tracing::warn!(copies = found.len(), "found copies that the journal did not name");
        }
        Ok(found)
    }

    /// Segments are written from front to back, so one look tells whether a file has more in it.
    fn first_unknown_record(
        &self,
        file: u32,
        trusted: Option<&Occupancy>,
    ) -> io::Result<Option<Extent>> {
        let first_at = |at: u64| {
            let records = self.segments.scan(file, at..at + 2 * BLOCK)?.records;
            io::Result::Ok(records.first().map(|(_, extent)| *extent))
        };
        let first = match (first_at(0)?, trusted) {
            (Some(first), Some(known)) if first.segment > known.segment => Some(first),
            (_, Some(known)) => first_at(known.end)?.filter(|next| next.segment == known.segment),
            (first, None) => first,
        };
        // A later page of the journal may have ended the segment.
        let current = self.index.occupancy(file).map(|it| it.segment);
        Ok(first.filter(|first| Some(first.segment) >= current))
    }

    fn adopt(
        &self,
        segment: SegmentId,
        records: Vec<(Chunk, Extent)>,
        file_size: u64,
    ) -> Result<Vec<Chunk>, Failure> {
        let (mut chunks, mut extents) = (Vec::new(), Vec::new());
        for (chunk, extent) in records {
            let is_whole = extent.end().next_multiple_of(BLOCK) <= file_size;
            if extent.segment == segment && is_whole && self.verify(&chunk).is_err() {
                chunks.push(chunk);
                extents.push(extent);
            }
        }
        if extents.is_empty() {
            return Ok(Vec::new());
        }
        let payloads = self.segments.make_durable(segment.file, &extents);
        let payloads = payloads.and_then(|()| self.segments.read_all(segment.file, &extents));
        let payloads = payloads.map_err(|error| self.fail_unless_full(error))?;
        let (mut adopted, mut changes) = (Vec::new(), Vec::new());
        for ((chunk, extent), bytes) in chunks.into_iter().zip(extents).zip(payloads) {
            if chunk.matches(&bytes) {
                adopted.push(chunk.clone());
                changes.push(Change::Stored { chunk, extent, _pin: Pin::default() });
            }
        }
        self.commit_all(changes)?;
        Ok(adopted)
    }
}
