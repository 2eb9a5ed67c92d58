//! Copies one voter's table to another, in pages, with a few on their way at a time.
//!
//! The receiver fills its spare table and switches to it only when it is whole, so a crash or a
//! broken stream leaves the old state untouched. A transfer that stalls is dropped, and Raft asks
//! for another.

mod receive;
mod send;

use std::time::Duration;

use chunkcast_disk::Changes;
use chunkcast_wire::codec;
pub(crate) use receive::{Inbound, Progress, Step, Stepped};
pub(crate) use send::{Outbound, Page, PageRead};

const PAGE_BYTES: usize = 512 << 10;
/// Pages share a stream with heartbeats, which wait behind at most this many.
const MAX_PAGES_IN_FLIGHT: u64 = 4;
/// Rows go to the disk this many at a time, as one finished file.
pub(crate) const ROWS_PER_LOAD: usize = 1 << 18;
/// Or sooner, if they are large, as the feed's are. Both ends give up on a write that takes too long.
const BYTES_PER_LOAD: usize = 24 << 20;
const STALLED_AFTER: Duration = Duration::from_secs(5);

fn append_row(page: &mut Vec<u8>, key: &[u8], value: &[u8]) {
    // What encoding the pair would give, without going byte by byte.
    for bytes in [key, value] {
        codec::encode_into(&bytes.len(), page);
        page.extend_from_slice(bytes);
    }
}

fn read_rows(mut page: &[u8]) -> Option<Changes> {
    let mut rows = Vec::new();
    while !page.is_empty() {
        let ((key, value), rest): ((&[u8], &[u8]), _) = postcard::take_from_bytes(page).ok()?;
        rows.push((Some(key).filter(|key| !key.is_empty())?.to_vec(), Some(value.to_vec())));
        page = rest;
    }
    Some(rows)
}

#[cfg(test)]
mod tests {
    #[test]
    fn fuzz_page() {
        bolero::check!().for_each(|bytes| drop(super::read_rows(bytes)));
    }
}
