//! Keeping a spool from beneath a mount point whose disk is late, where the mount would hide it.

use std::path::{Path, PathBuf};
use std::{fs, io};

use chunkcast_sys::mount_table::{resolve, rows};
use chunkcast_sys::replace_file;

use crate::message::short_hash;

/// Fails if `/etc/fstab`, or the record of an earlier start in `state`, shows that a disk is missing.
/// Otherwise it brings that record up to date.
pub fn check(root: &Path, state: Option<&Path>) -> io::Result<()> {
    let root = resolve(root);
    let present = mount_point(&root, "/proc/self/mounts");
    let refuse = |point: &Path, remedy: &str, path: &Path| {
        let (point, path) = (point.display(), path.display());
        let why = format!("no disk is mounted on {point}; if none is meant to be, {remedy} {path}");
        Err(io::Error::other(why))
    };
    let listed = mount_point(&root, "/etc/fstab");
    if !present.starts_with(&listed) && !root.exists() {
        return refuse(&listed, "create", &root);
    }
    let Some(state) = state else { return Ok(()) };
    let record = state.join(format!("mount-{}", short_hash(root.as_os_str().as_encoded_bytes())));
    let earlier = PathBuf::from(fs::read_to_string(&record).unwrap_or_default());
    if !present.starts_with(&earlier) {
        return refuse(&earlier, "delete", &record);
    }
    // A record that lies on the disk itself would be missing with it.
    if present != earlier
        && !resolve(state).starts_with(&present)
        && let Some(point) = present.to_str()
        && let Err(error) =
            fs::create_dir_all(state).and_then(|()| replace_file(&record, point.as_bytes()))
    {
        tracing::warn!("cannot record the spool's mount point in {}: {error}", record.display());
    }
    Ok(())
}

/// The innermost mount point in the table that the path lies beneath.
fn mount_point(path: &Path, table: &str) -> PathBuf {
    let points = rows(table.as_ref()).into_iter().filter_map(|row| row.into_iter().nth(1));
    points.filter(|it| path.starts_with(it)).max().unwrap_or_else(|| "/".into())
}
