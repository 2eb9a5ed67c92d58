//! Finding this machine's own address.

use std::net::{IpAddr, Ipv4Addr, UdpSocket};

use chunkcast_wire::Addr;

use crate::NetError;

/// This machine's address on the way to `addr`. Connecting a UDP socket sends nothing.
pub(crate) fn address_toward(addr: Addr) -> Result<Ipv4Addr, NetError> {
    let probe = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?;
    probe.connect(addr).map_err(|error| NetError::NoRoute { addr, error })?;
    match probe.local_addr()?.ip() {
        IpAddr::V4(ip) => Ok(ip),
        IpAddr::V6(_) => unreachable!("the socket is IPv4"),
    }
}
