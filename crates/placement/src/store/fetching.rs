//! Reading rows ahead of need, on other threads.
//!
//! The owner says which IDs it is about to use. Most need nothing: a run's next frame lies in a
//! [vacancy](crate::vacancies), and the run's own rows are cached. The rest go into a [`Fetch`].

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use chunkcast_disk::{View, Visitor};
use chunkcast_wire::{ChunkId, Retirable, RunStage, links_before};

use super::RecordStore;
use super::folders::{Folder, Folders};
use super::layer::Layer;
use super::row_cache::RowCache;
use crate::fingerprint::fingerprint;
use crate::retirements::{
    RetirementRows, SHALLOW_NAMES, has_saved_retired_within, has_saved_within, saved_milestone,
};
use crate::rows::saved_entry;
use crate::vacancies::Gap;
use crate::{Command, Entry, Milestone, StateMachine, Totals, command, totals};

/// With more rows than this in the caches, they start afresh.
const MAX_CACHED_ROWS: usize = 1 << 15;
/// How far back a chain must be read shows only as it is read.
const LINKS_AT_ONCE: usize = 16;

#[derive(Default)]
pub(super) struct Caches {
    pub entries: RowCache<ChunkId, Option<Entry>>,
    milestones: RowCache<Box<str>, Option<Milestone>>,
    totals: RowCache<Box<str>, Totals>,
    /// Whether a deep run has no chunk and no retirement in it. An ID may lie in 255 runs, and those
    /// within an empty one need no rows.
    empty_runs: RowCache<Box<str>, bool>,
    /// For a run that is being evicted: whether an inner one is retired.
    pub retired_within: RowCache<Box<str>, bool>,
    /// Awaited, and in no [`Fetch`] yet, by ID. The rows of all its runs lie side by side.
    wanted: VecDeque<Vec<Row>>,
    pub folders: Folders,
    evictions: u64,
    checkpoints: u64,
}

/// A key, with room for its value.
enum Row {
    Entry { id: ChunkId, entry: Option<Entry>, wants_gap: bool },
    Milestone(Box<str>, Option<Milestone>),
    Totals(Box<str>, Totals),
    IsEmpty(Box<str>, bool),
    HasRetired(Box<str>, bool),
}

impl Caches {
    pub fn on_evicted(&mut self) {
        self.evictions += 1;
        self.folders.forget_all();
    }

    pub fn on_saved(&mut self, layer: &Layer, retirements: &RetirementRows) {
        self.checkpoints += 1;
        self.on_evicted();
        // Records are seldom needed twice.
        self.entries.forget_all();
        self.entries.on_saved(|id| layer.get(id, fingerprint(id)).map(Some));
        self.milestones.on_saved(|name| retirements.recent_milestone(name).map(Some));
        self.totals.on_saved(|run| layer.totals.get(run).copied());
        self.retired_within
            .on_saved(|run| retirements.has_lately_retired_within(run).then_some(true));
        self.empty_runs.on_saved(|run| {
            (layer.totals.contains_key(run) || retirements.has_recent_within(run)).then_some(false)
        });
    }

    pub fn totals_of(&self, run: &str) -> Option<Totals> {
        self.totals.get(run).or_else(|| self.is_in_empty_run(run).then(Totals::default))
    }

    fn milestone(&self, name: &str) -> Option<Option<Milestone>> {
        self.milestones.get(name).or_else(|| self.is_in_empty_run(name).then_some(None))
    }

    fn is_in_empty_run(&self, name: &str) -> bool {
        let mut names = Retirable::names_covering(name).enumerate();
        names.any(|(depth, run)| is_deep(depth) && self.empty_runs.get(run) == Some(true))
    }
}

/// Whether to ask if the run at this depth is empty.
fn is_deep(depth: usize) -> bool {
    depth >= SHALLOW_NAMES && depth.is_power_of_two()
}

/// The table of a store whose owner fetches ahead. A row that it has missed costs time, and is still right.
struct Unexpected(Arc<dyn View>);

impl View for Unexpected {
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        debug_assert!(false, "the row {} was not fetched", key.escape_ascii());
        self.0.get(key)
    }

    fn scan_range(
        &self,
        from: &[u8],
        until: Option<&[u8]>,
        visit: &mut Visitor<'_>,
    ) -> io::Result<()> {
        debug_assert!(false, "a scan from {} needs a view", from.escape_ascii());
        self.0.scan_range(from, until, visit)
    }
}

