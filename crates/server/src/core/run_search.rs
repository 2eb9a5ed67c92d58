//! Finding the runs in which the disks have no copy from before a recovery, with one seek for each.

use std::collections::BTreeSet;

use chunkcast_store::{Copy, Job};
use chunkcast_wire::{Chunk, ChunkId, Digest, DiskNumber, MAX_ASKED_RUNS, Run, Session};

use super::copies::Copies;
use super::jobs::{Jobs, Purpose};

/// Writers that try the run leave copies in it for a moment, which are passed over.
const PAGE: usize = 64;

#[derive(Default)]
pub struct RunSearch {
    /// The answer holds for the disks of this session.
    session: Option<Session>,
    /// The last is under way.
    left: Vec<Run>,
    lacked: Vec<Run>,
    /// Each is asked alone, or one that fails would pass for empty. So many lack the last run.
    disks: Vec<DiskNumber>,
    searched: usize,
}

impl RunSearch {
    /// A writer waits for the newest question, so that comes next. One that is dropped will be repeated.
    pub fn begin(
        &mut self,
        session: Option<Session>,
        disks: Vec<DiskNumber>,
        mut runs: Vec<Run>,
        jobs: &mut Jobs,
    ) {
        let is_idle = self.left.is_empty() && self.lacked.is_empty();
        if disks.is_empty() || !is_idle && (self.session, &self.disks) != (session, &disks) {
            return;
        }
        (self.session, self.disks) = (session, disks);
        let known = BTreeSet::from_iter(self.left.iter().chain(&self.lacked));
        runs.retain(|run| !known.contains(run));
        runs.truncate(MAX_ASKED_RUNS - self.left.len() - self.lacked.len());
        let under_way = self.left.pop();
        self.left.extend(runs);
        match under_way {
            Some(run) => self.left.push(run),
            None => self.list(None, jobs),
        }
    }

    fn list(&self, after: Option<Chunk>, jobs: &mut Jobs) {
        if let Some(run) = self.left.last() {
            let after = after.or_else(|| before_run(run));
            jobs.submit_to(
                Some(self.disks[self.searched]),
                Job::List { after, limit: PAGE },
                Purpose::RunSearch,
            );
        }
    }

    /// `None` if the disk could not be read.
    pub fn on_listed(&mut self, page: Option<Vec<Copy>>, copies: &Copies, jobs: &mut Jobs) {
        let Some(run) = self.left.pop() else { return };
        let is_in_run = |copy: &&Copy| copy.chunk.id.as_str().starts_with(run.prefix());
        let is_new = |copy: &Copy| copy.noted.is_none() && copies.is_since_recovery(&copy.chunk);
        let (mut after, searched) = (None, std::mem::take(&mut self.searched));
        if let Some(mut page) = page.filter(|page| page.iter().filter(is_in_run).all(is_new)) {
            let goes_on = |last: &Copy| is_in_run(&last) || last.chunk.id < run.first_id();
            after = page.pop().filter(goes_on).map(|last| last.chunk);
            match searched + usize::from(after.is_none()) {
                all if all == self.disks.len() => self.lacked.push(run),
                some => {
                    self.searched = some;
                    self.left.push(run);
                }
            }
        }
        self.list(after, jobs);
    }

    pub fn take_lacked(&mut self, session: Session) -> Option<Vec<Run>> {
        let lacked = Some(std::mem::take(&mut self.lacked));
        lacked.filter(|runs| !runs.is_empty() && self.session == Some(session))
    }
}

/// A full stop sorts just before a slash, so this also passes over runs such as `name-2/`.
fn before_run(run: &Run) -> Option<Chunk> {
    let name = run.prefix().strip_suffix('/')?;
    let id = ChunkId::new(&format!("{name}.\u{10fffd}")).or_else(|_| ChunkId::new(name)).ok()?;
    Some(Chunk { id, digest: Digest([0; 32]), size: 0 })
}
