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
    /// The highest rate at which it rebuilds copies, and verifies its own when that is urgent.
    pub heal_bytes_per_s: u64,
    /// How fast it verifies its own copies as a routine. By default that follows what it holds.
    pub scrub_bytes_per_s: Option<u64>,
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
            heal_bytes_per_s: ServerConfig::heal_rate_for(None),
            scrub_bytes_per_s: None,
            seed,
            sites: Vec::new(),
        }
    }

    /// 8% of the link, and of 10 Gb/s at least. All servers heal at once, even those that no writer
    /// uses just then, and this leaves two thirds of an uplink that is oversubscribed four to one.
    pub fn heal_rate_for(link_bits: Option<u64>) -> u64 {
        link_bits.unwrap_or(0).max(10_000_000_000) / 100
    }
}
