//! Reading a file as its server has it, and not as this machine's cache does.
//!
//! A file server's client keeps a file's pages while its size and times stay the same, as they may if
//! its writer has a mapping. Pages that a program here has mapped cannot even be dropped.

use std::io;
use std::os::fd::{AsRawFd, RawFd};
use std::time::Duration;

use bytes::Bytes;

use crate::checked;
use crate::writers::{may_be_remote, may_change_elsewhere};

/// Of a direct read's memory, offset and length. It suits any size of sector or page.
const ALIGNMENT: usize = 64 << 10;
/// A direct read has no read-ahead, so only its size keeps a network busy.
const DIRECT_READ_BYTES: usize = 8 << 20;
const CACHED_READ_BYTES: usize = 1 << 20;
const LEAST_READ_BYTES: u64 = 4 << 10;
const DROPS_TRIED: u32 = 10;
const DROP_PAUSE: Duration = Duration::from_millis(40);

/// The next bytes of a plain file from `offset`, or none at its end. Its position does not move.
pub fn read_fresh(file: &impl AsRawFd, offset: u64) -> io::Result<Bytes> {
    let file = file.as_raw_fd();
    let is_remote = may_be_remote(&file);
    if is_remote {
        match read_direct(file, offset) {
            // This file system has no direct reads. `is_still_written` drops what it can of its cache.
            Err(error) if error.raw_os_error() == Some(libc::EINVAL) => {}
            outcome => return outcome,
        }
    }
    let mut buffer = vec![0; worth_reading(file, offset, CACHED_READ_BYTES)?];
    let count = read_at(file, &mut buffer, offset)?;
    if is_remote
        && count == 0
        && offset > 0
        && may_change_elsewhere(file)
        && stays_cached(file, offset as usize)
    {
        return Err(io::Error::other(
            "its file system has no direct reads, and this machine may keep old bytes of it; \
             close the programs that map it, or pipe it in if it is finished",
        ));
    }
    Ok(Bytes::from(buffer).slice(..count))
}

/// Whether any page cannot be dropped. The kernel says so of every file that is not ours to write.
fn stays_cached(file: RawFd, size: usize) -> bool {
    // SAFETY: the kernel chooses a free address, and nothing touches the memory.
    let start = unsafe {
        libc::mmap(std::ptr::null_mut(), size, libc::PROT_NONE, libc::MAP_SHARED, file, 0)
    };
    if start == libc::MAP_FAILED {
        return false;
    }
    let mut pages = vec![0u8; size.div_ceil(LEAST_READ_BYTES as usize)];
    // Pages that are being read or written back go a little later.
    let stays = (0..DROPS_TRIED).all(|tries| {
        std::thread::sleep(DROP_PAUSE * tries);
        // SAFETY: the range is mapped, and `pages` has a byte for each of its pages.
        let asked = unsafe {
            libc::posix_fadvise(file, 0, 0, libc::POSIX_FADV_DONTNEED);
            libc::mincore(start, size, pages.as_mut_ptr())
        };
        asked != 0 || pages.iter().any(|it| it & 1 == 1)
    });
    // SAFETY: it was mapped above, and nothing refers to it.
    unsafe { libc::munmap(start, size) };
    stays
}

fn read_direct(file: RawFd, offset: u64) -> io::Result<Bytes> {
    let skipped = (offset % ALIGNMENT as u64) as usize;
    let from = offset - skipped as u64;
    let length = worth_reading(file, from, DIRECT_READ_BYTES)?.next_multiple_of(ALIGNMENT);
    let mut buffer = vec![0; length + ALIGNMENT];
    let start = buffer.as_ptr().align_offset(ALIGNMENT);
    // The flag is set on this descriptor, since the caller may have no right to open the file again.
    // SAFETY: these commands take no pointers.
    let control =
        |command, value: libc::c_int| checked(unsafe { libc::fcntl(file, command, value) });
    let flags = control(libc::F_GETFL, 0)? as libc::c_int;
    control(libc::F_SETFL, flags | libc::O_DIRECT)?;
    let count = read_at(file, &mut buffer[start..start + length], from);
    control(libc::F_SETFL, flags)?;
    let count = count?;
    // A read that began before a bad sector stops there with no error, as it does at the end.
    if count <= skipped && offset < file_size(file)? {
        return Err(io::Error::other(format!(
            "it cannot be read beyond byte {offset}, although it is larger; its disk may be damaged"
        )));
    }
    Ok(Bytes::from(buffer).slice(start..start + count.max(skipped)).slice(skipped..))
}

/// A small file costs no large buffer. One that has no size, as in `/proc`, is still read by pages.
fn worth_reading(file: RawFd, offset: u64, most: usize) -> io::Result<usize> {
    Ok(file_size(file)?.saturating_sub(offset).clamp(LEAST_READ_BYTES, most as u64) as usize)
}

fn file_size(file: RawFd) -> io::Result<u64> {
    // SAFETY: all zeros are a valid `stat`, and the call gets a pointer to a live one.
    unsafe {
        let mut status: libc::stat = std::mem::zeroed();
        checked(libc::fstat(file, &mut status))?;
        Ok(status.st_size as u64)
    }
}

fn read_at(file: RawFd, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
    loop {
        // SAFETY: the buffer has that many bytes for the length of the call.
        let count =
            unsafe { libc::pread(file, buffer.as_mut_ptr().cast(), buffer.len(), offset as _) };
        match checked(count as libc::c_int) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            outcome => return outcome,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::fs::{self, File};

    use super::*;

    #[test]
    fn a_direct_read_gives_the_same_bytes_from_any_offset_and_leaves_the_descriptor_as_it_was() {
        let path = std::env::current_exe().unwrap();
        let (mut file, whole) = (File::open(&path).unwrap(), fs::read(&path).unwrap());
        for start in [0, 1, ALIGNMENT, ALIGNMENT + 7, whole.len() - 1, whole.len()] {
            let mut read = Vec::new();
            while let piece = read_direct(file.as_raw_fd(), (start + read.len()) as u64).unwrap()
                && !piece.is_empty()
            {
                read.extend(piece);
            }
            assert!(read == whole[start..], "from {start}");
        }
        io::Read::read_exact(&mut file, &mut [0; 3]).unwrap();
    }
}
