//! The bytes of several chunks as one sequence, with no copy.

use std::fmt;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;

/// Cheap to slice, so a core can cut bursts from a batch and leave its bytes to the lanes.
#[derive(Clone)]
pub struct Rope {
    /// Each with the offset at which it ends.
    parts: Arc<[(usize, Bytes)]>,
    range: Range<usize>,
    joined: OnceLock<Box<[u8]>>,
}

impl Rope {
    pub fn len(&self) -> usize {
        self.range.len()
    }

    pub fn is_empty(&self) -> bool {
        self.range.is_empty()
    }

    pub fn slice(&self, range: Range<usize>) -> Rope {
        Rope { parts: self.parts.clone(), range: self.offsets(range), joined: OnceLock::new() }
    }

    /// The bytes of `range`, as they lie in memory.
    pub fn parts(&self, range: Range<usize>) -> impl Iterator<Item = &[u8]> {
        let Range { start, end } = self.offsets(range);
        let parts = &self.parts[self.parts.partition_point(|part| part.0 <= start)..];
        parts.iter().map_while(move |(part_end, bytes)| {
            let at = part_end - bytes.len();
            (at < end).then(|| &bytes[start.max(at) - at..end.min(*part_end) - at])
        })
    }

    /// All the bytes. If they lie in several parts, the first call copies them.
    pub fn joined(&self) -> &[u8] {
        let parts = || self.parts(0..self.len());
        let whole = parts().next().filter(|first| first.len() == self.len());
        whole.unwrap_or_else(|| self.joined.get_or_init(|| Vec::from_iter(parts()).concat().into()))
    }

    fn offsets(&self, range: Range<usize>) -> Range<usize> {
        assert!(range.start <= range.end && range.end <= self.len(), "it lies within the rope");
        self.range.start + range.start..self.range.start + range.end
    }
}

impl FromIterator<Bytes> for Rope {
    fn from_iter<I: IntoIterator<Item = Bytes>>(parts: I) -> Rope {
        let mut end = 0;
        let with_end = |part: Bytes| {
            end += part.len();
            (end, part)
        };
        let parts = parts.into_iter().map(with_end).collect();
        Rope { parts, range: 0..end, joined: OnceLock::new() }
    }
}

impl<T: Into<Bytes>> From<T> for Rope {
    fn from(bytes: T) -> Rope {
        Rope::from_iter([bytes.into()])
    }
}

impl PartialEq for Rope {
    fn eq(&self, other: &Rope) -> bool {
        self.joined() == other.joined()
    }
}

impl Eq for Rope {}

impl fmt::Debug for Rope {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Rope({} bytes)", self.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_slice_of_every_slice_has_the_right_bytes() {
        let parts = ["", "abc", "", "d", "efgh", ""];
        let (rope, whole) = (Rope::from_iter(parts.map(Bytes::from)), parts.concat());
        let ranges = |len| (0..=len).flat_map(|end| (0..=end).map(move |start| start..end));
        assert_eq!(rope.len(), whole.len());
        for outer in ranges(whole.len()) {
            let (rope, whole) = (rope.slice(outer.clone()), &whole.as_bytes()[outer]);
            for inner in ranges(whole.len()) {
                assert_eq!(rope.slice(inner.clone()).joined(), &whole[inner]);
            }
        }
        assert_eq!(rope.slice(4..7).joined().as_ptr(), parts[4].as_ptr());
    }
}
