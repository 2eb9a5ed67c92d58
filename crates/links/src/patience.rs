//! How long a peer may leave a ping unanswered before another is tried as well.

use std::time::Duration;

use chunkcast_wire::Time;

const LEAST: Duration = Duration::from_millis(20);
const MOST: Duration = Duration::from_millis(400);
const HALF_LIFE: Duration = Duration::from_secs(1);

/// Twice the slowest recent answer. It follows the peak and not the mean, so that on a crowded host
/// one false alarm puts off the next, and a quiet cluster still notices a freeze in 20 ms.
pub struct Patience {
    peak: Duration,
    peak_at: Time,
}

impl Default for Patience {
    /// The first answer comes after a handshake, so it gets twice the least.
    fn default() -> Patience {
        Patience { peak: LEAST, peak_at: Time::ZERO }
    }
}

impl Patience {
    pub fn span(&self) -> Duration {
        (2 * self.peak).clamp(LEAST, MOST)
    }

    /// A ping was answered after this long, or given up.
    pub fn on_waited(&mut self, now: Time, took: Duration) {
        let half_lives = (now - self.peak_at).div_duration_f64(HALF_LIFE);
        self.peak = self.peak.mul_f64((-half_lives).exp2()).max(took.min(MOST / 2));
        self.peak_at = now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tests::ms;

    #[test]
    fn one_slow_answer_lengthens_it_at_once_and_for_a_few_seconds() {
        let mut patience = Patience::default();
        let mut span_after = |at, took| {
            patience.on_waited(ms(at), Duration::from_millis(took));
            patience.span().as_millis()
        };
        assert_eq!(span_after(5000, 1), 20);
        assert_eq!(span_after(5100, 80), 160);
        assert_eq!(span_after(6100, 1), 80);
        assert_eq!(span_after(9100, 1), 20);
    }
}
