//! Answering followers from the [feed](crate::feed).

use std::io;
use std::ops::Range;

use chunkcast_wire::{ChunkId, Commit, Cursor, FollowPage, MAX_PAGE_RECORDS};

use super::RecordStore;
use crate::feed::{self, Excerpt, Origin};
use crate::{FollowerGroups, Records, StateMachine};

/// No further segment is read for a page that has cost as much as this many lookups of a record.
const MAX_COST_PER_PAGE: usize = 2048;
/// A page ends once finding out which of its IDs are retired has taken this many reads.
const MAX_READS_PER_PAGE: usize = 8192;

impl RecordStore {
    /// Must follow [`Self::new`] for a table that has commits. The state machine is the saved one.
    pub fn load_feed(&mut self, state_machine: &StateMachine) -> io::Result<()> {
        self.origin = Origin::load(&*self.table, state_machine.commit_numbers())?;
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

    /// Notes which of this log's commits its successor inherits.
    pub fn end_log(&mut self, state_machine: &StateMachine) {
        self.origin.ancestors.push(state_machine.commit_numbers());
        self.groups.end_log();
    }

    /// The next commits under `prefix`, or `None` if the cursor lies beyond the newest of the log's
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
        if from > own.end && !is_unordered {
            return Ok(None);
        }
        let (commits, may_repeat) = (Vec::new(), next < from);
        let mut page = FollowPage { from, commits, next, after: None, more: true, may_repeat };
        if scans {
            self.scan_unordered(prefix, after, own.end, &mut page, cost)?;
            // Nothing says which of these came before the cursor.
            page.may_repeat |= next > 0 && !is_unordered && !page.commits.is_empty();
        } else {
            self.read_feed(prefix, own.end, &mut page, cost)?;
        }
        page.more = page.after.is_some() || page.next < own.end;
        Ok(Some(page))
    }

    /// The first commit from `from` on that may be under `prefix`, going by one page in memory.
    pub fn skip_other_commits(&self, prefix: &str, from: u64) -> u64 {
        let recent = self.layers().find_map(|layer| layer.feed.read(prefix, from));
        recent.map_or(from, |it| it.commits.first().map_or(it.end, |&(number, _)| number))
    }

    /// The cursor's number, and that of the commit with which its follower goes on.
    fn resolve(&self, own: &Range<u64>, cursor: Cursor) -> (u64, u64) {
        let from = match cursor {
            Cursor::Oldest => 0,
            Cursor::Newest => own.end,
            Cursor::At(cursor) => cursor,
        };
        (from, if from < own.start { self.origin.last_shared(from) } else { from })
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
        let (entries, more) = self.entries(prefix, after, MAX_PAGE_RECORDS as usize)?;
        *cost += entries.len();
        match entries.last().filter(|_| more) {
            Some((last, _)) => page.after = Some(last.clone()),
            None => page.next = self.origin.first_marked.unwrap_or(newest),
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
        while page.next < newest && *cost < last_cost {
            let excerpt = self.excerpt(prefix, page.next, newest)?;
            *cost += 1 + excerpt.cost;
            for (number, id) in excerpt.commits {
                if self.reads_of_runs() >= last_read {
                    page.next = number;
                    return Ok(());
                }
                if !self.is_retired(id.as_str())? {
                    page.commits.push(Commit { id, cursor: number + 1 });
                }
            }
            page.next = excerpt.end;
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
        let first_unsaved = self.layers().filter_map(|layer| layer.feed.first()).min();
        let nothing =
            Excerpt { commits: Vec::new(), end: first_unsaved.unwrap_or(newest), cost: 0 };
        Ok(feed::read_saved(&*self.rows, prefix, from)?.unwrap_or(nothing))
    }
}

#[cfg(test)]
mod tests;
