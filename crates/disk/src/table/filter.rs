//! A blocked Bloom filter: all of a key's bits lie in one 32-byte block, so asking costs one cache
//! miss (Putze, Sanders and Singler, "Cache-, Hash- and Space-Efficient Bloom Filters", 2007).

use serde::{Deserialize, Serialize};

/// About one absent key in a hundred passes.
const BITS_PER_KEY: usize = 11;
const BITS_SET_PER_KEY: u32 = 6;

type Block = [u8; 32];

/// A key's hash. Filters are saved, so the function must never change.
#[derive(Clone, Copy)]
pub(super) struct KeyHash(u64);

impl KeyHash {
    pub fn of(key: &[u8]) -> KeyHash {
        KeyHash(xxhash_rust::xxh3::xxh3_64(key))
    }

    /// The top 16 bits choose the block.
    fn block(self, blocks: usize) -> usize {
        ((self.0 >> 48) as usize * blocks) >> 16
    }

    /// Each of the low six bytes chooses a bit, given as a byte of the block and a mask.
    fn bits(self) -> impl Iterator<Item = (usize, u8)> {
        let bits = (0..BITS_SET_PER_KEY).map(move |byte| (self.0 >> (8 * byte)) as u8);
        bits.map(|bit| (usize::from(bit / 8), 1 << (bit % 8)))
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct BloomFilter(Vec<Block>);

impl BloomFilter {
    pub fn new(hashes: &[KeyHash]) -> BloomFilter {
        let count = (hashes.len() * BITS_PER_KEY).div_ceil(8 * size_of::<Block>());
        let mut blocks = vec![Block::default(); count];
        for hash in hashes {
            let block = &mut blocks[hash.block(count)];
            hash.bits().for_each(|(byte, mask)| block[byte] |= mask);
        }
        BloomFilter(blocks)
    }

    pub fn may_contain(&self, hash: KeyHash) -> bool {
        let block = self.0.get(hash.block(self.0.len()));
        block.is_some_and(|block| hash.bits().all(|(byte, mask)| block[byte] & mask != 0))
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(&self.0[..])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_key_passes_and_few_others_do() {
        let hash = |number: u32| KeyHash::of(format!("run/{number:08}").as_bytes());
        let filter = BloomFilter::new(&Vec::from_iter((0..5000).map(hash)));
        assert!((0..5000).all(|number| filter.may_contain(hash(number))));
        let passed = (5000..105_000).filter(|&number| filter.may_contain(hash(number))).count();
        assert!(passed < 1300, "{passed}");
    }
}
