//! The note by which a restarted process knows that its disk is no old copy.

use std::fmt::Debug;
use std::io;
use std::sync::{Arc, Mutex};

/// The newest record's header, which has its number and its checksum, and is salted with the seat.
pub type NoteBytes = [u8; crate::segments::HEADER_BYTES];

/// Names no record.
pub const BLANK_NOTE: NoteBytes = [0; _];

/// A few bytes that outlast the voter's process, and that no copy of its disk brings back.
///
/// They name the newest synced record, and are written before any promise that rests on it leaves.
/// A log that has that record has thus forgotten nothing. The note may turn blank at any time, as
/// it does in a power cut, but it must never go back to what it said before.
pub trait BootNote: Debug + Send + Sync {
    /// Blank if it cannot be read.
    fn read(&self) -> NoteBytes;
    fn write(&self, note: NoteBytes) -> io::Result<()>;
}

/// The note of a simulated machine.
#[derive(Clone, Debug, Default)]
pub struct MemoryNote(Arc<Mutex<NoteBytes>>);

impl MemoryNote {
    pub fn shared(&self) -> Arc<dyn BootNote> {
        Arc::new(self.clone())
    }

    pub fn power_loss(&self) {
        *self.0.lock().expect("no holder panics") = BLANK_NOTE;
    }
}

impl BootNote for MemoryNote {
    fn read(&self) -> NoteBytes {
        *self.0.lock().expect("no holder panics")
    }

    fn write(&self, note: NoteBytes) -> io::Result<()> {
        *self.0.lock().expect("no holder panics") = note;
        Ok(())
    }
}
