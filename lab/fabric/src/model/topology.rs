//! Who is cabled where, and who listens to what.
//!
//! Servers hang off their rack's switch. Rack switches and clients hang off the spine.

use std::collections::BTreeMap;
use std::sync::Arc;

use ahash::{HashMap, HashMapExt};
use chunkcast_wire::relay::Place;
use chunkcast_wire::{Addr, Time};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::port::{Pace, Port, Stretch, Switch};
use crate::{FabricConfig, NOMINAL_LINK_MBIT};

pub type HostIndex = usize;
pub type SwitchIndex = usize;
pub const SPINE: SwitchIndex = 0;

pub struct Host {
    pub place: Place,
    pub nic: Port,
    pub switch: SwitchIndex,
    /// The switch's port toward this host.
    pub port: usize,
    /// The latest arrival scheduled in each class. Jitter never passes it.
    pub last_arrival: [Time; 2],
}

/// One receiver. The order groups receivers by switch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Listener {
    pub switch: SwitchIndex,
    pub host: HostIndex,
    pub addr: Addr,
}

struct Node {
    listener: Listener,
    joins: Vec<Addr>,
}

pub struct Topology {
    config: FabricConfig,
    /// How many models divide each switch among them.
    shares: u64,
    pub hosts: Vec<Host>,
    pub switches: Vec<Switch>,
    /// For each rack's switch, the first of the spine's ports toward it. Its own first ports lead back.
    spine_ports: Vec<usize>,
    places: BTreeMap<Place, HostIndex>,
    racks: BTreeMap<u16, SwitchIndex>,
    nodes: HashMap<Addr, Node>,
    /// Sorted listeners, for unicast and multicast addresses alike.
    routes: HashMap<Addr, Arc<[Listener]>>,
}

/// The same in every run, so that a seed replays.
pub fn hash(a: u64, b: u64) -> u64 {
    SmallRng::seed_from_u64(a ^ b.wrapping_mul(0x9e37_79b9_7f4a_7c15)).random()
}

impl Topology {
    pub fn new(config: FabricConfig, shares: u64) -> Topology {
        let mut topology = Topology {
            config,
            shares,
            hosts: Vec::new(),
            switches: Vec::new(),
            spine_ports: vec![usize::MAX],
            places: BTreeMap::new(),
            racks: BTreeMap::new(),
            nodes: HashMap::new(),
            routes: HashMap::new(),
        };
        topology.switches.push(topology.new_switch());
        topology
    }

    fn new_switch(&self) -> Switch {
        let share = self.config.buffer_kib.saturating_mul(1024) / self.shares;
        Switch::new(share.max(2 * u64::from(self.config.mtu)))
    }

    fn rack(&mut self, rack: u16) -> SwitchIndex {
        if let Some(&switch) = self.racks.get(&rack) {
            return switch;
        }
        let parts = self.shares * u64::from(self.config.uplinks);
        let pace = Pace::of_mbit(self.config.uplink_mbit as f64 / parts as f64);
        let mut switch = self.new_switch();
        self.spine_ports.push(self.switches[SPINE].ports.len());
        for _ in 0..self.config.uplinks {
            switch.add_port(pace);
            self.switches[SPINE].add_port(pace);
        }
        self.racks.insert(rack, self.switches.len());
        self.switches.push(switch);
        self.switches.len() - 1
    }

    /// The port by which a flow leaves a rack's switch for the spine.
    pub fn port_up(&self, rack: SwitchIndex, flow: u64) -> usize {
        // Each rack hashes differently, or flows that share one link would share them all.
        match self.config.uplinks {
            1 => 0,
            uplinks => (hash(flow, rack as u64) % u64::from(uplinks)) as usize,
        }
    }

    /// The port by which a flow leaves the spine for a rack's switch.
    pub fn port_down(&self, rack: SwitchIndex, flow: u64) -> usize {
        self.spine_ports[rack] + self.port_up(rack, flow)
    }

