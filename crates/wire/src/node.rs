//! The contract between a protocol core and whatever drives it.

pub mod receiving_lanes;
pub mod send_lanes;

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::forwarding::{Onward, TransferKey};
use crate::{
    Addr, Beamline, Burst, Control, DATA_OVERHEAD_BYTES, Destination, Grant, KeyId, Message,
    OtherRelease, Pieces, Role, Time, TransferId, Version,
};

/// Protocol logic with no I/O, threads, clock or unseeded randomness.
///
/// A driver hands over any number of events, then calls [`Core::poll`] and carries out what has
/// gathered in the [`Outbox`]. It calls `poll` again no later than the time that `poll` returned.
/// Cores batch in `poll`, so a busy driver makes large batches and an idle one makes no delay.
pub trait Core {
    /// What the core's own shell tells it: finished disk work, a user's call.
    type Input;
    /// What the core asks of its own shell.
    type Effect;

    fn on_input(&mut self, now: Time, input: Self::Input, out: &mut Outbox<Self::Effect>);

    fn on_stream(
        &mut self,
        now: Time,
        stream: StreamId,
        event: StreamEvent,
        out: &mut Outbox<Self::Effect>,
    );

    fn on_control(&mut self, _now: Time, _from: Source, _control: Control, _net: &mut NetOut) {}

    fn on_data(&mut self, _now: Time, _from: Source, _pieces: &Pieces<'_>) {}

    /// Where the driver may copy the pieces of a transfer that has just been offered.
    fn destination(&self, _from: Source, _transfer: TransferId) -> Option<Destination> {
        None
    }

    /// The event loop has just spent `busy` on receiving datagrams. A core reads no clock, so this is
    /// how it learns what receiving costs. `host_load` samples how many threads want each of the
    /// machine's processors.
    fn on_receive_time(&mut self, _now: Time, _busy: Duration, _host_load: f64) {}

    /// About so many more bytes of a message have come on this stream, and it is not whole yet. A driver
    /// need say so only once in a [`STREAM_PROGRESS`](crate::timeouts::STREAM_PROGRESS).
    fn on_arriving(&mut self, _now: Time, _stream: StreamId, _bytes: usize) {}

    /// The same the other way: the peer has taken more of a [`Reply::Bytes`](crate::Reply::Bytes).
    fn on_leaving(&mut self, _now: Time, _stream: StreamId) {}

    /// The peer's certificate names this cluster, but is not from our key's authority, so one of us has
    /// keys that were replaced. It is not authenticated. [`StreamEvent::Closed`] follows.
    fn on_other_keys(&mut self, _stream: StreamId) {}

    /// The peer shares no version with this build. [`StreamEvent::Closed`] follows.
    fn on_other_release(&mut self, _stream: StreamId, _release: OtherRelease) {}

    /// Runs timers and sends what is due. Returns when to call again, or [`Time::NEVER`].
    fn poll(&mut self, now: Time, out: &mut Outbox<Self::Effect>) -> Time;

    /// How long events may wait after a poll, so that the next one has more of them to share its
    /// cost. The time that `poll` returned comes first.
    fn gather_for(&self) -> Duration {
        Duration::ZERO
    }
}

/// The authenticated sender of a datagram.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Source {
    pub addr: Addr,
    pub key: KeyId,
}

/// A datagram, or a run of them, to send.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transmit {
    pub to: Addr,
    /// A server names the key of the client that this concerns. A client's driver uses its own.
    pub key: KeyId,
    pub body: Body,
}

impl Transmit {
    /// What it counts for against a rate bound.
    pub fn wire_bytes(&self) -> usize {
        match &self.body {
            Body::Control(control) => crate::codec::encode(control).len() + DATA_OVERHEAD_BYTES,
            Body::Burst(burst) => burst.wire_bytes(),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Body {
    Control(Control),
    Burst(Burst),
}

/// One reliable, ordered, mutually authenticated connection. IDs are never used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum StreamId {
    /// Numbered by [`NetOut::open`].
    Opened(u64),
    /// Numbered by the driver.
    Accepted(u64),
}

/// A stream across a cut, or to a frozen peer, just goes silent: cores keep their own timeouts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StreamEvent {
    /// The first event at both ends, unless the stream closes first.
    Up {
        peer: Role,
        key: KeyFingerprint,
        /// Only a limited key has one.
        grant: Option<Box<Grant>>,
    },
    Message(Message),
    /// A [`Reply::Bytes`](crate::Reply::Bytes) of this size has left the send queue.
    BytesSent(usize),
    /// The last event. None follows the core's own [`NetOut::close`].
    Closed {
        denied: bool,
    },
}

impl StreamEvent {
    /// For drivers with no real keys. All peers of one role share a key, as they do by default.
    pub fn up_with_usual_key(peer: Role) -> StreamEvent {
        let key = KeyFingerprint::of(&crate::codec::encode(&peer));
        StreamEvent::Up { peer, key, grant: None }
    }
}

/// Tells one client's key from another's, so that each gets its own share of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct KeyFingerprint(pub u64);

impl KeyFingerprint {
    pub fn of(public_key: &[u8]) -> KeyFingerprint {
        let hash = blake3::hash(public_key);
        let hash = u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("it has 32 bytes"));
        KeyFingerprint(hash & !KeyId::LIMITED)
    }

