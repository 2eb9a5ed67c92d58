//! Every kind of fault, done to real processes.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use chunkcast_disk::RealDisk;
use chunkcast_fabric::{Fault as LinkFault, FaultId};
use chunkcast_wire::relay::Place;
use chunkcast_workload::{FaultKind, Host};
use rustix::process::Signal;

use crate::cluster::Cluster;
use crate::lab_disk::Condition;
use crate::plan::FabricKind;
use crate::process;
use crate::{folder, json_file, load, parallel};

#[derive(Clone, Debug)]
pub struct Fault {
    /// The same when it is applied and when it is undone.
    pub id: u64,
    pub kind: FaultKind,
    /// For `add_servers`, the next unused numbers.
    pub targets: Vec<Host>,
    pub factor: f64,
    pub one_way: bool,
    /// If given, a relay ends the fault itself: nobody outside could time 2 ms.
    pub lasts: Option<Duration>,
}

impl Fault {
    pub fn servers(&self) -> Vec<u16> {
        self.targets.iter().filter_map(|host| host.server()).collect()
    }
}

impl Cluster {
    /// A rollback needs [`Cluster::remember_disks`] some time before.
    pub fn apply(&mut self, fault: &Fault) -> Result<()> {
        self.plan.fabric.check_fault(fault.kind, fault.one_way)?;
        let servers = fault.servers();
        if fault.kind.stops() {
            // On a volatile disk this is a power cut, whatever the fault is called.
            process::stop(&self.slots_of(&servers), Duration::ZERO)?;
            self.signal_clients(fault, load::CRASH);
        }
        let targets = fault.targets.iter().map(|&host| self.plan.place(host)).collect();
        match fault.kind {
            FaultKind::Kill => Ok(()),
            FaultKind::PowerLoss => {
                servers.iter().try_for_each(|&server| folder::remove(&self.note_folder(server)))
            }
            FaultKind::Pause => self.pause(&fault.targets),
            FaultKind::Wipe => servers.iter().try_for_each(|&server| self.wipe(server)),
            FaultKind::Rollback => self.roll_back(&servers, fault.id),
            FaultKind::SlowDisk => self.ail(&servers, |disk| disk.slow = Some(fault.factor)),
            FaultKind::DiskFull => self.ail(&servers, |disk| disk.full = true),
            FaultKind::BitRot => parallel::map(&servers, |&at| self.rot(at, fault.id)).map(drop),
            FaultKind::SlowLink => {
                self.harm_links(fault, LinkFault::SlowLink { targets, factor: fault.factor })
            }
            FaultKind::LossyLink => {
                let Fault { factor, one_way, .. } = *fault;
                self.harm_links(fault, LinkFault::LossyLink { targets, factor, one_way })
            }
            FaultKind::BurstLoss => self.harm_links(fault, LinkFault::BurstLoss { targets }),
            FaultKind::Partition => {
                self.harm_links(fault, LinkFault::Partition { targets, one_way: fault.one_way })
            }
            FaultKind::AddServers => self.add_servers(servers.len() as u16),
        }
    }

    pub fn undo(&self, fault: &Fault) -> Result<()> {
        let servers = fault.servers();
        match fault.kind {
            FaultKind::Kill | FaultKind::PowerLoss | FaultKind::Wipe | FaultKind::Rollback => {
                self.signal_clients(fault, load::REVIVE);
                self.start_servers(&servers)
            }
            FaultKind::Pause => self.signal(&fault.targets, Signal::CONT),
            FaultKind::SlowDisk => self.ail(&servers, |disk| disk.slow = None),
            FaultKind::DiskFull => self.ail(&servers, |disk| disk.full = false),
            FaultKind::SlowLink
            | FaultKind::LossyLink
            | FaultKind::BurstLoss
            | FaultKind::Partition => match self.plan.fabric {
                FabricKind::Relay => Ok(self.relay()?.undo(FaultId(fault.id))?),
                FabricKind::Multicast => self.recable(|cuts| drop(cuts.remove(&fault.id))),
            },
            FaultKind::BitRot | FaultKind::AddServers => Ok(()),
        }
    }

