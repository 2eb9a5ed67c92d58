//! Sending the map to silent servers, in turn and for ever, and telling voters where others have moved.
//!
//! A server with no leader looks for a newer map by itself, but finds none if the voters have moved. And old
//! voters may have been only cut off from a recovery, or may have been restored from a backup. Their servers
//! have a leader, and never look.

use chunkcast_wire::timeouts::ANNOUNCE_MAP;
use chunkcast_wire::{Message, NetOut, ServerId, StreamId, Time};

use super::VoterCore;
use crate::voter_message::VoterMessage;

const MAX_ANNOUNCEMENTS_AT_ONCE: usize = 16;
/// A server that only changes voters is back sooner.
const LOST_AFTER: std::time::Duration = std::time::Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Announcer {
    streams: Vec<StreamId>,
    last: Option<ServerId>,
    due_at: Time,
}

impl VoterCore {
    pub(super) fn tell_of_moved_voters(&mut self, now: Time, net: &mut NetOut) {
        let state_machine = &self.applier.state_machine;
        let moved = self.peers.moved(state_machine.map());
        if !moved.is_empty() && state_machine.runs_version_2() {
            let message = VoterMessage::Moved(moved);
            self.other_seats().into_iter().for_each(|it| self.say(now, it, &message, net));
        }
    }

    pub(super) fn announce_map(&mut self, now: Time, net: &mut NetOut) {
        let (state_machine, announcer) = (&self.applier.state_machine, &mut self.announcer);
        if now < announcer.due_at {
            return;
        }
        announcer.due_at = now + ANNOUNCE_MAP;
        announcer.streams.drain(..).for_each(|stream| net.close(stream));
        let Some(leader) = &self.leader_state else { return };
        let map = state_machine.map();
        let is_successor = map.founding.is_some_and(|it| it.recoveries > 0);
        // Any server may have voted in a log before this one.
        let is_silent_former_voter = |server| {
            leader.liveness.route(now, server).is_none()
                && map.seats.iter().all(|seat| seat.server != server)
                && (is_successor || self.voter_certificates.is_voter(map, server))
        };
        let is_lost = |server| {
            let member = &map.members[&server];
            leader.liveness.route(now, server).is_none()
                && leader.liveness.silence(now, server) >= LOST_AFTER
                && !(member.fenced && member.draining)
        };
        let after = announcer.last.take();
        let absent = map.members.values().map(|member| member.location).filter(|at| {
            let has_not_joined = is_successor && state_machine.session(at.server).0 == 0;
            Some(at.server) > after
                && (has_not_joined || is_silent_former_voter(at.server) || is_lost(at.server))
        });
        for location in absent.take(MAX_ANNOUNCEMENTS_AT_ONCE) {
            let stream = net.open(location.addr);
            net.send(stream, Message::Map(map.whole()));
            announcer.streams.push(stream);
            announcer.last = Some(location.server);
        }
        if announcer.streams.len() < MAX_ANNOUNCEMENTS_AT_ONCE {
            announcer.last = None;
        }
    }
}
