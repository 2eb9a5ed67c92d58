//! Memory for bulk replies, used again: fresh pages cost a reader more than decrypting into them.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::Bytes;

/// The allocator recycles anything smaller by itself.
const SMALLEST_BYTES: usize = 128 << 10;
/// The most that an endpoint keeps while nobody uses it.
const IDLE_BYTES_MAX: usize = 32 << 20;
/// It keeps this much more for each running lane, as more replies then come and go at once.
const IDLE_BYTES_PER_LANE: usize = 16 << 20;

/// Clones share the buffers.
#[derive(Clone, Default)]
pub struct Spares(Arc<Mutex<Idle>>);

#[derive(Default)]
struct Idle {
    /// The most recently used is last.
    buffers: Vec<Vec<u8>>,
    lanes: usize,
}

impl Idle {
    fn bytes_max(&self) -> usize {
        IDLE_BYTES_MAX + self.lanes * IDLE_BYTES_PER_LANE
    }

    /// Takes out what is over the bound, to be freed when the lock is no longer held.
    fn surplus(&mut self) -> Vec<Vec<u8>> {
        let mut bytes: usize = self.buffers.iter().map(Vec::capacity).sum();
        let mut count = 0;
        while bytes > self.bytes_max() {
            bytes -= self.buffers[count].capacity();
            count += 1;
        }
        self.buffers.drain(..count).collect()
    }
}

struct Loan {
    buffer: Vec<u8>,
    home: Spares,
}

impl Spares {
    /// An empty buffer with room for `len` bytes and not much more, if one is idle.
    pub fn take(&self, len: usize) -> Option<Vec<u8>> {
        if len < SMALLEST_BYTES {
            return None;
        }
        let idle = &mut self.lock().buffers;
        let place = idle.iter().rposition(|it| (len..len + len / 4).contains(&it.capacity()))?;
        Some(idle.remove(place))
    }

    /// The buffer comes back when the last user of the bytes drops them.
    pub fn lend(&self, buffer: Vec<u8>) -> Bytes {
        if buffer.capacity() >= SMALLEST_BYTES && buffer.capacity() <= self.lock().bytes_max() {
            Bytes::from_owner(Loan { buffer, home: self.clone() })
        } else {
            buffer.into()
        }
    }

    pub fn set_lanes(&self, lanes: usize) {
        let mut idle = self.lock();
        idle.lanes = lanes;
        let surplus = idle.surplus();
        drop((idle, surplus));
    }

    fn lock(&self) -> MutexGuard<'_, Idle> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl AsRef<[u8]> for Loan {
    fn as_ref(&self) -> &[u8] {
        &self.buffer
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.buffer.clear();
        let mut idle = self.home.lock();
        idle.buffers.push(std::mem::take(&mut self.buffer));
        let surplus = idle.surplus();
        drop((idle, surplus));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buffers_come_back_empty_and_idle_ones_are_bounded() {
        let spares = Spares::default();
        spares.set_lanes(1);
        drop(Vec::from_iter((0..60).map(|_| spares.lend(vec![7; 1 << 20]))));
        assert_eq!(spares.lock().buffers.len(), (IDLE_BYTES_MAX + IDLE_BYTES_PER_LANE) >> 20);
        spares.set_lanes(0);
        assert_eq!(spares.lock().buffers.len(), IDLE_BYTES_MAX >> 20);
        assert_eq!(spares.take(1_000_000), Some(Vec::new()));
        assert_eq!((spares.take(1 << 19), spares.take(1 << 21)), (None, None));
    }
}
