//! A double-ended queue whose memory follows its length.
//!
//! One large ring buffer would do the same job, but it doubles when it grows, copies everything
//! when it does, and never shrinks. As the ring turns it touches all of that capacity, so a voter's
//! memory would go on rising long after its log had stopped growing.

use std::collections::VecDeque;

const PAGE_ITEMS: usize = 1024;

#[derive(Debug)]
pub(crate) struct PagedQueue<T> {
    /// None is empty. Every page but the last has been filled to its end.
    pages: VecDeque<VecDeque<T>>,
    /// How many items have been removed from the start of the first page.
    removed: usize,
    len: usize,
}

impl<T> Default for PagedQueue<T> {
    fn default() -> Self {
        PagedQueue { pages: VecDeque::new(), removed: 0, len: 0 }
    }
}

impl<T> PagedQueue<T> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn get(&self, place: usize) -> Option<&T> {
        let position = place.checked_add(self.removed)?;
        match position / PAGE_ITEMS {
            0 => self.pages.front()?.get(place),
            page => self.pages.get(page)?.get(position % PAGE_ITEMS),
        }
    }

    pub fn back(&self) -> Option<&T> {
        self.pages.back()?.back()
    }

    pub fn iter_from(&self, place: usize) -> impl Iterator<Item = &T> {
        (place..self.len).map(|place| self.get(place).expect("it is within the length"))
    }

    /// The number of leading items that `is_before` holds for. It must hold for no later one.
    pub fn partition_point(&self, is_before: impl Fn(&T) -> bool) -> usize {
        let whole_pages = self.pages.partition_point(|page| page.back().is_some_and(&is_before));
        let Some(page) = self.pages.get(whole_pages) else { return self.len };
        (whole_pages * PAGE_ITEMS).saturating_sub(self.removed) + page.partition_point(is_before)
    }

    pub fn push_back(&mut self, item: T) {
        if (self.removed + self.len).is_multiple_of(PAGE_ITEMS) {
            self.pages.push_back(VecDeque::with_capacity(PAGE_ITEMS));
        }
        self.pages.back_mut().expect("a page has room").push_back(item);
        self.len += 1;
    }

    /// Keeps the first `len` items.
    pub fn truncate(&mut self, len: usize) {
        while self.len > len {
            self.pages.back_mut().expect("there are items").pop_back();
            self.len -= 1;
            self.pages.pop_back_if(|page| page.is_empty());
        }
        if self.len == 0 {
            self.removed = 0;
        }
    }

    /// Removes the first `count` items, which must exist.
    pub fn remove_first(&mut self, count: usize) {
        for _ in 0..count {
            self.pages.front_mut().expect("there are items").pop_front();
            self.len -= 1;
            self.removed += 1;
            if self.pages.pop_front_if(|page| page.is_empty()).is_some() {
                self.removed = 0;
            }
        }
    }

    /// The memory that it holds, without what the items point to.
    #[cfg(test)]
    pub fn memory_bytes(&self) -> usize {
        self.pages.iter().map(VecDeque::capacity).sum::<usize>() * size_of::<T>()
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn it_behaves_like_a_plain_queue() {
        let mut rng = SmallRng::seed_from_u64(1);
        let (mut paged, mut plain) = (PagedQueue::default(), VecDeque::new());
        let mut rising = 0_u64..;
        for _ in 0..3000 {
            let count = [1, 7, PAGE_ITEMS - 1, PAGE_ITEMS, 2500][rng.random_range(0..5)];
            match rng.random_range(0..4) {
                0 => {
                    paged.truncate(plain.len().saturating_sub(count));
                    plain.truncate(plain.len().saturating_sub(count));
                }
                1 => {
                    paged.remove_first(count.min(plain.len()));
                    plain.drain(..count.min(plain.len()));
                }
                _ => rising.by_ref().take(count).for_each(|item| {
                    paged.push_back(item);
                    plain.push_back(item);
                }),
            }
            let place = rng.random_range(0..=plain.len());
            assert_eq!((paged.len(), paged.back()), (plain.len(), plain.back()));
            assert_eq!(paged.get(place), plain.get(place));
            assert!(paged.iter_from(place).take(1100).eq(plain.range(place..).take(1100)));
            let limit = plain.get(place).copied().unwrap_or(u64::MAX);
            assert_eq!(paged.partition_point(|item| *item < limit), place);
        }
    }
}
