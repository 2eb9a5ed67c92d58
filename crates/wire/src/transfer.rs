//! The control packets of one transfer. `docs/internals/transfer.md` says when each is sent.

use std::fmt;

use std::ops::Range;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::frame::{HEADER_BYTES, IP_UDP_BYTES, SEAL_BYTES};
use crate::{Chunk, Placement, Refusal, ServerId, Stamp, Suspects, TransferId, codec};

/// What IP, UDP, our header and the seal add to a data packet's payload.
pub const DATA_OVERHEAD_BYTES: usize = IP_UDP_BYTES + HEADER_BYTES + SEAL_BYTES;
/// The most chunks that share one transfer. Each has a bit in a [`ChunkSet`].
pub const MAX_BATCH_CHUNKS: usize = 128;
/// What a control packet may carry so that, with its headers, it fits the least MTU that a cluster may have.
pub const MAX_CONTROL_BYTES: usize = 1280 - DATA_OVERHEAD_BYTES;
/// The most transfers that one [`Poll`] asks about.
pub const MAX_POLLED_TRANSFERS: usize = 128;
// An ID takes nine bytes at most.
const _: () = assert!(9 * MAX_POLLED_TRANSFERS + 16 <= MAX_CONTROL_BYTES);

/// All that a writer has to say about a transfer. It is sent first and again on every change, so
/// any one copy announces the transfer, names keepers, marks the end of data and polls for status.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Offer {
    pub transfer: TransferId,
    /// Counts this transfer's offers from 1. Only a higher one has any effect.
    pub serial: u32,
    /// The transfer carries these chunks' bytes, at their [`places_in_transfer`]. There
    /// is at least one, and at most [`MAX_BATCH_CHUNKS`].
    pub chunks: Vec<Chunk>,
    /// In place of `chunks`, if a packet has no room for them.
    #[serde(skip)]
    pub chunk_list: Option<ChunkList>,
    pub piece_bytes: u16,
    /// A server that hears the offer but is not listed has no part in the transfer.
    pub duties: Vec<Duty>,
    /// Each member passes the data on to the one that follows it in `duties`.
    pub chained: bool,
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
    /// How long ago the write was first offered, in this transfer or another. The oldest go first.
    pub age_ms: u32,
    /// The share that ports usually grant this writer, towards which each pulls its own.
    pub usual_kb_s: u32,
    /// Holders that the keepers' copies may replace. Only a retry names any.
    pub suspects: Option<Suspects>,
}

impl Offer {
    /// The number of bytes that the transfer carries.
    pub fn size(&self) -> u64 {
        let with_list = |list: ChunkList| u64::from(list.start) + u64::from(list.bytes);
        self.chunk_list.map_or_else(|| total_size(&self.chunks), with_list)
    }

    pub fn has_possible_chunks(&self) -> bool {
        let count = if self.chunk_list.is_some() { 0..=0 } else { 1..=MAX_BATCH_CHUNKS };
        count.contains(&self.chunks.len())
    }
}

/// `chunk_list` follows only an offer that names no chunk, so it costs the others nothing.
impl Serialize for Offer {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        #[derive(Serialize)]
        struct Fields<'a>(#[serde(with = "Offer")] &'a Offer);

        match self.chunks.is_empty() {
            true => (Fields(self), self.chunk_list).serialize(serializer),
            false => (Fields(self),).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Offer {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Offer, D::Error> {
        deserializer.deserialize_tuple(2, OfferVisitor)
    }
}

struct OfferVisitor;

impl<'de> Visitor<'de> for OfferVisitor {
    type Value = Offer;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an offer")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Offer, A::Error> {
        #[derive(Deserialize)]
        struct Fields(#[serde(with = "Offer")] Offer);

        let Fields(mut offer) =
            parts.next_element()?.ok_or_else(|| Error::invalid_length(0, &self))?;
        if offer.chunks.is_empty() {
            offer.chunk_list = parts.next_element()?.flatten();
        }
        Ok(offer)
    }
}

/// A store writes a chunk of this size or more straight from the memory in which it was received.
pub const LARGE_CHUNK_BYTES: usize = 256 << 10;
/// Direct I/O needs that memory to start at a multiple of this.
const LARGE_CHUNK_ALIGNMENT: u64 = 4096;

/// Where each of a transfer's chunks lies in it. They follow each other, but zeros align a large one.
pub fn places_in_transfer(chunks: &[Chunk]) -> impl Iterator<Item = Range<u64>> {
    chunks.iter().scan(0_u64, |end, chunk| {
        let is_large = chunk.size as usize >= LARGE_CHUNK_BYTES;
        let start = end.next_multiple_of(if is_large { LARGE_CHUNK_ALIGNMENT } else { 1 });
        *end = start + u64::from(chunk.size);
        Some(start..*end)
    })
}

fn total_size(chunks: &[Chunk]) -> u64 {
    places_in_transfer(chunks).last().map_or(0, |place| place.end)
}

/// Where a transfer carries the encoded list of its chunks: last, just after their bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkList {
    pub start: u32,
    pub bytes: u16,
}

