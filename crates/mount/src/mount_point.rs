//! The folder that is mounted on. While nothing serves it, paths in it must give errors: Zarr takes
//! `ENOENT` for a chunk of fill values, and a mirror for leave to delete.
//!
//! So the bare folder has no permissions. That does not keep root out, so a mount that Zarr has read stays
//! when its process ends, and gives `ENOTCONN` until the next one takes its place.

use std::fs::{self, Permissions};
use std::io::{self, ErrorKind};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::fs::{CWD, Mode, OFlags};
use rustix::mount::{MoveMountFlags, OpenTreeFlags, UnmountFlags, move_mount, open_tree};

pub const FILE_SYSTEM: &str = "chunkcast";
const CLOSED: u32 = 0;

pub struct MountPoint {
    path: PathBuf,
    pub(crate) has_dead_mount: bool,
}

fn set_mode(folder: &OwnedFd, mode: u32) -> io::Result<()> {
    let path = format!("/proc/self/fd/{}", folder.as_raw_fd());
    fs::set_permissions(path, Permissions::from_mode(mode))
}

fn open(path: &Path) -> io::Result<OwnedFd> {
    Ok(rustix::fs::open(path, OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?)
}

fn is_closed(path: &Path) -> bool {
    fs::metadata(path).is_ok_and(|it| it.permissions().mode() & 0o777 == CLOSED)
}

/// Whether the uppermost mount on this folder is of this program.
fn is_ours(folder: &Path) -> io::Result<bool> {
    let folder = open(folder)?;
    let about = fs::read_to_string(format!("/proc/self/fdinfo/{}", folder.as_raw_fd()))?;
    let number = about.lines().find_map(|it| it.strip_prefix("mnt_id:")).map(str::trim);
    let mounts = fs::read("/proc/self/mountinfo")?;
    let is_it = |line: &str| {
        line.split(' ').next() == number && line.contains(&format!(" - fuse.{FILE_SYSTEM} "))
    };
    Ok(String::from_utf8_lossy(&mounts).lines().any(is_it))
}

impl MountPoint {
    /// A mount hides what its folder has, so that must be empty, or have a mount whose process is gone.
    pub fn new(path: &Path) -> io::Result<MountPoint> {
        let closed = is_closed(path).then(|| open(path)).transpose()?;
        // No path in it can be looked up meanwhile.
        closed.iter().for_each(|it| _ = set_mode(it, 0o400));
        let first = fs::read_dir(path).and_then(|mut entries| entries.next().transpose());
        closed.iter().for_each(|it| _ = set_mode(it, CLOSED));
        let has_dead_mount = match first {
            Ok(None) => false,
            Ok(Some(_)) => return Err(io::Error::other("it is not empty")),
            Err(error) if error.kind() == ErrorKind::NotConnected && is_ours(path)? => true,
            Err(error) => return Err(error),
        };
        Ok(MountPoint { path: std::path::absolute(path)?, has_dead_mount })
    }

    /// `mount` mounts on the folder that it is given.
    pub fn mount<T>(&self, mount: impl Fn(&Path) -> io::Result<T>) -> io::Result<T> {
        if self.has_dead_mount {
            if let Some(mounted) = self.mount_beneath(&mount)? {
                return Ok(mounted);
            }
            self.unmount()?;
        }
        let bare = open(&self.path)?;
        let was_closed = is_closed(&self.path);
        // `fusermount3` demands this of all but root, for some milliseconds.
        if was_closed && !rustix::process::geteuid().is_root() {
            set_mode(&bare, 0o700)?;
        }
        let mounted = mount(&self.path);
        if (mounted.is_ok() || was_closed)
            && let Err(error) = set_mode(&bare, CLOSED)
        {
            tracing::warn!(
                "{} will look empty while nothing is mounted: {error}",
                self.path.display()
            );
        }
        mounted
    }

    /// Replaces the dead mount in one step. `None` unless this is root, on Linux 6.5 or later.
    fn mount_beneath<T>(&self, mount: impl Fn(&Path) -> io::Result<T>) -> io::Result<Option<T>> {
        if !rustix::process::geteuid().is_root() {
            return Ok(None);
        }
        let private = Permissions::from_mode(0o700);
        let aside = tempfile::Builder::new().permissions(private).tempdir()?.keep();
        let moved = mount(&aside).and_then(|mounted| {
            let copy = OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC;
            let beneath = MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH
                | MoveMountFlags::MOVE_MOUNT_T_SYMLINKS
                | MoveMountFlags::MOVE_MOUNT_BENEATH;
            let moved = open_tree(CWD, &aside, copy)
                .and_then(|tree| move_mount(tree, "", CWD, &self.path, beneath));
            // Dropping `mounted` unmounts it.
            moved.is_ok().then(|| unmount(&aside).map(|()| mounted)).transpose()
        });
        fs::remove_dir(aside)?;
        moved?.map(|mounted| self.unmount().map(|()| mounted)).transpose()
    }

    pub fn unmount(&self) -> io::Result<()> {
        unmount(&self.path)
    }
}

/// At once, even if it is in use.
fn unmount(folder: &Path) -> io::Result<()> {
    match rustix::mount::unmount(folder, UnmountFlags::DETACH) {
        Err(rustix::io::Errno::PERM) => {
            let done = Command::new("fusermount3").args(["-uz", "--"]).arg(folder).output()?;
            let why = String::from_utf8_lossy(&done.stderr);
            done.status.success().then_some(()).ok_or_else(|| io::Error::other(why.trim()))
        }
        unmounted => Ok(unmounted?),
    }
}
