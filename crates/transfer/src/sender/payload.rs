//! What the transfers of one write carry.

use std::ops::Range;

use bytes::Bytes;
use chunkcast_wire::{Chunk, Suspects};

use super::item::Item;

pub struct Payload {
    pub chunks: Vec<Chunk>,
    /// Each chunk's bytes, with the offset in the transfer at which they end.
    parts: Vec<(usize, Bytes)>,
    /// Holders that do not count for this write, although the log may think them healthy. Only a
    /// write of a single chunk has any.
    pub suspects: Suspects,
}

impl Payload {
    pub fn of(items: &[Item], suspects: Suspects) -> Payload {
        assert!(items.len() == 1 || suspects.is_empty(), "a chunk with suspects travels alone");
        let mut end = 0;
        let part = |item: &Item| {
            end += item.bytes.len();
            (end, item.bytes.clone())
        };
        let parts = items.iter().map(part).collect();
        Payload { chunks: items.iter().map(|item| item.chunk.clone()).collect(), parts, suspects }
    }

    pub fn total_bytes(&self) -> usize {
        self.parts.last().map_or(0, |&(end, _)| end)
    }

    pub fn size(&self) -> u32 {
        self.total_bytes() as u32
    }

    /// A range of the chunks' bytes, one after another. It is copied only if it spans several.
    pub fn slice(&self, range: Range<usize>) -> Bytes {
        let parts = &self.parts[self.parts.partition_point(|&(end, _)| end <= range.start)..];
        let within = |&(end, ref bytes): &(usize, Bytes)| {
            let start = end - bytes.len();
            range.start.max(start) - start..range.end.min(end) - start
        };
        match parts.first() {
            Some(part @ (end, bytes)) if range.end <= *end => bytes.slice(within(part)),
            _ => {
                let mut joined = Vec::with_capacity(range.len());
                for part in parts.iter().take_while(|(end, bytes)| end - bytes.len() < range.end) {
                    joined.extend_from_slice(&part.1[within(part)]);
                }
                joined.into()
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::{ChunkId, Time};

    use super::*;

    #[test]
    fn every_range_of_a_batch_has_the_right_bytes() {
        let contents: [&[u8]; 6] = [b"", b"abc", b"", b"d", b"efgh", b""];
        let items = contents.map(|bytes| {
            let chunk = Chunk::of(ChunkId::new("run/1").unwrap(), bytes).unwrap();
            Item::new(Time::ZERO, 1, chunk, bytes.into(), Time::NEVER)
        });
        let (payload, whole) = (Payload::of(&items, Suspects::default()), contents.concat());
        assert_eq!(payload.total_bytes(), whole.len());
        for (start, end) in (0..=whole.len()).flat_map(|end| (0..=end).map(move |it| (it, end))) {
            assert_eq!(payload.slice(start..end), whole[start..end]);
        }
    }
}
