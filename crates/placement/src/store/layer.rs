//! What changed between two checkpoints.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::{Bound, Range};
use std::sync::Arc;

use ahash::{HashMap, HashSet};
use chunkcast_disk::{View, prefix_range};
use chunkcast_wire::{ChunkId, Retirable};

use super::{TableEdit, record_row};
use crate::Entry;
use crate::feed::{self, Unsaved};
use crate::fingerprint::fingerprint;
use crate::retirements;
use crate::totals::{self, Totals};

#[derive(Default)]
pub(super) struct Layer {
    pub records: BTreeMap<ChunkId, Entry>,
    /// Of the IDs in `records`, so that a new ID is not looked for there.
    fingerprints: HashSet<u64>,
    /// The new totals of the runs that changed, by prefix.
    pub totals: HashMap<Box<str>, Totals>,
    /// The [names](Retirable::name) of what was removed. That hides records in this layer too, so
    /// removing a run does not touch them.
    pub removed: Arc<BTreeSet<String>>,
    pub feed: Unsaved,
}

impl Layer {
    pub fn get(&self, id: &ChunkId, print: u64) -> Option<Entry> {
        self.fingerprints.contains(&print).then(|| self.records.get(id).copied()).flatten()
    }

    pub fn put(&mut self, id: ChunkId, entry: Entry) {
        self.fingerprints.insert(fingerprint(&id));
        self.records.insert(id, entry);
    }

    /// The records from `from` on that sort before `until`.
    pub fn range(
        &self,
        from: &str,
        until: Option<&[u8]>,
    ) -> impl Iterator<Item = (&ChunkId, &Entry)> {
        let later = self.records.range::<str, _>((Bound::Included(from), Bound::Unbounded));
        later.take_while(move |(id, _)| until.is_none_or(|until| id.as_str().as_bytes() < until))
    }

    /// The rows that a checkpoint will write, which bounds the layer's memory too.
    pub fn len(&self) -> usize {
        self.records.len() + self.totals.len() + self.removed.len()
    }

    /// The ranges of IDs that were removed.
    pub fn removed_ranges(&self) -> impl Iterator<Item = Range<String>> {
        self.removed.iter().map(|name| match run_name(name) {
            // The digit 0 is the character after the slash.
            Some(run) => name.clone()..format!("{run}0"),
            None => name.clone()..format!("{name}\0"),
        })
    }

    /// What takes `table` from the last checkpoint to the end of this layer.
    pub fn edit(&self, table: &dyn View) -> io::Result<TableEdit> {
        let mut edit = TableEdit::default();
        for name in &*self.removed {
            if run_name(name).is_some() {
                let starts = [name.as_bytes(), &totals::key(name), &feed::keys(name)];
                edit.cleared.extend(starts.map(prefix_range));
            } else {
                edit.changes.push((name.clone().into_bytes(), None));
            }
        }
        let is_kept = |id: &str| {
            self.removed.is_empty()
                || !Retirable::names_covering(id).any(|name| self.removed.contains(name))
        };
        let retired = |run: &str| {
            Ok(self.removed.contains(run) || retirements::saved_signature(table, run)?.is_some())
        };
        edit.changes.extend(self.feed.joined().changes(table, retired)?);
        // Sorted, so that the same log always gives the same snapshot pages.
        let runs = BTreeMap::from_iter(self.totals.iter().filter(|(run, _)| is_kept(run)));
        edit.changes.extend(runs.into_iter().map(|(run, totals)| totals::row(run, *totals)));
        let records = self.records.iter().filter(|(id, _)| is_kept(id.as_str()));
        edit.changes.extend(records.map(|(id, entry)| record_row(id, entry)));
        Ok(edit)
    }
}

/// The name without its closing slash, if it is a run's.
fn run_name(name: &str) -> Option<&str> {
    name.strip_suffix('/').filter(|run| !run.is_empty())
}
