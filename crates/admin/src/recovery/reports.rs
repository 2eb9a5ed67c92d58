//! Waiting while the servers report their copies, and saying what holds that up.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use chunkcast_wire::{ClusterStatus, Location, RecoveryStage, Seat, ServerId, VOTERS};
use indicatif::HumanCount;

use super::Failure;
use super::asking::{Asking, each};
use super::census::{Census, Server, describe};
use super::log::{Log, PROGRESS_EVERY};
use super::loss::Losses;
use crate::words::list;

/// How long the command waits while the new log needs only servers that have stopped meanwhile.
const STOPPED_SERVERS_WITHIN: Duration = Duration::from_secs(15);

/// Returns when the log has come as far as it can without the operator.
pub async fn await_all(
    asking: &Asking,
    log: &mut Log,
    census: &mut Census,
    lost: &Losses,
) -> Result<ClusterStatus, Failure> {
    let (mut busy_at, mut told_at, mut offered) = (asking.now(), asking.now(), Offered::default());
    let began = asking.now();
    loop {
        let status = log.status().await?;
        // Whoever can answer a roll call does so at once.
        if !status.custody.history.awaited.is_empty() {
            if asking.now() - busy_at >= STOPPED_SERVERS_WITHIN {
                return Err(Failure::Unavailable(roll_call(&status)));
            }
            asking.pause().await;
            continue;
        }
        if asking.now() - began >= STOPPED_SERVERS_WITHIN && needs_an_empty_disk(&status) {
            return Ok(status);
        }
        offered.watch(&status.seats);
        let doing = match work_in_progress(&status, &offered.failed) {
            Some(doing) => {
                busy_at = asking.now();
                doing
            }
            None => {
                let mut awaited = awaited_but_not_up(&status, census, lost);
                let refused = with_barred_disks(asking, &status, &awaited).await;
                let foreign = &status.custody.foreign;
                awaited.retain(|it| !refused.contains(it) && !foreign.contains(it));
                if awaited.is_empty() {
                    if !foreign.is_empty() {
                        asking.note(format_args!(
                            "This log refuses {}, for they follow another. If another `recover` \
                             has founded that, repeat this with --force.",
                            list(foreign)
                        ));
                    }
                    return Ok(status);
                } else if asking.now() - busy_at >= STOPPED_SERVERS_WITHIN {
                    // A server is not up while it searches its disks, which may take minutes.
                    if describe_some(asking, &status, &awaited).await.is_empty() {
                        return Ok(status);
                    }
                    busy_at = asking.now();
                }
                format!(
                    "Waiting for {} to join the new log. One that runs may be searching its disks, \
                     and its own log says so",
                    list(awaited)
                )
            }
        };
        if asking.now() - told_at >= PROGRESS_EVERY {
            // Those that have started since the census may recall mounts, or lack them.
            let up = status.servers.iter().filter(|it| it.up).map(|it| it.member.location.server);
            let late = reporting(&status).iter().copied().chain(up);
            let late = Vec::from_iter(late.filter(|it| !census.servers.contains_key(it)));
            let late = describe_some(asking, &status, &late).await;
            census.servers.extend(late.into_iter().map(|it| (it.location.server, it)));
            if only_mounts_are_awaited(asking, census, &status, lost) {
                return Ok(status);
            }
            name_stopped_servers_in_dispute(asking, census, &status, log, lost).await;
            asking.note(doing);
            told_at = asking.now();
        }
        asking.pause().await;
    }
}

/// No report begins before the log's first entry is firm. That may need a server whose disk has voted in the
/// election, and is refused as empty since its index was rebuilt.
fn needs_an_empty_disk(status: &ClusterStatus) -> bool {
    let catalogue = &status.custody.catalogue;
    let mut missing = status.custody.recovery.iter().flat_map(|it| &it.missing_disks);
    !catalogue.is_established() && missing.any(|(server, _)| catalogue.unsynced.contains(server))
}

async fn describe_some(asking: &Asking, status: &ClusterStatus, some: &[ServerId]) -> Vec<Server> {
    let locations = status.servers.iter().map(|it| it.member.location);
    let asks = locations.filter(|at| some.contains(&at.server)).map(|at| describe(asking, at));
    each(asks).await.into_iter().flatten().flatten().collect()
}

/// Those of `some` that run with a disk which is lost for ever. Only an operator can help them.
async fn with_barred_disks(
    asking: &Asking,
    status: &ClusterStatus,
    some: &[ServerId],
) -> Vec<ServerId> {
    let barred = &status.custody.catalogue.barred;
    let owners = Vec::from_iter(barred.iter().map(|it| it.0).filter(|it| some.contains(it)));
    let has_one = |server: &Server| {
        let mut own = barred.iter().filter(|it| it.0 == server.location.server);
        own.any(|(_, disk)| server.catalogues.iter().any(|it| disk.is(&it.disk)))
    };
    let running = describe_some(asking, status, &owners).await;
    running.into_iter().filter(has_one).map(|it| it.location.server).collect()
}

