//! A buffer that several threads fill at once, while others read its front.

use std::cell::UnsafeCell;
use std::collections::BTreeMap;
use std::ops::{DerefMut, Range};
use std::slice;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};

use bytes::Bytes;

/// Memory in which each byte is written at most once, and which is *frozen* from the front. Frozen
/// bytes are shared without a copy and never change again. The memory is dropped with the last of
/// the buffer and its prefixes.
///
/// `BytesMut` can do this for separate pieces of heap memory, but not for a growing prefix, and not
/// for mapped memory.
pub struct PrefixBuffer {
    memory: Arc<Memory>,
    claims: Mutex<Claims>,
    write_ended: Condvar,
}

#[derive(Default)]
struct Claims {
    /// The ends of the ranges that are written, being written or frozen, by their starts. No two touch.
    taken: BTreeMap<usize, usize>,
    /// The starts of the ranges that are being written.
    writing: Vec<usize>,
    /// How many threads wait for a write to end.
    waiting: usize,
}

const POISONED: &str = "nothing panics while it holds the claims";

struct Memory {
    start: *mut u8,
    len: usize,
    /// `start` borrows from this for good, so it is only ever dropped.
    _owner: Arc<UnsafeCell<dyn Send>>,
}

// SAFETY: the owner is `Send` and is never accessed. The bytes are reached only through the one
// `PrefixBuffer`, which gives each to one writer at most, and through prefixes, which are frozen.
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

/// Ends the write that starts at this offset when it is dropped, also during a panic.
struct Writing<'a>(&'a PrefixBuffer, usize);

impl Drop for Writing<'_> {
    fn drop(&mut self) {
        let mut claims = self.0.claims();
        claims.writing.retain(|&start| start != self.1);
        if claims.waiting > 0 {
            self.0.write_ended.notify_all();
        }
    }
}

impl PrefixBuffer {
    pub fn new(owner: impl DerefMut<Target = [u8]> + Send + 'static) -> PrefixBuffer {
        // An `Arc` keeps the owner in place, and unlike a `Box` it may move without ending a borrow.
        let owner = Arc::new(UnsafeCell::new(owner));
        // SAFETY: nothing else refers to the owner, and nothing will until it is dropped.
        let bytes: &mut [u8] = unsafe { &mut *owner.get() };
        let memory = Memory { start: bytes.as_mut_ptr(), len: bytes.len(), _owner: owner };
        let (claims, write_ended) = Default::default();
        PrefixBuffer { memory: Arc::new(memory), claims, write_ended }
    }

    fn claims(&self) -> MutexGuard<'_, Claims> {
        self.claims.lock().expect(POISONED)
    }

    /// Has `write` fill each stretch of `range` that is not frozen and has not been given to a writer
    /// before. It is told where the stretch starts. Panics if the range goes beyond the end.
    pub fn write_once(&self, mut range: Range<usize>, mut write: impl FnMut(usize, &mut [u8])) {
        assert!(range.end <= self.memory.len);
        while !range.is_empty() {
            let Some(free) = self.claims().begin_write(range.clone()) else { return };
            let _writing = Writing(self, free.start);
            // SAFETY: the stretch is within the memory. It was not taken, so no other writer and no
            // prefix reaches it. No later writer will, and no later prefix before `_writing` is dropped.
            let bytes =
                unsafe { slice::from_raw_parts_mut(self.memory.start.add(free.start), free.len()) };
            write(free.start, bytes);
            range.start = free.end;
        }
    }

    /// Freezes the first `len` bytes and shares them. Waits for the writes among them to end.
    pub fn freeze_prefix(&self, len: usize) -> Bytes {
        assert!(len <= self.memory.len);
        let mut claims = self.claims();
        if len > 0 {
            claims.take(0..len);
        }
        claims.waiting += 1;
        let is_written = |claims: &mut Claims| claims.writing.iter().any(|&start| start < len);
        self.write_ended.wait_while(claims, is_written).expect(POISONED).waiting -= 1;
        Bytes::from_owner(Prefix { memory: self.memory.clone(), len })
    }

    pub fn freeze(&self) -> Bytes {
        self.freeze_prefix(self.memory.len)
    }
}

impl Claims {
    /// Takes the first stretch of `range` that is free.
    fn begin_write(&mut self, range: Range<usize>) -> Option<Range<usize>> {
        let before = self.taken.range(..=range.start).next_back();
        let start = before.map_or(range.start, |(_, &end)| end.max(range.start));
        let after = self.taken.range(start..).next();
        let end = after.map_or(range.end, |(&next, _)| next.min(range.end));
        (start < end).then(|| {
            self.take(start..end);
            self.writing.push(start);
            start..end
        })
    }

    fn take(&mut self, mut range: Range<usize>) {
        while let Some((&start, &end)) = self.taken.range(..=range.end).next_back()
            && end >= range.start
        {
            self.taken.remove(&start);
            range = range.start.min(start)..range.end.max(end);
        }
        self.taken.insert(range.start, range.end);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::thread;
    use std::time::Duration;

    use super::*;

    #[test]
    fn prefixes_share_the_memory_and_outlive_the_buffer() {
        let buffer = PrefixBuffer::new(vec![0; 4]);
        buffer.write_once(0..2, |_, bytes| bytes.copy_from_slice(&[1, 2]));
        let prefix = buffer.freeze_prefix(2);
        buffer.write_once(2..4, |_, bytes| bytes.copy_from_slice(&[3, 4]));
        let whole = buffer.freeze();
        assert_eq!((whole.as_ptr(), &whole[..]), (prefix.as_ptr(), &[1, 2, 3, 4][..]));
        drop((whole, buffer));
        assert_eq!(prefix[..], [1, 2]);
    }

    #[test]
    fn fuzz_no_byte_is_written_twice_or_after_it_is_frozen() {
        bolero::check!().with_type::<Vec<(u8, u8)>>().for_each(|steps| {
            let (buffer, mut taken) = (PrefixBuffer::new(vec![0; 272]), [false; 272]);
            for &(offset, len) in steps {
                let (offset, len) = (usize::from(offset), usize::from(len % 16));
                if len == 0 {
                    buffer.freeze_prefix(offset / 4);
                    taken[..offset / 4].fill(true);
                } else {
                    buffer.write_once(offset..offset + len, |start, bytes| {
                        assert!(!taken[start..][..bytes.len()].contains(&true));
                        taken[start..][..bytes.len()].fill(true);
                    });
                    assert!(!taken[offset..][..len].contains(&false));
                }
            }
        });
    }

    #[test]
    fn freezing_waits_for_a_write_that_has_begun() {
        let (buffer, (begun, has_begun)) = (PrefixBuffer::new(vec![0; 4]), mpsc::channel());
        thread::scope(|scope| {
            scope.spawn(|| {
                buffer.write_once(1..3, |_, bytes| {
                    begun.send(()).unwrap();
                    thread::sleep(Duration::from_millis(50));
                    bytes.fill(7);
                })
            });
            has_begun.recv().unwrap();
            assert_eq!(buffer.freeze_prefix(2)[..], [0, 7]);
        });
    }
}
