//! Workload files: a cluster, its network, a load and a list of faults.

mod beamlines;
mod validate;

use std::path::Path;

use serde::{Deserialize, Serialize};
use toml::{Table, Value};

pub use self::beamlines::Beamline;
use crate::{FaultKind, Host, Nanos, Target, Targets, nanos};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct BadWorkload(pub String);

/// The keys that have no default.
const REQUIRED: [&str; 3] = ["duration_s", "cluster.servers", "writers.count"];

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Workload {
    pub duration_s: f64,
    /// Left out of rates and percentiles, but not out of lost frames or the checks.
    pub warmup_s: f64,
    /// How long open writes may go on after the load.
    pub drain_s: f64,
    /// A frame not acknowledged this long after it was due is lost.
    pub buffer_s: f64,
    pub seed: u64,
    pub cluster: Cluster,
    pub runs: Runs,
    pub fabric: Fabric,
    pub disk: Disk,
    pub processors: Processors,
    pub writers: Writers,
    pub readers: Readers,
    #[serde(rename = "beamline", skip_serializing_if = "Vec::is_empty")]
    pub beamlines: Vec<Beamline>,
    #[serde(rename = "fault")]
    pub faults: Vec<FaultSpec>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Cluster {
    pub servers: u16,
    pub racks: u16,
    /// How long a server may be away before its copies are rebuilt.
    pub repair_after_s: f64,
    /// Five or seven. See [`Workload::seats`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub seats: Option<usize>,
    /// As in the cluster file.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub copysets: bool,
    /// The space that each server may use; 0 is its file system's.
    pub disk_gb: f64,
}

/// IDs are `run/index`. Writers are dealt in turn to `count` series of runs, as to beamlines.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Runs {
    /// How many runs are written at once.
    pub count: u16,
    /// Each run ends after this long and a new one begins; 0 is never.
    pub length_s: f64,
    /// The finished runs that each series keeps. Older ones are retired under load; 0 keeps all.
    pub keep: u32,
    /// The share of a run's chunks that is read back before it is retired.
    pub check_share: f64,
}

/// Rates are each way, and 0 is unlimited.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Fabric {
    /// Per writer or reader.
    pub writer_link_mbit: f64,
    pub server_link_mbit: f64,
    /// Per rack.
    pub uplink_mbit: f64,
    /// That rate is divided among so many links, which flows choose by hash.
    pub uplinks: u16,
    /// Each of those queues at most so many datagrams, however small; 0 is no such bound.
    pub uplink_packets: u32,
    /// Shared by one switch's ports.
    pub buffer_kib: u64,
    /// With false, control packets and voters' streams queue with the data.
    pub priority: bool,
    /// Data that joins a longer queue is marked; 0 is never.
    pub ecn_kib: u64,
    /// With true, streams of reads and healing fill a queue until it overflows.
    pub greedy_streams: bool,
    /// One way.
    pub delay_us: u64,
    pub jitter_us: u64,
    pub loss: f64,
    pub duplicate: f64,
    pub reorder: f64,
    pub corrupt: f64,
    /// Further loss that strikes only data.
    pub data_loss: f64,
    pub mtu: u16,
    /// With false, the fabric delivers no multicast, and nodes are configured for that.
    pub multicast: bool,
    /// With false, no host is told the rate of its link, as by default in a deployment.
    pub rates_known: bool,
}

/// The speeds are the simulator's. The other fabrics use the real disk.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Disk {
    pub write_mb_s: f64,
    pub fsync_us: u64,
    /// If this is not 0, each server has so many hard disks, in place of the flash that is described above.
    pub hard_disks: u8,
    /// So many servers, from the first on, keep that flash as their first disk.
    pub servers_with_flash: u16,
    pub hard_mb_s: f64,
    pub seek_us: u64,
    /// On a real fabric: verify, journal and commit, but drop the bytes. It shows the ceiling that
    /// faster disks would have, and nothing of durability (`journal/decisions/timing-one-part.md`).
    pub discard: bool,
}

