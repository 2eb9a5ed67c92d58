//! Handing retired runs to the disks, which free their copies in the background.

use std::collections::VecDeque;

use chunkcast_store::Job;
use chunkcast_wire::Run;

use super::copies::Copies;
use super::jobs::{Jobs, Purpose};

/// So many runs may share one sync of a disk's journal.
const MAX_OPEN_JOBS: usize = 256;
/// A full disk may refuse so many before later retirements wait, although they might make room.
const MAX_REFUSED: usize = 1 << 16;
const RETRIES_PER_TICK: usize = 32;

/// A copy that is stored after its run was handed over is claimed, and the log releases it singly.
#[derive(Default)]
pub struct Purge {
    waiting: VecDeque<Run>,
    open_jobs: usize,
    /// Runs that a disk could not record. They are tried again in turn.
    refused: VecDeque<Run>,
    /// The open jobs carry out an earlier log's retirements.
    is_outdated: bool,
}

impl Purge {
    pub fn start(&mut self, run: Run) {
        self.waiting.push_back(run);
    }

    /// Whether every disk has durably taken on every run that was started.
    pub fn is_idle(&self) -> bool {
        self.takes_more() && self.refused.is_empty()
    }

    /// Whether every run was offered to every disk. One that a full disk refused holds up no other.
    pub fn takes_more(&self) -> bool {
        self.waiting.is_empty() && self.open_jobs == 0 && self.refused.len() < MAX_REFUSED
    }

    /// The server has changed to a successor log, in which these names may be free.
    pub fn start_over(&mut self) {
        let open_jobs = self.open_jobs;
        *self = Purge { open_jobs, is_outdated: open_jobs > 0, ..Purge::default() };
    }

    /// Until this is false, the server must take no chunk from the successor.
    pub fn has_outdated_jobs(&self) -> bool {
        self.is_outdated
    }

    pub fn poll(&mut self, copies: &mut Copies, jobs: &mut Jobs) {
        while self.open_jobs < MAX_OPEN_JOBS
            && let Some(run) = self.waiting.pop_front()
        {
            self.open_jobs += 1;
            copies.discard_run(&run, jobs);
            jobs.submit(Job::Retire(run.clone()), Purpose::Purge(run));
        }
    }

    pub fn on_done(&mut self, run: Run, is_saved: bool) {
        self.open_jobs -= 1;
        if !is_saved && !self.is_outdated {
            self.refused.push_back(run);
        }
        self.is_outdated &= self.open_jobs > 0;
    }

    pub fn on_tick(&mut self) {
        if self.waiting.is_empty() && self.open_jobs == 0 {
            self.waiting.extend(self.refused.drain(..self.refused.len().min(RETRIES_PER_TICK)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_retirement_that_a_disk_refused_is_handed_over_again() {
        let (copies, jobs) = (&mut Copies::default(), &mut Jobs::default());
        let (mut purge, run) = (Purge::default(), Run::new("run").unwrap());
        purge.start(run.clone());
        for is_saved in [false, true] {
            purge.poll(copies, jobs);
            let asked: Vec<_> = jobs.drain_new().map(|(_, _, job)| job).collect();
            assert_eq!(asked, [Job::Retire(run.clone())]);
            purge.on_done(run.clone(), is_saved);
            assert_eq!(purge.is_idle(), is_saved);
            purge.on_tick();
        }
        purge.poll(copies, jobs);
        assert_eq!(jobs.drain_new().count(), 0);
    }

    #[test]
    fn an_earlier_logs_retirement_is_not_handed_over_under_its_successor() {
        let (copies, jobs) = (&mut Copies::default(), &mut Jobs::default());
        let mut purge = Purge::default();
        let [refused, open, waiting] = ["a", "b", "c"].map(|name| Run::new(name).unwrap());
        [&refused, &open].into_iter().for_each(|run| purge.start(run.clone()));
        purge.poll(copies, jobs);
        purge.on_done(refused, false);
        purge.start(waiting);
        purge.start_over();
        assert!(purge.has_outdated_jobs());
        purge.on_done(open, false);
        purge.on_tick();
        assert!(purge.is_idle() && !purge.has_outdated_jobs());
    }
}
