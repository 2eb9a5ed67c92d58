//! The C library's heap, which only libraries in C and C++ use. Rust's allocations are mimalloc's.

/// Has `malloc` keep freed blocks of up to 32 MiB for reuse, so the process stays at its peak size.
///
/// glibc otherwise gives them back to the kernel, and each page of the next block faults. That is a
/// third of the time of the one thread on which ZeroMQ receives.
pub fn keep_freed_c_memory() {
    #[cfg(target_env = "gnu")]
    for (option, bytes) in [
        (libc::M_MMAP_THRESHOLD, 32 << 20),
        (libc::M_TRIM_THRESHOLD, libc::c_int::MAX),
        // A thread's heaps have 64 MiB each, and with less padding each goes as soon as it is empty.
        (libc::M_TOP_PAD, 64 << 20),
    ] {
        // SAFETY: takes no pointers.
        unsafe { libc::mallopt(option, bytes) };
    }
}

#[cfg(all(test, target_env = "gnu"))]
mod tests {
    use std::hint::black_box;

    fn page_faults() -> i64 {
        // SAFETY: all zeros are a valid `rusage`, and the call gets a pointer to a live one.
        unsafe {
            let mut usage: libc::rusage = std::mem::zeroed();
            libc::getrusage(libc::RUSAGE_THREAD, &mut usage);
            usage.ru_minflt
        }
    }

    #[test]
    fn a_second_burst_of_messages_touches_no_new_pages() {
        super::keep_freed_c_memory();
        let [first, second] = [(); 2].map(|()| {
            let before = page_faults();
            black_box(vec![vec![1_u8; 4_000_000]; 40]);
            page_faults() - before
        });
        assert!(second < first / 10, "{first}, then {second}");
    }
}
