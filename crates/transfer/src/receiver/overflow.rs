//! What a port's losses say about the buffer in front of it.
//!
//! A switch gives a fast port far less than a round trip of buffer, so the queue overflows long before
//! the delay looks serious. The port therefore learns the *depth*: how long packets queue while others
//! are dropped. The controller then keeps the queue under that.

use chunkcast_wire::Time;

use crate::fading::{Fading, MEMORY, blend};

/// A gap is overflow if random loss would make one so long with less than this chance.
const CHANCE_OF_GAP: f64 = 1e-3;
/// The depth is the mean of about so many overflows. The few gaps of one outage then move it little.
const DEPTH_SAMPLES: f64 = 8.0;
/// Loss is steady if there are so many gaps in so many packets, or gaps in so many separate round trips
/// within [`MEMORY`]. Outages alone leave fewer.
const STEADY_GAPS: (f64, f64) = (4.0, 1024.0);
const STEADY_GAP_TRIPS: f64 = 4.0;

/// What a run shows to be lost. Pieces that were only overtaken had been counted, and are taken back.
#[derive(Clone, Copy, Default)]
pub struct Losses {
    pub skipped: u32,
    pub overtaken: u32,
    /// Later data has overtaken them, and not just an offer.
    pub is_reordered: bool,
}

#[derive(Default)]
pub struct Overflow {
    /// The part of the packets that follow a gap, and how many packets that is the mean of.
    gaps: f64,
    packets: f64,
    /// How many round trips a second have a gap.
    lossy_trips: Fading,
    /// In seconds, and when the buffer last overflowed.
    depth: Option<(f64, Time)>,
}

impl Overflow {
    /// Takes a run of so many packets. Returns whether the gap before it is too long for chance.
    pub fn on_run(&mut self, now: Time, packets: f64, losses: Losses, round_trip: f64) -> bool {
        let gaps = f64::from(losses.skipped.min(1)) - f64::from(losses.overtaken.min(1));
        self.packets = (self.packets + packets).min(STEADY_GAPS.1);
        blend(&mut self.gaps, gaps / packets, packets / self.packets);
        if gaps > 0.0 && (now - self.lossy_trips.changed_at).as_secs_f64() > 2.0 * round_trip {
            self.lossy_trips.add(now, 1.0, MEMORY);
        }
        losses.skipped >= 2 && self.gaps.max(0.0).powf((losses.skipped - 1).into()) < CHANCE_OF_GAP
    }

    /// Takes the queueing of the run behind such a gap. A depth beyond `deepest` is of no interest.
    pub fn on_overflow(&mut self, now: Time, queueing: f64, deepest: f64) {
        let mut depth = self.depth(now).min(deepest);
        blend(&mut depth, queueing, 1.0 / DEPTH_SAMPLES);
        self.depth = Some((depth.max(deepest / 1024.0), now));
    }

    /// The seconds of queueing that the buffer holds. Other ports share the buffer and may give it back,
    /// so the depth grows for as long as nothing overflows.
    pub fn depth(&self, now: Time) -> f64 {
        let grown = |(depth, at): (f64, Time)| depth * ((now - at).as_secs_f64() / MEMORY).exp();
        self.depth.map_or(f64::INFINITY, grown)
    }

    /// Whether packets are lost all the time, and not just in an outage now and then.
    pub fn is_steady(&self, now: Time) -> bool {
        self.gaps * self.packets > STEADY_GAPS.0
            || self.lossy_trips.at(now, MEMORY) * MEMORY > STEADY_GAP_TRIPS
    }
}
