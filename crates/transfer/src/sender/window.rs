//! A TCP-like window for each server, as pgmcc keeps one for its worst receiver.
//!
//! A transfer obeys the tightest window of its pace set, whose owner is thus pgmcc's *acker*. A
//! chunk is too short for a window to settle, so the writer keeps it between transfers.

const FIRST_PIECES: f64 = 10.0;
/// Under one piece a window is only a pace. Dozens of transfers may share a few packets of buffer.
const LEAST_PIECES: f64 = 0.005;
/// Up to this size, the window grows by this part of itself for each piece acknowledged.
const SMALL_PIECES: f64 = 7.0;
const SMALL_GROWTH: f64 = 0.01;
const MOST_PIECES: f64 = 1024.0;
/// What is left of the window after a loss.
const DECREASE: f64 = 0.7;

#[derive(Clone, Copy)]
pub struct Window {
    pieces: f64,
    /// Slow start ends here.
    threshold: f64,
}

impl Window {
    pub const NEW: Window = Window { pieces: FIRST_PIECES, threshold: MOST_PIECES };

    /// `stride` is how many pieces the server acknowledges at a time. Less would never be answered.
    pub fn pieces(&self, stride: u32) -> u32 {
        (self.pieces as u32).max(stride)
    }

    /// Two windows a round trip, so that it binds only small ones; in bytes a second. Repairs obey this too.
    pub fn pace(&self, piece_bytes: u16, round_trip: std::time::Duration) -> f64 {
        2.0 * self.pieces * f64::from(piece_bytes) / round_trip.as_secs_f64()
    }

    /// Grows only while it is in use, so that a loss finds it no larger than the path has proved.
    pub fn on_acknowledged(&mut self, pieces: u32, in_flight: u32) {
        if self.pieces < 2.0 * f64::from(in_flight) {
            let growth = if self.pieces < self.threshold {
                1.0
            } else if self.pieces < SMALL_PIECES {
                SMALL_GROWTH * self.pieces
            } else {
                1.0 / self.pieces
            };
            self.pieces = (self.pieces + growth * f64::from(pieces)).min(MOST_PIECES);
        }
    }

    pub fn on_loss(&mut self) {
        self.pieces = (self.pieces * DECREASE).max(LEAST_PIECES);
        self.threshold = self.pieces;
    }
}
