//! The rate controller: how fast the path into this server may be driven, and each writer's share.
//!
//! A chunk is over too soon for its writer to find the right rate, and only a server sees all the
//! writers that compete for its port. So the server computes an explicit rate and tells them, as a
//! router does in RCP (Dukkipati and McKeown, "Why Flow-Completion Time Is the Right Metric for
//! Congestion Control", 2006). There are three parts:
//!
//! 1. The **rate limit** estimates what the path carries for all writers together. While a queue
//!    stands, that is simply the rate at which data arrives. Otherwise the limit follows additive
//!    increase and multiplicative decrease (Chiu and Jain, 1989) with a small step for each lost
//!    packet, as in Scalable TCP (Kelly, 2003). Small steps keep the servers behind one uplink from
//!    all backing off at once, and the additive term brings their shares together.
//! 2. The **fair share** divides the limit among the writers. What some of them cannot use, because
//!    they are held back elsewhere, is offered to the others.
//! 3. The **drain** holds the shares below that for as long as it takes to empty a standing queue.
//!
//! `journal/decisions/congestion-control.md` has the measurements behind the constants. Rates are in wire
//! bytes a second.

mod signal;
#[cfg(test)]
mod tests;
mod trial;

use std::time::Duration;

use chunkcast_wire::Time;

use self::signal::{CongestionSignal, PathMonitor};
use super::controller::{Controller, Sample, Usage};
use crate::LEAST_BURST_BYTES;

const LEAST_RATE: f64 = 64e3;
/// A report carries this as "no limit".
const MOST_RATE: f64 = 1e13;
/// The first limit of a port whose rate is not configured.
const INITIAL_RATE: f64 = 12.5e6;
/// The first limit of any other port is this part of its rate, as the path may be narrower.
const INITIAL_PART_OF_LINK: f64 = 0.25;
/// Until the first congestion, the limit stays this many times above the rate, as in BBR's startup.
const STARTUP_GAIN: f64 = 3.0;
/// Loss ends the startup once it has brought the limit under this multiple of the rate.
const STARTUP_EXIT: f64 = 2.0;
/// Writers that all begin at once send their prefixes unasked. So loss in this many intervals after a
/// silence does not end the startup, and its floor is their own rate and not that of the silence.
const UNPACED_INTERVALS: u32 = 2;
const RATE_MEMORY_SECONDS: f64 = 0.2;

/// A queue must stand for this many intervals. One may be a process that did not run.
const STANDING_INTERVALS: u32 = 2;
/// A measured capacity of at least this part of the limit is averaged with it, as both are noisy.
const NEAR_THE_LIMIT: f64 = 0.7;
/// Loss never cuts the limit under this part of what still arrives. Losses show late, so they go on
/// for a while after a cut that was deep enough.
const DECREASE_FLOOR: f64 = 0.8;
/// Each excess loss takes about this part off the limit's height above that floor, and each loss
/// that was tolerated but did not happen adds as much.
const LOSS_GAIN: f64 = 0.2;
/// The height grows no faster than this, or a port with many packets a second would outrun the news
/// of its own queue.
const MOST_GAIN_PER_SECOND: f64 = 2.0;
/// What the share of each writer that is held back gains in a second while the bottleneck is busy.
const ADDITIVE_INCREASE: f64 = 30e3;
/// The limit counts as used while it is under this multiple of the rate. One that is not used is not
/// raised for lack of loss, which says nothing about it (RFC 7661).
const USED_WITHIN: f64 = 1.5;
/// How fast a limit that is used grows while no queue shows: by these parts for each packet and for
/// each second, each within a bound for one interval.
const PROBE_PER_PACKET: f64 = 0.002;
const MOST_PROBE_PACKETS: f64 = 50.0;
const PROBE_PER_SECOND: f64 = 6.0;
const MOST_PROBE_SECONDS: f64 = 0.2;
/// Behind a shallow buffer, growth raises the loss at which it and the cuts balance. So there it is only
/// this times the geometric mean of packets and seconds, which helps a slow port more than a fast one.
const SHALLOW_PROBE: f64 = 0.04;
/// Losses are many there, and scatter the ports' limits. This brings them together within seconds.
const SHALLOW_ADDITIVE_INCREASE: f64 = 10.0 * ADDITIVE_INCREASE;
/// A limit that no congestion confirms grows by this part in a second, so that a slow link that has
/// been mended comes back into use although writers avoid it.
const EXPIRY_PER_SECOND: f64 = 0.25;
/// Between these times since the last congestion, that growth speeds up with the square of the time.
const EXPIRY_SECONDS: (f64, f64) = (1.0, 4.0);

