//! Bit rot, for fault tests. It finds records by their headers, so it needs neither the index nor
//! the folder's lock and can work under a running server.

use std::io;

use chunkcast_disk::{Access, Aligned, BLOCK_BYTES, Disk, File};
use chunkcast_wire::{Chunk, Digest, codec};

use crate::buffer::Buffers;
use crate::record::{Extent, MAGIC, decode_header};
use crate::{BLOCK, segments};

const WINDOW_BYTES: usize = 16 * BLOCK_BYTES;

/// Flips one bit in a tenth of the records, rounded up and chosen by `seed`, and says which.
/// Empty chunks cannot rot. A small copy that was freed lately may be among those hit.
///
/// For a running server, pass `RealDisk::trespass` of its folder.
pub fn rot(disk: &dyn Disk, seed: u64) -> io::Result<Vec<Chunk>> {
    let mut records = Vec::new();
    for segment in segments::list(disk)? {
        scan(&*disk.open(&segments::file_name(segment), Access::Direct)?, segment, &mut records)?;
    }
    let draw = |chunk: &Chunk| {
        let Digest([a, b, c, d, ..]) = Digest::of(&codec::encode(&(seed, chunk)));
        u32::from_le_bytes([a, b, c, d])
    };
    records.retain(|(chunk, _)| chunk.size > 0);
    records.sort_by_cached_key(|(chunk, _)| draw(chunk));

    let wanted = records.len().div_ceil(10);
    let buffers = Buffers::default();
    let mut hit = Vec::new();
    for (chunk, extent) in records {
        if hit.len() == wanted {
            break;
        }
        let file = disk.open(&segments::file_name(extent.segment), Access::Direct)?;
        // Passes over what is half written, freed or rotten already.
        if segments::read(&*file, extent, &buffers).is_ok_and(|bytes| chunk.matches(&bytes)) {
            flip(&*file, extent.payload().start + u64::from(draw(&chunk) % chunk.size))?;
            hit.push(chunk);
        }
    }
    Ok(hit)
}

fn flip(file: &dyn File, offset: u64) -> io::Result<()> {
    let mut block = Aligned::zeroed(BLOCK_BYTES);
    file.read_at(offset / BLOCK * BLOCK, &mut block)?;
    block[(offset % BLOCK) as usize] ^= 1 << (offset % 8);
    file.write_at(offset / BLOCK * BLOCK, &[&block])?;
    file.sync()
}

fn scan(file: &dyn File, segment: u32, records: &mut Vec<(Chunk, Extent)>) -> io::Result<()> {
    let size = file.size()? / BLOCK * BLOCK;
    let mut window = Aligned::zeroed(WINDOW_BYTES);
    let mut at = 0;
    while at < size {
        let start = at / BLOCK * BLOCK;
        let window = &mut window[..WINDOW_BYTES.min((size - start) as usize)];
        file.read_at(start, window)?;
        // A header is shorter than a block, so those that start before the last one are whole.
        let end = size.min(start + WINDOW_BYTES as u64 - BLOCK);
        while at < end {
            let rest = &window[(at - start) as usize..];
            if rest.starts_with(&[0; BLOCK_BYTES]) {
                at += BLOCK;
            } else if let Some((chunk, extent)) = decode_header(segment, at, rest) {
                at = extent.end();
                records.push((chunk, extent));
            } else {
                let skip = rest[1..].iter().position(|byte| *byte == MAGIC[0]);
                at += skip.map_or(rest.len(), |skip| skip + 1) as u64;
            }
        }
    }
    Ok(())
}
