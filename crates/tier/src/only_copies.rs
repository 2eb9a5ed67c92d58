//! Finding what only an archive has, before another takes its place.
//!
//! The cluster lacks the chunks of retired runs, those that `recover` has lost, and another cluster's.
//! A new archive takes each of them over, or is refused.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use chunkcast_archive::Error::{Damaged, Missing, Unreadable};
use chunkcast_archive::{Archive, Entry, Layout, Source, Store};
use chunkcast_client::{Archived, Bytes, ChunkId, Client, Record, Run, RunStage, RunState};
use chunkcast_files::is_undecided;
use chunkcast_wire::{Digest, Retirable};
use futures_util::stream::BoxStream;
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::archiving::archives_within;
use crate::evicting::has_every_chunk;
use crate::{Error, plan};

/// The retired runs within one.
#[derive(PartialEq)]
pub struct Retired(BTreeSet<Run>);

impl Retired {
    pub async fn within(client: &Client, run: &Run) -> Result<Retired, chunkcast_client::Error> {
        let (mut runs, mut from) = (BTreeSet::new(), Some(String::new()));
        while let Some(start) = from {
            let page = client.retired_runs(run.prefix(), &start).await?;
            runs.extend(page.runs);
            from = page.next;
        }
        Ok(Retired(runs))
    }

    pub fn runs(&self) -> &BTreeSet<Run> {
        &self.0
    }

    pub fn has_one_within(&self, run: &Run) -> bool {
        self.0.range::<Run, _>(run..).next().is_some_and(|it| it.prefix().starts_with(run.prefix()))
    }

    pub fn covers(&self, id: &ChunkId) -> bool {
        Retirable::names_covering(id.as_str()).any(|name| self.0.contains(name))
    }
}

pub async fn was_recovered(client: &Client) -> Result<bool, Error> {
    Ok(client.status().await?.custody.founding.is_none_or(|it| it.recoveries > 0))
}

/// What an archive has of a run, and the cluster has not.
#[derive(Default)]
pub struct Surplus {
    retired: Vec<Entry>,
    pub lost: Vec<Entry>,
    /// Those of the lost for which the cluster has other bytes.
    rewritten: BTreeSet<ChunkId>,
    /// Why a page of its index was passed over.
    pub unread: Option<chunkcast_archive::Error>,
}

impl Surplus {
    pub async fn of(client: &Client, run: &Run, archive: &Archive) -> Result<Surplus, Error> {
        let (mut lacked, mut unread, mut records) = (Vec::new(), None, plan::records(client, run));
        let (mut held, mut rewritten) = (records.try_next().await?, BTreeSet::new());
        for page in archive.pages_from(run.prefix()) {
            let entries = match archive.page(page, Source::Any).await {
                Err(error @ (Missing(_) | Damaged(_))) => {
                    unread = Some(error);
                    Vec::new()
                }
                entries => entries?,
            };
            for entry in entries {
                while held.as_ref().is_some_and(|it| it.chunk.id < entry.chunk.id) {
                    held = records.try_next().await?;
                }
                if entry.chunk.id.as_str().starts_with(run.prefix())
                    && held.as_ref().is_none_or(|it| it.chunk != entry.chunk)
                {
                    let rival = held.as_ref().filter(|it| !is_undecided(it)).map(|it| &it.chunk);
                    let rival = rival.filter(|it| it.id == entry.chunk.id);
                    rewritten.extend(rival.map(|it| it.id.clone()));
                    lacked.push(entry);
                }
            }
            if !page.last_id.as_str().starts_with(run.prefix()) {
                break;
            }
        }
        // Asked after the listing, this names every run that was left out of it.
        let runs = Retired::within(client, run).await?;
        let (retired, lost) = lacked.into_iter().partition(|it| runs.covers(&it.chunk.id));
        Ok(Surplus { retired, lost, rewritten, unread })
    }
}

/// The chunks that a new archive takes over from older ones.
#[derive(Default)]
pub struct OnlyCopies {
    /// A part that lies in several places has an entry for each.
    chunks: BTreeMap<ChunkId, (Arc<Archive>, Vec<Entry>)>,
    /// The objects in which a retired chunk was found damaged.
    pub broken: BTreeSet<String>,
    /// Whether some are not retired.
    pub has_lost_chunks: bool,
    /// The manifests of archives that may have such chunks too, and why that is unknown.
    pub unchecked: Vec<(Digest, Error)>,
}

