//! Getting a newer map when no voter in the present one has a leader.

use std::time::Duration;

use chunkcast_wire::{
    ClusterMap, MapUpdate, Message, NetOut, Reply, Request, ServerId, StreamEvent, StreamId, Time,
};

const ASK_EVERY: Duration = Duration::from_millis(500);

/// Asks storage servers for their map, one at a time. So a node finds voters that were all seated
/// after its map was made, and a client in a minority finds servers that its file does not list.
pub struct MapSeeker {
    stream: Option<StreamId>,
    ask_at: Time,
    turn: usize,
    preferred: Option<ServerId>,
}

impl MapSeeker {
    pub fn new(turn: usize) -> MapSeeker {
        MapSeeker { stream: None, ask_at: Time::ZERO, turn, preferred: None }
    }

    pub fn owns(&self, stream: StreamId) -> bool {
        self.stream == Some(stream)
    }

    pub fn prefer(&mut self, server: ServerId) {
        self.preferred = Some(server);
    }

    pub fn poll(&mut self, now: Time, map: &ClusterMap, me: Option<ServerId>, net: &mut NetOut) {
        if now < self.ask_at {
            return;
        }
        self.stop(net);
        self.ask_at = now + ASK_EVERY;
        self.turn = self.turn.wrapping_add(1);
        let in_turn = || map.members.keys().nth(self.turn % map.members.len().max(1)).copied();
        let server = self.preferred.take().or_else(in_turn).filter(|&server| Some(server) != me);
        if let Some(location) = server.and_then(|server| map.location(server)) {
            let stream = net.open(location.addr);
            net.send(stream, Message::Request { number: 0, request: Request::Map });
            self.stream = Some(stream);
        }
    }

    pub fn on_stream(&mut self, event: StreamEvent, net: &mut NetOut) -> Option<MapUpdate> {
        if matches!(event, StreamEvent::Up { .. }) {
            return None;
        }
        self.stop(net);
        match event {
            StreamEvent::Message(Message::Reply { reply: Reply::Map(update), .. }) => Some(update),
            _ => None,
        }
    }

    pub fn stop(&mut self, net: &mut NetOut) {
        if let Some(stream) = self.stream.take() {
            net.close(stream);
        }
    }
}
