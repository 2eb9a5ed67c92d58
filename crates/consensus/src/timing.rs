//! Timers. They decide how soon things happen, never whether they are safe.

use std::time::Duration;

use chunkcast_wire::{BackoffPolicy, SeatId, Time, TimeoutBounds, TimeoutEstimator};

/// Every timeout, as a multiple of the heartbeat. The comments give them at 50 ms.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Timing {
    pub heartbeat: Duration,
    /// 20 ms between heartbeats while there are writes, if each is answered in that time.
    pub busy_heartbeat: Duration,
    /// 10 ms that a voter listens on, once it is awake and finds the leader's time nearly up.
    pub last_chance: Duration,
    /// 100 ms between repeats of a question.
    pub retry: Duration,
    /// 200 ms after hearing from the leader, a voter still ignores candidates, and keeps its floor.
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
    /// 2 s out of touch, and it steps down too, although late answers keep coming.
    pub out_of_touch: Duration,
    /// 600 ms that a restarted voter waits for a leader, and for the voters that are slow.
    pub grace: Duration,
    /// 2 s that it waits for a leader whom others can hear.
    pub long_grace: Duration,
    /// 1 s until a read fails, or a snapshot is asked for again.
    pub patience: Duration,
    /// 2 s that a leader waits for one write to its own disk, before it passes on the lead.
    pub stalled_disk: Duration,
    /// 10 s of silence, and a peer is absent: the log is kept for it only while there is room.
    pub absence: Duration,
}

impl Timing {
    pub fn new(heartbeat: Duration) -> Timing {
        Timing {
            heartbeat,
            busy_heartbeat: heartbeat * 2 / 5,
            last_chance: heartbeat / 5,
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
            out_of_touch: heartbeat * 40,
            grace: heartbeat * 12,
            long_grace: heartbeat * 40,
            patience: heartbeat * 20,
            stalled_disk: heartbeat * 40,
            absence: heartbeat * 200,
        }
    }

    /// For a leader that has been heard without fail. A voter stands once it is 25 to 100 ms overdue, and
    /// the lease ends 10 ms earlier.
    pub fn for_punctual_leader(self, Due { gap, margin }: Due) -> Timing {
        let first_min = gap + margin;
        let first_max = first_min + margin * 3 / 20;
        Timing {
            election: BackoffPolicy { first_min, first_max, ..self.election },
            lease: first_min - self.last_chance,
            ..self
        }
    }

    /// The same timeouts, with those that wait for a heartbeat or its answer longer by `slack`.
    pub fn with_slack(self, slack: Duration) -> Timing {
        let BackoffPolicy { first_min, first_max, longest } = self.election;
        Timing {
            election: BackoffPolicy {
                first_min: first_min + slack,
                first_max: first_max + slack,
                longest,
            },
            lease: self.lease + slack,
            touch: self.touch + slack,
            quorum: self.quorum + slack,
            ..self
        }
    }
}

/// Learns how irregular the heartbeats are, or at the leader their answers.
///
/// On hosts that are short of processor time, heartbeats come in bursts with long gaps between. An
/// election cures none of that and adds to the load, so the timeouts then get some slack. While the
/// gaps stay under two heartbeats there is none, and a leader that stops is replaced as soon as ever.
pub(crate) struct HeartbeatGaps {
    heartbeat: Duration,
    estimator: TimeoutEstimator,
    /// The term in which the other side was last heard, and when.
    heard: Option<(u64, Time)>,
    /// Reads cause many extra heartbeats, so only the longest gap of each period is a sample.
    longest: Duration,
    sampled_at: Time,
}

impl HeartbeatGaps {
    pub fn new(heartbeat: Duration) -> HeartbeatGaps {
        let usual = heartbeat * 2;
        let bounds = TimeoutBounds { min: usual, initial: usual, max: heartbeat * 14 };
        let mut estimator = TimeoutEstimator::new(bounds);
        // The first sample sets a wide deviation, which would give slack to a healthy new cluster.
        estimator.on_sample(heartbeat / 2);
        HeartbeatGaps {
            heartbeat,
            estimator,
            heard: None,
            longest: Duration::ZERO,
            sampled_at: Time::ZERO,
        }
    }

    pub fn on_heard(&mut self, term: u64, at: Time) {
        if let Some((_, before)) = self.heard.replace((term, at)).filter(|(old, _)| *old == term) {
            self.longest = self.longest.max(at - before);
            if at - self.sampled_at >= self.heartbeat {
                self.sampled_at = at;
                self.estimator.on_sample(std::mem::take(&mut self.longest));
            }
        }
    }

    /// At most twelve heartbeats.
    pub fn slack(&self) -> Duration {
        self.estimator.timeout() - self.heartbeat * 2
    }
}

/// When a punctual leader is next heard, and how much later it is given up.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Due {
    gap: Duration,
    margin: Duration,
}

