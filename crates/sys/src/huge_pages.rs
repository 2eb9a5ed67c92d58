//! Huge pages for a file on tmpfs, however that was mounted.

use std::ops::Range;
use std::os::fd::AsRawFd;
use std::{io, ptr};

use crate::checked;

pub const HUGE_PAGE_BYTES: usize = 2 << 20;
/// `libc` has it only for glibc.
const MADV_COLLAPSE: libc::c_int = 25;

/// Has the kernel keep `range` of the file in huge pages. It starts and ends on their boundaries.
/// The file's bytes and size stay as they are, even while it is written, but its holes now take memory.
///
/// This needs Linux 6.1, and waits for every processor. It fails if the machine denies huge pages to tmpfs.
pub fn collapse_into_huge_pages(file: &impl AsRawFd, range: Range<u64>) -> io::Result<()> {
    let (file, len) = (file.as_raw_fd(), (range.end - range.start) as usize);
    // The kernel passes over a huge page's place if it is all one hole.
    for offset in range.clone().step_by(HUGE_PAGE_BYTES) {
        // SAFETY: takes no pointers.
        checked(unsafe { libc::fallocate(file, libc::FALLOC_FL_KEEP_SIZE, offset as _, 1) })?;
    }
    // The mapping must be aligned too, so it is placed within a larger one.
    let (room_bytes, flags) = (len + HUGE_PAGE_BYTES, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS);
    // SAFETY: the kernel chooses a free address.
    let room = unsafe { libc::mmap(ptr::null_mut(), room_bytes, libc::PROT_NONE, flags, -1, 0) };
    if room == libc::MAP_FAILED {
        return Err(io::Error::last_os_error());
    }
    let start = room.map_addr(|it| it.next_multiple_of(HUGE_PAGE_BYTES));
    let flags = libc::MAP_SHARED | libc::MAP_FIXED;
    // SAFETY: all three calls stay within `room`, to which nothing else refers. Nothing touches it.
    unsafe {
        let collapsed = match libc::mmap(start, len, libc::PROT_READ, flags, file, range.start as _)
        {
            libc::MAP_FAILED => Err(io::Error::last_os_error()),
            _ => checked(libc::madvise(start, len, MADV_COLLAPSE)).map(drop),
        };
        libc::munmap(room, room_bytes);
        collapsed
    }
}
