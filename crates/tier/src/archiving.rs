//! Sealing a run, having it copied, and recording that.

use std::sync::Arc;

use chunkcast_archive::Error::{Damaged, Missing};
use chunkcast_archive::{Archive, Layout, Place, Store};
use chunkcast_client::{Archived, Client, Run, RunStage, RunState, RunStep};
use chunkcast_wire::{Digest, MAX_PLACE_BYTES};

use crate::copying::Copier;
use crate::only_copies::OnlyCopies;
use crate::{Error, Progress, Risks, mounts};

/// What to do if a recorded archive may have only copies, and cannot be read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Unreadable {
    Refuse,
    GiveUp,
}

/// Finds out, while nothing is final yet, whether `place` is the one that is meant and takes objects.
pub async fn prove(client: &Client, run: &Run, place: &Place) -> Result<Store, Error> {
    // The log would let an admin of some runs seal this one, for ever, and refuse only the record.
    if client.grant().is_some_and(|grant| !grant.covers("")) {
        return Err(chunkcast_client::Error::Denied.into());
    }
    let store = Store::open(place.clone(), client.timeout())?;
    let layout = Layout::of(run);
    if let Some(site) = store.site(&layout).await? {
        mounts::check(client, &store, &site).await?;
        if site.is_borrowed {
            let (folder, mark) = (site.folder, place.name_of(layout.folder()));
            return Err(Error::Borrowed { folder, mark });
        }
    }
    let state = client.run_state(run.clone()).await?;
    if state.summary.stage == RunStage::Open
        && state.summary.chunks + state.summary.evicted_chunks > 0
    {
        // While the run is open, what only that archive has can still be put back.
        if state.summary.chunks > 0
            && let latest @ Some(_) = latest(&store, run).await?
        {
            OnlyCopies::find(client, &state, (&store, latest)).await?;
        }
        store.prepare().await?;
        store.has_conditional_writes(&layout).await?;
    }
    Ok(store)
}

/// Seals a run, and returns once the log has recorded an archive of it at `place`.
///
/// If that is its archive already, damaged objects are written again. Otherwise no file with other
/// bytes is replaced. An evicted run is copied from its old archive, and then reads from the new one.
/// So do the evicted runs within it. `risks` concerns only those.
pub async fn archive(
    client: &Client,
    run: &Run,
    (place, risks): (&Place, Risks),
    unreadable: Unreadable,
    progress: Arc<Progress>,
) -> Result<Archived, Error> {
    let before = client.run_state(run.clone()).await?.archive;
    let store = prove(client, run, place).await?;
    let to = (&store, risks);
    client.seal(run.clone()).await?;
    // The run is listed through the archives of its evicted runs, whose old places may be gone.
    for (stage, inner) in archives_within(client, run).await? {
        if stage == RunStage::Evicted && inner.place != place.to_string() {
            let state = client.run_state(inner.run.clone()).await?;
            if state.archive.as_ref() == Some(&inner)
                && let Some(copy) = whole_copy(&store, &inner).await?
            {
                record(client, &state, (&copy, risks)).await?;
            }
        }
    }
    let state = client.run_state(run.clone()).await?;
    if state.archive != before
        && let Some(other) = state.archive.as_ref().filter(|it| it.run == *run)
        && other.place != place.to_string()
    {
        return Err(Error::Overtaken(other.place.clone()));
    }
    let archived = archive_sealed(client, state, to, unreadable, progress.clone()).await?;
    for (stage, inner) in archives_within(client, run).await? {
        if stage == RunStage::Evicted && inner.place != archived.place {
            let state = client.run_state(inner.run).await?;
            archive_sealed(client, state, to, unreadable, progress.clone()).await?;
        }
    }
    Ok(archived)
}

/// Those that the runs within this one have of their own, with the stages of those runs.
pub async fn archives_within(
    client: &Client,
    run: &Run,
) -> Result<Vec<(RunStage, Archived)>, Error> {
    let (mut found, mut after) = (Vec::new(), run.clone());
    while let Some(inner) = client.archived_run(run.clone(), after).await? {
        let RunState { summary, archive } = client.run_state(inner.clone()).await?;
        found.extend(archive.filter(|it| it.run == inner).map(|it| (summary.stage, it)));
        after = inner;
    }
    Ok(found)
}

/// `None` if it names nothing.
async fn latest(store: &Store, run: &Run) -> Result<Option<Digest>, Error> {
    match Archive::find_latest(store, run).await.1 {
        Err(Missing(_) | Damaged(_)) => Ok(None),
        digest => Ok(Some(digest?)),
    }
}

