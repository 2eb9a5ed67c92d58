//! Getting a newer map when no voter in the present one has a leader.

use std::time::Duration;

use chunkcast_wire::{
    ClusterMap, MapUpdate, Message, NetOut, Reply, Request, ServerId, StreamEvent, StreamId, Time,
};

/// While nobody answers, one more server is asked this often, and at once after a refusal.
const ASK_NEXT_AFTER: Duration = Duration::from_millis(50);
/// After an answer, or so many questions, there is a rest.
const MAX_QUESTIONS: usize = 8;
const REST: Duration = Duration::from_millis(500);
/// In a larger cluster than this, servers ask more slowly in proportion.
const SERVERS_AT_FULL_PACE: usize = 64;

/// All servers lose the leader together, and nearly always the map is not to blame. If each asked
/// at a client's pace, their handshakes would swamp a large cluster just when it must elect.
pub fn slowdown(map: &ClusterMap, me: Option<ServerId>) -> u32 {
    me.map_or(1, |_| map.members.len().div_ceil(SERVERS_AT_FULL_PACE).max(1) as u32)
}

/// Asks storage servers for their map. So a node finds voters that were all seated after its map
/// was made, and a client in a minority finds servers that its file does not list.
pub struct MapSeeker {
    streams: Vec<StreamId>,
    asked: usize,
    ask_at: Time,
    turn: usize,
    slowdown: u32,
    preferred: Option<ServerId>,
}

impl MapSeeker {
    pub fn new(turn: usize) -> MapSeeker {
        MapSeeker {
            streams: Vec::new(),
            asked: 0,
            ask_at: Time::ZERO,
            turn,
            slowdown: 1,
            preferred: None,
        }
    }

    pub fn owns(&self, stream: StreamId) -> bool {
        self.streams.contains(&stream)
    }

    pub fn prefer(&mut self, server: ServerId) {
        self.preferred = Some(server);
    }

    /// Returns when to call again.
    pub fn poll(
        &mut self,
        now: Time,
        map: &ClusterMap,
        me: Option<ServerId>,
        net: &mut NetOut,
    ) -> Time {
        if now < self.ask_at {
            return self.ask_at;
        }
        if self.asked == MAX_QUESTIONS {
            self.stop(net);
        }
        self.asked += 1;
        self.slowdown = slowdown(map, me);
        let pause = if self.asked == MAX_QUESTIONS { REST } else { ASK_NEXT_AFTER };
        self.ask_at = now + pause * self.slowdown;
        self.turn = self.turn.wrapping_add(1);
        let in_turn = || map.members.keys().nth(self.turn % map.members.len().max(1)).copied();
        let server = self.preferred.take().or_else(in_turn).filter(|&server| Some(server) != me);
        if let Some(location) = server.and_then(|server| map.location(server)) {
            let stream = net.open(location.addr);
            net.send(stream, Message::Request { number: 0, request: Request::Map });
            self.streams.push(stream);
        }
        self.ask_at
    }

    pub fn on_stream(
        &mut self,
        now: Time,
        stream: StreamId,
        event: StreamEvent,
        net: &mut NetOut,
    ) -> Option<MapUpdate> {
        match event {
            StreamEvent::Up { .. } => None,
            StreamEvent::Message(Message::Reply { reply: Reply::Map(update), .. }) => {
                self.stop(net);
                self.ask_at = now + REST * self.slowdown;
                Some(update)
            }
            _ => {
                self.streams.retain(|&open| open != stream);
                net.close(stream);
                if self.asked < MAX_QUESTIONS {
                    self.ask_at = now;
                }
                None
            }
        }
    }

    pub fn stop(&mut self, net: &mut NetOut) {
        self.asked = 0;
        self.streams.drain(..).for_each(|stream| net.close(stream));
    }
}
