//! Noticing that `recover` has left a run with less than its archive has.
//!
//! That archive then has the only copy of some chunks, and a newer one would hide them for ever.

use std::collections::BTreeMap;

use chunkcast_archive::{Archive, Entry, Source};
use chunkcast_client::{Bytes, ChunkId, Client, Record, Run, RunStage};
use futures_util::TryStreamExt;

use crate::evicting::has_every_chunk;
use crate::{Error, plan};

/// Fails if the run's archive, or that of a run within it, has a chunk that the cluster lacks, unless
/// that must be salvaged.
pub async fn check(client: &Client, run: &Run) -> Result<Option<Salvage>, Error> {
    if client.status().await?.custody.founding.is_some_and(|it| it.recoveries == 0) {
        return Ok(None);
    }
    let salvage = match check_archive_of(client, run).await {
        Err(shrunk @ Error::Shrunk { .. }) => {
            Some(Salvage::of(client, run).await.ok().flatten().ok_or(shrunk)?)
        }
        checked => checked.map(|()| None)?,
    };
    let mut next = client.archived_run(run.clone(), run.clone()).await?;
    while let Some(one) = next {
        check_archive_of(client, &one).await?;
        next = client.archived_run(run.clone(), one).await?;
    }
    Ok(salvage)
}

async fn check_archive_of(client: &Client, run: &Run) -> Result<(), Error> {
    let state = client.run_state(run.clone()).await?;
    let (RunStage::Archived, Some(archived)) = (state.summary.stage, state.archive) else {
        return Ok(());
    };
    let first = async { lacked(client, run, &Archive::recorded(&archived).await?, 1).await };
    let has_lost = match first.await {
        // An archive that is gone must be replaceable, so its counts have to do.
        Err(Error::Archive(_)) => {
            let it = client.run_state(archived.run.clone()).await?.summary;
            (it.chunks + it.evicted_chunks < archived.chunks
                || it.bytes + it.evicted_bytes < archived.bytes)
                && client.first_retired_run(archived.run.prefix()).await?.is_none()
        }
        first => !first?.is_empty(),
    };
    if has_lost { Err(Error::Shrunk { run: archived.run, place: archived.place }) } else { Ok(()) }
}

/// The archive's entries for the first `limit` chunks that the cluster lacks.
async fn lacked(
    client: &Client,
    run: &Run,
    archive: &Archive,
    limit: usize,
) -> Result<BTreeMap<ChunkId, Entry>, Error> {
    let (mut lacked, mut records) = (BTreeMap::new(), plan::records(client, run));
    let mut held = records.try_next().await?;
    for page in archive.pages_from(run.prefix()) {
        for entry in archive.page(page, Source::Any).await? {
            let id = &entry.chunk.id;
            while held.as_ref().is_some_and(|it| it.chunk.id < *id) {
                held = records.try_next().await?;
            }
            if id.as_str().starts_with(run.prefix())
                && held.as_ref().is_none_or(|it| it.chunk != entry.chunk)
                && client.locate(id.clone()).await.err() != Some(chunkcast_client::Error::Retired)
            {
                lacked.insert(id.clone(), entry);
                if lacked.len() == limit {
                    return Ok(lacked);
                }
            }
        }
        if !page.last_id.as_str().starts_with(run.prefix()) {
            break;
        }
    }
    Ok(lacked)
}

/// What only a run's archive has, where the cluster has chunks that the archive lacks too. Neither can
/// then stand for the other, so the next archive is made from both.
pub struct Salvage {
    archive: Archive,
    entries: BTreeMap<ChunkId, Entry>,
}

impl Salvage {
    /// `None` if the run can be evicted as it is.
    async fn of(client: &Client, run: &Run) -> Result<Option<Salvage>, Error> {
        let archive = Archive::recorded(&crate::own_archive(client, run).await?).await?;
        match has_every_chunk(&archive, client).await {
            Err(Error::Incomplete(_)) => {}
            compared => return compared.map(|()| None),
        }
        let entries = lacked(client, run, &archive, usize::MAX).await?;
        Ok(Some(Salvage { archive, entries }))
    }

    /// The records of both, in order of ID.
    pub async fn records(&self, client: &Client) -> Result<Vec<Record>, Error> {
        let mut all = Vec::from_iter(self.entries.values().map(Entry::record));
        let mut held = plan::records(client, &self.archive.manifest.run);
        while let Some(record) = held.try_next().await? {
            if !self.entries.contains_key(&record.chunk.id) {
                plan::check_decided(&record)?;
                all.push(record);
            } else if record.chunk.size > 0 {
                return Err(Error::Rivals(record.chunk.id));
            }
        }
        all.sort_by(|one, other| one.chunk.id.cmp(&other.chunk.id));
        Ok(all)
    }

    pub async fn read(&self, id: &ChunkId) -> Option<Result<Bytes, Error>> {
        Some(self.archive.read(self.entries.get(id)?).await.map_err(Error::from))
    }
}
