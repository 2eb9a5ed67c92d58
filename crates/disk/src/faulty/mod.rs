//! A real disk that can be made slow, full or volatile while a real process runs on it.
//!
//! A volatile disk holds every write and name change in this process's memory until it is synced,
//! so `kill -9` is a power cut. A kill in the middle of a sync leaves a first part of the writes.
//! Tables need no such help, as their commits are durable when they return.

mod file;

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use self::file::{FaultyFile, Node};
use crate::{Access, Changes, Disk, File, KeyRange, Table, View, Visitor};

/// Starts the real name of a file whose own name is not durable yet.
const UNNAMED: &str = ".unnamed-";
const MIN_SPEED: f64 = 0.001;
/// A call that a busy host has held up may be drawn out for minutes, and must not outlast the fault.
const LOOK_FOR_END_EVERY: Duration = Duration::from_millis(50);

/// Switches, shared by any number of disks and threads.
#[derive(Debug, Default)]
pub struct Knobs {
    /// The bits of an `f64`: how long to sleep for each second that a call took.
    drag: AtomicU64,
    full: AtomicBool,
    volatile: AtomicBool,
    bytes_written: AtomicU64,
}

impl Knobs {
    /// `factor` is the share of normal speed, so 1 ends the fault.
    pub fn set_slow(&self, factor: f64) {
        let drag = 1.0 / factor.clamp(MIN_SPEED, 1.0) - 1.0;
        self.drag.store(drag.to_bits(), Relaxed);
    }

    /// A full disk grows no file and commits to no table. Allocated space stays writable.
    pub fn set_full(&self, full: bool) {
        self.full.store(full, Relaxed);
    }

    /// Only what is written from now on can be lost, so switch it on early.
    pub fn set_volatile(&self, volatile: bool) {
        self.volatile.store(volatile, Relaxed);
    }

    /// To files; tables are not counted.
    pub fn bytes_written(&self) -> u64 {
        self.bytes_written.load(Relaxed)
    }

