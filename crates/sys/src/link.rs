//! The speed of a network card.

use std::fs;
use std::net::IpAddr;

/// In bits a second, of the interface that has `address`. A bond gives the sum of its links.
/// Loopback and most virtual cards have none.
pub fn link_bits(address: IpAddr) -> Option<u64> {
    let interface = if_addrs::get_if_addrs().ok()?.into_iter().find(|it| it.ip() == address)?;
    let mbit = fs::read_to_string(format!("/sys/class/net/{}/speed", interface.name)).ok()?;
    Some(u64::from(mbit.trim().parse::<u32>().ok()?) * 1_000_000)
}
