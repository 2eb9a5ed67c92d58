//! The shapes of the workloads in `workloads/`, without their readers.

use std::time::Duration;

use chunkcast_fabric::FabricConfig;
use chunkcast_transfer::Transport;
use chunkcast_wire::*;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;

use crate::outcome::Outcome;
use crate::world::{World, addr};

pub fn ms(ms: u64) -> Duration {
    Duration::from_millis(ms)
}

#[derive(Clone)]
pub struct Setup {
    pub seed: u64,
    pub servers: usize,
    pub racks: usize,
    pub groups: bool,
    pub memory_bytes: usize,
    /// Whether servers are told their links' rates.
    pub links_known: bool,
    /// Whether writers are told theirs.
    pub bounded: bool,
    /// All servers write to the first one's disk.
    pub shared_disk: bool,
    /// Every process stops now and then, for up to this long.
    pub stall: Duration,
    pub fabric: FabricConfig,
    pub writers: usize,
    pub transport: Transport,
    pub share_transfers: bool,
    /// 0 is the writer's link.
    pub rate_limit_mbit: u64,
    pub chunks_per_s: f64,
    pub in_flight: usize,
    pub sizes: Vec<usize>,
    pub verdicts_awaited: usize,
    pub warmup: Duration,
}

pub fn links(
    writer_link_mbit: u64,
    server_link_mbit: u64,
    buffer_kib: u64,
    delay_us: u64,
) -> FabricConfig {
    FabricConfig { writer_link_mbit, server_link_mbit, buffer_kib, delay_us, ..Default::default() }
}

impl Setup {
    /// Gigabit links, and no writes but those that a test starts itself.
    pub fn idle(servers: usize) -> Setup {
        Setup {
            seed: crate::seeds::current(),
            servers,
            racks: 6,
            groups: true,
            memory_bytes: 256 << 20,
            links_known: false,
            bounded: true,
            shared_disk: false,
            stall: Duration::ZERO,
            fabric: links(1000, 1000, 4096, 100),
            writers: 1,
            transport: Transport::Multicast,
            share_transfers: true,
            rate_limit_mbit: 0,
            chunks_per_s: 0.0,
            in_flight: 0,
            sizes: vec![4_000_000],
            verdicts_awaited: 1,
            warmup: Duration::ZERO,
        }
    }

    pub fn first_light() -> Setup {
        let (loss, duplicate, reorder, corrupt) = (0.01, 0.001, 0.002, 0.0002);
        let clean = links(1000, 1000, 4096, 100);
        let fabric = FabricConfig { jitter_us: 50, loss, duplicate, reorder, corrupt, ..clean };
        Setup { fabric, writers: 4, chunks_per_s: 20.0, verdicts_awaited: 3, ..Setup::idle(12) }
    }

    /// Links stand in for the processors, which take no time here.
    pub fn flat_out() -> Setup {
        let (fabric, sizes) = (links(16_000, 20_000, 8192, 20), vec![4 << 20]);
        Setup { fabric, writers: 4, in_flight: 4, sizes, warmup: ms(100), ..Setup::idle(6) }
    }

    pub fn collapse() -> Setup {
        let (fabric, sizes, warmup) = (links(100, 100, 512, 200), vec![500_000], ms(4000));
        Setup {
            fabric,
            writers: 64,
            in_flight: 4,
            sizes,
            rate_limit_mbit: 80,
            warmup,
            ..Setup::idle(48)
        }
    }

    pub fn slow_receiver() -> Setup {
        let fabric = links(1000, 1000, 2048, 100);
        Setup { racks: 1, fabric, in_flight: 8, warmup: ms(2000), ..Setup::idle(6) }
    }

    pub fn writer_bound() -> Setup {
        let fabric = links(500, 500, 1024, 100);
        Setup { fabric, writers: 4, in_flight: 8, warmup: ms(2000), ..Setup::idle(36) }
    }

    pub fn nack_burst() -> Setup {
        let fabric = FabricConfig { mtu: 1500, ..links(50, 100, 1024, 200) };
        Setup { racks: 12, fabric, writers: 34, in_flight: 2, warmup: ms(2000), ..Setup::idle(204) }
    }

    /// A fifth of the size, in racks of the full size.
    pub fn larkspur() -> Setup {
        let clean = links(10_000, 10_000, 8192, 25);
        let fabric = FabricConfig { uplink_mbit: 200_000, jitter_us: 5, loss: 0.00001, ..clean };
        Setup { fabric, writers: 13, chunks_per_s: 2030.0, warmup: ms(300), ..Setup::idle(120) }
    }

    pub fn log_overload() -> Setup {
        let fabric = FabricConfig { loss: 0.001, ..links(0, 0, 4096, 20) };
        let sizes = [vec![8000; 9], vec![100_000]].concat();
        Setup { fabric, writers: 16, chunks_per_s: 10_000.0, sizes, ..Setup::idle(18) }
    }

    pub fn by(self, transport: Transport) -> Setup {
        Setup { transport, ..self }
    }

    pub fn run(self, span: Duration) -> Outcome {
        let mut world = World::new(self);
        world.run(span);
        world.finish()
    }

    pub fn bound_bits(&self) -> Option<u64> {
        let mbit = [self.rate_limit_mbit, self.fabric.writer_link_mbit];
        mbit.into_iter().find(|&mbit| mbit > 0 && self.bounded).map(|mbit| mbit * 1_000_000)
    }

    /// Each server is in three groups, each of which spans as many racks as it can.
    pub fn map(&self, rng: &mut SmallRng) -> ClusterMap {
        let location = |n: usize| Location {
            server: ServerId(n as u16),
            rack: (n % self.racks) as u16,
            addr: addr(n),
        };
        let locations: Vec<Location> = (0..self.servers).map(location).collect();
        let mut map = ClusterMap::seed("239.1.0.0:7000".parse().unwrap(), &locations, &[]);
        for _ in 0..if self.groups { 3 } else { 0 } {
            let mut racks = vec![Vec::new(); self.racks];
            locations.iter().for_each(|at| racks[usize::from(at.rack)].push(at.server));
            racks.iter_mut().for_each(|rack| rack.shuffle(rng));
            racks.shuffle(rng);
            let rows = (0..self.servers)
                .flat_map(|row| racks.iter().filter_map(move |rack| rack.get(row)));
            for members in rows.copied().collect::<Vec<_>>().chunks(CANDIDATES) {
                map.groups
                    .insert(GroupId(map.groups.len() as u16), Group { members: members.to_vec() });
            }
        }
        map
    }
}
