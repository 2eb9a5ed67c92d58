//! One simulated file: what reads see, and what else a power cut could leave.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use rand::Rng;
use rand::rngs::SmallRng;

use crate::BLOCK_BYTES;

const BLOCK: u64 = BLOCK_BYTES as u64;

type Block = Arc<[u8; BLOCK_BYTES]>;
/// A block's earlier contents, the durable one first. `None` is zeros.
type History = Vec<Option<Block>>;

#[derive(Clone, Default)]
pub(super) struct Inode {
    /// Blocks of zeros are left out.
    blocks: BTreeMap<u64, Block>,
    unsynced: BTreeMap<u64, History>,
    /// Blocks that a failed sync gave up on. No later sync covers them.
    abandoned: BTreeMap<u64, History>,
    /// Blocks that take no space.
    punched: BTreeSet<u64>,
    size: u64,
    synced_size: u64,
}

/// Splits a range of bytes into (block, range within the block, range within the whole).
fn pieces(offset: u64, len: usize) -> impl Iterator<Item = (u64, Range<usize>, Range<usize>)> {
    let mut done = 0;
    std::iter::from_fn(move || {
        let at = offset + done as u64;
        let within = (at % BLOCK) as usize;
        let take = (BLOCK_BYTES - within).min(len - done);
        done += take;
        (take > 0).then(|| (at / BLOCK, within..within + take, done - take..done))
    })
}

impl Inode {
    pub fn size(&self) -> u64 {
        self.size
    }

    pub fn used_bytes(&self) -> u64 {
        self.size - self.punched.len() as u64 * BLOCK
    }

    /// Like a truncation, it is durable at once.
    pub fn punch_hole(&mut self, bytes: Range<u64>) {
        for number in bytes.start.div_ceil(BLOCK)..bytes.end.min(self.size) / BLOCK {
            self.set(number, None);
            self.punched.insert(number);
        }
    }

    pub fn punched_bytes(&self, bytes: Range<u64>) -> u64 {
        self.punched.range(bytes.start / BLOCK..bytes.end.div_ceil(BLOCK)).count() as u64 * BLOCK
    }

    pub fn grow(&mut self, size: u64) {
        self.size = self.size.max(size);
    }

    /// It is durable at once, which is the worse case for whoever still needed the rest.
    pub fn truncate(&mut self, size: u64) {
        self.shrink(size.min(self.size));
        self.synced_size = self.synced_size.min(size);
        self.unsynced.split_off(&size.div_ceil(BLOCK));
        self.abandoned.split_off(&size.div_ceil(BLOCK));
    }

    pub fn read(&self, offset: u64, buffer: &mut [u8]) {
        for (number, within, part) in pieces(offset, buffer.len()) {
            match self.blocks.get(&number) {
                Some(block) => buffer[part].copy_from_slice(&block[within]),
                None => buffer[part].fill(0),
            }
        }
    }

    pub fn write(&mut self, offset: u64, bytes: &[u8]) {
        for (number, within, part) in pieces(offset, bytes.len()) {
            let mut block = self.blocks.get(&number).map_or([0; BLOCK_BYTES], |block| **block);
            block[within].copy_from_slice(&bytes[part]);
            let old = self.set(number, (block != [0; BLOCK_BYTES]).then(|| Arc::new(block)));
            let earlier = self.abandoned.remove(&number);
            self.unsynced.entry(number).or_insert(earlier.unwrap_or_default()).push(old);
        }
        self.grow(offset + bytes.len() as u64);
    }

    fn set(&mut self, number: u64, block: Option<Block>) -> Option<Block> {
        self.punched.remove(&number);
        match block {
            Some(block) => self.blocks.insert(number, block),
            None => self.blocks.remove(&number),
        }
    }

    pub fn flip(&mut self, offset: u64, bit: u8) {
        let block = self.blocks.entry(offset / BLOCK).or_insert_with(|| Arc::new([0; BLOCK_BYTES]));
        Arc::make_mut(block)[(offset % BLOCK) as usize] ^= 1 << (bit % 8);
    }

    pub fn is_synced(&self) -> bool {
        self.unsynced.is_empty() && self.abandoned.is_empty() && self.size == self.synced_size
    }

    pub fn sync(&mut self) {
        self.unsynced.clear();
        self.synced_size = self.size;
    }

    pub fn abandon_unsynced(&mut self) {
        self.abandoned.append(&mut self.unsynced);
    }

    /// Settles every block in doubt. Each keeps its newest content with chance `luck`.
    pub fn tear(&mut self, luck: f64, rng: &mut SmallRng) {
        self.abandon_unsynced();
        for (number, mut history) in std::mem::take(&mut self.abandoned) {
            if !rng.random_bool(luck) {
                let pick = if luck == 0.0 { 0 } else { rng.random_range(0..history.len()) };
                self.set(number, history.swap_remove(pick));
            }
        }
        if !rng.random_bool(luck) {
            let reached = rng.random_range(self.synced_size..=self.size) / BLOCK * BLOCK;
            self.shrink(if luck == 0.0 { self.synced_size } else { reached.max(self.synced_size) });
        }
        self.sync();
    }

    fn shrink(&mut self, size: u64) {
        self.size = size;
        self.punched.split_off(&(size / BLOCK));
        self.blocks.split_off(&size.div_ceil(BLOCK));
        if let Some(last) = self.blocks.get_mut(&(size / BLOCK)) {
            Arc::make_mut(last)[(size % BLOCK) as usize..].fill(0);
        }
    }
}
