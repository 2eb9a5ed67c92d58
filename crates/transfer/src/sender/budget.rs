//! The retry budget, which keeps a writer's repeated questions in proportion to its successes.
//!
//! Repeating a question that is still unanswered takes a token, and each question that is answered
//! gives one back. So a lost packet is asked about after one round trip, even on a network that loses
//! many. But when servers answer late or not at all, the tokens run out, and the writer then repeats
//! about one question in each round trip, however many transfers it has open. gRPC throttles its
//! retries by the same rule (its proposal A6).

use chunkcast_wire::plant::{Flaw, planted};

use super::member::LEAST_TRIES;

const MAX_TOKENS: u32 = 256;
/// A member is asked until loss alone would leave it unheard only with this chance, within a bound.
const CHANCE_OF_SILENCE: f64 = 1e-4;
const MOST_TRIES: u32 = 12;
/// The answers over which the misses are averaged.
const MEMORY_ANSWERS: f64 = 64.0;

pub struct RetryBudget {
    tokens: u32,
    /// The part of the answered questions that had to be repeated.
    missed: f64,
}

impl RetryBudget {
    pub fn new() -> RetryBudget {
        RetryBudget { tokens: MAX_TOKENS, missed: 0.0 }
    }

    pub fn is_spent(&self) -> bool {
        self.tokens == 0 && !planted(Flaw::NoWriteWindow)
    }

    pub fn on_retry(&mut self) {
        self.tokens = self.tokens.saturating_sub(1);
    }

    /// How often a member is asked in vain before it is taken for silent.
    pub fn tries_for_silence(&self) -> u32 {
        (CHANCE_OF_SILENCE.log(self.missed) as u32).clamp(LEAST_TRIES, MOST_TRIES)
    }

    /// Takes the answer to a question that was asked `tries` times.
    pub fn on_answer(&mut self, tries: u32) {
        self.missed += (f64::from(tries > 1) - self.missed) / MEMORY_ANSWERS;
        self.tokens = (self.tokens + 1).min(MAX_TOKENS);
    }
}
