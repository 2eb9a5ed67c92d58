//! What changed between two checkpoints.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use ahash::HashMap;
use chunkcast_disk::{View, prefix_range};
use chunkcast_wire::{ChunkId, Retirable, RunStage};

use super::{TableEdit, record_row};
use crate::Entry;
use crate::feed::{self, Unsaved};
use crate::memtable::Memtable;
use crate::retirements;
use crate::totals::{self, Totals};

#[derive(Default)]
pub(super) struct Layer {
    pub records: Memtable,
    /// The new totals of the runs that changed, by prefix.
    pub totals: HashMap<Box<str>, Totals>,
    /// The [names](Retirable::name) of what was removed. That hides records in this layer too, so
    /// removing a run does not touch them. An evicted run keeps its feed, its own totals, and those
    /// of the runs within it as they were.
    pub removed: Arc<BTreeMap<String, RunStage>>,
    pub feed: Unsaved,
}

impl Layer {
    pub fn get(&self, id: &ChunkId, print: u64) -> Option<Entry> {
        self.records.get(id.as_str(), print)
    }

    /// The rows that a checkpoint will write, which bounds the layer's memory too.
    pub fn len(&self) -> usize {
        self.records.len() + self.totals.len() + self.removed.len()
    }

    /// The ranges of IDs that were removed.
    pub fn removed_ranges(&self) -> impl Iterator<Item = Range<String>> {
        self.removed.keys().map(|name| match run_name(name) {
            // The digit 0 is the character after the slash.
            Some(run) => name.clone()..format!("{run}0"),
            None => name.clone()..format!("{name}\0"),
        })
    }

    /// What takes `table` from the last checkpoint to the end of this layer.
    pub fn edit(&self, table: &dyn View) -> io::Result<TableEdit> {
        let mut edit = TableEdit::default();
        for (name, stage) in &*self.removed {
            if run_name(name).is_some() {
                edit.cleared.push(prefix_range(name.as_bytes()));
                if *stage == RunStage::Retired {
                    edit.cleared.push(prefix_range(&totals::key(name)));
                    edit.cleared.push(prefix_range(&feed::keys(name)));
                }
            } else {
                edit.changes.push((name.clone().into_bytes(), None));
            }
        }
        let is_kept = |id: &str| {
            self.removed.is_empty()
                || !Retirable::names_covering(id).any(|name| self.removed.contains_key(name))
        };
        let retired = |run: &str| {
            Ok(self.removed.get(run) == Some(&RunStage::Retired)
                || retirements::saved_milestone(table, run)?
                    .is_some_and(retirements::is_retirement))
        };
        let keeps_totals = |run: &str| {
            Retirable::names_covering(run)
                .all(|name| self.removed.get(name) != Some(&RunStage::Retired))
        };
        edit.changes.extend(self.feed.changes(table, retired)?);
        // Sorted, so that the same log always gives the same snapshot pages.
        let runs = BTreeMap::from_iter(self.totals.iter().filter(|(run, _)| keeps_totals(run)));
        edit.changes.extend(runs.into_iter().map(|(run, totals)| totals::row(run, *totals)));
        let records = self.records.range("", None).filter(|(id, _)| is_kept(id));
        edit.changes.extend(records.map(|(id, entry)| record_row(id, entry)));
        Ok(edit)
    }
}

/// The name without its closing slash, if it is a run's.
fn run_name(name: &str) -> Option<&str> {
    name.strip_suffix('/').filter(|run| !run.is_empty())
}
