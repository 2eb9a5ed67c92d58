//! Chunks on one server's disk.

mod job;

pub use job::*;
