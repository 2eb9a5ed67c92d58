//! The store itself. It has no threads and reads no clock; any number of threads may call it.

mod batch;
mod commit;
mod compaction;
mod inventory;
mod maintenance;
mod open;
mod reading_out;
mod refused;
mod reindex;
mod salvage;
mod slices;
#[cfg(test)]
mod tests;
mod write_ahead;

use std::cell::{Cell, OnceCell};
use std::fmt::Display;
use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::sync::{Arc, LazyLock, Mutex, OnceLock};

use bytes::Bytes;
use chunkcast_disk::{Disk, HeldArm, is_shortage};
use chunkcast_wire::{Chunk, ChunkId, DiskClass, Mark, Placement, Record, Slice, codec};

pub(crate) use self::commit::{Change, Staged};
use self::compaction::{Compactor, Stuck};
pub(crate) use self::maintenance::tolerate;
pub use self::reading_out::StoppedStore;
pub use self::write_ahead::PartialRecord;
use crate::index::{Index, Slot};
use crate::journal::Journal;
use crate::label::{self, Label, MAP_FILE, SCRUB_CURSOR_FILE, SERVED_FILE};
use crate::log_binding::SavedLogBinding;
use crate::record::{self, Extent};
use crate::segments::{Segments, Writer};
use crate::{CataloguePart, Copy, Done, Failure, Job, LogBinding, Meter, Pulse, StoreConfig};

/// [`Store::run`] does at most so many steps of maintenance before it returns.
const MAX_INLINE_MAINTENANCE_STEPS: usize = 4096;

/// Any further damage is left to the scrub that the first find starts.
const MAX_FOUND_DAMAGED: usize = 4096;

/// A listing that passes over more rows than this is a [`LongJob`].
const MANY_ROWS: usize = 1 << 18;

pub(crate) type Outcome = Result<Done, Failure>;

pub struct Store {
    disk: Arc<dyn Disk>,
    pub(crate) config: StoreConfig,
    meter: Meter,
    index: Index,
    journal: Mutex<Journal>,
    segments: Segments,
    /// The first error that left the disk in doubt. Nothing is written after it.
    failure: OnceLock<Failure>,
    /// Whether the server has made a change, which it does only once the log has judged this disk.
    history_confirmed: AtomicBool,
    /// Salvage has not got back all that the log counts, and the server has not been told yet.
    has_lost_copies: AtomicBool,
    /// The end of the journal and its last page's checksum, once this process has written a page.
    last_page: std::sync::Mutex<Option<(u64, u16)>>,
    maintenance_requested: AtomicBool,
    /// Whether a copy has come or gone since compaction last looked.
    copies_changed: AtomicBool,
    /// For the next `Measure` to tell.
    lacks_catalogue: AtomicBool,
    /// Likewise, the damage that no job's outcome tells of.
    found_damaged: Mutex<Vec<Chunk>>,
    next_file_to_check: AtomicU32,
    /// The last of the [`Segments::idle_periods`] in which the other files were checked.
    metadata_checked_in: AtomicU64,
    label: Mutex<Label>,
    /// Held for a whole step of maintenance.
    compactor: Mutex<Compactor>,
    stuck: Mutex<Stuck>,
    refused: Mutex<refused::Refused>,
    /// What salvage has found, and the server has not been told of yet.
    salvaged: Mutex<Vec<Chunk>>,
    checkpointing: Mutex<()>,
    made_subtrees: LazyLock<slices::MadeSubtrees>,
    log_binding: Mutex<SavedLogBinding>,
    /// Its address tells this store's partial records from those of the server's other disks.
    owner_token: Arc<()>,
}

/// Shows that a job which may take minutes is not hung: the next `Measure` tells of each step.
struct LongJob<'a>(&'a Pulse);

impl LongJob<'_> {
    fn advance(&self) {
        self.0.beat();
    }
}

impl Drop for LongJob<'_> {
    fn drop(&mut self) {
        self.0.take();
    }
}

/// Jobs by what they wait for.
pub(crate) enum Task {
    Write(Write),
    Change(Change),
    SoloJob(SoloJob),
}

