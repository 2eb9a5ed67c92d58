//! The thread on which a detector's messages arrive, in order with the news of its connection.

use std::io::{self, BufRead, BufReader, ErrorKind, Read};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread;
use std::time::Duration;

use chunkcast_client::Bytes;

use crate::IngestError;
use crate::header::{Header, Kind};
use crate::link::{Awaited, Departure, Event, Link};
use crate::message;
use crate::zmtp::{self, Frame};

/// Messages that wait between the two threads. They are lost if this process is killed, so they are few.
const MAX_QUEUED_MESSAGES: usize = 16;
/// The largest real message, a `start` with the masks and flat fields of four thresholds, has under
/// 600 MB. One with a part over this is handed on in pieces, so that it need not fit in memory.
const MAX_PART_BYTES: u64 = 1 << 30;
const PIECE_BYTES: u64 = 16 << 20;
/// A longer message is not looked at on this thread.
const MAX_END_BYTES: usize = 512;
const READ_BUFFER_BYTES: usize = 64 << 10;
const RECONNECT_AFTER: Duration = Duration::from_millis(100);
const RECONNECT_AFTER_VIOLATION: Duration = Duration::from_secs(1);

/// A connection to a detector, which is made again whenever it breaks.
///
/// Only the thread that [`Stream::new`] starts has sockets, so it may have a table of descriptors to
/// itself.
pub struct Stream {
    /// Set this if it has no such table. A child process then ends each connection after a kill.
    pub shares_descriptors: bool,
    go: SyncSender<bool>,
    arrivals: Receiver<Arrival>,
    pub(crate) departure: Departure,
}

pub(crate) enum Arrival {
    /// The parts of one ZeroMQ message.
    Parts(Vec<Bytes>),
    /// Some bytes of an oversized message. The names of its pieces sort in their order.
    Piece {
        name: String,
        bytes: Bytes,
    },
    Event(Event),
}

impl Stream {
    /// Starts the thread, in the network of the calling thread, but takes no message yet.
    pub fn new(address: &str) -> Result<Stream, IngestError> {
        let address = host_and_port(address).ok_or_else(|| IngestError::Address(address.into()))?;
        let (go, may_go) = sync_channel(1);
        let (queue, arrivals) = sync_channel(MAX_QUEUED_MESSAGES);
        let departure = Departure::default();
        let reader = Reader { address: address.into(), departure: departure.clone(), queue };
        let run = move || may_go.recv().map(|needs_guard| reader.run(needs_guard));
        thread::Builder::new().name("socket".into()).spawn(run)?;
        Ok(Stream { shares_descriptors: false, go, arrivals, departure })
    }

    /// From now on the detector gives this receiver its share of the messages. They end after the
    /// departure, with the last that the detector has sent.
    pub(crate) fn connect(self) -> impl Iterator<Item = Arrival> {
        self.go.send(self.shares_descriptors).expect("the thread waits for this");
        self.arrivals.into_iter()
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

struct Reader {
    address: String,
    departure: Departure,
    queue: SyncSender<Arrival>,
}

impl Reader {
    fn run(&self, needs_guard: bool) {
        let report = |event| self.hand_on(Arrival::Event(event));
        while !self.departure.is_wanted() {
            let error = match Link::connect(&self.address, needs_guard, &self.departure, &report) {
                Ok(link) => {
                    let mut link = BufReader::with_capacity(READ_BUFFER_BYTES, link);
                    let Err(error) = self.read_all(&mut link);
                    if link.get_ref().has_left {
                        return;
                    }
                    Some(error)
                }
                Err(error) => Some(error).filter(|it| it.kind() == ErrorKind::ConnectionRefused),
            };
            let is_violation = error.as_ref().is_some_and(|it| it.kind() == ErrorKind::InvalidData);
            error.into_iter().map(Event::Broken).for_each(report);
            thread::sleep(if is_violation { RECONNECT_AFTER_VIOLATION } else { RECONNECT_AFTER });
        }
    }

    fn read_all(&self, link: &mut BufReader<Link>) -> io::Result<std::convert::Infallible> {
        link.get_mut().answers_pings = zmtp::shake_hands(link.get_mut())?;
        self.hand_on(Arrival::Event(Event::Connected));
        link.get_mut().awaited = Awaited::NextMessage;
        loop {
            if link.fill_buf()?.is_empty() {
                return Err(io::Error::other("it closed the connection"));
            }
            link.get_mut().awaited = Awaited::RestOfMessage;
            let taken = self
                .read_message(link)
                .inspect_err(|_| self.hand_on(Arrival::Event(Event::CutShort)))?;
            let is_drained = link.buffer().is_empty();
            link.get_mut().awaited = Awaited::NextMessage;
            match taken {
                Taken::Message { ends_series } => {
                    link.get_mut().after_message(ends_series, is_drained)
                }
                Taken::Command(command) => link.get_mut().after_command(&command, is_drained)?,
            }
        }
    }

    /// Reads a whole message, or a command between two.
    fn read_message(&self, link: &mut BufReader<Link>) -> io::Result<Taken> {
        let (mut parts, mut count, mut oversized) = (Vec::new(), 0, None);
        loop {
            let (bytes, is_last) = match zmtp::read_frame(link)? {
                Frame::Part { bytes, is_last } => (bytes, is_last),
                Frame::Command(command) => {
                    // Messages may still wait to be read on a connection that takes no answer.
                    drop(zmtp::answer(&command, link.get_mut()));
                    if count == 0 {
                        return Ok(Taken::Command(command));
                    }
                    link.get_mut().after_command(&command, false)?;
                    continue;
                }
            };
            if bytes > MAX_PART_BYTES || oversized.is_some() {
                link.get_mut().awaited = Awaited::RestOfOversizedMessage;
                let id: u64 = *oversized.get_or_insert_with(rand::random);
                let hand_on = |part: usize, offset: u64, bytes| {
                    let name = format!("oversized-{id:016x}-{part:03}-{offset:015}");
                    self.hand_on(Arrival::Piece { name, bytes });
                };
                parts.drain(..).enumerate().for_each(|(part, bytes)| hand_on(part, 0, bytes));
                for offset in (0..bytes.max(1)).step_by(PIECE_BYTES as usize) {
                    hand_on(count, offset, read_bytes(link, PIECE_BYTES.min(bytes - offset))?);
                }
            } else {
                parts.push(read_bytes(link, bytes)?);
            }
            count += 1;
            if is_last {
                let ends_series = is_end(&parts);
                if oversized.is_none() {
                    self.hand_on(Arrival::Parts(parts));
                }
                return Ok(Taken::Message { ends_series });
            }
        }
    }

    fn hand_on(&self, arrival: Arrival) {
        if self.queue.send(arrival).is_err() {
            self.departure.within(Duration::ZERO);
        }
    }
}

fn is_end(parts: &[Bytes]) -> bool {
    let is_end = |message: Bytes| Header::parse(&message).is_ok_and(|it| it.kind == Kind::End);
    parts.iter().map(Bytes::len).sum::<usize>() <= MAX_END_BYTES
        && message::split(parts).last().is_some_and(is_end)
}

fn read_bytes(link: &mut impl Read, count: u64) -> io::Result<Bytes> {
    let mut bytes = vec![0; count as usize];
    link.read_exact(&mut bytes).map(|()| bytes.into())
}
