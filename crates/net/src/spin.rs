//! Takes a lock that another thread holds for only a moment.

use std::hint;
use std::sync::{Mutex, MutexGuard, TryLockError};
use std::time::{Duration, Instant};

/// A stage of receiving takes some tens of microseconds, which is less than it takes to sleep and
/// be woken. A lock that is held for longer belongs to a thread that has other work, or no processor.
const LONGEST_SPIN: Duration = Duration::from_micros(60);
pub const POISONED: &str = "the other receiving thread panicked";

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    let mut give_up_at = None;
    loop {
        match mutex.try_lock() {
            Ok(guard) => return guard,
            Err(TryLockError::Poisoned(_)) => panic!("{POISONED}"),
            Err(TryLockError::WouldBlock) => hint::spin_loop(),
        }
        let now = Instant::now();
        if now > *give_up_at.get_or_insert(now + LONGEST_SPIN) {
            return mutex.lock().expect(POISONED);
        }
    }
}
