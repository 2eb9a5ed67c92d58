use std::time::Duration;

use chunkcast_wire::Time;

use crate::sys::THREAD_IDLE_AFTER;

/// Heartbeats and timers take less than this part of an event loop's time.
const IDLE_PART: f64 = 0.05;

/// Tells when an event loop has had next to nothing to do for a while.
#[derive(Default)]
pub struct Leisure {
    since: Time,
    busy: Duration,
}

impl Leisure {
    /// Takes the length of each turn. Returns true at the end of each idle period.
    pub fn on_turn(&mut self, now: Time, took: Duration) -> bool {
        self.busy += took;
        let span = now - self.since;
        if span < THREAD_IDLE_AFTER {
            return false;
        }
        self.since = now;
        std::mem::take(&mut self.busy) < span.mul_f64(IDLE_PART)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_loop_with_little_work_has_idle_periods() {
        let periods = [100, 2000].map(|us| {
            let (mut leisure, took) = (Leisure::default(), Duration::from_micros(us));
            (0..=2000).filter(|turn| leisure.on_turn(Time(turn * 10_000_000), took)).count()
        });
        assert_eq!(periods, [4, 0]);
    }
}
