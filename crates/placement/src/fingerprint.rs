//! A number for an ID that is cheaper to compare than the ID.
//!
//! IDs of one run share a long prefix and lie behind a pointer, so comparing them took most of the
//! rule's time. Equal fingerprints prove nothing, and nothing that is saved depends on them.

use chunkcast_wire::ChunkId;

pub(crate) fn fingerprint(id: &ChunkId) -> u64 {
    fingerprint_of(id.as_str().as_bytes())
}

pub(crate) fn fingerprint_of(bytes: &[u8]) -> u64 {
    let mix =
        |sum: u64, word: u64| (sum.rotate_left(29) ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let (words, rest) = bytes.as_chunks();
    let rest = rest.iter().fold(0, |word, &byte| word << 8 | u64::from(byte));
    words.iter().map(|&word| u64::from_be_bytes(word)).chain([rest]).fold(0, mix)
}
