//! Which copies there are and where: recent changes in memory, over a checkpoint in a table.
//!
//! Changes are applied only once the journal has them, so whatever a reader sees is durable.
//!
//! A retired run's rows are not removed one by one. Recycling its segments hides them, and a later
//! checkpoint clears their whole range of keys.

mod checksums;
mod empty_table;
mod layer;
mod receipts;
mod rows;
mod usage;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::{ControlFlow, Range};
use std::sync::{Arc, Mutex};

use chunkcast_disk::{Changes, KeyRange, Table, prefix_range};
use chunkcast_wire::{Chunk, ChunkId, LogPosition, Run, codec};

pub(crate) use self::empty_table::EmptyTable;
use self::layer::{Changed, Layer};
use self::receipts::{ReceiptLayer, Vouchers};
pub(crate) use self::rows::Head;
use self::rows::{
    COPY, HEAD, POSITION, RECEIPT, RETIRING, SEGMENT, SHARED_RECEIPT, UNDECIDED, VOUCHER,
};
pub(crate) use self::usage::{Occupancy, Sweep};
use self::usage::{Usage, Usages, ancestors};
use crate::journal::{Checksums, Entry, Tail};
pub(crate) use crate::journal::{Slot, VoucherName};
use crate::record::{Extent, SegmentId};
use crate::{Identity, lock};

pub(crate) const TABLE: &str = "index";

/// A page takes about as long to replay as this many entries.
const CHANGES_PER_PAGE: usize = 4;
/// Rows are read this many at a time, which bounds how long the index is locked.
const PAGE_ROWS: usize = 1024;

/// An entry, and the slot that it replaces.
pub(crate) struct Update {
    pub entry: Entry,
    pub old: Option<Slot>,
}

/// The copies among some consecutive rows.
#[derive(Default)]
pub(crate) struct RowPage {
    pub copies: Vec<(Chunk, Slot)>,
    /// Where the next page starts, unless this was the last.
    pub next_key: Option<Vec<u8>>,
}

/// The index at one page of the journal, less what the table has.
pub(crate) struct Checkpoint {
    pub head: Head,
    position: Option<LogPosition>,
    checksums: Checksums,
    layer: Layer,
    receipts: ReceiptLayer,
    vouchers: Vouchers,
    files: Vec<(u32, Option<Usage>)>,
    retiring: Vec<Run>,
    cleared: BTreeSet<Run>,
}

#[derive(Default)]
struct State {
    head: Head,
    /// The first page of the journal that the table lacks.
    first_unsaved_page: u64,
    position: Option<LogPosition>,
    checksums: Checksums,
    recent: Layer,
    receipts: ReceiptLayer,
    /// All of them, and those that no checkpoint has taken yet.
    vouchers: Vouchers,
    new_vouchers: Vouchers,
    /// On its way to the table.
    frozen: Option<Arc<Checkpoint>>,
    usages: Usages,
    /// The retired runs that are not forgotten yet, and may be from before this incarnation.
    outdated: BTreeSet<Run>,
    /// Changes since the table's checkpoint, and how many of them are frozen.
    backlog: usize,
    frozen_backlog: usize,
    /// How far each segment was filled when the walk began, or has been since with copies that were
    /// there then. Segments are written from front to back, so whatever lies beyond is newer.
    ends_at_walk: BTreeMap<SegmentId, u64>,
}

pub(crate) struct Index {
    table: Arc<dyn Table>,
    state: Mutex<State>,
}

impl Index {
    /// The index as of its last checkpoint.
    pub fn open(table: Arc<dyn Table>) -> io::Result<Index> {
        let mut state = State::default();
        if let Some(head) = table.get(&[HEAD])? {
            state.head = rows::value(&head)?;
        }
        state.first_unsaved_page = state.head.next_page;
        state.position = table.get(&[POSITION])?.map(|row| rows::value(&row)).transpose()?;
        scan_table(&*table, &prefix_range(&[SEGMENT]), |key, value| {
            state.usages.load(rows::file_of(key)?, rows::usage(value)?);
            Ok(true)
        })?;
        scan_table(&*table, &prefix_range(&[RETIRING]), |key, _| {
            state.usages.retire(rows::run_of(key)?);
            Ok(true)
        })?;
        scan_table(&*table, &prefix_range(&[VOUCHER]), |key, part| {
            state.vouchers.insert(rows::value(&key[1..])?, part.to_vec().into());
            Ok(true)
        })?;
        Ok(Index { table, state: Mutex::new(state) })
    }

