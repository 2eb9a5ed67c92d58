//! The `chunkcast` command.

mod archiving;
mod chunks;
mod deleting;
mod doctor;
mod examiner;
mod exit;
mod folders;
mod follow;
mod gaps;
mod groups;
mod heap;
#[cfg(feature = "ingest")]
mod ingest;
mod keys;
mod listing;
mod local_files;
mod lost_files;
#[cfg(feature = "mount")]
mod mount;
mod nodes;
mod output_folder;
mod quota;
mod recover;
mod restrictions;
mod resume;
mod run_list;
#[cfg(feature = "s3")]
mod s3;
mod salvage;
mod series;
mod setup;
mod status;
mod upgrade;

use std::io::IsTerminal;
use std::process::ExitCode;

use anyhow::{Context, Result};
use chunkcast_console::{connection, log, output};
use clap::{Parser, Subcommand};
use rustix::process::{Resource, Rlimit};
use tracing_subscriber::EnvFilter;

use crate::connection::Connection;

const TRYING_IT: &str = "\
To try it on this machine:
  chunkcast demo

  chunkcast dev up /tmp/lab
  export CHUNKCAST_CLUSTER=/tmp/lab/cluster.toml
  head -c 4000000 /dev/urandom > frame.raw
  chunkcast put run1/0 frame.raw
  chunkcast get run1/0 -o copy.raw
  chunkcast dev down /tmp/lab

";

const FOR_SCRIPTS: &str = "\
Exit codes: 0 ok, 1 other, 2 usage or bad input, 3 not-found, 4 unavailable, 5 no-majority, 6 busy,
7 conflict, 8 retired, 9 denied, 10 sealed, 11 over-quota. After 4, 5 or 6 a write may still take
effect; repeating it settles that.

CHUNKCAST_LOG sets how much is logged, for example CHUNKCAST_LOG=debug.";

fn after_help() -> String {
    [if cfg!(feature = "lab") { TRYING_IT } else { "" }, FOR_SCRIPTS].concat()
}

/// Stores immutable chunks on three servers with one multicast.
#[derive(Parser)]
#[command(name = "chunkcast", version, after_help = after_help())]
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
    /// Print IDs as they commit, each once and in order. Or share a run among workers
    Follow(follow::Follow),
    /// List the groups of workers that share runs, or forget one
    Groups(groups::Groups),
    /// Write and read numbered frames, packed so that a million a second can be stored
    #[command(subcommand)]
    Series(series::Command),
    /// Store a detector's stream as it comes
    #[command(subcommand)]
    #[cfg(feature = "ingest")]
    Ingest(ingest::Ingest),
    /// Show the cluster as a read-only folder, and series as HDF5 files, until SIGTERM or Ctrl-C
    #[cfg(feature = "mount")]
    Mount(mount::Mount),
    /// Close a run to new IDs, for ever
    Seal(archiving::Seal),
    /// Seal a run, copy it to a folder or to S3, read it back, and record that
    Archive(archiving::Archive),
    /// Free an archived run. Its IDs then read from the archive
    Evict(archiving::Evict),
    /// Archive and evict runs by age and fullness, until SIGTERM or Ctrl-C
    Tier(archiving::Tier),
    /// Say whether a run is open, sealed, archived, evicted or retired, and where its archive is
    Stage(archiving::Stage),
    /// Verify and read an archive, with no cluster
    #[command(subcommand)]
    Archived(archiving::offline::Command),
    /// Delete a run and free its space, for ever
    Retire(deleting::Retire),
    /// Show the cluster's health, once or as a web page
    Status(status::Status),
    /// Show writers' own waits, and the slowest servers, disks and ports
    Top(status::Top),
    /// Test multicast, the MTU, buffers and disks, and say what to change
    Doctor(doctor::Doctor),
    /// Move a server's copies to the others, so that it can be taken away
    Drain(status::Drain),
    /// Have servers verify all their copies now
    Scrub(status::Scrub),
    /// Delete the copies that a server keeps although the log cannot explain them
    Discard(deleting::Discard),
    /// After a power cut, go on without the servers that stay silent
    Resume(resume::Resume),
    /// Found a working log again, after a majority of the voters is lost for good
    Recover(recover::Recover),
    /// Copy the verified chunks of a stopped server's folder into files
    Salvage(salvage::Salvage),

    /// Write the files and keys of a new cluster of real machines
    Configure(setup::Configure),
    /// Make a cluster's keys; issue, list and revoke them
    #[command(subcommand)]
    Keys(keys::Keys),
    /// Bound the bytes under a prefix
    #[command(subcommand)]
    Quota(quota::Command),
    /// Show the cluster's version, or activate the next
    #[command(subcommand)]
    Upgrade(upgrade::Command),
    /// Found a new cluster: run once for each server, before its first start
    Init(nodes::Init),
    /// Run one storage server, until SIGTERM or Ctrl-C
    Server(nodes::Server),
    /// Serve the cluster's chunks over S3
    #[cfg(feature = "s3")]
    S3(s3::S3),

    #[cfg(feature = "lab")]
    #[command(flatten)]
    Lab(chunkcast_lab::Command),
}

