//! Workload files, the load they describe, and the report.

mod target;
mod workload;

pub use chunkcast_check::{FaultKind, Host, MILLISECOND, Nanos, SECOND};
pub use target::*;
pub use workload::*;

/// Converts the seconds of a workload file.
pub fn nanos(seconds: f64) -> Nanos {
    (seconds * SECOND as f64).round() as Nanos
}
