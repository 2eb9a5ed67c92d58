//! Objects as files. Every call but [`Folder::run`] blocks.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File, Permissions, TryLockError};
use std::io::{self, IoSlice, Write};
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use bytes::Bytes;
use chunkcast_sys::mount_table;
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use tempfile::NamedTempFile;

use super::threads::Threads;
use super::{Presence, Site, Source, medium};
use crate::layout::OWN_FOLDER;

const FSTAB: &str = "/etc/fstab";
const MOUNT_INFO: &str = "/proc/self/mountinfo";
const DRAFT_PREFIX: &str = "draft-";
const MAX_UNSYNCED_FOLDERS: usize = 4096;
/// So that no one sync of a large file takes long enough to look like a hang.
const MAX_UNSYNCED_BYTES: usize = 256 << 20;
const PRIVATE_FOLDER: u32 = 0o700;
/// What `statfs` calls tmpfs and ramfs.
const IN_MEMORY: [u32; 2] = [0x0102_1994, 0x8584_58f6];

pub struct Folder {
    root: PathBuf,
    threads: Threads,
    /// With each, all the folders around it, on its file system. An archiver may have made any of them.
    unsynced: Mutex<BTreeSet<PathBuf>>,
    /// Its file system has neither hard links nor a rename that spares its target.
    always_replaces: AtomicBool,
    /// A mount point, and the identity that it must keep.
    mount: OnceLock<(PathBuf, Option<(u64, u64)>)>,
}

impl Folder {
    pub fn new(root: PathBuf) -> Folder {
        let (threads, always_replaces) = (Threads::of(&root), AtomicBool::new(false));
        Folder {
            root,
            threads,
            unsynced: Mutex::default(),
            always_replaces,
            mount: OnceLock::new(),
        }
    }

