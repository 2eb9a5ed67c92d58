//! Records in memory, which are put in order only when somebody asks for that.
//!
//! A tree of IDs spent a quarter of the voter's time on cache misses: in comparing them, and in
//! allocating among those that a checkpoint had freed. Here a new record is appended to two arrays, and
//! the sorting usually falls to the checkpoint's thread.

use std::ops::Range;
use std::sync::{Arc, Mutex, PoisonError};

use hashbrown::{HashTable, hash_table};

use crate::Entry;
use crate::fingerprint::fingerprint_of;

#[derive(Default)]
pub(crate) struct Memtable {
    rows: Rows,
    /// The rows' numbers, by the fingerprints of their IDs. Each has a part of its fingerprint, so that the
    /// search for a new ID never waits for a row to come from memory.
    index: HashTable<(u32, u32)>,
    /// The numbers of the first so many rows, in order of ID.
    order: Mutex<Arc<Vec<u32>>>,
}

/// In order of arrival.
#[derive(Default)]
struct Rows {
    ids: String,
    entries: Vec<(Range<u32>, Entry)>,
}

impl Rows {
    fn id(&self, number: u32) -> &str {
        let Range { start, end } = self.entries[number as usize].0;
        &self.ids[start as usize..end as usize]
    }

    fn push(&mut self, id: &str, entry: Entry) -> u32 {
        self.ids.push_str(id);
        let end =
            u32::try_from(self.ids.len()).expect("a checkpoint comes long before 4 GiB of IDs");
        self.entries.push((end - id.len() as u32..end, entry));
        self.entries.len() as u32 - 1
    }
}

fn part_of(print: u64) -> u32 {
    print as u32
}

/// The table takes the place from the low bits, and a tag from the high ones.
fn hash_of(part: u32) -> u64 {
    u64::from(part) << 32 | u64::from(part)
}

impl Memtable {
    /// An empty one with room for a little more.
    pub fn successor(&self) -> Memtable {
        let ids = String::with_capacity(self.rows.ids.len() * 9 / 8);
        let rows = Rows { ids, entries: Vec::with_capacity(self.len() * 9 / 8) };
        Memtable {
            rows,
            index: HashTable::with_capacity(self.len() * 9 / 8),
            order: Mutex::default(),
        }
    }

    pub fn len(&self) -> usize {
        self.rows.entries.len()
    }

    /// `print` is the ID's fingerprint.
    #[inline]
    pub fn get(&self, id: &str, print: u64) -> Option<Entry> {
        let is_it =
            |&(number, part): &(u32, u32)| part == part_of(print) && self.rows.id(number) == id;
        let &(number, _) = self.index.find(hash_of(part_of(print)), is_it)?;
        Some(self.rows.entries[number as usize].1)
    }

    pub fn put(&mut self, id: &str, entry: Entry) {
        let (rows, own) = (&mut self.rows, part_of(fingerprint_of(id.as_bytes())));
        let is_it = |&(number, part): &(u32, u32)| part == own && rows.id(number) == id;
        match self.index.entry(hash_of(own), is_it, |it| hash_of(it.1)) {
            hash_table::Entry::Occupied(old) => rows.entries[old.get().0 as usize].1 = entry,
            hash_table::Entry::Vacant(place) => _ = place.insert((rows.push(id, entry), own)),
        }
    }

    /// The records from `from` on that sort before `until`.
    pub fn range(
        &self,
        from: &str,
        until: Option<&[u8]>,
    ) -> impl DoubleEndedIterator<Item = (&str, &Entry)> {
        let order = self.sorted();
        let place = |key: &[u8]| order.partition_point(|&it| self.rows.id(it).as_bytes() < key);
        let places = place(from.as_bytes())..until.map_or(order.len(), place);
        places.map(move |place| {
            (self.rows.id(order[place]), &self.rows.entries[order[place] as usize].1)
        })
    }

    /// Sorts the rows that are new since the last call, and merges them in from the back.
    fn sorted(&self) -> Arc<Vec<u32>> {
        let mut shared = self.order.lock().unwrap_or_else(PoisonError::into_inner);
        let mut unmoved = shared.len();
        if unmoved < self.len() {
            let mut new = Vec::from_iter(
                (unmoved as u32..self.len() as u32).map(|it| (self.rows.id(it), it)),
            );
            new.sort_unstable();
            let order = Arc::make_mut(&mut shared);
            order.resize(self.len(), 0);
            for (lower, (id, number)) in new.into_iter().enumerate().rev() {
                let place = order[..unmoved].partition_point(|&it| self.rows.id(it) < id);
                order.copy_within(place..unmoved, place + lower + 1);
                (order[place + lower], unmoved) = (number, place);
            }
        }
        shared.clone()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use chunkcast_wire::{Digest, Holder, Placement, ServerId};
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn it_answers_as_an_ordered_map_does() {
        let (mut table, mut model) = (Memtable::default(), BTreeMap::new());
        let (mut rng, holders) =
            (SmallRng::seed_from_u64(1), [Holder { server: ServerId(1), incarnation: 1 }; 3]);
        for generation in 0..5000 {
            let [id, from, until] = [(); 3].map(|()| format!("é{}", rng.random_range(0..3000)));
            assert_eq!(table.get(&id, fingerprint_of(id.as_bytes())), model.get(&id).copied());
            let entry = Entry::new(Digest([0; 32]), 1, Placement { generation, holders });
            table.put(&id, entry);
            model.insert(id, entry);
            if rng.random_ratio(1, 20) {
                let expected = model.iter().filter(|(id, _)| (&from..&until).contains(id));
                let expected = expected.map(|(id, entry)| (id.as_str(), entry));
                assert!(table.range(&from, Some(until.as_bytes())).eq(expected));
            }
        }
    }
}
