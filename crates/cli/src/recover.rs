//! `recover`: founding a successor log when the voters' disks are lost.
//!
//! The command keeps no state. Each step can be repeated, so after any interruption it is simply run
//! again: it carries on with a successor that has a leader, and otherwise makes another.

mod archives;
mod census;

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use chunkcast_client::{ChunkId, Client, ClusterStatus, Error, ServerId};
use chunkcast_testbed::block_on;
use chunkcast_wire::{
    Addr, ClusterMap, Founding, Holder, RecoveryRequest, RecoveryStage, RecoveryStatus,
    RecoveryStep, Refusal, Reply, VOTERS,
};
use indicatif::HumanCount;
use serde_json::json;

use self::census::Census;
use crate::connection::{Connection, run_tasks, seconds};
use crate::deleting::confirm;
use crate::exit::bad_input;
use crate::{lost_files, output};

const POLL_EVERY: Duration = Duration::from_millis(100);
const PROGRESS_EVERY: Duration = Duration::from_secs(5);
/// How long the new log may be without a leader before the command gives up.
const LEADER_WITHIN: Duration = Duration::from_secs(60);
/// A leader that has lost its majority has stepped down by then.
const RESIGNS_WITHIN: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
#[command(after_help = "\
Use it when three or more voters' folders are gone for good. First start every server that can run,
with empty folders where disks were lost, and do not run `init`. docs/runbooks.md has the steps.

It prints the ID of each chunk that the log knows and that has no good copy left. It exits 4 if three
or more servers are unheard, because writes then stay refused; start them or pass --lost, and repeat it.")]
pub struct Recover {
    /// Servers whose disks are gone for good, like server:3,server:7. They are not waited for
    #[arg(long, value_name = "SERVERS", value_delimiter = ',')]
    lost: Vec<ServerId>,
    /// Replace the log although it has a leader, because it has lost commits
    #[arg(long)]
    force: bool,
    /// Do not ask for confirmation
    #[arg(short, long)]
    yes: bool,
    /// How long each server has to answer a request
    #[arg(long, value_name = "SECONDS", default_value = "10", value_parser = seconds)]
    timeout: Duration,
}

impl Recover {
    pub fn run(self, connection: &Connection, json: bool) -> Result<()> {
        let seed = connection.file()?.seed_map();
        let census = Census::take(&connection.connect(self.timeout)?, seed)?;
        self.check_lost(&census)?;
        let client = connection.connect(self.timeout)?;
        await_majority_or_resignation(&client)?;
        let live = block_on(client.status()).ok().filter(|status| {
            status.leader.is_some() && status.custody.founding == Some(census.founding)
        });
        let (founding, heard) = match live.filter(|_| !self.force) {
            None => self.found_successor(&client, &census)?,
            Some(status) if status.custody.recovery.is_some() || !self.lost.is_empty() => {
                output::note("The log has a leader; carrying on with it");
                (census.founding, census.servers.keys().copied().collect())
            }
            Some(_) => {
                return Err(bad_input(
                    "the log has a leader, so there is nothing to recover; see `chunkcast status`",
                ));
            }
        };

        // This client has never had the map of an older log.
        let client = connection.connect(self.timeout)?;
        await_status(&client, founding, |_| Ok(()))?;
        let inherited = archives::inherit(&client, &census)?;
        for step in [RecoveryStep::Adopt { heard }, RecoveryStep::DeclareLost(self.lost)] {
            block_on(client.recovery(None, RecoveryRequest::Step(step)))?;
        }
        let status = await_status(&client, founding, progress)?;
        report(&client, &status, &inherited, json)
    }

    fn check_lost(&self, census: &Census) -> Result<()> {
        for server in &self.lost {
            if !census.map.members.contains_key(server) {
                return Err(Error::UnknownServer).context(*server);
            }
            if census.servers.contains_key(server) {
                return Err(bad_input(format_args!("{server} answers, so it is not lost")));
            }
        }
        Ok(())
    }

