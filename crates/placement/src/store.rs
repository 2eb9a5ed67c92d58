//! Records on disk: an ordered table, under two layers of what changed since the last checkpoint.
//!
//! A record's key is its ID. The state machine's key is one zero byte, which sorts before every ID, and the
//! keys of all other rows start with that byte. So the table alone is a whole snapshot, and one
//! atomic write moves it from one log index to the next.
//!
//! A run's records are one range of keys. Retiring it clears that range in the next checkpoint,
//! which costs the table an edit of its list of files, however many records there are.
//!
//! A store reads its table whenever it must. An owner that may not wait for a disk has the rows
//! [fetched](Fetch) first, or hands a [`RecordView`] to another thread.

mod archives;
mod fetching;
mod folders;
mod following;
mod layer;
mod row_cache;
mod view;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use chunkcast_disk::{Changes, Table, View, prefix_range};
use chunkcast_wire::{
    CatalogueEntry, Chunk, ChunkId, CommitTime, Fact, GroupFounding, GroupName, Record, Retirable,
    RetiredPage, Retirement, Run, RunPage, RunStage, ServerId, codec,
};

use self::fetching::Caches;
pub use self::fetching::{Fetch, Fetched};
pub(crate) use self::folders::Folder;
pub(crate) use self::following::last_id_in;
use self::layer::Layer;
pub use self::view::{RecordView, Scope};
use crate::feed::{Jumps, Origin};
use crate::fingerprint::fingerprint;
use crate::follower_groups::{FollowerGroups, GroupChanges};
use crate::retirements::{RetirementChanges, RetirementRows, has_saved_retired_within};
use crate::rows::{FIRST_RECORD_KEY, TableEdit, damaged, record_row, saved_entry, scan_records};
use crate::state_machine::{
    Adoptions, Copysets, Doubts, NewRuns, Reports, UnmarkedBytes, Version2, Versions, Withdrawals,
    format3, format4, format14,
};
use crate::totals::{self, Totals};
use crate::vacancies::{Gap, Vacancies};
use crate::{Catalogue, Confirmed, Entry, Milestone, Quotas, Records, StateMachine};

const STATE_MACHINE_KEY: &[u8] = &[0];
/// Of the state machine and of every entry in its table.
const FORMAT_VERSION: u8 = 16;
/// That format, followed by the state machine's part for version 2 and the catalogue's reliefs.
const FORMAT_OF_VERSION_2: u8 = 17;
/// Its state machine ends before the catalogue.
const FORMAT_15: u8 = 15;
/// Its state machine ends before the withdrawals.
const FORMAT_13: u8 = 13;
/// Its state machine ends before the unmarked bytes.
const FORMAT_12: u8 = 12;
/// Its state machine ends before the quotas.
const FORMAT_11: u8 = 11;
/// Its state machine ends before the copysets.
const FORMAT_10: u8 = 10;
/// Its state machine also lacks the two fields before, which follow here as they begin.
const FORMAT_9: u8 = 9;
const NO_MOVES: &[u8] = &[0, 0];
/// Its state machine is that of format 9. Its feed is a ring, as [`Origin`] explains.
const FORMAT_8: u8 = 8;

/// Inherited records go to the table this many at a time.
const RECORDS_PER_COMMIT: usize = 1 << 19;

/// Layers stay in memory after they are saved, until the next checkpoint finds so many, or so many rows.
const MAX_SAVED_LAYERS: usize = 8;
const MAX_SAVED_ROWS: usize = 1 << 15;

