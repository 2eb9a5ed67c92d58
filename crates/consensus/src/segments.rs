//! The log on disk: numbered records in files named `log-<first number>`.
//!
//! Each record is synced before the next is written, so a crash can tear only the newest. A bad
//! record with a later one behind it is therefore damage. Each record also stands alone: it has
//! the term, the vote and the entry that it follows, so old files can simply be removed.

use std::collections::VecDeque;
use std::io;
use std::io::ErrorKind::{NotFound, UnexpectedEof};
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use chunkcast_disk::{Access, BLOCK_BYTES, Disk, File, is_full, is_unreadable};
use chunkcast_wire::codec;
use serde::{Deserialize, Serialize};

use crate::log::{Entry, Log, LogId, Mark, NO_DIGEST};
use crate::{BLANK_NOTE, BootNote, NoteBytes, OpenError, Seats};

const MAGIC: [u8; 4] = *b"ccl1";
/// Magic, number, the body's length and checksum, and the checksum of these.
pub(crate) const HEADER_BYTES: usize = 24;
/// One of so many parts of a segment is allocated past the last record. With this *reserve*, a voter whose
/// disk something else has filled still takes part in elections, and in thousands of retirements.
const SEGMENT_PARTS: u64 = 4;
/// tmpfs would leave a larger step sparse.
const MAX_ALLOCATION_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HardState {
    pub term: u64,
    pub vote: u64,
    pub commit: u64,
}

/// Replaces all that follows `after`. If the log does not hold `after`, it starts again there.
#[derive(Clone, Debug)]
pub(crate) struct Record {
    pub state: HardState,
    pub after: Mark,
    pub entries: Vec<Entry>,
}

/// A record on disk, but for its digests. Those follow, unless it is from before there were any.
type Stored = (HardState, LogId, Vec<(u64, Bytes, Option<Box<Seats>>)>);

impl Record {
    pub fn last(&self) -> LogId {
        let term = self.entries.last().map_or(self.after.id.term, |entry| entry.term);
        LogId { term, index: self.after.id.index + self.entries.len() as u64 }
    }

    fn encode(&self) -> Vec<u8> {
        let entries = self.entries.iter().map(|it| (it.term, it.command.clone(), it.seats.clone()));
        let stored: Stored = (self.state, self.after.id, entries.collect());
        let digests = self.entries.iter().map(|entry| entry.digest);
        codec::encode(&(stored, Vec::from_iter([self.after.digest].into_iter().chain(digests))))
    }

