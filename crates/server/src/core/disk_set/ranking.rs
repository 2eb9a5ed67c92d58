//! The order in which a chunk tries a server's disks. It follows from the chunk alone.
//!
//! Rendezvous hashing of the digest ranks the disks. But that would scatter a batch of small chunks,
//! and each disk would sync for a few of them. So small chunks whose names differ only a little in their
//! last number are *neighbours*, and favour the same two disks of each class. The digest ranks the rest,
//! where earlier releases put every chunk.

use chunkcast_wire::{Chunk, DiskClass, DiskNumber};
use xxhash_rust::xxh3::xxh3_64_with_seed as hash;

/// Neighbours together are between a quarter of this and all of it, which is a few batches.
const NEIGHBOURHOOD_BYTES: u32 = 8 << 20;
/// Twice the chunks that a batch can have.
const MAX_NEIGHBOURS: u32 = 256;
/// Each doubling of the number has this many, so that a short series spreads over the disks too.
const MIN_NEIGHBOURHOODS: u64 = 16;
/// A larger chunk is worth a sync by itself.
const MAX_NEIGHBOUR_BYTES: u32 = 1 << 20;

/// Greater comes first.
pub type Rank = (std::cmp::Reverse<DiskClass>, u8, [u8; 2]);

pub struct Ranking<'a> {
    chunk: &'a Chunk,
    /// For each class, the two highest scores with their disks.
    favourites: [[Option<(u64, DiskNumber)>; 2]; 2],
}

impl Ranking<'_> {
    pub fn new(chunk: &Chunk, disks: impl Iterator<Item = (DiskNumber, DiskClass)>) -> Ranking<'_> {
        let mut favourites = [[None; 2]; 2];
        if let Some(neighbourhood) = neighbourhood(chunk) {
            for (disk, class) in disks {
                let [first, second] = &mut favourites[class as usize];
                let new = Some((hash(&[disk], neighbourhood), disk));
                (*first, *second) = (new.max(*first), new.min(*first).max(*second));
            }
        }
        Ranking { chunk, favourites }
    }

    pub fn of(&self, disk: DiskNumber, class: DiskClass) -> Rank {
        let is_it = |favourite: &Option<(u64, _)>| favourite.is_some_and(|(_, it)| it == disk);
        let favour = self.favourites[class as usize].iter().position(is_it).map_or(0, |at| 2 - at);
        // A digest is random already, so two of its bytes serve each of the first disks.
        let digest = &self.chunk.digest.0;
        let further = || (hash(digest, disk.into()) as u16).to_le_bytes();
        let pair = digest.as_chunks().0.get(usize::from(disk)).copied().unwrap_or_else(further);
        (std::cmp::Reverse(class), favour as u8, pair)
    }
}

/// What a chunk has in common with its neighbours. Stores depend on this, since a change would make
/// every read of a small chunk search for it.
fn neighbourhood(chunk: &Chunk) -> Option<u64> {
    if chunk.size > MAX_NEIGHBOUR_BYTES {
        return None;
    }
    // Frames of one series differ in size, and should seldom fall on both sides of a step.
    let power_of_four = 1 << chunk.size.next_power_of_two().ilog2().next_multiple_of(2);
    let most = (NEIGHBOURHOOD_BYTES / power_of_four).min(MAX_NEIGHBOURS);
    let id = chunk.id.as_str();
    let name_at = id.rfind('/').map_or(0, |slash| slash + 1);
    // The longest number, so that the 5 of `.h5` does not count.
    let numbers = id[name_at..].split(|letter: char| !letter.is_ascii_digit());
    let digits = numbers.max_by_key(|digits| digits.len())?;
    let (before, after) = id.rsplit_once(digits)?;
    let number: u64 = digits.parse().ok()?;
    let neighbours = ((1 << number.checked_ilog2()?) / MIN_NEIGHBOURHOODS).min(most.into());
    let first = || hash(after.as_bytes(), number - number % neighbours);
    (neighbours > 1).then(|| hash(before.as_bytes(), first()))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use chunkcast_wire::{ChunkId, Digest};

    use super::*;

    fn first_disk(id: &str, size: u32, disks: u8) -> DiskNumber {
        let chunk =
            Chunk { id: ChunkId::new(id).unwrap(), digest: Digest::of(id.as_bytes()), size };
        let ranking = Ranking::new(&chunk, (0..disks).map(|disk| (disk, DiskClass::Flash)));
        (0..disks).max_by_key(|&disk| ranking.of(disk, DiskClass::Flash)).unwrap()
    }

    #[test]
    fn neighbours_share_a_disk_and_a_series_fills_all_disks_alike() {
        let disk = |frame, size| first_disk(&format!("run7/x2_{frame:06}.h5"), size, 64);
        assert_eq!(
            BTreeSet::from_iter((0..32).map(|it| disk(640 + it, 100_000 + 4000 * it))).len(),
            1
        );
        assert!(BTreeSet::from_iter((0..32).map(|it| disk(it, 166_000))).len() > 16);
        for (size, step) in [(166_000, 32), (4_000_000, 1)] {
            let mut counts = [0; 64];
            (0..12_800).for_each(|it| counts[usize::from(disk(it * step, size))] += 1);
            assert!(counts.iter().all(|count| (150..250).contains(count)), "{counts:?}");
        }
    }

    #[test]
    fn names_with_no_usable_number_go_by_their_digests() {
        for id in ["run7/dark", "run/123456789012345678901234567890"] {
            assert_eq!(first_disk(id, 0, 16), first_disk(id, 4_000_000, 16));
        }
    }
}