impl Command {
    /// Such a command must not wait for its log. Nor must the receiver, which starts that thread itself.
    fn serves_others(&self) -> bool {
        match self {
            #[cfg(feature = "mount")]
            Command::Mount(_) => true,
            #[cfg(feature = "s3")]
            Command::S3(_) => true,
            command => matches!(command, Command::Tier(_)),
        }
    }
}

fn main() -> ExitCode {
    chunkcast_sys::allow_advised_huge_pages();
    let arguments = Arguments::parse();
    let (is_node, simulates) = match &arguments.command {
        #[cfg(feature = "lab")]
        Command::Lab(command) => (command.is_node(), command.simulates()),
        command => (matches!(command, Command::Server(_)), false),
    };
    // Simulated servers would report every fault that is dealt to them.
    // `s3s` logs every refused request as an error, so anyone could fill the gateway's log.
    let quiet = if simulates {
        "off"
    } else {
        "error,s3s=off,fuser=off,chunkcast_ingest=info,chunkcast_mount=info,chunkcast_tier=info"
    };
    start_logging(if is_node { "warn,chunkcast=info" } else { quiet }, is_node && arguments.json);
    allow_many_files();
    if is_node {
        heap::trim_in_background();
    }
    let is_service = is_node || arguments.command.serves_others();
    let logging = if is_service { log::write_in_background() } else { Ok(()) };
    let outcome = logging.context("cannot start a thread").and_then(|()| run(arguments));
    // First, so that the last words find room.
    log::drain();
    let code = exit::report(outcome);
    log::drain();
    code
}

fn run(Arguments { connection, json, command }: Arguments) -> Result<()> {
    #[cfg(feature = "lab")]
    let connection = connection.with_local_clusters(chunkcast_lab::enter);
    match command {
        Command::Put(it) => it.run(&connection, json),
        Command::Get(it) => it.run(&connection, json),
        Command::Locate(it) => it.run(&connection, json),
        Command::Ls(it) => it.run(&connection, json),
        Command::Runs(it) => it.run(&connection, json),
        Command::Follow(it) => it.run(&connection, json),
        Command::Groups(it) => it.run(&connection, json),
        Command::Series(it) => it.run(&connection, json),
        #[cfg(feature = "ingest")]
        Command::Ingest(it) => it.run(&connection, json),
        #[cfg(feature = "mount")]
        Command::Mount(it) => it.run(&connection),
        Command::Seal(it) => it.run(&connection, json),
        Command::Archive(it) => it.run(&connection, json),
        Command::Evict(it) => it.run(&connection, json),
        Command::Tier(it) => it.run(&connection),
        Command::Stage(it) => it.run(&connection, json),
        Command::Archived(it) => it.run(json),
        Command::Retire(it) => it.run(&connection, json),
        Command::Status(it) => it.run(&connection, json),
        Command::Top(it) => it.run(&connection, json),
        Command::Doctor(it) => it.run(&connection, json),
        Command::Drain(it) => it.run(&connection),
        Command::Scrub(it) => it.run(&connection),
        Command::Resume(it) => it.run(&connection),
        Command::Recover(it) => it.run(&connection, json),
        Command::Salvage(it) => it.run(&connection, json),
        Command::Discard(it) => it.run(&connection),
        Command::Configure(it) => it.run(),
        Command::Keys(it) => it.run(&connection, json),
        Command::Quota(it) => it.run(&connection, json),
        Command::Upgrade(it) => it.run(&connection, json),
        Command::Init(it) => it.run(),
        Command::Server(it) => it.run(),
        #[cfg(feature = "s3")]
        Command::S3(it) => it.run(&connection),
        #[cfg(feature = "lab")]
        Command::Lab(it) => it.run(&connection, json),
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