/// Rows to be read on any thread. The result must go back to the store that made this.
pub struct Fetch {
    table: Arc<dyn View>,
    result: Fetched,
}

pub struct Fetched {
    rows: Vec<Vec<Row>>,
    gaps: Vec<Gap>,
    /// How many had ended when the table was read.
    checkpoints: u64,
}

impl Fetch {
    pub fn ids(&self) -> usize {
        self.result.rows.len()
    }

    pub fn run(self) -> io::Result<Fetched> {
        let (table, mut result) = (&*self.table, self.result);
        for row in result.rows.iter_mut().flatten() {
            match row {
                Row::Entry { id, entry, wants_gap } => {
                    *entry = saved_entry(table, id)?;
                    if entry.is_none() && *wants_gap {
                        result.gaps.push(Gap::after(id, table)?);
                    }
                }
                Row::Milestone(name, milestone) => *milestone = saved_milestone(table, name)?,
                Row::Totals(run, totals) => *totals = totals::read_saved(table, run)?,
                Row::HasRetired(run, has) => *has = has_saved_retired_within(table, run)?,
                Row::IsEmpty(run, is_empty) => {
                    *is_empty = totals::read_saved(table, run)?.chunks == 0
                        && !has_saved_within(table, run)?
                }
            }
        }
        Ok(result)
    }
}

impl RecordStore {
    /// From now on the owner uses only what is in memory. Builds with debug assertions hold it to that.
    pub fn promise_to_fetch_ahead(&mut self) {
        self.rows = Arc::new(Unexpected(self.rows.clone()));
    }

    /// Whether all that the rule may read for this ID is in memory. That holds until
    /// [`Self::evictions`] changes. What is missing goes into the next [`Fetch`].
    pub fn fetch(&mut self, id: &ChunkId) -> bool {
        self.needs_no_row(id.as_str().as_bytes()) || self.fetch_rows(id)
    }

    /// It holds for a run's next frames, which are nearly all IDs.
    #[inline]
    fn needs_no_row(&self, id: &[u8]) -> bool {
        let folder = Folder::of(id);
        self.retirements.count_name();
        self.caches.folders.stage(folder).is_some() && self.vacancies.covers(id, folder)
    }

    /// [`Self::fetch`] for each of the command's IDs. Those that lack a row go to `on_missing`.
    pub fn fetch_each(&mut self, command: &Command, mut on_missing: impl FnMut(&ChunkId)) {
        let mut fetch = |store: &mut RecordStore, id: &ChunkId| {
            if !store.fetch(id) {
                on_missing(id);
            }
        };
        let Command::Joined(joined) = command else {
            return command.for_each_id(|it| fetch(self, it));
        };
        for id in joined.raw_ids() {
            if !self.needs_no_row(id)
                && let Some(id) = str::from_utf8(id).ok().and_then(|it| it.parse().ok())
            {
                fetch(self, &id);
            }
        }
    }

    fn fetch_rows(&mut self, id: &ChunkId) -> bool {
        let (folder, mut wanted) = (Folder::of(id.as_str()), Vec::new());
        let has_runs = self.caches.folders.stage(folder).is_some();
        let mut has_all = has_runs || self.fetch_runs(id, &mut wanted);
        if has_all
            && !has_runs
            // This would be one more walk for an ID with hundreds of runs, which few others share.
            && Retirable::names_covering(id.as_str()).nth(SHALLOW_NAMES).is_none()
            && let Some(stage) = self.stage_in_memory(id.as_str())
        {
            self.caches.folders.add(folder, stage);
        }
        if self.entry_in_memory(id).is_none() {
            has_all = false;
            if self.caches.entries.begin_read(id.clone()) {
                let wants_gap = self.vacancies.is_worth_a_seek();
                wanted.push(Row::Entry { id: id.clone(), entry: None, wants_gap });
            }
        }
        if !wanted.is_empty() {
            self.caches.wanted.push_back(wanted);
        }
        has_all
    }

