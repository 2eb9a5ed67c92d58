//! What one server's silence says about its rack.
//!
//! A rack loses its power or its switch as a whole. A writer that found each of its servers silent in turn
//! would delay a write for each. So the first silence takes the whole rack out of use, unless another of its
//! servers has been heard meanwhile. Each comes back as soon as it answers, so a wrong guess costs a probe each.

use std::collections::BTreeSet;

use chunkcast_wire::{REPLICAS, ServerId, Time};

use super::{Health, Peer, Peers};

impl Peers {
    /// `server` has not answered a question that left at `asked_at`.
    pub fn on_silent(&mut self, now: Time, server: ServerId, asked_at: Time) {
        let (rack, is_news) = (self[server].rack, !self[server].is_silent());
        self[server].on_silent(now);
        let is_beside = |peer: &Peer| peer.rack == rack && peer.health == Health::Good;
        let is_heard = self.peers.iter().any(|it| is_beside(it) && it.heard_at > Some(asked_at));
        // A guess must not put two copies into one rack.
        if is_news && !is_heard && self.racks_in_use_besides(rack) >= REPLICAS {
            let others = self.peers.iter_mut().filter(|peer| is_beside(peer));
            others.for_each(|peer| peer.health = Health::Silent);
        }
    }

    fn racks_in_use_besides(&self, rack: u16) -> usize {
        let others = self.peers.iter().filter(|it| it.rack != rack && it.is_only_busy());
        BTreeSet::from_iter(others.map(|it| it.rack)).len()
    }
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::{Addr, ClusterMap, Location};

    use super::*;

    /// Which of twelve servers are out of use once these are silent, if `heard` has spoken meanwhile.
    fn out_of_use(racks: u16, silent: &[u16], heard: u16) -> Vec<u16> {
        let addr = |port| Addr::new([10, 0, 0, 1].into(), port);
        let at = |n| Location { server: ServerId(n), rack: n % racks, addr: addr(n) };
        let mut peers = Peers::default();
        peers.set_map(&ClusterMap::seed(addr(99), &Vec::from_iter((0..12).map(at)), &[]));
        peers[ServerId(heard)].heard_at = Some(Time(2));
        silent.iter().for_each(|&n| peers.on_silent(Time(3), ServerId(n), Time(1)));
        (0..12).filter(|&n| !peers[ServerId(n)].is_usable(Time(3))).collect()
    }

    #[test]
    fn a_silent_server_takes_its_rack_out_of_use_unless_that_has_spoken() {
        assert_eq!(out_of_use(4, &[0], 1), [0, 4, 8]);
        assert_eq!(out_of_use(4, &[0], 8), [0]);
        assert_eq!(out_of_use(3, &[0], 1), [0], "the other racks are too few");
    }

    #[test]
    fn guesses_leave_three_racks_in_use() {
        assert_eq!(out_of_use(4, &[0, 1, 2], 3), [0, 1, 2, 4, 8]);
        assert_eq!(out_of_use(6, &[0, 1, 2, 3], 5), [0, 1, 2, 3, 6, 7, 8]);
    }
}
