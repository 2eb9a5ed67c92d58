//! Sending lanes: threads that authenticate and send data for a writer whose event loop cannot keep up.
//!
//! One thread sends about 2 GB/s, and nearly all of that time goes on the bytes and not on the
//! protocol. So the core stays on one thread, with one token bucket and one view of the servers, and
//! only the work for each byte moves. [`Loads`] decides which lane sends what.
//!
//! The protocol infers loss and queues from the order of a writer's packets. Lanes keep that sound:
//!
//! - **A transfer's packets leave in order.** While a lane holds anything of a transfer, the
//!   transfer's further data and offers go behind it. So a gap is still a loss, and an offer that
//!   marks the end of the data still leaves after that data.
//! - **Or else they say so.** While few lanes are busy, each *stripes* its new data over several
//!   threads. A burst that may overtake another is marked, and receivers restore the order.
//! - **Different transfers leave in order to within [`MAX_LAG`].** If a lane falls further behind, the
//!   event loop waits for it, as it would for its own system call. So the core never takes a server
//!   for silent because a question to it is stuck here.
//! - **Time in a lane is not taken for congestion**, since each header says how late it left.
//!
//! Lanes share the node's address and its counts, so to a receiver there is still one sender.

mod queue;
#[cfg(test)]
mod striping_tests;

use std::net::UdpSocket;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::Duration;
use std::{io, mem};

use chunkcast_wire::send_lanes::{Load, Loads, MAX_LAG, ordered_transfer};
use chunkcast_wire::{Body, Time, Transmit};

pub use self::queue::LEAD_BURSTS;
use self::queue::{Job, Queue, Turn};
use super::outflow::Outflow;
use super::packets::Packets;
use super::source_ports::SourcePorts;
use crate::{NetCounters, now};

/// So many send as fast as a keeper hashes one chunk.
const THREADS_PER_LANE_MAX: usize = 3;
/// Striping saves time only if there are idle cores, and it costs up to a sixth more processor time. So a new
/// transfer is striped below the first of these loads, in runnable threads for each core. The limit
/// rises to the second over [`LONG_TRANSFER_BYTES`], ever faster, as sending becomes most of a write's wait.
const STRIPING_LOADS: (f64, f64) = (0.25, 0.9);
const LONG_TRANSFER_BYTES: f64 = 8e6;
/// Receivers are slower to notice a loss among striped data, and a card may reorder more of it than they
/// allow for. So a repair stops striping for this long.
const UNSTRIPED_AFTER_REPAIR: Duration = Duration::from_secs(1);

/// The lanes of one endpoint. Each starts when it is first needed, and sleeps while it has no work.
pub struct Lanes {
    pub loads: Loads,
    /// `None` behind a relay, which knows a node by its port. They open with the first lane.
    pub ports: Option<SourcePorts>,
    lanes: Vec<Option<Lane>>,
    unstriped_until: Time,
}

struct Lane {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<()>>,
}

struct Shared {
    /// The node's own, for jobs that have no port.
    socket: UdpSocket,
    state: Mutex<State>,
    /// Of all its jobs. It falls with each burst that the kernel has taken.
    wire_bytes: AtomicUsize,
    work_added: Condvar,
    /// Signalled only while [`State::is_awaited`].
    work_done: Condvar,
}

#[derive(Default)]
struct State {
    queue: Queue,
    /// What has been sent since the event loop last took these.
    counters: NetCounters,
    is_awaited: bool,
    is_closed: bool,
}

impl Lanes {
    pub fn new(ports: Option<SourcePorts>) -> Lanes {
        Lanes::for_cores(thread::available_parallelism().map_or(1, usize::from), ports)
    }

    fn for_cores(cores: usize, ports: Option<SourcePorts>) -> Lanes {
        let loads = Loads::for_cores(cores);
        let lanes = loads.0.iter().map(|_| None).collect();
        Lanes { lanes, loads, ports, unstriped_until: Time::ZERO }
    }

    /// The socket from which this must be sent, unless that is the node's own.
    pub fn port_of(&self, transmit: &Transmit) -> Option<&UdpSocket> {
        Some(self.ports.as_ref()?.of(ordered_transfer(transmit)?)?)
    }

