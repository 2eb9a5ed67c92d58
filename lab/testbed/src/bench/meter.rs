//! The figures of a run that come from outside the protocol: the fabric, the disks and `/proc`.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use chunkcast_check::{History, Peak};
use chunkcast_client::Client;
use chunkcast_fabric::{Counters, Tally};
use chunkcast_wire::relay::Place;
use chunkcast_wire::{ClusterStatus, ServerId};
use chunkcast_workload::{CoresBusy, Host, Measured, Nanos, Sample, TICK_NS, Workload};

use super::Settings;
use super::clients::Effort;
use super::device::DeviceMeter;
use super::peaks::PeakMeter;
use super::space::SpaceMeter;
use crate::process::Usage;
use crate::{Clock, Cluster, FabricKind, lab_disk, status};

const SERVERS_PER_TURN: usize = 4;

/// The bridge's counters, which cannot be reset.
#[derive(Clone, Copy, Default)]
struct BridgeTotals {
    writer_bytes: u64,
    drops: u64,
}

impl BridgeTotals {
    fn read(cluster: &Cluster) -> Result<BridgeTotals> {
        let bridge = cluster.bridge()?;
        let mut totals = BridgeTotals { writer_bytes: 0, drops: bridge.socket_drops()? };
        for (place, port) in bridge.counters()? {
            totals.drops += port.drops;
            totals.writer_bytes +=
                port.from_host_bytes * u64::from(matches!(place, Place::Writer(_)));
        }
        Ok(totals)
    }
}

/// The most memory that a server has used. Mapped files on tmpfs are its disk, and do not count.
///
/// The kernel's peak includes them, and does not say how many there were at the time. So from the
/// first on, only the readings themselves count.
#[derive(Default)]
struct OwnMemory {
    peak_bytes: u64,
    has_mapped: bool,
}

impl OwnMemory {
    fn add(&mut self, usage: Usage) {
        self.has_mapped |= usage.tmpfs_bytes > 0;
        self.peak_bytes = self.peak_bytes.max(match self.has_mapped {
            true => usage.rss_bytes.saturating_sub(usage.tmpfs_bytes),
            false => usage.peak_rss_bytes,
        });
    }
}

#[derive(Default)]
pub struct Meter {
    /// The last reading of each life of each server, by number and process ID.
    usage: BTreeMap<(u16, u32), Usage>,
    memory: BTreeMap<(u16, u32), OwnMemory>,
    turns: usize,
    cpu_before: BTreeMap<u16, Duration>,
    clock: Option<Clock>,
    /// From the start of the load until it had drained.
    span: Duration,
    disk_bytes_before: u64,
    bridge_before: BridgeTotals,
    status_before: Option<ClusterStatus>,
    space: Option<SpaceMeter>,
    device: Option<DeviceMeter>,
    peak_meter: Option<PeakMeter>,
    measured: Measured,
    peaks: Vec<Peak>,
}

impl Meter {
    /// Takes the readings that the others are counted from, and returns as the load starts.
    pub fn start(
        cluster: &Cluster,
        workload: &Workload,
        admin: &Client,
        clock: Clock,
    ) -> Result<Meter> {
        let mut meter =
            Meter { status_before: status(admin), clock: Some(clock), ..Meter::default() };
        meter.sample(cluster, &cluster.servers());
        meter.cpu_before = meter.server_cpu();
        meter.disk_bytes_before = disk_bytes(cluster);
        let folders = (0..cluster.plan.servers_max).map(|server| cluster.data(server));
        meter.space = Some(SpaceMeter::start(folders.collect()));
        match cluster.plan.fabric {
            FabricKind::Multicast => {
                meter.bridge_before = BridgeTotals::read(cluster)?;
                if workload.writer_bound_bits().is_some() {
                    meter.peak_meter = Some(PeakMeter::start(cluster.bridge()?));
                }
            }
            FabricKind::Relay => {
                let mut relay = cluster.relay()?;
                // A little early: otherwise the first packets could go uncounted.
                std::thread::sleep(clock.until(0).saturating_sub(Duration::from_millis(2)));
                relay.reset_counters()?;
            }
        }
        std::thread::sleep(clock.until(0));
        meter.device = DeviceMeter::start(&cluster.data(0));
        Ok(meter)
    }

