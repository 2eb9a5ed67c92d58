//! Answering followers from the [feed](crate::feed).

use std::io;
use std::ops::Range;

use chunkcast_wire::{
    Archived, ChunkId, Commit, Cursor, EvictedRun, FollowPage, MAX_ID_BYTES, MAX_PAGE_RECORDS, Run,
};

use super::RecordStore;
use crate::feed::{self, Excerpt, Jumps, Origin};
use crate::{FollowerGroups, Records, StateMachine};

/// No further segment is read for a page that has cost as much as this many lookups of a record.
const MAX_COST_PER_PAGE: usize = 2048;
/// A page ends once finding out which of its IDs are retired has taken this many reads.
const MAX_READS_PER_PAGE: usize = 8192;

impl RecordStore {
    /// Must follow [`Self::new`] for a table that has commits. The state machine is the saved one.
    pub fn load_feed(&mut self, state_machine: &StateMachine) -> io::Result<()> {
        self.origin = Origin::load(&*self.table, state_machine.commit_numbers())?;
        self.jumps = Jumps::load(&*self.table)?;
        self.groups = FollowerGroups::load(&*self.table)?;
        Ok(())
    }

    /// Marks the records that are inserted from now on, for ever, as being in every voter's feed.
    pub fn mark_new_records(&mut self, state_machine: &StateMachine) {
        self.origin.first_marked.get_or_insert(state_machine.counters().commits);
    }

    /// Two voters' tables at one index have the same rows if they agree in this. It depends on when each
    /// was upgraded.
    pub fn lineage(&self) -> Range<u64> {
        self.origin.ring.clone()
    }

    /// Notes which of this log's commits its successor inherits. The founder of that may wait for the disk.
    pub fn end_log(&mut self, state_machine: &StateMachine) {
        self.rows = self.table.clone();
        self.origin.ancestors.push(state_machine.commit_numbers());
        self.groups.end_log();
    }

    /// How many of the numbers from `first` on were left out at roll calls.
    pub fn numbers_passed_over(&self, first: u64) -> u64 {
        self.jumps.length_from(first)
    }

    /// The cursor of the newest of the log's `own` commits. A jump shows only with the commit after it.
    pub fn newest_cursor(&self, own: &Range<u64>) -> u64 {
        let mut newest = own.end;
        while let Some(jump) = newest.checked_sub(1).and_then(|last| self.jumps.over(last)) {
            newest = jump.start;
        }
        newest
    }

    /// The next evicted run within or around `prefix` that lies in no other. The `short` archives, which have
    /// chunks that the log has lost, count too. Each comes after the evicted runs within it.
    pub fn evicted_run(
        &self,
        prefix: &str,
        after: Option<&Run>,
        short: Vec<Archived>,
    ) -> io::Result<Option<EvictedRun>> {
        let after = after.map(last_id_in);
        let short = short.into_iter().filter(|it| Some(last_id_in(&it.run)) > after);
        // Its run may have gained chunks too, so no count tells a follower that it has all.
        let short = short.map(|it| Archived { chunks: u64::MAX, ..it });
        let all = self.evicted_after(prefix, after.as_ref())?.into_iter().chain(short);
        Ok(all.min_by_key(|it| last_id_in(&it.run)).map(|it| to_search(it, self.first_ordered())))
    }

    /// The first evicted run that may have an ID with this prefix that sorts after `after`.
    fn evicted_after(&self, prefix: &str, after: Option<&ChunkId>) -> io::Result<Option<Archived>> {
        if prefix.len() > MAX_ID_BYTES {
            return Ok(None);
        }
        let runs = self.evicted_runs(prefix, after.map_or("", ChunkId::as_str), 2)?;
        Ok(runs.into_iter().find(|it| after < Some(&last_id_in(&it.run))))
    }

    /// The cursor from which a follower that began at the start reads the feed.
    fn first_ordered(&self) -> u64 {
        match self.origin.ring.start {
            0 => 0,
            _ => self.origin.first_marked.unwrap_or(self.origin.ring.end),
        }
    }

    /// The next commits under `prefix`, or `None` if the log has given out no such cursor among its
    /// `own`. Adds to `cost` about as many lookups of a record as would take as long.
    pub fn follow(
        &self,
        own: Range<u64>,
        prefix: &str,
        (from, after): (Cursor, Option<&ChunkId>),
        cost: &mut usize,
    ) -> io::Result<Option<FollowPage>> {
        let scans = self.scans_to_follow(&own, (from, after));
        let (from, next) = self.resolve(&own, from);
        let is_unordered = Commit::is_unordered_cursor(from);
        if from > own.end && !is_unordered || from >= own.start && self.jumps.disown(from) {
            return Ok(None);
        }
        let (newest, may_repeat) = (self.newest_cursor(&own), next < from);
        let mut page = FollowPage { from, next, may_repeat, newest, ..FollowPage::default() };
        if scans {
            self.scan_unordered(prefix, after, own.end, &mut page, cost)?;
            // Nothing says which of these came before the cursor.
            let gives_any = !page.commits.is_empty() || page.evicted.is_some();
            page.may_repeat |= next > 0 && !is_unordered && gives_any;
        } else {
            self.read_feed(prefix, newest, &mut page, cost)?;
        }
        page.more = page.after.is_some() || page.next < newest;
        Ok(Some(page))
    }