    fn decode(bytes: &[u8]) -> Option<Record> {
        let old = || codec::decode(bytes).map(|stored| (stored, Vec::new()));
        let ((state, id, entries), digests): (Stored, Vec<u32>) =
            codec::decode(bytes).or_else(|_| old()).ok()?;
        let mut digests = digests.into_iter().chain(std::iter::repeat(NO_DIGEST));
        let after = Mark { id, digest: digests.next()? };
        let entry = |((term, command, seats), digest)| Entry { term, command, seats, digest };
        Some(Record {
            state,
            after,
            entries: entries.into_iter().zip(digests).map(entry).collect(),
        })
    }
}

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
            match replay.segment(first, &bytes, salt).map_err(damaged)? {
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

/// The log as far as its first damaged record, and the intact records beyond that. It writes nothing.
pub(crate) fn read_intact(disk: &dyn Disk, salt: u32) -> io::Result<(HardState, Log, Vec<Record>)> {
    let (mut replay, mut beyond, mut is_damaged) = (Replay::default(), Vec::new(), false);
    for name in disk.list()? {
        let Some(first) = first_number(&name) else { continue };
        let bytes = read_around_bad_sectors(disk, &name)?;
        is_damaged = is_damaged || replay.segment(first, &bytes, salt).is_err();
        if is_damaged {
            let found = (0..bytes.len()).filter_map(|offset| intact(&bytes[offset..], salt));
            let unplayed = found.filter(|(number, _)| Some(*number) >= replay.next_number);
            beyond.extend(unplayed.filter_map(|(_, body)| Record::decode(body)));
        }
    }
    Ok((replay.state, replay.log, beyond))
}

/// The salt of a log whose seat is lost, worked out from the checksum of a segment's first header.
pub(crate) fn find_salt(disk: &dyn Disk) -> io::Result<Option<u32>> {
    const CASTAGNOLI: u32 = 0x82f6_3b78;
    let undo_bit =
        |sum: u32, _| if sum >> 31 == 1 { (sum ^ CASTAGNOLI) << 1 | 1 } else { sum << 1 };
    let undo_byte = |sum, byte: &u8| (0..8).fold(sum, undo_bit) ^ u32::from(*byte);
    for name in disk.list()?.iter().rev().filter(|name| first_number(name).is_some()) {
        let bytes = read_around_bad_sectors(disk, name)?;
        let header = bytes.first_chunk::<HEADER_BYTES>().and_then(|it| it.split_last_chunk());
        let Some((fields, sum)) = header else { continue };
        let salt = !fields.iter().rfold(!u32::from_le_bytes(*sum), undo_byte);
        if intact(&bytes, salt).is_some() {
            return Ok(Some(salt));
        }
    }
    Ok(None)
}

/// A block that the device cannot read comes as zeros.
fn read_around_bad_sectors(disk: &dyn Disk, name: &str) -> io::Result<Vec<u8>> {
    let file = disk.open_read_only(name, Access::Buffered)?;
    file.drop_cache()?;
    let mut bytes = vec![0; file.size()? as usize];
    for (offset, block) in (0..).step_by(BLOCK_BYTES).zip(bytes.chunks_mut(BLOCK_BYTES)) {
        match file.read_at(offset, block) {
            Err(error) if is_unreadable(&error) => block.fill(0),
            read => read?,
        }
    }
    Ok(bytes)
}

fn verify_segment(disk: &dyn Disk, name: &str, numbers: Range<u64>, salt: u32) -> io::Result<()> {
    let file = disk.open_read_only(name, Access::Buffered)?;
    file.drop_cache()?;
    let mut bytes = vec![0; file.size()? as usize];
    file.read_at(0, &mut bytes)?;
    let mut rest = &bytes[..];
    for number in numbers {
        let Some((_, body)) = intact(rest, salt).filter(|(found, _)| *found == number) else {
            let text = format!("record {number} of {name} is damaged");
            return Err(io::Error::new(io::ErrorKind::InvalidData, text));
        };
        rest = &rest[HEADER_BYTES + body.len()..];
    }
    Ok(())
}

/// Leaves out the zeros at the end, but for less than a block of them.
fn without_reserve(bytes: &[u8]) -> &[u8] {
    let zeros = bytes.rchunks(BLOCK_BYTES).take_while(|it| **it == [0; BLOCK_BYTES][..it.len()]);
    &bytes[..bytes.len() - zeros.map(<[u8]>::len).sum::<usize>()]
}

pub(crate) fn first_number(name: &str) -> Option<u64> {
    u64::from_str_radix(name.strip_prefix("log-")?, 16).ok()
}

fn header(number: u64, body: &[u8], salt: u32) -> [u8; HEADER_BYTES] {
    let len = u32::try_from(body.len()).expect("the backlog is bounded");
    let mut header = [0; HEADER_BYTES];
    header[..4].copy_from_slice(&MAGIC);
    header[4..12].copy_from_slice(&number.to_le_bytes());
    header[12..16].copy_from_slice(&len.to_le_bytes());
    header[16..20].copy_from_slice(&crc32c::crc32c(body).to_le_bytes());
    let sum = crc32c::crc32c_append(salt, &header[..20]);
    header[20..].copy_from_slice(&sum.to_le_bytes());
    header
}

/// The number and body of the intact record at the start of `bytes`, if there is one.
fn intact(bytes: &[u8], salt: u32) -> Option<(u64, &[u8])> {
    let (found, rest) = bytes.split_first_chunk::<HEADER_BYTES>()?;
    if found[..4] != MAGIC || found[20..] != crc32c::crc32c_append(salt, &found[..20]).to_le_bytes()
    {
        return None;
    }
    let number = u64::from_le_bytes(found[4..12].try_into().ok()?);
    let body = rest.get(..u32::from_le_bytes(found[12..16].try_into().ok()?) as usize)?;
    (found[16..20] == crc32c::crc32c(body).to_le_bytes()).then_some((number, body))
}

#[derive(Default)]
struct Replay {
    next_number: Option<u64>,
    state: HardState,
    log: Log,
    newest: [NoteBytes; 2],
}

/// Where a file's last intact record is.
struct SegmentEnd {
    offset: usize,
    len: usize,
    highest_index: u64,
}

impl Replay {
    fn segment(
        &mut self,
        first: u64,
        bytes: &[u8],
        salt: u32,
    ) -> Result<Option<SegmentEnd>, &'static str> {
        if *self.next_number.get_or_insert(first) != first {
            return Err("records before it are missing");
        }
        let (mut offset, mut end) = (0, None::<SegmentEnd>);
        while let Some((number, body)) = intact(&bytes[offset..], salt) {
            let record = Record::decode(body).ok_or("a record cannot be decoded")?;
            if Some(number) != self.next_number || record.after.id.index > u64::MAX / 2 {
                return Err("a record is out of place");
            }
            let highest_index = record.last().index.max(end.map_or(0, |end| end.highest_index));
            let len = HEADER_BYTES + body.len();
            end = Some(SegmentEnd { offset, len, highest_index });
            self.newest = [*bytes[offset..].first_chunk().expect("it is intact"), self.newest[0]];
            offset += len;
            self.next_number = number.checked_add(1);
            self.state = record.state;
            if !self.log.reaches(record.after) {
                self.log = Log::starting_after(record.after);
            }
            self.log.splice(record.after.id.index, record.entries);
        }
        let written = offset..offset + without_reserve(&bytes[offset..]).len();
        if written.into_iter().any(|later| intact(&bytes[later..], salt).is_some()) {
            return Err("a record fails its checksum, and is not the last");
        }
        Ok(end)
    }
}

