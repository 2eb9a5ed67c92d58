//! One run from start to end: boot, load and faults, healing, and the report.

use std::collections::BTreeMap;
use std::time::Duration;

use chunkcast_check::{History, Peak, Room};
use chunkcast_disk::BLOCK_BYTES;
use chunkcast_fabric::{FabricConfig, Tally};
use chunkcast_transfer::{Hold, Transport};
use chunkcast_wire::{REPLICAS, Time};
use chunkcast_workload::{
    Host, Load, Measured, Rebuilds, Report, Sample, Schedule, TICK_NS, Workload,
};

use crate::process::Program;
use crate::world::World;
use crate::{Costs, Hazards, Ledger};

/// A load that may write more than this runs hollow. Real stores keep three copies in memory.
const MAX_REAL_BYTES: f64 = 3e9;
/// What a real client holds by default, on a host with 64 GiB of memory or more.
const CLIENT_MEMORY_BYTES: u64 = 2 << 30;
const BOOT_WITHIN: Duration = Duration::from_secs(30);
const LOOK_EVERY: Duration = Duration::from_millis(20);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct CannotRun(String);

/// Runs a workload, checks its history and reports. The same arguments give the same results.
pub fn run(workload: &Workload, transport: Transport) -> Result<(Report, History), CannotRun> {
    run_with(workload, transport, Hazards::default())
}

pub fn run_with(
    workload: &Workload,
    transport: Transport,
    hazards: Hazards,
) -> Result<(Report, History), CannotRun> {
    run_at_costs(workload, transport, hazards, Costs::fixed())
}

pub fn run_at_costs(
    workload: &Workload,
    transport: Transport,
    hazards: Hazards,
    costs: Costs,
) -> Result<(Report, History), CannotRun> {
    workload.validate().map_err(|why| CannotRun(why.0))?;
    let (fabric, hollow) = (fabric_config(workload)?, most_bytes(workload) > MAX_REAL_BYTES);
    if hollow && workload.writers.series {
        let why =
            "packs need real bytes, so with writers.series set writers.stop_after_gb to 3 or less";
        return Err(CannotRun(why.into()));
    }
    let _pose = hazards.upgrade.map(crate::Upgrade::pose);
    let mut world = World::new(workload, fabric, transport, hazards, costs, hollow);
    world.boot()?;
    let measured = world.run_load(|_| ());
    world.conclude();
    Ok((Report::new(workload, &world.history, &measured), world.history))
}

/// Runs only the load, hollow and unchecked, to count the work that it makes.
pub fn count_work(workload: &Workload, costs: Costs) -> Result<Ledger, CannotRun> {
    workload.validate().map_err(|why| CannotRun(why.0))?;
    let (fabric, hazards) = (fabric_config(workload)?, Hazards::default());
    let mut world = World::new(workload, fabric, Transport::Multicast, hazards, costs, true);
    world.boot()?;
    world.processors.ledger = Some(Ledger::new());
    world.run_load(|_| ());
    Ok(world.processors.ledger.unwrap_or_default())
}

pub(crate) fn fabric_config(workload: &Workload) -> Result<FabricConfig, CannotRun> {
    let fabric = &workload.fabric;
    let config = FabricConfig {
        writer_link_mbit: fabric.writer_link_mbit.ceil() as u64,
        server_link_mbit: fabric.server_link_mbit.ceil() as u64,
        uplink_mbit: fabric.uplink_mbit.ceil() as u64,
        buffer_kib: fabric.buffer_kib,
        delay_us: fabric.delay_us,
        jitter_us: fabric.jitter_us,
        loss: fabric.loss,
        duplicate: fabric.duplicate,
        reorder: fabric.reorder,
        corrupt: fabric.corrupt,
        uplinks: fabric.uplinks,
        uplink_packets: fabric.uplink_packets,
        priority: fabric.priority,
        ecn_kib: fabric.ecn_kib,
        greedy_streams: fabric.greedy_streams,
        data_loss: fabric.data_loss,
        mtu: fabric.mtu.into(),
        multicast: fabric.multicast,
    };
    config.validate().map_err(|why| CannotRun(why.to_string()))?;
    Ok(config)
}

