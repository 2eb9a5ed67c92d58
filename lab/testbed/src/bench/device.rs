//! Watches the block device under the servers' folders, to tell its slow spells from the cluster's.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

const READ_EVERY: Duration = Duration::from_secs(1);
/// A longer run is shown in spans of several seconds.
const MAX_SPANS: usize = 30;

// Columns of the kernel's Documentation/block/stat.rst. Old kernels lack the last ones.
const SECTORS_READ: usize = 2;
const WRITES: usize = 4;
const SECTORS_WRITTEN: usize = 6;
const WRITE_MS: usize = 7;
const BUSY_MS: usize = 9;
const SECTORS_DISCARDED: usize = 13;
const FLUSHES: usize = 15;
const FLUSH_MS: usize = 16;

struct Reading {
    at: Duration,
    columns: Vec<u64>,
}

impl Reading {
    fn parse(at: Duration, line: &str) -> Reading {
        Reading { at, columns: line.split_whitespace().map_while(|it| it.parse().ok()).collect() }
    }
}

/// The time between two readings.
#[derive(Clone, Copy)]
struct Span<'a>(&'a Reading, &'a Reading);

impl Span<'_> {
    fn grown(self, column: usize) -> f64 {
        let of = |reading: &Reading| reading.columns.get(column).copied().unwrap_or(0);
        of(self.1).saturating_sub(of(self.0)) as f64
    }

    fn per_s(self, column: usize) -> f64 {
        self.grown(column) / (self.1.at - self.0.at).as_secs_f64()
    }

    fn mb_s(self, sectors: usize) -> f64 {
        self.per_s(sectors) * 512.0 / 1e6
    }

    fn mean_ms(self, ms: usize, requests: usize) -> f64 {
        self.grown(ms) / self.grown(requests).max(1.0)
    }
}

/// A thread that reads the device's counters once a second.
pub struct DeviceMeter {
    stop: mpsc::Sender<()>,
    thread: JoinHandle<Vec<Reading>>,
}

impl DeviceMeter {
    /// `None` unless the folder lies on one block device.
    pub fn start(folder: &Path) -> Option<DeviceMeter> {
        let device = folder.metadata().ok()?.dev();
        let (major, minor) = (rustix::fs::major(device), rustix::fs::minor(device));
        let (path, began) = (format!("/sys/dev/block/{major}:{minor}/stat"), Instant::now());
        let read =
            move || Some(Reading::parse(began.elapsed(), &std::fs::read_to_string(&path).ok()?));
        let (mut readings, (stop, stopped)) = (vec![read()?], mpsc::channel());
        let thread = std::thread::spawn(move || {
            while stopped.recv_timeout(READ_EVERY) == Err(RecvTimeoutError::Timeout) {
                readings.extend(read());
            }
            readings
        });
        Some(DeviceMeter { stop, thread })
    }

    /// Notes for the report.
    pub fn stop(self) -> Vec<String> {
        drop(self.stop);
        describe(&self.thread.join().unwrap_or_default())
    }
}

fn describe(readings: &[Reading]) -> Vec<String> {
    let [first, .., last] = readings else { return Vec::new() };
    let step = (readings.len() - 1).div_ceil(MAX_SPANS);
    let ends = Vec::from_iter(readings.iter().step_by(step));
    let line = |what: &str, digits: usize, figure: fn(Span<'_>) -> f64| {
        let each = ends.windows(2).map(|it| format!("{:.digits$}", figure(Span(it[0], it[1]))));
        let (whole, each) = (figure(Span(first, last)), Vec::from_iter(each).join(" "));
        format!("The device, {what}: {whole:.digits$}; in each {step} s: {each}")
    };
    vec![
        line("MB/s written by all its users", 0, |it| it.mb_s(SECTORS_WRITTEN)),
        line("MB/s read", 0, |it| it.mb_s(SECTORS_READ)),
        line("MB/s discarded", 0, |it| it.mb_s(SECTORS_DISCARDED)),
        line("% of the time busy", 0, |it| it.per_s(BUSY_MS) / 10.0),
        line("mean wait of a write in ms", 1, |it| it.mean_ms(WRITE_MS, WRITES)),
        line("mean wait of a flush in ms", 1, |it| it.mean_ms(FLUSH_MS, FLUSHES)),
    ]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_second_of_the_device_shows_in_its_throughput_and_its_waits() {
        let lines = [
            "9 0 9 9 1000 0 1000000 5000 0 7000 0",
            "9 0 9 9 1100 0 1600000 5200 0 7500 0",
            "9 0 9 9 1110 0 1700000 6200 0 8500 0",
        ];
        let readings = (0..).zip(lines).map(|(s, line)| Reading::parse(s * READ_EVERY, line));
        let notes = describe(&Vec::from_iter(readings));
        assert!(notes[0].ends_with("users: 179; in each 1 s: 307 51"), "{notes:?}");
        assert!(notes[3].ends_with("busy: 75; in each 1 s: 50 100"), "{notes:?}");
        assert!(notes[4].ends_with("ms: 10.9; in each 1 s: 2.0 100.0"), "{notes:?}");
    }
}
