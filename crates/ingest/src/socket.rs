//! One TCP connection to a detector, which does what its [`Link`] decides.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, BufRead, BufReader, ErrorKind, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::TrySendError;
use std::thread;
use std::time::{Duration, Instant};

use chunkcast_sys::HangupGuard;
use chunkcast_wire::Time;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use socket2::{SockRef, TcpKeepalive};
use tokio::sync::watch;

use crate::cores::lines::Line;
use crate::cores::link::{
    Action, Failure, Input, Link, Moment, POLL_EVERY, PROBE_EVERY, QUEUE_SHOWS_WITHIN, Reach,
};
use crate::seating::Detector;
use crate::stream::{Arrival, Event, Reader};
use crate::witness::{RENEW_EVERY, Tether};
use crate::{lock, now, zmtp};

const WRITE_TIMEOUT: Duration = Duration::from_secs(2);
/// How long the kernel goes on probing. This is the most that it takes, 24 days.
const PROBE_FOR: Duration = Duration::from_millis(i32::MAX as u64);
/// The same once another connection answers. A sender's TCP gives up after about 15 minutes.
const PROBE_REPLACED_FOR: Duration = Duration::from_secs(20 * 60);
/// Before it writes, a receiver that is behind reads this much ahead, which is three times what both
/// kernels usually hold. So a sender that has closed by then loses nothing.
const MAX_AHEAD_BYTES: usize = 32 << 20;
const AHEAD_PIECE_BYTES: usize = 256 << 10;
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
    /// A second connection would cut each series in two.
    pub needs_one_line: AtomicBool,
    /// A series of which the receiver has had a message has not ended.
    pub awaits_an_end: AtomicBool,
    proofs_asked: AtomicU64,
    /// The token of each connection that stands, and how many proofs it has given.
    pub proofs: watch::Sender<BTreeMap<String, u64>>,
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
        let mut proofs = self.proofs.subscribe();
        let settled = proofs.wait_for(|it| it.get(token).is_none_or(|given| *given >= asked));
        let settled = tokio::time::timeout(PROOF_PATIENCE, settled).await;
        matches!(settled, Ok(Ok(proofs)) if proofs.contains_key(token))
    }
}

pub struct Socket<'a> {
    _guard: Option<HangupGuard>,
    stream: TcpStream,
    reader: &'a Reader,
    line: Line,
    pub peer: SocketAddr,
    pub link: Link,
    /// It is empty until the detector has greeted.
    pub token: String,
    /// The detector deals no message to a connection that has not finished its handshake.
    pub bears_tethers: bool,
    /// What the answer to the last heartbeat must repeat.
    pub context: Vec<u8>,
    /// News for which the queue has had no room. No message is read past it.
    outbox: VecDeque<Arrival>,
    /// What has been read ahead, and how the connection ends after that.
    ahead: VecDeque<u8>,
    end: Option<io::Result<()>>,
    is_replaced: bool,
    /// A connection for the witness, and the proof that shows that this one has outlived its beginning.
    tether: Option<(Tether, u64)>,
    tether_at: Time,
}

impl<'a> Socket<'a> {
    pub fn new(reader: &'a Reader, line: Line, stream: TcpStream) -> io::Result<Socket<'a>> {
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(POLL_EVERY))?;
        stream.set_write_timeout(Some(WRITE_TIMEOUT))?;
        let probes = TcpKeepalive::new().with_time(PROBE_EVERY).with_interval(PROBE_EVERY);
        SockRef::from(&stream).set_tcp_keepalive(&probes)?;
        SockRef::from(&stream).set_tcp_user_timeout(Some(PROBE_FOR))?;
        let warn = |error| tracing::warn!("if a disk hangs, end this with SIGTERM only: {error}");
        let guard = reader.needs_guard.then(|| HangupGuard::start(&stream).map_err(warn).ok());
        let mut link = Link::new(now());
        link.has_no_heartbeats = reader.sender.has_no_heartbeats;
        Ok(Socket {
            _guard: guard.flatten(),
            peer: stream.peer_addr()?,
            stream,
            reader,
            line,
            link,
            token: String::new(),
            bears_tethers: false,
            context: Vec::new(),
            outbox: VecDeque::new(),
            ahead: VecDeque::new(),
            end: None,
            is_replaced: false,
            tether: None,
            tether_at: Time::ZERO,
        })
    }

    /// It gives no more proofs.
    fn withdraw(&self) {
        self.reader.wishes.proofs.send_modify(|it| _ = it.remove(&self.token));
    }

    /// Returns the news that is left, and another connection that is known to have stood at the same
    /// time as this one.
    pub fn close(self) -> (VecDeque<Arrival>, Option<Tether>) {
        self.withdraw();
        let tether = self.tether.filter(|(_, proof)| self.link.proofs_given() >= *proof);
        (self.outbox, tether.map(|it| it.0))
    }

    fn renew_tether(&mut self) {
        let wishes = &self.reader.wishes;
        let is_needed = wishes.needs_witness.load(Relaxed) && !self.link.has_left();
        if is_needed && self.bears_tethers && now() >= self.tether_at {
            let with_proof = |it| (it, wishes.proofs_asked.fetch_add(1, Relaxed) + 1);
            self.tether = Tether::open(self.peer).ok().map(with_proof);
            self.tether_at = now() + RENEW_EVERY;
        }
    }

