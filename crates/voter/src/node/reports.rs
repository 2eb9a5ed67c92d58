//! What each voter tells the leader of the servers that are attached to it.

use chunkcast_wire::{Message, NetOut, ServerId, Time, timeouts};

use super::VoterCore;
use crate::voter_message::VoterMessage;

impl VoterCore {
    pub(super) fn report_alive(&mut self, now: Time, net: &mut NetOut) {
        let alive = self.connections.servers_heard_within(now, timeouts::LIVENESS_REPORT_COVERS);
        let sessions = alive.iter().map(|&server| (server, self.connections.session_of(server)));
        self.report_sessions(now, sessions.collect(), net);
        let damaged =
            (self.scrubber.is_damaged() || self.missing_files.is_some()).then(|| self.seat());
        let shortages = Vec::from_iter(std::mem::take(&mut self.shortages));
        if let Some(leader_state) = &mut self.leader_state {
            leader_state.liveness.on_report(now, self.config.me, &alive);
            leader_state.liveness.on_shortages(now, &shortages);
            if let Some(seat) = damaged {
                leader_state.on_damaged(seat);
            }
        } else if let Some(leader) = self.other_leader() {
            self.say(now, leader, &VoterMessage::Alive(alive), net);
            if !shortages.is_empty() {
                self.say(now, leader, &VoterMessage::Shortages(shortages), net);
            }
            if let Some(seat) = damaged {
                self.say(now, leader, &VoterMessage::TableDamaged(seat), net);
            }
        }
        self.share_spaces(now, net);
    }

    /// The leader sizes the budget of background work by it.
    pub(super) fn report_log_queue(&mut self, now: Time, net: &mut NetOut) {
        self.claim_delays.follow_term(self.replica.term());
        if !std::mem::take(&mut self.claim_delays.has_news) {
            return;
        }
        let delay = self.claim_delays.queue.delay(now);
        if let Some(leader_state) = &mut self.leader_state {
            leader_state.healer.on_log_queue(now, self.config.me, delay);
        } else if let Some(leader) = self.other_leader()
            && now < self.claim_delays.is_wanted_until
            && self.applier.state_machine.runs_version_2()
        {
            let micros = delay.as_micros().try_into().unwrap_or(u32::MAX);
            self.say(now, leader, &VoterMessage::LogQueue { micros }, net);
        }
    }

    pub(super) fn share_spaces(&mut self, now: Time, net: &mut NetOut) {
        if let Some(leader) = self.other_leader() {
            let reports = self.spaces.take_reports(now, &self.connections.attached_servers());
            if !reports.is_empty() {
                self.say(now, leader, &VoterMessage::Spaces(reports), net);
            }
        } else if self.leader_state.is_some()
            && let Some(full) = self.spaces.take_full(now)
        {
            for server in self.other_seats() {
                self.say(now, server, &VoterMessage::FullServers(full.clone()), net);
            }
            self.on_full_servers(full, net);
        }
    }

    pub(super) fn on_full_servers(&mut self, full: Vec<ServerId>, net: &mut NetOut) {
        if self.spaces.set_full(full) {
            self.connections.tell_writers(&Message::FullServers(self.spaces.full().to_vec()), net);
        }
    }
}
