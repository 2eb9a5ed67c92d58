//! Rebuilding a damaged index from the headers of the records.
//!
//! The new index has no identity and no notes. So the disk registers as a new incarnation, on which
//! the log counts nothing until the server has verified and claimed it.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use chunkcast_disk::{Access, Disk};

use super::batch::Batch;
use super::{Change, Store};
use crate::index::Occupancy;
use crate::log_binding::SavedLogBinding;
use crate::segments::{Pin, Scanned, file_name};
use crate::{BLOCK, Failure, index, journal};

/// While this empty file exists, the index and the journal are incomplete.
const MARKER_FILE: &str = "reindexing";
/// The records of so much of a file share one sync of the journal.
const STEP_BYTES: u64 = 64 << 20;
/// They take about a gigabyte.
const MAX_COPIES_IN_MEMORY: usize = 1 << 22;

pub(super) fn is_unfinished(disk: &dyn Disk) -> io::Result<bool> {
    Ok(disk.list()?.iter().any(|name| name == MARKER_FILE))
}

/// Leaves the folder with no index, an empty journal and no identity.
pub(super) fn begin(disk: &dyn Disk) -> io::Result<()> {
    disk.open(MARKER_FILE, Access::Buffered)?.sync()?;
    disk.sync_names()?;
    SavedLogBinding::load(disk)?.set_identity(disk, None)?;
    disk.remove_table(index::TABLE)?;
    journal::trim(disk, u64::MAX)?;
    journal::found(disk)
}

impl Store {
    /// Takes every record of each file's last segment into an empty index. It changes no segment.
    pub(super) fn reindex(&self) -> Result<(), Failure> {
        let fail = |error| self.fail_unless_full(error);
        for (file, (size, _)) in self.segments.survey() {
            // The last process may have died before its sync.
            self.disk
                .open(&file_name(file), Access::Direct)
                .and_then(|it| it.sync())
                .map_err(fail)?;
            self.reindex_file(file, size, None, |changes| {
                self.commit_all(changes)?;
                match self.checkpoint_if_due() {
                    Ok(_) | Err(Failure::Full) => Ok(()),
                    Err(failure) => Err(failure),
                }
            })?;
        }
        self.disk.remove(MARKER_FILE).and_then(|()| self.disk.sync_names()).map_err(fail)
    }

    /// The same with no write at all, for a store that will only serve reads. It searches each of the
    /// `trusted` segments only past its known end. Returns whether there was room for all.
    pub(super) fn reindex_in_memory(
        &self,
        trusted: &BTreeMap<u32, Occupancy>,
    ) -> Result<bool, Failure> {
        for (file, (size, _)) in self.segments.survey() {
            if self.index.backlog() >= MAX_COPIES_IN_MEMORY {
                tracing::error!("the disk's other copies are served once it can save its index");
                return Ok(false);
            }
            self.reindex_file(file, size, trusted.get(&file), |changes| {
                let page = self.index.head().next_page;
                let mut batch = Batch::new(self, page, changes.len());
                changes.iter().try_for_each(|change| batch.add(change))?;
                self.index.apply(batch.finish(), page);
                Ok(())
            })?;
        }
        Ok(true)
    }

    fn reindex_file(
        &self,
        file: u32,
        size: u64,
        trusted: Option<&Occupancy>,
        take: impl Fn(Vec<Change>) -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        let fail = |error| self.fail(error);
        let first = self.first_unknown_record(file, size, trusted, true).map_err(fail)?;
        let Some(first) = first else { return Ok(()) };
        let mut at = first.start;
        while at < size {
            self.config.pulse.beat();
            let Scanned { mut records, next } =
                self.segments.scan(file, at..at + STEP_BYTES).map_err(fail)?;
            records.retain(|(chunk, extent)| {
                extent.segment == first.segment
                    && extent.end().next_multiple_of(BLOCK) <= size
                    && !self.segments.is_punched_out(chunk, *extent)
            });
            let chosen = self.choose(records, false, &BTreeSet::new())?.into_iter();
            let changes = chosen.map(|(copy, extent)| Change::Stored {
                chunk: copy.chunk,
                extent,
                _pin: Pin::default(),
            });
            take(changes.collect())?;
            at = next;
        }
        Ok(())
    }
}
