//! Reliable multicast of a chunk to a group of candidates.
//!
//! A [`Sender`] gets each chunk to three keepers and learns the log's verdict from them. A
//! [`Receiver`] puts chunks together, and tells every writer how much it may send and how fast.
//! Neither does I/O or reads a clock. `docs/internals/transfer.md` describes the protocol.

mod bitmap;
mod cpu_load;
mod fading;
mod receiver;
mod sender;
mod timers;

use std::time::Duration;

pub use chunkcast_wire::{Refusal, Stage};
pub use receiver::{Arrival, ArrivalId, Keep, Receiver, ReceiverConfig, Ticket};
pub use sender::{
    Hold, Sender, SenderConfig, SenderCounters, SenderEvent, Transport, WriteOptions,
};

/// Keeps a chunk's bitmaps small. Every IPv4 network carries pieces larger than this.
const MIN_PIECE_BYTES: usize = 256;
/// However slow the pace, small packets go a jumbo frame's worth at a time: each burst costs a
/// system call at the writer, and a wake-up at every member.
const LEAST_BURST_BYTES: f64 = 9000.0;
/// What fits one IPv4 packet, and one segmented send. It bounds a burst, and so what goes unasked.
const MAX_IP_BYTES: u32 = 65_535;
/// From this load on, data queues at a port.
const CROWDED_LOAD: f64 = 0.75;
/// The round trip that is assumed until one has been measured.
const FIRST_ROUND_TRIP: Duration = Duration::from_millis(2);
/// Stamps wrap, so one that is 36 minutes old would seem to lie in the future. No report has one older than this.
const STAMP_LIFE: Duration = Duration::from_secs(60);

/// A rate in bytes a second as a [`Report`](chunkcast_wire::Report) carries it. Casts saturate, so
/// infinity becomes "no limit".
fn to_kb_s(rate: f64) -> u32 {
    (rate / 1e3) as u32
}

fn from_kb_s(kb_s: u32) -> f64 {
    if kb_s == u32::MAX { f64::INFINITY } else { f64::from(kb_s.max(1)) * 1e3 }
}
