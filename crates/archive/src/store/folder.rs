//! Objects as files. Every call blocks.

use std::collections::BTreeSet;
use std::fs::{self, File, Permissions};
use std::io::{self, IoSlice, Write};
use std::ops::Range;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};

use bytes::Bytes;
use rustix::buffer::spare_capacity;
use rustix::fs::{Advice, Mode, OFlags};
use tempfile::NamedTempFile;

use super::Source;

const DRAFT_PREFIX: &str = "draft-";
const MAX_UNSYNCED_FOLDERS: usize = 4096;

pub struct Folder {
    root: PathBuf,
    /// With each, all the folders around it, on its file system. An archiver may have made any of them.
    unsynced: Mutex<BTreeSet<PathBuf>>,
}

fn sync_each(folders: &mut BTreeSet<PathBuf>) -> io::Result<()> {
    for folder in &*folders {
        match File::open(folder) {
            // Then it is not one that an archiver has made.
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {}
            opened => opened?.sync_all()?,
        }
    }
    folders.clear();
    Ok(())
}

impl Folder {
    pub fn new(root: PathBuf) -> Folder {
        Folder { root, unsynced: Mutex::default() }
    }

    pub fn read(&self, key: &str, range: Range<u64>, source: Source) -> io::Result<(Bytes, u64)> {
        let path = self.root.join(key);
        // Opening a pipe would wait for ever.
        let flags = OFlags::RDONLY | OFlags::CLOEXEC | OFlags::NONBLOCK;
        let file = File::from(rustix::fs::open(&path, flags, Mode::empty())?);
        // A file system in front of tape must be free to wait for it.
        rustix::fs::fcntl_setfl(&file, OFlags::empty())?;
        let length = file.metadata()?.len();
        let wanted = range.end.min(length).saturating_sub(range.start) as usize;
        if source == Source::Medium {
            self.settle(&file, &path)?;
            // Not every file system has a cache to drop.
            let _ = rustix::fs::fadvise(
                &file,
                range.start,
                (wanted as u64).try_into().ok(),
                Advice::DontNeed,
            );
        }
        let mut bytes = Vec::with_capacity(wanted);
        while bytes.len() < wanted {
            let offset = range.start + bytes.len() as u64;
            let read = || rustix::io::pread(&file, spare_capacity(&mut bytes), offset);
            if rustix::io::retry_on_intr(read)? == 0 {
                break;
            }
        }
        bytes.truncate(wanted);
        Ok((bytes.into(), length))
    }

    /// Whoever wrote the file may not have synced it, or its name.
    fn settle(&self, file: &File, path: &Path) -> io::Result<()> {
        match file.sync_all() {
            Err(error) if error.kind() == io::ErrorKind::ReadOnlyFilesystem => return Ok(()),
            synced => synced?,
        }
        let mut unsynced = self.unsynced.lock().unwrap_or_else(PoisonError::into_inner);
        for folder in path.ancestors().skip(1) {
            if unsynced.contains(folder)
                || !folder.starts_with(&self.root)
                    && folder.metadata()?.dev() != self.root.metadata()?.dev()
            {
                break;
            }
            unsynced.insert(folder.into());
        }
        if unsynced.len() < MAX_UNSYNCED_FOLDERS { Ok(()) } else { sync_each(&mut unsynced) }
    }

    pub fn sync_names(&self) -> io::Result<()> {
        sync_each(&mut self.unsynced.lock().unwrap_or_else(PoisonError::into_inner))
    }

    pub fn create(self: Arc<Self>, drafts: &str) -> io::Result<DraftFile> {
        let drafts = self.root.join(drafts);
        make_folder(&drafts)?;
        let mut builder = tempfile::Builder::new();
        builder.prefix(DRAFT_PREFIX).rand_bytes(16).permissions(Permissions::from_mode(0o666));
        Ok(DraftFile { file: builder.tempfile_in(drafts)?, folder: self })
    }

    pub fn remove_drafts(&self, drafts: &str) -> io::Result<()> {
        for entry in fs::read_dir(self.root.join(drafts))?.flatten() {
            if entry.file_name().to_string_lossy().starts_with(DRAFT_PREFIX) {
                let _ = fs::remove_file(entry.path());
            }
        }
        Ok(())
    }
}

/// Looking first takes no lock on the folder around it.
fn make_folder(path: &Path) -> io::Result<()> {
    if path.is_dir() { Ok(()) } else { fs::create_dir_all(path) }
}

/// It is removed if it is dropped.
pub struct DraftFile {
    folder: Arc<Folder>,
    file: NamedTempFile,
}

impl DraftFile {
    pub fn append(mut self, pieces: &[Bytes]) -> io::Result<DraftFile> {
        let filled = pieces.iter().filter(|it| !it.is_empty());
        let mut slices = Vec::from_iter(filled.map(|it| IoSlice::new(it)));
        let mut rest = &mut slices[..];
        while !rest.is_empty() {
            match self.file.as_file_mut().write_vectored(rest) {
                Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                written => IoSlice::advance_slices(&mut rest, written?),
            }
        }
        Ok(self)
    }

    pub fn commit(self, key: &str, replace: bool) -> io::Result<()> {
        let path = self.folder.root.join(key);
        self.file.as_file().sync_all()?;
        make_folder(path.parent().unwrap_or(&path))?;
        if replace {
            self.file.persist(path)?
        } else {
            self.file.persist_noclobber(path)?
        };
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_names_of_new_folders_around_an_archive_are_synced_too() {
        let old = tempfile::tempdir().unwrap();
        let folder = Arc::new(Folder::new(old.path().join("all/of/these")));
        folder.clone().create("run").unwrap().commit("run/0", false).unwrap();
        folder.read("run/0", 0..0, Source::Medium).unwrap();
        assert!(folder.unsynced.lock().unwrap().contains(old.path()));
    }
}
