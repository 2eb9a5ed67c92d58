//! The nodes that have said hello. A relay sends to no other address.

use std::collections::HashMap;
use std::time::Duration;

use chunkcast_wire::relay::Place;
use chunkcast_wire::{Addr, Time};

use crate::Class;

const NODES_MAX: usize = 1 << 15;
/// Clients come and go. A silent server is kept: it may only be frozen, and its port still counts.
const CLIENT_SILENCE: Duration = Duration::from_secs(60);

struct Node {
    place: Place,
    /// The one thread that sends to it, which keeps its datagrams in order.
    lane: usize,
    heard_at: Time,
    /// Whether it sends through this relay, and not another.
    at_home: bool,
}

pub struct Roster {
    nodes: HashMap<Addr, Node>,
    lanes: usize,
    next_lane: usize,
}

impl Roster {
    pub fn new(lanes: usize) -> Roster {
        Roster { nodes: HashMap::new(), lanes, next_lane: 0 }
    }

    /// Returns whether there is room for it.
    pub fn hello(&mut self, now: Time, addr: Addr, place: Place) -> bool {
        if let Some(node) = self.nodes.get_mut(&addr) {
            (node.place, node.heard_at) = (place, now);
        } else if self.nodes.len() < NODES_MAX {
            self.next_lane = (self.next_lane + 1) % self.lanes;
            let node = Node { place, lane: self.next_lane, heard_at: now, at_home: false };
            self.nodes.insert(addr, node);
        } else {
            return false;
        }
        true
    }

    pub fn note_sender(&mut self, addr: Addr) {
        self.nodes.entry(addr).and_modify(|node| node.at_home = true);
    }

    pub fn at_home(&self) -> impl Iterator<Item = Addr> {
        self.nodes.iter().filter(|(_, node)| node.at_home).map(|(&addr, _)| addr)
    }

    pub fn lane(&self, addr: Addr) -> Option<usize> {
        self.nodes.get(&addr).map(|node| node.lane)
    }

    /// Where a stream to `addr` ends. Voters' streams have priority, and those for reads do not.
    pub fn stream_end(&self, addr: Addr) -> Option<(Place, Class)> {
        let server_at = |port| {
            let node = self.nodes.get(&Addr::new(*addr.ip(), port))?;
            matches!(node.place, Place::Server { .. }).then_some(node.place)
        };
        let voter = || Some((server_at(addr.port().wrapping_sub(1))?, Class::Urgent));
        server_at(addr.port()).map(|place| (place, Class::Bulk)).or_else(voter)
    }

    pub fn remove_silent(&mut self, now: Time) -> Vec<Addr> {
        let gone = self.nodes.extract_if(|_, node| {
            !matches!(node.place, Place::Server { .. }) && now - node.heard_at > CLIENT_SILENCE
        });
        gone.map(|(addr, _)| addr).collect()
    }
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::ServerId;

    use super::*;

    #[test]
    fn streams_reach_only_servers_and_only_clients_are_forgotten() {
        let at = |port| Addr::new([127, 0, 0, 1].into(), port);
        let server = Place::Server { server: ServerId(0), rack: 0 };
        let mut roster = Roster::new(2);
        roster.hello(Time::ZERO, at(10), server);
        roster.hello(Time::ZERO, at(20), Place::Writer(0));
        assert_eq!(roster.stream_end(at(10)), Some((server, Class::Bulk)));
        assert_eq!(roster.stream_end(at(11)), Some((server, Class::Urgent)));
        assert!([12, 20, 21].iter().all(|&port| roster.stream_end(at(port)).is_none()));
        assert_eq!(roster.remove_silent(Time::ZERO + 2 * CLIENT_SILENCE), [at(20)]);
    }
}