    pub fn replay(&self, tail: &Tail) -> io::Result<()> {
        for entry in tail.pages.iter().flat_map(|page| &page.entries) {
            let old = if let Entry::Copy(chunk, _) = entry { self.get(chunk)? } else { None };
            lock(&self.state).update(Update { entry: entry.clone(), old });
        }
        self.add_checksums(&tail.checksums());
        self.apply(Vec::new(), tail.next_page);
        Ok(())
    }

    /// Takes in the journal up to `next_page`.
    pub fn apply(&self, updates: Vec<Update>, next_page: u64) {
        let mut state = lock(&self.state);
        updates.into_iter().for_each(|update| state.update(update));
        state.backlog += (next_page - state.head.next_page) as usize * CHANGES_PER_PAGE;
        state.head.next_page = next_page;
    }

    pub fn head(&self) -> Head {
        lock(&self.state).head
    }

    /// For an identity that is durable outside the journal.
    pub fn set_identity(&self, identity: Identity) {
        lock(&self.state).head.identity = identity;
    }

    pub fn position(&self) -> Option<LogPosition> {
        lock(&self.state).position
    }

    pub fn table(&self) -> &dyn Table {
        &*self.table
    }

    /// The pages of the journal that a restart would replay.
    pub fn unsaved_pages(&self) -> Range<u64> {
        let state = lock(&self.state);
        state.first_unsaved_page..state.head.next_page
    }

    /// How much a restart would replay.
    pub fn backlog(&self) -> usize {
        lock(&self.state).backlog
    }

    /// The part of that which the pages themselves make.
    pub fn backlog_of_pages(&self) -> usize {
        self.unsaved_pages().count() * CHANGES_PER_PAGE
    }

    /// About how many rows of retired runs a checkpoint would clear now.
    pub fn rows_to_clear(&self) -> u64 {
        let usages = &lock(&self.state).usages;
        if usages.swept.is_empty() { 0 } else { usages.hidden_rows }
    }

    pub fn table_bytes(&self) -> u64 {
        self.table.used_bytes()
    }

    pub fn occupancy(&self, file: u32) -> Option<Occupancy> {
        lock(&self.state).usages.occupancy(file)
    }

    pub fn occupancies(&self) -> BTreeMap<u32, Occupancy> {
        lock(&self.state).usages.occupancies()
    }

    /// Whether the file has copies, and all are of this run.
    pub fn holds_only(&self, file: u32, run: &Run) -> bool {
        lock(&self.state).usages.holds_only(file, run)
    }

    pub fn forget_file(&self, file: u32) {
        lock(&self.state).usages.forget(file);
    }

    pub fn get(&self, chunk: &Chunk) -> io::Result<Option<Slot>> {
        let key = rows::inline_key(COPY, chunk);
        let state = lock(&self.state);
        if let Some(changed) = state.layers().find_map(|layer| layer.get(&key[..])) {
            return Ok(changed.slot.filter(|slot| state.counts(slot)));
        }
        drop(state);
        self.current(&key, self.table_slot(&key)?)
    }

    fn table_slot(&self, key: &[u8]) -> io::Result<Option<Slot>> {
        self.table.get(key)?.map(|value| rows::slot(&value)).transpose()
    }

    /// What counts for a row that was read without the lock. If its segment has been recycled, the
    /// copy may have been moved just before, so the row is read again.
    fn current(&self, key: &[u8], mut slot: Option<Slot>) -> io::Result<Option<Slot>> {
        while let Some(read) = slot {
            let state = lock(&self.state);
            if state.counts(&read) {
                break;
            }
            if let Some(changed) = state.layers().find_map(|layer| layer.get(key)) {
                return Ok(changed.slot.filter(|slot| state.counts(slot)));
            }
            drop(state);
            slot = self.table_slot(key)?.filter(|again| *again != read);
        }
        Ok(slot)
    }

    /// Every content that is held under `id`.
    pub fn rivals(&self, id: &ChunkId) -> io::Result<Vec<(Chunk, Slot)>> {
        self.copies_in(prefix_range(&rows::id_prefix(COPY, id)), usize::MAX, |_, _| true)
    }

    pub fn list(&self, after: Option<&Chunk>, limit: usize) -> io::Result<Vec<(Chunk, Slot)>> {
        self.list_where(after, limit, |_, _| true)
    }

    pub fn list_where(
        &self,
        after: Option<&Chunk>,
        limit: usize,
        is_wanted: impl Fn(&Chunk, &Slot) -> bool,
    ) -> io::Result<Vec<(Chunk, Slot)>> {
        let mut range = prefix_range(&[COPY]);
        if let Some(after) = after {
            range.start = successor(rows::key(COPY, after));
        }
        self.copies_in(range, limit, is_wanted)
    }

