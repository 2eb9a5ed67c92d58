//! Ending many threads without waiting for them.

use std::sync::mpsc;
use std::thread;

/// Drops `value` on a thread of its own, and gives it back if none can start.
///
/// This is for a pool whose drop joins its threads. To detach them as they end is not safe: glibc's
/// `pthread_detach` reads a thread's stack after it has let the thread go, and some twenty more threads
/// that end meanwhile unmap that stack.
#[must_use]
pub fn drop_aside<T: Send + 'static>(value: T) -> Option<T> {
    let (give, take) = mpsc::channel();
    // This thread cannot end before it is detached.
    drop(thread::Builder::new().name("aside".into()).spawn(move || drop(take.recv())));
    give.send(value).err().map(|unsent| unsent.0)
}
