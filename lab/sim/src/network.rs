//! Sockets on the switch model: datagrams as they are, and streams as whole messages.
//!
//! A stream is reset when its process dies, and falls silent when its machine loses power, freezes
//! or is cut off. A machine that has power again resets the streams that are still written to.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ahash::{HashMap, HashMapExt};
use chunkcast_fabric::{Arrival, Class, Delivery, Fabric, FabricConfig, PipeId, Run};
use chunkcast_wire::relay::Place;
use chunkcast_wire::{
    Addr, Body, KeyId, Message, NetOut, Reply, Role, StreamEvent, StreamId, StreamOp, Time,
    Transmit, Version, codec,
};
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;

use crate::process::Pid;
use crate::upgrade::Speakers;

/// What TLS and our framing add to a message.
const MESSAGE_OVERHEAD_BYTES: usize = 26;
const HANDSHAKE_BYTES: usize = 600;
/// What a kernel still sends of a stream that its process has closed.
const SOCKET_BYTES: u64 = 256 << 10;

/// Where a process is plugged in, and whom its key makes it.
#[derive(Clone, Copy, Debug)]
pub struct Socket {
    pub addr: Addr,
    pub place: Place,
    pub role: Role,
    /// A client's key. Servers name one for each datagram.
    pub key: Option<KeyId>,
}

/// A datagram or a run of them, and how long its sender computed between making and sending it.
pub struct Sent {
    /// The node that made it, even if another has passed it on.
    pub from: Addr,
    pub transmit: Transmit,
    pub late: Duration,
}

/// What the network has for a process.
pub enum Incoming {
    Datagrams(Delivery<Sent>),
    /// Somebody connects. Nothing more happens until [`Network::accept`].
    Knock(EndId),
    /// With the bytes that it took on its stream.
    Message(StreamId, Box<Message>, usize),
    /// So many more bytes of a message have come.
    Arriving(StreamId, usize),
    /// The peer has taken more of one.
    Leaving(StreamId),
    /// Any other event.
    Stream(StreamId, Box<StreamEvent>),
}

impl Incoming {
    fn closed(stream: StreamId) -> Incoming {
        Incoming::Stream(stream, Box::new(StreamEvent::Closed { denied: false }))
    }
}

/// A stream's two ends differ in the lowest bit, which is 0 for the one that opened it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct EndId(u64);

impl EndId {
    fn peer(self) -> EndId {
        EndId(self.0 ^ 1)
    }
}

pub enum Segment {
    Connect(Addr),
    Accept(Role),
    Message(Box<Message>, usize),
    Reset,
}

struct End {
    /// `None` before it is accepted, and after its process has let go of it.
    owner: Option<(Pid, StreamId)>,
    role: Option<Role>,
    place: Place,
    peer_place: Place,
    class: Class,
    /// Toward the peer.
    pipe: PipeId,
    /// Messages that wait for the handshake.
    early: Option<Vec<Message>>,
}

pub struct Network {
    pub fabric: Fabric<Sent, (EndId, Segment)>,
    /// Control datagrams and stream messages sent.
    pub messages: u64,
    pub speakers: Speakers,
    /// Every address that streams may be opened to, whether or not anybody listens.
    ports: HashMap<Addr, (Place, Class)>,
    listeners: HashMap<Addr, Pid>,
    sockets: HashMap<Pid, Socket>,
    ends: HashMap<EndId, End>,
    /// The end that writes to each pipe.
    writers: HashMap<PipeId, EndId>,
    owned: BTreeMap<(Pid, StreamId), EndId>,
    /// Machines without power, and their ends that have been written to since.
    dark: BTreeMap<Place, Vec<EndId>>,
    streams_opened: u64,
    incoming: VecDeque<(Pid, Incoming)>,
    scratch: Vec<u8>,
}

impl Network {
    pub fn new(config: FabricConfig, seed: u64) -> Network {
        Network {
            fabric: Fabric::new(config, seed),
            messages: 0,
            speakers: Speakers::default(),
            ports: HashMap::new(),
            listeners: HashMap::new(),
            sockets: HashMap::new(),
            ends: HashMap::new(),
            writers: HashMap::new(),
            owned: BTreeMap::new(),
            dark: BTreeMap::new(),
            streams_opened: 0,
            incoming: VecDeque::new(),
            scratch: Vec::new(),
        }
    }

    pub fn add_port(&mut self, addr: Addr, place: Place, class: Class) {
        self.ports.insert(addr, (place, class));
    }

    pub fn bind(&mut self, pid: Pid, socket: Socket) {
        self.fabric.plug(socket.addr, socket.place, &[]);
        self.listeners.insert(socket.addr, pid);
        self.sockets.insert(pid, socket);
    }

