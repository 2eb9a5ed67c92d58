//! What each piece of work costs a processor.
//!
//! The figures are in `lab/sim/costs`. They come from real processes, on real multicast and a disk, and
//! include the kernel's share. `journal/decisions/simulated-processors.md` tells how well they fit.

use std::collections::BTreeMap;
use std::fmt;
use std::rc::Rc;
use std::str::FromStr;
use std::time::Duration;

use chunkcast_wire::{Body, Control, Message, Reply, Transmit};
use serde::{Deserialize, Serialize};

/// The event loop does the TLS of a chunk up to this size itself.
const EVENT_LOOP_CHUNK_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cost {
    /// Putting a thread to sleep and waking it again.
    WakeUp,
    /// One pass of an event loop: asking the kernel what is ready, and polling the core.
    Turn,
    /// A control datagram, or a run of data packets that the kernel handles as one.
    DatagramIn,
    DatagramOut,
    /// Each byte of a control datagram that is received, with its headers.
    ControlByte,
    /// Each transfer that a status or a poll names, with the review that follows.
    ControlItem,
    /// Acting on an offer, which mostly opens a transfer.
    Offer,
    /// Making a control datagram, and what sending it takes beyond any other datagram.
    ControlOut,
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
    /// Reading a byte and verifying it.
    DiskByteRead,
    /// A write of the log and its sync, on a voter's worker.
    LogWrite,
    /// Each byte that a voter sends to another. Most are of entries, which it passes on as they are.
    LogByteOut,
    /// What a voter's turn takes beyond any other: driving Raft, and looking over its streams.
    VoterTurn,
    /// Each byte that a voter gets from another.
    LogByteIn,
    /// [`Cost::StreamWrite`] and [`Cost::MessageByte`] at a voter, which makes many in a row.
    VoterStreamWrite,
    VoterMessageByte,
    /// Applying the three claims of a chunk, in each voter.
    Decision,
    /// What a sending lane spends on a burst besides sending it, which is mostly sleeping and waking.
    LaneJob,
    /// The parts of a [`Cost::DatagramIn`] that receiving lanes cannot take from the event loop: for each
    /// run that was read, and for each that is left after joining.
    SerialRun,
    SerialJoinedRun,
}

impl Cost {
    pub const ALL: [Cost; 34] = [
        Cost::WakeUp,
        Cost::Turn,
        Cost::DatagramIn,
        Cost::DatagramOut,
        Cost::ControlByte,
        Cost::ControlItem,
        Cost::Offer,
        Cost::ControlOut,
        Cost::Packet,
        Cost::DataByteIn,
        Cost::DataByteOut,
        Cost::StreamRead,
        Cost::StreamWrite,
        Cost::Message,
        Cost::MessageByte,
        Cost::ChunkByte,
        Cost::Handshake,
        Cost::CallBatch,
        Cost::Call,
        Cost::PayloadByte,
        Cost::DiskBatch,
        Cost::DiskJob,
        Cost::DiskByte,
        Cost::DiskByteRead,
        Cost::LogWrite,
        Cost::LogByteOut,
        Cost::VoterTurn,
        Cost::LogByteIn,
        Cost::VoterStreamWrite,
        Cost::VoterMessageByte,
        Cost::Decision,
        Cost::LaneJob,
        Cost::SerialRun,
        Cost::SerialJoinedRun,
    ];
}

/// The nanoseconds that each of [`Cost::ALL`] takes. Its text is a TOML table.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Costs(pub [f64; Cost::ALL.len()]);

impl Costs {
    /// Those of today's code, as the example `fit_costs` last found them.
    pub fn fitted() -> Costs {
        include_str!("../costs/fitted.toml").parse().expect("the built-in costs are valid")
    }

    /// Those of tests and seeds, whose conditions must not change with each fit.
    pub fn fixed() -> Costs {
        include_str!("../costs/fixed.toml").parse().expect("the built-in costs are valid")
    }
}

impl FromStr for Costs {
    type Err = String;

    fn from_str(text: &str) -> Result<Costs, String> {
        let table: BTreeMap<Cost, f64> = toml::from_str(text).map_err(|why| why.to_string())?;
        let is_valid = |cost: &Cost| table.get(cost).is_some_and(|ns| (0.0..=1e6).contains(ns));
        match Cost::ALL.iter().find(|cost| !is_valid(cost)) {
            Some(cost) => Err(format!("{cost:?} must be given, as 0 to 1,000,000 nanoseconds")),
            None => Ok(Costs(Cost::ALL.map(|cost| table[&cost]))),
        }
    }
}

impl fmt::Display for Costs {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let table = BTreeMap::from_iter(Cost::ALL.into_iter().zip(self.0));
        f.write_str(&toml::to_string(&table).map_err(|_| fmt::Error)?)
    }
}

/// The kind of node that a piece of work is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Node {
    Server,
    Voter,
    Writer,
    Reader,
    /// A writer's, apart from its event loop.
    SendLanes,
}

/// An amount of work: how often each of [`Cost::ALL`] is paid.
pub type Work = [f64; Cost::ALL.len()];

pub const NO_WORK: Work = [0.0; Cost::ALL.len()];

/// The work that all nodes of each kind did during the load.
pub type Ledger = BTreeMap<Node, Work>;

/// Work that is yet to be paid for with processor time.
#[derive(Clone, Debug)]
pub struct Bill {
    costs: Rc<Costs>,
    work: Work,
    nanoseconds: f64,
}

impl Bill {
    pub fn new(costs: Rc<Costs>) -> Bill {
        Bill { costs, work: NO_WORK, nanoseconds: 0.0 }
    }

    /// Leaves an empty bill.
    pub fn take(&mut self) -> Bill {
        std::mem::replace(self, Bill::new(self.costs.clone()))
    }

