//! Upgrades a table from the first format, which was a database of the fjall library.
//!
//! The rows are copied into new files beside the old ones, so the disk needs room for both.
//! Replacing the version file completes the upgrade. A crash before that starts it over.

use std::io;

use fjall::{Database, KeyspaceCreateOptions};

use super::{
    FILE_BYTES, FILES_FOLDER, TableFolder, create_tree, damaged, open_tree, write_version_file,
};
use crate::{Changes, OpenFolder};

const KEYSPACE: &str = "rows";

pub(super) fn is_first_format(version_file: &[u8]) -> bool {
    version_file.starts_with(b"FJL")
}

pub(super) fn convert(folder: &TableFolder) -> io::Result<()> {
    copy_rows(folder).map_err(|error| {
        let text = format!(
            "cannot upgrade the table {}, which takes as much free space as it has: {error}",
            folder.open.path().display()
        );
        io::Error::new(crate::kind_of(&error), text)
    })?;
    write_version_file(folder)
}

fn copy_rows(folder: &TableFolder) -> io::Result<()> {
    folder.open.remove_all(FILES_FOLDER)?;
    create_tree(folder)?;
    let tree = open_tree(folder, 0)?;
    // The library works by path.
    folder.open.check_in_place()?;
    let database = Database::builder(folder.open.path()).worker_threads(1).open().map_err(to_io)?;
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
pub(super) fn remove_first_format(folder: &OpenFolder) -> io::Result<()> {
    let is_old = |name: &str| name == "keyspaces" || name == "lock" || name.ends_with(".jnl");
    let names = folder.entries()?.into_iter().filter_map(|(name, _)| name.into_string().ok());
    names.filter(|name| is_old(name)).try_for_each(|name| folder.remove_all(name))
}

fn to_io(error: fjall::Error) -> io::Error {
    match error {
        fjall::Error::Io(error) => error,
        other => damaged(other),
    }
}
