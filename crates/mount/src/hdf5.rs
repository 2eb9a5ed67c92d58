//! Where everything lies in the HDF5 file of a series, of which no byte is stored. It does no I/O.
//!
//! The file has a header, an index, and one chunk for each module of each frame. The index is a version 1
//! B-tree. That has no checksums, and a node's address follows from its number, so each node is made when
//! it is read. HDF5 gives zeros for a chunk that the index lacks, so the index has every chunk.

mod header;

use std::ops::Range;

use crate::form::Form;

const NOWHERE: u64 = u64::MAX;
const HEADER_BYTES: u64 = 4096;
/// The children of a full node, which version 0 of the superblock fixes.
const FAN_OUT: u64 = 64;

/// How the chunks follow one another.
pub enum Spacing {
    /// Each has the size of its pixels.
    Raw,
    /// Each ends at its offset here, and the next begins there.
    Dense(Vec<u64>),
    /// Their sizes are not all known. Each has a slot with room for any frame, which begins with a leaf of
    /// the index for that chunk alone. So a reader waits for no frame but the one that it wants.
    Slots,
}

pub struct Layout {
    pub form: Form,
    pub frames: u64,
    pub modules: u64,
    spacing: Spacing,
    node_bytes: u64,
    /// From the leaves to the root.
    levels: Vec<Level>,
    chunks_at: u64,
    size: u64,
}

struct Level {
    at: u64,
    /// From one node to the next.
    stride: u64,
    nodes: u64,
    /// How many chunks lie under a full node.
    span: u64,
}

impl Layout {
    /// `None` if the file would be larger than any can be.
    pub fn new(form: Form, frames: u64, modules: u16, spacing: Spacing) -> Option<Layout> {
        let modules = u64::from(modules);
        let chunks = frames.checked_mul(modules)?;
        let rank = 1 + u64::from(modules > 1) + form.shape.len() as u64;
        let node_bytes = 24 + 8 * FAN_OUT + (FAN_OUT + 1) * (8 + 8 * (rank + 1));
        let slot_bytes = node_bytes + form.max_bytes();
        let has_slots = matches!(spacing, Spacing::Slots);
        let (mut levels, mut at) = (Vec::<Level>::new(), HEADER_BYTES);
        let mut span = if has_slots { 1 } else { FAN_OUT };
        while chunks > 0 && levels.last().is_none_or(|it| it.nodes > 1) {
            let nodes = chunks.div_ceil(span);
            levels.push(Level { at, stride: node_bytes, nodes, span });
            if span > 1 {
                at = at.checked_add(nodes.checked_mul(node_bytes)?)?;
            }
            span = span.saturating_mul(FAN_OUT);
        }
        let chunks_at = at.checked_next_multiple_of(HEADER_BYTES)?;
        if let Some(leaves) = levels.first_mut().filter(|_| has_slots) {
            (leaves.at, leaves.stride) = (chunks_at, slot_bytes);
        }
        let chunk_bytes = match &spacing {
            Spacing::Raw => chunks.checked_mul(form.raw_bytes())?,
            Spacing::Dense(ends) => ends.last().copied().unwrap_or(0),
            Spacing::Slots => chunks.checked_mul(slot_bytes)?,
        };
        let size = chunks_at.checked_add(chunk_bytes).filter(|&it| it < 1 << 62)?;
        Some(Layout { form, frames, modules, spacing, node_bytes, levels, chunks_at, size })
    }

    pub fn size(&self) -> u64 {
        self.size
    }

    /// All before this offset is [computed](Self::front).
    pub fn chunks_at(&self) -> u64 {
        self.chunks_at
    }

    pub fn chunks(&self) -> u64 {
        self.frames * self.modules
    }

    pub fn memory_bytes(&self) -> usize {
        if let Spacing::Dense(ends) = &self.spacing { size_of_val(&**ends) } else { 0 }
    }

    /// Where a chunk's place begins, which is where that of the one before ends.
    pub fn start(&self, chunk: u64) -> u64 {
        self.chunks_at
            + match &self.spacing {
                _ if chunk == 0 => 0,
                Spacing::Raw => chunk * self.form.raw_bytes(),
                Spacing::Dense(ends) => ends[chunk as usize - 1],
                Spacing::Slots => chunk * self.levels[0].stride,
            }
    }

    /// The chunks whose places overlap a range, which must lie among them and not be empty.
    pub fn chunks_in(&self, range: Range<u64>) -> Range<u64> {
        let chunk = |offset: u64| match (&self.spacing, offset - self.chunks_at) {
            (Spacing::Raw, at) => at / self.form.raw_bytes(),
            (Spacing::Dense(ends), at) => ends.partition_point(|&end| end <= at) as u64,
            (Spacing::Slots, at) => at / self.levels[0].stride,
        };
        chunk(range.start)..chunk(range.end - 1) + 1
    }

    /// What comes before a chunk of this size in its place.
    pub fn preamble(&self, chunk: u64, bytes: u64) -> Option<Vec<u8>> {
        let entry = |_| (bytes, self.start(chunk) + self.node_bytes);
        matches!(self.spacing, Spacing::Slots).then(|| self.node(0, chunk, entry))
    }

