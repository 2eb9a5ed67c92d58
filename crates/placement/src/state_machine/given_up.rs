//! Copies with no mark that make no record, and stay all the same.
//!
//! A rebuilt index has no marks, so such a copy may be the last of an acknowledged chunk. A decision gives
//! the chunk up, and leaves the copy for `salvage`.

use chunkcast_wire::{ChunkId, ClaimKind, Outcome, Scope};
use serde::{Deserialize, Serialize};

use super::StateMachine;
use super::doubts::{MAX_COPIES_PER_WITHHELD_ID, MAX_WITHHELD_IDS, ScopeMap, UnmarkedCopy};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct GivenUp {
    copies: ScopeMap<Vec<UnmarkedCopy>>,
    /// Every leftover under a decision then counts as one of them.
    has_overflowed: bool,
}

impl GivenUp {
    pub(super) fn add(&mut self, id: Scope<&str>, copy: UnmarkedCopy) {
        let known = self.copies.get(id).map_or(&[][..], Vec::as_slice);
        if known.contains(&copy) {
            return;
        }
        match self.copies.len() < MAX_WITHHELD_IDS && known.len() < MAX_COPIES_PER_WITHHELD_ID {
            true => self.copies.insert(id, [known, &[copy]].concat()),
            false => self.has_overflowed = true,
        }
    }
}

impl StateMachine {
    /// Call before the doubt about these IDs ends by an operator's word.
    pub(super) fn keep_withheld_copies(&mut self, ids: Scope<&str>) {
        if self.runs_version_2() {
            let given_up = &mut self.version2.given_up;
            given_up.has_overflowed |= self.doubts.has_overflowed();
            self.doubts.withheld_within(ids).for_each(|(id, copy)| given_up.add(id, copy));
        }
    }

    /// Takes the place of an outcome that would free such a copy, although no other has its bytes.
    #[inline]
    pub(super) fn unless_given_up(
        &mut self,
        (id, copy): (&ChunkId, UnmarkedCopy),
        kind: ClaimKind,
        outcome: Outcome,
    ) -> Outcome {
        use Outcome::{Barred, Conflict, Expired, Retired};
        if !matches!(outcome, Expired | Conflict | Barred(_) | Retired)
            || !self.runs_version_2()
            || !self.frees_no_name()
            || kind.is_damaged()
        {
            return outcome;
        }
        let (id, given_up) = (Scope::one(id.as_str()), &mut self.version2.given_up);
        let is_unjudged = matches!(kind, ClaimKind::Inherited { marked: None, .. })
            || kind == ClaimKind::Leftover && given_up.has_overflowed;
        if is_unjudged && self.doubts.decision_on(id).is_some() {
            given_up.add(id, copy);
        } else if given_up.copies.get(id).is_none_or(|it| !it.contains(&copy)) {
            return outcome;
        }
        Outcome::GivenUp
    }
}
