//! Reaching a descriptor of this process by its number.

use std::fs::File;
use std::io;
use std::os::fd::{FromRawFd, RawFd};

/// A file that shares its position and flags with the descriptor, which stays open.
pub fn duplicate(descriptor: RawFd) -> io::Result<File> {
    // SAFETY: takes no pointers, and fails for a number that is not open.
    match unsafe { libc::fcntl(descriptor, libc::F_DUPFD_CLOEXEC, 0) } {
        -1 => Err(io::Error::last_os_error()),
        // SAFETY: the descriptor is new, so nothing else owns it.
        new => Ok(unsafe { File::from_raw_fd(new) }),
    }
}