    pub fn sample(&mut self, cluster: &Cluster, servers: &[u16]) {
        for &server in servers {
            let Some(process) = cluster.slot(Host::Server(server)).running() else { continue };
            let Some(usage) = process.usage() else { continue };
            self.usage.insert((server, process.pid), usage);
            self.memory.entry((server, process.pid)).or_default().add(usage);
        }
    }

    /// Samples the next few servers, which takes too little time to hold up a fault.
    pub fn sample_in_turn(&mut self, cluster: &Cluster) {
        let servers = cluster.servers();
        let mut groups = servers.chunks(SERVERS_PER_TURN);
        self.turns = (self.turns + 1) % groups.len().max(1);
        self.sample(cluster, groups.nth(self.turns).unwrap_or_default());
    }

    pub fn on_status(&mut self, at: Nanos, status: &ClusterStatus) {
        self.measured.rebuilds.observe(at, status.healing.rebuilt);
        self.measured.rebuilds.observe_last_copies(at, &status.healing);
    }

    /// By server, over all its lives.
    fn server_cpu(&self) -> BTreeMap<u16, Duration> {
        let mut cpu = BTreeMap::new();
        for (&(server, _), usage) in &self.usage {
            *cpu.entry(server).or_default() += usage.cpu;
        }
        cpu
    }

    /// Takes the readings at the end of the load.
    pub fn stop(&mut self, cluster: &Cluster, workload: &Workload) -> Result<()> {
        self.sample(cluster, &cluster.servers());
        self.span = Duration::from_nanos(self.clock.map_or(0, |clock| clock.now()));
        self.measured.notes.extend(self.device.take().into_iter().flat_map(DeviceMeter::stop));
        self.measured.disk_used_bytes_max = self.space.take().and_then(SpaceMeter::stop);
        std::thread::sleep(2 * lab_disk::METER_LAG);
        self.measured.disk_bytes = Some(disk_bytes(cluster).saturating_sub(self.disk_bytes_before));
        match cluster.plan.fabric {
            FabricKind::Relay => self.take_from_relay(&cluster.relay()?.counters()?, workload),
            FabricKind::Multicast => {
                let (before, after) = (self.bridge_before, BridgeTotals::read(cluster)?);
                self.measured.writer_bytes = Some(after.writer_bytes - before.writer_bytes);
                self.measured.host_drops = Some(after.drops - before.drops);
                let note = "Interface counters see one IP and UDP header for each GSO batch.";
                self.measured.notes.push(note.into());
                if let Some(meter) = self.peak_meter.take() {
                    self.note_peaks(meter.stop()?, workload);
                }
            }
        }
        Ok(())
    }

    fn take_from_relay(&mut self, counters: &Counters, workload: &Workload) {
        let (total, measured) = (counters.total, &mut self.measured);
        measured.writer_bytes = Some(total.writer_bytes);
        measured.lossy_transfers = Some(total.lossy_transfers);
        measured.lost_bytes = Some(total.lost_bytes);
        measured.nack_packets = Some(total.nack_packets);
        measured.repair_bytes = Some(total.repair_bytes);
        measured.injected_drops = Some(total.injected_drops);
        measured.overflow_drops = Some(total.overflow_drops);
        measured.host_drops = Some(total.host_drops);
        let mut sum = Tally::default();
        for (ticks, &tick) in (1..).zip(&counters.timeline) {
            sum += tick;
            let Tally { nack_packets, injected_drops, overflow_drops, .. } = sum;
            let at_ns = ticks * TICK_NS;
            measured.samples.push(Sample { at_ns, nack_packets, injected_drops, overflow_drops });
        }
        self.note_peaks(counters.writers.iter().map(|(&n, it)| (n, it.peak_bytes)), workload);
    }

    fn note_peaks(&mut self, peaks: impl IntoIterator<Item = (u16, u64)>, workload: &Workload) {
        let Some(bound_bits_per_s) = workload.writer_bound_bits() else { return };
        self.peaks.extend(peaks.into_iter().map(|(number, bytes)| Peak {
            host: Host::Writer(number),
            bytes,
            bound_bits_per_s,
        }));
    }

