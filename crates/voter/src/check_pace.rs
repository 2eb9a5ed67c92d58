//! Spacing the writers' checks, so that they cost a voter by the stream and not by the chunk.
//!
//! A writer asks its voter about each write before it acknowledges it. A question takes a read and a write
//! of a stream whether it names one chunk or hundreds. A few fast writers fill their questions anyway, but a
//! thousand slow ones would fill the voter's thread. So the voter tells them all of a *gap* to leave
//! between questions, which is zero until they ask more than it can spare.

use std::collections::BTreeSet;
use std::time::Duration;

use chunkcast_wire::{StreamId, Time};

/// About a quarter of a thread.
const CHECKS_PER_SECOND: f64 = 5000.0;
const PERIOD: Duration = Duration::from_millis(50);
/// Each change costs a message to every stream, so the gap is a power of two, and halves only when
/// the checks have fallen to this part of their bound.
const RELAX_BELOW: f64 = 0.35;
const MAX_GAP_MS: u32 = 128;

#[derive(Default)]
pub(crate) struct CheckPace {
    since: Time,
    checks: u32,
    askers: BTreeSet<StreamId>,
    last_askers: usize,
    gap_ms: u32,
}

impl CheckPace {
    pub fn on_check(&mut self, stream: StreamId) {
        self.checks += 1;
        self.askers.insert(stream);
    }

    /// How many writers asked in the last period.
    pub fn askers(&self) -> usize {
        self.last_askers
    }

    /// Call on every turn.
    pub fn gap_ms(&mut self, now: Time) -> u8 {
        let span = now - self.since;
        if span >= PERIOD {
            let load = f64::from(self.checks) / span.as_secs_f64() / CHECKS_PER_SECOND;
            // This gap keeps the bound even if every asker is busy.
            let enough = (self.askers.len() as f64 * 1000.0 / CHECKS_PER_SECOND).ceil() as u32;
            let enough = enough.next_power_of_two().min(MAX_GAP_MS);
            let gap_ms = match load {
                1.0.. => (2 * self.gap_ms).max(enough / 2).max(1).min(enough),
                RELAX_BELOW.. => self.gap_ms.min(enough),
                _ => (self.gap_ms / 2).min(enough),
            };
            let last_askers = self.askers.len();
            *self = CheckPace { since: now, last_askers, gap_ms, ..CheckPace::default() };
        }
        self.gap_ms as u8
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For a second, so many writers each have something to ask every `every_ms`. Returns the last
    /// gap, and the checks of the last half second.
    fn run(pace: &mut CheckPace, writers: usize, every_ms: u64) -> (u8, usize) {
        let (began, mut checks, mut next_ms) = (pace.since, 0, vec![0; writers]);
        for ms in 0..1000 {
            let gap = pace.gap_ms(began + Duration::from_millis(ms));
            for (writer, next) in (0..).zip(&mut next_ms).filter(|it| *it.1 <= ms) {
                *next = ms + every_ms.max(gap.into());
                pace.on_check(StreamId::Accepted(writer));
                checks += usize::from(ms >= 500);
            }
        }
        (pace.gap_ms as u8, checks)
    }

    #[test]
    fn only_a_crowd_of_busy_writers_is_spaced_and_only_while_it_lasts() {
        let pace = &mut CheckPace::default();
        assert_eq!([run(pace, 4, 1).0, run(pace, 200, 100).0], [0, 0]);
        let (gap, checks) = run(pace, 150, 2);
        assert!(gap == 32 && (2000..=2500).contains(&checks), "{gap} {checks}");
        assert_eq!(run(pace, 1, 1).0, 0);
    }
}
