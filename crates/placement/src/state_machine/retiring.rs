//! Sealing, evicting and retiring runs. One entry removes a whole run, in a time that does not depend on its size.

use std::io;

use chunkcast_wire::{
    Archived, Bar, CatalogueEntry, Fact, Outcome, RecoveryStage, Retirable, Retirement, Run, Scope,
};

use super::custody::unsigned;
use super::opening::Edition;
use super::{StateMachine, tell};
use crate::pending::PendingClaim;
use crate::{Milestone, Notice, Records, Seal, Totals};

/// Whether an upload has [pinned](Retirable::pin) this part before it was retired.
pub fn is_pinned(records: &impl Records, target: &Retirable) -> io::Result<bool> {
    let Some(pin) = target.pin() else { return Ok(false) };
    Ok(!records.is_retired(target.name())? && records.totals(&Retirable::Chunk(pin))?.chunks > 0)
}

/// Whether this is an eviction of a run that has more chunks than its archive. A sealed run can grow
/// when a server that returns after `recover` reports a copy.
pub fn outgrew_archive(records: &impl Records, target: &Retirable) -> io::Result<bool> {
    let Some(archive) = target.archive().filter(|_| target.stage().is_freed()) else {
        return Ok(false);
    };
    Ok(records.totals(target)?.chunks > archive.chunks)
}

/// Whether the run was archived anew since this order was made. The archive that it names may be gone.
pub fn is_superseded(records: &impl Records, order: &Retirement) -> io::Result<bool> {
    let recorded = records.milestone(order.target.name())?;
    Ok(recorded.is_some_and(|it| it.supersedes(Milestone::of(order))))
}

/// The runs around this name whose seals have counts.
fn sealed_runs_around<'a>(
    name: &'a str,
    records: &impl Records,
) -> io::Result<Vec<(&'a str, Milestone)>> {
    let mut sealed = Vec::new();
    for run in Retirable::names_covering(name).filter(|it| it.len() < name.len()) {
        sealed.extend(records.milestone(run)?.filter(|it| it.seal.is_some()).map(|it| (run, it)));
    }
    Ok(sealed)
}

/// Changes the counts of those seals. The sum wraps, so it can lower them too.
pub(super) fn add_to_seals_around(
    name: &str,
    chunks: u64,
    records: &mut impl Records,
) -> io::Result<()> {
    for (run, milestone) in sealed_runs_around(name, records)? {
        let seal = milestone.seal.map(|it| Seal { chunks: it.chunks.wrapping_add(chunks), ..it });
        records.set_milestone(run, milestone.with_seal(seal));
    }
    Ok(())
}

/// The count that goes with this order into the [catalogue](Fact::Order).
fn count_for(order: &Retirement, records: &impl Records) -> io::Result<Option<u64>> {
    let target = &order.target;
    let Totals { chunks, evicted_chunks, .. } = records.totals(target)?;
    let count = chunks.wrapping_add(evicted_chunks);
    if !target.stage().is_freed() {
        let has_count = records.milestone(target.name())?.is_some_and(|it| it.seal.is_some());
        return Ok((!has_count).then_some(count));
    }
    let lost = count.wrapping_sub(target.archive().map_or(0, |it| it.chunks));
    Ok((lost != 0 && !sealed_runs_around(target.name(), records)?.is_empty()).then_some(lost))
}

impl StateMachine {
    /// How many orders the catalogue has.
    pub fn retirements(&self) -> u64 {
        self.custody.retirements
    }

    /// Whether this is an eviction whose run may have other IDs than were compared with its archive.
    pub fn has_changed_since(
        &self,
        records: &impl Records,
        target: &Retirable,
    ) -> io::Result<bool> {
        let Some(then) = target.comparison() else { return Ok(false) };
        let now = records.totals(target)?;
        let is_same = (self.retirements(), now.chunks, now.bytes)
            == (then.retirements, then.chunks, then.bytes);
        // In a log that `init` made, a sealed run gains nothing.
        Ok(self.founding() != Some(then.log) || then.log.recoveries > 0 && !is_same)
    }

    /// Whether the log would make nothing of this retirement, because it has the same already or
    /// has one that goes further. Another admin's signature for the same order does count:
    /// servers that could not verify the first one are still keeping their copies.
    pub fn has_retirement(
        &self,
        records: &impl Records,
        retirement: &Retirement,
    ) -> io::Result<bool> {
        let wanted = Milestone::of(retirement);
        match records.milestone(retirement.target.name())? {
            Some(milestone) if milestone.rank() == wanted.rank() => {
                Ok(milestone.with_seal(None) == wanted)
            }
            _ => records.has_reached(retirement),
        }
    }

    /// Puts back the names of [`Custody::unnumbered`](super::custody::Custody), which a table of
    /// format 3 has no rows for.
    pub fn restore_unnumbered(&self, records: &mut impl Records) {
        for run in &self.custody.unnumbered {
            records.add_retirement(&unsigned(run.clone()));
        }
    }

