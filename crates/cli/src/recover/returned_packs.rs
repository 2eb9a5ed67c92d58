//! Bringing back the packs of series that return after their links were adopted as empty chunks.
//!
//! A lost frame may have been put again meanwhile, with other bytes, and those must stay. So the pack's
//! frames are put as a writer would put them. A sealed run takes no new link, but has no writer either, so
//! there the pack takes its own link back, unless that would change a frame.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result};
use chunkcast_client::{ChunkId, Client, ClusterStatus, Error, Record, RunStage, ServerId};
use chunkcast_console::block_on;
use chunkcast_series::{Error as SeriesError, PackContents, Series};
use chunkcast_wire::{Digest, RecoveryRequest, RecoveryStep};

use super::report::find;
use crate::output;

/// Does so for the packs whose IDs start with `prefix`.
pub fn put_back(client: &Client, status: &ClusterStatus, prefix: &str) -> Result<()> {
    let empty = Digest::of(&[]);
    let is_lost =
        |it: &Record| it.chunk.digest == empty && Series::run_of_pack(&it.chunk.id).is_some();
    let lost = Vec::from_iter(find(client, prefix, is_lost)?.into_iter().map(|it| it.chunk.id));
    let mut returned = BTreeMap::<ChunkId, Vec<(ServerId, Record)>>::new();
    for server in status.servers.iter().filter(|it| it.up).map(|it| it.member.location.server) {
        let kept = block_on(client.kept_copies(server, &lost))
            .with_context(|| format!("cannot ask {server} for lost packs"))?;
        for record in kept.into_iter().filter(|it| it.chunk.size > 0) {
            returned.entry(record.chunk.id.clone()).or_default().push((server, record));
        }
    }
    // One that fails must not keep the others out.
    let results = Vec::from_iter(returned.iter().map(|(id, copies)| {
        put_one_back(client, copies).with_context(|| format!("cannot put {id} back"))
    }));
    results.into_iter().collect()
}

fn put_one_back(client: &Client, copies: &[(ServerId, Record)]) -> Result<()> {
    let record @ Record { chunk, .. } = &copies[0].1;
    let id = &chunk.id;
    let leave_out = |why: &str| {
        output::note(format_args!("{id} has returned, but {why}. Its copies are kept."));
        Ok(())
    };
    if copies.iter().any(|(_, other)| other.chunk != *chunk) {
        return leave_out("the servers differ about its bytes");
    }
    let pack = block_on(client.get_located_range(record, 0..u64::MAX))?;
    if Digest::of(&pack) != chunk.digest {
        return Err(Error::Unavailable.into());
    }
    let run = Series::run_of_pack(id).expect("only packs were asked for");
    let series = block_on(Series::open(client, run.clone()))?;
    let Ok(contents) = series.unpack(id, &pack) else {
        return leave_out("it does not fit the series' description");
    };
    let is_open = block_on(client.run_state(run))?.summary.stage == RunStage::Open;
    let numbers = Vec::from_iter(contents.frames.iter().map(|(number, _)| *number));
    let stored = block_on(series.read(contents.module, numbers))?;
    let changed = contents.frames.iter().zip(&stored).filter_map(|((number, first), now)| {
        now.as_ref().is_some_and(|now| now != first).then_some(*number)
    });
    let changed = Vec::from_iter(changed);
    if !changed.is_empty() {
        let numbers = output::list(&changed);
        output::note(format_args!(
            "These frames of {id} keep the other bytes that they were given since: {numbers}."
        ));
    }
    let missing = stored.iter().filter(|it| it.is_none()).count();
    if missing == 0 {
        return Ok(());
    } else if is_open {
        put_frames(&series, &contents)?;
    } else if changed.is_empty() {
        let step = RecoveryStep::ReturnLink(chunk.clone(), copies.iter().map(|it| it.0).collect());
        block_on(client.recovery(None, RecoveryRequest::Step(step)))?;
        block_on(client.put(id.clone(), pack)).map_err(|it| it.error)?;
    } else {
        return leave_out("it would change frames of a sealed run");
    }
    output::note(format_args!("Put back {missing} frames of {id}, which has returned."));
    Ok(())
}

fn put_frames(series: &Series, PackContents { module, frames }: &PackContents) -> Result<()> {
    let failure = Arc::new(OnceLock::new());
    let first_failure = failure.clone();
    let writer = series.writer(move |answers| match answers.result {
        Ok(_) | Err(SeriesError::Conflict(_)) => {}
        Err(error) => _ = first_failure.set(error),
    })?;
    frames.iter().try_for_each(|(number, bytes)| writer.put(*module, *number, bytes, 0))?;
    drop(writer);
    failure.get().cloned().map_or(Ok(()), |error| Err(error.into()))
}