    pub async fn run<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(Arc<Folder>) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let folder = self.clone();
        self.threads.clone().run(move || work(folder)).await
    }

    /// `count` is told of the bytes as they come.
    pub fn read(
        &self,
        key: &str,
        range: Range<u64>,
        source: Source,
        count: &dyn Fn(usize),
    ) -> io::Result<(Bytes, u64)> {
        let path = self.root.join(key);
        // Opening a pipe would wait for ever.
        let flags = OFlags::RDONLY | OFlags::CLOEXEC | OFlags::NONBLOCK;
        let file = File::from(rustix::fs::open(&path, flags, Mode::empty())?);
        // A file system in front of tape must be free to wait for it.
        rustix::fs::fcntl_setfl(&file, OFlags::empty())?;
        let length = file.metadata()?.len();
        let wanted = range.end.min(length).saturating_sub(range.start) as usize;
        if source == Source::Any {
            return Ok((medium::read_cached(&file, range.start, wanted, count)?, length));
        }
        // A linked file is no copy: it may be the very file that was put.
        if path.is_symlink() && !path.canonicalize()?.starts_with(self.root.canonicalize()?) {
            return Err(io::Error::other("a symbolic link leads out of the archive's place"));
        }
        self.settle(&file, &path)?;
        let bytes = medium::read_uncached(&file, range.start, wanted)?;
        count(bytes.len());
        Ok((bytes, length))
    }

    pub(super) fn unsynced(&self) -> MutexGuard<'_, BTreeSet<PathBuf>> {
        self.unsynced.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Whoever wrote the file may not have synced it, or its name.
    fn settle(&self, file: &File, path: &Path) -> io::Result<()> {
        medium::sync(file)?;
        let mut unsynced = self.unsynced();
        for folder in path.ancestors().skip(1) {
            if unsynced.contains(folder)
                || !folder.starts_with(&self.root)
                    && folder.metadata()?.dev() != self.root.metadata()?.dev()
            {
                break;
            }
            unsynced.insert(folder.into());
        }
        drop(unsynced);
        while self.unsynced().len() > MAX_UNSYNCED_FOLDERS {
            self.sync_next_folder()?;
        }
        Ok(())
    }

    /// False if none was left.
    pub fn sync_next_folder(&self) -> io::Result<bool> {
        let mut unsynced = self.unsynced();
        let Some(folder) = unsynced.last() else { return Ok(false) };
        match File::open(folder) {
            // Then it is not one that an archiver has made.
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {}
            opened => medium::sync(&opened?)?,
        }
        Ok(unsynced.pop_last().is_some())
    }

    pub fn presence(&self) -> io::Result<Presence> {
        if self.root.join(OWN_FOLDER).try_exists()? {
            return Ok(Presence::Prepared);
        }
        if let Some(point) = missing_mount(&self.root, FSTAB.as_ref()) {
            return Ok(Presence::Unmounted(point));
        }
        if self.root.try_exists()? {
            return Ok(Presence::Unprepared);
        }
        let nearest = self.root.ancestors().find(|it| it.exists()).unwrap_or(Path::new("/"));
        let is_empty = fs::read_dir(nearest).is_ok_and(|mut it| it.next().is_none());
        // As `mktemp` makes them.
        let is_scratch = nearest.metadata()?.mode() & 0o777 == PRIVATE_FOLDER;
        Ok(match is_empty && !is_mounted(nearest)? && !is_scratch {
            true => Presence::Unmounted(nearest.into()),
            false => Presence::Absent,
        })
    }

    /// `own` is the folder of the run's manifests.
    pub fn site(&self, own: &str) -> Site {
        let (root, folder) = (self.resolved_root(), self.resolved_folder_around(own));
        let entries = |path: &Path| fs::read_dir(path).into_iter().flatten().flatten();
        let mount =
            crate::Simulation::call_time().map_or_else(|| mount_around(&folder), |_| "/".into());
        let nearest = folder.ancestors().find(|it| it.exists());
        Site {
            // An archiver makes `own` before any file, so that is looked for last.
            is_borrowed: !folder.starts_with(&root)
                && entries(&folder).next().is_some()
                && !self.root.join(own).exists(),
            missing_mount: missing_mount(&folder, FSTAB.as_ref()),
            is_on_system_disk: nearest.is_some_and(is_on_system_disk),
            identity: identity_of(&folder),
            mount_identity: identity_of(&mount),
            mount,
            folder,
            root,
        }
    }

    pub fn is_linked_in(&self, own: &str, key: &str) -> io::Result<bool> {
        let real = self.root.join(key).canonicalize()?;
        Ok(!real.starts_with(self.resolved_root())
            && !real.starts_with(self.resolved_folder_around(own)))
    }

    fn resolved_folder_around(&self, key: &str) -> PathBuf {
        mount_table::resolve(self.root.join(key).parent().unwrap_or(&self.root))
    }

    pub fn resolved_root(&self) -> PathBuf {
        mount_table::resolve(&self.root)
    }

    /// It follows no link in `other`, whose file system may hang.
    pub fn may_be_hidden_with(&self, other: &Path) -> io::Result<bool> {
        Ok(may_both_be_hidden(&self.root, other)?
            || may_both_be_hidden(&self.resolved_root(), other)?)
    }

    pub fn stay_on(&self, site: &Site) {
        self.mount.get_or_init(|| (site.mount.clone(), site.mount_identity));
    }

    fn check_mount(&self) -> io::Result<()> {
        match self.mount.get().filter(|(point, identity)| identity_of(point) != *identity) {
            Some((point, _)) => {
                Err(io::Error::other(format!("{} is no longer mounted", point.display())))
            }
            None => Ok(()),
        }
    }

    pub fn prepare(&self) -> io::Result<()> {
        self.check_mount()?;
        fs::create_dir_all(self.root.parent().unwrap_or(&self.root))?;
        DirBuilder::new().recursive(true).mode(PRIVATE_FOLDER).create(self.root.join(OWN_FOLDER))
    }

    /// What is new is as open as the mark. That is missing if the file system has gone meanwhile.
    fn mode(&self) -> io::Result<u32> {
        self.check_mount()?;
        let mark = self.root.join(OWN_FOLDER);
        let lost = |error| io::Error::other(format!("{}: {error}", mark.display()));
        Ok(mark.metadata().map_err(lost)?.mode() & 0o777 | PRIVATE_FOLDER)
    }

    /// Looking first takes no lock on the folder around it.
    fn make_folder(&self, path: &Path) -> io::Result<()> {
        if path.is_dir() {
            return Ok(());
        }
        DirBuilder::new().recursive(true).mode(self.mode()?).create(path)
    }

    /// It is locked for as long as it is in use, if the file system has locks.
    fn new_draft(&self, drafts: &str) -> io::Result<NamedTempFile> {
        let (drafts, mode) = (self.root.join(drafts), self.mode()? & 0o666);
        self.make_folder(&drafts)?;
        let mut builder = tempfile::Builder::new();
        builder.prefix(DRAFT_PREFIX).rand_bytes(16).permissions(Permissions::from_mode(mode));
        loop {
            let draft = builder.tempfile_in(&drafts)?;
            // Another archiver may take it for a dead one's before it is locked.
            if !is_locked(draft.as_file()) && draft.path().try_exists()? {
                return Ok(draft);
            }
        }
    }

    pub fn create(self: Arc<Self>, drafts: &str) -> io::Result<DraftFile> {
        Ok(DraftFile { file: Some(self.new_draft(drafts)?), folder: self, unsynced_bytes: 0 })
    }

    /// Whether a file can be given its name without replacing another.
    pub fn probe(&self, drafts: &str) -> io::Result<bool> {
        let draft = self.new_draft(drafts)?;
        let target = draft.path().with_extension("probe");
        match draft.persist_noclobber(&target).map_err(|it| it.error) {
            Ok(_locked) => fs::remove_file(target)?,
            Err(error) => match Errno::from_io_error(&error) {
                Some(Errno::PERM | Errno::NOSYS | Errno::OPNOTSUPP) => {
                    self.always_replaces.store(true, Relaxed)
                }
                _ => return Err(error),
            },
        }
        Ok(!self.always_replaces.load(Relaxed))
    }

    pub fn remove(&self, key: &str) -> io::Result<()> {
        fs::remove_file(self.root.join(key))
    }

    pub fn remove_drafts(&self, drafts: &str) -> io::Result<()> {
        for entry in fs::read_dir(self.root.join(drafts))?.flatten() {
            if entry.file_name().to_string_lossy().starts_with(DRAFT_PREFIX)
                && let Ok(file) = File::options().read(true).write(true).open(entry.path())
                && !is_locked(&file)
            {
                let _ = fs::remove_file(entry.path());
            }
        }
        Ok(())
    }
}

