//! What the transfers of one write carry.

use bytes::Bytes;
use chunkcast_wire::{Chunk, Suspects};

use super::item::Item;

pub struct Payload {
    pub chunks: Vec<Chunk>,
    /// The chunks' bytes, one after another.
    pub bytes: Bytes,
    /// Holders that do not count for this write, although the log may think them healthy. Only a
    /// write of a single chunk has any.
    pub suspects: Suspects,
}

impl Payload {
    pub fn of(items: &[Item], suspects: Suspects) -> Payload {
        assert!(items.len() == 1 || suspects.is_empty(), "a chunk with suspects travels alone");
        let bytes = match items {
            [item] => item.bytes.clone(),
            _ => items.iter().map(|item| &item.bytes[..]).collect::<Vec<_>>().concat().into(),
        };
        Payload { chunks: items.iter().map(|item| item.chunk.clone()).collect(), bytes, suspects }
    }

    pub fn size(&self) -> u32 {
        self.bytes.len() as u32
    }
}
