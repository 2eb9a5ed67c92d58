//! The one model that all of a relay's threads feed, and the clock that keeps it on time.
//!
//! Only arithmetic happens under its lock. Bytes are copied, and threads woken, outside.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use chunkcast_wire::Time;

use super::roster::Roster;
use super::stream::Parcel;
use super::{RelayFile, lock};
use crate::{Arrival, Delivery, Fabric};

/// What may wait for one sending thread. More is dropped, and counted as the host's loss.
const SEND_BACKLOG_BYTES: usize = 64 << 20;

/// A run's datagrams, end to end.
pub type Datagrams = Box<[u8]>;

pub struct State {
    pub fabric: Fabric<Datagrams, Parcel>,
    pub roster: Roster,
    /// When the clock thread will next look by itself.
    clock_wakes_at: Time,
}

/// What the model has delivered, waiting for the thread that writes it to a socket.
pub struct Mailbox<T> {
    items: Mutex<(Vec<T>, usize)>,
    filled: Condvar,
}

impl<T> Mailbox<T> {
    fn new() -> Mailbox<T> {
        Mailbox { items: Mutex::new((Vec::new(), 0)), filled: Condvar::new() }
    }

    /// Returns whether it was empty, so that its thread may be asleep, or `None` if it is full.
    fn put(&self, item: T, bytes: usize, bytes_max: usize) -> Option<bool> {
        let (items, held) = &mut *lock(&self.items);
        (*held < bytes_max).then(|| {
            *held += bytes;
            items.push(item);
            items.len() == 1
        })
    }

    pub fn take(&self) -> Vec<T> {
        std::mem::take(&mut *lock(&self.items)).0
    }
}

pub struct Hub {
    origin: Instant,
    state: Mutex<State>,
    clock: Condvar,
    stopping: AtomicBool,
    senders: Vec<Mailbox<Delivery<Datagrams>>>,
    /// Each stream bounds what it has under way, and so these.
    pub proxies: Vec<(Mailbox<Parcel>, mio::Waker)>,
}

/// The threads to wake, a bit for each.
#[derive(Default, PartialEq)]
struct Wakes {
    senders: u64,
    proxies: u64,
}

impl Hub {
    /// Has a sending thread for each proxy thread.
    pub fn new(file: &RelayFile, proxies: Vec<mio::Waker>) -> Hub {
        let fabric = Fabric::one_of(file.relays, file.fabric.clone(), file.seed);
        let roster = Roster::new(proxies.len());
        Hub {
            origin: Instant::now(),
            state: Mutex::new(State { fabric, roster, clock_wakes_at: Time::ZERO }),
            clock: Condvar::new(),
            stopping: AtomicBool::new(false),
            senders: proxies.iter().map(|_| Mailbox::new()).collect(),
            proxies: proxies.into_iter().map(|waker| (Mailbox::new(), waker)).collect(),
        }
    }

    fn now(&self) -> Time {
        Time::ZERO + self.origin.elapsed()
    }

    /// Acts on the model, and passes on whatever is due at once, with no wait for the clock thread.
    pub fn with<R>(&self, act: impl FnOnce(&mut State, Time) -> R) -> R {
        let mut state = lock(&self.state);
        let now = self.now();
        let result = act(&mut state, now);
        let wakes = self.dispatch(&mut state, now);
        let sooner = state.fabric.next_at() < state.clock_wakes_at;
        if sooner {
            state.clock_wakes_at = state.fabric.next_at();
        }
        self.wake(state, wakes);
        if sooner {
            self.clock.notify_one();
        }
        result
    }

    pub fn run_clock(&self) {
        // By default the kernel may add 50 µs to every sleep.
        chunkcast_sys::set_timer_slack(Duration::from_micros(1));
        let mut state = lock(&self.state);
        while !self.is_stopping() {
            let wakes = self.dispatch(&mut state, self.now());
            if wakes != Wakes::default() {
                self.wake(state, wakes);
                state = lock(&self.state);
                continue;
            }
            state.clock_wakes_at = state.fabric.next_at();
            let sleep = state.clock_wakes_at - self.now();
            state = self.clock.wait_timeout(state, sleep).expect("no thread panics").0;
        }
    }

    /// Fills mailboxes while the model is locked, which keeps deliveries in order.
    fn dispatch(&self, state: &mut State, now: Time) -> Wakes {
        let mut wakes = Wakes::default();
        while let Some(arrival) = state.fabric.poll(now) {
            match arrival {
                Arrival::Datagrams(delivery) => {
                    let Some(lane) = state.roster.lane(delivery.to) else { continue };
                    let packets = delivery.packets.len();
                    let bytes = packets * delivery.run().packet_bytes as usize;
                    match self.senders[lane].put(delivery, bytes, SEND_BACKLOG_BYTES) {
                        Some(first) => wakes.senders |= u64::from(first) << lane,
                        None => state.fabric.count_host_drops(now, packets as u64),
                    }
                }
                Arrival::Written(_, parcel) => {
                    let lane = parcel.lane;
                    let first = self.proxies[lane].0.put(parcel, 0, usize::MAX) == Some(true);
                    wakes.proxies |= u64::from(first) << lane;
                }
            }
        }
        wakes
    }

    fn wake(&self, state: MutexGuard<'_, State>, wakes: Wakes) {
        drop(state);
        for (lane, (sender, (_, proxy))) in self.senders.iter().zip(&self.proxies).enumerate() {
            if wakes.senders >> lane & 1 == 1 {
                sender.filled.notify_one();
            }
            if wakes.proxies >> lane & 1 == 1 {
                let _ = proxy.wake();
            }
        }
    }

    /// Waits for datagrams to send. Returns `None` when the relay stops.
    pub fn next_deliveries(&self, lane: usize) -> Option<Vec<Delivery<Datagrams>>> {
        let mailbox = &self.senders[lane];
        let idle = |(items, _): &mut (Vec<_>, usize)| items.is_empty() && !self.is_stopping();
        let mut items =
            mailbox.filled.wait_while(lock(&mailbox.items), idle).expect("no thread panics");
        (!self.is_stopping()).then(|| std::mem::take(&mut *items).0)
    }

    pub fn is_stopping(&self) -> bool {
        self.stopping.load(Ordering::Acquire)
    }

    pub fn stop(&self) {
        self.stopping.store(true, Ordering::Release);
        // Taking each lock waits out a thread that has seen no stop and is about to sleep.
        self.senders.iter().for_each(|sender| drop(lock(&sender.items)));
        self.wake(lock(&self.state), Wakes { senders: u64::MAX, proxies: u64::MAX });
        self.clock.notify_one();
    }
}
