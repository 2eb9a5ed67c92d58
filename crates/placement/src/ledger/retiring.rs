//! Retiring runs. One entry hides a whole run at once; its records are removed later, in steps.

use std::io;

use chunkcast_wire::{ChunkId, Outcome, Record, Run};

use super::{Ledger, tell};
use crate::{Notice, Records};

/// Every node keeps every retired name for ever, and the whole map must fit in one message.
const MAX_RETIRED_BYTES: usize = 4 << 20;
/// One step takes a few milliseconds, and a few steps a second outrun the ingest.
const PURGE_STEP_RECORDS: usize = 4096;

impl Ledger {
    pub fn has_room_to_retire(&self) -> bool {
        self.map().retired.0.iter().map(|run| run.prefix().len()).sum::<usize>() < MAX_RETIRED_BYTES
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

    pub(super) fn retire(&mut self, run: Run, notices: &mut Vec<Notice>) {
        if self.map().retired.covers(run.prefix()) || !self.has_room_to_retire() {
            return;
        }
        let released = self.pending.take_under(&run);
        notices.extend(released.iter().map(|claim| tell(claim, Outcome::Retired)));
        // The healer forgets what it meant to rebuild.
        self.upheavals += u64::from(!self.never_troubled());
        self.to_purge.push_back((run.clone(), None));
        self.atlas.retire(run);
    }

    pub(super) fn purge(&mut self, records: &mut impl Records) -> io::Result<()> {
        let Some((run, after)) = self.to_purge.front().cloned() else { return Ok(()) };
        // Voters drop purged records from their tables at different times, so none may be looked at.
        let is_purged = |inner: &Run| self.to_purge.iter().all(|(waiting, _)| waiting != inner);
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
        skip: impl Fn(&Run) -> bool,
    ) -> io::Result<(Vec<Record>, bool)> {
        let skipped =
            |id: &ChunkId| self.map().retired.runs_of(id.as_str()).find(|it| skip(it)).cloned();
        let mut found = Vec::new();
        loop {
            let (mut page, more) = records.list(prefix, after.as_ref(), limit - found.len())?;
            let Some(last) = page.last().map(|record| record.chunk.id.clone()) else {
                return Ok((found, more));
            };
            page.retain(|record| skipped(&record.chunk.id).is_none());
            found.extend(page);
            if !more || found.len() == limit {
                return Ok((found, more));
            }
            after = skipped(&last).map(|run| run.far_id()).max(Some(last));
        }
    }
}

#[cfg(test)]
mod tests;
