//! The order of the compression function's steps, which is the same for vectors of any width.

use crate::{LEAF_BYTES, LEAF_END, LEAF_START};

pub const BLOCK_BYTES: usize = 64;
pub const ROUNDS: usize = 7;
const PERMUTATION: [usize; 16] = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8];

/// Which of the block's words a round takes in this place.
pub const fn scheduled(round: usize, place: usize) -> usize {
    if round == 0 { place } else { scheduled(round - 1, PERMUTATION[place]) }
}

/// A loop whose counter is a constant. Only then does the state stay in registers.
macro_rules! unrolled {
    ($counter:ident in [$($value:expr),*] $body:block) => {
        $({
            const $counter: usize = $value;
            $body
        })*
    };
}
pub(crate) use unrolled;

/// The words of the state that one G mixes: a column, or with a slant of 1 a diagonal.
pub const fn quartet(column: usize, slant: usize) -> [usize; 4] {
    [column, 4 + (column + slant) % 4, 8 + (column + 2 * slant) % 4, 12 + (column + 3 * slant) % 4]
}

#[inline]
pub fn flags_of(block: usize) -> i32 {
    let is_last = block + 1 == LEAF_BYTES / BLOCK_BYTES;
    (u8::from(block == 0) * LEAF_START + u8::from(is_last) * LEAF_END).into()
}
