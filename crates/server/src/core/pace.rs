use std::time::Duration;

use chunkcast_wire::Time;

/// How much unused time may be made up for, so that timers can be coarse.
const SLACK: Duration = Duration::from_millis(10);

/// Spaces out background work to a rate in bytes a second.
#[derive(Default)]
pub struct Pace {
    ready_at: Time,
}

impl Pace {
    pub fn ready_at(&self) -> Time {
        self.ready_at
    }

    pub fn charge(&mut self, now: Time, size: u32, bytes_per_s: u64) {
        let nanos = u64::from(size) * 1_000_000_000 / bytes_per_s.max(1);
        let earliest = Time(now.0.saturating_sub(SLACK.as_nanos() as u64));
        self.ready_at = self.ready_at.max(earliest) + Duration::from_nanos(nanos);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn idle_time_is_not_saved_up() {
        let (mut pace, now) = (Pace::default(), Time::ZERO + Duration::from_secs(60));
        pace.charge(now, 4_000_000, 100_000_000);
        assert_eq!(pace.ready_at() - now, Duration::from_millis(40) - SLACK);
    }
}
