//! Knowing whether a majority of the voters is in reach.
//!
//! Each pong says how long ago the voter last had proof of a majority. If the ping left at time `t`
//! and that age is `a`, then this node could reach a majority at or after `t - a`, however long any
//! message was delayed. The node keeps the latest such time, from any voter, and the majority counts
//! as lost only when a newer proof is long overdue. A slow voter, an election or a change of voter
//! thus cannot cause `no-majority`, and no late message can put it off.

use std::ops::Range;
use std::time::Duration;

use chunkcast_wire::{Time, timeouts};

pub struct MajorityWatch {
    /// A majority was in reach at or after this time. It is the node's start until there is a proof.
    proven_at: Time,
    has_proof: bool,
    /// The latest period in which the node sent heartbeats at a writer's rate.
    writing: Range<Time>,
    /// The majority does not count as lost before this, because the node itself was stalled.
    asks_until: Time,
}

impl MajorityWatch {
    pub fn new(now: Time) -> MajorityWatch {
        MajorityWatch { proven_at: now, has_proof: false, writing: now..now, asks_until: now }
    }

    pub fn proven_at(&self) -> Time {
        self.proven_at
    }

    /// Whether a majority has been in reach since the node started.
    pub fn has_proof(&self) -> bool {
        self.has_proof
    }

    pub fn on_proof(&mut self, proven_at: Time) {
        self.has_proof |= proven_at > self.proven_at;
        self.proven_at = self.proven_at.max(proven_at);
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
        if now - due_at > timeouts::OWN_STALL {
            let stalled_from = due_at + timeouts::OWN_STALL;
            let asked_enough_at = self.proof_due_at(now) + timeouts::ASK_FOR_PROOF;
            let left = asked_enough_at.max(self.asks_until) - stalled_from;
            self.asks_until = now + left.min(timeouts::ASK_FOR_PROOF);
        }
    }

    pub fn is_fresh(&self, now: Time) -> bool {
        self.has_proof && now < self.proof_due_at(now) + timeouts::ASK_FOR_PROOF
    }

    pub fn is_lost(&self, now: Time) -> bool {
        now >= self.asks_until.max(self.proof_due_at(now) + timeouts::LATE_PROOF)
    }

    /// When a healthy cluster would have renewed the proof at the latest.
    fn proof_due_at(&self, now: Time) -> Time {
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