    /// Tells the copies that are here now from all later ones, until the next call.
    pub fn begin_walk(&self) {
        let state = &mut *lock(&self.state);
        let segments = state.usages.occupancies().into_values();
        state.ends_at_walk = segments.map(|it| (it.segment, it.end)).collect();
    }

    /// True of every copy from before [`Index::begin_walk`], and of few others.
    pub fn is_older_than_walk(&self, slot: &Slot) -> bool {
        lock(&self.state).is_older_than_walk(slot.extent)
    }

    fn copies_in(
        &self,
        mut range: KeyRange,
        limit: usize,
        is_wanted: impl Fn(&Chunk, &Slot) -> bool,
    ) -> io::Result<Vec<(Chunk, Slot)>> {
        let (mut copies, mut rows) = (Vec::new(), limit.min(PAGE_ROWS));
        while copies.len() < limit {
            let page = self.page(&range, rows)?;
            rows = PAGE_ROWS;
            copies.extend(page.copies.into_iter().filter(|(chunk, slot)| is_wanted(chunk, slot)));
            let Some(next_key) = page.next_key else { break };
            range.start = next_key;
        }
        copies.truncate(limit);
        Ok(copies)
    }

    /// Each layer gives its first `count` rows. The first so many of the whole are among them.
    fn page(&self, range: &KeyRange, count: usize) -> io::Result<RowPage> {
        loop {
            let mut rows: BTreeMap<Vec<u8>, Option<Slot>> = BTreeMap::new();
            let state = lock(&self.state);
            for layer in state.layers() {
                for (key, changed) in layer.first_in(range, count) {
                    rows.entry(key.clone()).or_insert(changed.slot);
                }
            }
            let segments_ended = state.usages.segments_ended;
            drop(state);
            let mut found = 0;
            scan_table(&*self.table, range, |key, value| {
                rows.entry(key.into()).or_insert(Some(rows::slot(value)?));
                found += 1;
                Ok(found < count)
            })?;

            let next_key = rows.keys().nth(count - 1).cloned().map(successor);
            let rows = rows.into_iter().take(count).filter_map(|(key, slot)| Some((key, slot?)));
            let state = lock(&self.state);
            let (live, hidden): (Vec<_>, Vec<_>) = rows.partition(|(_, slot)| state.counts(slot));
            // A copy that was moved meanwhile, out of a segment that then ended, only looks hidden.
            if hidden.is_empty() || state.usages.segments_ended == segments_ended {
                drop(state);
                let copy = |(key, slot): (Vec<u8>, Slot)| Ok((rows::chunk_of(&key)?, slot));
                let copies = live.into_iter().map(copy).collect::<io::Result<_>>()?;
                return Ok(RowPage { copies, next_key });
            }
        }
    }

    /// Copies with no note. Only for a restart, when nothing is frozen.
    pub fn undecided(&self) -> io::Result<Vec<Chunk>> {
        let mut candidates = BTreeSet::new();
        scan_table(&*self.table, &prefix_range(&[UNDECIDED]), |key, _| {
            candidates.insert(rows::chunk_of(key)?);
            Ok(true)
        })?;
        for (key, changed) in lock(&self.state).recent.unsorted() {
            if is_undecided(changed.slot) {
                candidates.insert(rows::chunk_of(key)?);
            }
        }
        let mut chunks = Vec::new();
        for chunk in candidates {
            if !self.has_outdated_retirement_of(&chunk.id) && is_undecided(self.get(&chunk)?) {
                chunks.push(chunk);
            }
        }
        Ok(chunks)
    }

    /// Whether a copy that was stored now could be freed for its name, at once or after a restart.
    pub fn has_retirements(&self) -> bool {
        let state = lock(&self.state);
        let is_clearing = state.frozen.as_ref().is_some_and(|it| !it.cleared.is_empty());
        is_clearing || !state.usages.sweeps.is_empty() || !state.usages.swept.is_empty()
    }

    /// Takes the present retirements for an earlier log's, whose names may be free again.
    pub fn outdate_retirements(&self) {
        let State { frozen, usages, outdated, .. } = &mut *lock(&self.state);
        let clearing = frozen.iter().flat_map(|it| &it.cleared);
        *outdated = clearing.chain(usages.sweeps.keys()).chain(&usages.swept).cloned().collect();
    }

