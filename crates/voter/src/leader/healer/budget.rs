//! How many repair tasks may be out in the whole cluster. Rebuilding, draining, spreading and levelling share it.

use std::collections::BTreeMap;
use std::time::Duration;

use chunkcast_wire::{LogQueue, Pressure, ServerId, SpareWindow, Time};

/// This bounds the leader's memory.
const MAX_OPEN: usize = 32_768;
/// So many may be out however slow the log is: beside writers, and with none.
const LEAST_BESIDE_WRITERS: f64 = 16.0;
const LEAST_WHEN_ALONE: f64 = 1024.0;
const FULL_WEIGHT_UP_TO_BYTES: u32 = 256 << 10;
/// There are writers for this long after a new chunk.
const WRITERS_LAST: Duration = Duration::from_secs(2);
/// A log may be slow and yet far from full. So each so many new chunks allow one task beyond the window, which
/// takes the same small part of any hardware. A last copy needs fewer, and has a larger least window too.
const NEW_CHUNKS_PER_TASK: u64 = 16;
const LAST_COPY_FACTOR: u64 = 4;
const MAX_SAVED_CHUNKS: u64 = 4096;

#[derive(Default)]
pub(super) struct Budget {
    window: SpareWindow,
    open: usize,
    open_weight: f64,
    /// By voter. One that lags holds up every write that has a holder among its servers.
    queues: BTreeMap<ServerId, LogQueue>,
    pressure: Pressure,
    /// The log's count of new chunks, and when it last rose.
    commits: Option<(u64, Time)>,
    /// The new chunks that have allowed no task yet.
    saved_chunks: u64,
}

impl Budget {
    pub fn on_log_queue(&mut self, now: Time, voter: ServerId, delay: Duration) {
        self.queues.entry(voter).or_default().on_measured(now, delay);
    }

    /// A new leader takes it that there are writers.
    pub fn review(&mut self, now: Time, commits: u64) {
        let (known, rose_at) = self.commits.get_or_insert((commits, now));
        if commits > *known {
            self.saved_chunks = MAX_SAVED_CHUNKS.min(self.saved_chunks + commits - *known);
            (*known, *rose_at) = (commits, now);
        }
        let log_queue = self.queues.values().map(|it| it.delay(now)).max().unwrap_or_default();
        self.pressure = Pressure { log_queue, has_writers: now - *rose_at < WRITERS_LAST };
        self.window.least =
            if self.pressure.has_writers { LEAST_BESIDE_WRITERS } else { LEAST_WHEN_ALONE };
    }

    pub fn allows(&self, is_last_copy: bool) -> bool {
        self.open < MAX_OPEN
            && (self.fits_window(is_last_copy) || self.saved_chunks >= price(is_last_copy))
    }

    pub fn on_started(&mut self, size: u32, is_last_copy: bool) {
        if !self.fits_window(is_last_copy) {
            self.saved_chunks = self.saved_chunks.saturating_sub(price(is_last_copy));
        }
        (self.open, self.open_weight) = (self.open + 1, self.open_weight + weight(size));
    }

    /// Call before [`Self::on_ended`], if the task has made its copy.
    pub fn on_finished(&mut self, size: u32, took: Duration) {
        self.window.on_finished(took, weight(size), self.open_weight, self.pressure);
    }

    pub fn on_ended(&mut self, size: u32) {
        (self.open, self.open_weight) = (self.open - 1, self.open_weight - weight(size));
    }

    fn fits_window(&self, is_last_copy: bool) -> bool {
        self.open_weight < self.window.size()
            || is_last_copy && self.open_weight < LAST_COPY_FACTOR as f64 * LEAST_BESIDE_WRITERS
    }
}

/// A large chunk spends most of its time on links and disks, which the servers pace. Sums of these are exact.
fn weight(size: u32) -> f64 {
    1.0 / f64::from((size / FULL_WEIGHT_UP_TO_BYTES).clamp(1, 16).next_power_of_two())
}

fn price(is_last_copy: bool) -> u64 {
    NEW_CHUNKS_PER_TASK / if is_last_copy { LAST_COPY_FACTOR } else { 1 }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn start_all(budget: &mut Budget, size: u32, is_last_copy: bool) -> usize {
        let start = || budget.allows(is_last_copy).then(|| budget.on_started(size, is_last_copy));
        std::iter::from_fn(start).count()
    }

    #[test]
    fn behind_a_long_queue_it_keeps_a_floor_that_is_higher_for_last_copies() {
        let (mut budget, now) = (Budget::default(), Time::ZERO);
        budget.on_log_queue(now, ServerId(1), Duration::from_millis(1));
        budget.on_log_queue(now, ServerId(2), Duration::from_millis(400));
        budget.review(now, 0);
        assert_eq!(start_all(&mut budget, 1000, false), 16);
        (0..100).for_each(|_| budget.on_finished(1000, Duration::from_millis(450)));
        assert_eq!([false, true].map(|it| start_all(&mut budget, 1000, it)), [0, 48]);
        budget.review(now, 160);
        assert_eq!(start_all(&mut budget, 1000, false), 10);
        budget.review(now, 320);
        assert_eq!(start_all(&mut budget, 1000, true), 40);
        budget.review(now + WRITERS_LAST, 320);
        assert_eq!(start_all(&mut budget, 1000, false), 1024 - 114);
    }

    #[test]
    fn large_chunks_count_for_less() {
        let mut budget = Budget::default();
        budget.review(Time::ZERO, 0);
        assert_eq!(start_all(&mut budget, 4_000_000, false), 256);
    }
}
