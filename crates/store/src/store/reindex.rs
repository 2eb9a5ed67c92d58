//! Rebuilding a damaged index from the headers of the records.
//!
//! The new index has no identity and no notes. So the disk registers as a new incarnation, on which
//! the log counts nothing until the server has verified and claimed it.

use std::collections::BTreeSet;
use std::io;

use chunkcast_disk::{Access, Disk};

use super::{Change, Store};
use crate::log_binding::SavedLogBinding;
use crate::segments::{Pin, Scanned, file_name};
use crate::{BLOCK, Failure, index, journal};

/// While this empty file exists, the index and the journal are incomplete.
const MARKER_FILE: &str = "reindexing";
/// The records of so much of a file share one sync of the journal.
const STEP_BYTES: u64 = 64 << 20;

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
        for (file, (size, _)) in self.segments.survey() {
            self.reindex_file(file, size)?;
        }
        let finished = self.disk.remove(MARKER_FILE).and_then(|()| self.disk.sync_names());
        finished.map_err(|error| self.fail(error))
    }

    fn reindex_file(&self, file: u32, size: u64) -> Result<(), Failure> {
        let fail = |error| self.fail(error);
        // The last process may have died before its sync.
        self.disk.open(&file_name(file), Access::Direct).and_then(|it| it.sync()).map_err(fail)?;
        let first = self.first_unknown_record(file, size, None, true).map_err(fail)?;
        let Some(first) = first else { return Ok(()) };
        let mut at = first.start;
        while at < size {
            self.config.pulse.beat();
            let Scanned { mut records, next } =
                self.segments.scan(file, at..at + STEP_BYTES).map_err(fail)?;
            records.retain(|(_, extent)| {
                extent.segment == first.segment && extent.end().next_multiple_of(BLOCK) <= size
            });
            let chosen = self.choose(records, false, &BTreeSet::new())?.into_iter();
            let changes = chosen.map(|(copy, extent)| Change::Stored {
                chunk: copy.chunk,
                extent,
                _pin: Pin::default(),
            });
            self.commit_all(changes.collect())?;
            match self.checkpoint_if_due() {
                Ok(_) | Err(Failure::Full) => at = next,
                Err(failure) => return Err(failure),
            }
        }
        Ok(())
    }
}
