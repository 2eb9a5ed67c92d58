//! What the kernel knows of the paths from this machine.

use std::net::{Ipv4Addr, UdpSocket};

use chunkcast_wire::Addr;

use crate::{ClusterFile, Fabric};

impl ClusterFile {
    /// The server or relay whose route takes the smallest packets, and that size, if it is below the
    /// cluster's MTU. Small writes then work and large ones stall: the kernel cuts a lone datagram
    /// into fragments that arrive, but refuses a writer's batches. This sends nothing.
    pub fn narrow_route(&self) -> Option<(Addr, u32)> {
        let hops: Vec<Addr> = match &self.fabric {
            Fabric::Relay { addresses } => addresses.clone(),
            _ => self.servers.iter().map(|server| server.addr).collect(),
        };
        let routes = hops.into_iter().filter_map(|to| Some((to, route_mtu(to)?)));
        routes.min_by_key(|&(_, mtu)| mtu).filter(|&(_, mtu)| mtu < self.mtu.into())
    }
}

/// From the device and from routers' complaints. `None` if there is no route at all.
fn route_mtu(to: Addr) -> Option<u32> {
    let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).ok()?;
    socket.connect(to).ok()?;
    rustix::net::sockopt::ip_mtu(&socket).ok()
}
