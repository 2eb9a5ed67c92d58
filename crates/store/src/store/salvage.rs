//! Finds the copies that a damaged journal no longer names.
//!
//! A record that the journal does not name is normally a write that a crash cut short, which was
//! never claimed. But a journal that has lost its end looks the same, and the record may be a
//! claimed copy, or one that compaction has moved. So every start looks past the known end of each
//! segment. A whole record there replaces a copy that is no longer good. If pages are lost, or the
//! log finds that the disk has gone back in time, the others are taken into the index too, as
//! undecided copies. The server claims them, and the log decides their fate.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use chunkcast_wire::{Chunk, Record};

use super::{Change, Store};
use crate::index::Occupancy;
use crate::record::{Extent, SegmentId};
use crate::segments::{Pin, Scanned, file_name};
use crate::{BLOCK, Copy, Failure, lock};

/// So much of a file is read and journaled at a time.
const STEP_BYTES: u64 = 16 << 20;

impl Store {
    /// `trusted` is the segments' state as far as the journal can be believed. Nothing else may
    /// write or free meanwhile. Adds the chunks that it finds to `salvaged`.
    ///
    /// If the journal `covers_claims`, only moved copies are looked for, and a bad sector is left
    /// to the scrub.
    pub(super) fn salvage(
        &self,
        trusted: &BTreeMap<u32, Occupancy>,
        covers_claims: bool,
    ) -> Result<(), Failure> {
        let unreadable = |file: u32, error: io::Error| match covers_claims {
            true => self.unreadable(file_name(file), error),
            false => Err(self.fail(error)),
        };
        let job = self.long_job();
        let (mut starts, mut overwritten) = (Vec::new(), BTreeSet::new());
        for (file, (size, _)) in self.segments.survey() {
            job.advance();
            match self.first_unknown_record(file, size, trusted.get(&file)) {
                Ok(Some(first)) => {
                    let current = self.index.occupancy(file).map(|it| it.segment);
                    overwritten.extend(current.filter(|&current| current < first.segment));
                    starts.push((first, size));
                }
                Ok(None) => {}
                Err(error) => unreadable(file, error)?,
            }
        }
        // All are chosen before any is adopted, since that hides the rows of an overwritten segment.
        let mut batches = Vec::new();
        for (Extent { segment, start: mut at, .. }, size) in starts {
            while at < size {
                job.advance();
                let range = at..at + STEP_BYTES;
                let Scanned { mut records, next } = match self.segments.scan(segment.file, range) {
                    Ok(scanned) => scanned,
                    Err(error) => {
                        unreadable(segment.file, error)?;
                        Scanned { records: Vec::new(), next: at + STEP_BYTES }
                    }
                };
                records.retain(|(_, extent)| {
                    extent.segment == segment && extent.end().next_multiple_of(BLOCK) <= size
                });
                batches.push(self.choose(records, covers_claims, &overwritten)?);
                at = next;
            }
        }
        let mut found = lock(&self.salvaged);
        for batch in batches {
            job.advance();
            found.extend(self.adopt(batch)?);
        }
        if !found.is_empty() {
            tracing::warn!(copies = found.len(), "found copies that the journal did not name");
        }
        Ok(())
    }

    /// Segments are written from front to back, so one look tells whether a file has more in it.
    /// A file that the journal has never named is about to be deleted, and is searched whole.
    fn first_unknown_record(
        &self,
        file: u32,
        size: u64,
        trusted: Option<&Occupancy>,
    ) -> io::Result<Option<Extent>> {
        let first_in = |range| {
            let records = self.segments.scan(file, range)?.records;
            io::Result::Ok(records.first().map(|(_, extent)| *extent))
        };
        let first_at = |at: u64| first_in(at..at + 2 * BLOCK);
        let first = match trusted {
            None => first_in(0..size)?,
            Some(known) => match first_at(0)? {
                Some(first) if first.segment > known.segment => Some(first),
                _ => first_at(known.end)?.filter(|next| next.segment == known.segment),
            },
        };
        // A later page of the journal may have ended the segment.
        let current = self.index.occupancy(file).map(|it| it.segment);
        Ok(first.filter(|first| Some(first.segment) >= current))
    }

    /// The records whose chunks need them. A copy in one of the `overwritten` segments is not good,
    /// even if it can still be read.
    fn choose(
        &self,
        records: Vec<(Chunk, Extent)>,
        only_moved: bool,
        overwritten: &BTreeSet<SegmentId>,
    ) -> Result<Vec<(Copy, Extent)>, Failure> {
        let mut chosen = Vec::new();
        for (chunk, extent) in records {
            let slot = self.slot(&chunk)?;
            let is_needed = match slot {
                None => !only_moved,
                Some(slot) => match self.verify(&chunk) {
                    Ok(_) => overwritten.contains(&slot.extent.segment),
                    Err(Failure::Damaged | Failure::Missing) => true,
                    Err(failure) => return Err(failure),
                },
            };
            if is_needed {
                chosen.push((Copy { chunk, noted: slot.and_then(|slot| slot.noted) }, extent));
            }
        }
        Ok(chosen)
    }

    /// The records lie close together in one file.
    fn adopt(&self, records: Vec<(Copy, Extent)>) -> Result<Vec<Chunk>, Failure> {
        let extents = Vec::from_iter(records.iter().map(|&(_, extent)| extent));
        let Some(file) = extents.first().map(|it| it.segment.file) else { return Ok(Vec::new()) };
        let payloads = self.segments.make_durable(file, &extents);
        let payloads = payloads.and_then(|()| self.segments.read_all(file, &extents));
        let payloads = payloads.map_err(|error| self.fail_unless_full(error))?;
        let (mut adopted, mut changes) = (Vec::new(), Vec::new());
        for ((Copy { chunk, noted }, extent), bytes) in records.into_iter().zip(payloads) {
            if chunk.matches(&bytes) {
                changes.push(Change::Stored { chunk: chunk.clone(), extent, _pin: Pin::default() });
                changes.extend(
                    noted.map(|noted| Change::Note(Record::new(chunk.clone(), noted), None)),
                );
                adopted.push(chunk);
            }
        }
        self.commit_all(changes)?;
        Ok(adopted)
    }
}
