use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex, PoisonError, mpsc};

use mio::Waker;

use crate::NetCounters;

/// Reaches a driver from any thread. Dropping every handle does not stop the driver.
pub struct Handle<I> {
    inputs: mpsc::Sender<I>,
    shared: Arc<Shared>,
}

struct Shared {
    waker: Arc<Waker>,
    /// Set from a wake-up until the driver next looks, so a run of inputs makes one system call.
    woken: AtomicBool,
    stopped: AtomicBool,
    counters: Mutex<NetCounters>,
}

impl<I> Handle<I> {
    pub(super) fn new(waker: Arc<Waker>) -> (Handle<I>, mpsc::Receiver<I>) {
        let (inputs, receiver) = mpsc::channel();
        let (woken, stopped, counters) = Default::default();
        (Handle { inputs, shared: Arc::new(Shared { waker, woken, stopped, counters }) }, receiver)
    }

    /// Queues an input for the core, and returns whether the driver is still there to take it.
    ///
    /// It never blocks, as the driver's own thread may call it. The queue's bound is therefore the
    /// callers': the jobs that a core has handed out, or the calls that a client admits.
    pub fn send(&self, input: I) -> bool {
        let queued = self.inputs.send(input).is_ok();
        self.wake();
        queued
    }

    /// Makes [`Driver::run`](super::Driver::run) return, once it has taken the inputs sent before.
    pub fn stop(&self) {
        self.shared.stopped.store(true, SeqCst);
        self.wake();
    }

    /// As of the driver's last turn.
    pub fn counters(&self) -> NetCounters {
        *self.shared.counters.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(super) fn wake(&self) {
        if !self.shared.woken.swap(true, SeqCst) {
            // Writing to an open eventfd cannot fail.
            let _ = self.shared.waker.wake();
        }
    }

    /// For the driver, before it takes inputs. Returns whether it has been told to stop.
    pub(super) fn look(&self) -> bool {
        self.shared.woken.swap(false, SeqCst);
        self.shared.stopped.load(SeqCst)
    }

    pub(super) fn publish(&self, counters: NetCounters) {
        *self.shared.counters.lock().unwrap_or_else(PoisonError::into_inner) = counters;
    }
}

impl<I> Clone for Handle<I> {
    fn clone(&self) -> Handle<I> {
        Handle { inputs: self.inputs.clone(), shared: self.shared.clone() }
    }
}
