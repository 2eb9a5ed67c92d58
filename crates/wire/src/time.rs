use std::ops::{Add, AddAssign, Sub};
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};

/// When a chunk was first committed, in milliseconds since 1970 by the clock of the log's leader.
///
/// It is for people only. That clock may be wrong, and may differ from the next leader's, so no rule
/// depends on it and a later commit may have an earlier time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CommitTime(std::num::NonZeroU64);

impl CommitTime {
    /// The last moment of the year 9999, beyond which dates cannot be written.
    const MAX_MILLIS: u64 = 253_402_300_799_999;

    pub fn from_millis(millis: u64) -> Option<CommitTime> {
        millis.try_into().ok().map(CommitTime)
    }

    pub fn millis(self) -> u64 {
        self.0.get().min(Self::MAX_MILLIS)
    }
}

impl From<CommitTime> for SystemTime {
    fn from(time: CommitTime) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_millis(time.millis())
    }
}

/// A reading of one node's monotonic clock, in nanoseconds. Two nodes' readings do not compare.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Time(pub u64);

impl Time {
    pub const ZERO: Time = Time(0);
    /// Later than every real reading: the deadline of a timer that is not set.
    pub const NEVER: Time = Time(u64::MAX);
}

impl Add<Duration> for Time {
    type Output = Time;

    fn add(self, span: Duration) -> Time {
        Time(self.0.saturating_add(u64::try_from(span.as_nanos()).unwrap_or(u64::MAX)))
    }
}

impl AddAssign<Duration> for Time {
    fn add_assign(&mut self, span: Duration) {
        *self = *self + span;
    }
}

impl Sub for Time {
    type Output = Duration;

    /// Zero if `earlier` is in fact later.
    fn sub(self, earlier: Time) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

/// A writer's clock in microseconds, modulo 2^32. Receivers use only differences of stamps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp(pub u32);

impl Stamp {
    pub fn of(now: Time) -> Stamp {
        Stamp((now.0 / 1000) as u32)
    }

    /// Microseconds from `earlier` to this; negative if `earlier` is in fact later.
    pub fn since(self, earlier: Stamp) -> i32 {
        self.0.wrapping_sub(earlier.0) as i32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stamps_compare_across_the_wrap() {
        assert_eq!(Stamp(2).since(Stamp(u32::MAX)), 3);
        assert_eq!(Stamp(u32::MAX).since(Stamp(2)), -3);
    }
}
