//! How many claims a server may have waiting for the log.

use chunkcast_wire::{Time, timeouts};

/// So many claims may always wait before writes are refused, so that an idle server can start.
const MIN_WAITING: usize = 64;
/// So many may always be on their way. A thousand servers' worth is about 15 MB at the leader.
const MIN_IN_FLIGHT: usize = 256;

/// A window that is as large as the number of answers that the log has lately given.
///
/// That bounds the queue in time, whatever slows the log: a count that suits a healthy log is many
/// seconds of work for a slow one. It needs no word from a voter, which would wait in the same
/// queue. Each answer opens the window by one, so it doubles every round trip, like TCP's slow start.
#[derive(Default)]
pub struct ClaimWindow {
    period: u64,
    answers_in_period: usize,
    answers_before: usize,
}

impl ClaimWindow {
    pub fn on_answer(&mut self, now: Time) {
        let period = period_of(now);
        if period != self.period {
            self.answers_before = self.recent_answers_before(period);
            self.answers_in_period = 0;
            self.period = period;
        }
        self.answers_in_period += 1;
    }

    /// How many claims may be sent and not yet answered. The rest wait in the server's memory.
    pub fn limit(&self, now: Time) -> usize {
        MIN_IN_FLIGHT + self.recent_answers(now)
    }

    /// Whether new writes should be refused as busy, when `waiting` claims have no answer and the
    /// oldest of those that were sent left at `oldest_sent_at`.
    pub fn is_backed_up(&self, now: Time, waiting: usize, oldest_sent_at: Option<Time>) -> bool {
        waiting >= MIN_WAITING + self.recent_answers(now)
            && oldest_sent_at.is_none_or(|at| now - at >= timeouts::CLAIM_BURST)
    }

    fn recent_answers(&self, now: Time) -> usize {
        match period_of(now) {
            period if period == self.period => self.answers_before + self.answers_in_period,
            period => self.recent_answers_before(period),
        }
    }

    /// The answers in the period before `period`, which is later than that of the last answer.
    fn recent_answers_before(&self, period: u64) -> usize {
        if period == self.period + 1 { self.answers_in_period } else { 0 }
    }
}

fn period_of(now: Time) -> u64 {
    now.0 / timeouts::CLAIM_WINDOW_PERIOD.as_nanos() as u64
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tests::ms;

    #[test]
    fn it_grows_with_answers_and_shrinks_without() {
        let mut window = ClaimWindow::default();
        assert!(window.is_backed_up(ms(0), MIN_WAITING, None));
        (0..400).for_each(|at| window.on_answer(ms(at)));
        let full = |at, more| window.is_backed_up(ms(at), MIN_WAITING + more, Some(ms(0)));
        assert!(!full(400, 399) && full(400, 400));
        assert!(!full(600, 99) && full(600, 100) && full(900, 0));
        assert_eq!([400, 900].map(|at| window.limit(ms(at)) - MIN_IN_FLIGHT), [400, 0]);
    }

    #[test]
    fn a_burst_at_an_idle_server_is_refused_only_if_the_log_is_slow_to_answer_it() {
        let backed_up = |at| ClaimWindow::default().is_backed_up(ms(at), 1000, Some(ms(0)));
        assert!(!backed_up(10) && backed_up(50));
    }
}
