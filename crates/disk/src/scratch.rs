//! Reads a table from a disk that has turned read-only.
//!
//! The LSM library replays and rewrites its own journal when it opens a table, so it cannot open
//! one in place there. It opens a temporary copy instead.

use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use tempfile::TempDir;

use crate::table::LsmTable;
use crate::{Changes, KeyRange, Table, View, Visitor};

/// The usual temporary folder may be on the failed disk too, and then memory has to do.
const FALLBACK_FOLDER: &str = "/dev/shm";

struct TemporaryCopy {
    table: Arc<LsmTable>,
    /// Removed after the table is closed, because fields are dropped in order.
    _folder: TempDir,
}

pub(crate) fn open_copy(path: &Path, memory_bytes: u64) -> io::Result<Arc<dyn Table>> {
    let copy_into = |parent: &Path| {
        let folder = tempfile::Builder::new().prefix("chunkcast-table-").tempdir_in(parent)?;
        copy_folder(path, folder.path())?;
        io::Result::Ok(folder)
    };
    let folder =
        copy_into(&std::env::temp_dir()).or_else(|_| copy_into(FALLBACK_FOLDER.as_ref()))?;
    let table = LsmTable::open(folder.path(), memory_bytes)?;
    Ok(Arc::new(TemporaryCopy { table, _folder: folder }))
}

fn copy_folder(from: &Path, to: &Path) -> io::Result<()> {
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let target = to.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            fs::create_dir(&target)?;
            copy_folder(&entry.path(), &target)?;
        } else {
            fs::copy(entry.path(), target)?;
        }
    }
    Ok(())
}

impl View for TemporaryCopy {
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        self.table.get(key)
    }

    fn scan_range(
        &self,
        from: &[u8],
        until: Option<&[u8]>,
        visit: &mut Visitor<'_>,
    ) -> io::Result<()> {
        self.table.scan_range(from, until, visit)
    }
}

impl Table for TemporaryCopy {
    fn clear_and_commit(&self, _cleared: &[KeyRange], _changes: Changes) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn used_bytes(&self) -> u64 {
        self.table.used_bytes()
    }

    fn freeze(&self) -> Arc<dyn View> {
        self.table.freeze()
    }
}
