//! Numbering claims so that a server can tell its own from those of a past that it has forgotten.
//!
//! A server that is resumed from a snapshot of its memory counts its claims again from where the
//! snapshot was taken. So a number is that count, followed by a checksum of all the claims up to it.
//! The log only needs numbers to rise.

use std::collections::VecDeque;

use chunkcast_wire::Chunk;

/// Two bytes of an encoded number.
const CHECKSUM_BITS: u32 = 14;
/// Many windows of claims.
const MAX_REMEMBERED: usize = 1 << 18;

#[derive(Default)]
pub struct ClaimNumbers {
    checksum: u32,
    /// All that were given out after `settled`, in rising order.
    recent: VecDeque<u64>,
    settled: u64,
}

pub fn serial_of(number: u64) -> u64 {
    number >> CHECKSUM_BITS
}

impl ClaimNumbers {
    /// Serials must rise.
    pub fn next(&mut self, serial: u64, chunk: &Chunk) -> u64 {
        let parts = [&serial.to_le_bytes(), chunk.id.as_str().as_bytes(), &chunk.digest.0];
        self.checksum = parts.into_iter().fold(self.checksum, crc32c::crc32c_append);
        let number = serial << CHECKSUM_BITS | u64::from(self.checksum >> (32 - CHECKSUM_BITS));
        if self.recent.len() == MAX_REMEMBERED {
            self.settle_through(self.recent[0]);
        }
        self.recent.push_back(number);
        number
    }

    pub fn last(&self) -> u64 {
        self.recent.back().copied().unwrap_or(self.settled)
    }

    /// Whether this process, as it remembers itself, never gave that number to a claim.
    pub fn is_unknown(&self, number: u64) -> bool {
        number > self.settled && self.recent.binary_search(&number).is_err()
    }

    /// The log has taken this claim, and so takes none with a lower number any more.
    pub fn settle_through(&mut self, number: u64) {
        while let Some(settled) = self.recent.pop_front_if(|it| *it <= number) {
            self.settled = settled;
        }
    }
}