/// Beneath a bare mount point there are no folders but those that were made on the way to a place.
fn may_both_be_hidden(root: &Path, other: &Path) -> io::Result<bool> {
    let existing = || root.ancestors().filter(|it| it.exists());
    let around_both = existing().find(|it| other.starts_with(it));
    let Some((nearest, around_both)) = existing().next().zip(around_both) else {
        return Ok(false);
    };
    let leads_elsewhere = |entry: fs::DirEntry| {
        let path = entry.path();
        entry.file_type().is_ok_and(|it| it.is_dir())
            && !root.starts_with(&path)
            && !other.starts_with(&path)
    };
    let is_bare = fs::read_dir(around_both).is_ok_and(|it| !it.flatten().any(leads_elsewhere))
        && !is_mounted(around_both)?;
    Ok(root.starts_with(other)
        || is_bare && nearest.metadata()?.dev() == around_both.metadata()?.dev())
}

fn identity_of(folder: &Path) -> Option<(u64, u64)> {
    folder.metadata().ok().map(|it| (it.dev(), it.ino()))
}

fn is_on_system_disk(folder: &Path) -> bool {
    let device = |path: &Path| path.metadata().ok().map(|it| it.dev());
    device(folder) == device("/".as_ref())
        || file_system_of(folder).is_some_and(|it| Some(it) == file_system_of("/".as_ref()))
        || rustix::fs::statfs(folder).is_ok_and(|it| IN_MEMORY.contains(&(it.f_type as u32)))
}

