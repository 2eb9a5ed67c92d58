//! The logic of a series, with no I/O and no clock.
//!
//! A block's packs form a *chain*: links 0, 1, 2 and so on, up to the first name that is free. **The
//! first link that has a frame decides it.** Links never change and chains only grow, so a decision
//! stands for ever. [`WriterCore`] and [`ChainView`] are the two sides of that rule.

mod buffers;
mod chain;
mod view;
mod writer;

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use chunkcast_wire::{ChunkId, Placement, Record};

pub use self::view::{ChainView, Extent, Need};
pub use self::writer::{LINGER, WriterCore};
use crate::Error;
pub use crate::format::{Block, Index, Layout, Slots};

/// What a [`WriterCore`] asks of a client.
#[derive(Clone, Debug)]
pub enum Call {
    Put(ChunkId, Bytes),
    Get(ChunkId),
    GetRange(ChunkId, Range<u64>),
    /// One page.
    List {
        prefix: String,
        after: Option<ChunkId>,
    },
}

#[derive(Clone, Debug)]
pub enum Reply {
    Placed(Placement),
    Bytes(Bytes),
    Listed(Vec<Record>),
}

#[derive(Debug)]
pub enum Effect {
    /// Its end goes to [`WriterCore::on_reply`].
    Call {
        token: u64,
        call: Call,
        /// How long its pack has waited already, which counts towards a refusal.
        waited: Duration,
        timeout: Duration,
    },
    Answer(Answers),
}

/// One put of a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ticket {
    pub number: u64,
    /// Whatever the caller gave with it.
    pub tag: u64,
}

/// Puts that have ended alike. Each put is answered exactly once.
#[derive(Clone, Debug)]
pub struct Answers {
    pub module: u16,
    pub frames: Vec<Ticket>,
    /// `Ok` means that each frame is verified and fsynced on the three servers named.
    pub result: Result<Placement, Error>,
    /// After an error, each frame as it was put, so that it can be put again or kept elsewhere.
    pub failed_bytes: Vec<Bytes>,
}