#[cfg(test)]
mod tests {
    use chunkcast_disk::sim::SimDisk;

    use super::*;

    #[test]
    fn the_raft_logs_formats_are_frozen() {
        chunkcast_wire::layout::Layout::default()
            .of::<(Stored, Vec<u32>)>("a record")
            .of::<crate::folder::SeatFile>("the seat")
            .of::<crate::Position>("a checkpoint's position")
            .check("raft.txt");
    }
    use crate::MemoryNote;

    const FIRST: &str = "log-0000000000000000";

    fn open(disk: &SimDisk) -> Result<(LogWriter, HardState, Log), OpenError> {
        LogWriter::recover(disk.shared(), 7, 25_000)
    }

    /// Appends one entry of 10 kB, so that a file takes three.
    fn append(writer: &LogWriter, index: u64, trim: u64) -> bool {
        let entries = vec![Entry { term: 1, command: vec![9; 10_000].into(), ..Entry::default() }];
        let after = Mark { id: LogId { term: 1, index: index - 1 }, digest: NO_DIGEST };
        let record = Record { state: HardState::default(), after, entries };
        writer.run(Work { record, trim, whole: true }).0.is_ok()
    }

    fn disk_with(entries: u64) -> SimDisk {
        let disk = SimDisk::new(1);
        let (writer, ..) = open(&disk).unwrap();
        assert!((1..=entries).all(|index| append(&writer, index, 0)));
        disk
    }

    #[test]
    fn a_power_cut_at_any_moment_keeps_every_finished_write() {
        for seed in 0..400 {
            let disk = SimDisk::new(seed);
            let mut last = 0;
            for _ in 0..3 {
                let (writer, _, log) = open(&disk).unwrap();
                assert!((last..=last + 1).contains(&log.last().index), "seed {seed}");
                last = log.last().index;
                disk.lose_power_after(seed % 40);
                while append(&writer, last + 1, last.saturating_sub(4)) {
                    last += 1;
                }
                disk.revive();
            }
            assert!(disk.shared().list().unwrap().len() <= 5, "seed {seed}");
        }
    }