impl ChunkList {
    /// `None` unless it describes just the bytes before it.
    pub fn read(self, transfer: &[u8]) -> Option<Vec<Chunk>> {
        let chunks: Vec<Chunk> = codec::decode(transfer.get(self.start as usize..)?).ok()?;
        let is_possible = (1..=MAX_BATCH_CHUNKS).contains(&chunks.len());
        (is_possible && total_size(&chunks) == u64::from(self.start)).then_some(chunks)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Duty {
    pub server: ServerId,
    /// Ask for missing pieces and store the chunk. Otherwise hold what arrives, as a spare.
    pub keep: bool,
    /// Send a status now, and from now on whenever there is news.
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

/// Bit `n` stands for the chunk at index `n` of its transfer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkSet(u128);

impl ChunkSet {
    pub fn insert(&mut self, index: usize) {
        assert!(index < MAX_BATCH_CHUNKS, "a batch has no more chunks than the set has bits");
        self.0 |= 1 << index;
    }

    pub fn iter(self) -> impl Iterator<Item = usize> {
        (0..self.span()).filter(move |index| self.0 >> index & 1 == 1)
    }

    /// One more than the highest index.
    pub fn span(self) -> usize {
        (u128::BITS - self.0.leading_zeros()) as usize
    }
}

/// How far a member has come with a transfer. From `Writing` on, this is the stage of the chunk that
/// is furthest behind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Progress {
    /// The answer to a poll for a transfer whose offer was lost, or was forgotten in a restart.
    Unknown,
    /// It has `have` pieces, and `seen` is the newest of them. Beyond that,
    /// `window` wire bytes may be under way, repairs included. A spare gets no further than this.
    Receiving {
        have: u32,
        seen: Seen,
        window: u32,
    },
    /// It has every piece, and has handed the chunks to its disk.
    Writing,
    Stored,
    Counted,
    Decided,
    /// It refuses the offer, or could not keep one of the chunks.
    Failed(Refusal),
}

/// A packet's place in the order in which a transfer's packets are sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seen {
    pub stamp: Stamp,
    /// Megabytes may share one stamp.
    pub piece: u32,
}

impl Seen {
    pub fn is_after(self, other: Seen) -> bool {
        (self.stamp.since(other.stamp), self.piece) > (0, other.piece)
    }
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
    /// The log takes no bytes under this ID. A voter says why.
    Barred,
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
    /// What has lately come in at the port, from all writers.
    pub carried_kb_s: u32,
    /// How much of the capacity has been in use lately, or of the process that reads it, if that is more.
    pub load_percent: u8,
    /// How many transfers, of all writers, have data for it.
    pub transfers: u16,
    /// How long a chunk takes from complete to fsynced.
    pub disk_us: u32,
    /// Of the disks that it now writes to.
    pub disk_class: crate::DiskClass,
}

/// Asks the writer for pieces again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Nack {
    pub transfer: TransferId,
    /// All that was sent up to this stamp has arrived or is lost. Later repairs may be under way.
    pub settled: Stamp,
    pub pieces: PieceSet,
    /// The asker loses packets all the time, so the other members are unlikely to lack the same ones.
    pub alone: bool,
}

/// Bit `n % 8` of byte `n / 8` stands for piece `first + n`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PieceSet {
    pub first: u32,
    pub bits: Vec<u8>,
}

impl PieceSet {
    /// Keeps a packet that carries the set within [`MAX_CONTROL_BYTES`].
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
    fn only_a_large_chunk_is_aligned_in_its_transfer() {
        let small = Chunk::of("run/0".parse().unwrap(), b"").unwrap();
        let chunks = [262_145, 5, 262_144, 262_143, 1].map(|size| Chunk { size, ..small.clone() });
        let starts = Vec::from_iter(places_in_transfer(&chunks).map(|place| place.start));
        assert_eq!(starts, [0, 262_145, 266_240, 528_384, 790_527]);
        assert_eq!(total_size(&chunks), 790_528);
    }

    #[test]
    fn a_piece_set_holds_what_fits() {
        let set = PieceSet::of([5, 6, 70, 8196, 8197]);
        assert_eq!(set.iter().collect::<Vec<_>>(), [5, 6, 70, 8196]);
        assert_eq!(PieceSet { first: u32::MAX, bits: vec![3] }.iter().count(), 1);
    }
}
