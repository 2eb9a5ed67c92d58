//! Clusters of real processes on one machine, with faults and benchmarks.

pub mod bridge;
pub mod folder;
mod json_file;
pub mod namespace;
mod parallel;
pub mod process;
