//! The compression function with AVX2. A vector holds one word of each of eight leaves.

use std::arch::x86_64::*;
use std::{mem, ptr};

use crate::schedule::{BLOCK_BYTES, ROUNDS, flags_of, quartet, scheduled, unrolled};
use crate::{ChainingValues, GROUP_LEAVES, Group, KEY, LEAF_BYTES};

type Vector = __m256i;

const WIDTH: usize = 8;

/// # Safety
/// The processor must have AVX2.
#[target_feature(enable = "avx2")]
pub fn hash_leaves<const SETS: usize, const ORDER: usize, const AHEAD: usize>(
    leaves: &Group,
    first: u32,
) -> ChainingValues {
    let mut values = [[0; 32]; GROUP_LEAVES];
    for at in (0..GROUP_LEAVES).step_by(SETS * WIDTH) {
        let hashed = hash_sets::<SETS, ORDER, AHEAD>(
            leaves[at..].as_chunks().0.first_chunk().unwrap(),
            first + at as u32,
        );
        values[at..][..SETS * WIDTH].copy_from_slice(hashed.as_flattened());
    }
    values
}

#[target_feature(enable = "avx2")]
#[inline(never)]
fn hash_sets<const SETS: usize, const ORDER: usize, const AHEAD: usize>(
    leaves: &[[[u8; LEAF_BYTES]; WIDTH]; SETS],
    first: u32,
) -> [[[u8; 32]; WIDTH]; SETS] {
    let (zero, following) =
        (_mm256_setzero_si256(), leaves.as_ptr().wrapping_add(AHEAD).cast::<[u8; BLOCK_BYTES]>());
    let mut key = [zero; 8];
    for word in 0..8 {
        key[word] = _mm256_set1_epi32(KEY[word] as i32);
    }
    let places = _mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7);
    // The compiler would make two shuffles of a rotation that it could see through.
    let rotations = std::hint::black_box([rotation(2), rotation(1)]);
    let mut states = [[zero; 16]; SETS];
    states.iter_mut().for_each(|state| state[..8].copy_from_slice(&key));

    for block in 0..LEAF_BYTES / BLOCK_BYTES {
        let mut words = [[[zero; 8]; 2]; SETS];
        for set in 0..SETS {
            words[set] = [words_of(&leaves[set], 2 * block), words_of(&leaves[set], 2 * block + 1)];
            let first = _mm256_set1_epi32((first + (set * WIDTH) as u32) as i32);
            states[set][8..12].copy_from_slice(&key[..4]);
            states[set][12] = _mm256_add_epi32(first, places);
            states[set][13] = zero;
            states[set][14] = _mm256_set1_epi32(BLOCK_BYTES as i32);
            states[set][15] = _mm256_set1_epi32(flags_of(block));
        }
        unrolled!(STEP in [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13] {
            let lines_before = |step| block * SETS * WIDTH + step * SETS * WIDTH / (2 * ROUNDS);
            if AHEAD > 0 {
                for line in lines_before(STEP)..lines_before(STEP + 1) {
                    _mm_prefetch::<_MM_HINT_T0>(following.wrapping_add(line).cast());
                }
            }
            macro_rules! step { () => { if let (Some(state), Some(words)) = (states.get_mut(SET), words.get(SET)) {
                let at = const { scheduled(STEP / 2, STEP % 2 * 8 + 2 * COLUMN + HALF) };
                // SAFETY: the pointer comes from a reference.
                let word = unsafe { ptr::read_volatile(&words[at / 8][at % 8]) };
                mix::<COLUMN, { STEP % 2 }, HALF>(state, word, rotations[HALF]);
            } } }
            if ORDER == 0 {
                unrolled!(SET in [0, 1] { unrolled!(HALF in [0, 1] { unrolled!(COLUMN in [0, 1, 2, 3] { step!() }); }); });
            } else {
                unrolled!(COLUMN in [0, 1, 2, 3] { unrolled!(HALF in [0, 1] { unrolled!(SET in [0, 1] { step!() }); }); });
            }
        });
        for state in &mut states {
            for word in 0..8 {
                state[word] = _mm256_xor_si256(state[word], state[word + 8]);
            }
        }
    }
    // SAFETY: any bits are valid bytes.
    states.map(|state| unsafe { mem::transmute(transposed(state.as_chunks().0[0])) })
}

/// The shuffle that rotates each word right by whole bytes.
fn rotation(bytes: usize) -> Vector {
    let sources: [u8; 32] = std::array::from_fn(|at| (at % 16 / 4 * 4 + (at + bytes) % 4) as u8);
    // SAFETY: any bytes are a valid vector.
    unsafe { mem::transmute(sources) }
}

/// One half of the function G.
#[target_feature(enable = "avx2")]
#[inline]
fn mix<const COLUMN: usize, const SLANT: usize, const HALF: usize>(
    state: &mut [Vector; 16],
    word: Vector,
    rotation: Vector,
) {
    let [a, b, c, d] = const { quartet(COLUMN, SLANT) };
    state[a] = _mm256_add_epi32(_mm256_add_epi32(state[a], word), state[b]);
    state[d] = _mm256_shuffle_epi8(_mm256_xor_si256(state[d], state[a]), rotation);
    state[c] = _mm256_add_epi32(state[c], state[d]);
    let mixed = _mm256_xor_si256(state[b], state[c]);
    state[b] = match HALF {
        0 => _mm256_or_si256(_mm256_srli_epi32::<12>(mixed), _mm256_slli_epi32::<20>(mixed)),
        _ => _mm256_or_si256(_mm256_srli_epi32::<7>(mixed), _mm256_slli_epi32::<25>(mixed)),
    };
}

#[target_feature(enable = "avx2")]
#[inline]
fn words_of(leaves: &[[u8; LEAF_BYTES]; WIDTH], half_block: usize) -> [Vector; 8] {
    let mut rows = [_mm256_setzero_si256(); WIDTH];
    for (row, leaf) in rows.iter_mut().zip(leaves) {
        // SAFETY: any bytes are a valid vector.
        *row = unsafe { mem::transmute::<[u8; 32], Vector>(leaf.as_chunks().0[half_block]) };
    }
    transposed(rows)
}

#[target_feature(enable = "avx2")]
#[inline]
fn transposed(mut rows: [Vector; 8]) -> [Vector; 8] {
    let mut mixed = rows;
    for at in [0, 2, 4, 6] {
        mixed[at] = _mm256_unpacklo_epi32(rows[at], rows[at + 1]);
        mixed[at + 1] = _mm256_unpackhi_epi32(rows[at], rows[at + 1]);
    }
    for at in [0, 1, 4, 5] {
        rows[at + at % 2] = _mm256_unpacklo_epi64(mixed[at], mixed[at + 2]);
        rows[at + at % 2 + 1] = _mm256_unpackhi_epi64(mixed[at], mixed[at + 2]);
    }
    for at in 0..4 {
        mixed[at] = _mm256_permute2x128_si256::<0x20>(rows[at], rows[at + 4]);
        mixed[at + 4] = _mm256_permute2x128_si256::<0x31>(rows[at], rows[at + 4]);
    }
    mixed
}
