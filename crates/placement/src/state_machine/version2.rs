//! The part of the state machine that only version 2 has.

use chunkcast_wire::Version;
use serde::{Deserialize, Serialize};

use super::{RunNotes, StateMachine};

/// It keeps its default until version 2 is active, since only then is it saved.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Version2 {
    pub(super) run_notes: RunNotes,
}

impl Version2 {
    pub(super) fn for_successor(self) -> Version2 {
        let Version2 { run_notes } = self;
        Version2 { run_notes }
    }
}

impl StateMachine {
    /// Whether the rules of version 2 apply. Entries from before its activation replay under the old ones.
    pub fn runs_version_2(&self) -> bool {
        self.active_version() >= Version::SECOND
    }
}
