//! Keeps the queue in front of the writer's own link short when that link is slower than its bound.
//!
//! Control packets overtake that queue, so members would ask again for data that has not left yet,
//! and the repairs would keep the queue full for ever. No single member can see it. The writer can:
//! once any member has a packet, all that were sent before it have left.

use std::collections::VecDeque;
use std::time::Duration;

use chunkcast_wire::{Stamp, Time};

/// This much may always be unconfirmed.
const LEAST_WINDOW_BYTES: usize = 256 << 10;
/// Data that is unconfirmed for this long, plus the writer's patience, is overdue.
const OVERDUE: Duration = Duration::from_millis(20);
/// For this long after a clog, only twice what was confirmed in the last period may be under way.
const WARY: Duration = Duration::from_secs(1);
const PERIOD: Duration = Duration::from_millis(25);
/// A burst goes at least this often, as what is unconfirmed may be lost and not queued.
const LONGEST_TRICKLE_GAP: Duration = Duration::from_millis(250);
/// A sample of the link's rate lasts this long at least, and the highest ones fade over the second.
const LINK_SAMPLE: Duration = Duration::from_millis(8);
const LINK_MEMORY: Duration = Duration::from_secs(20);
/// The link has been overrun if data was sent this many times faster than any was carried, and
/// counts as that until the two are within the second factor.
const OVERRUN: (f64, f64) = (1.4, 1.3);
const GRAIN: Duration = Duration::from_micros(250);
const MAX_ENTRIES: usize = 4096;

#[derive(Default)]
pub struct Egress {
    unconfirmed: VecDeque<(Time, usize)>,
    bytes: usize,
    sent_at: Time,
    /// When a confirmation last brought news.
    moved_at: Time,
    /// The bytes confirmed in the period before this one, and so far in this one.
    confirmed: (usize, usize),
    period_ends: Time,
    /// When the first byte of the present sample was sent, and the bytes confirmed from it on.
    sample: Option<(Time, usize)>,
    /// The highest rates at which samples were sent and were carried, as of `moved_at`.
    peaks: (f64, f64),
    is_overrun: bool,
    held_since: Option<Time>,
    wary_until: Time,
    asked_at: Time,
}

impl Egress {
    pub fn on_burst(&mut self, now: Time, bytes: usize) {
        let full = self.unconfirmed.len() >= MAX_ENTRIES;
        match self.unconfirmed.back_mut() {
            Some((at, sum)) if full || now - *at < GRAIN => *sum += bytes,
            _ => self.unconfirmed.push_back((now, bytes)),
        }
        (self.bytes, self.sent_at) = (self.bytes + bytes, now);
    }

    pub fn on_arrived(&mut self, now: Time, stamp: Stamp) {
        let sent = time_of(now, stamp);
        while let Some((sent_at, bytes)) = self.unconfirmed.pop_front_if(|(at, _)| *at <= sent) {
            if now >= self.period_ends {
                let last = if now - self.period_ends < PERIOD { self.confirmed.1 } else { 0 };
                (self.confirmed, self.period_ends) = ((last, 0), now + PERIOD);
            }
            self.confirmed.1 += bytes;
            self.peaks = self.peaks_at(now);
            (self.bytes, self.moved_at) = (self.bytes - bytes, now);
            self.add_to_sample(now, sent_at, bytes);
        }
    }

    /// Bytes count as carried over the whole time from sending the first to confirming the last, so
    /// confirmations that come in bunches cannot make the link seem faster than it is.
    fn add_to_sample(&mut self, now: Time, sent_at: Time, bytes: usize) {
        let is_over = |(from, _): &mut (Time, usize)| sent_at - *from >= LINK_SAMPLE;
        if let Some((from, bytes)) = self.sample.take_if(is_over) {
            let rate = |until: Time| bytes as f64 / (until - from).as_secs_f64();
            self.peaks = (self.peaks.0.max(rate(sent_at)), self.peaks.1.max(rate(now)));
            let margin = if self.is_overrun { OVERRUN.1 } else { OVERRUN.0 };
            self.is_overrun = self.peaks.0 > margin * self.peaks.1;
        }
        self.sample.get_or_insert((sent_at, 0)).1 += bytes;
    }

    fn peaks_at(&self, now: Time) -> (f64, f64) {
        let left = (-(now - self.moved_at).div_duration_f64(LINK_MEMORY)).exp();
        (left * self.peaks.0, left * self.peaks.1)
    }

    /// The link's rate in bytes a second, or infinity if it has lately kept up with all that was sent.
    pub fn link_rate(&self, now: Time) -> f64 {
        if self.is_overrun { self.peaks_at(now).1 } else { f64::INFINITY }
    }

    /// What is unconfirmed is taken to be lost, and not queued, so nothing need wait for it. A long
    /// queue can look the same, so a writer that is wary stays so.
    pub fn on_lost(&mut self) {
        self.unconfirmed.clear();
        self.bytes = 0;
    }

    fn age(&self, now: Time) -> Duration {
        self.unconfirmed.front().map_or(Duration::ZERO, |(at, _)| now - *at)
    }

    /// Whether data must wait for confirmations.
    pub fn holds_back(&mut self, now: Time, patience: Duration) -> bool {
        let overdue = self.bytes > LEAST_WINDOW_BYTES && self.age(now) > OVERDUE + patience;
        if !overdue {
            self.held_since = None;
        } else if now - *self.held_since.get_or_insert(now) > patience {
            self.wary_until = now + WARY;
        }
        let window = LEAST_WINDOW_BYTES.max(2 * self.confirmed.0.max(self.confirmed.1));
        let trickle_at = self.sent_at + (self.age(now) / 4).max(patience).min(LONGEST_TRICKLE_GAP);
        (overdue || (now < self.wary_until && self.bytes > window)) && now < trickle_at
    }

    /// Whether to ask for a confirmation now, which is once in each `gap`.
    pub fn take_question(&mut self, now: Time, gap: Duration) -> bool {
        let due = now - self.asked_at >= gap;
        if due {
            self.asked_at = now;
        }
        due
    }

    /// Whether what was sent up to `stamp` is evidently still in a queue that is moving.
    pub fn is_queued(&self, now: Time, stamp: Stamp) -> bool {
        let unconfirmed = self.unconfirmed.front().is_some_and(|(at, _)| *at < time_of(now, stamp));
        unconfirmed && now < self.wary_until && now - self.moved_at < LONGEST_TRICKLE_GAP
    }
}

/// The end of the microsecond that `stamp` names, taking it to be recent.
fn time_of(now: Time, stamp: Stamp) -> Time {
    let ago_ns = i64::from(Stamp::of(now).since(stamp)) * 1000;
    Time(now.0.saturating_add_signed(1000 - ago_ns))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_clogged_link_is_not_flooded_again_once_its_data_is_taken_for_lost() {
        let (mut egress, patience) = (Egress::default(), Duration::from_millis(5));
        let at = |ms| Time::ZERO + Duration::from_millis(ms);
        egress.on_burst(at(0), 4 << 20);
        for ms in [100, 300] {
            egress.holds_back(at(ms), patience);
        }
        egress.on_lost();
        assert!(!egress.holds_back(at(300), patience));
        egress.on_burst(at(300), 2 * LEAST_WINDOW_BYTES);
        assert!(egress.holds_back(at(301), patience));
    }
}
