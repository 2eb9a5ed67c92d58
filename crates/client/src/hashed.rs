use std::thread;

use bytes::Bytes;
use chunkcast_wire::{Digest, MAX_CHUNK_BYTES, Subtrees};

/// A larger chunk is hashed on several threads, since none of it can be sent before its digest is known.
const BYTES_PER_THREAD: usize = 4 << 20;
/// Less is hashed sooner than a thread starts.
const MIN_BYTES_FOR_A_THREAD: usize = 256 << 10;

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
    if bytes.len() < BYTES_PER_THREAD + MIN_BYTES_FOR_A_THREAD || bytes.len() > MAX_CHUNK_BYTES {
        return Digest::of(bytes);
    }
    let part =
        |start: usize| Subtrees::within(bytes, start..bytes.len().min(start + BYTES_PER_THREAD));
    thread::scope(|scope| {
        let others =
            Vec::from_iter((0..bytes.len()).step_by(BYTES_PER_THREAD).skip(1).map(|start| {
                let thread = thread::Builder::new().name("hash".into());
                (start, thread.spawn_scoped(scope, move || part(start)))
            }));
        let mut subtrees = part(0);
        for (start, other) in others {
            let hashed = other.ok().and_then(|other| other.join().ok());
            subtrees.append(hashed.unwrap_or_else(|| part(start)));
        }
        subtrees.digest().expect("it has many leaves")
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn several_threads_find_the_same_digest_as_one() {
        let mut bytes = vec![0; 3 * BYTES_PER_THREAD + 5000];
        blake3::Hasher::new().finalize_xof().fill(&mut bytes);
        for size in [0, BYTES_PER_THREAD, BYTES_PER_THREAD + 1, 2 * BYTES_PER_THREAD, bytes.len()] {
            assert_eq!(digest_of(&bytes[..size]), Digest(blake3::hash(&bytes[..size]).into()));
        }
    }
}
