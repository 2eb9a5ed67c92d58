//! Replacing a file at a path so that nobody sees half of it.
//!
//! Stores and logs use `chunkcast_disk::replace` instead, which also runs on a simulated disk.

use std::ffi::{CString, OsStr};
use std::fs::{DirBuilder, File};
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use tempfile::TempPath;

const PREFIX: &str = ".chunkcast-";
const RANDOM_LETTERS: usize = 6;
/// Python's `tempfile` takes so many letters, digits and underscores.
const PYTHON_LETTERS: usize = 8;

/// The new content of a file, in a file beside it. It is removed if it is dropped unused.
pub struct Draft {
    file: File,
    name: Option<TempPath>,
    target: PathBuf,
}

impl Draft {
    /// An empty draft with a hidden, random name. The umask applies to `mode`.
    pub fn new(target: &Path, mode: u32) -> io::Result<Draft> {
        Draft::create(&random_name(), target, mode)
    }

    /// The same for a draft that takes long to write. Where the file system allows, it has no name until
    /// it is used, so a process that is killed leaves nothing.
    pub fn unnamed(target: &Path, mode: u32) -> io::Result<Draft> {
        let target = std::path::absolute(target)?;
        match File::options()
            .write(true)
            .mode(mode)
            .custom_flags(libc::O_TMPFILE)
            .open(folder(&target))
        {
            Ok(file) if Path::new(&descriptor_path(&file)).exists() => {
                Ok(Draft { file, name: None, target })
            }
            _ => Draft::new(&target, mode),
        }
    }

    /// One with the target's name and this extension. It fails if that file exists.
    pub fn with_extension(target: &Path, mode: u32, extension: &str) -> io::Result<Draft> {
        let name = Path::new(target.file_name().unwrap_or_default()).with_extension(extension);
        Draft::create(tempfile::Builder::new().prefix(&name).rand_bytes(0), target, mode)
    }

    /// Whether [`Self::new`] gives such names, or the Python package does to its folders of drafts.
    pub fn may_have_name(name: &OsStr) -> bool {
        let letters = name.as_bytes().strip_prefix(PREFIX.as_bytes()).unwrap_or_default();
        match letters.len() {
            RANDOM_LETTERS => letters.iter().all(u8::is_ascii_alphanumeric),
            PYTHON_LETTERS => {
                letters.iter().all(|it| matches!(it, b'a'..=b'z' | b'0'..=b'9' | b'_'))
            }
            _ => false,
        }
    }

    fn create(builder: &tempfile::Builder, target: &Path, mode: u32) -> io::Result<Draft> {
        let target = std::path::absolute(target)?;
        let create = |path: &Path| {
            File::options().read(true).write(true).create_new(true).mode(mode).open(path)
        };
        let (file, name) = builder.make_in(folder(&target), create)?.into_parts();
        Ok(Draft { file, name: Some(name), target })
    }

    pub fn file(&mut self) -> &mut File {
        &mut self.file
    }

    /// Replaces the target. A power cut may undo that, or leave the target empty.
    pub fn publish(&mut self) -> io::Result<()> {
        self.finish(|_, draft, target| std::fs::rename(draft, target))
    }

    /// Replaces the target durably.
    pub fn commit(&mut self) -> io::Result<()> {
        self.finish(rename_durably)
    }

    /// Leaves the draft under its own name.
    pub fn keep(mut self) -> io::Result<()> {
        self.finish(|file, _, _| file.sync_all())
    }

    fn finish(
        &mut self,
        how: impl FnOnce(&File, &Path, &Path) -> io::Result<()>,
    ) -> io::Result<()> {
        let name = match &mut self.name {
            Some(name) => name,
            None => {
                // The long wait comes while it has no name.
                self.file.sync_all()?;
                let linked =
                    random_name().make_in(folder(&self.target), |it| link(&self.file, it))?;
                self.name.insert(linked.into_temp_path())
            }
        };
        how(&self.file, name, &self.target)?;
        name.disable_cleanup(true);
        Ok(())
    }
}

