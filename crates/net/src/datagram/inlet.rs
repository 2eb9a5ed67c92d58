//! A socket that several threads read at once, and the queue that restores the order of what they read.
//!
//! The kernel stamps each message as it arrives. A read gets only messages that arrived after those
//! of every read that ended before it began. So whatever is older than that, for all reads under way,
//! can no longer be overtaken, and is released in the order of the stamps. A thread that stalls in a
//! read thus holds up the socket, as it would if it were the only one.
//!
//! The stamps follow the calendar. If that steps, a few datagrams may be reordered, as by a network.

use std::collections::VecDeque;
use std::net::UdpSocket;
use std::sync::{Mutex, MutexGuard};
use std::time::SystemTime;

use chunkcast_wire::receiving_lanes::QUEUED_ARRIVALS_MAX;

use super::arrival::{ARRIVAL_COST, Arrival};

/// Reads stop while arrivals of this [`Arrival::cost`] wait for the event loop.
const QUEUED_COST_MAX: usize = QUEUED_ARRIVALS_MAX * ARRIVAL_COST;

pub struct Inlet {
    pub socket: UdpSocket,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Epoll reports only changes. So the socket may have input until a read finds it empty that
    /// began after the last report. These count the reports, and those that such a read has followed.
    reports: u64,
    reports_followed: u64,
    /// In the order of [`Arrival::place`].
    queue: VecDeque<Arrival>,
    cost: usize,
    /// When the last message of the read that ended last had arrived.
    latest: Option<SystemTime>,
    /// What `latest` was when each read that is under way began.
    reads: Vec<Option<SystemTime>>,
    /// The kernel's count of drops, and how much of it has been passed on.
    drops: u32,
    drops_taken: u32,
}

/// A read that is under way. It ends when it is dropped, also during a panic.
pub struct Read<'a> {
    inlet: &'a Inlet,
    after: Option<SystemTime>,
    reports: u64,
}

impl Inlet {
    pub fn new(socket: UdpSocket) -> Inlet {
        Inlet { socket, state: Mutex::default() }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a receiving lane panicked")
    }

    pub fn on_ready(&self) {
        self.state().reports += 1;
    }

    pub fn is_readable(&self) -> bool {
        self.state().is_readable()
    }

    /// Returns nothing if the socket is empty or the queue is full.
    pub fn begin_read(&self) -> Option<Read<'_>> {
        let mut state = self.state();
        let (after, reports) = (state.latest, state.reports);
        state.is_readable().then(|| {
            state.reads.push(after);
            Read { inlet: self, after, reports }
        })
    }

    /// Moves to `arrivals` all that nothing can overtake any more. Returns how many messages the
    /// kernel has dropped since the last call.
    pub fn release(&self, arrivals: &mut Vec<Arrival>) -> u32 {
        let state = &mut *self.state();
        let bound = state.reads.iter().min();
        let is_settled = |it: &mut Arrival| bound.is_none_or(|&after| Some(it.at) < after);
        while let Some(arrival) = state.queue.pop_front_if(is_settled) {
            state.cost -= arrival.cost();
            arrivals.push(arrival);
        }
        state.drops.wrapping_sub(std::mem::replace(&mut state.drops_taken, state.drops))
    }
}

impl Read<'_> {
    /// Empties `arrivals`. `drops` is the kernel's count, if the read was told of it.
    pub fn end(self, arrivals: &mut Vec<Arrival>, has_more: bool, drops: Option<u32>) {
        let mut state = self.inlet.state();
        if !has_more {
            state.reports_followed = state.reports_followed.max(self.reports);
        }
        // The count wraps, and another read may have brought a newer one.
        if let Some(drops) = drops.filter(|drops| drops.wrapping_sub(state.drops) as i32 > 0) {
            state.drops = drops;
        }
        state.latest = arrivals.last().map(|last| last.at).or(state.latest);
        for arrival in arrivals.drain(..) {
            state.cost += arrival.cost();
            let earlier = state.queue.iter().rposition(|it| it.place() <= arrival.place());
            state.queue.insert(earlier.map_or(0, |at| at + 1), arrival);
        }
    }
}

impl Drop for Read<'_> {
    fn drop(&mut self) {
        let mut state = self.inlet.state();
        let place = state.reads.iter().position(|&after| after == self.after);
        state.reads.swap_remove(place.expect("the read was begun here"));
    }
}

impl State {
    fn is_readable(&self) -> bool {
        self.reports_followed < self.reports && self.cost < QUEUED_COST_MAX
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::super::arrival::Item;
    use super::*;

    fn inlet() -> Inlet {
        let inlet = Inlet::new(UdpSocket::bind("127.0.0.1:0").unwrap());
        inlet.on_ready();
        inlet
    }

    fn arrival(us: u64) -> Arrival {
        Arrival { at: SystemTime::UNIX_EPOCH + Duration::from_micros(us), item: Item::Bad }
    }

    #[test]
    fn fuzz_arrivals_are_released_in_order_however_reads_overlap() {
        let inlet = std::panic::AssertUnwindSafe(inlet());
        let count = std::sync::atomic::AtomicU64::new(0);
        bolero::check!().with_type::<Vec<(u8, u8)>>().for_each(|steps| {
            let mut lanes: [Option<(Read<'_>, Vec<Arrival>)>; 4] = Default::default();
            let (mut released, mut sent) = (Vec::new(), Vec::new());
            let steps = steps.iter().map(|&(lane, step)| (usize::from(lane % 4), step % 3));
            for (lane, step) in steps.chain((0..4).map(|lane| (lane, 0))) {
                match (lanes[lane].take(), step) {
                    (None, 0) => {}
                    (None, _) => lanes[lane] = inlet.begin_read().map(|read| (read, Vec::new())),
                    (Some((read, mut got)), 0) => read.end(&mut got, true, None),
                    (Some((read, mut got)), _) => {
                        let next =
                            arrival(count.fetch_add(1, std::sync::atomic::Ordering::Relaxed));
                        sent.push(next.at);
                        got.push(next);
                        lanes[lane] = Some((read, got));
                    }
                }
                inlet.release(&mut released);
            }
            assert_eq!(Vec::from_iter(released.iter().map(|it| it.at)), sent);
        });
    }

    #[test]
    fn a_report_during_a_read_is_not_lost() {
        let inlet = inlet();
        let read = inlet.begin_read().unwrap();
        inlet.on_ready();
        read.end(&mut Vec::new(), false, None);
        let read = inlet.begin_read().unwrap();
        read.end(&mut Vec::new(), false, None);
        assert!(!inlet.is_readable());
    }

    #[test]
    fn a_stalled_read_stops_the_others_at_the_bound() {
        let (inlet, mut released) = (inlet(), Vec::new());
        let stalled = inlet.begin_read().unwrap();
        let reads = (1..100_000).map_while(|us| {
            inlet.begin_read()?.end(&mut vec![arrival(us)], true, None);
            Some(inlet.release(&mut released))
        });
        assert_eq!(reads.count(), QUEUED_COST_MAX / arrival(0).cost());
        stalled.end(&mut vec![arrival(0)], true, None);
        inlet.release(&mut released);
        assert!(released[0].at == arrival(0).at && inlet.is_readable());
    }
}
