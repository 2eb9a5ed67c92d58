//! Stream lanes, as the event loop sees them: threads that do the TLS of bulk replies.
//!
//! The event loop moves a small allowance of bulk bytes itself, so a small read meets no other
//! thread. Past that, it lends the whole connection to a lane, which gives it back when the bulk
//! has ended. The core hears the same events in the same order either way.
//!
//! The event loop never waits for a lane. Lanes start when the others are in use, and end when idle.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use chunkcast_wire::{Message, StreamId, Time, Version};
use mio::{Poll, Waker};

use super::connection::{Connection, SLICE_BYTES};
use super::framing::{Allowance, FrameError, QUEUED_MESSAGE_BYTES_MAX, SendQueue};
use super::lane::{self, Bell, Gauge, Lane, Lent, LoopBell, Order, Report};
use super::spares::Spares;
use crate::{clock, sys};

/// A lane moves 1 to 2 GB/s. An endpoint has one for every two cores, up to this many.
const LANES_MAX: usize = 16;
/// Its epoll and its eventfd.
const DESCRIPTORS_PER_LANE: usize = 2;
/// Lanes take at most this fraction of the descriptors that are meant for streams.
const DESCRIPTORS_SHARE: usize = 8;
/// What a lane may have reported that the core has not heard. Each is at most a slice.
const REPORTS_MAX: usize = 8;
/// A lane that has not looked at its orders for this long gets no more streams.
const STALLED: Duration = Duration::from_millis(100);
const IDLE_LIFE: Duration = Duration::from_secs(2);
/// The event loop's allowance: 400 MB/s, which is a fifth of its time, and a slice at once.
const ALLOWANCE_BYTES_PER_MICRO: usize = 400;
/// How much nicer than its event loop a server's lane is, so that writes come before reads.
const SERVING_NICENESS: i32 = 5;

pub struct Lanes {
    running: BTreeMap<LaneId, Running>,
    started: u64,
    lanes_max: usize,
    is_server: bool,
    spares: Spares,
    bell: Arc<Bell>,
    /// Some lane may have reports. The lane after `heard_last` is asked first.
    has_reports: bool,
    heard_last: LaneId,
    allowance_bytes: usize,
    allowance_at: Time,
}

/// Never used twice.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct LaneId(u64);

struct Running {
    /// Bounded by the streams: each has one order to take it, and one to close it.
    orders: Sender<Order>,
    bell: Arc<Bell>,
    rung_at: Time,
    reports: Receiver<(StreamId, Report)>,
    streams: usize,
    idle_since: Time,
    thread: JoinHandle<()>,
}

/// What the event loop keeps of a connection that is on a lane.
pub struct Loan {
    pub lane: LaneId,
    own: Allowance,
    posted: Sender<SendQueue>,
    gauge: Arc<Gauge>,
}

impl Loan {
    /// See [`Connection::buffered_bytes`].
    pub fn buffered_bytes(&self) -> usize {
        self.gauge.posted_bytes.load(SeqCst) + self.gauge.buffered_bytes.load(SeqCst)
    }
}

pub enum News {
    Report(StreamId, Report),
    /// Its connections are closed.
    Died(LaneId),
}

impl Lanes {
    /// `waker` wakes the event loop.
    pub fn new(waker: Arc<Waker>, spares: Spares, is_server: bool) -> Lanes {
        let cores = thread::available_parallelism().map_or(1, usize::from);
        Lanes {
            running: BTreeMap::new(),
            started: 0,
            lanes_max: (cores / 2).clamp(1, LANES_MAX),
            is_server,
            spares,
            bell: Bell::new(waker),
            has_reports: false,
            heard_last: LaneId(0),
            allowance_bytes: SLICE_BYTES,
            allowance_at: Time::ZERO,
        }
    }

    /// Keeps to a part of so many descriptors, and returns how many are left for streams.
    pub fn share_descriptors(&mut self, descriptors: usize) -> usize {
        self.lanes_max = self.lanes_max.min(descriptors / DESCRIPTORS_SHARE / DESCRIPTORS_PER_LANE);
        descriptors - self.lanes_max * DESCRIPTORS_PER_LANE
    }

