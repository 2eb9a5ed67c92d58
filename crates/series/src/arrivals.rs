//! Which commit made each frame whole. That follows from the order of commits alone, so the workers of a
//! group agree on it without a word.
//!
//! A module's part arrives with the last of the links up to the one that decides it. A frame is whole when
//! its last part arrives.

use std::collections::BTreeMap;

use chunkcast_client::{ChunkId, Client, Error as ClusterError, Run};
use chunkcast_files::Files;
use futures_util::future::try_join_all;

use crate::core::{Block, Layout, Slots};
use crate::reader::Readable;
use crate::{Error, Frame, Series, format};

/// No end of a series is longer.
const MAX_END_BYTES: u64 = 1024;

pub struct Arrivals {
    series: Series,
    /// Each pack's place in the order of commits. It takes about 50 bytes.
    packs: BTreeMap<(Block, u32), u64>,
    has_end: bool,
    described_at: Option<u64>,
}

impl Series {
    pub fn arrivals(&self) -> Arrivals {
        Arrivals {
            series: self.clone(),
            packs: BTreeMap::new(),
            has_end: false,
            described_at: None,
        }
    }

    /// Whether the ID is named like a chunk of a series in this run.
    pub fn may_own(run: &Run, id: &ChunkId) -> bool {
        id.as_str().strip_prefix(run.prefix()).is_some_and(|name| name.starts_with("series."))
    }

    /// Whether it is named exactly like a pack or the end, whatever the description.
    pub fn names_pack_or_end(run: &Run, id: &ChunkId) -> bool {
        Layout::may_be_pack_of(run, id) || Layout::is_end_of(run, id)
    }

    /// The same for the description or the end.
    pub fn names_description_or_end(run: &Run, id: &ChunkId) -> bool {
        Layout::description_id(run).is_ok_and(|it| it == *id) || Layout::is_end_of(run, id)
    }

    /// Whether this stored chunk is the end of a series, which in a copy may come before the description.
    pub async fn is_end(client: &Client, run: &Run, id: &ChunkId) -> Result<bool, Error> {
        if !Layout::is_end_of(run, id) {
            return Ok(false);
        }
        let start = Files::new(client.clone()).open_range(id.clone(), 0..MAX_END_BYTES).await?;
        Ok(format::decode_end(id, &start.all().await?).is_ok())
    }
}

impl Arrivals {
    /// Of every chunk of the series.
    pub fn prefix(&self) -> String {
        self.series.layout.prefix()
    }

    /// Must be told of every commit under the prefix, from the first. Returns false if this one cannot
    /// have made a frame whole.
    pub fn note(&mut self, id: &ChunkId, order: u64) -> bool {
        let Some((block, link)) = self.series.layout.parse(id) else {
            self.has_end |= *id == self.series.layout.end_id();
            if Layout::description_id(self.series.run()).is_ok_and(|it| it == *id) {
                self.described_at.get_or_insert(order);
            }
            return false;
        };
        self.packs.entry((block, link)).or_insert(order);
        let had_come = |pack| self.packs.get(&pack).is_some_and(|&it| it <= order);
        had_come((block, link.saturating_sub(1))) && self.modules(block).all(|it| had_come((it, 0)))
    }

    /// Whether this commit, of which it has been told, is a file from before the run became a series.
    pub fn is_earlier_file(&self, id: &ChunkId, order: u64) -> bool {
        self.described_at.is_none_or(|it| order < it)
            && !Series::names_pack_or_end(self.series.run(), id)
    }

    /// Whether [`Series::end`] was among the commits.
    pub fn has_end(&self) -> bool {
        self.has_end
    }

    /// The number and size of each frame that this commit made whole, in order. If there is none, and
    /// the block has a malformed pack, that is the error.
    pub async fn completed_by(&self, id: &ChunkId, order: u64) -> Result<Vec<(u64, usize)>, Error> {
        let layout = &self.series.layout;
        let Some((block, _)) = layout.parse(id) else { return Ok(Vec::new()) };
        let slots = 0..layout.description().block_frames as u16;
        let all = Slots::from_iter(slots.clone());
        let found =
            try_join_all(self.modules(block).map(|it| self.series.find_readable(it, all))).await?;
        // By slot: its parts, their bytes, and when the last arrived.
        let mut frames = vec![(0, 0, 0); slots.len()];
        for (block, Readable { extents, .. }) in self.modules(block).zip(&found) {
            let arrivals = self.arrivals_of_links(block);
            for extent in extents {
                let link = layout.parse(&extent.record.chunk.id).map(|(_, link)| link as usize);
                let Some(&arrival) = link.and_then(|link| arrivals.get(link)) else { continue };
                for (slot, range) in &extent.frames {
                    let (parts, bytes, last) = &mut frames[usize::from(*slot)];
                    (*parts, *bytes, *last) =
                        (*parts + 1, *bytes + range.len(), arrival.max(*last));
                }
            }
        }
        let whole = slots.zip(frames).filter(|(_, it)| (it.0, it.2) == (found.len(), order));
        let whole = Vec::from_iter(whole.map(|(slot, it)| (layout.number(block, slot), it.1)));
        found
            .into_iter()
            .find_map(|it| it.malformed)
            .filter(|_| whole.is_empty())
            .map_or(Ok(whole), Err)
    }

    /// Frames that are known to be whole.
    pub async fn read(&self, numbers: &[u64]) -> Result<Vec<Frame>, Error> {
        let modules = 0..self.series.description().modules;
        let read = try_join_all(modules.map(|it| self.series.read(it, numbers.to_vec()))).await?;
        let mut frames = Vec::from_iter(
            numbers.iter().map(|&number| Frame { number, modules: Vec::with_capacity(read.len()) }),
        );
        for parts in read {
            for (frame, part) in frames.iter_mut().zip(parts) {
                frame.modules.push(part.ok_or(ClusterError::Unavailable)?);
            }
        }
        Ok(frames)
    }

    fn modules(&self, block: Block) -> impl Iterator<Item = Block> + use<> {
        (0..self.series.description().modules).map(move |module| Block { module, ..block })
    }

    fn arrivals_of_links(&self, block: Block) -> Vec<u64> {
        let links = self.packs.range((block, 0)..).zip(0..);
        let mut last = 0;
        Vec::from_iter(links.map_while(|((&pack, &order), link)| {
            last = order.max(last);
            (pack == (block, link)).then_some(last)
        }))
    }
}
