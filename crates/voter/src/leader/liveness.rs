//! The leader's view of which servers are alive, from the voters that they are attached to.
//!
//! It decides only when to propose a fence. A wrong guess costs a rebuild, never a wrong answer.
//!
//! The wait for a dead server is ten minutes by default, and leaders may change more often than that.
//! So each leader records the silences that it has counted in the log, and the next goes on from there.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use chunkcast_placement::StateMachine;
use chunkcast_wire::timeouts::{SERVER_CHANGES_VOTER, SERVER_UP};
use chunkcast_wire::{Admission, ServerId, Session, Time};

#[derive(Default)]
pub(crate) struct Liveness {
    /// No silence counts from before this: when the leader began to listen without a break.
    since: Time,
    /// The silences that earlier leaders counted, for servers that this one has not heard from.
    /// `None` until this leader has applied all that they committed.
    inherited: Option<BTreeMap<ServerId, Duration>>,
    /// When each server was last reported, and by which voter.
    sightings: BTreeMap<ServerId, (Time, ServerId)>,
    /// The same, but only of processes that the log has admitted. No other has the copies that it counts.
    admitted_sightings: BTreeMap<ServerId, (Time, ServerId)>,
    /// Servers that were given a session, and have yet to show it.
    newly_admitted: BTreeSet<ServerId>,
    /// The voters whose streams have broken since they last reported.
    lost_voters: BTreeSet<ServerId>,
    /// When each voter last reported.
    reports: BTreeMap<ServerId, Time>,
    /// When each server last registered, which is a sign of life too.
    admissions: BTreeMap<ServerId, Time>,
    /// The session of each server's process, and the voter that reported it.
    sessions: BTreeMap<ServerId, (Session, ServerId)>,
    /// When each server was last said to lack the descriptors or memory for its voter.
    shortages: BTreeMap<ServerId, Time>,
}

impl Liveness {
    pub fn new(now: Time) -> Liveness {
        Liveness { since: now, ..Liveness::default() }
    }

    /// Takes over the silences in the log, once. Call it only when the state machine is current.
    pub fn inherit(&mut self, state_machine: &StateMachine) {
        self.inherited.get_or_insert_with(|| state_machine.silences().collect());
    }

    /// Whether this leader has listened for long enough to have heard from a server that is back.
    /// Until then it must not fence one for a silence that others counted.
    pub fn has_listened(&self, now: Time, repair_after: Duration) -> bool {
        now - self.since >= SERVER_CHANGES_VOTER.min(repair_after)
    }

    pub fn on_report(&mut self, now: Time, voter: ServerId, servers: &[ServerId]) {
        self.reports.insert(voter, now);
        self.sightings.extend(servers.iter().map(|&server| (server, (now, voter))));
        self.lost_voters.remove(&voter);
        let admitted = servers
            .iter()
            .filter(|it| self.sessions.contains_key(it) || self.newly_admitted.contains(it));
        self.admitted_sightings.extend(admitted.map(|&server| (server, (now, voter))));
    }

    pub fn on_shortages(&mut self, now: Time, servers: &[ServerId]) {
        self.shortages.extend(servers.iter().map(|&server| (server, now)));
    }

    pub fn is_in_shortage(&self, now: Time, server: ServerId) -> bool {
        self.shortages.get(&server).is_some_and(|&at| now - at <= SERVER_CHANGES_VOTER)
    }

    pub fn on_sessions(&mut self, voter: ServerId, sessions: &[(ServerId, Option<Session>)]) {
        for &(server, session) in sessions {
            match session {
                Some(session) => {
                    self.newly_admitted.remove(&server);
                    self.sessions.insert(server, (session, voter))
                }
                None => self.sessions.remove(&server),
            };
        }
    }

    /// It cannot say any more which of its servers have gone.
    pub fn on_voter_lost(&mut self, voter: ServerId) {
        self.sessions.retain(|_, (_, reporter)| *reporter != voter);
        self.lost_voters.insert(voter);
    }

    /// The session of the process that is up under this name.
    pub fn session(&self, now: Time, server: ServerId) -> Option<Session> {
        self.route(now, server).and(self.sessions.get(&server)).map(|&(session, _)| session)
    }

    pub fn on_admitted(&mut self, now: Time, server: ServerId, admission: &Admission) {
        if let Admission::Welcome { .. } = admission {
            self.admissions.insert(server, now);
            self.newly_admitted.insert(server);
        } else {
            self.newly_admitted.remove(&server);
        }
    }

    /// The voter through which `server` can be reached, if it is up.
    pub fn route(&self, now: Time, server: ServerId) -> Option<ServerId> {
        self.sightings
            .get(&server)
            .filter(|(at, _)| now - *at <= SERVER_UP)
            .map(|(_, voter)| *voter)
    }

    /// Whether `server` may have lost its voter, and not have reached another yet.
    pub fn may_be_moving(&self, now: Time, server: ServerId) -> bool {
        match self.sightings.get(&server) {
            Some(&(at, voter)) => {
                (self.lost_voters.contains(&voter) || now - self.reports[&voter] > SERVER_UP)
                    && self.is_orphaned(server, (at, voter))
                    && now - at < SERVER_CHANGES_VOTER
            }
            None => {
                now - self.since < SERVER_CHANGES_VOTER
                    && self.inherited.as_ref().is_none_or(|it| !it.contains_key(&server))
            }
        }
    }

    /// Whether the voter fell silent at about the same time, so that the server may be fine.
    fn is_orphaned(&self, server: ServerId, (at, voter): (Time, ServerId)) -> bool {
        voter != server && self.reports[&voter] - at <= SERVER_UP
    }

    /// For how long `server` has been silent through its own fault.
    pub fn silence(&self, now: Time, server: ServerId) -> Duration {
        let sighted = self.admitted_sightings.get(&server).map(|&(at, voter)| {
            let orphaned = self.is_orphaned(server, (at, voter));
            if orphaned && now - at > SERVER_UP { at + SERVER_CHANGES_VOTER } else { at }
        });
        let admitted = self.admissions.get(&server).copied();
        match sighted.into_iter().chain(admitted).max() {
            Some(heard) => now - heard.max(self.since),
            None => {
                let inherited = self.inherited.as_ref().and_then(|it| it.get(&server));
                (now - self.since) + inherited.copied().unwrap_or_default()
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_server_whose_voter_died_gets_time_to_move() {
        let at = |seconds| Time::ZERO + Duration::from_secs(seconds);
        let [dead_voter, live_voter, orphan, dead, unseen] = [0, 1, 2, 3, 4].map(ServerId);
        let mut liveness = Liveness::new(at(10));
        liveness.on_sessions(dead_voter, &[(dead_voter, Some(1)), (orphan, Some(1))]);
        liveness.on_sessions(live_voter, &[(dead, Some(1))]);
        liveness.on_report(at(11), dead_voter, &[dead_voter, orphan]);
        liveness.on_report(at(11), live_voter, &[dead]);
        assert_eq!(liveness.route(at(11), orphan), Some(dead_voter));
        liveness.on_report(at(15), live_voter, &[]);
        let silence = |server| liveness.silence(at(15), server).as_secs();
        assert_eq!([orphan, dead, dead_voter, unseen].map(silence), [1, 4, 4, 5]);
        assert_eq!(liveness.route(at(15), orphan), None);
    }
}
