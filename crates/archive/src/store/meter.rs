//! Counting the bytes that come from a store, which tells one that is slow from one that hangs.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

tokio::task_local! {
    /// The reads of a task that has one also count on this.
    pub static CALLS_METER: Arc<Meter>;
}

#[derive(Default)]
pub struct Meter {
    bytes: AtomicU64,
    open_reads: AtomicU64,
}

impl Meter {
    pub fn bytes(&self) -> u64 {
        self.bytes.load(Relaxed)
    }

    pub fn is_reading(&self) -> bool {
        self.open_reads.load(Relaxed) > 0
    }
}

/// One read, which counts on its store's meter and on its call's.
pub struct Reading(Vec<Arc<Meter>>);

impl Reading {
    pub fn new(stores: Arc<Meter>) -> Reading {
        let meters = Vec::from_iter(CALLS_METER.try_with(Arc::clone).into_iter().chain([stores]));
        meters.iter().for_each(|it| _ = it.open_reads.fetch_add(1, Relaxed));
        Reading(meters)
    }

    pub fn count(&self, bytes: usize) {
        self.0.iter().for_each(|it| _ = it.bytes.fetch_add(bytes as u64, Relaxed));
    }
}

impl Drop for Reading {
    fn drop(&mut self) {
        self.0.iter().for_each(|it| _ = it.open_reads.fetch_sub(1, Relaxed));
    }
}
