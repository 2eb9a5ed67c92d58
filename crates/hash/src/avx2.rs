//! The compression function with AVX2. A vector holds one word of each of eight leaves.

use std::arch::x86_64::*;
use std::{mem, ptr};

use crate::schedule::{BLOCK_BYTES, ROUNDS, flags_of, quartet, scheduled, unrolled};
use crate::{ChainingValues, GROUP_LEAVES, Group, KEY, LEAF_BYTES};

type Vector = __m256i;

const WIDTH: usize = 8;

#[target_feature(enable = "avx2")]
pub fn hash_leaves(leaves: &Group, first: u32) -> ChainingValues {
    let mut values = [[0; 32]; GROUP_LEAVES];
    for (set, leaves) in leaves.as_chunks().0.iter().enumerate() {
        values.as_chunks_mut().0[set] = hash_set(leaves, first + (set * WIDTH) as u32);
    }
    values
}

/// One state fills all sixteen registers, so two side by side would be slower.
#[target_feature(enable = "avx2")]
#[inline(never)]
fn hash_set(leaves: &[[u8; LEAF_BYTES]; WIDTH], first: u32) -> [[u8; 32]; WIDTH] {
    let following = ptr::from_ref(leaves).wrapping_add(1).cast::<[u8; BLOCK_BYTES]>();
    let mut state = [_mm256_setzero_si256(); 16];
    for word in 0..8 {
        state[word] = _mm256_set1_epi32(KEY[word] as i32);
    }
    let key = [state[0], state[1], state[2], state[3]];
    let places = _mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7);
    // The compiler would make two shuffles of a rotation that it could see through.
    let rotations = std::hint::black_box([rotation(2), rotation(1)]);

    for block in 0..LEAF_BYTES / BLOCK_BYTES {
        let words = [words_of(leaves, 2 * block), words_of(leaves, 2 * block + 1)];
        state[8..12].copy_from_slice(&key);
        state[12] = _mm256_add_epi32(_mm256_set1_epi32(first as i32), places);
        state[13] = _mm256_setzero_si256();
        state[14] = _mm256_set1_epi32(BLOCK_BYTES as i32);
        state[15] = _mm256_set1_epi32(flags_of(block));
        // Each round mixes the columns, and then the diagonals.
        unrolled!(STEP in [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13] {
            let lines_before = |step| block * WIDTH + step * WIDTH / (2 * ROUNDS);
            for line in lines_before(STEP)..lines_before(STEP + 1) {
                _mm_prefetch::<_MM_HINT_T0>(following.wrapping_add(line).cast());
            }
            unrolled!(COLUMN in [0, 1, 2, 3] {
                unrolled!(HALF in [0, 1] {
                    let at = const { scheduled(STEP / 2, STEP % 2 * 8 + 2 * COLUMN + HALF) };
                    // A volatile read leaves the words in memory, and the registers to the state.
                    // SAFETY: the pointer comes from a reference.
                    let word = unsafe { ptr::read_volatile(&words[at / 8][at % 8]) };
                    mix::<COLUMN, { STEP % 2 }, HALF>(&mut state, word, rotations[HALF]);
                });
            });
        });
        for word in 0..8 {
            state[word] = _mm256_xor_si256(state[word], state[word + 8]);
        }
    }
    // SAFETY: any bits are valid bytes.
    unsafe { mem::transmute(transposed(state.as_chunks().0[0])) }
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
