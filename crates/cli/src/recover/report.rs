//! Saying what a recovery could not bring back.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use chunkcast_admin::recovery::Recovered;
use chunkcast_admin::status::custody::{awaited, missing_disks, unfinished_recovery};
use chunkcast_client::{ChunkId, Client, ClusterStatus, Error, Record, Run, ServerId};
use chunkcast_console::block_on;
use chunkcast_wire::{Digest, DiskNumber, Doubt, Holder, Quota, Retirable, WITHHELD_DIGEST};
use indicatif::HumanCount;
use serde_json::json;

use crate::{lost_files, output};

/// What the log lacks, once all servers have reported or are declared lost.
#[derive(Default)]
struct Lacking {
    doubtful_runs: Vec<Doubt>,
    withheld: Vec<ChunkId>,
    /// These have records, and no reported copy.
    lost: Vec<ChunkId>,
    files: lost_files::Found,
}

impl Lacking {
    /// It writes nothing unless it `mends`.
    fn find(client: &Client, status: &ClusterStatus, mends: bool) -> Result<Lacking> {
        let (mut lacking, mut after) = (Lacking::default(), None);
        while let page = block_on(client.doubts("", after))?
            && !page.is_empty()
        {
            after = page.last().cloned();
            for doubt in page {
                match doubt {
                    Doubt::Withheld(id) => lacking.withheld.push(id),
                    doubt => lacking.doubtful_runs.push(doubt),
                }
            }
        }
        let (without_a_copy, gaps) = search_records(client, status)?;
        let put_empty = |id: &ChunkId| {
            block_on(client.put(id.clone(), Vec::new())).map(drop).map_err(|it| it.error)
        };
        // A disk that went back unnoticed leaves no doubt, so no decision would fill such a gap.
        for gap in gaps.into_iter().filter(|_| status.custody.recovery.is_some()) {
            if matches!(block_on(client.locate(gap.clone())), Err(Error::NotFound)) {
                // A sealed run has had the gap since an earlier release's writer left it.
                if !mends || put_empty(&gap) != Err(Error::Sealed) {
                    lacking.lost.push(gap);
                }
            }
        }
        for Record { chunk, .. } in without_a_copy {
            // An adopted gap of a series is an empty chunk, which needs no copy to be written again.
            let is_empty = chunk.digest == Digest::of(&[]);
            if chunk.digest == WITHHELD_DIGEST {
                lacking.withheld.push(chunk.id);
            } else if !(is_empty && mends && put_empty(&chunk.id).is_ok()) {
                lacking.lost.push(chunk.id);
            }
        }
        lacking.lost.sort();
        lacking.withheld.sort();
        lacking.withheld.dedup();
        lacking.files = lost_files::find(client, "")?;
        let listed = [&lacking.lost, &lacking.withheld];
        lacking.files.lost.retain(|id| listed.iter().all(|it| it.binary_search(id).is_err()));
        Ok(lacking)
    }

    fn explain(&self) {
        if !self.withheld.is_empty() {
            output::note(format_args!(
                "Withheld: the first {} IDs listed have only copies that were never marked committed, \
                 and may be those of refused writes. They answer `unavailable`. Their writers can put \
                 them again, and --adopt or --reopen gives them up.",
                HumanCount(self.withheld.len() as u64)
            ));
        }
        if !self.lost.is_empty() {
            output::note(format_args!(
                "Not recovered: the {} chunks listed have no copy on any server that has reported.",
                HumanCount(self.lost.len() as u64)
            ));
        }
        self.files.explain();
        if let Some(runs) = chunkcast_admin::some_of(&self.doubtful_runs) {
            output::note(format_args!(
                "Doubtful: {runs}. These may have lost chunks that nobody can name, so their unknown \
                 IDs answer `unavailable` and take no write. Bring back the missing disks, or give \
                 those chunks up: `chunkcast recover --adopt PREFIX` closes the runs to new IDs, and \
                 `--reopen PREFIX` leaves them writable."
            ));
        }
    }
}

/// The records that have no copy, and the gaps before packs that only the servers knew. A log that has
/// committed a pack has lost no link before it: that one is still being copied in.
fn search_records(client: &Client, status: &ClusterStatus) -> Result<(Vec<Record>, Vec<ChunkId>)> {
    let members =
        status.servers.iter().map(|it| (it.member.location.server, it.member.incarnations));
    let members = BTreeMap::from_iter(members);
    let has_copy =
        |it: &Holder| members.get(&it.server).is_some_and(|disks| disks.contains(it.incarnation));
    let (mut found, mut gaps, mut after) = (Vec::new(), Vec::new(), None);
    loop {
        let page = block_on(client.list_known("", after.clone()))?;
        let ids_before = [after.as_ref()].into_iter();
        let ids_before = ids_before.chain(page.records.iter().map(|it| Some(&it.chunk.id)));
        for (pack, before) in page.records.chunks(1).zip(ids_before) {
            if pack[0].committed_at.is_none() {
                gaps.extend(chunkcast_admin::gaps_among(pack, before));
            }
        }
        after = page.records.last().map(|record| record.chunk.id.clone());
        found.extend(
            page.records.into_iter().filter(|it| !it.placement.holders.iter().any(has_copy)),
        );
        if !page.more {
            return Ok((found, gaps));
        }
    }
}

