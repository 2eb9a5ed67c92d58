//! The stream half of an endpoint: all its connections, served in turn.

mod connection;
mod crowds;
mod framing;
mod key_budgets;
mod lane;
mod lanes;
mod old_clients;
pub mod protocols;
mod read_line;
mod spares;
mod tokens;

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use chunkcast_wire::relay::{Place, Preamble};
use chunkcast_wire::timeouts::STREAM_HANDSHAKE;
use chunkcast_wire::{
    Addr, Crowd, Message, OtherRelease, Role, StreamEvent, StreamId, StreamOp, Time, Version,
};
use mio::event::Event;
use mio::net::TcpListener;
use mio::{Interest, Registry, Waker};
use socket2::{Domain, SockRef, Socket, Type};

use self::connection::{Break, Connection, SLICE_BYTES, bulk_bytes_of};
use self::crowds::Crowds;
use self::key_budgets::{Charge, KeyBudgets};
use self::lane::Report;
use self::lanes::{Lanes, Loan, News};
use self::old_clients::OldClients;
use self::read_line::ReadLine;
use self::spares::Spares;
use self::tokens::{ACCEPTED, LISTENER, OPENED, kind_and_number, stream_of, token_of};
use crate::datagram::CONTROL_TOS;
use crate::{Credential, HostNames, clock, sys};

/// With this many streams, a node turns new ones away, or with fewer if it is short of descriptors.
pub const STREAMS_MAX: usize = 16_384;
/// With this many accepted streams in their handshakes, the oldest makes way for the newest.
const HANDSHAKES_MAX: usize = 2048;
/// They never have more than this fraction of the streams.
const HANDSHAKES_SHARE: usize = 4;
/// Clients leave this fraction of the streams, for servers and to tell further clients that there is no room.
const RESERVE_SHARE: usize = 8;
const ACCEPTS_PER_TURN: usize = 64;
/// How long to leave the listener alone when the process is out of descriptors.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
const COMPLAINT_PAUSE: Duration = Duration::from_secs(10);
/// What a system call and a step of a handshake take from a turn's budget, as bytes.
const CALL_COST: usize = 4 << 10;
const HANDSHAKE_COST: usize = 128 << 10;

pub struct Streams {
    credential: Credential,
    /// The cluster's relays, if it has any, and where this node sits among them.
    relays: Option<(Vec<Addr>, Place)>,
    urgent: Urgent,
    pub host_names: HostNames,
    listener: Option<TcpListener>,
    /// When to look for new connections.
    accept_at: Time,
    accepted: u64,
    streams_max: usize,
    streams: HashMap<StreamId, Stream>,
    /// The streams that are not up yet, oldest first within each kind, with their deadlines.
    handshakes: [BTreeMap<StreamId, Time>; 2],
    /// The streams that have something to read, or to write. Each is queued at most once.
    to_read: ReadLine,
    to_write: VecDeque<StreamId>,
    /// The same for a voter's servers, by direction. See [`Streams::step_server`].
    server_lines: [VecDeque<StreamId>; 2],
    pub crowds: Crowds,
    scratch: Vec<u8>,
    spares: Spares,
    lanes: Lanes,
    /// Whether the lanes' news comes before the next read. They take turns.
    lanes_turn: bool,
    budgets: KeyBudgets,
    old_clients: OldClients,
    next_complaint: Time,
    /// For the core. The driver takes them after every step.
    events: VecDeque<(StreamId, StreamEvent)>,
    /// Likewise: the stream whose last step moved bytes, and ended no message.
    pub moving: Option<(StreamId, Movement)>,
    /// Likewise: the stream whose peer has other keys of this cluster.
    pub other_keys: Option<StreamId>,
    /// Likewise: the stream whose peer shares no version with this build.
    pub other_release: Option<(StreamId, OtherRelease)>,
    pub denied: u64,
    /// See [`NetOut::version`](chunkcast_wire::NetOut::version).
    pub version: Version,
}