    /// Whether the rows of the ID's runs are in memory.
    fn fetch_runs(&mut self, id: &ChunkId, wanted: &mut Vec<Row>) -> bool {
        let mut has_all = true;
        let Caches { milestones, totals, empty_runs, .. } = &mut self.caches;
        for (depth, name) in Retirable::names_covering(id.as_str()).enumerate() {
            self.retirements.count_name();
            match is_deep(depth).then(|| empty_runs.get(name)) {
                None | Some(Some(false)) => {}
                Some(Some(true)) => break,
                Some(None) => {
                    has_all = false;
                    if empty_runs.begin_read(name.into()) {
                        wanted.push(Row::IsEmpty(name.into(), false));
                    }
                    break;
                }
            }
            if milestones.get(name).is_none() {
                has_all = false;
                if milestones.begin_read(name.into()) {
                    wanted.push(Row::Milestone(name.into(), None));
                }
            }
            if totals::is_run(name) && totals.get(name).is_none() {
                has_all = false;
                if totals.begin_read(name.into()) {
                    wanted.push(Row::Totals(name.into(), Totals::default()));
                }
            }
        }
        has_all
    }

    /// The same, for applying a command.
    pub fn fetch_for(&mut self, command: &Command) -> bool {
        let mut has_all = true;
        self.fetch_each(command, |_| has_all = false);
        if let Command::Retire(order) | Command::Inherit(order) = command
            && let (run, RunStage::Evicted) = (order.target.name(), order.target.stage())
            && self.caches.retired_within.get(run).is_none()
        {
            has_all = false;
            if self.caches.retired_within.begin_read(run.into()) {
                self.caches.wanted.push_back(vec![Row::HasRetired(run.into(), false)]);
            }
        }
        has_all
    }

    /// The same, for what the rule reads beside the IDs: the links before reported packs, or an evicted
    /// run's inner ones.
    pub fn fetch_beside_ids(&mut self, command: &Command, log: &StateMachine) -> bool {
        if matches!(command, Command::Retire(_) | Command::Inherit(_)) {
            return self.fetch_for(command);
        }
        let (Command::Claims(batch) | Command::ClaimsEvenIfDraining(batch)) = command else {
            return true;
        };
        let reported = batch.claims.iter().filter(|it| it.kind.is_report() && !log.frees_no_name());
        let is_claimed = |entry: Entry| entry.was_claimed_since(log.first_generation());
        let (mut has_all, mut previous) = (true, None);
        for id in reported.map(|claim| &claim.chunk.id) {
            let mut missing = 0;
            for link in links_before(id).take_while(|link| Some(link) != previous) {
                missing += usize::from(!self.fetch(&link));
                if missing == LINKS_AT_ONCE
                    || self.entry_in_memory(&link).flatten().is_some_and(is_claimed)
                {
                    break;
                }
            }
            (has_all, previous) = (has_all && missing == 0, Some(id));
        }
        has_all
    }

