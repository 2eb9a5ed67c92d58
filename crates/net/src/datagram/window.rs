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
        Window { words: vec![0; span / 64].into(), newest_word: 0 }
    }

    /// Marks `count` as seen, and returns whether it was new.
    pub fn insert(&mut self, count: u64) -> bool {
        let (word, ring) = (count / 64, self.words.len() as u64);
        if word + ring <= self.newest_word {
            return false;
        }
        for passed in (self.newest_word + 1..=word).take(self.words.len()) {
            self.words[(passed % ring) as usize] = 0;
        }
        self.newest_word = self.newest_word.max(word);
        let (bits, bit) = (&mut self.words[(word % ring) as usize], 1 << (count % 64));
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
