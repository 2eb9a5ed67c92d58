//! Work that no job waits for: recycling segments, checkpoints, and removing retired runs.
//!
//! It proceeds in short steps, each of which does a little of everything that is due. A long
//! compaction therefore never holds up the recycling that follows a retirement.

use std::io;
use std::sync::atomic::Ordering::Relaxed;

use chunkcast_wire::{DiskClass, Run};

use super::compaction::Compactor;
use super::{Change, Progress, Store};
use crate::index::Occupancy;
use crate::segments::{FileState, file_name};
use crate::{BLOCK, Failure, journal, lock};

/// Writes of chunks wait once the index is this many checkpoints behind.
const MAX_CHECKPOINTS_BEHIND: usize = 4;
/// A checkpoint costs a hard disk dozens of seeks, so it waits for this many times the changes. The
/// journal grows no longer for that.
const RARER_ON_HARD_DISKS: usize = 6;
/// A store with no capacity of its own cuts off the unfilled ends of its files while they take more
/// than this fraction of what is filled. A large store's never do.
const MAX_UNFILLED_SHARE: u64 = 8;

impl Store {
    fn is_behind(&self, checkpoints: usize) -> bool {
        let changes = checkpoints * self.config.checkpoint_changes;
        match self.class() {
            DiskClass::Flash => self.index.backlog() >= changes,
            DiskClass::Hard => {
                self.index.backlog() >= RARER_ON_HARD_DISKS * changes
                    || self.index.backlog_of_pages() >= changes
            }
        }
    }

    pub(super) fn request_maintenance(&self) {
        self.maintenance_requested.store(true, Relaxed);
    }

    pub(crate) fn needs_maintenance(&self) -> bool {
        self.maintenance_requested.load(Relaxed) || self.is_behind(1)
    }

    pub(super) fn wait_for_checkpoints(&self) {
        if self.is_behind(MAX_CHECKPOINTS_BEHIND) {
            // A failure is remembered, and the write that follows meets it or a full disk too.
            drop(self.checkpoint_if_due());
        }
    }

    /// Does one step. Returns whether there may be more to do.
    pub(crate) fn maintain(&self) -> bool {
        let compactor = &mut *lock(&self.compactor);
        self.maintenance_requested.store(false, Relaxed);
        let mut progress = false;
        for step in self.steps() {
            // A failed disk has been reported, and a full one is tried again at the next request.
            progress |= self.check_writable().and_then(|()| step(self, compactor)) == Ok(true);
        }
        progress
    }

    fn steps(&self) -> &[fn(&Store, &mut Compactor) -> Progress] {
        // Until the log has seen this disk, nothing may be freed, and nothing may be journaled
        // either: a higher mark could hide that the disk is an old copy.
        if !self.history_confirmed.load(Relaxed) {
            return &[|store, _| store.checkpoint_if_due()];
        }
        &[
            Store::recycle_dead_segments,
            |store, _| {
                let swept = store.sweep_retired_run();
                Ok(store.delete_shared_segments(swept == Err(Failure::Full))? || swept?)
            },
            |store, _| store.checkpoint_if_due(),
            Store::delete_surplus_file,
            Store::trim_a_file,
            Store::compact,
        ]
    }

    /// Carries out every retirement to its end, after which the store has forgotten its name.
    pub(super) fn finish_retirements(&self) -> Result<(), Failure> {
        if !self.index.has_retirements() {
            return Ok(());
        }
        let (job, compactor) = (self.long_job(), &mut *lock(&self.compactor));
        while self.index.has_retirements() {
            self.recycle_dead_segments(compactor)?;
            let all_swept = !self.sweep_retired_run()?;
            match self.checkpoint(all_swept) {
                Err(Failure::Full) if !all_swept => {}
                result => drop(result?),
            }
            job.advance();
        }
        Ok(())
    }

    pub(super) fn checkpoint_if_due(&self) -> Progress {
        self.checkpoint(false)
    }

