//! `recover`: founding a successor log when the voters' disks are lost.
//!
//! The command keeps no state. Each step can be repeated, so after any interruption it is simply run
//! again: it carries on with a successor that has a leader, and otherwise makes another.

mod accounts;
mod archives;
mod census;
mod drains;
mod fitness;
mod kept;
mod loss;
mod reach;
mod report;
mod returned;
mod returned_packs;
mod sites;
mod standing_orders;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use chunkcast_admin::names;
use chunkcast_admin::status::custody::unfinished_recovery;
use chunkcast_archive::Place;
use chunkcast_client::{ChunkId, Client, ClusterStatus, Error, ServerId};
use chunkcast_console::block_on;
use chunkcast_wire::{
    Addr, ClusterMap, DiskNumber, Founding, MAX_PAGE_SITES, MAX_STEP_SERVERS, RecoveryRequest,
    RecoveryStage, RecoveryStatus, RecoveryStep, Refusal, Reply, Seat, VOTERS,
};
use indicatif::HumanCount;

use self::census::Census;
use self::loss::{Loss, Losses};
use crate::connection::{Connection, run_tasks, seconds};
use crate::deleting::confirm;
use crate::examiner::Examiner;
use crate::exit::bad_input;
use crate::output;

const POLL_EVERY: Duration = Duration::from_millis(100);
const PROGRESS_EVERY: Duration = Duration::from_secs(5);
/// How long the new log may be without a leader before the command gives up.
const LEADER_WITHIN: Duration = Duration::from_secs(60);
/// How long the command waits while the new log needs only servers that have stopped meanwhile.
const STOPPED_SERVERS_WITHIN: Duration = Duration::from_secs(15);
/// A leader that has lost its majority has stepped down by then.
const RESIGNS_WITHIN: Duration = Duration::from_secs(2);
/// Voters that can elect a leader have done so by then.
const ELECTS_WITHIN: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
#[command(after_help = "\
Use it when three or more voters' folders are gone for good. First start every server that can run,
with empty folders where disks were lost, and do not run `init`. docs/operate/runbooks.md has the steps.

It prints the ID of each chunk that the log knows and that has no good copy left. It exits 4 if any
server or disk is unheard or empty, because writes then stay refused; start it, mount it or name it in
--lost, and repeat this.")]
pub struct Recover {
    /// Servers or single disks that are gone for good, like server:3,server:7/disk:1. Name also
    /// those that now run with empty folders. Disk 0 is `data`, and those of `more_data` follow
    #[arg(long, value_name = "SERVERS", value_delimiter = ',')]
    lost: Vec<Loss>,
    /// How many servers the cluster has. It is asked for when those that knew may all be lost
    #[arg(long, value_name = "COUNT")]
    servers: Option<usize>,
    /// Take the withheld chunks whose IDs begin like this as committed; repeatable, and '' is all.
    /// Use it if no writer ever offered two contents under one of those IDs. It also puts back what
    /// lost servers have returned with
    #[arg(long, value_name = "PREFIX")]
    adopt: Vec<String>,
    /// Believe the evictions to this folder or bucket that were signed with keys since replaced;
    /// repeatable. It is asked for if there are any
    #[arg(long, value_name = "DEST", value_parser = Place::from_user)]
    archive: Vec<Place>,
    /// Go on without all other such evictions. Their IDs are then not found, and take any bytes
    #[arg(long)]
    forget_evictions: bool,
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

/// Why the command takes another census.
#[derive(PartialEq)]
enum Again {
    FounderFailed,
    /// More servers have started. They may know of evictions, servers and mounts.
    Latecomers,
}

impl Recover {
    pub fn run(mut self, connection: &Connection, json: bool) -> Result<()> {
        let mut failed_founders = BTreeSet::new();
        while let ControlFlow::Continue(why) =
            self.run_with_one_census(connection, json, &mut failed_founders)?
        {
            self.force = false;
            // The admin has not seen the evictions that those may know of.
            self.forget_evictions &= why != Again::Latecomers;
        }
        Ok(())
    }

