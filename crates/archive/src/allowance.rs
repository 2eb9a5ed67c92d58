//! A call's timeout at a place that it shares with the client's other calls.
//!
//! Reads that share a link all end late and together. So a call is charged only for its own share of
//! the link, and times out when it would have done so alone.

use std::time::Duration;

/// A timeout is charged in about this many steps.
const STEPS: u32 = 8;
const SHORTEST_STEP: Duration = Duration::from_millis(1);

pub struct Allowance {
    timeout: Duration,
    used: Duration,
    /// For so long the call has been reading, and has got no byte.
    starved_for: Duration,
}

/// What happened during one step.
pub struct Step {
    pub length: Duration,
    /// The bytes that came for this call, and for all calls to its place.
    pub own_bytes: u64,
    pub all_bytes: u64,
    /// If not, the call waits for its turn.
    pub is_reading: bool,
}

impl Allowance {
    pub fn new(timeout: Duration) -> Allowance {
        Allowance { timeout, used: Duration::ZERO, starved_for: Duration::ZERO }
    }

    /// How long to wait before the next charge. `None` once the call has timed out.
    pub fn next_step(&self) -> Option<Duration> {
        let left = self.timeout.saturating_sub(self.used.max(self.starved_for));
        (!left.is_zero()).then(|| left.min(self.timeout / STEPS).max(SHORTEST_STEP))
    }

    pub fn charge(&mut self, Step { length, own_bytes, all_bytes, is_reading }: Step) {
        let share = if own_bytes >= all_bytes { 1.0 } else { own_bytes as f64 / all_bytes as f64 };
        self.used += length.mul_f64(share);
        let is_starved = is_reading && own_bytes == 0;
        self.starved_for = if is_starved { self.starved_for + length } else { Duration::ZERO };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For how many seconds a call with a timeout of 8 lasts, up to 1,000.
    fn lasts(own_bytes: u64, all_bytes: u64, is_reading: bool) -> u64 {
        let (mut allowance, mut passed) = (Allowance::new(Duration::from_secs(8)), Duration::ZERO);
        while let Some(length) = allowance.next_step().filter(|_| passed.as_secs() < 1000) {
            allowance.charge(Step { length, own_bytes, all_bytes, is_reading });
            passed += length;
        }
        passed.as_secs()
    }

    #[test]
    fn a_call_times_out_when_it_would_have_alone() {
        assert_eq!(lasts(100, 100, true), 8, "it has the link to itself");
        assert_eq!(lasts(100, 1600, true), 128, "it has a sixteenth");
        assert_eq!(lasts(0, 1600, false), 1000, "its turn has not come");
        assert_eq!(lasts(0, 1600, true), 8, "its own object hangs");
        assert_eq!(lasts(0, 0, false), 8, "the place hangs");
    }
}
