//! The line in which retries of stored chunks wait to ask their holders.
//!
//! A first attempt hears from its holders in its transfer's statuses. A retry must ask each holder by
//! itself, and each must read its disk. If thousands asked at once, their questions would wait for longer
//! than a holder may take, and sound holders would be replaced. So the oldest few ask, and a retry in the
//! line costs only its memory, as a write does that waits for the window of writes.

use std::collections::BTreeSet;

/// With three questions each, that keeps a few dozen disks busy.
const MAX_ASKING: usize = 256;

/// It holds tokens, so the open calls bound it.
#[derive(Default)]
pub struct RetryLine {
    asking: BTreeSet<u64>,
    waiting: BTreeSet<u64>,
}

impl RetryLine {
    /// Whether this write may ask. If not, it joins the line.
    pub fn take_turn(&mut self, token: u64) -> bool {
        let may_ask = self.asking.contains(&token)
            || (self.asking.len() < MAX_ASKING && self.waiting.is_empty());
        if may_ask {
            self.asking.insert(token)
        } else {
            self.waiting.insert(token)
        };
        may_ask
    }

    pub fn leave(&mut self, token: u64) {
        self.asking.remove(&token);
        self.waiting.remove(&token);
    }

    /// A write whose turn has come, and that has yet to be told.
    pub fn next_turn(&mut self) -> Option<u64> {
        let token = (self.asking.len() < MAX_ASKING).then(|| self.waiting.pop_first())??;
        self.asking.insert(token);
        Some(token)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_oldest_ask_and_a_newcomer_passes_nobody() {
        let (mut line, most) = (RetryLine::default(), MAX_ASKING as u64);
        assert!((0..most + 3).filter(|&token| line.take_turn(token)).eq(0..most));
        assert_eq!(line.next_turn(), None);
        [0, 1, most + 1].into_iter().for_each(|token| line.leave(token));
        assert!(!line.take_turn(most + 9));
        assert!(std::iter::from_fn(|| line.next_turn()).eq([most, most + 2]));
        assert!(line.take_turn(most + 2));
    }
}