/// The streams that switches are asked to put first, so that the log never waits behind data.
pub enum Urgent {
    /// Every stream, because this node is a voter.
    All,
    /// The streams to these addresses, which are voters'.
    To(HashSet<Addr>),
}

struct Stream {
    holder: Holder,
    in_line: [bool; 2],
    /// It goes to the head of both lines. See [`NetOut::prioritize`](chunkcast_wire::NetOut::prioritize).
    prioritized: bool,
    /// Its socket is in a crowd's epoll set, and never goes to a lane.
    crowd: Option<Crowd>,
    /// Set once the peer is known to be a client.
    charge: Option<Charge>,
}

/// Which thread has a stream's connection.
enum Holder {
    EventLoop(Box<Connection>),
    Lane(Loan),
}

impl Holder {
    fn here(&mut self) -> Option<&mut Connection> {
        match self {
            Holder::EventLoop(connection) => Some(connection),
            Holder::Lane(_) => None,
        }
    }

    fn buffered_bytes(&self) -> usize {
        match self {
            Holder::EventLoop(connection) => connection.buffered_bytes(),
            Holder::Lane(loan) => loan.buffered_bytes(),
        }
    }
}

/// Part of a message has moved.
pub enum Movement {
    Arriving(usize),
    Leaving,
}

#[derive(Clone, Copy)]
pub enum Direction {
    Read,
    Write,
}

impl Streams {
    pub fn new(
        credential: Credential,
        relays: Option<(Vec<Addr>, Place)>,
        urgent: Urgent,
        waker: Arc<Waker>,
    ) -> Streams {
        sys::allow_open_files(2 * STREAMS_MAX as u64);
        let spares = Spares::default();
        let lanes = Lanes::new(waker, spares.clone(), matches!(credential.role(), Role::Server(_)));
        Streams {
            credential,
            relays,
            urgent,
            host_names: HostNames::default(),
            listener: None,
            accept_at: Time::NEVER,
            accepted: 0,
            streams_max: STREAMS_MAX,
            streams: HashMap::new(),
            handshakes: Default::default(),
            to_read: ReadLine::default(),
            to_write: VecDeque::new(),
            server_lines: Default::default(),
            crowds: Crowds::default(),
            scratch: vec![0; SLICE_BYTES],
            spares,
            lanes,
            lanes_turn: false,
            budgets: KeyBudgets::default(),
            old_clients: OldClients::default(),
            next_complaint: Time::ZERO,
            events: VecDeque::new(),
            moving: None,
            other_keys: None,
            other_release: None,
            denied: 0,
            version: Version::FIRST,
        }
    }

    pub fn set_max(&mut self, streams_max: usize) {
        self.streams_max = self.lanes.share_descriptors(streams_max).min(STREAMS_MAX);
    }

    /// Returns the port, which `addr` may leave to the kernel.
    pub fn listen(&mut self, addr: Addr, registry: &Registry) -> io::Result<u16> {
        let socket = Socket::new(Domain::IPV4, Type::STREAM.nonblocking(), None)?;
        // A restarted server need not wait for its old connections to fade.
        socket.set_reuse_address(true)?;
        if let Urgent::All = self.urgent {
            // Accepted sockets inherit it.
            socket.set_tos_v4(CONTROL_TOS.into())?;
        }
        socket.bind(&addr.into())?;
        socket.listen(HANDSHAKES_MAX as _)?;
        let listener = self.listener.insert(TcpListener::from_std(socket.into()));
        registry.register(listener, LISTENER, Interest::READABLE)?;
        Ok(listener.local_addr()?.port())
    }

    pub fn on_ready(&mut self, event: &Event) {
        if event.token() == LISTENER {
            self.accept_at = Time::ZERO;
            return;
        }
        let id = stream_of(event.token());
        if let Some(connection) = self.streams.get_mut(&id).and_then(|it| it.holder.here()) {
            connection.on_ready(event);
            self.line_up(id);
        }
    }