/// The part of the limit that the shares aim to fill.
const TARGET_LOAD: f64 = 0.98;
/// The shares may add up to this many times the limit, while most of them go unused.
const MOST_OVERBOOKING: f64 = 8.0;
const OVERBOOKING_GAIN: f64 = 0.1;
/// What is left of the overbooking after an interval with a standing queue.
const OVERBOOKING_DECREASE: f64 = 0.94;
/// A writer that is held back sends at its share, give or take this factor.
const PACING_SLACK: f64 = 1.1;

/// Shares shrink by this part for each allowed length of queue, from half of that length on.
const DRAIN_GAIN: f64 = 0.12;
const DRAIN_FROM: f64 = 0.5;
const LEAST_DRAIN_FACTOR: f64 = 0.5;
/// If a queue outlasts this many intervals, shares also shrink by a factor in each further one.
const BACKOFF_AFTER_INTERVALS: u32 = 8;
const BACKOFF_DECREASE: f64 = 0.95;
const LEAST_BACKOFF_FACTOR: f64 = 0.125;
/// How fast both factors return to 1. A port that is held far down has few intervals, so time counts too.
const RELEASE_PER_INTERVAL: f64 = 0.1;
const RELEASE_PER_SECOND: f64 = 2.0;

/// Loss is steady from this fraction of the recent packets on. Outages alone stay under it.
const STEADY_LOSS: f64 = 0.0075;

/// The wait expected at our own port is worked out for a load of at most this.
const MOST_MODELLED_LOAD: f64 = 0.9;

pub struct RateController {
    path: PathMonitor,
    limit: RateLimit,
    drain: Drain,
    writers: usize,
    /// The sum of all shares, as a multiple of the limit.
    overbooking: f64,
    share: f64,
    /// How many intervals in a row have had a standing queue.
    standing_intervals: u32,
}

impl RateController {
    pub fn new(link_bits: Option<u64>) -> RateController {
        let limit = RateLimit::new(link_bits);
        RateController {
            path: PathMonitor::new(limit.link),
            share: limit.value,
            limit,
            drain: Drain { proportional: 1.0, backoff: 1.0 },
            writers: 0,
            overbooking: 1.0,
            standing_intervals: 0,
        }
    }

    /// `lost` counts the pieces that this one skipped.
    fn on_packet(&mut self, now: Time, wire_bytes: usize, delay_us: Option<u32>, lost: u32) {
        if let Some(signal) = self.path.on_packet(now, wire_bytes, delay_us, lost) {
            self.on_signal(&signal);
        }
    }

    fn on_signal(&mut self, signal: &CongestionSignal) {
        self.standing_intervals =
            if signal.standing_queue > 1.0 { self.standing_intervals.saturating_add(1) } else { 0 };
        let held_back_writers = (self.limit.value / self.share).min(self.writers as f64);
        self.limit.update(signal, self.standing_intervals, held_back_writers);
        self.follow_trial();
        self.update_overbooking(signal);
        self.drain.update(signal, self.standing_intervals);
        self.path.expect_wait(self.limit.wait_at_own_port());
        self.update_share();
    }

    fn follow_trial(&mut self) {
        let (trial, limit) = (&mut self.path.trial, &mut self.limit);
        let cleared_rate = trial.take_cleared_rate();
        if self.standing_intervals >= STANDING_INTERVALS {
            trial.restart();
        } else {
            limit.value = limit.value.max(cleared_rate.min(limit.link));
        }
        trial.is_limited = limit.value < USED_WITHIN * limit.smoothed_rate;
    }

    /// Only the fastest transfers are held back by us, so the share that would fill the port is their
    /// rate, scaled by how far the port is from full. Starting from what they really send, and not
    /// from the last share, keeps the overbooking from winding up while nobody uses it.
    fn update_overbooking(&mut self, signal: &CongestionSignal) {
        let writers = self.writers.max(1) as f64;
        let in_use = PACING_SLACK * signal.fastest_rate * writers / self.limit.value;
        let wanted = in_use.min(self.overbooking) * TARGET_LOAD * self.limit.value / signal.rate;
        if wanted.is_finite() {
            let error = wanted - self.overbooking;
            self.overbooking += OVERBOOKING_GAIN * error.min(self.overbooking);
        }
        self.overbooking = self.overbooking.min(writers).min(MOST_OVERBOOKING);
        if self.standing_intervals > 0 {
            self.overbooking *= OVERBOOKING_DECREASE;
        }
        self.overbooking = self.overbooking.max(TARGET_LOAD);
    }

