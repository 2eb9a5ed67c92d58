//! A buffer whose front other threads read while its owner still fills the rest.

use std::cell::UnsafeCell;
use std::ops::DerefMut;
use std::slice;
use std::sync::Arc;

use bytes::Bytes;

/// Memory that is *frozen* from the front. Frozen bytes are shared without a copy and never change
/// again. The memory is dropped with the last of the buffer and its prefixes.
///
/// `BytesMut` can do this for separate pieces of heap memory, but not for a growing prefix, and not
/// for mapped memory.
pub struct PrefixBuffer {
    memory: Arc<Memory>,
    frozen_bytes: usize,
}

struct Memory {
    start: *mut u8,
    len: usize,
    /// `start` borrows from this for good, so it is only ever dropped.
    _owner: Arc<UnsafeCell<dyn Send>>,
}

// SAFETY: the owner is `Send` and is never accessed. The bytes are reached only through the one
// `PrefixBuffer`, which writes beyond the frozen part, and through prefixes, which read within it.
unsafe impl Send for Memory {}
// SAFETY: as above.
unsafe impl Sync for Memory {}

struct Prefix {
    memory: Arc<Memory>,
    len: usize,
}

impl AsRef<[u8]> for Prefix {
    fn as_ref(&self) -> &[u8] {
        // SAFETY: the first `len` bytes are within the memory, which is alive, and they are frozen.
        unsafe { slice::from_raw_parts(self.memory.start, self.len) }
    }
}

impl PrefixBuffer {
    pub fn new(owner: impl DerefMut<Target = [u8]> + Send + 'static) -> PrefixBuffer {
        // An `Arc` keeps the owner in place, and unlike a `Box` it may move without ending a borrow.
        let owner = Arc::new(UnsafeCell::new(owner));
        // SAFETY: nothing else refers to the owner, and nothing will until it is dropped.
        let bytes: &mut [u8] = unsafe { &mut *owner.get() };
        let memory = Memory { start: bytes.as_mut_ptr(), len: bytes.len(), _owner: owner };
        PrefixBuffer { memory: Arc::new(memory), frozen_bytes: 0 }
    }

    /// The `len` bytes at `offset`. Panics if any of them is frozen or beyond the end.
    pub fn range_mut(&mut self, offset: usize, len: usize) -> &mut [u8] {
        assert!(offset >= self.frozen_bytes, "frozen bytes never change");
        assert!(offset <= self.memory.len && len <= self.memory.len - offset);
        // SAFETY: the range is within the memory, no prefix reaches it, and `self` is borrowed.
        unsafe { slice::from_raw_parts_mut(self.memory.start.add(offset), len) }
    }

    /// Freezes the first `len` bytes and shares them.
    pub fn freeze_prefix(&mut self, len: usize) -> Bytes {
        assert!(len <= self.memory.len);
        self.frozen_bytes = self.frozen_bytes.max(len);
        Bytes::from_owner(Prefix { memory: self.memory.clone(), len })
    }

    pub fn freeze(mut self) -> Bytes {
        self.freeze_prefix(self.memory.len)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn prefixes_share_the_memory_and_outlive_the_buffer() {
        let mut buffer = PrefixBuffer::new(vec![0; 4]);
        buffer.range_mut(0, 2).copy_from_slice(&[1, 2]);
        let prefix = buffer.freeze_prefix(2);
        buffer.range_mut(2, 2).copy_from_slice(&[3, 4]);
        let whole = buffer.freeze();
        assert_eq!((whole.as_ptr(), &whole[..]), (prefix.as_ptr(), &[1, 2, 3, 4][..]));
        drop(whole);
        assert_eq!(prefix[..], [1, 2]);
    }

    #[test]
    #[should_panic(expected = "frozen bytes never change")]
    fn a_frozen_byte_cannot_be_written() {
        let mut buffer = PrefixBuffer::new(vec![0; 4]);
        buffer.freeze_prefix(2);
        buffer.range_mut(1, 2);
    }
}
