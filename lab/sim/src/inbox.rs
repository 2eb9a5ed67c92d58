//! What a kernel holds for a process until the process reads it.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::time::Duration;

use chunkcast_fabric::Delivery;
use chunkcast_wire::receiving_lanes::{BATCH_BYTES, QUEUED_ARRIVALS_MAX};
use chunkcast_wire::{Body, Crowd, StreamId, Time};

use crate::network::{Incoming, Sent};

/// What the kernel charges a socket for a datagram, beyond its bytes.
const DATAGRAM_OVERHEAD_BYTES: usize = 768;

/// As in the real event loop, a turn reads only so much, and counts a small item as a larger one.
const LEAST_DATAGRAM_BYTES: usize = 1024;
const STREAM_BYTES_PER_TURN: usize = 512 << 10;
const STREAM_EVENT_BYTES: usize = 64;
/// When the streams hold more than a turn can read, they take turns of this size.
const BYTES_PER_STREAM: usize = 16 << 10;

#[derive(Default)]
pub struct Inbox {
    /// With the time at which each arrived.
    datagrams: VecDeque<(Time, Delivery<Sent>)>,
    /// What lanes have taken out of the sockets, and the event loop has yet to see, with when it came and was read.
    read_by_lanes: Vec<(Time, Time, Delivery<Sent>)>,
    /// What is taken of the unicast socket's buffer, and of the multicast socket's.
    socket_bytes: [usize; 2],
    stream_events: Vec<Incoming>,
    /// The streams that are read before all others.
    pub prioritized: BTreeSet<StreamId>,
    /// The streams that are read only when their crowd is due, and what waits for that.
    pub crowds: HashMap<StreamId, Crowd>,
    pub gather_until: [Time; Crowd::ALL.len()],
    gathered: [Vec<Incoming>; Crowd::ALL.len()],
}

/// What one turn has read.
#[derive(Default)]
pub struct Batch {
    /// These came before the `datagrams` that the event loop has read itself.
    pub read_by_lanes: Vec<(Time, Time, Delivery<Sent>)>,
    pub datagrams: Vec<(Time, Delivery<Sent>)>,
    pub stream_events: Vec<Incoming>,
}

fn socket_and_bytes(delivery: &Delivery<Sent>) -> (usize, usize) {
    let run = delivery.run();
    let bytes = (delivery.packets.len() * run.packet_bytes as usize).min(run.bytes as usize);
    (run.to.ip().is_multicast().into(), bytes + DATAGRAM_OVERHEAD_BYTES)
}

fn is_data(delivery: &Delivery<Sent>) -> bool {
    matches!(delivery.payload().transmit.body, Body::Burst(_))
}

fn stream_and_bytes(event: &Incoming) -> (Option<StreamId>, usize) {
    match *event {
        Incoming::Message(stream, _, bytes) => (Some(stream), bytes + STREAM_EVENT_BYTES),
        Incoming::Stream(stream, _) => (Some(stream), STREAM_EVENT_BYTES),
        _ => (None, STREAM_EVENT_BYTES),
    }
}

impl Inbox {
    /// Returns the event, unless it waits for its crowd and so wakes nobody.
    pub fn gather(&mut self, now: Time, incoming: Incoming) -> Option<Incoming> {
        let crowd = stream_and_bytes(&incoming).0.and_then(|stream| self.crowds.get(&stream));
        let waits = |&it: &usize| now < self.gather_until[it] || !self.gathered[it].is_empty();
        let Some(crowd) = crowd.map(|&it| it as usize).filter(waits) else { return Some(incoming) };
        self.gathered[crowd].push(incoming);
        None
    }

    pub fn gathered_due_at(&self) -> Time {
        let waiting = self.gathered.iter().zip(self.gather_until).filter(|(it, _)| !it.is_empty());
        waiting.map(|(_, until)| until).fold(Time::NEVER, Time::min)
    }

    pub fn release_gathered(&mut self, now: Time) {
        for (gathered, until) in self.gathered.iter_mut().zip(self.gather_until) {
            if until <= now {
                self.stream_events.append(gathered);
            }
        }
    }