    fn update_share(&mut self) {
        let part = (self.overbooking / self.writers.max(1) as f64).min(1.0);
        self.share = (self.limit.value * part * self.drain.factor()).max(LEAST_RATE);
    }
}

impl Controller for RateController {
    fn on_run(&mut self, now: Time, run: &Sample, usage: &mut Usage) {
        let wire_bytes = run.wire_bytes / run.packets.max(1) as usize;
        for n in 0..run.packets {
            self.on_packet(now, wire_bytes, run.delay_us, if n == 0 { run.skipped } else { 0 });
            if n < run.overtaken {
                self.path.note_overtaken();
            }
            self.path.note_lateness(run.in_hosts_us.saturating_add(run.delay_us.unwrap_or(0)));
            if run.is_blind {
                self.path.note_blind();
            }
        }
        self.path.attribute(usage, run.wire_bytes);
    }

    fn on_stray_packet(&mut self, now: Time, wire_bytes: usize, skipped: u32) {
        self.on_packet(now, wire_bytes, None, skipped);
    }

    fn on_offer(&mut self, jitter_us: u32, lost: u32) {
        self.path.on_offer(jitter_us, lost);
    }

    fn on_time(&mut self, now: Time) {
        if let Some(signal) = self.path.on_time(now) {
            self.on_signal(&signal);
        }
    }

    fn set_writers(&mut self, writers: usize) {
        self.writers = writers;
        self.update_share();
    }

    fn share(&self) -> f64 {
        self.share
    }

    fn capacity(&self) -> f64 {
        if self.limit.in_startup { self.limit.link } else { self.limit.value }
    }

    fn load(&self) -> f64 {
        self.limit.smoothed_rate / self.capacity()
    }

    fn queueing(&self) -> Duration {
        self.path.peak_delay()
    }

    fn loses_steadily(&self) -> bool {
        self.path.trial.recent_loss() > STEADY_LOSS
    }
}

/// The estimate of what the path carries for all writers together.
struct RateLimit {
    value: f64,
    /// The port's configured rate, or infinity.
    link: f64,
    /// No congestion has been seen yet, so the value is only how far we have got.
    in_startup: bool,
    smoothed_rate: f64,
    previous_rate: f64,
    /// The intervals that have ended since the last that had no data.
    intervals_with_data: u32,
    seconds_since_congestion: f64,
}

impl RateLimit {
    fn new(link_bits: Option<u64>) -> RateLimit {
        let link = link_bits.map(|bits| (bits as f64 / 8.0).max(LEAST_RATE));
        RateLimit {
            value: link.map_or(INITIAL_RATE, |link| INITIAL_PART_OF_LINK * link),
            link: link.unwrap_or(f64::INFINITY),
            in_startup: true,
            smoothed_rate: 0.0,
            previous_rate: 0.0,
            intervals_with_data: 0,
            seconds_since_congestion: f64::INFINITY,
        }
    }

    fn update(&mut self, signal: &CongestionSignal, standing_intervals: u32, writers: f64) {
        let gain = (signal.seconds / RATE_MEMORY_SECONDS).min(1.0);
        self.smoothed_rate += gain * (signal.rate - self.smoothed_rate);
        // The smoothed rate lags behind a sudden load, which two intervals in a row confirm.
        let rate = self.smoothed_rate.max(signal.rate.min(self.previous_rate));
        self.intervals_with_data =
            if signal.rate > 0.0 { self.intervals_with_data.saturating_add(1) } else { 0 };
        let lost_too_many = signal.excess_losses > 0.0;
        let is_unpaced_loss =
            lost_too_many && self.in_startup && self.intervals_with_data <= UNPACED_INTERVALS;
        let rate = if is_unpaced_loss { rate.max(signal.rate) } else { rate };
        // What the path loses by itself was sent too. Only a limit that is far down counts it, since
        // overflow that is mistaken for such loss would otherwise raise the limit further.
        let lost = if self.value < INITIAL_RATE { signal.random_loss } else { 0.0 };
        let is_used = self.value * (1.0 - lost) < USED_WITHIN * rate;

        if standing_intervals >= STANDING_INTERVALS {
            self.on_standing_queue(signal.rate.max(self.previous_rate));
        } else if lost_too_many || ((signal.busy || signal.shallow) && is_used) {
            self.follow_loss(signal, rate, writers);
            self.in_startup |= is_unpaced_loss;
        }
        if standing_intervals > 0 || ((signal.busy || signal.shallow) && lost_too_many) {
            self.seconds_since_congestion = 0.0;
        } else {
            self.seconds_since_congestion += signal.seconds;
        }
        // Loss with no queue has had its cut, which is all that it can justify: it may be the path's
        // own and not yet known as that, and a port that stays far down is slow to learn it.
        let loss_may_be_random = !signal.busy && !self.in_startup;
        if standing_intervals == 0 && (!lost_too_many || loss_may_be_random) {
            self.probe(signal, is_used);
        }
        self.value = self.value.clamp(LEAST_RATE, self.link.min(MOST_RATE));
        self.previous_rate = signal.rate;
    }

