//! What a server knows against its own copies.
//!
//! A holder vouches for a copy in a verdict, and in its answers to `Ask` and `Verify`. It does none of
//! these from the moment that any job finds the copy damaged, until a later check finds it good.

use chunkcast_store::Job;
use chunkcast_wire::plant::{Flaw, planted};
use chunkcast_wire::{Chunk, Refusal, Stage};

use super::{Check, Copies, Copy, MAX_COPIES_IN_PROGRESS, Phase, Want};
use crate::core::jobs::{Disks, Jobs, Purpose};

/// Beyond this many copies in progress, failed reads add none. A ruined disk fails every read,
/// and that must not crowd out the writes.
const MAX_COPIES_TO_INSPECT: usize = MAX_COPIES_IN_PROGRESS / 4;

impl Copies {
    /// Has the log told if the copy is bad or missing, unless too many copies are in progress.
    pub fn inspect(&mut self, chunk: Chunk, jobs: &mut Jobs) {
        if self.table.len() < MAX_COPIES_TO_INSPECT {
            self.want(chunk, Want::Inspect, jobs);
        }
    }

    /// Takes back what writers were told of the copy.
    pub(super) fn retract(&mut self, chunk: &Chunk) {
        self.retractions.push(chunk.digest);
        self.vouched.remove(chunk);
    }

    /// A check that is under way would only find the same again, and so is not repeated.
    pub fn on_damaged_on_one_disk(&mut self, chunk: Chunk, jobs: &mut Jobs) {
        match self.table.get(&chunk).map(|copy| &copy.phase) {
            Some(Phase::Checking { .. }) => self.retract(&chunk),
            _ => self.on_damaged(chunk, jobs),
        }
    }

    /// Something else than the copy's own check has found it damaged.
    pub fn on_damaged(&mut self, chunk: Chunk, jobs: &mut Jobs) {
        self.retract(&chunk);
        let Some(mut copy) = self.table.remove(&chunk) else {
            self.inspect(chunk.clone(), jobs);
            if let Some(copy) = self.table.get_mut(&chunk) {
                copy.phase = Phase::Checking { job: Check::Doubt };
            }
            return;
        };
        match copy.phase {
            Phase::Damaged { .. } => {}
            Phase::Claimed { .. } => {
                self.claims.close(&chunk);
                copy.phase = self.check_doubted(&mut copy, jobs);
            }
            _ => copy.is_doubted = true,
        }
        self.table.insert(copy);
    }

    /// Reads a doubted copy that has no job open, and returns its next phase.
    pub(super) fn check_doubted(&mut self, copy: &mut Copy, jobs: &mut Jobs) -> Phase {
        (copy.is_doubted, copy.disks) = (false, Disks::ALL);
        jobs.submit(Job::Verify(copy.chunk.clone()), Purpose::Copy(copy.chunk.clone()));
        match copy.phase {
            Phase::Checking { job: Check::Inspect | Check::Doubt } | Phase::Noting { .. } => {
                self.tell_last(&mut copy.tickets, Stage::Failed(Refusal::Unavailable));
                Phase::Checking { job: Check::Doubt }
            }
            _ => Phase::Checking { job: Check::Reclaim },
        }
    }

    /// Whether the last job that read the copy has found it damaged or missing.
    pub fn is_found_damaged(&self, chunk: &Chunk) -> bool {
        self.table.get(chunk).is_some_and(|copy| {
            copy.is_doubted
                || matches!(
                    copy.phase,
                    Phase::Damaged { .. } | Phase::Checking { job: Check::Doubt }
                )
        })
    }

    /// False only if this process has vouched for the copy, and no job has found it damaged since.
    pub fn may_be_damaged(&self, chunk: &Chunk) -> bool {
        let is_sound = |copy: &Copy| {
            !copy.is_doubted
                && matches!(
                    copy.phase,
                    Phase::Checking { job: Check::Keep | Check::Mark | Check::Inspect }
                        | Phase::Claimed { .. }
                        | Phase::Noting { .. }
                        | Phase::Unnoted { .. }
                )
        };
        (!self.vouched.contains(chunk) || self.table.get(chunk).is_some_and(|copy| !is_sound(copy)))
            && !planted(Flaw::NoteVouchesForDamagedCopy)
    }
}
