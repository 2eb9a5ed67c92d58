//! The part of the state machine that only version 2 has.

use std::collections::BTreeMap;

use chunkcast_wire::{Incarnation, ServerId, Version};
use serde::{Deserialize, Serialize};

use super::doubts::ScopeMap;
use super::given_up::GivenUp;
use super::old_marks::OldMarks;
use super::{RunNotes, StateMachine};

/// It keeps its default until version 2 is active, since only then is it saved.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Version2 {
    pub(super) run_notes: RunNotes,
    pub(super) old_marks: OldMarks,
    pub(super) given_up: GivenUp,
    /// For each series, how many of its reported packs follow a free name.
    pub(super) gaps: ScopeMap<u32>,
    /// The incarnations of disks that an earlier log has listed with no name, each with its new one.
    pub(super) unnamed_disks: BTreeMap<ServerId, Vec<(Incarnation, Incarnation)>>,
}

impl Version2 {
    pub(super) fn for_successor(self) -> Version2 {
        // Every server registers and reports anew.
        let Version2 { run_notes, old_marks, gaps, given_up: _, unnamed_disks: _ } = self;
        Version2 { run_notes, gaps, old_marks: old_marks.for_successor(), ..Version2::default() }
    }
}

impl StateMachine {
    /// Whether the rules of version 2 apply. Entries from before its activation replay under the old ones.
    pub fn runs_version_2(&self) -> bool {
        self.active_version() >= Version::SECOND
    }
}
