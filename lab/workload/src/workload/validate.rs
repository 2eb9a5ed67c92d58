//! Refuses values that make no sense, before anything is started.

use std::ops::RangeInclusive;

use chunkcast_series::MAX_FRAME_BYTES;
use chunkcast_wire::{MAX_CHUNK_BYTES, REPLICAS, VOTERS, VOTERS_OF_LARGE_CLUSTER};

use super::{BadWorkload, FaultSpec, Workload};
use crate::{FaultKind, Host, Target};

const MAX_SECONDS: f64 = 1e6;
const MAX_SERVERS: f64 = 4096.0;
/// A minute after its start, a server begins to scrub, and would find that its bytes are gone.
const MAX_DISCARDING_S: f64 = 45.0;
const MAX_FIRINGS: u64 = 100_000;

fn within(key: &str, value: f64, range: RangeInclusive<f64>) -> Result<(), BadWorkload> {
    let (least, most) = (range.start(), range.end());
    require(range.contains(&value), || format!("{key} is {value}; set it from {least} to {most}"))
}

fn require(holds: bool, remedy: impl FnOnce() -> String) -> Result<(), BadWorkload> {
    if holds { Ok(()) } else { Err(BadWorkload(remedy())) }
}

impl Workload {
    pub fn validate(&self) -> Result<(), BadWorkload> {
        let Workload { cluster, runs, fabric, disk, writers, readers, .. } = self;
        let has_known_seats =
            matches!(cluster.seats, None | Some(VOTERS | VOTERS_OF_LARGE_CLUSTER));
        require(has_known_seats, || "set cluster.seats to 5 or 7".into())?;
        let (share, rate, seconds) = (0.0..=1.0, 0.0..=1e9, 0.0..=MAX_SECONDS);
        for (key, value, range) in [
            ("duration_s", self.duration_s, 0.001..=MAX_SECONDS),
            ("warmup_s", self.warmup_s, 0.0..=self.duration_s),
            ("drain_s", self.drain_s, seconds.clone()),
            ("buffer_s", self.buffer_s, seconds.clone()),
            ("cluster.servers", cluster.servers.into(), REPLICAS as f64..=MAX_SERVERS),
            ("cluster.racks", cluster.racks.into(), 1.0..=MAX_SERVERS),
            ("cluster.repair_after_s", cluster.repair_after_s, 0.1..=MAX_SECONDS),
            ("cluster.disk_gb", cluster.disk_gb, 0.0..=1e9),
            ("runs.length_s", runs.length_s, seconds.clone()),
            ("runs.check_share", runs.check_share, share.clone()),
            ("fabric.writer_link_mbit", fabric.writer_link_mbit, rate.clone()),
            ("fabric.server_link_mbit", fabric.server_link_mbit, rate.clone()),
            ("fabric.uplink_mbit", fabric.uplink_mbit, rate.clone()),
            ("fabric.buffer_kib", fabric.buffer_kib as f64, 16.0..=1e9),
            ("fabric.delay_us", fabric.delay_us as f64, 0.0..=1e7),
            ("fabric.jitter_us", fabric.jitter_us as f64, 0.0..=1e7),
            ("fabric.loss", fabric.loss, share.clone()),
            ("fabric.duplicate", fabric.duplicate, share.clone()),
            ("fabric.reorder", fabric.reorder, share.clone()),
            ("fabric.corrupt", fabric.corrupt, share.clone()),
            ("fabric.data_loss", fabric.data_loss, share.clone()),
            ("fabric.uplinks", fabric.uplinks.into(), 1.0..=64.0),
            ("fabric.mtu", fabric.mtu.into(), 1280.0..=65_000.0),
            ("disk.write_mb_s", disk.write_mb_s, 0.1..=1e9),
            ("disk.fsync_us", disk.fsync_us as f64, 0.0..=1e7),
            ("disk.hard_disks", disk.hard_disks.into(), 0.0..=60.0),
            ("disk.hard_mb_s", disk.hard_mb_s, 0.1..=1e9),
            ("disk.seek_us", disk.seek_us as f64, 0.0..=1e7),
            ("processors.slowdown", self.processors.slowdown, 0.01..=1000.0),
            ("processors.socket_kib", self.processors.socket_kib.into(), 128.0..=16_384.0),
            ("processors.stalled_share", self.processors.stalled_share, 0.0..=0.5),
            ("processors.stall_ms", self.processors.stall_ms, 0.01..=10_000.0),
            ("writers.count", writers.count.into(), 1.0..=4096.0),
            ("writers.chunks_per_s", writers.chunks_per_s, 0.0..=1e7),
            ("writers.in_flight", writers.in_flight.into(), 1.0..=65_536.0),
            ("writers.stop_after_gb", writers.stop_after_gb, rate.clone()),
            ("writers.skew", writers.skew, 0.0..=10.0),
            ("writers.on_ms", writers.on_ms, rate.clone()),
            ("writers.off_ms", writers.off_ms, rate.clone()),
            ("writers.resend_after_ms", writers.resend_after_ms, rate.clone()),
            ("writers.timeout_s", writers.timeout_s, 0.0..=3600.0),
            ("readers.timeout_s", readers.timeout_s, 0.001..=3600.0),
            ("writers.rate_limit_mbit", writers.rate_limit_mbit, rate),
            ("writers.retry_share", writers.retry_share, share.clone()),
            ("writers.conflict_share", writers.conflict_share, 0.0..=1.0 - writers.retry_share),
            ("readers.count", readers.count.into(), 0.0..=4096.0),
            ("readers.reads_per_s", readers.reads_per_s, 0.0..=1e7),
            ("readers.in_flight", readers.in_flight.into(), 0.0..=65_536.0),
            ("readers.zipf", readers.zipf, 0.0..=10.0),
            ("readers.absent_share", readers.absent_share, share),
        ] {
            within(key, value, range)?;
        }
        require(writers.off_ms == 0.0 || writers.on_ms >= 0.001, || {
            "writers.off_ms is set, so set writers.on_ms too".into()
        })?;
        require(readers.reads_per_s == 0.0 || readers.count > 0, || {
            "readers.reads_per_s is set, so set readers.count too".into()
        })?;
        within("runs.count", runs.count.into(), 1.0..=writers.count.into())?;
        if runs.length_s > 0.0 || runs.keep > 0 {
            within("runs.length_s", runs.length_s, 0.01..=MAX_SECONDS)?;
        }
        self.validate_readers()?;
        self.validate_discard()?;
        self.validate_sizes()?;
        for &(size, _) in writers.sizes.iter().filter(|_| writers.series) {
            within("a size of a series' frames", size.into(), 0.0..=MAX_FRAME_BYTES as f64)?;
        }
        self.validate_stages()?;
        self.validate_beamlines()?;
        for (number, fault) in self.faults.iter().enumerate() {
            self.validate_times(&format!("fault.{number}"), fault)?;
        }
        within("cluster.servers with those added", self.servers_ever() as f64, 0.0..=MAX_SERVERS)?;
        (self.faults.iter().enumerate())
            .try_for_each(|(number, fault)| self.validate_aim(&format!("fault.{number}"), fault))
    }

