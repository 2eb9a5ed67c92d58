//! The log on disk: numbered records in files named `log-<first number>`.
//!
//! Each record is synced before the next is written, so a crash can tear only the newest. A bad
//! record with a later one behind it is therefore damage. Each record also stands alone: it has
//! the term, the vote and the entry that it follows, so old files can simply be removed.

mod reading;
mod record;

use std::collections::VecDeque;
use std::io;
use std::io::ErrorKind::{NotFound, UnexpectedEof};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use chunkcast_disk::{Access, Disk, File, is_full};

pub(crate) use self::reading::read_intact;
use self::reading::{Replay, verify_segment, without_reserve};
use self::record::header;
pub(crate) use self::record::{HEADER_BYTES, HardState, Record};
use crate::log::Log;
use crate::{BLANK_NOTE, BootNote, NoteBytes, OpenError};

/// One of so many parts of a segment is allocated past the last record. With this *reserve*, a voter whose
/// disk something else has filled still takes part in elections, and in thousands of retirements.
const SEGMENT_PARTS: u64 = 4;
/// tmpfs would leave a larger step sparse.
const MAX_ALLOCATION_BYTES: u64 = 1 << 20;

/// One write and one fsync.
#[derive(Debug)]
pub struct Work {
    pub(crate) record: Record,
    /// Entries up to here are covered by a durable checkpoint, and no longer wanted.
    pub(crate) trim: u64,
    /// With this record, the log is as new as it must be, and the note may say so.
    pub(crate) whole: bool,
}

#[derive(Debug)]
pub struct Worked(pub(crate) Result<(), String>);

/// Carries out a replica's [`Work`].
#[derive(Clone)]
pub struct LogWriter(Arc<Mutex<Segments>>, Arc<Reserve>);

struct Reserve {
    wanted_bytes: u64,
    left_bytes: AtomicU64,
}

impl Reserve {
    /// Allocates as much of it as the disk allows, past `end`. Returns whether that is all.
    fn allocate(&self, file: &dyn File, end: u64) -> io::Result<bool> {
        let (step, mut size) = (self.wanted_bytes.min(MAX_ALLOCATION_BYTES), file.size()?);
        while size < end + self.wanted_bytes {
            let next = (size + 1).next_multiple_of(step);
            match file.allocate(next) {
                Ok(()) => size = next,
                Err(error) if is_full(&error) => break,
                Err(error) => return Err(error),
            }
        }
        self.left_bytes.store(size.saturating_sub(end), Relaxed);
        Ok(size >= end + self.wanted_bytes)
    }
}

struct Segments {
    disk: Arc<dyn Disk>,
    salt: u32,
    segment_bytes: u64,
    next_number: u64,
    /// Each file's name and the highest index ever written to it, oldest first.
    files: VecDeque<(String, u64)>,
    reserve: Arc<Reserve>,
    /// The newest file, and where its records end.
    tail: Option<(Arc<dyn File>, u64)>,
    /// The headers of the last two records, the newest first.
    newest: [NoteBytes; 2],
    /// Where the newest starts, in the newest file.
    newest_at: u64,
    note: Option<Arc<dyn BootNote>>,
}

impl LogWriter {
    /// Blocks until the work is durable.
    pub fn run(&self, work: Work) -> Worked {
        let mut segments = self.0.lock().expect("no write panics");
        let result = segments.append(&work.record).and_then(|()| segments.write_note(work.whole));
        let result = result.and_then(|()| segments.trim(work.trim));
        Worked(result.map_err(|error| {
            format!("the voter's log cannot be written ({error}); check its disk, then restart")
        }))
    }

    /// Makes the next start doubt the disk. No write may follow.
    pub fn void_note(&self) -> Worked {
        let segments = self.0.lock().expect("no write panics");
        Worked(segments.write_note(false).map_err(|error| error.to_string()))
    }

    /// Fails if the folder has been put back under the running voter. Each write checks that too, so
    /// this is for an idle log, and waits for none.
    pub fn check_in_place(&self) -> io::Result<()> {
        self.0.try_lock().map_or(Ok(()), |segments| segments.check_in_place())
    }

    /// Reads every record from the device, and holds up no write.
    pub fn verify(&self) -> io::Result<()> {
        let segments = || self.0.lock().expect("no write panics");
        let (disk, salt, files, mut end) = {
            let it = segments();
            (it.disk.clone(), it.salt, it.files.clone(), it.next_number)
        };
        for (name, _) in files.iter().rev() {
            let first = first_number(name).expect("it was listed by that");
            let verified = verify_segment(&*disk, name, first..end, salt);
            // It may have been trimmed meanwhile.
            if segments().files.iter().any(|(kept, _)| kept == name) {
                verified?;
            }
            end = first;
        }
        Ok(())
    }

    pub fn reserve_bytes(&self) -> u64 {
        self.1.wanted_bytes
    }

    /// What the log could still write on a disk with so much free, as a multiple of its whole reserve.
    pub fn reserves_left(&self, free_bytes: u64) -> f64 {
        self.1.left_bytes.load(Relaxed).saturating_add(free_bytes) as f64
            / self.1.wanted_bytes as f64
    }

    /// Keeps `note` from now on, and returns whether it shows that the log has forgotten nothing.
    pub(crate) fn take_note(&self, note: Option<Arc<dyn BootNote>>) -> io::Result<bool> {
        let mut segments = self.0.lock().expect("no write panics");
        let noted = note.as_ref().map_or(BLANK_NOTE, |note| note.read());
        // The process may have ended between a record and its note. No promise rested on that record.
        let is_intact = noted != BLANK_NOTE && segments.newest.contains(&noted);
        segments.note = note;
        // Promises will now rest on the newest record, or else on a log that the note does not know.
        segments.write_note(is_intact)?;
        Ok(is_intact)
    }