/// The kernel's number for the file system, which unlike `st_dev` is one for all subvolumes of btrfs.
fn file_system_of(folder: &Path) -> Option<PathBuf> {
    let around = mount_table::rows(MOUNT_INFO.as_ref()).into_iter().filter_map(|row| {
        let [_, _, device, _, point, ..] = &row[..] else { return None };
        folder.starts_with(point).then(|| (point.clone(), device.clone()))
    });
    around.max_by_key(|(point, _)| point.components().count()).map(|(_, device)| device)
}

fn is_mounted(folder: &Path) -> io::Result<bool> {
    let [inner, outer] = [folder.into(), folder.join("..")].map(|it| mount_table::resolve(&it));
    let is_subvolume = file_system_of(&inner).is_some() && mount_around(&inner) != inner;
    Ok(inner.metadata()?.dev() != outer.metadata()?.dev() && !is_subvolume)
}

/// A mount point around `path` that `fstab` lists, and on which nothing is mounted.
pub fn missing_mount(path: &Path, fstab: &Path) -> Option<PathBuf> {
    let path = mount_table::resolve(path);
    innermost_point(&path, fstab).filter(|listed| !mount_around(&path).starts_with(listed))
}

fn mount_around(path: &Path) -> PathBuf {
    innermost_point(path, "/proc/self/mounts".as_ref()).unwrap_or_else(|| "/".into())
}

fn innermost_point(path: &Path, table: &Path) -> Option<PathBuf> {
    let points = mount_table::rows(table).into_iter().filter_map(|row| row.into_iter().nth(1));
    points.filter(|it| path.starts_with(it)).max()
}

/// Takes the lock, unless another has it.
fn is_locked(file: &File) -> bool {
    matches!(file.try_lock(), Err(TryLockError::WouldBlock))
}

/// It is removed if it is dropped.
pub struct DraftFile {
    folder: Arc<Folder>,
    /// Taken when it ends.
    file: Option<NamedTempFile>,
    unsynced_bytes: usize,
}

impl DraftFile {
    pub fn folder(&self) -> Arc<Folder> {
        self.folder.clone()
    }

    pub fn append(mut self, pieces: &[Bytes]) -> io::Result<DraftFile> {
        let file = self.file.as_mut().expect("it has not ended").as_file_mut();
        let filled = pieces.iter().filter(|it| !it.is_empty());
        let mut slices = Vec::from_iter(filled.map(|it| IoSlice::new(it)));
        let mut rest = &mut slices[..];
        while !rest.is_empty() {
            match file.write_vectored(rest) {
                Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                written => IoSlice::advance_slices(&mut rest, written?),
            }
        }
        self.unsynced_bytes += pieces.iter().map(Bytes::len).sum::<usize>();
        if self.unsynced_bytes >= MAX_UNSYNCED_BYTES {
            file.sync_data()?;
            self.unsynced_bytes = 0;
        }
        Ok(self)
    }

    pub fn commit(mut self, key: &str, replace: bool) -> io::Result<()> {
        let (path, file) =
            (self.folder.root.join(key), self.file.take().expect("it has not ended"));
        file.as_file().sync_all()?;
        self.folder.make_folder(path.parent().unwrap_or(&path))?;
        if replace || self.folder.always_replaces.load(Relaxed) {
            file.persist(path)?
        } else {
            file.persist_noclobber(path)?
        };
        Ok(())
    }
}

/// Removing the file may hang, so that too is left to the folder's own threads.
impl Drop for DraftFile {
    fn drop(&mut self) {
        if let Some((file, runtime)) =
            self.file.take().zip(tokio::runtime::Handle::try_current().ok())
        {
            runtime.spawn(self.folder.threads.clone().run(move || file.close()));
        }
    }
}
