//! How fast replies have come of late, and the window and the streams that this calls for.

use std::time::Duration;

use chunkcast_wire::Time;

const MEMORY_MS: u64 = 50;
const MEMORY: Duration = Duration::from_millis(MEMORY_MS);
/// The window is what came in about one [`MEMORY`], within these bounds.
pub const WINDOW_BYTES_MIN: u64 = 64 << 20;
const WINDOW_BYTES_MAX: u64 = 512 << 20;
/// One stream is encrypted by one thread, at 1 to 2 GB/s. A holder gets another for each part of its
/// rate that is well below that, so streams are added until something else is the limit. A reader
/// thus has no more further streams than its whole rate pays for, however many servers it reads from.
const BYTES_PER_S_FOR_A_STREAM: f64 = 500e6;
const STREAMS_PER_HOLDER_MAX: u8 = 16;

/// Bytes count for less by a factor of e with each `SPAN_MS`.
#[derive(Clone, Copy, Default)]
pub struct Rate<const SPAN_MS: u64 = MEMORY_MS> {
    recent_bytes: f64,
    at: Time,
}

impl<const SPAN_MS: u64> Rate<SPAN_MS> {
    pub fn count(&mut self, now: Time, bytes: u32) {
        *self = Rate { recent_bytes: self.recent_bytes(now) + f64::from(bytes), at: now };
    }

    /// At a steady rate, what came in one span.
    pub fn recent_bytes(&self, now: Time) -> f64 {
        self.recent_bytes
            * (-(now - self.at).div_duration_f64(Duration::from_millis(SPAN_MS))).exp()
    }
}

impl Rate {
    pub fn window_bytes(&self, now: Time) -> u64 {
        (self.recent_bytes(now) as u64).clamp(WINDOW_BYTES_MIN, WINDOW_BYTES_MAX)
    }

    pub fn streams(&self, now: Time) -> u8 {
        let bytes_per_s = self.recent_bytes(now) / MEMORY.as_secs_f64();
        ((1.0 + bytes_per_s / BYTES_PER_S_FOR_A_STREAM) as u8).min(STREAMS_PER_HOLDER_MAX)
    }
}