fn random_name() -> tempfile::Builder<'static, 'static> {
    tempfile::Builder::new().prefix(PREFIX).rand_bytes(RANDOM_LETTERS).clone()
}

fn descriptor_path(file: &File) -> String {
    format!("/proc/self/fd/{}", file.as_raw_fd())
}

fn link(file: &File, name: &Path) -> io::Result<()> {
    let (from, to) =
        (CString::new(descriptor_path(file))?, CString::new(name.as_os_str().as_bytes())?);
    let (here, flags) = (libc::AT_FDCWD, libc::AT_SYMLINK_FOLLOW);
    // SAFETY: both paths end with a zero, and outlive the call.
    crate::checked(unsafe { libc::linkat(here, from.as_ptr(), here, to.as_ptr(), flags) }).map(drop)
}

/// Replaces a file durably with one that has `content`, and the mode of any new file.
pub fn replace_file(path: &Path, content: &[u8]) -> io::Result<()> {
    let mut draft = Draft::new(path, 0o666)?;
    draft.file().write_all(content)?;
    draft.commit()
}

/// Syncs `file`, which is at `draft`, and moves it to the absolute path `target`. The folder is
/// synced too, or a power cut could undo the rename.
pub fn rename_durably(file: &File, draft: &Path, target: &Path) -> io::Result<()> {
    file.sync_all()?;
    std::fs::rename(draft, target)?;
    sync_folder(folder(target))
}

/// Makes the names in a folder durable, as far as its file system can.
pub fn sync_folder(folder: &Path) -> io::Result<()> {
    match File::open(folder).and_then(|it| it.sync_all()) {
        // Its file system has no sync for folders.
        Err(error) if error.raw_os_error() == Some(libc::EINVAL) => Ok(()),
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => sync_drop_box(folder),
        synced => synced,
    }
}

/// A folder that may not be read cannot be opened either, so its whole file system is synced.
fn sync_drop_box(folder: &Path) -> io::Result<()> {
    match tempfile::tempfile_in(folder) {
        // SAFETY: takes no pointers.
        Ok(file) => crate::checked(unsafe { libc::syncfs(file.as_raw_fd()) }).map(drop),
        // Then this user has made no name in it.
        Err(error) if matches!(error.raw_os_error(), Some(libc::EACCES | libc::EROFS)) => Ok(()),
        Err(error) => Err(error),
    }
}

/// Makes the folder and those above it, so that they outlast a power cut. The umask applies to `mode`.
pub fn create_folder(folder: &Path, mode: u32) -> io::Result<()> {
    let folder = std::path::absolute(folder)?;
    let missing = folder.ancestors().take_while(|it| !it.exists()).count();
    DirBuilder::new().recursive(true).mode(mode).create(&folder)?;
    folder.ancestors().skip(1).take(missing).try_for_each(sync_folder)
}

fn folder(file: &Path) -> &Path {
    file.parent().unwrap_or(file)
}

/// Sends what has been written from `offset` on to the disk, and does not wait for it. That makes
/// nothing durable, and any failure to write shows in the next sync.
pub fn start_writeback(file: &File, offset: u64) {
    // SAFETY: takes no pointers.
    unsafe { libc::sync_file_range(file.as_raw_fd(), offset as _, 0, libc::SYNC_FILE_RANGE_WRITE) };
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn only_a_draft_that_is_kept_stays_beside_the_file() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("file");
        replace_file(&path, b"a longer old content").unwrap();
        replace_file(&path, b"new").unwrap();
        Draft::new(&path, 0o600).unwrap().file().write_all(b"half").unwrap();
        Draft::with_extension(&path, 0o600, "kept").unwrap().keep().unwrap();

        assert_eq!(fs::read(&path).unwrap(), b"new");
        assert!(dir.path().join("file.kept").exists());
        assert_eq!(fs::read_dir(&dir).unwrap().count(), 2);
    }
}
