//! The writers, readers and operator of a benchmark: a process each, so that a fault can pause just one.
//!
//! Each marks its steps with a file in its folder: `ready`, then `effort.json` when its load has
//! drained, then `history`.

use std::fs::{self, File};
use std::io::BufReader;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use chunkcast_check::History;
use chunkcast_client::Options;
use chunkcast_net::keys;
use chunkcast_wire::Role;
use chunkcast_workload::{Host, Workload};
use serde::{Deserialize, Serialize};

use super::Settings;
use crate::child::Child;
use crate::load::Runner;
use crate::process::Process;
use crate::{Clock, Cluster, Slot, TransportKind, bridge, json_file, parallel};

/// Time for every client to see that the start is set.
const START_NOTICE: Duration = Duration::from_millis(200);
const START_POLL: Duration = Duration::from_millis(10);
const END_POLL: Duration = Duration::from_millis(50);
const READY: &str = "ready";
const EFFORT: &str = "effort.json";
const HISTORY: &str = "history";

#[derive(Serialize, Deserialize)]
struct Orders {
    workload: Workload,
    transport: TransportKind,
    stop_at_loss: bool,
}

/// What a host spent on its load, before it turned to writing its history.
#[derive(Serialize, Deserialize)]
pub struct Effort {
    pub host: Host,
    pub cpu: Duration,
    pub transfers: u64,
    pub narrowed: u64,
    pub told_busy: u64,
}

fn orders_path(cluster: &Cluster) -> PathBuf {
    cluster.dir.join("orders.json")
}

fn start_path(cluster: &Cluster) -> PathBuf {
    cluster.dir.join("start.json")
}

fn loss_path(cluster: &Cluster) -> PathBuf {
    cluster.dir.join("frame-lost")
}

/// Whether the clients ended their load early, because one of them lost a frame.
pub fn stopped_at_loss(cluster: &Cluster) -> bool {
    loss_path(cluster).exists()
}

/// The main function of one of these processes.
pub fn run_client(cluster: &Cluster, host: Host) -> Result<()> {
    cluster.enter(cluster.plan.place(host))?;
    let Orders { workload, transport, stop_at_loss } = json_file::load(&orders_path(cluster))?;
    let role = match host {
        Host::Writer(_) => Role::Writer,
        Host::Conductor => Role::Admin,
        _ => Role::Reader,
    };
    if workload.readers.one_server && matches!(host, Host::Reader(_)) {
        let others = cluster.servers().into_iter().skip(1);
        bridge::prohibit(others.map(|number| cluster.plan.place(Host::Server(number))))?;
    }
    let key = Some(match workload.beamline_of(host) {
        Some(beamline) => {
            let limits =
                keys::Limits { beamline: Some(beamline.name.clone()), ..Default::default() };
            let name = host.to_string().replace(':', "-");
            keys::Authority::load(&cluster.file.keys)?.issue_limited(role, &name, limits)?
        }
        None => keys::path(&cluster.file.keys, role),
    });
    let options = Options { key, transport: transport.into(), ..Options::default() };
    let mut runner = Runner::attach(&cluster.file, &workload, host, options)?;
    if stop_at_loss {
        runner.stop_at_loss(loss_path(cluster));
    }
    runner.accept_faults()?;
    let dir = cluster.slot(host).dir;
    File::create(dir.join(READY))?;
    let clock: Clock = loop {
        match json_file::load(&start_path(cluster)) {
            Ok(clock) => break clock,
            Err(_) => std::thread::sleep(START_POLL),
        }
    };

    let cpu = || Some(Process::open(std::process::id())?.usage()?.cpu);
    let before = cpu().unwrap_or_default();
    let (load, counters) = runner.run(clock)?;
    let cpu = cpu().unwrap_or_default().saturating_sub(before);
    let chunkcast_client::SenderCounters { transfers, narrowed, told_busy, .. } = counters;
    let effort = Effort { host, cpu, transfers, narrowed, told_busy };
    json_file::save(&dir.join(EFFORT), &effort)?;

    let end = clock.now();
    // Hashing everything again would take the processors from the hosts that are still behind.
    for other in workload.hosts().map(|it| cluster.slot(it).dir.join(EFFORT)) {
        while !other.exists() && clock.now() < workload.drain_end_ns() {
            std::thread::sleep(END_POLL);
        }
    }
    let contents = crate::load::contents(&load.payloads())?;
    let ops = load.finish_with(end, |payload| contents[payload]);
    let history = History { ops, ..History::default() };
    let mut draft = chunkcast_sys::Draft::new(&dir.join(HISTORY), 0o666)?;
    history.write(draft.file())?;
    draft.publish()?;
    // It is stopped with the rest, so any exit of its own is a failure.
    loop {
        std::thread::park();
    }
}

pub struct Clients {
    pub slots: Vec<Slot>,
}

impl Clients {
    /// Returns when all are attached to the cluster.
    pub fn start(cluster: &Cluster, workload: &Workload, settings: &Settings) -> Result<Clients> {
        let &Settings { transport, stop_at_loss, .. } = settings;
        let orders = Orders { workload: workload.clone(), transport, stop_at_loss };
        json_file::save(&orders_path(cluster), &orders)?;
        let clients = Clients { slots: workload.hosts().map(|it| cluster.slot(it)).collect() };
        for (host, slot) in workload.hosts().zip(&clients.slots) {
            cluster.launch(slot, &Child::Client { name: host })?;
        }
        cluster.wait_on(&clients.slots, "the clients to attach", || clients.all_have(READY))?;
        Ok(clients)
    }

    /// Sets the start, a moment from now.
    pub fn go(&self, cluster: &Cluster) -> Result<Clock> {
        let clock = Clock::starting_in(START_NOTICE);
        json_file::save(&start_path(cluster), &clock)?;
        Ok(clock)
    }

    pub fn have_drained(&self) -> bool {
        self.all_have(EFFORT)
    }

    fn all_have(&self, file: &str) -> bool {
        self.slots.iter().all(|slot| slot.dir.join(file).exists())
    }

    /// Adds every host's calls to `history`.
    pub fn collect(&self, cluster: &Cluster, history: &mut History) -> Result<Vec<Effort>> {
        cluster.wait_on(&self.slots, "the clients' histories", || self.all_have(HISTORY))?;
        let parts = parallel::map(&self.slots, |slot| {
            let path = slot.dir.join(HISTORY);
            let file = File::open(&path).context("a client left no history")?;
            // Millions of calls take gigabytes, perhaps of a tmpfs.
            fs::remove_file(path)?;
            Ok(History::read(BufReader::new(file))?)
        })?;
        parts.into_iter().for_each(|part| history.merge(part));
        self.slots.iter().map(|slot| json_file::load(&slot.dir.join(EFFORT))).collect()
    }
}
