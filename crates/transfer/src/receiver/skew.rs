//! How much faster our clock runs than each writer's.
//!
//! A queue is measured as the growth of the difference between our clock and a packet's stamp. That
//! also grows if our clock is the faster, and the data cannot tell the two apart. Offers and polls
//! can: they overtake the data, or else meet a queue that does not grow steadily for long. Delay only
//! adds to their differences, so the skew is the slope of the line under them (Moon, Skelly and
//! Towsley, "Estimation and Removal of Clock Skew from Network Delay Measurements", 1999).

use std::collections::VecDeque;
use std::time::Duration;

use chunkcast_wire::{Stamp, Time};

use crate::fading::Fading;

/// Enough for a few late packets to leave a majority on the line.
const MAX_MARKS: usize = 8;
/// Any two marks lie on a line, so it takes one more to show a skew.
const LEAST_MARKS: usize = 3;
/// Marks are a quarter as far apart as all of them span, within these bounds. So a new writer's skew
/// is soon known roughly, and a change of skew is followed in a few seconds.
pub const MARK_GAP: (Duration, Duration) = (Duration::from_millis(10), Duration::from_millis(500));
/// A mark is on the line if it is above it by at most this part of the line's whole rise or fall.
const TOLERANCE: f64 = 0.1;
/// A steeper line is a queue, or a writer that has restarted.
const MOST_SKEW: f64 = 0.025;
/// Waits in the hosts are remembered for as many seconds as the marks span.
const WAIT_MEMORY: f64 = 4.0;
/// A falling line counts only if it falls by this multiple of the longest such wait.
const WAITS_IN_A_FALL: f64 = 4.0;

/// The difference between our clock and a packet's stamp.
#[derive(Clone, Copy)]
pub struct Mark {
    pub at: Time,
    pub offset_us: i32,
}

impl Mark {
    pub fn new(at: Time, stamp: Stamp) -> Mark {
        Mark { at, offset_us: Stamp::of(at).since(stamp) }
    }

    /// How many microseconds longer its packet took than that of `other`.
    pub fn later_than(self, other: Mark, skew: f64) -> i32 {
        let drift_us = (skew * self.micros_after(other)) as i32;
        self.offset_us.wrapping_sub(other.offset_us).wrapping_sub(drift_us)
    }

    pub fn earlier_by(self, micros: i32) -> Mark {
        Mark { offset_us: self.offset_us.wrapping_sub(micros), ..self }
    }

    fn micros_after(self, other: Mark) -> f64 {
        self.at.0.wrapping_sub(other.at.0) as i64 as f64 / 1e3
    }
}

#[derive(Default)]
pub struct WriterClock {
    /// The quickest packet of each period, oldest first.
    marks: VecDeque<Mark>,
    period_ends: Time,
    /// The part by which our clock is the faster. It is 0 until a skew has shown clearly.
    pub skew: f64,
    longest_wait_us: Fading,
}

impl WriterClock {
    /// Takes the time that data has spent in the two hosts. Offers wait as long, and do not say so.
    pub fn note_wait(&mut self, now: Time, micros: u32) {
        self.longest_wait_us.raise(now, micros.into(), WAIT_MEMORY);
        self.doubt_a_fall(now);
    }

    pub fn note(&mut self, mark: Mark) {
        if let (Some(first), Some(last)) = (self.marks.front().copied(), self.marks.back_mut()) {
            let gap = ((last.at - first.at) / 4).clamp(MARK_GAP.0, MARK_GAP.1);
            if mark.at < self.period_ends && mark.later_than(*last, self.skew) < 0 {
                *last = mark;
            }
            if mark.at < last.at + gap {
                return;
            }
            self.period_ends = mark.at + gap;
        }
        if self.marks.len() == MAX_MARKS {
            self.marks.pop_front();
        }
        self.marks.push_back(mark);
        self.skew = slope_under(self.marks.make_contiguous()).unwrap_or(0.0);
        self.doubt_a_fall(mark.at);
    }

