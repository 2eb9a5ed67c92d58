//! The one token bucket through which everything that a writer emits must pass.
//!
//! What has drawn its tokens may wait in a sending lane, or for the event loop, and a thread that has
//! stalled then sends it all at once. So tokens and unsent bytes together have a bound, the *room*.
//! Any span then sees at most the room, the debt, and the tokens that came within it.

use std::collections::VecDeque;
use std::time::Duration;

use chunkcast_wire::{
    Addr, Burst, Control, DATA_OVERHEAD_BYTES, KeyId, Message, NetOut, StreamId, StreamOp, Time,
    Transmit, codec,
};

use crate::LEAST_BURST_BYTES;

/// The rate bound is promised over windows of this length, with a burst of this size.
const WINDOW_SECONDS: f64 = 0.1;
const PROMISED_BURST_BYTES: f64 = 256.0 * 1024.0;
/// The depth that the promised burst pays for, at any rate.
const BASE_DEPTH_BYTES: f64 = 192.0 * 1024.0;
/// [`PART_OF_BOUND`] leaves a margin in each window, which at 100 Gb/s is 19 MB. These parts of it
/// pay for a bucket that outlasts a turn of the event loop, and for the room. The rest is for bunching.
const DEPTH_PART_OF_MARGIN: f64 = 0.5;
const ROOM_PART_OF_MARGIN: f64 = 0.75;
/// Control packets borrow this much, so that they do not wait behind data.
const MOST_DEBT_BYTES: f64 = 16.0 * 1024.0;
/// The bucket and the pacing make up for a process that wakes this late.
pub const MOST_CATCH_UP: Duration = Duration::from_millis(2);
/// Packets bunch up on their way, and the bound should hold wherever it is measured. Also, a bound
/// equal to the link's rate would never let the link's queue drain.
const PART_OF_BOUND: f64 = 0.985;
/// Control packets beyond this are dropped. The network may do so too, and all are repeated.
const MAX_WAITING: usize = 4096;
/// Messages on a stream have frames and the headers of TLS and TCP, and their answers must be
/// acknowledged. Each takes this many bytes for that, and one more for so many of its own.
const MESSAGE_OVERHEAD: (usize, usize) = (24, 4);
/// Those of one poll share a packet, which with its acknowledgement takes this many more.
const SEGMENT_OVERHEAD_BYTES: usize = 140;
/// What a client sends to open a stream: TCP's and TLS's handshakes, with its certificate.
const HANDSHAKE_BYTES: usize = 4096;
/// Lesser messages may be this far ahead of their half of the rate, so that many share a packet.
const LESSER_AHEAD: Duration = Duration::from_millis(25);
/// The load is averaged over about this long.
const LOAD_MEMORY: Duration = Duration::from_millis(100);

pub struct TokenBucket {
    /// Wire bytes a second.
    rate: f64,
    depth: f64,
    tokens: f64,
    room: f64,
    /// At least the wire bytes that have drawn tokens and have not reached the kernel.
    unsent: f64,
    are_lanes_busy: bool,
    filled_at: Time,
    message_at: Option<Time>,
    /// Lesser messages have used up their half of the rate until then.
    lesser_until: Time,
    /// The part of the bound that data had lately used, and when that was.
    load: (f64, Time),
    waiting: VecDeque<(Addr, Control, usize)>,
    scratch: Vec<u8>,
    /// What waits to leave on streams. Nothing but heartbeats adds to it meanwhile.
    held: VecDeque<(StreamId, StreamOp)>,
    /// The tokens that messages have drawn ahead, and that have not left yet.
    prepaid: usize,
}

impl TokenBucket {
    pub fn new(bound_bits: Option<u64>, mtu: usize) -> TokenBucket {
        let rate =
            bound_bits.map_or(f64::INFINITY, |bits| bits.max(8) as f64 / 8.0 * PART_OF_BOUND);
        let margin = rate * (1.0 - PART_OF_BOUND) * WINDOW_SECONDS;
        let depth = (rate * MOST_CATCH_UP.as_secs_f64())
            .max(2.0 * LEAST_BURST_BYTES.max(mtu as f64))
            .min(BASE_DEPTH_BYTES.max(DEPTH_PART_OF_MARGIN * margin));
        let (waiting, scratch) = (VecDeque::new(), Vec::new());
        TokenBucket {
            rate,
            depth,
            tokens: depth,
            room: PROMISED_BURST_BYTES - MOST_DEBT_BYTES + ROOM_PART_OF_MARGIN * margin,
            unsent: 0.0,
            are_lanes_busy: false,
            filled_at: Time::ZERO,
            message_at: None,
            lesser_until: Time::ZERO,
            load: (0.0, Time::ZERO),
            waiting,
            scratch,
            held: VecDeque::new(),
            prepaid: 0,
        }
    }

