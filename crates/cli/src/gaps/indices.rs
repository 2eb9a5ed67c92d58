//! Sets of frame numbers.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

/// A set of numbers, kept as ranges, so that memory grows with the gaps and not with the frames.
#[derive(Default)]
pub struct Indices {
    /// From the first number of each range to its last.
    ranges: BTreeMap<u64, u64>,
    pub count: u64,
}

impl Indices {
    pub fn add(&mut self, index: u64) {
        let first = match self.ranges.range(..=index).next_back() {
            Some((_, &last)) if last >= index => return,
            Some((&first, &last)) if last + 1 == index => first,
            _ => index,
        };
        let last = index.checked_add(1).and_then(|next| self.ranges.remove(&next));
        self.ranges.insert(first, last.unwrap_or(index));
        self.count += 1;
    }

    /// The gaps within `expected`, or else between the lowest index and the highest.
    pub fn gaps(&self, expected: Option<RangeInclusive<u64>>) -> Vec<(u64, u64)> {
        let seen = || Some(*self.ranges.first_key_value()?.0..=*self.ranges.last_key_value()?.1);
        let Some(expected) = expected.or_else(seen) else { return Vec::new() };
        let (mut gaps, mut next, end) = (Vec::new(), Some(*expected.start()), *expected.end());
        for (&first, &last) in self.ranges.range(..=end) {
            gaps.extend(next.filter(|&next| next < first).map(|next| (next, first - 1)));
            next = next.zip(last.checked_add(1)).map(|(next, after)| next.max(after));
        }
        gaps.extend(next.filter(|&next| next <= end).map(|next| (next, end)));
        gaps
    }
}
