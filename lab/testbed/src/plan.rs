//! The shape of a local cluster, and what each fabric can and cannot do for it.

use std::path::PathBuf;

use chunkcast_fabric::FabricConfig;
use chunkcast_wire::ServerId;
use chunkcast_wire::relay::Place;
use chunkcast_workload::{FaultKind, Host, Processors, Workload};
use serde::{Deserialize, Serialize};

use crate::BadInput;
use crate::process::Lifetime;

/// A `dev` cluster has room for so many more servers, and for so many writers and readers each.
const DEV_SPARE_SERVERS: u16 = 32;
const DEV_CLIENTS: u16 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum FabricKind {
    /// Userspace switches that can lose, delay and cut; needs no privileges
    Relay,
    /// Real IP multicast between network namespaces; needs root
    Multicast,
}

impl FabricKind {
    /// Refuses a fault that this fabric has no means to apply.
    pub fn check_fault(self, kind: FaultKind, one_way: bool) -> Result<(), BadInput> {
        let beyond_a_bridge = match kind {
            FaultKind::SlowLink => "slow_link",
            FaultKind::LossyLink => "lossy_link",
            FaultKind::BurstLoss => "burst_loss",
            FaultKind::Partition if one_way => "a one-way partition",
            _ => return Ok(()),
        };
        self.require_relay(beyond_a_bridge)
    }

