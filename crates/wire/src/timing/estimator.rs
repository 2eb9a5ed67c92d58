//! Estimating a timeout from measured delays, as TCP does (RFC 6298).

use std::time::Duration;

/// The limits within which a [`TimeoutEstimator`] moves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimeoutBounds {
    pub min: Duration,
    /// The timeout until the first delay has been measured.
    pub initial: Duration,
    pub max: Duration,
}

/// The smoothed delay plus four times its mean deviation, doubled for each timeout in a row.
///
/// It departs from RFC 6298 in one way: a sample counts for no more than the upper bound. A peer
/// that wakes from a freeze answers with delays of many seconds, which say nothing about the next
/// answer and would take dozens of samples to forget.
#[derive(Clone, Copy, Debug)]
pub struct TimeoutEstimator {
    bounds: TimeoutBounds,
    smoothed: Option<Duration>,
    deviation: Duration,
    /// Timeouts since the last sample.
    doublings: u32,
}

impl TimeoutEstimator {
    pub const fn new(bounds: TimeoutBounds) -> TimeoutEstimator {
        TimeoutEstimator { bounds, smoothed: None, deviation: Duration::ZERO, doublings: 0 }
    }

    /// Takes the delay of one answer. If a request was sent twice and the answer does not say which
    /// copy it belongs to, leave it out (Karn's rule).
    pub fn on_sample(&mut self, delay: Duration) {
        let delay = delay.min(self.bounds.max);
        self.doublings = 0;
        match self.smoothed {
            None => {
                self.smoothed = Some(delay);
                self.deviation = delay / 2;
            }
            Some(smoothed) => {
                self.deviation = (self.deviation * 3 + smoothed.abs_diff(delay)) / 4;
                self.smoothed = Some((smoothed * 7 + delay) / 8);
            }
        }
    }

    /// Doubles the timeout until the next sample. Call when it has run out and was acted on.
    pub fn on_timeout(&mut self) {
        self.doublings = (self.doublings + 1).min(31);
    }

    /// The usual delay, once one has been measured.
    pub fn smoothed(&self) -> Option<Duration> {
        self.smoothed
    }

    pub fn timeout(&self) -> Duration {
        let estimate = self.smoothed.map_or(self.bounds.initial, |it| it + self.deviation * 4);
        estimate.max(self.bounds.min).saturating_mul(1 << self.doublings).min(self.bounds.max)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn ms(millis: u64) -> Duration {
        Duration::from_millis(millis)
    }

    const BOUNDS: TimeoutBounds = TimeoutBounds { min: ms(20), initial: ms(40), max: ms(400) };

    #[test]
    fn the_first_samples_give_the_values_of_the_rfc() {
        let mut estimator = TimeoutEstimator::new(BOUNDS);
        assert_eq!(estimator.timeout(), ms(40));
        estimator.on_sample(ms(16));
        assert_eq!(estimator.timeout(), ms(16 + 4 * 8));
        estimator.on_sample(ms(48));
        assert_eq!(estimator.timeout(), ms(20 + 4 * 14));
    }

    #[test]
    fn timeouts_double_it_until_the_next_sample() {
        let mut estimator = TimeoutEstimator::new(BOUNDS);
        estimator.on_sample(ms(1));
        for expected in [40, 80, 160, 320].into_iter().chain([400; 100]) {
            estimator.on_timeout();
            assert_eq!(estimator.timeout(), ms(expected));
        }
        estimator.on_sample(ms(1));
        assert_eq!(estimator.timeout(), ms(20));
    }

    #[test]
    fn an_answer_from_before_a_freeze_is_soon_forgotten() {
        let mut estimator = TimeoutEstimator::new(BOUNDS);
        estimator.on_sample(ms(1));
        estimator.on_sample(ms(60_000));
        (0..25).for_each(|_| estimator.on_sample(ms(1)));
        assert_eq!(estimator.timeout(), ms(20));
    }
}
