//! Checking that a restart would find what the running store knows.
//!
//! Measurements check the names and lengths of files. A scrub also reads the index, the journal and
//! the retirements.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::Ordering::Relaxed;

use chunkcast_wire::Chunk;

use super::Store;
use crate::index::Slot;
use crate::journal::{self, Soundness};
use crate::segments::file_name;
use crate::{BLOCK, Failure, cut_short, lock};

/// Each `Measure` looks at so many files, and the next goes on from there.
const FILES_PER_LOOK: usize = 16;

impl Store {
    /// Whether the index names a copy that lay outside the files when the store was opened.
    pub(super) fn lacks_copies(&self) -> io::Result<bool> {
        let files = self.segments.survey();
        let short = self.index.occupancies().into_iter().filter_map(|(file, occupancy)| {
            let size = files.get(&file).map_or(0, |&(size, _)| size / BLOCK * BLOCK);
            (!occupancy.is_dead && size < occupancy.end).then_some((file, size))
        });
        let short = BTreeMap::from_iter(short);
        if short.is_empty() {
            return Ok(false);
        }
        // What is gone may have been freed since.
        let is_gone = |_: &Chunk, Slot { extent, .. }: &Slot| {
            self.config.pulse.beat();
            short.get(&extent.segment.file).is_some_and(|&size| size < extent.end())
        };
        let Some((_, slot)) = self.index.list_where(None, 1, is_gone)?.pop() else {
            return Ok(false);
        };
        let name = file_name(slot.extent.segment.file);
        tracing::error!(name, "a file is missing or cut short; all copies will be claimed anew");
        Ok(true)
    }

    /// Reads all that a start needs but the segments, past the caches. It mends what memory can.
    pub(super) fn scrub_metadata(&self) -> Result<(), Failure> {
        self.check_writable()?;
        self.check_metadata_files().map_err(|error| self.fail(error))?;
        let job = self.long_job();
        self.index.table().verify(&|| job.advance()).map_err(|error| self.fail(error))?;
        self.scrub_catalogue()?;
        if self.journal_soundness()? == Soundness::Whole {
            return Ok(());
        }
        tracing::warn!("the journal is damaged; saving the index in its place");
        // A failure is remembered, and what a full disk leaves undone shows below.
        drop(self.checkpoint(true));
        match self.journal_soundness()? {
            Soundness::Lost => {
                Err(self.fail(io::Error::other("pages of the journal are destroyed")))
            }
            Soundness::OneBlockLeft | Soundness::Whole => self.check_writable(),
        }
    }

    fn scrub_catalogue(&self) -> Result<(), Failure> {
        let mut saved = lock(&self.log_binding);
        if saved.catalogue.has_rotted(&*self.disk).map_err(|error| self.fail(error))? {
            tracing::error!("the catalogue is damaged, and will be fetched again");
            saved.catalogue.state.is_damaged = true;
            let log_binding = saved.log_binding;
            // A failure is remembered. On a full disk, a restart leaves it to the next scrub.
            drop(
                saved
                    .save(&*self.disk, log_binding, None)
                    .map_err(|error| self.fail_unless_full(error)),
            );
            self.lacks_catalogue.store(true, Relaxed);
        }
        Ok(())
    }

    fn journal_soundness(&self) -> Result<Soundness, Failure> {
        let _no_trimming = lock(&self.checkpointing);
        journal::soundness(&*self.disk, self.index.unsaved_pages()).map_err(|it| self.fail(it))
    }

    pub(super) fn check_some_files(&self) -> io::Result<()> {
        if !self.history_confirmed.load(Relaxed) {
            return Ok(());
        }
        let period = self.segments.idle_periods();
        if self.metadata_checked_in.swap(period, Relaxed) != period {
            self.check_metadata_files()?;
        }
        self.check_some_segments()
    }

    fn check_metadata_files(&self) -> io::Result<()> {
        // This fails first if the whole folder has gone elsewhere.
        self.disk.free_bytes()?;
        self.index.table().check_files()?;
        let pages = self.index.unsaved_pages();
        let checked = journal::check_files(&*self.disk, pages.clone());
        // Otherwise a checkpoint may have trimmed the journal meanwhile.
        if self.index.unsaved_pages().start == pages.start {
            checked?;
        }
        lock(&self.label).mend(&*self.disk)
    }

    /// Fails if one of the next few files has lost copies since the store was opened.
    fn check_some_segments(&self) -> io::Result<()> {
        let files = self.segments.sizes_from(self.next_file_to_check.load(Relaxed), FILES_PER_LOOK);
        let next = files.get(FILES_PER_LOOK - 1).map_or(0, |&(last, _)| last.saturating_add(1));
        self.next_file_to_check.store(next, Relaxed);
        for (file, known_size) in files {
            let in_use = || self.index.occupancy(file).filter(|it| !it.is_dead);
            let Some(before) = in_use() else { continue };
            // The store itself may have deleted it meanwhile, on a full disk even with its copies.
            if self.segments.real_size(file).is_ok_and(|size| size < before.end.min(known_size))
                && in_use().is_some_and(|after| after.segment == before.segment)
                && self.segments.survey().contains_key(&file)
            {
                return Err(cut_short(&file_name(file)));
            }
        }
        Ok(())
    }
}
