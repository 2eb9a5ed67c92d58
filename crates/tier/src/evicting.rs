//! Freeing a run whose archive has just been found whole.

use chunkcast_archive::{Archive, Entry, Source};
use chunkcast_client::{Archived, Client, Run, RunStage, RunStep, RunSummary};
use chunkcast_wire::plant::{Flaw, planted};
use chunkcast_wire::{Chunk, Comparison, Founding};
use futures_util::TryStreamExt;
use tokio::time::Instant;

use crate::archiving::archives_within;
use crate::only_copies::{Retired, Surplus};
use crate::plan::Among;
use crate::{Error, Risks, plan};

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
pub async fn evict(client: &Client, archived: Archived, risks: Risks) -> Result<Archived, Error> {
    let (run, archive) =
        (&archived.run, Archive::recorded_within(&archived, client.timeout()).await?);
    if !planted(Flaw::EvictionTrustsTheArchive) {
        archive.verify().await?;
    }
    risks.check(client, archive.store(), run).await?;
    let compared = Standing::of(client, run).await?.0;
    if compared.log.recoveries == 0 {
        // The run has gained nothing since its seal, so the archives of its evicted runs may be gone.
        has_chunks(&archive, client, Among::Held).await?;
    } else {
        has_every_chunk(&archive, client).await?;
        has_what_inner_archives_have(&archive, client).await?;
    }
    let order = less_retired(&archived, &archive, &compared.retired).await?;
    let (began, mut is_sent) = (Instant::now(), false);
    loop {
        let (now, recorded, retirements) = Standing::of(client, run).await?;
        let RunSummary { chunks, bytes, stage, .. } = now.summary;
        let is_ours = (&recorded.place, recorded.manifest) == (&archived.place, archived.manifest);
        let step = match stage {
            RunStage::Evicted if is_sent || !is_ours => return Ok(recorded),
            // Servers that could not verify the first signature still keep their copies.
            RunStage::Evicted => RunStep::Evict(recorded),
            _ if recorded != archived => return Err(Error::Overtaken(recorded.place)),
            _ if now != compared || began.elapsed() > client.timeout() => {
                return Err(Error::Changed);
            }
            // An order for any other run may void it, and then it is sent again.
            _ => {
                let comparison = Comparison { log: now.log, retirements, chunks, bytes };
                RunStep::EvictAsCompared(order.clone(), comparison)
            }
        };
        client.take_step(step).await?;
        is_sent = true;
    }
}

/// While this stays the same, so do the IDs of a sealed run.
#[derive(PartialEq)]
struct Standing {
    log: Founding,
    summary: RunSummary,
    retired: Retired,
}

impl Standing {
    /// With the run's archive, and the number of retirements that the log had just before.
    async fn of(client: &Client, run: &Run) -> Result<(Standing, Archived, u64), Error> {
        let custody = client.status().await?.custody;
        let log = custody.founding.ok_or(chunkcast_client::Error::Unavailable)?;
        let retired = Retired::within(client, run).await?;
        let state = client.run_state(run.clone()).await?;
        let archived = state.archive.ok_or(chunkcast_client::Error::Retired)?;
        Ok((Standing { log, summary: state.summary, retired }, archived, custody.retirements))
    }
}

/// The log counts an evicted run by its order, so that leaves out the retired runs in the archive.
async fn less_retired(
    archived: &Archived,
    archive: &Archive,
    retired: &Retired,
) -> Result<Archived, Error> {
    if retired.runs().is_empty() {
        return Ok(archived.clone());
    }
    let (mut chunks, mut bytes) = (0, 0);
    for page in &archive.manifest.pages {
        let mut entries = archive.page(page, Source::Any).await?;
        entries.dedup_by(|one, other| one.chunk.id == other.chunk.id);
        entries.retain(|it| !retired.covers(&it.chunk.id));
        chunks += entries.len() as u64;
        bytes += entries.iter().map(|it| u64::from(it.chunk.size)).sum::<u64>();
    }
    Ok(Archived { chunks, bytes, serial: archived.serial.saturating_add(1), ..archived.clone() })
}

/// Looks chunks up in an archive, in order of ID.
pub struct Search<'a> {
    archive: &'a Archive,
    page: Vec<Entry>,
}

impl<'a> Search<'a> {
    pub fn new(archive: &'a Archive) -> Search<'a> {
        Search { archive, page: Vec::new() }
    }

    /// The log may have a record with no bytes in place of a chunk, which is withheld or stands for a
    /// lost pack. The archive knows better then.
    pub async fn demand(&mut self, chunk: &Chunk) -> Result<(), Error> {
        if self.page.last().is_none_or(|last| last.chunk.id < chunk.id)
            && let Some(next) = self.archive.pages_from(chunk.id.as_str()).first()
        {
            self.page = self.archive.page(next, Source::Any).await?;
        }
        match self.page.binary_search_by_key(&&chunk.id, |it| &it.chunk.id) {
            Ok(at) if self.page[at].chunk == *chunk || chunk.size == 0 => Ok(()),
            _ => Err(Error::Incomplete(chunk.id.clone())),
        }
    }
}

/// After `recover`, a sealed run may have gained a chunk.
pub async fn has_every_chunk(archive: &Archive, client: &Client) -> Result<(), Error> {
    has_chunks(archive, client, Among::All).await
}

async fn has_chunks(archive: &Archive, client: &Client, among: Among) -> Result<(), Error> {
    let mut records = plan::records_in(client, &archive.manifest.run, among);
    let mut search = Search::new(archive);
    while let Some(record) = records.try_next().await? {
        search.demand(&record.chunk).await?;
    }
    Ok(())
}

/// The log forgets those archives when the run around them is evicted.
async fn has_what_inner_archives_have(archive: &Archive, client: &Client) -> Result<(), Error> {
    for (stage, inner) in archives_within(client, &archive.manifest.run).await? {
        if stage == RunStage::Archived {
            let unchecked = |why| Error::Unchecked { run: inner.run.clone(), why };
            let other =
                Archive::recorded_within(&inner, client.timeout()).await.map_err(unchecked)?;
            let surplus = Surplus::of(client, &inner.run, &other).await?;
            surplus.unread.map_or(Ok(()), |why| Err(unchecked(why)))?;
            let mut search = Search::new(archive);
            for entry in surplus.lost {
                search.demand(&entry.chunk).await?;
            }
        }
    }
    Ok(())
}
