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

use std::collections::VecDeque;
use std::time::Duration;

use chunkcast_wire::Time;
use chunkcast_wire::timeouts::FULL_WINDOW_POLL_MAX;

/// About sixteen offers of one chunk each, or three of the largest. It also bounds the queue below.
const WINDOW_BYTES: usize = 4096;

#[derive(Clone, Default)]
pub struct QuestionWindow {
    /// When each unanswered question left and its size on the wire, oldest first.
    unanswered: VecDeque<(Time, usize)>,
    bytes: usize,
    asked_at: Time,
}

impl QuestionWindow {
    pub fn is_full(&self) -> bool {
        self.bytes >= WINDOW_BYTES
    }

    /// How long the oldest question has been unanswered.
    pub fn longest_wait(&self, now: Time) -> Duration {
        self.unanswered.front().map_or(Duration::ZERO, |&(asked_at, _)| now - asked_at)
    }

    /// While the window is full, the gap between polls is a quarter of the wait so far.
    pub fn may_poll(&self, now: Time) -> bool {
        let gap = (self.longest_wait(now) / 4).min(FULL_WINDOW_POLL_MAX);
        !self.is_full() || now - self.asked_at > gap
    }

    pub fn on_asked(&mut self, now: Time, wire_bytes: usize) {
        self.asked_at = now;
        if !self.is_full() {
            self.unanswered.push_back((now, wire_bytes));
            self.bytes += wire_bytes;
        }
    }

    /// The server has answered a question that left at `asked_at`. No earlier one is still on its way.
    pub fn on_answer(&mut self, asked_at: Time) {
        while let Some((_, bytes)) = self.unanswered.pop_front_if(|(at, _)| *at <= asked_at) {
            self.bytes -= bytes;
        }
    }
}
