//! Averages and peaks that forget.

use chunkcast_wire::Time;

/// The seconds over which a load is averaged. A port's crowd changes in about this time.
pub const MEMORY: f64 = 0.2;

/// A value that falls to 1/e of itself in each `memory` seconds.
#[derive(Clone, Copy, Default)]
pub struct Fading {
    value: f64,
    pub changed_at: Time,
}

impl Fading {
    pub fn at(self, now: Time, memory: f64) -> f64 {
        self.value * (-(now - self.changed_at).as_secs_f64() / memory).exp()
    }

    /// Counts `amount`, which makes the value an amount a second.
    pub fn add(&mut self, now: Time, amount: f64, memory: f64) {
        *self = Fading { value: self.at(now, memory) + amount / memory, changed_at: now };
    }

    pub fn scale(&mut self, factor: f64) {
        self.value *= factor;
    }

    /// Takes `value` if it is higher, which makes this the recent peak.
    pub fn raise(&mut self, now: Time, value: f64, memory: f64) {
        *self = Fading { value: self.at(now, memory).max(value), changed_at: now };
    }
}

/// Moves `mean` the part `weight` of the way to `value`.
pub fn blend(mean: &mut f64, value: f64, weight: f64) {
    *mean += (value - *mean) * weight.min(1.0);
}
