//! The folder into which a run is copied, where each ID must get a file of its own.
//!
//! Two names can lead to one file: through a link, or on a disk that ignores case. So a name is used
//! only if its folder lists it as it is spelt, and nothing is replaced through a link.

use std::collections::{BTreeSet, HashSet};
use std::ffi::{OsStr, OsString};
use std::fs;
use std::hash::{BuildHasher, RandomState};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result};
use quick_cache::sync::Cache;
use rustix::io::Errno;

use crate::folders::lock;

/// Far more than there are jobs, so that two seldom want the same one.
const NAME_LOCKS: usize = 4096;
/// IDs come in order, so only a few folders are in use at a time.
const MAX_LISTINGS_KEPT: usize = 1024;

/// Why an ID cannot have its file.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Clash {
    #[error("needs one name to be both a file and a folder")]
    FileAndFolder,
    #[error("has a name that this disk takes for another, such as one that differs in case")]
    Spelling,
    #[error("would be written through a link, into the place of another file")]
    Link,
    #[error("has a name that this disk does not allow")]
    Refused,
}

pub struct OutputFolder {
    root: PathBuf,
    /// The nearest folder above it that was there before.
    top: PathBuf,
    /// Those from `top` down that are in use.
    folders: Mutex<BTreeSet<PathBuf>>,
    listings: Cache<PathBuf, Arc<HashSet<OsString>>>,
    /// Names that a disk may take for each other share one, so the second finds the first's file.
    name_locks: Vec<Mutex<()>>,
    hasher: RandomState,
}

impl OutputFolder {
    /// Nothing is created until a file is saved.
    pub fn new(folder: &Path) -> io::Result<OutputFolder> {
        let root = std::path::absolute(folder)?;
        Ok(OutputFolder {
            top: root.ancestors().skip(1).find(|it| it.exists()).unwrap_or(&root).to_owned(),
            root,
            folders: Mutex::default(),
            listings: Cache::new(MAX_LISTINGS_KEPT),
            name_locks: (0..NAME_LOCKS).map(|_| Mutex::default()).collect(),
            hasher: RandomState::new(),
        })
    }

    pub fn path_of(&self, name: &Path) -> PathBuf {
        self.root.join(name)
    }

    /// Save these names after all others, when the files to which they may lead are final.
    pub fn passes_a_link(&self, name: &Path) -> bool {
        steps_to(name).any(|step| self.path_of(step).is_symlink())
    }

    /// Runs `write` for the name's path, unless the file there `is_saved` already. Returns whether it
    /// did. The error is a [`Clash`] if only this name is at fault.
    pub fn save(
        &self,
        name: &Path,
        is_saved: impl FnOnce(&Path) -> io::Result<bool>,
        write: impl FnOnce(&Path) -> Result<()>,
    ) -> Result<bool> {
        let path = self.path_of(name);
        let is_linked = self.passes_a_link(name);
        // A folder is used only as it is spelt, so only a link leads to one file from two of them.
        let folder = name.parent().filter(|_| !is_linked);
        let _turn = lock(self.lock_for(folder, name.file_name().unwrap_or_default()));
        if is_linked && path.symlink_metadata().is_ok() {
            return if is_saved(&path)? { Ok(false) } else { Err(Clash::Link.into()) };
        }
        if is_linked && self.leads_inside(&path)? {
            return Err(Clash::Link.into());
        }
        self.make_folders(name.parent().unwrap_or(Path::new("")))?;
        if path.is_dir() {
            return Err(Clash::FileAndFolder.into());
        }
        if path.exists() && !self.is_listed(&path)? {
            return Err(Clash::Spelling.into());
        }
        if is_saved(&path)? {
            return Ok(false);
        }
        match write(&path) {
            // Another job has made the folder meanwhile.
            Err(_) if path.is_dir() => Err(Clash::FileAndFolder.into()),
            Err(error) if refuses_name(&error, path.parent().unwrap_or(&self.root)) => {
                Err(Clash::Refused.into())
            }
            written => written.map(|()| true),
        }
    }

