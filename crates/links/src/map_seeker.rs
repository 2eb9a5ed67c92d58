//! Getting a newer map when no voter in the present one has a leader.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use chunkcast_wire::{
    ClusterMap, Location, MapUpdate, Message, NetOut, Reply, Request, Role, ServerId, StreamEvent,
    StreamId, Time, timeouts,
};
use rand::SeedableRng;
use rand::rngs::SmallRng;

/// A round ends with an answer, or after so many questions.
const MAX_QUESTIONS: usize = 8;
/// In a larger cluster than this, servers open streams more slowly in proportion.
const SERVERS_AT_FULL_PACE: usize = 64;

/// By how much a node stretches the timeouts that lead to handshakes or to a change of voter.
///
/// All servers lose the leader together. If each then acted at a client's pace, they would swamp a
/// large cluster just when it must elect. Clients are few, and have a user waiting.
pub fn crowd_factor(map: &ClusterMap, me: Option<ServerId>) -> u32 {
    me.map_or(1, |_| map.members.len().div_ceil(SERVERS_AT_FULL_PACE).max(1) as u32)
}

/// Asks storage servers for their map. So a node finds voters that were all seated after its map
/// was made, and a client in a minority finds servers that its file does not list.
pub struct MapSeeker {
    /// With the peer at the other end, once that is known.
    streams: BTreeMap<StreamId, Option<Role>>,
    asked: usize,
    ask_at: Time,
    turn: usize,
    /// Rounds since there last was a leader.
    rounds: u32,
    /// The pause that follows the present round.
    rest: Duration,
    preferred: Option<ServerId>,
    rng: SmallRng,
}

impl MapSeeker {
    pub fn new(turn: usize) -> MapSeeker {
        MapSeeker {
            streams: BTreeMap::new(),
            asked: 0,
            ask_at: Time::ZERO,
            turn,
            rounds: 0,
            rest: Duration::ZERO,
            preferred: None,
            rng: SmallRng::seed_from_u64(turn as u64),
        }
    }

    pub fn owns(&self, stream: StreamId) -> bool {
        self.streams.contains_key(&stream)
    }

    /// The round does not end while a map is arriving.
    pub fn on_arriving(&mut self, now: Time, stream: StreamId) {
        if self.owns(stream) && self.asked == MAX_QUESTIONS {
            self.ask_at = self.ask_at.max(now + timeouts::VOTER_STUCK);
        }
    }

    pub fn prefer(&mut self, server: ServerId) {
        self.preferred = Some(server);
    }

    /// Returns when to call again.
    pub fn poll(
        &mut self,
        now: Time,
        (map, configured): (&ClusterMap, &BTreeMap<ServerId, Location>),
        me: Option<ServerId>,
        net: &mut NetOut,
    ) -> Time {
        if now < self.ask_at {
            return self.ask_at;
        }
        if self.asked == MAX_QUESTIONS {
            self.end_round(net);
        }
        let crowd = crowd_factor(map, me);
        if self.asked == 0 {
            self.rest = timeouts::MAP_ROUND.stretched(crowd).pause(self.rounds, &mut self.rng);
            self.rounds = self.rounds.saturating_add(u32::from(me.is_some()));
        }
        self.asked += 1;
        let is_last = self.asked == MAX_QUESTIONS;
        self.ask_at = now + if is_last { self.rest } else { timeouts::MAP_NEXT_SERVER * crowd };
        self.turn = self.turn.wrapping_add(1);
        let in_turn = || map.members.keys().nth(self.turn % map.members.len().max(1)).copied();
        let server = self.preferred.take().or_else(in_turn).filter(|&server| Some(server) != me);
        // It may have moved, and then only its host name or the cluster file leads to it.
        let listed = server.and_then(|server| configured.get(&server).copied());
        let locations = server.and_then(|server| map.location(server)).into_iter().chain(listed);
        for addr in BTreeSet::from_iter(locations.map(|it| it.addr)) {
            let stream = net.open(addr);
            net.send(stream, Message::Request { number: 0, request: Request::Map });
            self.streams.insert(stream, None);
        }
        self.ask_at
    }

    /// Returns a map, and whose word it is.
    pub fn on_stream(
        &mut self,
        now: Time,
        stream: StreamId,
        event: StreamEvent,
        net: &mut NetOut,
    ) -> Option<(ServerId, MapUpdate)> {
        match (event, self.streams.get(&stream).copied().flatten()) {
            (StreamEvent::Up { peer, .. }, _) => {
                self.streams.insert(stream, Some(peer));
                None
            }
            (
                StreamEvent::Message(Message::Reply { reply: Reply::Map(update), .. }),
                Some(Role::Server(from)),
            ) => {
                self.end_round(net);
                self.ask_at = now + self.rest;
                Some((from, update))
            }
            _ => {
                self.streams.remove(&stream);
                net.close(stream);
                if self.asked < MAX_QUESTIONS {
                    self.ask_at = now;
                }
                None
            }
        }
    }

    /// Call when no newer map is needed.
    pub fn stop(&mut self, net: &mut NetOut) {
        self.rounds = 0;
        self.end_round(net);
    }

    fn end_round(&mut self, net: &mut NetOut) {
        self.asked = 0;
        std::mem::take(&mut self.streams).into_keys().for_each(|stream| net.close(stream));
    }
}
