//! More sockets for a fast writer to send from. Bonds, switches and a card's queues place a packet
//! by its ports, so one port would put all that goes to a group on one link and one processor.
//!
//! The port follows the transfer and not the thread. A transfer that moves to another lane thus
//! keeps its path, and so its order. Answers still go to the address in each header.

use std::io;
use std::net::{Ipv4Addr, UdpSocket};
use std::sync::Arc;

use chunkcast_wire::{Addr, TransferId};
use socket2::{Domain, InterfaceIndexOrAddress, SockRef, Socket, Type};

use crate::sys;

/// As many as transfers may be sending, so that two lanes seldom share one.
const PORTS: usize = 16;
/// Small, since all of them fill in front of a slow link.
const SEND_BUFFER_BYTES: libc::c_int = 512 << 10;

pub struct SourcePorts {
    ip: Ipv4Addr,
    /// Empty until they are opened.
    sockets: Vec<Arc<UdpSocket>>,
    /// The device and TTL of real multicast.
    multicast: Option<(InterfaceIndexOrAddress, u8)>,
}

impl SourcePorts {
    pub fn new(ip: Ipv4Addr) -> SourcePorts {
        SourcePorts { ip, sockets: Vec::new(), multicast: None }
    }

    pub fn open(&mut self) -> io::Result<()> {
        if self.sockets.is_empty() {
            self.sockets = (0..PORTS).map(|_| self.open_one()).collect::<io::Result<_>>()?;
        }
        Ok(())
    }

    pub fn of(&self, transfer: TransferId) -> Option<&Arc<UdpSocket>> {
        self.sockets.get(transfer.0 as usize % PORTS)
    }

    pub fn use_multicast(&mut self, device: InterfaceIndexOrAddress, ttl: u8) -> io::Result<()> {
        self.multicast = Some((device, ttl));
        self.sockets.iter().try_for_each(|socket| self.aim(socket))
    }

    fn open_one(&self) -> io::Result<Arc<UdpSocket>> {
        let socket = Socket::new(Domain::IPV4, Type::DGRAM.nonblocking(), None)?;
        sys::set_option(&socket, libc::SOL_SOCKET, libc::SO_SNDBUFFORCE, SEND_BUFFER_BYTES)
            .or_else(|_| socket.set_send_buffer_size(SEND_BUFFER_BYTES as usize))?;
        // Nobody reads it.
        socket.set_recv_buffer_size(0)?;
        socket.bind(&Addr::new(self.ip, 0).into())?;
        let socket = UdpSocket::from(socket);
        self.aim(&socket)?;
        Ok(Arc::new(socket))
    }

    fn aim(&self, socket: &UdpSocket) -> io::Result<()> {
        let Some((device, ttl)) = &self.multicast else { return Ok(()) };
        match device {
            InterfaceIndexOrAddress::Index(index) => sys::set_multicast_device(socket, *index)?,
            InterfaceIndexOrAddress::Address(ip) => {
                SockRef::from(socket).set_multicast_if_v4(ip)?
            }
        }
        socket.set_multicast_ttl_v4((*ttl).into())
    }
}
