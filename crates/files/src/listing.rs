//! Listing files, some of which may be out of reach.

use chunkcast_client::{ChunkId, Error, Located, Record};
use chunkcast_wire::Digest;
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::{FileInfo, Files, is_internal, resume_after};

/// A manifest that is out of reach holds its place for a whole timeout, so many are read at once.
const MAX_MANIFESTS_IN_FLIGHT: usize = 64;

/// One page of a listing, in order of ID. It may be empty although more follow.
pub struct Page<T = Entry> {
    pub files: Vec<T>,
    /// What to pass as `after` for the next page, if there is one.
    pub next: Option<ChunkId>,
}

/// A file in a listing.
#[derive(Clone, Debug)]
pub enum Entry {
    File(FileInfo),
    /// The file exists, but its chunk may be a manifest and could not be read, or is
    /// [undecided](is_undecided). So the size and the digest in this record need not be the file's.
    Unreadable(Record),
}

impl Entry {
    pub fn id(&self) -> &ChunkId {
        &self.record().chunk.id
    }

    /// Of the chunk under the file's ID.
    pub fn record(&self) -> &Record {
        match self {
            Entry::File(file) => &file.record,
            Entry::Unreadable(record) => record,
        }
    }

    pub fn file(&self) -> Option<&FileInfo> {
        match self {
            Entry::File(file) => Some(file),
            Entry::Unreadable(_) => None,
        }
    }
}

/// Whether a listed ID is taken, but `recover` withholds its bytes or found them disputed. Its record
/// then has size 0, but not an empty chunk's digest.
pub fn is_undecided(record: &Record) -> bool {
    record.chunk.size == 0 && record.chunk.digest != Digest::of(&[])
}

impl Files {
    /// Lists the files whose IDs start with `prefix`. Their parts are left out.
    pub async fn list(&self, prefix: &str, after: Option<ChunkId>) -> Result<Page, Error> {
        let Page { files: records, next } = self.list_records(prefix, after.clone()).await?;
        let count = records.len();
        let files = self.entries(records).await?;
        if files.len() < count {
            // This fails if the prefix itself lies in what was retired meanwhile.
            self.client.list(prefix, after).await?;
        }
        Ok(Page { files, next })
    }

    /// The same for a caller that needs no sizes or digests. It reads no manifest.
    pub async fn list_records(
        &self,
        prefix: &str,
        after: Option<ChunkId>,
    ) -> Result<Page<Record>, Error> {
        let mut page = self.client.list(prefix, after).await?;
        let next = page.records.last().filter(|_| page.more).map(|it| resume_after(&it.chunk.id));
        page.records.retain(|record| !is_internal(&record.chunk.id));
        Ok(Page { files: page.records, next })
    }

    /// Says which files a listing's records stand for, in order of ID. Those that have been retired since
    /// are left out, so a caller that gets fewer than it gave must not take them for all.
    pub async fn entries(&self, records: Vec<Record>) -> Result<Vec<Entry>, Error> {
        let entries = stream::iter(records).map(|record| self.entry(record));
        let entries = entries.buffer_unordered(MAX_MANIFESTS_IN_FLIGHT);
        let live =
            entries.filter(|entry| std::future::ready(!matches!(entry, Err(Error::Retired))));
        let mut entries: Vec<_> = live.try_collect().await?;
        entries.sort_by(|one, other| one.id().cmp(other.id()));
        Ok(entries)
    }

    async fn entry(&self, record: Record) -> Result<Entry, Error> {
        if is_undecided(&record) {
            return Ok(Entry::Unreadable(record));
        }
        match self.describe(Located { record: record.clone(), confirmed: true }).await {
            // It was just listed, so `not-found` would be a false answer.
            Err(Error::Unavailable | Error::Waiting(_) | Error::NotFound) => {
                Ok(Entry::Unreadable(record))
            }
            described => described.map(Entry::File),
        }
    }
}
