//! How far to fetch ahead of one reader. It does no I/O.

use std::ops::Range;
use std::time::{Duration, Instant};

/// The kernel's requests for one stream arrive up to this far out of order.
const DISORDER_BYTES: u64 = 512 << 10;
/// A reader that has taken less than this in a row may want only a header.
const MIN_STREAK_BYTES: u64 = 256 << 10;
/// The window is one over this of the streak, which bounds the waste when a reader stops.
const STREAK_SHARE: u64 = 8;
const WINDOW_BYTES: (u64, u64) = (1 << 20, 48 << 20);
/// A window is fetched in about so many requests, of sizes that are powers of two.
const SPANS_PER_WINDOW: u64 = 4;
const MAX_SPAN_BYTES: u64 = 4 << 20;

/// All readers together have no more on its way ahead of them than arrives in about this time.
const LEAD: Duration = Duration::from_secs(1);

/// The bytes that are on their way ahead of all readers, and the rate at which bytes come.
#[derive(Default)]
pub struct Pace {
    on_the_way: u64,
    /// What has come, with older bytes counting less, as of this time.
    recent: Option<(f64, Instant)>,
}

impl Pace {
    fn recent_bytes(&self, now: Instant) -> f64 {
        let age = |at| now.duration_since(at).div_duration_f64(LEAD);
        self.recent.map_or(0.0, |(bytes, at)| bytes * (-age(at)).exp())
    }

    /// How many more bytes may be asked for ahead.
    pub fn room(&self, now: Instant) -> u64 {
        (self.recent_bytes(now) as u64).saturating_sub(self.on_the_way)
    }

    pub fn on_asked_ahead(&mut self, bytes: u64) {
        self.on_the_way += bytes;
    }

    /// So many bytes have `come`, of a fetch that had asked for so many `ahead`.
    pub fn on_ended(&mut self, now: Instant, ahead: u64, come: u64) {
        self.on_the_way -= ahead;
        self.recent = Some((self.recent_bytes(now) + come as f64, now));
    }
}

#[derive(Default)]
pub struct ReadAhead {
    /// What has been read in a row.
    streak: Range<u64>,
    /// The end of what has been fetched for it.
    fetched: u64,
}

impl ReadAhead {
    pub fn began_at_the_start(&self) -> bool {
        self.streak.start == 0
    }

    /// Notes a read, and returns the ranges to fetch beyond it, until they fill `room`. `widen` makes
    /// a range one that can be fetched, and makes it empty at the end of the file.
    pub fn after(
        &mut self,
        read: Range<u64>,
        mut room: u64,
        widen: impl Fn(Range<u64>) -> Range<u64>,
    ) -> Vec<Range<u64>> {
        let taken = self.streak.end - self.streak.start;
        let disorder = DISORDER_BYTES.min(taken);
        let reach = read.start.saturating_sub(disorder)..=read.end + disorder;
        if !reach.contains(&self.streak.end) {
            *self = ReadAhead { fetched: read.end, streak: read };
            return Vec::new();
        }
        self.streak.end = self.streak.end.max(read.end);
        self.fetched = self.fetched.max(read.end);
        // One frame alone is no streak, however large it is.
        let before = read.start.saturating_sub(self.streak.start);
        if before < MIN_STREAK_BYTES {
            return Vec::new();
        }
        let window = (before / STREAK_SHARE).clamp(WINDOW_BYTES.0, WINDOW_BYTES.1);
        let step = 1 << (window / SPANS_PER_WINDOW).min(MAX_SPAN_BYTES).ilog2();
        let mut spans = Vec::new();
        loop {
            let wanted = self.fetched..(self.fetched + 1).next_multiple_of(step);
            let span = widen(wanted.clone());
            // A frame that is larger than the window is fetched ahead once it is a small part of the streak.
            let reach = window.max(before / STREAK_SHARE);
            if span.is_empty()
                || room == 0
                || span.start >= self.streak.end + window
                || span.end > self.streak.end + reach
            {
                return spans;
            }
            self.fetched = span.end;
            room = room.saturating_sub(span.end - span.start);
            spans.push(span);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How far beyond each read of a large file the fetches reach.
    fn leads(reads: impl Iterator<Item = Range<u64>>, frame: u64) -> Vec<u64> {
        let (mut ahead, mut fetched) = (ReadAhead::default(), 0);
        let widen = |it: Range<u64>| it.start / frame * frame..it.end.next_multiple_of(frame);
        let lead = |read: Range<u64>| {
            let spans = ahead.after(widen(read.clone()), u64::MAX, widen);
            fetched = spans.last().map_or(fetched, |it| it.end);
            fetched.saturating_sub(widen(read).end)
        };
        reads.map(lead).collect()
    }

    #[test]
    fn a_reader_that_stops_has_wasted_at_most_an_eighth() {
        const READ: u64 = 128 << 10;
        for frame in [1, 4096, 3_000_001, 70_000_000] {
            let leads = leads((0..10_000).map(|n| n * READ..(n + 1) * READ), frame);
            for (reads, &lead) in (1..).zip(&leads) {
                assert!(lead <= (reads * READ / 8).max(1 << 20), "{frame} {reads} {lead}");
            }
            assert!(leads[9_999] >= 40 << 20, "{frame}");
        }
    }

    #[test]
    fn on_a_slow_link_about_a_second_of_bytes_is_on_its_way() {
        const FRAME: u64 = 1 << 20;
        let (mut pace, mut ahead, mut now) =
            (Pace::default(), ReadAhead::default(), Instant::now());
        for frame in 0..1000 {
            let read = frame * FRAME..(frame + 1) * FRAME;
            for span in ahead.after(read, pace.room(now), |it| it) {
                pace.on_asked_ahead(span.end - span.start);
            }
            assert!(pace.on_the_way <= 3 * FRAME + MAX_SPAN_BYTES, "{frame}");
            now += Duration::from_millis(400);
            pace.on_ended(now, pace.on_the_way.min(FRAME), FRAME);
        }
        assert!(pace.on_the_way > 0);
    }

    #[test]
    fn nothing_is_fetched_ahead_of_a_reader_that_jumps() {
        let frames = (0..100).map(|n| n * 37 % 100 * 3_000_000);
        let reads = frames.flat_map(|at| (0..3).map(move |n| at + n * 1000..at + n * 1000 + 1000));
        assert_eq!(leads(reads, 3_000_000), [0; 300]);
    }
}
