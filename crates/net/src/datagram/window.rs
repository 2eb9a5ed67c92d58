/// Which of a sender's latest counts have been seen. Counts before those are taken as seen.
pub struct Window {
    /// A ring of bits, indexed by count.
    words: Box<[u64]>,
    /// The highest count seen, divided by 64.
    newest_word: u64,
}

impl Window {
    /// A window that tells apart at least `span - 64` counts.
    pub fn new(span: usize) -> Window {
        assert!(span.is_power_of_two());
        Window { words: vec![0; span / 64].into(), newest_word: 0 }
    }

    pub fn span(&self) -> usize {
        self.words.len() * 64
    }

    /// The counts that it has forgotten are still taken as seen.
    pub fn double(&mut self) {
        let ring = self.words.len() as u64;
        let mut words = vec![u64::MAX; 2 * self.words.len()];
        for word in self.newest_word.saturating_sub(ring - 1)..=self.newest_word {
            words[(word % (2 * ring)) as usize] = self.words[(word % ring) as usize];
        }
        self.words = words.into();
    }

    /// Marks `count` as seen, and returns whether it was new.
    pub fn insert(&mut self, count: u64) -> bool {
        let (word, ring) = (count / 64, self.words.len() as u64);
        if word + ring <= self.newest_word {
            return false;
        }
        for passed in (self.newest_word + 1..=word).take(self.words.len()) {
            self.words[(passed & (ring - 1)) as usize] = 0;
        }
        self.newest_word = self.newest_word.max(word);
        let (bits, bit) = (&mut self.words[(word & (ring - 1)) as usize], 1 << (count % 64));
        let new = *bits & bit == 0;
        *bits |= bit;
        new
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn fuzz_window_takes_recent_counts_exactly_once() {
        bolero::check!().with_type::<Vec<u16>>().for_each(|counts| {
            let (mut window, mut seen) = (Window::new(256), BTreeSet::new());
            for count in counts.iter().map(|&count| u64::from(count % 700)) {
                if count % 50 == 0 && window.span() < 1024 {
                    window.double();
                }
                let recent = seen.last().is_none_or(|&highest| count + 192 >= highest);
                if window.insert(count) {
                    assert!(seen.insert(count));
                } else {
                    assert!(!recent || seen.contains(&count));
                }
            }
        });
    }
}