impl OnlyCopies {
    /// Looks at the archives that the log has for the run and for those within it, and at the `latest`
    /// in `store`.
    pub async fn find(
        client: &Client,
        state: &RunState,
        (store, latest): (&Store, Option<Digest>),
    ) -> Result<OnlyCopies, Error> {
        let (run, mut found) = (&state.summary.run, OnlyCopies::default());
        let was_recovered = was_recovered(client).await?;
        if was_recovered {
            for (stage, inner) in archives_within(client, run).await? {
                if stage == RunStage::Archived
                    && let Some((_, surplus)) = found.compare(client, &inner.run, &inner).await?
                    && !surplus.lost.is_empty()
                {
                    return Err(Error::Shrunk { run: inner.run, place: inner.place });
                }
            }
        }
        if let Some(recorded) = &state.archive
            && (was_recovered || client.first_retired_run(run.prefix()).await?.is_some())
        {
            let is_here = recorded.place == store.place().to_string();
            found.take_from_recorded(client, run, (recorded, is_here)).await?;
            if !was_recovered {
                found.excuse_unchecked(is_here)?;
            }
            for other in recorded.at_each_place().skip(1) {
                found.take_rest_from(client, run, &other).await?;
            }
        }
        let recorded = state.archive.as_ref().filter(|it| it.place == store.place().to_string());
        if let Some(latest) = latest.filter(|&it| recorded.is_none_or(|own| own.manifest != it)) {
            found.take_from_unrecorded(client, run, (store, latest), recorded).await?;
        }
        Ok(found)
    }

    async fn compare(
        &mut self,
        client: &Client,
        run: &Run,
        recorded: &Archived,
    ) -> Result<Option<(Archive, Surplus)>, Error> {
        let compared = async {
            let archive = Archive::recorded_within(recorded, client.timeout()).await?;
            let surplus = Surplus::of(client, run, &archive).await?;
            Ok((archive, surplus))
        };
        let (unread, compared) = match compared.await {
            Ok((archive, surplus)) => (surplus.unread.clone(), Some((archive, surplus))),
            Err(Error::Archive(why)) => (Some(why), None),
            Err(error) => return Err(error),
        };
        let unchecked =
            |why| (recorded.manifest, Error::Unchecked { run: recorded.run.clone(), why });
        self.unchecked.extend(unread.map(unchecked));
        Ok(compared)
    }

    /// A first log has lost nothing, so only retired chunks are at stake. An archive elsewhere stays as
    /// it is, and what is damaged here is beyond help. What only did not answer here is not.
    fn excuse_unchecked(&mut self, is_here: bool) -> Result<(), Error> {
        for (_, error) in self.unchecked.drain(..) {
            let Error::Unchecked { why, .. } = error else { return Err(error) };
            if is_here && !matches!(why, Missing(_) | Damaged(_)) {
                return Err(why.into());
            }
            tracing::warn!("retired runs may be left out of the new archive: {why}");
        }
        Ok(())
    }

    async fn take_from_recorded(
        &mut self,
        client: &Client,
        run: &Run,
        (recorded, is_here): (&Archived, bool),
    ) -> Result<(), Error> {
        let Some((archive, surplus)) = self.compare(client, run, recorded).await? else {
            return Ok(());
        };
        if !surplus.lost.is_empty() {
            // If the run has gained chunks too, neither can stand for the other.
            match has_every_chunk(&archive, client).await {
                Err(Error::Incomplete(_)) if recorded.run == *run => self.has_lost_chunks = true,
                Ok(()) | Err(Error::Incomplete(_)) => {
                    let Archived { run, place, .. } = recorded.clone();
                    return Err(Error::Shrunk { run, place });
                }
                Err(error) => return Err(error),
            }
        }
        // The cluster's bytes are those that are read. The others stay where they are.
        if let Some(id) = surplus.rewritten.first() {
            // What was not written again may belong with the former bytes, as a series' packs do.
            if surplus.lost.iter().any(|it| !surplus.rewritten.contains(&it.chunk.id)) {
                return Err(Error::Mixture { id: id.clone(), place: recorded.place.clone() });
            }
            if is_here {
                return Err(Error::Rivals(id.clone()));
            }
            let (count, place) = (surplus.rewritten.len(), &recorded.place);
            tracing::warn!(
                "only the archive at {place} has the former bytes of {count} IDs, such as {id}"
            );
        }
        let archive = Arc::new(archive);
        let lost = surplus.lost.into_iter().filter(|it| !surplus.rewritten.contains(&it.chunk.id));
        lost.for_each(|entry| self.add(&archive, entry));
        self.take_retired(&archive, surplus.retired).await
    }

    /// Another place of the recorded archive may still have retired chunks that the first has lost.
    async fn take_rest_from(
        &mut self,
        client: &Client,
        run: &Run,
        other: &Archived,
    ) -> Result<(), Error> {
        let taken = async {
            let archive = Arc::new(Archive::recorded_within(other, client.timeout()).await?);
            let mut retired = Surplus::of(client, run, &archive).await?.retired;
            retired.retain(|it| !self.chunks.contains_key(&it.chunk.id));
            self.take_retired(&archive, retired).await
        };
        match taken.await {
            // That place stays as it is.
            Err(Error::Archive(_)) => Ok(()),
            taken => taken,
        }
    }