    /// Adds what the clients and the log say. The log's word needs a cluster that has healed.
    pub fn finish(
        self,
        admin: &Client,
        efforts: &[Effort],
        settings: &Settings,
        history: &mut History,
    ) -> Measured {
        let writers = || efforts.iter().filter(|effort| matches!(effort.host, Host::Writer(_)));
        let readers = efforts.iter().filter(|effort| matches!(effort.host, Host::Reader(_)));
        let used = |(server, cpu)| cpu - self.cpu_before.get(&server).copied().unwrap_or_default();
        let servers: Vec<Duration> = self.server_cpu().into_iter().map(used).collect();
        let cpu: Duration = servers.iter().copied().chain(writers().map(|it| it.cpu)).sum();
        let cores = |cpu: Option<Duration>| cpu.unwrap_or_default().div_duration_f64(self.span);
        let cores_busy = CoresBusy {
            all: cores(Some(cpu + readers.clone().map(|it| it.cpu).sum::<Duration>())),
            server: cores(servers.into_iter().max()),
            writer: cores(writers().map(|it| it.cpu).max()),
            reader: cores(readers.map(|it| it.cpu).max()),
        };
        let rss_bytes = self.memory.values().map(|memory| memory.peak_bytes).max();
        let log = self.status_before.zip(status(admin));
        let grown = |count: fn(&ClusterStatus) -> u64| {
            log.as_ref().map(|(before, after)| count(after).saturating_sub(count(before)))
        };
        history.peaks = self.peaks;
        let mut measured = Measured {
            fabric: format!("{:?}", settings.fabric).to_lowercase(),
            transport: format!("{:?}", settings.transport).to_lowercase(),
            told_busy: writers().map(|it| it.told_busy).sum(),
            narrowed_share: ratio(
                writers().map(|it| it.narrowed).sum(),
                writers().map(|it| it.transfers).sum(),
            ),
            decisions_per_batch: (grown(|log| log.commits).zip(grown(|log| log.batches)))
                .and_then(|(commits, batches)| ratio(commits, batches)),
            elections: grown(|log| log.leaders),
            cores_busy: Some(cores_busy),
            cpu_s: Some(cpu.as_secs_f64()),
            server_rss_mib_max: rss_bytes.map(|bytes| bytes as f64 / f64::from(1 << 20)),
            ..self.measured
        };
        let disk = settings.parent.display();
        measured.notes.push(format!("All servers shared the real disk under {disk}, not [disk]."));
        measured
    }
}

/// Shows by the servers' own counters whether `readers.one_server` had its effect.
pub fn who_served(cluster: &Cluster, admin: &Client) -> Result<String> {
    let served =
        |number| Ok(chunkcast_console::block_on(admin.vitals(ServerId(number)))?.served_bytes);
    let served = cluster.servers().into_iter().map(served).collect::<Result<Vec<u64>>>()?;
    let share = ratio(served[0], served.iter().sum()).unwrap_or(0.0);
    Ok(format!("server:0 served {:.1}% of the bytes that were read.", share * 100.0))
}

fn ratio(above: u64, below: u64) -> Option<f64> {
    (below > 0).then(|| above as f64 / below as f64)
}

fn disk_bytes(cluster: &Cluster) -> u64 {
    cluster.slots_of(&cluster.servers()).iter().map(lab_disk::bytes_written).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mapped_files_neither_hide_a_peak_of_memory_nor_pass_for_one() {
        let mut memory = OwnMemory::default();
        let readings = [(300, 100, 0), (900, 900, 500), (3000, 3000, 2900), (3000, 100, 0)];
        let peaks = readings.map(|(peak_rss_bytes, rss_bytes, tmpfs_bytes)| {
            memory.add(Usage { peak_rss_bytes, rss_bytes, tmpfs_bytes, ..Usage::default() });
            memory.peak_bytes
        });
        assert_eq!(peaks, [300, 400, 400, 400]);
    }
}
