//! Large overwrites of files on tmpfs go through mappings.
//!
//! A drive takes a direct write from our memory by itself. On tmpfs the kernel copies it, looks up and
//! locks each page, and reads what it is about to overwrite. A mapping avoids all but the copy, if it
//! outlives the descriptor and so serves each time that the file is filled.
//! `journal/decisions/what-bounds-a-shift.md` has the figures.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use chunkcast_sys::MappedFile;

/// Linux allows a process 65,530 mappings in all. Further files are written in the ordinary way.
const MAX_MAPPED_FILES: usize = 1024;
/// Below this, the look at the file's size costs what the mapping saves.
const MIN_WRITE_BYTES: usize = 64 << 10;

/// Those of one folder, by the files' names, each with its inode.
#[derive(Default)]
pub(crate) struct Mappings(Mutex<BTreeMap<String, (u64, Mapping)>>);

/// All handles of a file share it.
#[derive(Clone, Default)]
pub(crate) struct Mapping(Arc<Mutex<MappedFile>>);

impl Mappings {
    /// An empty file gets none, since a page that is mapped before it is written must be zeroed.
    pub fn of(&self, name: &str, file: &fs::File) -> Option<Mapping> {
        let inode = file.metadata().ok().filter(|it| it.len() > 0)?.ino();
        let mut all = lock(&self.0);
        if all.get(name).is_none_or(|&(known, _)| known != inode) {
            all.remove(name);
            if all.len() < MAX_MAPPED_FILES {
                all.insert(name.into(), (inode, Mapping::default()));
            }
        }
        all.get(name).map(|(_, mapping)| mapping.clone())
    }

    /// A mapping would keep the memory of a file that has lost its name.
    pub fn forget(&self, name: &str) {
        let forgotten = lock(&self.0).remove(name);
        forgotten.inspect(|(_, mapping)| mapping.without(|| ()));
    }
}

impl Mapping {
    /// Returns false if this is a write for the kernel.
    pub fn try_write(&self, file: &fs::File, offset: u64, parts: &[&[u8]]) -> bool {
        let len: usize = parts.iter().map(|part| part.len()).sum();
        len >= MIN_WRITE_BYTES && lock(&self.0).overwrite(file, offset as usize, parts)
    }

    /// Unmaps the file, and keeps it so while `shrink` runs.
    pub fn without<T>(&self, shrink: impl FnOnce() -> T) -> T {
        let mut mapped = lock(&self.0);
        *mapped = MappedFile::default();
        shrink()
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use crate::{Access, Aligned, Disk, RealDisk};

    #[test]
    fn a_mapping_outlives_its_handle_but_not_its_file() {
        let folder = tempfile::tempdir_in("/dev/shm").unwrap();
        let (disk, path) = (RealDisk::open(&folder).unwrap(), folder.path().join("f"));
        let is_mapped =
            || std::fs::read_to_string("/proc/self/maps").unwrap().contains(path.to_str().unwrap());
        let fill = |byte| {
            let bytes = Aligned::padded(&[byte; super::MIN_WRITE_BYTES]);
            disk.open("f", Access::Direct).unwrap().write_at(0, &[&bytes]).unwrap();
            assert!(std::fs::read(&path).unwrap() == *bytes);
            is_mapped()
        };
        assert_eq!([1, 2].map(fill), [false, true]);

        let copy = folder.path().join("copy");
        std::fs::copy(&path, &copy).unwrap();
        std::fs::rename(copy, &path).unwrap();
        assert!(fill(3));
        disk.remove("f").unwrap();
        assert!(!is_mapped());
    }
}
