//! One TCP connection to a detector, which does what its [`Link`] decides.

use std::io::{self, BufRead, BufReader, ErrorKind, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream, ToSocketAddrs};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::TrySendError;
use std::thread;
use std::time::{Duration, Instant};

use chunkcast_sys::HangupGuard;
use chunkcast_wire::Time;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use socket2::{Domain, SockRef, TcpKeepalive, Type};
use tokio::sync::watch;

use crate::cores::link::{
    Action, Failure, Input, Link, Moment, POLL_EVERY, PROBE_EVERY, QUEUE_SHOWS_WITHIN,
};
use crate::seating::Detector;
use crate::stream::{Arrival, Event, Reader};
use crate::witness::{RENEW_EVERY, Tether};
use crate::{lock, now, zmtp};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// How long the kernel goes on probing. This is the most that it takes, 24 days.
const PROBE_FOR: Duration = Duration::from_millis(i32::MAX as u64);
/// After this long with no answer from the detector, a shared series is seated apart.
pub const PROOF_PATIENCE: Duration = Duration::from_secs(5);

/// What the rest of the receiver asks of the thread that has the socket.
#[derive(Default)]
pub struct Wishes {
    /// When a receiver that is to leave must do so, even if the stream has not paused.
    leave_by: Mutex<Option<Instant>>,
    /// The receiver has had the series that it was to take.
    pub has_enough: AtomicBool,
    /// A series is under way that a witness could hand to the next receiver.
    pub needs_witness: AtomicBool,
    proofs_asked: AtomicU64,
    /// The token of the connection that stands, and how many proofs it has given.
    pub proofs: watch::Sender<Option<(String, u64)>>,
}

impl Wishes {
    pub fn leave_within(&self, patience: Duration) {
        let (mut deadline, new) = (lock(&self.leave_by), Instant::now() + patience);
        *deadline = Some(deadline.map_or(new, |old| old.min(new)));
    }

    pub fn is_to_leave(&self) -> bool {
        lock(&self.leave_by).is_some()
    }
}

impl Detector for Wishes {
    async fn answers_on(&self, token: &str) -> bool {
        let asked = self.proofs_asked.fetch_add(1, Relaxed) + 1;
        let given =
            |it: &Option<(String, u64)>| it.as_ref().filter(|it| it.0 == token).map(|it| it.1);
        let mut proofs = self.proofs.subscribe();
        let settled = proofs.wait_for(|it| given(it).is_none_or(|given| given >= asked));
        let settled = tokio::time::timeout(PROOF_PATIENCE, settled).await;
        matches!(settled, Ok(Ok(proofs)) if given(&proofs).is_some())
    }
}

pub struct Socket<'a> {
    _guard: Option<HangupGuard>,
    stream: TcpStream,
    reader: &'a Reader,
    pub link: Link,
    /// A connection for the witness, and the proof that shows that this one has outlived its beginning.
    tether: Option<(Tether, u64)>,
    tether_at: Time,
}

impl<'a> Socket<'a> {
    pub fn connect(reader: &'a Reader, needs_guard: bool) -> io::Result<Socket<'a>> {
        let stream =
            try_each(&reader.address, |it| TcpStream::connect_timeout(&it, CONNECT_TIMEOUT))?;
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(POLL_EVERY))?;
        stream.set_write_timeout(Some(CONNECT_TIMEOUT))?;
        let probes = TcpKeepalive::new().with_time(PROBE_EVERY).with_interval(PROBE_EVERY);
        SockRef::from(&stream).set_tcp_keepalive(&probes)?;
        SockRef::from(&stream).set_tcp_user_timeout(Some(PROBE_FOR))?;
        let warn = |error| tracing::warn!("if a disk hangs, end this with SIGTERM only: {error}");
        let guard = needs_guard.then(|| HangupGuard::start(&stream).map_err(warn).ok()).flatten();
        let link = Link::new(now());
        Ok(Socket { _guard: guard, stream, reader, link, tether: None, tether_at: Time::ZERO })
    }

    /// Another connection that is known to have stood at the same time as this one.
    pub fn into_tether(self) -> Option<Tether> {
        self.tether.filter(|(_, proof)| self.link.proofs_given() >= *proof).map(|it| it.0)
    }

    fn renew_tether(&mut self) {
        let Reader { wishes, address, .. } = self.reader;
        if wishes.needs_witness.load(Relaxed) && !self.link.has_left() && now() >= self.tether_at {
            let with_proof = |it| (it, wishes.proofs_asked.fetch_add(1, Relaxed) + 1);
            self.tether = Tether::open(address).ok().map(with_proof);
            self.tether_at = now() + RENEW_EVERY;
        }
    }

    /// Waits for room in the queue, and meanwhile shows the detector that this receiver lives.
    pub fn hand_on(&mut self, mut arrival: Arrival) {
        loop {
            arrival = match self.reader.queue.try_send(arrival) {
                Ok(()) => return,
                Err(TrySendError::Full(arrival)) => arrival,
                Err(TrySendError::Disconnected(_)) => {
                    return self.reader.wishes.leave_within(Duration::ZERO);
                }
            };
            // The thread that takes an arrival wakes this one.
            thread::park_timeout(POLL_EVERY);
            // This fails only if the connection is broken, which the next read shows.
            drop(self.tell(Input::Stalled));
        }
    }