    pub fn add(&mut self, cost: Cost, count: usize) {
        self.add_part(cost, count as f64);
    }

    pub fn add_part(&mut self, cost: Cost, times: f64) {
        self.work[cost as usize] += times;
        self.nanoseconds += self.costs.0[cost as usize] * times;
    }

    /// What share of a [`Cost::DatagramIn`] each of its two serial parts is.
    pub fn serial_shares(&self) -> [f64; 2] {
        let of = |cost: Cost| self.costs.0[cost as usize];
        let whole = of(Cost::DatagramIn).max(of(Cost::SerialRun) + of(Cost::SerialJoinedRun));
        [Cost::SerialRun, Cost::SerialJoinedRun].map(|part| of(part) / whole.max(1.0))
    }

    pub fn add_transmit(&mut self, transmit: &Transmit) {
        self.add(Cost::DatagramOut, 1);
        let Body::Burst(burst) = &transmit.body else { return self.add(Cost::ControlOut, 1) };
        self.add(Cost::Packet, burst.payload.len().div_ceil(burst.piece_bytes.max(1).into()));
        self.add(Cost::DataByteOut, burst.payload.len());
    }

    /// Acting on a control datagram that takes `bytes` on the wire.
    pub fn add_control(&mut self, control: &Control, bytes: usize) {
        self.add(Cost::ControlByte, bytes);
        match control {
            Control::Status(status) => self.add(Cost::ControlItem, status.transfers.len()),
            Control::Poll(poll) => self.add(Cost::ControlItem, poll.transfers.len()),
            Control::Offer(_) => self.add(Cost::Offer, 1),
            _ => self.add(Cost::ControlItem, 1),
        }
    }

    /// The event loop's part in receiving a message that takes `bytes` on its stream.
    pub fn add_message(&mut self, message: &Message, bytes: usize) {
        let byte = match message {
            Message::Reply { reply: Reply::Bytes(_), .. } => Cost::ChunkByte,
            Message::Voter(_) => Cost::LogByteIn,
            _ => Cost::MessageByte,
        };
        self.add(Cost::Message, 1);
        if bytes_for_stream_lane(message).is_none() {
            self.add(byte, bytes);
        }
    }

    pub fn add_sent_message(&mut self, message: &Message, bytes: usize) {
        if matches!(message, Message::Voter(_)) {
            self.add(Cost::Message, 1);
            self.add(Cost::LogByteOut, bytes);
        } else {
            self.add_message(message, bytes);
        }
    }

    pub fn add_bill(&mut self, other: &Bill) {
        other.add_to(&mut self.work);
        self.nanoseconds += other.nanoseconds;
    }

    /// Moves all of these `costs` to a bill of their own.
    pub fn split_off(&mut self, costs: &[Cost]) -> Bill {
        let mut other = Bill::new(self.costs.clone());
        for &cost in costs {
            other.add(cost, std::mem::take(&mut self.work[cost as usize]) as usize);
        }
        self.nanoseconds -= other.nanoseconds;
        other
    }

    /// Charges the work on streams at a voter's prices.
    pub fn of_voter(mut self) -> Bill {
        let own = [
            (Cost::StreamWrite, Cost::VoterStreamWrite),
            (Cost::MessageByte, Cost::VoterMessageByte),
        ];
        for (usual, own) in own {
            let count = self.split_off(&[usual]).work[usual as usize];
            self.add(own, count as usize);
        }
        self
    }

    pub fn add_to(&self, total: &mut Work) {
        total.iter_mut().zip(&self.work).for_each(|(count, more)| *count += more);
    }

    pub fn scaled(&self, factor: f64) -> Bill {
        let (costs, work) = (self.costs.clone(), self.work.map(|count| count * factor));
        Bill { costs, work, nanoseconds: self.nanoseconds * factor }
    }

    /// Each cost that is a fiftieth of the bill or more, with its count and its milliseconds.
    pub fn largest_parts(&self) -> String {
        let part = |cost: Cost| {
            let count = self.work[cost as usize];
            let ns = count * self.costs.0[cost as usize];
            (ns * 50.0 > self.nanoseconds).then(|| format!("{cost:?}:{count:.0}:{:.0}", ns / 1e6))
        };
        Vec::from_iter(Cost::ALL.into_iter().filter_map(part)).join(",")
    }

    pub fn time(&self, slowdown: f64) -> Duration {
        Duration::from_nanos((self.nanoseconds * slowdown) as u64)
    }
}

/// The size of a chunk whose TLS is too much for the event loop.
pub fn bytes_for_stream_lane(message: &Message) -> Option<usize> {
    let Message::Reply { reply: Reply::Bytes(chunk), .. } = message else { return None };
    (chunk.len() > EVENT_LOOP_CHUNK_BYTES).then_some(chunk.len())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_cost_is_charged_at_its_own_line_of_the_file() {
        for cost in Cost::ALL {
            let table = BTreeMap::from(Cost::ALL.map(|it| (it, f64::from(it == cost) * 7.0)));
            let costs: Costs = toml::to_string(&table).unwrap().parse().unwrap();
            let mut bill = Bill::new(costs.into());
            bill.add(cost, 3);
            assert_eq!(bill.time(1.0), Duration::from_nanos(21), "{cost:?}");
        }
    }

    #[test]
    fn a_file_must_give_every_cost_a_sane_value() {
        let text = Costs::fitted().to_string();
        assert_eq!(text.parse(), Ok(Costs::fitted()));
        for bad in ["#turn = ", "turn = -", "turn = nan #", "turn = 1e300 #", "turns = "] {
            assert!(text.replace("turn = ", bad).parse::<Costs>().is_err(), "{bad}");
        }
    }
}
