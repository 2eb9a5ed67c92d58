//! Block-aligned buffers that are used again, as fresh ones cost a page fault for each 4 KiB.

use std::collections::VecDeque;
use std::ops::{Deref, DerefMut};
use std::sync::{Arc, LazyLock, Mutex, Weak};
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use chunkcast_disk::{Aligned, BLOCK_BYTES};
use chunkcast_sys::{PrefixBuffer, copy_streaming};
use chunkcast_wire::{Assembler, Assembly, SharedAssembly};

use crate::lock;

/// From this size on a record has its blocks to itself and its header takes a whole one, so that
/// its bytes are written without a copy. Smaller records are packed.
pub(crate) const LARGE_BYTES: usize = chunkcast_wire::LARGE_CHUNK_BYTES;
/// The pool grows only while less than this is idle or in excess. So it never exceeds its greatest use by more.
const SLACK_BYTES: usize = 64 << 20;
const MAX_EXCESS_BYTES: usize = SLACK_BYTES / 2;
/// A buffer that has been idle for this long goes back to the kernel.
const IDLE_LIFE: Duration = Duration::from_secs(10);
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

#[derive(Clone)]
pub(crate) struct Buffers(Arc<Mutex<Idle>>);

#[derive(Default)]
struct Idle {
    /// Each with the time at which it expires.
    oldest_first: VecDeque<(Aligned, Instant)>,
    bytes: usize,
    /// By how much the buffers in use are larger than what was asked for.
    excess_bytes: usize,
    has_sweeper: bool,
}

/// The process's one pool, which receiving and all disks share.
impl Default for Buffers {
    fn default() -> Buffers {
        static POOL: LazyLock<Buffers> = LazyLock::new(|| Buffers(Arc::default()));
        POOL.clone()
    }
}

/// Eight sizes to each doubling, so that chunks of similar sizes share buffers.
fn capacity_for(len: usize) -> usize {
    len.next_multiple_of((len.next_power_of_two() / 16).max(BLOCK_BYTES))
}

impl Buffers {
    /// A buffer of `len` bytes, which hold whatever its last user left.
    pub fn take(&self, len: usize) -> Buffer {
        let capacity = capacity_for(len);
        let memory = match capacity >= MIN_POOLED_BYTES {
            true => self.take_idle(capacity).unwrap_or_else(|| Aligned::mapped(capacity)),
            false => Aligned::zeroed(capacity),
        };
        Buffer { memory, len, home: self.clone() }
    }

    /// Takes the smallest that is up to twice as large, since with mixed sizes few have just that one.
    /// If there is none, this makes room for a new one.
    fn take_idle(&self, capacity: usize) -> Option<Aligned> {
        let mut idle = lock(&self.0);
        let sizes = idle.oldest_first.iter().map(|(it, _)| it.len()).enumerate().rev();
        let largest = capacity + capacity.min(MAX_EXCESS_BYTES - idle.excess_bytes);
        let fitting = sizes.filter(|(_, size)| (capacity..=largest).contains(size));
        if let Some((place, size)) = fitting.min_by_key(|&(_, size)| size) {
            idle.excess_bytes += size - capacity;
            return idle.remove(place);
        }
        let to_keep = idle.bytes.saturating_sub(capacity).max(SLACK_BYTES - idle.excess_bytes);
        drop(idle);
        self.free_while(|idle| idle.bytes > to_keep);
        None
    }

    /// Frees the oldest buffers, outside the lock.
    fn free_while(&self, goes_on: impl Fn(&Idle) -> bool) {
        let next = || Some(lock(&self.0)).filter(|idle| goes_on(idle))?.remove(0);
        while next().is_some() {}
    }

    /// Frees what has expired by `now`. Returns when to call again, unless nothing is left.
    fn sweep(&self, now: Instant) -> Option<Instant> {
        self.free_while(|idle| idle.oldest_first.front().is_some_and(|(_, end)| *end <= now));
        let mut idle = lock(&self.0);
        idle.has_sweeper = !idle.oldest_first.is_empty();
        idle.oldest_first.front().map(|&(_, end)| end)
    }
}

impl Idle {
    fn remove(&mut self, place: usize) -> Option<Aligned> {
        let (memory, _) = self.oldest_first.remove(place)?;
        self.bytes -= memory.len();
        Some(memory)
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
        idle.excess_bytes -= self.memory.len() - capacity_for(self.len);
        let expiry = Instant::now() + IDLE_LIFE;
        idle.oldest_first.push_back((std::mem::take(&mut self.memory), expiry));
        if !idle.has_sweeper {
            let pool = self.home.clone();
            let sweeper = thread::Builder::new().name("buffers".into()).spawn(move || {
                while let Some(next) = pool.sweep(Instant::now()) {
                    thread::sleep(next.saturating_duration_since(Instant::now()));
                }
            });
            idle.has_sweeper = sweeper.is_ok();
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
    fn buffers_are_used_again_and_the_pool_stays_near_its_greatest_use() {
        let buffers = Buffers(Arc::default());
        buffers.take(4_000_000)[0] = 7;
        assert_eq!(buffers.take(4_100_000)[0], 7);
        for mib in [4, 2, 8, 16] {
            drop(Vec::from_iter((0..160 / mib).map(|_| buffers.take(mib << 20))));
            assert!((160 << 20..=(160 << 20) + SLACK_BYTES).contains(&lock(&buffers.0).bytes));
        }
    }

    #[test]
    fn a_chunk_gets_the_smallest_idle_buffer_that_is_not_far_too_large() {
        let buffers = Buffers(Arc::default());
        drop([5, 6, 9].map(|mib| buffers.take(mib << 20)));
        let taken = [4, 4, 4].map(|mib| buffers.take(mib << 20));
        assert_eq!(taken.map(|it| it.memory.len() >> 20), [5, 6, 4]);
        assert_eq!(lock(&buffers.0).excess_bytes, 0);
    }

    #[test]
    fn idle_buffers_expire() {
        let buffers = Buffers(Arc::default());
        drop(buffers.take(4 << 20));
        let expiry = buffers.sweep(Instant::now()).unwrap();
        assert!(lock(&buffers.0).has_sweeper);
        assert_eq!((buffers.sweep(expiry), lock(&buffers.0).bytes), (None, 0));
    }
}
