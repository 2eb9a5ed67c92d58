//! Files that live in memory.
//!
//! tmpfs allocates, charges and indexes each page of 4 KiB by itself, which costs several times as
//! much as the copy. `journal/decisions/large-writes.md` has the figures.

use std::ops::Range;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;
use std::{fs, io};

use chunkcast_sys::{HUGE_PAGE_BYTES, collapse_into_huge_pages};
use rustix::fs::{FallocateFlags, SeekFrom};
use rustix::io::Errno;
use rustix::time::{ClockId, clock_gettime};

const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;
const HUGE_PAGE: u64 = HUGE_PAGE_BYTES as u64;
/// The processor time that filling a huge page saves, against making and filling small ones.
const SAVED_MICROS_PER_PAGE: i64 = 1200;

pub(crate) fn holds(file: &fs::File) -> bool {
    rustix::fs::fstatfs(file).is_ok_and(|it| it.f_type == TMPFS_MAGIC)
}

/// Gives one file huge pages, for as long as they save more time than it takes to get them.
///
/// They do not if the kernel must compact memory first, or in a virtual machine that has given its
/// free huge pages back to its host.
#[derive(Default)]
pub(crate) struct HugePages {
    saved_micros: AtomicI64,
}

impl HugePages {
    /// The file keeps its size and its bytes. After a failure the write makes small pages.
    pub fn prepare(&self, file: &fs::File, write: Range<u64>) {
        let pages = write.start.next_multiple_of(HUGE_PAGE)..write.end.next_multiple_of(HUGE_PAGE);
        if pages.is_empty() || self.saved_micros.load(Relaxed) < 0 {
            return;
        }
        let began = thread_micros();
        match fill_hole(file, pages) {
            Ok(0) => {}
            Ok(count) => {
                let saved = count as i64 * SAVED_MICROS_PER_PAGE - (thread_micros() - began);
                self.saved_micros.fetch_add(saved, Relaxed);
            }
            Err(_) => self.saved_micros.store(-1, Relaxed),
        }
    }
}

/// Makes those of `pages` that lie within the file, if it is only a hole from there on. Returns how many.
fn fill_hole(file: &fs::File, pages: Range<u64>) -> io::Result<u64> {
    let pages = pages.start..pages.end.min(file.metadata()?.len() / HUGE_PAGE * HUGE_PAGE);
    if pages.is_empty() || rustix::fs::seek(file, SeekFrom::Data(pages.start)) != Err(Errno::NXIO) {
        return Ok(0);
    }
    for page in pages.clone().step_by(HUGE_PAGE_BYTES) {
        rustix::fs::fallocate(file, FallocateFlags::KEEP_SIZE, page, 1)?;
    }
    collapse_into_huge_pages(file, pages.clone())?;
    Ok((pages.end - pages.start) / HUGE_PAGE)
}

fn thread_micros() -> i64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec * 1_000_000 + time.tv_nsec / 1000
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{FileExt, MetadataExt};

    use super::*;
    use crate::{Access, Aligned, Disk, RealDisk};

    #[test]
    fn only_a_hole_at_the_end_gets_huge_pages_and_only_within_the_size() {
        let file = tempfile::tempfile_in("/dev/shm").unwrap();
        file.set_len(3 * HUGE_PAGE - 1).unwrap();
        file.write_all_at(&[7], 0).unwrap();
        assert_eq!(fill_hole(&file, 0..HUGE_PAGE).unwrap(), 0);
        match fill_hole(&file, HUGE_PAGE..4 * HUGE_PAGE) {
            Ok(count) => assert_eq!(count, 1),
            Err(error) => return eprintln!("skipped: this kernel gives no huge page: {error}"),
        }
        let metadata = file.metadata().unwrap();
        assert_eq!((metadata.len(), metadata.blocks() * 512 / HUGE_PAGE), (3 * HUGE_PAGE - 1, 1));
    }

    #[test]
    fn a_file_that_gains_nothing_by_huge_pages_takes_no_more() {
        let file = tempfile::tempfile_in("/dev/shm").unwrap();
        file.set_len(HUGE_PAGE).unwrap();
        HugePages { saved_micros: AtomicI64::new(-1) }.prepare(&file, 0..HUGE_PAGE);
        assert_eq!(file.metadata().unwrap().blocks(), 0);
    }

    #[test]
    fn writes_across_huge_pages_keep_earlier_bytes_and_leave_zeros_after_them() {
        let folder = tempfile::tempdir_in("/dev/shm").unwrap();
        let file = RealDisk::open(&folder).unwrap().open("f", Access::Direct).unwrap();
        let mut expected = Aligned::zeroed(8 << 20);
        file.allocate(8 << 20).unwrap();
        for (number, part) in expected.chunks_mut(1300 << 10).take(5).enumerate() {
            part.fill(number as u8 + 1);
            file.write_at((number * part.len()) as u64, &[part]).unwrap();
        }
        let mut read = Aligned::zeroed(8 << 20);
        file.read_at(0, &mut read).unwrap();
        assert!(*read == *expected);
    }
}
