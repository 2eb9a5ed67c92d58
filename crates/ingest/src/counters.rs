//! What a receiver counts, and the log lines that follow from a count.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use chunkcast_client::Error;

use crate::lock;

const LOSS_IS_RECENT_FOR: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub struct Counters {
    pub received: AtomicU64,
    pub malformed: AtomicU64,
    pub conflicts: AtomicU64,
    pub spooled: AtomicU64,
    pub spool_errors: AtomicU64,
    pub set_aside: AtomicU64,
    pub retired: AtomicU64,
    pub sealed: AtomicU64,
    pub over_quota: AtomicU64,
    pub denied: AtomicU64,
    pub complete_series: AtomicU64,
    pub incomplete_series: AtomicU64,
    pub is_connected: AtomicBool,
    pub acknowledged: AtomicU64,
    pub acknowledged_bytes: AtomicU64,
    pub dropped: AtomicU64,
    pub stalls: AtomicU64,
    pub foreign: AtomicU64,
    pub is_stalled: AtomicBool,
    last_loss_at: Mutex<Option<Instant>>,
    is_failing: AtomicBool,
}

impl Counters {
    /// Also logs when the cluster begins to refuse writes, and when it takes them again.
    pub fn count_write(&self, error: Option<&Error>, bytes: usize) {
        match (self.is_failing.swap(error.is_some(), Relaxed), error) {
            (false, Some(error)) => tracing::warn!("writes fail, so messages are spooled: {error}"),
            (true, None) => tracing::info!("the cluster takes writes again"),
            _ => {}
        }
        self.over_quota.fetch_add((error == Some(&Error::OverQuota)).into(), Relaxed);
        self.denied.fetch_add((error == Some(&Error::Denied)).into(), Relaxed);
        if error.is_none() {
            self.acknowledged.fetch_add(1, Relaxed);
            self.acknowledged_bytes.fetch_add(bytes as u64, Relaxed);
        }
    }

    pub fn count_loss(&self, counter: &AtomicU64) {
        *lock(&self.last_loss_at) = Some(Instant::now());
        counter.fetch_add(1, Relaxed);
    }

    /// A counter does not show a loss that came before its first scrape.
    pub fn has_lost_recently(&self) -> bool {
        lock(&self.last_loss_at).is_some_and(|it| it.elapsed() < LOSS_IS_RECENT_FOR)
    }

    pub fn set_stalled(&self, is_stalled: bool) {
        if !self.is_stalled.swap(is_stalled, Relaxed) && is_stalled {
            let stalls = self.stalls.fetch_add(1, Relaxed) + 1;
            if stalls.is_power_of_two() {
                tracing::error!(
                    stalls,
                    "the spool is full or behind, so the detector waits and may drop frames"
                );
            }
        }
    }
}
