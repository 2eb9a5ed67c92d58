//! One stream lane: a thread that reads and writes the connections that the event loop lends it.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::mpsc::{Receiver, SyncSender, TryRecvError};
use std::time::Duration;

use chunkcast_wire::timeouts::STREAM_PROGRESS;
use chunkcast_wire::{StreamEvent, StreamId, Time};
use mio::{Events, Interest, Poll, Token, Waker};

use super::Movement;
use super::connection::{Break, Connection, SLICE_BYTES};
use super::framing::SendQueue;
use super::spares::Spares;
use super::tokens::{stream_of, token_of};
use crate::{clock, sys};

pub const WAKER: Token = Token(usize::MAX);
const EVENTS_PER_PASS: usize = 256;
/// Each bulk byte keeps a stream on its lane this much longer, so it stays above 100 MB/s.
const STAY_NANOS_PER_BYTE: u64 = 10;
const STAY_MAX: Duration = Duration::from_millis(10);
/// The core hears no more often than this that a message is still arriving on a stream.
const ARRIVING_EVERY: Duration = Duration::from_millis(5);
/// What is read at once from a peer that asks. Requests take more room decoded than on the wire.
const REQUEST_SLICE_BYTES: usize = 16 << 10;

/// In the midst of a bulk reply, a lane is woken only when so much has gathered in the socket. It
/// looks every [`ARRIVING_EVERY`] all the same, for a reply that trickles.
const GATHER_BYTES: usize = SLICE_BYTES;
/// No more than this can have left the socket without reaching the frame: it is one TLS record.
const RECORD_BYTES_MAX: usize = 17 << 10;

/// A connection away from the event loop.
pub struct Lent {
    pub connection: Connection,
    /// What the core has sent since. It travels with the connection, so that none of it is lost or
    /// reordered when the connection goes back.
    pub posted: Receiver<SendQueue>,
    pub gauge: Arc<Gauge>,
}

/// The memory that a lent stream holds, apart from the chunks that the core accounts for.
#[derive(Default)]
pub struct Gauge {
    pub posted_bytes: AtomicUsize,
    pub buffered_bytes: AtomicUsize,
}

impl Lent {
    pub fn take_posted(&mut self) -> Result<(), Break> {
        for frames in self.posted.try_iter() {
            self.gauge.posted_bytes.fetch_sub(frames.message_bytes(), SeqCst);
            self.connection.queue.append(frames)?;
        }
        Ok(())
    }
}

pub enum Order {
    Take(StreamId, Box<Lent>),
    Close(StreamId),
}

pub enum Report {
    Events(Vec<StreamEvent>),
    Moved(Movement),
    Returned(Box<Lent>),
    Broken(Break),
}

/// Wakes a thread, with one system call however often it is rung before the thread looks.
pub struct Bell {
    waker: Arc<Waker>,
    rung: AtomicBool,
}

impl Bell {
    pub fn new(waker: Arc<Waker>) -> Arc<Bell> {
        Arc::new(Bell { waker, rung: AtomicBool::new(false) })
    }

    /// Returns whether the thread had answered every earlier ring.
    pub fn ring(&self) -> bool {
        let answered = !self.rung.swap(true, SeqCst);
        if answered {
            // Writing to an open eventfd cannot fail.
            let _ = self.waker.wake();
        }
        answered
    }

    /// Returns whether it has been rung. The thread calls this before it looks for work.
    pub fn answer(&self) -> bool {
        self.rung.swap(false, SeqCst)
    }

    pub fn is_unanswered(&self) -> bool {
        self.rung.load(SeqCst)
    }
}

/// Rings when it is dropped, so that the event loop learns of a lane's end, even by a panic.
pub struct LoopBell(pub Arc<Bell>);

impl Drop for LoopBell {
    fn drop(&mut self) {
        self.0.ring();
    }
}

pub struct Lane {
    pub poll: Poll,
    pub bell: Arc<Bell>,
    pub orders: Receiver<Order>,
    pub spares: Spares,
    pub reports: SyncSender<(StreamId, Report)>,
    /// After `reports`, which must have closed when this rings for the last time.
    pub event_loop: LoopBell,
}

struct Held {
    lent: Box<Lent>,
    stay_until: Time,
    reported_at: Time,
    /// What has been read since then.
    unreported_bytes: usize,
    /// When the core last heard that a reply is leaving.
    leaving_at: Time,
    /// When to read in any case, or [`Time::NEVER`] unless bytes are left to gather.
    gathering_until: Time,
}

