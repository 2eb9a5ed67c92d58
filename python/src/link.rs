//! A client with threads to run its futures, and the one way in which Python waits for them.

use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use chunkcast_client::Client;
use pyo3::prelude::*;
use tokio::runtime::{Builder, Runtime};

use crate::errors::{Closed, bad_input};
use crate::loans::free_returned;
use crate::stopping;

/// Python runs signal handlers only when it is given the chance. This bounds the wait for Ctrl-C.
const CHECK_SIGNALS_EVERY: Duration = Duration::from_millis(50);
/// They hash the frames of writers. The client has its own thread for the network.
const WORKER_THREADS: usize = 4;

#[derive(Clone)]
pub struct Link {
    threads: Arc<Threads>,
    process: u32,
}

pub struct Threads {
    pub runtime: Runtime,
    pub client: Client,
}

impl Link {
    pub fn new(client: Client) -> PyResult<Link> {
        let runtime = Builder::new_multi_thread()
            .worker_threads(WORKER_THREADS)
            .thread_name("chunkcast")
            .enable_time()
            .build()?;
        Ok(Link { threads: Arc::new(Threads { runtime, client }), process: std::process::id() })
    }

    /// Fails in a forked child, which has none of the threads, so that a call would never end.
    pub fn threads(&self) -> PyResult<&Threads> {
        if self.process != std::process::id() {
            return Err(Closed::new_err(
                "writers, followers and open files do not survive fork; open them in each process",
            ));
        }
        Ok(&self.threads)
    }

    /// Runs `future` on this thread without the GIL. If a signal's handler raises, it is dropped.
    ///
    /// A result is never lost to a signal here, but Python may raise in place of returning it. So a
    /// call that consumes something adds it to a list of its caller's: see `chunkcast/_handover.py`.
    pub fn wait<T: Send>(
        &self,
        py: Python<'_>,
        future: impl Future<Output = T> + Send,
    ) -> PyResult<T> {
        wait_on(&self.threads()?.runtime, py, future)
    }
}

/// [`Link::wait`] on another runtime.
pub fn wait_on<T: Send>(
    runtime: &Runtime,
    py: Python<'_>,
    future: impl Future<Output = T> + Send,
) -> PyResult<T> {
    let mut future = pin!(future);
    loop {
        // Also before the first spell, since a call may consist of many short waits.
        stopping::check(py)?;
        let spell = async { tokio::time::timeout(CHECK_SIGNALS_EVERY, &mut future).await };
        let outcome = py.detach(|| runtime.block_on(spell));
        free_returned(py);
        if let Ok(output) = outcome {
            return Ok(output);
        }
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        // A forked child must not stop the parent's client, or wait for threads that it has not.
        if self.process != std::process::id() {
            std::mem::forget(self.threads.clone());
        }
    }
}

/// What a forked child must not drop, since one of its parent's threads may have held a lock in it.
pub struct OfProcess<T>(Option<T>, u32);

impl<T> OfProcess<T> {
    pub fn new(value: T) -> OfProcess<T> {
        OfProcess(Some(value), std::process::id())
    }
}

impl<T> std::ops::Deref for OfProcess<T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.0.as_ref().expect("it goes only in the drop")
    }
}

impl<T> std::ops::DerefMut for OfProcess<T> {
    fn deref_mut(&mut self) -> &mut T {
        self.0.as_mut().expect("it goes only in the drop")
    }
}

impl<T> Drop for OfProcess<T> {
    fn drop(&mut self) {
        std::mem::forget(self.0.take_if(|_| self.1 != std::process::id()));
    }
}

/// A global that a forked child makes anew.
pub struct PerProcess<T>(Mutex<Option<OfProcess<Arc<T>>>>);

impl<T: Default> PerProcess<T> {
    pub const fn new() -> PerProcess<T> {
        PerProcess(Mutex::new(None))
    }

    /// Only the holder of the GIL can fork or take this lock, so no child inherits it locked.
    pub fn get(&self, _: Python<'_>) -> Arc<T> {
        let mut value = lock(&self.0);
        value.take_if(|value| value.1 != std::process::id());
        Arc::clone(value.get_or_insert_with(|| OfProcess::new(Arc::default())))
    }
}

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

pub fn duration(seconds: f64) -> PyResult<Duration> {
    if !(0.0..=1e7).contains(&seconds) {
        return Err(bad_input(format_args!("{seconds} is no time to wait; give 0 to 1e7 seconds")));
    }
    Ok(Duration::from_secs_f64(seconds))
}
