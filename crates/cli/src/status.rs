//! `status`, and the two commands that act on what it shows: `drain` and `scrub`.

mod beamlines;
mod pace_metrics;
mod page;
mod receipts;
mod top;

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use chunkcast_admin::status::draining::{
    Undrained, confirm_drained, is_needed_for_writes, left_to_drain,
};
use chunkcast_admin::status::{Probed, custody, health, role, state, summary, to_json};
use chunkcast_client::{Client, ClusterStatus, Error, ServerId};
use chunkcast_console::block_on;
use chunkcast_net::ClusterFile;
use chunkcast_wire::Member;
use indicatif::DecimalBytes;

use self::receipts::Receipts;
pub use self::top::Top;
use crate::connection::{Connection, Patience, seconds};
use crate::doctor::{ask_for_failed_disks, confirm_servers};
use crate::examiner::Examiner;
use crate::{output, quota};

/// A larger cluster shows only the servers that stand out, unless asked for all.
const SERVERS_SHOWN_MAX: usize = 30;

#[derive(clap::Args)]
pub struct Status {
    /// List every server, however many there are
    #[arg(long)]
    all: bool,
    /// Keep running, and serve a read-only page and /metrics to all who can reach this address
    #[arg(long, value_name = "IP:PORT", num_args = 0..=1, default_missing_value = "127.0.0.1:7390")]
    listen: Option<SocketAddr>,
    /// Let the page name writers' hosts and runs, keys, and damaged archives
    #[arg(long, requires = "listen")]
    names: bool,
    #[command(flatten)]
    patience: Patience,
}

impl Status {
    pub fn run(self, connection: &Connection, json: bool) -> Result<()> {
        if let Some(addr) = self.listen {
            return page::serve(connection, addr, self.names);
        }
        let client = connection.connect(self.patience.timeout)?;
        let deadline = Instant::now() + self.patience.timeout;
        let (mut status, mut probed) = (block_on(client.status()), Probed::default());
        if let Ok(status) = &mut status {
            let file = connection.file()?;
            let tools = (&mut Examiner::connect(connection, &file)?, &client);
            probed = probe(tools, &file, status, deadline, true);
            probed.notes.iter().for_each(output::note);
        }
        // Scripts ask for JSON many times a second, so they pay for this only when nothing works.
        let is_broken = status.as_ref().map_or_else(Error::is_transient, |it| it.leader.is_none());
        if is_broken || (status.is_ok() && !json) {
            crate::doctor::note_slips(connection, &client);
        }
        let status = status?;
        let receipts = Receipts::ask(&client, &connection.file()?, &status);
        let quotas = status.leader.and_then(|_| quota::ask_briefly(&client, ""));
        let doubts = match custody::doubts(&status.custody) {
            0 => Some(Vec::new()),
            _ => block_on(client.doubts("", None)).ok(),
        };
        let printed = if json {
            let mut json = to_json(&status, &probed);
            json["doubtful"] =
                doubts.map(|it| Vec::from_iter(it.iter().map(ToString::to_string))).into();
            json["receipts"] = receipts.to_json();
            json["quotas"] = quotas.as_deref().map(quota::to_json).into();
            output::json(&json)
        } else {
            let warnings = quota::warnings(quotas.as_deref().unwrap_or_default());
            output::line(format_args!(
                "{}\n{}{}{}{}\n{}",
                summary(&status, &probed),
                String::from_iter(warnings.map(|it| format!("Quota    {it}\n"))),
                custody::lines(&status),
                custody::doubt_line(&status.custody, &doubts.unwrap_or_default()),
                receipts.line(),
                server_table(&status, &probed, self.all)
            ))
        };
        match status.leader {
            Some(_) => printed,
            None if !status.awaited_voters.is_empty() => Err(Error::AwaitingVoters)
                .context(format!("waiting for {}", output::list(&status.awaited_voters))),
            None if status.custody.history.went_back => {
                Err(Error::NoMajority).context("the log has lost commits; run `chunkcast recover`")
            }
            None => Err(Error::NoMajority).context("this is one voter's view, and may be old"),
        }
    }
}

