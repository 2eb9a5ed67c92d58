//! Cases at a cluster's limits: more load than fits, with deadlines, or background work beside a busy log.
//!
//! The other seeds give a write all the time that it needs, and hold too few chunks for healing to be felt.

use std::ops::Range;

use chunkcast_workload::{
    Cluster, Disk, Fabric, FaultKind, FaultSpec, Pick, Processors, Readers, Target, Targets,
    Workload, Writers, mix,
};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::Dice;
use crate::seeds::has_multicast;
use crate::{Transport, transport_of};

pub const LIMIT_SEEDS: Range<u64> = 5_000_000..6_000_000;

const FRAMES: &[(u32, f64)] = &[(4_000_000, 1.0)];
const FRAMES_AND_NOTES: &[(u32, f64)] = &[(4_000_000, 1.0), (1000, 10.0)];
const ALL_SIZES: &[(u32, f64)] = &[(4_000_000, 1.0), (1_000_000, 2.0), (100_000, 2.0), (1000, 1.0)];
/// The payload that a port of 100 Mb/s carries, in MB/s.
const PORT_MB_S: f64 = 11.8;
/// What a chunk of 1 kB takes of the ports' payload beyond its size, for its headers, its offer and its spares.
const NOTE_OVERHEAD_MB: f64 = 0.0022;

/// What a case must achieve, beyond the checker's promises.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Limit {
    /// After the warm-up, so many MB/s would fit.
    Writes(f64),
    Reads(f64),
    /// No frame is late.
    Background,
}

pub fn draw_limit(seed: u64) -> (Workload, Limit) {
    let mut dice = Dice(SmallRng::seed_from_u64(mix(&[seed, 60])));
    let (mut workload, limit) = match seed % 5 {
        0 => dice.background_work(seed as usize / 5),
        1 => dice.too_many_reads(),
        _ => dice.too_many_writes(transport_of(seed)),
    };
    (workload.seed, workload.fabric.multicast) = (seed, has_multicast(seed));
    (workload, limit)
}

fn mean_mb(sizes: &[(u32, f64)]) -> f64 {
    let bytes: f64 = sizes.iter().map(|&(size, weight)| f64::from(size) * weight).sum();
    bytes / sizes.iter().map(|(_, weight)| weight).sum::<f64>() / 1e6
}

/// Six servers, whose queues are as long as the timeout by the end of the warm-up.
fn saturated(timeout_s: f64, filling_s: f64) -> Workload {
    let warmup_s = filling_s + 2.0 * timeout_s + 2.0;
    Workload {
        duration_s: warmup_s + 20.0,
        warmup_s,
        drain_s: timeout_s + 2.0,
        cluster: Cluster { servers: 6, ..Cluster::default() },
        fabric: Fabric { server_link_mbit: 100.0, writer_link_mbit: 1000.0, ..Fabric::default() },
        ..Workload::default()
    }
}

impl Dice {
    fn too_many_writes(&mut self, transport: Transport) -> (Workload, Limit) {
        let timeout_s = self.one_of(&[2.0, 2.0, 4.0, 10.0]);
        let mut workload = saturated(timeout_s, 0.0);
        let mut fits = if transport == Transport::Wide { PORT_MB_S } else { 2.0 * PORT_MB_S };
        if self.one_of(&[false, false, true]) {
            workload.fabric.server_link_mbit = 1000.0;
            workload.disk = Disk { write_mb_s: 25.0, ..Disk::default() };
            fits = 2.0 * workload.disk.write_mb_s;
        }
        workload.fabric.rates_known = self.one_of(&[false, true]);
        let sizes = self.one_of(&[FRAMES, FRAMES_AND_NOTES, ALL_SIZES]);
        workload.writers = Writers {
            count: self.one_of(&[2, 4]),
            chunks_per_s: self.one_of(&[2.0, 10.0]) * fits / mean_mb(sizes),
            sizes: sizes.into(),
            timeout_s,
            ..Writers::default()
        };
        if sizes == FRAMES_AND_NOTES && workload.fabric.server_link_mbit == 100.0 {
            fits -= NOTE_OVERHEAD_MB * workload.writers.chunks_per_s * 10.0 / 11.0;
        }
        (workload, Limit::Writes(fits))
    }

    /// The readers ask for small chunks of three hard disks.
    fn too_many_reads(&mut self) -> (Workload, Limit) {
        const BYTES: u32 = 20_000;
        const READS_PER_S: f64 = 330.0;
        let timeout_s = self.one_of(&[2.0, 4.0]);
        let mut workload = saturated(timeout_s, 2.0);
        workload.duration_s -= 12.0;
        (workload.cluster.servers, workload.disk.hard_disks) = (3, 1);
        workload.fabric.server_link_mbit = 1000.0;
        workload.writers = Writers {
            count: 1,
            chunks_per_s: 250.0,
            stages: vec![(2.0, 1.0), (workload.duration_s, 0.001)],
            sizes: vec![(BYTES, 1.0)],
            ..Writers::default()
        };
        workload.readers = Readers {
            count: self.one_of(&[2, 16]),
            reads_per_s: self.one_of(&[2.0, 5.0]) * READS_PER_S,
            pick: Pick::Uniform,
            timeout_s,
            ..Readers::default()
        };
        (workload, Limit::Reads(READS_PER_S * f64::from(BYTES) / 1e6))
    }

    /// Slow processors make the log the scarce part. Two racks of eight are lost, and may come back.
    fn background_work(&mut self, number: usize) -> (Workload, Limit) {
        let faults = [
            (FaultKind::PowerLoss, None),
            (FaultKind::Wipe, Some(0.5)),
            (FaultKind::Kill, Some(4.0)),
        ];
        let (kind, for_s) = faults[number % faults.len()];
        let target = Targets(vec![Target::Rack(6), Target::Rack(7)]);
        let workload = Workload {
            duration_s: 30.0,
            warmup_s: 20.0,
            // The rebuild is over in seconds, too soon to hold a frame up for two.
            buffer_s: 1.0,
            cluster: Cluster {
                servers: 40,
                racks: 8,
                repair_after_s: 1.0,
                seats: Some(5),
                ..Cluster::default()
            },
            processors: Processors { cores: 2, slowdown: 20.0, ..Processors::default() },
            writers: Writers {
                count: self.one_of(&[3, 4]),
                chunks_per_s: 400.0,
                sizes: vec![(1000, 1.0)],
                share_transfers: false,
                ..Writers::default()
            },
            faults: vec![FaultSpec { at_s: 20.0, for_s, kind, target, ..FaultSpec::default() }],
            ..Workload::default()
        };
        (workload, Limit::Background)
    }
}
