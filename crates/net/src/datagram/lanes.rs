//! Sending lanes: threads that authenticate and send data for a writer whose event loop cannot keep up.
//!
//! One thread sends 1 to 1.5 GB/s, and nearly all of that time goes on the bytes and not on the
//! protocol. So the core stays on one thread, with one token bucket and one view of the servers, and
//! only the work for each byte moves. `journal/decisions/sending-lanes.md` compares this with a core for each
//! thread.
//!
//! The protocol infers loss and queues from the order of a writer's packets. Lanes keep that sound:
//!
//! - **A transfer's packets leave in order.** While a lane holds anything of a transfer, the
//!   transfer's further data and offers go behind it. So a gap is still a loss, and an offer that
//!   marks the end of the data still leaves after that data.
//! - **Different transfers leave in order to within [`MAX_LAG`].** If a lane falls further behind, the
//!   event loop waits for it, as it would for its own system call. So the core never takes a server
//!   for silent because a question to it is stuck here.
//! - **Time in a lane is not taken for congestion**, since each header says how late it left.
//!
//! Lanes share the node's socket and its counts, so to a receiver there is still one sender.

use std::collections::VecDeque;
use std::net::UdpSocket;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::thread::{self, JoinHandle};
use std::{io, mem};

use chunkcast_wire::send_lanes::{
    FULL_BYTES, MAX_LAG, MAX_LANES, MIN_HANDED_BYTES, REFILL_INTERVAL,
};
use chunkcast_wire::{Body, Control, Time, TransferId, Transmit};

use super::outflow::Outflow;
use super::packets::Packets;
use crate::{NetCounters, now};

/// The lanes of one endpoint. Each starts when it is first needed, and sleeps while it has no work.
pub struct Lanes {
    lanes: Vec<Lane>,
    max_lanes: usize,
}

struct Lane {
    shared: Arc<Shared>,
    thread: Option<JoinHandle<()>>,
    /// The transfers that the lane held when we last looked, and those given to it since.
    transfers: Vec<TransferId>,
    /// The same for its bytes of data.
    bytes: usize,
}

#[derive(Default)]
struct Shared {
    queue: Mutex<Queue>,
    work_added: Condvar,
    /// Signalled only while [`Queue::is_awaited`].
    work_done: Condvar,
}

#[derive(Default)]
struct Queue {
    /// A job stays at the front until the kernel has all of it.
    jobs: VecDeque<Arc<Job>>,
    /// What has been sent since the event loop last took these.
    counters: NetCounters,
    is_awaited: bool,
    is_closed: bool,
}

struct Job {
    transfer: TransferId,
    queued_at: Time,
    packets: Packets,
}

impl Lanes {
    pub fn new() -> Lanes {
        let cores = thread::available_parallelism().map_or(1, usize::from);
        Lanes { lanes: Vec::new(), max_lanes: MAX_LANES.min(cores - 1) }
    }

    /// Takes out of `transmits` those that lanes will send. The caller sends the rest, and must have
    /// given all earlier ones to the kernel.
    pub fn take_from(
        &mut self,
        transmits: &mut Vec<Transmit>,
        socket: &UdpSocket,
        mut number: impl FnMut(Transmit) -> Packets,
    ) {
        for (transfer, bytes) in data_by_transfer(transmits) {
            if let Some(lane) = self.lanes.iter_mut().find(|it| it.transfers.contains(&transfer)) {
                lane.bytes += bytes;
            } else if bytes >= MIN_HANDED_BYTES
                && let Some(lane) = self.idlest(socket)
            {
                lane.transfers.push(transfer);
                lane.bytes += bytes;
            }
        }
        for lane in self.lanes.iter().filter(|lane| !lane.transfers.is_empty()) {
            let queued_at = now();
            let is_ours = |transmit: &mut Transmit| {
                ordered_transfer(transmit).is_some_and(|it| lane.transfers.contains(&it))
            };
            let job = |transmit| {
                let transfer = ordered_transfer(&transmit).expect("it was taken for its transfer");
                Arc::new(Job { transfer, queued_at, packets: number(transmit) })
            };
            let jobs: Vec<Arc<Job>> = transmits.extract_if(.., is_ours).map(job).collect();
            if !jobs.is_empty() {
                lane.shared.lock().jobs.extend(jobs);
                lane.shared.work_added.notify_one();
            }
        }
    }

