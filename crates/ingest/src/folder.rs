//! The folder of a spool that one receiver has to itself.
//!
//! Receivers may share a spool's root. Each locks a numbered folder in it, and labels that with its
//! run. When it starts and every few seconds, it takes over the files of its own run from every folder
//! that is not locked.

use std::fs::{self, File, OpenOptions, Permissions, TryLockError};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use chunkcast_client::Run;
use chunkcast_sys::create_folder;
use chunkcast_wire::MAX_ID_BYTES;

use crate::names::parent;

pub const MESSAGE: &str = "message";
/// A message has this extension until all of it is written.
pub const DRAFT: &str = "draft";
pub const NOTE: &str = "series";
const LABEL_FILE: &str = "run";
/// Frames need a key in the cluster, so here they are for the receiver's user alone.
const FOLDER_MODE: u32 = 0o700;
const FILE_MODE: u32 = 0o600;

pub struct Folder {
    pub path: PathBuf,
    /// It holds the lock.
    pub handle: File,
    device_and_inode: (u64, u64),
}

/// What earlier receivers have left.
#[derive(Default)]
pub struct Left {
    /// Files of this run, oldest first: names in its folder, or whole paths if they cannot be moved.
    pub own: Vec<PathBuf>,
    /// The paths of other runs' files.
    pub foreign: Vec<PathBuf>,
}

impl Folder {
    pub fn claim(root: &Path, run: &Run) -> io::Result<(Folder, Left)> {
        create_folder(root, FOLDER_MODE)?;
        let (_turn, mut free) = Folder::lock_free(root, run)?;
        free.sort_by_key(|(left, it)| (std::cmp::Reverse(left.own.len()), it.path.clone()));
        // The lock would keep another run's files from their receiver.
        let (mut all, folder) = match free.iter().position(|(left, _)| left.foreign.is_empty()) {
            Some(position) => free.remove(position),
            None => (Left::default(), Folder::create(root)?),
        };
        // An older version may have made the folder.
        if let Err(error) = folder.handle.set_permissions(Permissions::from_mode(FOLDER_MODE)) {
            tracing::warn!("cannot keep other users out of {}: {error}", folder.path.display());
        }
        folder.set_label(run)?;
        for (left, other) in free {
            all.foreign.extend(left.foreign);
            all.own.extend(left.own.into_iter().map(|name| folder.take(&other, name)));
        }
        all.own.sort_by(|one, other| one.as_os_str().cmp(other.as_os_str()));
        all.own.dedup();
        Ok((folder, all))
    }

    /// Takes over from the receivers that have ended since [`Folder::claim`], but for the files that
    /// it `has` already.
    pub fn sweep(&self, root: &Path, run: &Run, has: impl Fn(&Path) -> bool) -> io::Result<Left> {
        let (_turn, free) = Folder::lock_free(root, run)?;
        let mut all = Left::default();
        for (left, other) in free {
            all.foreign.extend(left.foreign);
            let new = left.own.into_iter().filter(|name| !has(&other.path.join(name)));
            all.own.extend(new.map(|name| self.take(&other, name)));
        }
        all.own.sort_by(|one, other| one.as_os_str().cmp(other.as_os_str()));
        all.own.dedup();
        Ok(all)
    }

    /// The first file must outlast the folders' locks. Two receivers that look at once would each take
    /// the other's look at a folder for a live receiver.
    fn lock_free(root: &Path, run: &Run) -> io::Result<(File, Vec<(Left, Folder)>)> {
        let turn = File::open(root)?;
        turn.lock()?;
        let mut free = Vec::new();
        for entry in fs::read_dir(root)? {
            let path = entry?.path();
            if path.is_dir()
                && let Some(folder) = Folder::lock(path)?
            {
                free.push((folder.sort_files(run)?, folder));
            }
        }
        Ok((turn, free))
    }

    /// False if a mount has covered it, or it was moved or removed.
    pub fn is_at_its_path(&self) -> bool {
        fs::metadata(&self.path).is_ok_and(|it| (it.dev(), it.ino()) == self.device_and_inode)
    }

    /// Gives `work` a path that leads to this very folder, and repeats it if a mount came meanwhile.
    pub fn within<T>(&self, work: impl Fn(&Path) -> io::Result<T>) -> io::Result<T> {
        let outcome = self.is_at_its_path().then(|| work(&self.path));
        outcome.filter(|_| self.is_at_its_path()).unwrap_or_else(|| {
            work(format!("/proc/thread-self/fd/{}", self.handle.as_raw_fd()).as_ref())
        })
    }

    /// Moves its messages and notes to a folder on another file system. One that fails holds up no other.
    pub fn move_files_to(&self, other: &Folder) -> io::Result<()> {
        let names = self.within(|it| names_in(it, &[MESSAGE, NOTE]))?;
        let outcomes = Vec::from_iter(names.iter().map(|name| self.move_file_to(other, name)));
        outcomes.into_iter().collect()
    }

