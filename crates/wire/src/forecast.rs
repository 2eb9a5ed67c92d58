//! The one rule by which writes and reads are admitted: start work only if it can end in time.
//!
//! Work that runs out of time has taken its part of links and disks for nothing. In a queue that is as long as the
//! timeout, the oldest work would all end so. And the more is open at once, the longer each takes. So:
//!
//! - Work *needs* the time in which the open bytes and its own pass at the recent rate.
//! - While all that waits can end in time, the oldest work goes first that has the time it needs.
//! - In an *overload* some work must fail, so the choice is free. The oldest goes that has [ample](AMPLE) time left,
//!   and none starts with less than [enough](ENOUGH).
//! - One always starts if none is open, which also measures the rate anew.
//!
//! Work that is passed waits on, at no cost. So a forecast that an outage has spoilt changes only the order.
//! journal/decisions/ingest-first.md has the trials.

use std::time::Duration;

use crate::Time;

/// Multiples of the time that work needs. A full queue starts all work with the least that passes, so that must
/// cover the unlucky.
const AMPLE: f64 = 4.0;
const ENOUGH: f64 = 1.6;
/// The same with no overload, when work that does not start is lost for nothing.
const BARELY_ENOUGH: f64 = 1.0;
/// Whoever has more open asks for up to this part more, and half of that at so many pieces. Else the first to come
/// would keep the queues so long that nobody else could start.
const MODESTY: (f64, f64) = (0.6, 2.0);
/// Where none has ample time, work with this part of the best margin is as good.
const NEAR_BEST: f64 = 0.9;
/// The least size of each class. Small work passes large, so neither says anything about the other's time.
const CLASS_BYTES: [usize; 4] = [0, (256 << 10) + 1, 2 << 20, 16 << 20];
/// Smaller work costs round trips and seeks, not bytes.
const LEAST_CHARGE_BYTES: usize = 64 << 10;
/// No work ends sooner.
const LEAST_SECONDS: f64 = 0.01;
/// The weight of a sample, and the factor within which it counts as it is. One that is better still shows that the
/// old ones were of an outage.
const SMOOTHING: f64 = 0.25;
const SURPRISE: f64 = 4.0;

#[derive(Default)]
pub struct Forecast {
    classes: [Class; CLASS_BYTES.len()],
    /// The work that began before this has waited out an outage.
    outage_ended_at: Time,
}

#[derive(Default)]
struct Class {
    open_bytes: usize,
    /// Since the start.
    done_bytes: f64,
    /// The seconds that a byte and a whole piece of work have lately taken. They are zero until one has ended.
    per_byte: f64,
    per_piece: f64,
}

/// Work that is open. It must be given back.
pub struct Begun {
    bytes: usize,
    at: Time,
    /// Of its class, when it began.
    done_bytes: f64,
}

impl Begun {
    pub fn at(&self) -> Time {
        self.at
    }
}

/// Work that waits.
#[derive(Clone, Copy)]
pub struct Waiting {
    pub bytes: usize,
    pub deadline: Time,
}

/// The work whose turn it is.
#[derive(Clone, Copy)]
pub struct NextUp {
    pub place: u64,
    pub work: Waiting,
    is_overload: bool,
}

impl NextUp {
    /// Whether it has the time left to start, if it needs so many seconds.
    pub fn has_time_for(&self, now: Time, seconds: f64) -> bool {
        let margin = if self.is_overload { ENOUGH } else { BARELY_ENOUGH };
        (self.work.deadline - now).as_secs_f64() >= margin * seconds
    }
}

/// How much work waits in one queue.
#[derive(Clone, Copy, Default)]
pub struct Backlog([usize; CLASS_BYTES.len()]);

impl Backlog {
    pub fn of(count: usize, bytes: usize) -> Backlog {
        let mut backlog = Backlog::default();
        backlog.0[class_of(bytes)] = count * charge(bytes);
        backlog
    }

    pub fn add(&mut self, bytes: usize) {
        self.0[class_of(bytes)] += charge(bytes);
    }

