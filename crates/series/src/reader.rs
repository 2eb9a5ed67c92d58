//! Reading frames: finds their packs through a [`ChainView`], and fetches only their bytes.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::Bytes;
use chunkcast_client::{ChunkId, Error as ClusterError, Record};
use chunkcast_files::FileInfo;
use chunkcast_wire::timeouts::SLOW_LOCATE;
use chunkcast_wire::{Founding, WITHHELD_DIGEST};
use futures_util::{StreamExt, TryStreamExt, stream};
use quick_cache::Weighter;
use quick_cache::sync::Cache;

use crate::core::{Block, ChainView, Extent, Index, Need, Slots};
use crate::error::require;
use crate::format::LINK_LIMIT;
use crate::{Error, Series, links};

/// For records and indexes. That covers about 400 GB of frames of one size, or 30 GB of small
/// compressed ones.
const VIEW_CACHE_BYTES: u64 = 64 << 20;
/// How many blocks one call reads at once, and how many ranges of each.
pub(crate) const BLOCKS_AT_ONCE: usize = 32;
const RANGES_AT_ONCE: usize = 32;
const SLOTS_AT_ONCE: usize = 8;
/// Frames that lie closer than this are fetched as one range, which costs less than two requests.
pub const MAX_GAP_BYTES: usize = 32 << 10;

/// What one log has said of a chain may not hold in its successor.
type ViewKey = (Option<Founding>, Block);

pub(crate) struct Views(Cache<ViewKey, (SharedView, u64), ByMemory>);

#[derive(Clone)]
pub(crate) struct SharedView(Arc<Mutex<View>>);

struct View {
    chain: ChainView,
    in_parts: HashMap<ChunkId, FileInfo>,
}

#[derive(Clone)]
struct ByMemory;

impl Weighter<ViewKey, (SharedView, u64)> for ByMemory {
    fn weight(&self, _: &ViewKey, (_, bytes): &(SharedView, u64)) -> u64 {
        *bytes
    }
}

impl Views {
    pub fn new() -> Views {
        Views(Cache::with_weighter(1024, VIEW_CACHE_BYTES, ByMemory))
    }
}

impl View {
    fn memory_bytes(&self) -> usize {
        self.chain.memory_bytes() + self.in_parts.len() * size_of::<(ChunkId, FileInfo)>()
    }
}

impl SharedView {
    fn lock(&self) -> MutexGuard<'_, View> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

pub(crate) struct Found {
    pub extents: Vec<Extent>,
    /// If not, all was known already, and nothing has shown that the run is not retired.
    asked_voter: bool,
    pub has_lost_link: bool,
    view: SharedView,
}

/// The frames that no malformed pack may have, and the error of the others.
pub(crate) struct Readable {
    pub extents: Vec<Extent>,
    pub has_lost_link: bool,
    pub malformed: Option<Error>,
}

fn exactly(length: usize, read: Result<Bytes, ClusterError>) -> Result<Bytes, Error> {
    match read {
        Ok(bytes) if bytes.len() == length => Ok(bytes),
        // Only a `recover` that lost the pack can bring these about.
        Ok(_) | Err(ClusterError::NotFound) => Err(ClusterError::Unavailable.into()),
        Err(error) => Err(error.into()),
    }
}

/// A view stops at a withheld pack, which is not the chain's end. A lookup of it gives the error.
fn withholds(records: &[Record]) -> bool {
    records.iter().any(|it| it.chunk.digest == WITHHELD_DIGEST)
}

impl Series {
    /// Reads one module's part of a frame, verified.
    ///
    /// In a block that has lost a pack, a missing frame is `unavailable`, like a chunk with no copy.
    pub async fn get(&self, module: u16, number: u64) -> Result<Bytes, Error> {
        let (block, slot) = self.layout.place(module, number)?;
        let found = self.find_or_deny(block, Slots::from_iter([slot])).await?;
        let frame = self.read_found(found).await?.pop();
        frame.map(|(_, bytes)| bytes).ok_or_else(|| {
            Error::NotFound(match self.description().modules {
                1 => format!("{} has no frame {number}", self.run()),
                _ => format!("{} has no module {module} of frame {number}", self.run()),
            })
        })
    }

    /// Reads many, in the order asked for, with one request for neighbours. `None` is a frame for
    /// which [`Self::get`] says `not-found`, and any other error of that call fails this one.
    pub async fn read(
        &self,
        module: u16,
        numbers: impl IntoIterator<Item = u64>,
    ) -> Result<Vec<Option<Bytes>>, Error> {
        self.read_part(module, numbers, None).await
    }

