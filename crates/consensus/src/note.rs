//! The note by which a restarted process knows that its disk is no old copy.

use std::fmt::Debug;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

/// The newest record's header, which has its number and its checksum, and is salted with the seat.
pub type NoteBytes = [u8; crate::segments::HEADER_BYTES];

/// Names no record.
pub const BLANK_NOTE: NoteBytes = [0; _];

/// The room that a note has for [`BootNote::write_counts`].
pub const NOTED_COUNTS_BYTES: usize = 2048;

/// A few bytes that outlast the voter's process, and that no copy of its disk brings back.
///
/// They name the newest synced record, and are written before any promise that rests on it leaves.
/// A log that has that record has thus forgotten nothing. The note may turn blank at any time, as
/// it does in a power cut, but it must never go back to what it said before.
pub trait BootNote: Debug + Send + Sync {
    /// Blank if it cannot be read.
    fn read(&self) -> NoteBytes;
    fn write(&self, note: NoteBytes) -> io::Result<()>;

    /// Whether the folder is known to have been put in place as a copy, since a note last named one of
    /// its records. An image of a whole disk leaves no such trace.
    fn folder_is_a_copy(&self) -> bool {
        false
    }

    /// What was last written with `write_counts`, if anything, and perhaps other bytes after it.
    fn read_counts(&self) -> Vec<u8>;
    /// The voter's counts of round trips, which are as safe to lose as the rest. The log has no use for them.
    fn write_counts(&self, counts: &[u8]) -> io::Result<()>;
}

/// The note of a simulated machine.
#[derive(Clone, Debug, Default)]
pub struct MemoryNote(Arc<Mutex<(NoteBytes, Vec<u8>)>>, Arc<AtomicBool>);

impl MemoryNote {
    pub fn shared(&self) -> Arc<dyn BootNote> {
        Arc::new(self.clone())
    }

    pub fn on_folder_copied(&self) {
        self.1.store(true, Relaxed);
    }

    pub fn power_loss(&self) {
        *self.0.lock().expect("no holder panics") = (BLANK_NOTE, Vec::new());
    }
}

impl BootNote for MemoryNote {
    fn read(&self) -> NoteBytes {
        self.0.lock().expect("no holder panics").0
    }

    fn write(&self, note: NoteBytes) -> io::Result<()> {
        self.0.lock().expect("no holder panics").0 = note;
        self.1.fetch_and(note == BLANK_NOTE, Relaxed);
        Ok(())
    }

    fn folder_is_a_copy(&self) -> bool {
        self.1.load(Relaxed)
    }

    fn read_counts(&self) -> Vec<u8> {
        self.0.lock().expect("no holder panics").1.clone()
    }

    fn write_counts(&self, counts: &[u8]) -> io::Result<()> {
        counts.clone_into(&mut self.0.lock().expect("no holder panics").1);
        Ok(())
    }
}
