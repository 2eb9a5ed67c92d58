//! `status`, and the two commands that act on what it shows: `drain` and `scrub`.

mod beamlines;
pub mod custody;
mod page;
mod progress;
mod receipts;
pub mod space;

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use chunkcast_client::{Client, ClusterStatus, Error, ServerId};
use chunkcast_console::block_on;
use chunkcast_net::ClusterFile;
use chunkcast_wire::{Healing, REPLICAS, Release, ServerStatus};
use indicatif::{DecimalBytes, HumanCount};
use serde_json::json;

use self::receipts::Receipts;
use self::space::{ClusterSpace, space_json};
use crate::connection::{Connection, Patience, seconds};
use crate::doctor::{Probed, ask_for_failed_disks, confirm_servers};
use crate::examiner::Examiner;
use crate::{lost_files, output, quota};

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
    #[command(flatten)]
    patience: Patience,
}

impl Status {
    pub fn run(self, connection: &Connection, json: bool) -> Result<()> {
        if let Some(addr) = self.listen {
            return page::serve(connection, addr);
        }
        let client = connection.connect(self.patience.timeout)?;
        let deadline = Instant::now() + self.patience.timeout;
        let (mut status, mut probed) = (block_on(client.status()), Probed::default());
        if let Ok(status) = &mut status {
            let file = connection.file()?;
            let tools = (&mut Examiner::connect(connection, &file)?, &client);
            probed = probe(tools, &file, status, deadline);
            probed.notes.iter().for_each(output::note);
        }
        // Scripts ask for JSON many times a second, so they pay for this only when nothing works.
        let is_broken = status.as_ref().map_or_else(Error::is_transient, |it| it.leader.is_none());
        if is_broken || (status.is_ok() && !json) {
            crate::doctor::note_slips(connection);
        }
        let status = status?;
        let receipts = Receipts::ask(&client, &connection.file()?, &status);
        let quotas = status.leader.and_then(|_| quota::ask_briefly(&client, ""));
        let printed = if json {
            let mut json = to_json(&status, &probed);
            json["receipts"] = receipts.to_json();
            json["quotas"] = quotas.as_deref().map(quota::to_json).into();
            output::json(&json)
        } else {
            let warnings = quota::warnings(quotas.as_deref().unwrap_or_default());
            output::line(format_args!(
                "{}\n{}{}{}\n{}",
                summary(&status, &probed),
                String::from_iter(warnings.map(|it| format!("Quota    {it}\n"))),
                custody::lines(&status),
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
) -> Probed {
    match health(status, &Probed::default()) {
        "healthy" => {
            let mut probed = confirm_servers((examiner, client), file, status, deadline);
            if status.custody.recovery.is_some() && client.grant().is_none_or(|it| it.covers("")) {
                look_for_incomplete_files(client, &mut probed);
            }
            probed
        }
        _ => ask_for_failed_disks(examiner, status),
    }
}

fn look_for_incomplete_files(client: &Client, probed: &mut Probed) {
    match block_on(lost_files::still_incomplete(client)) {
        Ok(None) | Err(Error::Denied) => {}
        Ok(Some(file)) => {
            probed.has_incomplete_file = true;
            probed.notes.push(format!(
                "{file} has lost a part in `recover`, which names all such files if it is run again. \
                 Put them again, or evict or retire their runs."
            ));
        }
        Err(why) => probed.notes.push(format!("Files may have lost parts in `recover`: {why}")),
    }
}

fn state(status: &ClusterStatus, server: &ServerStatus) -> &'static str {
    match (server.up, server.member.fenced, server.member.draining) {
        _ if status.is_unknown(server) => "unknown",
        (_, true, _) => "fenced",
        (false, _, _) => "down",
        (true, _, true) => "draining",
        (true, _, false) => "up",
    }
}

fn role(status: &ClusterStatus, server: ServerId) -> &'static str {
    match status.seats.iter().find(|seat| seat.server == server) {
        _ if status.leader == Some(server) => "leader",
        Some(seat) if seat.joining.is_some() => "joining the voters",
        Some(_) if status.absent_voters.contains(&server) => "absent voter",
        Some(_) => "voter",
        None => "",
    }
}

fn health(status: &ClusterStatus, probed: &Probed) -> &'static str {
    let Healing { surveyed, short, to_move, .. } = status.healing;
    let could_vote = status.servers.iter().filter(|it| it.member.could_vote());
    match short {
        _ if status.leader.is_none() && !status.custody.history.went_back => "no-majority",
        _ if status.custody.history.needs_recovery() => "log-went-back",
        _ if !status.custody.history.awaited.is_empty() => "awaiting-servers",
        _ if custody::unfinished_recovery(&status.custody).is_some() => "recovering",
        _ if !status.custody.foreign.is_empty() => "foreign-servers",
        _ if !status.custody.unheard.is_empty() => "founding",
        [none, _, _] if none > 0 || probed.has_incomplete_file => "chunks-unavailable",
        _ if ClusterSpace::of(status).is_full() => "full",
        _ if status.log_is_full => "voters-full",
        _ if undrained(status).count() < REPLICAS => "degraded",
        _ if !surveyed || short != [0; 3] || to_move > 0 => "healing",
        // Nothing is left to move, so a drained server is not missed.
        _ if status.servers.iter().any(|it| !it.up && !it.member.draining) => "degraded",
        _ if !probed.network_faults.is_empty() || probed.failed_disks.total() > 0 => "degraded",
        _ if !status.absent_voters.is_empty() => "degraded",
        _ if status.seats.iter().any(|seat| seat.joining.is_some()) => "degraded",
        _ if status.seats.len() < could_vote.take(status.wanted_seats).count() => "degraded",
        _ if status.needs_every_voter => "degraded",
        _ if !status.custody.unexplained.is_empty() => "unexplained-copies",
        _ if !status.healing.balance.survives_a_rack() => "healing",
        _ => "healthy",
    }
}

fn undrained(status: &ClusterStatus) -> impl Iterator<Item = &ServerStatus> {
    status.servers.iter().filter(|it| !it.member.draining)
}

/// Why the cluster needs another server.
fn lack_of_servers(status: &ClusterStatus) -> Option<&'static str> {
    if status.leader.is_some() && undrained(status).count() < REPLICAS {
        Some(
            "a third server that is not drained, which every write needs; undo a drain, or add a server",
        )
    } else if status.needs_every_voter {
        Some(
            "a fourth voter, without which the log needs all three; add a server before you replace a disk",
        )
    } else {
        None
    }
}