    fn run_with_one_census(
        &self,
        connection: &Connection,
        json: bool,
        failed_founders: &mut BTreeSet<ServerId>,
    ) -> Result<ControlFlow<(), Again>> {
        let seed = connection.file()?.seed_map();
        let mut census = Census::take(&connection.connect(self.timeout)?, seed)?;
        self.lost.iter().for_each(|loss| census.confirm(loss.server));
        // This only helps to choose the founder, so a machine that cannot send datagrams does without.
        if let Ok(examiner) = Examiner::connect(connection, &connection.file()?) {
            census.examine(examiner);
        }
        census.pass_over(failed_founders);
        self.check_count(&census)?;
        let mut keyed = keyed_strangers(&connection.file()?.keys, &census);
        let (given_up, named): (Vec<Loss>, Vec<Loss>) =
            self.lost.iter().partition(|it| keyed.contains(&it.server));
        keyed.retain(|server| given_up.iter().all(|it| it.server != *server));
        let client = connection.connect(self.timeout)?;
        let status = status_after_any_election(&client, !self.force && census.has_a_majority())?;
        let status = status.filter(|it| it.custody.founding == Some(census.founding));
        let earlier = status.as_ref().and_then(|it| it.custody.recovery.as_ref());
        let lost = Losses::check(&named, &census, earlier.map_or(&[], |it| &it.lost_disks))?;
        let live = status.filter(|it| it.leader.is_some());
        let is_usurped = census.servers.values().any(|it| it.is_usurped);
        let live =
            live.filter(|it| !self.force && !is_usurped && !it.custody.history.needs_recovery());
        let seats = census.map.seats.iter().filter(|seat| live.is_none() && seat.joining.is_none());
        let former_voters = Vec::from_iter(seats.map(|seat| seat.server));
        let (founding, heard) = match live {
            None => match self.found_successor(&client, &census, &lost) {
                // One with a table may have the last record of some chunks, so the operator decides.
                Err(error)
                    if error.is::<FounderFailed>()
                        && let (founder, false) = census.choose_founder()
                        && failed_founders.insert(founder) =>
                {
                    output::note(format_args!(
                        "{founder} did not start the new log; trying another"
                    ));
                    return Ok(ControlFlow::Continue(Again::FounderFailed));
                }
                founded => founded?,
            },
            Some(status) if status.custody.recovery.is_some() || !self.lost.is_empty() => {
                output::note("The log has a leader; carrying on with it");
                (census.founding, census.servers.keys().copied().collect())
            }
            Some(status) if !status.custody.history.awaited.is_empty() => {
                return Err(Error::Unavailable).context(awaiting(&status));
            }
            Some(_) => {
                return Err(bad_input(
                    "the log has a leader, so there is nothing to recover; see `chunkcast status`",
                ));
            }
        };

        // This client has never had the map of an older log.
        let client = connection.connect(self.timeout)?;
        let status = await_status(&client, founding, |_| Ok(()))?;
        // A server that returns late needs this to leave its old log.
        if let Some(leader) = status.leader
            && founding == census.founding
            && census.lacks_a_signature()
        {
            let signed = client.voter_certificate(founding, leader);
            block_on(client.recovery(None, RecoveryRequest::Certify(signed)))?;
        }
        let take = |step| block_on(client.recovery(None, RecoveryRequest::Step(step))).map(drop);
        in_steps(&former_voters, RecoveryStep::FormerVoters).try_for_each(take)?;
        let outlived = status.custody.recovery.as_ref().map_or(&[][..], |it| &it.outlived);
        let mut inherited = archives::inherit(&client, &census, outlived)?;
        let stage = status.custody.recovery.as_ref().map(|it| it.stage);
        inherited.heed_marks(&client, stage.is_none_or(|it| it == RecoveryStage::Complete))?;
        inherited.sign_anew(&client, &self.archive)?;
        if self.forget_evictions {
            inherited.check_named_places(&self.archive)?;
            inherited.forget_evictions(&client)?;
        } else if stage.is_some_and(|it| it != RecoveryStage::Complete) {
            inherited.check_evictions()?;
        }
        // An earlier successor may have opened without such an order, and so freed its name.
        if stage == Some(RecoveryStage::InheritingRetirements)
            && (founding.recoveries == 1 || census.shows_that_no_successor_opened())
        {
            inherited.recall(&client, &census, outlived)?;
        }
        let listed = BTreeSet::from_iter(status.servers.iter().map(|it| it.member.location.server));
        let known = census.map.members.values().map(|member| member.location);
        let strangers = Vec::from_iter(known.filter(|at| !listed.contains(&at.server)));
        in_steps(&strangers, RecoveryStep::Introduce).try_for_each(take)?;
        let pages = census.sites.chunks(MAX_PAGE_SITES);
        pages.map(|page| RecoveryStep::RecallSites(page.into())).try_for_each(take)?;
        let is_counted = self.servers.is_some() && keyed.is_empty();
        if !is_counted
            && !self.lost.is_empty()
            && may_have_forgotten_servers(&census, &lost, status.custody.recovery.as_ref())
        {
            take(RecoveryStep::DoubtCount(true))?;
        }
        take(RecoveryStep::Adopt { heard })?;
        if stage == Some(RecoveryStage::InheritingRetirements) {
            drains::carry_over(&client, &census, &status)?;
        }
        in_steps(&lost.disks, RecoveryStep::DeclareDisksLost).try_for_each(take)?;
        is_counted.then_some(RecoveryStep::DoubtCount(false)).map_or(Ok(()), take)?;
        if let Some(log) = &status.custody.recovery
            && log.stage != RecoveryStage::Complete
            && lost.servers.iter().any(|it| !log.lost.contains(it))
        {
            reach::check(&census, self.timeout)?;
        }
        in_steps(&lost.servers, RecoveryStep::DeclareLost).try_for_each(take)?;

        let (mut last_busy, mut asked_at) = (Instant::now(), Instant::now());
        let (mut offered, mut has_latecomers) = (Offered::default(), false);
        let status = await_status(&client, founding, |status| {
            offered.watch(&status.seats);
            if asked_at.elapsed() >= PROGRESS_EVERY {
                asked_at = Instant::now();
                has_latecomers =
                    census.any_still_answers(&client, &latecomers(status, &census, &lost));
                if has_latecomers
                    || only_mounts_are_awaited(&census, status, &lost.disks)
                    || only_strangers_are_awaited(&client, status)
                {
                    return Ok(());
                }
                name_stopped_servers_in_dispute(&census, status, founding, &lost.servers);
            }
            progress(status, &offered.failed).inspect_err(|_| last_busy = Instant::now())?;
            let awaited = awaited_but_not_up(status, &census, &lost);
            if awaited.is_empty() {
                return Ok(());
            }
            if last_busy.elapsed() >= STOPPED_SERVERS_WITHIN {
                // A server is not up while it searches its disks, which may take minutes.
                if !census.any_still_answers(&client, &awaited) {
                    return Ok(());
                }
                last_busy = Instant::now();
            }
            Err(format!("Waiting for {}", output::list(awaited)))
        })?;
        if has_latecomers {
            return Ok(ControlFlow::Continue(Again::Latecomers));
        }
        if !keyed.is_empty() && status.custody.recovery.iter().any(|it| it.count_is_in_doubt) {
            output::note(format_args!(
                "Keys were issued for {}, of which no server knows, so --servers does not end the wait. \
                 List them in the cluster file, or if they are gone or never ran, name them in --lost.",
                names(&keyed)
            ));
        }
        let follows_a_loss = census.map.losses.first_declared_in > 0 || !self.lost.is_empty();
        report::adopt(&client, &status, &self.adopt, follows_a_loss)?;
        report::print(&client, &status, &inherited, &census.orders.lost_quotas(&client)?, json)
            .map(ControlFlow::Break)
    }

