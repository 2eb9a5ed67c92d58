//! The copies that have changed between two checkpoints.

use std::collections::BTreeMap;
use std::sync::Mutex;

use ahash::RandomState;
use chunkcast_disk::KeyRange;
use hashbrown::{HashTable, hash_table};

use super::Slot;
use crate::lock;

#[derive(Clone, Copy)]
pub(super) struct Changed {
    pub slot: Option<Slot>,
    /// Whether the layers below have an `UNDECIDED` row. Most chunks are noted between two
    /// checkpoints, and never cost the table that row or its tombstone.
    pub was_undecided: bool,
}

/// Rows by `COPY` key. A write looks its key up five times, and needs no order. So keys are hashed,
/// and sorted only once a range is read.
#[derive(Default)]
pub(super) struct Layer {
    /// In the order of their first changes. The other two have places in this.
    rows: Vec<(Vec<u8>, Changed)>,
    by_hash: HashTable<(u64, usize)>,
    /// Of the first so many rows.
    in_order: Mutex<BTreeMap<Vec<u8>, usize>>,
    hasher: RandomState,
}

impl Layer {
    pub fn get(&self, key: &[u8]) -> Option<Changed> {
        let found = self.by_hash.find(self.hasher.hash_one(key), |it| self.rows[it.1].0 == key)?;
        Some(self.rows[found.1].1)
    }

    /// Of a row that is there already, only the slot changes.
    pub fn set(&mut self, key: &[u8], changed: Changed) {
        let hash = self.hasher.hash_one(key);
        match self.by_hash.entry(hash, |it| self.rows[it.1].0 == key, |it| it.0) {
            hash_table::Entry::Occupied(found) => self.rows[found.get().1].1.slot = changed.slot,
            hash_table::Entry::Vacant(vacant) => {
                vacant.insert((hash, self.rows.len()));
                self.rows.push((key.into(), changed));
            }
        }
    }

    pub fn unsorted(&self) -> impl Iterator<Item = &(Vec<u8>, Changed)> {
        self.rows.iter()
    }

    pub fn first_in(&self, range: &KeyRange, count: usize) -> Vec<&(Vec<u8>, Changed)> {
        let mut in_order = lock(&self.in_order);
        let unsorted = in_order.len()..self.rows.len();
        in_order.extend(unsorted.map(|place| (self.rows[place].0.clone(), place)));
        in_order.range(range.clone()).take(count).map(|(_, &place)| &self.rows[place]).collect()
    }
}