/// A job that writes to a segment.
pub(crate) enum Write {
    Keep { chunk: Chunk, bytes: Bytes, partial: Option<PartialRecord>, turn: Option<u64> },
    Ahead { chunk: Chunk, prefix: Bytes, partial: PartialRecord },
}

/// A job that shares nothing with others.
pub(crate) enum SoloJob {
    Verify(Chunk),
    Read(Chunk),
    ReadSlice(Chunk, Slice),
    Lookup(ChunkId),
    CheckMark(Mark),
    List { after: Option<Chunk>, limit: usize },
    Walk { after: Option<Chunk>, limit: usize, begins: bool },
    SaveFile(&'static str, Bytes),
    ReadCatalogue { offset: u64 },
    SaveLogBinding { log_binding: LogBinding, part: Option<CataloguePart> },
    Measure,
}

impl From<Job> for Task {
    fn from(job: Job) -> Task {
        match job {
            Job::Keep { chunk, bytes, partial, turn } => {
                Task::Write(Write::Keep { chunk, bytes, partial, turn })
            }
            Job::WriteAhead { chunk, prefix, partial } => {
                Task::Write(Write::Ahead { chunk, prefix, partial })
            }
            Job::Note(record) => Task::Change(Change::Note(record, None)),
            Job::NoteAt(record, position) => Task::Change(Change::Note(record, Some(position))),
            Job::SavePosition(position) => Task::Change(Change::Position(position)),
            Job::Free(chunk) => Task::Change(Change::Free(chunk)),
            Job::SaveIdentity(identity) => Task::Change(Change::Identity(identity)),
            Job::Retire(run) => Task::Change(Change::Retire(run)),
            Job::Measure => Task::SoloJob(SoloJob::Measure),
            Job::Verify(chunk) => Task::SoloJob(SoloJob::Verify(chunk)),
            Job::Read(chunk) => Task::SoloJob(SoloJob::Read(chunk)),
            Job::ReadSlice(chunk, slice) => Task::SoloJob(SoloJob::ReadSlice(chunk, slice)),
            Job::CheckMark(mark) => Task::SoloJob(SoloJob::CheckMark(mark)),
            Job::Lookup(id) => Task::SoloJob(SoloJob::Lookup(id)),
            Job::List { after, limit } => Task::SoloJob(SoloJob::List { after, limit }),
            Job::Walk { after, limit, begins } => {
                Task::SoloJob(SoloJob::Walk { after, limit, begins })
            }
            Job::SaveScrubCursor(chunk) => {
                Task::SoloJob(SoloJob::SaveFile(SCRUB_CURSOR_FILE, codec::encode(&chunk).into()))
            }
            Job::SaveServed(chunks) => {
                Task::SoloJob(SoloJob::SaveFile(SERVED_FILE, codec::encode(&chunks).into()))
            }
            Job::SaveMap(map) => Task::SoloJob(SoloJob::SaveFile(MAP_FILE, map)),
            Job::ReadCatalogue { offset } => Task::SoloJob(SoloJob::ReadCatalogue { offset }),
            Job::SaveLogBinding { log_binding, part } => {
                Task::SoloJob(SoloJob::SaveLogBinding { log_binding, part })
            }
        }
    }
}

/// Whether a step of maintenance did anything, or why it could not.
type Progress = Result<bool, Failure>;

impl Store {
    /// Carries out `jobs` with one sync for their bytes and one for the journal, and gives the
    /// outcomes in the same order. Reads see the changes of the same call.
    pub fn run(&self, jobs: Vec<Job>) -> Vec<Result<Done, Failure>> {
        let mut writes = (Vec::new(), Vec::new());
        let mut changes = (Vec::new(), Vec::new());
        let mut errands = Vec::new();
        for (place, job) in jobs.into_iter().enumerate() {
            match job.into() {
                Task::Write(write) => writes.extend([(place, write)]),
                Task::Change(change) => changes.extend([(place, change)]),
                Task::SoloJob(solo_job) => errands.push((place, solo_job)),
            }
        }
        let mut outcomes: Vec<(usize, Outcome)> = Vec::new();
        for (place, staged) in writes.0.into_iter().zip(self.stage(writes.1)) {
            match staged {
                Staged::Finished(outcome) => outcomes.push((place, outcome)),
                Staged::Written(change) => changes.extend([(place, change)]),
            }
        }
        outcomes.extend(changes.0.into_iter().zip(self.change(changes.1)));
        outcomes
            .extend(errands.into_iter().map(|(place, solo_job)| (place, self.perform(solo_job))));
        if self.needs_maintenance() {
            (0..MAX_INLINE_MAINTENANCE_STEPS).all(|_| self.maintain());
        }
        outcomes.sort_by_key(|(place, _)| *place);
        outcomes.into_iter().map(|(_, outcome)| outcome).collect()
    }