    /// The first commit from `from` on that may be under `prefix`. It passes over the layers in which
    /// the prefix's run has not grown, and looks through one page of any other.
    pub fn skip_other_commits(&self, prefix: &str, mut from: u64) -> u64 {
        let run = crate::totals::runs_of(prefix).last();
        for layer in self.saving.as_deref().into_iter().chain([&self.fresh]) {
            let is_quiet = run.is_some_and(|it| !layer.totals.contains_key(it));
            if let Some(numbers) = layer.feed.numbers().filter(|it| is_quiet && it.contains(&from))
            {
                from = numbers.end;
            } else if let Some(page) = layer.feed.read(prefix, from) {
                return page.commits.first().map_or(page.end, |&(number, _)| number);
            }
        }
        from
    }

    /// The cursor's number, and that of the commit with which its follower goes on.
    fn resolve(&self, own: &Range<u64>, cursor: Cursor) -> (u64, u64) {
        let from = match cursor {
            Cursor::Oldest => 0,
            Cursor::Newest => self.newest_cursor(own),
            Cursor::At(cursor) => cursor,
        };
        let shared = || self.jumps.last_shared(from, self.origin.last_shared(from));
        (from, if from < own.start { shared() } else { from })
    }

    /// Whether the follower is still among the chunks from before the feed.
    pub(super) fn scans_to_follow(
        &self,
        own: &Range<u64>,
        (from, after): (Cursor, Option<&ChunkId>),
    ) -> bool {
        let (from, next) = self.resolve(own, from);
        Commit::is_unordered_cursor(from) || after.is_some() || next < self.origin.ring.start
    }

    fn scan_unordered(
        &self,
        prefix: &str,
        after: Option<&ChunkId>,
        newest: u64,
        page: &mut FollowPage,
        cost: &mut usize,
    ) -> io::Result<()> {
        let (mut entries, more) = self.entries(prefix, after, MAX_PAGE_RECORDS as usize)?;
        *cost += entries.len();
        let ordered_from = self.origin.first_marked.unwrap_or(newest);
        page.after = entries.last().filter(|_| more).map(|(last, _)| last.clone());
        page.scans_evicted_runs = self.origin.ring.end > 0;
        if page.scans_evicted_runs
            && let Some(archive) = self.evicted_after(prefix, after)?
            && let end = last_id_in(&archive.run)
            && page.after.as_ref().is_none_or(|last| end < *last)
        {
            entries.retain(|(id, _)| *id < end);
            page.after = Some(end);
            page.evicted = Some(Box::new(to_search(archive, ordered_from)));
        }
        if page.after.is_none() {
            page.next = ordered_from;
        }
        let unordered = entries.into_iter().filter(|(_, entry)| !entry.is_in_feed);
        page.commits.extend(unordered.map(|(id, _)| Commit::unordered(id)));
        Ok(())
    }

    fn read_feed(
        &self,
        prefix: &str,
        newest: u64,
        page: &mut FollowPage,
        cost: &mut usize,
    ) -> io::Result<()> {
        let last_cost = *cost + MAX_COST_PER_PAGE;
        let last_read = self.reads_of_runs() + MAX_READS_PER_PAGE;
        let mut next_return = self.retirements.announced_from(&*self.rows, page.next)?;
        while page.next < newest && *cost < last_cost {
            if let Some((_, run)) = next_return.take_if(|(number, _)| *number == page.next) {
                page.next += 1;
                if run.starts_with(prefix) || prefix.starts_with(&run) {
                    page.ends_at_return = true;
                    if self.is_freed(&run)? {
                        let archive = self.archive_around(&run)?;
                        page.evicted = archive.map(|it| to_search(it, self.first_ordered()).into());
                    }
                    return Ok(());
                }
                next_return = self.retirements.announced_from(&*self.rows, page.next)?;
                *cost += 1;
                continue;
            }
            let end = next_return.as_ref().map_or(newest, |(number, _)| *number);
            let excerpt = self.excerpt(prefix, page.next, newest)?;
            *cost += 1 + excerpt.cost;
            for (number, id) in excerpt.commits.into_iter().take_while(|it| it.0 < end) {
                if self.reads_of_runs() >= last_read {
                    page.next = number;
                    return Ok(());
                }
                if !self.is_retired(id.as_str())? {
                    page.commits.push(Commit { id, cursor: number + 1 });
                }
            }
            page.next = excerpt.end.min(end);
        }
        Ok(())
    }

    fn excerpt(&self, prefix: &str, from: u64, newest: u64) -> io::Result<Excerpt> {
        if let Some(recent) = self.layers().find_map(|layer| layer.feed.read(prefix, from)) {
            return Ok(recent);
        }
        if let Some(old) = self.origin.read_ring(&*self.rows, prefix, from)? {
            return Ok(old);
        }
        let first_unsaved = self.layers().filter_map(|layer| layer.feed.first_after(from)).min();
        let nothing =
            Excerpt { commits: Vec::new(), end: first_unsaved.unwrap_or(newest), cost: 0 };
        Ok(feed::read_saved(&*self.rows, prefix, from)?.unwrap_or(nothing))
    }
}

fn to_search(Archived { run, chunks, .. }: Archived, ordered_from: u64) -> EvictedRun {
    EvictedRun { run, chunks, ordered_from }
}

/// The highest ID that the run could have.
pub(crate) fn last_id_in(run: &Run) -> ChunkId {
    let mut id = run.prefix().to_owned();
    // The highest character of each length that an ID may have.
    for highest in [char::MAX, '\u{ffff}', '\u{7ff}', '~'] {
        id.extend(std::iter::repeat_n(highest, (MAX_ID_BYTES - id.len()) / highest.len_utf8()));
    }
    ChunkId::new(&id).expect("a run's prefix is an ID")
}

#[cfg(test)]
mod tests;
