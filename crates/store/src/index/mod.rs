//! Which copies there are and where: recent changes in memory, over a checkpoint in a table.
//!
//! Changes are applied only once the journal has them, so whatever a reader sees is durable.

mod rows;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::{Bound, ControlFlow};
use std::sync::{Arc, Mutex};

use chunkcast_disk::{Changes, Table};
use chunkcast_wire::{Chunk, ChunkId, codec};

use self::rows::{COPY, HEAD, SEGMENT, UNDECIDED};
pub(crate) use self::rows::{Head, Slot, Usage};
use crate::journal::{Entry, Tail};
use crate::lock;
use crate::record::Extent;

pub(crate) const TABLE: &str = "index";

/// A page takes about as long to replay as this many entries.
const CHANGES_PER_PAGE: usize = 4;

/// An entry, and the slot that it replaces.
pub(crate) struct Update {
    pub entry: Entry,
    pub old: Option<Slot>,
}

#[derive(Clone, Copy)]
struct Changed {
    slot: Option<Slot>,
    /// Whether the layers below have an `UNDECIDED` row. Most chunks are noted between two
    /// checkpoints, and never cost the table that row or its tombstone.
    was_undecided: bool,
}

/// By `COPY` key.
type Layer = BTreeMap<Vec<u8>, Changed>;

/// The index at one page of the journal, less what the table has.
#[derive(Default)]
pub(crate) struct Checkpoint {
    pub head: Head,
    layer: Layer,
    segments: Vec<(u32, Option<Usage>)>,
}

#[derive(Default)]
struct State {
    head: Head,
    recent: Layer,
    /// On its way to the table.
    frozen: Option<Arc<Checkpoint>>,
    /// Segments that have copies.
    usage: BTreeMap<u32, Usage>,
    changed_segments: BTreeSet<u32>,
    /// Dead records whose space has not been given back.
    released: Vec<Extent>,
    /// Changes since the table's checkpoint, and how many of them are frozen.
    backlog: usize,
    frozen_backlog: usize,
}

pub(crate) struct Index {
    table: Arc<dyn Table>,
    state: Mutex<State>,
}

impl Index {
    /// The index as of its last checkpoint.
    pub fn open(table: Arc<dyn Table>) -> io::Result<Index> {
        let index = Index { table, state: Mutex::default() };
        let mut state = lock(&index.state);
        if let Some(head) = index.table.get(&[HEAD])? {
            state.head = rows::value(&head)?;
        }
        index.scan_table(&[SEGMENT], &[SEGMENT], |key, value| {
            state.usage.insert(rows::segment_of(key)?, rows::value(value)?);
            Ok(true)
        })?;
        drop(state);
        Ok(index)
    }

