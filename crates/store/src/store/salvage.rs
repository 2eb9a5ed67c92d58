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
use std::sync::atomic::Ordering::Relaxed;

use chunkcast_disk::is_unreadable;
use chunkcast_wire::{Chunk, Record};

use super::{Change, Store};
use crate::index::Occupancy;
use crate::record::{Extent, SegmentId};
use crate::segments::{Pin, Scanned, TRIES_OF_A_SECTOR, file_name};
use crate::{BLOCK, Copy, Failure, Identity, lock};

/// So much of a file is read at a time.
const STEP_BYTES: u64 = 16 << 20;
const CHANGES_PER_COMMIT: usize = 1024;
/// So much is searched for a header with one read.
const LOOK_BYTES: u64 = 14 * BLOCK;

impl Store {
    /// `trusted` is the segments' state as far as the journal can be believed. Nothing else may
    /// write or free meanwhile. Adds the chunks that it finds to `salvaged`.
    ///
    /// If the journal `covers_claims`, only moved copies are looked for, and a bad sector is left
    /// to the scrub. If one of them is not found, the disk loses its incarnation.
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
        // An overwritten segment shows that pages are lost, whatever the log says.
        for has_lost_pages in [!covers_claims, true] {
            starts.clear();
            for (file, (size, _)) in self.segments.survey() {
                job.advance();
                match self.first_unknown_record(file, size, trusted.get(&file), has_lost_pages) {
                    Ok(Some(first)) => {
                        let current = self.index.occupancy(file).map(|it| it.segment);
                        overwritten.extend(current.filter(|&current| current < first.segment));
                        starts.push((first, size));
                    }
                    Ok(None) => {}
                    Err(error) => unreadable(file, error)?,
                }
            }
            if has_lost_pages || overwritten.is_empty() {
                break;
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
        let live = |it: &SegmentId| self.index.occupancy(it.file).filter(|it| !it.is_dead);
        let at_stake: u64 = overwritten.iter().filter_map(live).map(|it| it.copies).sum();
        let mut displaced = BTreeSet::new();
        if covers_claims && at_stake > 0 {
            for (Copy { chunk, .. }, _) in batches.iter().flatten() {
                let segment = self.slot(chunk)?.map(|slot| slot.extent.segment);
                if segment.is_some_and(|it| overwritten.contains(&it) && live(&it).is_some()) {
                    displaced.insert(chunk.clone());
                }
            }
            // No scrub meets a hidden row, so the log must not count on this disk until all are back.
            let disowned = Identity { incarnation: 0, ..self.index.head().identity };
            self.commit_all(vec![Change::Identity(disowned)])?;
            self.has_lost_copies.store(true, Relaxed);
        }
        let (mut found, mut rescued) = (lock(&self.salvaged), 0);
        let mut batches = batches.into_iter().peekable();
        while batches.peek().is_some() {
            // A full disk has few pages left, so the odd records of many files share them.
            let (mut adopted, mut changes) = (Vec::new(), Vec::new());
            while let Some(batch) = batches.next_if(|_| changes.len() < CHANGES_PER_COMMIT) {
                job.advance();
                adopted.extend(self.adopt(batch, &mut changes)?);
            }
            self.commit_all(changes)?;
            rescued += adopted.iter().filter(|&chunk| displaced.remove(chunk)).count() as u64;
            found.extend(adopted);
        }
        if covers_claims && rescued == at_stake {
            self.has_lost_copies.store(false, Relaxed);
        }
        if !found.is_empty() {
            tracing::warn!(copies = found.len(), "found copies that the journal did not name");
        }
        Ok(())
    }

    /// Segments are written from front to back, so one look tells whether a file has more in it.
    /// A file that the journal has never named is about to be deleted, and is searched whole.
    ///
    /// If the header in that place has rotted, the next one tells. The search for it may be long, so
    /// it is made only at the front of a file, which always has one, or if the journal `has_lost_pages`.
    pub(super) fn first_unknown_record(
        &self,
        file: u32,
        size: u64,
        trusted: Option<&Occupancy>,
        has_lost_pages: bool,
    ) -> io::Result<Option<Extent>> {
        let first_from = |mut at: u64, goes_on: bool| loop {
            let step = if goes_on { LOOK_BYTES } else { 2 * BLOCK };
            let Scanned { records, next } = self.segments.scan(file, at..at + step)?;
            at = next;
            if !records.is_empty() || !goes_on || at >= size {
                break io::Result::Ok(records.first().map(|(_, extent)| *extent));
            }
        };
        let first = match trusted {
            None => first_from(0, true)?,
            // The first format punched holes, and never reused a file.
            Some(known) => match first_from(0, !known.segment.is_of_first_format())? {
                Some(first) if first.segment > known.segment => Some(first),
                _ => first_from(known.end, has_lost_pages)?
                    .filter(|next| next.segment == known.segment),
            },
        };
        // A later page of the journal may have ended the segment.
        let current = self.index.occupancy(file).map(|it| it.segment);
        Ok(first.filter(|first| Some(first.segment) >= current))
    }

    /// The records whose chunks need them. A copy in one of the `overwritten` segments is not good,
    /// even if it can still be read.
    pub(super) fn choose(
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

    /// Adds the changes that take in the good ones. The records lie close together in one file.
    fn adopt(
        &self,
        records: Vec<(Copy, Extent)>,
        changes: &mut Vec<Change>,
    ) -> Result<Vec<Chunk>, Failure> {
        let extents = Vec::from_iter(records.iter().map(|&(_, extent)| extent));
        let Some(file) = extents.first().map(|it| it.segment.file) else { return Ok(Vec::new()) };
        let read = |extents: &[Extent]| {
            self.segments.make_durable(file, extents)?;
            self.segments.read_all(file, extents)
        };
        // A bad sector costs only its own record, which then fails its digest.
        let read_alone = |&extent: &Extent| {
            match (0..TRIES_OF_A_SECTOR).any(|_| self.segments.read_record(extent).is_ok()) {
                true => Ok(read(&[extent])?.remove(0)),
                // This fails if it is the device that has.
                false => self.segments.scan(file, 0..BLOCK).map(|_| Default::default()),
            }
        };
        let payloads = match self.segments.read_all(file, &extents) {
            Err(error) if is_unreadable(&error) => extents.iter().map(read_alone).collect(),
            _ => read(&extents),
        };
        let payloads = payloads.map_err(|error| self.fail_unless_full(error))?;
        let mut adopted = Vec::new();
        for ((Copy { chunk, noted }, extent), bytes) in records.into_iter().zip(payloads) {
            if chunk.matches(&bytes) {
                changes.push(Change::Stored { chunk: chunk.clone(), extent, _pin: Pin::default() });
                changes.extend(
                    noted.map(|noted| Change::Note(Record::new(chunk.clone(), noted), None)),
                );
                adopted.push(chunk);
            }
        }
        Ok(adopted)
    }
}
