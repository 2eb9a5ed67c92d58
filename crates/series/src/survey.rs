//! Which frames a series has, and which is its newest.

use std::collections::BTreeMap;
use std::ops::Range;

use chunkcast_client::Record;
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::core::Block;
use crate::reader::BLOCKS_AT_ONCE;
use crate::{Error, FRAME_LIMIT, Series};

/// The frames of a series. It has at least those that were acknowledged before it was asked for.
/// All ranges are in order, and none touches the next.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Survey {
    /// What [`Series::end`] was given.
    pub end: Option<u64>,
    /// By module.
    pub present: Vec<Vec<Range<u64>>>,
}

impl Survey {
    /// How many frames there should be: up to the end, or to the last frame if that lies beyond.
    pub fn frames(&self) -> u64 {
        let ends = self.present.iter().filter_map(|ranges| Some(ranges.last()?.end));
        ends.chain(self.end).max().unwrap_or(0)
    }

    /// The frames that lack any module.
    pub fn missing(&self) -> Vec<Range<u64>> {
        let modules = 0..self.present.len() as u16;
        let mut missing = Vec::from_iter(modules.flat_map(|module| self.missing_of(module)));
        merge(&mut missing);
        missing
    }

    /// The frames that lack this module.
    pub fn missing_of(&self, module: u16) -> Vec<Range<u64>> {
        complement(self.present.get(usize::from(module)).map_or(&[], |it| it), self.frames())
    }

    /// The highest frame that has all its modules.
    pub fn newest(&self) -> Option<u64> {
        complement(&self.missing(), self.frames()).last().map(|whole| whole.end - 1)
    }
}

impl Series {
    /// Reads the index of every pack.
    pub async fn survey(&self) -> Result<Survey, Error> {
        Ok(Survey { end: self.ended().await?, present: self.present(0..FRAME_LIMIT).await? })
    }

    /// The frames that lack this module. [`Self::survey`] tells of all modules at the same cost.
    pub async fn missing(&self, module: u16) -> Result<Vec<Range<u64>>, Error> {
        self.layout.check_module(module)?;
        Ok(self.survey().await?.missing_of(module))
    }

    /// The highest frame that has all its modules. It reads only the indexes from about there on.
    pub async fn newest(&self) -> Result<Option<u64>, Error> {
        let span = self.layout.block_span();
        let (mut end, mut width) = (self.last_block().await? + span, span);
        while end > 0 {
            let start = end.saturating_sub(width);
            let survey = Survey { end: None, present: self.present(start..end).await? };
            if let Some(newest) = survey.newest() {
                return Ok(Some(newest));
            }
            (end, width) = (start, width * 2);
        }
        Ok(None)
    }

    /// No block with a pack begins after this frame. Listings only go forward, so it is a search.
    async fn last_block(&self) -> Result<u64, Error> {
        let prefix = self.layout.packs_prefix();
        let (mut low, mut high, mut probe) = (0, FRAME_LIMIT, 0);
        loop {
            let page = self.client.list(&prefix, Some(self.layout.before_packs(probe))).await?;
            let last = page.records.iter().rev().find_map(|it| self.layout.parse(&it.chunk.id));
            match (last.map(|(block, _)| block.first), page.more) {
                (Some(first), false) => return Ok(first),
                (first, true) => low = first.unwrap_or(probe),
                (None, false) => high = probe,
            }
            if low + 1 >= high {
                return Ok(low);
            }
            probe = low.midpoint(high).min(low * 4 + 1);
        }
    }

    /// Which of these frames each module has.
    async fn present(&self, numbers: Range<u64>) -> Result<Vec<Vec<Range<u64>>>, Error> {
        let (layout, numbers) = (&self.layout, &numbers);
        let mut present = vec![Ranges::default(); self.description().modules.into()];
        let from = numbers.start.saturating_sub(layout.block_span() - 1);
        let mut after = Some(layout.before_packs(from));
        let mut chains = BTreeMap::<Block, Vec<Record>>::new();
        while after.is_some() {
            let page = self.client.list(&layout.packs_prefix(), after).await?;
            after = page.records.last().filter(|_| page.more).map(|it| it.chunk.id.clone());
            for record in page.records {
                match layout.parse(&record.chunk.id) {
                    Some((block, _)) if block.first >= numbers.end => after = None,
                    Some((block, _)) => chains.entry(block).or_default().push(record),
                    None => {}
                }
            }
            // The last chain may go on in the next page.
            let unfinished = after.as_ref().and_then(|_| chains.pop_last());
            let listed = std::mem::replace(&mut chains, unfinished.into_iter().collect());
            let finds = stream::iter(listed).map(|(block, records)| async move {
                let wanted = layout.slots_within(block, numbers);
                self.decided(block, wanted, Some(records)).await.map(|slots| (block, slots))
            });
            let mut finds = finds.buffered(BLOCKS_AT_ONCE);
            while let Some((block, slots)) = finds.try_next().await? {
                let ranges = &mut present[usize::from(block.module)];
                slots.iter().for_each(|slot| ranges.insert(layout.number(block, slot)));
            }
        }
        Ok(present.into_iter().map(Ranges::into_sorted).collect())
    }
}

/// A set of numbers that come roughly in order.
#[derive(Clone, Default)]
struct Ranges {
    ranges: Vec<Range<u64>>,
    /// How many there were after the last merge.
    merged: usize,
}

impl Ranges {
    /// Hosts that take turns give a range for each frame, until the others' frames join them.
    const MAX_UNMERGED: usize = 1 << 16;

    fn insert(&mut self, number: u64) {
        match self.ranges.last_mut() {
            Some(last) if last.end == number => last.end += 1,
            _ => self.ranges.push(number..number + 1),
        }
        if self.ranges.len() > 2 * self.merged + Self::MAX_UNMERGED {
            merge(&mut self.ranges);
            self.merged = self.ranges.len();
        }
    }

    fn into_sorted(mut self) -> Vec<Range<u64>> {
        merge(&mut self.ranges);
        self.ranges
    }
}

fn merge(ranges: &mut Vec<Range<u64>>) {
    ranges.sort_by_key(|range| range.start);
    ranges.dedup_by(|next, kept| {
        let touches = next.start <= kept.end;
        if touches {
            kept.end = kept.end.max(next.end);
        }
        touches
    });
}

fn complement(ranges: &[Range<u64>], end: u64) -> Vec<Range<u64>> {
    let starts = [0].into_iter().chain(ranges.iter().map(|range| range.end));
    let ends = ranges.iter().map(|range| range.start).chain([end]);
    starts.zip(ends).map(|(start, end)| start..end).filter(|gap| !gap.is_empty()).collect()
}
