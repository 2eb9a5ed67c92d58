//! Whether a file is still being written, although it does not change just now.

use std::os::fd::{AsRawFd, RawFd};
use std::time::{Duration, Instant};
use std::{io, mem, thread};

use crate::checked;
use crate::mappings::is_mapped_for_writing;

/// How long a writer may take to close its file. Where that cannot be seen, it is how long the file
/// must have been seen unchanged.
const PATIENCE: Duration = Duration::from_secs(2);
const POLL_EVERY: Duration = Duration::from_millis(20);
const F_SETSIG: libc::c_int = 10;
/// NFS and both kinds of SMB refuse a lease with the same error when their server has granted none.
const REMOTE_FILE_SYSTEMS: [u32; 3] = [0x6969, 0xff53_4d42, 0xfe53_4d42];
/// ext4, XFS, Btrfs, F2FS, ZFS and tmpfs. Others, such as Lustre and FUSE, may grant a lease while
/// another machine writes the file, and overlayfs while a writer has only a mapping.
const LOCAL_FILE_SYSTEMS: [u32; 6] =
    [0xef53, 0x5846_5342, 0x9123_683e, 0xf2f5_2010, 0x2fc1_2fc1, 0x0102_1994];
/// ramfs, SquashFS, EROFS and ISO 9660.
const UNSHARED_FILE_SYSTEMS: [u32; 4] = [0x8584_58f6, 0x7371_7368, 0xe0f5_e1e2, 0x9660];
const OVERLAYFS: u32 = 0x794c_7630;

/// Whether some program keeps this plain file open for writing. If that cannot be told, it waits
/// until `first_look` is long enough ago and says no. Either way, look afterwards for changes since
/// that look. The file's own times are never taken for its age, since another clock may set them.
///
/// Whoever hands over a descriptor that can write is the writer, and says that the file is finished.
pub fn is_still_written(file: &impl AsRawFd, first_look: Instant) -> bool {
    let (file, began) = (file.as_raw_fd(), Instant::now());
    loop {
        // In this order, because a writer maps its file before it closes the descriptor.
        match has_writer(file).or_else(|| has_mapping_beneath(file).then_some(true)) {
            Some(true) if began.elapsed() < PATIENCE => thread::sleep(POLL_EVERY),
            Some(answer) => return answer,
            None => {
                thread::sleep(PATIENCE.saturating_sub(first_look.elapsed()));
                refresh_metadata(file);
                drop_cached_bytes(file);
                return false;
            }
        }
    }
}

/// Whether [`is_still_written`] would now wait only for time to pass.
pub fn needs_watching(file: &impl AsRawFd, first_look: Instant) -> bool {
    first_look.elapsed() < PATIENCE && has_writer(file.as_raw_fd()).is_none()
}

/// A file server's client may answer from its cache for longer than the wait lasts.
fn refresh_metadata(file: RawFd) {
    const AT_STATX_FORCE_SYNC: libc::c_int = 0x2000;
    const STATX_BASIC_STATS: libc::c_uint = 0x7ff;
    let (flags, mut statx) = (libc::AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, [0u64; 32]);
    let (path, statx) = (c"".as_ptr(), statx.as_mut_ptr());
    // SAFETY: the path ends with a zero, and the buffer has the 256 bytes of a `struct statx`.
    unsafe { libc::syscall(libc::SYS_statx, file, path, flags, STATX_BASIC_STATS, statx) };
}

/// Whether another machine may write the file, unknown to this one's cache.
pub fn may_be_remote(file: &impl AsRawFd) -> bool {
    let is_local = |system| system == OVERLAYFS || LOCAL_FILE_SYSTEMS.contains(&system);
    !file_system(file.as_raw_fd()).is_some_and(is_local)
}

/// For a file that [may be remote](may_be_remote).
pub(crate) fn may_change_elsewhere(file: RawFd) -> bool {
    !file_system(file).is_some_and(|it| UNSHARED_FILE_SYSTEMS.contains(&it))
}

/// For a file system on which [`read_fresh`](crate::read_fresh) cannot go past the cache.
fn drop_cached_bytes(file: RawFd) {
    if may_be_remote(&file) {
        // SAFETY: takes no pointers.
        unsafe { libc::posix_fadvise(file, 0, 0, libc::POSIX_FADV_DONTNEED) };
    }
}

/// The kernel grants a read lease only if nobody has the file open or mapped for writing. It tells
/// only the file's owner and root, and knows only of this machine.
fn has_writer(file: RawFd) -> Option<bool> {
    // SAFETY: takes no pointers.
    if unsafe { libc::fcntl(file, libc::F_GETFL) } & libc::O_ACCMODE != libc::O_RDONLY {
        return Some(false);
    }
    // SAFETY: these commands take no pointers.
    let control =
        |command, value: libc::c_int| checked(unsafe { libc::fcntl(file, command, value) });
    // A writer that comes during the lease raises a signal. The usual one would end this process.
    control(F_SETSIG, libc::SIGURG).ok()?;
    let system = file_system(file)?;
    match control(libc::F_SETLEASE, libc::F_RDLCK) {
        Ok(_) => {
            let _ = control(libc::F_SETLEASE, libc::F_UNLCK);
            LOCAL_FILE_SYSTEMS.contains(&system).then_some(false)
        }
        Err(_) if REMOTE_FILE_SYSTEMS.contains(&system) => None,
        Err(error) => (error.kind() == io::ErrorKind::WouldBlock).then_some(true),
    }
}

/// A mapping on overlayfs holds only the file in the layer beneath, so the lease misses it. To find
/// none proves nothing, since other users' and other containers' programs are hidden.
fn has_mapping_beneath(file: RawFd) -> bool {
    file_system(file) == Some(OVERLAYFS) && is_mapped_for_writing(file)
}

fn file_system(file: RawFd) -> Option<u32> {
    // SAFETY: all zeros are a valid `statfs`, and the call gets a pointer to a live one.
    unsafe {
        let mut system: libc::statfs = mem::zeroed();
        (libc::fstatfs(file, &mut system) == 0).then_some(system.f_type as u32)
    }
}

#[cfg(test)]
mod tests {
    use std::fs::File;

    use super::*;

    /// This file's times are old, as a fresh one's are if its server's clock is behind.
    #[test]
    fn a_file_whose_writers_cannot_be_seen_is_given_time_from_the_first_look_and_only_once() {
        let (no_leases, first_look) = (File::open("/dev/null").unwrap(), Instant::now());
        assert!(!is_still_written(&no_leases, first_look));
        assert!(first_look.elapsed() >= PATIENCE, "a fresh file got no time");
        assert!(!needs_watching(&no_leases, first_look));
        assert!(!(0..100).any(|_| is_still_written(&no_leases, first_look)));
        assert!(first_look.elapsed() < 100 * PATIENCE);
    }
}
