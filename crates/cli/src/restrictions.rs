//! Telling every server of an admin's standing order, which needs no log.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use chunkcast_client::{Client, ClusterFile, Error, ServerId};
use chunkcast_console::block_on;
use chunkcast_net::keys::Authority;
use chunkcast_wire::{
    ClusterStatus, Dismissal, KeyFingerprint, Location, MAX_QUOTAS, REPLICAS, RecoveryReply, Reply,
    Restriction, SignedRestriction,
};
use futures_util::future::join_all;

use crate::output;

/// Once enough servers have answered, a silent one is not waited for beyond this.
const PATIENCE_WITH_ONE: Duration = Duration::from_secs(2);
const ASK_FOR_A_LEADER_EVERY: Duration = Duration::from_millis(50);

/// The answers of all servers in reach. Those that the cluster file does not list are asked last,
/// since only a voter knows of them.
fn ask_all<T, F: Future<Output = Result<T, Error>>>(
    client: &Client,
    file: &ClusterFile,
    ask: impl Fn(Client, ServerId) -> F,
) -> Vec<(ServerId, Result<T, Error>)> {
    let ask_each = |client: &Client, servers: Vec<ServerId>| {
        let answers = block_on(join_all(servers.iter().map(|&it| ask(client.clone(), it))));
        servers.into_iter().zip(answers)
    };
    let hasty = client.with_timeout(client.timeout().min(PATIENCE_WITH_ONE));
    let listed = BTreeSet::from_iter(file.servers.iter().map(|at| at.server));
    let mut answers = Vec::from_iter(ask_each(&hasty, listed.iter().copied().collect()));
    let members = block_on(hasty.status()).unwrap_or_default().servers;
    let members = members.iter().map(|it| it.member.location.server);
    answers.extend(ask_each(&hasty, members.filter(|it| !listed.contains(it)).collect()));
    let enough = REPLICAS.max(answers.len() / 2 + 1);
    if answers.iter().filter(|(_, answer)| answer.is_ok()).count() < enough {
        let silent = answers.extract_if(.., |(_, answer)| answer.is_err()).map(|it| it.0).collect();
        answers.extend(ask_each(client, silent));
    }
    answers
}

/// Fails unless these are most of the servers, and those of most voters. Otherwise the other voters could
/// go on without them, or the other servers could recover the log without them.
///
/// Seats move and servers join, so neither the cluster file nor a lone voter knows who counts. Without a
/// majority's word, any server may.
fn check_majority(client: &Client, file: &ClusterFile, servers: &[ServerId]) -> Result<()> {
    let servers = &without_revoked(client, servers.into());
    let status = match confirmed_status(client) {
        Err(Error::NoMajority) if are_all(client, file, servers) => return Ok(()),
        status => status?,
    };
    let voters = status.seats.iter().filter(|it| it.joining.is_none()).map(|it| it.server);
    for (all, what, error) in [
        (voters.collect(), "voters", Error::NoMajority),
        (counted_servers(&status), "servers", Error::Unavailable),
    ] {
        let missing = Vec::from_iter(all.iter().filter(|it| !servers.contains(it)));
        if 2 * missing.len() >= all.len() {
            let (count, missing) = (all.len(), output::list(missing));
            return Err(error)
                .context(format!("it takes most of the {count} {what}; start or reach {missing}"));
        }
    }
    Ok(())
}

/// Those that still answer once the client shuns every server that any of them knows to be revoked.
fn without_revoked(client: &Client, mut servers: Vec<ServerId>) -> Vec<ServerId> {
    let client = client.with_timeout(client.timeout().min(PATIENCE_WITH_ONE));
    loop {
        let answers = block_on(join_all(servers.iter().map(|&it| client.restrictions(it))));
        let answered = servers.iter().zip(&answers).filter(|(_, answer)| answer.is_ok());
        servers = answered.map(|(&server, _)| server).collect();
        if !client.shun(answers.iter().flatten().flatten()) {
            return servers;
        }
    }
}

/// Fails unless most servers answer now. Each revocation that has succeeded is with most servers, so the client
/// then shuns its keys.
pub fn hear_most_servers(client: &Client, file: &ClusterFile) -> Result<()> {
    let ask = async |client: Client, server| client.restrictions(server).await;
    let answers = ask_all(client, file, ask);
    let heard = Vec::from_iter(answers.iter().filter(|it| it.1.is_ok()).map(|it| it.0));
    if heard.is_empty() && answers.iter().any(|it| it.1 == Err(Error::Denied)) {
        return Err(Error::Denied.into());
    }
    check_majority(client, file, &heard)
}

/// The catalogue's electors, of which `recover` needs most too. A log that has none yet counts all its servers.
fn counted_servers(status: &ClusterStatus) -> Vec<ServerId> {
    match &status.custody.catalogue.electors[..] {
        [] => status.servers.iter().map(|it| it.member.location.server).collect(),
        electors => electors.into(),
    }
}

