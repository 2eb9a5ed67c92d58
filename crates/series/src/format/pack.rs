//! A pack: frames end to end, padding, an index and a footer.
//!
//! The padding makes the pack's size tell its last slot. A record has the size, so most packs of a
//! chain are ruled out with no byte read.

use std::ops::Range;

use bytes::Bytes;

use super::{Block, Layout, Slots};
use crate::Error;

const MAGIC: &[u8; 8] = b"ccpack1\n";
const ENTRY_BYTES: usize = 8;
const FEW_ENTRIES: usize = 4;
const CHECK_BYTES: usize = 16;
/// The count of entries, the check and the magic.
const FOOTER_BYTES: usize = 4 + CHECK_BYTES + MAGIC.len();

/// Frames of one size, in consecutive slots.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Entry {
    slot: u16,
    count: u16,
    frame_bytes: u32,
}

/// Which frames a pack has, in the order of their bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Index {
    entries: Vec<Entry>,
    slots: Slots,
}

impl Index {
    /// The most that follows the frames of a pack.
    pub(crate) fn max_trailer_bytes(layout: &Layout) -> usize {
        layout.description().block_frames as usize * (1 + ENTRY_BYTES) + FOOTER_BYTES
    }

    /// The bytes of a pack that [`Self::decode`] needs.
    pub fn tail(layout: &Layout, pack_bytes: u32) -> Range<usize> {
        let most = (usize::from(layout.last_slot(pack_bytes)) + 1) * ENTRY_BYTES + FOOTER_BYTES;
        (pack_bytes as usize).saturating_sub(most)..pack_bytes as usize
    }

    /// The end of the [tail](Self::tail). It is enough if [`Self::is_within`] says so, as it does for
    /// frames of one size that were put nearly in order.
    pub(crate) fn likely_tail(layout: &Layout, pack_bytes: u32) -> Range<usize> {
        let Range { start, end } = Index::tail(layout, pack_bytes);
        match layout.description().frame_bytes() {
            Some(_) => start.max(end.saturating_sub(FEW_ENTRIES * ENTRY_BYTES + FOOTER_BYTES))..end,
            None => start..end,
        }
    }

    pub(crate) fn is_within(last_bytes: &[u8]) -> bool {
        split_footer(last_bytes).is_some()
    }

    pub(crate) fn slots(&self) -> &Slots {
        &self.slots
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        size_of::<Index>() + size_of_val(&*self.entries)
    }

    /// The slot must be new to it.
    pub(crate) fn push(&mut self, slot: u16, frame_bytes: u32) {
        self.slots.insert(slot);
        match self.entries.last_mut() {
            Some(last) if (last.slot + last.count, last.frame_bytes) == (slot, frame_bytes) => {
                last.count += 1;
            }
            _ => self.entries.push(Entry { slot, count: 1, frame_bytes }),
        }
    }

    /// Each frame's slot, and where it lies in the pack.
    pub(crate) fn frames(&self) -> impl Iterator<Item = (u16, Range<usize>)> {
        let sizes = self.entries.iter().flat_map(|entry| {
            (entry.slot..entry.slot + entry.count).map(|slot| (slot, entry.frame_bytes as usize))
        });
        sizes.scan(0, |end, (slot, size)| {
            *end += size;
            Some((slot, *end - size..*end))
        })
    }

    fn frames_bytes(&self) -> u64 {
        self.entries.iter().map(|it| u64::from(it.count) * u64::from(it.frame_bytes)).sum()
    }

    /// What follows the frames, of which there must be some.
    pub(crate) fn trailer(&self, layout: &Layout, block: Block) -> Vec<u8> {
        let modulus = layout.description().block_frames as usize;
        let last = usize::from(self.slots.last().expect("a pack has a frame"));
        let bare = self.frames_bytes() as usize + self.entries.len() * ENTRY_BYTES + FOOTER_BYTES;
        let padding = (last + modulus - bare % modulus) % modulus;
        let mut trailer = vec![0; padding];
        for entry in &self.entries {
            trailer.extend(entry.slot.to_le_bytes());
            trailer.extend(entry.count.to_le_bytes());
            trailer.extend(entry.frame_bytes.to_le_bytes());
        }
        let check = check(layout, block, &trailer[padding..]);
        trailer.extend((self.entries.len() as u32).to_le_bytes());
        trailer.extend(check);
        trailer.extend(MAGIC);
        trailer
    }

