//! Memory for large payloads, used again: fresh pages cost more to fault in than to fill. The
//! largest are in huge pages, as a detector's frame buffers would be.

use std::sync::{Arc, Mutex};

use chunkcast_client::Bytes;
use chunkcast_disk::Aligned;
use chunkcast_workload::Payload;

/// The allocator recycles anything smaller by itself.
const SMALLEST_POOLED: usize = 128 << 10;

/// It never has more buffers than were once in use together, which the load bounds.
#[derive(Clone, Default)]
pub struct Buffers(Arc<Mutex<Vec<Aligned>>>);

struct Loan {
    buffer: Aligned,
    size: usize,
    home: Buffers,
}

impl Buffers {
    pub fn fill(&self, payload: Payload) -> Bytes {
        let size = payload.size as usize;
        if size < SMALLEST_POOLED {
            return payload.bytes().into();
        }
        let idle = self.0.lock().ok().and_then(|mut idle| idle.pop());
        let large_enough = idle.filter(|buffer| buffer.len() >= size);
        let mut buffer = large_enough.unwrap_or_else(|| Aligned::zeroed(size));
        payload.fill(&mut buffer[..size]);
        Bytes::from_owner(Loan { buffer, size, home: self.clone() })
    }
}

impl AsRef<[u8]> for Loan {
    fn as_ref(&self) -> &[u8] {
        &self.buffer[..self.size]
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        if let Ok(mut idle) = self.home.0.lock() {
            idle.push(std::mem::take(&mut self.buffer));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reused_buffer_shows_nothing_of_its_last_payload() {
        let buffers = Buffers::default();
        drop(buffers.fill(Payload { key: 1, size: 300_000 }));
        for size in [200_001, 400_000, 7] {
            let payload = Payload { key: 2, size };
            assert!(buffers.fill(payload) == payload.bytes());
        }
    }
}
