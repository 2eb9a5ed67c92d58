//! Finding out whether a folder lies on a hard disk, and sharing its arm among a process's folders.
//!
//! The kernel calls many virtual disks rotational that are flash, and some flash drives take as long
//! to sync as a platter takes to turn. So a hard disk is one that is slow to sync, and that the
//! kernel does not know to be flash.

use std::collections::BTreeMap;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, OnceLock, PoisonError};
use std::thread::{self, ThreadId};
use std::time::{Duration, Instant};

use rustix::fs::OFlags;

use crate::{BLOCK_BYTES, OpenFolder};

/// To write one block again takes a whole turn, which is 4 ms on the fastest drives.
const LEAST_TURN: Duration = Duration::from_micros(3500);
/// Busy flash is slow in spells. So only a disk that stays slow for so many syncs, and so long, is hard.
const TRIES: usize = 32;
const LEAST_PROBE: Duration = Duration::from_secs(2);
/// One sync is quick on a hard disk too, if another's flush has just emptied the drive's cache.
const QUICK_IN_A_ROW: usize = 2;

/// A sync waits no longer than this for another thread's stretches, which take a little less on a sound disk.
const LONGEST_WAIT: Duration = Duration::from_millis(500);

/// One hard disk. A voter that synced its log whenever it liked would send the arm there and back every
/// few megabytes. So while one thread writes long stretches, the syncs of all others wait.
#[derive(Default)]
pub(crate) struct Spindle {
    writer: Mutex<Option<ThreadId>>,
    is_free: Condvar,
}

/// While it lives, only the thread that has it syncs without waiting.
pub struct HeldArm(Arc<Spindle>);

impl Spindle {
    /// `None` for flash, and for a folder that takes no write. Each device is probed once.
    pub fn beneath(folder: &OpenFolder) -> Option<Arc<Spindle>> {
        type Probed = Arc<OnceLock<Option<Arc<Spindle>>>>;
        static DEVICES: Mutex<BTreeMap<u64, Probed>> = Mutex::new(BTreeMap::new());
        let device = folder.handle().metadata().ok()?.dev();
        let probed = lock(&DEVICES).entry(device).or_default().clone();
        let is_hard = || !is_known_as_flash(device) && is_slow_to_sync(folder).unwrap_or(false);
        probed.get_or_init(|| is_hard().then(Arc::default)).clone()
    }

    pub fn hold(self: &Arc<Self>) -> HeldArm {
        *self.wait_until_free() = Some(thread::current().id());
        HeldArm(self.clone())
    }

    pub fn wait_to_sync(&self) {
        drop(self.wait_until_free());
    }

    fn wait_until_free(&self) -> MutexGuard<'_, Option<ThreadId>> {
        let is_held =
            |writer: &mut Option<_>| writer.is_some_and(|it| it != thread::current().id());
        let waited = self.is_free.wait_timeout_while(lock(&self.writer), LONGEST_WAIT, is_held);
        waited.unwrap_or_else(PoisonError::into_inner).0
    }
}

impl Drop for HeldArm {
    fn drop(&mut self) {
        lock(&self.0.writer).take_if(|writer| *writer == thread::current().id());
        self.0.is_free.notify_all();
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

fn is_known_as_flash(device: u64) -> bool {
    let (major, minor) = (rustix::fs::major(device), rustix::fs::minor(device));
    // A partition has no queue of its own.
    ["queue", "../queue"].iter().any(|queue| {
        let flag = std::fs::read(format!("/sys/dev/block/{major}:{minor}/{queue}/rotational"));
        flag.is_ok_and(|flag| flag.starts_with(b"0"))
    })
}

fn is_slow_to_sync(folder: &OpenFolder) -> io::Result<bool> {
    let file = folder.open_file(".", OFlags::TMPFILE | OFlags::WRONLY)?;
    stays_slow(|| {
        let began = Instant::now();
        file.write_all_at(&[1; BLOCK_BYTES], 0)?;
        file.sync_data()?;
        Ok(began.elapsed())
    })
}

fn stays_slow(mut time_a_sync: impl FnMut() -> io::Result<Duration>) -> io::Result<bool> {
    let (mut tries, mut spent, mut quick) = (0, Duration::ZERO, 0);
    while tries < TRIES || spent < LEAST_PROBE {
        let took = time_a_sync()?;
        (tries, spent) = (tries + 1, spent + took);
        quick = if took < LEAST_TURN { quick + 1 } else { 0 };
        if quick == QUICK_IN_A_ROW {
            return Ok(false);
        }
    }
    Ok(true)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_hard(micros: impl Fn(u64) -> u64) -> bool {
        let mut syncs = (0..).map(micros).map(Duration::from_micros);
        stays_slow(|| Ok(syncs.next().unwrap())).unwrap()
    }

    #[test]
    fn a_busy_spell_makes_no_hard_disk_and_a_quick_sync_no_flash() {
        assert!(!is_hard(|sync| if sync < 200 { 6000 } else { 150 }));
        assert!(is_hard(|sync| if sync % 10 == 5 { 150 } else { 8300 }));
    }

    #[test]
    fn only_other_threads_wait_for_the_arm_and_not_for_ever() {
        let spindle = Arc::<Spindle>::default();
        let _held = spindle.hold();
        spindle.wait_to_sync();
        let began = Instant::now();
        thread::scope(|scope| drop(scope.spawn(|| spindle.wait_to_sync())));
        assert!(began.elapsed() >= LONGEST_WAIT);
    }
}
