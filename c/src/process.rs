//! Living in somebody else's process, which has its own signals and may fork.

use std::mem::MaybeUninit;
use std::sync::Once;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

/// How many forks lie between this process and the one that first connected.
static FORKS: AtomicU32 = AtomicU32::new(0);

/// The process that made a handle. Telling it from a child takes no system call.
#[derive(PartialEq, Eq)]
pub struct Process(u32);

impl Process {
    pub fn current() -> Process {
        extern "C" fn in_child() {
            FORKS.fetch_add(1, Relaxed);
        }
        static WATCH: Once = Once::new();
        // SAFETY: the handler only adds to an atomic, which a forked child may do.
        WATCH.call_once(|| _ = unsafe { libc::pthread_atfork(None, None, Some(in_child)) });
        Process(FORKS.load(Relaxed))
    }
}

/// Threads that start while this lives block signals, and so do the threads that they start. So they
/// take none that the program waits for, and a stream that breaks does not end it with `SIGPIPE`.
pub struct SignalsBlocked(libc::sigset_t);

impl SignalsBlocked {
    pub fn new() -> SignalsBlocked {
        let (mut blocked, mut before) = (MaybeUninit::zeroed(), MaybeUninit::zeroed());
        // SAFETY: both sets are ours, and are valid as zeros.
        unsafe {
            libc::sigfillset(blocked.as_mut_ptr());
            // Faults must still reach the program's crash handler.
            for fault in [libc::SIGSEGV, libc::SIGBUS, libc::SIGILL, libc::SIGFPE] {
                libc::sigdelset(blocked.as_mut_ptr(), fault);
            }
            libc::pthread_sigmask(libc::SIG_BLOCK, blocked.as_ptr(), before.as_mut_ptr());
            SignalsBlocked(before.assume_init())
        }
    }
}

impl Drop for SignalsBlocked {
    fn drop(&mut self) {
        // SAFETY: the set is the one that this thread had.
        unsafe { libc::pthread_sigmask(libc::SIG_SETMASK, &self.0, std::ptr::null_mut()) };
    }
}
