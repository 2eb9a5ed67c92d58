//! One TCP connection to a detector: when it is dead, and when it can be left.
//!
//! A detector drops what it has queued for a connection that ends. So silence alone never ends one,
//! since the network may only be cut, and a receiver leaves at a moment when nothing is queued.
//! It knows that from the answer to a ping, which comes behind all that the detector has sent.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream, ToSocketAddrs};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use chunkcast_sys::HangupGuard;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};

use crate::{lock, zmtp};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_EVERY: Duration = Duration::from_millis(50);
/// A receiver never sends, so only TCP's probes draw the reset of a detector that has lost power.
const PROBE_EVERY: Duration = Duration::from_secs(1);
/// How long the kernel goes on probing. This is the most that it takes, 24 days.
const PROBE_FOR: Duration = Duration::from_millis(i32::MAX as u64);
const PROBE_IS_LOST_AFTER: Duration = Duration::from_millis(1500);
/// TCP doubles its wait each time that it sends in vain, up to this.
const LONGEST_RETRANSMISSION_WAIT: Duration = Duration::from_secs(120);
const OUT_OF_REACH_AFTER: Duration = Duration::from_secs(5);
/// A connection is dead if it stays silent while the detector answers so many knocks in a row.
const KNOCKS: u32 = 5;
const HANDSHAKE_PATIENCE: Duration = Duration::from_secs(30);
/// The bounds of the silence that counts as a pause of the stream. Neither is a usual frame time.
const SHORTEST_PAUSE: Duration = Duration::from_millis(350);
const LONGEST_PAUSE: Duration = Duration::from_millis(3500);
/// By then TCP has sent again whatever was lost in a cut that ended before the first probe.
const SHORTEST_PAUSE_WITHOUT_PING: Duration = Duration::from_millis(1800);
/// A stream that has kept the receiver waiting this long for each of [`SLOW_MESSAGES`] messages has
/// nothing queued just after one.
const SLOW_GAP: Duration = POLL_EVERY;
const SLOW_MESSAGES: u32 = 4;
/// Unless the receiver has stalled, or a burst has begun. Then more comes within this time.
const QUEUE_SHOWS_WITHIN: Duration = Duration::from_millis(15);
/// A later answer to a ping may have been held up by a cut, with messages behind it.
const PROMPT_ANSWER: Duration = SHORTEST_PAUSE;

/// When a receiver that is to leave must do so, even if the stream has not paused.
#[derive(Clone, Default)]
pub struct Departure {
    deadline: Arc<Mutex<Option<Instant>>>,
    /// It has had the series that it was to take.
    pub has_enough: Arc<AtomicBool>,
}

impl Departure {
    pub fn within(&self, patience: Duration) {
        let (mut deadline, new) = (lock(&self.deadline), Instant::now() + patience);
        *deadline = Some(deadline.map_or(new, |old| old.min(new)));
    }

    pub fn is_wanted(&self) -> bool {
        lock(&self.deadline).is_some()
    }

    fn is_due(&self) -> bool {
        lock(&self.deadline).is_some_and(|deadline| deadline <= Instant::now())
    }
}

pub enum Event {
    Connected,
    /// Whether the detector answers on a connection that still stands.
    InReach(bool),
    /// The connection broke or was refused, so the detector may have restarted.
    Broken(io::Error),
    /// The connection ended in the middle of a message.
    CutShort,
    LeftInMidStream,
}

/// What the next bytes are.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Awaited {
    Handshake,
    NextMessage,
    RestOfMessage,
    /// Its length is more likely garbage than true, so it is not waited for.
    RestOfOversizedMessage,
}

pub struct Link<'a> {
    _guard: Option<HangupGuard>,
    socket: TcpStream,
    address: &'a str,
    departure: &'a Departure,
    report: &'a dyn Fn(Event),
    pub awaited: Awaited,
    /// The detector has been told that this receiver leaves. What it has sent already still comes.
    pub has_left: bool,
    is_in_reach: bool,
    answered_knocks: u32,
    knock_at: Instant,
    last_gap: Duration,
    slow_messages: u32,
    pub answers_pings: bool,
    ping: Option<Ping>,
    /// How long the next message has been awaited. Commands do not end this wait, and time in which
    /// this process did not run is no part of it.
    gap: Duration,
    is_between_series: bool,
    last_gap_between_series: Duration,
    /// After a cut, how much longer the detector's TCP may wait before it sends again.
    retransmission_wait: Duration,
}

/// A ping that awaits its answer.
struct Ping {
    sent_at: Instant,
    /// A message has come since.
    is_overtaken: bool,
}

