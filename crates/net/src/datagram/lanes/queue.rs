//! What one lane has yet to send, and which of its threads may send what.

use std::collections::VecDeque;
use std::net::UdpSocket;
use std::sync::Arc;

use chunkcast_wire::{Time, TransferId};

use crate::datagram::packets::Packets;

/// A burst overtakes fewer than this many others, however long a thread stalls.
pub const LEAD_BURSTS: usize = 16;
/// A further thread is woken only if there are this many bursts for each.
const BURSTS_PER_THREAD: usize = 5;

pub struct Job {
    pub transfer: TransferId,
    pub queued_at: Time,
    pub port: Option<Arc<UdpSocket>>,
    /// With the wire bytes of each.
    pub packets: Vec<(usize, Packets)>,
}

/// The jobs' [`Packets`] are numbered in the order of adding.
#[derive(Default)]
pub struct Queue {
    /// A job stays until the kernel has all of it, and all that came before it.
    pub jobs: VecDeque<Arc<Job>>,
    /// How many threads may help the first.
    pub helpers: usize,
    /// The numbers at which the first job starts, and the last one ends.
    start: usize,
    end: usize,
    next: usize,
    /// In order.
    under_way: Vec<usize>,
    /// Whether all of those are new data.
    may_overtake: bool,
}

/// One thread's turn to send one of a job's [`Packets`].
pub struct Turn {
    pub job: Arc<Job>,
    pub place: usize,
    /// Whether earlier ones are still under way.
    pub is_early: bool,
    number: usize,
}

impl Queue {
    pub fn add(&mut self, job: Job) {
        self.end += job.packets.len();
        self.jobs.push_back(Arc::new(job));
    }

    fn peek(&self) -> Option<(&Arc<Job>, usize)> {
        let mut place = self.next - self.start;
        let job = self.jobs.iter().find(|job| {
            place.checked_sub(job.packets.len()).map(|beyond| place = beyond).is_none()
        })?;
        let may_join = |&oldest: &usize| {
            self.under_way.len() <= self.helpers
                && self.next - oldest < LEAD_BURSTS
                && self.may_overtake
                && job.packets[place].1.may_be_striped()
        };
        self.under_way.first().is_none_or(may_join).then_some((job, place))
    }

    pub fn has_turn(&self) -> bool {
        self.peek().is_some()
    }

    pub fn begin(&mut self) -> Option<Turn> {
        let (job, place) = self.peek()?;
        let is_early = !self.under_way.is_empty();
        let turn = Turn { job: job.clone(), place, is_early, number: self.next };
        self.may_overtake = turn.job.packets[place].1.may_be_striped();
        self.under_way.push(self.next);
        self.next += 1;
        Some(turn)
    }

    /// Returns whether a job has ended.
    pub fn finish(&mut self, turn: &Turn) -> bool {
        let jobs = self.jobs.len();
        self.under_way.retain(|&number| number != turn.number);
        let sent = self.under_way.first().copied().unwrap_or(self.next);
        while let Some(job) = self.jobs.pop_front_if(|it| self.start + it.packets.len() <= sent) {
            self.start += job.packets.len();
        }
        self.jobs.len() < jobs
    }

    pub fn wants_another_thread(&self) -> bool {
        let threads = self.under_way.len() + 1;
        self.end - self.next >= threads * BURSTS_PER_THREAD && self.has_turn()
    }
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::{Addr, Body, Burst, Hops, KeyId, Stamp, Transmit};

    use super::*;
    use crate::datagram::seal::Sealer;
    use crate::keys::{DatagramKeys, Secret};

    fn job(repairs: &[bool]) -> Job {
        let to = Addr::new([10, 0, 0, 1].into(), 1);
        let mut sealer = Sealer::new(DatagramKeys::master(Secret([1; 32])));
        let (transfer, stamp) = (TransferId(1), Stamp(0));
        let packets = repairs.iter().map(|&repair| {
            let payload = vec![0].into();
            let burst = Burst {
                transfer,
                first_index: 0,
                repair,
                stamp,
                piece_bytes: 1,
                payload,
                hops: Hops::NONE,
            };
            let transmit = Transmit { to, key: KeyId::default(), body: Body::Burst(burst) };
            (1, Packets::new(transmit, to, to, &mut sealer))
        });
        Job { transfer, queued_at: Time::ZERO, port: None, packets: packets.collect() }
    }

    #[test]
    fn fuzz_each_burst_goes_once_and_only_new_data_overtakes_new_data() {
        bolero::check!().with_type::<(u64, Vec<u8>)>().for_each(|(bits, steps)| {
            let repairs = Vec::from_iter((0..32).map(|n| bits >> (2 * n) & 3 == 0));
            let mut queue = Queue { helpers: 2, ..Queue::default() };
            repairs.chunks(7).for_each(|part| queue.add(job(part)));
            let (mut threads, mut begun): ([Option<Turn>; 4], _) = (Default::default(), 0);
            for thread in steps.iter().copied().chain(0..=u8::MAX).chain(0..=u8::MAX) {
                let thread = usize::from(thread) % threads.len();
                if let Some(turn) = threads[thread].take() {
                    assert!(queue.jobs.iter().any(|job| Arc::ptr_eq(job, &turn.job)));
                    queue.finish(&turn);
                } else if let Some(turn) = queue.begin() {
                    let others = Vec::from_iter(threads.iter().flatten().map(|it| it.number));
                    assert_eq!((turn.place, turn.is_early), (begun % 7, !others.is_empty()));
                    assert!(others.len() <= 2);
                    assert!(others.iter().all(|&other| !repairs[other] && !repairs[begun]));
                    (threads[thread], begun) = (Some(turn), begun + 1);
                }
            }
            assert_eq!((begun, queue.jobs.len()), (repairs.len(), 0));
        });
    }

    #[test]
    fn a_stalled_thread_is_overtaken_only_so_far() {
        let mut queue = Queue { helpers: 1, ..Queue::default() };
        queue.add(job(&[false; 100]));
        let stalled = queue.begin().unwrap();
        let others = std::iter::from_fn(|| queue.begin().map(|turn| queue.finish(&turn)));
        assert_eq!(others.count(), LEAD_BURSTS - 1);
        queue.finish(&stalled);
        assert!(!queue.begin().unwrap().is_early);
    }
}
