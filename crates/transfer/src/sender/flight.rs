//! What one transfer has under way to one member, whose statuses clock it.
//!
//! Each status names the newest data that has come. A transfer's packets keep their order,
//! so all that was sent up to that stamp has left the network, whether it arrived or was lost. If a
//! whole window is lost, no status comes. The writer then asks, and sends no data until it is answered.

use std::collections::VecDeque;
use std::time::Duration;

use chunkcast_wire::timeouts::{FULL_WINDOW_POLL_MAX, TRANSFER_RETRY};
use chunkcast_wire::{Seen, Stamp, Time};

use super::timing::TRIES_FOR_SILENCE;

/// Data that seemed lost may be in a long queue, so each timeout in a row is this many times the last.
const BACKOFF: f64 = 1.5;

#[derive(Default)]
pub struct Flight {
    /// The bursts that the member has not seen, with their wire bytes. The window bounds it.
    bursts: VecDeque<(Seen, usize)>,
    bytes: usize,
    /// In wire bytes. Nothing is counted while there is none.
    pub window: Option<usize>,
    sent_at: Time,
    told_at: Time,
    seen: Option<Seen>,
    /// From sending data to hearing that it was seen.
    pub round_trip: Option<Duration>,
    /// How often in a row data has been given up for lost, with none seen in between.
    timeouts: u8,
    /// For how long in all the member has answered, and yet seen none of the data that was sent.
    pub stalled: Duration,
}

impl Flight {
    pub fn new(window: Option<usize>) -> Flight {
        Flight { window, ..Flight::default() }
    }

    pub fn on_burst(&mut self, now: Time, first: Seen, wire_bytes: usize) {
        if self.window.is_some() {
            self.bursts.push_back((first, wire_bytes));
            (self.bytes, self.sent_at) = (self.bytes + wire_bytes, now);
        }
    }

    /// `echo` is the stamp of the question that the status answers, if any. Data that is younger than
    /// `own_queue` may not have left yet.
    pub fn on_status(
        &mut self,
        now: Time,
        seen: Seen,
        window: u32,
        echo: Option<Stamp>,
        own_queue: Duration,
    ) {
        self.window = self.window.and(Some(window as usize));
        let passed = now - std::mem::replace(&mut self.told_at, now);
        if self.is_stalled() && self.bytes > 0 {
            self.stalled += passed.min(now - self.sent_at);
        }
        let has_news = self.forget_up_to(seen);
        if has_news {
            self.timeouts = 0;
        }
        let is_newer = self.seen.is_some_and(|known| seen.is_after(known));
        self.seen = self.seen.filter(|_| !is_newer).or(Some(seen));
        // Data that was given up has come after all, so it was in a queue. A lone packet would draw no status.
        let was_only_late = is_newer && !has_news && self.timeouts > 0;
        if was_only_late {
            (self.stalled, self.timeouts, self.round_trip) = (Duration::ZERO, 0, None);
        }
        if let Some(asked) = echo.filter(|_| !was_only_late) {
            let too_old =
                Stamp(asked.0.wrapping_sub(self.timeout().max(own_queue).as_micros() as u32));
            if self.forget_up_to(Seen { stamp: too_old, piece: u32::MAX }) && !has_news {
                self.timeouts = self.timeouts.saturating_add(1);
            }
        } else if has_news || was_only_late {
            // An answer may come long after the data that it tells of, so most are no sample.
            let took = Duration::from_micros(Stamp::of(now).since(seen.stamp).max(0) as u64);
            let took = took.min(TRANSFER_RETRY.max);
            self.round_trip = Some(self.round_trip.map_or(took, |usual| (usual + took) / 2));
        }
    }

    /// The member is fed by another server from now on. If its windows were lost, that says nothing of the new path.
    pub fn on_new_path(&mut self) {
        if self.has_timed_out() {
            self.bursts.clear();
            (self.bytes, self.timeouts, self.stalled) = (0, 0, Duration::ZERO);
        }
    }

    /// Returns whether there were such bursts.
    fn forget_up_to(&mut self, last: Seen) -> bool {
        let before = self.bytes;
        while let Some((_, bytes)) = self.bursts.pop_front_if(|(first, _)| !first.is_after(last)) {
            self.bytes -= bytes;
        }
        self.bytes < before
    }

    /// Data that a member has not seen when it answers a question asked this much later is lost.
    pub fn timeout(&self) -> Duration {
        let first = self.round_trip.map_or(TRANSFER_RETRY.initial, |usual| 2 * usual).as_secs_f64();
        let seconds = first * BACKOFF.powi(self.timeouts.into());
        Duration::from_secs_f64(seconds.min(TRANSFER_RETRY.max.as_secs_f64()))
    }

    /// The wire bytes that may still be sent. A last packet may exceed them. After a timeout, packets go
    /// one by one until one is seen.
    pub fn room(&self) -> usize {
        let most = if self.timeouts > 0 { 1 } else { usize::MAX };
        self.window.map_or(usize::MAX, |window| window.min(most).saturating_sub(self.bytes))
    }

    /// Whether the member has said that older transfers go first.
    pub fn waits_its_turn(&self) -> bool {
        self.window == Some(0) && self.seen.is_some()
    }

    /// Whether more windows in a row have been lost than chance explains.
    pub fn is_stalled(&self) -> bool {
        u32::from(self.timeouts) >= TRIES_FOR_SILENCE.0
    }

    pub fn has_timed_out(&self) -> bool {
        self.timeouts > 0
    }

    /// When to ask the member what it has seen, if the window is full.
    pub fn overdue_at(&self) -> Option<Time> {
        if self.waits_its_turn() {
            // It says when the turn has come, so this only makes up for a lost status.
            return Some(self.told_at + 2 * FULL_WINDOW_POLL_MAX);
        }
        (self.room() == 0).then(|| self.sent_at + self.timeout())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn data_that_was_only_late_opens_the_window_again_and_lengthens_the_timeout() {
        let at = |ms| Time::ZERO + Duration::from_millis(ms);
        let seen = |ms, piece| Seen { stamp: Stamp::of(at(ms)), piece };
        let mut flight = Flight::new(Some(63_000));
        flight.on_burst(at(1), seen(1, 0), 63_000);
        flight.on_status(at(40), seen(0, 0), 1 << 20, Some(Stamp::of(at(39))), Duration::ZERO);
        assert_eq!(flight.room(), 1);
        flight.on_status(at(61), seen(1, 6), 1 << 20, None, Duration::ZERO);
        assert_eq!((flight.room(), flight.timeout().as_millis()), (1 << 20, 120));
    }
}