    pub fn tell(&mut self, input: Input) -> io::Result<()> {
        self.tell_as_of(now(), input)
    }

    /// An input that says that the socket was empty comes with a time from no later than that. This
    /// thread may have been kept waiting since, and the lag would not show it.
    pub fn tell_as_of(&mut self, now: Time, input: Input) -> io::Result<()> {
        let wishes = &self.reader.wishes;
        let leave_by = *lock(&wishes.leave_by);
        if leave_by.is_some_and(|it| it > Instant::now()) {
            self.renew_tether();
        }
        let moment = Moment {
            proofs_asked: wishes.proofs_asked.load(Relaxed),
            now,
            unheard: chunkcast_sys::tcp_silence(&self.stream)?,
            is_to_leave: leave_by.is_some(),
            is_overdue: leave_by.is_some_and(|it| it <= Instant::now()),
            has_enough: wishes.has_enough.load(Relaxed),
        };
        self.link.handle(&moment, input).into_iter().try_for_each(|action| self.act(action))
    }

    /// A write fails only if the connection is broken. Messages may still wait to be read on it.
    fn act(&mut self, action: Action) -> io::Result<()> {
        match action {
            Action::Ping(number) => drop(zmtp::ping(&mut self.stream, number)),
            Action::ShowLife => drop(zmtp::show_life(&mut self.stream)),
            Action::Listen if self.stays_silent(QUEUE_SHOWS_WITHIN) => self.tell(Input::Quiet)?,
            Action::Listen => {}
            Action::Leave { is_mid_stream } => {
                drop(self.stream.shutdown(Shutdown::Write));
                self.reader.wishes.proofs.send_replace(None);
                if is_mid_stream {
                    self.hand_on(Arrival::Event(Event::LeftInMidStream));
                }
            }
            Action::Knock { needs_greeting } => {
                let is_answered = match needs_greeting {
                    true => Tether::open(&self.reader.address).is_ok(),
                    false => try_each(&self.reader.address, knock).is_ok(),
                };
                self.tell(Input::Knocked { is_answered })?;
            }
            Action::InReach(is_in_reach) => {
                self.hand_on(Arrival::Event(Event::InReach(is_in_reach)))
            }
            Action::Proved(count) => {
                let proofs = &self.reader.wishes.proofs;
                proofs.send_modify(|it| it.iter_mut().for_each(|it| it.1 = count));
            }
            Action::Fail(failure) => return Err(error_of(failure)),
        }
        Ok(())
    }

    fn stays_silent(&self, patience: Duration) -> bool {
        let patience = Timespec::try_from(patience).expect("it is short");
        poll(&mut [PollFd::new(&self.stream, PollFlags::IN)], Some(&patience)) == Ok(0)
    }
}

/// Whether no byte waits to be read.
pub fn is_drained(socket: &BufReader<Socket>) -> bool {
    socket.buffer().is_empty() && socket.get_ref().stays_silent(Duration::ZERO)
}

/// Waits for the first byte of a message or a command.
pub fn await_byte(socket: &mut BufReader<Socket>) -> io::Result<()> {
    match socket.fill_buf()?.is_empty() {
        true => Err(io::Error::other("it closed the connection")),
        false => Ok(()),
    }
}

impl Read for Socket<'_> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        loop {
            let began = now();
            let outcome = self.stream.read(into);
            let waited = now() - began;
            match outcome {
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    self.tell_as_of(began + waited.min(POLL_EVERY), Input::Silence { waited })?;
                }
                Ok(count @ 1..) => return self.tell(Input::Bytes { waited }).map(|()| count),
                outcome => return outcome,
            }
        }
    }
}

impl Write for Socket<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.stream.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.stream.flush()
    }
}

/// Asks whether the detector listens. The last step of TCP's handshake is held back and then replaced
/// by a reset, so the detector's program sees no connection, and deals it no message.
fn knock(address: SocketAddr) -> io::Result<()> {
    let socket = socket2::Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_tcp_quickack(false)?;
    socket.set_linger(Some(Duration::ZERO))?;
    socket.connect_timeout(&address.into(), PROBE_EVERY)
}

fn error_of(failure: Failure) -> io::Error {
    match failure {
        Failure::NoGreeting => zmtp::violation("it does not greet"),
        Failure::OversizedMessageStops => {
            zmtp::violation("it announced over 1 GiB, and does not send it")
        }
        Failure::OnlyNewConnectionsWork => io::Error::other("it answers only on new connections"),
        Failure::NoCloseAfterLeaving => ErrorKind::TimedOut.into(),
    }
}

pub fn try_each<T>(address: &str, connect: impl Fn(SocketAddr) -> io::Result<T>) -> io::Result<T> {
    let nowhere = Err(ErrorKind::AddrNotAvailable.into());
    address.to_socket_addrs()?.fold(nowhere, |outcome, it| outcome.or_else(|_| connect(it)))
}
