//! Telling every voter which runs this client holds.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use chunkcast_wire::{ChunkId, Holds, MAX_TOLD_HOLDS, Message, NetOut, Run, StreamId, Time};

/// A client that takes and drops a hold for each small file tells the voters no more often.
const LEAST_GAP: Duration = Duration::from_millis(100);
/// A writer whose put has failed is still using its run, for this long or until it gets through.
const RETRY_WITHIN: Duration = Duration::from_secs(30);
/// Beyond so many, the run that comes last by name goes without.
const MAX_REFUSED_RUNS: usize = 4096;

#[derive(Default)]
pub struct OwnHolds {
    counts: BTreeMap<Run, usize>,
    /// The runs whose last write has failed, and when those holds end.
    refused: BTreeMap<Run, Time>,
    /// None of them ends before this.
    next_end_at: Time,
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

    pub fn on_refused(&mut self, now: Time, id: &ChunkId) {
        let Some(run) = Run::around(id) else { return };
        self.has_changed |= self.refused.insert(run, now + RETRY_WITHIN).is_none();
        self.next_end_at = self.next_end_at.min(now + RETRY_WITHIN);
        if self.refused.len() > MAX_REFUSED_RUNS {
            self.refused.pop_last();
        }
    }

    pub fn on_stored(&mut self, id: &ChunkId) {
        if !self.refused.is_empty()
            && let Some(run) = Run::around(id)
        {
            self.has_changed |= self.refused.remove(&run).is_some();
        }
    }

    /// `streams` lead to voters. One that is new is told at once, since its voter may have restarted.
    pub fn poll(
        &mut self,
        now: Time,
        streams: impl Iterator<Item = StreamId>,
        net: &mut NetOut,
    ) -> Time {
        if now >= self.next_end_at {
            self.has_changed |= self.refused.extract_if(.., |_, end| *end <= now).count() > 0;
            self.next_end_at = self.refused.values().copied().min().unwrap_or(Time::NEVER);
        }
        let mut is_news = false;
        if self.has_changed && now >= self.next_change_at {
            let runs = self.counts.keys().chain(self.refused.keys()).cloned().collect();
            let mut holds = Holds { runs, ..Holds::default() };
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
        self.next_end_at.min(if self.has_changed { self.next_change_at } else { Time::NEVER })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refused_write_holds_its_run_until_one_gets_through_or_its_writer_has_given_up() {
        let (mut holds, at) = (OwnHolds::default(), |s| Time::ZERO + Duration::from_secs(s));
        let [first, second] = ["a/0", "b/0"].map(|it| ChunkId::new(it).unwrap());
        let told_at = |holds: &mut OwnHolds, seconds| {
            let wake_at = holds.poll(at(seconds), std::iter::empty(), &mut NetOut::default());
            (String::from_iter(holds.told.runs.iter().map(Run::prefix)), wake_at)
        };
        holds.on_refused(at(0), &first);
        holds.on_refused(at(1), &second);
        assert_eq!(told_at(&mut holds, 1), ("a/b/".into(), at(30)));
        holds.on_refused(at(20), &first);
        assert_eq!(told_at(&mut holds, 31), ("a/".into(), at(50)));
        holds.on_stored(&first);
        assert_eq!(told_at(&mut holds, 32).0, "");
    }
}
