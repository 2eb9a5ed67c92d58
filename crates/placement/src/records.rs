//! Where the rule keeps the entries of committed chunks.

use std::collections::BTreeMap;
use std::io;
use std::ops::{Deref, DerefMut, Range};

use chunkcast_wire::{
    CatalogueEntry, Chunk, ChunkId, Fact, GroupFounding, GroupName, Outcome, Record, Retirable,
    Retirement, Run, RunStage, ServerId, Session,
};

use crate::{Entry, Milestone, Notice, Totals};

/// A claim that is owed a [receipt](chunkcast_wire::Receipt).
pub struct Confirmed {
    pub server: ServerId,
    pub session: Session,
    pub number: u64,
    pub chunk: Chunk,
}

impl Confirmed {
    pub fn is_told_by(&self, notice: &Notice) -> bool {
        matches!(*notice, Notice::Outcome { server, session, number, outcome: Outcome::Holder { .. } }
            if (server, session, number) == (self.server, self.session, self.number))
    }
}

/// Where the rule keeps its entries.
pub trait Records {
    fn get(&mut self, id: &ChunkId) -> io::Result<Option<Entry>>;
    /// Adds the entry of an ID that has none.
    fn insert(&mut self, id: ChunkId, entry: Entry) -> io::Result<()>;
    /// The same for a chunk that was committed at some earlier time.
    fn insert_undated(&mut self, id: ChunkId, entry: Entry) -> io::Result<()> {
        self.insert(id, entry)
    }
    /// Replaces an entry by one of the same size.
    fn update(&mut self, id: ChunkId, entry: Entry);
    /// Replaces an entry that counts as `old_size` by one of any size.
    fn replace(&mut self, id: ChunkId, old_size: u32, entry: Entry) -> io::Result<()>;
    /// How much retiring this would remove. It takes no longer for a large run.
    fn totals(&self, target: &Retirable) -> io::Result<Totals>;
    /// The same in bytes and with less work, for a run that is known not to be freed.
    fn bytes_of_live_run(&self, run: &Run) -> io::Result<u64> {
        Ok(self.totals(&Retirable::Run(run.clone()))?.bytes)
    }
    /// Removes the entries of what is about to be freed, and returns their totals. Listings lose
    /// them at once. Lookups may still find them for a while, so ask [`Self::is_freed`] first.
    fn remove(&mut self, target: &Retirable) -> io::Result<Totals>;
    /// The first `limit` records with this prefix that sort after `after`, and whether more follow.
    fn list(
        &self,
        prefix: &str,
        after: Option<&ChunkId>,
        limit: usize,
    ) -> io::Result<(Vec<Record>, bool)>;
    /// The ID is the log's commit of this number. Numbers come in order, from 0.
    fn announce(&mut self, _number: u64, _id: &ChunkId) {}
    /// The claim has made its server a holder of bytes that will not change, so a voter may sign for
    /// them. These come in the order of the claims' outcomes.
    fn confirm(&mut self, _claim: Confirmed) {}
    /// Whether the owner passes outcomes on to this server. It may be spared those of any other.
    fn is_heard_by(&self, _server: ServerId) -> bool {
        true
    }
    /// Puts the order in force.
    fn add_retirement(&mut self, retirement: &Retirement);
    /// Replaces the milestone of a name that has one.
    fn set_milestone(&mut self, name: &str, milestone: Milestone);
    /// Keeps an entry of the catalogue for the servers. Numbers come in order, from 0.
    fn add_entry(&mut self, _number: u64, _entry: &CatalogueEntry) {}
    /// The catalogue's entries for all the groups of followers.
    fn group_foundings(&self) -> Vec<Fact> {
        Vec::new()
    }
    /// A successor founds the group as an earlier log did, or with `None` forgets it.
    fn inherit_group(&mut self, _name: &GroupName, _founding: Option<GroupFounding>) {}
    /// The groups of this run deal its unordered chunks again.
    fn deal_again(&mut self, _run: &Run) {}
    /// Lost chunks may be back in the run, and that gets this number in the feed. Returns false for
    /// an entry from before any [`Self::pass_over`], since the releases that wrote those gave none.
    fn announce_return(&mut self, _number: u64, _run: &Run) -> bool {
        false
    }
    /// Whether any inner run may be retired.
    fn has_retired_within(&self, _run: &Run) -> io::Result<bool> {
        Ok(true)
    }
    /// An epoch begins, and no commit has these numbers. There may be none.
    fn pass_over(&mut self, _numbers: Range<u64>) {}
    /// That of exactly this [name](Retirable::name).
    fn milestone(&self, name: &str) -> io::Result<Option<Milestone>>;

