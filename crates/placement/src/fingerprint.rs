//! A number for an ID that is cheaper to compare than the ID.
//!
//! IDs of one run share a long prefix and lie behind a pointer, so comparing them took most of the
//! rule's time. Equal fingerprints prove nothing, and nothing that is saved depends on them.

use std::hash::{BuildHasher, Hasher};
use std::sync::LazyLock;

use ahash::RandomState;
use chunkcast_wire::ChunkId;

/// Writers choose the IDs, and must not be able to make them collide.
static KEYS: LazyLock<RandomState> = LazyLock::new(RandomState::new);

#[inline]
pub(crate) fn fingerprint(id: &ChunkId) -> u64 {
    fingerprint_of(id.as_str().as_bytes())
}

#[inline]
pub(crate) fn fingerprint_of(bytes: &[u8]) -> u64 {
    // `hash_one` would take a step more for the length, which `write` mixes in anyway.
    let mut hasher = KEYS.build_hasher();
    hasher.write(bytes);
    hasher.finish()
}
