//! The thread that runs a client's callbacks, so that a slow one delays no hashing and no packet.

use std::collections::VecDeque;
use std::ffi::{c_char, c_void};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};

use chunkcast_client::ErrorKind;

use crate::boundary::{Failure, Outcome, Status, bad_input, told};
use crate::loan::Lender;

/// `CHUNKCAST_MAX_OPEN_WRITES`.
const MAX_OWED: u64 = 1 << 20;
/// Is added to the count of promises when no more are made.
const CLOSED: u64 = 1 << 63;

pub type Function = unsafe extern "C" fn(*mut c_void, Status, *const c_char);

#[derive(Clone, Copy)]
struct Callback {
    /// In the order of the promises.
    number: u64,
    function: Function,
    /// An address, which only `function` uses.
    context: usize,
}

#[derive(Default)]
pub struct Callbacks {
    promised: AtomicU64,
    returned: AtomicU64,
    state: Mutex<State>,
    has_work: Condvar,
    has_advanced: Condvar,
}

#[derive(Default)]
struct State {
    due: Vec<(Callback, Outcome)>,
    /// Every callback with a lower number has returned.
    first_owed: u64,
    is_asleep: bool,
}

/// A callback that is owed.
pub struct Promise {
    callback: Callback,
    callbacks: Arc<Callbacks>,
}

impl Lender for Promise {
    fn on_returned(&self, outcome: Outcome) {
        let mut state = self.callbacks.lock();
        state.due.push((self.callback, outcome));
        if std::mem::take(&mut state.is_asleep) {
            drop(state);
            self.callbacks.has_work.notify_one();
        }
    }
}

impl Callbacks {
    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn promise(self: &Arc<Self>, function: Function, context: *mut c_void) -> Outcome<Promise> {
        let limit = self.returned.load(Ordering::Relaxed) + MAX_OWED;
        let next = |promised| (promised < limit).then_some(promised + 1);
        match self.promised.fetch_update(Ordering::SeqCst, Ordering::SeqCst, next) {
            Ok(number) => {
                let callback = Callback { number, function, context: context.expose_provenance() };
                Ok(Promise { callback, callbacks: self.clone() })
            }
            Err(CLOSED..) => Err(bad_input("the client is being closed")),
            Err(_) => {
                Err(Failure::new(ErrorKind::Busy, "busy: too many writes are open; wait for some"))
            }
        }
    }

    /// Waits for those that have been promised so far.
    pub fn wait(&self) {
        let promised = self.promised.load(Ordering::SeqCst) % CLOSED;
        drop(self.has_advanced.wait_while(self.lock(), |state| state.first_owed < promised));
    }

    pub fn close(&self) {
        let _state = self.lock();
        self.promised.fetch_or(CLOSED, Ordering::SeqCst);
        self.has_work.notify_one();
    }

    /// Returns once it is closed and owes nothing.
    pub fn serve(&self) {
        // For each from `first_owed` on, whether it has returned.
        let (mut window, mut first_owed, mut batch) = (VecDeque::new(), 0, Vec::new());
        while self.next_batch(first_owed, &mut batch) {
            for (Callback { number, function, context }, outcome) in batch.drain(..) {
                let (status, words) = told(&outcome);
                // Counted first, so that the callback has room to start another write.
                self.returned.fetch_add(1, Ordering::Relaxed);
                // SAFETY: the caller gave this function and this context to be called once.
                unsafe { function(std::ptr::with_exposed_provenance_mut(context), status, words) };
                let place = (number - first_owed) as usize;
                window.resize(window.len().max(place + 1), false);
                window[place] = true;
            }
            while window.pop_front_if(|has_returned| *has_returned).is_some() {
                first_owed += 1;
            }
        }
    }

    fn next_batch(&self, first_owed: u64, batch: &mut Vec<(Callback, Outcome)>) -> bool {
        let mut state = self.lock();
        state.first_owed = first_owed;
        self.has_advanced.notify_all();
        while state.due.is_empty() {
            if self.promised.load(Ordering::SeqCst) == CLOSED + first_owed {
                return false;
            }
            state.is_asleep = true;
            state = self.has_work.wait(state).unwrap_or_else(PoisonError::into_inner);
        }
        std::mem::swap(&mut state.due, batch);
        true
    }
}
