//! How many claims a server may have waiting for the log.

use std::time::Duration;

use chunkcast_wire::{DiskClass, Time, timeouts};

/// So many claims may always wait before writes are refused, so that an idle server can start.
const MIN_WAITING: usize = 64;
/// So many may always be on their way. A thousand servers' worth is about 15 MB at the leader.
const MIN_IN_FLIGHT: usize = 256;
/// The same beside hard disks, where each doubling would take most of a second.
const MIN_IN_FLIGHT_OF_CYCLES: usize = 2048;

/// A window that is as large as the number of answers that the log has lately given.
///
/// That bounds the queue in time, whatever slows the log: a count that suits a healthy log is many
/// seconds of work for a slow one. It needs no word from a voter, which would wait in the same
/// queue. Each answer opens the window by one, so it doubles every round trip, like TCP's slow start.
///
/// A log that answers nothing at all is probably electing a leader, and will be as quick as before. So a
/// silence ages the answers only once it has outlasted an election.
#[derive(Default)]
pub struct ClaimWindow {
    answered_at: Time,
    /// In the period of the last answer, and in the last one before that had any.
    answers: [usize; 2],
    /// What the server's disks add to each of the times.
    slack: Duration,
}

impl ClaimWindow {
    /// A hard disk makes a cycle's claims at once, and the voters' disks may have cycles too.
    pub fn follow_disks(&mut self, class: DiskClass) {
        self.slack = 3 * class.cycle();
    }

    pub fn on_answer(&mut self, now: Time) {
        if self.recent_answers(now) == 0 {
            self.answers = [0, 0];
        } else if self.period_of(now) != self.period_of(self.answered_at) {
            self.answers = [0, self.answers[0]];
        }
        self.answers[0] += 1;
        self.answered_at = now;
    }

    /// How many claims may be sent and not yet answered. The rest wait in the server's memory.
    pub fn limit(&self, now: Time) -> usize {
        let least = if self.slack.is_zero() { MIN_IN_FLIGHT } else { MIN_IN_FLIGHT_OF_CYCLES };
        least + self.recent_answers(now)
    }

    /// Whether new writes should be refused as busy, when `waiting` claims have no answer and the
    /// oldest of those that were sent left at `oldest_sent_at`.
    pub fn is_backed_up(&self, now: Time, waiting: usize, oldest_sent_at: Option<Time>) -> bool {
        waiting >= MIN_WAITING + self.recent_answers(now)
            && oldest_sent_at.is_none_or(|at| now - at >= timeouts::CLAIM_BURST + self.slack)
    }

    fn recent_answers(&self, now: Time) -> usize {
        let is_recent = now - self.answered_at < timeouts::LEADERLESS_VOTER + self.slack;
        if is_recent { self.answers.iter().sum() } else { 0 }
    }

    fn period_of(&self, now: Time) -> u64 {
        now.0 / (timeouts::CLAIM_WINDOW_PERIOD + self.slack).as_nanos() as u64
    }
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
        assert!(!full(900, 399) && full(900, 400) && full(1000, 0));
        assert_eq!([400, 1000].map(|at| window.limit(ms(at)) - MIN_IN_FLIGHT), [400, 0]);
        // A log that still answers a little is slow, and not away.
        let limits = [600, 900].map(|at| {
            window.on_answer(ms(at));
            window.limit(ms(at)) - MIN_IN_FLIGHT
        });
        assert_eq!(limits, [101, 2]);
    }

    #[test]
    fn a_burst_at_an_idle_server_is_refused_only_if_the_log_is_slow_to_answer_it() {
        let backed_up = |at| ClaimWindow::default().is_backed_up(ms(at), 1000, Some(ms(0)));
        assert!(!backed_up(10) && backed_up(50));
    }
}