    pub fn apply(&mut self, id: StreamId, op: StreamOp, registry: &Registry) {
        match op {
            StreamOp::Open(to) => {
                let is_urgent =
                    !matches!(&self.urgent, Urgent::To(voters) if !voters.contains(&to));
                let to = match self.host_names.to_dial(to) {
                    Ok(to) => to,
                    Err(why) => return self.fail(id, io::Error::other(why).into()),
                };
                // Each stream draws anew, so that readers who drew the same relay do not share it.
                let lot = u16::from_le_bytes(crate::random::random());
                let relays = self.relays.as_ref();
                let hop =
                    relays.map_or(to, |(relays, place)| relays[place.home(relays.len(), lot)]);
                let preamble = relays.map(|&(_, from)| Preamble { from, to });
                let opened = Connection::open(&self.credential, hop, preamble).and_then(|opened| {
                    if is_urgent {
                        SockRef::from(&opened.socket).set_tos_v4(CONTROL_TOS.into())?;
                    }
                    Ok(opened)
                });
                self.add(id, opened, registry);
            }
            StreamOp::Send(message) => {
                let Some(stream) = self.streams.get_mut(&id) else { return };
                let queued = match &mut stream.holder {
                    Holder::EventLoop(connection) => connection.send(message, self.version),
                    Holder::Lane(loan) => self.lanes.send(loan, message, self.version),
                };
                match queued {
                    Ok(()) => {
                        self.line_up(id);
                        self.enforce_budget(id);
                    }
                    Err(error) => self.fail(id, error.into()),
                }
            }
            StreamOp::Prioritize => {
                if let Some(stream) = self.streams.get_mut(&id) {
                    stream.prioritized = true;
                }
            }
            StreamOp::Gather(crowd) => {
                if let Err(error) = self.join(id, crowd, registry) {
                    self.fail(id, error.into());
                }
            }
            StreamOp::Close => {
                self.remove(id);
                self.events.retain(|(stream, _)| *stream != id);
            }
        }
    }

    /// With no descriptor left for the crowd's set, the stream stays as it is.
    fn join(&mut self, id: StreamId, crowd: Crowd, registry: &Registry) -> io::Result<()> {
        if let Some(stream) = self.streams.get_mut(&id).filter(|it| it.crowd.is_none())
            && let Some(Connection { socket, .. }) = stream.holder.here()
            && let Ok(set) = self.crowds.registry(crowd)
        {
            stream.crowd = Some(crowd);
            registry.deregister(socket)?;
            set.register(socket, token_of(id), Interest::READABLE | Interest::WRITABLE)?;
        }
        Ok(())
    }

    pub fn next_event(&mut self) -> Option<(StreamId, StreamEvent)> {
        self.events.pop_front()
    }