    pub fn replay(&self, tail: &Tail) -> io::Result<()> {
        for entry in tail.pages.iter().flat_map(|page| &page.entries) {
            let old = match entry {
                Entry::Copy(chunk, _) => self.get(chunk)?,
                Entry::Identity(_) => None,
            };
            lock(&self.state).update(Update { entry: entry.clone(), old });
        }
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

    /// How much a restart would replay.
    pub fn backlog(&self) -> usize {
        lock(&self.state).backlog
    }

    pub fn usage(&self, segment: u32) -> Option<Usage> {
        lock(&self.state).usage.get(&segment).copied()
    }

    /// Takes a record that the journal will never name.
    pub fn release(&self, extent: Extent) {
        lock(&self.state).released.push(extent);
    }

    pub fn has_released(&self) -> bool {
        !lock(&self.state).released.is_empty()
    }

    pub fn take_released(&self) -> Vec<Extent> {
        std::mem::take(&mut lock(&self.state).released)
    }

    pub fn get(&self, chunk: &Chunk) -> io::Result<Option<Slot>> {
        let key = rows::key(COPY, chunk);
        if let Some(changed) = lock(&self.state).layers().find_map(|layer| layer.get(&key)) {
            return Ok(changed.slot);
        }
        self.table.get(&key)?.map(|value| rows::slot(&value)).transpose()
    }

    /// Every content that is held under `id`.
    pub fn rivals(&self, id: &ChunkId) -> io::Result<Vec<(Chunk, Slot)>> {
        let prefix = rows::id_prefix(COPY, id);
        self.scan(&prefix, &prefix, usize::MAX)
    }

    pub fn list(&self, after: Option<&Chunk>, limit: usize) -> io::Result<Vec<(Chunk, Slot)>> {
        let from = after.map_or(vec![COPY], |after| [rows::key(COPY, after), vec![0]].concat());
        self.scan(&[COPY], &from, limit)
    }

    /// Each layer gives its first `limit` copies that no higher one hides. The first `limit` of
    /// the whole are among those.
    fn scan(&self, prefix: &[u8], from: &[u8], limit: usize) -> io::Result<Vec<(Chunk, Slot)>> {
        let mut seen: BTreeMap<Vec<u8>, Option<Slot>> = BTreeMap::new();
        for layer in lock(&self.state).layers() {
            let mut found = 0;
            for (key, changed) in layer.range::<[u8], _>((Bound::Included(from), Bound::Unbounded))
            {
                if found == limit || !key.starts_with(prefix) {
                    break;
                }
                found += usize::from(seen.entry(key.clone()).or_insert(changed.slot).is_some());
            }
        }
        let mut found = 0;
        self.scan_table(prefix, from, |key, value| {
            found +=
                usize::from(seen.entry(key.into()).or_insert(Some(rows::slot(value)?)).is_some());
            Ok(found < limit)
        })?;
        let copies = seen.into_iter().filter_map(|(key, slot)| Some((key, slot?)));
        copies.take(limit).map(|(key, slot)| Ok((rows::chunk_of(&key)?, slot))).collect()
    }

    /// Goes on while keys have the prefix and `visit` returns true.
    fn scan_table(
        &self,
        prefix: &[u8],
        from: &[u8],
        mut visit: impl FnMut(&[u8], &[u8]) -> io::Result<bool>,
    ) -> io::Result<()> {
        let mut more = Ok(true);
        self.table.scan(from, &mut |key, value| {
            more = if key.starts_with(prefix) { visit(key, value) } else { Ok(false) };
            if let Ok(true) = more { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        more.map(drop)
    }

    /// Copies with no note. Only for a restart, when nothing is frozen.
    pub fn undecided(&self) -> io::Result<Vec<Chunk>> {
        let mut chunks = BTreeSet::new();
        self.scan_table(&[UNDECIDED], &[UNDECIDED], |key, _| {
            chunks.insert(rows::chunk_of(key)?);
            Ok(true)
        })?;
        for (key, changed) in &lock(&self.state).recent {
            match is_undecided(changed.slot) {
                true => chunks.insert(rows::chunk_of(key)?),
                false => chunks.remove(&rows::chunk_of(key)?),
            };
        }
        Ok(chunks.into_iter().collect())
    }

    /// The next checkpoint, which is the last one again if that could not be saved.
    pub fn freeze(&self) -> Arc<Checkpoint> {
        let state = &mut *lock(&self.state);
        let frozen = state.frozen.get_or_insert_with(|| {
            let changed = std::mem::take(&mut state.changed_segments).into_iter();
            let segments = changed.map(|n| (n, state.usage.get(&n).copied())).collect();
            state.frozen_backlog = state.backlog;
            Arc::new(Checkpoint {
                head: state.head,
                layer: std::mem::take(&mut state.recent),
                segments,
            })
        });
        frozen.clone()
    }

    /// One thread at a time may freeze and save.
    pub fn save(&self, checkpoint: &Checkpoint) -> io::Result<()> {
        self.table.commit(checkpoint.changes())?;
        let mut state = lock(&self.state);
        state.frozen = None;
        state.backlog -= state.frozen_backlog;
        Ok(())
    }
}

fn is_undecided(slot: Option<Slot>) -> bool {
    slot.is_some_and(|slot| slot.noted.is_none())
}

impl State {
    /// The newest first.
    fn layers(&self) -> impl Iterator<Item = &Layer> {
        std::iter::once(&self.recent).chain(self.frozen.as_ref().map(|frozen| &frozen.layer))
    }

    fn update(&mut self, Update { entry, old }: Update) {
        self.backlog += 1;
        let (chunk, slot) = match entry {
            Entry::Copy(chunk, slot) => (chunk, slot),
            Entry::Identity(identity) => return self.head.identity = identity,
        };
        let first = Changed { slot, was_undecided: is_undecided(old) };
        self.recent.entry(rows::key(COPY, &chunk)).or_insert(first).slot = slot;

        let (old, new) = (old.map(|slot| slot.extent), slot.map(|slot| slot.extent));
        if old == new {
            return;
        }
        if let Some(extent) = new {
            let usage = self.usage.entry(extent.segment).or_default();
            *usage = Usage { copies: usage.copies + 1, end: usage.end.max(extent.end()) };
            self.head.unused_segment = self.head.unused_segment.max(extent.segment + 1);
        }
        if let Some(extent) = old {
            match self.usage.get_mut(&extent.segment) {
                Some(usage) if usage.copies > 1 => usage.copies -= 1,
                _ => drop(self.usage.remove(&extent.segment)),
            }
            self.released.push(extent);
        }
        self.changed_segments.extend(old.iter().chain(&new).map(|extent| extent.segment));
    }
}

impl Checkpoint {
    fn changes(&self) -> Changes {
        let mut changes = vec![(vec![HEAD], Some(codec::encode(&self.head)))];
        for (segment, usage) in &self.segments {
            changes.push((rows::segment_key(*segment), usage.as_ref().map(codec::encode)));
        }
        for (key, changed) in &self.layer {
            changes.push((key.clone(), changed.slot.as_ref().map(codec::encode)));
            let undecided = is_undecided(changed.slot);
            if undecided != changed.was_undecided {
                changes.push(([&[UNDECIDED], &key[1..]].concat(), undecided.then(Vec::new)));
            }
        }
        changes
    }
}