    pub(super) fn checkpoint(&self, even_if_early: bool) -> Progress {
        let _alone = lock(&self.checkpointing);
        self.check_writable()?;
        let rows_to_clear = self.index.rows_to_clear() as usize;
        if !even_if_early && !self.is_behind(1) && rows_to_clear < self.config.checkpoint_changes {
            return Ok(false);
        }
        let checkpoint = self.index.freeze();
        self.index.save(&checkpoint).map_err(|error| self.fail_unless_full(error))?;
        self.segments.set_index_bytes(self.index.table_bytes());
        tolerate(journal::trim(&*self.disk, checkpoint.head.next_page));
        Ok(true)
    }

    /// Ends the segments that hold nothing, or nothing but a retired run, with one journal entry
    /// each. Only when that is durable may their files be overwritten.
    fn recycle_dead_segments(&self, compactor: &mut Compactor) -> Progress {
        let occupancies = self.index.occupancies();
        let (mut dead, mut unknown) = (Vec::new(), Vec::new());
        let mut follows_retirement = false;
        let survey = self.segments.survey();
        let is_gone = |it: &&Occupancy| it.is_dead && !survey.contains_key(&it.segment.file);
        let deleted = occupancies.values().filter(is_gone).filter(|it| it.copies > 0);
        let deleted = Vec::from_iter(deleted.map(|it| it.segment));
        for (file, (_, state)) in survey {
            let looks_dead = occupancies.get(&file).is_none_or(|it| it.is_dead);
            if matches!(state, FileState::Free | FileState::Busy) || !looks_dead {
                continue;
            }
            // In this order, because a copy is in the index before its pin goes.
            if self.segments.close(file) {
                match self.index.occupancy(file) {
                    Some(occupancy) if occupancy.is_dead => {
                        follows_retirement |= occupancy.copies > 0;
                        dead.push(occupancy.segment);
                    }
                    Some(_) => {}
                    None => match self.segments.begins_as_own(file) {
                        Ok(true) => unknown.push(file),
                        Ok(false) => self.segments.leave_alone(file),
                        Err(error) => {
                            self.unreadable(file_name(file), error)?;
                            self.segments.leave_alone(file);
                        }
                    },
                }
            }
        }
        // After a failure the journal may name copies that the index has never seen.
        self.check_writable()?;
        let endings = dead.iter().chain(&deleted).map(|segment| Change::Recycle(segment.next()));
        match self.commit_all(endings.collect()) {
            // Their space gives the journal its pages, and the next step ends them.
            Err(Failure::Full) if !dead.is_empty() => {
                return dead.iter().try_for_each(|it| self.delete_file(it.file)).and(Ok(true));
            }
            result => result?,
        }
        deleted.iter().for_each(|segment| self.index.forget_file(segment.file));
        let progress = !dead.is_empty() || !deleted.is_empty() || !unknown.is_empty();
        let (with_holes, reusable): (Vec<_>, Vec<_>) =
            dead.into_iter().partition(|segment| segment.is_of_first_format());
        reusable.into_iter().for_each(|segment| self.segments.add_free(segment.next()));
        if follows_retirement || compactor.reusable_bytes.is_none() {
            let budget = self.segments.budget().map_err(|error| self.fail(error))?;
            compactor.reusable_bytes = Some(budget.free_file_bytes);
        }
        unknown.extend(with_holes.into_iter().map(|segment| segment.file));
        unknown.into_iter().try_for_each(|file| self.delete_file(file))?;
        Ok(progress)
    }

    /// Makes room for a retirement that the journal has refused, out of the segments that hold nothing
    /// else. If the store is opened before it has ended them, it finds them missing and claims all anew.
    pub(super) fn delete_segments_of(&self, run: &Run) -> Result<(), Failure> {
        let _compactor = lock(&self.compactor);
        for (file, (_, state)) in self.segments.survey() {
            // It is asked again once it is closed, because a copy is in the index before its pin goes.
            if !matches!(state, FileState::Free | FileState::Busy)
                && self.index.holds_only(file, run)
                && self.segments.close(file)
                && self.index.holds_only(file, run)
            {
                self.delete_file(file)?;
            }
        }
        Ok(())
    }