    fn validate_beamlines(&self) -> Result<(), BadWorkload> {
        let Workload { runs, writers, .. } = self;
        let mut left = writers.count;
        for (number, beamline) in self.beamlines.iter().enumerate() {
            let is_plain = runs.count == 1
                && runs.length_s == 0.0
                && writers.retry_share + writers.conflict_share + writers.skew == 0.0
                && !writers.series;
            require(is_plain, || {
                "with a beamline, leave out runs, series, skew, retry_share and conflict_share"
                    .into()
            })?;
            let is_taken = self.beamlines[..number].iter().any(|it| it.name == beamline.name);
            let is_word = beamline.name.bytes().all(|it| it.is_ascii_alphanumeric());
            require(is_word && !beamline.name.is_empty() && !is_taken, || {
                format!("give beamline.{number} a name of its own, in letters and digits")
            })?;
            require((1..=left).contains(&beamline.writers), || {
                format!(
                    "beamline.{number}.writers must be 1 or more, and writers.count leaves {left}"
                )
            })?;
            left -= beamline.writers;
            let own = self.like(beamline).validate();
            own.map_err(|why| BadWorkload(format!("with the keys of beamline.{number}, {why}")))?;
        }
        Ok(())
    }

    fn validate_readers(&self) -> Result<(), BadWorkload> {
        let Workload { cluster, readers, .. } = self;
        require(
            readers.in_flight == 0 || (readers.count > 0 && readers.reads_per_s == 0.0),
            || "readers.in_flight is set, so set readers.count, and no readers.reads_per_s".into(),
        )?;
        let holds_all = usize::from(cluster.servers) == REPLICAS && self.faults.is_empty();
        require(!readers.one_server || holds_all, || {
            format!("readers.one_server needs cluster.servers = {REPLICAS}, and no faults")
        })
    }