    /// This does not wait, since a detector drops a connection whose handshake takes long.
    pub fn post(&mut self, event: Event) {
        self.outbox.push_back(Arrival::Event(event));
        self.flush_outbox();
    }

    /// Returns whether all has found room.
    fn flush_outbox(&mut self) -> bool {
        while let Some(arrival) = self.outbox.pop_front() {
            match self.reader.queue.try_send((self.line, arrival, thread::current())) {
                Ok(()) => {}
                Err(TrySendError::Full((_, arrival, _))) => {
                    self.outbox.push_front(arrival);
                    return false;
                }
                Err(TrySendError::Disconnected(_)) => {
                    self.reader.wishes.leave_within(Duration::ZERO);
                }
            }
        }
        true
    }

    /// Waits for room in the queue, and meanwhile shows the detector that this receiver lives.
    pub fn hand_on(&mut self, arrival: Arrival) {
        self.outbox.push_back(arrival);
        while !self.flush_outbox() {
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
        let lines = lock(&self.reader.lines);
        let is_spare = lines.is_spare(self.line) && wishes.needs_one_line.load(Relaxed);
        let is_replaced = lines.is_replaced(self.line);
        drop(lines);
        if std::mem::replace(&mut self.is_replaced, is_replaced) != is_replaced {
            let time = if is_replaced { PROBE_REPLACED_FOR } else { PROBE_FOR };
            SockRef::from(&self.stream).set_tcp_user_timeout(Some(time))?;
        }
        self.flush_outbox();
        let moment = Moment {
            proofs_asked: wishes.proofs_asked.load(Relaxed),
            now,
            unheard: chunkcast_sys::tcp_silence(&self.stream)?,
            is_to_leave: leave_by.is_some() || is_spare,
            is_overdue: leave_by.is_some_and(|it| it <= Instant::now()),
            awaits_an_end: leave_by.is_some() && wishes.awaits_an_end.load(Relaxed),
            has_enough: wishes.has_enough.load(Relaxed),
        };
        self.link.handle(&moment, input).into_iter().try_for_each(|action| self.act(action))
    }

    /// A write fails only if the connection is broken. Messages may still wait to be read on it.
    fn act(&mut self, action: Action) -> io::Result<()> {
        match action {
            Action::Ping(number) => drop(zmtp::ping(&mut self.stream, number)),
            Action::ShowLife { is_behind } => {
                if is_behind {
                    self.read_ahead();
                }
                if self.end.is_none() {
                    drop(zmtp::pong(&mut self.stream, &std::mem::take(&mut self.context)));
                }
            }
            Action::Listen if self.stays_silent(QUEUE_SHOWS_WITHIN) => self.tell(Input::Quiet)?,
            Action::Listen => {}
            Action::Leave { is_mid_stream } => {
                drop(self.stream.shutdown(Shutdown::Write));
                self.withdraw();
                if is_mid_stream {
                    self.post(Event::LeftInMidStream);
                }
            }
            Action::Reach(reach) => {
                lock(&self.reader.lines).set(self.line, reach);
                self.post(Event::InReach(reach == Reach::Answers));
            }
            Action::Proved(count) => {
                let proofs = &self.reader.wishes.proofs;
                proofs.send_modify(|it| {
                    it.get_mut(&self.token).into_iter().for_each(|it| *it = count)
                });
            }
            Action::Fail(failure) => return Err(error_of(failure)),
        }
        Ok(())
    }

    /// Reads until the sender has no more, or for as long as a stream may keep the messages waiting.
    fn read_ahead(&mut self) {
        let (began, mut piece) = (Instant::now(), Vec::new());
        while self.end.is_none() && self.ahead.len() < MAX_AHEAD_BYTES {
            let may_wait = began.elapsed() < POLL_EVERY;
            if !self.has_bytes_within(if may_wait { QUEUE_SHOWS_WITHIN } else { Duration::ZERO }) {
                return;
            }
            piece.resize(AHEAD_PIECE_BYTES, 0);
            let room = AHEAD_PIECE_BYTES.min(MAX_AHEAD_BYTES - self.ahead.len());
            match self.stream.read(&mut piece[..room]) {
                Ok(0) => self.end = Some(Ok(())),
                Ok(count) => self.ahead.extend(&piece[..count]),
                Err(it) if matches!(it.kind(), ErrorKind::Interrupted | ErrorKind::WouldBlock) => {}
                Err(error) => self.end = Some(Err(error)),
            }
        }
    }

    pub fn stays_silent(&self, patience: Duration) -> bool {
        self.ahead.is_empty() && self.end.is_none() && !self.has_bytes_within(patience)
    }

    fn has_bytes_within(&self, patience: Duration) -> bool {
        let patience = Timespec::try_from(patience).expect("it is short");
        poll(&mut [PollFd::new(&self.stream, PollFlags::IN)], Some(&patience)) != Ok(0)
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
            let outcome = if !self.ahead.is_empty() {
                self.ahead.read(into)
            } else if let Some(end) = &mut self.end {
                std::mem::replace(end, Ok(())).map(|()| 0)
            } else {
                self.stream.read(into)
            };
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

fn error_of(failure: Failure) -> io::Error {
    match failure {
        Failure::NoGreeting => zmtp::violation("it does not greet"),
        Failure::OversizedMessageStops => {
            zmtp::violation("it announced over 1 GiB, and does not send it")
        }
        Failure::NoCloseAfterLeaving => ErrorKind::TimedOut.into(),
    }
}