fn summary(status: &ClusterStatus, probed: &Probed) -> String {
    let ClusterStatus { leader, term, servers, groups, chunks, bytes, .. } = status;
    let Healing { surveyed, short: [none, one, two], to_move, rebuilt, balance, .. } =
        status.healing;
    let counted = |counts: &[(u64, &str)]| {
        let nonzero = counts.iter().filter(|&&(count, _)| count > 0);
        output::list(nonzero.map(|&(count, what)| format!("{} {what}", HumanCount(count))))
    };
    let in_state =
        |name| (servers.iter().filter(|it| state(status, it) == name).count() as u64, name);
    let states = counted(&["up", "draining", "down", "unknown", "fenced"].map(in_state));
    let short = match counted(&[(none, "with no copy"), (one, "with one"), (two, "with two")]) {
        short if !surveyed => format!("still being counted{}", short_so_far(&short)),
        short if short.is_empty() => "no chunk is short of copies".into(),
        short => format!("short of copies: {short}"),
    };
    let crowded = [(balance.in_one_rack, "in one rack"), (balance.in_two_racks, "in two racks")];
    let racks = match counted(&crowded) {
        _ if !balance.counted => "still being counted".into(),
        crowded if crowded.is_empty() => "no chunk is in too few".into(),
        crowded => format!("chunks to spread: {crowded}"),
    };
    let leader = leader.map_or("no leader".into(), |leader| format!("{leader} leads"));
    let voters = output::list(status.seats.iter().map(|seat| seat.server));
    let voters = match status.seats.len() < status.wanted_seats.min(servers.len()) {
        true => format!("{voters} ({} of {})", status.seats.len(), status.wanted_seats),
        false => voters,
    };
    let cramped = match &status.voters_short_of_space[..] {
        [] => String::new(),
        servers => format!("; short of disk space: {}", output::list(servers)),
    };
    let waiting = waiting(status).map_or(String::new(), |it| format!("Waiting  {it}\n"));
    let lacking = lack_of_servers(status).map_or(String::new(), |it| format!("Lacking  {it}\n"));
    let disks =
        probed.failed_disks.describe().map_or(String::new(), |it| format!("Disks    {it}\n"));
    let network =
        String::from_iter(probed.network_faults.iter().map(|it| format!("Network  {it}\n")));
    let releases = releases(probed);
    format!(
        "Health   {}\n\
         {waiting}\
         {lacking}\
         {network}\
         {disks}\
         Servers  {states}; {groups} multicast groups\n\
         Version  {releases}\n\
         Voters   {voters}; {leader} in term {term}{cramped}\n\
         Chunks   {}, {}; {} claims pending\n\
         Space    {}\n\
         Copies   {short}\n\
         Racks    {racks}\n\
         Healing  {} copies rebuilt so far; {} chunks to move off draining servers{}",
        health(status, probed),
        HumanCount(*chunks),
        DecimalBytes(*bytes),
        status.pending_claims,
        ClusterSpace::of(status),
        HumanCount(rebuilt),
        HumanCount(to_move),
        progress::lines(&progress::jobs(status, probed)),
    )
}

