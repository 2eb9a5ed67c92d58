//! Sharing a node between clients, so that none can take all of it.
//!
//! A client is a key. It may open many streams, and a site may give one key to many programs, so
//! everything here shares first between keys and then between the streams of one key.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};

use crate::{KeyFingerprint, StreamId};

/// Where a request came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Requester {
    pub key: KeyFingerprint,
    pub stream: StreamId,
}

/// Counts who holds how much of a bounded resource.
///
/// The limits are the dynamic thresholds of a switch's shared buffer (Choudhury and Hahne, 1998): a
/// key may hold no more than is still free. A lone key thus gets half, and a newcomer finds room.
#[derive(Debug)]
pub struct Shares {
    capacity: usize,
    total: usize,
    by_key: BTreeMap<KeyFingerprint, usize>,
    by_stream: BTreeMap<StreamId, usize>,
}

impl Shares {
    pub fn new(capacity: usize) -> Shares {
        Shares { capacity, total: 0, by_key: BTreeMap::new(), by_stream: BTreeMap::new() }
    }

    pub fn total(&self) -> usize {
        self.total
    }

    pub fn of_key(&self, key: KeyFingerprint) -> usize {
        self.by_key.get(&key).copied().unwrap_or(0)
    }

    pub fn of_stream(&self, stream: StreamId) -> usize {
        self.by_stream.get(&stream).copied().unwrap_or(0)
    }

    /// Whether the requester may take more. One stream gets no more than its key may still take.
    pub fn has_room(&self, from: Requester) -> bool {
        let free = self.capacity.saturating_sub(self.total);
        self.of_key(from.key) + self.of_stream(from.stream) < free
    }

    pub fn add(&mut self, from: Requester, amount: usize) {
        assert!(amount > 0, "an empty share would never be removed");
        self.total += amount;
        *self.by_key.entry(from.key).or_default() += amount;
        *self.by_stream.entry(from.stream).or_default() += amount;
    }

    pub fn remove(&mut self, from: Requester, amount: usize) {
        self.total -= amount;
        subtract(&mut self.by_key, from.key, amount);
        subtract(&mut self.by_stream, from.stream, amount);
    }
}

fn subtract<K: Ord>(amounts: &mut BTreeMap<K, usize>, holder: K, amount: usize) {
    let Entry::Occupied(mut held) = amounts.entry(holder) else { panic!("nothing was added") };
    *held.get_mut() -= amount;
    if *held.get() == 0 {
        held.remove();
    }
}

/// A queue that serves keys in turn, and within a key its streams in turn. The items of one stream
/// stay in order. The owner bounds it, usually with [`Shares`].
#[derive(Debug)]
pub struct FairQueue<T> {
    /// The keys that have items, the next to be served first, each with its streams likewise.
    turns: VecDeque<(KeyFingerprint, VecDeque<StreamId>)>,
    items: BTreeMap<StreamId, VecDeque<T>>,
}

impl<T> Default for FairQueue<T> {
    fn default() -> FairQueue<T> {
        FairQueue { turns: VecDeque::new(), items: BTreeMap::new() }
    }
}

impl<T> FairQueue<T> {
    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    pub fn push(&mut self, from: Requester, item: T) {
        let items = self.items.entry(from.stream).or_default();
        if items.is_empty() {
            match self.turns.iter_mut().find(|(key, _)| *key == from.key) {
                Some((_, streams)) => streams.push_back(from.stream),
                None => self.turns.push_back((from.key, [from.stream].into())),
            }
        }
        items.push_back(item);
    }

    pub fn pop(&mut self) -> Option<T> {
        self.pop_if(|_| true)
    }

    /// The next item in turn, skipping the streams whose first item is not `ready`.
    pub fn pop_if(&mut self, ready: impl Fn(&T) -> bool) -> Option<T> {
        let (key_place, stream_place) =
            self.turns.iter().enumerate().find_map(|(key_place, (_, streams))| {
                let place = streams.iter().position(|stream| ready(&self.items[stream][0]))?;
                Some((key_place, place))
            })?;
        let (key, mut streams) = self.turns.remove(key_place)?;
        let stream = streams.remove(stream_place)?;
        let items = self.items.get_mut(&stream)?;
        let item = items.pop_front();
        if items.is_empty() {
            self.items.remove(&stream);
        } else {
            streams.push_back(stream);
        }
        if !streams.is_empty() {
            self.turns.push_back((key, streams));
        }
        item
    }

    /// The newest item of the longest stream of the key that has the most.
    pub fn pop_greediest(&mut self) -> Option<T> {
        let length = |stream: &StreamId| self.items[stream].len();
        let keys = self.turns.iter().map(|(_, streams)| streams);
        let streams = keys.max_by_key(|streams| streams.iter().map(length).sum::<usize>())?;
        let stream = streams.iter().copied().max_by_key(length)?;
        match length(&stream) {
            1 => self.remove_stream(stream).pop_back(),
            _ => self.items.get_mut(&stream)?.pop_back(),
        }
    }

    /// The first item of each stream.
    pub fn heads(&self) -> impl Iterator<Item = &T> {
        self.items.values().map(|items| &items[0])
    }

    pub fn remove_stream(&mut self, stream: StreamId) -> VecDeque<T> {
        let Some(items) = self.items.remove(&stream) else { return VecDeque::new() };
        self.turns.retain_mut(|(_, streams)| {
            streams.retain(|&other| other != stream);
            !streams.is_empty()
        });
        items
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn from(key: u64, stream: u64) -> Requester {
        Requester { key: KeyFingerprint(key), stream: StreamId::Accepted(stream) }
    }

    #[test]
    fn a_key_with_many_streams_leaves_half_to_others_and_one_stream_leaves_room_in_its_key() {
        let mut shares = Shares::new(900);
        let mut fill = |from| {
            let taken =
                (0..).take_while(|_| shares.has_room(from).then(|| shares.add(from, 1)).is_some());
            taken.count()
        };
        assert_eq!([fill(from(1, 0)), fill(from(1, 1))], [300, 100]);
        assert_eq!((2..1000).map(|stream| fill(from(1, stream))).sum::<usize>(), 50);
        assert_eq!(fill(from(2, 1000)), 150);
    }

    #[test]
    fn keys_take_turns_however_many_streams_each_has() {
        let mut queue = FairQueue::default();
        for (key, stream) in [(1, 1), (1, 1), (1, 2), (1, 3), (1, 4), (2, 5), (2, 5)] {
            queue.push(from(key, stream), stream);
        }
        assert_eq!(queue.remove_stream(StreamId::Accepted(4)), [4]);
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| queue.pop())), [1, 5, 2, 5, 3, 1]);
        assert!(queue.is_empty());
    }
}
