//! Open files, and their reads.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use chunkcast_client::{Bytes, ErrorKind};
use chunkcast_files::folding::list_records;
use chunkcast_files::{FileInfo, Files, Ranges, folder_of};
use quick_cache::unsync;
use tokio::sync::Semaphore;
use tokio::time::sleep;

use crate::cache::{Cache, Cover, Purpose};
use crate::error::{Error, Result};
use crate::inodes::{Identity, identity_of_file};
use crate::lock;
use crate::metrics::Counters;
use crate::neighbours::{self, Step, Walk};
use crate::read_ahead::{Pace, ReadAhead};
use crate::rope::Rope;
use crate::views::View;
use crate::waiting::Complaints;

const MAX_BYTES_IN_FLIGHT: u32 = 256 << 20;
const MAX_WALKS: usize = 32;
const NEIGHBOURS_PER_LISTING: usize = 2048;
const LOOK_FOR_FRAME_EVERY: Duration = Duration::from_millis(20);
/// Frames may follow their series' end, from another host or after a retry.
const WAIT_AFTER_END: Duration = Duration::from_secs(2);
/// On a slow link, a fetch that is `busy` is tried again with twice the time, up to this.
const LONGEST_FETCH: Duration = Duration::from_secs(600);
const HDF5_SIGNATURE: &[u8] = b"\x89HDF\r\n\x1a\n";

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

    fn name(&self) -> &str {
        match self {
            Content::File(file) => file.file().id().as_str(),
            Content::Frames(view) => view.version.run.prefix(),
            Content::Memory(_) => "",
        }
    }

    /// The error is of the kind `NotFound` if the range has a frame that is not stored.
    async fn fetch(&self, range: Range<u64>, timeout: Duration) -> Result<Rope> {
        let view = match self {
            Content::File(file) => {
                return Ok(Rope::from_iter(file.read_within(timeout, range).await?));
            }
            Content::Frames(view) => view,
            Content::Memory(_) => unreachable!("no byte lies beyond `fetched_from`"),
        };
        let (View { frames, layout, version, .. }, mut rope) = (&**view, Rope::default());
        let chunks = layout.chunks_in(range.clone());
        let Some(read) = frames.read(chunks.clone(), version.is_whole, timeout).await? else {
            let [first, last] = [chunks.start, chunks.end - 1].map(|it| it / layout.modules);
            let why = format!("{} lacks a frame of {first}-{last}", version.run);
            return Err(Error::new(ErrorKind::NotFound, why));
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
        Ok(rope)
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

    pub fn name(&self) -> &str {
        self.content.name()
    }

    fn ahead(&self) -> std::sync::MutexGuard<'_, ReadAhead> {
        lock(&self.ahead)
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
    complaints: Arc<Complaints>,
    files: Files,
    /// By folder.
    walks: Mutex<unsync::Cache<String, Walk<FileInfo>>>,
    in_flight: Semaphore,
    pace: Mutex<Pace>,
    timeout: Duration,
    wait: Duration,
}

impl Reader {
    pub fn new(
        cache: Cache,
        counters: Arc<Counters>,
        complaints: Arc<Complaints>,
        files: Files,
        wait: Duration,
    ) -> Reader {
        let (timeout, walks) =
            (files.client().timeout(), Mutex::new(unsync::Cache::new(MAX_WALKS)));
        let (in_flight, pace) = (Semaphore::new(MAX_BYTES_IN_FLIGHT as usize), Mutex::default());
        Reader { cache, counters, complaints, files, walks, in_flight, pace, timeout, wait }
    }

    /// Whether HDF5 may follow this file's links to others, and take a failure there for zeros.
    pub async fn may_be_hdf5(&self, file: &OpenFile) -> bool {
        let Content::File(ranges) = &file.content else { return false };
        // A user block of 512 bytes, or of a larger power of two, may come first.
        let starts = std::iter::once(0).chain((9..u64::BITS).map(|power| 1 << power));
        let length = HDF5_SIGNATURE.len() as u64;
        for start in starts.take_while(|start| start + length <= file.content.size()) {
            match ranges.read(start..start + length).await {
                Ok(bytes) if bytes.concat() == HDF5_SIGNATURE => return true,
                Ok(_) => {}
                Err(error) => return error.is_transient(),
            }
        }
        false
    }

    /// All of `range` that lies in the file, or an error. HDF5 would take a short read for zeros.
    pub async fn read(
        self: &Arc<Self>,
        thread: u32,
        file: &Arc<OpenFile>,
        range: Range<u64>,
    ) -> Result<Rope> {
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
            self.read_fetched(thread, file, middle..end, &mut rope).await?;
        }
        self.counters.served_bytes.fetch_add(rope.len(), Relaxed);
        Ok(rope)
    }

    /// Readers share fetches, each of which is one try. Every reader has its own patience.
    async fn read_fetched(
        self: &Arc<Self>,
        thread: u32,
        file: &Arc<OpenFile>,
        mut range: Range<u64>,
        rope: &mut Rope,
    ) -> Result<()> {
        let (began, mut timeout) = (Instant::now(), self.timeout);
        let cover = |range: Range<u64>, timeout| {
            let kept = self.cache.bookmark(thread, file.identity, range.start);
            let rest = kept.as_ref().map_or(range.start, |it| it.range.end)..range.end;
            let rest = self.cover(file, file.content.widen(rest), Purpose::Read, timeout);
            kept.into_iter().chain(rest)
        };
        let mut covers = cover(range.clone(), timeout);
        self.fetch_ahead(file, range.clone());
        let (mut frame_due_at, mut heard_at) = (began + self.wait, began);
        while let Some(span) = covers.next() {
            let error = match span.fetch.clone().await {
                Ok(fetched) => {
                    let (first, end) = (span.range.start, range.end.min(span.range.end));
                    rope.extend(&fetched, range.start - first..end - first);
                    range.start = end;
                    let unfinished = Some(span).filter(|it| end < it.range.end);
                    self.cache.set_bookmark(thread, file.identity, unfinished);
                    continue;
                }
                Err(error) => error,
            };
            let needed = file.content.widen(range.clone());
            match (&file.content, error.kind) {
                // The span may have failed for bytes that this read does not need.
                _ if span.range.start < needed.start || span.range.end > needed.end => {
                    *file.ahead() = ReadAhead::default();
                    tokio::task::yield_now().await;
                }
                (Content::Frames(view), ErrorKind::NotFound) if Instant::now() < frame_due_at => {
                    if view.frames.has_ended().await == Ok(true) {
                        frame_due_at = frame_due_at.min(Instant::now() + WAIT_AFTER_END);
                    }
                    heard_at = Instant::now();
                    sleep(LOOK_FOR_FRAME_EVERY).await;
                }
                // The holders answer, so the bytes are only slow.
                (_, ErrorKind::Busy) => {
                    (heard_at, timeout) = (Instant::now(), (2 * timeout).min(LONGEST_FETCH));
                    self.complaints.pause(file.name(), &error, began).await;
                }
                // HDF5 reports a frame that fails, but not the header of a file that it opens by itself.
                (Content::Frames(_), _) if heard_at.elapsed() >= self.timeout => return Err(error),
                _ if error.is_transient() => {
                    self.complaints.pause(file.name(), &error, began).await;
                }
                _ => return Err(error),
            }
            covers = cover(range.clone(), timeout);
        }
        Ok(())
    }

    fn room_ahead(&self) -> u64 {
        if self.cache.has_room_ahead() { lock(&self.pace).room(Instant::now()) } else { 0 }
    }

    fn fetch_ahead(self: &Arc<Self>, file: &Arc<OpenFile>, read: Range<u64>) {
        let widen = |range| file.content.widen(range);
        let ahead = file.ahead().after(widen(read.clone()), self.room_ahead(), widen);
        for span in ahead.into_iter().take_while(|_| self.cache.has_room_ahead()) {
            self.cover(file, span, Purpose::Ahead, self.timeout);
        }
        if let Content::File(ranges) = &file.content
            && read.end == ranges.file().size
            && file.ahead().began_at_the_start()
        {
            self.fetch_neighbours(ranges.file());
        }
    }

    fn with_walk<T>(&self, folder: &str, call: impl FnOnce(&mut Walk<FileInfo>) -> T) -> T {
        let mut walks = lock(&self.walks);
        let (folder, mut walk) = walks.remove(folder).unwrap_or((folder.into(), Walk::default()));
        let outcome = call(&mut walk);
        walks.insert(folder, walk);
        outcome
    }

    /// A failure here costs only time, since the read of each file fetches what is not there.
    fn fetch_neighbours(self: &Arc<Self>, finished: &FileInfo) {
        let folder = folder_of(finished.id()).to_owned();
        let Step { fetch, list_after } = self.with_walk(&folder, |it| it.finished(finished));
        for file in fetch.into_iter().take_while(|_| self.room_ahead() > 0) {
            self.cache.cover(identity_of_file(&file), 0..file.size, Purpose::Ahead, |span| {
                let (files, file, timeout) = (self.files.clone(), file.clone(), self.timeout);
                self.fetch(span.clone(), Purpose::Ahead, async move {
                    Content::File(files.ranges(file).await?.into()).fetch(span, timeout).await
                })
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
        timeout: Duration,
    ) -> Vec<Cover> {
        self.cache.cover(file.identity, range, purpose, |span| {
            let file = file.clone();
            self.fetch(
                span.clone(),
                purpose,
                async move { file.content.fetch(span, timeout).await },
            )
        })
    }

    /// Runs the fetch of a span once there is memory for it, and counts it.
    fn fetch<F: Future<Output = Result<Rope>>>(
        self: &Arc<Self>,
        span: Range<u64>,
        purpose: Purpose,
        fetch: F,
    ) -> impl Future<Output = Result<Rope>> + use<F> {
        let (reader, bytes) = (self.clone(), span.end - span.start);
        let ahead = if purpose == Purpose::Ahead { bytes } else { 0 };
        lock(&self.pace).on_asked_ahead(ahead);
        async move {
            let room = reader.in_flight.acquire_many(bytes.min(MAX_BYTES_IN_FLIGHT.into()) as u32);
            let _room = room.await.map_err(Error::other)?;
            let fetched = fetch.await;
            let come = if fetched.is_ok() { bytes } else { 0 };
            lock(&reader.pace).on_ended(Instant::now(), ahead, come);
            let rope = fetched?;
            reader.counters.fetched_bytes.fetch_add(rope.held_bytes(), Relaxed);
            Ok(rope)
        }
    }
}
