//! How chunks lie in a segment: each is a header that describes it, then its bytes.
//!
//! A header is `MAGIC`, a CRC-32C, the length of the rest (u16), and the encoded [`Chunk`]. The
//! checksum also covers the record's position, so a segment stored *as* a chunk fools no scan.

use std::ops::Range;

use bytes::Bytes;
use chunkcast_disk::{BLOCK_BYTES, is_aligned};
use chunkcast_wire::{Chunk, MAX_CHUNK_BYTES, codec};
use serde::{Deserialize, Serialize};

use crate::BLOCK;
use crate::buffer::{Buffer, Buffers};

/// From this size on a record has its blocks to itself and its header takes a whole one, so that
/// its bytes are written without a copy. Smaller records are packed.
pub(crate) const LARGE_BYTES: usize = 256 << 10;
pub(crate) const MAGIC: [u8; 4] = *b"\xccrec";

/// Where a record is. No place is ever used twice, so giving it back twice does no harm.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Extent {
    pub segment: u32,
    pub start: u64,
    pub header_bytes: u16,
    pub size: u32,
}

impl Extent {
    fn new(segment: u32, start: u64, header_bytes: usize, size: u32) -> Extent {
        let header_bytes = if size as usize >= LARGE_BYTES { BLOCK_BYTES } else { header_bytes };
        Extent { segment, start, header_bytes: header_bytes as u16, size }
    }

    pub fn payload(&self) -> Range<u64> {
        let start = self.start + u64::from(self.header_bytes);
        start..start + u64::from(self.size)
    }

    pub fn end(&self) -> u64 {
        let end = self.payload().end;
        if self.size as usize >= LARGE_BYTES { end.next_multiple_of(BLOCK) } else { end }
    }

    /// The bytes of the blocks that no other record shares.
    pub fn own_blocks(&self) -> Range<u64> {
        self.start.next_multiple_of(BLOCK)..self.end() / BLOCK * BLOCK
    }

    /// Whether a record could be here. It keeps the sums above in range, and reads bounded.
    pub fn is_possible(&self) -> bool {
        self.segment < u32::MAX && self.start < 1 << 48 && self.size as usize <= MAX_CHUNK_BYTES
    }
}

fn checksum(segment: u32, start: u64, body: &[u8]) -> [u8; 4] {
    let position = crc32c::crc32c_append(segment, &start.to_le_bytes());
    crc32c::crc32c_append(position, body).to_le_bytes()
}

fn encode_header(segment: u32, start: u64, chunk: &Chunk) -> Vec<u8> {
    let body = codec::encode(chunk);
    let len = (body.len() as u16).to_le_bytes();
    [&MAGIC[..], &checksum(segment, start, &body), &len, &body].concat()
}

/// The record at `start` of `segment`, if `bytes` begin with its header.
#[cfg(feature = "faults")]
pub(crate) fn decode_header(segment: u32, start: u64, bytes: &[u8]) -> Option<(Chunk, Extent)> {
    let (sum, rest) = bytes.strip_prefix(&MAGIC)?.split_first_chunk()?;
    let (len, rest) = rest.split_first_chunk()?;
    let body = rest.get(..usize::from(u16::from_le_bytes(*len)))?;
    if *sum != checksum(segment, start, body) {
        return None;
    }
    let chunk: Chunk = codec::decode(body).ok()?;
    let extent = Extent::new(segment, start, bytes.len() - rest.len() + body.len(), chunk.size);
    extent.is_possible().then_some((chunk, extent))
}

/// Records laid out for one write of whole blocks.
pub(crate) struct Layout<'a> {
    /// In the order in which the chunks were given.
    pub extents: Vec<Extent>,
    pub end: u64,
    /// Everything that had to be copied, and the padding.
    staged: Buffer,
    staged_bytes: usize,
    /// Bytes that are written from where they are, each after so much of `staged`.
    borrowed: Vec<(usize, &'a [u8])>,
}

