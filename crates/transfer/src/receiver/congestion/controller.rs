//! The contract between a receiver and its congestion controller.

use std::time::Duration;

use chunkcast_wire::Time;

/// Watches the packets that reach one server, and decides what each writer may send there.
///
/// The receiver passes the decision on in every [`Report`](chunkcast_wire::Report). Rates are in wire
/// bytes a second.
pub trait Controller: Send {
    /// Takes packets of one open transfer that arrived together. `usage` belongs to that transfer.
    fn on_run(&mut self, now: Time, run: &Sample, usage: &mut Usage);

    /// Takes a packet of a transfer that has ended, or whose offer has not come. Its delay is unknown.
    fn on_stray_packet(&mut self, now: Time, wire_bytes: usize, skipped: u32);

    /// Takes an offer of an open transfer. It skipped `lost` others, and its delay was `jitter_us`
    /// from the transfer's least.
    fn on_offer(&mut self, jitter_us: u32, lost: u32);

    /// Lets time pass on a port that hears little data.
    fn on_time(&mut self, now: Time);

    /// Sets how many writers still have data for us.
    fn set_writers(&mut self, writers: usize);

    /// The pace for all that one writer sends to this server.
    fn share(&self) -> f64;

    /// What the path carries. It is infinite if no link rate is configured and no limit has shown.
    fn capacity(&self) -> f64;

    /// The part of the capacity that has lately been in use.
    fn load(&self) -> f64;

    /// The longest that data has lately queued.
    fn queueing(&self) -> Duration;

    /// Whether packets are lost all the time, and not just in an outage now and then.
    fn loses_steadily(&self) -> bool;
}

/// What a run of data packets shows of the path.
#[derive(Clone, Copy)]
pub struct Sample {
    pub packets: u32,
    /// Of all of them together.
    pub wire_bytes: usize,
    /// Their time in the network's queues. It is unknown for a lone short packet, which crosses each
    /// link sooner than the others.
    pub delay_us: Option<u32>,
    /// Their time in the writer's host and in our socket.
    pub in_hosts_us: u32,
    /// How many pieces before them are now taken for lost.
    pub skipped: u32,
    /// How many of them had been taken for lost, and were only late.
    pub overtaken: u32,
    /// They are repairs, or a chunk's only piece, so no gap could have come before them.
    pub is_blind: bool,
}

/// The bytes that one transfer has delivered in the controller's present interval.
#[derive(Default)]
pub struct Usage {
    /// When that interval began.
    pub interval: Time,
    pub bytes: usize,
}
