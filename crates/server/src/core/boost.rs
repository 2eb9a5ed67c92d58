//! How much faster than its guaranteed pace background work may go, judged by how writes fare.
//!
//! A server cannot know which of its link, disks, processors and log is the narrowest. But whichever it is,
//! writes queue there. So the boost grows while they pass quickly, and collapses when they do not.

use std::time::Duration;

use chunkcast_wire::Time;

use super::data_path::WriteTimes;

const REVIEW_EVERY: Duration = Duration::from_millis(50);
/// If writes take longer on average, from their offer to the log's decision, nothing is spare.
const QUICK_WRITE: Duration = Duration::from_millis(30);
/// For each review. It doubles in 200 ms.
const GROWTH: f64 = 1.2;
const COLLAPSE: f64 = 4.0;
/// From 100 MB/s, this reaches what the fastest disks can read.
const MAX_BOOST: f64 = 128.0;

pub struct Boost {
    factor: f64,
    review_at: Time,
    reviewed: WriteTimes,
    was_wanted: bool,
}

impl Default for Boost {
    fn default() -> Boost {
        Boost {
            factor: 1.0,
            review_at: Time::ZERO,
            reviewed: WriteTimes::default(),
            was_wanted: false,
        }
    }
}

impl Boost {
    /// It grows only while there is work, so that all work begins gently.
    pub fn on_work(&mut self) {
        self.was_wanted = true;
    }

    /// Returns the factor, which is 1 or more.
    pub fn review(&mut self, now: Time, writes: WriteTimes, is_overloaded: bool) -> f64 {
        if now >= self.review_at {
            self.review_at = now + REVIEW_EVERY;
            let before = std::mem::replace(&mut self.reviewed, writes);
            let are_quick = match writes.count - before.count {
                0 => !before.any_under_way,
                count => (writes.total - before.total).div_f64(count as f64) <= QUICK_WRITE,
            };
            let grows = std::mem::take(&mut self.was_wanted) && are_quick && !is_overloaded;
            let step = if grows { GROWTH } else { 1.0 / COLLAPSE };
            self.factor = (self.factor * step).clamp(1.0, MAX_BOOST);
        }
        self.factor
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The factor after so many reviews, before each of which a write of so many milliseconds may end.
    fn after(boost: &mut Boost, reviews: u32, has_work: bool, write_ms: Option<u64>) -> f64 {
        for _ in 0..reviews {
            let mut writes = boost.reviewed;
            writes.count += u64::from(write_ms.is_some());
            writes.total += Duration::from_millis(write_ms.unwrap_or(0));
            if has_work {
                boost.on_work();
            }
            boost.review(boost.review_at, writes, false);
        }
        boost.factor
    }

    #[test]
    fn it_grows_only_while_there_is_work_and_writes_are_quick_or_absent() {
        let boost = &mut Boost::default();
        assert_eq!(after(boost, 40, false, None), 1.0);
        assert_eq!(after(boost, 40, true, Some(10)), MAX_BOOST);
        assert_eq!(after(boost, 4, true, Some(40)), 1.0);
        assert_eq!(after(boost, 40, true, None), MAX_BOOST);
        boost.reviewed.any_under_way = true;
        assert_eq!(after(boost, 4, true, None), 1.0, "writes that are stuck are not absent");
    }
}
