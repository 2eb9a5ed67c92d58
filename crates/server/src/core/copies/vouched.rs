//! The copies that this process has lately vouched for to a writer.
//!
//! A writer that asks again is answered from the note only for these. What a server knows against a copy
//! ends with its process, or is forgotten for want of room, so any other copy is read first.

use ahash::{HashSet, RandomState};
use chunkcast_wire::{Chunk, DiskClass};

/// Up to twice as many are remembered. One that is forgotten costs a read, if its writer asks again.
const MAX_VOUCHED: usize = 28_000;
/// On saturated hard disks writers ask again for seconds, and each read is a seek that prolongs their wait.
const MAX_VOUCHED_ON_HARD_DISKS: usize = 8 * MAX_VOUCHED;

#[derive(Default)]
pub struct Vouched {
    /// Of the disks that take new chunks.
    pub class: DiskClass,
    hasher: RandomState,
    /// The hashes of the latest, and of the generation before.
    generations: [HashSet<u64>; 2],
}

impl Vouched {
    pub fn add(&mut self, chunk: &Chunk) {
        let most =
            if self.class == DiskClass::Hard { MAX_VOUCHED_ON_HARD_DISKS } else { MAX_VOUCHED };
        if self.generations[0].len() >= most {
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::core::tests::chunk;

    /// A saturated hard disk takes so many chunks of 16 kB in 12 s.
    #[test]
    fn copies_are_remembered_for_longer_beside_hard_disks() {
        let remembers_first = |class| {
            let mut vouched = Vouched { class, ..Vouched::default() };
            (0..100_000).for_each(|size| vouched.add(&Chunk { size, ..chunk(1) }));
            vouched.contains(&Chunk { size: 0, ..chunk(1) })
        };
        assert_eq!([DiskClass::Flash, DiskClass::Hard].map(remembers_first), [false, true]);
    }
}
