//! A detector's messages as they arrive, in order with the news of their connections.

use std::io::{self, BufReader, ErrorKind, Read};
use std::net::{SocketAddr, TcpStream};
use std::process::Command;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::sync::{Arc, Mutex};
use std::thread::{self, Thread};
use std::time::Duration;

use chunkcast_client::Bytes;
use chunkcast_wire::Time;

use crate::cores::Handover;
use crate::cores::lines::{Line, Lines};
use crate::cores::link::{Awaited, Input};
use crate::header::{Header, Kind};
use crate::names::token;
use crate::socket::{Socket, Wishes, await_byte, is_drained};
use crate::zmtp::{self, Frame};
use crate::{IngestError, lock, message, now, unix_seconds, witness};

/// Messages that wait between the two threads. They are lost if this process is killed, so they are few.
const MAX_QUEUED_MESSAGES: usize = 16;
/// The largest real message, a `start` with the masks and flat fields of four thresholds, has under
/// 600 MB. One with a part over this is handed on in pieces, so that it need not fit in memory.
const MAX_PART_BYTES: u64 = 1 << 30;
const PIECE_BYTES: u64 = 16 << 20;
/// A longer message is not looked at on this thread.
const MAX_END_BYTES: usize = 512;
const READ_BUFFER_BYTES: usize = 64 << 10;
/// ZeroMQ says at once that it is ready, and takes a ping before that for an error.
const READY_PATIENCE: Duration = Duration::from_secs(1);

/// What the user knows of the detector.
#[derive(Default)]
pub struct Sender {
    /// The same for all receivers of one detector, and for no other.
    pub name: Option<String>,
    pub has_no_heartbeats: bool,
}

/// A connection to a detector, which is made again whenever it breaks.
///
/// Only the thread that [`Stream::new`] starts and its children have sockets, so they may have a table
/// of descriptors to themselves.
pub struct Stream {
    /// Set this if they have no such table. A child process then ends each connection after a kill.
    pub shares_descriptors: bool,
    go: SyncSender<bool>,
    arrivals: Receiver<Queued>,
    pub(crate) wishes: Arc<Wishes>,
}

/// The thread is woken when its arrival is taken. Line 0 is a connection that could not be made.
type Queued = (Line, Arrival, Thread);

pub(crate) enum Arrival {
    /// The parts of one ZeroMQ message, which reached this host after `came_after`.
    Parts {
        parts: Vec<Bytes>,
        came_after: Time,
    },
    /// Some bytes of an oversized message. The names of its pieces sort in their order.
    Piece {
        name: String,
        bytes: Bytes,
        came_after: Time,
    },
    Event(Event),
}

pub(crate) enum Event {
    /// The detector has greeted on a new connection, and sends no message on it until `go` is dropped.
    Greeted {
        token: String,
        /// What the witness of an earlier receiver vouches for.
        handover: Option<Handover>,
        go: SyncSender<()>,
    },
    /// The receiver has left, and asks which series a witness is to hand on.
    Left(SyncSender<Option<Handover>>),
    Connected,
    /// Whether the detector answers on a connection that still stands.
    InReach(bool),
    /// The connection broke or could not be made.
    Broken(io::Error),
    /// The connection has ended after the receiver left it.
    Closed,
    /// The connection ended in the middle of a message.
    CutShort,
    LeftInMidStream,
}

impl Stream {
    /// Starts the thread, in the network of the calling thread, but takes no message yet.
    ///
    /// The `witness` is a program that gives two further arguments to [`crate::serve_as_witness`].
    pub fn new(address: &str, sender: Sender, witness: Command) -> Result<Stream, IngestError> {
        let address = host_and_port(address).ok_or_else(|| IngestError::Address(address.into()))?;
        let (go, may_go) = sync_channel(1);
        let (queue, arrivals) = sync_channel(MAX_QUEUED_MESSAGES);
        let wishes = Arc::new(Wishes::default());
        let mut reader = Reader {
            address: address.into(),
            sender,
            wishes: wishes.clone(),
            queue,
            lines: Mutex::default(),
            needs_guard: false,
            witness: Mutex::new(Some(witness)),
        };
        thread::Builder::new().name("dial".into()).spawn(move || {
            let Ok(needs_guard) = may_go.recv() else { return };
            reader.needs_guard = needs_guard;
            reader.keep_connected();
        })?;
        Ok(Stream { shares_descriptors: false, go, arrivals, wishes })
    }

