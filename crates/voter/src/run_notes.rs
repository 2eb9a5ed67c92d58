//! What clients have told this voter about runs, and that it keeps only in memory: which runs they
//! [hold](Holds), and which archives a scrub has found damaged.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use chunkcast_wire::{ArchiveAt, HeardHolds, Holds, MAX_PAGE_RECORDS, Run, StreamId, Time};

/// A status names no more. A scrub tells the others again once there is room.
const MAX_DAMAGED_ARCHIVES: usize = 64;
/// After a longer gap between two ticks, clients may have left the voter for silent.
const LONGEST_GAP: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct RunNotes {
    /// The streams that are open bound this.
    holds: BTreeMap<StreamId, Holds>,
    /// The first and the last tick of the present time with a leader.
    listening: Option<(Time, Time)>,
    damaged: BTreeSet<ArchiveAt>,
}

impl RunNotes {
    pub fn on_holds(&mut self, stream: StreamId, holds: Holds) {
        self.holds.insert(stream, holds);
    }

    pub fn tick(&mut self, now: Time, has_leader: bool, is_open: impl Fn(StreamId) -> bool) {
        self.holds.retain(|&stream, _| is_open(stream));
        self.listening = has_leader.then(|| (self.listening_since(now), now));
    }

    fn listening_since(&self, now: Time) -> Time {
        self.listening.filter(|&(_, last)| now - last <= LONGEST_GAP).map_or(now, |it| it.0)
    }

    /// The holds of all streams that concern runs which start with `prefix`.
    pub fn heard_holds(&self, now: Time, prefix: &str) -> HeardHolds {
        let mut holds = Holds::default();
        self.holds.values().for_each(|it| holds.add(it));
        holds.runs.retain(|it: &Run| it.prefix().starts_with(prefix));
        holds.prefixes.retain(|it| it.starts_with(prefix) || prefix.starts_with(it));
        holds.shorten(MAX_PAGE_RECORDS as usize);
        HeardHolds { holds, listened_for: now - self.listening_since(now) }
    }

    pub fn note_archive(&mut self, archive: ArchiveAt, is_damaged: bool) {
        if !is_damaged {
            self.damaged.remove(&archive);
        } else if self.damaged.len() < MAX_DAMAGED_ARCHIVES && archive.is_valid() {
            self.damaged.insert(archive);
        }
    }

    pub fn damaged_archives(&self) -> Vec<ArchiveAt> {
        self.damaged.iter().cloned().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_voter_has_not_listened_across_a_pause_or_an_election() {
        let (mut notes, at) = (RunNotes::default(), |ms| Time::ZERO + Duration::from_millis(ms));
        let mut listened_ms = |ms, has_leader| {
            notes.tick(at(ms), has_leader, |_| true);
            notes.heard_holds(at(ms), "").listened_for.as_millis()
        };
        let ticks =
            [(0, true), (900, true), (1000, false), (1100, true), (1200, true), (9000, true)];
        assert_eq!(ticks.map(|(ms, led)| listened_ms(ms, led)), [0, 900, 0, 0, 100, 0]);
    }
}
