//! How long one disk would take for one more chunk, so that writes can pass a slow one by.

use std::time::Duration;

use chunkcast_wire::{DiskClass, SerialMap, Time};

/// A disk is passed by once its forecast is this many times another's, and more than a hiccup longer.
const TOLERATED: f64 = 1.5;
const HICCUP: Duration = Duration::from_millis(20);
/// The usual pace is that of about this many bytes.
const REMEMBERED_BYTES: f64 = 16e6;
/// The least that a chunk counts for in that.
const LEAST_BYTES: u64 = 256 << 10;

#[derive(Default)]
pub struct Forecast {
    pub class: DiskClass,
    /// By their tags: when each write was given, its size, and its cost together with the queue before it.
    open: SerialMap<(Time, u64, u64)>,
    queued_bytes: u64,
    /// The usual seconds for each byte of that cost. `None` until the disk has finished a write.
    pace: Option<f64>,
    finished_at: Time,
}

impl Forecast {
    /// The queue, and what a disk of this class writes in the time of its syncs.
    fn cost(&self) -> u64 {
        self.queued_bytes + if self.class == DiskClass::Hard { 16 << 20 } else { 1 << 20 }
    }

    pub fn on_write(&mut self, now: Time, tag: u64, bytes: u64) {
        self.pace = self.pace(now).filter(|_| self.open.is_empty()).or(self.pace);
        if self.open.is_empty() {
            self.finished_at = now;
        }
        self.queued_bytes += bytes;
        self.open.insert(tag, (now, bytes, self.cost()));
    }

    /// For any job, though only writes count.
    pub fn on_done(&mut self, now: Time, tag: u64) {
        let Some((since, bytes, cost)) = self.open.remove(tag) else { return };
        let sample = (now - since).as_secs_f64() / cost as f64;
        let weight = (bytes.max(LEAST_BYTES) as f64 / REMEMBERED_BYTES).min(1.0);
        self.pace = Some(self.pace.map_or(sample, |pace| pace + weight * (sample - pace)));
        self.queued_bytes -= bytes;
        self.finished_at = now;
    }

    /// A disk that has slowed down shows it before it finishes anything. An idle one is trusted twice as
    /// much every few seconds, or it could never show that it has recovered.
    fn pace(&self, now: Time) -> Option<f64> {
        match self.open.first() {
            Some((_, &(since, _, cost))) => {
                Some(((now - since).as_secs_f64() / cost as f64).max(self.pace.unwrap_or(0.0)))
            }
            None => Some(self.pace? * (-(now - self.finished_at).as_secs_f64() / 4.0).exp2()),
        }
    }

    fn seconds(&self, now: Time) -> f64 {
        let waited = self.open.first().map_or(Duration::ZERO, |(_, &(since, ..))| now - since);
        (self.pace(now).unwrap_or(0.0) * self.cost() as f64).max(waited.as_secs_f64())
    }

    pub fn is_far_behind(&self, now: Time, other: &Forecast) -> bool {
        let hiccup = HICCUP.max(self.class.cycle() / 4);
        self.seconds(now) > TOLERATED * other.seconds(now) + hiccup.as_secs_f64()
    }
}
