//! Which indices a run lacks.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

/// The indices seen, as ranges, so that memory grows with the gaps and not with the frames.
#[derive(Default)]
pub struct Indices(BTreeMap<u64, u64>);

impl Indices {
    /// The index is the last number in the name, before any extension: 17 in `run/img_0017.h5`.
    pub fn add(&mut self, id: &str) {
        let name = id.rsplit('/').next().unwrap_or(id);
        let stem = name.split('.').next().unwrap_or(name);
        let digits = stem.rsplit(|it: char| !it.is_ascii_digit()).find(|it| !it.is_empty());
        let Some(index) = digits.and_then(|digits| digits.parse::<u64>().ok()) else { return };
        let before = self.0.range(..=index).next_back();
        let joined = before.filter(|&(_, &last)| last >= index.saturating_sub(1));
        let (first, last) =
            joined.map_or((index, index), |(&first, &last)| (first, last.max(index)));
        let after = last.checked_add(1).and_then(|next| self.0.remove(&next));
        self.0.insert(first, after.unwrap_or(last));
    }

    /// The gaps within `expected`, or else between the lowest index and the highest.
    pub fn gaps(&self, expected: Option<RangeInclusive<u64>>) -> Vec<(u64, u64)> {
        let seen = || Some(*self.0.first_key_value()?.0..=*self.0.last_key_value()?.1);
        let Some(expected) = expected.or_else(seen) else { return Vec::new() };
        let (mut gaps, mut next, end) = (Vec::new(), Some(*expected.start()), *expected.end());
        for (&first, &last) in self.0.range(..=end) {
            gaps.extend(next.filter(|&next| next < first).map(|next| (next, first - 1)));
            next = next.zip(last.checked_add(1)).map(|(next, after)| next.max(after));
        }
        gaps.extend(next.filter(|&next| next <= end).map(|next| (next, end)));
        gaps
    }
}

pub fn range(text: &str) -> Result<RangeInclusive<u64>, String> {
    let parse = |(first, last): (&str, &str)| Some(first.parse().ok()?..=last.parse().ok()?);
    let range = text.split_once('-').and_then(parse).filter(|range| !range.is_empty());
    range.ok_or_else(|| "give the first index and the last, like 0-9999".into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gaps_are_found_whatever_the_order_and_the_padding() {
        let mut indices = Indices::default();
        for id in ["run7/10", "run7/2", "run7/img_0003.h5", "run7/4", "run7/3", "run7/notes", "r/8"]
        {
            indices.add(id);
        }
        assert_eq!(indices.gaps(None), [(5, 7), (9, 9)]);
        assert_eq!(indices.gaps(Some(0..=12)), [(0, 1), (5, 7), (9, 9), (11, 12)]);
        assert_eq!(indices.gaps(Some(6..=8)), [(6, 7)]);
    }
}
