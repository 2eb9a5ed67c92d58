//! Judging the disk by what becomes of its jobs.

use std::time::Duration;

use chunkcast_store::Failure;
use chunkcast_wire::Time;

/// After a full disk refuses a copy, the next write is let in this much later, to try again.
const REST_FULL_DISK_FOR: Duration = Duration::from_millis(500);
/// A disk that has not finished its oldest job in this time is more than slow.
const HUNG_AFTER: Duration = Duration::from_secs(60);
/// A longer gap between ticks means that the process stood still, which is no fault of the disk's.
const LONGEST_TICK: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct DiskHealth {
    full_until: Time,
    failed: bool,
    hung: bool,
    /// The oldest open job, and for how long it has been that.
    oldest: Option<(u64, Duration)>,
    ticked_at: Time,
}

impl DiskHealth {
    pub fn on_failure(&mut self, now: Time, failure: &Failure) {
        let news = match failure {
            Failure::Full => {
                now >= std::mem::replace(&mut self.full_until, now + REST_FULL_DISK_FOR)
            }
            Failure::Failed(_) => !std::mem::replace(&mut self.failed, true),
            _ => false,
        };
        if news {
            tracing::error!("{failure}");
        }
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

    /// Such a disk can neither vouch for its copies nor say which are lost. The log counts them for
    /// as long as their server shows life, so the server must fall silent and be fenced.
    pub fn is_broken(&self) -> bool {
        self.failed || self.hung
    }

    pub fn is_hung(&self) -> bool {
        self.hung
    }

    pub fn is_full(&self, now: Time) -> bool {
        now < self.full_until
    }
}
