//! Timers. They decide how soon things happen, never whether they are safe.

use std::time::Duration;

use chunkcast_wire::{BackoffPolicy, Time};

/// Every timeout, as a multiple of the heartbeat. The comments give them at 50 ms.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Timing {
    pub heartbeat: Duration,
    /// 100 ms between repeats of a question.
    pub retry: Duration,
    /// 200 ms after hearing from the leader, a voter still ignores candidates.
    pub lease: Duration,
    /// 250 to 400 ms of silence, and a voter stands. Each election that fails doubles it, to 3.2 s.
    pub election: BackoffPolicy,
    /// 25 ms between one voter standing and the next, when they know that the leader is gone.
    pub stagger: Duration,
    /// 300 ms after the last heartbeat, a follower is out of touch.
    pub touch: Duration,
    /// 700 ms after the question that a majority last answered, any voter is, whatever was delayed.
    pub proof: Duration,
    /// 400 ms without a majority's answers, and the leader steps down.
    pub quorum: Duration,
    /// 600 ms that a restarted voter waits for a leader, and for the voters that are slow.
    pub grace: Duration,
    /// 2 s that it waits for a leader whom others can hear.
    pub long_grace: Duration,
    /// 1 s until a read fails, a snapshot is asked for again, or a floor is measured again.
    pub patience: Duration,
    /// 2 s that a leader waits for one write to its own disk, before it passes on the lead.
    pub stalled_disk: Duration,
    /// 10 s of silence, and the log is no longer kept for a peer.
    pub absence: Duration,
}

impl Timing {
    pub fn new(heartbeat: Duration) -> Timing {
        Timing {
            heartbeat,
            retry: heartbeat * 2,
            lease: heartbeat * 4,
            election: BackoffPolicy {
                first_min: heartbeat * 5,
                first_max: heartbeat * 8,
                longest: heartbeat * 64,
            },
            stagger: heartbeat / 2,
            touch: heartbeat * 6,
            proof: heartbeat * 14,
            quorum: heartbeat * 8,
            grace: heartbeat * 12,
            long_grace: heartbeat * 40,
            patience: heartbeat * 20,
            stalled_disk: heartbeat * 40,
            absence: heartbeat * 200,
        }
    }
}

/// Time that leaves out what the process overslept.
///
/// A voter that was paused or starved has heard nothing because it was not listening, and must
/// not take that for the silence of others.
pub(crate) struct AwakeClock {
    real: Time,
    awake: Time,
    /// When the caller was asked to poll, in awake time.
    due: Time,
    /// Lateness that still counts.
    slack: Duration,
}

impl AwakeClock {
    pub fn new(now: Time, slack: Duration) -> AwakeClock {
        AwakeClock { real: now, awake: now, due: now, slack }
    }

    pub fn advance(&mut self, real: Time) {
        self.awake += (real - self.real).min((self.due - self.awake) + self.slack);
        self.real = self.real.max(real);
    }

    pub fn now(&self) -> Time {
        self.awake
    }

    pub fn real(&self) -> Time {
        self.real
    }

    /// Returns the real time at which `due` comes.
    pub fn sleep_until(&mut self, due: Time) -> Time {
        self.due = due;
        self.real + (due - self.awake)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pause_counts_for_no_more_than_the_slack() {
        let mut clock = AwakeClock::new(Time(0), Duration::from_nanos(10));
        clock.sleep_until(Time(50));
        clock.advance(Time(55));
        assert_eq!(clock.now(), Time(55));
        clock.sleep_until(Time(100));
        clock.advance(Time(9000));
        assert_eq!(clock.now(), Time(110));
        assert_eq!(clock.sleep_until(Time(150)), Time(9040));
    }
}
