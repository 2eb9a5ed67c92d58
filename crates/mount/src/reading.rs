//! Open files, and their reads.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use chunkcast_client::{Bytes, Error as ClusterError};
use chunkcast_files::folding::list_records;
use chunkcast_files::{FileInfo, Files, Ranges, folder_of};
use quick_cache::unsync;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};

use crate::cache::{Cache, Cover, Purpose};
use crate::error::{Error, Result, persist};
use crate::inodes::{Identity, identity_of_file};
use crate::metrics::Counters;
use crate::neighbours::{self, Step, Walk};
use crate::read_ahead::ReadAhead;
use crate::rope::Rope;
use crate::views::View;

const MAX_BYTES_IN_FLIGHT: u32 = 256 << 20;
const MAX_WALKS: usize = 32;
const NEIGHBOURS_PER_LISTING: usize = 2048;
const LOOK_FOR_FRAME_EVERY: Duration = Duration::from_millis(20);
/// Frames may follow their series' end, from another host or after a retry.
const WAIT_AFTER_END: Duration = Duration::from_secs(2);

pub enum Content {
    File(Box<Ranges>),
    Frames(Arc<View>),
    Memory(Bytes),
}

impl Content {
    fn size(&self) -> u64 {
        match self {
            Content::File(file) => file.file().size,
            Content::Frames(view) => view.layout.size(),
            Content::Memory(bytes) => bytes.len() as u64,
        }
    }

    /// The bytes before this offset take no fetch.
    fn fetched_from(&self) -> u64 {
        match self {
            Content::File(_) => 0,
            Content::Frames(view) => view.layout.chunks_at(),
            Content::Memory(_) => self.size(),
        }
    }

    /// A frame is fetched whole, since it is checked whole.
    fn widen(&self, range: Range<u64>) -> Range<u64> {
        match (self, range.start..range.end.min(self.size())) {
            (Content::Frames(view), range) if !range.is_empty() => {
                let chunks = view.layout.chunks_in(range);
                view.layout.start(chunks.start)..view.layout.start(chunks.end)
            }
            (_, range) => range,
        }
    }

    /// `None` if the range has a frame that is not stored.
    async fn fetch(&self, range: Range<u64>) -> Result<Option<Rope>> {
        let view = match self {
            Content::File(file) => return Ok(Some(Rope::from_iter(file.read(range).await?))),
            Content::Frames(view) => view,
            Content::Memory(_) => unreachable!("no byte lies beyond `fetched_from`"),
        };
        let (View { frames, layout, version, .. }, mut rope) = (&**view, Rope::default());
        let chunks = layout.chunks_in(range.clone());
        let Some(read) = frames.read(chunks.clone(), version.is_whole).await? else {
            return Ok(None);
        };
        for (chunk, bytes) in chunks.zip(read) {
            let preamble = layout.preamble(chunk, bytes.len() as u64).map(Bytes::from);
            preamble.into_iter().chain([bytes]).for_each(|it| rope.push(it));
            let end = layout.start(chunk + 1) - range.start;
            if rope.len() > end {
                return Err(frames.misfit(chunk));
            }
            rope.pad_to(end);
        }
        Ok(Some(rope))
    }
}

pub struct OpenFile {
    identity: Identity,
    content: Content,
    ahead: Mutex<ReadAhead>,
}

impl OpenFile {
    pub fn new(identity: Identity, content: Content) -> OpenFile {
        OpenFile { identity, content, ahead: Mutex::default() }
    }

    fn ahead(&self) -> std::sync::MutexGuard<'_, ReadAhead> {
        self.ahead.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl neighbours::File for FileInfo {
    fn name(&self) -> &str {
        self.id().as_str()
    }

    fn size(&self) -> u64 {
        self.size
    }
}

/// Reads for all open files.
pub struct Reader {
    pub cache: Cache,
    counters: Arc<Counters>,
    files: Files,
    /// By folder.
    walks: Mutex<unsync::Cache<String, Walk<FileInfo>>>,
    in_flight: Semaphore,
    timeout: Duration,
    wait: Duration,
}

impl Reader {
    pub fn new(cache: Cache, counters: Arc<Counters>, files: Files, wait: Duration) -> Reader {
        let (timeout, walks) =
            (files.client().timeout(), Mutex::new(unsync::Cache::new(MAX_WALKS)));
        let in_flight = Semaphore::new(MAX_BYTES_IN_FLIGHT as usize);
        Reader { cache, counters, files, walks, in_flight, timeout, wait }
    }

    /// All of `range` that lies in the file, or an error. HDF5 would take a short read for zeros.
    pub async fn read(self: &Arc<Self>, file: &Arc<OpenFile>, range: Range<u64>) -> Result<Rope> {
        let end = range.end.min(file.content.size());
        let start = range.start.min(end);
        let (mut rope, middle) = (Rope::default(), file.content.fetched_from().clamp(start, end));
        match &file.content {
            Content::Frames(view) if start < middle => {
                rope.push(view.layout.front(start..middle).into());
            }
            Content::Memory(bytes) => rope.push(bytes.slice(start as usize..middle as usize)),
            _ => {}
        }
        if middle < end {
            let may_wait = matches!(&file.content, Content::Frames(it) if !it.version.is_whole);
            let patience = self.timeout + if may_wait { self.wait } else { Duration::ZERO };
            let read = timeout(patience, self.read_fetched(file, middle..end, &mut rope)).await;
            read.unwrap_or_else(|_| Err(ClusterError::Unavailable.into()))?;
        }
        self.counters.served_bytes.fetch_add(rope.len(), Relaxed);
        Ok(rope)
    }