fn releases(probed: &Probed) -> String {
    let (own, theirs) = (Release::own(), BTreeSet::from_iter(probed.releases.values()));
    match theirs.iter().all(|&&it| it == own) {
        true => own.to_string(),
        false => format!("{} on the servers; {own} here", output::list(theirs)),
    }
}

/// Why a majority that runs has no leader, and what ends that.
fn waiting(status: &ClusterStatus) -> Option<String> {
    let awaited = Some(&status.awaited_voters).filter(|it| !it.is_empty()).map(output::list)?;
    Some(format!(
        "for {awaited}: after `init`, a power cut or a restore more voters must answer. To \
         vouch for the others' disks, run `chunkcast resume`, or start them with `--trust-disk`"
    ))
}

fn short_so_far(short: &str) -> String {
    if short.is_empty() { String::new() } else { format!("; short so far: {short}") }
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

fn to_json(status: &ClusterStatus, probed: &Probed) -> serde_json::Value {
    let Healing { surveyed, short: [none, one, two], to_move, rebuilt, balance, .. } =
        status.healing;
    let voters = status.seats.iter().filter(|seat| seat.joining.is_none());
    let servers = status.servers.iter().map(|server| {
        let at = server.member.location;
        json!({
            "name": at.server.to_string(),
            "rack": at.rack,
            "address": at.addr,
            "state": state(status, server),
            "up": server.up,
            "version": probed.releases.get(&at.server).map(Release::to_string),
            "space": server.space.map(space_json),
            "draining": server.member.draining,
            "disks": server.member.incarnations.0.iter().filter(|&&it| it != 0).count(),
            "failed_disks": probed.failed_disks.of(at.server),
            "scrub": progress::scrub_json(probed.scrubs.get(&at.server).copied()),
            "voter": voters.clone().any(|seat| seat.server == at.server),
            "leader": status.leader == Some(at.server),
        })
    });
    json!({
        "health": health(status, probed),
        "version": Release::own().to_string(),
        "network_faults": probed.network_faults,
        "failed_disks": probed.failed_disks.total(),
        "leader": status.leader.map(|leader| leader.to_string()),
        "term": status.term,
        "voters": voters.clone().map(|seat| seat.server.to_string()).collect::<Vec<_>>(),
        "wanted_voters": status.wanted_seats,
        "absent_voters": status.absent_voters.iter().map(ToString::to_string).collect::<Vec<_>>(),
        "awaited_voters": status.awaited_voters.iter().map(ToString::to_string).collect::<Vec<_>>(),
        "waiting": waiting(status),
        "voters_short_of_space": status.voters_short_of_space.iter().map(ToString::to_string).collect::<Vec<_>>(),
        "servers": servers.collect::<Vec<_>>(),
        "groups": status.groups,
        "chunks": status.chunks,
        "bytes": status.bytes,
        "space": ClusterSpace::of(status).to_json(),
        "pending_claims": status.pending_claims,
        "custody": custody::to_json(&status.custody),
        "progress": progress::to_json(&progress::jobs(status, probed)),
        "healing": {
            "surveyed": surveyed,
            "short_of_copies": none + one + two,
            "no_copy": none,
            "one_copy": one,
            "two_copies": two,
            "to_move": to_move,
            "rebuilt": rebuilt,
            "racks_counted": balance.counted,
            "in_one_rack": balance.in_one_rack,
            "in_two_racks": balance.in_two_racks,
            "bytes_to_level": balance.bytes_to_level,
        },
    })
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
        if !self.undo {
            ensure!(
                !is_needed_for_writes(&block_on(client.status())?, server),
                "without {server}, fewer than three servers would take copies, and every write \
                 would stop; add a server first"
            );
        }
        block_on(client.drain(server, !self.undo))?;
        if self.undo {
            return output::line(format_args!("{server} takes new copies again."));
        }
        if !self.wait {
            return output::line(format_args!(
                "{server} is draining; `status` shows what is left."
            ));
        }
        await_drained(&client, server)?;
        output::line(format_args!("{server} is drained, and can be stopped."))
    }
}