/// The whole blocks of `bytes` that direct I/O can take as they are, and the rest.
fn split_borrowable(bytes: &[u8]) -> (&[u8], &[u8]) {
    let (blocks, rest) = bytes.split_at(bytes.len() / BLOCK_BYTES * BLOCK_BYTES);
    if bytes.len() >= LARGE_BYTES && is_aligned(blocks) { (blocks, rest) } else { (&[], bytes) }
}

impl<'a> Layout<'a> {
    /// `start` is on a block boundary.
    pub fn new(segment: u32, start: u64, chunks: &[&'a (Chunk, Bytes)], pool: &Buffers) -> Self {
        let room = |(_, bytes): &&(Chunk, Bytes)| 3 * BLOCK_BYTES + split_borrowable(bytes).1.len();
        let mut layout = Layout {
            extents: Vec::with_capacity(chunks.len()),
            end: start,
            staged: pool.take(chunks.iter().map(room).sum()),
            staged_bytes: 0,
            borrowed: Vec::new(),
        };
        for (chunk, bytes) in chunks {
            if bytes.len() >= LARGE_BYTES {
                layout.pad_to(layout.end.next_multiple_of(BLOCK));
            }
            let header = encode_header(segment, layout.end, chunk);
            let extent = Extent::new(segment, layout.end, header.len(), chunk.size);
            layout.copy(&header);
            layout.pad_to(extent.payload().start);
            let (blocks, rest) = split_borrowable(bytes);
            if !blocks.is_empty() {
                layout.borrowed.push((layout.staged_bytes, blocks));
                layout.end += blocks.len() as u64;
            }
            layout.copy(rest);
            layout.pad_to(extent.end());
            layout.extents.push(extent);
        }
        layout.pad_to(layout.end.next_multiple_of(BLOCK));
        layout
    }

    fn advance(&mut self, len: usize) -> &mut [u8] {
        self.staged_bytes += len;
        self.end += len as u64;
        &mut self.staged[self.staged_bytes - len..self.staged_bytes]
    }

    fn copy(&mut self, bytes: &[u8]) {
        self.advance(bytes.len()).copy_from_slice(bytes);
    }

    fn pad_to(&mut self, end: u64) {
        self.advance((end - self.end) as usize).fill(0);
    }

    pub fn parts(&self) -> Vec<&[u8]> {
        let mut parts = Vec::new();
        let mut from = 0;
        for &(to, blocks) in &self.borrowed {
            parts.extend([&self.staged[from..to], blocks]);
            from = to;
        }
        parts.push(&self.staged[from..self.staged_bytes]);
        parts
    }
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::ChunkId;

    use super::*;

    #[test]
    fn assembled_chunks_are_not_copied_and_headers_hold_only_in_place() {
        let chunks = [5, 8000, LARGE_BYTES + 1, 0].map(|size| {
            let mut assembly = crate::assembler()(size);
            assembly.put(0, &vec![9; size]);
            let bytes = assembly.finish();
            (Chunk::of(ChunkId::new("run/1").unwrap(), &bytes).unwrap(), bytes)
        });
        let layout = Layout::new(3, 0, &chunks.each_ref(), &Buffers::default());
        assert_eq!(layout.parts()[1].as_ptr(), chunks[2].1.as_ptr());
        assert!(layout.parts().into_iter().all(is_aligned));

        let file = layout.parts().concat();
        for ((chunk, bytes), extent) in chunks.iter().zip(&layout.extents) {
            let record = &file[extent.start as usize..];
            assert_eq!(decode_header(3, extent.start, record), Some((chunk.clone(), *extent)));
            assert_eq!(decode_header(3, extent.start + BLOCK, record), None);
            assert!(file[extent.payload().start as usize..].starts_with(bytes));
        }
    }

    #[test]
    fn fuzz_record_header() {
        bolero::check!().for_each(|bytes: &[u8]| {
            decode_header(0, 0, bytes);
            let len = (bytes.len() as u16).to_le_bytes();
            decode_header(0, 0, &[&MAGIC[..], &checksum(0, 0, bytes), &len, bytes].concat());
        });
    }
}
