//! What a server's core is told when it starts.

use chunkcast_wire::{Location, RetirementVerifier, Site};

#[derive(Clone, Debug)]
pub struct ServerConfig {
    pub location: Location,
    pub verifier: RetirementVerifier,
    /// For chunks on their way in and out.
    pub memory_bytes: usize,
    /// The receive buffer that the datagram socket really has.
    pub socket_bytes: usize,
    pub link_bits: Option<u64>,
    /// How fast this server rebuilds copies, and verifies its own when that is urgent.
    pub heal_bytes_per_s: u64,
    /// How fast it verifies its own copies as a routine.
    pub scrub_bytes_per_s: u64,
    /// Must differ at every start.
    pub seed: u64,
    /// Where each disk's store lies. It is empty if the stores are in no folders.
    pub sites: Vec<Option<Site>>,
}

impl ServerConfig {
    /// The defaults, for a socket with a buffer of 4 MiB.
    pub fn new(location: Location, verifier: RetirementVerifier, seed: u64) -> ServerConfig {
        ServerConfig {
            location,
            verifier,
            memory_bytes: 256 << 20,
            socket_bytes: 4 << 20,
            link_bits: None,
            heal_bytes_per_s: 100_000_000,
            // A shift's share of 5.8 TB is then verified in little over a week.
            scrub_bytes_per_s: 8_000_000,
            seed,
            sites: Vec::new(),
        }
    }
}
