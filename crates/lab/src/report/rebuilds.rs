//! How fast lost copies were rebuilt while the load ran.

use crate::{Nanos, seconds};

/// Follows the log's count of rebuilt copies, from the look before its first rise to its last.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Rebuilds {
    before: Option<(Nanos, u64)>,
    last_rise: Option<(Nanos, u64)>,
}

impl Rebuilds {
    pub fn observe(&mut self, at: Nanos, count: u64) {
        match self.last_rise.or(self.before) {
            Some((_, known)) if count > known => self.last_rise = Some((at, count)),
            Some((_, known)) if count < known || self.last_rise.is_some() => {}
            _ => self.before = Some((at, count)),
        }
    }

    pub(super) fn copies_per_s(&self) -> Option<f64> {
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
}