    /// Waits may fall along a line by chance, and the floors would follow that down for good.
    fn doubt_a_fall(&mut self, now: Time) {
        if let (Some(&first), Some(last), true) =
            (self.marks.front(), self.marks.back(), self.skew < 0.0)
            && -self.skew * last.micros_after(first)
                < WAITS_IN_A_FALL * self.longest_wait_us.at(now, WAIT_MEMORY)
        {
            self.skew = 0.0;
        }
    }
}

/// The slope of the line that touches the older and the newer half of `marks` from below, if most of
/// them are on it.
fn slope_under(marks: &[Mark]) -> Option<f64> {
    let (older, newer) = marks.split_at(marks.len() / 2);
    let line_from = |&from: &Mark| {
        let slopes =
            newer.iter().map(|to| f64::from(to.later_than(from, 0.0)) / to.micros_after(from));
        (from, slopes.fold(f64::INFINITY, f64::min))
    };
    let (from, slope) = older.iter().map(line_from).max_by(|a, b| a.1.total_cmp(&b.1))?;
    let most_us = TOLERANCE * slope.abs() * newer.last()?.micros_after(older[0]);
    let on_line = marks.iter().filter(|mark| f64::from(mark.later_than(from, slope)) <= most_us);
    (slope.abs() <= MOST_SKEW && on_line.count() >= LEAST_MARKS.max(older.len() + 1))
        .then_some(slope)
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// The skew after each of `count` offers, which are 50 ms apart. `offset_us` takes milliseconds.
    fn skews(count: u64, mut offset_us: impl FnMut(f64) -> f64) -> Vec<f64> {
        let mut clock = WriterClock::default();
        let note = |ms: u64| {
            // The offsets wrap on the way.
            let offset_us = (i32::MAX - 5000).wrapping_add(offset_us(ms as f64) as i32);
            clock.note(Mark { at: Time::ZERO + Duration::from_millis(ms), offset_us });
            clock.skew
        };
        (0..count).map(|n| 50 * n).map(note).collect()
    }

    #[test]
    fn skew_of_either_sign_is_found_under_noise() {
        let mut rng = SmallRng::seed_from_u64(1);
        for skew in [-0.02, -0.005, 0.0, 0.005, 0.02] {
            let noise = |rng: &mut SmallRng| 5000.0 * rng.random::<f64>().powi(8);
            let found = skews(1000, |ms| skew * ms * 1e3 + noise(&mut rng));
            assert!(found[60..].iter().all(|it| (it - skew).abs() < 2e-4), "{skew}: {found:?}");
        }
    }

    #[test]
    fn a_late_offer_a_queue_and_a_restart_are_no_skew() {
        let shapes: [fn(f64) -> f64; 4] = [
            |ms| if ms == 0.0 { 900.0 } else { 0.0 },
            |ms| if ms == 100.0 { 900.0 } else { 0.0 },
            |ms| (100.0 * ms).min(20_000.0),
            |ms| if ms < 3000.0 { 0.0 } else { -1e9 },
        ];
        for (number, shape) in shapes.into_iter().enumerate() {
            assert!(skews(200, shape).iter().all(|&skew| skew == 0.0), "shape {number}");
        }
    }

    #[test]
    fn a_fall_that_the_waits_in_the_hosts_can_explain_is_no_skew() {
        let skew_with = |wait_us| {
            let mut clock = WriterClock::default();
            for ms in (0..1000).step_by(50) {
                let at = Time::ZERO + Duration::from_millis(ms);
                clock.note_wait(at, wait_us);
                clock.note(Mark { at, offset_us: 5000 - 5 * ms as i32 });
            }
            clock.skew
        };
        assert_eq!([100, 10_000].map(skew_with), [-0.005, 0.0]);
    }

    #[test]
    fn the_end_of_a_slew_is_followed() {
        let found = skews(300, |ms| -10.0 * ms.min(10_000.0));
        assert!(found[199] < -0.009 && found[260..].iter().all(|&skew| skew == 0.0), "{found:?}");
    }
}