    /// The same for only these bytes of each frame, if the series' frames have one size.
    pub async fn read_part(
        &self,
        module: u16,
        numbers: impl IntoIterator<Item = u64>,
        part: Option<&Range<usize>>,
    ) -> Result<Vec<Option<Bytes>>, Error> {
        let size = self.description().frame_bytes().map(|it| it as usize);
        require(part.is_none_or(|it| it.start <= it.end && Some(it.end) <= size), || {
            format!("{} has no such bytes in each frame, or its frames are compressed", self.run())
        })?;
        let places = numbers.into_iter().map(|number| self.layout.place(module, number));
        let places = places.collect::<Result<Vec<_>, _>>()?;
        let mut wanted = BTreeMap::<Block, Slots>::new();
        for &(block, slot) in &places {
            wanted.entry(block).or_default().insert(slot);
        }
        let reads = stream::iter(wanted).map(|(block, slots)| async move {
            let mut found = self.find_or_deny(block, slots).await?;
            for Extent { record, frames } in &mut found.extents {
                for ((_, at), part) in frames.iter_mut().zip(part.into_iter().cycle()) {
                    if Some(at.len()) != size {
                        return Err(Error::malformed(&record.chunk.id, "a frame has another size"));
                    }
                    *at = at.start + part.start..at.start + part.end;
                }
            }
            self.read_found(found).await.map(|frames| (block, frames))
        });
        let found: HashMap<_, _> = reads.buffer_unordered(BLOCKS_AT_ONCE).try_collect().await?;
        let frame = |(block, slot): (Block, u16)| {
            let frames = &found[&block];
            frames.binary_search_by_key(&slot, |it| it.0).ok().map(|at| frames[at].1.clone())
        };
        Ok(places.into_iter().map(frame).collect())
    }

    /// Like [`Self::find`], but fails unless the frames that it does not find were never stored.
    async fn find_or_deny(&self, block: Block, wanted: Slots) -> Result<Found, Error> {
        let found = self.find(block, wanted, None).await?;
        let count: usize = found.extents.iter().map(|it| it.frames.len()).sum();
        match found.has_lost_link && count < wanted.iter().count() {
            true => Err(ClusterError::Unavailable.into()),
            false => Ok(found),
        }
    }

    /// Those of the wanted frames that exist, in order of slot.
    pub(crate) async fn read_block(
        &self,
        block: Block,
        wanted: Slots,
    ) -> Result<Vec<(u16, Bytes)>, Error> {
        self.read_found(self.find(block, wanted, None).await?).await
    }

    async fn read_found(&self, found: Found) -> Result<Vec<(u16, Bytes)>, Error> {
        let Found { extents, asked_voter, view, .. } = found;
        let mut reads = Vec::new();
        for Extent { record, frames } in &extents {
            let neighbours = frames.chunk_by(|a, b| b.1.start - a.1.end <= MAX_GAP_BYTES);
            reads.extend(neighbours.map(|it| self.read_neighbours(&view, record, it, asked_voter)));
        }
        let mut frames = stream::iter(reads).buffer_unordered(RANGES_AT_ONCE).try_concat().await?;
        frames.sort_by_key(|&(slot, _)| slot);
        Ok(frames)
    }

    async fn read_neighbours(
        &self,
        view: &SharedView,
        record: &Record,
        frames: &[(u16, Range<usize>)],
        asked_voter: bool,
    ) -> Result<Vec<(u16, Bytes)>, Error> {
        let (start, end) = (frames[0].1.start, frames[frames.len() - 1].1.end);
        let bytes = self.read_range(view, record, start..end, asked_voter).await?;
        let cut = |at: &Range<usize>| bytes.slice(at.start - start..at.end - start);
        Ok(frames.iter().map(|(slot, at)| (*slot, cut(at))).collect())
    }

    async fn read_range(
        &self,
        view: &SharedView,
        record: &Record,
        range: Range<usize>,
        asked_voter: bool,
    ) -> Result<Bytes, Error> {
        let (length, range) = (range.len(), range.start as u64..range.end as u64);
        let in_parts = view.lock().in_parts.get(&record.chunk.id).cloned();
        let read = match in_parts {
            Some(file) => {
                Box::pin(async { self.files().read(&file, range).await?.all().await }).await
            }
            None if asked_voter => self.client.get_located_range(record, range).await,
            None => self.client.get_listed_range(record, range).await,
        };
        exactly(length, read)
    }

    async fn add_records(&self, view: &SharedView, records: Vec<Record>) -> Result<(), Error> {
        let links = links::describe(&self.files(), records).await?;
        let mut view = view.lock();
        for link in links {
            view.in_parts.extend(link.in_parts.map(|file| (file.id().clone(), file)));
            view.chain.add_records([link.record]);
        }
        Ok(())
    }

    async fn read_tail(&self, view: &SharedView, record: &Record) -> Result<Bytes, Error> {
        let read = |range| self.read_range(view, record, range, true);
        let likely = read(Index::likely_tail(&self.layout, record.chunk.size)).await?;
        match Index::tail(&self.layout, record.chunk.size) {
            tail if tail.len() > likely.len() && !Index::is_within(&likely) => read(tail).await,
            _ => Ok(likely),
        }
    }

