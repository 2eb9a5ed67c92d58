//! Which frames a follower has given.
//!
//! A missing frame may come at any time, so a block with a gap is remembered, in up to 500 bytes.
//! Whole blocks of a host that follow each other share one entry, so they cost nothing more.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::FRAME_LIMIT;
use crate::core::{Layout, Slots};

pub(crate) struct Given {
    layout: Arc<Layout>,
    hosts: Vec<Host>,
    complete_below: u64,
}

/// A position counts one host's frames only.
struct Host {
    /// The position of the first frame that is still wanted, and its number.
    next: u64,
    next_number: u64,
    /// By the position of their first slots. None ends before `next`.
    stretches: BTreeMap<u64, Stretch>,
}

/// One block, or several whole ones.
struct Stretch {
    end: u64,
    slots: Slots,
}

impl Given {
    /// No frame below `from` is wanted.
    pub fn new(layout: Arc<Layout>, from: u64) -> Given {
        let from = from.min(FRAME_LIMIT);
        let hosts = Vec::from_iter((0..layout.description().hosts.into()).map(|host| {
            let next = layout.frames_below(host, from);
            Host { next, next_number: layout.number_at(host, next), stretches: BTreeMap::new() }
        }));
        Given { layout, hosts, complete_below: from }
    }

    /// The lowest frame that is still wanted.
    pub fn complete_below(&self) -> u64 {
        self.complete_below
    }

    /// The slots still wanted of the block that begins with this frame.
    pub fn wanted(&self, first: u64) -> Slots {
        let (host, start) = self.layout.position(first);
        let end = self.layout.frames_below(host, FRAME_LIMIT);
        let host = &self.hosts[host as usize];
        let slot = |position: u64| position.saturating_sub(start).min(self.block_frames()) as u16;
        let stretch = host.stretches.range(..=start).next_back().filter(|it| it.1.end > start);
        Slots::within(slot(host.next)..slot(end))
            - stretch.map_or(Slots::default(), |it| it.1.slots)
    }

    pub fn note(&mut self, first: u64, slots: Slots) {
        let wanted = self.wanted(first);
        if (wanted & slots).is_empty() {
            return;
        }
        let (turn, mut start) = self.layout.position(first);
        let all = Slots::within(0..self.block_frames() as u16);
        let mut given = Stretch { end: start + self.block_frames(), slots: (all - wanted) | slots };
        let host = &mut self.hosts[turn as usize];
        host.stretches.remove(&start);
        if given.slots == all {
            if host.stretches.get(&given.end).is_some_and(|after| after.slots == all) {
                given = host.stretches.remove(&given.end).expect("it was just seen");
            }
            if let Some((&before, stretch)) = host.stretches.range(..start).next_back()
                && (stretch.end, stretch.slots) == (start, all)
            {
                start = before;
            }
        }
        host.stretches.insert(start, given);

        while let Some(oldest) = host.stretches.first_entry().filter(|it| *it.key() <= host.next) {
            if let Some(gap) = (all - oldest.get().slots).first() {
                host.next = oldest.key() + u64::from(gap);
                break;
            }
            host.next = oldest.remove().end;
        }
        host.next_number = self.layout.number_at(turn, host.next);
        self.complete_below = self.hosts.iter().map(|it| it.next_number).fold(u64::MAX, u64::min);
    }

    fn block_frames(&self) -> u64 {
        self.layout.description().block_frames.into()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::SmallRng;
    use rand::seq::SliceRandom;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::Description;

    fn given(hosts: u32, turn_frames: u32, block_frames: u32, from: u64) -> Given {
        let description = Description { hosts, turn_frames, block_frames, ..Default::default() };
        let layout = Layout::decode("run".parse().unwrap(), &description.encode().unwrap());
        Given::new(Arc::new(layout.unwrap()), from)
    }

    fn give(given: &mut Given, number: u64) {
        let (block, slot) = given.layout.place(0, number).unwrap();
        given.note(block.first, Slots::from_iter([slot]));
    }

    fn entries(given: &Given) -> usize {
        given.hosts.iter().map(|host| host.stretches.len()).sum()
    }

    #[test]
    fn frames_in_any_order_are_wanted_until_they_are_given() {
        let rng = &mut SmallRng::seed_from_u64(0);
        for _ in 0..200 {
            let [hosts, turn, block] = [4, 6, 8].map(|most| rng.random_range(1..most));
            let from = rng.random_range(0..40);
            let (mut given, mut left) =
                (given(hosts, turn, block, from), BTreeSet::from_iter(from..=100));
            let mut numbers = Vec::from_iter(from..100);
            numbers.shuffle(rng);
            for number in numbers {
                give(&mut given, number);
                left.remove(&number);
                assert_eq!(Some(&given.complete_below()), left.first());
                for other in 0..100 {
                    let (block, slot) = given.layout.place(0, other).unwrap();
                    assert_eq!(given.wanted(block.first).contains(slot), left.contains(&other));
                }
            }
            assert!(entries(&given) <= hosts as usize);
        }
    }

    #[test]
    fn neither_a_missing_frame_nor_a_dead_host_makes_later_frames_cost_memory() {
        let mut given = given(3, 1, 4, 0);
        (0..10_000).filter(|&n| n != 6 && n % 3 != 2).for_each(|n| give(&mut given, n));
        assert_eq!(given.complete_below(), 2);
        assert!(entries(&given) <= 4, "{} entries", entries(&given));
    }

    #[test]
    fn no_frame_beyond_the_limit_is_wanted() {
        for (from, count) in [(FRAME_LIMIT - 1, 1), (u64::MAX, 0)] {
            let given = given(3, 7, 1000, from);
            let (block, _) = given.layout.place(0, FRAME_LIMIT - 1).unwrap();
            assert_eq!(given.wanted(block.first).len(), count);
        }
    }
}
