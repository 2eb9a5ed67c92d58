//! Telling a folder that is in use from one whose disk has kept an ended process from going away.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;
use std::{fs, io};

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// The kernel lists its locks a page at a time, and leaves out some while others come and go.
const LISTINGS: usize = 16;

/// Calls `open`, and again for as long as it is only an ended process that locks the folder.
pub fn outwait_ended_holder<T>(folder: &Path, open: impl Fn() -> io::Result<T>) -> io::Result<T> {
    let mut has_told = false;
    loop {
        match open() {
            Err(error) if error.kind() == io::ErrorKind::ResourceBusy => {}
            result => return result,
        }
        if !(0..LISTINGS).find_map(|_| holder(folder)).is_some_and(|pid| has_ended(&pid)) {
            return open();
        }
        if !std::mem::replace(&mut has_told, true) {
            let folder = folder.display();
            tracing::error!("waiting for the disk of {folder}, on which an ended process hangs");
        }
        std::thread::sleep(LOOK_EVERY);
    }
}

/// The ID of the process that has locked the folder. See proc_locks(5).
fn holder(folder: &Path) -> Option<String> {
    let about = folder.metadata().ok()?;
    let (major, minor) = (rustix::fs::major(about.dev()), rustix::fs::minor(about.dev()));
    let wanted = format!("{major:02x}:{minor:02x}:{}", about.ino());
    fs::read_to_string("/proc/locks").ok()?.lines().find_map(|line| {
        match Vec::from_iter(line.split_whitespace())[..] {
            [_, "FLOCK", _, _, pid, file, ..] if file == wanted => Some(pid.to_owned()),
            _ => None,
        }
    })
}

fn has_ended(pid: &str) -> bool {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).unwrap_or_default();
    stat.rsplit_once(") ").is_some_and(|(_, rest)| rest.starts_with('Z'))
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::process::Command;

    use super::*;

    #[test]
    fn the_wait_ends_when_a_live_process_takes_the_lock_from_one_that_is_never_reaped() {
        let folder = tempfile::tempdir_in("/dev/shm").unwrap();
        let handle = fs::File::open(&folder).unwrap();
        let mut ended =
            Command::new("flock").arg("0").stdin(handle.try_clone().unwrap()).spawn().unwrap();
        while !has_ended(&ended.id().to_string()) {
            std::thread::sleep(Duration::from_millis(1));
        }
        let tries = Cell::new(0);
        let result = outwait_ended_holder::<()>(folder.path(), || {
            tries.set(tries.get() + 1);
            assert!(tries.get() < 8, "it waits for a live process");
            if tries.get() == 3 {
                handle.unlock().and_then(|()| handle.lock()).unwrap();
            }
            Err(io::ErrorKind::ResourceBusy.into())
        });
        assert!(result.is_err());
        ended.wait().unwrap();
    }
}
