//! The retry budget, which keeps a writer's repeated questions in proportion to its successes.
//!
//! Repeating a question that is still unanswered takes a token, and each question that is answered
//! gives one back. So a lost packet is asked about after one round trip, even on a network that loses
//! many. But when servers answer late or not at all, the tokens run out, and the writer then repeats
//! about one question in each round trip, however many transfers it has open. gRPC throttles its
//! retries by the same rule (its proposal A6).

use chunkcast_wire::plant::{Flaw, planted};

const MAX_TOKENS: u32 = 256;

pub struct RetryBudget {
    tokens: u32,
}

impl RetryBudget {
    pub fn new() -> RetryBudget {
        RetryBudget { tokens: MAX_TOKENS }
    }

    pub fn is_spent(&self) -> bool {
        self.tokens == 0 && !planted(Flaw::NoWriteWindow)
    }

    pub fn on_retry(&mut self) {
        self.tokens = self.tokens.saturating_sub(1);
    }

    pub fn on_answer(&mut self) {
        self.tokens = (self.tokens + 1).min(MAX_TOKENS);
    }
}
