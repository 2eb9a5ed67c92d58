//! A folder that is held by its descriptor.
//!
//! A path may come to lead elsewhere, as when a disk is mounted over it. Whoever then went on by path
//! would write over files that it has never seen. So every name is looked up in the open folder.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use rustix::fs::{AtFlags, Dir, FileType, Mode, OFlags};
use rustix::io::{Errno, retry_on_intr};

const PRIVATE_FILE: u32 = 0o600;
pub(crate) const PRIVATE_FOLDER: u32 = 0o700;

pub struct OpenFolder {
    /// Where it was when it was opened.
    path: PathBuf,
    handle: fs::File,
}

impl OpenFolder {
    pub fn open(path: &Path) -> io::Result<OpenFolder> {
        let path = std::path::absolute(path)?;
        Ok(OpenFolder { handle: fs::File::open(&path)?, path })
    }

    /// Fails if the path no longer leads here, so that the next start would not find this folder.
    pub fn check_in_place(&self) -> io::Result<()> {
        let own = self.handle.metadata()?;
        match fs::metadata(&self.path) {
            Ok(found) if (found.dev(), found.ino()) == (own.dev(), own.ino()) => Ok(()),
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => Err(io::Error::other(format!(
                "{} was moved, or something was mounted over it, while it was in use",
                self.path.display()
            ))),
        }
    }

    /// Shuts other accounts out of a folder that lets them in, as older releases made them, and out
    /// of all that is in it.
    pub fn make_private(&self) -> io::Result<()> {
        if self.handle.metadata()?.mode() & 0o077 == 0 {
            return Ok(());
        }
        // This comes first, since it is enough by itself.
        rustix::fs::fchmod(&self.handle, Mode::from_raw_mode(PRIVATE_FOLDER))?;
        let mode = Mode::from_raw_mode(PRIVATE_FILE);
        let is_shared = |name: &OsString| {
            let stat = rustix::fs::statat(&self.handle, name, AtFlags::empty())?;
            io::Result::Ok(stat.st_mode & 0o077 != 0)
        };
        self.entries()?.into_iter().try_for_each(|(name, kind)| match kind {
            FileType::Directory => self.subfolder(name)?.make_private(),
            // A change of mode would tell a voter that its folder has been tampered with.
            FileType::RegularFile if is_shared(&name)? => {
                Ok(rustix::fs::chmodat(&self.handle, name, mode, AtFlags::empty())?)
            }
            _ => Ok(()),
        })
    }

    pub(crate) fn path(&self) -> &Path {
        &self.path
    }

    pub(crate) fn handle(&self) -> &fs::File {
        &self.handle
    }

    pub(crate) fn open_file(&self, name: impl AsRef<Path>, flags: OFlags) -> io::Result<fs::File> {
        let (flags, mode) = (flags | OFlags::CLOEXEC, Mode::from_raw_mode(PRIVATE_FILE));
        Ok(retry_on_intr(|| rustix::fs::openat(&self.handle, name.as_ref(), flags, mode))?.into())
    }

    pub(crate) fn subfolder(&self, name: impl AsRef<Path>) -> io::Result<OpenFolder> {
        let handle = self.open_file(&name, OFlags::RDONLY | OFlags::DIRECTORY)?;
        Ok(OpenFolder { path: self.path.join(name), handle })
    }

    /// Its name is not durable yet.
    pub(crate) fn create_subfolder(&self, name: &str) -> io::Result<OpenFolder> {
        rustix::fs::mkdirat(&self.handle, name, Mode::from_raw_mode(PRIVATE_FOLDER))?;
        self.subfolder(name)
    }

    pub(crate) fn has(&self, name: &str) -> io::Result<bool> {
        Ok(self.type_of(name.as_ref())?.is_some())
    }

    /// Links are not followed.
    fn type_of(&self, name: &Path) -> io::Result<Option<FileType>> {
        match rustix::fs::statat(&self.handle, name, AtFlags::SYMLINK_NOFOLLOW) {
            Ok(stat) => Ok(Some(FileType::from_raw_mode(stat.st_mode))),
            Err(Errno::NOENT) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    pub(crate) fn entries(&self) -> io::Result<Vec<(OsString, FileType)>> {
        let mut entries = Vec::new();
        for entry in Dir::read_from(&self.handle)? {
            let entry = entry?;
            let name = OsString::from_vec(entry.file_name().to_bytes().into());
            let kind = match entry.file_type() {
                _ if name == "." || name == ".." => None,
                FileType::Unknown => self.type_of(name.as_ref())?,
                kind => Some(kind),
            };
            entries.extend(kind.map(|kind| (name, kind)));
        }
        Ok(entries)
    }

    pub fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        Ok(rustix::fs::renameat(&self.handle, from, &self.handle, to)?)
    }

    pub(crate) fn remove_file(&self, name: impl AsRef<Path>) -> io::Result<()> {
        Ok(rustix::fs::unlinkat(&self.handle, name.as_ref(), AtFlags::empty())?)
    }

    /// Removes a file, or a folder with all that is in it. It is no error if there is none.
    pub fn remove_all(&self, name: impl AsRef<Path>) -> io::Result<()> {
        let name = name.as_ref();
        match self.type_of(name)? {
            None => Ok(()),
            Some(FileType::Directory) => {
                let inner = self.subfolder(name)?;
                inner.entries()?.into_iter().try_for_each(|(name, _)| inner.remove_all(name))?;
                Ok(rustix::fs::unlinkat(&self.handle, name, AtFlags::REMOVEDIR)?)
            }
            Some(_) => self.remove_file(name),
        }
    }

    pub(crate) fn sync(&self) -> io::Result<()> {
        self.handle.sync_all()
    }

    pub(crate) fn free_bytes(&self) -> io::Result<u64> {
        let stats = rustix::fs::fstatvfs(&self.handle)?;
        // A file system with no fixed number of inodes reports none at all.
        let lacks_inodes = stats.f_files > 0 && stats.f_favail == 0;
        Ok(if lacks_inodes { 0 } else { stats.f_bavail.saturating_mul(stats.f_frsize) })
    }
}
