//! Finding out whether the leader is the slow one, so that it can [give way](crate::leader::progress).

use std::time::Duration;

use chunkcast_wire::{NetOut, ServerId, Time};

use super::{TICK, VoterCore};
use crate::comparison::Comparison;
use crate::leader::progress::LagCause;
use crate::voter_message::VoterMessage;

/// A follower must be stopped this many times less than the leader to be worth an election.
const STEADIER: u32 = 3;

impl VoterCore {
    pub(super) fn watch_progress(&mut self, now: Time, net: &mut NetOut) {
        let waited = self.applier.checkpoint_waited(now);
        if let Some(leader_state) = &mut self.leader_state {
            let crawls = |server| self.peers.crawl(now, server).is_some();
            leader_state.give_way_if_held_up(now, &mut self.replica, waited, &crawls);
        } else if let Some(leader) = self.other_leader() {
            let checkpoint = waited.max(self.applier.last_checkpoint_took);
            let is_choked = self.comparison.as_ref().is_some_and(|it| it.blames_leader(now))
                || self.outran_leader_at.is_some_and(|at| now - at < TICK);
            let lag_cause = LagCause { checkpoint, is_choked };
            if lag_cause.is_worth_telling() {
                let quick = self.comparison.iter().flat_map(Comparison::quick_followers);
                for server in Vec::from_iter(quick.chain([leader])) {
                    self.say(now, server, &VoterMessage::Hindered(lag_cause), net);
                }
            }
            self.weigh_blame(now);
        }
    }

    /// A minority does not stand, since its clients would then turn to the slow leader.
    pub(super) fn weigh_blame(&mut self, now: Time) {
        let (leader, seats) = (self.other_leader(), self.replica.seats());
        let comparison = self.comparison.as_ref().filter(|it| it.is_current(now, leader));
        let is_quicker = comparison.and_then(|it| {
            let blames = |server| server == self.config.me || it.is_seconded_by(now, server);
            let voters = seats.all().filter(|&(seat, server)| seats.votes(seat) && blames(server));
            match it.blames_leader(now) && !self.scrubber.is_damaged() {
                true => (voters.count() >= seats.majority()).then_some(true),
                false => Some(false),
            }
        });
        self.replica.doubt_leader(is_quicker);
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
            if let Some(span) = self.leader_state.as_ref().and(self.stalls.mostly_stopped(now)) {
                self.say(now, server, &VoterMessage::Stopped(span), net);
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
        // The leader counts the probes that have no echo yet, and cannot know that they waited here.
        if self.stalls.just_ended(now) >= TICK {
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
        took: (Duration, Duration),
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

    pub(super) fn on_leader_stopped(&mut self, now: Time, span: Duration, net: &mut NetOut) {
        if self.stalls.total(now) * STEADIER <= span {
            self.outran_leader_at = Some(now);
            self.watch_progress(now, net);
        }
    }

    pub(super) fn on_crawl(&mut self, now: Time, leader: ServerId, pace: Duration) {
        self.comparison.get_or_insert(Comparison::new(now, leader, pace)).on_crawl(now, pace);
    }
}
