//! What a successor makes of the copies that servers report.
//!
//! A *marked* copy proves that an earlier log had committed its chunk, so it is adopted however late it
//! comes, unless its ID has other bytes. An [old mark](super::old_marks) first waits for those.
//!
//! A copy with no mark may be the last of a committed chunk, or the bytes of a refused write. It makes no
//! record, and only *withholds* its ID until it is clear which.

use std::collections::BTreeMap;
use std::io;

use chunkcast_wire::{
    Bar, Chunk, ChunkId, ClaimKind, Digest, Outcome, RecoveryStage, RunStage, Scope, ServerId,
};
use serde::{Deserialize, Serialize};

use super::retiring::add_to_seals_around;
use super::{MAX_REPLACED_PER_SERVER, StateMachine};
use crate::entry::Evidence;
use crate::pending::PendingClaim;
use crate::totals::runs_of;
use crate::{Entry, Notice, Records, Subject};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Reports {
    /// In version 1, the servers that have reported marks from before the last log, each with its oldest.
    pub(super) oldest_marks: BTreeMap<ServerId, u16>,
    /// How many records reports have made.
    pub(super) adopted: u64,
}

/// What a reported copy shows of an earlier log.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Trace {
    /// The log with so many recoveries had committed it.
    Marked(u16),
    Unmarked,
    /// A log has given it up.
    Superseded,
}

/// The claim's kind without the age of its mark, and for a report, what the copy shows.
#[inline(always)]
pub(super) fn split(kind: ClaimKind) -> (ClaimKind, Option<Trace>) {
    let inherited = |marked, damaged| ClaimKind::Inherited { marked, damaged };
    match kind {
        ClaimKind::Marked { recoveries, holders, damaged } => {
            (inherited(Some(holders), damaged), Some(Trace::Marked(recoveries)))
        }
        ClaimKind::Superseded => (inherited(None, false), Some(Trace::Superseded)),
        ClaimKind::Inherited { marked: Some(_), .. } => (kind, Some(Trace::Marked(0))),
        ClaimKind::Inherited { marked: None, .. } => (kind, Some(Trace::Unmarked)),
        _ => (kind, None),
    }
}

impl StateMachine {
    /// The outcome of a report that must not be weighed, or not yet.
    pub(super) fn screen_report(
        &mut self,
        (id, known): (&ChunkId, Option<Entry>),
        claim: &PendingClaim,
        trace: Trace,
        records: &mut impl Records,
        notices: &mut Vec<Notice>,
    ) -> io::Result<Option<Outcome>> {
        let same = known.filter(|it| (it.digest, it.size) == claim.content);
        let server = claim.holder.server;
        let (is_new, has_rival) = (same.is_none_or(|it| it.is_withheld()), same != known);
        let has_rival = has_rival && known.is_some_and(|it| !it.is_withheld());
        match trace {
            Trace::Marked(_) if same.is_none() && self.awaits_later_marks_than(server) => {
                Ok(Some(Outcome::Pending))
            }
            _ if !self.frees_no_name() => {
                self.withhold_gaps_before((id, known), records, notices).map(|()| None)
            }
            Trace::Marked(marked_in) if is_new && self.runs_version_2() => {
                self.hold_back_mark((id, has_rival), (server, Some(marked_in)), records)
            }
            Trace::Marked(marked_in) if is_new => {
                self.refuse_mark((id, server), marked_in, records)
            }
            Trace::Superseded if known.is_none() && self.runs_version_2() => {
                self.hold_back_mark((id, false), (server, None), records)
            }
            Trace::Superseded if same.is_none_or(|it| self.is_unsettled(&it)) => {
                Ok(Some(Outcome::Expired))
            }
            _ => Ok(None),
        }
    }

    /// Whether a copy that no writer waits for may be one that an operator has given up, or that an earlier
    /// log has refused for a quota.
    pub(super) fn may_have_given_up(&self, id: &ChunkId) -> bool {
        self.frees_no_name()
            && (self.doubts.decision_on(Scope::one(id.as_str())).is_some()
                || self.quotas.have_ever_bound(id))
    }

    /// The count of recoveries of the last log that has given up what was missing under this ID.
    pub(super) fn given_up_in(&self, id: &ChunkId) -> u16 {
        let decided = self.doubts.decision_on(Scope::one(id.as_str()));
        decided.map_or(0, |it| it.recoveries).max(self.catalogue().upgraded_in())
    }

