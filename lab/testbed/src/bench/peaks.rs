//! Watches the kernel's counters of the writers' ports, for the most that each sends in a window.

use std::collections::{BTreeMap, VecDeque};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use chunkcast_check::Peak;
use chunkcast_wire::relay::Place;

use crate::bridge::Bridge;

const WINDOW: Duration = Duration::from_nanos(Peak::WINDOW_NS);
const SHORTEST_PAUSE: Duration = Duration::from_millis(1);
/// With many ports a reading is slow. The readings never take more than a twentieth of one core.
const PAUSE_PER_READING: u32 = 20;

/// A thread that reads the counters again and again.
pub struct PeakMeter {
    stop: mpsc::Sender<()>,
    thread: JoinHandle<Result<BTreeMap<u16, Readings>>>,
}

/// One counter's values within the last window, each with a time before it was read.
#[derive(Default)]
struct Readings {
    recent: VecDeque<(Instant, u64)>,
    peak_bytes: u64,
}

impl Readings {
    /// Two readings are compared only if both lie wholly within a window, so a meter that is held up
    /// finds too little and never too much.
    fn add(&mut self, (began, ended): (Instant, Instant), bytes: u64) {
        while self.recent.pop_front_if(|(at, _)| ended - *at > WINDOW).is_some() {}
        let oldest = self.recent.front().map_or(bytes, |&(_, oldest)| oldest);
        self.peak_bytes = self.peak_bytes.max(bytes.saturating_sub(oldest));
        self.recent.push_back((began, bytes));
    }
}

impl PeakMeter {
    pub fn start(bridge: Bridge) -> PeakMeter {
        let (stop, stopped) = mpsc::channel();
        let thread = std::thread::spawn(move || {
            let mut writers = BTreeMap::<u16, Readings>::new();
            loop {
                let (began, ports, ended) = (Instant::now(), bridge.counters()?, Instant::now());
                // A port that the kernel left out of its table reads as zero.
                for (place, port) in ports.into_iter().filter(|(_, it)| it.from_host_bytes > 0) {
                    if let Place::Writer(writer) = place {
                        let readings = writers.entry(writer).or_default();
                        readings.add((began, ended), port.from_host_bytes);
                    }
                }
                let pause = SHORTEST_PAUSE.max((ended - began) * PAUSE_PER_READING);
                if stopped.recv_timeout(pause) != Err(RecvTimeoutError::Timeout) {
                    return Ok(writers);
                }
            }
        });
        PeakMeter { stop, thread }
    }

    /// Each writer's number, and the most bytes that it was seen to send within a window.
    pub fn stop(self) -> Result<Vec<(u16, u64)>> {
        drop(self.stop);
        let writers = self.thread.join().map_err(|_| anyhow!("the meter of peaks panicked"))??;
        Ok(writers.into_iter().map(|(writer, readings)| (writer, readings.peak_bytes)).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reading_that_is_held_up_makes_no_false_peak() {
        let (start, mut readings) = (Instant::now(), Readings::default());
        let at = |ms| start + Duration::from_millis(ms);
        for (began, ended, bytes) in [(0, 1, 0), (90, 91, 90), (95, 300, 300), (310, 311, 310)] {
            readings.add((at(began), at(ended)), bytes);
        }
        assert_eq!(readings.peak_bytes, 90);
    }
}
