//! Block-aligned buffers that are used again, as fresh ones cost a page fault for each 4 KiB.

use std::collections::VecDeque;
use std::ops::{Deref, DerefMut};
use std::sync::{Arc, Mutex, Weak};

use bytes::Bytes;
use chunkcast_disk::{Aligned, BLOCK_BYTES};
use chunkcast_sys::{PrefixBuffer, copy_streaming};
use chunkcast_wire::{Assembler, Assembly, SharedAssembly};

use crate::lock;

/// From this size on a record has its blocks to itself and its header takes a whole one, so that
/// its bytes are written without a copy. Smaller records are packed.
pub(crate) const LARGE_BYTES: usize = 256 << 10;
/// The most that one pool keeps while nobody uses it.
const MAX_IDLE_BYTES: usize = 64 << 20;
/// The allocator is good enough at smaller buffers.
const MIN_POOLED_BYTES: usize = 64 << 10;

/// Puts chunks together in memory from which [`crate::Job::Keep`] writes without copying.
pub fn assembler() -> Assembler {
    let buffers = Buffers::default();
    Box::new(move |size| match size < LARGE_BYTES {
        true => Box::new(vec![0; size]),
        false => {
            Box::new(LargeAssembly(Arc::new(SharedBuffer(PrefixBuffer::new(buffers.take(size))))))
        }
    })
}

#[derive(Clone, Default)]
pub(crate) struct Buffers(Arc<Mutex<Idle>>);

#[derive(Default)]
struct Idle {
    oldest_first: VecDeque<Aligned>,
    bytes: usize,
}

impl Buffers {
    /// A buffer of `len` bytes, which hold whatever its last user left.
    pub fn take(&self, len: usize) -> Buffer {
        // Eight sizes to each doubling, so that chunks of similar sizes share buffers.
        let capacity = len.next_multiple_of((len.next_power_of_two() / 16).max(BLOCK_BYTES));
        let mut idle = lock(&self.0);
        let place = idle.oldest_first.iter().rposition(|memory| memory.len() == capacity);
        let used = place.and_then(|place| idle.oldest_first.remove(place));
        idle.bytes -= used.as_ref().map_or(0, |memory| memory.len());
        drop(idle);
        let memory = used.unwrap_or_else(|| Aligned::zeroed(capacity));
        Buffer { memory, len, home: self.clone() }
    }
}

pub(crate) struct Buffer {
    memory: Aligned,
    len: usize,
    home: Buffers,
}

impl Drop for Buffer {
    fn drop(&mut self) {
        if self.memory.len() < MIN_POOLED_BYTES {
            return;
        }
        let mut idle = lock(&self.home.0);
        idle.bytes += self.memory.len();
        idle.oldest_first.push_back(std::mem::take(&mut self.memory));
        while idle.bytes > MAX_IDLE_BYTES {
            idle.bytes -= idle.oldest_first.pop_front().map_or(0, |memory| memory.len());
        }
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.memory[..self.len]
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.memory[..self.len]
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

struct LargeAssembly(Arc<SharedBuffer>);

struct SharedBuffer(PrefixBuffer);

impl SharedAssembly for SharedBuffer {
    fn put_run(&self, offset: usize, pieces: &[&[u8]]) {
        let end = offset + pieces.iter().map(|piece| piece.len()).sum::<usize>();
        self.0.write_once(offset..end, |start, target| {
            let end = start + target.len();
            let parts = pieces.iter().scan(offset, move |at, piece| {
                let within = |place: usize| place.saturating_sub(*at).min(piece.len());
                let part = &piece[within(start)..within(end)];
                *at += piece.len();
                Some(part)
            });
            copy_streaming(target, parts);
        });
    }
}

impl Assembly for LargeAssembly {
    fn put(&mut self, offset: usize, bytes: &[u8]) {
        self.0.put_run(offset, &[bytes]);
    }

    fn prefix(&mut self, len: usize) -> Bytes {
        self.0.0.freeze_prefix(len)
    }

    fn finish(self: Box<Self>) -> Bytes {
        self.0.0.freeze()
    }

    fn shared(&self) -> Option<Weak<dyn SharedAssembly>> {
        Some(Arc::<SharedBuffer>::downgrade(&self.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_fills_only_what_no_other_has() {
        let mut assembly = assembler()(LARGE_BYTES);
        assembly.put(100, &[1; 100]);
        let shared = assembly.shared().unwrap().upgrade().unwrap();
        shared.put_run(0, &[&[2; 100], &[3; 100], &[4; 100]]);
        assembly.put(200, &[5; 200]);
        assert_eq!(assembly.finish()[..400], [[2; 100], [1; 100], [4; 100], [5; 100]].concat());
    }

    #[test]
    fn buffers_are_used_again_and_idle_ones_are_bounded() {
        let buffers = Buffers::default();
        buffers.take(4_000_000)[0] = 7;
        assert_eq!(buffers.take(4_100_000)[0], 7);
        drop(Vec::from_iter((0..20).map(|_| buffers.take(4 << 20))));
        assert_eq!(lock(&buffers.0).bytes, MAX_IDLE_BYTES);
    }
}
