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
pub use clock::Clock;
pub use cluster::{Cluster, membership, status, takes_writes};
pub use faults::Fault;
pub use namespace::check_allowed as check_namespaces_allowed;
pub use plan::{FabricKind, Plan, TransportKind};
pub use process::{Process, Slot};

/// The request itself is wrong, so trying it again cannot help.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct BadInput(pub String);

/// Waits for one call of a client.
pub fn block_on<T>(call: impl Future<Output = T>) -> T {
    let runtime = tokio::runtime::Builder::new_current_thread().build();
    runtime.expect("a runtime with no drivers asks nothing of the system").block_on(call)
}