pub struct RecordStore {
    table: Arc<dyn Table>,
    /// All reads go through this: the table, or in a view a snapshot of it.
    rows: Arc<dyn View>,
    /// Changed since the last checkpoint began.
    fresh: Layer,
    /// On its way into the table, which may or may not show it yet.
    saving: Option<Arc<Layer>>,
    /// The layers that were saved last, newest first. They answer for late claims and live readers.
    saved: VecDeque<Arc<Layer>>,
    max_saved_layers: usize,
    /// True of the table without the layers, which are asked first.
    vacancies: Vacancies,
    /// Likewise.
    caches: Caches,
    retirements: RetirementRows,
    pub groups: FollowerGroups,
    origin: Origin,
    jumps: Jumps,
    /// How many rows of totals the rule has had to fetch.
    totals_read: usize,
    /// Of the log entry that is being applied.
    commit_time: Option<CommitTime>,
    /// Until they are taken, or the next checkpoint begins.
    confirmed: Vec<Confirmed>,
    /// By number, whether each server is [heard](Records::is_heard_by). With `None`, all are.
    audience: Option<Vec<bool>>,
}

/// The state as of one log index, to be written on any thread.
pub struct Checkpoint {
    table: Arc<dyn Table>,
    state_machine: StateMachine,
    layer: Arc<Layer>,
    retirements: RetirementChanges,
    groups: GroupChanges,
    origin: Origin,
    jumps: Jumps,
    /// Freeing a large layer takes long, so it is left to the checkpoint's thread.
    _old_layers: Vec<Arc<Layer>>,
}

impl RecordStore {
    pub fn new(table: Arc<dyn Table>) -> RecordStore {
        RecordStore {
            rows: table.clone(),
            table,
            fresh: Layer::default(),
            saving: None,
            saved: VecDeque::new(),
            max_saved_layers: MAX_SAVED_LAYERS,
            vacancies: Vacancies::default(),
            caches: Caches::default(),
            retirements: RetirementRows::default(),
            groups: FollowerGroups::default(),
            origin: Origin::default(),
            jumps: Jumps::default(),
            totals_read: 0,
            commit_time: None,
            confirmed: Vec::new(),
            audience: None,
        }
    }

    /// The state machine of the last checkpoint, if there was one. A table of format 3 is first upgraded,
    /// which reads all its records once.
    pub fn saved_state_machine(&self) -> io::Result<Option<StateMachine>> {
        Ok(self.decode_state_machine()?.map(StateMachine::with_catalogue_of_orders))
    }

    fn decode_state_machine(&self) -> io::Result<Option<StateMachine>> {
        let Some(row) = self.table.get(STATE_MACHINE_KEY)? else { return Ok(None) };
        match row.split_first() {
            Some((&format, old)) if (FORMAT_8..FORMAT_VERSION).contains(&format) => {
                // Each with the last format that lacks these fields.
                let added = [
                    (FORMAT_9, NO_MOVES.to_vec()),
                    (FORMAT_10, codec::encode(&(Copysets::default(), NewRuns::default()))),
                    (FORMAT_11, codec::encode(&Quotas::default())),
                    (FORMAT_12, codec::encode(&UnmarkedBytes::default())),
                    (FORMAT_13, codec::encode(&(Withdrawals::default(), Adoptions::default()))),
                    (
                        FORMAT_15,
                        codec::encode(&<(Catalogue, Doubts, Reports, Versions)>::default()),
                    ),
                ];
                let mut whole = match format {
                    FORMAT_15 => old.to_vec(),
                    _ => format14::with_losses(old).map_err(damaged)?,
                };
                whole.extend(added.into_iter().filter(|it| format <= it.0).flat_map(|it| it.1));
                codec::decode(&whole).map(Some).map_err(damaged)
            }
            Some((&FORMAT_OF_VERSION_2, all)) => {
                let (mut state_machine, version2, reliefs): (StateMachine, _, _) =
                    codec::decode(all).map_err(damaged)?;
                state_machine.version2 = version2;
                state_machine.restore_reliefs(reliefs);
                Ok(Some(state_machine))
            }
            Some((&FORMAT_VERSION, state_machine)) => {
                codec::decode(state_machine).map(Some).map_err(damaged)
            }
            Some((&format4::VERSION, old)) => {
                codec::decode(old).map(StateMachine::from_format4).map(Some).map_err(damaged)
            }
            Some((&format3::VERSION, old)) => {
                self.upgrade(codec::decode(old).map_err(damaged)?).map(Some)
            }
            _ => Err(io::Error::new(
                io::ErrorKind::InvalidData,
                "the placement table was written by another version of chunkcast; run that version",
            )),
        }
    }