    /// Takes out of `transmits` those that lanes will send, and returns them for [`Lanes::start`].
    /// The caller sends the rest first, since a transfer's first offer may be among them.
    pub fn take_from(
        &mut self,
        transmits: &mut Vec<Transmit>,
        socket: &UdpSocket,
        mut number: impl FnMut(Transmit) -> Packets,
    ) -> Jobs {
        if transmits.iter().any(|it| matches!(&it.body, Body::Burst(burst) if burst.repair)) {
            self.unstriped_until = now() + UNSTRIPED_AFTER_REPAIR;
        }
        let mut jobs = Vec::new();
        for grant in self.loads.share_out(transmits) {
            if let Err(error) = self.prepare(grant.lane, socket) {
                tracing::warn!(%error, "cannot start another thread, so sending may be slower");
                // Lanes start in order, so none after this one holds anything.
                self.lanes.truncate(grant.lane);
                self.loads.0.truncate(grant.lane);
            }
            if grant.lane >= self.lanes.len() {
                transmits.extend(grant.transmits);
                continue;
            }
            let port = self.ports.as_ref().and_then(|ports| ports.of(grant.transfer)).cloned();
            let numbered = |transmit: Transmit| (transmit.wire_bytes(), number(transmit));
            let packets = grant.transmits.into_iter().map(numbered).collect();
            jobs.push((
                grant.lane,
                Job { transfer: grant.transfer, queued_at: now(), port, packets },
            ));
        }
        Jobs(jobs)
    }

    /// `host_load` gives the machine's runnable threads for each core.
    pub fn start(&mut self, jobs: Jobs, host_load: impl FnOnce() -> f64) {
        if jobs.0.is_empty() {
            return;
        }
        let load = if now() >= self.unstriped_until { host_load() } else { f64::INFINITY };
        let busy = self.loads.0.iter().filter(|load| !load.transfers.is_empty()).count();
        for (lane, job) in jobs.0 {
            let sent = job.packets.iter().find_map(|(_, packets)| packets.offset()).unwrap_or(0);
            let threads = threads_for(sent, load).min(self.lanes.len() / busy);
            let lane = self.lanes[lane].as_mut().expect("it was prepared for the job");
            // If one cannot start, the lane is only slower.
            while lane.threads.len() < threads && lane.add_thread().is_ok() {}
            lane.shared.add(job, threads - 1);
        }
    }

    fn prepare(&mut self, lane: usize, socket: &UdpSocket) -> io::Result<()> {
        if self.lanes.get(lane).is_some_and(Option::is_none) {
            self.lanes[lane] = Some(Lane::start(socket)?);
            if let Some(Err(error)) = self.ports.as_mut().map(SourcePorts::open) {
                tracing::warn!(%error, "cannot open more sockets, so sending may be slower");
            }
        }
        Ok(())
    }

    /// Waits for any lane that lags, and then notes what each still holds. What a dead lane held is
    /// lost, as it might be in the network, and a new one starts when it is needed.
    pub fn catch_up(&mut self, counters: &mut NetCounters) {
        let all = self.loads.0.iter_mut().zip(&mut self.lanes);
        for (load, place) in all.filter(|(load, _)| !load.transfers.is_empty()) {
            let Some(Lane { shared, .. }) = place else { continue };
            let lags = |state: &mut State| {
                let is_late = |job: &Arc<Job>| now() - job.queued_at > MAX_LAG;
                state.is_awaited =
                    state.queue.jobs.front().is_some_and(is_late) && !state.is_closed;
                state.is_awaited
            };
            let waited = shared.work_done.wait_while(shared.lock(), lags);
            let mut state = waited.unwrap_or_else(PoisonError::into_inner);
            counters.add(mem::take(&mut state.counters));
            load.wire_bytes = shared.wire_bytes.load(Ordering::Acquire);
            load.transfers.clear();
            load.transfers.extend(state.queue.jobs.iter().map(|job| job.transfer));
            load.transfers.dedup();
            if state.is_closed {
                tracing::error!("a sending thread has died, and is replaced; please report this");
                drop(state);
                (*load, *place) = (Load::default(), None);
            }
        }
    }
}

