//! Giving background work only what the log has to spare.
//!
//! Writers slow down once a write takes [`WRITE_WINDOW_DELAY`](crate::timeouts::WRITE_WINDOW_DELAY). Work that
//! backs off only at a longer delay keeps a queue in the log at which they have long given way. So background work
//! aims at a far shorter queue, as LEDBAT does beside TCP (RFC 6817). journal/decisions/ingest-first.md has the trials.

use std::time::Duration;

use crate::Time;

/// The queue that background work may keep in the log while there are writers, and while there are none. A writer
/// that starts meets the second.
const QUEUE_BESIDE_WRITERS: Duration = Duration::from_millis(12);
const QUEUE_WHEN_ALONE: Duration = Duration::from_millis(200);
/// Only a standing queue delays every claim of such a period. A stall or a slow sync delays some.
pub const LOG_QUEUE_PERIOD: Duration = Duration::from_millis(50);
/// Beside writers, the window grows by at most this part before that can have shown in the queue.
const GROWTH: f64 = 0.25;
/// A queue that has not been measured for this long has no claims in it.
const LOG_QUEUE_LIFE: Duration = Duration::from_millis(500);

/// How much longer the quickest of the recent claims has waited for the log than the quickest ever.
#[derive(Clone, Copy, Default)]
pub struct LogQueue {
    quickest_ever: Option<Duration>,
    /// Of the period under way, with its start.
    quickest: Option<(Duration, Time)>,
    /// What the last period showed, and when it ended.
    standing: (Duration, Time),
}

impl LogQueue {
    /// Returns whether a period has ended.
    pub fn on_answer(&mut self, now: Time, took: Duration) -> bool {
        let ever = *self.quickest_ever.insert(self.quickest_ever.map_or(took, |it| it.min(took)));
        let (quickest, since) = self.quickest.map_or((took, now), |(it, at)| (it.min(took), at));
        let has_ended = now - since >= LOG_QUEUE_PERIOD;
        self.quickest = Some(if has_ended { (took, now) } else { (quickest, since) });
        if has_ended {
            self.on_measured(now, quickest - ever);
        }
        has_ended
    }

    /// Takes the figure of another node's measurement.
    pub fn on_measured(&mut self, now: Time, delay: Duration) {
        self.standing = (delay, now);
    }

    pub fn delay(&self, now: Time) -> Duration {
        let (delay, at) = self.standing;
        if now - at < LOG_QUEUE_LIFE + delay { delay } else { Duration::ZERO }
    }
}

/// What background work goes by.
#[derive(Clone, Copy, Default)]
pub struct Pressure {
    /// See [`LogQueue`].
    pub log_queue: Duration,
    pub has_writers: bool,
}

/// How many pieces of background work, each of which ends with a claim, may be under way.
#[derive(Default)]
pub struct SpareWindow {
    size: f64,
    /// The most that were lately open. Pieces end in bunches.
    used: f64,
    /// So many may be, however slow the log is.
    pub least: f64,
}

impl SpareWindow {
    pub fn at_least(least: f64) -> SpareWindow {
        SpareWindow { size: 0.0, used: 0.0, least }
    }

    pub fn size(&self) -> f64 {
        self.size.max(self.least)
    }

    /// A piece of this `weight` has ended, and `took` so long. The window grows only while `open` pieces use it, so
    /// that no burst is saved up.
    pub fn on_finished(&mut self, took: Duration, weight: f64, open: f64, pressure: Pressure) {
        let aim = if pressure.has_writers { QUEUE_BESIDE_WRITERS } else { QUEUE_WHEN_ALONE };
        let (room, took) =
            (aim.as_secs_f64() - pressure.log_queue.as_secs_f64(), took.as_secs_f64());
        // A change shows only when its pieces have ended, and a whole period has measured them.
        let lag = took + 2.0 * LOG_QUEUE_PERIOD.as_secs_f64();
        let step = match (pressure.log_queue < aim / 3, pressure.has_writers) {
            (true, true) => GROWTH * took / lag,
            (true, false) => 1.0,
            (false, _) if room > 0.0 => (GROWTH * took).min(room / 2.0) / lag,
            (false, _) => (room / lag).max(-0.75),
        };
        self.used = open.max(self.used - weight / 4.0);
        self.size = (self.size() + weight * step).min(2.0 * self.used);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    fn ms(millis: u64) -> Duration {
        Duration::from_millis(millis)
    }

    #[test]
    fn only_a_delay_of_every_claim_is_a_queue() {
        let after = |delays_ms: &[u64]| {
            let (mut queue, mut now) = (LogQueue::default(), Time::ZERO);
            for &delay in [5].iter().chain(delays_ms.iter().cycle().take(30)) {
                now += ms(10);
                queue.on_answer(now, ms(delay));
            }
            [now, now + ms(1000)].map(|at| queue.delay(at))
        };
        assert_eq!(after(&[300, 7, 90]), [ms(2), ms(0)]);
        assert_eq!(after(&[300, 65, 90]), [ms(60), ms(0)]);
    }

    /// Each piece takes `work_ms` and then joins a log that answers ten in a millisecond. Returns the longest
    /// queue of the last second, in milliseconds, and the pieces that ended in it.
    fn fill_log(work_ms: u64, has_writers: bool) -> (usize, usize) {
        let (mut window, mut measured) = (SpareWindow::at_least(16.0), LogQueue::default());
        let (mut working, mut log) = (VecDeque::new(), VecDeque::<Time>::new());
        let (mut longest, mut ended) = (0, 0);
        for step in 0..20_000 {
            let now = Time::ZERO + ms(step);
            while working.len() + log.len() < window.size() as usize {
                working.push_back(now);
            }
            log.extend(std::iter::from_fn(|| working.pop_front_if(|at| now - *at >= ms(work_ms))));
            for _ in 0..10 {
                let open = working.len() + log.len();
                let Some(began) = log.pop_front() else { break };
                measured.on_answer(now, now - began);
                let pressure = Pressure { log_queue: measured.delay(now), has_writers };
                window.on_finished(now - began, 1.0, open as f64, pressure);
                ended += usize::from(step >= 19_000);
            }
            longest = if step >= 19_000 { longest.max(log.len() / 10) } else { 0 };
        }
        (longest, ended)
    }

    #[test]
    fn it_fills_the_log_and_keeps_only_a_short_queue_there_beside_writers() {
        for work_ms in [5, 60, 200] {
            let [(beside, ended), (alone, ended_alone)] =
                [true, false].map(|it| fill_log(work_ms, it));
            assert!(beside < 40 && ended > 9000, "{work_ms}: {beside} ms, {ended}");
            assert!(alone < 300 && ended_alone == 10_000, "{work_ms}: {alone} ms, {ended_alone}");
        }
    }
}
