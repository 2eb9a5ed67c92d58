use std::ops::{Deref, DerefMut, Range};

use memmap2::{Advice, MmapMut};

use crate::BLOCK_BYTES;

const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Whether direct I/O accepts this memory.
pub fn is_aligned(bytes: &[u8]) -> bool {
    bytes.is_empty() || (bytes.as_ptr().addr() | bytes.len()).is_multiple_of(BLOCK_BYTES)
}

/// Whole blocks of memory that start on a block boundary, as direct I/O needs.
pub struct Aligned(Memory);

enum Memory {
    Heap(Box<[u8]>, Range<usize>),
    /// In huge pages where the kernel has them. Copies then miss the TLB less, and a direct write
    /// pins two pages for a 4 MiB chunk instead of a thousand, and is one request to the device.
    Mapped(MmapMut),
}

impl Default for Aligned {
    fn default() -> Aligned {
        Aligned(Memory::Heap(Box::default(), 0..0))
    }
}

impl Aligned {
    /// At least `len` zeros.
    pub fn zeroed(len: usize) -> Aligned {
        let len = len.next_multiple_of(BLOCK_BYTES);
        if len >= HUGE_PAGE_BYTES { Aligned::mapped(len) } else { Aligned::on_heap(len) }
    }

    /// The same, in pages that go back to the kernel when it is dropped. The allocator keeps what one
    /// thread frees of another's for as long as that one is idle.
    pub fn mapped(len: usize) -> Aligned {
        let len = len.next_multiple_of(BLOCK_BYTES);
        let Ok(map) = MmapMut::map_anon(len) else { return Aligned::on_heap(len) };
        if len >= HUGE_PAGE_BYTES {
            // A kernel without huge pages refuses, and the memory serves all the same.
            let _ = map.advise(Advice::HugePage);
        }
        Aligned(Memory::Mapped(map))
    }

    fn on_heap(len: usize) -> Aligned {
        let memory = vec![0; len + BLOCK_BYTES - 1].into_boxed_slice();
        let start = memory.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
        Aligned(Memory::Heap(memory, start..start + len))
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
        match &self.0 {
            Memory::Heap(memory, blocks) => &memory[blocks.clone()],
            Memory::Mapped(map) => map,
        }
    }
}

impl DerefMut for Aligned {
    fn deref_mut(&mut self) -> &mut [u8] {
        match &mut self.0 {
            Memory::Heap(memory, blocks) => &mut memory[blocks.clone()],
            Memory::Mapped(map) => map,
        }
    }
}

impl AsRef<[u8]> for Aligned {
    fn as_ref(&self) -> &[u8] {
        self
    }
}
