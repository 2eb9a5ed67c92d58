//! Finds the records in a segment file by their headers, without the index.

use std::io;
use std::ops::Range;

use chunkcast_disk::{Aligned, BLOCK_BYTES, File, is_unreadable};
use chunkcast_wire::Chunk;

use crate::BLOCK;
use crate::record::{Extent, MAGIC_START, decode_header};

const WINDOW_BYTES: u64 = 16 * BLOCK;
/// An error may pass, and a record that a scan has missed may be overwritten.
pub(crate) const TRIES_OF_A_SECTOR: usize = 5;

#[derive(Default)]
pub(crate) struct Scanned {
    /// In order. Past the end of a segment they may be of the file's earlier generations.
    pub records: Vec<(Chunk, Extent)>,
    /// Where a further scan goes on.
    pub next: u64,
}

/// The records of file `number` that start within `range`. Their payloads are not checked.
pub(crate) fn scan(file: &dyn File, number: u32, range: Range<u64>) -> io::Result<Scanned> {
    let size = file.size()? / BLOCK * BLOCK;
    let mut window = Aligned::zeroed(WINDOW_BYTES as usize);
    let mut records = Vec::new();
    let mut at = range.start;
    while at < range.end.min(size) {
        let start = at / BLOCK * BLOCK;
        let window = &mut window[..WINDOW_BYTES.min(size - start) as usize];
        read_around_bad_sectors(file, start, window)?;
        // A header is shorter than a block, so those that start before the last one are whole.
        let end = range.end.min(size).min(start + WINDOW_BYTES - BLOCK);
        while at < end {
            let rest = &window[(at - start) as usize..];
            if rest.starts_with(&[0; BLOCK_BYTES]) {
                at += BLOCK;
            } else if let Some((chunk, extent)) = decode_header(number, at, rest) {
                at = extent.end();
                records.push((chunk, extent));
            } else {
                let skip = rest[1..].iter().position(|byte| *byte == MAGIC_START);
                at += skip.map_or(rest.len(), |skip| skip + 1) as u64;
            }
        }
    }
    Ok(Scanned { records, next: at.max(range.end) })
}

/// A block that stays unreadable is given as zeros. If most do, it is the device that has failed.
fn read_around_bad_sectors(file: &dyn File, start: u64, window: &mut [u8]) -> io::Result<()> {
    let error = match file.read_at(start, window) {
        Err(error) if is_unreadable(&error) => error,
        read => return read,
    };
    let mut bad_bytes = 0;
    for (at, block) in (start..).step_by(BLOCK_BYTES).zip(window.chunks_mut(BLOCK_BYTES)) {
        if (0..TRIES_OF_A_SECTOR).all(|_| file.read_at(at, block).is_err()) {
            block.fill(0);
            bad_bytes += BLOCK_BYTES;
        }
    }
    if 2 * bad_bytes <= window.len() { Ok(()) } else { Err(error) }
}
