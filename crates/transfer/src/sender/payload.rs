//! What the transfers of one write carry.

use chunkcast_wire::{Chunk, Rope, Suspects};

use super::item::Item;

pub struct Payload {
    pub chunks: Vec<Chunk>,
    /// The chunks' bytes, one after another.
    pub bytes: Rope,
    /// Holders that do not count for this write, although the log may think them healthy. Only a
    /// write of a single chunk has any.
    pub suspects: Suspects,
}

impl Payload {
    pub fn of(items: &[Item], suspects: Suspects) -> Payload {
        assert!(items.len() == 1 || suspects.is_empty(), "a chunk with suspects travels alone");
        let bytes = items.iter().map(|item| item.bytes.clone()).collect();
        Payload { chunks: items.iter().map(|item| item.chunk.clone()).collect(), bytes, suspects }
    }

    pub fn total_bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn size(&self) -> u32 {
        self.total_bytes() as u32
    }
}
