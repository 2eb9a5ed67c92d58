//! New, incompressible bytes for every chunk, made far faster than a cluster can take them.

use aegis::aegis128x2::Aegis128X2;
use chunkcast_check::Content;

use crate::content_of;

/// Stands for a chunk's bytes, which any host can make again from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Payload {
    pub key: u64,
    pub size: u32,
}

impl Payload {
    /// Overwrites `buffer`, which has `size` bytes, with the key stream of a cipher. With the
    /// processor's AES instructions that is as fast as the memory takes it.
    pub fn fill(&self, buffer: &mut [u8]) {
        assert_eq!(buffer.len(), self.size as usize);
        let key = u128::from(self.key).to_le_bytes();
        Aegis128X2::<16>::new(&key, &Default::default()).stream(buffer);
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