    fn move_file_to(&self, other: &Folder, name: &Path) -> io::Result<()> {
        let content = match self.within(|it| fs::read(it.join(name))) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            content => content?,
        };
        other.within(|it| write_whole(&it.join(name), &[&content]))?.sync_data()?;
        other.handle.sync_all()?;
        match self.within(|it| fs::remove_file(it.join(name))) {
            // The cluster has acknowledged it meanwhile.
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                other.within(|it| remove_file(&it.join(name)))
            }
            removed => removed,
        }
    }

    fn create(root: &Path) -> io::Result<Folder> {
        let mut paths = (0_u64..).map(|number| root.join(number.to_string()));
        let path = paths.find(|it| !it.exists()).expect("the numbers do not end");
        create_folder(&path, FOLDER_MODE)?;
        Folder::lock(path)?.ok_or_else(|| io::ErrorKind::WouldBlock.into())
    }

    fn lock(path: PathBuf) -> io::Result<Option<Folder>> {
        let handle = File::open(&path)?;
        let device_and_inode = handle.metadata().map(|it| (it.dev(), it.ino()))?;
        match handle.try_lock() {
            Ok(()) => Ok(Some(Folder { path, handle, device_and_inode })),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(error),
        }
    }

    /// Without a label, each file says whose it is. One that cannot is taken, so that it is reported.
    fn sort_files(&self, run: &Run) -> io::Result<Left> {
        let (label, run) = (first_line(&self.path.join(LABEL_FILE)), run.to_string());
        let is_own = |name: &PathBuf| match &label {
            Some(label) => *label == run,
            None => first_line(&self.path.join(name)).is_none_or(|line| {
                run == parent(if has_extension(name, NOTE) { &line } else { parent(&line) })
            }),
        };
        let names = names_in(&self.path, &[MESSAGE, DRAFT, NOTE])?;
        let (own, foreign): (Vec<_>, Vec<_>) = names.into_iter().partition(is_own);
        Ok(Left { own, foreign: foreign.iter().map(|name| self.path.join(name)).collect() })
    }

    fn set_label(&self, run: &Run) -> io::Result<()> {
        let path = self.path.join(LABEL_FILE);
        match first_line(&path) {
            Some(label) if label == run.to_string() => return Ok(()),
            Some(_) => remove_file(&path).and_then(|()| self.handle.sync_all())?,
            None => {}
        }
        // A label only saves time, and a spool whose disk has no room for one must still be sent.
        drop(
            open_for_writing(&path).and_then(|mut it| it.write_all(format!("{run}\n").as_bytes())),
        );
        Ok(())
    }

    /// A file that cannot be moved holds up no other.
    fn take(&self, other: &Folder, name: PathBuf) -> PathBuf {
        let path = other.path.join(&name);
        let Err(error) = fs::rename(&path, self.path.join(&name)) else { return name };
        tracing::error!("cannot move {}, so it is read where it is: {error}", path.display());
        path
    }
}

/// Does something to another run's file while no receiver has its folder, or can take it. It fails
/// with `WouldBlock` if one has.
pub fn while_unclaimed<T>(file: &Path, work: impl Fn(&Path) -> io::Result<T>) -> io::Result<T> {
    let above = |levels| File::open(file.ancestors().nth(levels).ok_or(io::ErrorKind::NotFound)?);
    // The turn is dropped last, or a receiver that starts would take the folder for a live one's.
    let turn = above(2)?;
    turn.lock_shared()?;
    let folder = above(1)?;
    folder.try_lock_shared()?;
    work(file)
}

/// A message's ID, a note's series or a label's run, if all of it can be read.
pub fn first_line(path: &Path) -> Option<String> {
    let mut line = String::new();
    let start = File::open(path).ok()?.take(MAX_ID_BYTES as u64 + 1);
    BufReader::new(start).read_line(&mut line).ok()?;
    line.strip_suffix('\n').filter(|it| !it.contains('\0')).map(String::from)
}

pub fn has_extension(path: &Path, extension: &str) -> bool {
    path.extension().is_some_and(|it| it == extension)
}

/// The file gets its name only when it is whole. It is not synced.
pub fn write_whole(path: &Path, parts: &[&[u8]]) -> io::Result<File> {
    let draft = path.with_extension(DRAFT);
    let mut file = open_for_writing(&draft)?;
    let written = parts.iter().try_for_each(|part| file.write_all(part));
    // If half a file cannot be removed either, its checksum gives it away at the next start.
    written
        .and_then(|()| fs::rename(&draft, path))
        .inspect_err(|_| drop(fs::remove_file(&draft)))?;
    Ok(file)
}

/// What the file holds stays until it is written over.
pub fn open_for_writing(path: &Path) -> io::Result<File> {
    OpenOptions::new().write(true).create(true).truncate(false).mode(FILE_MODE).open(path)
}

/// A person may have removed it already.
pub fn remove_file(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        outcome => outcome,
    }
}

fn names_in(folder: &Path, extensions: &[&str]) -> io::Result<Vec<PathBuf>> {
    let names = fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name().into()));
    let mut names = names.collect::<io::Result<Vec<PathBuf>>>()?;
    names.retain(|name| extensions.iter().any(|it| has_extension(name, it)));
    Ok(names)
}
