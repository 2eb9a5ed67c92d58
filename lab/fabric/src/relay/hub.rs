//! The one model that all of a relay's threads feed, and the clock that keeps it on time.
//!
//! Only arithmetic happens under its lock. Bytes are copied, and threads woken, outside.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Condvar, Mutex};
use std::time::{Duration, Instant};

use chunkcast_wire::Time;

use super::roster::Roster;
use super::stream::Parcel;
use super::transmitter::Transmitter;
use super::{RelayFile, lock};
use crate::{Arrival, Fabric};

/// A run's datagrams, end to end.
pub type Datagrams = Box<[u8]>;

pub struct State {
    pub fabric: Fabric<Datagrams, Parcel>,
    pub roster: Roster,
    /// When the clock thread will next look by itself.
    clock_wakes_at: Time,
}

/// What the model has delivered to one proxy thread. Each stream bounds its own part of it.
pub struct Mailbox {
    pub parcels: Mutex<Vec<Parcel>>,
    pub waker: mio::Waker,
}

pub struct Hub {
    origin: Instant,
    state: Mutex<State>,
    clock: Condvar,
    stopping: AtomicBool,
    pub transmitters: Vec<Transmitter>,
    pub proxies: Vec<Mailbox>,
}

/// The threads to wake, a bit for each.
#[derive(Default, PartialEq)]
struct Wakes {
    transmitters: u64,
    proxies: u64,
}

impl Hub {
    pub fn new(file: &RelayFile, transmitters: Vec<Transmitter>, proxies: Vec<mio::Waker>) -> Hub {
        let fabric = Fabric::one_of(file.relays, file.fabric.clone(), file.seed);
        let roster = Roster::new(transmitters.len());
        Hub {
            origin: Instant::now(),
            state: Mutex::new(State { fabric, roster, clock_wakes_at: Time::ZERO }),
            clock: Condvar::new(),
            stopping: AtomicBool::new(false),
            transmitters,
            proxies: proxies
                .into_iter()
                .map(|waker| Mailbox { parcels: Mutex::default(), waker })
                .collect(),
        }
    }

    pub fn now(&self) -> Time {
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
        drop(state);
        if sooner {
            self.clock.notify_one();
        }
        self.wake(wakes);
        result
    }

    pub fn run_clock(&self) {
        // By default the kernel may add 50 µs to every sleep.
        chunkcast_sys::set_timer_slack(Duration::from_micros(1));
        let mut state = lock(&self.state);
        while !self.is_stopping() {
            let wakes = self.dispatch(&mut state, self.now());
            if wakes != Wakes::default() {
                // Nobody need wake it: it looks again before it sleeps.
                state.clock_wakes_at = Time::ZERO;
                drop(state);
                self.wake(wakes);
                state = lock(&self.state);
                continue;
            }
            state.clock_wakes_at = state.fabric.next_at();
            let sleep = state.clock_wakes_at - self.now();
            state = self.clock.wait_timeout(state, sleep).expect("no thread panics").0;
        }
    }

    /// Fills transmitters and mailboxes while the model is locked, which keeps deliveries in order.
    fn dispatch(&self, state: &mut State, now: Time) -> Wakes {
        let mut wakes = Wakes::default();
        while let Some(arrival) = state.fabric.poll(now) {
            match arrival {
                Arrival::Datagrams(delivery) => {
                    let Some(lane) = state.roster.lane(delivery.to) else { continue };
                    wakes.transmitters |= u64::from(self.transmitters[lane].put(delivery)) << lane;
                }
                Arrival::Part(..) => {}
                Arrival::Written(_, parcel) => {
                    let mut parcels = lock(&self.proxies[parcel.lane].parcels);
                    wakes.proxies |= u64::from(parcels.is_empty()) << parcel.lane;
                    parcels.push(parcel);
                }
            }
        }
        wakes
    }

    fn wake(&self, wakes: Wakes) {
        let set = |bits: u64| (0..u64::BITS as usize).filter(move |lane| bits >> lane & 1 == 1);
        set(wakes.proxies).for_each(|lane| drop(self.proxies[lane].waker.wake()));
        set(wakes.transmitters).for_each(|lane| self.transmitters[lane].start());
    }

    pub fn is_stopping(&self) -> bool {
        self.stopping.load(Ordering::Acquire)
    }

    pub fn stop(&self) {
        self.stopping.store(true, Ordering::Release);
        self.transmitters.iter().for_each(Transmitter::close);
        self.proxies.iter().for_each(|proxy| drop(proxy.waker.wake()));
        // Waits out a clock thread that has seen no stop and is about to sleep.
        drop(lock(&self.state));
        self.clock.notify_one();
    }
}