    /// The process has ended. Its peers hear so, unless its machine has no power.
    pub fn unbind(&mut self, now: Time, pid: Pid) {
        let Some(socket) = self.sockets.remove(&pid) else { return };
        self.fabric.unplug(socket.addr);
        self.listeners.remove(&socket.addr);
        let its = (pid, StreamId::Opened(0))..=(pid, StreamId::Accepted(u64::MAX));
        for end in self.owned.range(its).map(|(_, &end)| end).collect::<Vec<_>>() {
            self.disown(end);
            match self.dark.contains_key(&socket.place) {
                true => self.drop_unsent(end),
                false => self.reset(now, end),
            }
        }
    }

    pub fn power_off(&mut self, place: Place) {
        self.dark.entry(place).or_default();
    }

    pub fn power_on(&mut self, now: Time, place: Place) {
        for end in self.dark.remove(&place).unwrap_or_default() {
            self.reset(now, end);
        }
    }

    /// Breaks one stream, as a middlebox might. What is under way on it is lost.
    pub fn reset_a_stream(&mut self, rng: &mut SmallRng) {
        let Some(&end) = self.owned.values().choose(rng) else { return };
        let owners = [end, end.peer()].map(|end| self.ends.get(&end).and_then(|end| end.owner));
        self.forget(end);
        for (pid, stream) in owners.into_iter().flatten() {
            self.incoming.push_back((pid, Incoming::closed(stream)));
        }
    }

    pub fn next_at(&self, now: Time) -> Time {
        if self.incoming.is_empty() { self.fabric.next_at() } else { now }
    }

    pub fn poll(&mut self, now: Time) -> Option<(Pid, Incoming)> {
        while self.incoming.is_empty() {
            match self.fabric.poll(now)? {
                // The seal of a damaged packet would not verify.
                Arrival::Datagrams(delivery) if delivery.flipped_bit.is_some() => {}
                Arrival::Datagrams(delivery) => {
                    if let Some(&pid) = self.listeners.get(&delivery.to)
                        && self.speakers.admit(delivery.payload(), delivery.to)
                    {
                        return Some((pid, Incoming::Datagrams(delivery)));
                    }
                }
                Arrival::Written(_, (end, segment)) => self.receive(now, end, segment),
                Arrival::Part(pipe, bytes) => self.receive_part(pipe, bytes),
            }
        }
        self.incoming.pop_front()
    }

    /// Carries out all that a core has asked for.
    pub fn flush(&mut self, now: Time, pid: Pid, net: &mut NetOut, late: Duration) {
        if net.version > Version::FIRST {
            self.speakers.set_active(self.sockets[&pid].addr, net.version);
        }
        if let Some(joins) = net.joins.take() {
            let socket = self.sockets[&pid];
            self.fabric.plug(socket.addr, socket.place, &joins);
        }
        net.transmits.drain(..).for_each(|transmit| self.transmit(now, pid, transmit, late));
        for (stream, op) in net.stream_ops.drain(..) {
            match (op, self.owned.get(&(pid, stream)).copied()) {
                (StreamOp::Open(to), _) => self.open(now, pid, stream, to),
                (StreamOp::Send(message), Some(end)) => self.send(now, end, message),
                (StreamOp::Close, Some(end)) => {
                    self.disown(end);
                    self.reset(now, end);
                }
                (StreamOp::Prioritize | StreamOp::Gather(_), _) | (_, None) => {}
            }
        }
    }

    pub fn transmit(&mut self, now: Time, pid: Pid, mut transmit: Transmit, late: Duration) {
        let socket = self.sockets[&pid];
        transmit.key = socket.key.unwrap_or(transmit.key);
        let run = match &transmit.body {
            Body::Burst(burst) => Run::burst(socket.addr, transmit.to, burst),
            Body::Control(control) => {
                self.messages += 1;
                self.scratch.clear();
                codec::encode_into(control, &mut self.scratch);
                let kind = control.kind();
                Run::control(socket.addr, transmit.to, kind, self.scratch.len())
            }
        };
        self.fabric.send(now, run, Sent { from: socket.addr, transmit, late });
    }

    /// Passes on a writer's data.
    pub fn forward(&mut self, now: Time, pid: Pid, sent: Sent) {
        let Body::Burst(burst) = &sent.transmit.body else { unreachable!("only data has hops") };
        self.fabric.send(now, Run::burst(self.sockets[&pid].addr, sent.transmit.to, burst), sent);
    }

    /// Answers a knock. Returns the new stream and its peer, unless the peer has given up.
    pub fn accept(&mut self, now: Time, pid: Pid, id: EndId) -> Option<(StreamId, Role)> {
        let peer = self.ends.get(&id.peer())?.role?;
        let stream = StreamId::Accepted(id.0);
        self.ends.get_mut(&id)?.owner = Some((pid, stream));
        self.owned.insert((pid, stream), id);
        self.write(now, id, HANDSHAKE_BYTES, Segment::Accept(self.sockets[&pid].role));
        Some((stream, peer))
    }

