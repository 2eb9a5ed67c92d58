//! Judging a disk's health by the outcomes of its jobs, and keeping track of its space.

use std::time::Duration;

use chunkcast_store::Failure;
use chunkcast_wire::{Space, Time};

/// The rate at which the disk fills is averaged over about this long, so that it nets out the
/// retirements of short runs.
const FILL_RATE_WINDOW: Duration = Duration::from_secs(30);
/// A disk that has neither finished its oldest job in this time, nor advanced, is more than slow.
pub const HUNG_AFTER: Duration = Duration::from_secs(60);
/// After this long, its chunks go to the server's other disks.
const STALLED_AFTER: Duration = Duration::from_secs(2);
/// A disk that is full for a moment must not be lost until the next start.
const TOO_FULL_AFTER: Duration = Duration::from_secs(5);
/// A longer gap between ticks means that the process stood still, which is no fault of the disk's.
const LONGEST_TICK: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct DiskHealth {
    /// `None` until it is first measured.
    space: Option<Space>,
    measured_at: Time,
    /// How much time the fill rate covers so far.
    measured_for: Duration,
    is_measuring: bool,
    /// It has refused a job for want of space since it was last measured.
    has_refused: bool,
    /// Since when it has refused a job that other disks wait for.
    blocking_since: Option<Time>,
    failed: bool,
    hung: bool,
    /// The oldest open job, and for how long it has been that.
    oldest: Option<(u64, Duration)>,
    ticked_at: Time,
}

impl DiskHealth {
    pub fn on_failure(&mut self, failure: &Failure) {
        match failure {
            Failure::Full => self.has_refused = true,
            Failure::Failed(_) if !self.failed => {
                tracing::error!("{failure}");
                self.failed = true;
            }
            _ => {}
        }
    }

    /// The disk has answered a job that all disks must do. It fails if it keeps others waiting for long.
    pub fn on_common_job(&mut self, now: Time, blocks_others: bool) {
        self.blocking_since = blocks_others.then(|| self.blocking_since.unwrap_or(now));
        if self.blocking_since.is_some_and(|since| now - since >= TOO_FULL_AFTER) {
            self.on_failure(&Failure::Failed("it is too full even for its journal".into()));
        }
    }

    /// Whether to measure the disk's space now. One measurement is open at a time.
    pub fn start_measuring(&mut self) -> bool {
        !self.failed && !std::mem::replace(&mut self.is_measuring, true)
    }

    pub fn on_measured(&mut self, now: Time, mut space: Space) {
        let elapsed = now - std::mem::replace(&mut self.measured_at, now);
        if let Some(last) = self.space.filter(|_| !elapsed.is_zero()) {
            self.measured_for = FILL_RATE_WINDOW.min(self.measured_for + elapsed).max(elapsed);
            // The capacity changes too, as when a voter sets its reserve aside, but that is no trend.
            let used = |it: Space| it.capacity_bytes as f64 - it.free_bytes as f64;
            let taken = used(space) - used(last);
            let expected = last.filling_bytes_per_s as f64 * elapsed.as_secs_f64();
            let correction = (taken - expected) / self.measured_for.as_secs_f64();
            space.filling_bytes_per_s = (last.filling_bytes_per_s as f64 + correction) as i64;
        }
        match (self.space.is_some_and(|last| last.is_full()), space.is_full()) {
            (false, true) => tracing::error!("{}", Failure::Full),
            (true, false) => tracing::info!("the disk has room again"),
            _ => {}
        }
        self.space = Some(space);
        self.is_measuring = false;
        self.has_refused = false;
    }

    /// The disk has reported progress on a long job, in place of its measurement.
    pub fn on_advancing(&mut self) {
        self.is_measuring = false;
        self.oldest = None;
    }

    pub fn on_not_measured(&mut self) {
        self.is_measuring = false;
    }

    pub fn space(&self) -> Option<Space> {
        self.space
    }

    pub fn on_tick(&mut self, now: Time, oldest_job: Option<u64>) {
        let gap = LONGEST_TICK.min(now - std::mem::replace(&mut self.ticked_at, now));
        match &mut self.oldest {
            Some((tag, waited)) if Some(*tag) == oldest_job => *waited += gap,
            oldest => *oldest = oldest_job.map(|tag| (tag, Duration::ZERO)),
        }
        let hung = self.oldest.is_some_and(|(_, waited)| waited >= HUNG_AFTER);
        if hung && !self.hung {
            tracing::error!("the disk has stopped answering; check it, or its copies are rebuilt");
        }
        self.hung = hung;
    }

    /// A broken disk can neither confirm its copies nor say which are lost. The log counts them for
    /// as long as their server shows life, so the server must fall silent and be fenced.
    pub fn is_broken(&self) -> bool {
        self.failed || self.hung
    }

    pub fn is_stalled(&self) -> bool {
        self.oldest.is_some_and(|(_, waited)| waited >= STALLED_AFTER)
    }

    pub fn is_hung(&self) -> bool {
        self.hung
    }

    pub fn is_full(&self) -> bool {
        self.has_refused || self.space.is_some_and(|space| space.is_full())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn measure(health: &mut DiskHealth, seconds: u64, free_bytes: u64) {
        let space = Space { capacity_bytes: 1 << 40, free_bytes, ..Space::default() };
        health.on_measured(Time::ZERO + Duration::from_secs(seconds), space);
    }

    #[test]
    fn a_full_disk_stays_full_until_it_is_measured_to_have_room() {
        let mut health = DiskHealth::default();
        health.on_failure(&Failure::Full);
        assert!(health.is_full());
        (1..100).for_each(|second| measure(&mut health, second, 0));
        assert!(health.is_full());
        measure(&mut health, 100, 1);
        assert!(!health.is_full());
    }

    #[test]
    fn the_time_left_follows_from_the_rate_of_filling() {
        let mut health = DiskHealth::default();
        (0..=5).for_each(|second| measure(&mut health, second, (100 - second) * 1_000_000));
        assert_eq!(health.space().unwrap().time_left(), Some(Duration::from_secs(95)));
        measure(&mut health, 6, 200_000_000);
        assert_eq!(health.space().unwrap().time_left(), None);
    }

    #[test]
    fn an_idle_disk_is_not_filling_when_a_voter_takes_its_reserve() {
        let mut health = DiskHealth::default();
        for (second, bytes) in [(0, 1000 << 20), (1, 808 << 20), (2, 808 << 20)] {
            let space = Space { capacity_bytes: bytes, free_bytes: bytes, ..Space::default() };
            health.on_measured(Time::ZERO + Duration::from_secs(second), space);
        }
        assert_eq!(health.space().unwrap().time_left(), None);
    }
}
