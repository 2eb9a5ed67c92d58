//! Marks from before the last log. Their age ranks rival bytes, and voids nothing.
//!
//! A mark stays old if its disk was away or full when a successor would have renewed it. Meanwhile its ID
//! may have been freed and given other bytes, whose marks are younger. So its copy is withheld at first.
//! Once no younger mark can turn up, its server reports again. Each age has its *turn*, the youngest first.

use std::collections::BTreeSet;
use std::io;

use chunkcast_wire::plant::{Flaw, planted};
use chunkcast_wire::{ChunkId, Fact, Outcome, RecoveryStage, Scope, ServerId};
use serde::{Deserialize, Serialize};

use super::StateMachine;
use super::doubts::{MAX_DECISIONS, ScopeMap};
use crate::{Notice, Records};

/// The count of recoveries of the log that made a mark. A superseded copy has lost that, and ranks lowest.
pub(super) type Age = Option<u16>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct OldMarks {
    /// The servers whose marks await only their turn, and those whose marks await missing disks.
    due: BTreeSet<(Age, ServerId)>,
    blocked: BTreeSet<(Age, ServerId)>,
    /// Whether a server has joined those since the last review.
    has_news: bool,
    turn: Option<Turn>,
    /// Where operators have given up the rivals: the count of recoveries, and the number in the catalogue.
    without_rivals: ScopeMap<(u16, u64)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Turn {
    age: Age,
    /// When it began.
    had_heard_every_disk: bool,
}

impl OldMarks {
    pub(super) fn for_successor(self) -> OldMarks {
        OldMarks { without_rivals: self.without_rivals, ..OldMarks::default() }
    }

    fn are_under_way(&self) -> bool {
        self.turn.is_some() || !self.due.is_empty()
    }

    /// Whether any command may let a turn begin or end.
    pub(super) fn needs_review(&self) -> bool {
        self.are_under_way() || self.has_news
    }

    pub(super) fn are_settled(&self) -> bool {
        !self.are_under_way() && self.blocked.is_empty()
    }

    pub(super) fn lie_on(&self, server: ServerId) -> bool {
        self.due.iter().chain(&self.blocked).any(|it| it.1 == server)
    }

    fn rivals_given_up(&self, ids: Scope<&str>) -> Option<(u16, u64)> {
        self.without_rivals.around(ids).map(|(_, it)| *it).max()
    }
}

impl StateMachine {
    /// The outcome of a marked copy that must not be weighed yet. The ID has no record of its bytes.
    pub(super) fn hold_back_mark(
        &mut self,
        (id, has_rival): (&ChunkId, bool),
        (server, age): (ServerId, Age),
        records: &mut impl Records,
    ) -> io::Result<Option<Outcome>> {
        let is_old = age < Some(self.last_log());
        if planted(Flaw::OldMarksCount) || has_rival && !(is_old && self.awaits_witnesses()) {
            return Ok(None);
        }
        if is_old {
            let ids = Scope::one(id.as_str());
            let given_up = self.version2.old_marks.rivals_given_up(ids);
            if given_up.is_some_and(|it| it.1 >= self.catalogue.firm())
                || self.defer_for_decision(id)
            {
                self.catalogue.has_deferred_claims = true;
                return Ok(Some(Outcome::Pending));
            }
            let may_have_rival = !has_rival && self.may_have_hidden_rival(id, age, records)?;
            let OldMarks { due, blocked, turn, has_news, .. } = &mut self.version2.old_marks;
            if may_have_rival || turn.is_none_or(|it| age < it.age) {
                *has_news |= if may_have_rival { blocked } else { due }.insert((age, server));
                return self.note_old(ids, records).map(|()| Some(Outcome::Withheld));
            }
        }
        // A seal that is younger than the mark may not have counted this chunk.
        let is_free =
            self.void_counts_around(id.as_str(), |it| age < Some(it.recoveries), records)?;
        Ok((!is_free).then_some(Outcome::Pending))
    }

    /// Whether a missing disk may have younger bytes under this ID, which nobody has given up.
    fn may_have_hidden_rival(
        &self,
        id: &ChunkId,
        age: Age,
        records: &impl Records,
    ) -> io::Result<bool> {
        let (ids, marks) = (Scope::one(id.as_str()), &self.version2.old_marks);
        let given_up_in = marks.rivals_given_up(ids).map_or(0, |it| it.0);
        let freed_in = self.given_up_in(id).max(given_up_in).max(self.sealed_in(id, records)?);
        Ok(age < Some(freed_in)
            && given_up_in != self.recoveries()
            && marks.turn.is_none_or(|it| !it.had_heard_every_disk)
            && !self.doubts.is_settled(ids, self.recoveries(), records)?)
    }

    /// Begins the next turn, once no server that is in touch has marks left to report.
    pub(super) fn review_old_marks(&mut self, notices: &mut Vec<Notice>) {
        self.version2.old_marks.has_news = false;
        if self.version2.old_marks.are_settled()
            || self.recovery_stage() < RecoveryStage::AdoptingUnmarked
            || self.awaits_marks()
        {
            return;
        }
        let had_heard_every_disk = self.has_every_disk_reported();
        let OldMarks { due, blocked, turn, .. } = &mut self.version2.old_marks;
        if had_heard_every_disk {
            due.append(blocked);
        }
        *turn = due.last().map(|&(age, _)| Turn { age, had_heard_every_disk });
        if let Some(Turn { age, .. }) = *turn {
            for (_, server) in due.split_off(&(age, ServerId(0))) {
                self.demand_new_report(server, notices);
            }
        }
    }

    /// Whether no copy that is withheld for its mark's age could still make a record among these IDs.
    pub(super) fn has_judged_old_marks(&self, ids: Scope<&str>) -> bool {
        !self.version2.old_marks.are_under_way() && self.has_given_up_rivals(ids)
    }

    pub(super) fn has_given_up_rivals(&self, ids: Scope<&str>) -> bool {
        let marks = &self.version2.old_marks;
        marks.blocked.is_empty()
            || marks.rivals_given_up(ids).is_some_and(|it| it.0 == self.recoveries())
    }

    pub(super) fn give_up_rivals(&mut self, ids: Scope, records: &mut impl Records) {
        let listed = &self.version2.old_marks.without_rivals;
        let has_room =
            listed.len() < MAX_DECISIONS || listed.within(ids.borrowed()).next().is_some();
        if has_room && self.takes_entries() && !self.has_given_up_rivals(ids.borrowed()) {
            self.on_rivals_given_up(ids.borrowed(), self.recoveries());
            self.append(Fact::RivalsGivenUp(ids), records);
        }
    }

    /// Of the catalogue's next entry, which the log with so many recoveries first took.
    pub(super) fn on_rivals_given_up(&mut self, ids: Scope<&str>, recoveries: u16) {
        let OldMarks { due, blocked, without_rivals, .. } = &mut self.version2.old_marks;
        without_rivals.take_within(ids);
        without_rivals.insert(ids, (recoveries, self.catalogue.length()));
        due.append(blocked);
    }

    /// Version 1 refused old marks for good. Their servers count those copies as unexplained.
    pub(super) fn recall_refused_marks(&mut self, notices: &mut Vec<Notice>) {
        if self.frees_no_name() {
            for server in Vec::from_iter(self.custody.unexplained.keys().copied()) {
                self.demand_new_report(server, notices);
            }
        }
    }
}
