//! Archiving or evicting one run as its rule demands.

use std::collections::BTreeMap;

use chunkcast_archive::Error::Missing;
use chunkcast_archive::{Archive, Layout, Place, Presence, Store};
use chunkcast_client::{Archived, Client, Run, RunStage, RunSummary};

use crate::archiving::prove;
use crate::evicting::has_every_chunk;
use crate::policy::Rule;
use crate::{Error, Metrics, Unreadable};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Archive,
    Evict,
}

/// `seen` is the run as it was when the step was decided.
pub async fn take_step(
    step: Step,
    client: &Client,
    seen: &RunSummary,
    rule: &Rule,
    metrics: &Metrics,
) -> Result<Archived, Error> {
    let (run, risks) = (&seen.run, rule.risks());
    let archive_at = async |place: &String| {
        let (place, progress) = (existing(client, place).await?, metrics.progress.clone());
        crate::archive(client, run, (&place, risks), Unreadable::Refuse, progress).await
    };
    if seen.stage == RunStage::Open {
        seal(client, seen, rule).await?;
    }
    let own = crate::own_archive(client, run).await;
    if matches!(own, Err(Error::NotArchived(_) | Error::ArchivedWithin { .. })) {
        // The log records the last.
        for place in rule.archive.iter().rev() {
            archive_at(place).await?;
        }
    }
    let mut archived = crate::own_archive(client, run).await?;
    if step == Step::Archive {
        return Ok(archived);
    }
    // A step may have ended between two places, or the rule may have gained one.
    if let [first, others @ ..] = rule.demanded_places() {
        for place in others {
            if check_copy(client, run, place, rule).await.is_err() {
                archived = archive_at(place).await?;
                check_copy(client, run, place, rule).await?;
            }
        }
        if archived.place != *first {
            archived = archive_at(first).await?;
        }
    }
    check_places_differ(client, run, rule).await?;
    let is_elsewhere = archived.place != rule.archive[0];
    match crate::evict(client, archived, risks).await {
        // The rule may have been given another place because that one is dead or unfit.
        Err(Error::Archive(_) | Error::Expires { .. } | Error::OnSystemDisk(_)) if is_elsewhere => {
            crate::evict(client, archive_at(&rule.archive[0]).await?, risks).await
        }
        evicted => evicted,
    }
}

/// A folder that is absent would be made on whatever disk lies beneath a missing mount.
async fn existing(client: &Client, place: &str) -> Result<Place, Error> {
    let store = Store::open(Place::parse(place)?, client.timeout())?;
    match store.presence().await? {
        Presence::Absent => Err(Missing(place.into()).into()),
        _ => Ok(store.place().clone()),
    }
}

/// The step may have waited for its turn and for its places, so the run is looked at once more.
async fn seal(client: &Client, seen: &RunSummary, rule: &Rule) -> Result<(), Error> {
    let run = &seen.run;
    for place in &rule.archive {
        prove(client, run, &existing(client, place).await?).await?;
    }
    check_places_differ(client, run, rule).await?;
    let known = client.holds(&client.status().await?, run.prefix()).await;
    let now = client.run_state(run.clone()).await?.summary;
    let has_grown = now.last_commit != seen.last_commit || now.chunks > seen.chunks;
    if now.stage == RunStage::Open && (has_grown || !known.is_complete || known.holds.protects(run))
    {
        return Err(Error::InUse);
    }
    Ok(client.seal(run.clone()).await?)
}

async fn check_places_differ(client: &Client, run: &Run, rule: &Rule) -> Result<(), Error> {
    let mut seen = BTreeMap::new();
    for place in rule.demanded_places() {
        let store = Store::open(Place::parse(place)?, client.timeout())?;
        if let Some(identity) = store.site(&Layout::of(run)).await?.and_then(|it| it.identity)
            && let Some(other) = seen.insert(identity, place)
        {
            return Err(Error::SameFolder(other.clone(), place.clone()));
        }
    }
    Ok(())
}

/// Whether a place that the log does not record has the whole run, and will keep it.
async fn check_copy(client: &Client, run: &Run, place: &str, rule: &Rule) -> Result<(), Error> {
    let copy = Archive::latest(Store::open(Place::parse(place)?, client.timeout())?, run).await?;
    copy.verify().await?;
    has_every_chunk(&copy, client).await?;
    rule.risks().check(client, copy.store(), run).await
}
