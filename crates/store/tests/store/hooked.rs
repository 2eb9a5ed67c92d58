//! A simulated disk that calls a test's hook before it opens a file.

use std::io;
use std::sync::Arc;

use chunkcast_disk::sim::SimDisk;
use chunkcast_disk::{Access, Disk, File, Table};

pub struct Hooked<F>(pub SimDisk, pub F);

impl<F: Fn(&str) -> io::Result<()> + Send + Sync> Disk for Hooked<F> {
    fn open(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        self.1(name).and_then(|()| self.0.open(name, access))
    }

    fn open_read_only(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        self.1(name).and_then(|()| self.0.open_read_only(name, access))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }

    fn sync_names(&self) -> io::Result<()> {
        self.0.sync_names()
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.0.free_bytes()
    }

    fn table(&self, name: &str, memory_bytes: u64) -> io::Result<Arc<dyn Table>> {
        self.0.table(name, memory_bytes)
    }

    fn remove_table(&self, name: &str) -> io::Result<()> {
        self.0.remove_table(name)
    }
}