/// A bound on the bytes that the load can write.
fn most_bytes(workload: &Workload) -> f64 {
    let Workload { writers, cluster, disk, duration_s, .. } = workload;
    let weights: f64 = writers.sizes.iter().map(|&(_, weight)| weight).sum();
    let mean: f64 =
        writers.sizes.iter().map(|&(size, weight)| f64::from(size) * weight / weights).sum();
    let link = workload.writer_bound_bits().unwrap_or(0) as f64 / 8.0;
    let window = f64::from(writers.in_flight) * mean / (disk.fsync_us as f64 / 1e6);
    let disks_mb_s = disk.write_mb_s + f64::from(disk.hard_disks) * disk.hard_mb_s;
    let bounds = [
        writers.stop_after_gb * 1e9,
        // A store takes a block even for the smallest chunk.
        duration_s * writers.chunks_per_s * (mean + BLOCK_BYTES as f64),
        duration_s * f64::from(writers.count) * link,
        duration_s
            * f64::from(writers.count)
            * if writers.chunks_per_s > 0.0 { 0.0 } else { window },
        duration_s * f64::from(cluster.servers) * disks_mb_s * 1e6 / REPLICAS as f64,
    ];
    bounds.into_iter().filter(|&bound| bound > 0.0).fold(f64::INFINITY, f64::min)
}

impl World {
    pub(crate) fn boot(&mut self) -> Result<(), CannotRun> {
        (0..self.workload.cluster.servers).for_each(|_| self.add_machine());
        for host in self.workload.clients().chain([Host::Conductor]) {
            self.start_client(host);
        }
        let mut health = Ok(());
        self.run_until(LOOK_EVERY, BOOT_WITHIN, |world| {
            health = world.health();
            health.is_ok()
        });
        health.map_err(|why| CannotRun(format!("the simulated cluster does not come up: {why}")))
    }

    /// Runs the load and its faults to the end of the drain, and undoes the faults that are left.
    pub(crate) fn run_load(&mut self, mut watch: impl FnMut(&World)) -> Measured {
        self.origin = self.now;
        self.network.fabric.reset_counters(self.now);
        self.network.messages = 0;
        self.socket_drops = 0;
        self.processors.used = Duration::ZERO;
        let before = (self.log_counters(), self.disk_bytes());
        // Tests and seeds have the least memory that a client gets.
        let memory = if self.processors.have_fixed_costs() { 0 } else { CLIENT_MEMORY_BYTES };
        for host in self.workload.hosts() {
            let load = Load::new(&self.workload, host).holding_its_buffer(memory);
            self.client(host).load = Some(load);
            self.client(host).pid.into_iter().for_each(|pid| self.stir(pid));
        }
        let mut schedule = Schedule::new(&self.workload);
        let mut rebuilds = Rebuilds::default();
        let mut most_used_bytes = 0;
        let mut with_room = BTreeMap::new();
        while !self.loads_are_done() {
            most_used_bytes = self.used_bytes().max(most_used_bytes);
            self.record_room(&mut with_room);
            watch(self);
            if tracing::enabled!(target: "bottlenecks", tracing::Level::DEBUG) {
                self.log_bottlenecks();
            }
            let rebuilt =
                self.voters().map(|(_, core)| core.state_machine().counters().rebuilt).max();
            rebuilds.observe(self.elapsed(), rebuilt.unwrap_or(0));
            if let Some(healing) = self.voters().find_map(|(_, core)| core.healing()) {
                rebuilds.observe_last_copies(self.elapsed(), &healing);
            }
            let fault_at = schedule.next_at().map_or(Time::NEVER, |at| Time(self.origin.0 + at));
            self.run_to(fault_at.min(self.now + LOOK_EVERY));
            let membership = self.membership();
            while let Some(step) = schedule.next(self.elapsed(), &membership) {
                self.carry_out(&step);
            }
        }
        self.log_bottlenecks();
        let measured = Measured {
            rebuilds,
            disk_used_bytes_max: Some(most_used_bytes),
            ..self.measure(before)
        };
        for host in self.workload.hosts() {
            if let Some(load) = self.client(host).load.take() {
                let ops = load.finish_with(self.elapsed(), |payload| self.content(payload));
                self.history.ops.extend(ops);
            }
        }
        schedule.heal(self.elapsed()).iter().for_each(|step| self.carry_out(step));
        self.history.faults = schedule.into_faults();
        self.record_hazards();
        measured
    }

    /// `open` has the place in the history of each server that had room at the last look.
    fn record_room(&mut self, open: &mut BTreeMap<u16, usize>) {
        if self.workload.disk_bytes().is_none() {
            return;
        }
        let now = self.elapsed();
        for server in 0..self.machines.len() as u16 {
            let process = self.machines[usize::from(server)].server.and_then(|it| self.process(it));
            let program = process.map(|it| &it.program);
            if !matches!(program, Some(Program::Server(it)) if it.core.has_room()) {
                open.remove(&server);
            } else if let Some(&at) = open.get(&server) {
                self.history.room[at].to_ns = now;
            } else {
                open.insert(server, self.history.room.len());
                self.history.room.push(Room { server, from_ns: now, to_ns: now });
            }
        }
    }

