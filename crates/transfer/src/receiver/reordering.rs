//! What a path that reorders its packets says about the port.
//!
//! Its gaps and its delays look like a shallow buffer that overflows, and the port has one budget for all writers. So
//! while a path reorders, a gap counts only if it stays open, and only the delay that all of its packets have is a queue.

use std::collections::VecDeque;
use std::time::Duration;

use chunkcast_wire::Time;

use super::overflow::Losses;
use crate::fading::blend;

/// A path reorders while more than this part of its packets are overtaken, over about so many packets.
const OVERTAKEN: (f64, f64) = (0.08, 128.0);
/// A gap stays open for this long. A later packet passes for one behind a queue of the writer's own.
const LONGEST_DELAY: Duration = Duration::from_millis(32);
/// Beyond so many open gaps, the oldest count as lost.
const MAX_GAPS: usize = 256;

#[derive(Default)]
pub struct Reordering {
    overtaken: f64,
    /// When each opened, and how many of its pieces have not come.
    gaps: VecDeque<(Time, u32)>,
}

impl Reordering {
    fn is_on(&self) -> bool {
        self.overtaken > OVERTAKEN.0
    }

    /// Takes a run of so many packets. Returns the losses that count.
    pub fn sift(&mut self, now: Time, packets: f64, losses: Losses) -> Losses {
        let reordered = if losses.is_reordered { losses.overtaken } else { 0 };
        blend(&mut self.overtaken, f64::from(reordered) / packets, packets / OVERTAKEN.1);
        let mut overtaken = losses.overtaken;
        while let Some((_, missing)) = self.gaps.front_mut().filter(|_| overtaken > 0) {
            let filled = overtaken.min(*missing);
            (*missing, overtaken) = (*missing - filled, overtaken - filled);
            self.gaps.pop_front_if(|(_, missing)| *missing == 0);
        }
        let mut skipped = if self.put_off(now, losses.skipped) { 0 } else { losses.skipped };
        let is_full = self.gaps.len() >= MAX_GAPS;
        if let Some((_, lost)) =
            self.gaps.pop_front_if(|(at, _)| is_full || now - *at > LONGEST_DELAY)
        {
            skipped += lost;
        }
        Losses { skipped, overtaken, ..losses }
    }

    /// Returns whether these missing pieces wait to be judged.
    pub fn put_off(&mut self, now: Time, pieces: u32) -> bool {
        let waits = self.is_on() && pieces > 0 && self.gaps.len() < MAX_GAPS;
        self.gaps.extend(waits.then_some((now, pieces)));
        waits
    }

    /// The seconds of a run's `queueing` that count, if all recent runs have had `standing`.
    pub fn take_off(&self, queueing: f64, standing: f64) -> f64 {
        match self.is_on() {
            true => queueing.min(standing).max(queueing - LONGEST_DELAY.as_secs_f64()),
            false => queueing,
        }
    }
}