    /// Frees some of the copies that a retired run has in segments that it shares with others.
    fn sweep_retired_run(&self) -> Progress {
        let Some((run, sweep)) = self.index.next_sweep() else { return Ok(false) };
        let page = self.index.sweep_page(&run, &sweep).map_err(|error| self.fail(error))?;
        let (chunks, slots): (Vec<_>, Vec<_>) = page.copies.into_iter().unzip();
        self.commit_all(chunks.into_iter().map(Change::Free).collect())?;
        let budget = self.segments.budget().map_err(|error| self.fail(error))?;
        if budget.for_compaction().available_bytes() <= 0 {
            slots.into_iter().for_each(|slot| tolerate(self.segments.punch_out(slot.extent)));
        }
        self.index.advance_sweep(run, &sweep, page.next_key);
        Ok(true)
    }

    fn delete_surplus_file(&self, compactor: &mut Compactor) -> Progress {
        let surplus = self.segments.take_surplus_file(compactor.reusable_bytes.unwrap_or(u64::MAX));
        let surplus = surplus.map_err(|error| self.fail(error))?;
        surplus.map_or(Ok(false), |file| self.delete_file(file).map(|()| true))
    }

    /// A recycled file has the size of the largest segment that it ever held. Left so, every file
    /// would in time take as much as the largest run.
    fn trim_a_file(&self, compactor: &mut Compactor) -> Progress {
        let period = self.segments.idle_periods();
        let is_due = self.config.capacity_bytes.is_none() && compactor.trimmed_at < period;
        let has_trimmed = is_due && self.trim_the_longest_end()?;
        if !has_trimmed {
            compactor.trimmed_at = period;
        }
        Ok(has_trimmed)
    }

    fn trim_the_longest_end(&self) -> Progress {
        // In this order, because a copy is in the index before its pin goes.
        let (survey, occupancies) = (self.segments.survey(), self.index.occupancies());
        let (mut filled, mut ends) = (0, Vec::new());
        for (file, (size, state)) in survey {
            let Some(occupancy) = occupancies.get(&file).filter(|it| !it.is_dead) else { continue };
            filled += occupancy.end;
            let unfilled = match state {
                FileState::Open { room } => room / BLOCK * BLOCK,
                FileState::Closed => size.saturating_sub(occupancy.end.next_multiple_of(BLOCK)),
                FileState::Busy | FileState::Free => 0,
            };
            ends.extend((unfilled > 0).then_some((unfilled, file, state, occupancy.end)));
        }
        if ends.iter().map(|(unfilled, ..)| unfilled).sum::<u64>() <= filled / MAX_UNFILLED_SHARE {
            return Ok(false);
        }
        // After a failure the journal may name copies that the index has never seen.
        self.check_writable()?;
        ends.sort_by_key(|&(unfilled, ..)| std::cmp::Reverse(unfilled));
        let trim = |(_, file, state, end)| {
            let trimmed = match state {
                FileState::Closed => self.segments.trim(file, end).map(|()| true),
                _ => self.segments.trim_open(file),
            };
            trimmed.map_err(|error| tolerate(Err(error))) == Ok(true)
        };
        Ok(ends.into_iter().any(trim))
    }

    pub(super) fn delete_file(&self, file: u32) -> Result<(), Failure> {
        tolerate(self.segments.remove(file));
        self.index.forget_file(file);
        // A file system may not hand the blocks out again until the deletion is durable.
        self.disk.sync_names().map_err(|error| self.fail_unless_full(error))
    }
}

/// Space that is not given back is wasted, but harms no copy.
pub(crate) fn tolerate(result: io::Result<()>) {
    if let Err(error) = result {
        tracing::warn!(%error, "could not give disk space back");
    }
}
