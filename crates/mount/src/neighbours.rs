//! Which files to fetch ahead of a reader that takes a folder's files whole and in order. It does no I/O.

use std::collections::VecDeque;

/// So many rising names in a row are no accident.
const MIN_STREAK: usize = 8;
/// One over this of the streak is fetched ahead, in files and in bytes.
const STREAK_SHARE: usize = 8;
const MAX_FILES_AHEAD: usize = 64;
const MAX_BYTES_AHEAD: u64 = 48 << 20;

pub trait File: Clone {
    fn name(&self) -> &str;
    fn size(&self) -> u64;
}

/// One folder's reader.
pub struct Walk<F> {
    last: String,
    /// The files and bytes that it has read in a row.
    streak: (usize, u64),
    /// The files that follow the last, and how many of them are fetched.
    coming: VecDeque<F>,
    fetched: usize,
    /// No listing is asked for until so many more files are read. The folder may have no more.
    listing_pause: usize,
}

pub struct Step<F> {
    pub fetch: Vec<F>,
    /// Give [`Walk::listed`] the files after this one.
    pub list_after: Option<String>,
}

impl<F> Default for Walk<F> {
    fn default() -> Walk<F> {
        let (last, streak, coming) = Default::default();
        Walk { last, streak, coming, fetched: 0, listing_pause: 0 }
    }
}

impl<F: File> Walk<F> {
    /// Notes that the reader has reached the end of a file.
    pub fn finished(&mut self, file: &F) -> Step<F> {
        let passed = self.coming.partition_point(|it| it.name() <= file.name());
        if file.name() < self.last.as_str() {
            *self = Walk::default();
        } else {
            self.coming.drain(..passed);
            self.fetched = self.fetched.saturating_sub(passed);
            // What it skips would be fetched in vain.
            self.streak = if passed > 1 { (0, 0) } else { self.streak };
        }
        self.last = file.name().into();
        self.streak = (self.streak.0 + 1, self.streak.1 + file.size());
        self.listing_pause = self.listing_pause.saturating_sub(1);

        let mut room = (self.streak.1 / STREAK_SHARE as u64).min(MAX_BYTES_AHEAD);
        let fits = |it: &&F| room.checked_sub(it.size()).map(|left| room = left).is_some();
        let files = (self.streak.0 / STREAK_SHARE).min(MAX_FILES_AHEAD);
        let ahead = self.coming.iter().take(files).take_while(fits);
        let fetch = Vec::from_iter(ahead.skip(self.fetched).cloned());
        self.fetched += fetch.len();

        let is_short = self.coming.len() < 2 * MAX_FILES_AHEAD && self.listing_pause == 0;
        let list_after = (is_short && self.streak.0 >= MIN_STREAK).then(|| {
            self.listing_pause = 2 * MAX_FILES_AHEAD;
            self.newest().to_owned()
        });
        Step { fetch, list_after }
    }

    pub fn listed(&mut self, after: &str, files: impl Iterator<Item = F>) {
        let newest = self.newest().to_owned();
        // The reader may have gone back meanwhile.
        if after <= newest.as_str() {
            self.coming.extend(files.filter(|it| it.name() > newest.as_str()));
        }
    }

    fn newest(&self) -> &str {
        self.coming.back().map_or(&self.last, File::name)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    impl File for String {
        fn name(&self) -> &str {
            self
        }

        fn size(&self) -> u64 {
            16_000
        }
    }

    /// How many files had been fetched when they were read, how many never were read, and the listings.
    fn walk(order: impl Iterator<Item = usize>) -> (usize, usize, usize) {
        let folder = Vec::from_iter((0..10_000).map(|it| format!("{it:05}")));
        let (mut walk, mut fetched, mut hits, mut listings) =
            (Walk::default(), BTreeSet::new(), 0, 0);
        for file in order.map(|it| &folder[it]) {
            hits += usize::from(fetched.remove(file));
            let Step { fetch, list_after } = walk.finished(file);
            assert!(fetch.into_iter().all(|it| fetched.insert(it)));
            if let Some(after) = list_after {
                walk.listed(&after, folder.iter().filter(|it| **it > after).take(1000).cloned());
                listings += 1;
            }
        }
        (hits, fetched.len(), listings)
    }

    #[test]
    fn only_a_reader_in_order_gets_files_ahead() {
        assert_eq!(walk(0..10_000), (9_991, 0, 11));
        assert_eq!(walk(0..80), (71, 10, 1));
        assert_eq!(walk((0..10_000).step_by(3)).1, 0);
        assert_eq!(walk((0..10_000).map(|it| it * 3_001 % 10_000)), (0, 0, 0));
    }
}
