//! Copies of a server's data folder, as a backup or a disk snapshot would make them.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use rustix::fs::SeekFrom;
use rustix::io::Errno;
use rustix::process::Signal;

use crate::process::Process;

/// A file is stamped when a write begins, and coarsely. One stamped this long before the first pass
/// was not being written during it.
const STAMP_SLACK: Duration = Duration::from_secs(2);

/// Makes `to` what `from` was at one instant, although `owner` is writing to it.
///
/// Pausing the owner is a fault of its own, so the bulk is copied while it runs, and only the files
/// that changed meanwhile are copied again while it is frozen.
pub fn snapshot(from: &Path, to: &Path, owner: Option<&Process>) -> Result<()> {
    remove(to)?;
    let failed = || format!("cannot copy {}", from.display());
    let Some(owner) = owner else { return mirror(from, to, None).with_context(failed) };
    let unsettled = SystemTime::now() - STAMP_SLACK;
    let bulk = mirror(from, to, None);
    let was_paused = owner.is_paused();
    owner.freeze()?;
    // The first pass fails if a file vanishes under it, and is then not to be trusted.
    let rest = mirror(from, to, bulk.is_ok().then_some(unsettled));
    if !was_paused {
        owner.signal(Signal::CONT);
    }
    rest.with_context(failed)
}

/// Removes a file or a folder, if there is one.
pub fn remove(path: &Path) -> Result<()> {
    remove_any(path).with_context(|| format!("cannot remove {}", path.display()))
}

fn remove_any(path: &Path) -> io::Result<()> {
    match if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) } {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        outcome => outcome,
    }
}

/// Makes `to` like `from`, sparing the files that it has and that last changed before `since`.
fn mirror(from: &Path, to: &Path, since: Option<SystemTime>) -> io::Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(to)? {
        let entry = entry?;
        if !from.join(entry.file_name()).exists() {
            remove_any(&entry.path())?;
        }
    }
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let (metadata, copy) = (entry.metadata()?, to.join(entry.file_name()));
        if metadata.is_dir() {
            mirror(&entry.path(), &copy, since)?;
        } else if !copy.exists() || since.is_none_or(|since| changed(&metadata) >= since) {
            copy_sparse(&entry.path(), &copy)?;
        }
    }
    Ok(())
}

/// Unlike the time of modification, this also moves when a file is renamed over another.
fn changed(metadata: &fs::Metadata) -> SystemTime {
    use std::os::unix::fs::MetadataExt;
    SystemTime::UNIX_EPOCH + Duration::new(metadata.ctime() as u64, metadata.ctime_nsec() as u32)
}

/// Skips holes: segment files are large, preallocated and mostly empty.
fn copy_sparse(from: &Path, to: &Path) -> io::Result<()> {
    let (source, mut copy) = (File::open(from)?, File::create(to)?);
    copy.set_len(source.metadata()?.len())?;
    let mut end = 0;
    loop {
        let start = match rustix::fs::seek(&source, SeekFrom::Data(end)) {
            Err(Errno::NXIO) => return Ok(()),
            found => found?,
        };
        end = rustix::fs::seek(&source, SeekFrom::Hole(start))?;
        rustix::fs::seek(&source, SeekFrom::Start(start))?;
        rustix::fs::seek(&copy, SeekFrom::Start(start))?;
        io::copy(&mut (&source).take(end - start), &mut copy)?;
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{FileExt, MetadataExt};

    use super::*;

    #[test]
    fn a_copy_has_the_same_bytes_and_the_same_holes() {
        let dir = tempfile::tempdir().unwrap();
        let (from, to) = (dir.path().join("from"), dir.path().join("to"));
        fs::create_dir_all(from.join("chunks")).unwrap();
        let file = File::create(from.join("chunks/segment")).unwrap();
        file.set_len(32 << 20).unwrap();
        file.write_all_at(b"frame", 9 << 20).unwrap();

        snapshot(&from, &to, None).unwrap();

        let copy = to.join("chunks/segment");
        assert!(fs::read(&copy).unwrap() == fs::read(from.join("chunks/segment")).unwrap());
        assert!(fs::metadata(&copy).unwrap().blocks() * 512 < 8 << 20);
    }

    #[test]
    fn the_second_pass_follows_changes_and_removals() {
        let dir = tempfile::tempdir().unwrap();
        let (from, to) = (dir.path().join("from"), dir.path().join("to"));
        fs::create_dir(&from).unwrap();
        fs::write(from.join("changed"), "old").unwrap();
        fs::write(from.join("removed"), "old").unwrap();
        let since = SystemTime::now() - STAMP_SLACK;
        mirror(&from, &to, None).unwrap();
        fs::write(from.join("changed"), "new").unwrap();
        fs::remove_file(from.join("removed")).unwrap();

        mirror(&from, &to, Some(since)).unwrap();

        assert_eq!(fs::read(to.join("changed")).unwrap(), b"new");
        assert!(!to.join("removed").exists());
    }
}
