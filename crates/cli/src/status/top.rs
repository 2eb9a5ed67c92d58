//! `top`: the writers' own waits, and the slowest servers, disks and ports.

use std::cmp::Reverse;
use std::io::IsTerminal;
use std::time::{Duration, Instant};

use anyhow::Result;
use chunkcast_admin::some_of;
use chunkcast_admin::status::pace::{Look, Pace, Writer, millis, speed};
use chunkcast_admin::status::{Probed, health};
use chunkcast_client::{Client, ClusterStatus, Error};
use chunkcast_console::block_on;
use chunkcast_net::{ClusterFile, keys};
use chunkcast_wire::{DiskClass, Location, Run, Vitals, VoterState};
use futures_util::future::join_all;
use indicatif::DecimalBytes;
use serde_json::{Value, json};

use crate::connection::{Connection, Patience};
use crate::doctor::ask_for_failed_disks;
use crate::examiner::Examiner;
use crate::output;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Only voters whose servers have just answered are asked.
const ASK_A_VOTER: Duration = Duration::from_secs(1);
const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";

#[derive(clap::Args)]
#[command(after_help = "\
On a terminal it looks once a second, until Ctrl-C. Otherwise, or with --json, it prints once.
Waits count from when a frame was handed to its client. The figures cover the last few seconds.
A key that is limited to prefixes sees only its own beamline's writers.")]
pub struct Top {
    /// The most rows of each table
    #[arg(long, value_name = "N", default_value = "10")]
    rows: usize,
    #[command(flatten)]
    patience: Patience,
}

impl Top {
    pub fn run(self, connection: &Connection, json: bool) -> Result<()> {
        let (client, file) = (connection.connect(self.patience.timeout)?, connection.file()?);
        let mut examiner = Examiner::connect(connection, &file)?;
        let mut look = || -> Result<_, Error> {
            let status = block_on(client.status())?;
            let mut probed = ask_for_failed_disks(&mut examiner, &status);
            probed.pace = Pace::judge(&look_at(&client, &file, &status, &probed));
            Ok((status, probed))
        };
        if json || !std::io::stdout().is_terminal() {
            let (status, probed) = look()?;
            return match json {
                true => output::json(&to_json(&status, &probed)),
                false => output::line(self.screen(&status, &probed)),
            };
        }
        loop {
            let began = Instant::now();
            let screen = match look() {
                Ok((status, probed)) => self.screen(&status, &probed),
                Err(error) if error.is_transient() => format!("Health   no answer: {error}"),
                Err(error) => return Err(error.into()),
            };
            output::stream(format_args!("{CLEAR_SCREEN}{screen}\n"))?;
            std::thread::sleep(LOOK_EVERY.saturating_sub(began.elapsed()));
        }
    }

    fn screen(&self, status: &ClusterStatus, probed: &Probed) -> String {
        let pace = &probed.pace;
        let down = some_of(down(status)).map_or(String::new(), |it| format!("Down     {it}\n"));
        let findings = match pace.lines() {
            lines if lines.is_empty() => "Slow     nobody\n".into(),
            lines => lines,
        };
        let writers = output::table(
            ["WRITER", "KEY", "RUN", "WRITES", "WAIT", "LONGEST", "BACKLOG", "FAILED", "HELD BY"],
            pace.writers.iter().take(self.rows).map(writer_row).collect(),
        );
        let servers = output::table(
            ["SERVER", "KEEPS", "SERVES", "SLOWEST DISK", "PORT", "NACKS/S", "LATE"],
            slowest_first(probed).into_iter().take(self.rows).map(server_row).collect(),
        );
        let readers = pace.readers.iter().take(self.rows);
        let readers = readers.map(|it| [it.key_name.clone(), speed(it.bytes_s)]).collect();
        format!(
            "Health   {}{}\n{down}{findings}Writers  {} at {}\n\n{writers}\n\n{servers}\n\n{}",
            health(status, probed),
            pace.caveat(),
            pace.writers.len() as u64 + pace.unlisted_writers,
            speed(pace.writers.iter().map(|it| it.reported.report.bytes_s as f64).sum()),
            output::table(["READER'S KEY", "READS"], readers),
        )
    }
}

