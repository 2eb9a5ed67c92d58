//! How much more a server may ask of a log that is slow.

use std::time::Duration;

use chunkcast_wire::Time;

const PERIOD: Duration = Duration::from_millis(300);
/// What may always be waiting, so that an idle server can start.
const LEAST_CLAIMS: usize = 64;

/// Lets as many claims wait as the log has answered in the last one or two periods.
///
/// That bounds the queue in time, whatever slows the log: a count that suits a healthy one is many
/// seconds' work for another. It needs no word from a voter, which would wait in the same queue.
#[derive(Default)]
pub struct Allowance {
    period: u64,
    /// In the period before that one, and in it.
    answers: (usize, usize),
}

impl Allowance {
    pub fn on_answer(&mut self, now: Time) {
        let (before, lately) = self.answers_at(now);
        (self.period, self.answers) = (period_of(now), (before, lately + 1));
    }

    /// Whether a server with so many claims unanswered should refuse new writes as busy.
    pub fn is_spent(&self, now: Time, waiting: usize) -> bool {
        let (before, lately) = self.answers_at(now);
        waiting >= LEAST_CLAIMS + before + lately
    }

    fn answers_at(&self, now: Time) -> (usize, usize) {
        match period_of(now).saturating_sub(self.period) {
            0 => self.answers,
            1 => (self.answers.1, 0),
            _ => (0, 0),
        }
    }
}

fn period_of(now: Time) -> u64 {
    now.0 / PERIOD.as_nanos() as u64
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tests::ms;

    #[test]
    fn it_grows_with_answers_and_shrinks_without() {
        let mut allowance = Allowance::default();
        assert!(allowance.is_spent(ms(0), LEAST_CLAIMS));
        (0..400).for_each(|at| allowance.on_answer(ms(at)));
        let spent = |at, more| allowance.is_spent(ms(at), LEAST_CLAIMS + more);
        assert!(!spent(400, 399) && spent(400, 400));
        assert!(!spent(600, 99) && spent(600, 100) && spent(900, 0));
    }
}