    /// A range of the header and the index.
    pub fn front(&self, range: Range<u64>) -> Vec<u8> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        let mut paint = |at: u64, block: Vec<u8>| {
            let (from, to) = (range.start.max(at), range.end.min(at + block.len() as u64));
            if from < to {
                bytes[(from - range.start) as usize..(to - range.start) as usize]
                    .copy_from_slice(&block[(from - at) as usize..(to - at) as usize]);
            }
        };
        if range.start < HEADER_BYTES {
            paint(0, header::encode(self));
        }
        for (height, level) in self.levels.iter().enumerate().filter(|(_, it)| it.span > 1) {
            let first = range.start.saturating_sub(level.at) / level.stride;
            let past = range.end.saturating_sub(level.at).div_ceil(level.stride).min(level.nodes);
            let entry = |chunk| match height.checked_sub(1).map(|it| &self.levels[it]) {
                Some(below) => (0, below.at + chunk / below.span * below.stride),
                None => (self.start(chunk + 1) - self.start(chunk), self.start(chunk)),
            };
            for number in first..past {
                paint(level.at + number * level.stride, self.node(height, number, entry));
            }
        }
        bytes
    }

    /// `entry` gives the size and the address of the child that begins with a chunk.
    fn node(&self, height: usize, number: u64, entry: impl Fn(u64) -> (u64, u64)) -> Vec<u8> {
        let &Level { at, stride, nodes, span } = &self.levels[height];
        let step = height.checked_sub(1).map_or(1, |below| self.levels[below].span);
        let (first, past) = (number * span, (number + 1).saturating_mul(span).min(self.chunks()));
        let sibling = |it: Option<u64>| it.filter(|&it| it < nodes).map(|it| at + it * stride);

        let mut node = Vec::with_capacity(self.node_bytes as usize);
        node.extend([b'T', b'R', b'E', b'E', 1, height as u8]);
        node.extend(((past - first).div_ceil(step) as u16).to_le_bytes());
        for it in [number.checked_sub(1), Some(number + 1)] {
            node.extend(sibling(it).unwrap_or(NOWHERE).to_le_bytes());
        }
        for chunk in (first..past).step_by(step as usize) {
            let (bytes, child) = entry(chunk);
            self.push_key(&mut node, chunk, bytes);
            node.extend(child.to_le_bytes());
        }
        self.push_key(&mut node, past, 0);
        node.resize(self.node_bytes as usize, 0);
        node
    }

    /// A key has the chunk's size, a mask of filters that were skipped, and the place of its first byte.
    fn push_key(&self, node: &mut Vec<u8>, chunk: u64, bytes: u64) {
        let module = (self.modules > 1).then_some(chunk % self.modules);
        let fields = [bytes, chunk / self.modules].into_iter().chain(module);
        node.extend(fields.flat_map(u64::to_le_bytes));
        node.resize(node.len() + 8 * (self.form.shape.len() + 1), 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::form::Codec;

    fn layout(frames: u64, spacing: Spacing) -> Option<Layout> {
        Layout::new(Form::new(vec![3, 5], "uint16", Codec::Lz4).unwrap(), frames, 1, spacing)
    }

    /// Walks the index as HDF5 does, and returns the chunk's size and address.
    fn find(layout: &Layout, chunk: u64) -> (u64, u64) {
        let mut at = layout.levels.last().unwrap().at;
        loop {
            let node = match at < layout.chunks_at {
                true => layout.front(at..at + layout.node_bytes),
                false => layout.preamble(layout.chunks_in(at..at + 1).start, 9).unwrap(),
            };
            let word = |at: usize| u64::from_le_bytes(node[at..][..8].try_into().unwrap());
            let mut keys = (0..usize::from(node[6])).map(|it| 24 + 48 * it);
            let key = keys.find(|it| (word(it + 8)..word(it + 56)).contains(&chunk)).unwrap();
            at = word(key + 40);
            if node[5] == 0 {
                return (word(key), at);
            }
        }
    }

    #[test]
    fn the_index_has_every_chunk_at_its_own_place() {
        for frames in [1, 2, 63, 64, 65, 4096, 4097] {
            let ends = (1..=frames).map(|it| it * (it + 1) / 2).collect();
            let [raw, dense, slots] = [Spacing::Raw, Spacing::Dense(ends), Spacing::Slots]
                .map(|it| layout(frames, it).unwrap());
            for chunk in 0..frames {
                assert_eq!(find(&raw, chunk), (30, raw.chunks_at + 30 * chunk));
                assert_eq!(find(&dense, chunk), (chunk + 1, dense.start(chunk)));
                assert_eq!(find(&slots, chunk), (9, slots.start(chunk) + slots.node_bytes));
                let place = dense.start(chunk)..dense.start(chunk + 1);
                assert_eq!(dense.chunks_in(place), chunk..chunk + 1);
            }
        }
    }

    #[test]
    fn a_vast_series_takes_no_memory_and_one_beyond_any_file_is_refused() {
        let vast = layout(1_000_000_000_000_000, Spacing::Raw).unwrap();
        assert_eq!(find(&vast, vast.frames - 1), (30, vast.size() - 30));
        assert!(layout(u64::MAX, Spacing::Raw).is_none());
    }
}
