//! Making room out of the segments that retired runs share, when the journal has no page for their frees.

use std::collections::{BTreeMap, BTreeSet};

use chunkcast_wire::{Chunk, Run};

use super::Progress;
use super::maintenance::tolerate;
use super::{Change, Store};
use crate::index::Sweep;
use crate::record::{Extent, SegmentId};
use crate::{Done, Failure, lock};

/// Further ones only keep the segments that they share.
const MAX_REFUSED_RUNS: usize = 1 << 16;

/// The retirements that the journal has refused. After a restart the server asks for them again.
#[derive(Default)]
pub(super) struct Refused {
    runs: BTreeSet<Run>,
    /// Nothing was retired or freed since the last search, so another would find nothing.
    is_searched: bool,
}

impl Refused {
    pub fn on_refused(&mut self, run: Run) {
        if self.runs.len() < MAX_REFUSED_RUNS && self.runs.insert(run) {
            self.is_searched = false;
        }
    }

    /// The journal has taken a free, or the retirement of this run.
    pub fn on_saved(&mut self, run: Option<Run>) {
        if let Some(run) = run {
            self.runs.remove(&run);
        }
        self.is_searched = false;
    }
}

impl Store {
    /// Their names may be free in a successor log. Returns once no search relies on them.
    pub(super) fn forget_refused_retirements(&self) {
        let _compactor = lock(&self.compactor);
        *lock(&self.refused) = Refused::default();
    }

    /// A walk passes over retired runs, whose bytes may be gone although the index still has them.
    pub(super) fn walk(&self, mut after: Option<Chunk>, limit: usize) -> Result<Done, Failure> {
        let mut page = Vec::new();
        while page.len() < limit {
            let is_old = |slot: &_| self.index.is_older_than_walk(slot);
            let Done::Listed(copies) = self.list(after, limit, is_old)? else { break };
            let is_last = copies.len() < limit;
            after = copies.last().map(|it| it.chunk.clone());
            let retiring = BTreeSet::from_iter(self.index.retiring_runs());
            let refused = lock(&self.refused);
            let is_retired = |id: &str| {
                let mut runs = id.match_indices('/').map(|(slash, _)| &id[..=slash]);
                runs.any(|run| refused.runs.contains(run) || retiring.contains(run))
            };
            page.extend(copies.into_iter().filter(|it| !is_retired(it.chunk.id.as_str())));
            if is_last {
                break;
            } else if page.len() < limit {
                self.config.pulse.beat();
            }
        }
        page.truncate(limit);
        Ok(Done::Listed(page))
    }

    /// Deletes the segments in which every copy is of some retired run, if the journal has refused a
    /// retirement or `is_sweep_refused`. Call with the compactor locked. If the store is opened
    /// before it has ended them, it finds them missing and claims all anew.
    pub(super) fn delete_shared_segments(&self, is_sweep_refused: bool) -> Progress {
        let mut runs = {
            let refused = &mut *lock(&self.refused);
            if refused.is_searched || (refused.runs.is_empty() && !is_sweep_refused) {
                return Ok(false);
            }
            refused.is_searched = true;
            refused.runs.clone()
        };
        runs.extend(self.index.retiring_runs());
        let mut closed = self.segments_within(&runs)?;
        if closed.is_empty() {
            // Each shares its segment with a live copy, and to move that would take room and a page.
            self.check_writable()?;
            self.for_each_copy(&runs, |it| tolerate(self.segments.punch_out(it)))?;
        }
        let likely = closed.len();
        closed.retain(|it| self.segments.close(it.file));
        // One that is being written to is looked at again.
        lock(&self.refused).is_searched &= closed.len() == likely;
        if closed.is_empty() {
            return Ok(false);
        }
        // Only this count proves anything, since the segments could take copies during the first.
        let dead = Vec::from_iter(self.segments_within(&runs)?.intersection(&closed).copied());
        // After a failure the journal may name copies that the index has never seen.
        self.check_writable()?;
        dead.iter().try_for_each(|it| self.delete_file(it.file))?;
        self.commit_all(dead.iter().map(|it| Change::Recycle(it.next())).collect())?;
        dead.iter().for_each(|it| self.index.forget_file(it.file));
        Ok(!dead.is_empty())
    }

    /// The segments that have a file, and as many copies of these runs as they had copies before.
    /// Of one that takes no more copies, none can then be another run's.
    fn segments_within(&self, runs: &BTreeSet<Run>) -> Result<BTreeSet<SegmentId>, Failure> {
        let before = self.index.occupancies();
        let mut counts = BTreeMap::<SegmentId, u64>::new();
        self.for_each_copy(runs, |extent| *counts.entry(extent.segment).or_default() += 1)?;
        let files = self.segments.survey();
        let within = before.into_values().filter(|it| counts.get(&it.segment) == Some(&it.copies));
        Ok(within.map(|it| it.segment).filter(|it| files.contains_key(&it.file)).collect())
    }

    /// Visits each copy of these runs once.
    fn for_each_copy(
        &self,
        runs: &BTreeSet<Run>,
        mut visit: impl FnMut(Extent),
    ) -> Result<(), Failure> {
        let job = self.long_job();
        let is_outermost = |run: &&Run| {
            let mut above = run.prefix().match_indices('/').rev().skip(1);
            !above.any(|(slash, _)| runs.contains(&run.prefix()[..=slash]))
        };
        for run in runs.iter().filter(is_outermost) {
            let mut sweep = Sweep::default();
            loop {
                let page = self.index.sweep_page(run, &sweep).map_err(|error| self.fail(error))?;
                page.copies.into_iter().for_each(|(_, slot)| visit(slot.extent));
                job.advance();
                sweep.next_key = page.next_key;
                if sweep.next_key.is_none() {
                    break;
                }
            }
        }
        Ok(())
    }
}
