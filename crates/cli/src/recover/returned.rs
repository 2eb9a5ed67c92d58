//! Bringing back what servers return with too late for the log: a pack whose link was given up or taken
//! by another, or a chunk of a run that has been evicted.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use chunkcast_client::{Archived, ChunkId, Client, ClusterStatus, Error, Record, ServerId};
use chunkcast_console::block_on;
use chunkcast_series::Series;
use chunkcast_tier::Returned;
use chunkcast_wire::{Location, Placement, Reply};

use super::census::ask_each;
use super::kept::{self, Kept};
use super::report::find;
use super::returned_packs::{self, is_given_up};
use crate::connection::run_tasks;
use crate::output;

/// Does so for the IDs that start with `prefix`. `follows_a_loss` if a server or a disk may ever have been
/// declared lost.
pub fn put_back(
    client: &Client,
    status: &ClusterStatus,
    prefix: &str,
    follows_a_loss: bool,
) -> Result<()> {
    let evicted = block_on(client.evicted_archives(prefix))?;
    let links = find(client, prefix, is_given_up)?.into_iter().map(|it| it.chunk.id);
    let names = links.chain(evicted.iter().map(|it| it.run.first_id())).collect();
    let (servers, silent) = in_reach(client, status);
    let mut copies = superseded_packs(client, status, &servers, prefix)?;
    copies.extend(kept::under(client, servers.into_iter(), names)?);
    // With no loss, an archive has every committed chunk of its run. Unmarked copies are failed writes.
    for archived in evicted.iter().filter(|_| !follows_a_loss) {
        let from = copies.range_mut(archived.run.first_id()..);
        from.take_while(|(id, _)| id.as_str().starts_with(archived.run.prefix()))
            .for_each(|(_, copies)| copies.retain(|it| it.mark.is_some()));
    }
    let copies = copies.into_iter().filter(|(id, _)| id.as_str().starts_with(prefix));
    let mut returned = Vec::from_iter(copies.filter_map(|(id, it)| agreed(status, id, it)));
    // One that fails must not keep the others out.
    let mut results = Vec::new();
    for archived @ Archived { run, .. } in &evicted {
        let own = returned.extract_if(.., |it| it.id.as_str().starts_with(run.prefix()));
        let added = add_to_archive(client, archived, own.collect());
        results.push(added.with_context(|| format!("cannot add to the archive of {run}")));
    }
    // Other IDs may start with a link's name.
    for pack in returned.into_iter().filter(|it| Series::run_of_pack(&it.id).is_some()) {
        let put = returned_packs::put_back(client, &pack);
        results.push(put.with_context(|| format!("cannot put {} back", pack.id)));
    }
    if !silent.is_empty() {
        results.push(Err(Error::Unavailable).context(format!(
            "no answer from {}, whose copies the log cannot explain; start them and repeat this, or \
             if they are gone for good, name them in --lost",
            output::list(&silent)
        )));
    }
    results.into_iter().collect()
}

/// The servers to ask, and those that should have been. One that runs is not `up` after a missed heartbeat.
fn in_reach(client: &Client, status: &ClusterStatus) -> (Vec<Location>, Vec<ServerId>) {
    let those =
        |up| status.servers.iter().filter(move |it| it.up == up).map(|it| it.member.location);
    let lost = status.custody.recovery.as_ref().map_or(&[][..], |it| &it.lost);
    let missed = those(false)
        .filter(|at| keeps_unexplained(status, at.server) && !lost.contains(&at.server));
    let mut servers = Vec::from_iter(those(true));
    let mut silent = Vec::new();
    for (at, answer) in ask_each(missed, |at| {
        let client = client.clone();
        async move { (at, client.describe(at.server, at.addr).await) }
    }) {
        match answer {
            Ok(Reply::Recovery(_)) => servers.push(at),
            _ => silent.push(at.server),
        }
    }
    (servers, silent)
}

/// The last packs of a chain leave no gap when they are lost, so a writer may have given their links to others.
fn superseded_packs(
    client: &Client,
    status: &ClusterStatus,
    servers: &[Location],
    prefix: &str,
) -> Result<BTreeMap<ChunkId, Vec<Kept>>> {
    let keepers =
        Vec::from_iter(servers.iter().copied().filter(|at| keeps_unexplained(status, at.server)));
    if keepers.is_empty() {
        return Ok(BTreeMap::new());
    }
    let packs = find(client, prefix, |it| Series::run_of_pack(&it.chunk.id).is_some())?;
    let names = packs.into_iter().map(|it| it.chunk.id).collect();
    let mut found = kept::under(client, keepers.into_iter(), names)?;
    found.retain(|id, copies| {
        copies.retain(|it| it.mark == Some(Placement::SUPERSEDED));
        !copies.is_empty() && Series::run_of_pack(id).is_some()
    });
    Ok(found)
}

fn keeps_unexplained(status: &ClusterStatus, server: ServerId) -> bool {
    status.custody.unexplained.iter().any(|(at, _)| *at == server)
}

/// Marked copies go before the others. One with no mark counts only on a server that keeps what the log
/// cannot explain, since elsewhere a writer has just brought it.
fn agreed(status: &ClusterStatus, id: ChunkId, mut copies: Vec<Kept>) -> Option<Returned> {
    copies.retain(|it| !returned_packs::is_stand_in(&it.chunk));
    let has_mark = copies.iter().any(|it| it.mark.is_some());
    copies.retain(|it| it.mark.is_some() || !has_mark && keeps_unexplained(status, it.server));
    let copy = copies.first()?.chunk.clone();
    if copies.iter().any(|other| other.chunk != copy) {
        leave_out(&id, "the servers differ about its bytes");
        return None;
    }
    Some(Returned { id, copy, servers: copies.iter().map(|it| it.server).collect() })
}

pub fn leave_out(id: &ChunkId, why: &str) {
    output::note(format_args!("{id} has returned, but {why}. Its copies are kept."));
}

fn add_to_archive(client: &Client, archived: &Archived, returned: Vec<Returned>) -> Result<()> {
    let (mut lacked, mut packs) = (Vec::new(), Vec::new());
    for it in returned {
        match archived_record(client, &it.id) {
            Ok(None) => lacked.push(it),
            Ok(Some(record))
                if record.chunk != it.copy && Series::run_of_pack(&it.id).is_some() =>
            {
                packs.push(it)
            }
            Ok(Some(record)) if record.chunk != it.copy => {
                leave_out(&it.id, "the archive has other bytes for it")
            }
            Ok(Some(_)) | Err(Error::Retired) => {}
            Err(error) => return Err(error.into()),
        }
    }
    for pack in packs {
        let link = returned_packs::link_in_archive(client, &pack, &lacked)?;
        lacked.extend(link.map(|id| Returned { id, ..pack }));
    }
    if !lacked.is_empty() {
        let (count, run) = (lacked.len(), &archived.run);
        run_tasks(chunkcast_tier::add_to_archive(client, archived, lacked))?;
        output::note(format_args!(
            "Added {count} chunks that have returned to the archive of {run}."
        ));
    }
    Ok(())
}

fn archived_record(client: &Client, id: &ChunkId) -> Result<Option<Record>, Error> {
    let page = block_on(client.list(id.as_str(), None))?;
    Ok(page.records.into_iter().next().filter(|it| it.chunk.id == *id))
}
