//! What each piece of work costs a processor.
//!
//! The figures come from profiles of real processes, on real multicast and tmpfs. They include the
//! kernel's share. `journal/decisions/simulated-processors.md` tells how they were fitted, and how well.

use std::time::Duration;

use chunkcast_wire::{Body, Message, Reply, Transmit};

/// The event loop does the TLS of a chunk up to this size itself.
const EVENT_LOOP_CHUNK_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, Debug)]
pub enum Cost {
    /// Putting a thread to sleep and waking it again.
    WakeUp,
    /// One pass of an event loop: asking the kernel what is ready, and polling the core.
    Turn,
    /// A control datagram, or a run of data packets that the kernel handles as one.
    DatagramIn,
    DatagramOut,
    /// Each byte of a control datagram that is received. It stands for the items inside.
    ControlByte,
    /// Each packet of such a run.
    Packet,
    DataByteIn,
    DataByteOut,
    /// A system call and a TLS record, which the messages of one stream share within a turn.
    StreamRead,
    StreamWrite,
    /// Encoding a message, or decoding it and acting on it.
    Message,
    /// Each byte of a message other than a chunk. It stands for the claims and entries inside.
    MessageByte,
    /// Each byte of a chunk on a stream, at either end.
    ChunkByte,
    /// Either end of a TLS handshake.
    Handshake,
    /// Waking a load's threads, which the calls that are due together share.
    CallBatch,
    /// Handing a call to a client's thread, and its answer back.
    Call,
    /// Making or checking a chunk's byte, outside the client's thread.
    PayloadByte,
    /// A batch of disk work, with its system calls and its worker's wake-ups.
    DiskBatch,
    DiskJob,
    /// Hashing a byte and handing it to the disk.
    DiskByte,
}

impl Cost {
    fn nanoseconds(self) -> f64 {
        match self {
            Cost::WakeUp => 14_000.0,
            Cost::Turn => 13_000.0,
            Cost::DatagramIn => 8000.0,
            Cost::DatagramOut => 6700.0,
            Cost::ControlByte => 110.0,
            Cost::Packet => 280.0,
            Cost::DataByteIn => 0.11,
            Cost::DataByteOut => 0.25,
            Cost::StreamRead => 5500.0,
            Cost::StreamWrite => 12_000.0,
            Cost::Message => 1900.0,
            Cost::MessageByte => 10.0,
            Cost::ChunkByte => 0.62,
            Cost::Handshake => 430_000.0,
            Cost::CallBatch => 100_000.0,
            Cost::Call => 30_000.0,
            Cost::PayloadByte => 0.42,
            Cost::DiskBatch => 15_000.0,
            Cost::DiskJob => 30_000.0,
            Cost::DiskByte => 0.8,
        }
    }
}

/// Work that is yet to be paid for with processor time.
#[derive(Clone, Copy, Debug, Default)]
pub struct Bill {
    nanoseconds: f64,
}

impl Bill {
    pub fn add(&mut self, cost: Cost, count: usize) {
        self.nanoseconds += cost.nanoseconds() * count as f64;
    }

    pub fn add_transmit(&mut self, transmit: &Transmit) {
        self.add(Cost::DatagramOut, 1);
        if let Body::Burst(burst) = &transmit.body {
            self.add(Cost::Packet, burst.payload.len().div_ceil(burst.piece_bytes.max(1).into()));
            self.add(Cost::DataByteOut, burst.payload.len());
        }
    }

    /// For encrypting or decrypting a chunk that is too large for the event loop.
    pub fn of_stream_lane(message: &Message) -> Option<Bill> {
        let Message::Reply { reply: Reply::Bytes(chunk), .. } = message else { return None };
        let mut bill = Bill::default();
        bill.add(Cost::ChunkByte, chunk.len());
        (chunk.len() > EVENT_LOOP_CHUNK_BYTES).then_some(bill)
    }

    /// The event loop's part in sending or receiving a message that takes `bytes` on its stream.
    pub fn add_message(&mut self, message: &Message, bytes: usize) {
        let is_chunk = matches!(message, Message::Reply { reply: Reply::Bytes(_), .. });
        self.add(Cost::Message, 1);
        if Bill::of_stream_lane(message).is_none() {
            self.add(if is_chunk { Cost::ChunkByte } else { Cost::MessageByte }, bytes);
        }
    }

    pub fn add_bill(&mut self, other: Bill) {
        self.nanoseconds += other.nanoseconds;
    }

    pub fn scaled(self, factor: f64) -> Bill {
        Bill { nanoseconds: self.nanoseconds * factor }
    }

    pub fn time(&self, slowdown: f64) -> Duration {
        Duration::from_nanos((self.nanoseconds * slowdown) as u64)
    }
}
