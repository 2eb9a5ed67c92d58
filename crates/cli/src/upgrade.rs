//! `chunkcast upgrade`: the cluster's version, and raising it.

use anyhow::{Context, Result};
use chunkcast_client::Error;
use chunkcast_console::{bad_input, block_on};
use chunkcast_wire::{Build, ServerId, VersionStatus};
use clap::Subcommand;
use serde_json::json;

use crate::connection::{Connection, Patience};
use crate::{output, restrictions};

#[derive(Subcommand)]
pub enum Command {
    /// Show the active version, and the release that each server runs
    Status {
        #[command(flatten)]
        patience: Patience,
    },
    /// Activate the newest version, once every server supports it. There is no way back afterwards
    Finish {
        /// Do it. Without this, the command only says what it would do
        #[arg(long)]
        yes: bool,
        #[command(flatten)]
        patience: Patience,
    },
}

impl Command {
    pub fn run(self, connection: &Connection, json: bool) -> Result<()> {
        let (Command::Status { patience } | Command::Finish { patience, .. }) = &self;
        let client = connection.connect(patience.timeout)?;
        let mut status = block_on(client.versions())?;
        if let Command::Finish { yes, .. } = self {
            let version = status.newest().max(Build::own().newest);
            if version > status.active && !yes {
                return Err(bad_input(format_args!(
                    "this activates version {version}, and there is no way back; add --yes"
                )));
            }
            // Without them the voters would take the version, and the servers' folders would not say so.
            if version > status.active && status.lacking(version).next().is_none() {
                restrictions::hear_most_servers(&client, &connection.file()?)
                    .context("nothing has changed")?;
            }
            let activated = block_on(client.activate(version)).map_err(|error| match error {
                Error::Denied => anyhow::Error::new(error),
                _ => anyhow::Error::new(error)
                    .context("it may still take effect, so do not go back; repeat it"),
            });
            if let Err(found) = activated? {
                let servers = output::list(found.lacking(version));
                let why = format!("version {version} waits for a new release on {servers}");
                return Err(Error::Unavailable).context(why);
            }
            status.active = version;
        }
        print(&status, json)
    }
}

fn print(VersionStatus { active, servers }: &VersionStatus, json: bool) -> Result<()> {
    let release = |build: Option<Build>| build.map(|it| it.release.to_string());
    let supports = |build: Option<Build>| {
        Vec::from_iter(build.into_iter().flat_map(|it| it.oldest.0..=it.newest.0))
    };
    if json {
        let node = |&(server, build): &(ServerId, _)| json!({ "name": server.to_string(), "release": release(build), "supports": supports(build) });
        let nodes = Vec::from_iter(servers.iter().map(node));
        return output::json(&json!({ "active": active, "nodes": nodes }));
    }
    let row = |&(server, build): &(ServerId, _)| {
        let release = release(build).unwrap_or("unknown".into());
        [server.to_string(), release, output::list(supports(build))]
    };
    output::line(format_args!("Version {active} is active."))?;
    output::line(output::table(
        ["SERVER", "RELEASE", "SUPPORTS"],
        servers.iter().map(row).collect(),
    ))
}
