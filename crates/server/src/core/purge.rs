//! Freeing the copies of retired runs.

use std::collections::VecDeque;

use chunkcast_store::{Copy, Job};
use chunkcast_wire::{Chunk, Digest, Run};

use super::copies::{Copies, Want};
use super::jobs::{Jobs, Purpose};

/// Most runs have no copy here, or none left, so the first page of each is a single copy.
const PAGE_COPIES: usize = 512;

/// Frees every copy of a run whose retirement has been verified.
#[derive(Default)]
pub struct Purge {
    /// The first is being swept, and has come this far.
    waiting: VecDeque<Run>,
    after: Option<Chunk>,
    listing: bool,
    open: Vec<Chunk>,
}

impl Purge {
    pub fn start(&mut self, run: Run) {
        self.waiting.push_back(run);
    }

    /// Whether every run that was started is durably gone.
    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn poll(&mut self, copies: &Copies, jobs: &mut Jobs) {
        self.open.retain(|chunk| copies.in_progress(chunk));
        let Some(run) = self.waiting.front().filter(|_| !self.listing && self.open.is_empty())
        else {
            return;
        };
        // No bytes have this digest, so it sorts before every copy in the run.
        let start = Chunk { id: run.first_id(), digest: Digest([0; 32]), size: 0 };
        let (after, limit) = self.after.take().map_or((start, 1), |after| (after, PAGE_COPIES));
        self.listing = true;
        jobs.submit(Job::List { after: Some(after), limit }, Purpose::Purge);
    }

    pub fn on_listed(&mut self, listed: Vec<Copy>, copies: &mut Copies, jobs: &mut Jobs) {
        self.listing = false;
        let Some(run) = self.waiting.front() else { return };
        let chunks = listed.into_iter().map(|copy| copy.chunk);
        self.open = chunks.filter(|chunk| chunk.id.as_str().starts_with(run.prefix())).collect();
        self.open.iter().for_each(|chunk| copies.want(chunk.clone(), Want::Discard, jobs));
        self.after = self.open.last().cloned();
        if self.after.is_none() {
            self.waiting.pop_front();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::core::tests::chunk;

    #[test]
    fn only_the_copies_of_the_retired_run_are_freed() {
        let (copies, jobs) = (&mut Copies::default(), &mut Jobs::default());
        let mut purge = Purge::default();
        purge.start(Run::new("run").unwrap());
        purge.poll(copies, jobs);
        let neighbour = Chunk::of("run2/0".parse().unwrap(), b"").unwrap();
        let listed = [chunk(1), neighbour].map(|chunk| Copy { chunk, noted: None });
        purge.on_listed(listed.into(), copies, jobs);
        let asked: Vec<_> = jobs.drain_new().map(|(_, _, job)| job).collect();
        assert_eq!(asked[1..], [Job::Free(chunk(1))]);
    }
}
