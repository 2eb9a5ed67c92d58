//! Bringing back what servers return with too late for the log: a pack whose link was given up, or a
//! chunk of a run that has been evicted.

use anyhow::{Context, Result};
use chunkcast_client::{Archived, ChunkId, Client, ClusterStatus, Error, Record};
use chunkcast_console::block_on;
use chunkcast_tier::Returned;

use super::kept::{self, Kept};
use super::report::find;
use super::returned_packs::{self, is_given_up};
use crate::connection::run_tasks;
use crate::output;

/// Does so for the IDs that start with `prefix`.
pub fn put_back(client: &Client, status: &ClusterStatus, prefix: &str) -> Result<()> {
    let evicted = block_on(client.evicted_archives(prefix))?;
    let links = find(client, prefix, is_given_up)?.into_iter().map(|it| it.chunk.id);
    let names = links.chain(evicted.iter().map(|it| it.run.first_id())).collect();
    let servers = status.servers.iter().filter(|it| it.up).map(|it| it.member.location);
    let copies = kept::under(client, servers, names)?.into_iter();
    let copies = copies.filter(|(id, _)| id.as_str().starts_with(prefix));
    let mut returned = Vec::from_iter(copies.filter_map(|(id, it)| agreed(status, id, it)));
    // One that fails must not keep the others out.
    let mut results = Vec::new();
    for archived @ Archived { run, .. } in &evicted {
        let own = returned.extract_if(.., |it| it.id.as_str().starts_with(run.prefix()));
        let added = add_to_archive(client, archived, own.collect());
        results.push(added.with_context(|| format!("cannot add to the archive of {run}")));
    }
    for pack in returned {
        let put = returned_packs::put_back(client, &pack);
        results.push(put.with_context(|| format!("cannot put {} back", pack.id)));
    }
    results.into_iter().collect()
}

/// Marked copies go before the others. One with no mark counts only on a server that keeps what the log
/// cannot explain, since elsewhere a writer has just brought it.
fn agreed(status: &ClusterStatus, id: ChunkId, mut copies: Vec<Kept>) -> Option<Returned> {
    copies.retain(|it| !returned_packs::is_stand_in(&it.chunk));
    let has_mark = copies.iter().any(|it| it.mark.is_some());
    let keeps = |it: &Kept| status.custody.unexplained.iter().any(|(at, _)| *at == it.server);
    copies.retain(|it| it.mark.is_some() || !has_mark && keeps(it));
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
            Ok(Some(record)) if is_given_up(&record) => packs.push(it),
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