    /// Takes new connections, and ends handshakes that have lasted too long.
    pub fn poll(&mut self, now: Time, registry: &Registry) {
        self.lanes.poll(now);
        for kind in [OPENED, ACCEPTED] {
            while let Some((&id, &deadline)) = self.handshakes[kind].first_key_value()
                && deadline <= now
            {
                self.fail(id, io::Error::from(io::ErrorKind::TimedOut).into());
            }
        }
        for _ in 0..ACCEPTS_PER_TURN {
            let Some(listener) = self.listener.as_ref().filter(|_| self.accept_at <= now) else {
                return;
            };
            match listener.accept() {
                Ok((socket, _)) if self.streams.len() < self.streams_max => {
                    let handshakes_max = HANDSHAKES_MAX.min(self.streams_max / HANDSHAKES_SHARE);
                    if self.handshakes[ACCEPTED].len() >= handshakes_max
                        && let Some((oldest, _)) = self.handshakes[ACCEPTED].pop_first()
                    {
                        self.remove(oldest);
                    }
                    self.accepted += 1;
                    let connection = Connection::accept(&self.credential, socket);
                    self.add(StreamId::Accepted(self.accepted), connection, registry);
                }
                Ok(_) => self.complain(&"too many streams"),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    self.accept_at = Time::NEVER;
                }
                Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
                Err(error) => {
                    self.complain(&error);
                    self.accept_at = now + ACCEPT_PAUSE;
                }
            }
        }
    }

    pub fn has_input(&self) -> bool {
        !self.events.is_empty()
            || !self.to_read.is_empty()
            || !self.server_lines[Direction::Read as usize].is_empty()
            || self.lanes.has_news()
    }

    /// When there is work that no socket will announce.
    pub fn deadline(&self) -> Time {
        if self.has_input()
            || !self.to_write.is_empty()
            || !self.server_lines[Direction::Write as usize].is_empty()
        {
            return Time::ZERO;
        }
        let handshakes = self.handshakes.iter().filter_map(|kind| kind.values().next());
        handshakes.copied().fold(self.accept_at.min(self.lanes.deadline()), Time::min)
    }

    /// Lets the next stream in line read or write once. Returns the cost, or `None` if none waits.
    pub fn step(&mut self, direction: Direction, registry: &Registry) -> Option<usize> {
        if let Direction::Read = direction {
            self.lanes_turn = !self.lanes_turn || self.to_read.is_empty();
            if self.lanes_turn
                && let Some(news) = self.lanes.next_news()
            {
                self.on_news(news, registry);
                return Some(CALL_COST);
            }
        }
        let id = match direction {
            Direction::Read => self.to_read.pop()?,
            Direction::Write => self.to_write.pop_front()?,
        };
        self.serve(id, direction, registry)
    }

    /// The same for the streams of a voter's servers, which wait in lines of their own. A hundred of them
    /// take milliseconds, and a commit would stand behind them at each of its dozen hops.
    pub fn step_server(&mut self, direction: Direction, registry: &Registry) -> Option<usize> {
        let id = self.server_lines[direction as usize].pop_front()?;
        self.serve(id, direction, registry)
    }

    fn serve(&mut self, id: StreamId, direction: Direction, registry: &Registry) -> Option<usize> {
        let Some(stream) = self.streams.get_mut(&id) else { return Some(0) };
        stream.in_line[direction as usize] = false;
        self.lend_if_bulky(id, 0, registry);
        let Some(connection) = self.streams.get_mut(&id).and_then(|it| it.holder.here()) else {
            return Some(0);
        };
        let (was_up, events) = (connection.is_up(), self.events.len());
        let mut emit = |event| self.events.push_back((id, event));
        let result = match direction {
            Direction::Read => connection.read(&mut self.scratch, &self.spares, &mut emit),
            Direction::Write => connection.write(&mut emit),
        };
        if was_up
            && self.events.len() == events
            && let Ok(bytes @ 1..) = result
        {
            self.moving = match direction {
                Direction::Read => Some((id, Movement::Arriving(bytes))),
                Direction::Write => {
                    (connection.queue.bulk_bytes() > 0).then_some((id, Movement::Leaving))
                }
            };
        }
        let just_up = !was_up && connection.is_up();
        let cost = match (direction, &result) {
            (Direction::Read, Ok(1..) | Err(_)) if !was_up => HANDSHAKE_COST,
            (_, Ok(bytes)) => CALL_COST + bytes,
            (_, Err(_)) => CALL_COST,
        };
        let admitted = if just_up { self.admit(id) } else { Ok(()) };
        match result.and(admitted) {
            Ok(()) => {
                let moved = self.events.range(events..).map(|(_, it)| bulk_bytes_of(it)).sum();
                self.lend_if_bulky(id, moved, registry);
                self.line_up(id);
                self.enforce_budget(id);
            }
            Err(reason) => self.fail(id, reason),
        }
        Some(cost)
    }

    /// Lends the stream to a lane if the bulk bytes that it has just `moved`, and those that it has
    /// ahead, are more than the event loop's allowance.
    fn lend_if_bulky(&mut self, id: StreamId, moved: usize, registry: &Registry) {
        let stream = self.streams.get_mut(&id).filter(|it| it.crowd.is_none());
        let Some(connection) = stream.and_then(|it| it.holder.here()) else { return };
        if self.lanes.loop_may_move(moved, connection.bulk_ahead()) {
            return;
        }
        let Some(lane) = self.lanes.choose() else { return };
        if let Err(error) = registry.deregister(&mut connection.socket) {
            return self.fail(id, error.into());
        }
        if let Some(mut stream) = self.streams.remove(&id)
            && let Holder::EventLoop(connection) = stream.holder
        {
            stream.holder = Holder::Lane(self.lanes.lend(lane, id, *connection));
            self.streams.insert(id, stream);
        }
    }

    fn on_news(&mut self, news: News, registry: &Registry) {
        let (id, report) = match news {
            News::Report(id, report) => (id, report),
            News::Died(lane) => {
                let was_there =
                    |it: &Stream| matches!(&it.holder, Holder::Lane(it) if it.lane == lane);
                let lost = self.streams.iter().filter(|(_, it)| was_there(it)).map(|(&id, _)| id);
                for id in Vec::from_iter(lost) {
                    self.fail(id, io::Error::other("its lane has ended").into());
                }
                return;
            }
        };
        // It may have been closed meanwhile.
        let Some(stream) = self.streams.get_mut(&id) else { return };
        match report {
            Report::Moved(movement) => self.moving = Some((id, movement)),
            Report::Events(events) => self.events.extend(events.into_iter().map(|it| (id, it))),
            Report::Broken(reason) => return self.fail(id, reason),
            Report::Returned(mut lent) => {
                let (socket, interest) =
                    (&mut lent.connection.socket, Interest::READABLE | Interest::WRITABLE);
                let registered = registry.register(socket, token_of(id), interest);
                if let Err(reason) = registered.map_err(Break::from).and(lent.take_posted()) {
                    return self.fail(id, reason);
                }
                let here = Holder::EventLoop(Box::new(lent.connection));
                if let Holder::Lane(loan) = std::mem::replace(&mut stream.holder, here) {
                    self.lanes.on_returned(&loan);
                }
                self.line_up(id);
            }
        }
        self.enforce_budget(id);
    }

    /// The stream's handshake has ended. If its peer is a client, it counts against that key.
    fn admit(&mut self, id: StreamId) -> Result<(), Break> {
        self.handshakes[kind_and_number(id).0].remove(&id);
        let up = self.streams.len() - self.handshakes.iter().map(BTreeMap::len).sum::<usize>();
        let stream = self.streams.get_mut(&id).expect("it was just served");
        let Some(connection) = stream.holder.here() else { return Ok(()) };
        let key = match connection.peer() {
            None | Some((Role::Server(_), _)) => return Ok(()),
            Some((_, key)) => key,
        };
        self.old_clients.on_up(connection);
        if up <= self.streams_max - self.streams_max / RESERVE_SHARE {
            stream.charge = self.budgets.admit(key, self.streams_max);
        }
        if stream.charge.is_none() {
            // The socket of a new stream has room for this.
            connection.send(Message::TooManyStreams, self.version)?;
            connection.write(&mut drop)?;
            return Err(Break::OverBudget);
        }
        Ok(())
    }

    /// If the stream's key holds too much, closes whichever of that key's streams holds the most.
    /// That need not be this one, as a well-behaved program may share the key.
    fn enforce_budget(&mut self, id: StreamId) {
        let Some(Stream { holder, charge: Some(charge), .. }) = self.streams.get_mut(&id) else {
            return;
        };
        let key = charge.key;
        if self.budgets.update(charge, holder.buffered_bytes()) {
            let charges = self.streams.iter().filter_map(|(&id, it)| Some((id, it.charge?)));
            let largest = charges.filter(|(_, it)| it.key == key).max_by_key(|(_, it)| it.bytes);
            self.fail(largest.map_or(id, |(id, _)| id), Break::OverBudget);
        }
    }

    fn line_up(&mut self, id: StreamId) {
        let Some(Stream {
            holder: Holder::EventLoop(connection), in_line, prioritized, crowd, ..
        }) = self.streams.get_mut(&id)
        else {
            return;
        };
        let mut enters = |way: Direction| !std::mem::replace(&mut in_line[way as usize], true);
        if connection.readable && enters(Direction::Read) {
            if *prioritized {
                self.to_read.push_urgent(id);
            } else if *crowd == Some(Crowd::Servers) {
                self.server_lines[Direction::Read as usize].push_back(id);
            } else {
                self.to_read.push(id, !connection.is_up() && matches!(id, StreamId::Accepted(_)));
            }
        }
        if connection.can_write() && enters(Direction::Write) {
            if *prioritized {
                self.to_write.push_front(id);
            } else if *crowd == Some(Crowd::Servers) {
                self.server_lines[Direction::Write as usize].push_back(id);
            } else {
                self.to_write.push_back(id);
            }
        }
    }

    fn add(&mut self, id: StreamId, connection: Result<Connection, Break>, registry: &Registry) {
        let registered = connection.and_then(|mut connection| {
            let interest = Interest::READABLE | Interest::WRITABLE;
            registry.register(&mut connection.socket, token_of(id), interest)?;
            Ok(connection)
        });
        match registered {
            Ok(connection) => {
                self.streams.insert(
                    id,
                    Stream {
                        holder: Holder::EventLoop(Box::new(connection)),
                        in_line: [false; 2],
                        prioritized: false,
                        crowd: None,
                        charge: None,
                    },
                );
                self.handshakes[kind_and_number(id).0].insert(id, clock::now() + STREAM_HANDSHAKE);
            }
            Err(reason) => self.fail(id, reason),
        }
    }

    fn remove(&mut self, id: StreamId) -> Option<Stream> {
        self.handshakes[kind_and_number(id).0].remove(&id);
        let stream = self.streams.remove(&id)?;
        stream.charge.into_iter().for_each(|charge| self.budgets.release(charge));
        if let Holder::Lane(loan) = &stream.holder {
            self.lanes.close(id, loan);
        }
        Some(stream)
    }

    fn fail(&mut self, id: StreamId, reason: Break) {
        let was_up =
            self.remove(id).is_some_and(|mut it| it.holder.here().is_none_or(|it| it.is_up()));
        if matches!(reason, Break::OverBudget) {
            // Nobody will get the replies, so the core need not work on the requests.
            let is_request = |event: &StreamEvent| matches!(event, StreamEvent::Message(_));
            self.events.retain(|(stream, event)| *stream != id || !is_request(event));
        }
        let denied = reason.is_denial();
        self.other_keys = reason.shows_other_keys().then_some(id);
        if let Break::OtherRelease { release, .. } = reason {
            self.other_release = Some((id, release));
        }
        self.denied += u64::from(denied);
        match reason {
            Break::Io(error) => tracing::debug!(?id, %error, "a stream ended"),
            reason => self.complain(&reason),
        }
        // The core has not heard of an accepted stream that never finished its handshake.
        if was_up || matches!(id, StreamId::Opened(_)) {
            self.events.push_back((id, StreamEvent::Closed { denied }));
        }
    }

    /// Anyone can cause these without a key, so they must not fill the log.
    fn complain(&mut self, reason: &dyn std::fmt::Display) {
        if clock::now() >= self.next_complaint {
            self.next_complaint = clock::now() + COMPLAINT_PAUSE;
            tracing::warn!(%reason, "dropped a stream");
        }
    }
}