    pub(super) fn retire(
        &mut self,
        retirement: &Retirement,
        records: &mut impl Records,
        notices: &mut Vec<Notice>,
    ) -> io::Result<()> {
        let (recoveries, target) = (self.recoveries(), &retirement.target);
        // The seals around it have counted chunks of which nobody knows whether they lay here.
        if self.runs_version_2()
            && matches!(target, Retirable::Run(_))
            && self.doubts(target.scope(), records)?
        {
            let outer = &target.name()[..target.name().len() - 1];
            self.void_counts_around(outer, |_| true, records)?;
        }
        if self.runs_version_2()
            && recoveries > 0
            && let Some(archive) = target.archive().filter(|_| target.stage().is_freed())
            && !records.has_reached(retirement)?
            && let Some(since) = self.whole_since(target.name(), records)?
        {
            self.append(Fact::EvictedWhole { run: archive.run.clone(), since }, records);
        }
        let chunks = match self.catalogue.begun() {
            Some(_) if retirement.target.is_valid() => count_for(retirement, records)?,
            _ => None,
        };
        self.take_order(retirement, (recoveries, chunks), records, notices)
    }

    /// `recoveries` and `chunks` are those of the order's entry in the catalogue.
    pub(super) fn take_order(
        &mut self,
        order: &Retirement,
        (recoveries, chunks): (u16, Option<u64>),
        records: &mut impl Records,
        notices: &mut Vec<Notice>,
    ) -> io::Result<()> {
        let (target, name) = (&order.target, order.target.name());
        if !target.is_valid() || self.has_retirement(records, order)? {
            return Ok(());
        }
        let mut seal = None;
        if !target.stage().is_freed() {
            let released = self.pending.take_under(target);
            self.release(&released, Outcome::Barred(Bar::Sealed), notices);
            let first = chunks.map(|chunks| Seal { recoveries, chunks });
            seal = records.milestone(name)?.and_then(|it| it.seal).or(first);
        } else if !records.has_reached(order)? {
            self.forget(target, records, notices)?;
            add_to_seals_around(name, chunks.unwrap_or(0).wrapping_neg(), records)?;
        }
        self.number_order(order, (recoveries, chunks), records);
        records.set_milestone(name, Milestone::of(order).with_seal(seal));
        if recoveries < self.recoveries() {
            self.note_old(target.scope(), records)?;
        }
        self.review_runs_around(name, records, notices)
    }

    /// The servers claim again once the order is firm, and only then hear of it. A log that has no
    /// catalogue yet tells them at once, as its release did.
    fn release(&mut self, claims: &[PendingClaim], outcome: Outcome, notices: &mut Vec<Notice>) {
        match self.catalogue.begun() {
            Some(_) => self.catalogue.has_deferred_claims |= !claims.is_empty(),
            None => notices.extend(claims.iter().map(|claim| tell(claim, outcome))),
        }
    }

    pub(super) fn retire_unsigned(
        &mut self,
        run: Run,
        records: &mut impl Records,
        notices: &mut Vec<Notice>,
    ) -> io::Result<()> {
        if self.founding().is_none() && !records.is_retired(run.prefix())? {
            let retirement = unsigned(run.clone());
            self.forget(&retirement.target, records, notices)?;
            records.add_retirement(&retirement);
            self.custody.unnumbered.insert(run);
            self.map_history.raise_version();
        }
        Ok(())
    }

    pub(super) fn number_order(
        &mut self,
        order: &Retirement,
        (recoveries, chunks): (u16, Option<u64>),
        records: &mut impl Records,
    ) {
        records.add_retirement(order);
        let fact = Fact::Order { order: order.clone(), chunks };
        self.append_entry(&CatalogueEntry { recoveries, fact }, records);
        self.custody.retirements += 1;
    }

    /// Releases the pending claims, and drops the records, of something that was not retired yet.
    fn forget(
        &mut self,
        target: &Retirable,
        records: &mut impl Records,
        notices: &mut Vec<Notice>,
    ) -> io::Result<()> {
        let released = self.pending.take_under(target);
        self.release(&released, Outcome::Retired, notices);
        // This is no upheaval, which would set off a survey of all records.
        notices.push(Notice::Retired(target.clone()));
        let removed = records.remove(target)?;
        self.counters.chunks -= removed.chunks;
        self.counters.bytes -= removed.bytes;
        if let Some(archive) = target.archive()
            && self.may_bring_chunks_back(archive, removed, records)?
        {
            self.announce_return(&archive.run, records);
        }
        Ok(())
    }

    /// Has followers and groups look at the run again, because lost chunks may be back in it.
    pub(super) fn announce_return(&mut self, run: &Run, records: &mut impl Records) {
        self.counters.commits += u64::from(records.announce_return(self.counters.commits, run));
    }

    /// Whether followers of this log may lack chunks that the archive has. Those of a log that is still
    /// shut will look at every evicted run anyway. The count of evicted chunks includes those that were
    /// retired afterwards, so it proves nothing once an inner run is retired.
    fn may_bring_chunks_back(
        &self,
        archive: &Archived,
        held: Totals,
        records: &impl Records,
    ) -> io::Result<bool> {
        if self.founding().is_none_or(|it| it.recoveries == 0)
            || self.recovery_stage() != RecoveryStage::Complete
        {
            return Ok(false);
        }
        let known = (
            held.chunks.wrapping_add(held.evicted_chunks),
            held.bytes.wrapping_add(held.evicted_bytes),
        );
        Ok(match held.evicted_chunks {
            0 => (held.chunks, held.bytes) != (archive.chunks, archive.bytes),
            _ if self.edition < Edition::RemembersLosses => true,
            _ if self.frees_no_name() => {
                self.doubts.is_short_around(Scope::under(archive.run.prefix()))
            }
            _ => {
                known != (archive.chunks, archive.bytes)
                    || records.has_retired_within(&archive.run)?
            }
        })
    }
}

#[cfg(test)]
mod tests;
