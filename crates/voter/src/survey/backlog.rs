//! The chunks that need work, the most urgent first.

use std::collections::btree_map::{BTreeMap, Entry};
use std::time::Duration;

use chunkcast_placement::Condition;
use chunkcast_wire::{ChunkId, Retirable, ServerId, Time};

/// For each condition. More are only counted, and found again by a later table scan.
const MAX_TRACKED: u64 = if cfg!(test) { 64 } else { 1 << 18 };
/// For each condition. So many take the voter's thread a few milliseconds.
pub(super) const MAX_ADDED_AT_ONCE: usize = if cfg!(test) { 4 } else { 4096 };
/// After this many failures a chunk goes behind all others, so that it cannot starve them.
const MAX_PROMPT_TRIES: u8 = 3;
const STUBBORN_REST: Duration = Duration::from_secs(1);

/// Indexes for no, one and two sound copies, and for whole but to be moved.
pub(super) const CLASSES: usize = 4;
/// One copy left comes first. A chunk with none can only wait for a holder to return.
const RANK_OF_CLASS: [u8; CLASSES] = [LAST_RANK, 0, 1, 2];
const LAST_RANK: u8 = 3;

pub(super) fn class_of(condition: Condition) -> Option<usize> {
    match condition {
        Condition::Short(sound) => Some(usize::from(sound)),
        Condition::ToMove => Some(CLASSES - 1),
        Condition::Settled => None,
    }
}

/// Rank, when it is due, and order of arrival.
type Turn = (u8, Time, u64);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct History {
    pub failures: u8,
    pub last_tried: Option<ServerId>,
}

impl History {
    /// Whether the chunk is tried only when nothing else is left to do.
    pub fn is_stubborn(&self) -> bool {
        self.failures >= MAX_PROMPT_TRIES
    }
}

struct Item {
    class: usize,
    history: History,
    /// Its place in the queue, unless it has been taken from there.
    turn: Turn,
}

#[derive(Default)]
pub(crate) struct Backlog {
    items: BTreeMap<ChunkId, Item>,
    queue: BTreeMap<Turn, (ChunkId, History)>,
    tracked: [u64; CLASSES],
    /// How many did not fit.
    overflow: [u64; CLASSES],
    arrivals: u64,
}

impl Backlog {
    pub fn counts(&self) -> [u64; CLASSES] {
        std::array::from_fn(|class| self.tracked[class] + self.overflow[class])
    }

    /// For a table scan's findings. Half is kept for those on their way, and for what the log reports.
    pub(super) fn has_room(&self, class: usize) -> bool {
        self.tracked[class] < MAX_TRACKED / 2
    }

    pub fn set(&mut self, id: ChunkId, condition: Condition) {
        if let Some(old) = self.items.remove(&id) {
            self.tracked[old.class] -= 1;
            self.queue.remove(&old.turn);
        }
        self.add_if_new(id, condition);
    }

    pub fn add_if_new(&mut self, id: ChunkId, condition: Condition) {
        let Some(class) = class_of(condition) else { return };
        let Entry::Vacant(place) = self.items.entry(id) else { return };
        if self.tracked[class] >= MAX_TRACKED {
            self.overflow[class] += 1;
            return;
        }
        self.tracked[class] += 1;
        self.arrivals += 1;
        let (turn, history) =
            ((RANK_OF_CLASS[class], Time::ZERO, self.arrivals), History::default());
        self.queue.insert(turn, (place.key().clone(), history));
        place.insert(Item { class, history, turn });
    }

    /// Drops the chunks that are retired. Those that were only counted go when they are looked for.
    pub fn forget(&mut self, target: &Retirable) {
        let ids = self.items.range(target.first_id()..).map(|(id, _)| id);
        let retired: Vec<_> = ids.take_while(|id| target.covers(id.as_str())).cloned().collect();
        retired.into_iter().for_each(|id| self.set(id, Condition::Settled));
    }

    pub fn next_due(&self) -> Option<Time> {
        self.queue.keys().next().map(|(_, due, _)| *due)
    }

    /// The queue, in order.
    pub fn upcoming(&self) -> impl Iterator<Item = &ChunkId> {
        self.queue.values().map(|(id, _)| id)
    }

    /// Takes a chunk from the queue. It stays counted until it is settled.
    pub fn pop(&mut self, now: Time) -> Option<(ChunkId, History)> {
        Some(self.queue.first_entry().filter(|first| first.key().1 <= now)?.remove())
    }