    /// Returns the new log, and the servers that have durably left the old one for it.
    fn found_successor(
        &self,
        client: &Client,
        census: &Census,
    ) -> Result<(Founding, Vec<ServerId>)> {
        let (founder, from_table) = census.choose_founder();
        let source = match from_table {
            true => format!("starts from the table of the surviving voter on {founder}"),
            false => format!("starts empty on {founder}, since no voter survives"),
        };
        let (answering, all) = (census.servers.len(), census.map.members.len());
        output::note(format_args!("{answering} of {all} servers answer. The new log {source}."));
        if !self.yes {
            confirm("recover", || Ok("This shuts the old voters out for good.".into()))?;
        }
        let founding = census.founding.successor(rand::random()).context("too many recoveries")?;
        let mut map = census.map.clone().for_successor(founding, founder);
        map.warrants.push(client.warrant(founding, founder));
        // The founder goes first. If it fails, the other surviving voters still have their tables.
        let addr = census.servers[&founder].addr;
        run_tasks(switch(client, addr, &map, from_table, self.timeout)).context(founder)?;
        await_founder(client, &map, founder)?;
        let switched = census::ask_each(census.servers.iter(), |(&server, described)| {
            let (client, map, addr, timeout) =
                (client.clone(), map.clone(), described.addr, self.timeout);
            async move { switch(&client, addr, &map, false, timeout).await.ok().map(|()| server) }
        });
        Ok((founding, switched.into_iter().flatten().collect()))
    }
}

/// `status` names a leader whose followers have just died until that leader notices. A lookup needs
/// a current majority, so it ends when there is one or when the leader has given up.
fn await_majority_or_resignation(client: &Client) -> Result<()> {
    let probe = ChunkId::new("recover/probe")?;
    let _any_answer = block_on(client.with_timeout(RESIGNS_WITHIN).locate(probe));
    Ok(())
}

/// Returns once the server's disks durably name the successor.
async fn switch(
    client: &Client,
    addr: Addr,
    map: &ClusterMap,
    from_table: bool,
    timeout: Duration,
) -> Result<(), Error> {
    let began = Instant::now();
    loop {
        let request = RecoveryRequest::Succeed { map: map.whole(), from_table };
        match client.recovery(Some(addr), request).await? {
            Reply::Done => return Ok(()),
            Reply::Refused(Refusal::Busy) if began.elapsed() < timeout => {
                tokio::time::sleep(POLL_EVERY).await;
            }
            _ => return Err(Error::Unavailable),
        }
    }
}

fn await_founder(client: &Client, map: &ClusterMap, founder: ServerId) -> Result<()> {
    let addr = map.members[&founder].location.voter_addr();
    let began = Instant::now();
    while block_on(census::describe_voter(client, addr))?.map(|it| it.0) != Some(map.founding) {
        if began.elapsed() > LEADER_WITHIN {
            bail!(
                "{founder} did not start the new log; its own log says why. Mend or stop it, and repeat this"
            );
        }
        std::thread::sleep(POLL_EVERY);
    }
    Ok(())
}

/// Waits until the log has a leader and `is_done`, which otherwise says what is still going on.
fn await_status(
    client: &Client,
    founding: Founding,
    is_done: impl Fn(&ClusterStatus) -> Result<(), String>,
) -> Result<ClusterStatus> {
    let (mut leader_seen, mut last_told) = (Instant::now(), Instant::now());
    loop {
        let status = block_on(client.status()).ok();
        if let Some(status) =
            status.filter(|it| it.leader.is_some() && it.custody.founding == Some(founding))
        {
            leader_seen = Instant::now();
            let Err(doing) = is_done(&status) else { return Ok(status) };
            if last_told.elapsed() >= PROGRESS_EVERY {
                output::note(doing);
                last_told = Instant::now();
            }
        } else if leader_seen.elapsed() > LEADER_WITHIN {
            return Err(Error::NoMajority).context("the new log has no leader; run this again");
        }
        std::thread::sleep(POLL_EVERY);
    }
}

fn progress(status: &ClusterStatus) -> Result<(), String> {
    let up = status.servers.iter().filter(|it| it.up && it.member.takes_writes()).count();
    let voters = status.seats.iter().filter(|seat| seat.joining.is_none()).count();
    match &status.custody.recovery {
        // With three or more unheard, a server that has an unmarked copy waits for them too.
        Some(recovery) if !recovery.reporting.is_empty() && !status.healing.surveyed => {
            Err(format!(
                "{} chunks so far; {} servers are still verifying and reporting their copies",
                HumanCount(status.chunks),
                recovery.reporting.len()
            ))
        }
        Some(recovery)
            if recovery.stage == RecoveryStage::Complete && !recovery.reporting.is_empty() =>
        {
            Err(format!("Waiting for {} to report", output::list(&recovery.reporting)))
        }
        _ if voters < up.min(VOTERS) => {
            Err(format!("{voters} voters so far; copying the table to more"))
        }
        _ if !status.healing.surveyed => Err("Counting the chunks that are short of copies".into()),
        _ => Ok(()),
    }
}

