//! `dev`: a cluster on this machine that outlives the command, to try things on and to break.

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result};
use chunkcast_check::ROLLBACK_NS;
use chunkcast_console::bad_input;
use chunkcast_console::connection::seconds;
use chunkcast_console::output;
use chunkcast_testbed::{Cluster, FabricKind, Fault, Plan, membership, status};
use chunkcast_wire::relay::Place;
use chunkcast_wire::{Addr, ServerId};
use chunkcast_workload::{FaultKind, Host, Membership, Target, Targets};
use clap::value_parser;
use serde::Serialize;

const USUAL_SERVERS: u16 = 12;
const USUAL_RACKS: u16 = 6;
const USUAL_REPAIR_AFTER: Duration = Duration::from_secs(10);
/// How often `fault` asks for a leader that it needs. An election takes a second or two.
const LEADER_LOOKS: usize = 50;

#[derive(clap::Subcommand)]
pub enum Dev {
    /// Start a cluster in DIR, a new one or the one that is there, and return when it takes writes
    Up(Up),
    /// Show the servers, their processes and their folders
    List { dir: PathBuf },
    /// Start one stopped server, from its folder as it now is
    Start {
        dir: PathBuf,
        /// Such as server:3
        name: ServerId,
        /// Restart it as `server --trust-disk` does, vouching that its voter's disk is no old copy
        #[arg(long)]
        trust_disk: bool,
    },
    /// Run a program of your own inside the cluster's network, which a multicast cluster keeps apart
    Exec {
        dir: PathBuf,
        /// The program and its arguments, after --
        #[arg(last = true, required = true)]
        command: Vec<OsString>,
    },
    /// Stop everything, and keep the data
    Down { dir: PathBuf },
    /// Break something
    Fault(Break),
    /// End all cuts, slowdowns, pauses and full disks. Stopped servers stay stopped
    Heal { dir: PathBuf },
}

impl Dev {
    pub fn run(self, json: bool) -> Result<()> {
        match self {
            Dev::Up(up) => up.run(),
            Dev::List { dir } => list(&Cluster::open(&dir)?, json),
            Dev::Start { dir, name, trust_disk } => {
                let cluster = Cluster::open(&dir)?;
                require_server(&cluster, name.0)?;
                if trust_disk {
                    cluster.vouch_for(name.0)?;
                }
                cluster.restart(name.0)
            }
            Dev::Exec { dir, command } => exec(&running(&dir)?, &command),
            Dev::Down { dir } => Cluster::open(&dir)?.down(),
            Dev::Fault(fault) => fault.run(json),
            Dev::Heal { dir } => running(&dir)?.heal(),
        }
    }
}

fn running(dir: &Path) -> Result<Cluster> {
    let (cluster, dir) = (Cluster::open(dir)?, dir.display());
    if !cluster.is_up() {
        return Err(bad_input(format_args!("the cluster is down; run `chunkcast dev up {dir}`")));
    }
    Ok(cluster)
}

/// Replaces this process, so it returns only with an error.
fn exec(cluster: &Cluster, command: &[OsString]) -> Result<()> {
    let (program, arguments) = command.split_first().expect("the parser requires a program");
    cluster.enter(Place::Anonymous)?;
    let mut command = Command::new(program);
    let error = command.args(arguments).env("CHUNKCAST_CLUSTER", cluster.file_path()).exec();
    Err(error).with_context(|| format!("cannot run {}", program.display()))
}

fn require_server(cluster: &Cluster, number: u16) -> Result<()> {
    let last = cluster.servers().len() - 1;
    if usize::from(number) > last {
        return Err(bad_input(format_args!("there is no server:{number}; choose 0 to {last}")));
    }
    Ok(())
}

#[derive(clap::Args)]
pub struct Up {
    dir: PathBuf,
    /// [default: 12]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(3..=4096))]
    servers: Option<u16>,
    /// [default: relay]
    #[arg(long)]
    fabric: Option<FabricKind>,
    /// Servers are dealt to so many racks in turn [default: 6]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..))]
    racks: Option<u16>,
    /// How long a server may be away before its copies are rebuilt [default: 10]
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    repair_after: Option<Duration>,
    /// The space that each server may use [default: what its file system has]
    #[arg(long, value_name = "GB", value_parser = gigabytes)]
    disk_gb: Option<f64>,
    /// After a power cut, go on without two servers or a rack
    #[arg(long)]
    copysets: bool,
    /// NOT DURABLE: servers verify chunks and keep no bytes, to time a writer for up to a minute
    #[arg(long)]
    discard: bool,
}

