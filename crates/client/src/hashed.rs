use std::thread;

use blake3::hazmat::{self, ChainingValue, HasherExt, Mode};
use bytes::Bytes;
use chunkcast_wire::{Digest, MAX_CHUNK_BYTES};

/// A larger chunk is hashed on several threads, since none of it can be sent before its digest is known.
const BYTES_PER_THREAD: usize = 8 << 20;

/// Bytes with their digest. A caller that needs the digest itself passes this to
/// [`Client::put_hashed`](crate::Client::put_hashed), so that they are hashed once.
#[derive(Clone, Debug)]
pub struct Hashed {
    pub(crate) bytes: Bytes,
    pub(crate) digest: Digest,
}

impl Hashed {
    pub fn new(bytes: impl Into<Bytes>) -> Hashed {
        let bytes = bytes.into();
        Hashed { digest: digest_of(&bytes), bytes }
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn digest(&self) -> Digest {
        self.digest
    }
}

fn digest_of(bytes: &[u8]) -> Digest {
    if bytes.len() <= BYTES_PER_THREAD || bytes.len() > MAX_CHUNK_BYTES {
        return Digest::of(bytes);
    }
    let (left, right) = halves(bytes, 0);
    Digest(hazmat::merge_subtrees_root(&left, &right, Mode::Hash).into())
}

/// The hashes of the two subtrees over `bytes`, which lie at `offset` in their chunk.
fn halves(bytes: &[u8], offset: u64) -> (ChainingValue, ChainingValue) {
    let (left, right) = bytes.split_at(hazmat::left_subtree_len(bytes.len() as u64) as usize);
    let of_right = || subtree(right, offset + left.len() as u64);
    thread::scope(|scope| {
        let other = thread::Builder::new().name("hash".into()).spawn_scoped(scope, of_right);
        let left = subtree(left, offset);
        (left, other.ok().and_then(|other| other.join().ok()).unwrap_or_else(of_right))
    })
}

fn subtree(bytes: &[u8], offset: u64) -> ChainingValue {
    if bytes.len() <= BYTES_PER_THREAD {
        return blake3::Hasher::new().set_input_offset(offset).update(bytes).finalize_non_root();
    }
    let (left, right) = halves(bytes, offset);
    hazmat::merge_subtrees_non_root(&left, &right, Mode::Hash)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn several_threads_find_the_same_digest_as_one() {
        let mut bytes = vec![0; 3 * BYTES_PER_THREAD + 5000];
        blake3::Hasher::new().finalize_xof().fill(&mut bytes);
        for size in [0, BYTES_PER_THREAD, BYTES_PER_THREAD + 1, 2 * BYTES_PER_THREAD, bytes.len()] {
            assert_eq!(digest_of(&bytes[..size]), Digest::of(&bytes[..size]));
        }
    }
}