    /// The count of recoveries of the last log that has counted a run around this ID.
    pub(super) fn sealed_in(&self, id: &ChunkId, records: &impl Records) -> io::Result<u16> {
        runs_of(id.as_str()).try_fold(0, |sealed_in, run| {
            let seal = records.milestone(run)?.and_then(|it| it.seal);
            Ok(seal.map_or(sealed_in, |it| it.recoveries.max(sealed_in)))
        })
    }

    /// Makes the ID's root doubtful if this reported copy may be of an earlier log.
    pub(super) fn note_report(
        &mut self,
        (id, is_freed): (&ChunkId, bool),
        trace: Trace,
        records: &mut impl Records,
    ) -> io::Result<()> {
        let is_old = match trace {
            _ if !self.runs_version_2() => true,
            Trace::Superseded => true,
            Trace::Marked(marked_in) if marked_in < self.recoveries() => true,
            _ => !is_freed && records.get(id)?.is_none() && !self.lies_in_new_run(id, records)?,
        };
        if is_old { self.note_old(Scope::one(id.as_str()), records) } else { Ok(()) }
    }

    /// The count of recoveries of the log whose catalogue this one has inherited.
    pub(super) fn last_log(&self) -> u16 {
        self.catalogue().inherited.map_or(0, |(epoch, _)| epoch.recoveries)
    }

    /// Settles a report on an ID that has no record, or only the `gap` that an earlier release has left.
    pub(super) fn on_report(
        &mut self,
        (id, gap): (ChunkId, Option<Entry>),
        claim: PendingClaim,
        (kind, trace): (ClaimKind, Trace),
        records: &mut impl Records,
        notices: &mut Vec<Notice>,
    ) -> io::Result<Outcome> {
        let copy = (claim.holder.server, claim.content);
        match trace {
            Trace::Marked(_) | Trace::Superseded => {
                self.count_gaps_beside(&id, records)?;
                self.adopt((id, gap), claim, kind, records, notices)
            }
            _ if gap.is_some() => Ok(Outcome::Withheld),
            _ if self.doubts.is_settled(Scope::one(id.as_str()), self.recoveries(), records)? => {
                let must_wait = self.defer_for_decision(&id)
                    || self.defer_for_order(id.as_str(), Subject::Stages);
                Ok(if must_wait { Outcome::Pending } else { Outcome::Expired })
            }
            // It is of a write that was under way when its server restarted, unless the run only looked new.
            _ if self.runs_version_2() && self.lies_in_new_run(&id, records)? => {
                self.version2.given_up.add(Scope::one(id.as_str()), copy);
                Ok(Outcome::GivenUp)
            }
            _ => {
                self.count_gaps_beside(&id, records)?;
                self.doubts.withhold(&id, copy);
                self.expire_overtaken_claims(&id, notices);
                self.on_withheld_claim(id, claim, kind, records, notices)
            }
        }
    }

    /// Settles a claim on a withheld ID. Its bytes count once no marked rival can turn up, if all copies
    /// agree and nothing can have refused them.
    pub(super) fn on_withheld_claim(
        &mut self,
        id: ChunkId,
        claim: PendingClaim,
        kind: ClaimKind,
        records: &mut impl Records,
        notices: &mut Vec<Notice>,
    ) -> io::Result<Outcome> {
        let (server, is_report) =
            (claim.holder.server, matches!(kind, ClaimKind::Inherited { .. }));
        let copies = self.doubts.unmarked_copies(&id).unwrap_or_default();
        let is_written = matches!(kind, ClaimKind::Holds | ClaimKind::Replaces(_));
        if kind.is_damaged() {
            Ok(Outcome::Expired)
        } else if is_report && self.awaits_marks_of(server) {
            Ok(Outcome::Pending)
        } else if copies.iter().all(|(_, content)| *content == claim.content)
            && self.has_heard_every_disk()
            && (self.doubts.is_counted_by_a_seal(&id)
                || self.admits_unmarked(&id, claim.content.1, is_written, records)?)
        {
            self.adopt((id, None), claim, kind, records, notices)
        } else if self.runs_version_2()
            && self.has_heard_every_disk()
            && self.doubts.is_given_up_for_good(&id)
        {
            self.keep_withheld_copies(Scope::one(id.as_str()));
            self.doubts.forget_copy(&id, (server, claim.content));
            self.end_doubts(Scope::one(id.as_str()), notices);
            Ok(Outcome::Expired)
        } else if is_report || !is_written || copies.contains(&(server, claim.content)) {
            Ok(Outcome::Withheld)
        } else {
            Ok(self.refusal_in_doubt())
        }
    }

