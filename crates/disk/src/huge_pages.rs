//! Reserving a file's space on tmpfs, in huge pages and in the background.
//!
//! tmpfs allocates, charges, locks and frees each page of 4 KiB by itself, which costs eight times as much
//! as copying the bytes. Asking for huge pages takes milliseconds, so no write waits for it: one that comes
//! first gets small pages, which are then merged. `journal/decisions/huge-pages-on-tmpfs.md` has the figures.

use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::{fs, io, thread};

use chunkcast_sys::{HUGE_PAGE_BYTES, collapse_into_huge_pages};

const HUGE_PAGE: u64 = HUGE_PAGE_BYTES as u64;
/// The kernel passes over pages that are being written.
const MAX_ATTEMPTS: usize = 3;

/// One file's reservations. It has a thread while there are any.
#[derive(Clone, Default)]
pub(crate) struct HugePages {
    /// What the thread has yet to begin. `None` if there is no thread.
    pending: Arc<Mutex<Option<Range<u64>>>>,
}

impl HugePages {
    /// The file has grown over `range`. Whatever goes wrong, it is left with holes, which writes fill.
    pub fn reserve(&self, file: &Arc<fs::File>, range: Range<u64>) {
        let range = range.start / HUGE_PAGE * HUGE_PAGE..range.end / HUGE_PAGE * HUGE_PAGE;
        match &mut *self.pending() {
            _ if range.is_empty() => {}
            Some(pending) => *pending = pending.start.min(range.start)..range.end,
            none => {
                let (this, file) = (self.clone(), file.clone());
                let builder = thread::Builder::new().name("huge-pages".into());
                *none = builder.spawn(move || this.serve(&file)).is_ok().then_some(range);
            }
        }
    }

    fn serve(&self, file: &fs::File) {
        while let Some(range) = self.take_pending() {
            let is_busy = |error: io::Error| error.kind() == io::ErrorKind::WouldBlock;
            (0..MAX_ATTEMPTS)
                .all(|_| collapse_into_huge_pages(file, range.clone()).is_err_and(is_busy));
        }
    }

    fn take_pending(&self) -> Option<Range<u64>> {
        let mut pending = self.pending();
        let range = pending.take().filter(|range| !range.is_empty())?;
        *pending = Some(range.end..range.end);
        Some(range)
    }

    fn pending(&self) -> MutexGuard<'_, Option<Range<u64>>> {
        self.pending.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
