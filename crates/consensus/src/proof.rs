//! Dating the proof that a majority stands, so that no delay can make old news look fresh.
//!
//! A heartbeat may wait in a socket, and a leader may wake from a freeze with answers still unread.
//! So proof is dated by when its *question* left, and on real clocks, which count a freeze.

use std::collections::VecDeque;

use chunkcast_wire::Time;

/// A leader without answers resigns long before it has begun so many rounds.
const MAX_OPEN_ROUNDS: usize = 256;

/// A leader's side: when it sent the newest round of heartbeats that a majority has answered.
#[derive(Default)]
pub(crate) struct MajorityProof {
    open: VecDeque<(u64, Time)>,
    dated: Option<Time>,
}

/// A follower's latest answer: when it left by that clock, and when it came by the leader's.
#[derive(Clone, Copy)]
pub(crate) struct Answered {
    pub sent: Time,
    pub came: Time,
}

impl MajorityProof {
    pub fn on_round(&mut self, now: Time, round: u64) {
        if self.open.len() == MAX_OPEN_ROUNDS {
            self.open.pop_front();
        }
        self.open.push_back((round, now));
    }

    /// Returns whether this is the first proof.
    pub fn on_confirmed(&mut self, confirmed: u64) -> bool {
        let before = self.dated;
        while let Some((_, began)) = self.open.pop_front_if(|(round, _)| *round <= confirmed) {
            self.dated = Some(began);
        }
        before.is_none() && self.dated.is_some()
    }

    pub fn dated(&self) -> Option<Time> {
        self.dated
    }

    /// A time on the follower's clock, at or after which it was heard and the majority stood.
    pub fn dated_for(&self, answered: Answered) -> Option<Time> {
        let older_by = answered.came - self.dated?;
        Some(Time(answered.sent.0.saturating_sub(older_by.as_nanos() as u64)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn proof_is_as_old_as_its_question_on_either_clock() {
        let mut proof = MajorityProof::default();
        (1..=3).for_each(|round| proof.on_round(Time(100 * round), round));
        assert!(!proof.on_confirmed(0) && proof.on_confirmed(2) && !proof.on_confirmed(2));
        assert_eq!(proof.dated(), Some(Time(200)));
        let heard_at = |came| proof.dated_for(Answered { sent: Time(9000), came: Time(came) });
        assert_eq!([heard_at(150), heard_at(700)], [Some(Time(9000)), Some(Time(8500))]);
    }
}
