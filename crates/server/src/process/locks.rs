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
    let is_busy = |result: &io::Result<T>| {
        result.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::ResourceBusy)
    };
    let mut result = open();
    if !is_busy(&result) {
        return result;
    }
    let Some(pid) = (0..LISTINGS).find_map(|_| holder(folder)).filter(|pid| has_ended(pid)) else {
        return open();
    };
    tracing::error!(
        "waiting for the disk of {}, on which an ended process hangs",
        folder.display()
    );
    let mut is_stuck = true;
    while is_stuck && is_busy(&result) {
        std::thread::sleep(LOOK_EVERY);
        is_stuck = has_ended(&pid);
        result = open();
    }
    result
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