    /// Call at the start of each poll. What has left since the last may have left only just now, so it
    /// took up room until now.
    pub fn note_unsent(&mut self, now: Time, net: &NetOut) {
        if self.rate.is_finite() {
            self.holds_at(now, 0.0);
            let in_outbox: usize = net.transmits.iter().map(Transmit::wire_bytes).sum();
            self.unsent = (net.backlog.wire_bytes + in_outbox) as f64;
            self.are_lanes_busy = net.backlog.busy_lanes > 0;
        }
    }

    pub fn rate(&self) -> f64 {
        self.rate
    }

    /// The most bytes that tokens and the lanes' backlog may come to together.
    pub fn room(&self) -> f64 {
        self.room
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
            self.spend(bytes);
            net.control(to, KeyId::default(), control);
        }
        None
    }

    /// Draws the tokens for a message on a stream and returns how many, or says when it can.
    ///
    /// It goes before control packets, which could otherwise keep it waiting for ever: a write asks its
    /// holders again and again until the voter has answered.
    pub fn message(&mut self, now: Time, message: &Message) -> Result<usize, Time> {
        if self.rate.is_infinite() {
            return Ok(0);
        }
        let at = self.holds_at(now, -MOST_DEBT_BYTES);
        if at > now || !self.held.is_empty() {
            return Err(at.max(now + LESSER_AHEAD * u32::from(at <= now)));
        }
        let shared_bytes = if self.message_at == Some(now) { 0 } else { SEGMENT_OVERHEAD_BYTES };
        let bytes = stream_bytes(message) + shared_bytes;
        self.spend(bytes);
        (self.message_at, self.prepaid) = (Some(now), self.prepaid + bytes);
        Ok(bytes)
    }

    /// Charges all that is to leave on streams, and holds back what must wait. Returns until when.
    pub fn pass_streams(&mut self, now: Time, net: &mut NetOut) -> Time {
        if self.rate.is_infinite() {
            return Time::NEVER;
        }
        self.held.extend(net.stream_ops.drain(..));
        let mut last_stream = None;
        while let Some((stream, op)) = self.held.front() {
            let bytes = match op {
                StreamOp::Open(_) => HANDSHAKE_BYTES,
                StreamOp::Send(message) if last_stream.replace(*stream) == Some(*stream) => {
                    stream_bytes(message)
                }
                StreamOp::Send(message) => stream_bytes(message) + SEGMENT_OVERHEAD_BYTES,
                StreamOp::Close => SEGMENT_OVERHEAD_BYTES,
                StreamOp::Prioritize | StreamOp::Gather(_) => 0,
            };
            let (owed, at) =
                (bytes.saturating_sub(self.prepaid), self.holds_at(now, -MOST_DEBT_BYTES));
            if owed > 0 && at > now {
                return at;
            }
            self.prepaid -= bytes - owed;
            self.spend(owed);
            self.count_as_lesser(now, owed);
            net.stream_ops.extend(self.held.pop_front());
        }
        self.prepaid = 0;
        Time::NEVER
    }

    /// When there is room for messages that draw no tokens ahead, if there is none now.
    pub fn lesser_wait(&self, now: Time) -> Option<Time> {
        let for_held = if self.held.is_empty() { Duration::ZERO } else { LESSER_AHEAD };
        let wait = (self.lesser_until - (now + LESSER_AHEAD)).max(for_held);
        (!wait.is_zero()).then(|| now + wait)
    }

    fn count_as_lesser(&mut self, now: Time, bytes: usize) {
        self.lesser_until =
            self.lesser_until.max(now) + Duration::from_secs_f64(2.0 * bytes as f64 / self.rate);
    }

    /// The same for messages that together may take only half of the rate.
    pub fn lesser_message(&mut self, now: Time, message: &Message) -> Result<usize, Time> {
        if self.lesser_until > now + LESSER_AHEAD {
            return Err(now + (self.lesser_until - (now + LESSER_AHEAD)));
        }
        let bytes = self.message(now, message)?;
        self.count_as_lesser(now, bytes);
        Ok(bytes)
    }

    /// When a burst of this many wire bytes may go.
    pub fn burst_at(&mut self, now: Time, wire_bytes: usize) -> Time {
        self.holds_at(now, wire_bytes as f64)
    }

    /// Drops the tokens that gathered before `due`, when there was nothing to send. Spending them
    /// at once would only build a queue. A writer whose lanes are busy keeps them: it has not been idle,
    /// and its turns spend unevenly, since some find every lane full.
    pub fn forgo_idle_time(&mut self, now: Time, due: Time, wire_bytes: usize) {
        if self.rate.is_finite() && !self.are_lanes_busy {
            self.holds_at(now, 0.0);
            self.tokens =
                self.tokens.min(2.0 * wire_bytes as f64 + (now - due).as_secs_f64() * self.rate);
        }
    }

    /// Returns the burst's wire bytes.
    pub fn burst(&mut self, now: Time, to: Addr, burst: Burst, net: &mut NetOut) -> usize {
        let wire_bytes = burst.wire_bytes();
        self.spend(wire_bytes);
        let sending = Duration::from_secs_f64(wire_bytes as f64 / self.rate * PART_OF_BOUND);
        self.load = (self.load(now) + sending.div_duration_f64(LOAD_MEMORY), now);
        net.burst(to, burst);
        wire_bytes
    }

    fn spend(&mut self, wire_bytes: usize) {
        self.tokens -= wire_bytes as f64;
        self.unsent += wire_bytes as f64;
    }

    fn holds_at(&mut self, now: Time, tokens: f64) -> Time {
        if self.rate.is_infinite() {
            return now;
        }
        let most = self.depth.min(self.room - self.unsent);
        self.tokens = most.min(self.tokens + (now - self.filled_at).as_secs_f64() * self.rate);
        self.filled_at = self.filled_at.max(now);
        now + Duration::from_nanos(((tokens - self.tokens) / self.rate * 1e9).ceil() as u64)
    }
}

