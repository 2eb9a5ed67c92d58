//! Where the voter hands control to its [`Leader`], and sends what that returns.

use chunkcast_wire::{Message, NetOut, Time};

use super::VoterCore;
use crate::Out;
use crate::entries::propose_own;
use crate::leader::Leader;
use crate::voter_message::VoterMessage;

impl VoterCore {
    pub(super) fn follow_leadership(&mut self, now: Time, net: &mut NetOut) {
        let term = self.replica.is_leader().then(|| self.replica.term());
        if term != self.leader_state.as_ref().map(|leader_state| leader_state.term) {
            tracing::info!(
                term = self.replica.term(),
                leads = term.is_some(),
                "leadership changed"
            );
            let new = term.map(|_| Leader::new(now, &self.replica, &self.config));
            if let Some(old) = std::mem::replace(&mut self.leader_state, new) {
                old.healer.give_back(now, &mut self.survey.backlog);
            }
            self.outbound.abandon_all();
        }
        let in_touch = self.replica.leader_in_touch();
        in_touch.inspect(|_| self.last_led_at = now);
        if in_touch.is_some() && std::mem::replace(&mut self.reported_in, in_touch) != in_touch {
            self.spaces.on_new_leader();
            self.report_alive(now, net);
        }
    }

    pub(super) fn send_beacons(&mut self, now: Time, net: &mut NetOut) {
        let (committed, overloaded) = (self.replica.commit_index(), self.gauge.is_overloaded(true));
        let full = self.headroom.log_is_full;
        for server in self.other_seats() {
            self.say(now, server, &VoterMessage::Beacon { committed, overloaded, full }, net);
        }
    }

    /// The leader's share of a tick.
    pub(super) fn lead(&mut self, now: Time, net: &mut NetOut) {
        let may_propose = self.has_begun_epoch();
        let Some(leader) = &mut self.leader_state else { return };
        let needed = self.headroom.bytes_for_a_seat();
        let has_room = |server| self.spaces.get(server).is_none_or(|it| it.free_bytes >= needed);
        let short = self.headroom.short_voters(now, self.config.me);
        let state_machine = &self.applier.state_machine;
        if may_propose {
            leader.wanted_seats = self.config.wanted_seats(state_machine.map());
            leader.has_sound_table = !self.scrubber.is_damaged()
                && !self.missing_files.as_ref().is_some_and(|it| it.is_in_table);
            leader.is_rationed = self.headroom.is_rationed();
            let certificates = &mut self.voter_certificates;
            leader.tick(now, state_machine, &mut self.replica, certificates, &has_room, &short);
        }
        let servers = state_machine.map().members.keys().copied();
        let servers_up = servers.filter(|&it| leader.liveness.route(now, it).is_some()).collect();
        leader.healer.tick(now, servers_up, &mut self.survey.backlog);
        leader.healer.measure(now, &self.survey, &self.applier);
        self.survey.rotate();
        let (seats, majority) = (&state_machine.map().seats, self.replica.seats().majority());
        self.headroom.judge(now, self.config.me, seats, majority, &self.replica.peers());
        if may_propose && self.can_serve() && self.headroom.is_rationed() {
            self.propose_rationed();
        }
        self.send_beacons(now, net);
    }

    /// Returns whether it proposed anything.
    pub(super) fn hasten_copysets(&mut self, now: Time) -> bool {
        let may_propose = self.has_begun_epoch();
        let leader = self.leader_state.as_mut().filter(|_| may_propose);
        leader.is_some_and(|it| {
            it.hasten_copysets(now, &self.applier.state_machine, &mut self.replica)
        })
    }

    /// Tells servers what to rebuild, each through the voter that it is attached to. Returns when
    /// there may be more to tell.
    pub(super) fn heal(&mut self, now: Time, out: &mut Out) -> Time {
        let may_propose = self.has_begun_epoch();
        let Some(leader) = self.leader_state.as_mut().filter(|_| !self.headroom.is_rationed())
        else {
            return Time::NEVER;
        };
        let (survey, space) = (&mut self.survey, |server| self.spaces.get(server));
        let Some(advice) = leader.advise(now, &mut self.applier, survey, &space, out) else {
            return Time::NEVER;
        };
        // A move that is refused or lost leaves a surplus copy, which is freed.
        let active = self.applier.state_machine.active_version();
        let proposed =
            may_propose && propose_own(&mut self.replica, active, advice.commands).unwrap_or(false);
        let other_voter =
            |server| leader.liveness.route(now, server).filter(|&it| it != self.config.me);
        let (map, net) = (self.applier.state_machine.map(), &mut out.net);
        for (server, ids) in advice.show_receipts {
            match other_voter(server) {
                None => self.connections.tell(server, Message::ShowReceipts(ids), net),
                Some(voter) => {
                    self.peers.send(now, voter, &VoterMessage::ShowReceipts(server, ids), map, net)
                }
            }
        }
        for (server, records) in advice.rebuild {
            match other_voter(server) {
                None => self.connections.tell(server, Message::Rebuild(records), net),
                Some(voter) => {
                    self.peers.send(now, voter, &VoterMessage::Advice(server, records), map, net)
                }
            }
        }
        if proposed { now } else { leader.healer.next_round(&survey.backlog) }
    }
}
