//! Freeing a run whose archive has just been found whole.

use chunkcast_archive::{Archive, Entry, Place, Source, Store};
use chunkcast_client::{Archived, Client, Run, RunStage, RunStep};
use futures_util::TryStreamExt;

use crate::{Error, plan};

/// The archive from which the run would be read once it is evicted.
pub async fn own_archive(client: &Client, run: &Run) -> Result<Archived, Error> {
    let state = client.run_state(run.clone()).await?;
    let is_empty = state.summary.chunks == 0 && state.summary.evicted_chunks == 0;
    match state.archive {
        Some(archived) if archived.run == *run => Ok(archived),
        Some(outer) => Err(Error::ArchivedWithin { run: run.clone(), outer: outer.run }),
        None if state.summary.stage == RunStage::Retired => {
            Err(chunkcast_client::Error::Retired.into())
        }
        None if is_empty => Err(chunkcast_client::Error::NotFound.into()),
        None => Err(Error::NotArchived(run.clone())),
    }
}

/// Reads the run's whole archive, and only if it has every chunk lets the servers delete theirs.
pub async fn evict(client: &Client, run: &Run) -> Result<Archived, Error> {
    let archived = own_archive(client, run).await?;
    let store = Store::open(Place::parse(&archived.place)?)?.with_patience(client.timeout());
    let archive = Archive::open(store, run, archived.manifest).await?;
    archive.verify().await?;
    has_every_chunk(&archive, client).await?;
    client.take_step(RunStep::Evict(archived.clone())).await?;
    let state = client.run_state(run.clone()).await?;
    match state.archive {
        Some(archived) if state.summary.stage == RunStage::Evicted => Ok(archived),
        Some(newer) => Err(Error::Overtaken(newer.place)),
        None => Err(chunkcast_client::Error::Retired.into()),
    }
}

/// After `recover`, a sealed run may have gained a chunk. It may also have a record with no bytes in
/// place of one, which is withheld or stands for a lost pack. The archive knows better then.
pub async fn has_every_chunk(archive: &Archive, client: &Client) -> Result<(), Error> {
    let (mut records, mut page) = (plan::records(client, &archive.manifest.run), Vec::new());
    while let Some(record) = records.try_next().await? {
        let (chunk, id) = (&record.chunk, &record.chunk.id);
        if page.last().is_none_or(|last: &Entry| last.chunk.id < *id)
            && let Some(next) = archive.pages_from(id.as_str()).first()
        {
            page = archive.page(next, Source::Any).await?;
        }
        let found = page.binary_search_by_key(&id, |it| &it.chunk.id);
        if !found.is_ok_and(|at| page[at].chunk == *chunk || chunk.size == 0) {
            return Err(Error::Incomplete(id.clone()));
        }
    }
    Ok(())
}