    /// Format 3 had no totals, and removed the records of retired runs a few at a time. The new
    /// state machine is written last, so a crash only makes this start over.
    fn upgrade(&self, old: format3::StateMachine) -> io::Result<StateMachine> {
        let retired = old.to_purge.iter().map(|(run, _)| prefix_range(run.prefix().as_bytes()));
        self.table.clear_and_commit(&Vec::from_iter(retired), Changes::new())?;
        let mut state_machine = StateMachine::from_format3(old);
        state_machine.set_totals(totals::recount(&*self.table)?);
        self.table.commit(vec![state_machine_row(&state_machine)])?;
        Ok(state_machine)
    }

    /// Dates the records that are inserted from now on. The time goes past the state machine, so that the
    /// rule cannot depend on it.
    pub fn set_commit_time(&mut self, time: Option<CommitTime>) {
        self.commit_time = time;
    }

    /// Only these servers' outcomes are wanted from now on. Each voter passes on a fifth or less.
    pub fn set_audience(&mut self, servers: impl Iterator<Item = ServerId>) {
        let audience = self.audience.get_or_insert_default();
        audience.clear();
        for number in servers.map(|it| usize::from(it.0)) {
            audience.resize(audience.len().max(number + 1), false);
            audience[number] = true;
        }
    }

