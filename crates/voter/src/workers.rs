//! The threads that carry out a voter's disk work, by number.

use std::ops::Range;

/// Work on one worker must run in order. Workers run side by side, so that neither a checkpoint nor a
/// table scan delays a commit.
pub const WORKERS: usize = YIELDING_WORKERS.end;
/// The worker that writes the log.
pub(crate) const LOG_WORKER: usize = 0;
/// These read the rows that log entries need. No client's request stands before those.
pub(crate) const FETCH_WORKERS: Range<usize> = 4..12;
/// These answer clients from the table. Each waits for one block at a time, so their number bounds the
/// queue that readers make at the disk.
pub(crate) const QUERY_WORKERS: Range<usize> = 12..20;
/// These look for chunks that are short of copies. Together they read about what one SSD gives.
pub(crate) const SURVEY_WORKERS: Range<usize> = 20..26;
/// No commit waits for these, so they should get only a small share of a busy processor.
pub const YIELDING_WORKERS: Range<usize> = QUERY_WORKERS.start..SURVEY_WORKERS.end;

/// Whether every write may have to wait for this worker.
pub fn holds_up_commits(worker: usize) -> bool {
    worker == LOG_WORKER || FETCH_WORKERS.contains(&worker)
}

/// Waking a thread for fewer lookups costs more than they do.
const MIN_LOOKUPS_PER_JOB: usize = 8;
/// On a cold table these take a few milliseconds, for which the next job may wait.
const MAX_LOOKUPS_PER_JOB: usize = 64;

/// Workers that are alike. Each has one job at a time, so that none waits behind a slow one.
pub(crate) struct Pool {
    /// The last to finish is the next to be used, so that a light load wakes one thread.
    idle: Vec<usize>,
    size: usize,
}

impl Pool {
    pub fn new(workers: Range<usize>) -> Pool {
        Pool { size: workers.len(), idle: workers.collect() }
    }

    /// A worker and its share of so many lookups, if there are any and one is idle.
    pub fn take(&mut self, lookups: usize) -> Option<(usize, usize)> {
        let worker = self.idle.pop_if(|_| lookups > 0)?;
        let share = lookups.div_ceil(self.idle.len() + 1);
        Some((worker, share.clamp(MIN_LOOKUPS_PER_JOB, MAX_LOOKUPS_PER_JOB)))
    }

    /// Asks for a job only if a worker is idle.
    pub fn assign<T>(&mut self, next_job: impl FnOnce() -> Option<T>) -> Option<(usize, T)> {
        let job = self.idle.last().and_then(|_| next_job())?;
        Some((self.idle.pop()?, job))
    }

    pub fn give_back(&mut self, worker: usize) {
        self.idle.push(worker);
    }

    pub fn is_idle(&self) -> bool {
        self.idle.len() == self.size
    }
}