    pub fn remove(&mut self, bytes: usize) {
        self.0[class_of(bytes)] -= charge(bytes);
    }
}

fn class_of(bytes: usize) -> usize {
    CLASS_BYTES.partition_point(|&least| least <= bytes) - 1
}

fn charge(bytes: usize) -> usize {
    bytes.max(LEAST_CHARGE_BYTES)
}

fn follow(seconds: &mut f64, sample: f64) {
    *seconds = match sample / *seconds {
        _ if *seconds == 0.0 => sample,
        ratio if ratio < 1.0 / SURPRISE => 2.0 * sample,
        ratio => *seconds * ratio.min(SURPRISE).powf(SMOOTHING),
    };
}

impl Forecast {
    pub fn begin(&mut self, now: Time, bytes: usize) -> Begun {
        let class = &mut self.classes[class_of(bytes)];
        class.open_bytes += charge(bytes);
        Begun { bytes, at: now, done_bytes: class.done_bytes }
    }

    /// The work has ended, or has run out of time with this `part` done.
    pub fn end(&mut self, now: Time, begun: Begun, part: f64) {
        let class = &mut self.classes[class_of(begun.bytes)];
        class.done_bytes += part * charge(begun.bytes) as f64;
        let took = (now - begun.at).as_secs_f64();
        // With nothing done it shows an outage, and no rate.
        if part > 0.0 && took > 0.0 && begun.at >= self.outage_ended_at {
            follow(&mut class.per_byte, took / (class.done_bytes - begun.done_bytes).max(1.0));
            follow(&mut class.per_piece, took / part.max(1.0 / SURPRISE));
        }
        self.abandon(begun);
    }

    /// The time that the open work has taken says nothing about the rate.
    pub fn on_outage_ended(&mut self, now: Time) {
        self.outage_ended_at = now;
    }

    /// The work has ended in a way that says nothing about its time.
    pub fn abandon(&mut self, begun: Begun) {
        self.classes[class_of(begun.bytes)].open_bytes -= charge(begun.bytes);
    }

