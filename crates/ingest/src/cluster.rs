//! The few calls that a receiver makes of its cluster. The simulation has a model behind them.

use chunkcast_client::{Bytes, ChunkId, Error, Record, Run, RunStage, Wait};
use chunkcast_files::{Files, INTERNAL_PREFIX, is_undecided};

use crate::names::last_part;

pub(crate) trait Cluster {
    /// Fails with `Conflict` if the ID holds other bytes.
    async fn put(&self, id: ChunkId, bytes: Bytes) -> Result<(), Error>;
    async fn get(&self, id: ChunkId) -> Result<Option<Bytes>, Error>;
    async fn exists(&self, id: ChunkId) -> Result<bool, Error>;
    /// Hidden IDs are listed only under a hidden prefix.
    async fn list_page(&self, prefix: &str, after: Option<ChunkId>) -> Result<Page, Error>;
    async fn is_open(&self, run: Run) -> Result<bool, Error>;

    async fn list(&self, prefix: &str) -> Result<Vec<ChunkId>, Error> {
        let (mut all, mut after) = (Vec::new(), None);
        loop {
            let Page { ids, next } = self.list_page(prefix, after).await?;
            all.extend(ids);
            after = next;
            if after.is_none() {
                return Ok(all);
            }
        }
    }
}

pub struct Page {
    pub ids: Vec<ChunkId>,
    pub next: Option<ChunkId>,
}

impl Cluster for Files {
    /// These futures are large, and each caller's would otherwise hold and copy them.
    async fn put(&self, id: ChunkId, bytes: Bytes) -> Result<(), Error> {
        match is_hidden(id.as_str()) {
            true => Box::pin(self.client().put(id, bytes)).await.map(drop).map_err(|it| it.error),
            false => Box::pin(Files::put(self, id, bytes)).await.map(drop),
        }
    }

    async fn get(&self, id: ChunkId) -> Result<Option<Bytes>, Error> {
        unless_absent(match is_hidden(id.as_str()) {
            true => self.client().get(id).await,
            false => Files::get(self, id).await,
        })
    }

    async fn exists(&self, id: ChunkId) -> Result<bool, Error> {
        Ok(unless_absent(self.client().locate(id).await)?.is_some())
    }

    async fn list_page(&self, prefix: &str, after: Option<ChunkId>) -> Result<Page, Error> {
        if !is_hidden(prefix) {
            let page = self.list_records(prefix, after).await?;
            return Ok(Page { ids: decided(page.files), next: page.next });
        }
        let page = self.client().list(prefix, after).await?;
        let next = page.records.last().filter(|_| page.more).map(|it| it.chunk.id.clone());
        Ok(Page { ids: decided(page.records), next })
    }

    async fn is_open(&self, run: Run) -> Result<bool, Error> {
        Ok(self.client().run_state(run).await?.summary.stage == RunStage::Open)
    }
}

/// Whether the error shows that the run takes no new ID. Only an evicted run needs its archive.
pub fn is_closed(error: &Error) -> bool {
    matches!(error, Error::Sealed | Error::Retired | Error::Waiting(Wait::Archive))
}

/// `None` if the run takes no new ID, or has left the cluster and cannot be read here. Waiting may
/// never change that.
pub fn unless_closed<T>(outcome: Result<T, Error>) -> Result<Option<T>, Error> {
    match outcome {
        Err(error) if is_closed(&error) => Ok(None),
        outcome => outcome.map(Some),
    }
}

pub fn is_hidden(name: &str) -> bool {
    last_part(name).starts_with(INTERNAL_PREFIX)
}

fn unless_absent<T>(outcome: Result<T, Error>) -> Result<Option<T>, Error> {
    match outcome {
        Err(Error::NotFound) => Ok(None),
        outcome => outcome.map(Some),
    }
}

fn decided(records: Vec<Record>) -> Vec<ChunkId> {
    records.into_iter().filter(|it| !is_undecided(it)).map(|it| it.chunk.id).collect()
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::{Chunk, Digest, Holder, Placement, ServerId, WITHHELD_DIGEST};

    use super::*;

    #[test]
    fn an_id_that_recover_withholds_is_no_image() {
        let record = |id: &str, digest| {
            let holders = [Holder { server: ServerId(0), incarnation: 0 }; 3];
            let chunk = Chunk { id: id.parse().unwrap(), digest, size: 0 };
            Record::new(chunk, Placement { generation: 1, holders })
        };
        let page = [record("run/000000", Digest::of(b"")), record("run/000001", WITHHELD_DIGEST)];
        assert_eq!(decided(page.into()), ["run/000000".parse().unwrap()]);
    }
}
