//! Finding out whether the leader is the slow one, so that it can [give way](crate::leader::progress).

use std::time::Duration;

use chunkcast_wire::{NetOut, ServerId, Time};

use super::{TICK, VoterCore};
use crate::comparison::Comparison;
use crate::leader::progress::LagCause;
use crate::voter_message::VoterMessage;

/// A standing delay is one that met two probes in a row, so stalls that explain it come once a tick.
const STALL_HOLDS: Duration = TICK;

impl VoterCore {
    pub(super) fn watch_progress(&mut self, now: Time, net: &mut NetOut) {
        let waited = self.applier.checkpoint_waited(now);
        if let Some(leader_state) = &self.leader_state {
            let crawls = |server| self.peers.crawl(now, server).is_some();
            leader_state.give_way_if_held_up(now, &mut self.replica, waited, &crawls);
        } else if let Some(leader) = self.other_leader() {
            let checkpoint = waited.max(self.applier.last_checkpoint_took);
            let is_choked = self.comparison.as_ref().is_some_and(|it| it.blames_leader(now));
            let lag_cause = LagCause { checkpoint, is_choked };
            if lag_cause.is_worth_telling() {
                self.say(now, leader, &VoterMessage::Hindered(lag_cause), net);
            }
        }
    }

    /// Only its sender sees that a stream crawls, and only a follower can try the other paths.
    pub(super) fn compare_paths(&mut self, now: Time, net: &mut NetOut) {
        let leader = self.other_leader();
        self.comparison.take_if(|it| !it.is_current(now, leader));
        let seats = self.other_seats();
        let delays = Vec::from_iter(seats.iter().map(|&it| self.peers.standing_delay(now, it)));
        let most_wait = delays.iter().flatten().count() > self.replica.seats().voters.len() / 2;
        for (server, delay) in seats.into_iter().zip(delays) {
            if let Some(delay) = delay.filter(|_| most_wait && self.leader_state.is_some()) {
                self.say(now, server, &VoterMessage::Delayed(delay), net);
            }
            match self.peers.crawl(now, server) {
                Some(pace) if self.leader_state.is_some() => {
                    self.say(now, server, &VoterMessage::Crawling(pace), net)
                }
                Some(pace) if leader == Some(server) => self.on_crawl(now, server, pace),
                _ => {}
            }
            self.try_path(now, server, net);
        }
    }

    pub(super) fn try_path(&mut self, now: Time, to: ServerId, net: &mut NetOut) {
        if let Some(bytes) = self.comparison.as_mut().and_then(|it| it.next_trial(now, to)) {
            self.peers.send_trial(now, to, bytes, net);
        }
    }

    pub(super) fn on_delay(
        &mut self,
        now: Time,
        leader: ServerId,
        delay: Duration,
        net: &mut NetOut,
    ) {
        // Our own stalls delay the leader's echoes too, and all the trials can fit between two.
        if self.stalled_at.is_some_and(|at| now - at < STALL_HOLDS) {
            return;
        }
        self.comparison.take_if(|it| !it.is_current(now, Some(leader)));
        self.comparison.get_or_insert(Comparison::new(now, leader, delay)).on_delay(now, delay);
        self.compare_paths(now, net);
    }

    pub(super) fn on_trial_ended(
        &mut self,
        now: Time,
        with: ServerId,
        took: Duration,
        net: &mut NetOut,
    ) {
        let Some(comparison) = &mut self.comparison else { return };
        let is_urgent = comparison.is_urgent(now);
        comparison.on_trial_ended(now, with, took);
        match comparison.blames_leader(now) {
            true if is_urgent => self.watch_progress(now, net),
            false if is_urgent => self.try_path(now, with, net),
            _ => {}
        }
    }

    pub(super) fn on_crawl(&mut self, now: Time, leader: ServerId, pace: Duration) {
        self.comparison.get_or_insert(Comparison::new(now, leader, pace)).on_crawl(now, pace);
    }
}
