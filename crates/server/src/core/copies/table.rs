//! The copies in progress, by chunk. Each is looked up at every step of its life.

use ahash::RandomState;
use chunkcast_wire::{Chunk, ChunkId};
use hashbrown::HashTable;
use smallvec::SmallVec;

use super::Copy;

/// Whatever shows an order is sorted, so the hash table's own cannot change a run.
#[derive(Default)]
pub(super) struct Table {
    /// Each with the hash of its ID, which rival contents share. There is nearly always just one.
    copies: HashTable<(u64, Box<Copy>)>,
    hasher: RandomState,
}

impl Table {
    pub fn len(&self) -> usize {
        self.copies.len()
    }

    pub fn get(&self, chunk: &Chunk) -> Option<&Copy> {
        Some(&self.copies.find(self.hasher.hash_one(&chunk.id), |it| it.1.chunk == *chunk)?.1)
    }

    pub fn get_mut(&mut self, chunk: &Chunk) -> Option<&mut Copy> {
        let hash = self.hasher.hash_one(&chunk.id);
        Some(&mut self.copies.find_mut(hash, |it| it.1.chunk == *chunk)?.1)
    }

    pub fn insert(&mut self, copy: Box<Copy>) {
        let hash = self.hasher.hash_one(&copy.chunk.id);
        self.copies.entry(hash, |it| it.1.chunk == copy.chunk, |it| it.0).insert((hash, copy));
    }

    pub fn remove(&mut self, chunk: &Chunk) -> Option<Box<Copy>> {
        let hash = self.hasher.hash_one(&chunk.id);
        let ((_, copy), _) = self.copies.find_entry(hash, |it| it.1.chunk == *chunk).ok()?.remove();
        Some(copy)
    }

    pub fn rivals(&self, id: &ChunkId) -> impl Iterator<Item = &Copy> + use<'_> {
        let alike = self.copies.iter_hash(self.hasher.hash_one(id)).map(|(_, copy)| &**copy);
        let mut rivals: SmallVec<[_; 1]> = alike.filter(|copy| copy.chunk.id == *id).collect();
        rivals.sort_unstable_by_key(|&copy| &copy.chunk);
        rivals.into_iter()
    }

    fn unsorted(&self) -> impl Iterator<Item = &Copy> {
        self.copies.iter().map(|(_, copy)| &**copy)
    }

    pub fn count(&self, is_wanted: impl Fn(&Copy) -> bool) -> usize {
        self.unsorted().filter(|copy| is_wanted(copy)).count()
    }

    pub fn any(&self, is_wanted: impl Fn(&Copy) -> bool) -> bool {
        self.unsorted().any(is_wanted)
    }

    pub fn chunks_where(&self, is_wanted: impl Fn(&Copy) -> bool) -> Vec<Chunk> {
        let wanted = self.unsorted().filter(|copy| is_wanted(copy));
        let mut chunks = Vec::from_iter(wanted.map(|copy| copy.chunk.clone()));
        chunks.sort_unstable();
        chunks
    }

    pub fn copies_where(&mut self, is_wanted: impl Fn(&Copy) -> bool) -> Vec<&mut Copy> {
        let wanted = self.copies.iter_mut().map(|(_, copy)| &mut **copy).filter(|it| is_wanted(it));
        let mut copies = Vec::from_iter(wanted);
        copies.sort_unstable_by(|a, b| a.chunk.cmp(&b.chunk));
        copies
    }
}
