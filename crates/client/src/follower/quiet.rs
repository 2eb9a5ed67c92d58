//! How long a follower has been told that nothing is new.

use std::time::Duration;

use chunkcast_wire::Time;

/// A longer gap between two answers may have been an outage, in which nothing could be committed.
const MAX_COUNTED_GAP: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Quiet {
    pub total: Duration,
    answered_at: Option<Time>,
}

impl Quiet {
    pub fn on_answer(&mut self, now: Time, has_news: bool) {
        let gap = self.answered_at.replace(now).map_or(Duration::ZERO, |before| now - before);
        self.total = if has_news { Duration::ZERO } else { self.total + gap.min(MAX_COUNTED_GAP) };
    }
}