    /// The event loop has `moved` bulk bytes of a stream, and has more `ahead`. Returns whether its
    /// allowance covers both.
    pub fn loop_may_move(&mut self, moved: usize, ahead: usize) -> bool {
        if moved + ahead == 0 {
            return true;
        }
        let now = clock::now();
        let rested = now - std::mem::replace(&mut self.allowance_at, now);
        let earned = rested.min(IDLE_LIFE).as_nanos() as usize * ALLOWANCE_BYTES_PER_MICRO / 1000;
        let allowance = (self.allowance_bytes + earned).min(SLICE_BYTES);
        self.allowance_bytes = allowance.saturating_sub(moved);
        moved + ahead <= allowance
    }

    /// The lane with the fewest streams, or a new one. With none, the event loop does the work.
    pub fn choose(&mut self) -> Option<LaneId> {
        let now = clock::now();
        let is_sound = |it: &Running| !it.bell.is_unanswered() || now - it.rung_at < STALLED;
        let sound = self.running.iter().filter(|(_, it)| is_sound(it));
        let best = sound.map(|(&lane, it)| (it.streams, lane)).min();
        if !matches!(best, Some((0, _))) && self.running.len() < self.lanes_max {
            match self.start() {
                Ok(lane) => return Some(lane),
                Err(error) => tracing::debug!(%error, "could not start a stream lane"),
            }
        }
        best.map(|(_, lane)| lane)
    }

    fn start(&mut self) -> io::Result<LaneId> {
        let poll = Poll::new()?;
        let bell = Bell::new(Arc::new(Waker::new(poll.registry(), lane::WAKER)?));
        let (orders, reports) = (mpsc::channel(), mpsc::sync_channel(REPORTS_MAX));
        let lane = Lane {
            poll,
            bell: bell.clone(),
            orders: orders.1,
            spares: self.spares.clone(),
            reports: reports.0,
            event_loop: LoopBell(self.bell.clone()),
        };
        let is_server = self.is_server;
        let thread = thread::Builder::new().name("stream-lane".into()).spawn(move || {
            if is_server {
                sys::lower_thread_priority(SERVING_NICENESS);
            }
            if let Err(error) = lane.run() {
                tracing::warn!(%error, "a stream lane has failed");
            }
        })?;
        let (orders, reports, now) = (orders.0, reports.1, clock::now());
        let running =
            Running { orders, bell, rung_at: now, reports, streams: 0, idle_since: now, thread };
        self.started += 1;
        self.running.insert(LaneId(self.started), running);
        self.spares.set_lanes(self.running.len());
        Ok(LaneId(self.started))
    }

    /// The socket must have left the event loop's epoll.
    pub fn lend(&mut self, lane: LaneId, id: StreamId, connection: Connection) -> Loan {
        let (own, (post, posted)) = (connection.queue.own(), mpsc::channel());
        let gauge = Arc::new(Gauge::default());
        gauge.buffered_bytes.store(connection.buffered_bytes(), SeqCst);
        let running = self.running.get_mut(&lane).expect("it was just chosen");
        running.streams += 1;
        running.order(Order::Take(id, Box::new(Lent { connection, posted, gauge: gauge.clone() })));
        Loan { lane, own, posted: post, gauge }
    }

    pub fn send(
        &mut self,
        loan: &Loan,
        message: Message,
        active: Version,
    ) -> Result<(), FrameError> {
        let mut frames = SendQueue::new(loan.own);
        frames.push(message, active)?;
        let bytes = frames.message_bytes();
        if loan.gauge.posted_bytes.fetch_add(bytes, SeqCst) + bytes > QUEUED_MESSAGE_BYTES_MAX {
            return Err(FrameError::Overflow);
        }
        // If the connection has broken, its report is on the way.
        let _ = loan.posted.send(frames);
        self.running.get_mut(&loan.lane).into_iter().for_each(Running::ring);
        Ok(())
    }

    /// The lane closes the connection, if it still has it.
    pub fn close(&mut self, id: StreamId, loan: &Loan) {
        if let Some(running) = self.running.get_mut(&loan.lane) {
            running.order(Order::Close(id));
        }
        self.on_returned(loan);
    }

    pub fn on_returned(&mut self, loan: &Loan) {
        if let Some(running) = self.running.get_mut(&loan.lane) {
            running.streams -= 1;
            running.idle_since = clock::now();
        }
    }

