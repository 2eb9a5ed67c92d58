//! Choosing the connection that makes room for a new one.

use std::collections::BTreeMap;
use std::net::IpAddr;

/// Of connections that are given oldest first, the oldest from the address that has most. So one
/// address can only ever push out its own.
pub fn most_crowded<T>(connections: impl Iterator<Item = (T, IpAddr)> + Clone) -> Option<T> {
    let mut counts = BTreeMap::<IpAddr, usize>::new();
    connections.clone().for_each(|(_, from)| *counts.entry(from).or_default() += 1);
    let most = *counts.values().max()?;
    connections.into_iter().find(|(_, from)| counts[from] == most).map(|(it, _)| it)
}
