//! What a successor makes of the copies that servers report.
//!
//! A *marked* copy proves that an earlier log had committed its chunk, so it is adopted however late it
//! comes. Only a seal or a decision that is younger than the mark keeps it out.
//!
//! A copy with no mark may be the last of a committed chunk, or the bytes of a refused write. It makes no
//! record, and only *withholds* its ID until it is clear which.

use std::collections::BTreeMap;
use std::io;

use chunkcast_wire::plant::{Flaw, planted};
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
    /// The servers that have reported marks from before the last log, each with its oldest.
    oldest_marks: BTreeMap<ServerId, u16>,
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
        match trace {
            Trace::Marked(_) if same.is_none() && self.awaits_later_marks_than(server) => {
                Ok(Some(Outcome::Pending))
            }
            _ if !self.frees_no_name() => {
                self.withhold_gaps_before((id, known), records, notices).map(|()| None)
            }
            Trace::Marked(marked_in) if same.is_none_or(|it| it.is_withheld()) => {
                self.refuse_mark((id, server), marked_in, records)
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

    /// The outcome of a reported copy whose mark must not count, or not yet. The ID has no record of its bytes.
    fn refuse_mark(
        &mut self,
        (id, server): (&ChunkId, ServerId),
        marked_in: u16,
        records: &impl Records,
    ) -> io::Result<Option<Outcome>> {
        if marked_in < self.oldest_mark(server) {
            self.reports.oldest_marks.insert(server, marked_in);
        }
        let decided = self.doubts.decision_on(Scope::one(id.as_str()));
        let mut sealed_in = 0;
        for run in runs_of(id.as_str()) {
            let seal = records.milestone(run)?.and_then(|it| it.seal);
            sealed_in = seal.map_or(sealed_in, |it| it.recoveries.max(sealed_in));
        }
        let given_up_in = decided.map_or(0, |it| it.recoveries).max(self.catalogue().upgraded_in());
        Ok(if planted(Flaw::OldMarksCount) {
            None
        } else if marked_in < given_up_in {
            Some(if self.defer_for_decision(id) { Outcome::Pending } else { Outcome::Superseded })
        } else if marked_in < sealed_in {
            // Its server keeps a marked copy that is released like this.
            Some(Outcome::Expired)
        } else {
            // An ID may have two marked contents, of which the later was written while the earlier was away.
            self.servers_with_marks_after(marked_in).next().map(|_| Outcome::Pending)
        })
    }

    /// The count of recoveries of the log whose catalogue this one has inherited.
    fn last_log(&self) -> u16 {
        self.catalogue().inherited.map_or(0, |(epoch, _)| epoch.recoveries)
    }

    /// Until it reports an older one, a server is taken to have marks of the last log.
    pub(super) fn oldest_mark(&self, server: ServerId) -> u16 {
        self.reports.oldest_marks.get(&server).copied().unwrap_or(self.last_log())
    }

    /// The servers that are not declared lost, and may yet report marks of a log with more recoveries.
    pub(super) fn servers_with_marks_after(
        &self,
        recoveries: u16,
    ) -> impl Iterator<Item = ServerId> {
        let owing = self.servers_owing_marks().take_while(move |_| recoveries < self.last_log());
        owing.filter(move |&it| self.oldest_mark(it) > recoveries && !self.is_declared_lost(it))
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
        match trace {
            Trace::Marked(_) => self.adopt((id, gap), claim, kind, records, notices),
            _ if gap.is_some() => Ok(Outcome::Withheld),
            _ if self.doubts.is_settled(Scope::one(id.as_str()), self.recoveries(), records)? => {
                let must_wait = self.defer_for_decision(&id)
                    || self.defer_for_order(id.as_str(), Subject::Stages);
                Ok(if must_wait { Outcome::Pending } else { Outcome::Expired })
            }
            _ => {
                self.doubts.withhold(&id, (claim.holder.server, claim.content));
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
        {
            self.record_report((&id, None), entry, records, notices)?;
            // The empty chunk is none of those that a seal has counted, so the run stays as short as it was.
            add_to_seals_around(id.as_str(), 1, records)?;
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