    /// The run may be retired next, and a power cut can undo a folder until the one above it is synced.
    pub fn sync(&self) -> Result<()> {
        for folder in lock(&self.folders).iter() {
            chunkcast_sys::sync_folder(folder)
                .with_context(|| format!("cannot sync {}", folder.display()))?;
        }
        Ok(())
    }

    /// Whether a new file at `path` would lie in this folder, where every name is some ID's own.
    fn leads_inside(&self, path: &Path) -> io::Result<bool> {
        let nearest = path.ancestors().find(|it| it.exists()).unwrap_or(&self.root);
        Ok(nearest.canonicalize()?.starts_with(self.root.canonicalize()?))
    }

    fn make_folders(&self, name: &Path) -> Result<()> {
        let mut folders = lock(&self.folders);
        if folders.is_empty() {
            fs::create_dir_all(&self.root).map_err(|error| match error.kind() {
                ErrorKind::AlreadyExists | ErrorKind::NotADirectory => Clash::FileAndFolder.into(),
                _ => anyhow::Error::new(error),
            })?;
            let above = self.root.ancestors().take_while(|it| it.starts_with(&self.top));
            folders.extend(above.map(Path::to_owned));
        }
        for folder in steps_to(name).map(|step| self.path_of(step)) {
            if folders.contains(&folder) {
                continue;
            }
            match fs::create_dir(&folder) {
                Err(error) if error.kind() != ErrorKind::AlreadyExists => {
                    let error = error.into();
                    let is_refused = refuses_name(&error, folder.parent().unwrap_or(&self.root));
                    return Err(if is_refused { Clash::Refused.into() } else { error });
                }
                Err(_) if !folder.is_dir() => return Err(Clash::FileAndFolder.into()),
                Err(_) if !self.is_listed(&folder)? => return Err(Clash::Spelling.into()),
                _ => folders.insert(folder),
            };
        }
        Ok(())
    }

    /// Whether the folder of `path` lists its name, spelt just so.
    fn is_listed(&self, path: &Path) -> io::Result<bool> {
        let (folder, name) = (path.parent().unwrap_or(path), path.file_name().unwrap_or_default());
        if self.listings.get(folder).is_some_and(|names| names.contains(name)) {
            return Ok(true);
        }
        let names = fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name()));
        let names = Arc::new(names.collect::<io::Result<HashSet<_>>>()?);
        self.listings.insert(folder.to_owned(), names.clone());
        Ok(names.contains(name))
    }

    fn lock_for(&self, folder: Option<&Path>, file_name: &OsStr) -> &Mutex<()> {
        let mut key = file_name.to_string_lossy().to_uppercase().to_lowercase();
        // Disks differ in which accented letters and closing dots they take for the same.
        let is_ascii = key.is_ascii();
        key.retain(|it| it.is_ascii_digit() || (is_ascii && it.is_ascii_alphabetic()));
        &self.name_locks[self.hasher.hash_one((folder, key)) as usize % NAME_LOCKS]
    }
}

/// As exFAT, FAT and SMB shares do a colon, each with an error of its own.
fn refuses_name(error: &anyhow::Error, folder: &Path) -> bool {
    match error.downcast_ref().and_then(Errno::from_io_error) {
        Some(Errno::INVAL | Errno::ILSEQ | Errno::NAMETOOLONG) => true,
        Some(Errno::NOENT) => folder.is_dir(),
        _ => false,
    }
}

/// `a`, `a/b` and `a/b/c` for the last of them.
fn steps_to(name: &Path) -> impl Iterator<Item = &Path> {
    let steps = Vec::from_iter(name.ancestors().filter(|it| !it.as_os_str().is_empty()));
    steps.into_iter().rev()
}