    /// Cables the place in, if this is the first that is heard of it.
    pub fn host(&mut self, place: Place) -> HostIndex {
        if let Some(&host) = self.places.get(&place) {
            return host;
        }
        let switch = match place {
            Place::Server { rack, .. } => self.rack(rack),
            _ => SPINE,
        };
        let port = self.switches[switch].add_port(Pace::default());
        let (host, nic, last_arrival) = (self.hosts.len(), Port::default(), [Time::ZERO; 2]);
        self.hosts.push(Host { place, nic, switch, port, last_arrival });
        self.places.insert(place, host);
        self.set_speed(Time::ZERO, host, None);
        host
    }

    /// Runs a host's link at a share of its normal speed, or at that speed. Returns what that does
    /// to the queues out of the host and into it.
    pub fn set_speed(
        &mut self,
        now: Time,
        host: HostIndex,
        factor: Option<f64>,
    ) -> Option<(Stretch, Stretch)> {
        let host = &mut self.hosts[host];
        let normal = match host.place {
            Place::Server { .. } => self.config.server_link_mbit,
            Place::Writer(_) | Place::Reader(_) => self.config.writer_link_mbit,
            Place::Anonymous => 0,
        };
        let mbit = match factor {
            Some(factor) if normal == 0 => factor * NOMINAL_LINK_MBIT as f64,
            factor => factor.unwrap_or(1.0) * normal as f64,
        };
        let port = &mut self.switches[host.switch].ports[host.port];
        let inward = port.set_pace(now, Pace::of_mbit(mbit / self.shares as f64));
        host.nic.set_pace(now, Pace::of_mbit(mbit)).zip(inward)
    }

    /// The pace of the slowest link on the way.
    pub fn bottleneck(&self, from: HostIndex, to: HostIndex) -> Pace {
        let (from, to) = (&self.hosts[from], &self.hosts[to]);
        let ends = from.nic.pace.slower(self.switches[to.switch].ports[to.port].pace);
        if from.switch == to.switch {
            return ends;
        }
        ends.slower(self.switches[from.switch.max(to.switch)].ports[0].pace)
    }

    pub fn host_at(&self, addr: Addr) -> Option<HostIndex> {
        self.nodes.get(&addr).map(|node| node.listener.host)
    }

    pub fn route(&self, to: Addr) -> Option<Arc<[Listener]>> {
        self.routes.get(&to).cloned()
    }

    pub fn plug(&mut self, addr: Addr, place: Place, joins: &[Addr]) {
        let host = self.host(place);
        let listener = Listener { switch: self.hosts[host].switch, host, addr };
        // Joining a unicast address would be listening in on another node.
        let groups = joins.iter().copied().filter(|group| group.ip().is_multicast());
        let joins: Vec<Addr> = groups.chain([addr]).collect();
        if self.nodes.get(&addr).is_some_and(|old| old.listener == listener && old.joins == joins) {
            return;
        }
        self.unplug(addr);
        for &to in &joins {
            self.edit_route(to, |listeners| {
                if let Err(at) = listeners.binary_search(&listener) {
                    listeners.insert(at, listener);
                }
            });
        }
        self.nodes.insert(addr, Node { listener, joins });
    }

    pub fn unplug(&mut self, addr: Addr) {
        for to in self.nodes.remove(&addr).into_iter().flat_map(|node| node.joins) {
            self.edit_route(to, |listeners| listeners.retain(|listener| listener.addr != addr));
        }
    }

    /// Packets under way keep the listeners that they started with.
    fn edit_route(&mut self, to: Addr, edit: impl FnOnce(&mut Vec<Listener>)) {
        let mut listeners = self.routes.remove(&to).map_or_else(Vec::new, |old| old.to_vec());
        edit(&mut listeners);
        if !listeners.is_empty() {
            self.routes.insert(to, listeners.into());
        }
    }
}
