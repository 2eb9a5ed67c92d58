//! Knowing whether a majority of the voters is in reach.
//!
//! Each pong says how long ago the voter last had proof of a majority. If the ping left at time `t`
//! and that age is `a`, then this node could reach a majority at or after `t - a`, however long any
//! message was delayed. The node keeps the latest such time, from any voter, and the majority counts
//! as lost only when a newer proof is long overdue. A slow voter, an election or a change of voter
//! thus cannot cause `no-majority`.
//!
//! If every proof is that late, their dates cannot tell a slow majority from one that has just gone.
//! But their *delay* can be measured, and a cut shows no delay: pongs stop, or come promptly with an
//! old date. So after a pong that was delayed, the node waits twice as long before it concludes.
//! A write cannot wait for that beyond the promised 2 s. It ends as `busy` if it began soon after the
//! newest proof, and otherwise as `no-majority`, since the cut may be 2 s older than the call.

use std::ops::Range;
use std::time::Duration;

use chunkcast_wire::{Time, timeouts};

pub struct MajorityWatch {
    /// A majority was in reach at or after this time. It is the node's start until there is a proof.
    proven_at: Time,
    has_proof: bool,
    /// The date and delay of the newest sign of a majority, which may be from before the node's start.
    newest: Option<(Time, Duration)>,
    /// The latest period in which the node sent heartbeats at a writer's rate.
    writing: Range<Time>,
    /// The majority does not count as lost before this, because the node itself was stalled.
    asks_until: Time,
    /// The latest period for which the node was due to run, and did not.
    stall: Range<Time>,
    /// Until then a newer proof may be on its way, judging by how long the earlier ones were.
    expects_until: Time,
    /// When a voter's answer, a proof or the node itself was last very late.
    strained_at: Option<Time>,
}

/// What a pong shows of the majority.
pub struct Proof {
    /// A majority was in reach at or after this time.
    pub dated: Time,
    /// Most voters have answered this node at or after this time, though they may not reach each other.
    pub answered_at: Option<Time>,
    /// When the pong came, and for how long the proof had been on its way at least.
    pub came_at: Time,
    pub delay: Duration,
}

/// What the state of the majority means for a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Quorum {
    /// A majority may well be in reach, and the write can wait.
    Awaited,
    /// Its proofs come so late that the write must end as `busy`, in case the majority has just gone.
    Slow,
    Lost,
}

impl MajorityWatch {
    pub fn new(now: Time) -> MajorityWatch {
        MajorityWatch {
            proven_at: now,
            has_proof: false,
            newest: None,
            writing: now..now,
            asks_until: now,
            stall: now..now,
            expects_until: now,
            strained_at: None,
        }
    }

    pub fn proven_at(&self) -> Time {
        self.proven_at
    }

    /// Whether a majority has been in reach since the node started.
    pub fn has_proof(&self) -> bool {
        self.has_proof
    }

    pub fn on_proof(&mut self, Proof { dated, answered_at, came_at, delay }: Proof) {
        self.on_delay(came_at, delay);
        if dated > self.proven_at {
            (self.has_proof, self.proven_at) = (true, dated);
        }
        // A starved voter's proof is as old as its stall, and its pong takes as long again.
        let dated =
            dated.max(answered_at.filter(|_| delay > timeouts::LATE_PROOF).unwrap_or(dated));
        if self.newest.is_some_and(|(at, _)| dated <= at) {
            return self.on_queue(came_at, delay);
        }
        self.newest = Some((dated, delay));
        self.expect_more(came_at, delay);
    }

    /// A queue that has grown since the newest proof explains why there is no newer one. A steady one
    /// does not, and a minority may have that too, and for ever.
    pub fn on_queue(&mut self, came_at: Time, delay: Duration) {
        if let Some((at, usual)) = self.newest
            && came_at - at <= timeouts::SLOW_MAJORITY
            && delay > usual + timeouts::PING.min
        {
            self.expect_more(came_at, delay);
        }
    }

