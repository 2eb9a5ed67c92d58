//! Overwriting a file on tmpfs through a mapping.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::{ptr, slice};

use crate::bus_error::guard_mapping;
use crate::copy_streaming;

/// What Linux maps in one fault.
const FAULT_AROUND_BYTES: usize = 64 << 10;

/// A shared mapping of one file, which is made when it is first needed. It holds no descriptor.
#[derive(Default)]
pub struct MappedFile {
    start: *mut u8,
    len: usize,
    /// The file has no hole before this. A store to one would raise SIGBUS on a full tmpfs. It may lie
    /// beyond the mapping, so that a file that grows is searched only once.
    solid: usize,
    /// The pages before this have been faulted in.
    touched: usize,
    /// How many the file had at the last look. With fewer, somebody has made a hole.
    blocks: u64,
}

// SAFETY: the mapping belongs to this value alone, and any thread may use or end it.
unsafe impl Send for MappedFile {}

impl MappedFile {
    /// Writes `parts` one after another, past the processor's cache. Returns false unless the file
    /// has all its pages up to their end. Some may be written all the same, if it was cut short meanwhile.
    pub fn overwrite(&mut self, file: &File, offset: usize, parts: &[&[u8]]) -> bool {
        let len = parts.iter().map(|part| part.len()).sum();
        if len == 0 || !self.cover(file, offset.saturating_add(len)) {
            return false;
        }
        // SAFETY: it is this value's whole mapping, and the value is borrowed mutably.
        let is_written =
            unsafe { guard_mapping(self.start, self.len, || self.copy(offset, len, parts)) };
        if !is_written {
            *self = MappedFile::default();
        }
        is_written
    }

    /// Call only for a range that is covered.
    fn copy(&mut self, offset: usize, len: usize, parts: &[&[u8]]) {
        // tmpfs maps a page as writable even for a read, and only a read maps its neighbours too.
        // `MADV_POPULATE_READ` takes three times as long, since it moves each page to the active list.
        while self.touched < offset + len {
            // SAFETY: the byte is within the mapping and the file.
            unsafe { self.start.add(self.touched).read_volatile() };
            self.touched += FAULT_AROUND_BYTES;
        }
        // SAFETY: so is this range, and no other reference to the mapping exists. Others may change
        // these bytes through the file, but here they are only written.
        let target = unsafe { slice::from_raw_parts_mut(self.start.add(offset), len) };
        copy_streaming(target, parts.iter().copied());
    }

    /// Sees to it that the mapping reaches `end`, and says whether the file's pages do.
    fn cover(&mut self, file: &File, end: usize) -> bool {
        let (size, blocks) = file.metadata().map_or((0, 0), |it| (it.len() as usize, it.blocks()));
        if size < self.len.max(self.solid) || blocks < self.blocks {
            *self = MappedFile::default();
        }
        if (self.solid + 1..=size).contains(&end) {
            // SAFETY: takes no pointers.
            let hole = unsafe { libc::lseek(file.as_raw_fd(), self.solid as _, libc::SEEK_HOLE) };
            self.solid = usize::try_from(hole).unwrap_or(0).min(size);
        }
        let solid = self.solid;
        if (self.len + 1..=solid).contains(&end) {
            self.grow(file, size);
        }
        (self.solid, self.blocks) = (solid, blocks);
        end <= solid.min(self.len)
    }

    /// The pages that are mapped already stay so. A failure changes nothing.
    fn grow(&mut self, file: &File, len: usize) {
        let (access, file) = (libc::PROT_READ | libc::PROT_WRITE, file.as_raw_fd());
        // SAFETY: the kernel chooses a free address, and nothing refers to the old mapping.
        let start = unsafe {
            match self.len {
                0 => libc::mmap(ptr::null_mut(), len, access, libc::MAP_SHARED, file, 0),
                old => libc::mremap(self.start.cast(), old, len, libc::MREMAP_MAYMOVE),
            }
        };
        if start != libc::MAP_FAILED {
            (self.start, self.len) = (start.cast(), len);
        }
    }
}