fn stream_bytes(message: &Message) -> usize {
    let own_bytes = codec::encoded_len(message);
    own_bytes + MESSAGE_OVERHEAD.0 + own_bytes / MESSAGE_OVERHEAD.1
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use chunkcast_wire::{Hops, TransferId};

    use super::*;

    /// A greedy writer's lanes take all that they are given, and stall for `stall_ms` in every 150 ms.
    /// Returns the most that left in any window, as a part of what is promised.
    fn peak_over_bound(bits: u64, stall_ms: u64) -> f64 {
        const TURN_US: u64 = 250;
        let (mut bucket, mut net) = (TokenBucket::new(Some(bits), 9000), NetOut::default());
        let burst = Burst {
            transfer: TransferId(1),
            first_index: 0,
            repair: false,
            stamp: chunkcast_wire::Stamp(0),
            piece_bytes: 8000,
            payload: Bytes::from_static(&[0; 16_000]).into(),
            hops: Hops::NONE,
        };
        let mut left_by_turn = Vec::new();
        for us in (0..400_000).step_by(TURN_US as usize) {
            let now = Time::ZERO + Duration::from_micros(us);
            let is_stalled = us % 150_000 < stall_ms * 1000;
            let left = if is_stalled { 0 } else { std::mem::take(&mut net.backlog.wire_bytes) };
            left_by_turn.push(left);
            bucket.note_unsent(now, &net);
            while bucket.burst_at(now, burst.wire_bytes()) <= now {
                let to = Addr::new([10, 0, 0, 1].into(), 1);
                net.backlog.wire_bytes += bucket.burst(now, to, burst.clone(), &mut net);
            }
            net.transmits.clear();
        }
        let windows = left_by_turn.windows((100_000 / TURN_US + 1) as usize);
        let peak = windows.map(|window| window.iter().sum::<usize>()).max().unwrap();
        peak as f64 / (bits as f64 / 8.0 * WINDOW_SECONDS + PROMISED_BURST_BYTES)
    }

    #[test]
    fn the_bound_holds_when_stalled_lanes_send_their_backlog() {
        for mbit in [100, 1000, 10_000, 100_000] {
            for stall_ms in [0, 1, 4, 40] {
                let peak = peak_over_bound(mbit * 1_000_000, stall_ms);
                assert!((0.8..=1.0).contains(&peak), "{peak} at {mbit} Mb/s and {stall_ms} ms");
            }
        }
    }
}
