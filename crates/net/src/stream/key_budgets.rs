//! Bounding what one client's key can make a node hold, over all of its streams.
//!
//! A bound for each stream is not enough, because a client can open many. A small request can draw a
//! large reply, and a client that never reads them would otherwise fill the node's memory.

use std::collections::HashMap;

use chunkcast_wire::KeyFingerprint;

/// One key may have this fraction of all streams. Many programs may share a key.
const STREAMS_SHARE: usize = 2;
/// What may wait in the buffers of one key's streams, apart from the chunks that the core holds.
const BYTES_PER_KEY_MAX: usize = 64 << 20;

#[derive(Default)]
pub struct KeyBudgets(HashMap<KeyFingerprint, Usage>);

#[derive(Default)]
struct Usage {
    streams: usize,
    bytes: usize,
}

/// One stream's part of its key's usage.
#[derive(Clone, Copy)]
pub struct Charge {
    pub key: KeyFingerprint,
    pub bytes: usize,
}

impl KeyBudgets {
    /// Counts one more stream, unless the key has too many.
    pub fn admit(&mut self, key: KeyFingerprint, streams_max: usize) -> Option<Charge> {
        let usage = self.0.entry(key).or_default();
        (usage.streams < streams_max / STREAMS_SHARE).then(|| {
            usage.streams += 1;
            Charge { key, bytes: 0 }
        })
    }

    /// The stream now buffers `bytes`. Returns whether its key is over its budget.
    pub fn update(&mut self, charge: &mut Charge, bytes: usize) -> bool {
        let usage = self.0.get_mut(&charge.key).expect("the stream was admitted");
        usage.bytes = usage.bytes - charge.bytes + bytes;
        charge.bytes = bytes;
        usage.bytes > BYTES_PER_KEY_MAX
    }

    pub fn release(&mut self, charge: Charge) {
        let usage = self.0.get_mut(&charge.key).expect("the stream was admitted");
        usage.bytes -= charge.bytes;
        usage.streams -= 1;
        if usage.streams == 0 {
            self.0.remove(&charge.key);
        }
    }
}
