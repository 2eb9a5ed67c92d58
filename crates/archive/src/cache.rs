//! Reading evicted runs for a client.
//!
//! Nothing in an archive changes, and all is named by its digest, so what is cached is never stale.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use bytes::Bytes;
use chunkcast_wire::{Archived, ChunkId, Digest, MAX_CHUNK_BYTES};
use futures_util::StreamExt;
use futures_util::future::OptionFuture;
use futures_util::stream::FuturesUnordered;
use quick_cache::sync::Cache;
use quick_cache::{OptionsBuilder, Weighter};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use crate::allowance::{Allowance, Step};
use crate::store::meter::{CALLS_METER, Meter};
use crate::{Archive, BLOCKING_THREADS, Entry, Error, PageRef, Place, Simulation, Source, Store};

const MAX_STORES: usize = 64;
const MAX_MANIFESTS: usize = 1024;
const MAX_INDEX_BYTES: u64 = 128 << 20;
/// A range is verified with its whole chunk, which is kept for the next ranges.
const MAX_CHUNK_CACHE_BYTES: u64 = 256 << 20;
/// These two hold for each place. Further calls wait.
const MAX_OPEN_CALLS: usize = 256;
const MAX_BYTES_IN_READS: usize = 2 * MAX_CHUNK_BYTES;
/// Each call has a timeout of its own, which usually comes first.
const PATIENCE: Duration = Duration::from_secs(86_400);
/// A place that gives no byte for this long is no longer the only one that is asked.
const LONGEST_STANDSTILL: Duration = Duration::from_secs(1);
const HASHING_THREADS: usize = 4;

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
    lanes: Cache<String, Arc<Lane>>,
    pages: Cache<Digest, Page, BySize>,
    chunks: Cache<Digest, Bytes, BySize>,
}

/// All that calls to one place wait for, so that a place which hangs holds up no other.
struct Lane {
    store: Store,
    turns: Semaphore,
    memory: Semaphore,
    archives: Cache<Digest, Arc<Archive>>,
    /// The store's count of bytes when it was last found to stand still.
    stood_still_at: AtomicU64,
}

impl Caches {
    fn lane(&self, place: &str) -> Result<Arc<Lane>, Error> {
        self.lanes.get_or_insert_with(place, || {
            Ok(Arc::new(Lane {
                store: Store::open(Place::parse(place)?, PATIENCE)?,
                turns: Semaphore::new(MAX_OPEN_CALLS),
                memory: Semaphore::new(MAX_BYTES_IN_READS),
                archives: Cache::new(MAX_MANIFESTS),
                stood_still_at: AtomicU64::new(u64::MAX),
            }))
        })
    }

    /// The next place is asked too once one has failed, or has stood still. The first answer counts,
    /// and if all fail, the error of the first place.
    async fn at_any_place<T, F: Future<Output = Result<T, Error>>>(
        self: &Arc<Self>,
        archived: &Archived,
        timeout: Duration,
        work: impl FnOnce(Opened) -> F + Clone,
    ) -> Result<T, Error> {
        let (mut places, mut left) = (archived.at_each_place().enumerate().peekable(), timeout);
        let (mut calls, mut errors) = (FuturesUnordered::new(), BTreeMap::new());
        let mut watched = None;
        loop {
            if watched.is_none()
                && let Some((number, here)) = places.next()
            {
                watched = Some((number, self.lane(&here.place).ok()));
                let work = work.clone();
                calls.push(async move { (number, self.at_place(&here, left, work).await) });
            }
            let lane = watched.as_ref().and_then(|it| it.1.clone());
            let lane = lane.filter(|_| places.peek().is_some());
            let wait = (left / 4).min(LONGEST_STANDSTILL);
            tokio::select! {
                biased;
                ended = calls.next() => match ended {
                    Some((_, Ok(answer))) => return Ok(answer),
                    Some((number, Err(error))) => {
                        errors.insert(number, error);
                        watched.take_if(|it| it.0 == number);
                    }
                    None => return Err(errors.pop_first().expect("each place has failed").1),
                },
                Some(()) = OptionFuture::from(lane.as_ref().map(|it| it.until_it_stands_still(wait))) => {
                    (watched, left) = (None, left - wait);
                }
            }
        }
    }