    /// Looks for reports, and ends idle lanes. It must follow each look at the event loop's epoll.
    pub fn poll(&mut self, now: Time) {
        self.has_reports |= self.bell.answer();
        if self.deadline() <= now {
            self.running.extract_if(.., |_, it| it.ends_at() <= now).for_each(|(_, it)| {
                it.stop();
            });
            self.spares.set_lanes(self.running.len());
        }
    }

    pub fn has_news(&self) -> bool {
        self.has_reports
    }

    pub fn deadline(&self) -> Time {
        self.running.values().map(Running::ends_at).min().unwrap_or(Time::NEVER)
    }

    /// Takes from the lanes in turn.
    pub fn next_news(&mut self) -> Option<News> {
        if !self.has_reports {
            return None;
        }
        let next = LaneId(self.heard_last.0 + 1);
        let mut in_turn = self.running.range(next..).chain(self.running.range(..next));
        let found = in_turn.find_map(|(&lane, it)| match it.reports.try_recv() {
            Ok((id, report)) => Some((lane, News::Report(id, report))),
            Err(TryRecvError::Disconnected) => Some((lane, News::Died(lane))),
            Err(TryRecvError::Empty) => None,
        });
        self.has_reports = found.is_some();
        let (lane, news) = found?;
        self.heard_last = lane;
        if let News::Died(_) = news {
            self.running.remove(&lane);
            self.spares.set_lanes(self.running.len());
        }
        Some(news)
    }
}

impl Running {
    fn order(&mut self, order: Order) {
        // If the lane has died, that news is on the way.
        let _ = self.orders.send(order);
        self.ring();
    }

    fn ring(&mut self) {
        if self.bell.ring() {
            self.rung_at = clock::now();
        }
    }

    fn ends_at(&self) -> Time {
        if self.streams == 0 { self.idle_since + IDLE_LIFE } else { Time::NEVER }
    }

    fn stop(self) -> JoinHandle<()> {
        drop((self.orders, self.reports));
        self.bell.ring();
        self.thread
    }
}

impl Drop for Lanes {
    /// Waits for the lanes, so that every socket is closed when the driver returns.
    fn drop(&mut self) {
        let threads = std::mem::take(&mut self.running).into_values().map(Running::stop);
        // A thread that panicked has said so itself.
        Vec::from_iter(threads).into_iter().for_each(|thread| drop(thread.join()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lanes(lanes_max: usize) -> (Poll, Lanes) {
        let poll = Poll::new().unwrap();
        let waker = Arc::new(Waker::new(poll.registry(), lane::WAKER).unwrap());
        let mut lanes = Lanes::new(waker, Spares::default(), false);
        lanes.lanes_max = lanes_max;
        (poll, lanes)
    }

    fn occupy(lanes: &mut Lanes) -> u64 {
        let lane = lanes.choose().unwrap();
        lanes.running.get_mut(&lane).unwrap().streams += 1;
        lane.0
    }

    #[test]
    fn lanes_start_on_demand_up_to_their_bound_and_end_when_idle() {
        let (_poll, mut lanes) = lanes(2);
        assert!(lanes.loop_may_move(4096, 4096) && !lanes.loop_may_move(0, SLICE_BYTES + 1));
        assert_eq!([(); 4].map(|()| occupy(&mut lanes)), [1, 2, 1, 2]);
        lanes.running.get_mut(&LaneId(1)).unwrap().streams = 0;
        lanes.poll(clock::now() + IDLE_LIFE);
        assert!(lanes.running.keys().eq([&LaneId(2)]));
    }

    #[test]
    fn a_stalled_lane_gets_no_more_streams_and_a_dead_one_is_reported() {
        let (_poll, mut lanes) = lanes(1);
        let (_unheard, silent) = self::lanes(1);
        let lane = LaneId(occupy(&mut lanes));
        let running = lanes.running.get_mut(&lane).unwrap();
        let bell = std::mem::replace(&mut running.bell, silent.bell.clone());
        running.ring();
        thread::sleep(STALLED);
        assert!(lanes.choose().is_none());

        lanes.running.get_mut(&lane).unwrap().orders = mpsc::channel().0;
        bell.ring();
        while !lanes.has_news() {
            thread::yield_now();
            lanes.poll(clock::now());
        }
        assert!(matches!(lanes.next_news(), Some(News::Died(dead)) if dead == lane));
        assert_eq!(occupy(&mut lanes), 2);
    }
}
