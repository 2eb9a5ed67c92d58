//! Chunks on one server's disk.
//!
//! Bytes go into *segments*. Once they are synced, the *journal* records where they are, and that
//! is the moment at which a copy exists. The *index* is the journal's outcome, checkpointed into a
//! table so that a restart replays only a short tail. Each segment holds one run where it can, and
//! is overwritten in place once that is retired. `docs/internals/storage.md` has the formats.

mod arm;
mod audit;
mod buffer;
mod catalogue;
mod config;
mod index;
mod job;
mod journal;
mod label;
mod log_binding;
mod neighbours;
mod pool;
mod record;
#[cfg(feature = "faults")]
mod rot;
mod segments;
mod store;
mod workers;

use std::io;
use std::sync::{Mutex, MutexGuard};

use chunkcast_disk::File;

pub use arm::{Arm, Stroke};
pub use audit::{Audit, Audited, audit};
pub use buffer::assembler;
pub use catalogue::{CataloguePart, CatalogueState};
pub use config::{
    Meter, OpenError, Pulse, StoreConfig, VoterSpace, read_lanes_for, write_lanes_for,
};
pub use job::*;
pub use log_binding::LogBinding;
pub use neighbours::Neighbours;
pub use pool::LIGHT_SHARE;
#[cfg(feature = "faults")]
pub use rot::rot;
pub use segments::SEGMENT_PREFIX;
pub use store::{PartialRecord, StoppedStore, Store};
pub use workers::{MAX_WRITE_BYTES, Workers};

const BLOCK: u64 = chunkcast_disk::BLOCK_BYTES as u64;

/// Fails unless a restart would find so many bytes of the file. Writing on would hide the loss.
fn check_length(file: &dyn File, bytes: u64, name: impl FnOnce() -> String) -> io::Result<()> {
    if file.linked_size()? < bytes { Err(cut_short(&name())) } else { Ok(()) }
}

fn cut_short(name: &str) -> io::Error {
    io::Error::other(format!("{name} was removed or cut short"))
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("another of the store's threads panicked")
}

#[cfg(test)]
mod formats;
