//! What bounds the rate of the slowest server, and of a writer on this machine. These are estimates
//! from the hosts' equipment, and leave out the disks.

use chunkcast_wire::{DATA_OVERHEAD_BYTES, Equipment, Vitals};

use super::Finding;

/// All that a host does with a byte costs about so many times its hashing, and a packet as much as so
/// many more bytes. journal/decisions/cost-of-a-byte.md has the profile.
const SERVERS_HASHES_PER_BYTE: f64 = 4.0;
const WRITERS_HASHES_PER_BYTE: f64 = 6.0;
const BYTES_PER_PACKET: f64 = 250.0;
/// One process keeps no more busy.
const MOST_CORES: u32 = 16;
/// For about this long a byte takes up credit, and memory.
const SECONDS_IN_SOCKET: f64 = 0.004;
const SECONDS_IN_MEMORY: f64 = 0.02;

struct Limit {
    bytes_per_s: f64,
    cause: String,
}

pub fn of_servers(vitals: &[Vitals], mtu: u16) -> Option<Finding> {
    let limits = vitals.iter().map(|it| {
        let buffers = of_buffers(it.socket_bytes, it.write_memory_bytes);
        (it.server, of_host(it.equipment, mtu, SERVERS_HASHES_PER_BYTE).or_lower(buffers))
    });
    let (server, limit) = limits.min_by(|a, b| a.1.bytes_per_s.total_cmp(&b.1.bytes_per_s))?;
    Some(limit.finding(&format!("the slowest server, {server}, can take")))
}

pub fn of_writer(equipment: Equipment, mtu: u16) -> Finding {
    of_host(equipment, mtu, WRITERS_HASHES_PER_BYTE).finding("a writer on this machine can send")
}

fn of_host(equipment: Equipment, mtu: u16, hashes_per_byte: f64) -> Limit {
    let Equipment { cores, hashed_bytes_per_s, link_bits, .. } = equipment;
    let (hashing, mtu) = (hashed_bytes_per_s as f64, f64::from(mtu));
    let per_core = hashing / hashes_per_byte / (1.0 + BYTES_PER_PACKET / mtu);
    let bytes_per_s = f64::from(cores.min(MOST_CORES)) * per_core;
    let cause = format!("its {cores} cores, which hash {:.1} GB/s each", hashing / 1e9);
    match link_bits {
        Some(bits) => Limit { bytes_per_s, cause }.or_lower(Limit {
            bytes_per_s: bits as f64 / 8.0 * (1.0 - DATA_OVERHEAD_BYTES as f64 / mtu),
            cause: format!("its link of {} Gb/s", bits as f64 / 1e9),
        }),
        None => Limit { bytes_per_s, cause: format!("{cause}; its link's speed is unknown") },
    }
}

fn of_buffers(socket_bytes: u64, memory_bytes: u64) -> Limit {
    let socket = Limit {
        bytes_per_s: socket_bytes as f64 / SECONDS_IN_SOCKET,
        cause: format!(
            "its socket buffer of {} KiB, which follows its cores and memory up to net.core.rmem_max",
            socket_bytes >> 10
        ),
    };
    socket.or_lower(Limit {
        bytes_per_s: memory_bytes as f64 / SECONDS_IN_MEMORY,
        cause: format!("its {} MiB for incoming chunks (memory_mib)", memory_bytes >> 20),
    })
}

impl Limit {
    fn or_lower(self, other: Limit) -> Limit {
        if other.bytes_per_s < self.bytes_per_s { other } else { self }
    }

    fn finding(self, subject: &str) -> Finding {
        let (gb_s, cause) = (self.bytes_per_s / 1e9, self.cause);
        let digits = if gb_s < 1.0 { 2 } else { 1 };
        Finding::ok("limits", format!("{subject} about {gb_s:.digits$} GB/s, bounded by {cause}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_scarcest_resource_is_named() {
        let found = |cores, gbit: u64, socket_mib: u64, memory_mib: u64| {
            let (hashed_bytes_per_s, link_bits) = (8_000_000_000, Some(gbit * 1_000_000_000));
            let host = Equipment { cores, hashed_bytes_per_s, link_bits, memory_bytes: 0 };
            let buffers = of_buffers(socket_mib << 20, memory_mib << 20);
            of_host(host, 9000, SERVERS_HASHES_PER_BYTE).or_lower(buffers).finding("it takes").found
        };
        assert_eq!(
            found(8, 10, 64, 768),
            "it takes about 1.2 GB/s, bounded by its link of 10 Gb/s"
        );
        assert!(found(2, 100, 64, 768).contains("2 cores"));
        assert!(found(8, 100, 4, 768).contains("rmem_max"));
        assert!(found(8, 100, 64, 72).contains("memory_mib"));
    }
}
