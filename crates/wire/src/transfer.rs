//! The control packets of one transfer. `docs/internals/transfer.md` says when each is sent.

use serde::{Deserialize, Serialize};

use crate::frame::{HEADER_BYTES, IP_UDP_BYTES, SEAL_BYTES};
use crate::{Chunk, Placement, Refusal, ServerId, Stamp, Suspects, TransferId};

/// What IP, UDP, our header and the seal add to a data packet's payload.
pub const DATA_OVERHEAD_BYTES: usize = IP_UDP_BYTES + HEADER_BYTES + SEAL_BYTES;
/// The most chunks that share one transfer. Each has a bit in a [`ChunkSet`].
pub const MAX_BATCH_CHUNKS: usize = 32;
/// What a control packet may carry so that, with its headers, it fits an MTU of 1,500 bytes.
pub const MAX_CONTROL_BYTES: usize = 1500 - DATA_OVERHEAD_BYTES;
/// The most transfers that one [`Poll`] asks about.
pub const MAX_POLLED_TRANSFERS: usize = 128;

/// All that a writer has to say about a transfer. It is sent first and again on every change, so
/// any one copy announces the transfer, names keepers, marks the end of data and polls for status.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    pub transfer: TransferId,
    /// Counts this transfer's offers from 1. Only a higher one has any effect.
    pub serial: u32,
    /// The transfer carries these chunks' bytes one after another, with nothing between them. There
    /// is at least one, and at most [`MAX_BATCH_CHUNKS`].
    pub chunks: Vec<Chunk>,
    pub piece_bytes: u16,
    /// A server that hears the offer but is not listed has no part in the transfer.
    pub duties: Vec<Duty>,
    /// Every piece below this has been sent.
    pub sent: u32,
    /// Every repair that the writer was asked for has been sent.
    pub repaired: bool,
    pub stamp: Stamp,
    /// The stamp of the last data sent.
    pub data_stamp: Stamp,
    /// The writer's smoothed round trip, to which receivers scale their timers.
    pub round_trip_us: u32,
    /// The writer's oldest open transfer is this many IDs back. All before it are released.
    pub oldest_open: u32,
    /// Holders that the keepers' copies may replace. Only a retry names any.
    pub suspects: Option<Suspects>,
}

impl Offer {
    /// The number of bytes that the transfer carries.
    pub fn size(&self) -> u64 {
        self.chunks.iter().map(|chunk| u64::from(chunk.size)).sum()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Duty {
    pub server: ServerId,
    /// Ask for missing pieces and store the chunk. Otherwise hold what arrives, as a spare.
    pub keep: bool,
    /// Send a status now, and from now on at every step.
    pub answer: bool,
}

/// Asks one server for a [`Status`]. One poll covers every transfer that the writer waits for there.
/// With no transfers it only asks for the server's condition.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Poll {
    pub stamp: Stamp,
    pub transfers: Vec<TransferId>,
}

/// All that a server has to tell one writer at this moment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub report: Report,
    pub transfers: Vec<TransferStatus>,
}

/// A member's word about one transfer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransferStatus {
    pub transfer: TransferId,
    /// The newest offer heard.
    pub serial: u32,
    pub progress: Progress,
    /// The log's verdicts so far. Chunks that travel together nearly always share one.
    pub verdicts: Vec<(Verdict, ChunkSet)>,
}

/// Bit `n` stands for the chunk at index `n` of [`Offer::chunks`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkSet(u32);

impl ChunkSet {
    pub fn insert(&mut self, index: usize) {
        assert!(index < MAX_BATCH_CHUNKS, "a batch has no more chunks than the set has bits");
        self.0 |= 1 << index;
    }

    pub fn iter(self) -> impl Iterator<Item = usize> {
        (0..MAX_BATCH_CHUNKS).filter(move |index| self.0 >> index & 1 == 1)
    }
}

