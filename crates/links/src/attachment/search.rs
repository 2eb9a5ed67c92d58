//! Opening and replacing the streams to voters: at once while the one in use is of no use, and else at leisure.

use std::time::Duration;

use chunkcast_wire::{Message, NetOut, Time, timeouts};

use super::Attachment;
use super::link::{Connection, VoterLink};

/// Servers of the largest clusters wait at most this many times as long as a client to replace a
/// silent stream or to open a spare one.
const MAX_DIAL_STRETCH: u32 = 4;

/// The progress of asking the other voters, while the one in use is of no use.
#[derive(Default)]
pub(super) struct Search {
    /// The number of steps taken, which also picks the next voter.
    pub steps: usize,
    pub next_step_at: Time,
    /// When a silent stream was last replaced.
    replaced_at: Time,
}

impl Attachment {
    /// From when other voters should be asked, as things stand.
    pub(super) fn search_from(&self) -> Time {
        let is_of_no_use = self.has_overdue_request() || self.status().is_left_behind;
        if is_of_no_use { Time::ZERO } else { self.unfit_from() }
    }

    /// From when the voter in use is missing, silent, late or without a leader for too long.
    pub(super) fn unfit_from(&self) -> Time {
        let Some(connection) = self.in_use() else { return Time::ZERO };
        let leaderless = self.leaderless_since.filter(|_| !connection.has_leader());
        let given_up_at = leaderless.map_or(Time::NEVER, |at| at + timeouts::LEADERLESS_VOTER);
        given_up_at.min(connection.suspect_at()).min(connection.late_at())
    }

    pub(super) fn poll_search(&mut self, now: Time, net: &mut NetOut) -> Time {
        if now < self.search_from() || self.links.is_empty() {
            // A voter that has yet to answer proves nothing, and may be about to refuse.
            if self.in_use().is_some_and(|it| it.status.is_some()) {
                self.search = Search::default();
            }
            return Time::NEVER;
        }
        if now < self.search.next_step_at {
            return self.search.next_step_at;
        }
        let mut asked = None;
        for _ in 0..self.links.len() {
            let index = self.search.steps % self.links.len();
            self.search.steps += 1;
            if self.ask_in_search(now, index, net) {
                // A spare stream has few answers to go by, and its first may have waited behind a crowd's handshakes.
                // But while there is no leader, haste finds none, and only loads the voters that are left.
                let own = self.in_use().filter(|it| it.has_leader());
                let of_own = own.map_or(Duration::MAX, Connection::timeout);
                let timeout = |it: &Connection| match it.status {
                    Some(_) => it.timeout().min(of_own),
                    None => it.timeout(),
                };
                asked = self.links[index].connection.as_ref().map(timeout);
                break;
            }
        }
        // The first round waits only for silence, as any two voters may be frozen at once.
        let round = ((self.search.steps - 1) / self.links.len()) as u32;
        let pause = match asked {
            Some(timeout) if round == 0 => timeout,
            _ => timeouts::VOTER_SEARCH.stretched(self.crowd_factor()).pause(round, &mut self.rng),
        };
        self.search.next_step_at = now + pause;
        self.search.next_step_at
    }

    /// Returns whether there was anything to ask of this voter.
    fn ask_in_search(&mut self, now: Time, index: usize, net: &mut NetOut) -> bool {
        let mut connections = self.links.iter().filter_map(|link| link.connection.as_ref());
        let hears_some = connections.any(|it| it.status.is_some() && now < it.suspect_at());
        let stuck_after = match self.own_server {
            _ if self.majority.is_slow(now) || self.awaits_rest_of_message(now, index) => {
                timeouts::STANDBY_STUCK
            }
            // A server with a seat may be the one that restarted voters wait to hear from.
            Some(own) if hears_some && self.map.seats.iter().all(|seat| seat.server != own) => {
                timeouts::STANDBY_STUCK
            }
            _ => timeouts::VOTER_STUCK * self.crowd_factor().min(MAX_DIAL_STRETCH),
        };
        // One at a time, so that each gets longer. A starved voter needs that for its handshakes.
        let silence = |link: &VoterLink| link.connection.as_ref().map(|it| it.silence(now));
        let own = silence(&self.links[index]);
        if own >= Some(stuck_after)
            && own == self.links.iter().filter_map(silence).max()
            && now - self.search.replaced_at >= stuck_after / 2
        {
            self.search.replaced_at = now;
            self.disconnect(now, index, net);
        }
        match &mut self.links[index].connection {
            None => self.connect(now, index, net),
            Some(connection) if connection.owes_pong() => false,
            Some(connection) if Some(connection.stream) == self.current => false,
            Some(connection) => {
                connection.ask(now, Message::Ping, net);
                true
            }
        }
    }

