//! BLAKE3's leaves, 32 at a time, for bytes that are not in the cache.
//!
//! Every stored byte is hashed four times, which is the largest part of its cost. The `blake3` library
//! reads sixteen places 1 KiB apart, a pattern that processors do not prefetch, and each of its steps
//! waits for the one before. This code asks for the next bytes between its rounds, and with AVX-512
//! runs two vectors side by side. The library still hashes parents, short inputs, and everything on
//! processors without AVX2. journal/decisions/cost-of-a-byte.md and a-full-machine.md have the measurements.

#![allow(unsafe_code)]

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
#[cfg(target_arch = "x86_64")]
mod schedule;

/// The key and the flags of plain hashing, from sections 2.2 and 2.3 of BLAKE3's specification.
pub const KEY: [u32; 8] = [
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
];
pub const LEAF_START: u8 = 1;
pub const LEAF_END: u8 = 2;

const LEAF_BYTES: usize = 1024;
pub const GROUP_LEAVES: usize = 32;

pub type Group = [[u8; LEAF_BYTES]; GROUP_LEAVES];
pub type ChainingValues = [[u8; 32]; GROUP_LEAVES];

/// Hashes the leaves that are numbered from `first`, and prefetches the memory that follows them.
/// Returns `None` if this processor cannot, or the leaves lie beyond the first 4 TiB of their input.
pub fn hash_leaves(leaves: &Group, first: u64) -> Option<ChainingValues> {
    let first = u32::try_from(first).ok().filter(|it| *it <= u32::MAX - GROUP_LEAVES as u32)?;
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512f") {
        // SAFETY: the processor has the instructions.
        return Some(unsafe { avx512::hash_leaves(leaves, first) });
    } else if is_x86_feature_detected!("avx2") {
        // SAFETY: as above.
        return Some(unsafe { avx2::hash_leaves(leaves, first) });
    }
    let _ = (leaves, first);
    None
}

#[cfg(all(test, target_arch = "x86_64"))]
mod tests {
    use blake3::Hasher;
    use blake3::hazmat::HasherExt;

    use super::*;

    #[test]
    fn fuzz_each_leaf_has_the_hash_that_the_library_gives() {
        bolero::check!().with_type::<(u64, u32)>().for_each(|&(seed, first)| {
            let (mut leaves, first) = ([[0; LEAF_BYTES]; GROUP_LEAVES], u64::from(first / 2));
            let mut bytes = Hasher::new().update(&seed.to_le_bytes()).finalize_xof();
            bytes.fill(leaves.as_flattened_mut());
            let expected = std::array::from_fn(|at| {
                let offset = (first + at as u64) * LEAF_BYTES as u64;
                Hasher::new().set_input_offset(offset).update(&leaves[at]).finalize_non_root()
            });
            let expected = is_x86_feature_detected!("avx2").then_some(expected);
            // SAFETY: the processor has the instructions.
            let narrow = expected.map(|_| unsafe { avx2::hash_leaves(&leaves, first as u32) });
            assert_eq!(narrow, expected);
            assert_eq!(hash_leaves(&leaves, first), expected);
            assert_eq!(hash_leaves(&leaves, u64::from(u32::MAX) - 1), None);
        });
    }
}