fn threads_for(sent_bytes: usize, host_load: f64) -> usize {
    let (length, (least, most)) =
        ((sent_bytes as f64 / LONG_TRANSFER_BYTES).min(1.0), STRIPING_LOADS);
    if host_load < least + length * length * (most - least) { THREADS_PER_LANE_MAX } else { 1 }
}

/// Grants that are numbered, with the lane of each.
#[must_use]
pub struct Jobs(Vec<(usize, Job)>);

impl Lane {
    fn start(socket: &UdpSocket) -> io::Result<Lane> {
        let mut lane = Lane { shared: Shared::new(socket.try_clone()?), threads: Vec::new() };
        lane.add_thread()?;
        Ok(lane)
    }

    fn add_thread(&mut self) -> io::Result<()> {
        let shared = self.shared.clone();
        let send = move || CloseOnDrop(shared).0.send_all();
        self.threads.push(thread::Builder::new().name("lane".into()).spawn(send)?);
        Ok(())
    }
}

impl Drop for Lane {
    /// Returns once the lane has sent all that it holds.
    fn drop(&mut self) {
        self.shared.close();
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}

impl Shared {
    fn new(socket: UdpSocket) -> Arc<Shared> {
        let (state, wire_bytes, work_added, work_done) = Default::default();
        Arc::new(Shared { socket, state, wire_bytes, work_added, work_done })
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn add(&self, job: Job, helpers: usize) {
        self.wire_bytes.fetch_add(job.packets.iter().map(|it| it.0).sum(), Ordering::Relaxed);
        let mut state = self.lock();
        let was_idle = state.queue.jobs.is_empty();
        state.queue.helpers = helpers;
        state.queue.add(job);
        drop(state);
        if was_idle {
            self.work_added.notify_one();
        }
    }

    fn close(&self) {
        self.lock().is_closed = true;
        self.work_added.notify_all();
        self.work_done.notify_one();
    }

    /// One of the lane's threads.
    fn send_all(&self) {
        let (mut outflow, mut next) = (Outflow::new(&self.socket), None);
        while let Some(turn) = next.or_else(|| self.await_turn()) {
            let (job, mut counters) = (&turn.job, NetCounters::default());
            let (wire_bytes, packets) = &job.packets[turn.place];
            let socket = job.port.as_deref().unwrap_or(&self.socket);
            outflow.start_turn_late(now() - job.queued_at);
            match turn.is_early {
                true => packets.send_early(&mut outflow, socket, &mut counters),
                false => packets.send(&mut outflow, socket, &mut counters),
            }
            outflow.send(socket, &mut counters);
            self.wire_bytes.fetch_sub(*wire_bytes, Ordering::Release);
            next = self.finish_and_begin(&turn, counters);
        }
    }

    fn finish_and_begin(&self, turn: &Turn, counters: NetCounters) -> Option<Turn> {
        let mut state = self.lock();
        state.counters.add(counters);
        if state.queue.finish(turn) && state.is_awaited {
            self.work_done.notify_one();
        }
        self.begin(state)
    }

    fn await_turn(&self) -> Option<Turn> {
        let is_idle = |state: &mut State| !state.queue.has_turn() && !state.is_closed;
        let waited = self.work_added.wait_while(self.lock(), is_idle);
        self.begin(waited.unwrap_or_else(PoisonError::into_inner))
    }

    /// Each thread wakes the next, which spares the event loop that.
    fn begin(&self, mut state: MutexGuard<'_, State>) -> Option<Turn> {
        let turn = state.queue.begin()?;
        if state.queue.wants_another_thread() {
            drop(state);
            self.work_added.notify_one();
        }
        Some(turn)
    }
}

/// Keeps the event loop from waiting for ever for a lane that has panicked.
struct CloseOnDrop(Arc<Shared>);

impl Drop for CloseOnDrop {
    fn drop(&mut self) {
        self.0.close();
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::time::Duration;

    use chunkcast_wire::send_lanes::MIN_HANDED_BYTES;
    use chunkcast_wire::{Addr, Burst, Hops, KeyId, Stamp, TransferId};

    use super::*;
    use crate::datagram::seal::Sealer;
    use crate::keys::{DatagramKeys, Secret};

    const DATAGRAMS: u64 = MIN_HANDED_BYTES.div_ceil(1000) as u64;

    fn bind() -> UdpSocket {
        UdpSocket::bind("127.0.0.1:0").unwrap()
    }

    /// One lane whose thread does not run, as if the scheduler kept it waiting.
    fn stalled_lane() -> (Lanes, Arc<Shared>) {
        let (mut lanes, shared) = (Lanes::for_cores(2, None), Shared::new(bind()));
        lanes.lanes[0] = Some(Lane { shared: shared.clone(), threads: Vec::new() });
        (lanes, shared)
    }

    fn hand_over(lanes: &mut Lanes, transfer: u64, receiver: &UdpSocket) {
        let to: Addr = receiver.local_addr().unwrap().to_string().parse().unwrap();
        let burst = Burst {
            transfer: TransferId(transfer),
            first_index: 0,
            repair: false,
            stamp: Stamp(0),
            piece_bytes: 1000,
            payload: vec![0; MIN_HANDED_BYTES].into(),
            hops: Hops::NONE,
        };
        let mut transmits = vec![Transmit { to, key: KeyId::default(), body: Body::Burst(burst) }];
        let mut sealer = Sealer::new(DatagramKeys::master(Secret([1; 32])));
        let number = |transmit| Packets::new(transmit, to, to, &mut sealer);
        let jobs = lanes.take_from(&mut transmits, &bind(), number);
        lanes.start(jobs, || 0.0);
        assert!(transmits.is_empty());
    }

    /// Returns how many datagrams the lanes tried to send.
    fn drain(lanes: &mut Lanes) -> u64 {
        let mut counters = NetCounters::default();
        while lanes.loads.is_busy() {
            lanes.catch_up(&mut counters);
        }
        assert_eq!(lanes.loads.backlog().wire_bytes, 0);
        counters.datagrams_sent + counters.send_drops
    }

    #[test]
    fn the_event_loop_waits_for_a_lane_that_lags() {
        let ((mut lanes, shared), receiver) = (stalled_lane(), bind());
        hand_over(&mut lanes, 1, &receiver);
        assert!(lanes.loads.backlog().wire_bytes > MIN_HANDED_BYTES);
        thread::sleep(2 * MAX_LAG);
        lanes.lanes[0].as_mut().unwrap().threads.push(thread::spawn(move || {
            while !shared.lock().is_awaited && !shared.lock().is_closed {
                thread::yield_now();
            }
            shared.send_all();
        }));
        let mut counters = NetCounters::default();
        lanes.catch_up(&mut counters);
        assert_eq!(counters.datagrams_sent + counters.send_drops, DATAGRAMS);
    }

    #[test]
    fn a_lane_that_dies_is_replaced() {
        let ((mut lanes, shared), receiver) = (stalled_lane(), bind());
        hand_over(&mut lanes, 1, &receiver);
        drop(CloseOnDrop(shared));
        assert_eq!(drain(&mut lanes), 0);
        hand_over(&mut lanes, 1, &receiver);
        assert_eq!(drain(&mut lanes), DATAGRAMS);
    }

    #[test]
    fn each_transfer_keeps_a_source_port_of_its_own() {
        let mut lanes = Lanes::for_cores(4, Some(SourcePorts::new([127, 0, 0, 1].into())));
        let ports = [1, 2, 3, 1].map(|transfer| {
            let receiver = bind();
            receiver.set_read_timeout(Some(Duration::from_secs(10))).unwrap();
            hand_over(&mut lanes, transfer, &receiver);
            drain(&mut lanes);
            receiver.recv_from(&mut [0; 2000]).unwrap().1.port()
        });
        assert_eq!((BTreeSet::from(ports).len(), ports[0]), (3, ports[3]));
    }
}
