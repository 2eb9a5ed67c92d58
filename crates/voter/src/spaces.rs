//! How much room each server has, and which are full.
//!
//! Servers tell their voters, who pass it on to the leader. The leader tells the voters which
//! servers are full, and they tell their writers, who then waste no transfer on finding out. None
//! of this is in the log: it is advice, and a server that is full refuses writes by itself.

use std::collections::{BTreeMap, BTreeSet};

use chunkcast_wire::timeouts::REPEAT_SPACE_REPORTS;
use chunkcast_wire::{ServerId, Space, Time};

#[derive(Default)]
pub(crate) struct Spaces {
    /// Complete only on the leader.
    reports: BTreeMap<ServerId, Space>,
    changed: BTreeSet<ServerId>,
    /// As the leader last said.
    full: Vec<ServerId>,
    repeat_at: Time,
}

impl Spaces {
    pub fn get(&self, server: ServerId) -> Option<Space> {
        self.reports.get(&server).copied()
    }

    pub fn full(&self) -> &[ServerId] {
        &self.full
    }

    pub fn on_report(&mut self, server: ServerId, space: Space) {
        self.reports.insert(server, space);
        self.changed.insert(server);
    }

    /// Returns whether the list is news.
    pub fn set_full(&mut self, full: Vec<ServerId>) -> bool {
        std::mem::replace(&mut self.full, full) != self.full
    }

    pub fn on_new_leader(&mut self) {
        self.repeat_at = Time::ZERO;
    }

    /// For a follower: what to tell the leader now. It forgets the servers that have gone to other
    /// voters, so that it never passes on an old report for a new one.
    pub fn take_reports(&mut self, now: Time, attached: &[ServerId]) -> Vec<(ServerId, Space)> {
        self.reports.retain(|server, _| attached.binary_search(server).is_ok());
        let (changed, repeat) = (std::mem::take(&mut self.changed), self.take_repeat(now));
        let news = self.reports.iter().filter(|(server, _)| repeat || changed.contains(server));
        news.map(|(&server, &space)| (server, space)).collect()
    }

    /// For the leader: the full servers, if the voters should be told now. Until a server's report
    /// reaches a new leader, what the last leader said of it stands.
    pub fn take_full(&mut self, now: Time) -> Option<Vec<ServerId>> {
        self.changed.clear();
        let reported = self.reports.iter().filter(|(_, space)| space.is_full()).map(|(id, _)| id);
        let unheard = self.full.iter().filter(|server| !self.reports.contains_key(server));
        let full = Vec::from_iter(BTreeSet::from_iter(reported.chain(unheard).copied()));
        (self.take_repeat(now) || full != self.full).then_some(full)
    }

    fn take_repeat(&mut self, now: Time) -> bool {
        let due = now >= self.repeat_at;
        if due {
            self.repeat_at = now + REPEAT_SPACE_REPORTS;
        }
        due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_leader_takes_a_server_for_full_until_it_hears_otherwise() {
        let (mut spaces, [a, b]) = (Spaces::default(), [1, 2].map(ServerId));
        spaces.set_full(vec![a, b]);
        spaces.on_report(a, Space { free_bytes: 1, ..Space::default() });
        assert_eq!(spaces.take_full(Time::ZERO), Some(vec![b]));
        assert!(spaces.set_full(vec![b]));
        assert_eq!(spaces.take_full(Time::ZERO), None);
    }
}