fn gigabytes(text: &str) -> Result<f64, &'static str> {
    let size = text.parse().ok().filter(|size| (0.001..=1e9).contains(size));
    size.ok_or("give a number of gigabytes, such as 0.5")
}

impl Up {
    fn run(self) -> Result<()> {
        let cluster = if Cluster::exists(&self.dir) {
            self.reopen()?
        } else {
            let plan = Plan::dev(
                self.fabric.unwrap_or(FabricKind::Relay),
                self.servers.unwrap_or(USUAL_SERVERS),
                self.racks.unwrap_or(USUAL_RACKS),
                self.repair_after.unwrap_or(USUAL_REPAIR_AFTER).as_secs_f64(),
            );
            let disk_gb = self.disk_gb.unwrap_or(0.0);
            Cluster::create(
                &self.dir,
                Plan { disk_gb, copysets: self.copysets, discard: self.discard, ..plan },
            )?
        };
        let was_up = cluster.is_up();
        cluster.start_fabric()?;
        cluster.heal()?;
        let servers = cluster.up().inspect_err(|_| drop((!was_up).then(|| cluster.down())))?;
        if cluster.plan.discard {
            output::note("NOT DURABLE (--discard): this cluster keeps no chunk's bytes.");
        }
        let dir = cluster.dir.display();
        output::note(format_args!(
            "{servers} servers take writes. `chunkcast dev down {dir}` stops them."
        ));
        output::line(format_args!("export CHUNKCAST_CLUSTER={}", cluster.file_path().display()))
    }

    fn reopen(&self) -> Result<Cluster> {
        let cluster = Cluster::open(&self.dir)?;
        let Plan { servers, fabric, racks, repair_after_s, disk_gb, .. } = cluster.plan;
        let is_same = self.servers.is_none_or(|asked| asked == servers)
            && (!self.copysets || cluster.plan.copysets)
            && (!self.discard || cluster.plan.discard)
            && self.fabric.is_none_or(|asked| asked == fabric)
            && self.racks.is_none_or(|asked| asked == racks)
            && self.disk_gb.is_none_or(|asked| asked == disk_gb)
            && self.repair_after.is_none_or(|asked| asked.as_secs_f64() == repair_after_s);
        if !is_same {
            return Err(bad_input(format_args!(
                "{} holds a cluster with other settings; leave the options out to start that one, \
                 or choose a new folder",
                self.dir.display()
            )));
        }
        Ok(cluster)
    }
}

#[derive(Serialize)]
struct Listed {
    name: String,
    /// Null while it is stopped.
    pid: Option<u32>,
    data: PathBuf,
    rack: u16,
    voter: bool,
    leader: bool,
    state: &'static str,
    config: PathBuf,
    log: PathBuf,
    metrics: Addr,
}

/// Who leads and votes now; or, if no voter answers, who voted at the founding.
fn current_membership(cluster: &Cluster) -> Result<Membership> {
    let status = if cluster.is_up() { status(&cluster.connect()?) } else { None };
    let founders = || Membership {
        voters: cluster.file.voters.iter().map(|it| it.0).collect(),
        ..Membership::default()
    };
    Ok(status.as_ref().map_or_else(founders, membership))
}

fn list(cluster: &Cluster, json: bool) -> Result<()> {
    let membership = current_membership(cluster)?;
    let describe = |number| {
        let slot = cluster.slot(Host::Server(number));
        let process = slot.running();
        Listed {
            name: ServerId(number).to_string(),
            pid: process.as_ref().map(|process| process.pid),
            data: cluster.data(number),
            rack: cluster.plan.rack_of(number),
            voter: membership.voters.contains(&number),
            leader: membership.leader == Some(number) && process.is_some(),
            state: process
                .map_or("stopped", |it| if it.is_paused() { "paused" } else { "running" }),
            config: cluster.server_file(number),
            log: slot.log(),
            metrics: cluster.metrics(number),
        }
    };
    let servers: Vec<Listed> = cluster.servers().into_iter().map(describe).collect();
    if json {
        return output::json(&servers);
    }
    let row = |it: Listed| {
        let role = if it.leader {
            "leader"
        } else if it.voter {
            "voter"
        } else {
            ""
        };
        let (pid, data) = (output::list(it.pid), it.data.display().to_string());
        [it.name, it.state.into(), pid, it.rack.to_string(), role.into(), data]
    };
    let heading = ["SERVER", "STATE", "PID", "RACK", "ROLE", "DATA"];
    output::line(output::table(heading, servers.into_iter().map(row).collect()))
}

