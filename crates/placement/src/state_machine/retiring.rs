//! Sealing, evicting and retiring runs. One entry removes a whole run, in a time that does not depend on its size.

use std::io;

use chunkcast_wire::{
    Archived, Bar, Outcome, RecoveryStage, Retirable, Retirement, Run, RunStage, ServerId,
};

use super::custody::unsigned;
use super::opening::Edition;
use super::{StateMachine, tell};
use crate::{Milestone, Notice, Records, Totals};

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

impl StateMachine {
    /// How many retirements servers can read. They are numbered from 0.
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

    /// Once a server has reported and can explain all that it keeps, it has no copy that only a lost log knew.
    pub(super) fn outcome_in_freed_run(&self, stage: RunStage, server: ServerId) -> Outcome {
        let is_successor = self.founding().is_some_and(|it| it.recoveries > 0);
        let may_have_older = self.edition < Edition::WithholdsDoubts
            || self.owes_report(server)
            || self.unexplained_copies(server) > 0;
        match is_successor && stage == RunStage::Evicted && may_have_older {
            true => Outcome::Evicted,
            false => Outcome::Retired,
        }
    }

    pub(super) fn recall_orders(
        &mut self,
        targets: Vec<Retirable>,
        records: &mut impl Records,
        notices: &mut Vec<Notice>,
    ) -> io::Result<()> {
        let is_due = self.recovery_stage() == RecoveryStage::InheritingRetirements;
        for target in targets.into_iter().filter(|it| is_due && it.archive().is_none()) {
            self.retire(&Retirement::unsigned(target), records, notices)?;
        }
        Ok(())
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
            Some(milestone) if milestone.rank() == wanted.rank() => Ok(milestone == wanted),
            _ => records.has_reached(retirement),
        }
    }

    /// Puts back the names of [`Custody::unnumbered`](super::custody::Custody), which a table of
    /// format 3 has no rows for.
    pub fn restore_unnumbered(&self, records: &mut impl Records) {
        for run in &self.custody.unnumbered {
            records.add_retirement(None, &unsigned(run.clone()));
        }
    }

    pub(super) fn retire(
        &mut self,
        retirement: &Retirement,
        records: &mut impl Records,
        notices: &mut Vec<Notice>,
    ) -> io::Result<()> {
        if !retirement.target.is_valid() || self.has_retirement(records, retirement)? {
            return Ok(());
        }
        if retirement.target.stage() < RunStage::Evicted {
            let released = self.pending.take_under(&retirement.target);
            notices.extend(released.iter().map(|it| tell(it, Outcome::Barred(Bar::Sealed))));
        } else if !records.has_reached(retirement)? {
            self.forget(&retirement.target, records, notices)?;
        }
        self.number_retirement(retirement, records);
        Ok(())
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
            records.add_retirement(None, &retirement);
            self.custody.unnumbered.insert(run);
            self.map_history.raise_version();
        }
        Ok(())
    }

    pub(super) fn number_retirement(
        &mut self,
        retirement: &Retirement,
        records: &mut impl Records,
    ) {
        records.add_retirement(Some(self.custody.retirements), retirement);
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
        notices.extend(released.iter().map(|claim| tell(claim, Outcome::Retired)));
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
            _ => {
                known != (archive.chunks, archive.bytes)
                    || records.has_retired_within(&archive.run)?
            }
        })
    }
}

#[cfg(test)]
mod tests;