impl<'a> Link<'a> {
    pub fn connect(
        address: &'a str,
        needs_guard: bool,
        departure: &'a Departure,
        report: &'a dyn Fn(Event),
    ) -> io::Result<Link<'a>> {
        let socket = try_each(address, |it| TcpStream::connect_timeout(&it, CONNECT_TIMEOUT))?;
        socket.set_nodelay(true)?;
        socket.set_read_timeout(Some(POLL_EVERY))?;
        socket.set_write_timeout(Some(CONNECT_TIMEOUT))?;
        let probes = TcpKeepalive::new().with_time(PROBE_EVERY).with_interval(PROBE_EVERY);
        SockRef::from(&socket).set_tcp_keepalive(&probes)?;
        SockRef::from(&socket).set_tcp_user_timeout(Some(PROBE_FOR))?;
        let warn = |error| tracing::warn!("if a disk hangs, end this with SIGTERM only: {error}");
        Ok(Link {
            _guard: needs_guard.then(|| HangupGuard::start(&socket).map_err(warn).ok()).flatten(),
            socket,
            address,
            departure,
            report,
            awaited: Awaited::Handshake,
            has_left: false,
            is_in_reach: true,
            answered_knocks: 0,
            knock_at: Instant::now(),
            last_gap: Duration::ZERO,
            slow_messages: 0,
            answers_pings: false,
            ping: None,
            gap: Duration::ZERO,
            is_between_series: false,
            last_gap_between_series: Duration::ZERO,
            retransmission_wait: Duration::ZERO,
        })
    }

    /// `is_drained` says that no byte of the next message has come.
    pub fn after_message(&mut self, ends_series: bool, is_drained: bool) {
        let gap = std::mem::take(&mut self.gap);
        self.last_gap = if is_drained { gap } else { Duration::ZERO };
        let more = self.slow_messages.saturating_add(1);
        self.slow_messages = if self.last_gap >= SLOW_GAP { more } else { 0 };
        if std::mem::replace(&mut self.is_between_series, ends_series) {
            self.last_gap_between_series = gap;
        }
        self.ping.iter_mut().for_each(|ping| ping.is_overtaken = true);
        if self.departure.is_due() {
            self.leave_regardless();
        } else if self.slow_messages >= SLOW_MESSAGES && self.is_to_leave() && self.stays_silent() {
            if self.answers_pings { self.send_ping() } else { self.leave() }
        }
    }

    /// `is_drained` says that no message is under way, and no byte of the next has come.
    pub fn after_command(&mut self, command: &[u8], is_drained: bool) -> io::Result<()> {
        let answered = self.ping.take_if(|_| zmtp::is_pong(command));
        // In a short gap, a slow answer would put the leaving off until the next message is due.
        // Leaving takes two round trips, which may use half of the usual gap.
        let prompt = if self.gap >= SHORTEST_PAUSE {
            PROMPT_ANSWER
        } else if self.is_between_series {
            QUEUE_SHOWS_WITHIN
        } else {
            (self.last_gap / 4).clamp(QUEUE_SHOWS_WITHIN, PROMPT_ANSWER)
        };
        let is_proof = |it: Ping| !it.is_overtaken && it.sent_at.elapsed() < prompt;
        if !is_drained {
            return Ok(());
        }
        if answered.is_some_and(is_proof) {
            self.leave();
        }
        self.leave_in_a_pause(self.gap)
    }

    fn is_to_leave(&self) -> bool {
        !self.has_left && self.departure.is_wanted()
    }

    fn send_ping(&mut self) {
        if self.ping.is_none() {
            self.ping = Some(Ping { sent_at: Instant::now(), is_overtaken: false });
            // It fails only if the connection is broken, which the next read shows.
            drop(zmtp::ping(&mut self.socket));
        }
    }

    fn leave_regardless(&mut self) {
        if !self.has_left {
            (self.report)(Event::LeftInMidStream);
            self.leave();
        }
    }

    fn stays_silent(&self) -> bool {
        let patience = Timespec::try_from(QUEUE_SHOWS_WITHIN).expect("it is short");
        poll(&mut [PollFd::new(&self.socket, PollFlags::IN)], Some(&patience)) == Ok(0)
    }

    fn leave(&mut self) {
        self.has_left = true;
        // It fails only if the connection is broken, which the next read shows.
        drop(self.socket.shutdown(Shutdown::Write));
    }

    fn bear_silence(&mut self, silence: Duration) -> io::Result<()> {
        let unheard = chunkcast_sys::tcp_silence(&self.socket)?;
        self.retransmission_wait = match unheard >= PROBE_IS_LOST_AFTER {
            true => silence.min(self.retransmission_wait.max(unheard) + POLL_EVERY),
            false => self.retransmission_wait.saturating_sub(POLL_EVERY),
        }
        .min(LONGEST_RETRANSMISSION_WAIT);
        match self.awaited {
            Awaited::Handshake if silence >= HANDSHAKE_PATIENCE => {
                return Err(zmtp::violation("it does not greet"));
            }
            Awaited::RestOfOversizedMessage if silence >= LONGEST_PAUSE => {
                return Err(zmtp::violation("it announced over 1 GiB, and does not send it"));
            }
            Awaited::NextMessage => self.leave_in_a_pause(self.gap)?,
            _ => self.leave_in_a_pause(silence)?,
        }
        self.check_reach()
    }

    fn leave_in_a_pause(&mut self, silence: Duration) -> io::Result<()> {
        // What is sent in the instant of leaving is lost, so that must be well before the next series.
        let is_early = self.is_between_series && self.last_gap_between_series >= SLOW_GAP * 3 / 2;
        let pause = match is_early && self.departure.has_enough.load(Relaxed) {
            true => SLOW_GAP,
            false => (self.last_gap * 3 / 2).clamp(SHORTEST_PAUSE, LONGEST_PAUSE),
        };
        if silence < pause || !self.is_to_leave() {
            return Ok(());
        }
        match self.awaited {
            Awaited::Handshake => self.leave(),
            _ if self.departure.is_due() => self.leave_regardless(),
            Awaited::NextMessage if self.answers_pings => self.send_ping(),
            // Only TCP's probes can tell, and the detector must have had time to send again.
            _ => {
                let unheard = chunkcast_sys::tcp_silence(&self.socket)?;
                let is_first_probe = silence < 2 * PROBE_EVERY;
                let is_heard = unheard < if is_first_probe { PROBE_EVERY } else { PROBE_EVERY / 4 };
                let is_whole = self.awaited == Awaited::NextMessage;
                let pause = if is_whole { SHORTEST_PAUSE_WITHOUT_PING } else { LONGEST_PAUSE };
                if is_heard && silence >= pause && self.retransmission_wait.is_zero() {
                    self.leave();
                }
            }
        }
        Ok(())
    }

    /// No reset comes if a firewall has forgotten the connection, or the detector has a new address.
    fn check_reach(&mut self) -> io::Result<()> {
        let is_in_reach = chunkcast_sys::tcp_silence(&self.socket)? < OUT_OF_REACH_AFTER;
        if std::mem::replace(&mut self.is_in_reach, is_in_reach) != is_in_reach {
            self.answered_knocks = 0;
            (self.report)(Event::InReach(is_in_reach));
        }
        if !is_in_reach && Instant::now() >= self.knock_at {
            if self.answered_knocks >= KNOCKS {
                return Err(io::Error::other("it answers only on new connections"));
            }
            let is_answered = try_each(self.address, knock).is_ok();
            self.answered_knocks = if is_answered { self.answered_knocks + 1 } else { 0 };
            self.knock_at = Instant::now() + PROBE_EVERY;
        }
        Ok(())
    }
}

