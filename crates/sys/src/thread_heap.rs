//! Giving back the free memory that an allocator keeps for one thread. Only that thread can do so.

use std::sync::OnceLock;
use std::sync::mpsc::Receiver;
use std::time::Duration;

/// A thread that has had no work for this long should give up its memory, or end.
pub const THREAD_IDLE_AFTER: Duration = Duration::from_secs(5);

static TRIM: OnceLock<fn()> = OnceLock::new();

/// For the program that has chosen the allocator. Only the first call counts.
pub fn set_thread_heap_trimmer(trim: fn()) {
    TRIM.get_or_init(|| trim);
}

pub fn trim_thread_heap() {
    TRIM.get().inspect(|trim| trim());
}

/// Waits for the next item, and trims the thread's heap if that takes long.
pub fn receive_or_trim<T>(queue: &Receiver<T>) -> Option<T> {
    queue.recv_timeout(THREAD_IDLE_AFTER).ok().or_else(|| {
        trim_thread_heap();
        queue.recv().ok()
    })
}
