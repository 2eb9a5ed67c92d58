//! Hashing many small chunks side by side.
//!
//! BLAKE3 is fast when it has sixteen *leaves* of 1 KiB to fill the processor's vectors with. A chunk
//! of 4 kB has four, and the last leaves of any chunk are hashed in ever smaller groups. Here a vector
//! takes the same leaf of many chunks. The digests are the usual ones.

use blake3::hazmat::ChainingValue;
use blake3::platform::{Platform, le_bytes_from_words_32, words_from_le_bytes_32};
use blake3::{BLOCK_LEN, CHUNK_LEN as LEAF_BYTES, IncrementCounter};
use chunkcast_hash::{KEY, LEAF_END, LEAF_START};

use super::Digest;

/// Flags, from section 2.2 of BLAKE3's specification.
pub(super) const PARENT: u8 = 4;
const ROOT: u8 = 8;

pub(super) const MAX_WIDTH: usize = 16;

impl Digest {
    /// [`Digest::of`] each of these, by whichever way takes fewer passes.
    pub fn of_each(inputs: &[&[u8]]) -> Vec<Digest> {
        let platform = Platform::detect();
        let width = platform.simd_degree().min(MAX_WIDTH);
        let shape =
            |&at: &usize| (inputs[at].len() / LEAF_BYTES, inputs[at].len().div_ceil(LEAF_BYTES));
        let mut order = Vec::from_iter(0..inputs.len());
        order.sort_by_key(shape);
        let mut digests = vec![Digest([0; 32]); inputs.len()];
        for group in order.chunk_by(|a, b| shape(a) == shape(b)).flat_map(|it| it.chunks(width)) {
            let (whole_leaves, leaves) = shape(&group[0]);
            if leaves > 1 && whole_leaves < group.len() * passes_alone(whole_leaves, width) {
                // A full vector is quicker than the narrower ones that would add up to the group.
                let padded = Vec::from_iter(group.iter().cycle().take(width).map(|&at| inputs[at]));
                group.iter().zip(roots(platform, &padded)).for_each(|(&at, it)| digests[at].0 = it);
            } else {
                group.iter().for_each(|&at| digests[at] = Digest::of(inputs[at]));
            }
        }
        digests
    }
}

/// What is left after the full vectors goes eight, four and one at a time.
fn passes_alone(leaves: usize, width: usize) -> usize {
    let rest = leaves % width;
    leaves / width + rest / 8 + rest % 8 / 4 + rest % 4
}

type Row = [ChainingValue; MAX_WIDTH];

/// The inputs have equally many whole leaves, and equally many in all, which is two or more.
fn roots(platform: Platform, inputs: &[&[u8]]) -> Row {
    subtrees(platform, inputs, 0, inputs[0].len().div_ceil(LEAF_BYTES), ROOT)
}

/// For each input, the hash over so many `leaves` from the `first` on.
fn subtrees(platform: Platform, inputs: &[&[u8]], first: usize, leaves: usize, flag: u8) -> Row {
    let (mut row, width, same) = (Row::default(), inputs.len(), IncrementCounter::No);
    let offset = first * LEAF_BYTES;
    if leaves > 1 {
        let on_left = leaves.next_power_of_two() / 2;
        let left = subtrees(platform, inputs, first, on_left, 0);
        let right = subtrees(platform, inputs, first + on_left, leaves - on_left, 0);
        let pairs: [[u8; BLOCK_LEN]; MAX_WIDTH] = std::array::from_fn(|at| {
            [left[at], right[at]].as_flattened().try_into().expect("two hashes fill a block")
        });
        let (pairs, out) = (&pairs.each_ref()[..width], row.as_flattened_mut());
        platform.hash_many(pairs, &KEY, 0, same, PARENT | flag, 0, 0, out);
        row
    } else if inputs[0].len() >= offset + LEAF_BYTES {
        leaf_starts::<LEAF_BYTES>(platform, inputs, first, LEAF_END)
    } else {
        short_leaves(platform, inputs, first)
    }
}

/// For each input, the hash of its last leaf, which has this number and is not whole. The blocks that
/// all of them have before their last are hashed side by side.
fn short_leaves(platform: Platform, inputs: &[&[u8]], leaf: usize) -> Row {
    let offset = leaf * LEAF_BYTES;
    let shared = inputs.iter().map(|it| (it.len() - offset - 1) / BLOCK_LEN).min().unwrap_or(0);
    // The library takes the length as a constant.
    macro_rules! leaf_starts {
        ($($blocks:literal)*) => { [$(leaf_starts::<{ $blocks * BLOCK_LEN }>),*] };
    }
    let mut row = match shared.checked_sub(1) {
        Some(at) => {
            leaf_starts!(1 2 3 4 5 6 7 8 9 10 11 12 13 14 15)[at](platform, inputs, leaf, 0)
        }
        None => [le_bytes_from_words_32(&KEY); MAX_WIDTH],
    };
    for (hash, input) in row.iter_mut().zip(inputs) {
        let (mut words, blocks) = (words_from_le_bytes_32(hash), input[offset..].chunks(BLOCK_LEN));
        let last = blocks.len() - 1;
        for (at, bytes) in blocks.enumerate().skip(shared) {
            let mut block = [0; BLOCK_LEN];
            block[..bytes.len()].copy_from_slice(bytes);
            let flags =
                if at == 0 { LEAF_START } else { 0 } | if at == last { LEAF_END } else { 0 };
            platform.compress_in_place(&mut words, &block, bytes.len() as u8, leaf as u64, flags);
        }
        *hash = le_bytes_from_words_32(&words);
    }
    row
}

/// For each input, the hash of the first `BYTES` of this leaf. Their last block gets `end_flag`.
fn leaf_starts<const BYTES: usize>(
    platform: Platform,
    inputs: &[&[u8]],
    leaf: usize,
    end_flag: u8,
) -> Row {
    let (mut row, mut starts) = (Row::default(), [&[0; BYTES]; MAX_WIDTH]);
    for (start, input) in starts.iter_mut().zip(inputs) {
        *start = &input[leaf * LEAF_BYTES..].as_chunks().0[0];
    }
    let (starts, out, same) =
        (&starts[..inputs.len()], row.as_flattened_mut(), IncrementCounter::No);
    platform.hash_many(starts, &KEY, leaf as u64, same, 0, LEAF_START, end_flag, out);
    row
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_digests_are_those_of_the_library() {
        let mut bytes = vec![0; 80 << 10];
        blake3::Hasher::new().finalize_xof().fill(&mut bytes);
        for (leaves, count) in (0..70).flat_map(|it| [0, 1, 3, 16, 27, 50].map(|count| (it, count)))
        {
            // Of one length, and of lengths on both sides of a leaf's end.
            for spread in [0, 1, 67] {
                let length =
                    |n: usize| (leaves * LEAF_BYTES + n * spread).saturating_sub(16 * spread);
                let inputs = Vec::from_iter((0..count).map(|n| &bytes[n..][..length(n)]));
                let expected = Vec::from_iter(inputs.iter().map(|input| Digest::of(input)));
                assert_eq!(Digest::of_each(&inputs), expected, "{leaves} {count} {spread}");
            }
        }
    }
}