fn reporting(status: &ClusterStatus) -> &[ServerId] {
    status.custody.recovery.as_ref().map_or(&[], |it| &it.reporting)
}

/// Those of the servers that are not up for which the log would otherwise go on waiting.
fn awaited_but_not_up(status: &ClusterStatus, census: &Census, lost: &Losses) -> Vec<ServerId> {
    let Some(recovery) = &status.custody.recovery else { return Vec::new() };
    if !status.custody.catalogue.is_established() {
        return status.custody.catalogue.unsynced.clone();
    }
    if recovery.lacks_only_voters() {
        let down = status.servers.iter().filter(|it| !it.up && it.member.could_vote());
        return down.map(|it| it.member.location.server).collect();
    }
    // The log had refused these for their empty disks, and they have yet to ask again.
    let refused = BTreeSet::from_iter(lost.owners().filter(|it| census.servers.contains_key(it)));
    let refused = recovery.unheard.iter().filter(|it| refused.contains(it));
    recovery.reporting.iter().chain(refused).copied().collect()
}

/// The log takes no report from a server that recalls a mount which another runs without. Says so if that
/// is true of all that are still reporting.
fn only_mounts_are_awaited(
    asking: &Asking,
    census: &Census,
    status: &ClusterStatus,
    lost: &Losses,
) -> bool {
    let missing = status.custody.recovery.as_ref().map_or(&[][..], |it| &it.missing_disks);
    let members = status.servers.iter().map(|it| &it.member);
    let has_asked = members.filter(|it| {
        !it.incarnations.is_empty() || missing.iter().any(|(owner, _)| *owner == it.location.server)
    });
    let mut witnesses = BTreeMap::new();
    for &witness in reporting(status) {
        let disputed = has_asked.clone().map(|it| it.location.server).flat_map(|server| {
            census.disputed_disks(witness, server).into_iter().map(move |disk| (server, disk))
        });
        let disputed = Vec::from_iter(disputed.filter(|it| !lost.disks.contains(it)));
        if disputed.is_empty() {
            return false;
        }
        witnesses.extend(disputed.into_iter().map(|disk| (disk, witness)));
    }
    for ((server, disk), witness) in &witnesses {
        asking.note(format_args!(
            "{witness} recalls a mount that {server} runs without. Stop {server}, mount its disk \
             and start it. If no disk is meant to be there, name {server}/disk:{disk} in --lost. \
             Then repeat this."
        ));
    }
    !witnesses.is_empty()
}

/// One that has stopped cannot say where its stores lay, so this is no proof, and the wait goes on.
async fn name_stopped_servers_in_dispute(
    asking: &Asking,
    census: &Census,
    status: &ClusterStatus,
    log: &Log,
    lost: &Losses,
) {
    let away = status.servers.iter().filter(|it| !it.up).map(|it| it.member.location);
    let is_in_dispute = |at: &Location| {
        !lost.servers.contains(&at.server)
            && reporting(status)
                .iter()
                .any(|&it| census.recalls_silent(it, at.server, log.founding))
    };
    let name = async |Location { server, addr, .. }| {
        // One that runs with a revoked key is not up either.
        let state = match asking.is_refused_at(addr).await {
            true => "has stopped",
            false => "is not in touch with the log",
        };
        asking.note(format_args!(
            "{server} {state}, and others recall a mount that it may lack. If so, their reports wait \
             until it joins with its disks mounted and a valid key, or is named in --lost."
        ));
    };
    each(away.filter(is_in_dispute).map(&name)).await;
}

pub fn roll_call(status: &ClusterStatus) -> String {
    let awaited = list(&status.custody.history.awaited);
    format!(
        "the log waits to hear from {awaited}; start them, or name them in --lost, which founds a new \
         log. If no voter's folder was put back, run `chunkcast resume` instead"
    )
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

/// What the servers that are up are still doing.
fn work_in_progress(status: &ClusterStatus, failed: &BTreeSet<ServerId>) -> Option<String> {
    let (up, owing) = (status.servers.iter().filter(|it| it.up), reporting(status));
    let reporting = up.clone().filter(|it| owing.contains(&it.member.location.server)).count();
    // An open log has enough voters, and a full server may never become another.
    let is_open =
        status.custody.recovery.as_ref().is_none_or(|it| it.stage == RecoveryStage::Complete);
    let up = up.filter(|it| !is_open || !it.space.is_some_and(|space| space.is_full()));
    let up = up.filter(|it| !is_open || !failed.contains(&it.member.location.server));
    let up = up.filter(|it| it.member.could_vote()).count();
    let voters = status.seats.iter().filter(|seat| seat.joining.is_none()).count();
    if reporting > 0 {
        Some(format!(
            "{} chunks so far; {reporting} servers are still verifying and reporting their copies",
            HumanCount(status.chunks),
        ))
    } else if voters < up.min(VOTERS) {
        Some(format!(
            "{voters} voters so far; copying the table to more. `status` names any that cannot run"
        ))
    } else {
        // Healing, and so the count, waits for the servers that have stopped.
        (owing.is_empty() && !status.healing.surveyed)
            .then(|| "Counting the chunks that are short of copies".into())
    }
}