    pub fn meter(&self) -> Meter {
        self.meter.clone()
    }

    pub(crate) fn hold_arm(&self) -> Option<HeldArm> {
        self.disk.hold_arm()
    }

    pub(crate) fn class(&self) -> DiskClass {
        self.segments.class
    }

    /// Whether the index names a copy, so that a read of the chunk would go to the disk.
    pub fn has_copy(&self, chunk: &Chunk) -> bool {
        self.place_of(chunk).is_some()
    }

    /// Copies whose places are close lie close together on the disk.
    pub(crate) fn place_of(&self, chunk: &Chunk) -> Option<u64> {
        let Extent { segment, start, .. } = self.slot(chunk).ok()??.extent;
        Some((u64::from(segment.file) << 32) + start)
    }

    pub(crate) fn perform(&self, solo_job: SoloJob) -> Outcome {
        match solo_job {
            // No chunk is stored under such a name, so all that it has are retired, and wait for room.
            SoloJob::Verify(chunk) | SoloJob::Read(chunk) | SoloJob::ReadSlice(chunk, _)
                if self.index.has_outdated_retirement_of(&chunk.id) =>
            {
                Err(Failure::Missing)
            }
            SoloJob::Lookup(id) if self.index.has_outdated_retirement_of(&id) => {
                Ok(Done::Found(None))
            }
            SoloJob::Verify(chunk) => self.verify(&chunk),
            SoloJob::CheckMark(mark) => Ok(self.check_mark(mark)),
            SoloJob::Read(chunk) => {
                let (bytes, slot) = self.read(&chunk)?;
                Ok(Done::Read { bytes, noted: slot.noted.is_some() })
            }
            SoloJob::ReadSlice(chunk, slice) => self.read_slice(&chunk, slice),
            SoloJob::Lookup(id) => {
                let rivals = self.index.rivals(&id).map_err(|error| self.fail(error))?;
                let noted = |(chunk, slot): (_, Slot)| Some((chunk, slot, slot.noted?));
                let mut marked = rivals.into_iter().filter_map(noted);
                let Some((chunk, slot, placement)) =
                    marked.find(|it| it.2 != Placement::SUPERSEDED && !it.2.is_provisional())
                else {
                    return Ok(Done::Found(None));
                };
                let receipt = self.index.receipt(&chunk, slot).map_err(|it| self.fail(it))?;
                let receipt = receipt.map(Box::new);
                Ok(Done::Found(Some(Record { receipt, ..Record::new(chunk, placement) })))
            }
            SoloJob::List { after, limit } => self.list(after, limit, |_| true),
            SoloJob::Walk { after, limit, begins } => {
                if begins {
                    self.scrub_metadata()?;
                    self.index.begin_walk();
                }
                self.walk(after, limit)
            }
            SoloJob::ReadCatalogue { offset } => {
                let page = crate::lock(&self.log_binding).catalogue.read(&*self.disk, offset);
                let page = page.or_else(|it| self.unreadable("the catalogue", it).and(Ok(None)))?;
                page.map(Done::CataloguePage).ok_or(Failure::Damaged)
            }
            SoloJob::SaveLogBinding { log_binding, part } => {
                self.check_writable()?;
                let raised =
                    crate::lock(&self.label).allow_version(&*self.disk, log_binding.version);
                raised.map_err(|e| self.fail_unless_full(e))?;
                if part.is_some() {
                    let allowed = crate::lock(&self.label).allow_catalogue(&*self.disk);
                    allowed.map_err(|e| self.fail_unless_full(e))?;
                }
                let mut saved = crate::lock(&self.log_binding);
                saved.journal_pages = self.mark().pages();
                let result = saved.save(&*self.disk, log_binding, part.as_ref());
                result.map_err(|e| self.fail_unless_full(e))?;
                Ok(Done::Bound(saved.catalogue.state))
            }
            SoloJob::Measure => {
                // What the file system and the voter leave to the store changes without notice.
                self.request_maintenance();
                self.check_writable()?;
                let damaged = std::mem::take(&mut *crate::lock(&self.found_damaged));
                if !damaged.is_empty() {
                    return Ok(Done::FoundDamaged(damaged));
                }
                if self.config.pulse.take() {
                    return Ok(Done::Advancing);
                }
                if self.lacks_catalogue.swap(false, Relaxed) {
                    return Ok(Done::LacksCatalogue);
                }
                self.segments.on_tick();
                self.check_some_files().map_err(|error| self.fail(error))?;
                self.measure().map(Done::Measured).map_err(|error| self.fail(error))
            }
            SoloJob::SaveFile(name, content) => {
                self.check_writable()?;
                label::replace(&*self.disk, name, &content)
                    .map_err(|e| self.fail_unless_full(e))?;
                Ok(Done::Saved)
            }
        }
    }