    fn expect_more(&mut self, came_at: Time, delay: Duration) {
        // The queue may still be growing. The proof may also have waited a heartbeat to be asked for.
        let wait = (2 * delay).min(timeouts::SLOW_MAJORITY - self.heartbeat(came_at));
        self.expects_until = self.expects_until.max(came_at + wait);
    }

    /// Something has happened at `now`, this much later than it could have.
    pub fn on_delay(&mut self, now: Time, delay: Duration) {
        if delay > timeouts::PING.max {
            self.strained_at = Some(now);
        }
    }

    pub fn strained_at(&self) -> Option<Time> {
        self.strained_at
    }

    pub fn is_strained_since(&self, since: Time) -> bool {
        // A server that was judged silent just before still counts as silent.
        self.strained_at.is_some_and(|at| at + timeouts::LOOKUP_SILENT.max >= since)
    }

    /// Whether the next proof is late, but may well be on its way.
    pub fn is_slow(&self, now: Time) -> bool {
        now < self.expects_until && now > self.proof_due_at(now)
    }

    /// See [`super::Attachment::quorum`].
    pub fn quorum(&self, now: Time, call: Range<Time>) -> Quorum {
        let newest = self.newest.map_or(Time::ZERO, |(at, _)| at);
        let waits_until = call.start.max(newest) + timeouts::SLOW_MAJORITY;
        if !self.is_overdue(now) || (self.is_slow(now) && now < waits_until.min(call.end)) {
            Quorum::Awaited
        } else if self.is_slow(now) && call.start < newest + timeouts::SLOW_MAJORITY {
            Quorum::Slow
        } else {
            Quorum::Lost
        }
    }

    pub fn note_writing(&mut self, now: Time) {
        let start = if now <= self.writing.end { self.writing.start } else { now };
        self.writing = start..now + timeouts::WRITER_IDLE;
    }

    /// How often the voter in use should be pinged at present.
    pub fn heartbeat(&self, now: Time) -> Duration {
        if now < self.writing.end { timeouts::WRITER_HEARTBEAT } else { timeouts::HEARTBEAT }
    }

    /// A stall does not count as time spent asking for a proof. But it does not undo the asking that
    /// came before it, so a writer on a starved host still refuses in time.
    pub fn on_polled(&mut self, now: Time, due_at: Time) {
        if now - due_at > timeouts::PING.min {
            self.stall = due_at..now;
        }
        if now - due_at > timeouts::OWN_STALL {
            self.on_delay(now, now - due_at);
            let stalled_from = due_at + timeouts::OWN_STALL;
            let asked_enough_at = self.proof_due_at(now) + timeouts::ASK_FOR_PROOF;
            let left = asked_enough_at.max(self.asks_until) - stalled_from;
            self.asks_until = now + left.min(timeouts::ASK_FOR_PROOF);
        }
    }

    /// How much of the newest proof's age is due to the node's own latest stall.
    pub fn stalled_since_proof(&self) -> Duration {
        self.stall.end - self.stall.start.max(self.proven_at)
    }

    pub fn is_fresh(&self, now: Time) -> bool {
        self.has_proof && now < self.proof_due_at(now) + timeouts::ASK_FOR_PROOF
    }

    pub fn is_lost(&self, now: Time) -> bool {
        self.is_overdue(now) && !self.is_slow(now)
    }

    fn is_overdue(&self, now: Time) -> bool {
        now >= self.asks_until.max(self.proof_due_at(now) + timeouts::LATE_PROOF)
    }

    /// When a healthy cluster would have renewed the proof at the latest.
    pub fn proof_due_at(&self, now: Time) -> Time {
        let pinged_again_by = match self.has_proof {
            // A node that has just started pings at once.
            false => self.proven_at + timeouts::WRITER_HEARTBEAT,
            true => (self.proven_at + self.heartbeat(now))
                .max(self.writing.start)
                .min(self.proven_at + timeouts::HEARTBEAT),
        };
        pinged_again_by + timeouts::PEER_PROBE
    }
}