    /// Waits for any lane that lags, and then notes what each still holds.
    pub fn catch_up(&mut self, counters: &mut NetCounters) {
        for lane in self.lanes.iter_mut().filter(|lane| !lane.transfers.is_empty()) {
            let mut queue = lane.shared.lock();
            let lags = |queue: &mut Queue| {
                let oldest = queue.jobs.front();
                queue.is_awaited = oldest.is_some_and(|job| now() - job.queued_at > MAX_LAG);
                assert!(!queue.is_closed, "a sending lane has panicked");
                queue.is_awaited
            };
            queue = lane.shared.work_done.wait_while(queue, lags).expect(NOT_POISONED);
            counters.add(mem::take(&mut queue.counters));
            lane.bytes = queue.jobs.iter().map(|job| job.packets.data_bytes()).sum();
            lane.transfers.clear();
            lane.transfers.extend(queue.jobs.iter().map(|job| job.transfer));
            lane.transfers.dedup();
        }
    }

    /// The transfers whose lanes are full.
    pub fn backlogged(&self) -> impl Iterator<Item = TransferId> {
        let full = self.lanes.iter().filter(|lane| lane.bytes >= FULL_BYTES);
        full.flat_map(|lane| lane.transfers.iter().copied())
    }

    /// When to poll the core again, which was polled at `polled_at` and asked for `wanted`.
    ///
    /// While lanes are busy, the pace is so fast that waking for each burst would keep the event loop
    /// spinning. The core makes up for a late poll, so its bursts are left to gather.
    pub fn next_poll(&self, polled_at: Time, wanted: Time) -> Time {
        let is_busy = self.lanes.iter().any(|lane| !lane.transfers.is_empty());
        if is_busy && wanted > polled_at { polled_at + REFILL_INTERVAL } else { wanted }
    }

    /// The lane with the least to do, unless all are full. The event loop then sends the data itself,
    /// which holds the core back.
    fn idlest(&mut self, socket: &UdpSocket) -> Option<&mut Lane> {
        if self.lanes.len() < self.max_lanes && self.lanes.iter().all(|lane| lane.bytes > 0) {
            match Lane::start(socket) {
                Ok(lane) => self.lanes.push(lane),
                Err(error) => {
                    tracing::warn!(%error, "cannot start another thread, so sending may be slower");
                    self.max_lanes = self.lanes.len();
                }
            }
        }
        self.lanes.iter_mut().filter(|lane| lane.bytes < FULL_BYTES).min_by_key(|lane| lane.bytes)
    }
}

/// The transfer whose data this packet must not overtake, if there is one.
fn ordered_transfer(transmit: &Transmit) -> Option<TransferId> {
    match &transmit.body {
        Body::Burst(burst) => Some(burst.transfer),
        Body::Control(Control::Offer(offer)) => Some(offer.transfer),
        Body::Control(_) => None,
    }
}

/// A turn has a few dozen bursts at most, so a list will do.
fn data_by_transfer(transmits: &[Transmit]) -> Vec<(TransferId, usize)> {
    let mut totals: Vec<(TransferId, usize)> = Vec::new();
    for transmit in transmits {
        let Body::Burst(burst) = &transmit.body else { continue };
        match totals.iter_mut().find(|(transfer, _)| *transfer == burst.transfer) {
            Some((_, bytes)) => *bytes += burst.payload.len(),
            None => totals.push((burst.transfer, burst.payload.len())),
        }
    }
    totals
}

impl Lane {
    fn start(socket: &UdpSocket) -> io::Result<Lane> {
        let (shared, socket) = (Arc::new(Shared::default()), socket.try_clone()?);
        let closer = CloseOnDrop(shared.clone());
        let thread = thread::Builder::new().name("lane".into());
        let thread = thread.spawn(move || closer.0.send_all(&socket))?;
        Ok(Lane { shared, thread: Some(thread), transfers: Vec::new(), bytes: 0 })
    }
}

impl Drop for Lane {
    /// Returns once the lane has sent all that it holds.
    fn drop(&mut self) {
        self.shared.close();
        self.thread.take().map(JoinHandle::join);
    }
}

const NOT_POISONED: &str = "neither a lane nor its event loop has panicked";