    fn slowly<T>(&self, call: impl FnOnce() -> T) -> T {
        let start = Instant::now();
        let result = call();
        let drag = || f64::from_bits(self.drag.load(Relaxed));
        let took = start.elapsed();
        let end = start + took + took.mul_f64(drag());
        while drag() > 0.0
            && let Some(left) = end.checked_duration_since(Instant::now())
        {
            std::thread::sleep(left.min(LOOK_FOR_END_EVERY));
        }
        result
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

pub struct FaultyDisk {
    inner: Box<dyn Disk>,
    knobs: Arc<Knobs>,
    names: Mutex<Names>,
}

#[derive(Default)]
struct Names {
    visible: BTreeMap<String, Arc<Node>>,
    /// Each file's next name, or `None` to remove it.
    held: VecDeque<(Arc<Node>, Option<String>)>,
    created: u64,
}

impl FaultyDisk {
    pub fn new(inner: impl Disk + 'static, knobs: Arc<Knobs>) -> io::Result<FaultyDisk> {
        let mut names = Names::default();
        for name in inner.list()? {
            if name.starts_with(UNNAMED) {
                inner.remove(&name)?;
            } else {
                names.visible.insert(name.clone(), Node::new(name));
            }
        }
        Ok(FaultyDisk { inner: Box::new(inner), knobs, names: Mutex::new(names) })
    }

    fn give_name(&self, names: &mut Names, node: Arc<Node>, name: Option<&str>) -> io::Result<()> {
        names.visible.extend(name.map(|name| (name.into(), node.clone())));
        names.held.push_back((node, name.map(Into::into)));
        if self.knobs.volatile.load(Relaxed) { Ok(()) } else { self.release(names) }
    }

    fn move_name(&self, from: &str, to: Option<&str>) -> io::Result<()> {
        let mut names = lock(&self.names);
        let node = names.visible.remove(from).ok_or(io::ErrorKind::NotFound)?;
        self.give_name(&mut names, node, to)
    }

    fn release(&self, names: &mut Names) -> io::Result<()> {
        while let Some((node, name)) = names.held.pop_front() {
            let mut real_name = lock(&node.real_name);
            match name {
                Some(name) => {
                    self.inner.rename(&real_name, &name)?;
                    *real_name = name;
                }
                None => self.inner.remove(&real_name)?,
            }
        }
        Ok(())
    }
}

impl Disk for FaultyDisk {
    fn open(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        let mut names = lock(&self.names);
        let known = names.visible.get(name).cloned();
        let node = known.clone().unwrap_or_else(|| {
            names.created += 1;
            Node::new(format!("{UNNAMED}{}", names.created))
        });
        let inner = self.inner.open(&lock(&node.real_name), access)?;
        if known.is_none() {
            self.give_name(&mut names, node.clone(), Some(name))?;
        }
        Ok(Arc::new(FaultyFile { inner, node, knobs: self.knobs.clone() }))
    }

    fn open_read_only(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        let names = lock(&self.names);
        let node = names.visible.get(name).cloned().ok_or(io::ErrorKind::NotFound)?;
        let inner = self.inner.open_read_only(&lock(&node.real_name), access)?;
        Ok(Arc::new(FaultyFile { inner, node, knobs: self.knobs.clone() }))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(lock(&self.names).visible.keys().cloned().collect())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.move_name(from, Some(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.move_name(name, None)
    }

    fn sync_names(&self) -> io::Result<()> {
        self.release(&mut lock(&self.names))?;
        self.knobs.slowly(|| self.inner.sync_names())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        if self.knobs.full.load(Relaxed) { Ok(0) } else { self.inner.free_bytes() }
    }

    fn is_in_memory(&self) -> bool {
        self.inner.is_in_memory()
    }

    fn is_hard(&self) -> bool {
        self.inner.is_hard()
    }

    fn hold_arm(&self) -> Option<crate::HeldArm> {
        self.inner.hold_arm()
    }

    fn table(&self, name: &str, memory_bytes: u64) -> io::Result<Arc<dyn Table>> {
        let inner = self.inner.table(name, memory_bytes)?;
        Ok(Arc::new(FaultyTable { inner, knobs: self.knobs.clone() }))
    }

    fn table_read_only(&self, name: &str, memory_bytes: u64) -> io::Result<Arc<dyn Table>> {
        self.inner.table_read_only(name, memory_bytes)
    }

    fn remove_table(&self, name: &str) -> io::Result<()> {
        self.inner.remove_table(name)
    }
}

struct FaultyTable {
    inner: Arc<dyn Table>,
    knobs: Arc<Knobs>,
}

impl View for FaultyTable {
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        self.inner.get(key)
    }

    fn scan_range(
        &self,
        from: &[u8],
        until: Option<&[u8]>,
        visit: &mut Visitor<'_>,
    ) -> io::Result<()> {
        self.inner.scan_range(from, until, visit)
    }
}

impl FaultyTable {
    fn write(&self, write: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        if self.knobs.full.load(Relaxed) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.knobs.slowly(write)
    }
}

impl Table for FaultyTable {
    fn check_files(&self) -> io::Result<()> {
        self.inner.check_files()
    }

    fn verify(&self, on_progress: &dyn Fn()) -> io::Result<()> {
        self.inner.verify(on_progress)
    }

    fn clear_and_commit(&self, cleared: &[KeyRange], changes: Changes) -> io::Result<()> {
        self.write(|| self.inner.clear_and_commit(cleared, changes))
    }

    fn snapshot(&self) -> io::Result<Arc<dyn View>> {
        self.inner.snapshot()
    }

    fn split_keys(&self) -> Vec<Vec<u8>> {
        self.inner.split_keys()
    }

    fn used_bytes(&self) -> u64 {
        self.inner.used_bytes()
    }

    fn changes_committed(&self) -> u64 {
        self.inner.changes_committed()
    }

    fn settle(&self) {
        self.inner.settle();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::RealDisk;

    fn contents(disk: &dyn Disk, name: &str) -> Vec<u8> {
        let file = disk.open(name, Access::Buffered).unwrap();
        let mut bytes = vec![0; file.size().unwrap() as usize];
        file.read_at(0, &mut bytes).unwrap();
        bytes
    }

    #[test]
    fn a_volatile_disk_shows_unsynced_changes_and_loses_them_with_the_process() {
        let folder = tempfile::tempdir().unwrap();
        let knobs = Arc::new(Knobs::default());
        knobs.set_volatile(true);
        let start = || FaultyDisk::new(RealDisk::open(&folder).unwrap(), knobs.clone()).unwrap();

        let disk = start();
        let file = disk.open("new", Access::Buffered).unwrap();
        file.write_at(0, &[b"old", b"er"]).unwrap();
        file.sync().unwrap();
        disk.rename("new", "kept").unwrap();
        disk.sync_names().unwrap();
        file.write_at(3, &[b"est"]).unwrap();
        disk.rename("kept", "moved").unwrap();
        disk.open("nameless", Access::Buffered).unwrap().sync().unwrap();
        assert_eq!(contents(&disk, "moved"), b"oldest");
        drop((disk, file));

        let disk = start();
        assert_eq!(disk.list().unwrap(), ["kept"]);
        assert_eq!(contents(&disk, "kept"), b"older");
        assert_eq!(knobs.bytes_written(), 8);
    }

    #[test]
    fn a_full_disk_grows_nothing() {
        let knobs = Arc::new(Knobs::default());
        let disk = FaultyDisk::new(crate::sim::SimDisk::new(0), knobs.clone()).unwrap();
        let file = disk.open("f", Access::Buffered).unwrap();
        file.allocate(4).unwrap();
        knobs.set_full(true);
        file.write_at(0, &[b"fits"]).unwrap();
        assert_eq!(file.write_at(4, &[b"!"]).unwrap_err().kind(), io::ErrorKind::StorageFull);
        assert!(file.allocate(5).is_err());
    }

    #[test]
    fn a_slowed_call_ends_with_the_fault() {
        let (knobs, began) = (Knobs::default(), Instant::now());
        knobs.set_slow(MIN_SPEED);
        std::thread::scope(|scope| {
            // This would be drawn out to a minute.
            knobs.slowly(|| {
                std::thread::sleep(Duration::from_millis(60));
                scope.spawn(|| {
                    std::thread::sleep(Duration::from_millis(300));
                    knobs.set_slow(1.0);
                });
            });
        });
        assert!(began.elapsed() < Duration::from_secs(50));
    }
}
