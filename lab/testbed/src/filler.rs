//! Records with no chunks behind them, which give a new cluster the log of an old one.
//!
//! They name the last three servers as their holders, so they need no healing unless one of those
//! is fenced or wiped. Their IDs sort before a load's, so a survey finds the real chunks last.

use std::path::Path;

use anyhow::Result;
use chunkcast_disk::RealDisk;
use chunkcast_net::ClusterFile;
use chunkcast_wire::{Chunk, ChunkId, Digest, Holder, Placement, Record};
use chunkcast_workload::mix;

const RUNS: u64 = 64;

/// Sorts after every filler's ID, and before every load's.
pub fn end() -> ChunkId {
    ChunkId::new("filler.").expect("a short, plain ID")
}

/// One of `count` fillers.
pub fn chunk(number: u64, count: u64) -> Chunk {
    let per_run = count.div_ceil(RUNS);
    let id = format!("filler-det{:02}/{:010}", number / per_run, number % per_run);
    let id = ChunkId::new(&id).expect("a short, plain ID");
    let words = [0, 1, 2, 3].map(|word| mix(&[number, word]).to_le_bytes());
    let digest = Digest(words.as_flattened().try_into().expect("32 bytes"));
    Chunk { id, digest, size: 4_000_000 }
}

/// Adds `count` records to the folder of a founding voter that has never run.
pub fn fill(folder: &Path, cluster: &ClusterFile, count: u64) -> Result<()> {
    let Some(last) = cluster.servers.last_chunk().filter(|_| count > 0) else { return Ok(()) };
    // The incarnation that a server's first registration gives it.
    let holders = last.map(|at| Holder { server: at.server, incarnation: 1 });
    let placement = Placement { generation: 1, holders };
    let numbers = (0..count).take_while(|_| crate::interrupt::check().is_ok());
    let records = numbers.map(|number| Record::new(chunk(number, count), placement));
    chunkcast_voter::inherit(&RealDisk::open(folder)?, records)?;
    crate::interrupt::check()
}
