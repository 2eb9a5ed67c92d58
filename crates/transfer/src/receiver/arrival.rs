//! Handing out the front of a large chunk while the rest arrives, so that the disk can start early.

use std::collections::BTreeMap;

use bytes::Bytes;
use chunkcast_wire::Chunk;

/// A prefix is a multiple of this, and so a whole number of disk blocks and of BLAKE3 subtrees.
pub const PREFIX_STEP_BYTES: usize = 256 << 10;
/// A smaller chunk arrives too quickly for an extra write to gain anything.
pub const MIN_CHUNK_BYTES: usize = 1 << 20;

/// Names the bytes of one transfer. Two transfers of one chunk may bring different bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ArrivalId(pub u64);

/// An arrival is a series of ever longer prefixes. It ends with a [`Keep`](super::Keep) that has its
/// ID, or else with `Abandoned`.
#[derive(Clone, Debug)]
pub enum Arrival {
    /// The chunk's first bytes, which are **not verified**.
    Prefix { chunk: Chunk, bytes: Bytes },
    /// The transfer has ended before the chunk was whole.
    Abandoned,
}

/// Holds only the latest news of each arrival, so it is bounded by the number of transfers.
#[derive(Default)]
pub struct ArrivalQueue {
    news: BTreeMap<ArrivalId, Arrival>,
    last_id: u64,
}

impl ArrivalQueue {
    /// Gives the transfer an ID if this is its first prefix.
    pub fn push_prefix(&mut self, id: &mut Option<ArrivalId>, chunk: Chunk, bytes: Bytes) {
        let id = id.get_or_insert_with(|| {
            self.last_id += 1;
            ArrivalId(self.last_id)
        });
        self.news.insert(*id, Arrival::Prefix { chunk, bytes });
    }

    pub fn abandon(&mut self, id: Option<ArrivalId>) {
        self.news.extend(id.map(|id| (id, Arrival::Abandoned)));
    }

    /// The whole chunk replaces a prefix that nobody has taken yet.
    pub fn complete(&mut self, id: Option<ArrivalId>) {
        if let Some(id) = id {
            self.news.remove(&id);
        }
    }

    pub fn pop(&mut self) -> Option<(ArrivalId, Arrival)> {
        self.news.pop_first()
    }
}
