//! The one token bucket through which everything that a writer emits must pass.

use std::collections::VecDeque;
use std::time::Duration;

use chunkcast_wire::send_lanes::{FULL_BYTES, MAX_LANES};
use chunkcast_wire::{
    Addr, Burst, Control, DATA_OVERHEAD_BYTES, KeyId, NetOut, Stamp, Time, codec,
};

use crate::{LEAST_BURST_BYTES, MOST_STAMP_LEAD};

/// Depth and debt together stay under the promised 256 KiB.
const MOST_DEPTH_BYTES: f64 = 192.0 * 1024.0;
/// The rate bound is promised over windows of this length.
const WINDOW_SECONDS: f64 = 0.1;
/// Control packets borrow this much, so that they do not wait behind data.
const MOST_DEBT_BYTES: f64 = 16.0 * 1024.0;
/// The bucket makes up for a process that wakes this late.
const DEPTH_SECONDS: f64 = 0.002;
/// Packets bunch up on their way, and the bound should hold wherever it is measured. Also, a bound
/// equal to the link's rate would never let the link's queue drain.
const PART_OF_BOUND: f64 = 0.985;
/// Control packets beyond this are dropped. The network may do so too, and all are repeated.
const MAX_WAITING: usize = 4096;
/// The load is averaged over about this long.
const LOAD_MEMORY: Duration = Duration::from_millis(100);

pub struct TokenBucket {
    /// Wire bytes a second.
    rate: f64,
    depth: f64,
    tokens: f64,
    filled_at: Time,
    /// When a link as fast as the bound would have sent all the data that it has been given.
    link_free_at: Time,
    /// The part of the bound that data had lately used, and when that was.
    load: (f64, Time),
    waiting: VecDeque<(Addr, Control, usize)>,
    scratch: Vec<u8>,
}

/// At 100 Gb/s the usual bucket lasts 15 µs, which is less than a turn of the event loop, and too
/// little to be handed to a sending lane. But at such rates the margin that [`PART_OF_BOUND`]
/// leaves in each window is megabytes. Half of it pays for a deeper bucket, and for all that the
/// lanes could let go at once. Below about 55 Gb/s this gives less than the usual depth.
fn depth_within_margin(rate: f64) -> f64 {
    let margin = rate * (1.0 - PART_OF_BOUND) * WINDOW_SECONDS;
    // A full lane may be given one more bucketful.
    let lanes = MAX_LANES as f64;
    (margin / 2.0 - lanes * FULL_BYTES as f64) / (lanes + 1.0)
}

impl TokenBucket {
    pub fn new(bound_bits: Option<u64>, mtu: usize) -> TokenBucket {
        let rate =
            bound_bits.map_or(f64::INFINITY, |bits| bits.max(8) as f64 / 8.0 * PART_OF_BOUND);
        let depth = (rate * DEPTH_SECONDS)
            .max(2.0 * LEAST_BURST_BYTES.max(mtu as f64))
            .min(MOST_DEPTH_BYTES.max(depth_within_margin(rate)));
        let (waiting, scratch) = (VecDeque::new(), Vec::new());
        TokenBucket {
            rate,
            depth,
            tokens: depth,
            filled_at: Time::ZERO,
            link_free_at: Time::ZERO,
            load: (0.0, Time::ZERO),
            waiting,
            scratch,
        }
    }

    pub fn rate(&self) -> f64 {
        self.rate
    }

    /// The part of the bound that data has lately used.
    pub fn load(&self, now: Time) -> f64 {
        let (load, at) = self.load;
        load * (-(now - at).div_duration_f64(LOAD_MEMORY)).exp()
    }

    pub fn control(&mut self, now: Time, to: Addr, control: Control, net: &mut NetOut) {
        if self.rate.is_infinite() {
            return net.control(to, KeyId::default(), control);
        }
        if self.waiting.len() < MAX_WAITING {
            self.scratch.clear();
            codec::encode_into(&control, &mut self.scratch);
            self.waiting.push_back((to, control, self.scratch.len() + DATA_OVERHEAD_BYTES));
        }
        self.flush(now, net);
    }

    /// Sends the control packets that may go. If some must wait, returns until when.
    pub fn flush(&mut self, now: Time, net: &mut NetOut) -> Option<Time> {
        while let Some(&(_, _, bytes)) = self.waiting.front() {
            let at = self.holds_at(now, bytes as f64 - MOST_DEBT_BYTES);
            if at > now {
                return Some(at);
            }
            let (to, control, _) = self.waiting.pop_front()?;
            self.tokens -= bytes as f64;
            net.control(to, KeyId::default(), control);
        }
        None
    }

    /// When a burst of this many wire bytes may go.
    pub fn burst_at(&mut self, now: Time, wire_bytes: usize) -> Time {
        self.holds_at(now, wire_bytes as f64)
    }

    /// The stamp for the next burst: when it will leave our own link. Receivers would otherwise take
    /// our queue, which fills whenever the bucket is spent at once, for one of their own.
    pub fn stamp(&self, now: Time) -> Stamp {
        Stamp::of(self.link_free_at.clamp(now, now + MOST_STAMP_LEAD))
    }

    /// Drops the tokens that gathered before `due`, when there was nothing to send. Spending them
    /// at once would only build a queue.
    pub fn forgo_idle_time(&mut self, now: Time, due: Time, wire_bytes: usize) {
        if self.rate.is_finite() {
            self.holds_at(now, 0.0);
            self.tokens =
                self.tokens.min(2.0 * wire_bytes as f64 + (now - due).as_secs_f64() * self.rate);
        }
    }

    /// Returns the burst's wire bytes.
    pub fn burst(&mut self, now: Time, to: Addr, burst: Burst, net: &mut NetOut) -> usize {
        let bytes = burst.payload.len();
        let wire_bytes = bytes + bytes.div_ceil(burst.piece_bytes.into()) * DATA_OVERHEAD_BYTES;
        self.tokens -= wire_bytes as f64;
        let sending = Duration::from_secs_f64(wire_bytes as f64 / self.rate * PART_OF_BOUND);
        self.link_free_at = self.link_free_at.max(now) + sending;
        self.load = (self.load(now) + sending.div_duration_f64(LOAD_MEMORY), now);
        net.burst(to, burst);
        wire_bytes
    }

    fn holds_at(&mut self, now: Time, tokens: f64) -> Time {
        if self.rate.is_infinite() {
            return now;
        }
        self.tokens =
            self.depth.min(self.tokens + (now - self.filled_at).as_secs_f64() * self.rate);
        self.filled_at = self.filled_at.max(now);
        now + Duration::from_nanos(((tokens - self.tokens) / self.rate * 1e9).ceil() as u64)
    }
}
