//! Telling a voter's folder from a copy of it, also after a power cut.
//!
//! The *stamp* is an empty file whose time of modification is made from its inode and its birth. A copy
//! has others. A copy that is written over the folder leaves the stamp alone, but shows in the log.
//! To take a folder for a copy wrongly costs only a stricter roll call.

use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use chunkcast_voter::{BLANK_NOTE, BootNote, NoteBytes};

use super::note::NoteFile;

const STAMP_FILE: &str = "stamp";
const UNFINISHED_STAMP_FILE: &str = "stamp.new";

/// A note that also knows whether its folder is a copy.
#[derive(Debug)]
pub struct StampedNote {
    note: NoteFile,
    stamp: Option<Stamp>,
}

#[derive(Debug)]
struct Stamp {
    file: File,
    is_void: AtomicBool,
}

impl StampedNote {
    pub fn new(note: NoteFile, folder: &Path) -> StampedNote {
        let stamp = Stamp::open(folder)
            .inspect_err(|error| tracing::warn!(%error, "the voter cannot stamp its folder"));
        StampedNote { note, stamp: stamp.ok() }
    }
}

impl Stamp {
    fn open(folder: &Path) -> io::Result<Stamp> {
        let path = folder.join(STAMP_FILE);
        let is_stamped = path.try_exists()?;
        if !is_stamped {
            let unfinished = folder.join(UNFINISHED_STAMP_FILE);
            validate(&File::options().append(true).create(true).mode(0o600).open(&unfinished)?)?;
            fs::rename(unfinished, &path)?;
        }
        let file = File::open(path)?;
        let about = file.metadata()?;
        // A folder that `init` made elsewhere, or an earlier release, is often copied to its place.
        let is_void =
            about.modified()? != valid_time(&about) || is_stamped && has_backdated_log(folder)?;
        if is_void {
            // The voter's next write hides what the log shows.
            file.set_modified(UNIX_EPOCH)?;
            file.sync_all()?;
        }
        Ok(Stamp { file, is_void: is_void.into() })
    }

    fn renew(&self) {
        if self.is_void.swap(false, Relaxed) {
            drop(validate(&self.file));
        }
    }
}

/// In whole seconds of the years 2001 to 2020, which any file system and any archive can keep.
fn valid_time(stamp: &Metadata) -> SystemTime {
    let born = stamp.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    let name = stamp.ino().wrapping_add(born.unwrap_or_default().as_nanos() as u64);
    UNIX_EPOCH + Duration::from_secs(1_000_000_000 + name % 599_999_971)
}

fn validate(stamp: &File) -> io::Result<()> {
    stamp.set_modified(valid_time(&stamp.metadata()?))?;
    stamp.sync_all()
}

/// A write sets both of a file's times, and `rsync`, `tar` and `cp -p` then set one of them back.
fn has_backdated_log(folder: &Path) -> io::Result<bool> {
    let names = fs::read_dir(folder)?.flatten().map(|entry| entry.file_name());
    let newest = names.filter(|name| name.as_encoded_bytes().starts_with(b"log-")).max();
    let about = newest.map(|name| fs::metadata(folder.join(name))).transpose()?;
    Ok(about.is_some_and(|it| it.ctime() > it.mtime() + 1))
}

impl BootNote for StampedNote {
    fn read(&self) -> NoteBytes {
        self.note.read()
    }

    fn write(&self, note: NoteBytes) -> io::Result<()> {
        self.stamp.iter().filter(|_| note != BLANK_NOTE).for_each(Stamp::renew);
        self.note.write(note)
    }

    fn folder_is_a_copy(&self) -> bool {
        self.stamp.as_ref().is_some_and(|stamp| stamp.is_void.load(Relaxed))
    }

    fn read_counts(&self) -> Vec<u8> {
        self.note.read_counts()
    }

    fn write_counts(&self, counts: &[u8]) -> io::Result<()> {
        self.note.write_counts(counts)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_copy(folder: &Path) -> bool {
        Stamp::open(folder).unwrap().is_void.into_inner()
    }

    #[test]
    fn a_copy_is_known_for_one_until_it_is_stamped_anew() {
        let [original, copy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        assert!(!is_copy(original.path()) && !is_copy(original.path()));
        let time = fs::metadata(original.path().join(STAMP_FILE)).unwrap().modified().unwrap();
        File::create(copy.path().join(STAMP_FILE)).unwrap().set_modified(time).unwrap();
        assert!(is_copy(copy.path()) && is_copy(copy.path()));
        Stamp::open(copy.path()).unwrap().renew();
        assert!(!is_copy(copy.path()));
    }

    #[test]
    fn so_is_a_log_that_was_put_back_alone_and_written_since() {
        let folder = tempfile::tempdir().unwrap();
        let log = folder.path().join("log-1");
        fs::write(&log, "new").unwrap();
        assert!(!is_copy(folder.path()));
        File::open(&log)
            .unwrap()
            .set_modified(SystemTime::now() - Duration::from_secs(60))
            .unwrap();
        assert!(is_copy(folder.path()));
        fs::write(&log, "newer").unwrap();
        assert!(is_copy(folder.path()));
    }
}
