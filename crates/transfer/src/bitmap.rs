/// A set of a chunk's pieces. It grows as needed, so an empty one costs nothing.
#[derive(Debug, Default)]
pub struct Bitmap {
    words: Vec<u64>,
    count: u32,
}

impl Bitmap {
    pub fn count(&self) -> u32 {
        self.count
    }

    fn word(&self, at: u32) -> u64 {
        self.words.get(at as usize).copied().unwrap_or(0)
    }

    pub fn contains(&self, piece: u32) -> bool {
        self.word(piece / 64) >> (piece % 64) & 1 == 1
    }

    /// Returns whether `piece` is new.
    pub fn insert(&mut self, piece: u32) -> bool {
        let (at, bit) = (piece as usize / 64, 1 << (piece % 64));
        if at >= self.words.len() {
            self.words.resize(at + 1, 0);
        }
        let new = self.words[at] & bit == 0;
        self.words[at] |= bit;
        self.count += u32::from(new);
        new
    }

    /// How many of its pieces `other` lacks.
    pub fn count_beyond(&self, other: &Bitmap) -> u32 {
        (0..).zip(&self.words).map(|(at, word)| (word & !other.word(at)).count_ones()).sum()
    }

    pub fn clear(&mut self) {
        self.words.clear();
        self.count = 0;
    }

    /// The pieces below `end` that are in neither this nor `other`, rising.
    pub fn absent_from_both(&self, other: &Bitmap, end: u32) -> impl Iterator<Item = u32> {
        (0..end.div_ceil(64))
            .map(|at| (at, !(self.word(at) | other.word(at))))
            .filter(|&(_, absent)| absent != 0)
            .flat_map(|(at, absent)| {
                (0..64).filter(move |bit| absent >> bit & 1 == 1).map(move |bit| at * 64 + bit)
            })
            .take_while(move |&piece| piece < end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn absent_pieces_are_listed_across_words() {
        let (mut have, mut asked) = (Bitmap::default(), Bitmap::default());
        let arrived = (0..130).filter(|piece| ![3, 64, 129].contains(piece));
        arrived.for_each(|piece| assert!(have.insert(piece)));
        assert!(!have.insert(7));
        asked.insert(64);
        assert_eq!(have.count(), 127);
        assert_eq!(have.absent_from_both(&asked, 132).collect::<Vec<_>>(), [3, 129, 130, 131]);
    }
}
