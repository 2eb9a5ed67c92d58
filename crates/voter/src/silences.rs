//! For how long those whom the log awaits after a power cut have been silent.
//!
//! `resume` gives them a few seconds, since one that runs may know that the log went back. The voter
//! counts that time, so that it need not begin when the operator does.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use chunkcast_wire::{ServerId, Time};

/// A server that runs answers sooner than this. One that takes longer was starting, and so may others be.
const LATECOMER_AFTER: Duration = Duration::from_secs(1);
/// The roll call follows the wait for voters within this time, or else it has nothing to do with that.
const LONGEST_GAP: Duration = Duration::from_secs(3);

/// What the log waits for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Phase {
    Voters,
    /// The term of the leader that counts, and the roll call's number.
    RollCall(u64, u64),
}

/// The cluster's servers bound each collection.
#[derive(Default)]
pub(crate) struct Silences {
    /// What was last awaited, and when.
    phase: Option<(Phase, Time)>,
    /// When each was first awaited, and since when it counts as silent.
    awaited: BTreeMap<ServerId, (Time, Time)>,
    /// The same for those that were awaited as voters and have not answered since. Each voter's doubt may
    /// begin the roll call anew, and a server that is off has no chance then that it did not have before.
    absent_voters: BTreeMap<ServerId, (Time, Time)>,
    /// Those that have connected since this voter opened.
    met: BTreeSet<ServerId>,
}

impl Silences {
    pub fn on_stream_from(&mut self, server: ServerId) {
        self.met.insert(server);
    }

    /// Call at each tick of a wait. The `awaited` have been silent for `at_least` so long.
    pub fn observe(&mut self, now: Time, phase: Phase, awaited: &[ServerId], at_least: Duration) {
        let last = self.phase.replace((phase, now)).filter(|&(_, at)| now - at <= LONGEST_GAP);
        match last {
            Some((last, _)) if last == phase => {}
            Some((Phase::Voters, _)) => self.absent_voters = std::mem::take(&mut self.awaited),
            Some(_) if phase != Phase::Voters => self.awaited.clear(),
            _ => (self.awaited, self.absent_voters) = Default::default(),
        }
        let answered = Vec::from_iter(self.awaited.extract_if(.., |it, _| !awaited.contains(it)));
        answered.iter().for_each(|(server, _)| _ = self.absent_voters.remove(server));
        if answered.iter().any(|(_, (first_at, _))| now - *first_at > LATECOMER_AFTER) {
            self.awaited.values_mut().for_each(|(_, since)| *since = now);
            self.absent_voters.clear();
        }
        let since = Time(now.0.saturating_sub(at_least.as_nanos() as u64));
        for &server in awaited {
            let earlier = self.absent_voters.get(&server).filter(|_| !self.met.contains(&server));
            self.awaited.entry(server).or_insert(earlier.copied().unwrap_or((now, since)));
        }
    }

    /// The shortest silence among the `awaited`.
    pub fn shortest(&self, now: Time, phase: Phase, awaited: &[ServerId]) -> Duration {
        let is_current = self.phase.is_some_and(|(it, at)| it == phase && now - at <= LONGEST_GAP);
        let known = |server| self.awaited.get(server).filter(|_| is_current);
        let silence = |server| known(server).map_or(Duration::ZERO, |&(_, since)| now - since);
        awaited.iter().map(silence).min().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROLL_CALL: Phase = Phase::RollCall(1, 1);

    /// Observes each second of the range, and returns the silence at the last.
    fn wait(silences: &mut Silences, seconds: (u64, u64), phase: Phase, awaited: &[u16]) -> u64 {
        let awaited = Vec::from_iter(awaited.iter().copied().map(ServerId));
        let at = |second| Time::ZERO + Duration::from_secs(second);
        for second in seconds.0..=seconds.1 {
            silences.observe(at(second), phase, &awaited, Duration::ZERO);
        }
        silences.shortest(at(seconds.1), phase, &awaited).as_secs()
    }

    #[test]
    fn a_voter_that_is_off_is_not_waited_for_again_in_the_roll_call() {
        let silences = &mut Silences::default();
        assert_eq!(wait(silences, (0, 4), Phase::Voters, &[3]), 4);
        assert_eq!(wait(silences, (5, 5), ROLL_CALL, &[3, 6, 7]), 0);
        assert_eq!(wait(silences, (6, 6), ROLL_CALL, &[3]), 6);
        assert_eq!(wait(silences, (7, 7), Phase::RollCall(1, 2), &[3]), 7);
        assert_eq!(wait(silences, (8, 8), Phase::RollCall(1, 2), &[]), 0);
        assert_eq!(wait(silences, (9, 9), Phase::RollCall(1, 3), &[3]), 0, "it has answered once");
    }

    #[test]
    fn a_server_that_runs_without_its_voter_gets_time_to_answer_the_roll_call() {
        let silences = &mut Silences::default();
        silences.on_stream_from(ServerId(3));
        assert_eq!(wait(silences, (0, 4), Phase::Voters, &[3]), 4);
        assert_eq!(wait(silences, (5, 6), ROLL_CALL, &[3]), 1);
    }

    #[test]
    fn the_count_begins_again_after_a_latecomer_a_new_leader_or_a_gap() {
        let silences = &mut Silences::default();
        assert_eq!(wait(silences, (0, 4), ROLL_CALL, &[5, 6]), 4);
        assert_eq!(wait(silences, (5, 7), ROLL_CALL, &[6]), 2);
        assert_eq!(wait(silences, (8, 9), Phase::RollCall(2, 1), &[6]), 1);
        assert_eq!(wait(silences, (20, 20), Phase::RollCall(2, 1), &[6]), 0);
    }
}