    pub fn has_outdated_retirement_of(&self, id: &ChunkId) -> bool {
        let outdated = &lock(&self.state).outdated;
        !outdated.is_empty() && ancestors(id.as_str()).any(|directory| outdated.contains(directory))
    }

    /// Tells the IDs for which [`Index::has_outdated_retirement_of`] holds now. A run may be forgotten
    /// between the reading of its rows and their use, so ask before reading.
    pub fn outdated_ids(&self) -> impl Fn(&ChunkId) -> bool + use<> {
        let outdated = lock(&self.state).outdated.clone();
        move |id| ancestors(id.as_str()).any(|directory| outdated.contains(directory))
    }

    /// A retired run that may still have copies.
    pub fn next_sweep(&self) -> Option<(Run, Sweep)> {
        let state = lock(&self.state);
        state.usages.sweeps.first_key_value().map(|(run, sweep)| (run.clone(), sweep.clone()))
    }

    /// All such runs.
    pub fn retiring_runs(&self) -> Vec<Run> {
        lock(&self.state).usages.sweeps.keys().cloned().collect()
    }

    /// The next of the copies that a retired run still has.
    pub fn sweep_page(&self, run: &Run, sweep: &Sweep) -> io::Result<RowPage> {
        if sweep.next_key.is_none() && !lock(&self.state).usages.may_hold(run) {
            return Ok(RowPage::default());
        }
        let mut range = rows::run_range(COPY, run);
        range.start = sweep.next_key.clone().unwrap_or(range.start);
        self.page(&range, PAGE_ROWS)
    }

    /// Reads one row at most.
    pub fn may_have_copy_of(&self, run: &Run) -> io::Result<bool> {
        if !lock(&self.state).usages.may_hold(run) {
            return Ok(false);
        }
        let first = self.page(&rows::run_range(COPY, run), 1)?;
        Ok(first.next_key.is_some())
    }

    /// Records that the copies of a [`Index::sweep_page`] are freed.
    pub fn advance_sweep(&self, run: Run, from: &Sweep, next_key: Option<Vec<u8>>) {
        let usages = &mut lock(&self.state).usages;
        let Some(sweep) = usages.sweeps.get_mut(&run).filter(|sweep| *sweep == from) else {
            return;
        };
        sweep.next_key = next_key;
        if sweep.next_key.is_none() {
            usages.sweeps.remove(&run);
            usages.swept.insert(run);
        }
    }

    /// The next checkpoint, which is the last one again if that could not be saved.
    pub fn freeze(&self) -> Arc<Checkpoint> {
        let state = &mut *lock(&self.state);
        let frozen = state.frozen.get_or_insert_with(|| {
            state.frozen_backlog = state.backlog;
            if state.usages.sweeps.is_empty() {
                state.usages.hidden_rows = 0;
            }
            Arc::new(Checkpoint {
                head: state.head,
                position: state.position,
                checksums: checksums::take_below(&mut state.checksums, state.head.next_page),
                layer: std::mem::take(&mut state.recent),
                receipts: std::mem::take(&mut state.receipts),
                vouchers: std::mem::take(&mut state.new_vouchers),
                files: state.usages.take_changes(),
                retiring: state.usages.sweeps.keys().cloned().collect(),
                cleared: std::mem::take(&mut state.usages.swept),
            })
        });
        frozen.clone()
    }

    /// One thread at a time may freeze and save.
    pub fn save(&self, checkpoint: &Checkpoint) -> io::Result<()> {
        let kinds = [COPY, RECEIPT, SHARED_RECEIPT, UNDECIDED];
        let ranges = |run| kinds.map(|kind| rows::run_range(kind, run));
        let mut cleared = Vec::from_iter(checkpoint.cleared.iter().flat_map(ranges));
        let first_page = lock(&self.state).first_unsaved_page;
        cleared.extend(checksums::outdated_by(first_page..checkpoint.head.next_page));
        self.table.clear_and_commit(&cleared, checkpoint.changes(&*self.table)?)?;
        let state = &mut *lock(&self.state);
        let Usages { sweeps, swept, .. } = &state.usages;
        state.outdated.retain(|run| sweeps.contains_key(run) || swept.contains(run));
        state.frozen = None;
        state.first_unsaved_page = checkpoint.head.next_page;
        state.backlog -= state.frozen_backlog;
        Ok(())
    }
}