    /// What [`Records::confirm`] has been told.
    pub fn take_confirmed(&mut self) -> std::vec::Drain<'_, Confirmed> {
        self.confirmed.drain(..)
    }

    /// Looks at the next `limit` runs directly within `within`, and returns those that have chunks.
    pub fn runs(
        &self,
        within: Option<&Run>,
        after: Option<&Run>,
        limit: usize,
    ) -> io::Result<RunPage> {
        let (outer, after) = (within.map_or("", Run::prefix), after.map_or("", Run::prefix));
        let mut children =
            BTreeSet::from_iter(totals::saved_children(&*self.rows, outer, after, limit)?);
        let recent = self.layers().flat_map(|layer| layer.totals.keys());
        let recent = recent.filter_map(|run| totals::child_of(outer, run)).filter(|&it| it > after);
        children.extend(recent.map(String::from));
        let mut page = RunPage { runs: Vec::new(), next: None };
        for prefix in children.iter().take(limit) {
            let run = Run::new(prefix).map_err(damaged)?;
            page.next = Some(run.clone()).filter(|_| children.len() >= limit);
            let summary = self.run_summary(run)?;
            if summary.chunks > 0 || summary.evicted_chunks > 0 {
                page.runs.push(summary);
            }
        }
        Ok(page)
    }

    /// Holds the last checkpoint.
    pub fn table(&self) -> &Arc<dyn Table> {
        &self.table
    }

    /// How many reads have gone into the runs that enclose IDs. Whoever picks an ID decides how many
    /// those are, so callers bound their turns by this.
    pub fn reads_of_runs(&self) -> usize {
        self.retirements.reads() + self.totals_read
    }

    /// How many rows no checkpoint has taken yet.
    pub fn unsaved(&self) -> usize {
        self.fresh.len()
    }

    /// The entry, if it changed so lately that the table may lack it.
    pub fn recent(&self, id: &ChunkId) -> Option<Entry> {
        let print = fingerprint(id);
        self.layers().find_map(|layer| layer.get(id, print))
    }

    /// For readers. The rule uses [`Records::get`], which also learns where new IDs lie.
    pub fn find(&self, id: &ChunkId) -> io::Result<Option<Entry>> {
        self.entry_in_memory(id).map_or_else(|| saved_entry(&*self.rows, id), Ok)
    }

    /// Adds records that no log decided to the founding checkpoint.
    pub fn inherit(self, records: impl Iterator<Item = Record>) -> io::Result<()> {
        let founding =
            self.saved_state_machine()?.filter(|state_machine| state_machine.index() == 0);
        let mut state_machine =
            founding.ok_or(io::Error::other("only a new log can inherit records"))?;
        let mut rows = records.map(
            |Record { chunk: Chunk { id, digest, size }, placement, committed_at, .. }| {
                record_row(
                    id.as_str(),
                    &Entry { committed_at, ..Entry::new(digest, size, placement) },
                )
            },
        );
        while let some = Vec::from_iter(rows.by_ref().take(RECORDS_PER_COMMIT))
            && !some.is_empty()
        {
            self.table.commit(some)?;
        }
        let totals = totals::recount(&*self.table)?;
        state_machine.set_totals(totals);
        // To followers they are commits of which the order is lost.
        state_machine.set_commits(totals.chunks);
        let origin = Origin { ring: totals.chunks..totals.chunks, ..Origin::default() };
        self.table.commit(vec![state_machine_row(&state_machine), origin.row()])
    }

    /// Starts a checkpoint, unless one is open. Call [`Self::end_checkpoint`] once it is written.
    pub fn begin_checkpoint(&mut self, state_machine: &StateMachine) -> Option<Checkpoint> {
        if self.saving.is_some() {
            return None;
        }
        self.confirmed.clear();
        let next = Layer { records: self.fresh.records.successor(), ..Layer::default() };
        Some(Checkpoint {
            table: self.table.clone(),
            state_machine: state_machine.clone(),
            layer: self.saving.insert(Arc::new(std::mem::replace(&mut self.fresh, next))).clone(),
            retirements: self.retirements.begin_checkpoint(),
            groups: self.groups.begin_checkpoint(),
            origin: self.origin.clone(),
            jumps: self.jumps.clone(),
            _old_layers: self.take_old_layers(),
        })
    }

    pub fn end_checkpoint(&mut self) {
        if let Some(layer) = self.saving.take() {
            self.caches.on_saved(&layer, &self.retirements);
            self.saved.push_front(layer);
        }
    }

    /// For tests, in which a small table must be read as often as a large one is.
    pub fn keep_one_saved_layer(&mut self) {
        self.max_saved_layers = 1;
    }

    fn take_old_layers(&mut self) -> Vec<Arc<Layer>> {
        let mut old = Vec::new();
        while (self.saved.len() >= self.max_saved_layers
            || self.saved.iter().map(|layer| layer.len()).sum::<usize>() >= MAX_SAVED_ROWS)
            && let Some(layer) = self.saved.pop_back()
        {
            self.vacancies.on_saved(&layer.records);
            self.caches.on_evicted();
            old.push(layer);
        }
        old
    }

    /// The retired runs that start with `prefix`, and hold `from` or sort after it.
    pub fn retired_runs(&self, prefix: &str, from: &str, limit: usize) -> io::Result<RetiredPage> {
        self.retirements.runs(&*self.rows, prefix, from, limit)
    }

    /// The number must be below the [length](Catalogue::length) of the catalogue.
    pub fn catalogue_entry(&self, number: u64) -> io::Result<CatalogueEntry> {
        self.retirements.numbered(&*self.rows, number)
    }

    /// Whether the entries from this number on are in memory.
    pub fn has_entries_in_memory(&self, first: u64) -> bool {
        self.retirements.is_recent(first)
    }

    /// Newest first.
    fn layers(&self) -> impl Iterator<Item = &Layer> {
        std::iter::once(&self.fresh).chain(self.saving.as_deref())
    }

    /// The totals of a run that is not retired.
    fn run_totals(&self, run: &str) -> io::Result<Totals> {
        let recent = self.layers().find_map(|layer| layer.totals.get(run).copied());
        let known = recent.or_else(|| self.caches.totals_of(run));
        known.map_or_else(|| totals::read_saved(&*self.rows, run), Ok)
    }

    /// Changes the totals of every run that `id` lies in.
    fn change_totals(&mut self, id: &str, change: impl Fn(&mut Totals)) -> io::Result<()> {
        for run in totals::runs_of(id) {
            if let Some(totals) = self.fresh.totals.get_mut(run) {
                change(totals);
            } else {
                let mut totals = self.run_totals(run)?;
                self.totals_read += 1;
                change(&mut totals);
                self.fresh.totals.insert(run.into(), totals);
            }
        }
        Ok(())
    }

    fn add(&mut self, id: ChunkId, entry: Entry) -> io::Result<()> {
        let entry = Entry { is_in_feed: self.origin.first_marked.is_some(), ..entry };
        self.change_totals(id.as_str(), |totals| {
            let began_undated = totals.chunks > 0 && totals.first_commit.is_none();
            *totals += Totals::of_entry(&entry);
            totals.first_commit.take_if(|_| began_undated);
        })?;
        self.caches.entries.remove(&id);
        self.fresh.records.put(id.as_str(), entry);
        Ok(())
    }

    /// For [`chunkcast_wire::Request::Damaged`].
    pub fn damaged(
        &self,
        prefix: &str,
        after: Option<&ChunkId>,
        limit: usize,
    ) -> io::Result<(Vec<Record>, bool)> {
        let (mut entries, more) = self.entries(prefix, after, limit)?;
        let last = entries.pop();
        let wanted = entries.into_iter().filter(|it| it.1.has_damage()).chain(last);
        Ok((wanted.map(|(id, entry)| entry.without_damaged_copies().record(id)).collect(), more))
    }

    /// As [`Records::list`].
    fn entries(
        &self,
        prefix: &str,
        after: Option<&ChunkId>,
        limit: usize,
    ) -> io::Result<(Vec<(ChunkId, Entry)>, bool)> {
        let mut listed = Vec::new();
        for (from, until) in self.ranges_to_list(prefix, after) {
            self.list_range(&from, until.as_deref(), limit + 1, &mut listed)?;
        }
        let more = listed.len() > limit;
        listed.truncate(limit);
        Ok((listed, more))
    }

    /// What was removed stays in the table until a checkpoint has cleared it. A listing goes around
    /// it, and so never reads a retired record.
    fn ranges_to_list(
        &self,
        prefix: &str,
        after: Option<&ChunkId>,
    ) -> Vec<(String, Option<Vec<u8>>)> {
        let next = after.map_or(FIRST_RECORD_KEY.into(), |after| format!("{after}\0"));
        let mut from = next.max(prefix.into());
        let until = (!prefix.is_empty()).then(|| prefix_range(prefix.as_bytes()).end);
        let mut removed = Vec::from_iter(self.layers().flat_map(Layer::removed_ranges));
        removed.retain(|ids| until.as_ref().is_none_or(|until| ids.start.as_bytes() < &until[..]));
        removed.sort_by(|a, b| a.start.cmp(&b.start));
        let mut ranges = Vec::new();
        for ids in removed {
            if from < ids.start {
                ranges.push((from.clone(), Some(ids.start.into_bytes())));
            }
            from = from.max(ids.end);
        }
        ranges.push((from, until));
        ranges
    }

    /// Appends records from `from` on that sort before `until`, until there are `limit`.
    fn list_range(
        &self,
        from: &str,
        until: Option<&[u8]>,
        limit: usize,
        listed: &mut Vec<(ChunkId, Entry)>,
    ) -> io::Result<()> {
        // Each source's first `wanted` include all that it adds to the first `wanted` of all.
        let wanted = limit - listed.len();
        if wanted == 0 {
            return Ok(());
        }
        let mut found = BTreeMap::new();
        for layer in self.layers() {
            for (id, entry) in layer.records.range(from, until).take(wanted) {
                found.entry(ChunkId::new(id).map_err(damaged)?).or_insert(*entry);
            }
        }
        let mut taken = 0;
        scan_records(&*self.rows, from.as_bytes(), until, |id, entry| {
            found.entry(ChunkId::new(id).map_err(damaged)?).or_insert(entry);
            taken += 1;
            Ok(if taken < wanted { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
        })?;
        listed.extend(found.into_iter().take(wanted));
        Ok(())
    }
}

impl Records for RecordStore {
    fn bytes_of_live_run(&self, run: &Run) -> io::Result<u64> {
        Ok(self.run_totals(run.prefix())?.bytes)
    }

    fn set_milestone(&mut self, name: &str, milestone: Milestone) {
        self.retirements.set_milestone(name, milestone);
        self.caches.folders.forget_all();
    }

    fn add_entry(&mut self, number: u64, entry: &CatalogueEntry) {
        self.retirements.add_entry(number, entry);
    }

    fn group_foundings(&self) -> Vec<Fact> {
        self.groups.foundings().collect()
    }

    fn deal_again(&mut self, run: &Run) {
        self.groups.deal_again(run);
    }

    fn inherit_group(&mut self, name: &GroupName, founding: Option<GroupFounding>) {
        self.groups.inherit(name, founding);
    }

    fn add_retirement(&mut self, retirement: &Retirement) {
        self.retirements.add(retirement);
        self.caches.folders.forget_all();
        if let Retirable::Run(run) = &retirement.target {
            self.groups.drop_under(run);
        }
    }

    fn announce_return(&mut self, number: u64, run: &Run) -> bool {
        if self.jumps.have_begun() {
            self.retirements.announce_return(number, run.prefix());
            self.groups.deal_again(run);
        }
        self.jumps.have_begun()
    }

    fn has_retired_within(&self, run: &Run) -> io::Result<bool> {
        let saved = self.caches.retired_within.get(run.prefix());
        Ok(self.retirements.has_lately_retired_within(run.prefix())
            || saved.map_or_else(|| has_saved_retired_within(&*self.rows, run.prefix()), Ok)?)
    }

    fn pass_over(&mut self, numbers: Range<u64>) {
        self.jumps.add(numbers);
    }

    fn milestone(&self, name: &str) -> io::Result<Option<Milestone>> {
        let known = self.milestone_in_memory(name);
        known.map_or_else(|| self.retirements.milestone(&*self.rows, name), Ok)
    }

    fn stage(&self, id: &str) -> io::Result<RunStage> {
        self.stage_in_memory(id).map_or_else(|| self.retirements.stage(&*self.rows, id), Ok)
    }

    fn get(&mut self, id: &ChunkId) -> io::Result<Option<Entry>> {
        if let Some(known) = self.entry_in_memory(id) {
            return Ok(known);
        }
        let saved = saved_entry(&*self.rows, id)?;
        if saved.is_none() && self.vacancies.is_worth_a_seek() {
            self.add_gap(Gap::after(id, &*self.rows)?);
        }
        Ok(saved)
    }

    fn insert(&mut self, id: ChunkId, entry: Entry) -> io::Result<()> {
        self.add(id, Entry { committed_at: self.commit_time, ..entry })
    }

    fn insert_undated(&mut self, id: ChunkId, entry: Entry) -> io::Result<()> {
        // It may be later than all that an inherited table has.
        self.change_totals(id.as_str(), |totals| totals.last_commit = None)?;
        self.add(id, Entry { committed_at: None, ..entry })
    }

    fn update(&mut self, id: ChunkId, entry: Entry) {
        self.fresh.records.put(id.as_str(), entry);
    }

    fn replace(&mut self, id: ChunkId, old_size: u32, entry: Entry) -> io::Result<()> {
        if old_size != entry.counted_size() {
            self.change_totals(id.as_str(), |totals| {
                *totals += Totals::of_chunk(entry.counted_size());
                *totals -= Totals::of_chunk(old_size);
            })?;
        }
        self.update(id, entry);
        Ok(())
    }

    fn totals(&self, target: &Retirable) -> io::Result<Totals> {
        let (name, stage) = (target.name(), self.stage(target.name())?);
        Ok(match target {
            _ if stage == RunStage::Retired => Totals::default(),
            _ if stage == RunStage::Evicted && self.is_within_freed_run(name)? => Totals::default(),
            Retirable::Run(_) | Retirable::Step(_) => self.run_totals(name)?,
            Retirable::Chunk(id) => self
                .find(id)?
                .map_or_else(Totals::default, |it| Totals::of_chunk(it.counted_size())),
        })
    }

    fn remove(&mut self, target: &Retirable) -> io::Result<Totals> {
        let removed = self.totals(target)?;
        let (evicted_chunks, evicted_bytes) =
            target.archive().map_or((0, 0), |it| (it.chunks, it.bytes));
        if !removed.is_empty() || evicted_chunks > 0 {
            self.change_totals(target.name(), |totals| {
                *totals -= removed;
                *totals += Totals { evicted_chunks, evicted_bytes, ..Totals::default() };
            })?;
        }
        if let Retirable::Run(run) = target
            && self.stage(run.prefix())? == RunStage::Evicted
            && self.is_within_freed_run(run.prefix())?
            && let retired @ Totals { retired_chunks: 1.., .. } =
                self.run_totals(run.prefix())?.as_retired()
        {
            self.change_totals(run.prefix(), |totals| *totals += retired)?;
        }
        // A run whose inner runs were all retired still has rows in the feed.
        if removed.chunks > 0 || totals::is_run(target.name()) {
            Arc::make_mut(&mut self.fresh.removed).insert(target.name().into(), target.stage());
        }
        Ok(removed)
    }

    #[inline]
    fn is_heard_by(&self, server: ServerId) -> bool {
        self.audience.as_ref().is_none_or(|it| it.get(usize::from(server.0)) == Some(&true))
    }

    fn confirm(&mut self, claim: Confirmed) {
        // The owner pairs these with the outcomes in order, and gets no outcome for such a server.
        if self.is_heard_by(claim.server) {
            self.confirmed.push(claim);
        }
    }

    fn announce(&mut self, number: u64, id: &ChunkId) {
        self.fresh.feed.push(number, id);
    }

    fn list(
        &self,
        prefix: &str,
        after: Option<&ChunkId>,
        limit: usize,
    ) -> io::Result<(Vec<Record>, bool)> {
        let (entries, more) = self.entries(prefix, after, limit)?;
        Ok((entries.into_iter().map(|(id, entry)| entry.record(id)).collect(), more))
    }
}

impl Checkpoint {
    pub fn state_machine(&self) -> &StateMachine {
        &self.state_machine
    }

    /// Atomic, and durable when it returns. `extra` goes into the same write; its keys must be a
    /// zero byte followed by at least one more.
    pub fn write(&self, extra: Changes) -> io::Result<()> {
        self.commit(self.edit(extra)?)
    }

    /// The first half of [`Self::write`], for a caller that wants to see what is written.
    pub fn edit(&self, extra: Changes) -> io::Result<TableEdit> {
        let mut edit = self.layer.edit(&*self.table)?;
        edit.changes.push(self.origin.row());
        edit.changes.extend(self.jumps.row());
        edit.changes.push(state_machine_row(&self.state_machine));
        edit.changes.extend(extra);
        edit.changes.extend(self.retirements.to_changes());
        edit.changes.extend(self.groups.to_changes());
        Ok(edit)
    }

    /// The second half of [`Self::write`].
    pub fn commit(&self, edit: TableEdit) -> io::Result<()> {
        self.table.clear_and_commit(&edit.cleared, edit.changes)
    }
}

fn state_machine_row(state_machine: &StateMachine) -> (Vec<u8>, Option<Vec<u8>>) {
    let value = if state_machine.runs_version_2() {
        let reliefs = state_machine.catalogue().reliefs();
        codec::encode(&(FORMAT_OF_VERSION_2, state_machine, &state_machine.version2, reliefs))
    } else {
        debug_assert_eq!(state_machine.version2, Version2::default(), "it would not be saved");
        codec::encode(&(FORMAT_VERSION, state_machine))
    };
    (STATE_MACHINE_KEY.to_vec(), Some(value))
}

#[cfg(test)]
mod late_reads;
#[cfg(test)]
mod tests;
