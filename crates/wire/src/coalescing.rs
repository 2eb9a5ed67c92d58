//! Telling a stream of many small tasks from a few that wait on each other.

use std::ops::Range;
use std::time::Duration;

use crate::Time;

/// The longest that input is left to gather.
const LONGEST_GATHERING: Duration = Duration::from_millis(1);
/// Long enough that one burst of frames does not pass for a lasting rate.
const PERIOD: Duration = Duration::from_millis(100);

/// Turns a core's rate of tasks into its [`Core::gather_for`](crate::Core::gather_for).
///
/// Waking a thread costs more than handling a small message. But a caller with one write in flight
/// gains nothing from batches, and loses by every delay. So the delay starts at a rate that such a
/// caller cannot reach, and grows with the rate.
pub struct Coalescing {
    /// Tasks a second at which the delay starts, and at which it is longest.
    rates: Range<f64>,
    tasks: u64,
    since: Time,
    gathering: Duration,
}

impl Coalescing {
    pub fn new(rates: Range<f64>) -> Coalescing {
        Coalescing { rates, tasks: 0, since: Time::ZERO, gathering: Duration::ZERO }
    }

    /// Call on every turn, with the tasks that are new since the last.
    pub fn count(&mut self, now: Time, tasks: u64) {
        self.tasks += tasks;
        let span = now - self.since;
        if span >= PERIOD {
            let rate = std::mem::take(&mut self.tasks) as f64 / span.as_secs_f64();
            let level = (rate - self.rates.start) / (self.rates.end - self.rates.start);
            (self.gathering, self.since) = (LONGEST_GATHERING.mul_f64(level.clamp(0.0, 1.0)), now);
        }
    }

    /// From 0 at the lower of its rates to 1 at the higher.
    pub fn level(&self) -> f64 {
        self.gathering.div_duration_f64(LONGEST_GATHERING)
    }

    pub fn gathering(&self) -> Duration {
        self.gathering
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_delay_follows_the_rate_up_and_down() {
        let (mut coalescing, mut now) = (Coalescing::new(1000.0..3000.0), Time::ZERO);
        let delays_us = [1, 2, 9, 0].map(|tasks_per_ms| {
            for _ in 0..200 {
                now += Duration::from_millis(1);
                coalescing.count(now, tasks_per_ms);
            }
            coalescing.gathering().as_micros()
        });
        assert_eq!(delays_us, [0, 500, 1000, 0]);
    }
}
