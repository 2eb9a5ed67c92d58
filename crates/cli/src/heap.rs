//! The allocator, and giving its free memory back.

use std::thread;
use std::time::Duration;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const TRIM_INTERVAL: Duration = Duration::from_secs(10);

/// mimalloc returns free pages only in the course of other work, so a process that falls idle would
/// keep those of its last load.
pub fn trim_in_background() {
    chunkcast_sys::set_thread_heap_trimmer(|| mimalloc::collect(true));
    let trim = || {
        loop {
            thread::sleep(TRIM_INTERVAL);
            mimalloc::collect(true);
        }
    };
    // Without the thread, the process is only larger.
    let _ = thread::Builder::new().name("trim-heap".into()).spawn(trim);
}