    /// From now on the detector gives this receiver its share of the messages. They end after the
    /// departure, with the last that the detector has sent.
    pub(crate) fn connect(self) -> impl Iterator<Item = (Line, Arrival)> {
        self.go.send(self.shares_descriptors).expect("the thread waits for this");
        self.arrivals.into_iter().map(|(line, arrival, thread)| {
            thread.unpark();
            (line, arrival)
        })
    }
}

fn host_and_port(address: &str) -> Option<&str> {
    let rest = address.strip_prefix("tcp://")?;
    let (host, port) = rest.rsplit_once(':')?;
    let is_host = host.bytes().all(|it| it.is_ascii_alphanumeric() || b".-_:[]%".contains(&it));
    (is_host && !host.is_empty() && port.parse::<u16>().ok()? > 0).then_some(rest)
}

enum Taken {
    Message { ends_series: bool },
    Command(Vec<u8>),
}

pub(crate) struct Reader {
    pub address: String,
    pub sender: Sender,
    pub wishes: Arc<Wishes>,
    pub queue: SyncSender<Queued>,
    pub lines: Mutex<Lines>,
    pub needs_guard: bool,
    witness: Mutex<Option<Command>>,
}

impl Reader {
    /// Returns why the connection has ended.
    pub fn read_connection(&self, line: Line, stream: TcpStream) -> ErrorKind {
        let mut socket = match Socket::new(self, line, stream) {
            Ok(socket) => BufReader::with_capacity(READ_BUFFER_BYTES, socket),
            Err(error) => {
                let kind = error.kind();
                self.send(line, Event::Broken(error));
                return kind;
            }
        };
        let Err(error) = self.read_all(&mut socket);
        let (kind, has_left) = (error.kind(), socket.get_ref().link.has_left());
        let (news, tether) = socket.into_inner().close();
        news.into_iter().for_each(|it| drop(self.queue.send((line, it, thread::current()))));
        if let Some(tether) = tether.filter(|_| has_left) {
            self.leave_witness(line, tether);
        }
        self.send(line, if has_left { Event::Closed } else { Event::Broken(error) });
        kind
    }

    pub fn send(&self, line: Line, event: Event) {
        if self.queue.send((line, Arrival::Event(event), thread::current())).is_err() {
            self.wishes.leave_within(Duration::ZERO);
        }
    }

    fn leave_witness(&self, line: Line, tether: witness::Tether) {
        let (answer, answered) = sync_channel(1);
        self.send(line, Event::Left(answer));
        if let Ok(Some(handover)) = answered.recv()
            && let Some(witness) = lock(&self.witness).take()
        {
            let series = &handover.series;
            match tether.leave(witness, &self.address, &handover) {
                Ok(()) => tracing::info!("a witness keeps {series} for the next receiver"),
                Err(error) => tracing::warn!("the rest of {series} will be stored apart: {error}"),
            }
        }
    }

    fn read_all(&self, socket: &mut BufReader<Socket>) -> io::Result<std::convert::Infallible> {
        self.shake_hands(socket.get_mut())?;
        loop {
            socket.get_mut().link.awaited = Awaited::NextMessage;
            await_byte(socket)?;
            socket.get_mut().link.awaited = Awaited::RestOfMessage;
            let taken = read_message(socket)
                .inspect_err(|_| socket.get_mut().hand_on(Arrival::Event(Event::CutShort)))?;
            let (now, is_drained) = (now(), is_drained(socket));
            socket.get_mut().link.awaited = Awaited::NextMessage;
            socket.get_mut().tell_as_of(
                now,
                match taken {
                    Taken::Message { ends_series } => Input::Message { ends_series, is_drained },
                    Taken::Command(it) => {
                        Input::Command { command: zmtp::kind_of(&it), is_drained }
                    }
                },
            )?;
        }
    }