    /// For each process, how long its event loop has computed, and what a writer has waited for.
    fn log_bottlenecks(&self) {
        let [commits, entries, leaders] = self.log_counters();
        tracing::info!(
            target: "bottlenecks",
            at_ms = self.elapsed() / 1_000_000,
            commits,
            entries,
            leaders,
            disk_bytes = self.disk_bytes(),
            socket_drops = self.socket_drops,
            messages = self.network.messages,
        );
        for process in self.processes.iter().flatten() {
            let counters = self.clients.get(&process.host).map(|client| client.counters);
            let held_s = |hold| counters.map(|it| it.held_by(hold).as_secs_f64());
            tracing::info!(
                target: "bottlenecks",
                host = %process.host,
                node = ?process.node(),
                loop_s = process.loop_time.as_secs_f64(),
                spent_on = process.loop_bill.largest_parts(),
                own_link_s = held_s(Hold::OwnLink),
                network_s = held_s(Hold::Network),
                disks_s = held_s(Hold::Disks),
                log_s = held_s(Hold::Log),
                servers_s = held_s(Hold::Servers),
            );
        }
    }

    fn loads_are_done(&self) -> bool {
        let mut loads = self.clients.values().filter_map(|client| client.load.as_ref());
        loads.all(|load| load.is_done(self.elapsed()))
    }

    /// Chunks placed, the entries that placed them, and leaders, as the newest voter has them.
    fn log_counters(&self) -> [u64; 3] {
        let newest =
            self.voters().map(|(_, core)| core).max_by_key(|it| it.state_machine().index());
        newest.map_or([0; 3], |core| {
            let counters = core.state_machine().counters();
            [core.commits(), counters.batches, counters.leaders]
        })
    }

    fn disk_bytes(&self) -> u64 {
        self.machines
            .iter()
            .flat_map(|machine| &machine.chunks)
            .map(|disk| disk.bytes_written())
            .sum()
    }

    fn used_bytes(&self) -> u64 {
        let chunks = self.machines.iter().flat_map(|machine| &machine.chunks);
        let voters = self.machines.iter().map(|machine| machine.voter_folder.used_bytes());
        chunks.map(|disk| disk.used_bytes()).chain(voters).sum()
    }

    fn measure(&mut self, (log_before, disk_before): ([u64; 3], u64)) -> Measured {
        let counters = self.network.fabric.counters();
        if let Some(bound_bits_per_s) = self.writer_bound_bits() {
            self.history.peaks.extend(counters.writers.iter().map(|(&writer, sent)| Peak {
                host: Host::Writer(writer),
                bytes: sent.peak_bytes,
                bound_bits_per_s,
            }));
        }
        let samples =
            (1..).zip(&counters.timeline).scan(Tally::default(), |sum, (tick, &tally)| {
                *sum += tally;
                let Tally { nack_packets, injected_drops, overflow_drops, .. } = *sum;
                Some(Sample { at_ns: tick * TICK_NS, nack_packets, injected_drops, overflow_drops })
            });
        let log = self.log_counters();
        let [commits, batches, leaders] =
            std::array::from_fn(|at| log[at].saturating_sub(log_before[at]));
        let sent = self.clients.values().map(|client| client.counters);
        let (narrowed, transfers) =
            sent.fold((0, 0), |sum, it| (sum.0 + it.narrowed, sum.1 + it.transfers));
        let ratio = |above: u64, below: u64| (below > 0).then(|| above as f64 / below as f64);
        let hollow = "payload bytes, hashing and the store were stood in for, to fit in memory";
        let total = counters.total;
        Measured {
            fabric: "sim".into(),
            transport: format!("{:?}", self.transport).to_lowercase(),
            writer_bytes: Some(total.writer_bytes),
            disk_bytes: Some(self.disk_bytes() - disk_before),
            lossy_transfers: Some(total.lossy_transfers),
            lost_bytes: Some(total.lost_bytes),
            nack_packets: Some(total.nack_packets),
            repair_bytes: Some(total.repair_bytes),
            injected_drops: Some(total.injected_drops),
            overflow_drops: Some(total.overflow_drops),
            host_drops: Some(self.socket_drops),
            cpu_s: (!self.processors.are_free()).then_some(self.processors.used.as_secs_f64()),
            told_busy: self.clients.values().map(|client| client.counters.told_busy).sum(),
            narrowed_share: ratio(narrowed, transfers),
            decisions_per_batch: ratio(commits, batches),
            messages_per_decision: ratio(self.network.messages, commits),
            elections: Some(leaders),
            samples: samples.collect(),
            notes: self.hollow.then(|| hollow.into()).into_iter().collect(),
            ..Measured::default()
        }
    }
}
