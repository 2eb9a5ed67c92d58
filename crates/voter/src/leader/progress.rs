//! When a leader gives way because its checkpoints stall.
//!
//! That slows no commit at first, so [no race](crate::races) shows it. While all disks are equally slow, an
//! election would only add to their load.

use std::collections::BTreeMap;
use std::time::Duration;

use chunkcast_consensus::Seats;
use chunkcast_wire::timeouts::PEER_PROBE;
use chunkcast_wire::{SeatId, ServerId, Time};
use serde::{Deserialize, Serialize};

/// Healing and snapshots wait for the leader's checkpoints, and in the end writes do too.
const STALLED_CHECKPOINT: Duration = Duration::from_secs(5);
/// Another voter must be this many times as fast to be worth an election.
const HEIR_SPEED: u32 = 4;
/// Reports are repeated on each tick.
const REPORT_LIFE: Duration = PEER_PROBE.saturating_mul(5);

/// What holds a follower up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LagCause {
    /// How long its last checkpoint took, or the present one has if that is longer.
    pub checkpoint: Duration,
}

impl LagCause {
    /// Whether it could change the leader's mind.
    pub fn is_worth_telling(&self) -> bool {
        self.checkpoint * HEIR_SPEED > STALLED_CHECKPOINT
    }
}

/// What the followers have told this leader.
pub(crate) struct LagCauses {
    since: Time,
    reports: BTreeMap<ServerId, (Time, LagCause)>,
}

impl LagCauses {
    pub fn new(now: Time) -> LagCauses {
        LagCauses { since: now, reports: BTreeMap::new() }
    }

    pub fn on_report(&mut self, now: Time, from: ServerId, lag_cause: LagCause) {
        self.reports.retain(|_, (at, _)| now - *at < REPORT_LIFE);
        self.reports.insert(from, (now, lag_cause));
    }

    fn of(&self, now: Time, server: ServerId) -> LagCause {
        let fresh = self.reports.get(&server).filter(|(at, _)| now - *at < REPORT_LIFE);
        fresh.map(|(_, lag_cause)| *lag_cause).unwrap_or_default()
    }

    /// If this leader's checkpoint has stalled, the seats that would do no better.
    pub fn as_slow(&self, now: Time, seats: &Seats, waited: Duration) -> Option<Vec<SeatId>> {
        let slow = seats.all().filter(|(_, it)| self.of(now, *it).checkpoint * HEIR_SPEED > waited);
        (waited >= STALLED_CHECKPOINT && now - self.since >= REPORT_LIFE)
            .then(|| slow.map(|(seat, _)| seat).collect())
    }
}