    async fn at_place<T, F: Future<Output = Result<T, Error>>>(
        self: &Arc<Self>,
        archived: &Archived,
        timeout: Duration,
        work: impl FnOnce(Opened) -> F + Clone,
    ) -> Result<T, Error> {
        let (mut allowance, meter) = (Allowance::new(timeout), Arc::<Meter>::default());
        loop {
            let (lane, work) = (self.lane(&archived.place)?, work.clone());
            let call = async {
                let _turn = lane.turns.acquire().await;
                work(Opened::new(self.clone(), lane.clone(), archived).await?).await
            };
            let ended = tokio::select! {
                biased;
                ended = CALLS_METER.scope(meter.clone(), call) => ended,
                timed_out = use_up(&mut allowance, &meter, &lane.store) => return Err(timed_out),
            };
            match ended {
                Err(_) if lane.store.has_old_keys() => self.lanes.remove(&archived.place),
                ended => return ended,
            };
        }
    }
}

impl Lane {
    /// Later calls do not wait again for a place that has given nothing since.
    async fn until_it_stands_still(&self, wait: Duration) {
        let mut before = self.store.bytes_read();
        while self.stood_still_at.load(Relaxed) != before {
            sleep(wait).await;
            match self.store.bytes_read() {
                now if now == before => self.stood_still_at.store(now, Relaxed),
                now => before = now,
            }
        }
    }
}

struct Opened {
    caches: Arc<Caches>,
    lane: Arc<Lane>,
    archive: Arc<Archive>,
}

impl Opened {
    async fn new(
        caches: Arc<Caches>,
        lane: Arc<Lane>,
        archived: &Archived,
    ) -> Result<Opened, Error> {
        let open = async {
            Archive::open(lane.store.clone(), &archived.run, archived.manifest).await.map(Arc::new)
        };
        let archive = lane.archives.get_or_insert_async(&archived.manifest, open).await?;
        Ok(Opened { caches, lane, archive })
    }

    /// Calls wait for whoever is reading the same key, and two places may have the same bytes.
    fn key(&self, digest: Digest) -> Digest {
        Digest::of(format!("{digest}{}", self.archive.place()).as_bytes())
    }

    async fn page(&self, page: &PageRef) -> Result<Page, Error> {
        let read = async { self.archive.page(page, Source::Any).await.map(Page::from) };
        self.caches.pages.get_or_insert_async(&self.key(page.digest), read).await
    }

    async fn read(&self, entries: &[Entry]) -> Result<Bytes, Error> {
        let _room = self.lane.memory.acquire_many(entries[0].chunk.size).await;
        self.archive.read_any(entries).await
    }

    async fn list(&self, from: &str, limit: usize) -> Result<Vec<Entry>, Error> {
        let Some(page) = self.archive.pages_from(from).first() else { return Ok(Vec::new()) };
        let page = self.page(page).await?;
        let rest = &page[page.partition_point(|it| it.chunk.id.as_str() < from)..];
        let distinct = rest.chunk_by(|one, other| one.chunk.id == other.chunk.id);
        Ok(distinct.take(limit).map(|same| same[0].clone()).collect())
    }

    /// A part of several files has an entry for each.
    async fn find(&self, id: &ChunkId) -> Result<Vec<Entry>, Error> {
        let Some(page) = self.archive.pages_from(id.as_str()).first() else {
            return Ok(Vec::new());
        };
        Ok(Entry::all_of(&self.page(page).await?, id).to_vec())
    }
}

/// Returns once the call that has this meter has timed out.
async fn use_up(allowance: &mut Allowance, own: &Meter, store: &Store) -> Error {
    while let Some(pause) = allowance.next_step() {
        let (began, own_before, all_before) = (Instant::now(), own.bytes(), store.bytes_read());
        sleep(pause).await;
        allowance.charge(Step {
            length: began.elapsed(),
            own_bytes: own.bytes() - own_before,
            all_bytes: store.bytes_read() - all_before,
            is_reading: own.is_reading(),
        });
    }
    let why = store.explain_timeout("it did not answer in time");
    Error::Store { object: store.place().to_string(), why, timed_out: true }
}

/// Its calls work on any runtime, and fail at their timeouts, of which they use only their
/// share of the link. Threads start with the first.
#[derive(Default)]
pub struct Archives(Mutex<Option<Started>>);

/// A [`Simulation`] has no runtime but the caller's.
type Started = (Option<Runtime>, Arc<Caches>);