    fn long_job(&self) -> LongJob<'_> {
        LongJob(&self.config.pulse)
    }

    fn list(
        &self,
        after: Option<Chunk>,
        limit: usize,
        is_wanted: impl Fn(&Slot) -> bool,
    ) -> Outcome {
        let (job, rows, is_retired) = (OnceCell::new(), Cell::new(0), self.index.outdated_ids());
        let copies = self.index.list_where(after.as_ref(), limit, |chunk, slot| {
            if rows.replace(rows.get() + 1) >= MANY_ROWS {
                job.get_or_init(|| self.long_job()).advance();
            }
            !is_retired(&chunk.id) && is_wanted(slot)
        });
        let copies = copies.map_err(|error| self.fail(error))?;
        let copy = |(chunk, slot): (_, Slot)| Copy { chunk, noted: slot.noted };
        Ok(Done::Listed(copies.into_iter().map(copy).collect()))
    }

    /// Succeeds only for a copy that a restart would find.
    fn verify(&self, chunk: &Chunk) -> Outcome {
        self.check_writable()?;
        // It does the same work, but finds no damage, which would start a healing.
        #[cfg(feature = "faults")]
        if self.disk.discards() {
            self.read_with(chunk, |zeros| Some(std::hint::black_box(chunk.matches(zeros))))?;
            return Ok(Done::Kept { mark: self.mark() });
        }
        let (slot, (bytes, has_header)) = self.read_by(chunk, |extent| {
            Ok(Some(self.segments.read_record(extent)?).filter(|(bytes, _)| chunk.matches(bytes)))
        })?;
        if !has_header && self.history_confirmed.load(Relaxed) {
            match self.rewrite(chunk, bytes, slot.extent) {
                // The index still finds the copy, and the next scrub tries again.
                Err(Failure::Full) => {}
                result => result?,
            }
        }
        Ok(Done::Kept { mark: self.mark() })
    }

    fn tell_of_damage(&self, chunk: &Chunk) {
        let mut found = crate::lock(&self.found_damaged);
        if found.len() < MAX_FOUND_DAMAGED {
            found.push(chunk.clone());
        }
    }

    /// Gives a copy a new record. Compaction and the rebuilding of the index go by headers.
    fn rewrite(&self, chunk: &Chunk, bytes: Bytes, from: Extent) -> Result<(), Failure> {
        tracing::warn!(id = %chunk.id, "a copy's header is damaged; writing it again");
        let mut contents = [(chunk.clone(), bytes, Default::default())];
        record::hash(&mut contents);
        let mut appended = self.segments.append(&[&contents[0]], Writer::Ingest);
        let failure = appended.error.map_or(Failure::Full, |error| self.fail_unless_full(error));
        let (to, pin) = appended.places.remove(0).ok_or(failure)?;
        self.commit_all(vec![Change::Moved { chunk: chunk.clone(), from, to, _pin: pin }])?;
        self.copies_changed.store(true, Relaxed);
        Ok(())
    }