/// A whole copy of the very same archive needs nothing from the old place.
async fn whole_copy(store: &Store, old: &Archived) -> Result<Option<Archive>, Error> {
    if latest(store, &old.run).await? == Some(old.manifest)
        && let Ok(copy) = Archive::open(store.clone(), &old.run, old.manifest).await
        && copy.verify().await.is_ok()
    {
        return Ok(Some(copy));
    }
    Ok(None)
}

async fn archive_sealed(
    client: &Client,
    state: RunState,
    (store, risks): (&Store, Risks),
    unreadable: Unreadable,
    progress: Arc<Progress>,
) -> Result<Archived, Error> {
    let run = &state.summary.run;
    let before = latest(store, run).await?;
    let (is_evicted, layout) = (state.summary.stage == RunStage::Evicted, Layout::of(run));
    let mut mended = None;
    if let Some(old) = &state.archive {
        if is_evicted && old.run != *run {
            return Err(Error::EvictedWithin { run: run.clone(), outer: old.run.clone() });
        }
        if is_evicted && let Some(copy) = whole_copy(store, old).await? {
            return record(client, &state, (&copy, risks)).await;
        }
        if old.place == store.place().to_string() {
            // The place may have been emptied since, and filled by another cluster.
            let latest = Archive::latest(store.clone(), &old.run).await;
            mended = latest.ok().filter(|it| it.digest == old.manifest);
        }
    }
    let mut only_copies = OnlyCopies::find(client, &state, (store, before)).await?;
    let mut unchecked = std::mem::take(&mut only_copies.unchecked);
    unchecked
        .retain(|it| unreadable == Unreadable::Refuse || !matches!(it.1, Error::Unchecked { .. }));
    let has_only_copies = is_evicted || only_copies.entries().next().is_some();

    store.prepare().await?;
    store.remove_drafts(layout.clone()).await;
    let copier = Arc::new(Copier {
        client: client.clone(),
        store: store.clone(),
        layout: layout.clone(),
        mended,
        only_copies: Arc::new(only_copies),
        progress,
    });
    let text = copier.copy_run(run).await?.encode();
    let manifest = Digest::of(&text);
    // An archive with the same manifest has the same IDs, whatever has become of it.
    if let Some((_, refusal)) = unchecked.into_iter().find(|it| it.0 != manifest) {
        return Err(refusal);
    }
    copier.keep_text(&layout.manifest(manifest), text, async { true }).await?;
    store.sync_names().await?;
    let is_as_compared =
        async { latest(store, run).await.is_ok_and(|now| [before, Some(manifest)].contains(&now)) };
    let (key, _) = Archive::find_latest(store, run).await;
    copier.keep_text(&key, format!("{manifest}\n").into(), is_as_compared).await?;
    store.sync_names().await?;
    store.remove_drafts(layout).await;
    let archive = Archive::open(store.clone(), run, manifest).await?;
    // Each object was read back when it was written, but that may be long ago.
    if has_only_copies {
        archive.verify().await?;
    }
    record(client, &state, (&archive, risks)).await
}

/// The order follows from the state in which the work began, so the log drops it if another came first.
/// An evicted run counts as before.
async fn record(
    client: &Client,
    began: &RunState,
    (archive, risks): (&Archive, Risks),
) -> Result<Archived, Error> {
    let site = archive.store().site(&Layout::of(&began.summary.run)).await?;
    let mount = site.and_then(|it| it.mount.into_os_string().into_string().ok());
    let mut new = Archived {
        run: began.summary.run.clone(),
        place: archive.place().to_string(),
        mount: mount.filter(|it| it != "/"),
        manifest: archive.digest,
        chunks: archive.manifest.chunks,
        bytes: archive.manifest.bytes,
        serial: began.archive.as_ref().map_or(0, |it| it.serial).saturating_add(1),
    };
    if new.place_and_mount().len() > MAX_PLACE_BYTES {
        new.mount = None;
    }
    let is_same = |it: &Archived| {
        (it.place.clone(), it.manifest) == (archive.place().to_string(), archive.digest)
    };
    match &began.archive {
        Some(old) if is_same(old) => {}
        Some(old) if began.summary.stage == RunStage::Evicted => {
            if old.place != new.place {
                risks.check(client, archive.store(), &new.run).await?;
            }
            (new.chunks, new.bytes) = (old.chunks, old.bytes);
            client.take_step(RunStep::Evict(new)).await?
        }
        _ => client.take_step(RunStep::Archive(new)).await?,
    }
    match client.run_state(began.summary.run.clone()).await?.archive {
        Some(now) if is_same(&now) => Ok(now),
        Some(other) => Err(Error::Overtaken(other.place)),
        None => Err(chunkcast_client::Error::Retired.into()),
    }
}
