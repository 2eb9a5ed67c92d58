//! Reliable multicast of a chunk to a group of candidates.

use std::collections::VecDeque;

use bytes::Bytes;
use chunkcast_wire::*;

pub use chunkcast_wire::{Refusal, Stage};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Transport {
    #[default]
    Multicast,
    Wide,
    Fanout,
}

#[derive(Clone, Copy, Debug)]
pub struct SenderConfig {
    pub transport: Transport,
    pub mtu: usize,
    pub rate_limit_bits: Option<u64>,
    pub seed: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SenderEvent {
    Decided { token: u64, by: ServerId, verdict: Verdict },
    Refused { token: u64, refusal: Refusal },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SenderCounters {
    pub transfers: u64,
    pub narrowed: u64,
    pub unicast: u64,
    pub hedges: u64,
    pub repair_bytes: u64,
    pub nacks_heard: u64,
}

pub struct Sender(VecDeque<SenderEvent>);

impl Sender {
    pub fn new(_config: SenderConfig) -> Sender {
        Sender(VecDeque::new())
    }
    pub fn set_map(&mut self, _map: &ClusterMap) {}
    pub fn start(&mut self, _now: Time, _token: u64, _chunk: Chunk, _bytes: Bytes) {}
    pub fn finish(&mut self, _now: Time, _token: u64, _net: &mut NetOut) {}
    pub fn on_control(&mut self, _now: Time, _from: Source, _control: Control, _net: &mut NetOut) {}
    pub fn send_control(&mut self, _now: Time, _to: Addr, _control: Control, _net: &mut NetOut) {}
    pub fn poll(&mut self, _now: Time, _net: &mut NetOut) -> Time {
        Time::NEVER
    }
    pub fn next_event(&mut self) -> Option<SenderEvent> {
        self.0.pop_front()
    }
    pub fn counters(&self) -> SenderCounters {
        SenderCounters::default()
    }
}

#[derive(Clone, Copy, Debug)]
pub struct ReceiverConfig {
    pub me: ServerId,
    pub memory_bytes: usize,
    pub socket_bytes: usize,
    pub link_bits: Option<u64>,
    pub seed: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(u64);

#[derive(Clone, Debug)]
pub struct Keep {
    pub ticket: Ticket,
    pub chunk: Chunk,
    pub bytes: Bytes,
}

pub struct Receiver(VecDeque<Keep>);

impl Receiver {
    pub fn new(_config: ReceiverConfig, _assembler: Assembler) -> Receiver {
        Receiver(VecDeque::new())
    }
    pub fn set_refusal(&mut self, _refusal: Option<Refusal>) {}
    pub fn on_control(&mut self, _now: Time, _from: Source, _control: Control, _net: &mut NetOut) {}
    pub fn on_data(&mut self, _now: Time, _from: Source, _data: Data<'_>, _net: &mut NetOut) {}
    pub fn poll(&mut self, _now: Time, _net: &mut NetOut) -> Time {
        Time::NEVER
    }
    pub fn next_keep(&mut self) -> Option<Keep> {
        self.0.pop_front()
    }
    pub fn report(&mut self, _now: Time, _ticket: Ticket, _stage: Stage, _net: &mut NetOut) {}
    pub fn is_busy(&self) -> bool {
        false
    }
}
