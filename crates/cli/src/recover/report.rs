//! What a recovery could not bring back, and adopting what it has withheld.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use chunkcast_admin::status::custody::{awaited, missing_disks, unfinished_recovery};
use chunkcast_client::{ChunkId, Client, ClusterStatus, Error, Record, Run, ServerId};
use chunkcast_console::block_on;
use chunkcast_wire::{
    Digest, Holder, MAX_STEP_IDS, RecoveryRequest, RecoveryStage, RecoveryStatus, RecoveryStep,
    Retirable, WITHHELD_DIGEST,
};
use indicatif::HumanCount;
use serde_json::json;

use super::archives;
use crate::{lost_files, output};

pub fn find(
    client: &Client,
    prefix: &str,
    is_wanted: impl Fn(&Record) -> bool,
) -> Result<Vec<Record>> {
    let (mut found, mut after) = (Vec::new(), None);
    loop {
        let page = block_on(client.list_held(prefix, after))?;
        after = page.records.last().map(|record| record.chunk.id.clone());
        found.extend(page.records.into_iter().filter(&is_wanted));
        if !page.more {
            return Ok(found);
        }
    }
}

fn is_withheld(record: &Record) -> bool {
    record.chunk.digest == WITHHELD_DIGEST
}

fn ids(records: Vec<Record>) -> Vec<ChunkId> {
    records.into_iter().map(|it| it.chunk.id).collect()
}

/// Adopts the withheld chunks with these prefixes, if the log is open.
pub fn adopt(
    client: &Client,
    status: &ClusterStatus,
    prefixes: &[String],
    follows_a_loss: bool,
) -> Result<()> {
    // One that fails must not keep the others out.
    let mut results = Vec::new();
    for prefix in prefixes.iter().filter(|_| unfinished_recovery(&status.custody).is_none()) {
        let withheld = ids(find(client, prefix, is_withheld)?);
        for page in withheld.chunks(MAX_STEP_IDS) {
            let step = RecoveryStep::AdoptWithheld(page.into());
            block_on(client.recovery(None, RecoveryRequest::Step(step)))?;
        }
        let count = HumanCount(withheld.len() as u64);
        output::note(format_args!("Adopted {count} withheld chunks that begin with {prefix:?}."));
        results.push(super::returned::put_back(client, status, prefix, follows_a_loss));
    }
    results.into_iter().collect()
}

/// An adopted gap of a series is an empty chunk, which needs no copy to be written again.
fn restore_if_empty(client: &Client, Record { chunk, .. }: &Record) -> bool {
    chunk.digest == Digest::of(&[]) && block_on(client.put(chunk.id.clone(), Vec::new())).is_ok()
}

/// The chunks that have a record and no reported copy: those that are withheld, and the others.
fn chunks_without_a_copy(client: &Client, status: &ClusterStatus) -> Result<[Vec<ChunkId>; 2]> {
    if status.healing.short[0] == 0 {
        return Ok(Default::default());
    }
    let members =
        status.servers.iter().map(|it| (it.member.location.server, it.member.incarnations));
    let members = BTreeMap::from_iter(members);
    let has_copy =
        |it: &Holder| members.get(&it.server).is_some_and(|disks| disks.contains(it.incarnation));
    let lacking = find(client, "", |it| !it.placement.holders.iter().any(has_copy))?;
    let (withheld, mut lost): (Vec<_>, Vec<_>) = lacking.into_iter().partition(is_withheld);
    lost.retain(|it| !restore_if_empty(client, it));
    Ok([withheld, lost].map(ids))
}

pub fn print(
    client: &Client,
    status: &ClusterStatus,
    inherited: &archives::Inherited,
    lost_quotas: &[(&Run, Option<u64>)],
    json: bool,
) -> Result<()> {
    let (complete, unheard) = match &status.custody.recovery {
        Some(RecoveryStatus { stage, unheard, .. }) => {
            (*stage == RecoveryStage::Complete, &unheard[..])
        }
        None => (status.custody.unheard.is_empty(), &status.custody.unheard[..]),
    };
    let can_list = complete && status.custody.foreign.is_empty();
    let [withheld, lost] =
        if can_list { chunks_without_a_copy(client, status)? } else { Default::default() };
    let mut files = if can_list { lost_files::find(client, "")? } else { Default::default() };
    lost_files::remember(client, &files.holes)?;
    files.lost.retain(|id| lost.binary_search(id).is_err() && withheld.binary_search(id).is_err());
    let names = |servers: &[ServerId]| Vec::from_iter(servers.iter().map(ToString::to_string));
    let (steps, retirements): (Vec<_>, Vec<_>) =
        inherited.unverified.iter().partition(|it| matches!(it, Retirable::Step(_)));
    if json {
        output::json(&json!({
            "founding": status.custody.founding.map(|founding| founding.to_string()),
            "complete": complete,
            "chunks": status.chunks,
            "retirements": status.custody.retirements,
            "unheard_servers": names(unheard),
            "missing_disks": missing_disks(&status.custody),
            "chunks_without_a_copy": lost,
            "withheld_chunks": withheld,
            "files_that_lost_a_part": files.lost,
            "files_not_checked": files.unchecked,
            "unverified_retirements": Vec::from_iter(retirements.iter().map(ToString::to_string)),
            "unverified_stages": Vec::from_iter(steps.iter().map(ToString::to_string)),
            "unverified_quotas": BTreeMap::from_iter(lost_quotas.iter().map(|(run, bytes)| (run.prefix(), bytes))),
            "unreadable_archives": names(&inherited.unreadable),
        }))?;
    } else {
        withheld.iter().chain(&lost).chain(&files.lost).try_for_each(output::line)?;
    }
    output::note(format_args!(
        "The new log has {} chunks and {} retirements.",
        HumanCount(status.chunks),
        HumanCount(status.custody.retirements)
    ));
    if !withheld.is_empty() {
        output::note(format_args!(
            "Withheld: the first {} IDs listed have copies that may be the last of a chunk, or the \
             bytes of a refused write, or they are packs that are missing from a series. They answer \
             `unavailable`, like the frames behind such a pack. If no writer offered two contents \
             for one ID or frame, take them with `chunkcast recover --adopt PREFIX`.",
            HumanCount(withheld.len() as u64)
        ));
    }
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
    if !steps.is_empty() {
        output::note(format_args!(
            "Not recovered: the stages of {} have no valid signature. Seal or archive those runs again.",
            output::list(&steps)
        ));
    }
    if !retirements.is_empty() {
        output::note(format_args!(
            "Not recovered: the retirements of {} have no valid signature, so those names are free again.",
            output::list(&retirements)
        ));
    }
    for (run, bytes) in lost_quotas {
        let (order, verb) = match bytes {
            Some(bytes) => (format!("quota of {bytes} bytes"), "set"),
            None => ("removal of the quota".into(), "remove"),
        };
        output::note(format_args!(
            "Not recovered: the {order} on {} was signed with keys since replaced. Repeat it with \
             `chunkcast quota {verb}`.",
            run.prefix()
        ));
    }
    if !inherited.overtaken.is_empty() {
        output::note(format_args!(
            "Not recovered: the retirements of {} came after those names were free again.",
            output::list(&inherited.overtaken)
        ));
    }
    if !inherited.unreadable.is_empty() {
        output::note(format_args!(
            "The retirements archived on {} could not be read; any that only they knew are forgotten.",
            output::list(&inherited.unreadable)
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
