//! How long a follower has been told that nothing is new.

use std::time::Duration;

use chunkcast_wire::{REPLICAS, timeouts};
use tokio::time::Instant;

use super::Follower;
use crate::Error;

/// A longer gap between two answers may have been an outage, in which nothing could be committed.
const MAX_COUNTED_GAP: Duration = Duration::from_secs(1);
/// After each so much quiet, the cluster is asked whether it could take a write.
const CHECK_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Quiet {
    total: Duration,
    /// What `total` was when the cluster last could take writes.
    checked: Duration,
    /// On the runtime's clock, which the simulator controls.
    answered_at: Option<Instant>,
    /// It grows by a quarter with each answer that has no news.
    hold: Duration,
}

impl Quiet {
    /// How long the voter may hold the next question.
    pub fn hold(&self) -> Duration {
        self.hold
    }

    pub fn on_answer(&mut self, now: Instant, has_news: bool) {
        let gap = self.answered_at.replace(now).map_or(Duration::ZERO, |before| now - before);
        self.total += gap.min(MAX_COUNTED_GAP);
        let (least, most) = timeouts::FOLLOWER_HELD;
        self.hold = if has_news { least } else { (self.hold * 5 / 4).clamp(least, most) };
        if has_news {
            (self.total, self.checked) = (Duration::ZERO, Duration::ZERO);
        }
    }
}

impl Follower {
    /// Only commits under this prefix count as new for [`Self::has_been_quiet_for`].
    pub fn with_news_under(self, news_prefix: String) -> Follower {
        Follower { news_prefix, ..self }
    }

    /// Whether the cluster has had nothing new for so long, while it answered and had the servers to
    /// take a write. Call it after each empty batch. A pause between batches counts for a second at most.
    pub async fn has_been_quiet_for(&mut self, patience: Duration) -> Result<bool, Error> {
        if self.quiet.total >= patience.min(self.quiet.checked + CHECK_EVERY) {
            let status =
                self.client.status().await.inspect_err(|_| self.quiet = Quiet::default())?;
            let takers = status.servers.iter().filter(|it| it.up && !it.member.draining).count();
            if takers < REPLICAS || status.leader.is_none() {
                self.quiet = Quiet::default();
            }
            self.quiet.checked = self.quiet.total;
        }
        Ok(self.quiet.checked >= patience)
    }
}
