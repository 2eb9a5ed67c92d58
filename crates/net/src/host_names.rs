//! Addresses that people write, which may name a host.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};

use chunkcast_wire::Addr;

/// The address that `IP:PORT` or `NAME:PORT` stands for. Of a name's IPv4 addresses it is the lowest, so that all
/// nodes agree however their resolvers order them.
pub fn resolve(text: &str) -> Result<Addr, String> {
    lowest(text, text.to_socket_addrs())
}

fn lowest(text: &str, found: io::Result<impl Iterator<Item = SocketAddr>>) -> Result<Addr, String> {
    let found = found.map_err(|error| {
        format!("{text} is no NAME:PORT or IP:PORT that is known here: {error}")
    })?;
    let ipv4 =
        found.filter_map(|addr| if let SocketAddr::V4(addr) = addr { Some(addr) } else { None });
    ipv4.min().ok_or_else(|| format!("{text} has no IPv4 address, and IPv6 is not supported"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_stands_for_its_lowest_ipv4_address() {
        let of = |found: &[&str]| lowest("a:1", Ok(found.iter().map(|it| it.parse().unwrap())));
        assert_eq!(of(&["[::1]:1", "10.0.0.9:1", "10.0.0.2:1"]), resolve("10.0.0.2:1"));
        assert!(of(&["[::1]:1"]).unwrap_err().contains("IPv6"));
        assert!(resolve("no port").unwrap_err().contains("NAME:PORT"));
    }
}
