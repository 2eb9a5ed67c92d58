//! The order in which streams are read, so that a flood of new ones starves no other.
//!
//! A *stranger* is an accepted stream that has not finished its handshake.
//!
//! A handshake costs a hundred times a small message. In one line with a thousand of them, a
//! voter's heartbeats would wait so long that it lost its leader, which brings more handshakes.

use std::collections::VecDeque;

use chunkcast_wire::StreamId;

/// A stranger that is pushed out is never read, and its handshake times out.
const STRANGERS_MAX: usize = 2 * super::HANDSHAKES_MAX;
/// While both wait, one stranger is read after so many others.
const KNOWN_PER_STRANGER: usize = 8;

#[derive(Default)]
pub struct ReadLine {
    /// The streams that carry heartbeats and votes. They go before all others.
    urgent: VecDeque<StreamId>,
    known: VecDeque<StreamId>,
    /// The newest goes first. The oldest is the likeliest to have given up already, so in their
    /// order of arrival an overloaded node would finish no handshake at all.
    strangers: VecDeque<StreamId>,
    known_in_a_row: usize,
}

impl ReadLine {
    pub fn push(&mut self, stream: StreamId, stranger: bool) {
        if stranger {
            self.strangers.truncate(STRANGERS_MAX - 1);
            self.strangers.push_front(stream);
        } else {
            self.known.push_back(stream);
        }
    }

    pub fn push_urgent(&mut self, stream: StreamId) {
        self.urgent.push_back(stream);
    }

    pub fn pop(&mut self) -> Option<StreamId> {
        if let Some(stream) = self.urgent.pop_front() {
            return Some(stream);
        }
        let their_turn = self.known.is_empty() || self.known_in_a_row >= KNOWN_PER_STRANGER;
        if their_turn && !self.strangers.is_empty() {
            self.known_in_a_row = 0;
            return self.strangers.pop_front();
        }
        self.known_in_a_row = self.known_in_a_row.saturating_add(1);
        self.known.pop_front()
    }

    pub fn is_empty(&self) -> bool {
        self.urgent.is_empty() && self.known.is_empty() && self.strangers.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::StreamId::{Accepted, Opened};

    use super::*;

    #[test]
    fn a_heartbeat_waits_behind_no_client() {
        let mut line = ReadLine::default();
        (0..1000).for_each(|number| line.push(Accepted(number), number % 2 == 0));
        line.push_urgent(Opened(1));
        assert_eq!(line.pop(), Some(Opened(1)));
    }

    #[test]
    fn neither_a_crowd_nor_a_busy_stream_starves_the_other() {
        let mut line = ReadLine::default();
        (0..10_000).for_each(|number| line.push(Accepted(number), true));
        assert_eq!(line.strangers.len(), STRANGERS_MAX);
        for _ in 0..KNOWN_PER_STRANGER {
            line.push(Opened(1), false);
            assert_eq!(line.pop(), Some(Opened(1)));
        }
        line.push(Opened(1), false);
        let next = [(); 3].map(|()| line.pop().unwrap());
        assert_eq!(next, [Accepted(9999), Opened(1), Accepted(9998)]);
    }
}
