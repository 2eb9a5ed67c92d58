//! What a server's core is told when it starts.

use chunkcast_wire::{Equipment, Location, RetirementVerifier, Site};

/// Reads get the memory divided by this, and writes the rest.
const READ_MEMORY_SHARE: usize = 4;
/// A hard disk has two cycles of chunks in memory, and spares and reads take their parts.
const HARD_DISK_MEMORY_BYTES: u64 = 512 << 20;
/// The bounds of the default memory.
const LEAST_MEMORY_BYTES: usize = 256 << 20;
const MOST_MEMORY_BYTES: usize = 2 << 30;

#[derive(Clone, Debug)]
pub struct ServerConfig {
    pub location: Location,
    pub verifier: RetirementVerifier,
    /// Only to tell operators.
    pub equipment: Equipment,
    /// For chunks on their way in and out.
    pub memory_bytes: usize,
    /// The receive buffer that the datagram socket really has.
    pub socket_bytes: usize,
    pub link_bits: Option<u64>,
    /// The rate at which it rebuilds copies, and verifies its own when that is urgent, if it has nothing spare.
    pub heal_bytes_per_s: u64,
    /// An operator's bound on both.
    pub max_heal_bytes_per_s: u64,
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
            equipment: Equipment::default(),
            memory_bytes: LEAST_MEMORY_BYTES,
            socket_bytes: 4 << 20,
            link_bits: None,
            heal_bytes_per_s: ServerConfig::heal_rate_for(None),
            max_heal_bytes_per_s: u64::MAX,
            scrub_bytes_per_s: None,
            seed,
            sites: Vec::new(),
        }
    }

    /// 8% of the link, and of 10 Gb/s at least. That leaves writers two thirds of an uplink that is
    /// oversubscribed four to one.
    pub fn heal_rate_for(link_bits: Option<u64>) -> u64 {
        link_bits.unwrap_or(0).max(10_000_000_000) / 100
    }

    /// What the link or the cores, whichever are slower, take in during a tenth of a second, and at
    /// most a sixteenth of the machine's memory.
    pub fn memory_for(equipment: Equipment) -> usize {
        let by_link = equipment.link_bits.map_or(u64::MAX, |bits| bits / 8 / 10);
        let by_cores = u64::from(equipment.cores) * (32 << 20);
        let bytes = by_link.min(by_cores).min(equipment.memory_bytes / 16);
        (bytes as usize).clamp(LEAST_MEMORY_BYTES, MOST_MEMORY_BYTES)
    }

    /// What keeps so many hard disks busy with ingest, as far as the link can, and at most an eighth
    /// of the machine's memory.
    pub fn memory_for_hard_disks(equipment: Equipment, disks: usize) -> usize {
        let by_link = equipment.link_bits.map_or(u64::MAX, |bits| bits / 8);
        (disks as u64 * HARD_DISK_MEMORY_BYTES).min(by_link).min(equipment.memory_bytes / 8)
            as usize
    }

    pub(super) fn write_memory_bytes(&self) -> usize {
        self.memory_bytes - self.memory_bytes / READ_MEMORY_SHARE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn memory_follows_the_scarcest_of_cores_memory_and_link() {
        let mib = |cores, gib: u64, gbit: Option<u64>| {
            let (memory_bytes, link_bits) = (gib << 30, gbit.map(|it| it * 1_000_000_000));
            let equipment = Equipment { cores, memory_bytes, link_bits, hashed_bytes_per_s: 0 };
            ServerConfig::memory_for(equipment) >> 20
        };
        assert_eq!(
            [mib(32, 128, None), mib(32, 8, None), mib(64, 128, Some(100))],
            [1024, 512, 1192]
        );
        assert_eq!(
            [mib(1, 1, None), mib(64, 128, Some(10)), mib(256, 999, None)],
            [256, 256, 2048]
        );
    }
}
