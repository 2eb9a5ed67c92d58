//! Sealing a run, having it copied, and recording that.

use std::sync::Arc;

use chunkcast_archive::Error::{Damaged, Missing, Unreadable as BadData};
use chunkcast_archive::{Archive, Layout, Place, Store};
use chunkcast_client::{Archived, Client, Run, RunStage, RunState};
use chunkcast_wire::Digest;

use crate::copying::Copier;
use crate::only_copies::{OnlyCopies, Retired};
use crate::recording::{Target, record};
use crate::{Error, Progress, Risks, catalogue, mounts, retired_archives};

/// How often a copy is begun, if runs within its own are retired meanwhile.
const MAX_BEGINNINGS: usize = 8;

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
    let (layout, state) = (Layout::of(run), client.run_state(run.clone()).await?);
    check_is_not_evicted_within(&state)?;
    if let Some(site) = store.site(&layout).await? {
        store.stay_on(&site);
        mounts::check(client, &store, &site).await?;
        if site.is_borrowed {
            let (folder, mark) = (site.folder, place.name_of(layout.folder()));
            return Err(Error::Borrowed { folder, mark });
        }
    }
    // The mark is made only here, just after the mount was seen. Nothing is written where it is missing.
    match state.summary.stage {
        RunStage::Open if state.summary.chunks + state.summary.evicted_chunks > 0 => {
            store.prepare().await?;
            // While the run is open, what only that archive has can still be put back.
            if state.summary.chunks > 0
                && let latest @ Some(_) = latest(&store, run).await?
            {
                OnlyCopies::find(client, &state, (&store, latest)).await?;
            }
            store.has_conditional_writes(&layout).await?;
        }
        RunStage::Open | RunStage::Retired => {}
        // A whole copy may lie on a medium that takes no write.
        stage => match store.prepare().await {
            Err(_) if stage == RunStage::Evicted && latest(&store, run).await?.is_some() => {}
            prepared => prepared?,
        },
    }
    Ok(store)
}

fn check_is_not_evicted_within(RunState { summary, archive }: &RunState) -> Result<(), Error> {
    match archive.as_ref().filter(|it| summary.stage == RunStage::Evicted && it.run != summary.run)
    {
        Some(it) => Err(Error::EvictedWithin { run: summary.run.clone(), outer: it.run.clone() }),
        None => Ok(()),
    }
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
    let to = Target { store: &store, risks, is_first: true };
    client.seal(run.clone()).await?;
    // The run is listed through the archives of its evicted runs, whose old places may be gone.
    for (stage, inner) in archives_within(client, run).await? {
        if stage == RunStage::Evicted && inner.place != place.to_string() {
            let state = client.run_state(inner.run.clone()).await?;
            if state.archive.as_ref() == Some(&inner)
                && let Some(copy) = whole_copy(client, &store, &inner).await?
            {
                record(client, &state, &copy, to).await?;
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
    retired_archives::take_along(client, &archived, &store, progress).await?;
    Ok(archived)
}

/// Writes or mends an evicted run's archive at `place`, and leaves the place that readers ask first.
/// Any other run is left alone, since the record of an archive would close it.
pub async fn add_place(
    client: &Client,
    run: &Run,
    (place, risks): (&Place, Risks),
    progress: Arc<Progress>,
) -> Result<(), Error> {
    let store = prove(client, run, place).await?;
    let to = Target { store: &store, risks, is_first: false };
    let state = client.run_state(run.clone()).await?;
    if state.summary.stage == RunStage::Evicted {
        archive_sealed(client, state, to, Unreadable::Refuse, progress).await?;
    }
    Ok(())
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
pub async fn latest(store: &Store, run: &Run) -> Result<Option<Digest>, Error> {
    match Archive::find_latest(store, run).await.1 {
        Err(Missing(_) | Damaged(_) | BadData { .. }) => Ok(None),
        digest => Ok(Some(digest?)),
    }
}

/// A whole copy of an evicted run's archive needs nothing from the old place.
async fn whole_copy(
    client: &Client,
    store: &Store,
    old: &Archived,
) -> Result<Option<Archive>, Error> {
    let Some(digest) = latest(store, &old.run).await? else { return Ok(None) };
    if digest != old.manifest {
        let is_signed = old.other_places.iter().any(|it| it.manifest == digest)
            || catalogue::had_same_chunks(client, old, digest).await?;
        // It may lack retired runs, which are then taken from the old place while that has them.
        let may_lack_some = async || {
            let has_retired = client.first_retired_run(old.run.prefix()).await?.is_some();
            Ok::<_, Error>(
                has_retired && Archive::recorded_within(old, client.timeout()).await.is_ok(),
            )
        };
        if !is_signed || may_lack_some().await? {
            return Ok(None);
        }
    }
    match Archive::open(store.clone(), &old.run, digest).await {
        Ok(copy) if copy.verify().await.is_ok() => Ok(Some(copy)),
        _ => Ok(None),
    }
}

async fn archive_sealed(
    client: &Client,
    state: RunState,
    to: Target<'_>,
    unreadable: Unreadable,
    progress: Arc<Progress>,
) -> Result<Archived, Error> {
    check_is_not_evicted_within(&state)?;
    if let Some(old) = state.archive.as_ref().filter(|_| state.summary.stage == RunStage::Evicted)
        && let Some(copy) = whole_copy(client, to.store, old).await?
    {
        return record(client, &state, &copy, to).await;
    }
    for _ in 0..MAX_BEGINNINGS {
        let retired = Retired::within(client, &state.summary.run).await?;
        match write(client, (&state, &retired), to.store, unreadable, progress.clone()).await {
            Ok(archive) => return record(client, &state, &archive, to).await,
            Err(Error::Cluster(_) | Error::Changed)
                if Retired::within(client, &state.summary.run).await? != retired => {}
            Err(error) => return Err(error),
        }
    }
    Err(Error::Changed)
}

/// Makes the run's latest archive in `store`, unless other runs within it are `retired` by then.
async fn write(
    client: &Client,
    (state, retired): (&RunState, &Retired),
    store: &Store,
    unreadable: Unreadable,
    progress: Arc<Progress>,
) -> Result<Archive, Error> {
    let run = &state.summary.run;
    let before = latest(store, run).await?;
    let (is_evicted, layout) = (state.summary.stage == RunStage::Evicted, Layout::of(run));
    let mut mended = None;
    if let Some(old) = &state.archive {
        // The place may have been emptied since, and filled by another cluster.
        let latest = Archive::latest(store.clone(), &old.run).await.ok();
        mended = latest.filter(|it| old.at_each_place().any(|own| own.manifest == it.digest));
    }
    let mut only_copies = OnlyCopies::find(client, state, (store, before)).await?;
    let mut unchecked = std::mem::take(&mut only_copies.unchecked);
    unchecked
        .retain(|it| unreadable == Unreadable::Refuse || !matches!(it.1, Error::Unchecked { .. }));
    let has_only_copies = is_evicted || only_copies.entries().next().is_some();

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
    // The listing has left such a run out, although the archive before has its only copy.
    if Retired::within(client, run).await? != *retired {
        return Err(Error::Changed);
    }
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
    Ok(archive)
}
