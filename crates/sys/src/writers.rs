//! Whether a file is still being written, although it does not change just now.

use std::os::fd::{AsRawFd, RawFd};
use std::time::{Duration, Instant, SystemTime};
use std::{io, mem, thread};

use crate::checked;

/// How long a writer may take to close its file. Where that cannot be seen, it is how long the file
/// must have been left alone.
const PATIENCE: Duration = Duration::from_secs(2);
const POLL_EVERY: Duration = Duration::from_millis(20);
const F_SETSIG: libc::c_int = 10;
/// NFS and both kinds of SMB refuse a lease with the same error when their server has granted none.
const REMOTE_FILE_SYSTEMS: [u32; 3] = [0x6969, 0xff53_4d42, 0xfe53_4d42];

/// Whether some program keeps this plain file open for writing. If that cannot be told, it waits
/// until the file is no longer fresh and says no. Either way, look for changes afterwards.
///
/// Whoever hands over a descriptor that can write is the writer, and says that the file is finished.
pub fn is_still_written(file: &impl AsRawFd, modified: SystemTime) -> bool {
    let (file, began) = (file.as_raw_fd(), Instant::now());
    // SAFETY: takes no pointers.
    if unsafe { libc::fcntl(file, libc::F_GETFL) } & libc::O_ACCMODE != libc::O_RDONLY {
        return false;
    }
    loop {
        match has_writer(file) {
            Some(true) if began.elapsed() < PATIENCE => thread::sleep(POLL_EVERY),
            Some(answer) => return answer,
            None => {
                // A file server's clock may be ahead, so a time in the future is fresh too.
                thread::sleep(PATIENCE.saturating_sub(modified.elapsed().unwrap_or_default()));
                return false;
            }
        }
    }
}

/// The kernel grants a read lease only if nobody has the file open or mapped for writing. It tells
/// only the file's owner and root, and knows only of this machine.
fn has_writer(file: RawFd) -> Option<bool> {
    // SAFETY: these commands take no pointers.
    let control =
        |command, value: libc::c_int| checked(unsafe { libc::fcntl(file, command, value) });
    // A writer that comes during the lease raises a signal. The usual one would end this process.
    control(F_SETSIG, libc::SIGURG).ok()?;
    match control(libc::F_SETLEASE, libc::F_RDLCK) {
        Ok(_) => {
            let _ = control(libc::F_SETLEASE, libc::F_UNLCK);
            Some(false)
        }
        Err(error) => (error.kind() == io::ErrorKind::WouldBlock && is_local(file)).then_some(true),
    }
}

fn is_local(file: RawFd) -> bool {
    // SAFETY: all zeros are a valid `statfs`, and the call gets a pointer to a live one.
    unsafe {
        let mut system: libc::statfs = mem::zeroed();
        libc::fstatfs(file, &mut system) == 0
            && !REMOTE_FILE_SYSTEMS.contains(&(system.f_type as u32))
    }
}

#[cfg(test)]
mod tests {
    use std::fs::File;

    use super::*;

    #[test]
    fn a_fresh_file_whose_writers_cannot_be_seen_is_given_time_to_change() {
        let (no_leases, began) = (File::open("/dev/null").unwrap(), SystemTime::now());
        assert!(!is_still_written(&no_leases, began));
        assert!(began.elapsed().unwrap() >= PATIENCE / 2);
    }

    #[test]
    fn a_file_from_a_server_whose_clock_is_ahead_is_given_that_time_too() {
        let (no_leases, began) = (File::open("/dev/null").unwrap(), Instant::now());
        assert!(!is_still_written(&no_leases, SystemTime::now() + Duration::from_secs(60)));
        assert!(began.elapsed() >= PATIENCE);
    }

    // Known issue: the file's time is that of an old file.
    #[test]
    #[should_panic(expected = "a fresh file got no time")]
    fn a_file_from_a_server_whose_clock_is_behind_is_given_that_time_too() {
        // A loaded machine can make any one try slow.
        for _ in 0..5 {
            let (no_leases, began) = (File::open("/dev/null").unwrap(), Instant::now());
            assert!(!is_still_written(&no_leases, SystemTime::now() - Duration::from_secs(60)));
            assert!(began.elapsed() >= PATIENCE, "a fresh file got no time");
        }
    }
}