    /// It is another cluster's, or one that the log has forgotten, or that of a killed `archive`.
    async fn take_from_unrecorded(
        &mut self,
        client: &Client,
        run: &Run,
        (store, latest): (&Store, Digest),
        recorded: Option<&Archived>,
    ) -> Result<(), Error> {
        let in_the_way = || Error::InTheWay(store.place().name_of(&Layout::of(run).latest()));
        let archive = match Archive::open(store.clone(), run, latest).await {
            // Beside the recorded manifest, a `latest` that names none has rotted.
            Err(Missing(_)) if let Some(own) = recorded => {
                let own = Archive::open(store.clone(), run, own.manifest).await;
                return own.map(drop).map_err(|_| in_the_way());
            }
            Err(Missing(_) | Damaged(_)) => {
                self.unchecked.push((latest, in_the_way()));
                return Ok(());
            }
            opened => Arc::new(opened?),
        };
        let Surplus { mut retired, lost, unread, .. } = Surplus::of(client, run, &archive).await?;
        self.unchecked.extend(unread.map(|_| (latest, in_the_way())));
        let is_taken =
            |it: &Entry| self.chunks.get(&it.chunk.id).map(|own| own.1[0].chunk == it.chunk);
        let hidden = lost.iter().find(|it| is_taken(it) != Some(true));
        if let Some(entry) = hidden.or(retired.iter().find(|it| is_taken(it) == Some(false))) {
            let (place, id) = (store.place().to_string(), entry.chunk.id.clone());
            return Err(Error::Occupied { place, id });
        }
        retired.retain(|it| is_taken(it).is_none());
        self.take_retired(&archive, retired).await
    }

    /// A retired chunk that has rotted, or whose file was deleted, must not keep the rest from mending.
    async fn take_retired(
        &mut self,
        archive: &Arc<Archive>,
        entries: Vec<Entry>,
    ) -> Result<(), Error> {
        for entry in entries {
            let mut read = archive.read(&entry).await;
            // A place that is away for a moment may give the same error as a bad sector.
            let is_bad_sector =
                matches!(read, Err(Unreadable { .. })) && archive.is_in_reach().await && {
                    read = archive.read(&entry).await;
                    matches!(read, Err(Unreadable { .. })) && archive.is_in_reach().await
                };
            match read {
                Ok(_) => self.add(archive, entry),
                Err(why) if is_bad_sector || matches!(why, Missing(_) | Damaged(_)) => {
                    tracing::warn!("{} is retired, and is left out: {why}", entry.chunk.id);
                    self.broken.insert(entry.location().0.into());
                }
                Err(error) => return Err(error.into()),
            }
        }
        // A large file's object bears its ID. With no part left, that ID would name nothing.
        let in_part = BTreeSet::from_iter(self.entries().map(|it| it.location().0.to_owned()));
        for file in self.broken.difference(&in_part).flat_map(|key| ChunkId::new(key)) {
            self.chunks.remove(&file);
        }
        Ok(())
    }

    fn add(&mut self, archive: &Arc<Archive>, entry: Entry) {
        let chunk = self.chunks.entry(entry.chunk.id.clone());
        chunk.or_insert((archive.clone(), Vec::new())).1.push(entry);
    }

    pub fn entries(&self) -> impl Iterator<Item = &Entry> {
        self.chunks.values().flat_map(|(_, entries)| entries)
    }

    /// Their records and the cluster's, in order of ID.
    pub fn records(&self, client: &Client, run: &Run) -> BoxStream<'static, Result<Record, Error>> {
        let own = Vec::from_iter(self.chunks.values().map(|(_, entries)| entries[0].record()));
        let mut own = own.into_iter().peekable();
        let held = plan::records(client, run).map_ok(Some).chain(stream::iter([Ok(None)]));
        let merged = held.map(move |held| {
            let held = held?;
            let is_due =
                |it: &Record| held.as_ref().is_none_or(|held| it.chunk.id <= held.chunk.id);
            let mut due = Vec::from_iter(std::iter::from_fn(|| own.next_if(is_due)));
            if let Some(held) = held {
                if due.last().is_none_or(|it| it.chunk.id != held.chunk.id) {
                    plan::check_decided(&held)?;
                    due.push(held);
                } else if !is_undecided(&held)
                    && due.last().is_some_and(|it| it.chunk != held.chunk)
                {
                    return Err(Error::Rivals(held.chunk.id));
                }
            }
            Ok(stream::iter(due).map(Ok))
        });
        merged.try_flatten().boxed()
    }

    pub async fn read(&self, id: &ChunkId) -> Option<Result<Bytes, Error>> {
        let (archive, entries) = self.chunks.get(id)?;
        Some(archive.read_any(entries).await.map_err(Error::from))
    }
}
