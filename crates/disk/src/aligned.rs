use std::ops::{Deref, DerefMut};

use crate::BLOCK_BYTES;

/// Whether direct I/O accepts this memory.
pub fn is_aligned(bytes: &[u8]) -> bool {
    bytes.is_empty() || (bytes.as_ptr().addr() | bytes.len()).is_multiple_of(BLOCK_BYTES)
}

/// Whole blocks of memory that start on a block boundary, as direct I/O needs.
#[derive(Default)]
pub struct Aligned {
    memory: Box<[u8]>,
    start: usize,
    len: usize,
}

impl Aligned {
    /// At least `len` zeros.
    pub fn zeroed(len: usize) -> Aligned {
        let len = len.next_multiple_of(BLOCK_BYTES);
        let memory = vec![0; len + BLOCK_BYTES - 1].into_boxed_slice();
        let start = memory.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
        Aligned { memory, start, len }
    }

    /// `bytes`, and zeros up to the end of their last block.
    pub fn padded(bytes: &[u8]) -> Aligned {
        let mut blocks = Aligned::zeroed(bytes.len());
        blocks[..bytes.len()].copy_from_slice(bytes);
        blocks
    }
}

impl Deref for Aligned {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.memory[self.start..self.start + self.len]
    }
}

impl DerefMut for Aligned {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.memory[self.start..self.start + self.len]
    }
}

impl AsRef<[u8]> for Aligned {
    fn as_ref(&self) -> &[u8] {
        self
    }
}
