//! Having the log record an archive that has been read back, with the run's other places.

use chunkcast_archive::{Archive, Layout, Source, Store};
use chunkcast_client::{Archived, Client, RunStage, RunState, RunStep};
use chunkcast_wire::{Chunk, MAX_PLACE_BYTES, OtherPlace};
use futures_util::{Stream, TryStreamExt, stream};

use crate::only_copies::{Retired, was_recovered};
use crate::{Error, Risks};

/// A place that has been proven, and what it is to become.
#[derive(Clone, Copy)]
pub struct Target<'a> {
    pub store: &'a Store,
    pub risks: Risks,
    /// Readers are to ask it first.
    pub is_first: bool,
}

/// The order follows from the state in which the work began, so the log drops it if another came first.
/// An evicted run counts as before.
pub async fn record(
    client: &Client,
    began: &RunState,
    archive: &Archive,
    to: Target<'_>,
) -> Result<Archived, Error> {
    let (run, is_evicted) = (&began.summary.run, began.summary.stage == RunStage::Evicted);
    let site = archive.store().site(&Layout::of(run)).await?;
    let mount = site.and_then(|it| it.mount.into_os_string().into_string().ok());
    let mut new = Archived {
        run: run.clone(),
        place: archive.place().to_string(),
        mount: mount.filter(|it| it != "/"),
        other_places: Vec::new(),
        manifest: archive.digest,
        chunks: archive.manifest.chunks,
        bytes: archive.manifest.bytes,
        serial: began.archive.as_ref().map_or(0, |it| it.serial).saturating_add(1),
    };
    let old = began.archive.as_ref().filter(|it| it.run == *run);
    if let Some(old) = old {
        let is_known = old.at_each_place().any(|it| it.place == new.place);
        if is_evicted && old.place != new.place {
            to.risks.check(client, archive.store(), run).await?;
        }
        if is_evicted || has_chunks_of(client, archive, old).await? {
            // An evicted run that comes to a new place has moved.
            let has_moved = is_evicted && to.is_first && !is_known;
            let others =
                old.at_each_place().skip(has_moved.into()).filter(|it| it.place != new.place);
            new.other_places = others.map(as_other).collect();
        }
        if is_evicted {
            (new.chunks, new.bytes) = (old.chunks, old.bytes);
        }
        if is_evicted && !to.is_first && old.place != new.place {
            let mut other_places = old.other_places.clone();
            other_places.retain(|it| it.place != new.place);
            other_places.insert(0, as_other(new.clone()));
            new = Archived { other_places, serial: new.serial, ..old.clone() };
        }
    }
    while new.place_and_mount().len() > MAX_PLACE_BYTES {
        match new.other_places.pop() {
            Some(it) => tracing::warn!(
                "readers of {run} will not turn to {}: its name is too long",
                it.place
            ),
            None if new.mount.take().is_some() => {}
            None => break,
        }
    }
    let is_same = |it: &Archived| {
        let has = |other| it.other_places.contains(other);
        (&it.place, it.manifest) == (&new.place, new.manifest)
            && (to.is_first || new.other_places.iter().all(has))
    };
    match old {
        Some(old) if is_same(old) => {}
        _ if is_evicted => client.take_step(RunStep::Evict(new.clone())).await?,
        _ => client.take_step(RunStep::Archive(new.clone())).await?,
    }
    match client.run_state(run.clone()).await?.archive {
        Some(now) if is_same(&now) => Ok(now),
        Some(other) => Err(Error::Overtaken(other.place)),
        None => Err(chunkcast_client::Error::Retired.into()),
    }
}

fn as_other(Archived { place, manifest, .. }: Archived) -> OtherPlace {
    OtherPlace { place, manifest }
}

/// Whether the two have the same chunks, but for those of retired runs.
async fn has_chunks_of(client: &Client, new: &Archive, old: &Archived) -> Result<bool, Error> {
    // In a log that `init` made, a sealed run neither gains nor loses a chunk.
    if new.digest == old.manifest || !was_recovered(client).await? {
        return Ok(true);
    }
    let retired = Retired::within(client, &old.run).await?;
    let compared = async {
        let old = Archive::recorded_within(old, client.timeout()).await?;
        let (mut ours, mut theirs) =
            (Box::pin(chunks(new, &retired)), Box::pin(chunks(&old, &retired)));
        loop {
            let (own, other) = (ours.try_next().await?, theirs.try_next().await?);
            if own != other || own.is_none() {
                return Ok::<_, chunkcast_archive::Error>(own == other);
            }
        }
    };
    Ok(compared.await == Ok(true))
}

fn chunks(
    archive: &Archive,
    retired: &Retired,
) -> impl Stream<Item = Result<Chunk, chunkcast_archive::Error>> {
    let pages = stream::try_unfold(0, move |number| async move {
        let Some(page) = archive.manifest.pages.get(number) else { return Ok(None) };
        let mut chunks =
            Vec::from_iter(archive.page(page, Source::Any).await?.into_iter().map(|it| it.chunk));
        chunks.dedup();
        chunks.retain(|it| !retired.covers(&it.id));
        Ok(Some((stream::iter(chunks.into_iter().map(Ok)), number + 1)))
    });
    pages.try_flatten()
}