impl Drop for MappedFile {
    fn drop(&mut self) {
        if self.len > 0 {
            // SAFETY: it was made by `grow`, and nothing refers to it.
            unsafe { libc::munmap(self.start.cast(), self.len) };
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    #[test]
    fn only_pages_that_exist_are_overwritten() {
        const PAGE: usize = FAULT_AROUND_BYTES;
        let (file, mut mapped) =
            (tempfile::tempfile_in("/dev/shm").unwrap(), MappedFile::default());
        let mut overwrite = |page| mapped.overwrite(&file, page * PAGE, &[&[2; 9], &[3; PAGE - 9]]);
        file.write_all_at(&[1; 2 * PAGE], 0).unwrap();
        file.set_len(3 * PAGE as u64).unwrap();
        assert_eq!([3, 2, 1, 2].map(&mut overwrite), [false, false, true, false]);

        file.write_all_at(&[1; 2 * PAGE], 2 * PAGE as u64).unwrap();
        assert!(overwrite(3), "the file has grown");
        let mut read = vec![0; 4 * PAGE];
        file.read_exact_at(&mut read, 0).unwrap();
        assert!(read == [&[1; PAGE][..], &[2; 9], &[3; PAGE - 9]].concat().repeat(2));

        file.set_len(PAGE as u64).unwrap();
        assert_eq!([1, 0].map(overwrite), [false, true]);
    }

    #[test]
    fn a_file_that_grows_is_not_searched_from_its_start_again() {
        const PAGE: usize = FAULT_AROUND_BYTES;
        let (file, mut mapped) =
            (tempfile::tempfile_in("/dev/shm").unwrap(), MappedFile::default());
        file.set_len(4 * PAGE as u64).unwrap();
        for start in (0..4).map(|page| page * PAGE) {
            assert!(!mapped.overwrite(&file, start, &[&[2; PAGE]]));
            assert_eq!(mapped.solid, start);
            file.write_all_at(&[1; PAGE], start as u64).unwrap();
        }
        assert!(mapped.overwrite(&file, 0, &[&[2; PAGE]]));
    }

    #[test]
    fn a_hole_that_appears_later_is_left_to_the_kernel() {
        const PAGE: usize = FAULT_AROUND_BYTES;
        let (file, mut mapped) =
            (tempfile::tempfile_in("/dev/shm").unwrap(), MappedFile::default());
        let mut overwrite = |page| mapped.overwrite(&file, page * PAGE, &[&[2; PAGE]]);
        file.write_all_at(&[1; 3 * PAGE], 0).unwrap();
        assert!(overwrite(2));
        file.set_len(PAGE as u64).unwrap();
        file.write_all_at(&[1; PAGE], 2 * PAGE as u64).unwrap();
        assert_eq!([1, 0].map(&mut overwrite), [false, true]);
        file.write_all_at(&[1; PAGE], PAGE as u64).unwrap();
        assert!(overwrite(2));
    }

    #[test]
    fn a_file_that_is_cut_short_during_a_write_does_not_end_the_process() {
        let (file, mut mapped) =
            (tempfile::tempfile_in("/dev/shm").unwrap(), MappedFile::default());
        let mut bytes = vec![0; 16 << 20];
        for round in 0..10 {
            file.write_all_at(&bytes, 0).unwrap();
            bytes.fill(round);
            assert!(mapped.overwrite(&file, 0, &[&bytes]));
            let mut last = [0];
            file.read_exact_at(&mut last, bytes.len() as u64 - 1).unwrap();
            assert_eq!(last, [round]);
            std::thread::scope(|scope| {
                scope.spawn(|| file.set_len(0).unwrap());
                while mapped.overwrite(&file, 0, &[&bytes]) {}
            });
        }
    }
}