fn is_needed_for_writes(status: &ClusterStatus, server: ServerId) -> bool {
    let may_run = |it: &ServerStatus| it.up || status.is_unknown(it);
    undrained(status).filter(|it| may_run(it)).count() <= REPLICAS
        && undrained(status).any(|it| it.member.location.server == server && may_run(it))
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
                None => return confirm_drained(&status, server),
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

/// In words. `None` if there is nothing more to wait for, which [`confirm_drained`] then judges.
fn left_to_drain(status: &ClusterStatus, server: ServerId) -> Option<String> {
    let Healing { surveyed, short: [_, one, two], to_move, .. } = status.healing;
    let member = status.servers.iter().find(|it| it.member.location.server == server);
    if status.leader.is_none() {
        Some("there is no leader".into())
    } else if !member.is_some_and(|it| it.member.draining) || status.custody.history.went_back {
        None
    } else if status.custody.recovery.as_ref().is_some_and(|it| it.reporting.contains(&server)) {
        Some("it is reporting its copies to the recovered log".into())
    } else if member.is_some_and(|it| it.up)
        && status.custody.unaccounted.contains(&server)
        && !custody::may_hold_unknown_chunks(&status.custody, server)
    {
        Some("it has yet to tell the log what it knows".into())
    } else if !surveyed {
        Some("the leader is counting its copies".into())
    } else if to_move + one + two > 0 {
        Some(format!(
            "{to_move} chunks are left to move and {} to rebuild; if that stays so, add servers or \
             retire runs",
            one + two
        ))
    } else if status.seats.iter().any(|seat| seat.server == server) {
        Some("it still votes; if that stays so, add a server that can take its seat".into())
    } else {
        None
    }
}

/// Healing also comes to rest when a drain is called off, or when a chunk cannot be copied at all.
fn confirm_drained(status: &ClusterStatus, server: ServerId) -> Result<()> {
    let member = status.servers.iter().find(|it| it.member.location.server == server);
    let is_draining = member.is_some_and(|it| it.member.draining);
    ensure!(is_draining, "the drain of {server} was called off, so it may still hold copies");
    if custody::may_hold_unknown_chunks(&status.custody, server)
        || status.custody.unaccounted.contains(&server)
    {
        return Err(Error::Unavailable).context(format!(
            "{server} may hold chunks that the log does not know; keep its disk, and see `status`"
        ));
    }
    match status.healing.short {
        [0, _, _] => Ok(()),
        [none, _, _] => Err(Error::Unavailable).context(format!(
            "{none} chunks have no copy in reach, and {server} may hold their last; keep its disk"
        )),
    }
}

#[derive(clap::Args)]
pub struct Scrub {
    /// Such as server:3 [default: every server, one after another]
    servers: Vec<ServerId>,
    /// How long to wait for each server, which reads its whole disk
    #[arg(long, value_name = "SECONDS", default_value = "86400", value_parser = seconds)]
    timeout: Duration,
}

impl Scrub {
    pub fn run(mut self, connection: &Connection) -> Result<()> {
        let client = connection.connect(chunkcast_client::Options::default().timeout)?;
        let (mut down, mut failed, mut failed_voters) = (Vec::new(), Vec::new(), Vec::new());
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

#[cfg(test)]
mod tests {
    use chunkcast_wire::{Balance, ClusterMap, Incarnations, Location, Member};

    use super::*;

    fn status(wanted_seats: usize) -> ClusterStatus {
        let addr = "10.0.0.1:7000".parse().unwrap();
        let servers =
            Vec::from_iter((0..8).map(|rack| Location { server: ServerId(rack), rack, addr }));
        let up = |&at| ServerStatus {
            member: Member { incarnations: Incarnations([1; _]), ..Member::unregistered(at) },
            up: true,
            session: 1,
            space: None,
        };
        let balance = Balance { counted: true, ..Balance::default() };
        ClusterStatus {
            leader: Some(ServerId(0)),
            seats: ClusterMap::seed(addr, &servers, &[0, 1, 2, 3, 4].map(ServerId)).seats,
            wanted_seats,
            servers: servers.iter().map(up).collect(),
            healing: Healing { surveyed: true, balance, ..Healing::default() },
            ..ClusterStatus::default()
        }
    }

    #[test]
    fn five_voters_are_healthy_only_where_no_more_are_wanted() {
        assert_eq!(
            [5, 7].map(|it| health(&status(it), &Probed::default())),
            ["healthy", "degraded"]
        );
    }

    #[test]
    fn a_log_that_needs_every_voter_is_not_healthy() {
        let status = ClusterStatus { needs_every_voter: true, ..status(5) };
        assert_eq!(health(&status, &Probed::default()), "degraded");
    }

    #[test]
    fn a_dead_server_is_not_one_of_the_three_that_must_stay() {
        let mut status = status(5);
        status.servers.truncate(4);
        status.servers[3].up = false;
        assert_eq!([2, 3].map(|it| is_needed_for_writes(&status, ServerId(it))), [true, false]);
    }

    #[test]
    fn three_servers_must_stay_undrained() {
        let mut status = status(5);
        let mut drain = |server: u16| {
            let is_refused = is_needed_for_writes(&status, ServerId(server));
            status.servers[usize::from(server)].member.draining = true;
            (is_refused, health(&status, &Probed::default()))
        };
        assert!((0..5).all(|server| drain(server) == (false, "healthy")));
        assert_eq!(drain(5), (true, "degraded"));
    }
}
