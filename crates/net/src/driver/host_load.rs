use std::time::Duration;

use chunkcast_wire::Time;

use crate::sys::RunQueue;

const SAMPLE_LIFE: Duration = Duration::from_millis(10);

/// Samples how many threads want each of the machine's cores.
#[derive(Default)]
pub struct HostLoad {
    run_queue: Option<RunQueue>,
    sample: f64,
    expires_at: Time,
}

impl HostLoad {
    /// A machine that does not tell counts as full.
    pub fn at(&mut self, now: Time) -> f64 {
        if now >= self.expires_at {
            self.run_queue = self.run_queue.take().or_else(|| RunQueue::open().ok());
            self.sample =
                self.run_queue.as_ref().and_then(RunQueue::threads_per_core).unwrap_or(1.0);
            self.expires_at = now + SAMPLE_LIFE;
        }
        self.sample
    }
}
