//! What goes into the fabric, and what comes out.

use std::ops::Range;
use std::sync::Arc;

use chunkcast_wire::frame::Kind;
use chunkcast_wire::{Addr, Burst, DATA_OVERHEAD_BYTES, TransferId};

use super::pipe::PipeId;
use super::port::Class;
use super::topology::{HostIndex, Listener, hash};

/// All that a switch can see of one datagram, or of several sent back to back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Run {
    pub from: Addr,
    pub to: Addr,
    pub kind: Kind,
    /// With `first_index`, only for counting losses of data.
    pub transfer: TransferId,
    pub first_index: u32,
    /// Of all its IP packets together.
    pub bytes: u32,
    /// Of every IP packet but the last, which may be shorter.
    pub packet_bytes: u32,
}

impl Run {
    /// One datagram that is not data, with a payload of this size.
    pub fn control(from: Addr, to: Addr, kind: Kind, payload_bytes: usize) -> Run {
        let bytes = (payload_bytes + DATA_OVERHEAD_BYTES) as u32;
        Run { from, to, kind, transfer: TransferId(0), first_index: 0, bytes, packet_bytes: bytes }
    }

    /// The packets are those of [`Burst::pieces`].
    pub fn burst(from: Addr, to: Addr, burst: &Burst) -> Run {
        let piece_bytes = usize::from(burst.piece_bytes.max(1));
        let packets = burst.payload.len().div_ceil(piece_bytes);
        Run {
            from,
            to,
            kind: Kind::of_data(burst.repair),
            transfer: burst.transfer,
            first_index: burst.first_index,
            bytes: (burst.payload.len() + packets * DATA_OVERHEAD_BYTES) as u32,
            packet_bytes: (piece_bytes + DATA_OVERHEAD_BYTES) as u32,
        }
    }

    pub fn packets(&self) -> u32 {
        self.bytes.div_ceil(self.packet_bytes.max(1))
    }

    /// What a switch chooses among parallel links by.
    pub(super) fn flow(&self) -> u64 {
        let number = |addr: Addr| u64::from(addr.ip().to_bits()) << 16 | u64::from(addr.port());
        hash(number(self.from), number(self.to))
    }

    pub(super) fn class(&self) -> Class {
        if self.kind.is_bulk() { Class::Bulk } else { Class::Urgent }
    }

    pub(super) fn bytes_of(&self, packets: &Range<u32>) -> u64 {
        let offset = |n: u32| (u64::from(n) * u64::from(self.packet_bytes)).min(self.bytes.into());
        offset(packets.end) - offset(packets.start)
    }

    /// Divides `packets` into those that fit in `room` bytes and the rest.
    pub(super) fn split(&self, packets: Range<u32>, room: u64) -> (Range<u32>, Range<u32>) {
        let middle = if self.bytes_of(&packets) <= room {
            packets.end
        } else {
            packets.start + (room / u64::from(self.packet_bytes)) as u32
        };
        (packets.start..middle, middle..packets.end)
    }
}

/// A run under way. Its copies and parts all share this.
pub(super) struct Flight<P> {
    pub run: Run,
    pub source: HostIndex,
    pub listeners: Arc<[Listener]>,
    pub payload: P,
}

pub enum Arrival<P, S> {
    Datagrams(Delivery<P>),
    /// The last byte of one [`Fabric::write`](super::Fabric::write) has arrived.
    Written(PipeId, S),
    /// So many more bytes have arrived of a write that is long in coming.
    Part(PipeId, usize),
}

/// Consecutive packets of one run, reaching one node.
pub struct Delivery<P> {
    /// The node's own address, even if the run went to a group.
    pub to: Addr,
    /// Which of the run's packets, counted from 0.
    pub packets: Range<u32>,
    /// Set on a single damaged packet: flip this bit, modulo its length.
    pub flipped_bit: Option<u32>,
    /// Whether a switch marked these packets as having met a long queue.
    pub marked: bool,
    pub(super) flight: Arc<Flight<P>>,
}

impl<P> Clone for Delivery<P> {
    fn clone(&self) -> Delivery<P> {
        Delivery { packets: self.packets.clone(), flight: self.flight.clone(), ..*self }
    }
}

impl<P> Delivery<P> {
    /// Takes in `next`, if that holds the packets that follow these to the same node.
    pub(crate) fn absorb(&mut self, next: &Delivery<P>) -> bool {
        let follows = Arc::ptr_eq(&self.flight, &next.flight)
            && (self.to, self.packets.end) == (next.to, next.packets.start)
            && self.marked == next.marked
            && self.flipped_bit.or(next.flipped_bit).is_none();
        if follows {
            self.packets.end = next.packets.end;
        }
        follows
    }

    pub fn run(&self) -> &Run {
        &self.flight.run
    }

    /// What was sent with the whole run.
    pub fn payload(&self) -> &P {
        &self.flight.payload
    }

    pub(super) fn part(&self, packets: Range<u32>) -> Delivery<P> {
        let (to, marked) = (self.to, self.marked);
        Delivery { to, packets, flipped_bit: None, marked, flight: self.flight.clone() }
    }
}