/// The quotas from before new keys that the log lacks. `None` is one that was removed.
fn lost_quotas<'a>(
    client: &Client,
    void: &'a BTreeMap<Run, Quota>,
) -> Result<BTreeMap<&'a str, Option<u64>>> {
    if void.is_empty() {
        return Ok(BTreeMap::new());
    }
    let logged = block_on(client.quotas(""))?.into_iter().map(|it| (it.run, it.quota));
    let logged = BTreeMap::from_iter(logged);
    let is_lost = |(run, void): &(&Run, &Quota)| {
        logged.get(*run) < Some(void) && logged.get(*run).and_then(|it| it.bytes) != void.bytes
    };
    Ok(void.iter().filter(is_lost).map(|(run, it)| (run.prefix(), it.bytes)).collect())
}

fn strings(items: impl IntoIterator<Item = impl ToString>) -> Vec<String> {
    items.into_iter().map(|it| it.to_string()).collect()
}

/// For an election that was not held.
pub fn print_absent(servers: &[ServerId], disks: &[(ServerId, DiskNumber)]) -> Result<()> {
    let disks = strings(disks.iter().map(|(server, disk)| format!("{server}/disk:{disk}")));
    output::json(
        &json!({ "complete": false, "unheard_servers": strings(servers), "missing_disks": disks }),
    )
}

/// With `mends`, it first writes the empty chunks that stand for lost packs.
pub fn print(client: &Client, recovered: &Recovered, mends: bool, json: bool) -> Result<()> {
    let Recovered { status, unverified, void_quotas, .. } = recovered;
    let custody = &status.custody;
    let unheard = custody.recovery.as_ref().map_or(&custody.unheard, |it| &it.unheard);
    let complete = unfinished_recovery(custody).is_none() && custody.unheard.is_empty();
    let can_list = complete && custody.foreign.is_empty();
    let lacking = if can_list { Lacking::find(client, status, mends)? } else { Lacking::default() };
    let lost_quotas = lost_quotas(client, void_quotas)?;
    if json {
        let (steps, retirements): (Vec<_>, Vec<_>) =
            unverified.iter().partition(|it| matches!(it, Retirable::Step(_)));
        output::json(&json!({
            "founding": custody.founding.map(|founding| founding.to_string()),
            "complete": complete,
            "chunks": status.chunks,
            "retirements": custody.retirements,
            "unheard_servers": strings(unheard),
            "missing_disks": missing_disks(custody),
            "doubtful_runs": strings(&lacking.doubtful_runs),
            "chunks_without_a_copy": lacking.lost,
            "withheld_chunks": lacking.withheld,
            "files_that_lost_a_part": lacking.files.lost,
            "files_not_checked": lacking.files.unchecked,
            "unverified_retirements": strings(retirements),
            "unverified_stages": strings(steps),
            "unverified_quotas": lost_quotas,
            "unreadable_archives": [],
        }))?;
    } else {
        let mut ids = lacking.withheld.iter().chain(&lacking.lost).chain(&lacking.files.lost);
        ids.try_for_each(output::line)?;
    }
    output::note(format_args!(
        "The new log has {} chunks and {} retirements.",
        HumanCount(status.chunks),
        HumanCount(custody.retirements)
    ));
    lacking.explain();
    if !unverified.is_empty() {
        output::note(format_args!(
            "Not recovered: only one server has the orders for {}, and they have no valid signature. \
             Repeat any that are yours.",
            output::list(unverified)
        ));
    }
    for (prefix, bytes) in lost_quotas {
        let (order, verb) = match bytes {
            Some(bytes) => (format!("quota of {bytes} bytes"), "set"),
            None => ("removal of the quota".into(), "remove"),
        };
        output::note(format_args!(
            "Not recovered: the {order} on {prefix} was signed with keys since replaced. Repeat it \
             with `chunkcast quota {verb}`."
        ));
    }
    if !complete {
        let awaited = awaited(status).unwrap_or_default();
        return Err(Error::Unavailable)
            .context(format!("unknown IDs are still refused: {awaited}"));
    }
    if !unheard.is_empty() {
        let unheard = output::list(unheard);
        output::note(format_args!("Unheard: {unheard}. Their copies are adopted if they return."));
    }
    Ok(())
}