    /// The same, for judging retirements.
    pub fn fetch_targets<'a>(&mut self, targets: impl IntoIterator<Item = &'a Retirable>) -> bool {
        let ids = targets.into_iter().flat_map(command::ids_of);
        ids.filter(|id| !self.fetch(id)).count() == 0
    }

    /// Fetches for as many of the first IDs as the caches can keep together. With more, they would start
    /// afresh each time before a deep ID had all its rows.
    pub fn fetch_first<'a>(&mut self, ids: impl Iterator<Item = &'a ChunkId>) {
        let mut rows = 0;
        for id in ids {
            rows += 1 + 2 * Retirable::names_covering(id.as_str()).count();
            if rows > MAX_CACHED_ROWS / 2 || !self.has_room_to_fetch() {
                break;
            }
            self.fetch(id);
        }
    }

    /// Counts the times that rows have left memory.
    pub fn evictions(&self) -> u64 {
        self.caches.evictions
    }

    /// Whoever can wait must not fetch more while this is false.
    pub fn has_room_to_fetch(&self) -> bool {
        let Caches { entries, milestones, totals, empty_runs, .. } = &self.caches;
        entries.len() + milestones.len() + totals.len() + empty_runs.len() < 2 * MAX_CACHED_ROWS
    }

    /// Keeps the caches within their bound. Call it when what was fetched has been used.
    pub fn trim_caches(&mut self) {
        let Caches { entries, milestones, totals, empty_runs, .. } = &mut self.caches;
        if entries.known() + milestones.known() + totals.known() + empty_runs.known()
            > MAX_CACHED_ROWS
        {
            entries.forget_all();
            milestones.forget_all();
            totals.forget_all();
            empty_runs.forget_all();
            self.caches.retired_within.forget_all();
            self.caches.on_evicted();
        }
    }

    /// How many IDs wait for a [`Fetch`].
    pub fn ids_wanted(&self) -> usize {
        self.caches.wanted.len()
    }

    pub fn begin_fetch(&mut self, most_ids: usize) -> io::Result<Fetch> {
        let Caches { wanted, checkpoints, .. } = &mut self.caches;
        let rows = wanted.drain(..most_ids.min(wanted.len())).collect();
        let result = Fetched { rows, gaps: Vec::new(), checkpoints: *checkpoints };
        Ok(Fetch { table: self.table.snapshot()?, result })
    }

    /// Fetches may end in any order, and any time later.
    pub fn end_fetch(&mut self, Fetched { rows, gaps, checkpoints }: Fetched) {
        for row in rows.into_iter().flatten() {
            match row {
                Row::Entry { id, entry, .. } => self.caches.entries.end_read(id, entry),
                Row::Milestone(name, milestone) => self.caches.milestones.end_read(name, milestone),
                Row::Totals(run, totals) => self.caches.totals.end_read(run, totals),
                Row::HasRetired(run, has) => self.caches.retired_within.end_read(run, has),
                Row::IsEmpty(run, is_empty) => self.caches.empty_runs.end_read(run, is_empty),
            }
        }
        if checkpoints == self.caches.checkpoints {
            gaps.into_iter().for_each(|gap| self.add_gap(gap));
        }
    }

    pub(super) fn add_gap(&mut self, gap: Gap) {
        if self.vacancies.add(gap) {
            self.caches.on_evicted();
        }
    }

    /// Whether memory alone can tell if the ID is retired, and if not, what its record is. The
    /// archive of an evicted one is never kept in memory.
    pub fn can_locate(&self, id: &ChunkId) -> bool {
        match self.stage_in_memory(id.as_str()) {
            None | Some(RunStage::Evicted) => false,
            Some(RunStage::Retired) => true,
            // With no entry, the answer may depend on the seal's count, or on the archive.
            Some(RunStage::Sealed | RunStage::Archived) => {
                self.entry_in_memory(id).flatten().is_some()
            }
            Some(_) => self.entry_in_memory(id).is_some(),
        }
    }

    /// Whether the ID has an entry that is in memory. Its run may be freed.
    pub fn has_in_memory(&self, id: &ChunkId) -> bool {
        self.entry_in_memory(id).flatten().is_some()
    }

    /// The ID's entry, or none if its run is freed, if memory alone can tell.
    pub fn held_in_memory(&self, id: &ChunkId) -> Option<Option<Entry>> {
        match self.stage_in_memory(id.as_str())? {
            RunStage::Evicted | RunStage::Retired => Some(None),
            _ => self.entry_in_memory(id),
        }
    }

    pub(super) fn entry_in_memory(&self, id: &ChunkId) -> Option<Option<Entry>> {
        let print = fingerprint(id);
        let mut layers = self.layers().chain(self.saved.iter().map(|layer| &**layer));
        match layers.find_map(|layer| layer.get(id, print)) {
            None if !self.vacancies.covers(id.as_str().as_bytes(), Folder::of(id.as_str())) => {
                self.caches.entries.get(id)
            }
            known => Some(known),
        }
    }

    pub(super) fn milestone_in_memory(&self, name: &str) -> Option<Option<Milestone>> {
        self.retirements.count_name();
        let recent = self.retirements.recent_milestone(name);
        recent.map(Some).or_else(|| self.caches.milestone(name))
    }

    pub(super) fn stage_in_memory(&self, id: &str) -> Option<RunStage> {
        if let known @ Some(_) = self.caches.folders.stage(Folder::of(id)) {
            self.retirements.count_name();
            return known;
        }
        let mut stage = RunStage::Open;
        for name in Retirable::names_covering(id) {
            stage = self.milestone_in_memory(name)?.map_or(stage, |it| it.stage.max(stage));
            if stage == RunStage::Retired {
                break;
            }
        }
        Some(stage)
    }
}
