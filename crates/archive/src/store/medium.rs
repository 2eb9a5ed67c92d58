//! Making sure that a file is on its medium, and reading it from there.

use std::fs::File;
use std::io;

use bytes::Bytes;
use rustix::fs::{Advice, OFlags, StatVfsMountFlags};
use rustix::io::{Errno, pread, retry_on_intr};

/// Of a direct read's memory, offset and length. It suits any size of sector or page.
const ALIGNMENT: usize = 64 << 10;
/// A slow file system shows after each piece of a read that it does not hang.
const PIECE_BYTES: usize = 128 << 10;

/// The last two are what ext4 and XFS say of a wrong checksum, and of a damaged structure.
pub fn is_bad_data(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::BADMSG | Errno::UCLEAN))
}

pub fn sync(file: &File) -> io::Result<()> {
    let is_read_only =
        || rustix::fs::fstatvfs(file).is_ok_and(|it| it.f_flag.contains(StatVfsMountFlags::RDONLY));
    match retry_on_intr(|| rustix::fs::fsync(file)) {
        Err(error) if needs_no_sync(error, is_read_only()) => Ok(()),
        synced => Ok(synced?),
    }
}

/// An image such as SquashFS has no fsync. `EROFS` is a failure: a file system that has aborted says so
/// of data that it will never write.
fn needs_no_sync(error: Errno, is_read_only: bool) -> bool {
    error == Errno::INVAL && is_read_only
}

pub fn read_cached(
    file: &File,
    start: u64,
    wanted: usize,
    count: &dyn Fn(usize),
) -> io::Result<Bytes> {
    let (mut bytes, mut filled) = (vec![0; wanted], 0);
    while filled < wanted {
        let piece = &mut bytes[filled..wanted.min(filled + PIECE_BYTES)];
        let read = retry_on_intr(|| pread(file, &mut *piece, start + filled as u64))?;
        if read == 0 {
            break;
        }
        count(read);
        filled += read;
    }
    bytes.truncate(filled);
    Ok(bytes.into())
}

/// Only a direct read passes the pages that a program has mapped. Some file systems refuse it, or
/// serve it from the cache, so the file is dropped from there too, as a whole: a range keeps its edges.
pub fn read_uncached(file: &File, start: u64, wanted: usize) -> io::Result<Bytes> {
    // Not every file system has a cache to drop.
    let _ = rustix::fs::fadvise(file, 0, None, Advice::DontNeed);
    match read_direct(file, start, wanted) {
        Err(Errno::INVAL) => rustix::fs::fcntl_setfl(file, OFlags::empty())?,
        read => return Ok(read?),
    }
    read_cached(file, start, wanted, &drop)
}

fn read_direct(file: &File, start: u64, wanted: usize) -> Result<Bytes, Errno> {
    rustix::fs::fcntl_setfl(file, OFlags::DIRECT)?;
    let skipped = (start % ALIGNMENT as u64) as usize;
    let (from, end) = (start - skipped as u64, skipped + wanted);
    let mut buffer = vec![0; end.next_multiple_of(ALIGNMENT) + ALIGNMENT];
    let padding = buffer.as_ptr().align_offset(ALIGNMENT);
    let (aligned, mut filled) = (&mut buffer[padding..][..end.next_multiple_of(ALIGNMENT)], 0);
    while filled < end {
        match retry_on_intr(|| pread(file, &mut aligned[filled..], from + filled as u64))? {
            0 => break,
            count => filled += count,
        }
    }
    Ok(Bytes::from(buffer).slice(padding + skipped..padding + filled.clamp(skipped, end)))
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn only_an_image_is_excused_from_fsync() {
        assert!(needs_no_sync(Errno::INVAL, true) && !needs_no_sync(Errno::INVAL, false));
        assert!(!needs_no_sync(Errno::ROFS, true));
    }

    fn reads_a_device(work: impl FnOnce()) -> bool {
        let count = || {
            let counters = std::fs::read_to_string("/proc/thread-self/io").unwrap_or_default();
            counters.lines().find(|it| it.starts_with("read_bytes")).map(String::from)
        };
        let before = count();
        work();
        count() != before
    }

    #[test]
    fn a_range_within_one_cached_page_is_read_from_the_device() {
        let folder = std::env::current_exe().unwrap().parent().unwrap().to_owned();
        let [gauge, file] = [(); 2].map(|()| {
            let mut file = tempfile::tempfile_in(&folder).unwrap();
            file.write_all(&[7; 100_000]).and_then(|()| file.sync_all()).unwrap();
            file
        });
        // Not every file system has a device, or counts its reads.
        if reads_a_device(|| drop(read_direct(&gauge, 0, 100_000))) {
            assert!(reads_a_device(|| drop(read_uncached(&file, 5000, 100).unwrap())));
        }
    }
}
