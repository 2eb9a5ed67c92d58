//! The index as rows of a table. A key's first byte says what kind of row it is.

use std::io;

use chunkcast_disk::{KeyRange, prefix_range};
use chunkcast_wire::{Chunk, ChunkId, Digest, Run, codec};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::usage::Usage;
use crate::Identity;
use crate::journal::Slot;

/// A chunk, and its [`Slot`].
pub(super) const COPY: u8 = b'c';
/// The only row with a [`Head`].
pub(super) const HEAD: u8 = b'h';
/// The first page after a checkpoint, and the [`Checksums`](crate::journal::Checksums) of the pages since the one before.
pub(super) const CHECKSUMS: u8 = b'j';
/// The only row with a [`LogPosition`](chunkcast_wire::LogPosition).
pub(super) const POSITION: u8 = b'p';
/// A noted chunk, and its [`KeptReceipt`](crate::journal::KeptReceipt).
pub(super) const RECEIPT: u8 = b'q';
/// A retired run whose rows are not cleared yet, and nothing.
pub(super) const RETIRING: u8 = b'r';
/// A segment file's number, and its [`Usage`].
pub(super) const SEGMENT: u8 = b's';
/// A directory and a number, and that [`SharedReceipt`](crate::journal::SharedReceipt).
pub(super) const SHARED_RECEIPT: u8 = b't';
/// A chunk with no note, and nothing. A restart finds these without reading every copy's row.
pub(super) const UNDECIDED: u8 = b'u';
/// The name of a part of a voucher, and that part.
pub(super) const VOUCHER: u8 = b'v';

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Head {
    /// The first page of the journal that is not applied.
    pub next_page: u64,
    /// No entry has ever named this segment file or a higher one.
    pub unused_file: u32,
    pub identity: Identity,
}

pub(super) fn id_prefix(kind: u8, id: &ChunkId) -> Vec<u8> {
    [&[kind], id.as_str().as_bytes(), &[0]].concat()
}

/// Keys sort as their chunks do.
pub(super) fn key(kind: u8, chunk: &Chunk) -> Vec<u8> {
    inline_key(kind, chunk).to_vec()
}

/// With an ID of up to 58 bytes it needs no allocation.
pub(super) type InlineKey = SmallVec<[u8; 96]>;

pub(super) fn inline_key(kind: u8, chunk: &Chunk) -> InlineKey {
    let (mut key, id) = (InlineKey::new(), chunk.id.as_str().as_bytes());
    for part in [&[kind], id, &[0], &chunk.digest.0, &chunk.size.to_be_bytes()] {
        key.extend_from_slice(part);
    }
    key
}

/// It lies in the range of every run that the directory's chunks belong to.
pub(super) fn shared_receipt_key(directory: &str, number: u64) -> Vec<u8> {
    [&[SHARED_RECEIPT], directory.as_bytes(), &[0], &number.to_be_bytes()].concat()
}

pub(super) fn file_key(file: u32) -> Vec<u8> {
    [&[SEGMENT][..], &file.to_be_bytes()].concat()
}

pub(super) fn checksums_key(next_page: u64) -> Vec<u8> {
    [&[CHECKSUMS][..], &next_page.to_be_bytes()].concat()
}

pub(super) fn run_key(kind: u8, run: &Run) -> Vec<u8> {
    [&[kind], run.prefix().as_bytes()].concat()
}

/// The keys of all of a run's chunks.
pub(super) fn run_range(kind: u8, run: &Run) -> KeyRange {
    prefix_range(&run_key(kind, run))
}

fn malformed() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "the index has a malformed row")
}

pub(super) fn chunk_of(key: &[u8]) -> io::Result<Chunk> {
    let parse = || {
        let (rest, size) = key.get(1..)?.split_last_chunk()?;
        let (rest, digest) = rest.split_last_chunk()?;
        let id = ChunkId::new(str::from_utf8(rest.strip_suffix(&[0])?).ok()?).ok()?;
        Some(Chunk { id, digest: Digest(*digest), size: u32::from_be_bytes(*size) })
    };
    parse().ok_or_else(malformed)
}

pub(super) fn id_of(key: &[u8]) -> Option<&str> {
    str::from_utf8(key.get(1..)?.split(|&byte| byte == 0).next()?).ok()
}

pub(super) fn run_of(key: &[u8]) -> io::Result<Run> {
    id_of(key).and_then(|name| Run::new(name).ok()).ok_or_else(malformed)
}

pub(super) fn usage(bytes: &[u8]) -> io::Result<Usage> {
    // Format 1 did not count bytes, so all are taken for live until their copies are freed.
    let of_first_format =
        |(copies, end)| Usage { copies, live_bytes: end, end, ..Usage::default() };
    value(bytes).or_else(|_| value(bytes).map(of_first_format))
}

pub(super) fn file_of(key: &[u8]) -> io::Result<u32> {
    match *key {
        [SEGMENT, a, b, c, d] => Ok(u32::from_be_bytes([a, b, c, d])),
        _ => Err(malformed()),
    }
}

pub(super) fn value<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> io::Result<T> {
    codec::decode(bytes).map_err(|_| malformed())
}

pub(super) fn slot(bytes: &[u8]) -> io::Result<Slot> {
    Some(value::<Slot>(bytes)?).filter(|slot| slot.extent.is_possible()).ok_or_else(malformed)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_index_row() {
        bolero::check!().for_each(|bytes: &[u8]| {
            if let Ok(chunk) = chunk_of(bytes) {
                assert_eq!(key(bytes[0], &chunk), bytes);
            }
            let _ = (file_of(bytes), run_of(bytes), value::<Head>(bytes), usage(bytes));
            let _ = slot(bytes).map(|slot| slot.extent.end());
        });
    }
}
