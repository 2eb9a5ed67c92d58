//! Timing some claims of the attached servers, from their arrival here to their outcomes.
//!
//! That span has every queue of the log in it: this voter's, the leader's, and the entries that are yet to be applied.

use ahash::HashMap;
use chunkcast_placement::Notice;
use chunkcast_wire::{Claims, LogQueue, ServerId, Session, Time};

#[derive(Default)]
pub(crate) struct ClaimDelays {
    /// One claim of each server at a time. It is never iterated, so its order cannot change a run.
    timed: HashMap<ServerId, (Session, u64, Time)>,
    pub queue: LogQueue,
    /// The leader has yet to hear of the last period.
    pub has_news: bool,
    /// It has no use for that unless it has lately given this voter's servers work.
    pub is_wanted_until: Time,
    term: u64,
}

impl ClaimDelays {
    /// Another leader may be further away, and claims that waited for an election show no queue.
    pub fn follow_term(&mut self, term: u64) {
        if term != self.term {
            *self = ClaimDelays { term, ..ClaimDelays::default() };
        }
    }

    pub fn on_claims(&mut self, now: Time, claims: &Claims) {
        let Some(claim) = claims.claims.first() else { return };
        let new = (claims.session, claim.number, now);
        let timed = self.timed.entry(claims.server).or_insert(new);
        if timed.0 != claims.session {
            *timed = new;
        }
    }

    pub fn on_notice(&mut self, now: Time, notice: &Notice) {
        if let &Notice::Outcome { server, session, number, .. } = notice
            && let Some(&(timed_session, timed_number, since)) = self.timed.get(&server)
            && session == timed_session
            && number >= timed_number
        {
            self.timed.remove(&server);
            // One that was lost, or answered elsewhere, shows nothing.
            self.has_news |= number == timed_number && self.queue.on_answer(now, now - since);
        }
    }
}