    /// Each record has a term of its own and one of a few sizes, so new ones often end where torn ones did.
    #[test]
    fn a_torn_record_never_returns_once_a_start_has_gone_on_without_it() {
        use rand::{Rng, SeedableRng};
        for seed in 0..std::env::var("CHUNKCAST_SEEDS").map_or(8, |it| it.parse().unwrap()) * 20 {
            let (disk, mut rng) = (SimDisk::new(seed), rand::rngs::SmallRng::seed_from_u64(seed));
            let (mut term, mut durable, mut attempted) = (0, LogId::default(), LogId::default());
            for _ in 0..60 {
                match rng.random_range(0..6) {
                    0 => disk.fail_next_sync(),
                    _ => disk.lose_power_after(rng.random_range(0..30)),
                }
                disk.set_full(rng.random_bool(0.2));
                match open(&disk) {
                    Err(OpenError::Damaged(what)) => panic!("seed {seed}: {what}"),
                    Err(_) => {}
                    Ok((writer, state, log)) => {
                        assert!([durable, attempted].contains(&log.last()), "seed {seed}");
                        assert_eq!(state.term, log.last().term, "seed {seed}");
                        attempted = log.last();
                        loop {
                            (durable, term) = (attempted, term + 1);
                            let size = [1, 4050, 10_000][rng.random_range(0..3)];
                            let command = vec![rng.random_range(0..2); size].into();
                            let record = Record {
                                state: HardState { term, ..state },
                                after: Mark { id: durable, digest: NO_DIGEST },
                                entries: vec![Entry { term, command, ..Entry::default() }],
                            };
                            attempted = record.last();
                            if rng.random_bool(0.1) {
                                disk.fail_next_sync();
                            }
                            let trim = durable.index.saturating_sub(4);
                            if writer.run(Work { record, trim, whole: true }).0.is_err() {
                                break;
                            }
                        }
                    }
                }
                match (disk.is_powered(), rng.random()) {
                    (false, _) => disk.revive(),
                    (true, false) => disk.kill(),
                    (true, true) => disk.power_loss(),
                }
            }
            assert!(durable.index > 10, "seed {seed}");
        }
    }

    #[test]
    fn a_full_disk_still_takes_small_records() {
        let disk = SimDisk::new(1);
        let (writer, ..) = open(&disk).unwrap();
        assert!(append(&writer, 1, 0));
        disk.set_full(true);
        let after = Mark { id: LogId { term: 1, index: 1 }, digest: NO_DIGEST };
        let vote =
            Record { state: HardState { term: 2, vote: 1, commit: 1 }, after, entries: vec![] };
        assert!(writer.run(Work { record: vote, trim: 0, whole: true }).0.is_ok());
        assert!(!append(&writer, 2, 0));
    }

    #[test]
    fn the_reserve_outlasts_restarts_and_the_end_of_a_segment() {
        for (entries, restarts) in [(1, true), (3, false), (3, true)] {
            let disk = SimDisk::new(1);
            let mut writer = open(&disk).unwrap().0;
            assert!((1..=entries).all(|index| append(&writer, index, 0)));
            disk.set_full(true);
            let after = Mark { id: LogId { term: 1, index: entries }, digest: NO_DIGEST };
            for term in 2..100 {
                let state = HardState { term, vote: 1, commit: 1 };
                let record = Record { state, after, entries: vec![] };
                writer.run(Work { record, trim: 0, whole: true }).0.unwrap();
                if restarts {
                    disk.power_loss();
                    let (reopened, on_disk, log) = open(&disk).unwrap();
                    assert_eq!((on_disk, log.last()), (state, after.id));
                    writer = reopened;
                }
            }
        }
    }

    #[test]
    fn a_bad_last_record_is_a_torn_tail() {
        let disk = disk_with(3);
        assert!(disk.flip_bit(FIRST, 25_000, 0));
        assert_eq!(open(&disk).unwrap().2.last().index, 2);
    }

