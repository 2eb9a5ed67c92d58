//! What a receiver counts, and the log lines that follow from a count.

use std::time::Duration;

use chunkcast_client::Error;
use chunkcast_wire::Time;

const LOSS_IS_RECENT_FOR: Duration = Duration::from_secs(3600);
/// A lag shows for one to two of these, so that no scrape misses it.
const LAG_WINDOW: Duration = Duration::from_secs(30);

#[derive(Clone, Debug, Default)]
pub struct Counts {
    pub received: u64,
    pub acknowledged: u64,
    pub acknowledged_bytes: u64,
    pub malformed: u64,
    pub conflicts: u64,
    pub spooled: u64,
    pub spool_errors: u64,
    pub set_aside: u64,
    pub retired: u64,
    pub sealed: u64,
    pub over_quota: u64,
    pub denied: u64,
    pub complete_series: u64,
    pub incomplete_series: u64,
    pub dropped: u64,
    pub stalls: u64,
    pub foreign: u64,
    pub is_connected: bool,
    pub is_stalled: bool,
    pub last_loss_at: Option<Time>,
    is_failing: bool,
    /// The longest lag in each of the last two windows, with the window's number.
    lags: [(u64, Duration); 2],
}

impl Counts {
    /// This also logs when the cluster begins to refuse writes, and when it takes them again.
    pub fn count_write(&mut self, error: Option<&Error>, bytes: u64) {
        match (std::mem::replace(&mut self.is_failing, error.is_some()), error) {
            (false, Some(error)) => tracing::warn!("writes fail, so messages are spooled: {error}"),
            (true, None) => tracing::info!("the cluster takes writes again"),
            _ => {}
        }
        self.over_quota += u64::from(error == Some(&Error::OverQuota));
        self.denied += u64::from(error == Some(&Error::Denied));
        if error.is_none() {
            self.acknowledged += 1;
            self.acknowledged_bytes += bytes;
        }
    }

    /// A counter does not show a loss that came before its first scrape.
    pub fn has_lost_recently(&self, now: Time) -> bool {
        self.last_loss_at.is_some_and(|it| now - it < LOSS_IS_RECENT_FOR)
    }

    /// A message that came after `came_after` is safe from a kill and a power cut from now on.
    pub fn count_lag(&mut self, now: Time, came_after: Time) {
        let window = window_of(now);
        let slot = &mut self.lags[window as usize % 2];
        *slot = (*slot).max((window, now - came_after));
    }

    pub fn recent_lag(&self, now: Time) -> Duration {
        let recent = self.lags.iter().filter(|(window, _)| window + 1 >= window_of(now));
        recent.map(|(_, lag)| *lag).max().unwrap_or_default()
    }

    pub fn set_stalled(&mut self, is_stalled: bool) {
        if !std::mem::replace(&mut self.is_stalled, is_stalled) && is_stalled {
            self.stalls += 1;
            if self.stalls.is_power_of_two() {
                tracing::error!(
                    stalls = self.stalls,
                    "the spool is full or behind, so the detector waits and may drop frames"
                );
            }
        }
    }
}

fn window_of(now: Time) -> u64 {
    (now - Time::ZERO).as_secs() / LAG_WINDOW.as_secs()
}
