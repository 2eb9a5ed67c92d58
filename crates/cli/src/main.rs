//! The `chunkcast` command.

mod bench;
mod bench_log;
mod chunks;
mod connection;
mod deleting;
mod dev;
mod doctor;
mod examiner;
mod exit;
mod folders;
mod follow;
mod gaps;
mod ingest;
mod local_files;
mod log;
mod lost_files;
mod nodes;
mod output;
mod recover;
mod run_list;
mod runs;
mod s3;
mod setup;
mod sim;
mod status;

use std::io::IsTerminal;
use std::process::ExitCode;

use anyhow::Result;
use clap::{Parser, Subcommand};
use rustix::process::{Resource, Rlimit};
use tracing_subscriber::EnvFilter;

use crate::connection::Connection;

const EXAMPLES: &str = "\
To try it on this machine:
  chunkcast demo

  chunkcast dev up /tmp/lab
  export CHUNKCAST_CLUSTER=/tmp/lab/cluster.toml
  head -c 4000000 /dev/urandom > frame.raw
  chunkcast put run1/0 frame.raw
  chunkcast get run1/0 -o copy.raw
  chunkcast dev down /tmp/lab

Exit codes: 0 ok, 1 other, 2 usage or bad input, 3 not-found, 4 unavailable, 5 no-majority, 6 busy,
7 conflict, 8 retired, 9 denied. After 4, 5 or 6 a write may still take effect; repeating it
settles that.

CHUNKCAST_LOG sets how much is logged, for example CHUNKCAST_LOG=debug.";

/// Stores immutable chunks on three servers with one multicast.
#[derive(Parser)]
#[command(name = "chunkcast", version, after_help = EXAMPLES)]
struct Arguments {
    #[command(flatten)]
    connection: Connection,
    /// Report in JSON. A server logs in JSON, one object a line
    #[arg(long, global = true, help_heading = connection::HEADING)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Write a file of any size or a folder of them, and return once three servers have it on disk
    Put(chunks::Put),
    /// Read a file: all of it, verified, or nothing. Or a whole run, into a folder
    Get(chunks::Get),
    /// Say what a chunk is and who holds it
    Locate(chunks::Locate),
    /// List the chunks whose IDs start with a prefix
    Ls(chunks::Ls),
    /// List runs, with their counts, sizes and times
    Runs(run_list::Runs),
    /// Print IDs as they commit, each once and in order
    Follow(follow::Follow),
    /// Store a detector's stream as it comes
    #[command(subcommand)]
    Ingest(ingest::Ingest),
    /// Delete a run and free its space, for ever
    Retire(deleting::Retire),
    /// Show the cluster's health, once or as a web page
    Status(status::Status),
    /// Test multicast, the MTU, buffers and disks, and say what to change
    Doctor(doctor::Doctor),
    /// Move a server's copies to the others, so that it can be taken away
    Drain(status::Drain),
    /// Have servers verify all their copies now
    Scrub(status::Scrub),
    /// Delete the copies that a server keeps although the log cannot explain them
    Discard(deleting::Discard),
    /// Found a working log again, after a majority of the voters is lost for good
    Recover(recover::Recover),

    /// Write the files and keys of a new cluster of real machines
    Configure(setup::Configure),
    /// Make a cluster's keys, or issue more
    #[command(subcommand)]
    Keys(setup::Keys),
    /// Found a new cluster: run once for each server, before its first start
    Init(nodes::Init),
    /// Run one storage server, until SIGTERM or Ctrl-C
    Server(nodes::Server),
    /// Run one relay, which stands in for a network of switches
    Relay(nodes::Relay),
    /// Serve the cluster's chunks over S3
    S3(s3::S3),

    /// Watch a local cluster take writes while packets are lost and servers die
    Demo(bench::Demo),
    /// Run a cluster on this machine, and break it
    #[command(subcommand)]
    Dev(dev::Dev),
    /// Start a cluster, run a workload, check every answer, report, and clean up
    Bench(bench::Bench),
    /// Measure the placement log alone: five real voters, fed claims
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

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> ExitCode {
    chunkcast_sys::allow_advised_huge_pages();
    let arguments = Arguments::parse();
    let is_node =
        matches!(arguments.command, Command::Server(_) | Command::Relay(_) | Command::Lab(_));
    // Simulated servers would report every fault that is dealt to them.
    let simulates = match &arguments.command {
        Command::Bench(bench) => bench.simulates(),
        command => matches!(command, Command::Sim(_)),
    };
    // `s3s` logs every refused request as an error, so anyone could fill the gateway's log.
    let quiet = if simulates { "off" } else { "error,s3s=off,chunkcast_ingest=info" };
    start_logging(if is_node { "warn,chunkcast=info" } else { quiet }, is_node && arguments.json);
    allow_many_files();
    let outcome = run(arguments);
    // First, so that the last words find room.
    log::drain();
    let code = exit::report(outcome);
    log::drain();
    code
}

fn run(Arguments { connection, json, command }: Arguments) -> Result<()> {
    match command {
        Command::Put(it) => it.run(&connection, json),
        Command::Get(it) => it.run(&connection, json),
        Command::Locate(it) => it.run(&connection, json),
        Command::Ls(it) => it.run(&connection, json),
        Command::Runs(it) => it.run(&connection, json),
        Command::Follow(it) => it.run(&connection, json),
        Command::Ingest(it) => it.run(&connection, json),
        Command::Retire(it) => it.run(&connection, json),
        Command::Status(it) => it.run(&connection, json),
        Command::Doctor(it) => it.run(&connection, json),
        Command::Drain(it) => it.run(&connection),
        Command::Scrub(it) => it.run(&connection),
        Command::Recover(it) => it.run(&connection, json),
        Command::Discard(it) => it.run(&connection),
        Command::Configure(it) => it.run(),
        Command::Keys(it) => it.run(&connection),
        Command::Init(it) => it.run(),
        Command::Server(it) => it.run(),
        Command::Relay(it) => it.run(),
        Command::S3(it) => it.run(&connection),
        Command::Demo(it) => it.run(json),
        Command::Dev(it) => it.run(json),
        Command::Bench(it) => it.run(json),
        Command::BenchLog(it) => it.run(json),
        Command::Sim(it) => it.run(json),
        Command::Check(it) => it.run(json),
        Command::Load(it) => it.run(&connection),
        Command::ReadBack(it) => it.run(&connection),
        Command::Audit(it) => it.run(),
        Command::Lab(it) => it.run(nodes::stop_on_signal),
    }
}

fn start_logging(usual: &str, json: bool) {
    let filter = EnvFilter::try_from_env("CHUNKCAST_LOG").unwrap_or_else(|_| EnvFilter::new(usual));
    let logger = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(|| log::Log)
        .with_ansi(std::io::stderr().is_terminal())
        .log_internal_errors(false);
    if json { logger.json().flatten_event(true).init() } else { logger.init() }
}

/// A voter or a relay has a stream to each of hundreds of nodes, and the usual soft limit is 1,024.
fn allow_many_files() {
    let Rlimit { maximum, .. } = rustix::process::getrlimit(Resource::Nofile);
    let _ = rustix::process::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    #[test]
    fn the_commands_are_well_formed() {
        super::Arguments::command().debug_assert();
    }
}
