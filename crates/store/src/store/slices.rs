//! Reading a part of a copy, with the proof that a reader checks it by.

use std::sync::Arc;

use bytes::Bytes;
use chunkcast_wire::{Chunk, Digest, Slice, Subtrees};
use quick_cache::sync::Cache;

use super::{Outcome, Store};
use crate::buffer::LARGE_BYTES;
use crate::record::Extent;
use crate::{Done, Failure};

/// They take 2 to 3.5 kB each.
const MAX_REMEMBERED: usize = 4096;

/// The subtrees of large copies whose records lack them. A copy's first slice makes them.
pub(super) struct MadeSubtrees(Cache<Digest, Arc<Subtrees>>);

impl Default for MadeSubtrees {
    fn default() -> MadeSubtrees {
        MadeSubtrees(Cache::new(MAX_REMEMBERED))
    }
}

impl Store {
    /// Whatever keeps the short way from working, only the whole copy shows whether it is damaged.
    pub(super) fn read_slice(&self, chunk: &Chunk, slice: Slice) -> Outcome {
        let is_large = chunk.size as usize >= LARGE_BYTES;
        if is_large {
            let slot = self.slot(chunk)?.ok_or(Failure::Missing)?;
            if let Some(bytes) = self.slice_by_subtrees(chunk.digest, slot.extent, slice) {
                return Ok(Done::Read { bytes, noted: slot.noted.is_some() });
            }
        }
        let (whole, slot, subtrees) = self.read_with(chunk, |bytes| {
            Some(Subtrees::of(bytes)).filter(|it| it.digest() == Some(chunk.digest))
        })?;
        let proof = slice.prove(chunk.digest, &subtrees, &whole[slice.whole_subtrees()]);
        let bytes = [&whole[slice.bytes()], &proof.ok_or(Failure::Damaged)?].concat().into();
        if is_large {
            self.made_subtrees.0.insert(chunk.digest, Arc::new(subtrees));
        }
        Ok(Done::Read { bytes, noted: slot.noted.is_some() })
    }

    fn slice_by_subtrees(&self, digest: Digest, extent: Extent, slice: Slice) -> Option<Bytes> {
        let stored = || self.segments.read_subtrees(extent).ok().map(Arc::new);
        let subtrees = self.made_subtrees.0.get(&digest).or_else(stored)?;
        let around = slice.whole_subtrees();
        let mut buffer = self.segments.read_part(extent, around.clone()).ok()?;
        let proof = slice.prove(digest, &subtrees, &buffer)?;
        let start = slice.bytes().start - around.start;
        let encoded = start..start + slice.encoded_bytes();
        buffer[encoded.end - proof.len()..encoded.end].copy_from_slice(&proof);
        // A reply is charged for its own size, so it must not hold on to much more.
        Some(match encoded.len() < buffer.len() / 2 {
            true => Bytes::copy_from_slice(&buffer[encoded]),
            false => Bytes::from_owner(buffer).slice(encoded),
        })
    }
}
