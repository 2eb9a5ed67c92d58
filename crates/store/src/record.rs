//! How chunks lie in a segment: each is a header that describes it, then its bytes.
//!
//! A header is `MAGIC`, the segment's generation (u32), a CRC-32C, the length of the rest (u16), and
//! the encoded [`Chunk`]. The checksum also covers the record's position, so a segment stored *as* a
//! chunk fools no scan. The generation tells a record from what its file held before.
//!
//! A large record's header has a block to itself, whose end holds the chunk's [`Subtrees`]. They are
//! checked against the digest when they are used, and older records have zeros there.
//!
//! In format 1 files were never reused, and a header had another magic and no generation.

use std::ops::Range;

use bytes::Bytes;
use chunkcast_disk::{BLOCK_BYTES, is_aligned};
use chunkcast_sys::copy_streaming;
use chunkcast_wire::{Chunk, Digest, MAX_CHUNK_BYTES, MAX_ID_BYTES, Subtrees, codec};
use serde::{Deserialize, Serialize};

use crate::BLOCK;
use crate::buffer::{Buffer, Buffers, LARGE_BYTES};

pub(crate) const MAGIC_START: u8 = 0xcc;
const MAGIC: [u8; 4] = [MAGIC_START, b'r', b'e', b'2'];
const FORMAT_1_MAGIC: [u8; 4] = [MAGIC_START, b'r', b'e', b'c'];
/// Only the drive reads what is staged, so it is copied past the cache where that is worth a fence.
const MIN_STREAMED_BYTES: usize = 2 << 10;
/// Less is copied sooner than the kernel takes one more part.
const MIN_BORROWED_BYTES: usize = 2 << 10;
/// The most that a header takes besides the chunk's ID.
const MAX_HEADER_OVERHEAD_BYTES: u64 = 14 + 2 + 32 + 5;
/// Where the subtrees start in a large record.
pub(crate) const SUBTREES_OFFSET: usize = BLOCK_BYTES - Subtrees::MAX_BYTES;
const _: () = assert!(MAX_HEADER_OVERHEAD_BYTES as usize + MAX_ID_BYTES <= SUBTREES_OFFSET);

/// What a record is made of. Only a large one has subtrees, once it has been through [`hash`].
pub(crate) type Content = (Chunk, Bytes, Subtrees);

/// Fills in the subtrees, and says for each whether its bytes are exactly its chunk.
pub(crate) fn hash(contents: &mut [Content]) -> Vec<bool> {
    let small = contents.iter().map(|it| &it.1[..]).filter(|bytes| bytes.len() < LARGE_BYTES);
    let mut small = Digest::of_each(&Vec::from_iter(small)).into_iter();
    let is_sound = |(chunk, bytes, subtrees): &mut Content| {
        let digest = if bytes.len() < LARGE_BYTES {
            small.next()
        } else {
            *subtrees = Subtrees::of(bytes);
            subtrees.digest()
        };
        (bytes.len(), digest) == (chunk.size as usize, Some(chunk.digest))
    };
    contents.iter_mut().map(is_sound).collect()
}

/// One filling of a segment file. It is encoded as one number, which in format 1 was the file's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "u64", into = "u64")]
pub(crate) struct SegmentId {
    pub file: u32,
    pub generation: u32,
}

impl SegmentId {
    pub fn first_in(file: u32) -> SegmentId {
        SegmentId { file, generation: 1 }
    }

    /// The segment that overwrites this one.
    pub fn next(self) -> SegmentId {
        SegmentId { generation: self.generation + 1, ..self }
    }

    /// Such a file is large and has holes, so it is deleted instead of being overwritten.
    pub fn is_of_first_format(self) -> bool {
        self.generation == 0
    }

    pub fn is_possible(self) -> bool {
        self.file < u32::MAX && self.generation < u32::MAX
    }
}

impl From<u64> for SegmentId {
    fn from(number: u64) -> SegmentId {
        SegmentId { file: number as u32, generation: (number >> 32) as u32 }
    }
}

impl From<SegmentId> for u64 {
    fn from(id: SegmentId) -> u64 {
        u64::from(id.generation) << 32 | u64::from(id.file)
    }
}

/// A chunk's ID up to and with its last slash. Whatever retires one chunk of a directory retires all.
pub(crate) fn directory_of(chunk: &Chunk) -> &str {
    let id = chunk.id.as_str();
    id.rfind('/').map_or("", |slash| &id[..=slash])
}

/// The deepest directory that both `a` and `b` lie under.
pub(crate) fn shared_directory<'a>(a: &'a str, b: &str) -> &'a str {
    let shared = a.bytes().zip(b.bytes()).take_while(|(a, b)| a == b).count();
    let slash = a.as_bytes()[..shared].iter().rposition(|&byte| byte == b'/');
    slash.map_or("", |slash| &a[..=slash])
}

