//! The time since a load began, which all the processes of a run agree on.

use std::time::{Duration, SystemTime};

use chunkcast_workload::Nanos;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

/// Reads the kernel's monotonic clock, so a copy in another process of this machine agrees exactly.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Clock {
    origin_ns: i64,
}

fn monotonic_ns() -> i64 {
    let now = clock_gettime(ClockId::Monotonic);
    now.tv_sec * 1_000_000_000 + now.tv_nsec
}

impl Clock {
    pub fn starting_in(wait: Duration) -> Clock {
        Clock { origin_ns: monotonic_ns() + wait.as_nanos() as i64 }
    }

    /// For many machines, which then agree as well as their wall clocks do at this moment.
    pub fn starting_at(start: SystemTime) -> Clock {
        match start.duration_since(SystemTime::now()) {
            Ok(wait) => Clock::starting_in(wait),
            Err(past) => Clock { origin_ns: monotonic_ns() - past.duration().as_nanos() as i64 },
        }
    }

    /// 0 until the start.
    pub fn now(&self) -> Nanos {
        (monotonic_ns() - self.origin_ns).max(0) as Nanos
    }

    pub fn until(&self, at: Nanos) -> Duration {
        let left = self.origin_ns.saturating_add_unsigned(at) - monotonic_ns();
        Duration::from_nanos(left.max(0) as u64)
    }
}
