//! Rows of the table in memory, which other threads read in.

use std::borrow::Borrow;
use std::hash::Hash;

use ahash::HashMap;

/// A value is what the table had when the last checkpoint ended, or has since.
pub(super) struct RowCache<K, V> {
    known: HashMap<K, V>,
    /// Rows that are being read. If a checkpoint changes one meanwhile, its value is noted here, and
    /// overrules what the read has found.
    awaited: HashMap<K, Option<V>>,
}

impl<K, V> Default for RowCache<K, V> {
    fn default() -> Self {
        RowCache { known: HashMap::default(), awaited: HashMap::default() }
    }
}

impl<K: Eq + Hash, V: Copy> RowCache<K, V> {
    pub fn len(&self) -> usize {
        self.known.len() + self.awaited.len()
    }

    pub fn known(&self) -> usize {
        self.known.len()
    }

    pub fn get<Q: Eq + Hash + ?Sized>(&self, key: &Q) -> Option<V>
    where
        K: Borrow<Q>,
    {
        self.known.get(key).copied()
    }

    /// For a row that is not known. Returns whether the caller is to have it read.
    pub fn begin_read(&mut self, key: K) -> bool {
        let count = self.awaited.len();
        self.awaited.entry(key).or_default();
        self.awaited.len() > count
    }

    pub fn end_read(&mut self, key: K, found: V) {
        let newer = self.awaited.remove(&key).expect("each row is read once at a time");
        self.known.insert(key, newer.unwrap_or(found));
    }

    /// A checkpoint has ended, and `changed` has the rows that it wrote.
    pub fn on_saved(&mut self, changed: impl Fn(&K) -> Option<V>) {
        for (key, value) in &mut self.known {
            *value = changed(key).unwrap_or(*value);
        }
        for (key, newer) in &mut self.awaited {
            *newer = changed(key).or(*newer);
        }
    }

    pub fn remove(&mut self, key: &K) {
        if !self.known.is_empty() {
            self.known.remove(key);
        }
    }

    pub fn forget_all(&mut self) {
        self.known = HashMap::default();
    }
}
