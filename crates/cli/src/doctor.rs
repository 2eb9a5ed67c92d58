//! `doctor`: tries what a write needs, from this machine, and says what to change.

mod data_path;
mod disks;
mod limits;
mod network;
mod presence;
mod releases;
mod setup;
mod writes;

use std::fmt::Display;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use chunkcast_admin::some_of;
use chunkcast_client::{Client, Error};
use chunkcast_console::block_on;
use serde::Serialize;

pub use self::presence::{ask_for_failed_disks, confirm_servers};
use crate::connection::{Connection, Patience};
use crate::examiner::Examiner;
use crate::output;

#[derive(clap::Args)]
#[command(after_help = "\
Run it on each writer's machine, since it tests the paths from here. It stores nothing, and is safe
under load. It exits with 1 if a check fails, but not for a warning.")]
pub struct Doctor {
    /// Also time fsyncs in this folder, with up to 32 MB in a temporary file; repeatable
    #[arg(long, value_name = "DIR")]
    data: Vec<PathBuf>,
    #[command(flatten)]
    patience: Patience,
}

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "lowercase")]
enum Grade {
    Ok,
    Warning,
    Failed,
}

#[derive(Clone, Serialize)]
struct Finding {
    check: &'static str,
    grade: Grade,
    found: String,
    remedy: Option<String>,
}

impl Finding {
    fn ok(check: &'static str, found: String) -> Finding {
        Finding { check, grade: Grade::Ok, found, remedy: None }
    }

    fn warning(check: &'static str, found: String, remedy: impl Into<String>) -> Finding {
        Finding { check, grade: Grade::Warning, found, remedy: Some(remedy.into()) }
    }

    fn failed(check: &'static str, found: String, remedy: impl Into<String>) -> Finding {
        Finding { grade: Grade::Failed, ..Finding::warning(check, found, remedy) }
    }
}

impl Display for Finding {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let grade = match self.grade {
            Grade::Ok => "ok",
            Grade::Warning => "WARNING",
            Grade::Failed => "FAILED",
        };
        write!(f, "{grade:8} {:10} {}", self.check, self.found)?;
        self.remedy.iter().try_for_each(|remedy| write!(f, "\n{:19} {remedy}", ""))
    }
}

impl Doctor {
    pub fn run(self, connection: &Connection, json: bool) -> Result<()> {
        let file = connection.file()?;
        let mut examiner = Examiner::connect(connection, &file)?;
        let from_voter = examiner.map(self.patience.timeout).ok();
        let client = connection.connect(self.patience.timeout)?;
        if from_voter.is_none()
            && let Err(Error::Denied) = block_on(client.status())
        {
            return Err(Error::Denied.into());
        }
        let map = from_voter.clone().unwrap_or_else(|| file.seed_map());
        let (mut findings, vitals) = network::examine((&mut examiner, &client), &file, &map);
        findings.extend(setup::host_names(&file));
        if from_voter.is_none() {
            let found = "no voter sent the cluster's map, so only the servers in the cluster file \
                         were tried, and multicast was not";
            let remedy =
                "Mend what is named above. Clients need TCP to each voter's port plus one.";
            findings.push(Finding::failed("map", found.into(), remedy));
        }
        if from_voter.is_some() && !vitals.is_empty() {
            let servers = Vec::from_iter(vitals.iter().map(|it| it.server));
            findings.push(presence::reads(&client, &servers, presence::STREAM_WITHIN).0);
            // With no leader to answer, the check of the voters has failed already.
            findings.extend(block_on(client.status()).ok().as_ref().and_then(writes::examine));
        }
        findings.extend(limits::of_servers(&vitals, file.mtu));
        let link_bits = examiner.addr.and_then(|it| chunkcast_sys::link_bits((*it.ip()).into()));
        findings.push(limits::of_writer(chunkcast_sys::equipment(link_bits), file.mtu));
        findings.extend(disks::failed(&vitals));
        findings.extend(disks::of_servers(&vitals));
        findings.extend(disks::space(&vitals));
        findings.extend(self.data.iter().map(|folder| disks::of_folder(folder)));
        let printed = match json {
            true => output::json(&findings),
            false => findings.iter().try_for_each(output::line),
        };
        let failed = findings.iter().filter(|it| it.grade == Grade::Failed).map(|it| it.check);
        let failed = output::list(failed);
        ensure!(failed.is_empty(), "these checks failed: {failed}");
        printed
    }
}

/// For `status`: names on standard error any slip in the setup that a quick look finds.
pub fn note_slips(connection: &Connection, client: &Client) {
    let look = || {
        let file = connection.file()?;
        let tools = (&mut Examiner::connect(connection, &file)?, client);
        anyhow::Ok(network::examine_briskly(tools, &file))
    };
    // If even that fails, `status` has met the same trouble, and reports it.
    let findings = look().unwrap_or_default();
    findings.iter().filter(|it| it.grade == Grade::Failed).for_each(output::note);
}