    /// Those of the wanted frames that [`Self::find`] finds.
    pub(crate) async fn decided(
        &self,
        block: Block,
        wanted: Slots,
        listed: Option<Vec<Record>>,
    ) -> Result<Slots, Error> {
        let extents = self.find(block, wanted, listed).await?.extents;
        Ok(extents.iter().flat_map(|extent| &extent.frames).map(|&(slot, _)| slot).collect())
    }

    /// Like [`Self::find`], but a malformed pack takes no other pack's frames with it.
    pub(crate) async fn find_readable(
        &self,
        block: Block,
        wanted: Slots,
    ) -> Result<Readable, Error> {
        let malformed = match self.find(block, wanted, None).await {
            Ok(Found { extents, has_lost_link, .. }) => {
                return Ok(Readable { extents, has_lost_link, malformed: None });
            }
            Err(error @ Error::Malformed { .. }) => Some(error),
            Err(error) => return Err(error),
        };
        let find = |slot| self.find(block, Slots::from_iter([slot]), None);
        let mut each =
            stream::iter(Vec::from_iter(wanted.iter())).map(find).buffered(SLOTS_AT_ONCE);
        let mut readable = Readable { extents: Vec::new(), has_lost_link: false, malformed };
        while let Some(found) = each.next().await {
            if !matches!(found, Err(Error::Malformed { .. })) {
                let found = found?;
                readable.extents.extend(found.extents);
                readable.has_lost_link |= found.has_lost_link;
            }
        }
        Ok(readable)
    }

    /// Where the wanted frames lie. The others were absent at some time during the call, or else
    /// when the chain was `listed`.
    pub(crate) async fn find(
        &self,
        block: Block,
        wanted: Slots,
        listed: Option<Vec<Record>>,
    ) -> Result<Found, Error> {
        let new = || {
            let chain = ChainView::new(self.layout.clone(), block);
            SharedView(Arc::new(Mutex::new(View { chain, in_parts: HashMap::new() })))
        };
        let mut founding = self.client.founding();
        let mut view = self.views.0.get(&(founding, block)).map_or_else(new, |(view, _)| view);
        // A link that was lost when this view was made may be back by now.
        let mut may_be_outdated = view.lock().chain.has_lost_link();
        let mut has_seen_end = listed.as_ref().is_some_and(|it| !withholds(it));
        if let Some(records) = listed {
            self.add_records(&view, records).await?;
        }
        let (mut has_learnt, mut asked_voter, mut may_list) = (false, false, true);
        loop {
            if founding != self.client.founding() {
                (founding, view, has_seen_end) = (self.client.founding(), new(), false);
            }
            let (extents, need) = view.lock().chain.find(wanted);
            match need {
                Some(Need::Records(_)) if may_be_outdated => {
                    (view, has_seen_end, may_be_outdated) = (new(), false, false);
                }
                Some(Need::Records(link)) if !has_seen_end => {
                    let (records, are_all) = self.records(block, link, &mut may_list).await?;
                    (has_seen_end, asked_voter) = (are_all, true);
                    self.add_records(&view, records).await?;
                }
                Some(Need::Indexes(links)) => {
                    let view = &view;
                    let reads = stream::iter(links).map(|(link, record)| async move {
                        let tail = self.read_tail(view, &record).await?;
                        view.lock().chain.add_index(link, &tail)
                    });
                    reads.buffered(RANGES_AT_ONCE).try_collect::<()>().await?;
                }
                _ => {
                    let has_lost_link = view.lock().chain.has_lost_link();
                    if has_learnt {
                        let bytes = view.lock().memory_bytes() as u64;
                        self.views.0.insert((founding, block), (view.clone(), bytes));
                    }
                    return Ok(Found { extents, asked_voter, has_lost_link, view });
                }
            }
            has_learnt = true;
        }
    }

    /// A chain's records from `link` on, and whether a majority says that they reach its end.
    ///
    /// At full rate a chain has one link, and a lookup costs less than a listing. Lookups also find
    /// packs with no majority in reach, so they take over once a listing has failed.
    async fn records(
        &self,
        block: Block,
        link: u32,
        may_list: &mut bool,
    ) -> Result<(Vec<Record>, bool), Error> {
        let id = self.layout.pack_id(block, link);
        if link > 0 && *may_list {
            let (prefix, after) = self.layout.listing(block, link);
            let client = self.client.with_timeout(self.client.timeout().min(SLOW_LOCATE));
            match client.list(&prefix, after).await {
                Ok(page) if withholds(&page.records) => *may_list = false,
                Ok(page) if !page.more || page.records.iter().any(|it| it.chunk.id == id) => {
                    return Ok((page.records, !page.more));
                }
                Err(error) if !error.is_transient() => return Err(error.into()),
                _ => *may_list = false,
            }
        }
        match self.client.locate(id).await {
            Ok(located) => Ok((vec![located.record], link >= LINK_LIMIT - 1)),
            Err(ClusterError::NotFound) => Ok((Vec::new(), true)),
            Err(error) => Err(error.into()),
        }
    }
}
