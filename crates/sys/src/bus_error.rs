//! Surviving the SIGBUS that a mapped file raises when somebody cuts it short.

use std::ffi::c_void;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst, compiler_fence};
use std::{mem, ptr};

thread_local! {
    /// The start and the length of the mapping that this thread is using. A fault sets the length to 0.
    static GUARDED: [AtomicUsize; 2] = const { [AtomicUsize::new(0), AtomicUsize::new(0)] };
}

static EARLIER_ACTION: OnceLock<libc::sigaction> = OnceLock::new();

/// Runs `work`, and returns false if it touched a page that the file does not have. The mapping has
/// then been replaced with anonymous memory, and is good only for unmapping.
///
/// # Safety
///
/// `start` and `len` are those of a whole mapping, which no other thread uses meanwhile.
pub(crate) unsafe fn guard_mapping(start: *mut u8, len: usize, work: impl FnOnce()) -> bool {
    EARLIER_ACTION.get_or_init(install);
    GUARDED.with(|[guarded_start, guarded_len]| {
        guarded_start.store(start as usize, SeqCst);
        guarded_len.store(len, SeqCst);
        compiler_fence(SeqCst);
        work();
        compiler_fence(SeqCst);
        guarded_len.swap(0, SeqCst) == len
    })
}

fn install() -> libc::sigaction {
    // SAFETY: zeros are a valid action, and the handler has the signature that `SA_SIGINFO` asks for.
    unsafe {
        let [mut action, mut earlier]: [libc::sigaction; 2] = mem::zeroed();
        action.sa_sigaction = on_bus_error as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK;
        libc::sigaction(libc::SIGBUS, &action, &mut earlier);
        earlier
    }
}

extern "C" fn on_bus_error(_: i32, info: *mut libc::siginfo_t, _: *mut c_void) {
    // SAFETY: the kernel passes a valid pointer.
    let address = unsafe { (*info).si_addr() } as usize;
    let (start, len) = GUARDED.with(|[start, len]| (start.load(SeqCst), len.swap(0, SeqCst)));
    let access = libc::PROT_READ | libc::PROT_WRITE;
    let flags = libc::MAP_FIXED | libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE;
    // SAFETY: the range is a mapping that only this thread uses, as `guard_mapping` demands.
    let replace = || unsafe { libc::mmap(start as *mut c_void, len, access, flags, -1, 0) };
    if (start..start + len).contains(&address) && replace() != libc::MAP_FAILED {
        return;
    }
    // The fault repeats on return, and then meets the earlier action.
    if let Some(earlier) = EARLIER_ACTION.get() {
        // SAFETY: the action came from the kernel.
        unsafe { libc::sigaction(libc::SIGBUS, earlier, ptr::null_mut()) };
    }
}