    /// A quota may have had less room then, so under one only a writer that still wants the chunk counts.
    fn admits_unmarked(
        &self,
        id: &ChunkId,
        size: u32,
        is_written: bool,
        records: &mut impl Records,
    ) -> io::Result<bool> {
        Ok(records.stage(id.as_str())? == RunStage::Open
            && !self.doubts.closes(id)
            && (!self.quotas.have_ever_bound(id)
                || is_written && !self.quotas.bar(id, size, records)?))
    }

    /// Until the recovery is complete, the doubt may end by itself, so the writer goes on trying.
    pub(super) fn refusal_in_doubt(&self) -> Outcome {
        match self.recovery_stage() {
            RecoveryStage::Complete => Outcome::Barred(Bar::Doubtful),
            _ => Outcome::Expired,
        }
    }

    /// Makes a record from this one claim.
    fn adopt(
        &mut self,
        (id, gap): (ChunkId, Option<Entry>),
        claim: PendingClaim,
        kind: ClaimKind,
        records: &mut impl Records,
        notices: &mut Vec<Notice>,
    ) -> io::Result<Outcome> {
        let Some(entry) = self.reported_entry(claim, kind, Evidence::Lone) else {
            return Ok(Outcome::Pending);
        };
        let entry = self.record_report((&id, gap), entry, records, notices)?;
        self.reports.adopted += 1;
        self.adoptions.newest = self.counters.commits;
        let outcome = self.revise(id.clone(), entry, claim, kind, records, notices);
        self.doubts.forget_copy(&id, (claim.holder.server, claim.content));
        self.end_doubts(Scope::one(id.as_str()), notices);
        self.review_runs_around(id.as_str(), records, notices)?;
        Ok(outcome)
    }

    /// Stores the entry of a reported chunk, and returns it as it is stored.
    pub(super) fn record_report(
        &mut self,
        (id, gap): (&ChunkId, Option<Entry>),
        entry: Entry,
        records: &mut impl Records,
        notices: &mut Vec<Notice>,
    ) -> io::Result<Entry> {
        let Some(Entry { committed_at, is_in_feed, .. }) = gap else {
            self.expire_overtaken_claims(id, notices);
            return self.insert_reported(id.clone(), entry, records).map(|()| entry);
        };
        let entry = Entry { committed_at, is_in_feed, ..entry };
        self.counters.bytes += u64::from(entry.counted_size());
        records.replace(id.clone(), 0, entry).map(|()| entry)
    }

    /// Whether the ID is doubtful and has no record. An archive has the lost chunk, which an empty one would hide.
    pub fn is_gap_to_fill(
        &self,
        id: &ChunkId,
        has_record: bool,
        records: &impl Records,
    ) -> io::Result<bool> {
        Ok(!has_record
            && self.doubts(Scope::one(id.as_str()), records)?
            && records.stage(id.as_str())? < RunStage::Archived)
    }

    /// Gives such an ID the record of an empty chunk with no copy, which the admin then writes.
    pub(super) fn fill_gap(
        &mut self,
        id: ChunkId,
        records: &mut impl Records,
        notices: &mut Vec<Notice>,
    ) -> io::Result<()> {
        if self.recovery_stage() == RecoveryStage::Complete
            && self.is_gap_to_fill(&id, records.get(&id)?.is_some(), records)?
            && let Some(entry) = self.first_entry((Digest::of(&[]), 0), [], Evidence::Enough)
            && (!self.runs_version_2()
                || self.may_give_up(Scope::one(id.as_str()))
                    && self.void_counts_for_filler(&id, records)?)
        {
            self.record_report((&id, None), entry, records, notices)?;
            // Only version 1 has counts left here. It raises them, and a successor with no table forgets that.
            add_to_seals_around(id.as_str(), 1, records)?;
            self.keep_withheld_copies(Scope::one(id.as_str()));
            self.end_doubts(Scope::one(id.as_str()), notices);
            notices.push(Notice::Changed { id, condition: entry.condition(self.map()), entry });
        }
        Ok(())
    }

    /// The server is reminded as of a replaced copy. With no open session, it claims all again anyway.
    pub(super) fn demand_claim(
        &mut self,
        server: ServerId,
        chunk: Chunk,
        notices: &mut Vec<Notice>,
    ) {
        if self.replaced_copies(server).count() >= MAX_REPLACED_PER_SERVER {
            self.expiry(server, notices);
        } else if self.session(server).1 {
            self.replaced.entry(server).or_default().insert(chunk.clone());
            notices.push(Notice::Replaced { server, chunk });
        }
    }

    /// The cursor of the newest commit that an earlier log may have dealt to a group.
    pub fn newest_inherited_commit(&self) -> Option<u64> {
        Some(self.adoptions.newest).filter(|&it| it > 0)
    }
}
