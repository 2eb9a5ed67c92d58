//! Remembering the copies that readers were given before this server had heard of their commit.
//!
//! Such a copy has no note, so a log that has lost the commit would release it. A reader's receipt names
//! no placement for a note, but it is enough to keep the copy. The bytes leave once the disk lists it.

use std::collections::BTreeSet;

use bytes::Bytes;
use chunkcast_store::Job;
use chunkcast_wire::Chunk;

use super::copies::MAX_COPIES_IN_PROGRESS;
use super::jobs::{Jobs, Purpose, Read};

const MAX_SERVED: usize = MAX_COPIES_IN_PROGRESS;

#[derive(Default)]
pub struct Served {
    chunks: BTreeSet<Chunk>,
    /// The reads that wait for the open job, and for the next. The data path bounds them.
    saving: Vec<(Read, Bytes)>,
    waiting: Vec<(Read, Bytes)>,
}

impl Served {
    pub fn of(chunks: impl Iterator<Item = Chunk>) -> Served {
        Served { chunks: chunks.collect(), ..Served::default() }
    }

    pub fn contains(&self, chunk: &Chunk) -> bool {
        self.chunks.contains(chunk)
    }

    /// For a copy that is noted or freed. A start drops those from the saved list.
    pub fn forget(&mut self, chunk: &Chunk) {
        self.chunks.remove(chunk);
    }

    pub fn hold_until_saved(&mut self, read: Read, bytes: Bytes, jobs: &mut Jobs) {
        if self.chunks.len() < MAX_SERVED {
            self.chunks.insert(read.chunk.clone());
        }
        self.waiting.push((read, bytes));
        self.save_if_due(jobs);
    }

    /// The reads to answer. A disk that takes no more writes serves them too.
    pub fn on_saved(&mut self, jobs: &mut Jobs) -> Vec<(Read, Bytes)> {
        let saved = std::mem::take(&mut self.saving);
        self.save_if_due(jobs);
        saved
    }

    fn save_if_due(&mut self, jobs: &mut Jobs) {
        if self.saving.is_empty() && !self.waiting.is_empty() {
            self.saving = std::mem::take(&mut self.waiting);
            jobs.submit(Job::SaveServed(self.chunks.iter().cloned().collect()), Purpose::Served);
        }
    }
}