/// The chunks that the log has a record of, and of which no server has reported a copy.
fn chunks_without_a_copy(client: &Client, status: &ClusterStatus) -> Result<Vec<ChunkId>> {
    let members =
        status.servers.iter().map(|it| (it.member.location.server, it.member.incarnations));
    let members: std::collections::BTreeMap<_, _> = members.collect();
    let has_copy =
        |it: &Holder| members.get(&it.server).is_some_and(|disks| disks.contains(it.incarnation));
    let (mut found, mut after, mut more) = (Vec::new(), None, status.healing.short[0] > 0);
    while more {
        let page = block_on(client.list("", after))?;
        after = page.records.last().map(|record| record.chunk.id.clone());
        more = page.more;
        let lacking =
            page.records.into_iter().filter(|it| !it.placement.holders.iter().any(has_copy));
        found.extend(lacking.map(|record| record.chunk.id));
    }
    Ok(found)
}

fn report(
    client: &Client,
    status: &ClusterStatus,
    inherited: &archives::Inherited,
    json: bool,
) -> Result<()> {
    let (complete, unheard) = match &status.custody.recovery {
        Some(RecoveryStatus { stage, unheard, .. }) => {
            (*stage == RecoveryStage::Complete, &unheard[..])
        }
        None => (true, &[][..]),
    };
    let can_list = complete && status.custody.foreign.is_empty();
    let lost = if can_list { chunks_without_a_copy(client, status)? } else { Vec::new() };
    let mut files = if can_list { lost_files::find(client, "")? } else { Default::default() };
    files.lost.retain(|id| lost.binary_search(id).is_err());
    let names = |servers: &[ServerId]| Vec::from_iter(servers.iter().map(ToString::to_string));
    if json {
        output::json(&json!({
            "founding": status.custody.founding.map(|founding| founding.to_string()),
            "complete": complete,
            "chunks": status.chunks,
            "retirements": status.custody.retirements,
            "unheard_servers": names(unheard),
            "chunks_without_a_copy": lost,
            "files_that_lost_a_part": files.lost,
            "files_not_checked": files.unchecked,
            "unverified_retirements": Vec::from_iter(inherited.unverified.iter().map(ToString::to_string)),
            "unreadable_archives": names(&inherited.unreadable),
        }))?;
    } else {
        lost.iter().chain(&files.lost).try_for_each(output::line)?;
    }
    output::note(format_args!(
        "The new log has {} chunks and {} retirements.",
        HumanCount(status.chunks),
        HumanCount(status.custody.retirements)
    ));
    if !lost.is_empty() {
        output::note(format_args!(
            "Not recovered: the {} chunks listed have no copy on any server that has reported.",
            HumanCount(lost.len() as u64)
        ));
    }
    files.explain();
    output::note(
        "A chunk that lost all its copies and is in no surviving voter's table cannot be named; \
         check your runs with `chunkcast ls --missing`.",
    );
    if !inherited.unverified.is_empty() {
        output::note(format_args!(
            "Not recovered: the retirements of {} have no valid signature, so those names are free again.",
            output::list(&inherited.unverified)
        ));
    }
    if !inherited.unreadable.is_empty() {
        output::note(format_args!(
            "The retirements archived on {} could not be read; any that only they knew are forgotten.",
            output::list(&inherited.unreadable)
        ));
    }
    let unheard = output::list(unheard);
    if !complete {
        return Err(Error::Unavailable).context(format!(
            "{unheard} are unheard and may hold chunks that no other server has, so unknown IDs \
             are still refused. Start them, or repeat this with --lost"
        ));
    }
    if !unheard.is_empty() {
        output::note(format_args!("Unheard: {unheard}. Their copies are adopted if they return."));
    }
    Ok(())
}
