use std::sync::LazyLock;
use std::time::{Duration, Instant, SystemTime};

use chunkcast_wire::Time;

/// When the process first read the time, by the monotonic clock and by the calendar.
static START: LazyLock<(Instant, Duration)> =
    LazyLock::new(|| (Instant::now(), SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()));

/// The monotonic clock, which all threads of a process share.
pub fn now() -> Time {
    Time::ZERO + START.0.elapsed()
}

/// Microseconds on a clock that starts at the calendar's time, and then never steps.
pub(crate) fn stamp(now: Time) -> u64 {
    START.1.as_micros() as u64 + now.0 / 1000
}
