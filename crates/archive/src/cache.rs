//! Reading evicted runs for a client.
//!
//! Nothing in an archive changes, and all is named by its digest, so what is cached is never stale.

use std::ops::Range;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use bytes::Bytes;
use chunkcast_wire::{Archived, ChunkId, Digest};
use quick_cache::sync::Cache;
use quick_cache::{OptionsBuilder, Weighter};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;

use crate::{Archive, Entry, Error, PageRef, Place, Source, Store};

const MAX_STORES: usize = 64;
const MAX_MANIFESTS: usize = 1024;
const MAX_INDEX_BYTES: u64 = 128 << 20;
/// A range is verified with its whole chunk, which is kept for the next ranges.
const MAX_CHUNK_CACHE_BYTES: u64 = 256 << 20;
/// Further calls wait.
const MAX_OPEN_CALLS: usize = 256;
const HASHING_THREADS: usize = 4;
/// A file system that hangs takes no more than these.
const MAX_READING_THREADS: usize = 32;

type Page = Arc<[Entry]>;

#[derive(Clone)]
struct BySize;

impl Weighter<Digest, Bytes> for BySize {
    fn weight(&self, _: &Digest, chunk: &Bytes) -> u64 {
        (size_of::<Entry>() + chunk.len()) as u64
    }
}

impl Weighter<Digest, Page> for BySize {
    fn weight(&self, _: &Digest, page: &Page) -> u64 {
        page.iter().map(|it| (size_of::<Entry>() + it.location().0.len()) as u64).sum()
    }
}

/// It has one shard, since no item may be larger than a shard.
fn cache_of<T: Clone>(bytes: u64) -> Cache<Digest, T, BySize>
where
    BySize: Weighter<Digest, T>,
{
    let mut options = OptionsBuilder::new();
    options.shards(1).weight_capacity(bytes).estimated_items_capacity((bytes >> 20) as usize);
    let options = options.build().expect("both capacities are given");
    Cache::with_options(options, BySize, Default::default(), Default::default())
}

struct Caches {
    turns: Semaphore,
    stores: Cache<String, Store>,
    archives: Cache<Archived, Arc<Archive>>,
    pages: Cache<Digest, Page, BySize>,
    chunks: Cache<Digest, Bytes, BySize>,
}

struct Opened {
    caches: Arc<Caches>,
    archive: Arc<Archive>,
}

impl Opened {
    async fn new(caches: Arc<Caches>, archived: &Archived) -> Result<Opened, Error> {
        let open = async {
            let connect = || Store::open(Place::parse(&archived.place)?);
            let store = caches.stores.get_or_insert_with(&archived.place, connect)?;
            Archive::open(store, &archived.run, archived.manifest).await.map(Arc::new)
        };
        let archive = caches.archives.get_or_insert_async(archived, open).await?;
        Ok(Opened { caches, archive })
    }

    async fn page(&self, page: &PageRef) -> Result<Page, Error> {
        let read = async { self.archive.page(page, Source::Any).await.map(Page::from) };
        self.caches.pages.get_or_insert_async(&page.digest, read).await
    }

    async fn list(&self, from: &str, limit: usize) -> Result<Vec<Entry>, Error> {
        let Some(page) = self.archive.pages_from(from).first() else { return Ok(Vec::new()) };
        let page = self.page(page).await?;
        let rest = &page[page.partition_point(|it| it.chunk.id.as_str() < from)..];
        let distinct = rest.chunk_by(|one, other| one.chunk.id == other.chunk.id);
        Ok(distinct.take(limit).map(|same| same[0].clone()).collect())
    }

    async fn find(&self, id: &ChunkId) -> Result<Option<Entry>, Error> {
        Ok(self.list(id.as_str(), 1).await?.pop().filter(|it| it.chunk.id == *id))
    }
}

/// Its calls work on any runtime, and fail at their timeouts. Threads start with the first.
#[derive(Default)]
pub struct Archives(Mutex<Option<(Runtime, Arc<Caches>)>>);

impl Archives {
    /// `None` is the word of the verified index that the run has no such chunk.
    pub async fn find(
        &self,
        archived: &Archived,
        id: ChunkId,
        timeout: Duration,
    ) -> Result<Option<Entry>, Error> {
        self.with(archived, timeout, |it| async move { it.find(&id).await }).await
    }

    /// Up to `limit` chunks, from the ID `from` on. There are none only at the run's end.
    pub async fn list(
        &self,
        archived: &Archived,
        (from, limit): (String, usize),
        timeout: Duration,
    ) -> Result<Vec<Entry>, Error> {
        self.with(archived, timeout, move |it| async move { it.list(&from, limit).await }).await
    }

    /// As much of `range` as lies in the chunk, verified. A whole chunk is always read afresh.
    pub async fn read(
        &self,
        archived: &Archived,
        (id, range): (ChunkId, Range<u64>),
        timeout: Duration,
    ) -> Result<Option<Bytes>, Error> {
        let read = move |opened: Opened| async move {
            let Some(entry) = opened.find(&id).await? else { return Ok(None) };
            let end = range.end.min(entry.chunk.size.into());
            let range = range.start.min(end) as usize..end as usize;
            let read = opened.archive.read(&entry);
            if range.len() == entry.chunk.size as usize {
                return read.await.map(Some);
            }
            let whole = opened.caches.chunks.get_or_insert_async(&entry.chunk.digest, read).await?;
            // A slice would keep the whole chunk in memory.
            Ok(Some(Bytes::copy_from_slice(&whole[range])))
        };
        self.with(archived, timeout, read).await
    }

    async fn with<T: Send + 'static, F: Future<Output = Result<T, Error>> + Send>(
        &self,
        archived: &Archived,
        timeout: Duration,
        work: impl FnOnce(Opened) -> F + Send + 'static,
    ) -> Result<T, Error> {
        let failure = |why: String| Error::Store { object: archived.place.clone(), why };
        let (runtime, caches) = self.start().map_err(|error| failure(error.to_string()))?;
        let archived = archived.clone();
        let work = async move {
            let _turn = caches.turns.acquire().await;
            work(Opened::new(caches.clone(), &archived).await?).await
        };
        let task = runtime.spawn(async move { tokio::time::timeout(timeout, work).await });
        let ended = AbortOnDropHandle::new(task).await.map_err(|it| failure(it.to_string()))?;
        ended.map_err(|_| failure("it did not answer in time".into()))?
    }

    fn start(&self) -> std::io::Result<(Handle, Arc<Caches>)> {
        let mut started = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let (runtime, caches) = match &mut *started {
            Some(started) => started,
            None => {
                let mut builder = Builder::new_multi_thread();
                builder.worker_threads(HASHING_THREADS).max_blocking_threads(MAX_READING_THREADS);
                let caches = Caches {
                    turns: Semaphore::new(MAX_OPEN_CALLS),
                    stores: Cache::new(MAX_STORES),
                    archives: Cache::new(MAX_MANIFESTS),
                    pages: cache_of(MAX_INDEX_BYTES),
                    chunks: cache_of(MAX_CHUNK_CACHE_BYTES),
                };
                let runtime = builder.thread_name("archive").enable_all().build()?;
                started.insert((runtime, Arc::new(caches)))
            }
        };
        Ok((runtime.handle().clone(), caches.clone()))
    }
}

impl Drop for Archives {
    fn drop(&mut self) {
        if let Some((runtime, _)) = self.0.get_mut().unwrap_or_else(PoisonError::into_inner).take()
        {
            runtime.shutdown_background();
        }
    }
}