    fn read(&self, chunk: &Chunk) -> Result<(Bytes, Slot), Failure> {
        let (bytes, slot, ()) =
            self.read_with(chunk, |bytes| chunk.matches(bytes).then_some(()))?;
        Ok((bytes, slot))
    }

    /// Reads the whole copy, which is sound if `check` gives something for it.
    fn read_with<T>(
        &self,
        chunk: &Chunk,
        check: impl Fn(&[u8]) -> Option<T>,
    ) -> Result<(Bytes, Slot, T), Failure> {
        let (slot, (bytes, found)) = self.read_by(chunk, |extent| {
            let bytes = self.segments.read(extent)?;
            Ok(check(&bytes).map(|found| (bytes, found)))
        })?;
        Ok((bytes, slot, found))
    }

    /// `read` gives nothing if the record in that place is not sound.
    fn read_by<T>(
        &self,
        chunk: &Chunk,
        read: impl Fn(Extent) -> io::Result<Option<T>>,
    ) -> Result<(Slot, T), Failure> {
        let mut tried = None;
        // A record is overwritten only after the index has let go of it. So a bad read is damage
        // only if the index still points there afterwards.
        loop {
            let slot = self.slot(chunk)?.ok_or(Failure::Missing)?;
            if tried.replace(slot.extent) == Some(slot.extent) {
                return Err(Failure::Damaged);
            }
            match read(slot.extent) {
                Ok(Some(found)) => return Ok((slot, found)),
                Ok(None) => {}
                Err(_) if self.slot(chunk)?.map(|it| it.extent) != tried => {}
                Err(error) => self.unreadable(format_args!("the copy of {}", chunk.id), error)?,
            }
        }
    }

    fn slot(&self, chunk: &Chunk) -> Result<Option<Slot>, Failure> {
        self.index.get(chunk).map_err(|error| self.fail(error))
    }

    fn mark(&self) -> Mark {
        let head = self.index.head();
        let last_page = crate::lock(&self.last_page).filter(|&(end, _)| end == head.next_page);
        Mark::new(head.identity.session, head.next_page, last_page.map(|(_, checksum)| checksum))
    }

    /// A machine that is resumed from a snapshot can write as many pages as it has lost. A page whose
    /// checksum is forgotten or unreadable shows nothing.
    fn check_mark(&self, mark: Mark) -> Done {
        let is_other = |checksum| {
            let page = mark.pages().saturating_sub(1);
            // In this order, since a checkpoint saves the checksum and then trims the page.
            let own = crate::journal::checksum_of(&*self.disk, page)
                .or_else(|| self.index.saved_checksum(page).ok()?);
            own.is_some_and(|own| own != checksum)
        };
        if mark.pages() <= self.mark().pages() && !mark.checksum().is_some_and(is_other) {
            return Done::Saved;
        }
        tracing::error!(
            "the log knows another history of this disk; all copies will be claimed anew"
        );
        Done::Disowned
    }

    fn check_writable(&self) -> Result<(), Failure> {
        self.failure.get().cloned().map_or(Ok(()), Err)
    }

    /// For a read that the store can do without. Only a shortage is an error.
    fn unreadable(&self, what: impl Display, error: io::Error) -> Result<(), Failure> {
        if is_shortage(&error) {
            return Err(self.fail(error));
        }
        tracing::warn!(%error, "could not read {what}");
        Ok(())
    }

    fn fail(&self, error: io::Error) -> Failure {
        if is_shortage(&error) {
            self.segments.close_idle_files();
            return Failure::Shortage;
        }
        self.fail_for_good(error)
    }

    fn fail_for_good(&self, error: io::Error) -> Failure {
        let first = || {
            tracing::error!(%error, "the store takes no more writes");
            Failure::Failed(error.to_string())
        };
        self.failure.get_or_init(first).clone()
    }

    fn fail_unless_full(&self, error: io::Error) -> Failure {
        if chunkcast_disk::is_full(&error) { Failure::Full } else { self.fail(error) }
    }
}
