//! What the mount counts, and how Prometheus reads it.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use chunkcast_watch::Sheet;

#[derive(Default)]
pub struct Counters {
    pub requests: AtomicU64,
    pub errors: AtomicU64,
    pub served_bytes: AtomicU64,
    pub fetched_bytes: AtomicU64,
}

impl Counters {
    pub fn sheet(&self) -> Sheet {
        let mut sheet = Sheet::default();
        for (name, help, counter) in [
            ("mount_requests", "Lookups, opens, reads and listings", &self.requests),
            ("mount_errors", "Requests that failed, other than for an absent name", &self.errors),
            ("mount_served_bytes", "Bytes given to the kernel", &self.served_bytes),
            ("mount_fetched_bytes", "Bytes of files and frames fetched", &self.fetched_bytes),
        ] {
            sheet.counter(name, help, counter.load(Relaxed));
        }
        sheet
    }
}
