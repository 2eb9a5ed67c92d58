//! What the transfers of one write carry.

use chunkcast_wire::{Chunk, ChunkList, MAX_CONTROL_BYTES, Rope, Suspects, Time, codec};

use super::batcher::BASE_BATCH_BYTES;
use super::item::Item;

/// What an offer has left for naming chunks.
pub const OFFER_ROOM_BYTES: usize = MAX_CONTROL_BYTES - 107;

/// An upper bound on what that takes.
pub fn naming_bytes(chunk: &Chunk) -> usize {
    37 + chunk.id.as_str().len()
}

pub struct Payload {
    pub chunks: Vec<Chunk>,
    pub chunk_list: Option<ChunkList>,
    /// The chunks' bytes, one after another, and then any list of them.
    pub bytes: Rope,
    /// Holders that do not count for this write, although the log may think them healthy. Only a
    /// write of a single chunk has any.
    pub suspects: Suspects,
    /// Its place in the servers' lines dates from then, however often it starts afresh.
    pub first_tried_at: Option<Time>,
}

impl Payload {
    pub fn of(items: &[Item], suspects: Suspects) -> Payload {
        assert!(items.len() == 1 || suspects.is_empty(), "a chunk with suspects travels alone");
        let chunks = Vec::from_iter(items.iter().map(|item| item.chunk.clone()));
        // A transfer that asks for credit may take many offers, and a batch's names go only once.
        let bytes: usize = items.iter().map(|item| item.bytes.len()).sum();
        let fit_offer = (items.len() == 1 || bytes <= BASE_BATCH_BYTES)
            && chunks.iter().map(naming_bytes).sum::<usize>() <= OFFER_ROOM_BYTES;
        let list = (!fit_offer).then(|| codec::encode(&chunks));
        let chunk_list = list.as_ref().map(|list| ChunkList {
            start: chunks.iter().map(|chunk| chunk.size).sum(),
            bytes: list.len().try_into().expect("a batch has few chunks, and IDs are short"),
        });
        let parts = items.iter().map(|item| item.bytes.clone()).chain(list.map(Into::into));
        Payload { chunks, chunk_list, bytes: parts.collect(), suspects, first_tried_at: None }
    }

    pub fn chunks_for_offer(&self) -> Vec<Chunk> {
        if self.chunk_list.is_some() { Vec::new() } else { self.chunks.clone() }
    }

    pub fn total_bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn size(&self) -> u32 {
        self.total_bytes() as u32
    }
}
