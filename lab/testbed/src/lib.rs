//! Clusters of real processes on one machine, with faults and benchmarks.
//!
//! A [`Cluster`] is a folder and the processes started from it. `chunkcast dev` leaves one running;
//! [`bench`] makes one, runs a workload on it and removes it. The parts of a benchmark that need no
//! local cluster, [`load`] and [`aftermath`], also serve runs on many machines.

pub mod aftermath;
pub mod bench;
pub mod bench_log;
mod bridge;
mod child;
mod clock;
mod cluster;
mod discarding_disk;
mod faults;
mod filler;
mod folder;
pub mod interrupt;
mod json_file;
mod lab_disk;
pub mod load;
mod namespace;
mod parallel;
mod plan;
mod process;
mod scratch;

pub use child::Invocation;
pub use chunkcast_console::{BadInput, TransportKind, block_on};
pub use clock::Clock;
pub use cluster::{Cluster, membership, status, takes_writes};
pub use faults::Fault;
pub use namespace::check_allowed as check_namespaces_allowed;
pub use plan::{FabricKind, Plan};
pub use process::{Process, Slot};