    /// Refuses whatever would read a chunk's bytes again.
    fn validate_discard(&self) -> Result<(), BadWorkload> {
        if !self.disk.discard {
            return Ok(());
        }
        for (key, is_set) in [
            ("readers.count", self.readers.count > 0),
            ("runs.keep", self.runs.keep > 0),
            ("writers.retry_share", self.writers.retry_share > 0.0),
            ("writers.conflict_share", self.writers.conflict_share > 0.0),
            ("[[fault]]", !self.faults.is_empty()),
        ] {
            require(!is_set, || {
                format!("disk.discard keeps no bytes to read; remove it or {key}")
            })?;
        }
        let seconds = self.duration_s + self.drain_s;
        within("with disk.discard, duration_s + drain_s", seconds, 0.0..=MAX_DISCARDING_S)
    }

    fn validate_sizes(&self) -> Result<(), BadWorkload> {
        for &(bytes, weight) in &self.writers.sizes {
            within("a size in writers.sizes", bytes.into(), 0.0..=MAX_CHUNK_BYTES as f64)?;
            within("a weight in writers.sizes", weight, 0.0..=1e9)?;
        }
        require(self.writers.sizes.iter().any(|&(_, weight)| weight > 0.0), || {
            "writers.sizes has no size with a weight; write it like [[4000000, 1.0]]".into()
        })
    }

    fn validate_stages(&self) -> Result<(), BadWorkload> {
        for &(seconds, multiple) in &self.writers.stages {
            within("a length in writers.stages", seconds, 0.001..=MAX_SECONDS)?;
            within("a multiple in writers.stages", multiple, 0.001..=1000.0)?;
        }
        require(self.writers.stages.is_empty() || self.writers.off_ms == 0.0, || {
            "writers.stages and writers.off_ms both vary the load; remove one of them".into()
        })
    }

    fn validate_times(&self, key: &str, fault: &FaultSpec) -> Result<(), BadWorkload> {
        within(&format!("{key}.at_s"), fault.at_s, 0.0..=MAX_SECONDS)?;
        within(&format!("{key}.for_s"), fault.for_s.unwrap_or(0.0), 0.0..=MAX_SECONDS)?;
        within(&format!("{key}.every_s"), fault.every_s, 0.0..=MAX_SECONDS)?;
        within(&format!("{key}.factor"), fault.factor, 0.0001..=1.0)?;
        require(self.firings(fault) <= MAX_FIRINGS, || {
            format!("{key} would fire over {MAX_FIRINGS} times; raise its every_s")
        })
    }

    fn validate_aim(&self, key: &str, fault: &FaultSpec) -> Result<(), BadWorkload> {
        use FaultKind::*;
        if fault.kind == AddServers {
            return require(fault.count > 0 && fault.for_s.is_none(), || {
                format!("{key} adds servers for good; set its count, and no for_s")
            });
        }
        require(!fault.target.0.is_empty(), || format!("{key} has no target; set one"))?;
        require(!fault.one_way || matches!(fault.kind, Partition | LossyLink), || {
            format!("{key}.one_way is only for a partition or a lossy link; remove it")
        })?;
        let needs_disk = matches!(fault.kind, Wipe | Rollback | SlowDisk | DiskFull | BitRot);
        let servers = self.servers_at_end();
        for &target in &fault.target.0 {
            let exists = match target {
                Target::Host(Host::Server(number)) => number < servers,
                Target::Host(client) => {
                    require(!needs_disk, || {
                        format!("{key}: {client} has no disk; aim at servers")
                    })?;
                    self.clients().any(|host| host == client)
                }
                Target::Rack(rack) => rack < self.cluster.racks.min(servers),
                Target::Leader | Target::All => true,
                Target::Random(count) => count <= servers,
                Target::Voters(count) => count <= servers.min(VOTERS as u16),
                Target::NonLeaders(count) => count < servers,
            };
            require(exists, || {
                format!("{key} aims at {target}, which this cluster lacks; numbers start at 0")
            })?;
        }
        Ok(())
    }
}
