//! The Rust client of a chunkcast cluster.
//!
//! ```no_run
//! use chunkcast_client::{ChunkId, Client, ClusterFile, Options};
//!
//! # async fn example(frames: Vec<Vec<u8>>) -> Result<(), Box<dyn std::error::Error>> {
//! let client = Client::connect(&ClusterFile::load("cluster.toml")?, Options::default())?;
//!
//! // Many writes in flight. The client bounds how many bytes are under way.
//! let mut writes = tokio::task::JoinSet::new();
//! for (index, frame) in frames.into_iter().enumerate() {
//!     let (client, id) = (client.clone(), ChunkId::new(&format!("run42/{index:06}"))?);
//!     writes.spawn(async move { client.put(id, frame).await });
//! }
//! for result in writes.join_all().await {
//!     if let Err(failed) = result {
//!         eprintln!("{}; its {} bytes are ours again", failed.error, failed.bytes.len());
//!     }
//! }
//!
//! let first = client.get(ChunkId::new("run42/000000")?).await?;
//! # Ok(()) }
//! ```

mod answers;
mod archive_mounts;
mod client;
pub mod core;
mod doubts;
mod error;
mod evicted;
mod follower;
mod hashed;
mod holds;
mod link;
mod listed;
mod own_prefixes;
mod restrictions;
mod run_counts;
mod run_life;
mod scrubbing;
mod versions;
mod writers;

pub use bytes::Bytes;
pub use chunkcast_net::ClusterFile;
pub use chunkcast_transfer::{Hold, SenderCounters, Transport};
pub use chunkcast_wire::{
    Amount, ArchiveAt, Archived, ChunkId, ClusterStatus, Commit, CommitTime, Cursor, Placement,
    Queued, QuotaUse, Record, RetiredPage, Run, RunPage, RunStage, RunState, RunStep, RunSummary,
    ServerId, Wait,
};

pub use self::client::{Client, ConnectError, Options, Page, default_key};
pub use self::core::Located;
pub use self::error::{Error, ErrorKind, PutError};
pub use self::follower::Follower;
pub use self::hashed::Hashed;
pub use self::holds::{KnownHolds, RunHold};
pub use self::link::Port;