/// Asks the voters how their writers fare, and puts that beside what the servers have said.
pub(super) fn look_at(
    client: &Client,
    file: &ClusterFile,
    status: &ClusterStatus,
    probed: &Probed,
) -> Look {
    let runs_a_voter = |at: &Location| {
        probed
            .vitals
            .get(&at.server)
            .is_some_and(|it| it.has_seat && it.voter == VoterState::Running)
    };
    let voters = status.servers.iter().map(|it| it.member.location).filter(runs_a_voter);
    let client = client.with_timeout(ASK_A_VOTER);
    let ask = async |at: Location| (at.server, client.writers(at).await.ok());
    // Only the machine that has issued a key knows its name.
    let issued = keys::issued(&file.keys).unwrap_or_default();
    Look {
        writers: block_on(join_all(voters.map(ask))).into_iter().collect(),
        servers: status.servers.clone(),
        vitals: probed.vitals.clone(),
        key_names: issued.into_iter().map(|it| (it.fingerprint, it.name)).collect(),
    }
}

fn down(status: &ClusterStatus) -> impl Iterator<Item = String> {
    let missed = status.servers.iter().filter(|it| !it.up && !it.member.draining);
    missed.filter(|it| !status.is_unknown(it)).map(|it| it.member.location.server.to_string())
}

/// Those that are named, and then by their disks.
fn slowest_first(probed: &Probed) -> Vec<&Vitals> {
    let mut servers = Vec::from_iter(probed.vitals.values());
    servers.sort_by_cached_key(|it| {
        let is_named = probed.pace.findings.iter().any(|finding| finding.server == Some(it.server));
        Reverse((is_named, it.recent.slowest_disk.map(|disk| disk.write_us)))
    });
    servers
}

fn writer_row(writer: &Writer) -> [String; 9] {
    let report = &writer.reported.report;
    [
        writer.name.clone(),
        writer.key_name.clone(),
        report.run.as_ref().map_or("-", |it| it.prefix()).into(),
        speed(report.bytes_s as f64),
        if report.chunks_s > 0 { millis(report.mean_wait_us as f64) } else { "-".into() },
        millis(writer.longest_wait().as_micros() as f64),
        DecimalBytes(writer.backlog().bytes).to_string(),
        report.failed.to_string(),
        report.held_by.as_deref().unwrap_or("-").replace('_', " "),
    ]
}

fn server_row(Vitals { server, recent, .. }: &Vitals) -> [String; 7] {
    let disk = recent.slowest_disk.map(|it| {
        let class = if it.class == DiskClass::Hard { " (hard)" } else { "" };
        format!("{}{class}: {}", it.disk, millis(it.write_us.into()))
    });
    [
        server.to_string(),
        speed(recent.rate(recent.kept_bytes)),
        speed(recent.rate(recent.served_bytes)),
        disk.unwrap_or("-".into()),
        recent.port_bytes_s.map_or("-".into(), |it| speed(it as f64)),
        format!("{:.0}", recent.rate(recent.nacks)),
        millis(recent.late_us.into()),
    ]
}

fn to_json(status: &ClusterStatus, probed: &Probed) -> Value {
    let describe = |Vitals { server, recent, .. }: &Vitals| {
        json!({
            "name": server.to_string(),
            "kept_bytes_s": recent.rate(recent.kept_bytes).round(),
            "served_bytes_s": recent.rate(recent.served_bytes).round(),
            "slowest_disk": recent.slowest_disk.map(|it| it.disk),
            "slowest_disk_is_hard": recent.slowest_disk.map(|it| it.class == DiskClass::Hard),
            "slowest_disk_ms": recent.slowest_disk.map(|it| f64::from(it.write_us) / 1e3),
            "port_bytes_s": recent.port_bytes_s,
            "nacks_s": recent.rate(recent.nacks),
            "late_ms": f64::from(recent.late_us) / 1e3,
        })
    };
    let mut json = probed.pace.to_json();
    for (place, writer) in probed.pace.writers.iter().enumerate() {
        json["writers"][place]["run"] = json!(writer.reported.report.run.as_ref().map(Run::prefix));
    }
    json["health"] = health(status, probed).into();
    json["down"] = down(status).collect();
    json["servers"] = slowest_first(probed).into_iter().map(describe).collect();
    json
}
