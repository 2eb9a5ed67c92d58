//! The copies that this process has lately vouched for to a writer.
//!
//! A writer that asks again is answered from the note only for these. What a server knows against a copy
//! ends with its process, or is forgotten for want of room, so any other copy is read first.

use ahash::{HashSet, RandomState};
use chunkcast_wire::Chunk;

/// Up to twice as many are remembered. One that is forgotten costs a read, if its writer asks again.
const MAX_VOUCHED: usize = 28_000;

#[derive(Default)]
pub struct Vouched {
    hasher: RandomState,
    /// The hashes of the latest, and of the generation before.
    generations: [HashSet<u64>; 2],
}

impl Vouched {
    pub fn add(&mut self, chunk: &Chunk) {
        if self.generations[0].len() >= MAX_VOUCHED {
            self.generations.swap(0, 1);
            self.generations[0].clear();
        }
        self.generations[0].insert(self.hasher.hash_one(chunk));
    }

    pub(super) fn remove(&mut self, chunk: &Chunk) {
        let hash = self.hasher.hash_one(chunk);
        self.generations.iter_mut().for_each(|it| _ = it.remove(&hash));
    }

    pub(super) fn contains(&self, chunk: &Chunk) -> bool {
        let hash = self.hasher.hash_one(chunk);
        self.generations.iter().any(|it| it.contains(&hash))
    }
}