    pub(crate) fn recover(
        disk: Arc<dyn Disk>,
        salt: u32,
        segment_bytes: u64,
    ) -> Result<(LogWriter, HardState, Log), OpenError> {
        let names = disk.list()?;
        let mut replay = Replay::default();
        let mut files = VecDeque::new();
        let mut newest = None;
        for (first, name) in names.iter().filter_map(|name| Some((first_number(name)?, name))) {
            let file = disk.open(name, Access::Buffered)?;
            let mut bytes = vec![0; file.size()? as usize];
            file.read_at(0, &mut bytes)?;
            let damaged = |what| OpenError::Damaged(format!("{name}: {what}"));
            match replay.segment(first, &bytes, Some(salt)).map_err(damaged)? {
                Some(end) => {
                    files.push_back((name.clone(), end.highest_index));
                    let torn = without_reserve(&bytes[end.offset + end.len..]).len();
                    let record = bytes[end.offset..][..end.len].to_vec();
                    newest = Some((file, end.offset as u64, record, torn));
                }
                None => disk.remove(name)?,
            }
        }
        let wanted_bytes = (segment_bytes / SEGMENT_PARTS).max(1);
        let reserve = Arc::new(Reserve { wanted_bytes, left_bytes: 0.into() });
        let (mut tail, mut newest_at) = (None, 0);
        // The newest record may be only in the page cache, and after a failed fsync only writing
        // it again gets it to the disk. The next takes the place of a torn one, in the file that has the reserve.
        if let Some((file, offset, record, torn)) = newest {
            file.write_at(offset, &[&record, &vec![0; torn]])?;
            let end = offset + record.len() as u64;
            reserve.allocate(&*file, end)?;
            file.sync()?;
            (tail, newest_at) = (Some((file, end)), offset);
        }
        disk.sync_names()?;
        let next_number = replay.next_number.unwrap_or(0);
        let (newest, note) = (replay.newest, None);
        let segments = Segments {
            disk,
            salt,
            segment_bytes,
            next_number,
            files,
            reserve: reserve.clone(),
            tail,
            newest,
            newest_at,
            note,
        };
        Ok((LogWriter(Arc::new(Mutex::new(segments)), reserve), replay.state, replay.log))
    }
}

impl Segments {
    /// A voter that went on would keep its promises only until its next start, and its old disk would
    /// count as a good one for all that time.
    fn check_in_place(&self) -> io::Result<()> {
        let Some((name, _)) = self.files.back() else { return Ok(()) };
        let mut header = BLANK_NOTE;
        let file = self.disk.open_read_only(name, Access::Buffered);
        match file.and_then(|file| file.read_at(self.newest_at, &mut header)) {
            Ok(()) if header == self.newest[0] => Ok(()),
            Err(error) if chunkcast_disk::is_shortage(&error) => Ok(()),
            Err(error) if !matches!(error.kind(), NotFound | UnexpectedEof) => Err(error),
            _ => Err(io::Error::other("its newest record is gone, as if the folder was put back")),
        }
    }

    /// The file for the next record, and the place in it. On a full disk, the old one grows into its reserve.
    fn next_place(&mut self) -> io::Result<(Arc<dyn File>, u64)> {
        if let Some(tail) = self.tail.clone().filter(|(_, size)| *size < self.segment_bytes) {
            return Ok(tail);
        }
        let name = format!("log-{:016x}", self.next_number);
        let file = match (self.disk.open(&name, Access::Buffered), self.tail.clone()) {
            (Err(error), Some(tail)) if is_full(&error) => return Ok(tail),
            (Ok(file), Some(tail)) if !self.reserve.allocate(&*file, 0)? => {
                self.disk.remove(&name)?;
                // Its name would soon contradict the old file's records.
                self.disk.sync_names()?;
                return Ok(tail);
            }
            (file, _) => file?,
        };
        self.files.push_back((name, 0));
        Ok((file, 0))
    }

    fn append(&mut self, record: &Record) -> io::Result<()> {
        self.check_in_place()?;
        let (file, size) = self.next_place()?;
        let body = record.encode();
        let header = header(self.next_number, &body, self.salt);
        let end = size + (HEADER_BYTES + body.len()) as u64;
        self.reserve.allocate(&*file, end)?;
        file.write_at(size, &[&header, &body])?;
        file.sync()?;
        if size == 0 {
            self.disk.sync_names()?;
            self.tail.take().map_or(Ok(()), |(old, end)| old.truncate(end))?;
        }
        self.next_number += 1;
        (self.newest, self.newest_at) = ([header, self.newest[0]], size);
        self.tail = Some((file, end));
        let (_, highest) = self.files.back_mut().expect("the tail is listed");
        *highest = record.last().index.max(*highest);
        Ok(())
    }

    fn write_note(&self, whole: bool) -> io::Result<()> {
        let bytes = if whole { self.newest[0] } else { BLANK_NOTE };
        self.note.as_ref().map_or(Ok(()), |note| note.write(bytes))
    }

    /// Removes one file at most, since the write's answer waits for this.
    fn trim(&mut self, index: u64) -> io::Result<()> {
        if self.files.len() > 1 && self.files[0].1 <= index {
            self.disk.remove(&self.files[0].0)?;
            // Before the next goes, or a crash could leave a gap, which looks like damage.
            self.disk.sync_names()?;
            self.files.pop_front();
        }
        Ok(())
    }
}

pub(crate) fn first_number(name: &str) -> Option<u64> {
    u64::from_str_radix(name.strip_prefix("log-")?, 16).ok()
}

#[cfg(test)]
mod tests;
