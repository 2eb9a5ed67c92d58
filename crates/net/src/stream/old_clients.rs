//! Naming the clients that the servers' next release would refuse.

use std::collections::HashSet;
use std::net::IpAddr;

use chunkcast_wire::Build;

use super::connection::Connection;

/// Later ones are not logged.
const MAX_NAMED: usize = 4096;

#[derive(Default)]
pub struct OldClients(HashSet<IpAddr>);

impl OldClients {
    /// Call when a client's stream is up. Each machine is logged once.
    pub fn on_up(&mut self, connection: &Connection) {
        if connection.queue.own().newest < Build::own().newest
            && self.0.len() < MAX_NAMED
            && let Ok(addr) = connection.socket.peer_addr()
            && self.0.insert(addr.ip())
        {
            tracing::info!("{} runs a client of the previous release", addr.ip());
        }
    }
}
