//! Freeing a copy that the log has released, and which of a server's disks that concerns.
//!
//! A chunk may lie on several of them. But to search all takes two jobs for each disk, and overload makes
//! releases by the thousand. So a release concerns the disks that the copy's jobs have ended on, and those that its
//! wants name. It reads the mark wherever it frees. Any other copy stays as if this claim had never been made.

use chunkcast_store::Job;
use chunkcast_wire::{Chunk, Outcome, Stage};

use super::{Copies, Copy, Phase, Want};
use crate::core::jobs::{Disks, Jobs, Purpose};

/// News of a replaced copy is ignored while this many copies are in progress, so that it never
/// crowds out writes. A later walk over the disk frees that copy.
const MAX_COPIES_TO_RELEASE: usize = 4096;

impl Want {
    /// Those on which it may be the only word that a copy ever gets.
    pub(super) fn disks(&self) -> Disks {
        match self {
            Want::Keep { .. } => Disks::NONE,
            Want::Reclaim(disks) => *disks,
            Want::Report { .. } | Want::Inspect | Want::Discard => Disks::ALL,
        }
    }
}

impl Copies {
    /// The log has given this copy's place to another. Claiming it again gets it released. Unless the
    /// server is draining, the log repeats this word until a claim says that the copy is absent.
    pub fn on_replaced(&mut self, chunk: Chunk, is_draining: bool, jobs: &mut Jobs) {
        if let Some(copy @ Copy { phase: Phase::Damaged { .. }, .. }) = self.table.get_mut(&chunk) {
            copy.claim_again(&mut self.claims);
        } else if self.table.len() < MAX_COPIES_TO_RELEASE {
            let others = if is_draining { Disks::ALL } else { Disks::NONE };
            self.want(chunk, Want::Reclaim(others), jobs);
        }
    }

    /// Reads the copy's mark, which may yet keep it. Its writers are told `stage`.
    pub(super) fn release(
        &mut self,
        chunk: Chunk,
        outcome: Outcome,
        stage: Stage,
        jobs: &mut Jobs,
    ) {
        if self.may_discard {
            return self.free(chunk, stage, jobs);
        }
        let Some(copy) = self.table.get_mut(&chunk) else { return };
        let held_in = match outcome {
            Outcome::Surplus { placement } => Some(placement.generation),
            _ => None,
        };
        let retired = outcome == Outcome::Retired;
        copy.phase = Phase::Releasing { retired, held_in };
        copy.released_on = match copy.inherited {
            // This disk may have had the retirement already, and another disk's marked copy goes with that.
            _ if retired && !copy.tickets.is_empty() => Disks::one(copy.disk),
            Some(_) => Disks::ALL,
            None => copy.disks,
        };
        let (disks, mut tickets) = (copy.released_on, std::mem::take(&mut copy.tickets));
        self.tell_last(&mut tickets, stage);
        let list = Job::List { after: Some(just_before(&chunk)), limit: 1 };
        jobs.submit_to(disks, list, Purpose::Copy(chunk));
    }

    pub(super) fn free(&mut self, chunk: Chunk, stage: Stage, jobs: &mut Jobs) {
        let Some(copy) = self.table.get_mut(&chunk) else { return };
        (copy.phase, copy.released_on) = (Phase::Freeing, Disks::ALL);
        let mut tickets = std::mem::take(&mut copy.tickets);
        self.tell_last(&mut tickets, stage);
        jobs.submit(Job::Free(chunk.clone()), Purpose::Copy(chunk));
    }
}

/// No copy sorts between this and `chunk`, since one digest has one size.
fn just_before(chunk: &Chunk) -> Chunk {
    let mut digest = chunk.digest;
    for byte in digest.0.iter_mut().rev() {
        *byte = byte.wrapping_sub(1);
        if *byte != u8::MAX {
            break;
        }
    }
    Chunk { id: chunk.id.clone(), digest, size: u32::MAX }
}