    /// Opens, pings and replaces the streams that are kept in reserve, at a leisurely pace.
    pub(super) fn keep_up_standbys(&mut self, now: Time, net: &mut NetOut) -> Time {
        let mut wake = Time::NEVER;
        for index in 0..self.links.len() {
            let link = &mut self.links[index];
            match &mut link.connection {
                Some(connection) if Some(connection.stream) == self.current => continue,
                _ if now < link.upkeep_at => {}
                Some(connection) if connection.silence(now) >= timeouts::STANDBY_STUCK => {
                    self.disconnect(now, index, net);
                }
                connection => {
                    link.upkeep_at = now + timeouts::STANDBY_PING.pause(0, &mut self.rng);
                    link.upkeep_pinged_at = now;
                    match connection {
                        Some(connection) if connection.owes_pong() => {}
                        Some(connection) => connection.ask(now, Message::Ping, net),
                        None => _ = self.connect(now, index, net),
                    }
                }
            }
            wake = wake.min(self.links[index].upkeep_at);
        }
        wake
    }

    /// Opens a stream, and uses it at once if no other is in use. Returns whether it could.
    fn connect(&mut self, now: Time, index: usize, net: &mut NetOut) -> bool {
        let VoterLink { voter, failed_dials, .. } = self.links[index];
        let mapped = self.map.location(voter).map(|location| location.voter_addr());
        let rumoured = self.rumoured.get(&voter).copied();
        // The map and the cluster file may be old, and the rumour false.
        let configured = self.configured.get(&voter).map(|location| location.voter_addr());
        let mut addresses = Vec::from_iter([rumoured, mapped, configured].into_iter().flatten());
        addresses.dedup();
        let Some(turn) = (failed_dials as usize).checked_rem(addresses.len()) else { return false };
        let addr = addresses[turn];
        let mut connection = Connection::new(net.open(addr), self.crowd_factor());
        let (map_version, founding) = (self.map.version, self.map.founding);
        connection.ask(now, Message::Attach { map_version, founding }, net);
        if self.links.iter().all(|link| link.connection.is_none()) {
            self.current = Some(connection.stream);
        } else {
            net.send(connection.stream, Message::Standby);
        }
        let link = &mut self.links[index];
        link.connection = Some(connection);
        link.failed_dials = link.failed_dials.saturating_add(1);
        link.upkeep_at = now + timeouts::STANDBY_PING.pause(0, &mut self.rng);
        true
    }

    pub(super) fn disconnect(&mut self, now: Time, index: usize, net: &mut NetOut) {
        let pause = self.standby_dial_pause(self.links[index].failed_dials);
        let link = &mut self.links[index];
        link.upkeep_at = now + pause;
        if let Some(Connection { stream, arriving_at, .. }) = link.connection.take() {
            net.close(stream);
            let was_in_use = self.current.take_if(|current| *current == stream).is_some();
            link.was_left_in_a_message |= was_in_use && arriving_at.is_some();
        }
    }

    pub(super) fn standby_dial_pause(&mut self, failures: u32) -> Duration {
        let stretch = self.crowd_factor().min(MAX_DIAL_STRETCH);
        timeouts::STANDBY_DIAL.stretched(stretch).pause(failures, &mut self.rng)
    }
}
