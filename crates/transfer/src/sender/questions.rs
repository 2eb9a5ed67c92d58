//! The window of questions: how much a writer may ask one server before that server answers.
//!
//! Control packets pass the data in a switch's queues, as the voters' streams do, so credit does not
//! hold them back. A server behind a slow link answers late, and if every open transfer then repeated
//! its offer, the repeats alone would fill that link. Heartbeats and proofs of a majority would wait
//! behind them, and a majority that is only slow would look lost.
//!
//! So polls and repeated offers are clocked by the server's answers, as TCP's segments are by
//! acknowledgements. When the window is full, only a poll goes now and then, in case the questions or
//! their answers were lost. Offers that carry news are not held back, as the window of writes bounds them.
//!
//! Dozens of full windows would still be seconds of a slow link, so a server that answers slowly has a
//! window of one question.

use std::collections::VecDeque;
use std::time::Duration;

use chunkcast_wire::Time;
use chunkcast_wire::timeouts::{FULL_WINDOW_POLL_MAX, SERVER_PROBE, SLOW_ANSWER};

/// About sixteen offers of one chunk each, or three of the largest. It also bounds the queue below.
const WINDOW_BYTES: usize = 4096;

#[derive(Clone, Default)]
pub struct QuestionWindow {
    /// When each unanswered question left, its size on the wire, and whether it has a stamp. Oldest first.
    unanswered: VecDeque<(Time, usize, bool)>,
    bytes: usize,
    asked_at: Time,
    /// How long the latest answer took.
    took: Duration,
}

impl QuestionWindow {
    pub fn is_full(&self) -> bool {
        self.bytes >= if self.is_slow() { 1 } else { WINDOW_BYTES }
    }

    pub fn is_slow(&self) -> bool {
        self.took > SLOW_ANSWER
    }

    /// How long the latest answer took, within a bound, as it may have waited out a freeze.
    pub fn answer_time(&self) -> Duration {
        self.took.min(SERVER_PROBE.longest)
    }

    /// How long the oldest question has been unanswered.
    pub fn longest_wait(&self, now: Time) -> Duration {
        self.unanswered.front().map_or(Duration::ZERO, |&(asked_at, ..)| now - asked_at)
    }

    /// Whether a question that left at `at` or later is unanswered.
    pub fn is_open_since(&self, at: Time) -> bool {
        self.asked_at >= at && !self.unanswered.is_empty()
    }

    /// While the window is full, the gap between polls is a quarter of the wait so far, and no less
    /// than an answer has lately taken.
    pub fn may_poll(&self, now: Time) -> bool {
        let gap = (self.longest_wait(now) / 4).min(FULL_WINDOW_POLL_MAX);
        !self.is_full() || now - self.asked_at > gap.max(self.answer_time())
    }

    pub fn on_asked(&mut self, now: Time, wire_bytes: usize) {
        self.asked_at = now;
        self.add(now, wire_bytes, true);
    }

    /// For a question with no stamp. The answer to a later poll takes it out of the window too.
    pub fn count(&mut self, now: Time, wire_bytes: usize) {
        self.add(now, wire_bytes, false);
    }

    /// The server has answered some question with no stamp. That says nothing of its time, so after a
    /// freeze the window stays full until a poll has shown how quick the server is now.
    pub fn on_unstamped_answer(&mut self) {
        if self.took > SERVER_PROBE.longest {
            return;
        }
        let oldest = self.unanswered.iter().position(|&(.., has_stamp)| !has_stamp);
        self.bytes -= oldest.and_then(|it| self.unanswered.remove(it)).map_or(0, |it| it.1);
    }

    fn add(&mut self, now: Time, wire_bytes: usize, has_stamp: bool) {
        if !self.is_full() {
            self.unanswered.push_back((now, wire_bytes, has_stamp));
            self.bytes += wire_bytes;
        }
    }

    /// The server has answered a question that left at `asked_at`. No earlier one is still on its way.
    pub fn on_answer(&mut self, now: Time, asked_at: Time) {
        self.took = now - asked_at;
        while let Some((_, bytes, _)) = self.unanswered.pop_front_if(|(at, ..)| *at <= asked_at) {
            self.bytes -= bytes;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_holders_answer_makes_room_for_the_next_question_and_passes_for_no_polls() {
        let mut window = QuestionWindow::default();
        window.on_asked(Time::ZERO, WINDOW_BYTES / 2);
        window.count(Time(1), WINDOW_BYTES / 2);
        assert!(window.is_full());
        (0..2).for_each(|_| window.on_unstamped_answer());
        assert!(!window.is_full() && window.is_open_since(Time::ZERO));
    }
}
