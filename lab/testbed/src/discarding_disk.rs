//! A disk that drops chunks' bytes, for finding what limits a cluster when its disks do not.
//!
//! The server runs unchanged: it hashes every chunk, and its journal, its index and the log are
//! really written and synced. Only the segment files stay empty.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use chunkcast_disk::{Access, Disk, File, Table};
use chunkcast_store::SEGMENT_PREFIX;

pub struct DiscardingDisk<D> {
    inner: D,
    sinks: Mutex<BTreeMap<String, Arc<Sink>>>,
}

/// A file that has only a size. It reads as zeros, so a chunk that is served from it counts as damaged.
#[derive(Default)]
struct Sink {
    size: AtomicU64,
}

impl<D> DiscardingDisk<D> {
    pub fn new(inner: D) -> Self {
        DiscardingDisk { inner, sinks: Mutex::default() }
    }

    fn sinks(&self) -> MutexGuard<'_, BTreeMap<String, Arc<Sink>>> {
        self.sinks.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn divert(&self, name: &str, real: Arc<dyn File>) -> Arc<dyn File> {
        match name.starts_with(SEGMENT_PREFIX) {
            true => self.sinks().entry(name.into()).or_default().clone(),
            false => real,
        }
    }
}

impl<D: Disk> Disk for DiscardingDisk<D> {
    fn open(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        Ok(self.divert(name, self.inner.open(name, access)?))
    }

    fn open_read_only(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        Ok(self.divert(name, self.inner.open_read_only(name, access)?))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.inner.list()
    }

    /// The store renames no segment.
    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.inner.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.sinks().remove(name);
        self.inner.remove(name)
    }

    fn sync_names(&self) -> io::Result<()> {
        self.inner.sync_names()
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.inner.free_bytes()
    }

    fn discards(&self) -> bool {
        true
    }

    fn table(&self, name: &str, memory_bytes: u64) -> io::Result<Arc<dyn Table>> {
        self.inner.table(name, memory_bytes)
    }

    fn remove_table(&self, name: &str) -> io::Result<()> {
        self.inner.remove_table(name)
    }
}

impl File for Sink {
    fn read_at(&self, _offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        buffer.fill(0);
        Ok(())
    }

    fn write_at(&self, offset: u64, parts: &[&[u8]]) -> io::Result<()> {
        self.allocate(offset + parts.iter().map(|part| part.len() as u64).sum::<u64>())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.size.load(Relaxed))
    }

    fn used_bytes(&self) -> io::Result<u64> {
        self.size()
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.size.fetch_min(size, Relaxed);
        Ok(())
    }

    fn allocate(&self, size: u64) -> io::Result<()> {
        self.size.fetch_max(size, Relaxed);
        Ok(())
    }
}
