//! When this voter's own thread has not run, so that it blames nobody else for that time.

use std::collections::VecDeque;
use std::time::Duration;

use chunkcast_wire::Time;

/// A stall goes unnoticed unless a poll falls due in it.
const POLL_EVERY: Duration = Duration::from_millis(50);
const LATE: Duration = Duration::from_millis(10);
/// What has waited in the sockets through a stall is handled within this time.
const CATCHING_UP: Duration = Duration::from_millis(30);
/// With [`LATE`], this bounds how many are kept.
const REMEMBERED: Duration = Duration::from_millis(1200);
/// A voter that is merely busy has no turn this long.
const STOP: Duration = Duration::from_millis(100);
const STOPS_OF_A_PATTERN: usize = 3;

pub(crate) struct Stalls {
    ran_at: Time,
    due_at: Time,
    /// When each ended, and the longest that it can have been.
    recent: VecDeque<(Time, Duration)>,
}

impl Stalls {
    pub fn new(now: Time) -> Stalls {
        Stalls { ran_at: now, due_at: Time::NEVER, recent: VecDeque::new() }
    }

    pub fn on_running(&mut self, now: Time) {
        if now - self.due_at >= LATE {
            self.recent.retain(|(ended_at, _)| now - *ended_at < REMEMBERED);
            self.recent.push_back((now, now - self.ran_at));
            self.due_at = now;
        }
        self.ran_at = now;
    }

    /// Returns when to poll.
    pub fn sleep_until(&mut self, now: Time, wake_at: Time) -> Time {
        self.due_at = wake_at.clamp(now, now + POLL_EVERY);
        self.due_at
    }

    /// How long a message that is handled now may have waited for this thread.
    pub fn just_ended(&self, now: Time) -> Duration {
        self.within(now, CATCHING_UP).sum()
    }

    /// Whether a stop has just ended, and is not the first.
    pub fn has_stopped_again(&self, now: Time) -> bool {
        self.just_ended(now) >= STOP
            && self.within(now, REMEMBERED).filter(|&it| it >= STOP).count() > 1
    }

    pub fn total(&self, now: Time) -> Duration {
        self.within(now, REMEMBERED).sum()
    }

    /// For how long it has lately been stopped, if that was again and again, and nearly all the time.
    pub fn mostly_stopped(&self, now: Time) -> Option<Duration> {
        let stops = || self.within(now, REMEMBERED).filter(|&it| it >= STOP);
        let total = stops().sum();
        (stops().count() >= STOPS_OF_A_PATTERN && total >= REMEMBERED * 2 / 3).then_some(total)
    }

    fn within(&self, now: Time, span: Duration) -> impl Iterator<Item = Duration> {
        let recent =
            self.recent.iter().rev().take_while(move |(ended_at, _)| now - *ended_at < span);
        recent.map(|&(_, length)| length)
    }
}
