//! Blocks of rows in order of key, the unit in which a table file is read.
//!
//! A row is three variable-length numbers and then its bytes: how much of its key it shares with
//! the row before, the length of the rest of the key, and the length of its value plus one. A zero
//! in the last place marks a tombstone, which hides the key in older files.

use std::io;
use std::ops::Range;

use super::damaged;

#[derive(Default)]
pub(super) struct BlockBuilder {
    pub bytes: Vec<u8>,
    /// It outlives the block, so that a file knows its last key.
    pub last_key: Vec<u8>,
}

impl BlockBuilder {
    pub fn push(&mut self, key: &[u8], value: Option<&[u8]>) {
        let previous = if self.bytes.is_empty() { &[][..] } else { &self.last_key };
        let shared = previous.iter().zip(key).take_while(|(old, new)| old == new).count();
        for number in [shared, key.len() - shared, value.map_or(0, |value| value.len() + 1)] {
            write_varint(number, &mut self.bytes);
        }
        self.bytes.extend_from_slice(&key[shared..]);
        self.bytes.extend_from_slice(value.unwrap_or_default());
        self.last_key.truncate(shared);
        self.last_key.extend_from_slice(&key[shared..]);
    }
}

#[derive(Default)]
pub(super) struct BlockReader {
    bytes: Vec<u8>,
    position: usize,
    key: Vec<u8>,
    value: Option<Range<usize>>,
}

impl BlockReader {
    /// Stands before the first row.
    pub fn new(bytes: Vec<u8>) -> BlockReader {
        BlockReader { bytes, ..BlockReader::default() }
    }

    pub fn key(&self) -> &[u8] {
        &self.key
    }

    /// `None` for a tombstone.
    pub fn value(&self) -> Option<&[u8]> {
        self.value.clone().map(|value| &self.bytes[value])
    }

    /// Moves to the next row. Returns whether there is one.
    pub fn advance(&mut self) -> io::Result<bool> {
        if self.position == self.bytes.len() {
            return Ok(false);
        }
        self.read_row().map(|()| true).ok_or_else(|| damaged("a block holds a malformed row"))
    }

    /// Moves on to the first row whose key is at least `key`. Returns whether there is one.
    pub fn seek(&mut self, key: &[u8]) -> io::Result<bool> {
        while self.advance()? {
            if self.key() >= key {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn read_row(&mut self) -> Option<()> {
        let shared = self.read_varint().filter(|&shared| shared <= self.key.len())?;
        let suffix_len = self.read_varint()?;
        let value_len = self.read_varint()?.checked_sub(1);
        let suffix = self.take(suffix_len)?;
        self.key.truncate(shared);
        self.key.extend_from_slice(&self.bytes[suffix]);
        self.value = match value_len {
            Some(len) => Some(self.take(len)?),
            None => None,
        };
        Some(())
    }

    fn take(&mut self, len: usize) -> Option<Range<usize>> {
        let start = self.position;
        self.position = start.checked_add(len).filter(|&end| end <= self.bytes.len())?;
        Some(start..self.position)
    }

    fn read_varint(&mut self) -> Option<usize> {
        let mut number = 0;
        for shift in (0..usize::BITS).step_by(7) {
            let byte = *self.bytes.get(self.position)?;
            self.position += 1;
            number |= usize::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Some(number);
            }
        }
        None
    }
}

fn write_varint(mut number: usize, bytes: &mut Vec<u8>) {
    while number >= 0x80 {
        bytes.push(number as u8 | 0x80);
        number >>= 7;
    }
    bytes.push(number as u8);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_block() {
        bolero::check!().for_each(|bytes: &[u8]| {
            let mut reader = BlockReader::new(bytes.to_vec());
            while let Ok(true) = reader.advance() {
                assert!(reader.value().map_or(0, <[u8]>::len) < bytes.len());
            }
        });
    }
}