    #[test]
    fn any_other_bad_record_is_damage() {
        for (entries, offset) in [(3, 13), (3, 15_000), (4, 25_000)] {
            let disk = disk_with(entries);
            assert!(disk.flip_bit(FIRST, offset, 0));
            assert!(matches!(open(&disk), Err(OpenError::Damaged(_))));
        }
    }

    #[test]
    fn a_record_whose_fsync_failed_is_durable_once_recovered() {
        let disk = disk_with(1);
        let (writer, ..) = open(&disk).unwrap();
        assert!(append(&writer, 2, 0));
        disk.fail_next_sync();
        assert!(!append(&writer, 3, 0));
        disk.kill();
        let seen = open(&disk).unwrap().2.last();
        disk.drop_unsynced();
        assert_eq!(open(&disk).unwrap().2.last(), seen);
    }

    /// Opens the log, and appends these entries. Returns whether the note vouched for it.
    fn run_noted(disk: &SimDisk, note: &MemoryNote, entries: std::ops::Range<u64>) -> bool {
        let (writer, ..) = open(disk).unwrap();
        let is_intact = writer.take_note(Some(note.shared())).unwrap();
        entries.for_each(|index| assert!(append(&writer, index, 0)));
        is_intact
    }

    #[test]
    fn the_note_vouches_only_for_a_log_that_has_the_newest_record() {
        let (disk, note) = (SimDisk::new(1), MemoryNote::default());
        assert!(!run_noted(&disk, &note, 1..3));
        let old = disk.snapshot();
        assert!(run_noted(&disk, &note, 3..4));
        let new = disk.snapshot();
        disk.restore(&old);
        assert!(!run_noted(&disk, &note, 0..0));
        // The old copy has run since, and may have made promises that the newer one lacks.
        disk.restore(&new);
        assert!(!run_noted(&disk, &note, 4..5));
        note.power_loss();
        assert!(!run_noted(&disk, &note, 0..0));
    }

    #[test]
    fn a_record_that_was_synced_but_not_yet_noted_is_noted_at_the_next_start() {
        let (disk, note) = (SimDisk::new(1), MemoryNote::default());
        run_noted(&disk, &note, 1..3);
        let old = disk.snapshot();
        assert!(append(&open(&disk).unwrap().0, 3, 0));
        assert!(run_noted(&disk, &note, 0..0));
        disk.restore(&old);
        assert!(!run_noted(&disk, &note, 0..0));
    }

    #[test]
    fn a_log_that_is_put_back_under_its_writer_takes_no_more_records() {
        let put_back: [fn(&dyn Disk) -> io::Result<()>; 2] = [
            |disk| disk.remove(FIRST),
            |disk| disk.open(FIRST, Access::Buffered)?.write_at(10_000, &[&[0; 15_000]]),
        ];
        for put_back in put_back {
            let disk = SimDisk::new(1);
            let (writer, ..) = open(&disk).unwrap();
            assert!(append(&writer, 1, 0) && append(&writer, 2, 0));
            writer.check_in_place().unwrap();
            put_back(&disk).unwrap();
            assert!(writer.check_in_place().is_err() && !append(&writer, 3, 0));
        }
    }

    #[test]
    fn a_record_from_before_there_were_digests_is_read_and_contradicts_nothing() {
        // Term 2, vote 1 and commit 1. After entry 1 of term 1 comes one of term 2, with a byte.
        let body = [2, 1, 1, 1, 1, 1, 2, 1, 9, 0];
        let mut replay = Replay::default();
        replay.segment(0, &[&header(0, &body, 7)[..], &body].concat(), 7).unwrap();
        assert_eq!(replay.log.get(2).unwrap().command, [9][..]);
        assert!(replay.log.reaches(Mark { id: LogId { term: 2, index: 2 }, digest: 5 }));
    }

    #[test]
    fn fuzz_segment() {
        bolero::check!().for_each(|bytes: &[u8]| {
            let _ = Replay::default().segment(0, bytes, 7);
            let framed = [&header(0, bytes, 7), bytes].concat();
            let _ = Replay::default().segment(0, &framed, 7);
        });
    }
}