/// A record of `chunk` that follows one which ends at `end` reaches no further than this.
pub(crate) fn end_after(end: u64, chunk: &Chunk) -> u64 {
    let size = u64::from(chunk.size);
    if size >= LARGE_BYTES as u64 {
        end.next_multiple_of(BLOCK) + BLOCK + size.next_multiple_of(BLOCK)
    } else {
        end + MAX_HEADER_OVERHEAD_BYTES + chunk.id.as_str().len() as u64 + size
    }
}

/// Cuts a row of records into the parts that are laid out and written at once. Each part starts on a
/// fresh block. A disk is then at work on one part while the next is copied.
#[derive(Default)]
pub(crate) struct Parts {
    bytes: usize,
}

impl Parts {
    const BYTES: usize = 4 << 20;

    /// Whether a part ends with `chunk`, which is the next in the row.
    pub fn ends_with(&mut self, chunk: &Chunk) -> bool {
        self.bytes += chunk.size as usize;
        let ends = self.bytes >= Parts::BYTES;
        self.bytes *= usize::from(!ends);
        ends
    }
}

/// Where a record is. No two records ever have the same extent, because generations only rise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Extent {
    pub segment: SegmentId,
    pub start: u64,
    pub header_bytes: u16,
    pub size: u32,
}

impl Extent {
    fn new(segment: SegmentId, start: u64, header_bytes: usize, size: u32) -> Extent {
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

    /// Whether a record could be here. It keeps the sums above in range, and reads bounded.
    pub fn is_possible(&self) -> bool {
        self.segment.is_possible() && self.start < 1 << 48 && self.size as usize <= MAX_CHUNK_BYTES
    }
}

fn checksum(segment: SegmentId, start: u64, body: &[u8]) -> [u8; 4] {
    let mut sum = crc32c::crc32c_append(segment.file, &start.to_le_bytes());
    if !segment.is_of_first_format() {
        sum = crc32c::crc32c_append(sum, &segment.generation.to_le_bytes());
    }
    crc32c::crc32c_append(sum, body).to_le_bytes()
}

fn encode_header(segment: SegmentId, start: u64, chunk: &Chunk) -> Vec<u8> {
    let body = codec::encode(chunk);
    let len = (body.len() as u16).to_le_bytes();
    let generation = segment.generation.to_le_bytes();
    [&MAGIC[..], &generation, &checksum(segment, start, &body), &len, &body].concat()
}

/// The record at `start` of `file`, of whichever generation, if `bytes` begin with its header.
pub(crate) fn decode_header(file: u32, start: u64, bytes: &[u8]) -> Option<(Chunk, Extent)> {
    let (generation, rest) = match bytes.split_first_chunk()? {
        (&MAGIC, rest) => rest.split_first_chunk()?,
        (&FORMAT_1_MAGIC, rest) => (&[0; 4], rest),
        _ => return None,
    };
    let segment = SegmentId { file, generation: u32::from_le_bytes(*generation) };
    let (sum, rest) = rest.split_first_chunk()?;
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
    pub start: u64,
    pub end: u64,
    /// Everything that had to be copied, and the padding.
    staged: Buffer,
    staged_bytes: usize,
    /// Bytes that are written from where they are, each after so much of `staged`.
    borrowed: Vec<(usize, &'a [u8])>,
}

/// What the disk can take of `bytes` as they are, and the rest. Direct I/O takes only whole blocks.
fn split_borrowable(bytes: &[u8], is_in_memory: bool) -> (&[u8], &[u8]) {
    if is_in_memory && bytes.len() >= MIN_BORROWED_BYTES {
        return (bytes, &[]);
    }
    let (blocks, rest) = bytes.split_at(bytes.len() / BLOCK_BYTES * BLOCK_BYTES);
    if bytes.len() >= LARGE_BYTES && is_aligned(blocks) { (blocks, rest) } else { (&[], bytes) }
}

impl<'a> Layout<'a> {
    /// `start` is on a block boundary. A disk that is in memory copies from anywhere by itself.
    pub fn new(
        segment: SegmentId,
        start: u64,
        chunks: &[&'a Content],
        pool: &Buffers,
        is_in_memory: bool,
    ) -> Self {
        let end = chunks.iter().fold(0, |end, (chunk, ..)| end_after(end, chunk)) as usize;
        let borrowed: usize =
            chunks.iter().map(|(_, bytes, _)| split_borrowable(bytes, is_in_memory).0.len()).sum();
        // With few sizes, the pool is likely to have one.
        let room = (end.next_multiple_of(BLOCK_BYTES) - borrowed).next_power_of_two();
        let mut layout = Layout::empty(start, pool.take(room));
        for (chunk, bytes, subtrees) in chunks {
            if bytes.len() >= LARGE_BYTES {
                layout.pad_to(layout.end.next_multiple_of(BLOCK));
            }
            let extent = layout.add_header(segment, chunk, subtrees);
            layout.add_payload(bytes, is_in_memory);
            layout.pad_to(extent.end());
        }
        layout.pad_to(layout.end.next_multiple_of(BLOCK));
        layout
    }

    /// Lays out `part`, which lies at `offset` in the large `chunk`, whose record is at `start`. The
    /// header goes with the first part. Only the last part may end within a block.
    pub fn of_part(
        segment: SegmentId,
        start: u64,
        chunk: &Chunk,
        offset: usize,
        part: &'a [u8],
        pool: &Buffers,
    ) -> Self {
        assert!(chunk.size as usize >= LARGE_BYTES && offset.is_multiple_of(BLOCK_BYTES));
        let part_start = start + BLOCK + offset as u64;
        let staged = pool.take(2 * BLOCK_BYTES + split_borrowable(part, false).1.len());
        let mut layout = Layout::empty(if offset == 0 { start } else { part_start }, staged);
        if offset == 0 {
            layout.add_header(segment, chunk, &Subtrees::default());
        }
        layout.add_payload(part, false);
        layout.pad_to(layout.end.next_multiple_of(BLOCK));
        layout
    }

    /// Such a record's header again, once its subtrees are known.
    pub fn of_header(
        segment: SegmentId,
        start: u64,
        chunk: &Chunk,
        subtrees: &Subtrees,
        pool: &Buffers,
    ) -> Self {
        let mut layout = Layout::empty(start, pool.take(BLOCK_BYTES));
        layout.add_header(segment, chunk, subtrees);
        layout
    }

    fn empty(start: u64, staged: Buffer) -> Self {
        Layout {
            extents: Vec::new(),
            start,
            end: start,
            staged,
            staged_bytes: 0,
            borrowed: Vec::new(),
        }
    }

    fn add_header(&mut self, segment: SegmentId, chunk: &Chunk, subtrees: &Subtrees) -> Extent {
        let header = encode_header(segment, self.end, chunk);
        let extent = Extent::new(segment, self.end, header.len(), chunk.size);
        self.copy(&header);
        if chunk.size as usize >= LARGE_BYTES {
            self.pad_to(extent.start + SUBTREES_OFFSET as u64);
            self.copy(subtrees.as_bytes());
        }
        self.pad_to(extent.payload().start);
        self.extents.push(extent);
        extent
    }

    fn add_payload(&mut self, bytes: &'a [u8], is_in_memory: bool) {
        let (borrowed, rest) = split_borrowable(bytes, is_in_memory);
        if !borrowed.is_empty() {
            self.borrowed.push((self.staged_bytes, borrowed));
            self.end += borrowed.len() as u64;
        }
        self.copy(rest);
    }

    fn advance(&mut self, len: usize) -> &mut [u8] {
        self.staged_bytes += len;
        self.end += len as u64;
        &mut self.staged[self.staged_bytes - len..self.staged_bytes]
    }

    fn copy(&mut self, bytes: &[u8]) {
        match self.advance(bytes.len()) {
            target if target.len() < MIN_STREAMED_BYTES => target.copy_from_slice(bytes),
            target => copy_streaming(target, [bytes].into_iter()),
        }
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
            (Chunk::of(ChunkId::new("run/1").unwrap(), &bytes).unwrap(), bytes, Subtrees::default())
        });
        let [layout, in_memory] = [false, true].map(|it| {
            Layout::new(SegmentId::first_in(3), 0, &chunks.each_ref(), &Buffers::default(), it)
        });
        assert_eq!(in_memory.parts()[1].as_ptr(), chunks[1].1.as_ptr());
        assert!(in_memory.parts().concat() == layout.parts().concat());
        assert_eq!(layout.parts()[1].as_ptr(), chunks[2].1.as_ptr());
        assert!(layout.parts().into_iter().all(is_aligned));

        let file = layout.parts().concat();
        for ((chunk, bytes, _), extent) in chunks.iter().zip(&layout.extents) {
            let record = &file[extent.start as usize..];
            assert_eq!(decode_header(3, extent.start, record), Some((chunk.clone(), *extent)));
            assert_eq!(decode_header(3, extent.start + BLOCK, record), None);
            assert!(extent.end() <= end_after(extent.start, chunk));
            assert!(file[extent.payload().start as usize..].starts_with(bytes));
        }
    }

    #[test]
    fn fuzz_record_header() {
        bolero::check!().for_each(|bytes: &[u8]| {
            decode_header(0, 0, bytes);
            let len = (bytes.len() as u16).to_le_bytes();
            let sum = checksum(SegmentId::first_in(0), 0, bytes);
            decode_header(0, 0, &[&MAGIC[..], &[1, 0, 0, 0], &sum, &len, bytes].concat());
        });
    }
}