impl Archives {
    /// `None` is the word of the verified index that the run has no such chunk.
    pub async fn find(
        &self,
        archived: &Archived,
        id: ChunkId,
        timeout: Duration,
    ) -> Result<Option<Entry>, Error> {
        self.with(archived, timeout, |it| async move { Ok(it.find(&id).await?.pop()) }).await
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
            let entries = opened.find(&id).await?;
            let Some(entry) = entries.first() else { return Ok(None) };
            let end = range.end.min(entry.chunk.size.into());
            let range = range.start.min(end) as usize..end as usize;
            let (read, key) = (opened.read(&entries), opened.key(entry.chunk.digest));
            if range.len() == entry.chunk.size as usize {
                return read.await.map(Some);
            }
            let whole = opened.caches.chunks.get_or_insert_async(&key, read).await?;
            // A slice would keep the whole chunk in memory.
            Ok(Some(Bytes::copy_from_slice(&whole[range])))
        };
        self.with(archived, timeout, read).await
    }

    async fn with<T: Send + 'static, F: Future<Output = Result<T, Error>> + Send>(
        &self,
        archived: &Archived,
        timeout: Duration,
        work: impl FnOnce(Opened) -> F + Clone + Send + 'static,
    ) -> Result<T, Error> {
        let failure = |why| Error::Store { object: archived.place.clone(), why, timed_out: false };
        let (runtime, caches) = self.start().map_err(|error| failure(error.to_string()))?;
        let archived = archived.clone();
        let task =
            runtime.spawn(async move { caches.at_any_place(&archived, timeout, work).await });
        AbortOnDropHandle::new(task).await.map_err(|it| failure(it.to_string()))?
    }

    fn start(&self) -> std::io::Result<(Handle, Arc<Caches>)> {
        let mut started = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let (runtime, caches) = match &mut *started {
            Some(started) => started,
            None => {
                let mut builder = Builder::new_multi_thread();
                builder.worker_threads(HASHING_THREADS).max_blocking_threads(BLOCKING_THREADS);
                let caches = Caches {
                    lanes: Cache::new(MAX_STORES),
                    pages: cache_of(MAX_INDEX_BYTES),
                    chunks: cache_of(MAX_CHUNK_CACHE_BYTES),
                };
                builder.thread_name("archive").enable_all();
                let is_real = Simulation::call_time().is_none();
                let runtime = is_real.then(|| builder.build()).transpose()?;
                started.insert((runtime, Arc::new(caches)))
            }
        };
        Ok((
            runtime.as_ref().map_or_else(Handle::current, |it| it.handle().clone()),
            caches.clone(),
        ))
    }
}

impl Drop for Archives {
    fn drop(&mut self) {
        if let Some((Some(runtime), _)) =
            self.0.get_mut().unwrap_or_else(PoisonError::into_inner).take()
        {
            chunkcast_sys::drop_aside(runtime).into_iter().for_each(Runtime::shutdown_background);
        }
    }
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::Chunk;

    use super::*;
    use crate::{Layout, Manifest};

    #[tokio::test]
    async fn a_range_waits_for_the_memory_of_its_whole_chunk() {
        let (root, run) = (tempfile::tempdir().unwrap(), "run".parse().unwrap());
        let (layout, id) = (Layout::of(&run), ChunkId::new("run/0").unwrap());
        let chunk = Chunk::of(id.clone(), b"frame").unwrap();
        let page = Entry::encode_page(&[Entry { chunk, committed_at: None, within: None }]);
        let pages = vec![PageRef {
            last_id: id.clone(),
            size: page.len() as u32,
            digest: Digest::of(&page),
        }];
        let text = Manifest { run: run.clone(), chunks: 1, bytes: 5, pages }.encode();
        let (place, manifest) = (root.path().display().to_string(), Digest::of(&text));
        std::fs::create_dir_all(root.path().join(layout.folder())).unwrap();
        let keys = [layout.index(Digest::of(&page)), layout.manifest(manifest), id.to_string()];
        for (key, bytes) in keys.iter().zip([page, text, b"frame".into()]) {
            std::fs::write(root.path().join(key), bytes).unwrap();
        }

        let archives = Archives::default();
        let lane = archives.start().unwrap().1.lane(&place).unwrap();
        let archived = Archived {
            run,
            place,
            mount: None,
            other_places: Vec::new(),
            manifest,
            chunks: 1,
            bytes: 5,
            serial: 1,
        };
        let read =
            |millis| archives.read(&archived, (id.clone(), 0..1), Duration::from_millis(millis));
        let others = lane.memory.acquire_many(MAX_BYTES_IN_READS as u32 - 4).await;
        read(300).await.unwrap_err();
        drop(others);
        assert_eq!(read(60_000).await, Ok(Some("f".into())));
    }
}