    /// Returns how many packets were dropped because their socket held `capacity` bytes already.
    pub fn push(&mut self, now: Time, incoming: Incoming, capacity: usize) -> usize {
        let Incoming::Datagrams(delivery) = incoming else {
            self.stream_events.push(incoming);
            return 0;
        };
        let (socket, bytes) = socket_and_bytes(&delivery);
        if self.socket_bytes[socket] >= capacity {
            return delivery.packets.len();
        }
        self.socket_bytes[socket] += bytes;
        self.datagrams.push_back((now, delivery));
        0
    }

    /// Whether a turn that read this `batch` has left anything that lanes will not see to.
    pub fn has_backlog(&self, batch: &Batch) -> bool {
        !(self.stream_events.is_empty()
            && (self.datagrams.is_empty() || batch.datagrams.is_empty()))
    }

    /// The age of the newest datagram that lanes have read for the next turn.
    pub fn lag_of_lanes(&self, now: Time) -> Duration {
        self.read_by_lanes.last().map_or(Duration::MAX, |(arrived, ..)| now - *arrived)
    }

    /// Takes a datagram out of the sockets, and reduces `left` by what it counts for.
    fn next_datagram(&mut self, left: &mut usize) -> Option<(Time, Delivery<Sent>)> {
        let (arrived, delivery) = self.datagrams.pop_front_if(|_| *left > 0)?;
        let (socket, bytes) = socket_and_bytes(&delivery);
        self.socket_bytes[socket] -= bytes;
        *left = left.saturating_sub(bytes.max(LEAST_DATAGRAM_BYTES));
        Some((arrived, delivery))
    }

    /// Moves a lane's batch from the sockets to the event loop's queue, unless that is full.
    pub fn read_for_lane(&mut self, now: Time) -> &[(Time, Time, Delivery<Sent>)] {
        let queued = self.read_by_lanes.len();
        let mut left = if queued < QUEUED_ARRIVALS_MAX { BATCH_BYTES } else { 0 };
        while let Some((arrived, delivery)) = self.next_datagram(&mut left) {
            self.read_by_lanes.push((arrived, now, delivery));
        }
        &self.read_by_lanes[queued..]
    }

    /// Whether the event loop has read mostly data, and has not emptied the sockets.
    pub fn has_left_data(&self, batch: &Batch) -> bool {
        let lead_of_data = |(_, delivery): &(Time, Delivery<Sent>)| {
            let bytes = socket_and_bytes(delivery).1.max(LEAST_DATAGRAM_BYTES) as isize;
            if is_data(delivery) { bytes } else { -bytes }
        };
        !self.datagrams.is_empty() && batch.datagrams.iter().map(lead_of_data).sum::<isize>() > 0
    }

    /// Moves into `batch` what lanes have read, and what so many turns' budgets allow.
    pub fn read(&mut self, budgets: usize, datagram_bytes_per_turn: usize, batch: &mut Batch) {
        batch.read_by_lanes.append(&mut self.read_by_lanes);
        let mut left = datagram_bytes_per_turn * budgets;
        batch.datagrams.extend(std::iter::from_fn(|| self.next_datagram(&mut left)));
        let mut left = STREAM_BYTES_PER_TURN * budgets;
        if self.stream_events.iter().map(|event| stream_and_bytes(event).1).sum::<usize>() <= left {
            return batch.stream_events.append(&mut self.stream_events);
        }
        let mut taken = HashMap::<Option<StreamId>, usize>::new();
        let within_share = |event: &mut Incoming| {
            let (stream, bytes) = stream_and_bytes(event);
            if stream.is_some_and(|stream| self.prioritized.contains(&stream)) {
                return true;
            }
            let taken = taken.entry(stream).or_default();
            let fits = left > 0 && *taken < BYTES_PER_STREAM * budgets;
            if fits {
                *taken += bytes;
                left = left.saturating_sub(bytes);
            }
            fits
        };
        batch.stream_events.extend(self.stream_events.extract_if(.., within_share));
    }
}