impl Lane {
    /// Serves its streams in turn, a slice each, until the event loop lets go of it.
    pub fn run(mut self) -> io::Result<()> {
        let mut held = BTreeMap::<StreamId, Held>::new();
        let (mut events, mut scratch) =
            (Events::with_capacity(EVENTS_PER_PASS), vec![0; SLICE_BYTES]);
        let mut ended = Vec::new();
        loop {
            let due = held.values().map(Held::due).min().filter(|&due| due != Time::NEVER);
            match self.poll.poll(&mut events, due.map(|due| due - clock::now())) {
                Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error),
                _ => {}
            }
            for event in events.iter().filter(|event| event.token() != WAKER) {
                if let Some(stream) = held.get_mut(&stream_of(event.token())) {
                    stream.lent.connection.on_ready(event);
                }
            }
            self.bell.answer();
            loop {
                match self.orders.try_recv() {
                    Ok(Order::Take(id, lent)) => held.extend(self.take(id, lent)),
                    Ok(Order::Close(id)) => drop(held.remove(&id)),
                    Err(TryRecvError::Empty) => break,
                    Err(TryRecvError::Disconnected) => return Ok(()),
                }
            }
            for (&id, stream) in &mut held {
                let served = self.serve(id, stream, &mut scratch);
                if served.is_err() || stream.leaves_at() <= clock::now() {
                    ended.push((id, served));
                }
            }
            for (id, served) in ended.drain(..) {
                let Held { mut lent, .. } = held.remove(&id).expect("it was just served");
                let registry = self.poll.registry();
                match served.and_then(|()| Ok(registry.deregister(&mut lent.connection.socket)?)) {
                    Ok(()) => self.report(id, Report::Returned(lent)),
                    Err(reason) => self.report(id, Report::Broken(reason)),
                }
            }
        }
    }

    fn take(&self, id: StreamId, mut lent: Box<Lent>) -> Option<(StreamId, Held)> {
        let (socket, now) = (&mut lent.connection.socket, clock::now());
        let interest = Interest::READABLE | Interest::WRITABLE;
        let registered = self.poll.registry().register(socket, token_of(id), interest);
        registered.map_err(|error| self.report(id, Report::Broken(error.into()))).ok()?;
        Some((
            id,
            Held {
                lent,
                stay_until: now + STAY_MAX,
                reported_at: Time::ZERO,
                unreported_bytes: 0,
                leaving_at: now,
                gathering_until: Time::NEVER,
            },
        ))
    }

    /// Writes once and reads once, as far as the socket is ready.
    fn serve(&self, id: StreamId, stream: &mut Held, scratch: &mut [u8]) -> Result<(), Break> {
        stream.lent.take_posted()?;
        let Lent { connection, gauge, .. } = &mut *stream.lent;
        let mut events = Vec::new();
        let mut emit = |event| events.push(event);
        let mut moved = if connection.can_write() { connection.write(&mut emit) } else { Ok(0) };
        let is_leaving = matches!(moved, Ok(1..)) && connection.queue.bulk_bytes() > 0;
        if moved.is_ok() && (connection.readable || stream.gathering_until <= clock::now()) {
            let is_asked = matches!(id, StreamId::Accepted(_));
            let slice = if is_asked { &mut scratch[..REQUEST_SLICE_BYTES] } else { scratch };
            moved = connection.read(slice, &self.spares, &mut emit);
            stream.unreported_bytes += moved.as_ref().unwrap_or(&0);
            let gathers = connection.bulk_missing() >= GATHER_BYTES + RECORD_BYTES_MAX;
            if gathers != (stream.gathering_until != Time::NEVER) {
                let bytes = if gathers { GATHER_BYTES as i32 } else { 1 };
                let set =
                    sys::set_option(&connection.socket, libc::SOL_SOCKET, libc::SO_RCVLOWAT, bytes);
                moved = moved.and(set.map(|()| 0).map_err(Break::from));
            }
            stream.gathering_until =
                if gathers { clock::now() + ARRIVING_EVERY } else { Time::NEVER };
        }
        gauge.buffered_bytes.store(connection.buffered_bytes(), SeqCst);

        let now = clock::now();
        let bulk_bytes: usize = events.iter().map(super::connection::bulk_bytes_of).sum();
        let earned = Duration::from_nanos(bulk_bytes as u64 * STAY_NANOS_PER_BYTE);
        stream.stay_until = (stream.stay_until.max(now) + earned).min(now + STAY_MAX);
        if !events.is_empty() {
            (stream.reported_at, stream.unreported_bytes) = (now, 0);
            self.report(id, Report::Events(events));
        } else if stream.unreported_bytes > 0 && now - stream.reported_at >= ARRIVING_EVERY {
            self.report(id, Report::Moved(Movement::Arriving(stream.unreported_bytes)));
            (stream.reported_at, stream.unreported_bytes) = (now, 0);
        }
        if is_leaving && now - stream.leaving_at >= STREAM_PROGRESS {
            stream.leaving_at = now;
            self.report(id, Report::Moved(Movement::Leaving));
        }
        moved.map(drop)
    }

    /// Waits while the event loop is behind, so that peers cannot send faster than the core takes.
    fn report(&self, id: StreamId, report: Report) {
        // If the event loop has gone, the lane learns so from its orders.
        let _ = self.reports.send((id, report));
        self.event_loop.0.ring();
    }
}

impl Held {
    /// When it goes back to the event loop, where a small message waits for one thread less.
    fn leaves_at(&self) -> Time {
        if self.lent.connection.bulk_ahead() > 0 { Time::NEVER } else { self.stay_until }
    }

    /// When there is work that no socket will announce.
    fn due(&self) -> Time {
        let connection = &self.lent.connection;
        if connection.readable || connection.can_write() {
            Time::ZERO
        } else {
            self.leaves_at().min(self.gathering_until)
        }
    }
}
