//! What the kernel knows of the paths from this machine.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr, UdpSocket};

use chunkcast_wire::Addr;

use crate::random::random;
use crate::{ClusterFile, Fabric, HostNames, NetError};

/// The servers or relays to which a node sends. There is at least one.
pub(crate) struct Hops(Vec<Addr>, HostNames);

impl Hops {
    pub fn of(cluster: &ClusterFile) -> Hops {
        let addresses = match &cluster.fabric {
            Fabric::Relay { addresses } => addresses.clone(),
            _ => cluster.named_servers().map(|it| it.addr).collect(),
        };
        Hops(addresses, cluster.lookups.clone())
    }

    fn source_toward(&self, to: Addr) -> io::Result<Ipv4Addr> {
        source_toward(self.1.known(to).map_err(io::Error::other)?)
    }

    /// This machine's address on its routes to most of them. A tie goes to `current`, or else to the
    /// first that is listed. The route to any one may have gone, or have fallen back to another card.
    pub fn source(&self, current: Option<Ipv4Addr>) -> Result<Ipv4Addr, NetError> {
        let (mut votes, mut failure) = (BTreeMap::new(), None);
        for (rank, &addr) in self.0.iter().enumerate() {
            match self.source_toward(addr) {
                Ok(ip) => votes.entry(ip).or_insert((0, rank)).0 += 1,
                Err(error) => _ = failure.get_or_insert(NetError::NoRoute { addr, error }),
            }
        }
        let weigh = |&(ip, (count, rank)): &_| (count, Some(ip) == current, usize::MAX - rank);
        let winner = votes.into_iter().max_by_key(weigh).map(|(ip, _)| ip);
        winner.ok_or_else(|| failure.expect("a hop that gave no vote has failed"))
    }

    /// The address to move to, if `current` is no longer the best. This runs on a driver's thread,
    /// so all routes are looked up only if one, drawn at random, disagrees with `current`.
    pub fn better_source(&self, current: Ipv4Addr) -> Option<Ipv4Addr> {
        let sample = self.0[u32::from_le_bytes(random()) as usize % self.0.len()];
        if self.source_toward(sample).is_ok_and(|ip| ip == current) {
            return None;
        }
        self.source(Some(current)).ok().filter(|&ip| ip != current)
    }
}

impl ClusterFile {
    /// The server or relay whose route takes the smallest packets, and that size, if it is below the
    /// cluster's MTU. Small writes then work and large ones stall: the kernel cuts a lone datagram
    /// into fragments that arrive, but refuses a writer's batches. This sends nothing.
    pub fn narrow_route(&self) -> Option<(Addr, u32)> {
        let known = Hops::of(self).0.into_iter().filter_map(|to| self.lookups.known(to).ok());
        let routes = known.filter_map(|to| Some((to, route_mtu(to)?)));
        routes.min_by_key(|&(_, mtu)| mtu).filter(|&(_, mtu)| mtu < self.mtu.into())
    }
}

/// From the device and from routers' complaints. `None` if there is no route at all.
fn route_mtu(to: Addr) -> Option<u32> {
    rustix::net::sockopt::ip_mtu(socket_toward(to).ok()?).ok()
}

fn source_toward(to: Addr) -> io::Result<Ipv4Addr> {
    match socket_toward(to)?.local_addr()?.ip() {
        IpAddr::V4(ip) => Ok(ip),
        IpAddr::V6(_) => unreachable!("the socket is IPv4"),
    }
}

/// Connecting a UDP socket looks up its route, and sends nothing.
fn socket_toward(to: Addr) -> io::Result<UdpSocket> {
    let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?;
    socket.connect(to).map(|()| socket)
}
