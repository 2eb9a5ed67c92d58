//! Taking along the archives of inner runs, where they have the only copies of retired runs.
//!
//! The log takes no order for a retired run. So such an archive is copied as it is, and is found again
//! by its manifest, at the places that the run around it has had.

use std::collections::BTreeMap;
use std::sync::Arc;

use chunkcast_archive::{Archive, Entry, Layout, Source, Store};
use chunkcast_client::{Archived, Client, Run};

use crate::archiving::latest;
use crate::catalogue::for_each_archive;
use crate::copying::Copier;
use crate::evicting::Search;
use crate::only_copies::Retired;
use crate::{Error, Progress};

/// `outer` has just been recorded, in `store`. An archive that cannot be read is named in a warning,
/// since its files may have been deleted on purpose.
pub async fn take_along(
    client: &Client,
    outer: &Archived,
    store: &Store,
    progress: Arc<Progress>,
) -> Result<(), Error> {
    let retired = Retired::within(client, &outer.run).await?;
    if retired.runs().is_empty() {
        return Ok(());
    }
    let (mut inner, mut outer_places) = (BTreeMap::<Run, Archived>::new(), Vec::new());
    for_each_archive(client, |it| {
        let holds_retired =
            || retired.covers(&it.run.first_id()) || retired.has_one_within(&it.run);
        if outer.run.prefix().starts_with(it.run.prefix()) {
            outer_places.retain(|place| *place != it.place);
            outer_places.push(it.place.clone());
        } else if it.run.prefix().starts_with(outer.run.prefix()) && holds_retired() {
            inner.insert(it.run.clone(), it.clone());
        }
    })
    .await?;
    let new = Archive::open(store.clone(), &outer.run, outer.manifest).await?;
    for archived in inner.into_values() {
        let (run, place) = (&archived.run, &archived.place);
        let here = latest(store, run).await?;
        if archived.at_each_place().any(|it| Some(it.manifest) == here) || *place == outer.place {
            continue;
        }
        let copied = async {
            let old = find(client, &archived, &outer_places).await?;
            if has_more(&old, &new, &retired).await? {
                let copier = Copier {
                    client: client.clone(),
                    store: store.clone(),
                    layout: Layout::of(run),
                    mended: None,
                    only_copies: Arc::default(),
                    progress: progress.clone(),
                };
                return Ok(Some(copier.copy_archive(&old).await));
            }
            Ok(None)
        };
        match copied.await {
            Ok(copied) => copied.unwrap_or(Ok(()))?,
            Err(Error::Archive(why)) => {
                tracing::warn!(
                    "what is retired of {run} stays behind, and may be only at {place}: {why}"
                )
            }
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

async fn find(
    client: &Client,
    archived: &Archived,
    outer_places: &[String],
) -> Result<Archive, Error> {
    let moved = outer_places.iter().rev().flat_map(|place| {
        archived.at_each_place().map(|it| Archived { place: place.clone(), ..it })
    });
    let mut first_error = None;
    for it in Vec::from_iter(archived.at_each_place().chain(moved)) {
        match Archive::recorded_within(&it, client.timeout()).await {
            Ok(found) => return Ok(found),
            Err(error) => _ = first_error.get_or_insert(error),
        }
    }
    Err(first_error.expect("it has a place").into())
}

/// Whether `old` may have a retired chunk that `new` lacks.
async fn has_more(old: &Archive, new: &Archive, retired: &Retired) -> Result<bool, Error> {
    let mut search = Search::new(new);
    for page in &old.manifest.pages {
        let Ok(entries) = old.page(page, Source::Any).await else { return Ok(true) };
        for Entry { chunk, .. } in entries.into_iter().filter(|it| retired.covers(&it.chunk.id)) {
            match search.demand(&chunk).await {
                Err(Error::Incomplete(_)) => return Ok(true),
                found => found?,
            }
        }
    }
    Ok(false)
}
