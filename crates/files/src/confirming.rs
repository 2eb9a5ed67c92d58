//! Hearing from the holders of a file's parts before the file is acknowledged.
//!
//! A part's own acknowledgement may be hours old by then, and the log takes minutes to notice a dead
//! server.

use std::collections::BTreeSet;

use chunkcast_client::{ChunkId, Error, Placement, Record};
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::{Files, reader};

/// Each has three holders read a part.
const MAX_CONFIRMATIONS_IN_FLIGHT: usize = 16;
/// Each holds a part in memory.
const MAX_REWRITES_IN_FLIGHT: usize = 4;
/// A round is repeated only if yet another holder fails during it.
const MAX_ROUNDS: usize = 4;

impl Files {
    /// Runs `write`, which stores the chunk under a file's ID, while each of `parts` has three live
    /// holders. It may be run more than once.
    ///
    /// Every part is confirmed first, so no ID is bound to a file that has lost one. That takes long
    /// for a large file, so after the write each of those holders must confirm one part again.
    pub(crate) async fn with_confirmed_parts<F: Future<Output = Result<Placement, Error>>>(
        &self,
        parts: &BTreeSet<ChunkId>,
        write: impl Fn() -> F,
    ) -> Result<Placement, Error> {
        for _ in 0..MAX_ROUNDS {
            let records = self.confirm_or_rewrite(parts).await?;
            let placement = write().await?;
            if self.still_hold(one_for_each_holder(records)).await? {
                return Ok(placement);
            }
        }
        Err(Error::Busy)
    }

    async fn confirm_or_rewrite(&self, parts: &BTreeSet<ChunkId>) -> Result<Vec<Record>, Error> {
        let confirm = |id| async move {
            let record = self.client.locate(id).await.map_err(reader::of_existing)?.record;
            Ok::<_, Error>((self.client.confirm(&record).await?, record))
        };
        let confirmations = stream::iter(parts.clone()).map(confirm);
        let confirmations: Vec<_> =
            confirmations.buffer_unordered(MAX_CONFIRMATIONS_IN_FLIGHT).try_collect().await?;
        let mend = |(confirmed, record): (_, Record)| async move {
            let placement = match confirmed {
                Some(placement) => placement,
                None => self.rewrite(record.chunk.id.clone()).await?,
            };
            Ok(Record { placement, ..record })
        };
        let records = stream::iter(confirmations).map(mend);
        records.buffer_unordered(MAX_REWRITES_IN_FLIGHT).try_collect().await
    }

    /// Whether the very holders that these records name confirm their copies.
    async fn still_hold(&self, records: Vec<Record>) -> Result<bool, Error> {
        let holds = |record: Record| async move {
            Ok::<_, Error>(self.client.confirm(&record).await? == Some(record.placement))
        };
        let answers = futures_util::future::try_join_all(records.into_iter().map(holds)).await?;
        Ok(!answers.contains(&false))
    }

    /// Writes a stored chunk again, which replaces the holders that do not confirm it.
    pub(crate) async fn rewrite(&self, id: ChunkId) -> Result<Placement, Error> {
        let bytes = reader::get_existing(&self.client, id.clone()).await?;
        self.client.put(id, bytes).await.map_err(|failed| failed.error)
    }
}

/// Few of the records, which between them name every holder that any does.
fn one_for_each_holder(mut records: Vec<Record>) -> Vec<Record> {
    let mut named = BTreeSet::new();
    records.retain(|record| record.placement != Placement::EVICTED);
    records.retain(|record| {
        let before = named.len();
        named.extend(record.placement.holders.map(|it| (it.server, it.incarnation)));
        named.len() > before
    });
    records
}