    /// Puts a chunk behind its equals.
    pub fn requeue(&mut self, now: Time, id: &ChunkId) {
        let Some(item) = self.items.get_mut(id) else { return };
        self.arrivals += 1;
        let turn = if !item.history.is_stubborn() {
            (RANK_OF_CLASS[item.class], Time::ZERO, self.arrivals)
        } else {
            (LAST_RANK, now + STUBBORN_REST, self.arrivals)
        };
        self.queue.remove(&std::mem::replace(&mut item.turn, turn));
        self.queue.insert(turn, (id.clone(), item.history));
    }

    pub fn retry(&mut self, now: Time, id: &ChunkId, last_tried: Option<ServerId>) {
        if let Some(item) = self.items.get_mut(id) {
            item.history =
                History { failures: item.history.failures.saturating_add(1), last_tried };
            self.requeue(now, id);
        }
    }

    /// Gives some of the chunks that were put last before `since` one more try in their own rank, those
    /// that have waited longest first. Returns them.
    pub fn revive(&mut self, now: Time, since: Time, most: usize) -> Vec<ChunkId> {
        let resting = (LAST_RANK, Time(1), 0)..(LAST_RANK, since + STUBBORN_REST, 0);
        let ids = self.queue.range(resting).map(|(_, (id, _))| id.clone());
        let ids = Vec::from_iter(ids.take(most.min(MAX_ADDED_AT_ONCE)));
        for id in &ids {
            if let Some(item) =
                self.items.get_mut(id).filter(|it| RANK_OF_CLASS[it.class] < LAST_RANK)
            {
                item.history.failures = MAX_PROMPT_TRIES - 1;
            }
            self.requeue(now, id);
        }
        ids
    }

    /// Puts a chunk behind all others, until the log changes its record or it is revived.
    pub fn postpone(&mut self, now: Time, id: &ChunkId) {
        if let Some(item) = self.items.get_mut(id) {
            item.history.failures = MAX_PROMPT_TRIES;
            self.requeue(now, id);
        }
    }

    /// Drops some chunks that keep failing, until the next pass.
    pub(super) fn set_aside_stubborn(&mut self, class: usize) {
        let resting = self.queue.iter().rev().take_while(|((_, due, _), _)| *due > Time::ZERO);
        let ids = resting.take(MAX_ADDED_AT_ONCE).map(|(_, (id, _))| id.clone());
        for id in Vec::from_iter(ids.filter(|id| self.items[id].class == class)) {
            self.set(id, Condition::Settled);
            self.overflow[class] += 1;
        }
    }

    /// Whether the class has overflowed, and has since run out of chunks to try.
    pub(super) fn needs_another_pass(&self, class: usize) -> bool {
        let is_hopeful = |&(rank, due, _): &Turn| rank <= RANK_OF_CLASS[class] && due == Time::ZERO;
        self.overflow[class] > 0 && !self.queue.keys().next().is_some_and(is_hopeful)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn id(name: impl ToString) -> ChunkId {
        ChunkId::new(&name.to_string()).unwrap()
    }

    fn drain(backlog: &mut Backlog, now: Time) -> Vec<ChunkId> {
        std::iter::from_fn(|| backlog.pop(now)).map(|(id, _)| id).collect()
    }

    #[test]
    fn the_last_copy_comes_first_unless_it_keeps_failing() {
        let mut backlog = Backlog::default();
        backlog.set(id("none"), Condition::Short(0));
        backlog.set(id("move"), Condition::ToMove);
        backlog.set(id("two"), Condition::Short(2));
        backlog.set(id("stuck"), Condition::Short(1));
        backlog.set(id("one"), Condition::Short(2));
        backlog.set(id("one"), Condition::Short(1));
        (0..MAX_PROMPT_TRIES).for_each(|_| backlog.retry(Time::ZERO, &id("stuck"), None));
        assert_eq!(drain(&mut backlog, Time::ZERO), ["one", "two", "move", "none"].map(id));
        assert_eq!(drain(&mut backlog, Time::ZERO + STUBBORN_REST), [id("stuck")]);
        assert_eq!(backlog.counts(), [1, 2, 1, 1]);
    }

    #[test]
    fn what_does_not_fit_is_counted_and_asked_for_again() {
        let mut backlog = Backlog::default();
        (0..MAX_TRACKED + 10).for_each(|number| backlog.set(id(number), Condition::Short(1)));
        backlog.set(id("less urgent"), Condition::Short(2));
        assert_eq!(backlog.counts(), [0, MAX_TRACKED + 10, 1, 0]);
        assert!(!backlog.needs_another_pass(1));
        (0..MAX_TRACKED).for_each(|number| backlog.set(id(number), Condition::Settled));
        assert!(backlog.needs_another_pass(1) && !backlog.needs_another_pass(2));
    }
}
