//! The contents of a snapshot's pages: a series of items, each a tag and two byte strings.

use bytes::Bytes;
use chunkcast_placement::TableEdit;
use chunkcast_wire::codec;

/// A page is closed once it is this long.
pub(super) const PAGE_BYTES: usize = 512 << 10;

/// A longer page travels in parts. One row can be larger than a message, since the state machine is one.
const MAX_PART_BYTES: usize = 2 * PAGE_BYTES;

const COPIED: u8 = 0;
const SET: u8 = 1;
const REMOVED: u8 = 2;
const CLEARED: u8 = 3;
const ALL_COPIED: u8 = 4;
const PART: u8 = 5;
const LAST_PART: u8 = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Item<'a> {
    /// The next row of the sender's table, in order of key.
    Copied { key: &'a [u8], value: &'a [u8] },
    /// The sender has reached the end of its table.
    AllCopied,
    /// A checkpoint set this key, or removed it.
    Changed { key: &'a [u8], value: Option<&'a [u8]> },
    /// A checkpoint removed this range of keys.
    Cleared { start: &'a [u8], end: &'a [u8] },
    /// Some bytes of a longer page. It is alone in its own.
    Part { bytes: &'a [u8], last: bool },
}

impl<'a> Item<'a> {
    pub fn append_to(self, page: &mut Vec<u8>) {
        let (tag, strings) = match self {
            Item::Copied { key, value } => (COPIED, [key, value]),
            Item::AllCopied => (ALL_COPIED, [&[][..]; 2]),
            Item::Changed { key, value: Some(value) } => (SET, [key, value]),
            Item::Changed { key, value: None } => (REMOVED, [key, &[]]),
            Item::Cleared { start, end } => (CLEARED, [start, end]),
            Item::Part { bytes, last } => (if last { LAST_PART } else { PART }, [&[], bytes]),
        };
        // This is what encoding the three would give, without going byte by byte.
        page.push(tag);
        for bytes in strings {
            codec::encode_into(&bytes.len(), page);
            page.extend_from_slice(bytes);
        }
    }

    /// Takes the first item off a page. `None` if it is malformed.
    pub fn take_from(page: &mut &'a [u8]) -> Option<Item<'a>> {
        let ((tag, key, value), rest): ((u8, &[u8], &[u8]), _) =
            postcard::take_from_bytes(page).ok()?;
        *page = rest;
        match tag {
            ALL_COPIED => Some(Item::AllCopied),
            PART | LAST_PART => Some(Item::Part { bytes: value, last: tag == LAST_PART }),
            _ if key.is_empty() => None,
            COPIED => Some(Item::Copied { key, value }),
            SET => Some(Item::Changed { key, value: Some(value) }),
            REMOVED => Some(Item::Changed { key, value: None }),
            CLEARED => Some(Item::Cleared { start: key, end: value }),
            _ => None,
        }
    }
}

/// The page itself, or its parts.
pub(super) fn in_parts(page: Vec<u8>) -> Vec<Bytes> {
    let count = page.len().div_ceil(MAX_PART_BYTES);
    if count <= 1 {
        return vec![page.into()];
    }
    let part = |(number, bytes)| {
        let mut part = Vec::new();
        Item::Part { bytes, last: number == count }.append_to(&mut part);
        part.into()
    };
    (1..).zip(page.chunks(MAX_PART_BYTES)).map(part).collect()
}

/// A checkpoint's edit, as pages for the snapshots that are being sent.
pub(crate) fn pages_of(edit: &TableEdit) -> Vec<Bytes> {
    let cleared =
        edit.cleared.iter().map(|keys| Item::Cleared { start: &keys.start, end: &keys.end });
    let changed =
        edit.changes.iter().map(|(key, value)| Item::Changed { key, value: value.as_deref() });
    let mut pages = Vec::new();
    let mut page = Vec::new();
    for item in cleared.chain(changed) {
        if page.len() >= PAGE_BYTES {
            pages.extend(in_parts(std::mem::take(&mut page)));
        }
        item.append_to(&mut page);
    }
    pages.extend(in_parts(page));
    pages
}

#[cfg(test)]
mod tests {
    use super::Item;

    #[test]
    fn fuzz_page() {
        bolero::check!().for_each(|mut page: &[u8]| while Item::take_from(&mut page).is_some() {});
    }
}