#[derive(clap::Args)]
#[command(after_help = "\
kill, power_loss, wipe and rollback leave their targets stopped, until `dev start`. Both kill and
power_loss drop unsynced writes, and power_loss also the note by which a voter trusts its disk.
rollback takes 5 s, and returns the disk to when it began.
`dev heal` ends the others, except bit_rot and add_servers.")]
pub struct Break {
    dir: PathBuf,
    /// kill, pause, power_loss, wipe, rollback, slow_link, slow_disk, disk_full, bit_rot,
    /// partition, lossy_link, burst_loss or add_servers
    kind: FaultKind,
    /// Joined by commas: server:N, rack:N, writer:N, reader:N, leader, all, random:K, voters:K,
    /// non_leaders:K. For add_servers: how many
    target: String,
    /// For slow_link and slow_disk: the share of normal speed. For lossy_link: that of the packets that pass
    #[arg(long, default_value_t = 0.1)]
    factor: f64,
    /// For partition and lossy_link: only what the targets send is lost
    #[arg(long)]
    one_way: bool,
    /// Wait this long, then undo it
    #[arg(long = "for", value_name = "SECONDS", value_parser = seconds)]
    lasts: Option<Duration>,
    /// For drawing targets [default: a new one each time]
    #[arg(long)]
    seed: Option<u64>,
}

impl Break {
    fn run(self, json: bool) -> Result<()> {
        let Break { kind, factor, one_way, lasts, .. } = self;
        if !(0.001..=1.0).contains(&factor) {
            return Err(bad_input("set --factor from 0.001 to 1"));
        }
        if one_way && !matches!(kind, FaultKind::Partition | FaultKind::LossyLink) {
            return Err(bad_input(
                "--one-way is only for a partition or a lossy link; leave it out",
            ));
        }
        let mut cluster = running(&self.dir)?;
        let targets = self.targets(&cluster)?;
        let fault = Fault { id: rand::random(), kind, targets, factor, one_way, lasts };
        if kind == FaultKind::Rollback {
            cluster.remember_disks(&fault.servers(), fault.id)?;
            std::thread::sleep(Duration::from_nanos(ROLLBACK_NS));
        }
        cluster.apply(&fault)?;
        if kind == FaultKind::AddServers {
            fault.servers().into_iter().try_for_each(|server| cluster.restart(server))?;
        }
        let printed = if json {
            output::json(&serde_json::json!({ "kind": kind, "targets": fault.targets }))
        } else {
            output::line(format_args!("{kind}: {}", output::list(&fault.targets)))
        };
        if let Some(lasts) = lasts {
            std::thread::sleep(lasts);
            cluster.undo(&fault)?;
        }
        printed
    }

    fn targets(&self, cluster: &Cluster) -> Result<Vec<Host>> {
        let (servers, racks) = (cluster.servers().len() as u16, cluster.plan.racks);
        if self.kind == FaultKind::AddServers {
            let count = self.target.parse().ok().filter(|count| (1..=4096).contains(count));
            let count: u16 = count.ok_or_else(|| bad_input("say how many servers, like 3"))?;
            return Ok((servers..servers + count).map(Host::Server).collect());
        }
        let aim: Targets = self.target.parse().map_err(bad_input)?;
        let of_network =
            [FaultKind::Partition, FaultKind::SlowLink, FaultKind::LossyLink, FaultKind::BurstLoss];
        let mut membership = Membership::default();
        for &target in &aim.0 {
            match target {
                Target::Host(Host::Server(number)) => require_server(cluster, number)?,
                Target::Host(client) if !of_network.contains(&self.kind) => {
                    return Err(bad_input(format_args!(
                        "{client} is only a place; aim at servers"
                    )));
                }
                Target::Leader | Target::Voters(_) | Target::NonLeaders(_) => {
                    membership = membership_with_leader(cluster)?;
                }
                _ => {}
            }
        }
        let seed = self.seed.unwrap_or_else(rand::random);
        let targets = chunkcast_workload::resolve(&aim, servers, racks, &membership, seed);
        if targets.is_empty() {
            return Err(bad_input(format_args!("{:?} names nobody; see `dev list`", self.target)));
        }
        Ok(targets)
    }
}

fn membership_with_leader(cluster: &Cluster) -> Result<Membership> {
    for _ in 0..LEADER_LOOKS {
        let membership = current_membership(cluster)?;
        let is_alive = |leader| cluster.slot(Host::Server(leader)).running().is_some();
        if membership.leader.is_some_and(is_alive) {
            return Ok(membership);
        }
        std::thread::sleep(Duration::from_millis(100));
    }
    Err(anyhow::Error::new(chunkcast_client::Error::NoMajority).context("there is no leader"))
}
