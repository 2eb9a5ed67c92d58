//! Telling every voter which runs this client holds.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use chunkcast_wire::{Holds, MAX_TOLD_HOLDS, Message, NetOut, Run, StreamId, Time};

/// A client that takes and drops a hold for each small file tells the voters no more often.
const LEAST_GAP: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct OwnHolds {
    counts: BTreeMap<Run, usize>,
    has_changed: bool,
    next_change_at: Time,
    /// What the voters are to know, and the streams that have carried it.
    told: Holds,
    told_on: BTreeSet<StreamId>,
}

impl OwnHolds {
    pub fn take(&mut self, run: Run) {
        *self.counts.entry(run).or_default() += 1;
        self.has_changed = true;
    }

    pub fn release(&mut self, run: &Run) {
        match self.counts.get_mut(run) {
            Some(count @ 2..) => *count -= 1,
            _ => self.has_changed |= self.counts.remove(run).is_some(),
        }
    }

    /// `streams` lead to voters. One that is new is told at once, since its voter may have restarted.
    pub fn poll(
        &mut self,
        now: Time,
        streams: impl Iterator<Item = StreamId>,
        net: &mut NetOut,
    ) -> Time {
        let mut is_news = false;
        if self.has_changed && now >= self.next_change_at {
            let mut holds =
                Holds { runs: self.counts.keys().cloned().collect(), ..Holds::default() };
            holds.shorten(MAX_TOLD_HOLDS);
            is_news = holds != self.told;
            (self.told, self.has_changed, self.next_change_at) = (holds, false, now + LEAST_GAP);
        }
        if is_news || self.told != Holds::default() {
            let earlier = std::mem::replace(&mut self.told_on, streams.collect());
            for &stream in self.told_on.iter().filter(|it| is_news || !earlier.contains(it)) {
                net.send(stream, Message::Holds(self.told.clone()));
            }
        }
        if self.has_changed { self.next_change_at } else { Time::NEVER }
    }
}
