//! The laboratory's commands. The `chunkcast` binary has them unless its `lab` feature is off.

mod bench;
mod bench_log;
mod dev;
mod relay;
mod runs;
mod sim;

use anyhow::{Context, Result};
use chunkcast_client::{ClusterFile, Error};
use chunkcast_console::connection::Connection;
use chunkcast_console::node::stop_on_signal;
use chunkcast_testbed::Cluster;
use chunkcast_wire::relay::Place;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run one relay, which stands in for a network of switches
    Relay(relay::Relay),
    /// Watch a local cluster take writes while packets are lost and servers die
    Demo(bench::Demo),
    /// Run a cluster on this machine, and break it
    #[command(subcommand)]
    Dev(dev::Dev),
    /// Start a cluster, run a workload, check every answer, report, and clean up
    Bench(bench::Bench),
    /// Measure the placement log alone: real voters, fed claims
    BenchLog(bench_log::BenchLog),
    /// Simulate many small clusters under faults drawn from seeds, and check every promise
    Sim(sim::Sim),
    /// Check recorded histories against the promises
    Check(runs::Check),
    /// Run some hosts of a workload against any cluster, and record their history
    Load(runs::Load),
    /// After `load`: wait for healing, read everything back, and record that
    ReadBack(runs::ReadBack),
    /// After `read-back`: verify a stopped server's copies, and record them
    Audit(runs::Audit),
    #[command(hide = true)]
    Lab(chunkcast_testbed::Invocation),
}

impl Command {
    pub fn run(self, connection: &Connection, json: bool) -> Result<()> {
        match self {
            Command::Relay(it) => it.run(),
            Command::Demo(it) => it.run(json),
            Command::Dev(it) => it.run(json),
            Command::Bench(it) => it.run(json),
            Command::BenchLog(it) => it.run(json),
            Command::Sim(it) => it.run(json),
            Command::Check(it) => it.run(json),
            Command::Load(it) => it.run(connection),
            Command::ReadBack(it) => it.run(connection),
            Command::Audit(it) => it.run(json),
            Command::Lab(it) => it.run(stop_on_signal),
        }
    }

    /// Whether it runs a node, which logs as a server does.
    pub fn is_node(&self) -> bool {
        matches!(self, Command::Relay(_) | Command::Lab(_))
    }

    pub fn simulates(&self) -> bool {
        match self {
            Command::Bench(bench) => bench.simulates(),
            command => matches!(command, Command::Sim(_)),
        }
    }
}

/// If the cluster is a local one, puts this thread at `place` in its network.
pub fn enter(file: &ClusterFile, place: Place) -> Result<()> {
    let Some(local) = Cluster::behind(file) else { return Ok(()) };
    if !local.is_up() {
        let dir = local.dir.display();
        return Err(Error::Unavailable)
            .with_context(|| format!("the cluster is down; run `chunkcast dev up {dir}`"));
    }
    local.enter(place)
}

pub fn is_bad_input(error: &anyhow::Error) -> bool {
    error.is::<chunkcast_workload::BadWorkload>() || error.is::<chunkcast_check::ReadError>()
}