    /// While a queue stands anywhere upstream, what arrives is all that the path carries.
    fn on_standing_queue(&mut self, rate: f64) {
        let is_near = (NEAR_THE_LIMIT..1.0).contains(&(rate / self.value));
        self.value = if is_near { self.value.midpoint(rate) } else { rate };
        self.smoothed_rate = self.smoothed_rate.min(rate);
        self.in_startup = false;
    }

    /// Moves the limit towards the rate at which the loss is just what is tolerated.
    fn follow_loss(&mut self, signal: &CongestionSignal, rate: f64, writers: f64) {
        let floor = (DECREASE_FLOOR * rate).min(self.value);
        let factor =
            (-LOSS_GAIN * signal.excess_losses).min(MOST_GAIN_PER_SECOND * signal.seconds).exp();
        self.value = floor + (self.value - floor) * factor;
        let increase = if signal.shallow { SHALLOW_ADDITIVE_INCREASE } else { ADDITIVE_INCREASE };
        self.value += increase * writers * signal.seconds;
        if self.in_startup && signal.excess_losses > 0.0 && self.value < STARTUP_EXIT * rate {
            self.in_startup = false;
            self.seconds_since_congestion = 0.0;
        }
    }

    /// Looks for more capacity, after an interval with no sure sign of congestion.
    fn probe(&mut self, signal: &CongestionSignal, is_used: bool) {
        let (expires_after, fastest_after) = EXPIRY_SECONDS;
        let is_idle = !signal.busy && !signal.shallow;
        if self.in_startup {
            // Cuts must get time to add up, or moderate loss would never end the startup.
            if is_idle || self.seconds_since_congestion > RATE_MEMORY_SECONDS {
                self.value = self.value.max(STARTUP_GAIN * signal.rate);
            }
        } else if is_idle || self.seconds_since_congestion > expires_after {
            let age = self.seconds_since_congestion.clamp(expires_after, fastest_after);
            self.value *= 1.0 + EXPIRY_PER_SECOND * age.powi(2) * signal.seconds;
        }
        if is_used && !signal.busy {
            let packets = signal.packets.min(MOST_PROBE_PACKETS);
            let seconds = signal.seconds.min(MOST_PROBE_SECONDS);
            self.value *= 1.0
                + if signal.shallow {
                    SHALLOW_PROBE * (packets * seconds).sqrt()
                } else {
                    PROBE_PER_PACKET * packets + PROBE_PER_SECOND * seconds
                };
        }
        // Writers send past the limit of a server that they have left out for being slow. If all of
        // that arrives unharmed, the server is slow no longer.
        self.value = self.value.max(DECREASE_FLOOR * self.smoothed_rate);
    }

    /// The mean wait at our own port under its present load, or 0 if its rate is not configured.
    /// This is the Pollaczek-Khinchine formula for an M/D/1 queue.
    fn wait_at_own_port(&self) -> f64 {
        let load = (self.smoothed_rate / self.link).min(MOST_MODELLED_LOAD);
        load / (2.0 * (1.0 - load)) * LEAST_BURST_BYTES / self.link
    }
}

/// Two factors on every share, which empty a standing queue.
struct Drain {
    /// Falls in proportion to the queue's length.
    proportional: f64,
    /// Falls while that is not enough. Writers that each send one small chunk at a time are never
    /// counted together, so each of them is offered the whole limit.
    backoff: f64,
}

impl Drain {
    fn update(&mut self, signal: &CongestionSignal, standing_intervals: u32) {
        let release = RELEASE_PER_INTERVAL + RELEASE_PER_SECOND * signal.seconds;
        let wanted = 1.0 - DRAIN_GAIN * (signal.standing_queue - DRAIN_FROM);
        self.proportional = wanted.clamp(LEAST_DRAIN_FACTOR, 1.0).min(self.proportional + release);
        let lasts = standing_intervals > BACKOFF_AFTER_INTERVALS;
        self.backoff *= if lasts { BACKOFF_DECREASE } else { 1.0 + release };
        self.backoff = self.backoff.clamp(LEAST_BACKOFF_FACTOR, 1.0);
    }

    fn factor(&self) -> f64 {
        self.proportional * self.backoff
    }
}
