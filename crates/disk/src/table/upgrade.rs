//! Upgrades a table from the first format, which was a database of the fjall library.
//!
//! The rows are copied into new files beside the old ones, so the disk needs room for both.
//! Replacing the version file completes the upgrade. A crash before that starts it over.

use std::path::Path;
use std::{fs, io};

use fjall::{Database, KeyspaceCreateOptions};

use super::tree::Tree;
use super::{FILE_BYTES, FILES_FOLDER, damaged, open_tree, write_version_file};
use crate::{Changes, RealDisk};

const KEYSPACE: &str = "rows";

pub(super) fn is_first_format(version_file: &[u8]) -> bool {
    version_file.starts_with(b"FJL")
}

pub(super) fn convert(path: &Path) -> io::Result<()> {
    copy_rows(path).map_err(|error| {
        let text = format!(
            "cannot upgrade the table {}, which takes as much free space as it has: {error}",
            path.display()
        );
        io::Error::new(error.kind(), text)
    })?;
    write_version_file(path)
}

fn copy_rows(path: &Path) -> io::Result<()> {
    let files = path.join(FILES_FOLDER);
    if files.try_exists()? {
        fs::remove_dir_all(&files)?;
    }
    Tree::create(&RealDisk::open(files)?)?;
    let tree = open_tree(path, 0)?;
    let database = Database::builder(path).worker_threads(1).open().map_err(to_io)?;
    let rows = database.keyspace(KEYSPACE, KeyspaceCreateOptions::default).map_err(to_io)?;
    let mut batch = Changes::new();
    let mut bytes = 0;
    for row in rows.iter() {
        let (key, value) = row.into_inner().map_err(to_io)?;
        bytes += (key.len() + value.len()) as u64;
        batch.push((key.to_vec(), Some(value.to_vec())));
        if bytes >= FILE_BYTES {
            tree.commit(&[], std::mem::take(&mut batch))?;
            bytes = 0;
        }
    }
    tree.commit(&[], batch)
}

/// Removes what is left of the first format once the upgrade is complete.
pub(super) fn remove_first_format(path: &Path) -> io::Result<()> {
    for entry in fs::read_dir(path)? {
        let entry = entry?;
        match entry.file_name().to_str() {
            Some("keyspaces") => fs::remove_dir_all(entry.path())?,
            Some(name) if name == "lock" || name.ends_with(".jnl") => {
                fs::remove_file(entry.path())?
            }
            _ => {}
        }
    }
    Ok(())
}

fn to_io(error: fjall::Error) -> io::Error {
    match error {
        fjall::Error::Io(error) => error,
        other => damaged(other),
    }
}