    fn check_count(&self, census: &Census) -> Result<()> {
        let known = census.map.members.len();
        match self.servers.filter(|&count| count > known) {
            None => Ok(()),
            Some(count) => Err(bad_input(format_args!(
                "only {known} of the {count} servers are known; list the others in the cluster file"
            ))),
        }
    }

    /// Returns the new log, and the servers that have durably left the old one for it.
    fn found_successor(
        &self,
        client: &Client,
        census: &Census,
        lost: &Losses,
    ) -> Result<(Founding, Vec<ServerId>)> {
        let (founder, from_table) = census.choose_founder();
        let source = match from_table {
            true => format!("starts from the table of the surviving voter on {founder}"),
            false => format!("starts empty on {founder}, since no voter survives"),
        };
        let (answering, all) = (census.servers.len(), census.map.members.len());
        output::note(format_args!("{answering} of {all} servers answer. The new log {source}."));
        let bare = Vec::from_iter(census.servers.keys().filter(|it| census.lacks_a_mount(**it)));
        if !bare.is_empty() {
            let bare = output::list(bare);
            output::note(format_args!("A disk seems not to be mounted on {bare}; see their logs."));
        }
        if !self.yes {
            confirm("recover", || {
                Ok(format!(
                    "If the cluster has more than {all} servers, list them in the cluster file \
                     first. If a disk is only not mounted, mount it first.\n\
                     This shuts the old voters out for good."
                ))
            })?;
        }
        // If this is run on both sides of a cut, the smaller side's log yields.
        let (side, members) = (census.servers.keys().copied(), census.map.members.keys().copied());
        let is_larger = reach::outweighs_the_rest(&side.collect(), &members.collect());
        let nonce = u16::from(is_larger) << 15 | rand::random::<u16>() >> 1;
        let founding = census.founding.successor(nonce).context("too many recoveries")?;
        let mut map = census.map_as_of_now(client, founder)?.for_successor(founding, founder);
        map.count_is_in_doubt |= may_have_forgotten_servers(census, lost, None);
        map.voter_certificates.push(client.voter_certificate(founding, founder));
        // The founder goes first. If it fails, the other surviving voters still have their tables.
        let addr = census.servers[&founder].location.addr;
        run_tasks(switch(client, addr, &map, from_table, self.timeout)).context(founder)?;
        await_founder(client, &map, founder)?;
        let switched = census::ask_each(census.servers.iter(), |(&server, described)| {
            let (client, map, addr, timeout) =
                (client.clone(), map.clone(), described.location.addr, self.timeout);
            async move { switch(&client, addr, &map, false, timeout).await.ok().map(|()| server) }
        });
        Ok((founding, switched.into_iter().flatten().collect()))
    }
}

/// The servers that have been given keys in this folder, and that neither the cluster file nor a map names.
fn keyed_strangers(keys: &Path, census: &Census) -> Vec<ServerId> {
    // An admin with a key of their own may not be allowed in there.
    let keyed = chunkcast_net::keys::issued_servers(keys).inspect_err(|_| {
        let keys = keys.display();
        output::note(format_args!(
            "{keys} cannot be read, so servers that only it knows of are not waited for."
        ))
    });
    keyed.into_iter().flatten().filter(|it| !census.map.members.contains_key(it)).collect()
}

/// A server can join without a change to the cluster file, but only through three voters, whose
/// servers then know of it. So it is forgotten only if three have lost their disks.
fn may_have_forgotten_servers(
    census: &Census,
    lost: &Losses,
    log: Option<&RecoveryStatus>,
) -> bool {
    let empty = census.servers.iter().filter(|(_, it)| it.is_empty()).map(|(&server, _)| server);
    let mut bereft = BTreeSet::from_iter(lost.owners().chain(empty));
    bereft.extend(log.iter().flat_map(|it| &it.lost));
    bereft.extend(log.iter().flat_map(|it| &it.lost_disks).map(|(server, _)| server));
    bereft.len() > VOTERS / 2
}

fn in_steps<T: Clone>(
    items: &[T],
    step: fn(Vec<T>) -> RecoveryStep,
) -> impl Iterator<Item = RecoveryStep> {
    items.chunks(MAX_STEP_SERVERS).map(move |some| step(some.to_vec()))
}

/// A log that is only between two leaders must not be taken for dead, and replaced.
fn status_after_any_election(client: &Client, may_elect: bool) -> Result<Option<ClusterStatus>> {
    let began = Instant::now();
    loop {
        await_majority_or_resignation(client)?;
        let status = block_on(client.status()).ok();
        let is_clear =
            |it: &ClusterStatus| it.leader.is_some() || it.custody.history.needs_recovery();
        if !may_elect || status.as_ref().is_some_and(is_clear) || began.elapsed() > ELECTS_WITHIN {
            return Ok(status);
        }
        std::thread::sleep(POLL_EVERY);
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

#[derive(Debug, thiserror::Error)]
#[error("{0} did not start the new log; its own log says why. Mend or stop it, and repeat this")]
struct FounderFailed(ServerId);

fn await_founder(client: &Client, map: &ClusterMap, founder: ServerId) -> Result<()> {
    let addr = map.members[&founder].location.voter_addr();
    let (began, mut last_told) = (Instant::now(), Instant::now());
    while block_on(census::describe_voter(client, founder, addr))?.map(|it| it.0)
        != Some(map.founding)
    {
        if last_told.elapsed() >= PROGRESS_EVERY {
            last_told = Instant::now();
            output::note(format_args!(
                "Waiting for {founder} to start the new log. If its disk is full, free some space"
            ));
        }
        if began.elapsed() > LEADER_WITHIN {
            bail!(FounderFailed(founder));
        }
        std::thread::sleep(POLL_EVERY);
    }
    Ok(())
}

/// Waits until the log has a leader and `is_done`, which otherwise says what is still going on.
fn await_status(
    client: &Client,
    founding: Founding,
    mut is_done: impl FnMut(&ClusterStatus) -> Result<(), String>,
) -> Result<ClusterStatus> {
    let (mut leader_seen, mut last_told) = (Instant::now(), Instant::now());
    loop {
        let status = block_on(client.status()).ok();
        if status
            .as_ref()
            .and_then(|it| it.custody.founding)
            .is_some_and(|it| it.succeeds(founding))
        {
            return Err(Error::Unavailable).context(
                "another `recover` has replaced this log; run this again to carry on with that",
            );
        }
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

/// Those that a shut log hears from, and that did not answer the census.
fn latecomers(status: &ClusterStatus, census: &Census, lost: &Losses) -> Vec<ServerId> {
    let reporting = unfinished_recovery(&status.custody).into_iter().flat_map(|it| &it.reporting);
    let is_late = |it: &ServerId| !census.servers.contains_key(it) && !lost.servers.contains(it);
    reporting.copied().filter(is_late).collect()
}

/// Those of the servers that are not up for which the log would otherwise go on waiting.
fn awaited_but_not_up(status: &ClusterStatus, census: &Census, lost: &Losses) -> Vec<ServerId> {
    let Some(recovery) = &status.custody.recovery else { return Vec::new() };
    if recovery.lacks_only_voters() {
        let down = status.servers.iter().filter(|it| !it.up && it.member.could_vote());
        return down.map(|it| it.member.location.server).collect();
    }
    // The log had refused these for their empty disks, and they have yet to ask again.
    let refused = BTreeSet::from_iter(lost.owners().filter(|it| census.servers.contains_key(it)));
    let refused = recovery.unheard.iter().filter(|it| refused.contains(it));
    let reporting = recovery.reporting.iter().filter(|_| !only_the_outlived_wait(recovery));
    reporting.chain(refused).copied().collect()
}

/// The log takes no report from a server that knows of others which the log does not. Says so if
/// that is true of all that are still reporting.
fn only_strangers_are_awaited(client: &Client, status: &ClusterStatus) -> bool {
    let reporting = status.custody.recovery.as_ref().map_or(&[][..], |it| &it.reporting);
    let held_up = Census::held_up(client, status, reporting);
    if held_up.is_empty() || held_up.len() < reporting.len() {
        return false;
    }
    for (server, strangers) in held_up {
        output::note(format_args!(
            "{server} knows of {}, and the new log does not. If they exist, start them or list them \
             in the cluster file; if they are gone, name them in --lost. If they never existed, \
             {server} lies: stop it, and name it in --lost. Then repeat this.",
            names(&strangers)
        ));
    }
    true
}

/// The same for servers that recall a mount which another runs without.
fn only_mounts_are_awaited(
    census: &Census,
    status: &ClusterStatus,
    lost: &[(ServerId, DiskNumber)],
) -> bool {
    let reporting = status.custody.recovery.as_ref().map_or(&[][..], |it| &it.reporting);
    let missing = status.custody.recovery.as_ref().map_or(&[][..], |it| &it.missing_disks);
    let members = status.servers.iter().map(|it| &it.member);
    let has_asked = members.filter(|it| {
        !it.incarnations.is_empty() || missing.iter().any(|(owner, _)| *owner == it.location.server)
    });
    let mut witnesses = BTreeMap::new();
    for &witness in reporting {
        let disputed = has_asked.clone().map(|it| it.location.server).flat_map(|server| {
            census.disputed_disks(witness, server).into_iter().map(move |disk| (server, disk))
        });
        let disputed = Vec::from_iter(disputed.filter(|it| !lost.contains(it)));
        if disputed.is_empty() {
            return false;
        }
        witnesses.extend(disputed.into_iter().map(|disk| (disk, witness)));
    }
    for ((server, disk), witness) in &witnesses {
        output::note(format_args!(
            "{witness} recalls a mount that {server} runs without. Stop {server}, mount its disk \
             and start it. If no disk is meant to be there, name {server}/disk:{disk} in --lost. \
             Then repeat this."
        ));
    }
    !witnesses.is_empty()
}

/// One that has stopped cannot say where its stores lay, so this is no proof, and the wait goes on.
fn name_stopped_servers_in_dispute(
    census: &Census,
    status: &ClusterStatus,
    founding: Founding,
    lost: &[ServerId],
) {
    let reporting = status.custody.recovery.as_ref().map_or(&[][..], |it| &it.reporting);
    let stopped = status.servers.iter().filter(|it| !it.up).map(|it| &it.member);
    for server in stopped.map(|it| it.location.server).filter(|it| !lost.contains(it)) {
        if reporting.iter().any(|&witness| census.recalls_silent(witness, server, founding)) {
            output::note(format_args!(
                "{server} has stopped, and others recall a mount that it may lack. If so, their \
                 reports wait until it starts with its disks mounted, or is named in --lost."
            ));
        }
    }
}

fn awaiting(status: &ClusterStatus) -> String {
    let awaited = output::list(&status.custody.history.awaited);
    format!("the log waits to hear from {awaited}; start them, or repeat this with --lost")
}

/// Finds the servers that lose a seat before it has a vote, as when their `voter_data` is full.
#[derive(Default)]
struct Offered {
    learners: Vec<Seat>,
    failed: BTreeSet<ServerId>,
}

impl Offered {
    fn watch(&mut self, seats: &[Seat]) {
        let gone = self.learners.drain(..).filter(|it| seats.iter().all(|seat| seat.id != it.id));
        self.failed.extend(gone.map(|seat| seat.server));
        self.learners.extend(seats.iter().filter(|seat| seat.joining.is_some()));
        self.failed.retain(|&it| !seats.iter().any(|s| s.server == it && s.joining.is_none()));
    }
}

/// The log hears those last, so they too wait for the servers and disks that are away.
fn only_the_outlived_wait(recovery: &RecoveryStatus) -> bool {
    let RecoveryStatus { stage, reporting, unheard, missing_disks, outlived, .. } = recovery;
    let mut away = unheard.iter().chain(missing_disks.iter().map(|(server, _)| server));
    *stage == RecoveryStage::AdoptingCommitted
        && !reporting.is_empty()
        && reporting.iter().all(|it| outlived.contains(it))
        && away.any(|it| !outlived.contains(it))
}

fn progress(status: &ClusterStatus, failed: &BTreeSet<ServerId>) -> Result<(), String> {
    let up = status.servers.iter().filter(|it| it.up);
    let reporting = status.custody.recovery.as_ref().map_or(&[][..], |it| &it.reporting);
    let reporting = up.clone().filter(|it| reporting.contains(&it.member.location.server)).count();
    // An open log has enough voters, and a full server may never become another.
    let is_open =
        status.custody.recovery.as_ref().is_none_or(|it| it.stage == RecoveryStage::Complete);
    let up = up.filter(|it| !is_open || !it.space.is_some_and(|space| space.is_full()));
    let up = up.filter(|it| !is_open || !failed.contains(&it.member.location.server));
    let up = up.filter(|it| it.member.could_vote()).count();
    let voters = status.seats.iter().filter(|seat| seat.joining.is_none()).count();
    match &status.custody.recovery {
        _ if !status.custody.history.awaited.is_empty() => Err(awaiting(status)),
        Some(recovery) if only_the_outlived_wait(recovery) => Ok(()),
        Some(_) if reporting > 0 => Err(format!(
            "{} chunks so far; {reporting} servers are still verifying and reporting their copies",
            HumanCount(status.chunks),
        )),
        _ if voters < up.min(VOTERS) => Err(format!(
            "{voters} voters so far; copying the table to more. `status` names any that cannot run"
        )),
        // Healing, and so the count, waits for the servers that have stopped.
        Some(recovery) if !recovery.reporting.is_empty() => Ok(()),
        _ if !status.healing.surveyed => Err("Counting the chunks that are short of copies".into()),
        _ => Ok(()),
    }
}
