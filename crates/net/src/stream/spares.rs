//! Memory for bulk replies, used again: fresh pages cost a reader more than decrypting into them.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::Bytes;

/// The allocator recycles anything smaller by itself.
const SMALLEST_BYTES: usize = 128 << 10;
/// The most that an endpoint keeps while nobody uses it.
const IDLE_BYTES_MAX: usize = 32 << 20;

/// Clones share the buffers, the most recently used of which is last.
#[derive(Clone, Default)]
pub struct Spares(Arc<Mutex<Vec<Vec<u8>>>>);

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
        let mut idle = self.lock();
        let place = idle.iter().rposition(|it| (len..len + len / 4).contains(&it.capacity()))?;
        Some(idle.remove(place))
    }

    /// The buffer comes back when the last user of the bytes drops them.
    pub fn lend(&self, buffer: Vec<u8>) -> Bytes {
        if (SMALLEST_BYTES..=IDLE_BYTES_MAX).contains(&buffer.capacity()) {
            Bytes::from_owner(Loan { buffer, home: self.clone() })
        } else {
            buffer.into()
        }
    }

    fn lock(&self) -> MutexGuard<'_, Vec<Vec<u8>>> {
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
        idle.push(std::mem::take(&mut self.buffer));
        let mut bytes: usize = idle.iter().map(Vec::capacity).sum();
        while bytes > IDLE_BYTES_MAX {
            bytes -= idle.remove(0).capacity();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buffers_come_back_empty_and_idle_ones_are_bounded() {
        let spares = Spares::default();
        drop(Vec::from_iter((0..40).map(|_| spares.lend(vec![7; 1 << 20]))));
        assert_eq!(spares.lock().len(), IDLE_BYTES_MAX >> 20);
        assert_eq!(spares.take(1_000_000), Some(Vec::new()));
        assert_eq!((spares.take(1 << 19), spares.take(1 << 21)), (None, None));
    }
}