    /// The time in which the open work of its size, and then so many more of that size, would end.
    pub fn needed(&self, bytes: usize, count: usize) -> Duration {
        let class = &self.classes[class_of(bytes)];
        let seconds = class.per_byte * (class.open_bytes + count * charge(bytes)) as f64;
        Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX)
    }

    /// Whether the work may start now.
    pub fn admits(&self, now: Time, next: NextUp) -> bool {
        self.classes[class_of(next.work.bytes)].open_bytes == 0 || self.is_in_time(now, next)
    }

    /// Whether it may start for another reason than that none is open.
    pub fn is_in_time(&self, now: Time, next: NextUp) -> bool {
        let bytes = next.work.bytes;
        let open = (self.classes[class_of(bytes)].open_bytes / charge(bytes)) as f64;
        let modesty = if next.is_overload { MODESTY.0 * open / (open + MODESTY.1) } else { 0.0 };
        next.has_time_for(now, (1.0 + modesty) * self.needed(bytes, 1).as_secs_f64())
    }

    /// Whether it has spent most of its time waiting, and could not end in the rest even if it had the whole rate.
    pub fn is_hopeless(&self, now: Time, work: Waiting, waited: Duration) -> bool {
        let alone = self.classes[class_of(work.bytes)].per_byte * charge(work.bytes) as f64;
        (work.deadline - now).as_secs_f64() < alone.max(LEAST_SECONDS).min(waited.as_secs_f64())
    }

    /// Chooses in a queue with places from `oldest` to `newest`. `at` gives the first work at or after a place.
    /// Deadlines mostly rise along a queue, so it bisects.
    pub fn choose(
        &self,
        now: Time,
        (mut oldest, mut newest): (u64, u64),
        backlog: Backlog,
        at: impl Fn(u64) -> (u64, Waiting),
    ) -> NextUp {
        let left = |work: Waiting| (work.deadline - now).as_secs_f64();
        let to_clear = self.classes.iter().zip(backlog.0).filter(|(_, waiting)| *waiting > 0);
        let to_clear = to_clear.map(|(it, waiting)| it.per_byte * (it.open_bytes + waiting) as f64);
        let is_overload = to_clear.fold(0.0, f64::max) > left(at(newest).1);
        let margin = |place| {
            let (_, work) = at(place);
            // Few pieces take as long as many, unless they fill a link.
            let least =
                if is_overload { self.classes[class_of(work.bytes)].per_piece } else { 0.0 };
            left(work) / self.needed(work.bytes, 1).as_secs_f64().max(least).max(f64::MIN_POSITIVE)
        };
        let mut wanted = if is_overload { AMPLE } else { BARELY_ENOUGH };
        let of_oldest = margin(oldest);
        if of_oldest < wanted {
            wanted = wanted.min(NEAR_BEST * margin(newest));
        }
        if of_oldest >= wanted {
            newest = oldest;
        }
        while oldest + 1 < newest {
            let middle = oldest.midpoint(newest);
            *(if margin(middle) >= wanted { &mut newest } else { &mut oldest }) = middle;
        }
        let (place, work) = at(newest);
        NextUp { place, work, is_overload }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FRAME: usize = 4_000_000;

    fn at(millis: u64) -> Time {
        Time::ZERO + Duration::from_millis(millis)
    }

    /// After one frame that has taken so long.
    fn after(millis: u64) -> Forecast {
        let mut forecast = Forecast::default();
        let begun = forecast.begin(at(0), FRAME);
        forecast.end(at(millis), begun, 1.0);
        forecast
    }

    fn frames_admitted(forecast: &mut Forecast, left_ms: u64) -> usize {
        let work = Waiting { bytes: FRAME, deadline: at(left_ms) };
        let next = NextUp { place: 0, work, is_overload: true };
        let admit = || forecast.admits(at(0), next).then(|| forecast.begin(at(0), FRAME));
        let open = Vec::from_iter(std::iter::from_fn(admit).take(100));
        open.into_iter().map(|it| forecast.abandon(it)).count()
    }

    #[test]
    fn as_many_start_as_end_in_time_and_one_always_does() {
        assert_eq!([100, 2000, 9000].map(|ms| frames_admitted(&mut after(500), ms)), [1, 2, 7]);
        assert_eq!(frames_admitted(&mut Forecast::default(), 100), 100);
    }

    #[test]
    fn small_work_says_nothing_about_large() {
        let mut forecast = after(500);
        for _ in 0..100 {
            let begun = forecast.begin(at(0), 1000);
            forecast.end(at(2), begun, 1.0);
        }
        assert_eq!(frames_admitted(&mut forecast, 2000), 2);
    }

    #[test]
    fn work_that_has_waited_out_an_outage_shows_no_rate() {
        let mut forecast = after(500);
        let begun = forecast.begin(at(1000), FRAME);
        forecast.on_outage_ended(at(9000));
        forecast.end(at(9100), begun, 1.0);
        assert_eq!(forecast.needed(FRAME, 1).as_millis(), 500);
    }

    #[test]
    fn one_quick_piece_ends_the_memory_of_an_outage() {
        let mut forecast = after(8000);
        let begun = forecast.begin(at(0), FRAME);
        forecast.end(at(10), begun, 1.0);
        assert_eq!(frames_admitted(&mut forecast, 2000), 39);
    }

    #[test]
    fn only_in_an_overload_is_work_passed_that_could_end_in_time() {
        // Every tenth place is taken, and has as many milliseconds left.
        let chosen = |took_ms, oldest, newest, count| {
            let backlog = Backlog::of(count, FRAME);
            let next = after(took_ms).choose(at(0), (oldest, newest), backlog, |place| {
                let place = place.next_multiple_of(10);
                (place, Waiting { bytes: FRAME, deadline: at(place) })
            });
            next.place
        };
        assert_eq!([200, 10].map(|oldest| chosen(101, oldest, 9000, 80)), [200, 110]);
        assert_eq!([500, 200].map(|oldest| chosen(101, oldest, 9000, 900)), [500, 410]);
        assert_eq!(chosen(1000, 10, 2010, 200), 1810, "none has ample time");
    }
}
