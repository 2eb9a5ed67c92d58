//! Bit rot, for fault tests. It finds records by their headers, so it needs neither the index nor
//! the folder's lock and can work under a running server.

use std::io;

use chunkcast_disk::{Access, Aligned, BLOCK_BYTES, Disk, File};
use chunkcast_wire::{Chunk, Digest, codec};

use crate::buffer::Buffers;
use crate::{BLOCK, segments};

/// Flips one bit in a tenth of the records, rounded up and chosen by `seed`, and says which.
/// Empty chunks cannot rot. A copy that was freed lately may be among those hit.
///
/// For a running server, pass `RealDisk::trespass` of its folder.
pub fn rot(disk: &dyn Disk, seed: u64) -> io::Result<Vec<Chunk>> {
    let mut records = Vec::new();
    for segment in segments::list(disk)? {
        let file = match disk.open_read_only(&segments::file_name(segment), Access::Direct) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
            file => file?,
        };
        let found = segments::scan(&*file, segment, 0..u64::MAX)?.records;
        let newest = found.iter().map(|(_, extent)| extent.segment).max();
        records.extend(found.into_iter().filter(|(_, extent)| Some(extent.segment) == newest));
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
        let file = disk.open(&segments::file_name(extent.segment.file), Access::Direct)?;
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
