//! New, incompressible bytes for every chunk, made far faster than a cluster can take them.

use chunkcast_check::Content;

use crate::{content_of, mix};

/// Independent generators that run side by side, so that the compiler can use vector registers.
const LANES: usize = 8;
const BLOCK_BYTES: usize = LANES * 8;

/// Stands for a chunk's bytes, which any host can make again from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Payload {
    pub key: u64,
    pub size: u32,
}

impl Payload {
    /// Overwrites `buffer`, which has `size` bytes.
    pub fn fill(&self, buffer: &mut [u8]) {
        assert_eq!(buffer.len(), self.size as usize);
        let mut stream = XorShift {
            older: std::array::from_fn(|lane| mix(&[self.key, lane as u64, 0])),
            newer: std::array::from_fn(|lane| mix(&[self.key, lane as u64, 1])),
        };
        let (blocks, tail) = buffer.as_chunks_mut::<BLOCK_BYTES>();
        for block in blocks {
            stream.next(block);
        }
        let mut last = [0; BLOCK_BYTES];
        stream.next(&mut last);
        tail.copy_from_slice(&last[..tail.len()]);
    }

    pub fn bytes(&self) -> Vec<u8> {
        let mut bytes = vec![0; self.size as usize];
        self.fill(&mut bytes);
        bytes
    }

    pub fn content(&self) -> Content {
        content_of(&self.bytes())
    }
}

/// Vigna's xorshift128+, once in each lane.
struct XorShift {
    older: [u64; LANES],
    newer: [u64; LANES],
}

impl XorShift {
    #[inline(always)]
    fn next(&mut self, block: &mut [u8; BLOCK_BYTES]) {
        for (lane, word) in block.as_chunks_mut::<8>().0.iter_mut().enumerate() {
            let (older, newer) = (self.older[lane], self.newer[lane]);
            let shifted = older ^ older << 23;
            self.older[lane] = newer;
            self.newer[lane] = shifted ^ newer ^ shifted >> 18 ^ newer >> 5;
            *word = older.wrapping_add(newer).to_le_bytes();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn bytes_repeat_for_a_key_and_nowhere_else() {
        let [one, two] = [1, 2].map(|key| Payload { key, size: (1 << 20) + 5 });
        assert_eq!(one.bytes(), one.bytes());
        let both = [one.bytes(), two.bytes()];
        let words: HashSet<&[u8]> = both.iter().flat_map(|bytes| bytes.chunks(8)).collect();
        assert_eq!(words.len(), 2 * ((1 << 17) + 1));

        let mut counts = [0; 256];
        both[0].iter().for_each(|&byte| counts[usize::from(byte)] += 1);
        assert!(counts.iter().all(|count| (3700..4500).contains(count)), "{counts:?}");
    }
}
