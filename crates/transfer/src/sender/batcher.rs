//! Small chunks that wait for a transfer to share.
//!
//! A transfer costs about the same packets and wake-ups whether it carries one small chunk or twenty.
//! The rule is Nagle's (RFC 896): a chunk goes at once while few batches are open, so a lone write
//! never waits. Otherwise it waits until one of those is decided, or until a batch is full. The slower
//! the cluster answers, the larger the batches grow, and the less work each chunk makes.

use std::collections::BTreeMap;

use chunkcast_wire::timeouts::BATCH_DELAY_MAX;
use chunkcast_wire::{Chunk, MAX_BATCH_CHUNKS, MAX_CONTROL_BYTES, Time};

use super::item::Item;

/// A larger chunk gains little from sharing, and would be copied for it.
const MAX_SHARING_CHUNK_BYTES: u32 = 64 << 10;
const MAX_BATCH_BYTES: usize = 240 << 10;
/// With this many batches open, one that is not full waits.
const MAX_OPEN_FOR_PARTIAL_BATCH: usize = 4;
/// Upper bounds on the encoded size of an offer with no chunks, and of a chunk besides its ID.
const OFFER_BYTES: usize = 96;
const CHUNK_BYTES: usize = 37;

/// Holds the chunks by their numbers, which give the order in which they were started.
#[derive(Default)]
pub struct Batcher {
    /// Bounded by the caller, who holds these chunks' bytes too.
    pub waiting: BTreeMap<u64, Item>,
}

impl Batcher {
    pub fn accepts(chunk: &Chunk) -> bool {
        chunk.size <= MAX_SHARING_CHUNK_BYTES
    }

    /// When the next batch should go, given how many are open now.
    pub fn due_at(&self, open_batches: usize) -> Time {
        let Some((_, oldest)) = self.waiting.first_key_value() else { return Time::NEVER };
        if open_batches < MAX_OPEN_FOR_PARTIAL_BATCH || self.fitting() < self.waiting.len() {
            return Time::ZERO;
        }
        // The open batches may be stuck behind a fault that the next one would not meet.
        oldest.started_at + BATCH_DELAY_MAX
    }

    /// Takes the oldest chunks, as many as fit one transfer.
    pub fn take_batch(&mut self) -> Vec<Item> {
        let count = self.fitting();
        (0..count).filter_map(|_| self.waiting.pop_first()).map(|(_, item)| item).collect()
    }

    /// Every offer names all the chunks of its transfer, and must fit one packet.
    fn fitting(&self) -> usize {
        let (mut offer_bytes, mut data_bytes) = (OFFER_BYTES, 0);
        let fits = |item: &&Item| {
            offer_bytes += CHUNK_BYTES + item.chunk.id.as_str().len();
            data_bytes += item.bytes.len();
            offer_bytes <= MAX_CONTROL_BYTES && data_bytes <= MAX_BATCH_BYTES
        };
        self.waiting.values().take(MAX_BATCH_CHUNKS).take_while(fits).count()
    }
}