    fn open(&mut self, now: Time, pid: Pid, stream: StreamId, to: Addr) {
        let Some(&(theirs, class)) = self.ports.get(&to) else {
            return self.incoming.push_back((pid, Incoming::closed(stream)));
        };
        let Socket { place: ours, role, .. } = self.sockets[&pid];
        self.streams_opened += 1;
        let id = EndId(self.streams_opened * 2);
        let mut end = |place, peer_place| {
            let pipe = self.fabric.open_pipe(place, peer_place, class);
            End { owner: None, role: None, place, peer_place, class, pipe, early: None }
        };
        let (owner, role, early) = (Some((pid, stream)), Some(role), Some(Vec::new()));
        let ends =
            [(id, End { owner, role, early, ..end(ours, theirs) }), (id.peer(), end(theirs, ours))];
        self.writers.extend(ends.iter().map(|(id, end)| (end.pipe, *id)));
        self.ends.extend(ends);
        self.owned.insert((pid, stream), id);
        self.write(now, id, HANDSHAKE_BYTES, Segment::Connect(to));
    }

    fn send(&mut self, now: Time, id: EndId, message: Message) {
        if let Some(early) = self.ends.get_mut(&id).and_then(|end| end.early.as_mut()) {
            return early.push(message);
        }
        self.messages += 1;
        let bytes = message_bytes(&message);
        self.write(
            now,
            id,
            bytes + MESSAGE_OVERHEAD_BYTES,
            Segment::Message(message.into(), bytes),
        );
    }

    fn write(&mut self, now: Time, from: EndId, bytes: usize, segment: Segment) {
        if let Some(end) = self.ends.get(&from) {
            self.fabric.write(now, end.pipe, bytes, (from.peer(), segment));
        }
    }

    fn receive(&mut self, now: Time, id: EndId, segment: Segment) {
        let Some(end) = self.ends.get_mut(&id) else { return };
        let event = match (segment, end.owner) {
            (Segment::Reset, owner) => {
                self.forget(id);
                let tell = |(pid, stream)| (pid, Incoming::closed(stream));
                return self.incoming.extend(owner.map(tell));
            }
            (Segment::Connect(to), _) if self.listeners.contains_key(&to) => {
                return self.incoming.push_back((self.listeners[&to], Incoming::Knock(id)));
            }
            (Segment::Connect(_), _) | (_, None) => {
                return match self.dark.get_mut(&end.place) {
                    Some(unanswered) => unanswered.push(id),
                    None => self.reset(now, id),
                };
            }
            (Segment::Accept(peer), _) => {
                for message in end.early.take().unwrap_or_default() {
                    self.send(now, id, message);
                }
                StreamEvent::up_with_usual_key(peer)
            }
            (Segment::Message(message, bytes), Some((pid, stream))) => {
                let sent = chunk_bytes(&message).map(StreamEvent::BytesSent);
                sent.into_iter().for_each(|sent| self.tell(id.peer(), sent));
                return self.incoming.push_back((pid, Incoming::Message(stream, message, bytes)));
            }
        };
        self.tell(id, event);
    }

    fn receive_part(&mut self, pipe: PipeId, bytes: usize) {
        let Some(&from) = self.writers.get(&pipe) else { return };
        let [writer, reader] = [from, from.peer()].map(|id| self.ends.get(&id)?.owner);
        self.incoming.extend(writer.map(|(pid, stream)| (pid, Incoming::Leaving(stream))));
        self.incoming.extend(reader.map(|(pid, stream)| (pid, Incoming::Arriving(stream, bytes))));
    }

    fn tell(&mut self, id: EndId, event: StreamEvent) {
        if let Some((pid, stream)) = self.ends.get(&id).and_then(|end| end.owner) {
            self.incoming.push_back((pid, Incoming::Stream(stream, event.into())));
        }
    }

    fn disown(&mut self, id: EndId) {
        if let Some(owner) = self.ends.get_mut(&id).and_then(|end| end.owner.take()) {
            self.owned.remove(&owner);
        }
    }

    fn reset(&mut self, now: Time, id: EndId) {
        if self.ends.get(&id).is_some_and(|end| self.fabric.pipe_backlog(end.pipe) > SOCKET_BYTES) {
            self.drop_unsent(id);
        }
        self.write(now, id, 1, Segment::Reset);
    }

    fn drop_unsent(&mut self, id: EndId) {
        let Some(end) = self.ends.get_mut(&id) else { return };
        self.fabric.close_pipe(end.pipe);
        self.writers.remove(&end.pipe);
        end.pipe = self.fabric.open_pipe(end.place, end.peer_place, end.class);
    }

    fn forget(&mut self, id: EndId) {
        for id in [id, id.peer()] {
            self.disown(id);
            if let Some(end) = self.ends.remove(&id) {
                self.fabric.close_pipe(end.pipe);
                self.writers.remove(&end.pipe);
            }
        }
    }
}

pub fn message_bytes(message: &Message) -> usize {
    chunk_bytes(message).unwrap_or_else(|| codec::encode(message).len())
}

fn chunk_bytes(message: &Message) -> Option<usize> {
    match message {
        Message::Reply { reply: Reply::Bytes(bytes), .. } => Some(bytes.len()),
        _ => None,
    }
}
