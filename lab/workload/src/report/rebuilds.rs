//! How fast lost copies were rebuilt while the load ran.

use chunkcast_wire::Healing;

use crate::{Nanos, seconds};

/// Follows the log's count of rebuilt copies while chunks are short of copies. It also rises before
/// that, as writers replace silent holders, and afterwards, as copies are spread. If no look finds a
/// shortage, the time runs from the look before the first rise to the last.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Rebuilds {
    before: Option<(Nanos, u64)>,
    last_rise: Option<(Nanos, u64)>,
    /// The leader's last look: its time, the count, and whether chunks were short of copies.
    last_look: (Nanos, u64, bool),
    /// The time and the rise between all looks of which either found a shortage.
    while_short: (Nanos, u64),
    /// The last look before any chunk had only one copy left.
    all_safe_until: Nanos,
    /// The most chunks that had only one copy at a time.
    most_endangered: u64,
    /// The last look, and how many there still were. It stops at the first look that finds none.
    endangered: (Nanos, u64),
}

impl Rebuilds {
    pub fn observe(&mut self, at: Nanos, count: u64) {
        match self.last_rise.or(self.before) {
            Some((_, known)) if count > known => self.last_rise = Some((at, count)),
            Some((_, known)) if count < known || self.last_rise.is_some() => {}
            _ => self.before = Some((at, count)),
        }
    }

    /// Takes the leader's count of the chunks that have one copy left.
    pub fn observe_last_copies(&mut self, at: Nanos, healing: &Healing) {
        let rebuilt = self.last_rise.or(self.before).map_or(0, |(_, count)| count);
        let is_short = healing.short[1] + healing.short[2] > 0;
        let (then, earlier, was_short) =
            std::mem::replace(&mut self.last_look, (at, rebuilt, is_short));
        if is_short || was_short {
            self.while_short.0 += at - then;
            self.while_short.1 += rebuilt - earlier;
        }
        let count = healing.short[1];
        if count == 0 && !healing.surveyed {
            // The survey may not have come to them yet.
            return;
        }
        if count > 0 || self.endangered.1 > 0 {
            self.most_endangered = self.most_endangered.max(count);
            self.endangered = (at, count);
        } else if self.most_endangered == 0 {
            self.all_safe_until = at;
        }
    }

    /// How fast such chunks got a second copy. It errs low: those that were rebuilt before the count
    /// was highest are left out, and the time is rounded up at both ends.
    pub(super) fn last_copies_per_s(&self) -> Option<f64> {
        let (until, left) = self.endangered;
        let took = seconds(until.checked_sub(self.all_safe_until)?);
        super::ratio((self.most_endangered - left) as f64, took)
    }

    pub(super) fn last_copies_max(&self) -> Option<u64> {
        Some(self.most_endangered).filter(|&most| most > 0)
    }

    pub(super) fn copies_per_s(&self) -> Option<f64> {
        if let (took, copies @ 1..) = self.while_short {
            return super::ratio(copies as f64, seconds(took));
        }
        let ((from, before), (until, after)) = self.before.zip(self.last_rise)?;
        super::ratio((after - before) as f64, seconds(until - from))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SECOND;

    #[test]
    fn only_the_time_of_rebuilding_counts() {
        let mut rebuilds = Rebuilds::default();
        for (second, count) in (0..).zip([5, 5, 5, 15, 0, 35, 35, 35]) {
            rebuilds.observe(second * SECOND, count);
        }
        assert_eq!(rebuilds.copies_per_s(), Some(10.0));
    }

    #[test]
    fn the_wait_for_a_fence_does_not_count() {
        let mut rebuilds = Rebuilds::default();
        for (second, (count, short)) in
            (0..).zip([(0, 0), (2, 0), (2, 0), (12, 10), (22, 0), (23, 0)])
        {
            rebuilds.observe(second * SECOND, count);
            let healing = Healing { surveyed: true, short: [0, 0, short], ..Healing::default() };
            rebuilds.observe_last_copies(second * SECOND, &healing);
        }
        assert_eq!(rebuilds.copies_per_s(), Some(10.0));
    }

    #[test]
    fn last_copies_count_from_the_look_before_the_first_to_the_look_after_the_last() {
        let mut rebuilds = Rebuilds::default();
        for (second, count) in (0..).zip([0, 0, 0, 40, 90, 0, 0, 0]) {
            let healing = Healing { surveyed: true, short: [0, count, 0], ..Healing::default() };
            rebuilds.observe_last_copies(second * SECOND, &healing);
        }
        assert_eq!(rebuilds.last_copies_per_s(), Some(30.0));
    }
}