    fn require_relay(self, what: &str) -> Result<(), BadInput> {
        match self {
            FabricKind::Relay => Ok(()),
            FabricKind::Multicast => Err(BadInput(format!(
                "the multicast fabric cannot honour {what}; use --fabric relay, or do without it"
            ))),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    pub fabric: FabricKind,
    /// At the founding.
    pub servers: u16,
    /// With all that may be added.
    pub servers_max: u16,
    pub racks: u16,
    pub writers: u16,
    pub readers: u16,
    pub repair_after_s: f64,
    #[serde(default)]
    pub seats: Option<usize>,
    #[serde(default)]
    pub copysets: bool,
    /// The space that each server may use; 0 leaves it to the file system.
    #[serde(default)]
    pub disk_gb: f64,
    pub links: FabricConfig,
    /// The rate that servers are told their links have.
    #[serde(default)]
    pub told_link_mbit: Option<u64>,
    pub seed: u64,
    /// Servers hold unsynced writes in memory, so that killing one cuts its power. It costs a copy.
    pub volatile_disks: bool,
    /// Servers drop chunks' bytes.
    #[serde(default)]
    pub discard: bool,
    /// Server N's disks are the folders `N/0`, `N/1` and so on in this one. Its voter's is `N/voter`, if that exists.
    #[serde(default)]
    pub drives: Option<PathBuf>,
    /// Servers start from this file, and not from the running program.
    #[serde(default)]
    pub server_binary: Option<PathBuf>,
    pub lifetime: Lifetime,
}

impl Plan {
    /// A cluster to try things on by hand, where any fault may come.
    pub fn dev(fabric: FabricKind, servers: u16, racks: u16, repair_after_s: f64) -> Plan {
        Plan {
            fabric,
            servers,
            servers_max: servers + DEV_SPARE_SERVERS,
            racks,
            writers: DEV_CLIENTS,
            readers: DEV_CLIENTS,
            repair_after_s,
            seats: None,
            copysets: false,
            disk_gb: 0.0,
            links: FabricConfig::default(),
            told_link_mbit: None,
            seed: 1,
            volatile_disks: true,
            discard: false,
            drives: None,
            server_binary: None,
            lifetime: Lifetime::Detached,
        }
    }

    pub fn bench(workload: &Workload, fabric: FabricKind) -> Result<Plan, BadInput> {
        let links = links(&workload.fabric)?;
        if let Some(key) = first_shaping_key(&links) {
            fabric.require_relay(&format!("fabric.{key}"))?;
        }
        if workload.processors != Processors::default() {
            let remedy = "only the simulator can honour [processors]; use --fabric sim, or taskset";
            return Err(BadInput(remedy.into()));
        }
        if workload.readers.one_server && fabric != FabricKind::Multicast {
            return Err(BadInput("readers.one_server needs --fabric multicast".into()));
        }
        for fault in &workload.faults {
            fabric.check_fault(fault.kind, fault.one_way)?;
        }
        Ok(Plan {
            fabric,
            servers: workload.cluster.servers,
            servers_max: workload.servers_at_end(),
            racks: workload.cluster.racks,
            writers: workload.writers.count,
            readers: workload.readers.count,
            repair_after_s: workload.cluster.repair_after_s,
            seats: workload.seats(),
            copysets: workload.cluster.copysets,
            disk_gb: workload.cluster.disk_gb,
            links,
            told_link_mbit: workload.server_link_bits().map(|bits| bits / 1_000_000),
            seed: workload.seed,
            volatile_disks: workload.faults.iter().any(|fault| fault.kind == FaultKind::PowerLoss),
            discard: workload.disk.discard,
            drives: None,
            server_binary: None,
            lifetime: Lifetime::Tied,
        })
    }

    pub fn rack_of(&self, server: u16) -> u16 {
        server % self.racks
    }

    pub fn place(&self, host: Host) -> Place {
        match host {
            Host::Server(number) => {
                Place::Server { server: ServerId(number), rack: self.rack_of(number) }
            }
            Host::Writer(number) => Place::Writer(number),
            Host::Reader(number) => Place::Reader(number),
            Host::Conductor => Place::Anonymous,
        }
    }

    pub fn places(&self) -> Vec<Place> {
        let hosts = (0..self.servers_max)
            .map(Host::Server)
            .chain((0..self.writers).map(Host::Writer))
            .chain((0..self.readers).map(Host::Reader))
            .chain([Host::Conductor]);
        hosts.map(|host| self.place(host)).collect()
    }
}

fn links(table: &chunkcast_workload::Fabric) -> Result<FabricConfig, BadInput> {
    let whole = |key: &str, mbit: f64| match mbit.fract() {
        0.0 => Ok(mbit as u64),
        _ => Err(BadInput(format!("fabric.{key} is {mbit}; round it to a whole number"))),
    };
    let links = FabricConfig {
        writer_link_mbit: whole("writer_link_mbit", table.writer_link_mbit)?,
        server_link_mbit: whole("server_link_mbit", table.server_link_mbit)?,
        uplink_mbit: whole("uplink_mbit", table.uplink_mbit)?,
        buffer_kib: table.buffer_kib,
        delay_us: table.delay_us,
        jitter_us: table.jitter_us,
        loss: table.loss,
        duplicate: table.duplicate,
        reorder: table.reorder,
        corrupt: table.corrupt,
        uplinks: table.uplinks,
        uplink_packets: table.uplink_packets,
        priority: table.priority,
        ecn_kib: table.ecn_kib,
        greedy_streams: table.greedy_streams,
        data_loss: table.data_loss,
        mtu: table.mtu.into(),
        multicast: table.multicast,
    };
    links.validate().map_err(|error| BadInput(error.to_string()))?;
    Ok(links)
}

/// The first key, other than the MTU and multicast, that is not at its default.
fn first_shaping_key(links: &FabricConfig) -> Option<String> {
    let &FabricConfig { mtu, multicast, .. } = links;
    let plain = serde_json::json!(FabricConfig { mtu, multicast, ..FabricConfig::default() });
    let asked = serde_json::json!(links);
    asked.as_object()?.iter().find(|&(key, value)| plain[key] != *value).map(|(key, _)| key.clone())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn on_multicast(more: &str) -> Result<Plan, BadInput> {
        let text = format!("duration_s = 9\ncluster.servers = 6\nwriters.count = 1\n{more}");
        Plan::bench(&Workload::parse(&text, &[]).unwrap(), FabricKind::Multicast)
    }

    #[test]
    fn what_a_bridge_cannot_do_is_refused_by_name() {
        assert!(on_multicast("fabric.mtu = 1500\n[[fault]]\nkind = 'partition'").is_ok());
        assert!(on_multicast("fabric.loss = 0.1").unwrap_err().0.contains("fabric.loss"));
        let refusal = on_multicast("[[fault]]\nkind = 'burst_loss'").unwrap_err();
        assert!(refusal.0.contains("burst_loss"));
    }

    #[test]
    fn disks_are_volatile_only_where_power_can_fail() {
        assert!(!on_multicast("[[fault]]\nkind = 'kill'").unwrap().volatile_disks);
        assert!(on_multicast("[[fault]]\nkind = 'power_loss'").unwrap().volatile_disks);
    }
}