/// Goes on while `visit` returns true.
fn scan_table(
    table: &dyn Table,
    range: &KeyRange,
    mut visit: impl FnMut(&[u8], &[u8]) -> io::Result<bool>,
) -> io::Result<()> {
    let mut more = Ok(true);
    table.scan_range(&range.start, Some(&range.end), &mut |key, value| {
        more = visit(key, value);
        if let Ok(true) = more { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    })?;
    more.map(drop)
}

/// The first key that sorts after `key`.
fn successor(mut key: Vec<u8>) -> Vec<u8> {
    key.push(0);
    key
}

fn is_undecided(slot: Option<Slot>) -> bool {
    slot.is_some_and(|slot| slot.noted.is_none_or(chunkcast_wire::Placement::is_provisional))
}

impl State {
    /// The newest first.
    fn layers(&self) -> impl Iterator<Item = &Layer> {
        std::iter::once(&self.recent).chain(self.frozen.as_ref().map(|frozen| &frozen.layer))
    }

    fn counts(&self, slot: &Slot) -> bool {
        self.usages.is_current(slot.extent.segment)
    }

    fn is_older_than_walk(&self, extent: Extent) -> bool {
        self.ends_at_walk.get(&extent.segment).is_some_and(|&end| extent.start < end)
    }

    fn update(&mut self, Update { entry, old }: Update) {
        self.backlog += 1;
        match entry {
            Entry::Copy(chunk, slot) => self.update_copy(&chunk, old, slot),
            Entry::Identity(identity) => self.head.identity = identity,
            Entry::Position(position) => self.position = Some(position),
            Entry::Receipt(chunk, receipt) => {
                self.receipts.add(rows::key(RECEIPT, &chunk), &receipt)
            }
            Entry::SharedReceipt(directory, number, shared) => {
                self.receipts.add(rows::shared_receipt_key(&directory, number), &shared);
            }
            Entry::Voucher(name, part) => {
                self.vouchers.insert(name, part.clone());
                self.new_vouchers.insert(name, part);
            }
            Entry::Retire(run) => self.usages.retire(run),
            Entry::Recycle(next) => self.usages.begin(next),
        }
    }

    fn update_copy(&mut self, chunk: &Chunk, old: Option<Slot>, slot: Option<Slot>) {
        let changed = Changed { slot, was_undecided: is_undecided(old) };
        self.recent.set(&rows::inline_key(COPY, chunk), changed);
        self.receipts.on_copy_changed(chunk, old, slot);

        let (old, new) = (old.map(|slot| slot.extent), slot.map(|slot| slot.extent));
        if old == new {
            return;
        }
        if let Some(extent) = old {
            self.usages.remove(extent);
        }
        if let Some(extent) = new {
            if old.is_some_and(|old| self.is_older_than_walk(old)) {
                let end = self.ends_at_walk.entry(extent.segment).or_default();
                *end = extent.end().max(*end);
            }
            self.usages.add(chunk, extent);
            self.head.unused_file = self.head.unused_file.max(extent.segment.file + 1);
        }
    }
}

impl Checkpoint {
    fn changes(&self, table: &dyn Table) -> io::Result<Changes> {
        let mut changes = vec![(vec![HEAD], Some(codec::encode(&self.head)))];
        changes.extend(self.position.map(|it| (vec![POSITION], Some(codec::encode(&it)))));
        if !self.checksums.is_empty() {
            let key = rows::checksums_key(self.head.next_page);
            changes.push((key, Some(codec::encode(&self.checksums))));
        }
        for (file, usage) in &self.files {
            changes.push((rows::file_key(*file), usage.as_ref().map(codec::encode)));
        }
        for run in &self.retiring {
            changes.push((rows::run_key(RETIRING, run), Some(Vec::new())));
        }
        for run in &self.cleared {
            changes.push((rows::run_key(RETIRING, run), None));
        }
        for (key, changed) in self.layer.unsorted().filter(|(key, _)| !self.clears(key)) {
            changes.push((key.clone(), changed.slot.as_ref().map(codec::encode)));
            let undecided = is_undecided(changed.slot);
            if undecided != changed.was_undecided {
                changes.push(([&[UNDECIDED], &key[1..]].concat(), undecided.then(Vec::new)));
            }
        }
        changes.extend(self.receipts.changes(table, |key| !self.clears(key))?);
        for (name, part) in &self.vouchers {
            changes.push((codec::encode(&(VOUCHER, name)), Some(part.to_vec())));
        }
        Ok(changes)
    }

    fn clears(&self, key: &[u8]) -> bool {
        let is_cleared = |id| ancestors(id).any(|directory| self.cleared.contains(directory));
        !self.cleared.is_empty() && rows::id_of(key).is_some_and(is_cleared)
    }
}