    pub fn is_limited(self) -> bool {
        KeyId(self.0).is_limited()
    }

    pub fn beamline(self) -> Beamline {
        KeyId(self.0).beamline()
    }
}

/// A limited key has one name on streams and in datagrams.
impl From<KeyId> for KeyFingerprint {
    fn from(key: KeyId) -> KeyFingerprint {
        KeyFingerprint(key.0)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StreamOp {
    Open(Addr),
    Send(Message),
    Prioritize,
    Gather(Crowd),
    Close,
}

/// Streams whose messages may be left to gather in their sockets, and are then read together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Crowd {
    Servers,
    Clients,
}

impl Crowd {
    pub const ALL: [Crowd; 2] = [Crowd::Servers, Crowd::Clients];
}

/// Until when each [`Crowd`] need not be read. A driver may read it sooner.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct GatherUntil {
    pub servers: Time,
    pub clients: Time,
}

impl GatherUntil {
    pub fn of(self, crowd: Crowd) -> Time {
        match crowd {
            Crowd::Servers => self.servers,
            Crowd::Clients => self.clients,
        }
    }

    pub fn due(self, now: Time) -> impl Iterator<Item = Crowd> {
        Crowd::ALL.into_iter().filter(move |&crowd| self.of(crowd) <= now)
    }

    /// When one more crowd becomes due.
    pub fn next(self, now: Time) -> Time {
        [self.servers, self.clients].into_iter().filter(|&at| at > now).fold(Time::NEVER, Time::min)
    }
}

/// What a core wants of the network. The driver empties the fields that the core fills.
#[derive(Debug, Default)]
pub struct NetOut {
    pub transmits: Vec<Transmit>,
    pub stream_ops: Vec<(StreamId, StreamOp)>,
    /// Replaces the set of multicast addresses that the node listens to.
    pub joins: Option<Vec<Addr>>,
    /// Where the data of transfers that have just been offered goes on to, if anywhere.
    pub onward: Vec<(TransferKey, Option<Onward>)>,
    /// Set by the driver before each poll, for the core to read.
    pub backlog: send_lanes::Backlog,
    /// Holds until the core changes it.
    pub gather_until: GatherUntil,
    /// The newest that the core knows to be active. It holds likewise.
    pub version: Version,
    streams_opened: u64,
}

impl NetOut {
    pub fn control(&mut self, to: Addr, key: KeyId, control: Control) {
        self.transmits.push(Transmit { to, key, body: Body::Control(control) });
    }

    pub fn burst(&mut self, to: Addr, burst: Burst) {
        self.transmits.push(Transmit { to, key: KeyId::default(), body: Body::Burst(burst) });
    }

    /// Starts to connect. Messages may be sent at once; they wait for the handshake.
    pub fn open(&mut self, to: Addr) -> StreamId {
        self.streams_opened += 1;
        let stream = StreamId::Opened(self.streams_opened);
        self.stream_ops.push((stream, StreamOp::Open(to)));
        stream
    }

    /// Ignored if the stream has closed. A stream whose send queue overflows is closed.
    pub fn send(&mut self, stream: StreamId, message: Message) {
        self.stream_ops.push((stream, StreamOp::Send(message)));
    }

    /// From now on the stream is read and written before all ordinary ones. It must carry little.
    pub fn prioritize(&mut self, stream: StreamId) {
        self.stream_ops.push((stream, StreamOp::Prioritize));
    }

    /// From now on the stream is read with this crowd. It must be up, and carry no bulk replies.
    pub fn gather(&mut self, stream: StreamId, crowd: Crowd) {
        self.stream_ops.push((stream, StreamOp::Gather(crowd)));
    }

    /// Drops the stream with whatever it has not sent.
    pub fn close(&mut self, stream: StreamId) {
        self.stream_ops.push((stream, StreamOp::Close));
    }
}

/// Everything a core asks for. One outbox serves a core for its whole life.
#[derive(Debug)]
pub struct Outbox<E> {
    pub net: NetOut,
    pub effects: Vec<E>,
}

impl<E> Default for Outbox<E> {
    fn default() -> Outbox<E> {
        Outbox { net: NetOut::default(), effects: Vec::new() }
    }
}
