//! How long a voter may take over a pong while writes wait for it.
//!
//! The usual timeout leaves room for busy hosts, and grows with the cluster. But most writes have some keeper
//! that is attached to any one voter, so nearly all of them stand still until a dead voter's nodes have left it.
//! A node whose pongs have all been prompt therefore leaves far sooner. A host that stalls does so again, so one
//! slow pong is remembered for long, and a needless move teaches that by itself.

use std::time::Duration;

use chunkcast_wire::Time;
use chunkcast_wire::timeouts::HURRIED_PING;

/// The timeout is this multiple of the slowest pong.
const MARGIN: u32 = 4;
/// A pong is remembered for one to two such spans.
const SPAN: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct SlowestPong {
    /// Of this span, and of the one before.
    slowest: [Option<Duration>; 2],
    span_began: Time,
}

impl SlowestPong {
    pub fn on_pong(&mut self, now: Time, took: Duration) {
        if now - self.span_began >= SPAN {
            (self.span_began, self.slowest) = (now, [None, self.slowest[0]]);
        }
        self.slowest[0] = self.slowest[0].max(Some(took));
    }

    /// `None` until a pong has been timed.
    pub fn timeout(&self) -> Option<Duration> {
        Some((self.slowest[0].max(self.slowest[1])? * MARGIN).max(HURRIED_PING))
    }
}
