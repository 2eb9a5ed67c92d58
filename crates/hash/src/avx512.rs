//! The compression function, from section 2.2 of BLAKE3's specification. A vector holds one word of
//! each of sixteen leaves.

use std::arch::x86_64::*;
use std::{mem, ptr};

use crate::schedule::{BLOCK_BYTES, ROUNDS, flags_of, quartet, scheduled, unrolled};
use crate::{ChainingValues, GROUP_LEAVES, Group, KEY, LEAF_BYTES};

type Vector = __m512i;

const WIDTH: usize = 16;
const SETS: usize = GROUP_LEAVES / WIDTH;

#[target_feature(enable = "avx512f")]
pub fn hash_leaves(leaves: &Group, first: u32) -> ChainingValues {
    let (zero, following) = (_mm512_setzero_si512(), leaves.as_ptr_range().end.cast::<Vector>());
    let mut key = [zero; 8];
    for word in 0..8 {
        key[word] = _mm512_set1_epi32(KEY[word] as i32);
    }
    let places = _mm512_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15);
    let mut states = [[zero; 16]; SETS];
    states.iter_mut().for_each(|state| state[..8].copy_from_slice(&key));

    for block in 0..LEAF_BYTES / BLOCK_BYTES {
        let mut words = [[zero; 16]; SETS];
        for set in 0..SETS {
            words[set] = words_of(&leaves.as_chunks().0[set], block);
            let first = _mm512_set1_epi32((first + (set * WIDTH) as u32) as i32);
            states[set][8..12].copy_from_slice(&key[..4]);
            states[set][12] = _mm512_add_epi32(first, places);
            states[set][13] = zero;
            states[set][14] = _mm512_set1_epi32(BLOCK_BYTES as i32);
            states[set][15] = _mm512_set1_epi32(flags_of(block));
        }
        // Each round mixes the columns, and then the diagonals.
        unrolled!(STEP in [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13] {
            let lines_before = |step| block * GROUP_LEAVES + step * GROUP_LEAVES / (2 * ROUNDS);
            for line in lines_before(STEP)..lines_before(STEP + 1) {
                _mm_prefetch::<_MM_HINT_T0>(following.wrapping_add(line).cast());
            }
            unrolled!(HALF in [0, 1] {
                unrolled!(COLUMN in [0, 1, 2, 3] {
                    unrolled!(SET in [0, 1] {
                        let at = const { scheduled(STEP / 2, STEP % 2 * 8 + 2 * COLUMN + HALF) };
                        // The states take all 32 registers, so the words must stay in memory.
                        // SAFETY: the pointer comes from a reference.
                        let word = unsafe { ptr::read_volatile(&words[SET][at]) };
                        mix::<COLUMN, { STEP % 2 }, HALF>(&mut states[SET], word);
                    });
                });
            });
        });
        for state in &mut states {
            for word in 0..8 {
                state[word] = _mm512_xor_si512(state[word], state[word + 8]);
            }
        }
    }

    let [mut rows, second] = states;
    rows[8..].copy_from_slice(&second[..8]);
    // SAFETY: any bits are valid bytes.
    let pairs: [[[u8; 32]; SETS]; WIDTH] = unsafe { mem::transmute(transposed(rows)) };
    std::array::from_fn(|leaf| pairs[leaf % WIDTH][leaf / WIDTH])
}

/// One half of the function G.
#[target_feature(enable = "avx512f")]
#[inline]
fn mix<const COLUMN: usize, const SLANT: usize, const HALF: usize>(
    state: &mut [Vector; 16],
    word: Vector,
) {
    let [a, b, c, d] = const { quartet(COLUMN, SLANT) };
    let [first, second] = [[16, 12], [8, 7]][HALF];
    state[a] = _mm512_add_epi32(_mm512_add_epi32(state[a], word), state[b]);
    state[d] = _mm512_rorv_epi32(_mm512_xor_si512(state[d], state[a]), _mm512_set1_epi32(first));
    state[c] = _mm512_add_epi32(state[c], state[d]);
    state[b] = _mm512_rorv_epi32(_mm512_xor_si512(state[b], state[c]), _mm512_set1_epi32(second));
}

#[target_feature(enable = "avx512f")]
#[inline]
fn words_of(leaves: &[[u8; LEAF_BYTES]; WIDTH], block: usize) -> [Vector; 16] {
    let mut rows = [_mm512_setzero_si512(); WIDTH];
    for (row, leaf) in rows.iter_mut().zip(leaves) {
        // SAFETY: any bytes are a valid vector.
        *row = unsafe { mem::transmute::<[u8; BLOCK_BYTES], Vector>(leaf.as_chunks().0[block]) };
    }
    transposed(rows)
}

#[target_feature(enable = "avx512f")]
#[inline]
fn transposed(mut rows: [Vector; 16]) -> [Vector; 16] {
    let mut mixed = rows;
    for at in [0, 2, 4, 6, 8, 10, 12, 14] {
        mixed[at] = _mm512_unpacklo_epi32(rows[at], rows[at + 1]);
        mixed[at + 1] = _mm512_unpackhi_epi32(rows[at], rows[at + 1]);
    }
    for at in [0, 1, 4, 5, 8, 9, 12, 13] {
        rows[at + at % 2] = _mm512_unpacklo_epi64(mixed[at], mixed[at + 2]);
        rows[at + at % 2 + 1] = _mm512_unpackhi_epi64(mixed[at], mixed[at + 2]);
    }
    for at in [0, 1, 2, 3, 8, 9, 10, 11] {
        mixed[at] = _mm512_shuffle_i32x4::<0x88>(rows[at], rows[at + 4]);
        mixed[at + 4] = _mm512_shuffle_i32x4::<0xdd>(rows[at], rows[at + 4]);
    }
    for at in 0..8 {
        rows[at] = _mm512_shuffle_i32x4::<0x88>(mixed[at], mixed[at + 8]);
        rows[at + 8] = _mm512_shuffle_i32x4::<0xdd>(mixed[at], mixed[at + 8]);
    }
    rows
}
