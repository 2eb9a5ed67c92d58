//! Getting the core's answers to the calls that wait for them.

use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard, PoisonError, mpsc};
use std::thread::{self, Scope};
use std::vec::Drain;

use chunkcast_transfer::SenderCounters;
use chunkcast_wire::Founding;
use tokio::sync::oneshot;

use crate::Error;
use crate::core::{Answer, Finished};

/// Waking this many callers costs the core's thread far more than waking one thread that does it.
const MANY_ANSWERS: usize = 16;

type Waiters = HashMap<u64, oneshot::Sender<Result<Answer, Error>>>;

/// What the callers and the core's thread both touch.
pub struct Answers {
    /// `None` once the thread has ended.
    waiters: Mutex<Option<Waiters>>,
    counters: Mutex<SenderCounters>,
    founding: Mutex<Option<Founding>>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Answers {
    pub fn new() -> Answers {
        Answers {
            waiters: Mutex::new(Some(Waiters::new())),
            counters: Mutex::default(),
            founding: Mutex::default(),
        }
    }

    pub fn counters(&self) -> SenderCounters {
        *lock(&self.counters)
    }

    pub fn founding(&self) -> Option<Founding> {
        *lock(&self.founding)
    }

    pub fn expect(&self, token: u64) -> Result<oneshot::Receiver<Result<Answer, Error>>, Error> {
        let (waiter, answer) = oneshot::channel();
        lock(&self.waiters).as_mut().ok_or(Error::Stopped)?.insert(token, waiter);
        Ok(answer)
    }

    /// Returns whether the answer was still to come.
    pub fn forget(&self, token: u64) -> bool {
        lock(&self.waiters).as_mut().is_some_and(|it| it.remove(&token).is_some())
    }

    /// Fails every call, now and from now on.
    pub fn end(&self) {
        *lock(&self.waiters) = None;
    }

    /// Takes the answers of each turn. A thread for delivering them starts when there are first many.
    pub fn courier<'a>(&'a self, scope: &'a Scope<'a, '_>) -> impl FnMut(Drain<'_, Finished>) {
        let start = move || {
            // The open calls bound it.
            let (queue, turns) = mpsc::channel();
            let deliver = move || turns.into_iter().for_each(|turn| self.deliver(turn));
            let builder = thread::Builder::new().name("answers".into());
            builder.spawn_scoped(scope, deliver).ok().map(|_| queue)
        };
        let mut queue = None;
        move |turn| {
            let Some(last) = turn.as_slice().last() else { return };
            self.note(last);
            let turn = Vec::from_iter(turn.map(|it| (it.token, it.result)));
            if turn.len() >= MANY_ANSWERS
                && let Some(queue) = queue.get_or_insert_with(start)
            {
                queue.send(turn).unwrap_or_else(|refused| self.deliver(refused.0));
            } else {
                self.deliver(turn);
            }
        }
    }

    /// Takes one answer on the callers' own thread.
    pub fn finish(&self, finished: Finished) {
        self.note(&finished);
        self.deliver(vec![(finished.token, finished.result)]);
    }

    fn note(&self, last: &Finished) {
        *lock(&self.counters) = last.counters;
        *lock(&self.founding) = last.founding;
    }

    fn deliver(&self, turn: Vec<(u64, Result<Answer, Error>)>) {
        let mut all = lock(&self.waiters);
        let waiters = Vec::from_iter(turn.iter().map(|(token, _)| all.as_mut()?.remove(token)));
        drop(all);
        for (waiter, (_, result)) in waiters.into_iter().zip(turn) {
            // The caller may have gone in this very moment.
            if let Some(waiter) = waiter {
                let _ = waiter.send(result);
            }
        }
    }
}
