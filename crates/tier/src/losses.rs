//! Noticing that `recover` has left a run with less than its archive has.
//!
//! That archive then has the only copy of some chunks, and a newer one would hide them for ever.

use chunkcast_archive::{Archive, Source};
use chunkcast_client::{Archived, Client, Run, RunStage};
use futures_util::TryStreamExt;

use crate::{Error, plan};

/// Fails if the run's archive, or that of a run within it, has a chunk that the cluster lacks.
pub async fn check(client: &Client, run: &Run) -> Result<(), Error> {
    if client.status().await?.custody.founding.is_some_and(|it| it.recoveries == 0) {
        return Ok(());
    }
    let mut next = Some(run.clone());
    while let Some(one) = next {
        check_archive_of(client, &one).await?;
        next = client.archived_run(run.clone(), one).await?;
    }
    Ok(())
}

async fn check_archive_of(client: &Client, run: &Run) -> Result<(), Error> {
    let state = client.run_state(run.clone()).await?;
    let (RunStage::Archived, Some(archived)) = (state.summary.stage, state.archive) else {
        return Ok(());
    };
    let has_lost = match has_more_of(client, run, &archived).await {
        // An archive that is gone must be replaceable, so its counts have to do.
        Err(Error::Archive(_)) => {
            let it = client.run_state(archived.run.clone()).await?.summary;
            (it.chunks + it.evicted_chunks < archived.chunks
                || it.bytes + it.evicted_bytes < archived.bytes)
                && client.first_retired_run(archived.run.prefix()).await?.is_none()
        }
        compared => compared?,
    };
    if has_lost { Err(Error::Shrunk { run: archived.run, place: archived.place }) } else { Ok(()) }
}

async fn has_more_of(client: &Client, run: &Run, archived: &Archived) -> Result<bool, Error> {
    let (archive, mut records) = (Archive::recorded(archived).await?, plan::records(client, run));
    let mut held = records.try_next().await?;
    for page in archive.pages_from(run.prefix()) {
        let chunks = archive.page(page, Source::Any).await?.into_iter().map(|it| it.chunk);
        for chunk in Vec::from_iter(chunks.filter(|it| it.id.as_str().starts_with(run.prefix()))) {
            while held.as_ref().is_some_and(|it| it.chunk.id < chunk.id) {
                held = records.try_next().await?;
            }
            if held.as_ref().is_none_or(|it| it.chunk != chunk)
                && client.locate(chunk.id).await.err() != Some(chunkcast_client::Error::Retired)
            {
                return Ok(true);
            }
        }
        if !page.last_id.as_str().starts_with(run.prefix()) {
            break;
        }
    }
    Ok(false)
}