    /// Ends all cuts, slowdowns, pauses and full disks. Stopped servers stay stopped.
    pub fn heal(&self) -> Result<()> {
        let servers = self.servers();
        self.ail(&servers, |disk| *disk = Condition::default())?;
        self.signal(&servers.into_iter().map(Host::Server).collect::<Vec<_>>(), Signal::CONT)?;
        match self.plan.fabric {
            FabricKind::Relay => Ok(self.relay()?.heal()?),
            FabricKind::Multicast => self.recable(BTreeMap::clear),
        }
    }

    /// Copies the servers' folders as they are now, for the rollback `id`. Each pauses briefly, so
    /// they take turns.
    pub fn remember_disks(&self, servers: &[u16], id: u64) -> Result<()> {
        servers.iter().try_for_each(|&server| {
            let owner = self.slot(Host::Server(server)).running();
            let copy = self.old_disks(id).join(server.to_string());
            folder::snapshot(&self.data(server), &copy, owner.as_ref())
        })
    }

    fn old_disks(&self, id: u64) -> PathBuf {
        self.dir.join(format!("rollback-{id}"))
    }

    fn pause(&self, hosts: &[Host]) -> Result<()> {
        self.signal(hosts, Signal::STOP)?;
        hosts.iter().filter_map(|&host| self.slot(host).running()).for_each(|it| it.await_pause());
        Ok(())
    }

    fn signal(&self, hosts: &[Host], signal: Signal) -> Result<()> {
        hosts.iter().filter_map(|&host| self.slot(host).running()).for_each(|at| at.signal(signal));
        Ok(())
    }

    fn signal_clients(&self, fault: &Fault, signal: Signal) {
        let clients = fault.targets.iter().filter(|host| host.server().is_none());
        clients.filter_map(|&host| self.slot(host).running()).for_each(|at| at.signal(signal));
    }

    fn ail(&self, servers: &[u16], change: impl Fn(&mut Condition)) -> Result<()> {
        self.slots_of(servers).iter().try_for_each(|slot| Condition::change(slot, &change))
    }

    fn wipe(&self, server: u16) -> Result<()> {
        folder::remove(&self.data(server))?;
        Ok(fs::create_dir(self.data(server))?)
    }

    fn roll_back(&self, servers: &[u16], id: u64) -> Result<()> {
        for &server in servers {
            let copy = self.old_disks(id).join(server.to_string());
            ensure!(copy.exists(), "server:{server} has no earlier disk, and was only killed");
            folder::remove(&self.data(server))?;
            fs::rename(copy, self.data(server))?;
        }
        folder::remove(&self.old_disks(id))
    }

    fn rot(&self, server: u16, id: u64) -> Result<()> {
        let chunks = self.data(server).join(chunkcast_server::CHUNKS_FOLDER);
        if chunks.exists() {
            let seed = self.plan.seed ^ id.rotate_left(16) ^ u64::from(server);
            chunkcast_store::rot(&RealDisk::trespass(chunks)?, seed)?;
        }
        Ok(())
    }

    fn harm_links(&self, fault: &Fault, harm: LinkFault) -> Result<()> {
        match self.plan.fabric {
            FabricKind::Relay => Ok(self.relay()?.apply(FaultId(fault.id), harm, fault.lasts)?),
            // Only a partition gets this far.
            FabricKind::Multicast => self.recable(|cuts| {
                cuts.insert(fault.id, harm.targets().iter().copied().collect());
            }),
        }
    }

    fn recable(&self, change: impl FnOnce(&mut BTreeMap<u64, BTreeSet<Place>>)) -> Result<()> {
        let (bridge, path) = (self.bridge()?, self.fabric_slot().dir.join("cuts.json"));
        let mut cuts = json_file::load(&path).unwrap_or_default();
        change(&mut cuts);
        bridge.set_cuts(&Vec::from_iter(cuts.values().cloned()))?;
        json_file::save(&path, &cuts)
    }
}