/// The simulator's processors.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Processors {
    /// The cores of each machine. With 0, work takes no time at all.
    pub cores: u16,
    /// So many servers, or so many clients, share one machine. With 0, all share a single one.
    pub nodes_per_machine: u16,
    /// All work takes so many times as long as on the machine to which the costs were fitted.
    pub slowdown: f64,
    /// The receive buffer that the kernel grants each datagram socket. Nodes ask for 16 MiB.
    pub socket_kib: u32,
    /// Each machine runs nothing for this share of the time, in stalls of `stall_ms` at random moments.
    pub stalled_share: f64,
    pub stall_ms: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Writers {
    pub count: u16,
    /// All writers together, open loop; 0 is as fast as accepted.
    pub chunks_per_s: f64,
    /// Seconds, and the multiple of `chunks_per_s` that is offered during them. After the last
    /// stage, the load is `chunks_per_s` itself.
    pub stages: Vec<(f64, f64)>,
    /// Per writer, when `chunks_per_s` is 0.
    pub in_flight: u32,
    /// 0 is never.
    pub stop_after_gb: f64,
    /// Bytes and weight.
    pub sizes: Vec<(u32, f64)>,
    /// The Zipf exponent of load over writers.
    pub skew: f64,
    pub on_ms: f64,
    pub off_ms: f64,
    /// Per writer; 0 is its link.
    pub rate_limit_mbit: f64,
    /// Sent again with the same ID and bytes.
    pub retry_share: f64,
    /// Sent again with the same ID and other bytes.
    pub conflict_share: f64,
    /// How long a writer waits, once a write has settled, before it sends that ID again.
    pub resend_after_ms: f64,
    /// With false, small chunks never share a transfer, and so stand in for large ones, which cannot.
    pub share_transfers: bool,
    /// Each run is a series, whose writers take turns. Every count and check is then of its frames.
    pub series: bool,
    /// If this is not 0, each write has so long, and one that fails is not sent again.
    pub timeout_s: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Readers {
    pub count: u16,
    /// All readers together.
    pub reads_per_s: f64,
    /// Per reader, in place of `reads_per_s`: as fast as answered, with this many open.
    pub in_flight: u32,
    /// On the multicast fabric: readers have no route to any server but `server:0`.
    pub one_server: bool,
    pub pick: Pick,
    pub zipf: f64,
    /// Reads of IDs in flight or never written.
    pub absent_share: f64,
    pub timeout_s: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Pick {
    Latest,
    Zipf,
    Uniform,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FaultSpec {
    pub at_s: f64,
    /// Without it, the fault stays until the final read-back.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub for_s: Option<f64>,
    /// Repeats until the load ends, drawing the target anew; 0 is once.
    pub every_s: f64,
    pub kind: FaultKind,
    pub target: Targets,
    /// For `slow_link` and `slow_disk`: the share of normal speed. For `lossy_link`: that of the packets that pass.
    pub factor: f64,
    /// For `partition` and `lossy_link`: only what the targets send is lost.
    pub one_way: bool,
    /// For `add_servers`.
    pub count: u16,
}

impl Default for Workload {
    fn default() -> Workload {
        Workload {
            duration_s: 20.0,
            warmup_s: 0.0,
            drain_s: 5.0,
            buffer_s: 2.0,
            seed: 1,
            cluster: Cluster::default(),
            runs: Runs::default(),
            fabric: Fabric::default(),
            disk: Disk::default(),
            processors: Processors::default(),
            writers: Writers::default(),
            readers: Readers::default(),
            beamlines: Vec::new(),
            faults: Vec::new(),
        }
    }
}

impl Default for Cluster {
    fn default() -> Cluster {
        Cluster {
            servers: 24,
            racks: 6,
            repair_after_s: 10.0,
            seats: None,
            copysets: false,
            disk_gb: 0.0,
        }
    }
}

impl Default for Runs {
    fn default() -> Runs {
        Runs { count: 1, length_s: 0.0, keep: 0, check_share: 0.02 }
    }
}

impl Default for Fabric {
    fn default() -> Fabric {
        Fabric {
            writer_link_mbit: 0.0,
            server_link_mbit: 0.0,
            uplink_mbit: 0.0,
            uplinks: 1,
            uplink_packets: 0,
            buffer_kib: 4096,
            priority: true,
            ecn_kib: 0,
            greedy_streams: false,
            delay_us: 0,
            jitter_us: 0,
            loss: 0.0,
            duplicate: 0.0,
            reorder: 0.0,
            corrupt: 0.0,
            data_loss: 0.0,
            mtu: 9000,
            multicast: true,
            rates_known: true,
        }
    }
}

impl Default for Disk {
    fn default() -> Disk {
        Disk {
            write_mb_s: 1500.0,
            fsync_us: 500,
            hard_disks: 0,
            servers_with_flash: 0,
            hard_mb_s: 250.0,
            seek_us: 8000,
            discard: false,
        }
    }
}

impl Default for Processors {
    fn default() -> Processors {
        Processors {
            cores: 8,
            nodes_per_machine: 1,
            slowdown: 1.0,
            socket_kib: 4096,
            stalled_share: 0.0,
            stall_ms: 5.0,
        }
    }
}

impl Default for Writers {
    fn default() -> Writers {
        Writers {
            count: 4,
            chunks_per_s: 0.0,
            stages: Vec::new(),
            in_flight: 8,
            stop_after_gb: 0.0,
            sizes: vec![(4_000_000, 1.0)],
            skew: 0.0,
            on_ms: 0.0,
            off_ms: 0.0,
            rate_limit_mbit: 0.0,
            retry_share: 0.0,
            conflict_share: 0.0,
            resend_after_ms: 0.0,
            share_transfers: true,
            series: false,
            timeout_s: 0.0,
        }
    }
}

impl Default for Readers {
    fn default() -> Readers {
        Readers {
            count: 0,
            reads_per_s: 0.0,
            in_flight: 0,
            one_server: false,
            pick: Pick::Latest,
            zipf: 1.1,
            absent_share: 0.0,
            timeout_s: crate::READ_TIMEOUT.as_secs_f64(),
        }
    }
}

impl Default for FaultSpec {
    fn default() -> FaultSpec {
        FaultSpec {
            at_s: 5.0,
            for_s: None,
            every_s: 0.0,
            kind: FaultKind::Kill,
            target: Targets(vec![crate::Target::Random(2)]),
            factor: 0.1,
            one_way: false,
            count: 0,
        }
    }
}

impl Workload {
    /// Reads a file and applies `settings`, each like `writers.count=8` or `fault.0.at_s=2`.
    pub fn load(path: &Path, settings: &[String]) -> Result<Workload, BadWorkload> {
        let name = path.display();
        let text = std::fs::read_to_string(path)
            .map_err(|why| BadWorkload(format!("cannot read the workload {name}: {why}")))?;
        Workload::parse(&text, settings).map_err(|why| BadWorkload(format!("{name}: {why}")))
    }

    pub fn parse(text: &str, settings: &[String]) -> Result<Workload, BadWorkload> {
        let bad = |why: toml::de::Error| BadWorkload(why.to_string().trim_end().into());
        let mut file = Value::Table(text.parse().map_err(bad)?);
        for setting in settings {
            set(&mut file, setting)?;
        }
        let workload: Workload = file.clone().try_into().map_err(bad)?;
        for key in REQUIRED {
            if key.split('.').try_fold(&file, |value, name| value.get(name)).is_none() {
                return Err(BadWorkload(format!("{key} is missing; every workload sets it")));
            }
        }
        workload.validate()?;
        Ok(workload)
    }

    /// The file that [`Workload::parse`] turns into this workload.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("a workload holds only what TOML can say")
    }

    pub fn without_faults(self) -> Workload {
        Workload { faults: Vec::new(), ..self }
    }

    /// When the last new frame may be due.
    pub fn load_end_ns(&self) -> Nanos {
        nanos(self.duration_s)
    }

    /// When hosts stop waiting for answers.
    pub fn drain_end_ns(&self) -> Nanos {
        nanos(self.duration_s + self.drain_s)
    }

    /// How many voters there are, if that is not left to the cluster. A fault that strikes three or more
    /// by their count is meant to strike a majority, so its workload has five unless it says otherwise.
    pub fn seats(&self) -> Option<usize> {
        let mut targets = self.faults.iter().flat_map(|fault| &fault.target.0);
        let counts_a_majority = targets.any(|it| matches!(it, Target::Voters(3..)));
        self.cluster.seats.or(counts_a_majority.then_some(chunkcast_wire::VOTERS))
    }

    pub fn rack_of(&self, server: u16) -> u16 {
        server % self.cluster.racks
    }

    /// The servers at the start, and all that `add_servers` will bring.
    pub fn servers_at_end(&self) -> u16 {
        u16::try_from(self.servers_ever()).unwrap_or(u16::MAX)
    }

    fn servers_ever(&self) -> u64 {
        let additions = self.faults.iter().filter(|fault| fault.kind == FaultKind::AddServers);
        let added = additions.map(|fault| u64::from(fault.count) * self.firings(fault));
        u64::from(self.cluster.servers) + added.sum::<u64>()
    }

    /// When a fault is due to fire. None does after the load.
    pub fn firing_times(&self, fault: &FaultSpec) -> impl Iterator<Item = Nanos> + use<> {
        let (first, every) = (nanos(fault.at_s), nanos(fault.every_s));
        (0..self.firings(fault)).map(move |firing| first + firing * every)
    }

    fn firings(&self, fault: &FaultSpec) -> u64 {
        let left = self.load_end_ns().saturating_sub(nanos(fault.at_s));
        match nanos(fault.every_s) {
            0 => left.min(1),
            every => left.div_ceil(every),
        }
    }

    /// The writers, then the readers.
    pub fn clients(&self) -> impl Iterator<Item = Host> + use<> {
        (0..self.writers.count).map(Host::Writer).chain((0..self.readers.count).map(Host::Reader))
    }

    /// Every host that has a [`Load`](crate::Load): the clients, and the conductor if it has runs to
    /// retire.
    pub fn hosts(&self) -> impl Iterator<Item = Host> + use<> {
        self.clients().chain((self.runs.keep > 0).then_some(Host::Conductor))
    }

    /// The space that each server may use, if the workload limits it.
    pub fn disk_bytes(&self) -> Option<u64> {
        (self.cluster.disk_gb > 0.0).then_some((self.cluster.disk_gb * 1e9) as u64)
    }

    /// Each writer's rate bound in bits a second: its limit, or else its link if it is told of that.
    pub fn writer_bound_bits(&self) -> Option<u64> {
        let link = if self.fabric.rates_known { self.fabric.writer_link_mbit } else { 0.0 };
        let rates = [self.writers.rate_limit_mbit, link];
        rates.into_iter().find(|&mbit| mbit > 0.0).map(|mbit| (mbit * 1e6) as u64)
    }

    /// Each server's link in bits a second, if it has a limit and is told of that.
    pub fn server_link_bits(&self) -> Option<u64> {
        let bits = (self.fabric.server_link_mbit * 1e6) as u64;
        (bits > 0 && self.fabric.rates_known).then_some(bits)
    }

    /// The most writers that share a run.
    pub fn writers_per_run(&self) -> u16 {
        self.writers.count.div_ceil(self.runs.count)
    }

    pub fn history_header(&self) -> chunkcast_check::Header {
        chunkcast_check::Header {
            awaits_every_server: !self.cluster.copysets,
            servers: self.cluster.servers,
            repair_after_ns: nanos(self.cluster.repair_after_s),
            disk_bytes: self.disk_bytes(),
            calls_end_ns: Some(self.drain_end_ns()),
            series: self.writers.series.then(|| chunkcast_check::Blocks {
                hosts: self.writers_per_run(),
                block_frames: chunkcast_series::MAX_BLOCK_FRAMES,
            }),
        }
    }
}

fn set(file: &mut Value, setting: &str) -> Result<(), BadWorkload> {
    let bad = |why: &str| BadWorkload(format!("--set {setting}: {why}"));
    let (key, text) =
        setting.split_once('=').ok_or_else(|| bad("write it like writers.count=8"))?;
    let mut place = file;
    for name in key.trim().split('.') {
        place = match place {
            Value::Table(table) => table.entry(name).or_insert(Value::Table(Table::new())),
            Value::Array(items) => {
                let item = name.parse().ok().and_then(|index: usize| items.get_mut(index));
                item.ok_or_else(|| bad("name an item of that list, from 0, like fault.0.at_s"))?
            }
            _ => return Err(bad(&format!("there is no key {name} at that place"))),
        };
    }
    // A shell strips quotes, so whatever is no TOML value is a string.
    *place = text.trim().parse().unwrap_or_else(|_| Value::String(text.trim().into()));
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEAST: &str = "duration_s = 20\n[cluster]\nservers = 24\n[writers]\ncount = 4\n";

    fn with(settings: &[&str]) -> Result<Workload, BadWorkload> {
        let settings: Vec<String> = settings.iter().map(|&setting| setting.into()).collect();
        Workload::parse(&format!("{LEAST}[[fault]]\nkind = \"kill\"\n"), &settings)
    }

    #[test]
    fn every_shipped_workload_parses_and_prints() {
        let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
        let mut paths = vec![folder];
        while let Some(path) = paths.pop() {
            if path.is_dir() {
                paths.extend(std::fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path()));
                continue;
            }
            let workload = Workload::load(&path, &[]).unwrap();
            assert_eq!(Workload::parse(&workload.to_toml(), &[]), Ok(workload));
        }
    }

    #[test]
    fn three_keys_are_required_and_the_rest_have_defaults() {
        assert_eq!(Workload::parse(LEAST, &[]), Ok(Workload::default()));
        let error = Workload::parse("duration_s = 1\n[writers]\ncount = 1", &[]).unwrap_err();
        assert!(error.0.contains("cluster.servers is missing"), "{error}");
    }

    #[test]
    fn settings_reach_any_key() {
        let workload = with(&[
            "writers.sizes=[[10, 1]]",
            "readers.pick=zipf",
            "fabric.loss=0.01",
            "fault.0.target=leader,rack:1",
        ]);
        let workload = workload.unwrap();
        assert_eq!(workload.writers.sizes, [(10, 1.0)]);
        assert_eq!((workload.readers.pick, workload.fabric.loss), (Pick::Zipf, 0.01));
        assert_eq!(workload.faults[0].target, "leader,rack:1".parse().unwrap());
    }

    #[test]
    fn errors_name_the_key() {
        for (setting, named) in [
            ("writers.cuont=1", "cuont"),
            ("writers", "writers.count=8"),
            ("fault.3.at_s=1", "fault.0.at_s"),
            ("fabric.loss=2", "fabric.loss"),
            ("runs.keep=1", "runs.length_s"),
            ("runs.count=5", "runs.count"),
            ("duration_s=nan", "duration_s"),
            ("cluster.servers=2", "cluster.servers"),
            ("writers.sizes=[[70000000, 1]]", "writers.sizes"),
            ("fault.0.target=server:24", "server:24"),
            ("fault.0.target=boss", "non_leaders:K"),
            ("fault.0.kind=melt", "power_loss"),
        ] {
            let error = with(&[setting]).unwrap_err();
            assert!(error.0.contains(named), "{setting}: {error}");
        }
    }

    #[test]
    fn fuzz_workload_files() {
        bolero::check!().with_type::<(String, String)>().for_each(|(tail, setting)| {
            let _ = Workload::parse(&format!("{LEAST}{tail}"), &[]);
            let _ = with(&[setting]);
        });
    }
}
