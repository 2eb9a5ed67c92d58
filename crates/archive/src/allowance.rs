//! A call's timeout at a place that it shares with the client's other calls.
//!
//! Reads that share a link all end late and together. So a call is charged only for its own share of
//! the link, and each byte that it gets earns it time. It fails if the place hangs or only trickles.

use std::time::Duration;

/// A timeout is charged in about this many steps.
const STEPS: u32 = 8;
const SHORTEST_STEP: Duration = Duration::from_millis(1);
/// A call that would get more than this alone never times out.
const LEAST_BYTES_PER_S: f64 = 64e3;

pub struct Allowance {
    timeout: Duration,
    used: Duration,
    /// For so long no call has got a byte. The next bytes show whose time that was.
    silent_for: Duration,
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
        let (used, silent_for, starved_for) = Default::default();
        Allowance { timeout, used, silent_for, starved_for }
    }

    /// How long to wait before the next charge. `None` once the call has timed out.
    pub fn next_step(&self) -> Option<Duration> {
        let left = self.timeout.saturating_sub((self.used + self.silent_for).max(self.starved_for));
        (!left.is_zero()).then(|| left.min(self.timeout / STEPS).max(SHORTEST_STEP))
    }

    pub fn charge(&mut self, Step { length, own_bytes, all_bytes, is_reading }: Step) {
        self.silent_for += length;
        if all_bytes > 0 {
            let share = (own_bytes as f64 / all_bytes as f64).min(1.0);
            let earned = Duration::from_secs_f64(own_bytes as f64 / LEAST_BYTES_PER_S);
            let spent = std::mem::take(&mut self.silent_for).mul_f64(share);
            self.used = (self.used + spent).saturating_sub(earned);
        }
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
    fn a_call_times_out_only_if_it_would_hang_or_trickle_alone() {
        assert_eq!(lasts(1, 1, true), 8, "it trickles");
        assert_eq!(lasts(1, 16, true), 128, "it has a sixteenth of a trickle");
        assert_eq!(lasts(100_000, 100_000, true), 1000, "it is slow");
        assert_eq!(lasts(0, 1600, false), 1000, "its turn has not come");
        assert_eq!(lasts(0, 1600, true), 8, "its own object hangs");
        assert_eq!(lasts(0, 0, false), 8, "the place hangs");
    }

    #[test]
    fn the_time_between_two_bursts_is_shared_like_the_bursts() {
        let (mut allowance, length) =
            (Allowance::new(Duration::from_secs(8)), Duration::from_secs(1));
        for own_bytes in [0, 0, 1 << 20].repeat(100) {
            allowance.charge(Step {
                length,
                own_bytes,
                all_bytes: 24 * own_bytes,
                is_reading: true,
            });
            assert!(allowance.next_step().is_some());
        }
    }
}
