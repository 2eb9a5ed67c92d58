//! Bytes that lie in several buffers.

use std::io::IoSlice;
use std::ops::Range;

use chunkcast_client::Bytes;

static ZEROS: [u8; 64 << 10] = [0; _];

#[derive(Clone, Default)]
pub struct Rope {
    /// Each with the offset of its end. `None` is padding.
    pieces: Vec<(u64, Option<Bytes>)>,
}

impl Rope {
    pub fn len(&self) -> u64 {
        self.pieces.last().map_or(0, |it| it.0)
    }

    /// All but the padding.
    pub fn held_bytes(&self) -> u64 {
        self.pieces.iter().filter_map(|it| it.1.as_ref()).map(|it| it.len() as u64).sum()
    }

    pub fn memory_bytes(&self) -> u64 {
        self.held_bytes() + size_of_val(&*self.pieces) as u64
    }

    pub fn push(&mut self, bytes: Bytes) {
        self.pieces.push((self.len() + bytes.len() as u64, Some(bytes)));
    }

    pub fn pad_to(&mut self, len: u64) {
        if len > self.len() {
            self.pieces.push((len, None));
        }
    }

    /// Adds a range of another rope, which must have all of it.
    pub fn extend(&mut self, other: &Rope, range: Range<u64>) {
        let (mut at, mut place) =
            (range.start, other.pieces.partition_point(|it| it.0 <= range.start));
        while at < range.end {
            let (end, piece) = &other.pieces[place];
            let count = range.end.min(*end) - at;
            match piece {
                Some(bytes) => {
                    let from = bytes.len() - (end - at) as usize;
                    self.push(bytes.slice(from..from + count as usize));
                }
                None => self.pad_to(self.len() + count),
            }
            (at, place) = (at + count, place + 1);
        }
    }

    pub fn slices(&self) -> Vec<IoSlice<'_>> {
        let (mut slices, mut at) = (Vec::new(), 0);
        for (end, piece) in &self.pieces {
            while at < *end {
                let zeros = &ZEROS[..ZEROS.len().min((end - at) as usize)];
                let slice = piece.as_deref().unwrap_or(zeros);
                slices.push(IoSlice::new(slice));
                at += slice.len() as u64;
            }
        }
        slices
    }
}

impl FromIterator<Bytes> for Rope {
    fn from_iter<T: IntoIterator<Item = Bytes>>(pieces: T) -> Rope {
        let mut rope = Rope::default();
        pieces.into_iter().for_each(|it| rope.push(it));
        rope
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_range_has_its_own_bytes() {
        let mut rope = Rope::from_iter([&b"ab"[..], b"", b"cde"].map(Bytes::from_static));
        rope.pad_to(7);
        rope.push(Bytes::from_static(b"f"));
        for (start, end) in (0..=8).flat_map(|start| (start..=8).map(move |end| (start, end))) {
            let mut part = Rope::default();
            part.extend(&rope, start as u64..end as u64);
            let bytes = Vec::from_iter(part.slices().iter().flat_map(|it| it.to_vec()));
            assert_eq!(bytes, b"abcde\0\0f"[start..end]);
        }
    }
}
