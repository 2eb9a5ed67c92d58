//! Huge pages for a file on tmpfs, however that is mounted.

use std::ops::Range;
use std::os::fd::AsRawFd;
use std::{io, ptr};

use crate::checked;

pub const HUGE_PAGE_BYTES: usize = 2 << 20;
/// Linux has had it since 6.1.
const MADV_COLLAPSE: libc::c_int = 25;

/// Moves a range of a file on tmpfs into huge pages, which changes none of its bytes.
///
/// The range must be whole huge pages within the file's size, none of which is only a hole.
pub fn collapse_into_huge_pages(file: &impl AsRawFd, range: Range<u64>) -> io::Result<()> {
    let mapped = |at| if at == libc::MAP_FAILED { Err(io::Error::last_os_error()) } else { Ok(at) };
    let len = (range.end - range.start) as usize;
    // The file must be mapped at an aligned address, which the kernel does not choose by itself.
    let room_len = len + HUGE_PAGE_BYTES;
    // SAFETY: the fixed mapping replaces only a part of the room, which is this function's own.
    // Neither is read or written, and unmapping the room ends both.
    unsafe {
        let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS;
        let room = mapped(libc::mmap(ptr::null_mut(), room_len, libc::PROT_NONE, flags, -1, 0))?;
        let start = room.map_addr(|addr| addr.next_multiple_of(HUGE_PAGE_BYTES));
        let (flags, file) = (libc::MAP_SHARED | libc::MAP_FIXED, file.as_raw_fd());
        let pages = mapped(libc::mmap(start, len, libc::PROT_READ, flags, file, range.start as _));
        let collapsed = pages.and_then(|pages| checked(libc::madvise(pages, len, MADV_COLLAPSE)));
        libc::munmap(room, room_len);
        collapsed.map(drop)
    }
}
