//! The writes that are not open.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeFrom;

use chunkcast_wire::Backlog;

/// It holds their numbers and sizes. It is bounded by the caller, who holds these chunks' bytes too.
#[derive(Default)]
pub struct Queue {
    sizes: BTreeMap<u64, usize>,
    by_size: BTreeSet<(usize, u64)>,
    pub backlog: Backlog,
}

impl Queue {
    pub fn insert(&mut self, number: u64, bytes: usize) {
        self.remove(number);
        self.sizes.insert(number, bytes);
        self.by_size.insert((bytes, number));
        self.backlog.add(bytes);
    }

    pub fn remove(&mut self, number: u64) {
        if let Some(bytes) = self.sizes.remove(&number) {
            self.by_size.remove(&(bytes, number));
            self.backlog.remove(bytes);
        }
    }

    pub fn contains(&self, number: u64) -> bool {
        self.sizes.contains_key(&number)
    }

    pub fn len(&self) -> usize {
        self.sizes.len()
    }

    pub fn is_empty(&self) -> bool {
        self.sizes.is_empty()
    }

    /// In order.
    pub fn numbers(&self, from: RangeFrom<u64>) -> impl DoubleEndedIterator<Item = u64> {
        self.sizes.range(from).map(|(&number, _)| number)
    }

    pub fn no_larger_than(&self, bytes: usize) -> impl Iterator<Item = u64> {
        self.by_size.range(..=(bytes, u64::MAX)).map(|&(_, number)| number)
    }

    pub fn first(&self) -> Option<u64> {
        self.numbers(0..).next()
    }

    pub fn last(&self) -> Option<u64> {
        self.numbers(0..).next_back()
    }
}