/// How far a member has come with a transfer. From `Writing` on, this is the stage of the chunk that
/// is furthest behind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Progress {
    /// The answer to a poll for a transfer whose offer was lost, or was forgotten in a restart.
    Unknown,
    /// It has `have` pieces, and grants those below `limit`. A spare gets no further than this.
    Receiving {
        have: u32,
        limit: u32,
    },
    /// It has every piece, and has handed the chunks to its disk.
    Writing,
    Stored,
    Counted,
    Decided,
    /// It refuses the offer, or could not keep one of the chunks.
    Failed(Refusal),
}

/// How far a keeper has come with a chunk that it has in full.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// Verified and fsynced; the claim is sent.
    Stored,
    /// The log has the claim.
    Counted,
    Decided(Verdict),
    Failed(Refusal),
}

/// The log's decision on a write, as a server passes it to the writer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// This transfer's claim helped to commit the chunk, and the speaker has durably noted that it
    /// is one of the three holders.
    Placed(Placement),
    /// These bytes are committed, but need more copies before a write is acknowledged.
    Short(Placement),
    /// The ID is committed with other bytes.
    Conflict,
    /// The ID's run is retired.
    Retired,
    /// These bytes were committed already, and the log knows of nothing wrong with the holders. That
    /// may be out of date, so the writer must hear from each. If the speaker is one of them, it has
    /// verified its copy and durably noted so.
    Found(Placement),
}

/// A server's condition, which holds for all of a writer's transfers and outlives them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    pub server: ServerId,
    /// The stamp of the offer or poll that this answers at once, if any.
    pub echo: Option<Stamp>,
    /// The stamp of the last data that came from this writer.
    pub arrived: Option<Stamp>,
    /// What a new offer would be told.
    pub refusal: Option<Refusal>,
    /// The pace at which this writer may spend its credit. `u32::MAX` is no limit.
    pub share_kb_s: u32,
    /// What the port carries for all writers together. `u32::MAX` if no limit has shown.
    pub capacity_kb_s: u32,
    /// How much of that has been in use lately, or of the process that reads it, if that is more.
    pub load_percent: u8,
    /// How long a chunk takes from complete to fsynced.
    pub disk_us: u32,
}

/// Asks the writer for pieces again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Nack {
    pub transfer: TransferId,
    /// All that was sent up to this stamp has arrived or is lost. Later repairs may be under way.
    pub settled: Stamp,
    pub pieces: PieceSet,
}

/// Bit `n % 8` of byte `n / 8` stands for piece `first + n`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PieceSet {
    pub first: u32,
    pub bits: Vec<u8>,
}

impl PieceSet {
    /// Keeps a packet that carries the set within an MTU of 1,500 bytes.
    pub const MAX_BYTES: usize = 1024;

    /// As many of `rising` as fit.
    pub fn of(rising: impl IntoIterator<Item = u32>) -> PieceSet {
        let mut rising = rising.into_iter().peekable();
        let first = rising.peek().copied().unwrap_or(0);
        let mut bits = Vec::new();
        for n in rising.map(|piece| (piece - first) as usize) {
            if n / 8 >= Self::MAX_BYTES {
                break;
            }
            bits.resize(n / 8 + 1, 0);
            bits[n / 8] |= 1 << (n % 8);
        }
        PieceSet { first, bits }
    }

    pub fn iter(&self) -> impl Iterator<Item = u32> {
        (0..self.bits.len().min(Self::MAX_BYTES) * 8)
            .filter(|n| self.bits[n / 8] >> (n % 8) & 1 == 1)
            .filter_map(|n| self.first.checked_add(n as u32))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_piece_set_holds_what_fits() {
        let set = PieceSet::of([5, 6, 70, 8196, 8197]);
        assert_eq!(set.iter().collect::<Vec<_>>(), [5, 6, 70, 8196]);
        assert_eq!(PieceSet { first: u32::MAX, bits: vec![3] }.iter().count(), 1);
    }
}
