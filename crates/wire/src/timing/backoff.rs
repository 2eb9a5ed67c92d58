//! Exponential backoff with jitter.
//!
//! Nodes that fail together retry together unless their pauses are random, so there is no way to
//! ask for a pause without jitter. See Marc Brooker, "Exponential Backoff And Jitter" (2015).

use std::time::Duration;

use rand::Rng;

/// How the pause before a retry grows with the number of failures in a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BackoffPolicy {
    /// The first pause is drawn between these two. Both double with each further failure.
    pub first_min: Duration,
    pub first_max: Duration,
    /// The upper end stops growing here, and the lower end stops with it.
    pub longest: Duration,
}

impl BackoffPolicy {
    /// Pauses whose upper end grows from `first` to `longest`, and whose lower end is half of it.
    pub const fn new(first: Duration, longest: Duration) -> BackoffPolicy {
        let first_min = Duration::from_nanos(first.as_nanos() as u64 / 2);
        BackoffPolicy { first_min, first_max: first, longest }
    }

    /// The same policy with every pause `factor` times as long.
    pub fn stretched(self, factor: u32) -> BackoffPolicy {
        BackoffPolicy {
            first_min: self.first_min * factor,
            first_max: self.first_max * factor,
            longest: self.longest * factor,
        }
    }

    /// Draws the pause that follows `earlier_failures` pauses in a row.
    pub fn pause(&self, earlier_failures: u32, rng: &mut impl Rng) -> Duration {
        assert!(self.first_min < self.first_max, "a backoff needs room for jitter");
        let doubled = self.first_max.saturating_mul(1 << earlier_failures.min(31));
        let growth = doubled.min(self.longest).div_duration_f64(self.first_max);
        rng.random_range(self.first_min..self.first_max).mul_f64(growth)
    }
}

/// Counts the failures of one operation, and says when it may be tried again.
#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    policy: BackoffPolicy,
    failures: u32,
}

impl Backoff {
    pub const fn new(policy: BackoffPolicy) -> Backoff {
        Backoff { policy, failures: 0 }
    }

    /// Counts a failure, and returns how long to wait before the next attempt.
    pub fn next_pause(&mut self, rng: &mut impl Rng) -> Duration {
        let pause = self.policy.pause(self.failures, rng);
        self.failures = self.failures.saturating_add(1);
        pause
    }

    /// The number of failures since the last success.
    pub fn failures(&self) -> u32 {
        self.failures
    }

    /// Call after a success.
    pub fn reset(&mut self) {
        self.failures = 0;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::*;

    const POLICY: BackoffPolicy =
        BackoffPolicy::new(Duration::from_millis(10), Duration::from_millis(50));

    #[test]
    fn pauses_double_up_to_the_longest_and_start_again_after_a_success() {
        let mut rng = SmallRng::seed_from_u64(1);
        let mut backoff = Backoff::new(POLICY);
        for _ in 0..20 {
            for upper_ms in [10, 20, 40].into_iter().chain([50; 100]) {
                let upper = Duration::from_millis(upper_ms);
                assert!((upper / 2..=upper).contains(&backoff.next_pause(&mut rng)));
            }
            backoff.reset();
        }
    }

    #[test]
    fn even_the_longest_pause_has_jitter() {
        let mut rng = SmallRng::seed_from_u64(1);
        let pauses = (0..1000).map(|_| POLICY.pause(u32::MAX, &mut rng).as_millis());
        assert_eq!(pauses.collect::<BTreeSet<_>>().len(), 25);
    }
}
