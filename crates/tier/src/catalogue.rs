//! What only the catalogue knows of archives: those that were replaced, and those of retired runs.

use chunkcast_client::{Archived, Client, RunStage};
use chunkcast_wire::{CatalogueEntry, Digest};

use crate::Error;

/// Visits every archive that was ever recorded, oldest first. The catalogue tells of them even in
/// doubtful runs.
pub async fn for_each_archive(
    client: &Client,
    mut visit: impl FnMut(&Archived),
) -> Result<(), Error> {
    for_each_entry(client, |it| {
        it.fact.order().and_then(|it| it.target.archive()).into_iter().for_each(&mut visit)
    })
    .await
}

async fn for_each_entry(
    client: &Client,
    mut visit: impl FnMut(&CatalogueEntry),
) -> Result<(), Error> {
    let mut read = 0;
    loop {
        let entries = client.catalogue(read).await?;
        if entries.is_empty() {
            return Ok(());
        }
        read += entries.len() as u64;
        entries.iter().for_each(&mut visit);
    }
}

/// Whether the archive with this manifest is known to have the chunks of the `evicted` one. Each has
/// that was recorded by the log that `init` made, if that log evicted the run.
pub async fn had_same_chunks(
    client: &Client,
    evicted: &Archived,
    manifest: Digest,
) -> Result<bool, Error> {
    let (mut was_recorded, mut was_evicted) = (false, false);
    for_each_entry(client, |entry| {
        if let Some(order) = entry.fact.order().filter(|_| entry.recoveries == 0)
            && let Some(archive) = order.target.archive().filter(|it| it.run == evicted.run)
        {
            was_recorded |= archive.manifest == manifest;
            was_evicted |= order.target.stage() == RunStage::Evicted;
        }
    })
    .await?;
    Ok(was_recorded && was_evicted)
}
