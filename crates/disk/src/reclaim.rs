//! Giving a removed file's space back a little at a time.
//!
//! A file system that is mounted with `discard` tells the drive of every block that it frees, and
//! syncs wait behind that. One file of 32 MiB held every sync on its disk for 7 ms, and five at once
//! for 35 ms; a write needs three syncs in a row. `journal/decisions/freeing-files.md` has the figures.

use std::os::unix::fs::MetadataExt;
use std::sync::{Mutex, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::Instant;
use std::{fs, io};

use rustix::fs::OFlags;

use crate::OpenFolder;

const STEP_BYTES: u64 = 4 << 20;
/// After each step the disk is left alone for this many times as long as the step took. The pace
/// thus follows the disk, and slows down while others keep it busy.
const PAUSE_RATIO: u32 = 3;

/// Frees one file at a time, in the background.
#[derive(Default)]
pub(crate) struct Reclaimer(Mutex<Option<JoinHandle<()>>>);

impl Reclaimer {
    /// The name is gone when this returns. For a large file it first waits until the last one has
    /// been freed, so the free space lags by one file at most. Nobody may read the file any more.
    pub fn remove(&self, folder: &OpenFolder, name: &str) -> io::Result<()> {
        let file = folder.open_file(name, OFlags::WRONLY).ok();
        folder.remove_file(name)?;
        // A file that has another name, as in a backup made of hard links, must keep its bytes.
        let size =
            |file: &fs::File| file.metadata().ok().filter(|it| it.nlink() == 0).map(|it| it.len());
        let large = file.and_then(|file| Some((size(&file).filter(|&it| it > STEP_BYTES)?, file)));
        if let Some((size, file)) = large {
            let mut last = self.0.lock().unwrap_or_else(PoisonError::into_inner);
            drop(last.take().map(JoinHandle::join));
            // Without a thread, the file is closed here, which frees it at once.
            let builder = thread::Builder::new().name("reclaimer".into());
            // Opened anew, because the owner's descriptor holds the folder's lock.
            let Ok(folder) = folder.subfolder(".") else { return Ok(()) };
            *last = builder.spawn(move || drop(shrink(&folder, &file, size))).ok();
        }
        Ok(())
    }
}

/// After an error, closing the file frees the rest.
fn shrink(folder: &OpenFolder, file: &fs::File, mut size: u64) -> io::Result<()> {
    // Otherwise a power cut could bring the name back, with the file cut short.
    folder.sync()?;
    while size > 0 {
        size = size.saturating_sub(STEP_BYTES);
        let began = Instant::now();
        file.set_len(size)?;
        thread::sleep(began.elapsed() * PAUSE_RATIO);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_file_is_emptied_unless_it_has_another_name() {
        let (folder, reclaimer) = (tempfile::tempdir().unwrap(), Reclaimer::default());
        let [only, linked, backup] = ["only", "linked", "backup"].map(|it| folder.path().join(it));
        let files = [&only, &linked].map(|path| fs::File::create(path).unwrap());
        files.iter().for_each(|file| file.set_len(3 * STEP_BYTES + 1).unwrap());
        fs::hard_link(&linked, &backup).unwrap();
        for name in ["only", "linked"] {
            reclaimer.remove(&OpenFolder::open(folder.path()).unwrap(), name).unwrap();
            assert!(!folder.path().join(name).exists());
        }
        reclaimer.0.lock().unwrap().take().unwrap().join().unwrap();
        assert_eq!(files.map(|file| file.metadata().unwrap().len()), [0, 3 * STEP_BYTES + 1]);
    }
}
