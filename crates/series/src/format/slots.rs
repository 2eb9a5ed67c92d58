use std::ops::{BitAnd, BitOr, Range, Sub};

use super::MAX_BLOCK_FRAMES;

const WORDS: usize = MAX_BLOCK_FRAMES as usize / 64;

/// A set of places in a block, each below [`MAX_BLOCK_FRAMES`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Slots([u64; WORDS]);

impl Slots {
    pub fn within(Range { start, end }: Range<u16>) -> Slots {
        let below = |slot: u16, word: usize| {
            u64::MAX.unbounded_shl(u32::from(slot).saturating_sub(word as u32 * 64)) ^ u64::MAX
        };
        Slots(std::array::from_fn(|word| below(end, word) & !below(start, word)))
    }

    pub fn insert(&mut self, slot: u16) {
        self.0[usize::from(slot / 64)] |= 1 << (slot % 64);
    }

    pub fn contains(&self, slot: u16) -> bool {
        self.0[usize::from(slot / 64)] >> (slot % 64) & 1 == 1
    }

    pub fn is_empty(&self) -> bool {
        *self == Slots::default()
    }

    pub fn len(&self) -> u32 {
        self.0.iter().map(|word| word.count_ones()).sum()
    }

    pub fn first(&self) -> Option<u16> {
        self.iter().next()
    }

    pub fn last(&self) -> Option<u16> {
        let at = self.0.iter().rposition(|&word| word != 0)?;
        Some(at as u16 * 64 + self.0[at].ilog2() as u16)
    }

    /// In ascending order.
    pub fn iter(&self) -> impl Iterator<Item = u16> + use<> {
        (0..).step_by(64).zip(self.0).flat_map(|(base, mut word): (u16, u64)| {
            std::iter::from_fn(move || {
                let slot = (word != 0).then(|| base + word.trailing_zeros() as u16)?;
                word &= word - 1;
                Some(slot)
            })
        })
    }
}

impl FromIterator<u16> for Slots {
    fn from_iter<I: IntoIterator<Item = u16>>(slots: I) -> Slots {
        let mut set = Slots::default();
        slots.into_iter().for_each(|slot| set.insert(slot));
        set
    }
}

impl BitAnd for Slots {
    type Output = Slots;

    fn bitand(self, other: Slots) -> Slots {
        Slots(std::array::from_fn(|at| self.0[at] & other.0[at]))
    }
}

impl BitOr for Slots {
    type Output = Slots;

    fn bitor(self, other: Slots) -> Slots {
        Slots(std::array::from_fn(|at| self.0[at] | other.0[at]))
    }
}

impl Sub for Slots {
    type Output = Slots;

    fn sub(self, other: Slots) -> Slots {
        Slots(std::array::from_fn(|at| self.0[at] & !other.0[at]))
    }
}
