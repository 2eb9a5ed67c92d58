//! Reads a table from a disk that has turned read-only.

use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use tempfile::TempDir;

use super::tree::Snapshot;
use super::{TableFolder, needs_upgrade, open_tree, upgrade};
use crate::{Changes, KeyRange, OpenFolder, Table, View, Visitor};

/// The usual temporary folder may be on the failed disk too, and then memory has to do.
const FALLBACK_FOLDER: &str = "/dev/shm";

struct ReadOnlyTable {
    snapshot: Snapshot,
    used_bytes: u64,
    /// A table of the first format cannot be upgraded in place here, so a temporary copy is.
    _copy: Option<TempDir>,
}

pub(crate) fn open_read_only(table: &TableFolder, memory_bytes: u64) -> io::Result<Arc<dyn Table>> {
    let upgrade_in = |parent: &Path| {
        let folder = tempfile::Builder::new().prefix("chunkcast-table-").tempdir_in(parent)?;
        copy_folder(table.open.path(), folder.path())?;
        let opened = TableFolder { open: OpenFolder::open(folder.path())?, lock: table.lock };
        upgrade::convert(&opened)?;
        upgrade::remove_first_format(&opened.open)?;
        io::Result::Ok((folder, opened))
    };
    let copy = needs_upgrade(&table.open)?
        .then(|| {
            upgrade_in(&std::env::temp_dir()).or_else(|_| upgrade_in(FALLBACK_FOLDER.as_ref()))
        })
        .transpose()?;
    let tree = open_tree(copy.as_ref().map_or(table, |(_, opened)| opened), memory_bytes)?;
    Ok(Arc::new(ReadOnlyTable {
        snapshot: tree.snapshot(),
        used_bytes: tree.used_bytes(),
        _copy: copy.map(|(folder, _)| folder),
    }))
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

impl View for ReadOnlyTable {
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        self.snapshot.get(key)
    }

    fn scan_range(
        &self,
        from: &[u8],
        until: Option<&[u8]>,
        visit: &mut Visitor<'_>,
    ) -> io::Result<()> {
        self.snapshot.scan_range(from, until, visit)
    }
}

impl Table for ReadOnlyTable {
    fn clear_and_commit(&self, _cleared: &[KeyRange], _changes: Changes) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn snapshot(&self) -> io::Result<Arc<dyn View>> {
        Ok(Arc::new(self.snapshot.clone()))
    }

    fn used_bytes(&self) -> u64 {
        self.used_bytes
    }
}
