//! Finding out whether another voter would lead [far better](crate::races), and electing it.

use chunkcast_wire::{NetOut, ServerId, Time};

use super::VoterCore;
use crate::leader::progress::LagCause;
use crate::voter_message::VoterMessage;

impl VoterCore {
    pub(super) fn watch_progress(&mut self, now: Time, net: &mut NetOut) {
        let waited = self.applier.checkpoint_waited(now);
        if let Some(leader_state) = &mut self.leader_state {
            leader_state.give_way_if_held_up(now, &mut self.replica, waited);
        } else if let Some(leader) = self.other_leader() {
            let checkpoint = waited.max(self.applier.last_checkpoint_took);
            let lag_cause = LagCause { checkpoint };
            if lag_cause.is_worth_telling() {
                self.say(now, leader, &VoterMessage::Hindered(lag_cause), net);
            }
        }
    }

    /// Returns when to call again.
    pub(super) fn race_the_leader(&mut self, now: Time, net: &mut NetOut) -> Time {
        let (term, me, seats) = (self.replica.term(), self.config.me, self.replica.seats());
        let leader = self.other_leader().filter(|_| seats.votes(self.replica.seat()));
        self.races.follow(term, leader);
        if leader.is_none() {
            return Time::NEVER;
        }
        let voters = Vec::from_iter(seats.voters.values().copied().filter(|&it| it != me));
        let mut laps = Vec::new();
        let wake = self.races.poll(now, &voters, |to, padding| laps.push((to, padding)));
        for (to, bytes) in laps {
            let lap = VoterMessage::Lap { sent_ns: now.0, padding: vec![0; bytes].into() };
            self.say(now, to, &lap, net);
        }
        self.weigh_blame(now);
        if !self.scrubber.is_damaged() && self.races.take_telling(now) {
            voters.iter().for_each(|&to| self.say(now, to, &VoterMessage::Blame { term }, net));
            // If the others stood on hearing this, all would stand at once and split the vote.
            self.replica.stand_if_quicker(now);
        }
        wake
    }

    fn others_who_blame(&self, now: Time) -> usize {
        let voters = self.replica.seats().voters.values();
        voters.filter(|&&it| self.races.is_seconded_by(now, it)).count()
    }

    /// A minority does not stand, since its clients would then turn to the slow leader. Nor does a voter
    /// with a damaged table.
    fn weigh_blame(&mut self, now: Time) {
        let others = self.others_who_blame(now);
        let is_quicker = match self.races.blames_leader(now) && !self.scrubber.is_damaged() {
            true => (others + 1 >= self.replica.seats().majority()).then_some(true),
            false => (others > 0).then_some(false),
        };
        self.replica.doubt_leader(is_quicker);
    }

    pub(super) fn on_blame(&mut self, now: Time, by: ServerId) {
        self.races.on_seconded(now, by);
        if !self.replica.is_leader() {
            self.weigh_blame(now);
        } else if self.others_who_blame(now) >= self.replica.seats().majority() {
            tracing::error!(
                "messages to or from most voters crawl or are lost, or this process is mostly \
                 stopped; see `doctor`"
            );
            self.replica.step_aside(now);
        }
    }
}
