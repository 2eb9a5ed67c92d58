//! The processes of a local cluster: how each is asked for, and what it then does.
//!
//! All are the `chunkcast` binary under its hidden `lab` command, which keeps everything that
//! exists only for tests out of `chunkcast server`.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::mpsc;

use anyhow::Result;
use chunkcast_fabric::{Relay, RelayFile};
use chunkcast_server::ServerFile;
use chunkcast_workload::Host;

use crate::cluster::Cluster;
use crate::lab_disk::LabDisk;
use crate::process::{self, Lifetime};
use crate::{bench, bench_log, bridge};

#[derive(Debug, clap::Args)]
pub struct Invocation {
    dir: PathBuf,
    #[arg(long)]
    tied_to: Option<u32>,
    #[command(subcommand)]
    child: Child,
}

#[derive(Clone, Debug, clap::Subcommand)]
pub enum Child {
    Server {
        number: u16,
        #[arg(long)]
        trust_disk: bool,
    },
    Voter {
        number: u16,
    },
    Relay,
    Bridge,
    Client {
        name: Host,
    },
    Janitor,
}

impl Child {
    pub(crate) fn command(&self, dir: &Path, lifetime: Lifetime) -> Result<Command> {
        // A build may replace the binary in the middle of a run. The kernel still has ours.
        let binary = Some(std::env::current_exe()?).filter(|path| path.exists());
        Ok(self.command_of(&binary.unwrap_or_else(|| "/proc/self/exe".into()), dir, lifetime))
    }

    pub(crate) fn command_of(&self, binary: &Path, dir: &Path, lifetime: Lifetime) -> Command {
        let mut command = Command::new(binary);
        command.arg("lab").arg(dir).current_dir("/");
        if lifetime == Lifetime::Tied {
            command.arg(format!("--tied-to={}", std::process::id()));
        }
        match self {
            Child::Server { number, trust_disk } => command
                .args(["server", &number.to_string()])
                .args(trust_disk.then_some("--trust-disk")),
            Child::Voter { number } => command.args(["voter", &number.to_string()]),
            Child::Relay => command.arg("relay"),
            Child::Bridge => command.arg("bridge"),
            Child::Client { name } => command.args(["client", &name.to_string()]),
            Child::Janitor => command.arg("janitor"),
        };
        command
    }
}

impl Invocation {
    /// `stop` is called by a server alone, for the channel that tells it to stop.
    pub fn run(self, stop: impl FnOnce() -> Result<mpsc::Receiver<()>>) -> Result<()> {
        process::settle(self.tied_to)?;
        let cluster = || Cluster::open(&self.dir);
        match self.child {
            Child::Server { number, trust_disk } => serve(&cluster()?, number, trust_disk, stop()?),
            Child::Voter { number } => bench_log::run_voter(&self.dir, number, stop()?),
            Child::Relay => Ok(Relay::run(&RelayFile::load(&cluster()?.relay_file())?)?),
            Child::Bridge => {
                let cluster = cluster()?;
                let Cluster { plan, file, .. } = &cluster;
                bridge::hold(&cluster.fabric_slot(), &plan.places(), file.mtu.into())
            }
            Child::Client { name } => bench::run_client(&cluster()?, name),
            Child::Janitor => crate::scratch::sweep_when_abandoned(&self.dir),
        }
    }
}

fn serve(cluster: &Cluster, number: u16, trust_disk: bool, stop: mpsc::Receiver<()>) -> Result<()> {
    let host = Host::Server(number);
    cluster.enter(cluster.plan.place(host))?;
    let disk = LabDisk::attach(&cluster.slot(host), &cluster.plan)?;
    let note_folder = cluster.note_folder(number);
    std::fs::create_dir_all(&note_folder)?;
    let file = ServerFile::load(cluster.server_file(number))?;
    let file = ServerFile { trust_disk, note_folder: Some(note_folder), ..file };
    Ok(chunkcast_server::run(&file, move |path| disk.open(path), stop)?)
}
