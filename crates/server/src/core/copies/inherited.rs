//! Copies from before a recovery, whose claims may make a record in the successor log.

use chunkcast_wire::{Chunk, Placement};

use super::{Copies, Phase, Want};
use crate::core::jobs::{Disks, Jobs};

#[derive(Clone, Copy)]
pub(super) enum Inherited {
    /// The old log had committed it with this placement.
    Marked(Placement),
    /// It was claimed from the old log, or about to be, and the server never heard the outcome. The
    /// chunk may have been acknowledged all the same.
    Unmarked,
    /// A log has given it up.
    Superseded,
}

impl Inherited {
    pub(super) fn with(mark: Placement) -> Inherited {
        if mark == Placement::SUPERSEDED { Inherited::Superseded } else { Inherited::Marked(mark) }
    }
}

impl Copies {
    /// Every copy that is in progress now is from before the recovery. A walk over the index finds
    /// all the others.
    pub fn begin_report(&mut self, jobs: &mut Jobs) {
        self.is_reporting = true;
        self.may_discard = false;
        let mut about_to_be_marked = Vec::new();
        for copy in self.table.copies_where(|_| true) {
            copy.inherited.get_or_insert(
                copy.provisional_mark.map_or(Inherited::Unmarked, Inherited::Marked),
            );
            copy.claim_again(&mut self.claims);
            if let Phase::Noting { record, .. } | Phase::Unnoted { record, .. } = &copy.phase {
                about_to_be_marked.push(record.clone());
            }
        }
        // The walk could pass these before their marks are in the index.
        for record in about_to_be_marked {
            let want = Want::Report { placement: record.placement, is_noted: false };
            self.want(record.chunk, want, jobs);
        }
    }

    /// For one that the walk has found. Unless an earlier log has withheld it, it is claimed already.
    pub fn report_unmarked(&mut self, chunk: Chunk, jobs: &mut Jobs) {
        if self.table.get(&chunk).is_none() {
            self.want(chunk, Want::Reclaim(Disks::ALL), jobs);
        }
    }

    /// Whether a writer has brought this copy since the server changed to its present log.
    pub fn is_since_recovery(&self, chunk: &Chunk) -> bool {
        self.table.get(chunk).is_some_and(|copy| copy.inherited.is_none())
    }

    pub fn end_report(&mut self) {
        self.is_reporting = false;
    }

    /// Whether the log has yet to settle a copy from before the recovery.
    pub fn has_unsettled_inherited(&self) -> bool {
        self.table.any(|copy| copy.inherited.is_some() && self.holds_up_report(&copy.chunk))
    }

    /// Whether the log has yet to hear of an unmarked copy from before the recovery.
    pub fn has_uncounted_inherited(&self) -> bool {
        self.table.any(|copy| {
            (matches!(copy.inherited, Some(Inherited::Unmarked))
                || copy.inherited.and(copy.provisional_mark).is_some())
                && matches!(copy.phase, Phase::Checking { .. } | Phase::Claimed { counted: false })
        })
    }

    /// All writes wait for the report, so it does not wait for a full disk to record what the log
    /// has decided.
    pub fn holds_up_report(&self, chunk: &Chunk) -> bool {
        let waits_for_room = |copy: &super::Copy| copy.was_refused && copy.deferred.is_empty();
        self.in_progress(chunk) && !self.table.get(chunk).is_some_and(waits_for_room)
    }

    /// For a copy that is about to be checked.
    pub(super) fn inheritance(&self, chunk: &Chunk, want: &Want) -> Option<Inherited> {
        match want {
            Want::Report { placement, .. } => Some(Inherited::with(*placement)),
            _ if let Some(copy) = self.table.get(chunk) => copy.inherited,
            Want::Reclaim(_) if self.is_reporting => Some(Inherited::Unmarked),
            _ => None,
        }
    }
}