    async fn read_fetched(
        self: &Arc<Self>,
        file: &Arc<OpenFile>,
        mut range: Range<u64>,
        rope: &mut Rope,
    ) -> Result<()> {
        let widen = |range| file.content.widen(range);
        let mut covers = self.cover(file, widen(range.clone()), Purpose::Read).into_iter();
        let ahead = file.ahead().after(widen(range.clone()), widen);
        for span in ahead.into_iter().take_while(|_| self.cache.has_room_ahead()) {
            self.cover(file, span, Purpose::Ahead);
        }
        if let Content::File(ranges) = &file.content
            && range.end == ranges.file().size
            && file.ahead().began_at_the_start()
        {
            self.fetch_neighbours(ranges.file());
        }
        while let Some(Cover { range: span, fetch, is_new }) = covers.next() {
            match fetch.await {
                Ok(fetched) => {
                    let end = range.end.min(span.end);
                    rope.extend(&fetched, range.start - span.start..end - span.start);
                    range.start = end;
                }
                Err(error) if is_new => return Err(error),
                // The span may have failed for bytes that this read does not need.
                Err(_) => {
                    *file.ahead() = ReadAhead::default();
                    tokio::task::yield_now().await;
                    covers = self.cover(file, widen(range.clone()), Purpose::Read).into_iter();
                }
            }
        }
        Ok(())
    }

    fn with_walk<T>(&self, folder: &str, call: impl FnOnce(&mut Walk<FileInfo>) -> T) -> T {
        let mut walks = self.walks.lock().unwrap_or_else(PoisonError::into_inner);
        let (folder, mut walk) = walks.remove(folder).unwrap_or((folder.into(), Walk::default()));
        let outcome = call(&mut walk);
        walks.insert(folder, walk);
        outcome
    }

    /// A failure here costs only time, since the read of each file fetches what is not there.
    fn fetch_neighbours(self: &Arc<Self>, finished: &FileInfo) {
        let folder = folder_of(finished.id()).to_owned();
        let Step { fetch, list_after } = self.with_walk(&folder, |it| it.finished(finished));
        for file in fetch.into_iter().take_while(|_| self.cache.has_room_ahead()) {
            self.cache.cover(identity_of_file(&file), 0..file.size, Purpose::Ahead, |span| {
                let (reader, file) = (self.clone(), file.clone());
                async move {
                    let content = Content::File(reader.files.ranges(file).await?.into());
                    reader.fetch(&content, span, Purpose::Ahead).await
                }
            });
        }
        if let Some(after) = list_after {
            let reader = self.clone();
            tokio::spawn(async move {
                let listing =
                    list_records(&reader.files, (&folder, "/"), &after, NEIGHBOURS_PER_LISTING);
                if let Ok(page) = listing.await {
                    let files = page.files.into_iter().filter_map(FileInfo::of_listed);
                    reader.with_walk(&folder, |it| it.listed(&after, files));
                }
            });
        }
    }

    fn cover(
        self: &Arc<Self>,
        file: &Arc<OpenFile>,
        range: Range<u64>,
        purpose: Purpose,
    ) -> Vec<Cover> {
        self.cache.cover(file.identity, range, purpose, |span| {
            let (reader, file) = (self.clone(), file.clone());
            async move { reader.fetch(&file.content, span, purpose).await }
        })
    }

    async fn fetch(&self, content: &Content, span: Range<u64>, purpose: Purpose) -> Result<Rope> {
        let once = || async {
            let bytes = (span.end - span.start).min(MAX_BYTES_IN_FLIGHT.into()) as u32;
            let _room = self.in_flight.acquire_many(bytes).await.map_err(Error::other)?;
            content.fetch(span.clone()).await
        };
        let mut deadline = Instant::now() + self.wait;
        loop {
            let fetched = persist(self.timeout, once).await?;
            let view = match (fetched, content) {
                (Some(rope), _) => {
                    self.counters.fetched_bytes.fetch_add(rope.held_bytes(), Relaxed);
                    return Ok(rope);
                }
                (None, Content::Frames(view)) => view,
                (None, _) => unreachable!("only a frame can be absent"),
            };
            if purpose == Purpose::Ahead || Instant::now() >= deadline {
                let (layout, run) = (&view.layout, &view.version.run);
                let chunks = layout.chunks_in(span);
                let [first, last] = [chunks.start, chunks.end - 1].map(|it| it / layout.modules);
                return Err(Error::other(format_args!("{run} lacks a frame of {first}-{last}")));
            }
            if view.frames.has_ended().await == Ok(true) {
                deadline = deadline.min(Instant::now() + WAIT_AFTER_END);
            }
            sleep(LOOK_FOR_FRAME_EVERY).await;
        }
    }
}
