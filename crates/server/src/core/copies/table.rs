//! The copies in progress, by chunk. Each is looked up at every step of its life.

use std::collections::HashMap;

use chunkcast_wire::{Chunk, ChunkId};
use smallvec::SmallVec;

use super::Copy;

/// Whatever shows an order is sorted, so the hash map's own cannot change a run.
#[derive(Default)]
pub(super) struct Table {
    /// Each ID's rival contents, in order. There is nearly always just one.
    by_id: HashMap<ChunkId, SmallVec<[Rival; 1]>>,
    len: usize,
}

type Rival = (Chunk, Box<Copy>);

fn find(rivals: &[Rival], chunk: &Chunk) -> Result<usize, usize> {
    rivals.binary_search_by_key(&(&chunk.digest, chunk.size), |(it, _)| (&it.digest, it.size))
}

impl Table {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn get(&self, chunk: &Chunk) -> Option<&Copy> {
        let rivals = self.by_id.get(&chunk.id)?;
        Some(&rivals[find(rivals, chunk).ok()?].1)
    }

    pub fn get_mut(&mut self, chunk: &Chunk) -> Option<&mut Copy> {
        let rivals = self.by_id.get_mut(&chunk.id)?;
        find(rivals, chunk).ok().map(|at| &mut *rivals[at].1)
    }

    pub fn insert(&mut self, chunk: Chunk, copy: Box<Copy>) {
        let rivals = self.by_id.entry(chunk.id.clone()).or_default();
        match find(rivals, &chunk) {
            Ok(at) => rivals[at].1 = copy,
            Err(at) => {
                rivals.insert(at, (chunk, copy));
                self.len += 1;
            }
        }
    }

    pub fn remove(&mut self, chunk: &Chunk) -> Option<Box<Copy>> {
        let (id, mut rivals) = self.by_id.remove_entry(&chunk.id)?;
        let copy = find(&rivals, chunk).ok().map(|at| rivals.remove(at).1);
        self.len -= usize::from(copy.is_some());
        if !rivals.is_empty() {
            self.by_id.insert(id, rivals);
        }
        copy
    }

    pub fn rivals(&self, id: &ChunkId) -> impl Iterator<Item = &Copy> + use<'_> {
        self.by_id.get(id).into_iter().flatten().map(|(_, copy)| &**copy)
    }

    pub fn count(&self, is_wanted: impl Fn(&Chunk, &Copy) -> bool) -> usize {
        self.by_id.values().flatten().filter(|(chunk, copy)| is_wanted(chunk, copy)).count()
    }

    pub fn any(&self, is_wanted: impl Fn(&Chunk, &Copy) -> bool) -> bool {
        self.by_id.values().flatten().any(|(chunk, copy)| is_wanted(chunk, copy))
    }

    pub fn chunks_where(&self, is_wanted: impl Fn(&Chunk, &Copy) -> bool) -> Vec<Chunk> {
        let wanted = self.by_id.values().flatten().filter(|(chunk, copy)| is_wanted(chunk, copy));
        let mut chunks = Vec::from_iter(wanted.map(|(chunk, _)| chunk.clone()));
        chunks.sort_unstable();
        chunks
    }

    pub fn copies_where(&mut self, is_wanted: impl Fn(&Copy) -> bool) -> Vec<(&Chunk, &mut Copy)> {
        let wanted = self.by_id.values_mut().flatten().filter(|(_, copy)| is_wanted(copy));
        let mut copies = Vec::from_iter(wanted.map(|(chunk, copy)| (&*chunk, &mut **copy)));
        copies.sort_unstable_by_key(|&(chunk, _)| chunk);
        copies
    }
}
