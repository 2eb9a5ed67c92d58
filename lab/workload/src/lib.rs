//! Workload files, the load they describe, and the report.
//!
//! Nothing here touches a network or reads a clock, so real runs and the simulator share it all.
//! A run drives one [`Load`] for each client and one [`Schedule`] of faults, gathers what they
//! recorded into a history, and makes a [`Report`] of that.

mod answers;
mod load;
mod payload;
mod plan;
mod report;
mod schedule;
mod search;
mod target;
mod workload;

pub use answers::*;
pub use chunkcast_check::{FaultKind, Host, MILLISECOND, Nanos, SECOND};
pub use load::*;
pub use payload::*;
pub use report::*;
pub use schedule::*;
pub use search::{RateSearch, backlog_grew};
pub use target::*;
pub use workload::*;

/// Converts the seconds of a workload file.
pub fn nanos(seconds: f64) -> Nanos {
    (seconds * SECOND as f64).round() as Nanos
}

pub fn seconds(nanos: Nanos) -> f64 {
    nanos as f64 / SECOND as f64
}

/// Hashes a few numbers into one, so that any host can derive any seeded choice by itself.
pub fn mix(parts: &[u64]) -> u64 {
    parts.iter().fold(0, |state: u64, part| {
        let mut bits = (state ^ part).wrapping_add(0x9e37_79b9_7f4a_7c15);
        bits = (bits ^ bits >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        bits = (bits ^ bits >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        bits ^ bits >> 31
    })
}