/// Asks the servers for what the leader cannot know.
fn probe(
    (examiner, client): (&mut Examiner, &Client),
    file: &ClusterFile,
    status: &mut ClusterStatus,
    deadline: Instant,
    shows_names: bool,
) -> Probed {
    let probed = match health(status, &Probed::default()) {
        "healthy" => confirm_servers((examiner, client), file, status, deadline),
        _ => ask_for_failed_disks(examiner, status),
    };
    let mut look = top::look_at(client, file, status, &probed);
    if !shows_names {
        look = look.without_names();
        let run = "hidden".parse().expect("it is a run's name");
        status.damaged_archives.fill(chunkcast_wire::ArchiveAt { run, place: "hidden".into() });
    }
    Probed { pace: chunkcast_admin::status::pace::Pace::judge(&look), ..probed }
}

fn server_table(status: &ClusterStatus, probed: &Probed, all: bool) -> String {
    let all = all || status.servers.len() <= SERVERS_SHOWN_MAX;
    let rows = status.servers.iter().filter_map(|server| {
        let at = server.member.location;
        let (state, role) = (state(status, server), role(status, at.server));
        let [name, rack, address] =
            [at.server.to_string(), at.rack.to_string(), at.addr.to_string()];
        let free = match server.space {
            Some(space) if space.is_full() => "full".into(),
            space => space.map_or(String::new(), |it| DecimalBytes(it.free_bytes).to_string()),
        };
        let state = match probed.failed_disks.of(at.server) {
            0 => state.into(),
            1 => format!("{state}, 1 disk failed"),
            disks => format!("{state}, {disks} disks failed"),
        };
        (all || state != "up" || free == "full" || !role.is_empty())
            .then(|| [name, rack, address, state, free, role.into()])
    });
    let table =
        output::table(["SERVER", "RACK", "ADDRESS", "STATE", "FREE", "ROLE"], rows.collect());
    if all { table } else { table + "\nThe others are up; --all lists them." }
}

#[derive(clap::Args)]
pub struct Drain {
    /// Such as server:3
    server: ServerId,
    /// Let it take new copies again
    #[arg(long)]
    undo: bool,
    /// Return only when every copy has moved, and its seat among the voters, however long that takes
    #[arg(long, conflicts_with = "undo")]
    wait: bool,
    #[command(flatten)]
    patience: Patience,
}

impl Drain {
    pub fn run(self, connection: &Connection) -> Result<()> {
        let (client, server) = (connection.connect(self.patience.timeout)?, self.server);
        if self.undo {
            block_on(client.drain(server, false))?;
            return output::line(format_args!("{server} takes new copies again."));
        }
        let status = block_on(client.status())?;
        // Another drain may have come since.
        let leaves_enough = |members: &[Member]| {
            let mut status = status.clone();
            for it in &mut status.servers {
                let is_same = |new: &&Member| new.location.server == it.member.location.server;
                it.member = *members.iter().find(is_same).unwrap_or(&it.member);
            }
            !is_needed_for_writes(&status, server)
        };
        ensure!(
            block_on(client.drain_if(server, true, leaves_enough))?,
            "without {server}, fewer than three servers would take copies, and every write would \
             stop; add a server first"
        );
        if !self.wait {
            return output::line(format_args!(
                "{server} is draining; `status` shows what is left."
            ));
        }
        await_drained(&client, server)?;
        output::line(format_args!("{server} is drained, and can be stopped."))
    }
}

/// Waits with no limit: a drain can stand still for hours for want of space or of a majority, and go
/// on by itself afterwards. Meanwhile it says on standard error what it is waiting for.
fn await_drained(client: &Client, server: ServerId) -> Result<()> {
    const ASK_EVERY: Duration = Duration::from_millis(200);
    const REPORT_EVERY: Duration = Duration::from_secs(10);
    let mut reported_at = Instant::now();
    // The voter that confirmed the drain may have applied it a moment before the leader did.
    let mut is_first_look = true;
    loop {
        let left = match block_on(client.status()) {
            Ok(status) => match left_to_drain(&status, server) {
                Some(left) => left,
                None if is_first_look => "it has only just begun".into(),
                None => {
                    return confirm_drained(&status, server).map_err(|why| explain(why, server));
                }
            },
            Err(error @ (Error::Denied | Error::Stopped)) => return Err(error.into()),
            Err(error) => error.to_string(),
        };
        is_first_look = false;
        if reported_at.elapsed() >= REPORT_EVERY {
            reported_at = Instant::now();
            output::note(format_args!("Waiting for {server} to drain: {left}."));
        }
        std::thread::sleep(ASK_EVERY);
    }
}

