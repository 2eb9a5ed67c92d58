//! Memory for packs, used again: fresh pages cost more to fault in than to fill.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use chunkcast_disk::Aligned;

const MAX_IDLE_BYTES: usize = 256 << 20;
const MAX_IDLE_BUFFERS: usize = 256;

#[derive(Clone, Default)]
pub(super) struct Pool(Arc<Mutex<Idle>>);

/// The longest idle come first.
#[derive(Default)]
struct Idle {
    buffers: Vec<Aligned>,
    bytes: usize,
}

impl Pool {
    /// An empty buffer with room for at least so many bytes.
    pub fn take(&self, bytes: usize) -> Buffer {
        let step = (bytes.next_power_of_two() / 8).max(chunkcast_disk::BLOCK_BYTES);
        let capacity = bytes.next_multiple_of(step);
        let mut idle = self.idle();
        let fitting =
            idle.buffers.iter().rposition(|it| (capacity..capacity * 3 / 2).contains(&it.len()));
        let used = fitting.map(|at| idle.remove(at));
        drop(idle);
        let memory = used.unwrap_or_else(|| Aligned::zeroed(capacity));
        Buffer { memory, len: 0, home: self.clone() }
    }

    fn idle(&self) -> MutexGuard<'_, Idle> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Idle {
    fn remove(&mut self, at: usize) -> Aligned {
        self.bytes -= self.buffers[at].len();
        self.buffers.remove(at)
    }
}

pub(super) struct Buffer {
    memory: Aligned,
    len: usize,
    home: Pool,
}

impl Buffer {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn capacity(&self) -> usize {
        self.memory.len()
    }

    pub fn reserve(&mut self, more: usize) {
        if self.len + more > self.capacity() {
            let mut larger = self.home.take(self.len + more.max(self.len));
            larger.append(self.as_ref());
            *self = larger;
        }
    }

    /// There must be room.
    pub fn append(&mut self, bytes: &[u8]) {
        self.memory[self.len..][..bytes.len()].copy_from_slice(bytes);
        self.len += bytes.len();
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        &self.memory[..self.len]
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        // Unmapping is slow, so the surplus outlives the lock.
        let mut surplus = Vec::new();
        let mut idle = self.home.idle();
        idle.bytes += self.memory.len();
        idle.buffers.push(std::mem::take(&mut self.memory));
        while idle.bytes > MAX_IDLE_BYTES || idle.buffers.len() > MAX_IDLE_BUFFERS {
            surplus.push(idle.remove(0));
        }
    }
}
