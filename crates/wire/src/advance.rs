//! How far a long job has come, for operators. No protocol depends on it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Time;

/// The rate is averaged over about this long, which spans many of the rests that a job takes for ingest.
const RATE_WINDOW: Duration = Duration::from_secs(60);
/// A shorter look would mostly see the job's start.
const MIN_WATCHED: Duration = Duration::from_secs(1);

/// In the job's own unit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Advance {
    pub done: u64,
    pub left: u64,
    /// At the present rate. `None` if the job has only just begun, or stands still.
    pub seconds_left: Option<u64>,
}

impl Advance {
    /// Of two jobs that run side by side.
    pub fn beside(self, other: Advance) -> Advance {
        Advance {
            done: self.done.saturating_add(other.done),
            left: self.left.saturating_add(other.left),
            seconds_left: self.seconds_left.zip(other.seconds_left).map(|(a, b)| a.max(b)),
        }
    }
}

/// Follows what is left of a job. Whatever that falls by is done, and whatever it rises by is new work.
#[derive(Clone, Copy, Debug, Default)]
pub struct AdvanceMeter {
    done: u64,
    left: u64,
    per_s: f64,
    /// How much time the rate covers so far. It begins with the first step.
    watched: Duration,
    observed_at: Time,
    advanced_at: Time,
}

impl AdvanceMeter {
    pub fn observe(&mut self, now: Time, left: u64) {
        if self.left == 0 {
            *self = AdvanceMeter::default();
        }
        let elapsed = now - std::mem::replace(&mut self.observed_at, now);
        let step = std::mem::replace(&mut self.left, left).saturating_sub(left);
        if step > 0 {
            (self.done, self.advanced_at) = (self.done.saturating_add(step), now);
        }
        if self.done > 0 && !elapsed.is_zero() {
            self.watched = RATE_WINDOW.min(self.watched + elapsed).max(elapsed);
            let surprise = step as f64 - self.per_s * elapsed.as_secs_f64();
            self.per_s += surprise / self.watched.as_secs_f64();
        }
    }

    /// `None` while there is nothing to do.
    pub fn read(&self) -> Option<Advance> {
        let has_rate =
            self.watched >= MIN_WATCHED && self.observed_at - self.advanced_at < RATE_WINDOW;
        let seconds_left = has_rate.then(|| (self.left as f64 / self.per_s).round() as u64);
        (self.left > 0).then_some(Advance { done: self.done, left: self.left, seconds_left })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_left_follows_the_rate_through_new_work_and_a_standstill() {
        let mut meter = AdvanceMeter::default();
        let mut observe = |seconds, left| {
            meter.observe(Time::ZERO + Duration::from_secs(seconds), left);
            meter.read().map(|it| (it.done, it.left, it.seconds_left))
        };
        assert_eq!(observe(100, 1000), Some((0, 1000, None)));
        assert_eq!(observe(105, 1000), Some((0, 1000, None)));
        assert_eq!(observe(115, 900), Some((100, 900, Some(90))));
        assert_eq!(observe(115, 2000), Some((100, 2000, Some(200))));
        assert_eq!(observe(125, 2000), Some((100, 2000, Some(400))));
        assert_eq!(observe(175, 2000), Some((100, 2000, None)));
        assert_eq!(observe(176, 0), None);
        assert_eq!(observe(500, 7), Some((0, 7, None)));
    }
}
