//! Retiring runs. One entry hides a whole run at once; its records are removed later, in steps.

use std::io;

use chunkcast_wire::{ChunkId, Outcome, Record, Retirable, Retirement, Run};

use super::custody::unsigned;
use super::{Ledger, tell};
use crate::{Notice, Records, signature_hash};

/// One step takes a few milliseconds, and a few steps a second outrun the ingest.
const PURGE_STEP_RECORDS: usize = 4096;

impl Ledger {
    /// How many retirements servers can read. They are numbered from 0.
    pub fn retirements(&self) -> u64 {
        self.custody.retirements
    }

    /// Whether the log would make nothing of this retirement, because it has the same already or
    /// has retired an enclosing run. Another admin's signature for a retired run does count:
    /// servers that could not verify the first one are still keeping their copies.
    pub fn has_retirement(
        &self,
        records: &impl Records,
        retirement: &Retirement,
    ) -> io::Result<bool> {
        let name = retirement.target.name();
        match records.signature_of(name)? {
            Some(signature) => Ok(signature == signature_hash(retirement)),
            None => records.is_retired(name),
        }
    }

    /// Whether any chunk would be deleted.
    pub fn has_chunks_of(&self, records: &impl Records, target: &Retirable) -> io::Result<bool> {
        let (first, _) = self.list(records, target.name(), None, 1)?;
        Ok(first.iter().any(|record| target.covers(record.chunk.id.as_str())))
    }

    /// Puts back the names of [`Custody::unnumbered`](super::custody::Custody), which a table of
    /// format 3 has no rows for.
    pub fn restore_unnumbered(&self, records: &mut impl Records) {
        for run in &self.custody.unnumbered {
            records.add_retirement(None, &unsigned(run.clone()));
        }
    }

    /// Whether [`Command::Purge`](crate::Command::Purge) would do anything.
    pub fn has_records_to_purge(&self) -> bool {
        !self.to_purge.is_empty()
    }

    /// A page of the records that are not retired, and whether more may follow.
    pub fn list(
        &self,
        records: &impl Records,
        prefix: &str,
        after: Option<ChunkId>,
        limit: usize,
    ) -> io::Result<(Vec<Record>, bool)> {
        self.list_skipping(records, (prefix, after), limit, |_| true)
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
        if !records.is_retired(retirement.target.name())? {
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
            self.atlas.raise_version();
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
        // The healer forgets what it meant to rebuild.
        self.upheavals += u64::from(!self.never_troubled());
        match target {
            Retirable::Run(run) => self.drop_records(run),
            Retirable::Chunk(id) => {
                if let Some(entry) = records.get(id)? {
                    self.counters.chunks -= 1;
                    self.counters.bytes -= u64::from(entry.size);
                    records.remove(id.clone());
                }
            }
        }
        Ok(())
    }

    fn drop_records(&mut self, run: &Run) {
        self.to_purge.push_back((run.clone(), None));
    }

    pub(super) fn purge(&mut self, records: &mut impl Records) -> io::Result<()> {
        let Some((run, after)) = self.to_purge.front().cloned() else { return Ok(()) };
        // Voters drop purged records from their tables at different times, so none may be looked at.
        let is_purged = |inner: &str| self.to_purge.iter().all(|(run, _)| run.prefix() != inner);
        let (doomed, _) =
            self.list_skipping(records, (run.prefix(), after), PURGE_STEP_RECORDS, is_purged)?;
        match doomed.last().filter(|_| doomed.len() == PURGE_STEP_RECORDS) {
            Some(last) => self.to_purge[0].1 = Some(last.chunk.id.clone()),
            None => drop(self.to_purge.pop_front()),
        }
        for Record { chunk, .. } in doomed {
            self.counters.chunks -= 1;
            self.counters.bytes -= u64::from(chunk.size);
            records.remove(chunk.id);
        }
        Ok(())
    }

    /// Jumps over the retired runs that `skip` picks, however many records they still have.
    fn list_skipping(
        &self,
        records: &impl Records,
        (prefix, mut after): (&str, Option<ChunkId>),
        limit: usize,
        skip: impl Fn(&str) -> bool,
    ) -> io::Result<(Vec<Record>, bool)> {
        let skipped = |id: &ChunkId| {
            for name in Retirable::names_covering(id.as_str()) {
                if skip(name) && records.signature_of(name)?.is_some() {
                    return Ok(Retirable::from_name(name));
                }
            }
            io::Result::Ok(None)
        };
        let mut found = Vec::new();
        loop {
            let (page, more) = records.list(prefix, after.as_ref(), limit - found.len())?;
            let Some(last) = page.last().map(|record| record.chunk.id.clone()) else {
                return Ok((found, more));
            };
            for record in page {
                if skipped(&record.chunk.id)?.is_none() {
                    found.push(record);
                }
            }
            if !more || found.len() == limit {
                return Ok((found, more));
            }
            after = Some(match skipped(&last)? {
                Some(Retirable::Run(run)) => run.far_id().max(last),
                _ => last,
            });
        }
    }
}

#[cfg(test)]
mod tests;
