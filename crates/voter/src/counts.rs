//! Noticing that another voter was resumed from a snapshot of its memory, which it cannot notice itself.
//!
//! A voter counts its round trips to each peer on each lane, and says the count first on each stream
//! and in each probe. Only that peer's echo raises it. So a resumed voter cannot make up for what
//! it has forgotten, and since a lane is in order, no delay makes a sound voter's count fall.

use std::collections::{BTreeMap, VecDeque};

use chunkcast_wire::{ServerId, Time};
use serde::{Deserialize, Serialize};

use crate::council::Lane;

/// A snapshot from before so many restarts of its voter passes for a new start.
const MAX_BOOTS: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Count {
    /// Names this opening of the voter.
    pub boot: u64,
    pub lane: Lane,
    pub round_trips: u64,
}

struct Heard {
    count: Count,
    first_at: Time,
    /// When it first said this count.
    risen_at: Time,
    has_ended: bool,
}

/// The highest count of each boot of each other voter.
#[derive(Default)]
pub(crate) struct Counts(BTreeMap<(ServerId, Lane), VecDeque<Heard>>);

impl Counts {
    /// Takes a count, and returns whether its voter has been further on. If not on a stream that the
    /// voter has given up, that shows that it has gone back.
    pub fn is_behind(&mut self, now: Time, from: ServerId, count: Count) -> bool {
        let boots = self.0.entry((from, count.lane)).or_default();
        let Some(heard) = boots.iter_mut().find(|it| it.count.boot == count.boot) else {
            boots.drain(..boots.len().saturating_sub(MAX_BOOTS - 1));
            boots.push_back(Heard { count, first_at: now, risen_at: now, has_ended: false });
            return false;
        };
        if heard.has_ended || count.round_trips < heard.count.round_trips {
            return true;
        }
        if count.round_trips > heard.count.round_trips {
            heard.count = count;
            // It has had an echo that left no sooner than this, so it has outlived the boots that had
            // spoken by then. The order of arrival alone would not show that.
            let alive_at = std::mem::replace(&mut heard.risen_at, now);
            let others = boots.iter_mut().filter(|it| it.count.boot != count.boot);
            others.for_each(|other| other.has_ended |= other.first_at < alive_at);
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_word_of_a_dead_process_does_not_accuse_the_living_one() {
        let (mut counts, mut now) = (Counts::default(), Time::ZERO);
        let mut is_behind = |boot, round_trips| {
            now.0 += 1;
            counts.is_behind(now, ServerId(1), Count { boot, lane: Lane::Bulk, round_trips })
        };
        assert!(!is_behind(2, 0) && !is_behind(1, 0) && !is_behind(2, 1) && !is_behind(2, 2));
        assert!(is_behind(1, 0) && is_behind(2, 1) && !is_behind(2, 2));
    }
}
