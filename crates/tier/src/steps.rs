//! Archiving or evicting one run as its rule demands.

use std::collections::BTreeSet;
use std::time::Duration;

use chunkcast_archive::Error::{Damaged, Missing, Unreadable as BadData};
use chunkcast_archive::{Archive, Layout, Place, Presence, Store};
use chunkcast_client::{ArchiveAt, Archived, Client, RunStage, RunSummary};
use rand::Rng;

use crate::archiving::prove;
use crate::evicting::has_every_chunk;
use crate::policy::Rule;
use crate::{Error, Metrics, Unreadable};

const NOTE_WITHIN: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Step {
    Archive,
    /// Brings an archived run to the places of its rule that lack it, or have failed.
    Complete,
    Evict,
    /// Withdraws the findings of a run that is in use again, and so needs no place yet.
    Excuse,
}

pub struct Work<'a> {
    pub client: &'a Client,
    /// The run as it was when the step was decided.
    pub seen: &'a RunSummary,
    pub rule: &'a Rule,
    pub metrics: &'a Metrics,
    /// The places for which `status` names the run.
    pub findings: BTreeSet<String>,
}

impl Work<'_> {
    pub async fn take(mut self, step: Step) -> Result<(), Error> {
        if step == Step::Archive && self.seen.stage == RunStage::Open {
            self.seal().await?;
        }
        if step != Step::Excuse {
            let has_failed = !self.findings.is_empty();
            let archived = self.bring_to_every_place(step == Step::Evict).await?;
            // A seal has just tried that.
            if self.seen.stage != RunStage::Open && (step != Step::Complete || has_failed) {
                self.check_places_differ().await?;
            }
            if step == Step::Evict {
                self.evict(archived).await?;
            }
        }
        for place in self.findings.clone() {
            self.note(&place, Ok(())).await?;
        }
        Ok(())
    }

    /// Has `status` show how a place has done, and returns the outcome.
    async fn note<T>(&mut self, place: &str, outcome: Result<T, Error>) -> Result<T, Error> {
        let has_failed = match &outcome {
            Err(Error::Cluster(_) | Error::Changed | Error::Overtaken(_)) => return outcome,
            outcome => outcome.is_err(),
        };
        if has_failed != self.findings.contains(place) {
            let archive = ArchiveAt { run: self.seen.run.clone(), place: place.into() };
            // A log that is too full for this still takes an eviction.
            if let Err(error) =
                self.client.with_timeout(NOTE_WITHIN).note_archive(archive, has_failed).await
            {
                tracing::warn!("`status` was not told how {place} has done: {error}");
            }
            _ = self.findings.remove(place) || self.findings.insert(place.into());
        }
        outcome
    }

    /// The step may have waited for its turn and for its places, so the log looks at the run once more.
    async fn seal(&mut self) -> Result<(), Error> {
        let (client, run) = (self.client, &self.seen.run);
        for place in &self.rule.archive {
            if let Err(error) =
                async { prove(client, run, &existing(client, place).await?).await }.await
            {
                return self.note(place, Err(error)).await;
            }
        }
        self.check_places_differ().await?;
        let is_sealed = client.seal_if_unused(run.clone(), self.seen.activity()).await?;
        is_sealed.then_some(()).ok_or(Error::InUse)
    }

    /// One place that fails keeps no other from its archive. Only if `verifies` is a place read that the
    /// log has recorded.
    async fn bring_to_every_place(&mut self, verifies: bool) -> Result<Archived, Error> {
        let (rule, mut failure) = (self.rule, None);
        // Readers first ask the place that was recorded last.
        for (number, place) in rule.archive.iter().enumerate().rev() {
            let recorded = match crate::own_archive(self.client, &self.seen.run).await {
                Err(Error::NotArchived(_) | Error::ArchivedWithin { .. }) => None,
                recorded => Some(recorded?),
            };
            let mut places = recorded.iter().flat_map(Archived::at_each_place);
            let own = match number {
                0 => places.next().filter(|it| it.place == *place),
                _ => places.find(|it| it.place == *place),
            };
            let must_verify = verifies && number > 0;
            let brought = async {
                let check = async |it| if must_verify { self.check_copy(it).await } else { Ok(()) };
                if let Some(own) = own.filter(|_| !self.findings.contains(place))
                    && check(own).await.is_ok()
                {
                    return Ok(());
                }
                check(self.archive_at(place).await?).await
            };
            let brought = brought.await;
            // An eviction has yet to judge the first.
            if brought.is_err() || !(verifies && number == 0) {
                failure = self.note(place, brought).await.err().or(failure);
            }
        }
        failure.map_or(Ok(()), Err)?;
        crate::own_archive(self.client, &self.seen.run).await
    }

    async fn evict(&mut self, archived: Archived) -> Result<(), Error> {
        let (client, first, risks) = (self.client, &self.rule.archive[0], self.rule.risks());
        if archived.place != *first {
            return Err(Error::Overtaken(archived.place));
        }
        let evicted = match crate::evict(client, archived, risks).await {
            Err(
                Error::Archive(Missing(_) | Damaged(_) | BadData { .. }) | Error::Incomplete(_),
            ) => async { crate::evict(client, self.archive_at(first).await?, risks).await }.await,
            evicted => evicted,
        };
        self.note(first, evicted).await.map(drop)
    }

    async fn archive_at(&self, place: &str) -> Result<Archived, Error> {
        let (place, progress) =
            (existing(self.client, place).await?, self.metrics.progress.clone());
        let to = (&place, self.rule.risks());
        crate::archive(self.client, &self.seen.run, to, Unreadable::Refuse, progress).await
    }

    /// Whether this archive has the whole run, and its place will keep it.
    async fn check_copy(&self, archived: Archived) -> Result<(), Error> {
        let copy = Archive::recorded_within(&archived, self.client.timeout()).await?;
        copy.verify().await?;
        has_every_chunk(&copy, self.client).await?;
        self.rule.risks().check(self.client, copy.store(), &archived.run).await
    }

    async fn check_places_differ(&mut self) -> Result<(), Error> {
        let (client, places, layout) =
            (self.client, &self.rule.archive, Layout::of(&self.seen.run));
        for (number, place) in places.iter().enumerate() {
            for earlier in &places[..number] {
                let open = |place| Store::open(Place::parse(place)?, client.timeout());
                let nonce = client.draw(|dice| dice.random());
                if open(earlier)?.is_same_as(&open(place)?, &layout, nonce).await? {
                    return self
                        .note(place, Err(Error::SamePlace(earlier.clone(), place.clone())))
                        .await;
                }
            }
        }
        Ok(())
    }
}

/// A folder that is absent would be made on whatever disk lies beneath a missing mount.
pub async fn existing(client: &Client, place: &str) -> Result<Place, Error> {
    let store = Store::open(Place::parse(place)?, client.timeout())?;
    match store.presence().await? {
        Presence::Absent => Err(Missing(place.into()).into()),
        _ => Ok(store.place().clone()),
    }
}