    /// The furthest of the ID itself and the runs that it belongs to.
    fn stage(&self, id: &str) -> io::Result<RunStage> {
        Retirable::names_covering(id).try_fold(RunStage::Open, |stage, name| {
            Ok(self.milestone(name)?.map_or(stage, |it| it.stage.max(stage)))
        })
    }

    fn is_retired(&self, id: &str) -> io::Result<bool> {
        Ok(self.stage(id)? == RunStage::Retired)
    }

    /// Whether the ID is retired or evicted, and so has no entry whatever [`Self::get`] finds.
    fn is_freed(&self, id: &str) -> io::Result<bool> {
        Ok(self.stage(id)?.is_freed())
    }

    /// Whether this order, under any signature, or one that goes further is in force.
    fn has_reached(&self, order: &Retirement) -> io::Result<bool> {
        let (name, wanted) = (order.target.name(), Milestone::of(order));
        if wanted.stage == RunStage::Retired {
            return self.is_retired(name);
        }
        Ok(self.milestone(name)?.is_some_and(|it| it.rank() >= wanted.rank())
            || self.is_within_freed_run(name)?)
    }

    fn is_within_freed_run(&self, run: &str) -> io::Result<bool> {
        let outer = Retirable::names_covering(run).filter(|it| it.len() < run.len()).last();
        outer.map_or(Ok(false), |it| self.is_freed(it))
    }
}

/// Records in memory alone, for tests and models of the rule.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct MemoryRecords {
    entries: BTreeMap<ChunkId, Entry>,
    retired: BTreeMap<String, Milestone>,
}

impl Deref for MemoryRecords {
    type Target = BTreeMap<ChunkId, Entry>;

    fn deref(&self) -> &Self::Target {
        &self.entries
    }
}

impl DerefMut for MemoryRecords {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.entries
    }
}

impl Records for MemoryRecords {
    fn add_retirement(&mut self, retirement: &Retirement) {
        self.set_milestone(retirement.target.name(), Milestone::of(retirement));
    }

    fn set_milestone(&mut self, name: &str, milestone: Milestone) {
        self.retired.insert(name.into(), milestone);
    }

    fn milestone(&self, name: &str) -> io::Result<Option<Milestone>> {
        Ok(self.retired.get(name).copied())
    }

    fn get(&mut self, id: &ChunkId) -> io::Result<Option<Entry>> {
        Ok(BTreeMap::get(self, id).copied())
    }

    fn insert(&mut self, id: ChunkId, entry: Entry) -> io::Result<()> {
        assert!(self.entries.insert(id, entry).is_none(), "an ID is committed once");
        Ok(())
    }

    fn update(&mut self, id: ChunkId, entry: Entry) {
        assert!(self.entries.insert(id, entry).is_some(), "only a committed ID is updated");
    }

    fn replace(&mut self, id: ChunkId, _old_size: u32, entry: Entry) -> io::Result<()> {
        self.update(id, entry);
        Ok(())
    }

    fn totals(&self, target: &Retirable) -> io::Result<Totals> {
        let mut totals = Totals::default();
        for (_, entry) in self.iter().filter(|(id, _)| target.covers(id.as_str())) {
            totals += Totals::of_chunk(entry.counted_size());
        }
        Ok(totals)
    }

    fn remove(&mut self, target: &Retirable) -> io::Result<Totals> {
        let removed = self.totals(target)?;
        self.retain(|id, _| !target.covers(id.as_str()));
        Ok(removed)
    }

    fn list(
        &self,
        prefix: &str,
        after: Option<&ChunkId>,
        limit: usize,
    ) -> io::Result<(Vec<Record>, bool)> {
        let mut found =
            self.iter().filter(|(id, _)| Some(*id) > after && id.as_str().starts_with(prefix));
        let page = found.by_ref().take(limit).map(|(id, entry)| entry.record(id.clone())).collect();
        Ok((page, found.next().is_some()))
    }
}