impl Read for Link<'_> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        // These count timeouts, so that time in which this process did not run is no silence.
        let (mut silence, mut since_leaving) = (Duration::ZERO, Duration::ZERO);
        loop {
            let began = Instant::now();
            let outcome = self.socket.read(into);
            if self.awaited == Awaited::NextMessage {
                self.gap += began.elapsed().min(POLL_EVERY * 5 / 4);
            }
            match outcome {
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock && self.has_left => {
                    since_leaving += POLL_EVERY;
                    // A cut may have kept the news from the detector, which then goes on sending.
                    let awaits_close = self.awaited == Awaited::NextMessage && self.answers_pings;
                    if since_leaving >= LONGEST_PAUSE && (!awaits_close || self.departure.is_due())
                    {
                        return Err(ErrorKind::TimedOut.into());
                    }
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    silence += POLL_EVERY;
                    self.bear_silence(silence)?;
                }
                outcome => {
                    if !self.is_in_reach && matches!(outcome, Ok(1..)) {
                        self.check_reach()?;
                    }
                    return outcome;
                }
            }
        }
    }
}

impl Write for Link<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.socket.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.socket.flush()
    }
}

/// Asks whether the detector listens. The last step of TCP's handshake is held back and then replaced
/// by a reset, so the detector's program sees no connection, and deals it no message.
fn knock(address: SocketAddr) -> io::Result<()> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_tcp_quickack(false)?;
    socket.set_linger(Some(Duration::ZERO))?;
    socket.connect_timeout(&address.into(), PROBE_EVERY)
}

fn try_each<T>(address: &str, connect: impl Fn(SocketAddr) -> io::Result<T>) -> io::Result<T> {
    let nowhere = Err(ErrorKind::AddrNotAvailable.into());
    address.to_socket_addrs()?.fold(nowhere, |outcome, it| outcome.or_else(|_| connect(it)))
}
