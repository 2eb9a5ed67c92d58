//! What the kernel dropped because a socket's buffer was full: the relay's own, or a node's on this
//! machine. The kernel counts a GRO batch as one, so this is a floor; zero is exact.

use std::collections::{HashMap, HashSet};
use std::net::Ipv4Addr;

use chunkcast_wire::Addr;

/// The drops last seen at each socket, by inode.
#[derive(Default)]
pub struct SocketDrops(HashMap<u64, u64>);

impl SocketDrops {
    /// The drops at `watched` addresses since the last call.
    pub fn sample(&mut self, watched: &[Addr]) -> u64 {
        self.update(&std::fs::read_to_string("/proc/net/udp").unwrap_or_default(), watched)
    }

    fn update(&mut self, table: &str, watched: &[Addr]) -> u64 {
        let wildcard = |addr: &Addr| Addr::new(Ipv4Addr::UNSPECIFIED, addr.port());
        let watched: HashSet<Addr> = watched.iter().flat_map(|at| [*at, wildcard(at)]).collect();
        let mut new = 0;
        // The table can skip a socket while others open and close, so none is forgotten. Only
        // those with drops are kept.
        for (addr, inode, drops) in table.lines().filter_map(parse_line) {
            if drops > 0 && watched.contains(&addr) {
                new += drops.saturating_sub(self.0.insert(inode, drops).unwrap_or(0));
            }
        }
        new
    }
}

fn parse_line(line: &str) -> Option<(Addr, u64, u64)> {
    let mut fields = line.split_ascii_whitespace();
    let (ip, port) = fields.nth(1)?.split_once(':')?;
    let ip = u32::from_str_radix(ip, 16).ok()?.to_ne_bytes();
    let addr = Addr::new(ip.into(), u16::from_str_radix(port, 16).ok()?);
    Some((addr, fields.nth(7)?.parse().ok()?, fields.nth(2)?.parse().ok()?))
}

#[cfg(test)]
mod tests {
    use std::net::{SocketAddr, UdpSocket};

    use super::*;

    #[test]
    fn a_full_socket_is_seen_once_and_only_if_watched() {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        let SocketAddr::V4(addr) = socket.local_addr().unwrap() else { unreachable!() };
        socket2::SockRef::from(&socket).set_recv_buffer_size(4096).unwrap();
        (0..50).for_each(|_| drop(socket.send_to(&[0; 1000], addr)));
        let tables = std::iter::repeat_with(|| std::fs::read_to_string("/proc/net/udp").unwrap());
        let table: String = tables.take(5).collect();
        let mut drops = SocketDrops::default();
        assert_eq!(drops.update(&table, &[]), 0);
        assert!((1..50).contains(&drops.update(&table, &[addr])));
        assert_eq!(drops.update(&table, &[addr]), 0);
    }
}
