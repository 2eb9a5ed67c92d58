//! Judges whether the log is overloaded, and whether this voter keeps up with it.

use std::ops::Range;

use chunkcast_placement::MAX_PENDING_CHUNKS;
use chunkcast_wire::Time;
use chunkcast_wire::timeouts::{CLAIM_WINDOW_PERIOD, VOTER_LAG_MAX, VOTER_LEFT_BEHIND};

use crate::applier::{Applier, MAX_UNSAVED_RECORDS};
use crate::intake::unbatched;

/// Queued, uncommitted and unapplied together. It is multiplied by the cadence's scale, and so stands for a
/// third of a second of claims or more at any rate.
const BUSY_BACKLOG_BYTES: u64 = 2 << 20;

#[derive(Default)]
pub(crate) struct Gauge {
    overloaded: bool,
    term_in_touch: Option<u64>,
    burst_until: Time,
    leader_overloaded: bool,
    /// An index that the leader had committed and this voter had not applied, and since when.
    chasing: Option<(u64, Time)>,
    leader_committed: u64,
    /// This voter's last commit, and when the leader first and last told of later ones.
    stuck: Option<(u64, Range<Time>)>,
}

impl Gauge {
    /// The claims that have waited out an election come at once. They are no backlog unless they outlast
    /// the time for which the servers' windows are sized.
    pub fn on_leader_in_touch(&mut self, now: Time, term: u64) {
        if self.term_in_touch.replace(term).is_some_and(|old| old != term) {
            self.burst_until = now + CLAIM_WINDOW_PERIOD;
        }
    }

    /// Returns whether the verdict changed. It clears at half the level that sets it, so that it
    /// does not flap with every batch.
    pub fn measure(&mut self, now: Time, backlog_bytes: u64, applier: &Applier) -> bool {
        let levels = [
            (if now < self.burst_until { 0 } else { backlog_bytes }, BUSY_BACKLOG_BYTES),
            (applier.records.unsaved() as u64, MAX_UNSAVED_RECORDS as u64 / 2),
            (applier.state_machine.pending_chunks() as u64, MAX_PENDING_CHUNKS as u64 / 2),
        ];
        let scale = if self.overloaded { 2 } else { 1 };
        let overloaded =
            levels.iter().any(|(level, bound)| level * scale >= *bound) && !unbatched();
        std::mem::replace(&mut self.overloaded, overloaded) != overloaded
    }

    pub fn on_beacon(&mut self, committed: u64, overloaded: bool) {
        (self.leader_committed, self.leader_overloaded) = (committed, overloaded);
    }

    pub fn on_leader_heard(&mut self, now: Time, leaders_commit: u64, own_commit: u64) {
        let earlier = self.stuck.take().filter(|(commit, _)| *commit == own_commit);
        let since = earlier.map_or(now, |(_, told)| told.start);
        self.stuck = (leaders_commit > own_commit).then_some((own_commit, since..now));
    }

    /// Whether heartbeats come and entries do not, as when their stream has stalled, or this voter's disk
    /// keeps it from answering a new leader. A voter that is merely slow still advances.
    pub fn is_left_behind(&self, own_commit: u64) -> bool {
        let stuck = self.stuck.as_ref().filter(|(commit, _)| *commit == own_commit);
        stuck.is_some_and(|(_, told)| told.end - told.start >= VOTER_LEFT_BEHIND)
    }

    pub fn is_overloaded(&self, leading: bool) -> bool {
        self.overloaded || (self.leader_overloaded && !leading)
    }

    pub fn lags(&mut self, now: Time, applied: u64) -> bool {
        self.chasing.take_if(|(index, _)| applied >= *index);
        if applied < self.leader_committed {
            self.chasing.get_or_insert((self.leader_committed, now));
        }
        self.chasing.is_some_and(|(_, since)| now - since >= VOTER_LAG_MAX)
    }
}
