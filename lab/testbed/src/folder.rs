//! Copies of a server's data folder, as a backup or a disk snapshot would make them.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt};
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
const PIECE_BYTES: usize = 256 << 10;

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
    SystemTime::UNIX_EPOCH + Duration::new(metadata.ctime() as u64, metadata.ctime_nsec() as u32)
}

/// Skips holes, as segment files are large and mostly empty, and writes only what differs, as a
/// second pass finds nearly all in place and in the page cache.
fn copy_sparse(from: &Path, to: &Path) -> io::Result<()> {
    let source = File::open(from)?;
    // Reading ahead would turn preallocated space into cached pages, which count as data.
    rustix::fs::fadvise(&source, 0, None, rustix::fs::Advice::Random)?;
    let copy = File::options().read(true).write(true).create(true).truncate(false).open(to)?;
    let size = source.metadata()?.len();
    copy.set_len(size)?;
    let (mut wanted, mut found) = (vec![0; PIECE_BYTES], vec![0; PIECE_BYTES]);
    let mut at = 0;
    // The copy's own data counts too: the source may have punched a hole there since.
    while let Some(start) = next_data(&source, at)?.into_iter().chain(next_data(&copy, at)?).min()
        && start < size
    {
        let len = (size - start).min(PIECE_BYTES as u64) as usize;
        source.read_exact_at(&mut wanted[..len], start)?;
        copy.read_exact_at(&mut found[..len], start)?;
        if wanted[..len] != found[..len] {
            copy.write_all_at(&wanted[..len], start)?;
        }
        at = start + len as u64;
    }
    Ok(())
}

fn next_data(file: &File, from: u64) -> io::Result<Option<u64>> {
    match rustix::fs::seek(file, SeekFrom::Data(from)) {
        Err(Errno::NXIO) => Ok(None),
        found => Ok(Some(found?)),
    }
}

#[cfg(test)]
mod tests {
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
        fs::write(from.join("emptied"), "old").unwrap();
        let since = SystemTime::now() - STAMP_SLACK;
        mirror(&from, &to, None).unwrap();
        fs::write(from.join("changed"), "new").unwrap();
        fs::remove_file(from.join("removed")).unwrap();
        File::create(from.join("emptied")).unwrap().set_len(3).unwrap();

        mirror(&from, &to, Some(since)).unwrap();

        assert_eq!(fs::read(to.join("changed")).unwrap(), b"new");
        assert_eq!(fs::read(to.join("emptied")).unwrap(), [0; 3]);
        assert!(!to.join("removed").exists());
    }
}
