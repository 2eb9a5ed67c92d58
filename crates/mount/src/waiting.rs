//! Calls that wait out an outage, and the signals that end them.
//!
//! HDF5 takes any error while it opens a virtual dataset's source, or reads its header, for a source that
//! was never written, and gives the fill value. So those calls wait, as on a hard NFS mount. `EINTR` is such
//! an error too, so only a signal that asks the program to give up ends a wait.

use std::collections::HashMap;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use tokio::time::sleep;

use crate::error::{Error, RETRY_PAUSE, Result};
use crate::lock;

/// The kernel turns every signal that kills a program into the first of these.
const ENDING_SIGNALS: [Signal; 6] =
    [Signal::KILL, Signal::INT, Signal::TERM, Signal::HUP, Signal::QUIT, Signal::ALARM];
const LOOK_FOR_SIGNALS_EVERY: Duration = Duration::from_millis(100);
const LONGEST_RETRY_PAUSE: Duration = Duration::from_secs(1);
const LOG_EVERY: Duration = Duration::from_millis(100);
const LOG_AGAIN_AFTER: Duration = Duration::from_secs(10);

/// Who has made a request.
#[derive(Clone, Copy)]
pub struct Caller {
    pub request: u64,
    /// 0 if it is in a PID namespace that the mount cannot see.
    pub thread: u32,
}

/// The log of errors and waits, which does not repeat itself.
#[derive(Default)]
pub struct Complaints(Mutex<Option<(Instant, String)>>);

impl Complaints {
    pub fn log(&self, why: String) {
        let mut logged = lock(&self.0);
        let pause = |last: &str| if last == why { LOG_AGAIN_AFTER } else { LOG_EVERY };
        if logged.as_ref().is_none_or(|(at, last)| at.elapsed() > pause(last)) {
            tracing::warn!("{why}");
            *logged = Some((Instant::now(), why));
        }
    }

    /// Says why a call that began at this time waits, and pauses until its next try.
    pub async fn pause(&self, name: &str, error: &Error, began: Instant) {
        self.log(format!("a call waits for {name}: {}", error.why));
        sleep((began.elapsed() / 4).clamp(RETRY_PAUSE, LONGEST_RETRY_PAUSE)).await;
    }

    /// Tries `call` until its answer is one that no retry changes.
    pub async fn wait_out<T, F>(&self, name: &str, mut call: impl FnMut() -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let began = Instant::now();
        loop {
            match call().await {
                Err(error) if error.is_transient() => self.pause(name, &error, began).await,
                outcome => return outcome,
            }
        }
    }
}

/// The requests that have waited for a while, and whether the kernel has interrupted each.
#[derive(Default)]
pub struct Waiters(Mutex<HashMap<u64, bool>>);

struct Waiter<'a>(&'a Waiters, u64);

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        lock(&self.0.0).remove(&self.1);
    }
}

impl Waiters {
    /// Returns false if the request has not waited long enough to be known.
    pub fn interrupt(&self, request: u64) -> bool {
        lock(&self.0).get_mut(&request).map(|it| *it = true).is_some()
    }

    /// `None` if a signal has ended the wait.
    pub async fn unless_ended<T>(&self, by: Caller, work: impl Future<Output = T>) -> Option<T> {
        let ended = async {
            sleep(LOOK_FOR_SIGNALS_EVERY).await;
            lock(&self.0).insert(by.request, false);
            let _waiter = Waiter(self, by.request);
            // The kernel interrupts a request only once, whatever signals follow.
            while lock(&self.0).get(&by.request) != Some(&true) || !is_asked_to_end(by.thread) {
                sleep(LOOK_FOR_SIGNALS_EVERY).await;
            }
        };
        tokio::select! {
            biased;
            outcome = work => Some(outcome),
            () = ended => None,
        }
    }
}

/// If a thread's signals cannot be read, any counts.
fn is_asked_to_end(thread: u32) -> bool {
    let status = std::fs::read_to_string(format!("/proc/{thread}/status"));
    status.ok().and_then(|it| has_ending_signal(&it)).unwrap_or(true)
}

fn has_ending_signal(status: &str) -> Option<bool> {
    let mask = |name: &str| {
        let digits = status.lines().find_map(|it| it.strip_prefix(name))?;
        u128::from_str_radix(digits.trim(), 16).ok()
    };
    let pending = (mask("SigPnd:")? | mask("ShdPnd:")?) & !mask("SigBlk:")?;
    Some(ENDING_SIGNALS.iter().any(|it| pending >> (it.as_raw() - 1) & 1 == 1))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_childs_end_a_stop_or_a_profilers_tick_ends_no_wait() {
        let ends = |signal: Signal, blocked: u64| {
            let pending = 1_u64 << (signal.as_raw() - 1);
            has_ending_signal(&format!("SigPnd:\t0\nShdPnd:\t{pending:x}\nSigBlk:\t{blocked:x}\n"))
        };
        for signal in [Signal::CHILD, Signal::STOP, Signal::WINCH, Signal::PROF, Signal::USR1] {
            assert_eq!(ends(signal, 0), Some(false));
        }
        assert_eq!([ends(Signal::INT, 0), ends(Signal::INT, 2)], [Some(true), Some(false)]);
    }
}