impl Shared {
    fn lock(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().expect(NOT_POISONED)
    }

    fn close(&self) {
        self.queue.lock().unwrap_or_else(std::sync::PoisonError::into_inner).is_closed = true;
        self.work_added.notify_one();
        self.work_done.notify_one();
    }

    /// The lane's thread.
    fn send_all(&self, socket: &UdpSocket) {
        let mut outflow = Outflow::new(socket);
        while let Some(job) = self.next_job() {
            let mut counters = NetCounters::default();
            outflow.start_turn_late(now() - job.queued_at);
            job.packets.send(&mut outflow, socket, &mut counters);
            outflow.send(socket, &mut counters);

            let mut queue = self.lock();
            queue.jobs.pop_front();
            queue.counters.add(counters);
            if queue.is_awaited {
                self.work_done.notify_one();
            }
        }
    }

    fn next_job(&self) -> Option<Arc<Job>> {
        let is_idle = |queue: &mut Queue| queue.jobs.is_empty() && !queue.is_closed;
        let queue = self.work_added.wait_while(self.lock(), is_idle).expect(NOT_POISONED);
        queue.jobs.front().cloned()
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
    use chunkcast_wire::{Addr, Burst, KeyId, Stamp};

    use super::*;
    use crate::datagram::seal::Sealer;
    use crate::keys::{DatagramKeys, Secret};

    /// Lanes whose threads never run, as if the scheduler kept them waiting.
    fn stalled_lanes(count: usize) -> Lanes {
        let lane = |_| Lane { shared: Arc::default(), thread: None, transfers: vec![], bytes: 0 };
        Lanes { lanes: (0..count).map(lane).collect(), max_lanes: count }
    }

    /// Offers the lanes one turn with this many bytes of a transfer. Returns whether they took it.
    fn takes(lanes: &mut Lanes, transfer: u64, bytes: usize) -> bool {
        let to = Addr::new([127, 0, 0, 1].into(), 1);
        let burst = Burst {
            transfer: TransferId(transfer),
            first_index: 0,
            repair: false,
            stamp: Stamp(0),
            piece_bytes: 1000,
            payload: vec![0; bytes].into(),
        };
        let mut transmits = vec![Transmit { to, key: KeyId::default(), body: Body::Burst(burst) }];
        let mut sealer = Sealer::new(DatagramKeys::Master(Secret([1; 32])));
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        lanes.take_from(&mut transmits, &socket, |it| Packets::new(it, to, to, &mut sealer));
        transmits.is_empty()
    }

    #[test]
    fn small_turns_start_no_thread() {
        let mut lanes = Lanes::new();
        assert!(!takes(&mut lanes, 1, MIN_HANDED_BYTES - 1));
        assert!(lanes.lanes.is_empty());
        assert_eq!(lanes.next_poll(Time::ZERO, Time::NEVER), Time::NEVER);
    }

    #[test]
    fn a_full_lane_takes_only_the_transfers_that_it_has() {
        let mut lanes = stalled_lanes(2);
        assert!(takes(&mut lanes, 1, FULL_BYTES) && takes(&mut lanes, 2, MIN_HANDED_BYTES));
        assert_eq!(Vec::from_iter(lanes.backlogged()), [TransferId(1)]);
        assert!(takes(&mut lanes, 3, FULL_BYTES));
        assert!(!takes(&mut lanes, 4, FULL_BYTES));
        assert!(takes(&mut lanes, 1, 1));
    }

    #[test]
    fn the_event_loop_waits_for_a_lane_that_lags() {
        let mut lanes = stalled_lanes(1);
        assert!(takes(&mut lanes, 1, MIN_HANDED_BYTES));
        thread::sleep(2 * MAX_LAG);
        let shared = lanes.lanes[0].shared.clone();
        lanes.lanes[0].thread = Some(thread::spawn(move || {
            while !shared.lock().is_awaited && !shared.lock().is_closed {
                thread::yield_now();
            }
            shared.send_all(&UdpSocket::bind("127.0.0.1:0").unwrap());
        }));
        let mut counters = NetCounters::default();
        lanes.catch_up(&mut counters);
        let datagrams = MIN_HANDED_BYTES.div_ceil(1000) as u64;
        assert_eq!(counters.datagrams_sent + counters.send_drops, datagrams);
    }
}