fn explain(why: Undrained, server: ServerId) -> anyhow::Error {
    let keep = |why: String| anyhow!(Error::Unavailable).context(why);
    match why {
        Undrained::CalledOff => {
            anyhow!("the drain of {server} was called off, so it may still hold copies")
        }
        Undrained::Unaccounted => keep(format!(
            "{server} may hold chunks that the log does not know; keep its disk, and see `status`"
        )),
        Undrained::LastCopies(none) => keep(format!(
            "{none} chunks have no copy in reach, and {server} may hold their last; keep its disk"
        )),
    }
}

#[derive(clap::Args)]
pub struct Scrub {
    /// Such as server:3 [default: every server, one after another]
    servers: Vec<ServerId>,
    /// Verify the archives of all evicted runs instead, from this host
    #[arg(long, conflicts_with = "servers")]
    archives: bool,
    /// Pass an archive whose bucket has a lifecycle rule that will delete it
    #[arg(long, requires = "archives")]
    may_expire: bool,
    /// How long to wait for each server, which reads its whole disk
    #[arg(long, value_name = "SECONDS", default_value = "86400", value_parser = seconds)]
    timeout: Duration,
}

impl Scrub {
    pub fn run(mut self, connection: &Connection) -> Result<()> {
        if self.archives {
            return crate::archiving::scrub(connection, self.timeout, self.may_expire);
        }
        let client = connection.connect(chunkcast_client::Options::default().timeout)?;
        let (mut down, mut failed, mut failed_voters) = (Vec::new(), Vec::new(), Vec::new());
        let mut partly = Vec::new();
        if self.servers.is_empty() {
            // The copies of a fenced server no longer count, so there is nothing on it to verify.
            let status = block_on(client.status())?;
            for server in status.servers.iter().filter(|it| !it.member.fenced) {
                let name = server.member.location.server;
                match status.is_unknown(server) {
                    true if block_on(client.vitals(name)).is_err() => failed.push(name),
                    false if !server.up => down.push(name),
                    _ => self.servers.push(name),
                }
            }
        }
        for server in self.servers {
            match block_on(client.with_timeout(self.timeout).scrub(server)) {
                Err(Error::Unavailable) => {
                    failed.push(server);
                    continue;
                }
                result => result.context(server)?,
            }
            // A scrub passes over a disk that has failed, also if it fails meanwhile.
            if !block_on(client.vitals(server)).is_ok_and(|it| it.failed_disks == 0) {
                scrub_voter(&client, server, self.timeout);
                partly.push(server);
                continue;
            }
            if !scrub_voter(&client, server, self.timeout) {
                failed_voters.push(server);
                continue;
            }
            // The work goes on even if nobody reads about it, since the exit code covers all of it.
            let _ = output::line(format_args!(
                "{server} is verified; any damaged copy will be rebuilt."
            ));
        }
        let mut problems = Vec::new();
        if !failed.is_empty() {
            let failed = output::list(failed);
            problems.push(format!("silent or with no working disk, and so not verified: {failed}"));
        }
        if !partly.is_empty() {
            let partly = output::list(partly);
            problems.push(format!(
                "with a failed disk or silent since, and so verified only in part: {partly}"
            ));
        }
        if !failed_voters.is_empty() {
            let failed = output::list(failed_voters);
            problems
                .push(format!("their copies are verified, but their voters do not run: {failed}"));
        }
        if !down.is_empty() {
            problems.push(format!("down, and so not verified: {}", output::list(down)));
        }
        if problems.is_empty() {
            Ok(())
        } else {
            Err(Error::Unavailable).context(problems.join("; "))
        }
    }
}

/// False if the server has a seat, and its voter has not verified its folder.
fn scrub_voter(client: &Client, server: ServerId, timeout: Duration) -> bool {
    let seated_at = || {
        let status = block_on(client.status()).ok()?;
        status.seats.iter().find(|seat| seat.server == server && seat.joining.is_none())?;
        status.servers.iter().map(|it| it.member.location).find(|at| at.server == server)
    };
    // A voter that finds damage may lose its seat before it has answered.
    seated_at().is_none_or(|at| {
        block_on(client.with_timeout(timeout).scrub_voter(at)).is_ok() || seated_at().is_none()
    })
}