/// Learns whether leaders are so punctual that a short silence means that one has stopped.
///
/// Hosts that are short of processor time stall again and again, so one late heartbeat is remembered
/// for far longer than by [`HeartbeatGaps`]. So is a leader that speaks soon after it was replaced.
///
/// Writers wait for a busy leader, and it is heard so often that its worst lateness is soon known. So it is
/// given only a multiple of that.
#[derive(Default)]
pub(crate) struct Punctuality {
    heartbeat: Duration,
    /// The present leader and the one before, and when each was last heard as such.
    leader: Option<(SeatId, Time)>,
    former_leader: Option<(SeatId, Time)>,
    /// The longest gap of this span of two heartbeats, and of the one before.
    gaps: [Duration; 2],
    span_began: Time,
    punctual_from: Time,
    /// A new leader is on trial until then, or until it has been heard so many more times.
    trial: (Time, u32),
    /// When the leader last sent new entries.
    appended_at: Option<Time>,
    /// When it is due, if it is busy.
    busy_due_at: Option<Time>,
    /// The most by which a busy leader has been late, and until when that is remembered.
    lateness: (Duration, Time),
    /// How often a busy leader has been heard.
    busy_hearings: u32,
}

impl Punctuality {
    /// In heartbeats: 2 s for a new leader, and 30 s after a late one.
    const PROBATION: u32 = 40;
    const PROBATION_AFTER_LATENESS: u32 = 600;
    /// A busy leader shows its punctuality sooner, and its loss costs more.
    const TRIAL_HEARINGS: u32 = 256;
    /// A silence of 1 s is an outage, which no timeout would have waited for.
    const OUTAGE: u32 = 20;
    /// A busy leader's margin is this multiple of its worst lateness.
    const MARGIN: u32 = 6;

    pub fn new(heartbeat: Duration) -> Punctuality {
        Punctuality { heartbeat, ..Punctuality::default() }
    }

    pub fn on_entries(&mut self, now: Time) {
        self.appended_at = Some(now);
    }

    pub fn on_message(&mut self, from: SeatId, now: Time) {
        if let Some((_, heard_at)) = self.former_leader.take_if(|(seat, _)| *seat == from) {
            self.on_late(now - heard_at, now);
        }
    }

    /// Returns when the leader is next due, if it is punctual.
    pub fn on_leader_heard(&mut self, leader: SeatId, now: Time) -> Option<Due> {
        let busy_due_at = self.busy_due_at.take();
        if now - self.span_began >= self.heartbeat * 2 {
            (self.span_began, self.gaps) = (now, [Duration::ZERO, self.gaps[0]]);
        }
        match self.leader.replace((leader, now)) {
            Some((seat, heard_at)) if seat == leader => {
                self.gaps[0] = self.gaps[0].max(now - heard_at);
                busy_due_at.inspect(|&due_at| self.on_busy_leader_heard(now - due_at, now));
                if now - heard_at > self.heartbeat * 3 / 2 {
                    self.on_late(now - heard_at, now);
                }
            }
            former_leader => {
                self.former_leader = former_leader;
                self.trial = (now + self.heartbeat * Self::PROBATION, Self::TRIAL_HEARINGS);
            }
        }
        self.trial.1 = self.trial.1.saturating_sub(1);
        let is_on_trial = now < self.trial.0 && self.trial.1 > 0;
        let due = self.next_due(now);
        (now >= self.punctual_from && !is_on_trial).then_some(due)
    }

    fn on_busy_leader_heard(&mut self, late_by: Duration, now: Time) {
        self.busy_hearings = self.busy_hearings.saturating_add(1);
        // Lateness that is half as bad renews the memory.
        let (worst, until) = self.lateness;
        if late_by >= worst / 2 || now >= until {
            let worst = if now < until { worst.max(late_by) } else { late_by.max(worst / 2) };
            self.lateness = (worst, now + self.heartbeat * Self::PROBATION_AFTER_LATENESS);
        }
    }

    fn next_due(&mut self, now: Time) -> Due {
        let Timing { heartbeat, busy_heartbeat, patience, .. } = Timing::new(self.heartbeat);
        let usual = Due { gap: self.gaps[0].max(self.gaps[1]), margin: heartbeat * 2 };
        // It stays busy for `patience` after its last proposal.
        let has_entries = self.appended_at.is_some_and(|at| now - at < patience / 2);
        if !has_entries || usual.gap > busy_heartbeat * 2 {
            return usual;
        }
        self.busy_due_at = Some(now + busy_heartbeat);
        let margin = (self.lateness.0 * Self::MARGIN).max(heartbeat / 2);
        let is_known = self.busy_hearings >= Self::TRIAL_HEARINGS;
        match is_known && busy_heartbeat + margin < usual.gap + usual.margin {
            true => Due { gap: busy_heartbeat, margin },
            false => usual,
        }
    }

    fn on_late(&mut self, silence: Duration, now: Time) {
        let is_outage = silence >= self.heartbeat * Self::OUTAGE;
        let heartbeats = if is_outage { Self::PROBATION } else { Self::PROBATION_AFTER_LATENESS };
        self.put_on_probation(heartbeats, now);
    }

    fn put_on_probation(&mut self, heartbeats: u32, now: Time) {
        self.punctual_from = self.punctual_from.max(now + self.heartbeat * heartbeats);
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
    fn only_a_busy_leader_is_punctual_within_half_a_second() {
        for (gap_ms, is_punctual) in [(1, true), (20, false)] {
            let mut punctuality = Punctuality::new(Duration::from_millis(50));
            let mut gap = None;
            for ms in (0..500).step_by(gap_ms) {
                gap = punctuality.on_leader_heard(SeatId(1), Time(ms * 1_000_000));
            }
            assert_eq!(gap.is_some(), is_punctual);
        }
    }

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