    /// From the last bytes of a pack, which include its [tail](Self::tail).
    pub fn decode(
        layout: &Layout,
        (block, link): (Block, u32),
        pack_bytes: u32,
        tail: &[u8],
    ) -> Result<Index, Error> {
        let malformed = |why| Error::malformed(&layout.pack_id(block, link), why);
        let (entries, stated) = split_footer(tail).ok_or_else(|| malformed("it is no pack"))?;
        if *stated != check(layout, block, entries) {
            return Err(malformed("it is a pack of another series or of other frames"));
        }
        let (mut index, last) = (Index::default(), layout.last_slot(pack_bytes));
        for &[a, b, c, d, size @ ..] in entries.as_chunks::<ENTRY_BYTES>().0 {
            let (first, count) = (u16::from_le_bytes([a, b]), u16::from_le_bytes([c, d]));
            if count == 0 || first.saturating_add(count - 1) > last {
                return Err(malformed("its index names slots that its size rules out"));
            }
            let slots = Slots::within(first..first + count);
            if !(index.slots & slots).is_empty() {
                return Err(malformed("its index names a frame twice"));
            }
            index.slots = index.slots | slots;
            index.entries.push(Entry { slot: first, count, frame_bytes: u32::from_le_bytes(size) });
        }
        let bare = index.frames_bytes() + (entries.len() + FOOTER_BYTES) as u64;
        let sizes = bare..bare + u64::from(layout.description().block_frames);
        if index.slots.last() != Some(last) || !sizes.contains(&pack_bytes.into()) {
            return Err(malformed("its index does not fit its size"));
        }
        Ok(index)
    }
}

/// The entries, and the check that the footer states.
fn split_footer(tail: &[u8]) -> Option<(&[u8], &[u8; CHECK_BYTES])> {
    let (rest, check) = tail.strip_suffix(MAGIC)?.split_last_chunk()?;
    let (rest, count) = rest.split_last_chunk()?;
    let start = rest.len().checked_sub(u32::from_le_bytes(*count) as usize * ENTRY_BYTES)?;
    Some((&rest[start..], check))
}

/// Leaves out the run's name, so that a series can be copied, and the link, so that a pack that has
/// lost one link can try the next.
fn check(layout: &Layout, block: Block, entries: &[u8]) -> [u8; CHECK_BYTES] {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&layout.digest.0).update(&block.first.to_le_bytes());
    hasher.update(&block.module.to_le_bytes()).update(entries);
    *hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes")
}

#[derive(Clone, Debug)]
pub(crate) struct Pack {
    pub bytes: Bytes,
    pub index: Index,
}

impl Pack {
    /// A pack with these frames of each of those. No slot may come twice.
    pub fn joining(packs: &[(&Pack, Slots)], layout: &Layout, block: Block) -> Pack {
        let (mut frames, mut index) = (Vec::new(), Index::default());
        for (pack, slots) in packs {
            for (slot, range) in pack.index.frames().filter(|(slot, _)| slots.contains(*slot)) {
                index.push(slot, range.len() as u32);
                frames.push(&pack.bytes[range]);
            }
        }
        let trailer = index.trailer(layout, block);
        frames.push(&trailer);
        Pack { bytes: frames.concat().into(), index }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Description;

    const BLOCK: Block = Block { first: 0, module: 0 };

    fn layout(block_frames: u32) -> Layout {
        let description = Description { block_frames, modules: 2, ..Description::default() };
        Layout::decode("run".parse().unwrap(), &description.encode().unwrap()).unwrap()
    }

    fn decode(layout: &Layout, block: Block, pack: &[u8]) -> Result<Index, Error> {
        let size = pack.len() as u32;
        Index::decode(layout, (block, 0), size, &pack[Index::tail(layout, size)])
    }

    fn pack(layout: &Layout) -> (Index, Vec<u8>) {
        let mut index = Index::default();
        [(4, 2), (5, 2), (1, 0), (2, 3)].into_iter().for_each(|it| index.push(it.0, it.1));
        let pack = [&b"aabbccc"[..], &index.trailer(layout, BLOCK)].concat();
        (index, pack)
    }

    #[test]
    fn a_pack_tells_its_frames_and_its_size_tells_the_last() {
        let layout = layout(10);
        let (index, pack) = pack(&layout);
        assert_eq!(decode(&layout, BLOCK, &pack).as_ref(), Ok(&index));
        assert_eq!(Vec::from_iter(index.frames()), [(4, 0..2), (5, 2..4), (1, 4..4), (2, 4..7)]);
        assert_eq!((pack.len(), layout.last_slot(65)), (65, 5));
    }

    #[test]
    fn a_pack_that_is_moved_or_changed_is_malformed() {
        let (other, layout) = (layout(20), layout(10));
        let (_, pack) = pack(&layout);
        assert!(decode(&layout, Block { first: 10, ..BLOCK }, &pack).is_err());
        assert!(decode(&layout, Block { module: 1, ..BLOCK }, &pack).is_err());
        assert!(decode(&other, BLOCK, &pack).is_err());
        for cut in 1..=pack.len() {
            assert!(decode(&layout, BLOCK, &pack[cut..]).is_err());
            assert!(decode(&layout, BLOCK, &[&pack[..cut], &pack].concat()).is_err());
        }
    }

    #[test]
    fn fuzz_index_with_a_right_check() {
        let layout = layout(1024);
        bolero::check!().with_type().for_each(|(size, entries): &(u32, Vec<[u8; 8]>)| {
            let (count, entries) = (entries.len() as u32, entries.as_flattened());
            let check = check(&layout, BLOCK, entries);
            let tail = [entries, &count.to_le_bytes(), &check, MAGIC].concat();
            if let Ok(index) = Index::decode(&layout, (BLOCK, 0), *size, &tail) {
                assert!(index.frames().all(|(_, range)| range.end <= *size as usize));
            }
        });
    }
}
