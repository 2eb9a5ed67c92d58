//! UDP sockets: the node's own, and those that hold its multicast memberships.

use std::io;
use std::net::{Ipv4Addr, UdpSocket};
use std::os::fd::AsRawFd;
use std::sync::Arc;

use chunkcast_wire::Addr;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use socket2::{Domain, InterfaceIndexOrAddress, SockRef, Socket, Type};

use super::inlet::Inlet;
use crate::sys;

const SEND_BUFFER_BYTES: usize = 4 << 20;
/// Socket `n` has token `n`.
pub const SOCKETS_MAX: usize = 1024;

/// The receive buffer that we ask for. It bounds all writers' credit together, and so the rate. The
/// kernel charges only for what is queued, and may grant less.
fn wanted_socket_bytes() -> usize {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    (cores * (2 << 20)).min((sys::memory_bytes() / 256) as usize).clamp(16 << 20, 64 << 20)
}

pub struct Port {
    pub inlet: Arc<Inlet>,
    groups: Vec<Ipv4Addr>,
}

pub struct Sockets {
    /// The first is the node's own, and sends everything. Linux allows a socket 20 memberships by
    /// default, so groups take as many more as they need.
    pub ports: Vec<Port>,
    /// The device and port of real multicast.
    multicast: Option<(InterfaceIndexOrAddress, u16)>,
}

impl Sockets {
    pub fn bind(addr: Addr, registry: &Registry) -> io::Result<Sockets> {
        Ok(Sockets { ports: vec![Port::open(addr, false, registry, 0)?], multicast: None })
    }

    pub fn own(&self) -> &UdpSocket {
        &self.ports[0].inlet.socket
    }

    pub fn inlets(&self) -> impl Iterator<Item = &Arc<Inlet>> {
        self.ports.iter().map(|port| &port.inlet)
    }

    /// Puts a socket at `addr` in the place of the node's own. Returns a copy of it, and its address.
    pub fn rebind(&mut self, addr: Addr, registry: &Registry) -> io::Result<(UdpSocket, Addr)> {
        let port = Port::open(addr, false, registry, 0)?;
        let bound = Addr::new(*addr.ip(), port.inlet.socket.local_addr()?.port());
        let copy = port.inlet.socket.try_clone()?;
        std::mem::replace(&mut self.ports[0], port).close(registry);
        Ok((copy, bound))
    }

    /// How many bytes of datagrams a socket holds before it drops them.
    pub fn receive_bytes(&self) -> io::Result<usize> {
        // The kernel reports double, and uses about half for its own records.
        Ok(SockRef::from(self.own()).recv_buffer_size()? / 2)
    }

    pub fn use_multicast(
        &mut self,
        device: InterfaceIndexOrAddress,
        port: u16,
        ttl: u8,
    ) -> io::Result<()> {
        let socket = SockRef::from(self.own());
        match &device {
            InterfaceIndexOrAddress::Index(index) => sys::set_multicast_device(self.own(), *index)?,
            InterfaceIndexOrAddress::Address(ip) => socket.set_multicast_if_v4(ip)?,
        }
        socket.set_multicast_ttl_v4(ttl.into())?;
        // Other members may be on this machine.
        socket.set_multicast_loop_v4(true)?;
        self.multicast = Some((device, port));
        Ok(())
    }

    /// Forgets all memberships if they are not on the present device, and returns whether it did.
    /// The kernel ties a membership to a device's index, and says nothing when that device goes.
    pub fn drop_stale_joins(&mut self, registry: &Registry) -> bool {
        let held = self.ports.iter().find_map(|port| Some((port, port.groups.first()?)));
        let (Some((device, _)), Some((port, group))) = (&self.multicast, held) else {
            return false;
        };
        // To join a group twice on one device is refused.
        let again = SockRef::from(&port.inlet.socket).join_multicast_v4_n(group, device);
        let is_stale = !again.is_err_and(|error| error.kind() == io::ErrorKind::AddrInUse);
        if is_stale {
            self.ports.drain(1..).for_each(|port| port.close(registry));
        }
        is_stale
    }

    /// Leaves and joins groups until they are `joins`. Can be called again after an error.
    pub fn set_joins(&mut self, joins: &[Addr], registry: &Registry) -> io::Result<()> {
        let Some((device, group_port)) = &self.multicast else { return Ok(()) };
        let mut missing: Vec<Ipv4Addr> = joins.iter().map(|group| *group.ip()).collect();
        missing.sort_unstable();
        missing.dedup();
        for port in &mut self.ports {
            port.groups.retain(|group| match missing.binary_search(group) {
                Ok(place) => missing.remove(place) == *group,
                Err(_) => {
                    // This fails only if the membership is gone already.
                    let _ = SockRef::from(&port.inlet.socket).leave_multicast_v4_n(group, device);
                    false
                }
            });
        }
        let mut n = 1;
        while let Some(&group) = missing.last() {
            if n == self.ports.len() {
                let any = Addr::new(Ipv4Addr::UNSPECIFIED, *group_port);
                self.ports.push(Port::open(any, true, registry, n)?);
            }
            let port = &mut self.ports[n];
            match SockRef::from(&port.inlet.socket).join_multicast_v4_n(&group, device) {
                Ok(()) => port.groups.extend(missing.pop()),
                Err(error) => {
                    let full = matches!(error.raw_os_error(), Some(libc::ENOBUFS | libc::ENOMEM));
                    n += 1;
                    if !full || port.groups.is_empty() || n == SOCKETS_MAX {
                        return Err(error);
                    }
                }
            }
        }
        Ok(())
    }
}

impl Port {
    fn open(addr: Addr, shared: bool, registry: &Registry, token: usize) -> io::Result<Port> {
        let socket = Socket::new(Domain::IPV4, Type::DGRAM.nonblocking(), None)?;
        socket.set_reuse_address(shared)?;
        // Otherwise it would hear every group that any socket of the machine has joined.
        socket.set_multicast_all_v4(false)?;
        for (privileged, capped, bytes) in [
            (libc::SO_RCVBUFFORCE, libc::SO_RCVBUF, wanted_socket_bytes()),
            (libc::SO_SNDBUFFORCE, libc::SO_SNDBUF, SEND_BUFFER_BYTES),
        ] {
            sys::set_option(&socket, libc::SOL_SOCKET, privileged, bytes as _)
                .or_else(|_| sys::set_option(&socket, libc::SOL_SOCKET, capped, bytes as _))?;
        }
        // Without these, datagrams come one by one and drops go uncounted.
        let _ = sys::set_option(&socket, libc::SOL_UDP, libc::UDP_GRO, 1);
        let _ = sys::set_option(&socket, libc::SOL_SOCKET, libc::SO_RXQ_OVFL, 1);
        // Without this, a process that is slow to read looks like a congested network.
        let _ = sys::set_option(&socket, libc::SOL_SOCKET, libc::SO_TIMESTAMP, 1);
        socket.bind(&addr.into())?;
        registry.register(&mut SourceFd(&socket.as_raw_fd()), Token(token), Interest::READABLE)?;
        Ok(Port { inlet: Arc::new(Inlet::new(socket.into())), groups: Vec::new() })
    }

    /// A copy of the descriptor, as in a forked child, would otherwise keep its events coming.
    fn close(self, registry: &Registry) {
        let _ = registry.deregister(&mut SourceFd(&self.inlet.socket.as_raw_fd()));
    }
}
