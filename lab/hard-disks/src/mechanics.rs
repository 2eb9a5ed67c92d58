//! One hard disk's arm and write cache, with no I/O.
//!
//! The arm sweeps upwards over the dirty bytes. Each stretch costs its bytes, and a seek unless it
//! begins where the arm has just ended. Reads go before dirty bytes, and cost the same. A flush waits
//! for an empty cache.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use serde::Serialize;

const CACHE_BYTES: u64 = 64 << 20;
/// A drive reads on by itself. So a read that begins less than this from the last one's end costs no seek.
const READ_AHEAD_BYTES: u64 = 256 << 10;

#[derive(Clone, Copy, Default, Serialize)]
pub struct Counts {
    pub written_bytes: u64,
    pub read_bytes: u64,
    pub flushes: u64,
    pub seeks: u64,
    pub busy_us: u64,
}

/// One movement of the arm.
pub struct Stroke<A> {
    pub takes: Duration,
    cleans_bytes: u64,
    read: Option<A>,
}

/// An `A` is the answer to one request. Each call returns the answers that are due.
pub struct Mechanics<A> {
    seek: Duration,
    bytes_per_s: f64,
    /// Where the arm has just ended. A platter turns on beneath an idle arm, which then has no place.
    head: Option<u64>,
    sweep: u64,
    read_end: Option<u64>,
    dirty: BTreeMap<u64, u64>,
    cached_bytes: u64,
    /// The kernel bounds these three.
    reads: VecDeque<(u64, u64, A)>,
    flushes: Vec<A>,
    blocked_writes: Vec<A>,
    pub counts: Counts,
}

impl<A> Mechanics<A> {
    pub fn new(seek: Duration, bytes_per_s: f64) -> Mechanics<A> {
        Mechanics {
            seek,
            bytes_per_s,
            head: None,
            sweep: 0,
            read_end: None,
            dirty: BTreeMap::new(),
            cached_bytes: 0,
            reads: VecDeque::new(),
            flushes: Vec::new(),
            blocked_writes: Vec::new(),
            counts: Counts::default(),
        }
    }

    /// From now on nothing takes time.
    pub fn hurry(&mut self) {
        (self.seek, self.bytes_per_s) = (Duration::ZERO, f64::INFINITY);
    }

    pub fn write(&mut self, offset: u64, bytes: u64, answer: A) -> Vec<A> {
        let dirty = self.dirty.entry(offset).or_default();
        self.cached_bytes += bytes.saturating_sub(*dirty);
        *dirty = bytes.max(*dirty);
        self.blocked_writes.push(answer);
        self.due()
    }

    pub fn flush(&mut self, answer: A) -> Vec<A> {
        self.counts.flushes += 1;
        self.flushes.push(answer);
        self.due()
    }

    pub fn read(&mut self, offset: u64, bytes: u64, answer: A) -> Vec<A> {
        self.reads.push_back((offset, bytes, answer));
        Vec::new()
    }

    /// `None` if the arm has nothing to do.
    pub fn begin_stroke(&mut self) -> Option<Stroke<A>> {
        let head = self.head.take();
        let (start, bytes, read, is_in_place);
        if let Some((offset, length, answer)) = self.reads.pop_front() {
            (start, bytes, read) = (offset, length, Some(answer));
            let last_end = self.read_end.replace(start + bytes);
            is_in_place = last_end.is_some_and(|end| start.abs_diff(end) < READ_AHEAD_BYTES);
            self.counts.read_bytes += bytes;
        } else {
            let next = self.dirty.range(self.sweep..).next().or(self.dirty.first_key_value());
            (start, bytes, read) = next.map(|(&start, &bytes)| (start, bytes, None))?;
            self.dirty.remove(&start);
            (is_in_place, self.sweep, self.read_end) = (head == Some(start), start + bytes, None);
            self.counts.written_bytes += bytes;
        }
        self.head = Some(start + bytes);
        let seeks = u32::from(!is_in_place);
        let takes = self.seek * seeks + Duration::from_secs_f64(bytes as f64 / self.bytes_per_s);
        self.counts.seeks += u64::from(seeks);
        self.counts.busy_us += takes.as_micros() as u64;
        Some(Stroke { takes, cleans_bytes: if read.is_some() { 0 } else { bytes }, read })
    }

    pub fn end_stroke(&mut self, stroke: Stroke<A>) -> Vec<A> {
        self.cached_bytes -= stroke.cleans_bytes;
        self.due().into_iter().chain(stroke.read).collect()
    }

    fn due(&mut self) -> Vec<A> {
        let mut due = Vec::new();
        if self.cached_bytes < CACHE_BYTES {
            due.append(&mut self.blocked_writes);
        }
        if self.cached_bytes == 0 {
            due.append(&mut self.flushes);
        }
        due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: u64 = 1_000_000;

    fn disk() -> Mechanics<&'static str> {
        Mechanics::new(Duration::from_millis(8), 250e6)
    }

    /// Each answer with its time in milliseconds.
    fn run(disk: &mut Mechanics<&'static str>) -> Vec<(&'static str, u128)> {
        let (mut now, mut answers) = (Duration::ZERO, Vec::new());
        while let Some(stroke) = disk.begin_stroke() {
            now += stroke.takes;
            answers.extend(disk.end_stroke(stroke).into_iter().map(|it| (it, now.as_millis())));
        }
        answers
    }

    #[test]
    fn a_flush_waits_for_one_seek_for_each_stretch_and_an_idle_arm_seeks_again() {
        let mut disk = disk();
        for offset in [MB, 50 * MB, 0] {
            assert_eq!(disk.write(offset, MB, "write"), ["write"]);
        }
        assert!(disk.flush("flush").is_empty());
        assert_eq!(run(&mut disk), [("flush", 2 * 8 + 3 * 4)]);
        disk.write(51 * MB, MB, "write");
        disk.flush("flush");
        assert_eq!(run(&mut disk), [("flush", 8 + 4)]);
    }

    #[test]
    fn reads_take_the_arm_from_writes_and_a_full_cache_holds_writes_up() {
        let mut disk = disk();
        assert!(disk.write(0, 100 * MB, "write").is_empty());
        disk.read(200 * MB, MB, "read");
        disk.read(201 * MB, MB, "read on");
        assert_eq!(run(&mut disk), [("read", 12), ("read on", 16), ("write", 16 + 8 + 400)]);
    }
}
