//! The journal's unit: one block that stands alone, so that damage to one hides no other.
//!
//! A page is a CRC-32C of the rest of the block, the length of its body (u16), and the body.

use std::borrow::Borrow;

use bytes::Bytes;
use chunkcast_disk::BLOCK_BYTES;
use chunkcast_wire::{Chunk, LogPosition, Placement, Run, SharedProof, codec};
use serde::{Deserialize, Serialize};

use crate::Identity;
use crate::record::{Extent, SegmentId};

/// What is left of a block after the checksum, the length and the page's own fields.
const ENTRY_ROOM_BYTES: usize = BLOCK_BYTES - 32;

/// Where a copy lies, and its note if it has one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "(Extent, Note)", into = "(Extent, Note)")]
pub(crate) struct Slot {
    pub extent: Extent,
    pub noted: Option<Placement>,
    /// The number of the [`SharedReceipt`] that has the receipt of a noted copy.
    pub shared_receipt: Option<u64>,
}

/// The first two are encoded as the `Option` that formats before 5 had here.
#[derive(Serialize, Deserialize)]
enum Note {
    None,
    Alone(Placement),
    Sharing(Placement, u64),
}

impl From<(Extent, Note)> for Slot {
    fn from((extent, note): (Extent, Note)) -> Slot {
        let (noted, shared_receipt) = match note {
            Note::None => (None, None),
            Note::Alone(placement) => (Some(placement), None),
            Note::Sharing(placement, number) => (Some(placement), Some(number)),
        };
        Slot { extent, noted, shared_receipt }
    }
}

impl From<Slot> for (Extent, Note) {
    fn from(slot: Slot) -> (Extent, Note) {
        let note = match (slot.noted, slot.shared_receipt) {
            (None, _) => Note::None,
            (Some(placement), None) => Note::Alone(placement),
            (Some(placement), Some(number)) => Note::Sharing(placement, number),
        };
        (slot.extent, note)
    }
}

/// The start of a voucher's hash.
pub(crate) type VoucherName = [u8; 8];
/// With the number of the part.
pub(crate) type PartName = (VoucherName, u8);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct KeptReceipt {
    pub voucher: VoucherName,
    pub proof: Bytes,
}

/// The receipts of copies of one directory, which a voter signed together.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SharedReceipt {
    pub voucher: VoucherName,
    pub proof: SharedProof,
}

/// Each entry is a whole new state, which needs no earlier entry to make sense.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Entry {
    Copy(Chunk, Option<Slot>),
    Identity(Identity),
    /// Every copy of the run is to be freed.
    Retire(Run),
    /// The segment's file holds no copy any more, and this segment may overwrite it.
    Recycle(SegmentId),
    /// The newest entry of the log that the server has heard of.
    Position(LogPosition),
    /// Its copy's entry follows it. It goes when that copy does.
    Receipt(Chunk, KeptReceipt),
    Voucher(PartName, Bytes),
    /// With its directory and number. Its copies' entries follow it, and it goes with the last of them.
    SharedReceipt(String, u64, Box<SharedReceipt>),
}

impl Entry {
    /// How many of the next entries must be in its page, so that no torn batch leaves a note
    /// without its receipt.
    fn followers(&self) -> usize {
        match self {
            Entry::Receipt(..) => 1,
            Entry::SharedReceipt(_, _, shared) => shared.proof.users(),
            _ => 0,
        }
    }

    /// Whether it may use the last pages of a full disk.
    pub fn is_vital(&self) -> bool {
        matches!(self, Entry::Identity(_) | Entry::Retire(_) | Entry::Recycle(_))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Page<E = Entry> {
    pub number: u64,
    /// All pages below this one were synced before this page was written.
    pub synced: u64,
    pub entries: Vec<E>,
}

/// A page that is only written can borrow its entries.
impl<E: Borrow<Entry> + Serialize> Page<E> {
    /// One batch of pages, numbered from `first`.
    pub fn pack(first: u64, entries: impl IntoIterator<Item = E>) -> Vec<Self> {
        let mut pages: Vec<Self> = Vec::new();
        let (mut entries, mut room, mut together) = (entries.into_iter(), 0, Vec::new());
        while let Some(entry) = entries.next() {
            let followers = entries.by_ref().take(entry.borrow().followers());
            together.extend([entry].into_iter().chain(followers));
            let bytes = together.iter().map(codec::encoded_len).sum();
            if bytes > room {
                let number = first + pages.len() as u64;
                pages.push(Page { number, synced: first, entries: Vec::new() });
                room = ENTRY_ROOM_BYTES;
            }
            room = room.checked_sub(bytes).expect("a page holds an entry with its followers");
            pages.last_mut().expect("there was no room at first").entries.append(&mut together);
        }
        pages
    }

    pub fn encode(&self) -> [u8; BLOCK_BYTES] {
        seal(&codec::encode(self))
    }
}

impl Page {
    pub fn holds<'a>(entries: impl Iterator<Item = &'a Entry>) -> bool {
        entries.map(codec::encoded_len).sum::<usize>() <= ENTRY_ROOM_BYTES
    }

    pub fn decode(number: u64, block: &[u8]) -> Option<Page> {
        let (sum, rest) = block.split_first_chunk()?;
        if u32::from_le_bytes(*sum) != crc32c::crc32c(rest) {
            return None;
        }
        let (len, rest) = rest.split_first_chunk()?;
        let page: Page = codec::decode(rest.get(..usize::from(u16::from_le_bytes(*len)))?).ok()?;
        let possible = page.entries.iter().all(|entry| match entry {
            Entry::Copy(_, Some(slot)) => slot.extent.is_possible(),
            Entry::Recycle(segment) => segment.is_possible(),
            _ => true,
        });
        (possible && page.number == number && page.synced <= number).then_some(page)
    }
}

/// The part of an encoded page's checksum that a mark has room for.
pub(super) fn short_checksum(block: &[u8; BLOCK_BYTES]) -> u16 {
    u16::from_le_bytes([block[0], block[1]])
}

fn seal(body: &[u8]) -> [u8; BLOCK_BYTES] {
    let mut block = [0; BLOCK_BYTES];
    block[4..6].copy_from_slice(&(body.len() as u16).to_le_bytes());
    block[6..6 + body.len()].copy_from_slice(body);
    let sum = crc32c::crc32c(&block[4..]);
    block[..4].copy_from_slice(&sum.to_le_bytes());
    block
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_fills_pages_that_decode_only_in_their_place() {
        let entries = vec![Entry::Identity(Identity::default()); 3000];
        let pages = Page::pack(u64::MAX - 9, entries);
        assert_eq!(pages.len(), 3);
        for page in pages {
            assert_eq!(Page::decode(page.number + 1, &page.encode()), None);
            assert_eq!(Page::decode(page.number, &page.encode()), Some(page));
        }
    }

    #[test]
    fn fuzz_journal_page() {
        bolero::check!().with_max_len(ENTRY_ROOM_BYTES).for_each(|bytes: &[u8]| {
            Page::decode(0, bytes);
            Page::decode(0, &seal(bytes));
        });
    }
}