/// Whether neither the cluster file nor the map of any server in it names a further server.
fn are_all(client: &Client, file: &ClusterFile, servers: &[ServerId]) -> bool {
    let names_no_other = async |at: &Location| match client.describe(at.server, at.addr).await {
        Ok(Reply::Recovery(RecoveryReply::Server { map, .. })) => {
            map.members.iter().all(|it| servers.contains(&it.location.server))
        }
        _ => false,
    };
    file.servers.iter().all(|at| servers.contains(&at.server))
        && !block_on(join_all(file.servers.iter().map(names_no_other))).contains(&false)
}

/// By the word of a leader that a majority has just confirmed.
fn confirmed_status(client: &Client) -> Result<ClusterStatus, Error> {
    let deadline = Instant::now() + client.timeout();
    loop {
        // Unlike `status`, this is answered only with a majority's word. No ID has a zero byte.
        block_on(client.doubts("\0", None)).map_err(|error| match error {
            Error::Denied => error,
            _ => Error::NoMajority,
        })?;
        let status = block_on(client.status())?;
        match status.leader {
            Some(_) => return Ok(status),
            None if Instant::now() >= deadline => return Err(Error::NoMajority),
            None => std::thread::sleep(ASK_FOR_A_LEADER_EVERY),
        }
    }
}

/// Succeeds once three servers, most servers and most voters have the order on all their working disks.
pub fn impose(client: &Client, file: &ClusterFile, restriction: &Restriction) -> Result<()> {
    let order = async |client: Client, server| client.restrict(server, restriction.clone()).await;
    tell_all(client, file, order)
}

/// Voids what a revoked admin's key orders from now on. Each order that has succeeded is with most
/// voters, so one of those that answer here has it, and it is upheld.
pub fn dismiss(
    client: &Client,
    file: &ClusterFile,
    authority: &Authority,
    key: KeyFingerprint,
) -> Result<()> {
    let ask = async |client: Client, server| client.restrictions(server).await;
    let (mut heard, mut upheld) = (Vec::new(), BTreeSet::new());
    for (server, answer) in ask_all(client, file, ask) {
        heard.extend(answer.is_ok().then_some(server));
        upheld.extend(answer.iter().flatten().map(Restriction::hash));
    }
    check_majority(client, file, &heard)?;
    // With no leader, the log may be one that has been replaced.
    let status = block_on(client.status())?;
    let log = status.leader.and(status.custody.founding).ok_or(Error::NoMajority)?;
    pass_on(client, file, &authority.sign(Dismissal { key, log, upheld })?)
}

/// The same as [`impose`], for an order that the authority has signed.
pub fn pass_on(client: &Client, file: &ClusterFile, signed: &SignedRestriction) -> Result<()> {
    tell_all(client, file, async |client: Client, server| {
        client.pass_on(server, signed.clone()).await
    })
}

fn tell_all<F: Future<Output = Result<(), Error>>>(
    client: &Client,
    file: &ClusterFile,
    order: impl Fn(Client, ServerId) -> F,
) -> Result<()> {
    let (told, failed): (Vec<_>, Vec<_>) =
        ask_all(client, file, order).into_iter().partition(|(_, answer)| answer.is_ok());
    let any_said = |error| failed.iter().any(|(_, answer)| answer.as_ref().err() == Some(&error));
    let (count, silent) = (told.len(), output::list(failed.iter().map(|(server, _)| server)));
    if count >= REPLICAS {
        let told = Vec::from_iter(told.iter().map(|(server, _)| *server));
        check_majority(client, file, &told).with_context(|| {
            let silent = if failed.is_empty() { "some server" } else { &silent };
            format!(
                "{count} servers have saved this, but most servers or most voters may lack it: no answer from {silent}"
            )
        })?;
        if !failed.is_empty() {
            output::note(format_args!(
                "No answer from {silent}. Each learns of this as soon as it reaches a voter that has, with a valid key."
            ));
        }
        Ok(())
    } else if any_said(Error::Denied) {
        Err(Error::Denied.into())
    } else if any_said(Error::NoSpace) {
        anyhow::bail!(
            "the cluster has {MAX_QUOTAS} quotas in force, and takes no more; remove some"
        )
    } else {
        Err(Error::Unavailable)
            .context(format!("only {count} servers have saved this, not {silent}"))
    }
}

/// All that any server in reach has, some of them many times.
pub fn gather(client: &Client, file: &ClusterFile) -> Result<Vec<Restriction>, Error> {
    let ask = async |client: Client, server| client.restrictions(server).await;
    let mut all: Result<Vec<_>, _> = Err(Error::Unavailable);
    for (_, answer) in ask_all(client, file, ask) {
        match (&mut all, answer) {
            (Ok(all), Ok(more)) if *all != more => all.extend(more),
            (Ok(_), _) | (Err(Error::Denied), Err(_)) => {}
            (Err(_), answer) => all = answer,
        }
    }
    all
}