    fn shake_hands(&self, socket: &mut Socket) -> io::Result<()> {
        let is_recent = zmtp::greet(socket)?;
        (socket.link.answers_pings, socket.bears_tethers) = (is_recent, is_recent);
        let token = token(unix_seconds(), rand::random(), &self.detectors_name(socket.peer));
        self.wishes.proofs.send_modify(|it| _ = it.insert(token.clone(), 0));
        socket.token = token.clone();
        let (go, may_go) = sync_channel(0);
        let handover = witness::ask(&self.address).ok();
        socket.post(Event::Greeted { token, handover, go });
        // A receiver that is stalled would keep the detector's handshake waiting for too long.
        let _ = may_go.recv_timeout(2 * crate::taking::ANNOUNCE_PATIENCE);
        if !is_recent {
            socket.stays_silent(READY_PATIENCE);
        }
        zmtp::say_ready(socket, !is_recent)?;
        socket.post(Event::Connected);
        Ok(())
    }

    /// A loopback address means another program on each host.
    fn detectors_name(&self, peer: SocketAddr) -> String {
        self.sender.name.clone().unwrap_or_else(|| match peer.ip().is_loopback() {
            true => format!("{peer} on {}", rustix::system::uname().nodename().to_string_lossy()),
            false => peer.to_string(),
        })
    }
}

/// Reads a whole message, or a command between two.
fn read_message(socket: &mut BufReader<Socket>) -> io::Result<Taken> {
    let (mut parts, mut count, mut oversized) = (Vec::new(), 0, None);
    let came_after = socket.get_ref().link.caught_up_at();
    loop {
        let (bytes, is_last) = match zmtp::read_frame(socket)? {
            Frame::Part { bytes, is_last } => (bytes, is_last),
            Frame::Command(command) => {
                if let Some(context) = zmtp::context_of(&command) {
                    socket.get_mut().context = context.into();
                }
                if count == 0 {
                    return Ok(Taken::Command(command));
                }
                let command = zmtp::kind_of(&command);
                socket.get_mut().tell(Input::Command { command, is_drained: false })?;
                continue;
            }
        };
        if bytes > MAX_PART_BYTES || oversized.is_some() {
            socket.get_mut().link.awaited = Awaited::RestOfOversizedMessage;
            let id: u64 = *oversized.get_or_insert_with(rand::random);
            let piece = |part: usize, offset: u64, bytes| {
                let name = format!("oversized-{id:016x}-{part:03}-{offset:015}");
                Arrival::Piece { name, bytes, came_after }
            };
            for (part, bytes) in parts.drain(..).enumerate() {
                socket.get_mut().hand_on(piece(part, 0, bytes));
            }
            for offset in (0..bytes.max(1)).step_by(PIECE_BYTES as usize) {
                let bytes = read_bytes(socket, PIECE_BYTES.min(bytes - offset))?;
                socket.get_mut().hand_on(piece(count, offset, bytes));
            }
        } else {
            parts.push(read_bytes(socket, bytes)?);
        }
        count += 1;
        if is_last {
            let ends_series = is_end(&parts);
            if oversized.is_none() {
                socket.get_mut().hand_on(Arrival::Parts { parts, came_after });
            }
            return Ok(Taken::Message { ends_series });
        }
    }
}

fn is_end(parts: &[Bytes]) -> bool {
    let is_end = |message: Bytes| Header::parse(&message).is_ok_and(|it| it.kind == Kind::End);
    parts.iter().map(Bytes::len).sum::<usize>() <= MAX_END_BYTES
        && message::split(parts).last().is_some_and(is_end)
}

fn read_bytes(socket: &mut impl Read, count: u64) -> io::Result<Bytes> {
    let mut bytes = vec![0; count as usize];
    socket.read_exact(&mut bytes).map(|()| bytes.into())
}
