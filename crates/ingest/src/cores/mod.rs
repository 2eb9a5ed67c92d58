//! The receiver's decisions, with no I/O and no clock. The shell and the simulation both drive these.
//!
//! [`link::Link`] and [`lines::Lines`] run alone, beside the sockets. [`Cores`] joins the rest: its caller gives it messages,
//! carries out the [`Job`]s of [`Cores::advance`], and answers each with one [`Done`].

mod backlog;
mod counts;
mod custody;
pub mod lines;
pub mod link;
mod naming;
mod notes;
mod watch;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use chunkcast_client::{Bytes, ChunkId, Error, Run};
use chunkcast_wire::{BackoffPolicy, Time};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use self::backlog::Backlog;
pub use self::backlog::ReadError;
pub use self::counts::Counts;
use self::custody::Custody;
pub use self::custody::{BLOCK_BYTES, Usage, file_bytes};
pub use self::naming::Handover;
use self::naming::{Named, Naming};
use self::notes::Notes;
pub use self::watch::{Due, Judgement};
use self::watch::{Source, Watch};
use crate::header::{Header, Kind};
use crate::message::short_hash;
use crate::names::{MALFORMED_FOLDER, id_in, last_part, parent, split_unseated, unique_id};
use crate::storing::Written;
use crate::verdict::Found;

pub const RETRY: BackoffPolicy =
    BackoffPolicy::new(Duration::from_millis(100), Duration::from_secs(2));
/// How long a disk that has failed is left alone.
pub const FAILED_POLL: Duration = Duration::from_secs(1);
/// A disk that takes longer than this to answer is not relied on.
const DISK_PATIENCE: Duration = Duration::from_secs(1);
/// How long after the start the verdicts on earlier receivers' series wait for the spool to open.
const OPENING_PATIENCE: Duration = Duration::from_secs(10);

/// Stands for one message within one receiver. A later message has a greater key.
pub type Key = u64;

#[derive(Clone, Copy)]
pub struct Limits {
    /// For messages on their way from the detector.
    pub live_bytes: u64,
    /// For messages that found that memory full, from their writing to the spool until its sync.
    pub overflow_bytes: u64,
    /// For messages on their way from the spool.
    pub resend_bytes: u64,
    /// Each message counts as this much at least, which bounds how many are under way.
    pub least_message_bytes: u64,
    /// How many files are written at once. Each has a thread, and keeps its message in memory until
    /// the disk answers, even once it is acknowledged.
    pub adds: usize,
}

impl Limits {
    pub const USUAL: Limits = Limits {
        live_bytes: 512 << 20,
        overflow_bytes: 256 << 20,
        resend_bytes: 128 << 20,
        least_message_bytes: 128 << 10,
        adds: 16,
    };

    fn weight(&self, bytes: u64) -> u64 {
        bytes.max(self.least_message_bytes)
    }

    /// A message that is larger than a whole pool has it alone.
    fn fits(&self, used_bytes: u64, bytes: u64, pool_bytes: u64) -> bool {
        used_bytes == 0 || used_bytes + self.weight(bytes) <= pool_bytes
    }
}

pub struct Settings {
    pub run: Run,
    pub is_shared: bool,
    pub limits: Limits,
    pub spool_bytes: u64,
    pub seed: u64,
}

/// A message in the spool.
#[derive(Clone, Debug)]
pub struct File {
    pub name: PathBuf,
    pub bytes: u64,
}

/// A message that has its name.
#[derive(Clone, Debug)]
pub struct Write {
    pub key: Key,
    pub id: ChunkId,
    pub message: Bytes,
    /// The series whose verdict waits for the message. None waits for a malformed message, or for an
    /// `end` that has come before.
    pub series: Option<String>,
}

#[derive(Debug)]
pub enum Job {
    /// [`crate::storing::Keeper::store`]
    Write(Write),
    /// [`crate::seating::Seating::seat`]
    Seat(String),
    NoteInCluster {
        series: String,
        id: ChunkId,
    },
    Add {
        key: Key,
        id: ChunkId,
        message: Bytes,
    },
    Sync(Vec<(Key, File)>),
    Read {
        key: Key,
        file: File,
    },
    Remove(File),
    /// Rename the file so that no later receiver tries it again.
    MarkDamaged(File),
    NoteInSpool(String),
    ForgetInSpool(String),
    SetLastEnded(Option<String>),
    /// Ask the disk for a sync, to learn whether it still answers.
    Probe,
}

/// The answer to a [`Job`]. The caller also reports each error of the disk to [`Cores::spool_failed`].
pub enum Done {
    Written(Write, Written),
    Seated {
        series: String,
        seat: Result<String, Error>,
    },
    NotedInCluster {
        series: String,
        id: ChunkId,
        outcome: Result<(), Error>,
    },
    Added {
        key: Key,
        file: Option<File>,
    },
    Synced(Vec<(Key, bool)>),
    Read {
        key: Key,
        outcome: Result<(ChunkId, Bytes), ReadError>,
    },
    /// Answers [`Job::MarkDamaged`] too.
    Removed {
        file: File,
        is_gone: bool,
    },
    NotedInSpool {
        series: String,
        is_kept: bool,
    },
    /// Answers [`Job::ForgetInSpool`] and [`Job::SetLastEnded`].
    Tidied,
    Probed,
}

/// What earlier receivers of this run have left in the spool.
#[derive(Default)]
pub struct Inheritance {
    pub files: Vec<File>,
    pub noted_series: Vec<String>,
    pub last_ended: Option<String>,
}

/// What the parts ask of each other and of the shell.
struct Outbox {
    jobs: Vec<Job>,
    /// These become jobs once their series are noted.
    writes: Vec<Write>,
    /// The series of each message that its verdict need no longer wait for.
    settled: Vec<String>,
    /// The jobs under way that remove or rename a file.
    removals: u64,
    counts: Counts,
    rng: SmallRng,
}

impl Outbox {
    fn remove(&mut self, file: File) {
        self.removals += 1;
        self.jobs.push(Job::Remove(file));
    }

    fn pause(&mut self, failures: u32) -> Duration {
        RETRY.pause(failures, &mut self.rng)
    }
}

pub struct Cores {
    run: Run,
    naming: Naming,
    custody: Custody,
    backlog: Backlog,
    notes: Notes,
    watch: Watch,
    out: Outbox,
    keys: Key,
    started_at: Time,
    probe_at: Time,
    is_probing: bool,
    /// The disk has failed since the last probe.
    has_disk_failed: bool,
}

impl Cores {
    pub fn new(now: Time, settings: Settings) -> Cores {
        let Settings { run, is_shared, limits, spool_bytes, seed } = settings;
        let (jobs, writes, settled, removals, counts) = Default::default();
        Cores {
            naming: Naming::new(run.clone(), is_shared),
            custody: Custody::new(limits, spool_bytes),
            backlog: Backlog::new(limits),
            notes: Notes::new(run.clone()),
            watch: Watch::default(),
            out: Outbox {
                jobs,
                writes,
                settled,
                removals,
                counts,
                rng: SmallRng::seed_from_u64(seed),
            },
            run,
            keys: 0,
            started_at: now,
            probe_at: now + DISK_PATIENCE,
            is_probing: false,
            has_disk_failed: false,
        }
    }

    /// Says which connection the next calls are about.
    pub fn turn_to(&mut self, line: lines::Line) {
        self.naming.turn_to(line);
    }

    /// Whether a second connection would cut each series in two.
    pub fn needs_one_line(&self) -> bool {
        self.naming.needs_one_line
    }

    /// `token` stands for the new connection among all of all receivers.
    pub fn connect(&mut self, token: String, handover: Option<Handover>) {
        self.naming.connect(token, handover);
    }

    /// The series that the next receiver could carry on, if this one left now.
    pub fn handover(&self) -> Option<&Handover> {
        self.naming.handover()
    }

    pub fn disconnect(&mut self, now: Time) {
        self.naming.disconnect();
        self.follow_naming(now);
    }

    /// Names a message from the detector. The caller then offers it to [`Cores::accept`] until that takes it.
    pub fn name(&mut self, now: Time, unix_seconds: u64, message: Bytes) -> Write {
        let header = match Header::parse(&message) {
            Ok(header) => header,
            Err(why) => return self.name_malformed(&short_hash(&message), &why, message),
        };
        let new_id = || unique_id(unix_seconds, self.out.rng.random());
        let Named { id, series, is_stray, is_handed_over } = self.naming.name(&header, new_id);
        if header.kind == (Kind::Start { images: None }) {
            tracing::warn!(
                "{series} announces no number of images, so it cannot be called complete; \
                 set the stream's `header_detail` to `basic` or `all`"
            );
        }
        self.follow_naming(now);
        // Only a series that is watched gets its seat.
        let is_watched = !is_stray || header.kind != Kind::End || split_unseated(&series).is_some();
        if is_watched {
            if is_handed_over {
                self.watch.inherit(now, &series, Source::Note);
            }
            self.watch.hear(now, &series, &header.kind, is_stray);
            self.notes.open(now, &series, &mut self.out);
        }
        self.new_write(id, message, is_watched.then_some(series))
    }

    pub fn name_malformed(
        &mut self,
        name: &str,
        why: &dyn std::fmt::Display,
        bytes: Bytes,
    ) -> Write {
        let id = id_in(&format!("{}{MALFORMED_FOLDER}", self.run.prefix()), name);
        tracing::warn!("a message is malformed, and is kept as {id}: {why}");
        self.out.counts.malformed += 1;
        self.new_write(id, bytes, None)
    }

    /// Takes charge of a message that reached this host after `came_after`, if there is room for it.
    pub fn accept(&mut self, now: Time, write: &Write, came_after: Time) -> bool {
        let has_room = self.custody.has_room(write);
        if has_room {
            write.series.iter().for_each(|it| self.watch.note_arrival(it, came_after));
            self.custody.accept(now, write.clone(), came_after, &mut self.out);
        }
        has_room
    }

    /// The spool is open, or has moved to another disk.
    pub fn inherit_spool(&mut self, now: Time, left: Inheritance) {
        let is_first = !std::mem::replace(&mut self.custody.is_spool_open, true);
        self.watch.has_taken_over |= !is_first;
        for series in left.noted_series {
            if self.inherit(now, &series) {
                if is_first {
                    self.watch.note_in_first_spool(&series);
                }
                self.notes.found_in_spool(&series);
            }
        }
        left.last_ended.into_iter().for_each(|series| self.naming.inherit_ended(series));
        self.follow_naming(now);
        for file in left.files {
            self.keys += 1;
            self.custody.usage.add(file.bytes);
            self.backlog.inherit(self.keys, file);
        }
    }

    pub fn inherit_from_cluster(&mut self, now: Time, series: &str, note: ChunkId) {
        if self.inherit(now, series) {
            self.notes.found_in_cluster(series, note);
        }
    }

    /// For a series of another run, whose spooled messages this receiver has stored.
    pub fn watch_foreign(&mut self, now: Time, series: &str) {
        self.watch.inherit(now, series, Source::Foreign);
    }

    /// Returns how many errors the disk has had.
    pub fn spool_failed(&mut self) -> u64 {
        self.has_disk_failed = true;
        self.out.counts.spool_errors += 1;
        self.out.counts.spool_errors
    }

    pub fn finish(&mut self, now: Time, done: Done) {
        let out = &mut self.out;
        match done {
            Done::Written(write, written) => self.written(now, write, written),
            Done::Seated { series, seat } => {
                let failed = self.notes.seated(&series, &seat);
                self.fail(now, failed, seat.err());
            }
            Done::NotedInCluster { series, id, outcome } => {
                let failed = self.notes.cluster_answered(now, &series, &id, outcome.is_ok());
                self.fail(now, failed, outcome.err());
            }
            Done::Added { key, file } => self.custody.added(now, key, file, out),
            Done::Synced(outcomes) => self.custody.synced(now, outcomes, out),
            Done::Read { key, outcome: Err(error) } => {
                self.backlog.read_failed(now, key, error, out)
            }
            Done::Read { key, outcome: Ok(read) } => {
                let series = parent(read.0.as_str()).to_owned();
                let is_series =
                    series.starts_with(self.run.prefix()) && last_part(&series) != MALFORMED_FOLDER;
                let mut is_resumed = false;
                let watch = |_: &ChunkId| {
                    is_resumed = is_series;
                    is_series.then(|| series.clone())
                };
                self.backlog.read(key, read, watch, out);
                if is_resumed {
                    self.watch.resume(now, &series);
                    self.notes.open(now, &series, out);
                }
            }
            Done::Removed { file, is_gone } => {
                out.removals -= 1;
                // A file that stays is only sent again by the next receiver.
                if is_gone {
                    self.custody.usage.remove(file.bytes);
                }
            }
            Done::NotedInSpool { series, is_kept } => {
                self.notes.spool_answered(now, Some((series, is_kept)));
            }
            Done::Tidied => self.notes.spool_answered(now, None),
            Done::Probed => self.is_probing = false,
        }
    }

    /// Gives the jobs that are to begin. Call it after each other call, and at [`Cores::next_deadline`].
    pub fn advance(&mut self, now: Time) -> Vec<Job> {
        self.watch_disk(now);
        let out = &mut self.out;
        self.custody.advance(now, out);
        self.custody.handed_on.drain(..).for_each(|it| self.backlog.push(it));
        self.backlog.advance(now, out);
        out.settled.drain(..).for_each(|series| self.watch.settle(&series));
        std::mem::take(&mut out.writes).into_iter().for_each(|it| self.notes.admit(now, it, out));
        self.notes.advance(now, self.custody.is_spool_open, out);
        std::mem::take(&mut out.jobs)
    }

    pub fn next_deadline(&self) -> Time {
        let notes = self.notes.next_deadline(self.custody.is_spool_open);
        let parts = [self.custody.next_deadline(), self.backlog.next_deadline(), notes];
        parts.into_iter().flatten().fold(self.probe_at, Time::min)
    }

    /// The series that are to be looked at, each with the name that it is stored under, if that is known.
    pub fn due(&self, now: Time, is_stopping: bool) -> Vec<(Due, Option<String>)> {
        let with_name = |due: Due| {
            let stored_as = self.notes.stored_as(&due.series).cloned();
            (due, stored_as)
        };
        Vec::from_iter(
            self.watch.due(now, is_stopping, self.has_unread(now)).into_iter().map(with_name),
        )
    }

    pub fn look_failed(&mut self, now: Time, due: &Due) {
        self.watch.look_failed(now, due);
    }

    pub fn judge(&mut self, now: Time, due: &Due, found: Option<Found>) -> Judgement {
        let judgement = self.watch.judge(now, due, found);
        let counts = &mut self.out.counts;
        match &judgement.verdict {
            Some(verdict) if verdict.complete => counts.complete_series += 1,
            Some(_) => {
                counts.incomplete_series += 1;
                counts.last_loss_at = Some(now);
            }
            None => {}
        }
        judgement
    }

    /// Follows the giving of a series' last verdict. Returns the notes to withdraw from the cluster.
    pub fn close(&mut self, series: &str) -> Vec<ChunkId> {
        if self.watch.has(series) { Vec::new() } else { self.notes.close(series) }
    }

    pub fn awaits_an_end(&self) -> bool {
        self.watch.awaits_an_end()
    }

    pub fn has_judged_all(&self) -> bool {
        self.watch.has_judged_all()
    }

    /// The series that nothing may seal, since this receiver may have more for them.
    pub fn in_use(&self, now: Time) -> BTreeSet<String> {
        let in_use = self.watch.in_use(self.has_unread(now) || self.backlog.has_unreadable());
        let in_use = in_use.chain(self.handover().map(|it| &it.series));
        in_use.map(|it| self.notes.stored_as(it).unwrap_or(it).clone()).collect()
    }

    /// A receiver that is stopping spools all that it has. Returns the bound that there was.
    pub fn lift_spools_bound(&mut self) -> u64 {
        std::mem::replace(&mut self.custody.spool_bytes, u64::MAX)
    }

    pub fn counts(&mut self) -> &mut Counts {
        &mut self.out.counts
    }

    pub fn memory_bytes(&self) -> u64 {
        self.custody.memory_bytes()
    }

    pub fn spool_usage(&self) -> Usage {
        self.custody.usage
    }

    /// How many messages the spool holds, apart from those that were acknowledged.
    pub fn only_in_spool(&self) -> u64 {
        self.custody.files() + self.backlog.len() + self.out.counts.set_aside
    }

    /// What waits in the spool for its turn, and whether the detector is made to wait.
    pub fn queued(&self) -> chunkcast_wire::Queued {
        let chunks = self.backlog.len();
        let bytes = if chunks > 0 { self.custody.usage.bytes } else { 0 };
        let amount = chunkcast_wire::Amount { chunks, bytes };
        chunkcast_wire::Queued { amount, is_full: self.out.counts.is_stalled }
    }

    pub fn is_resending(&self) -> bool {
        self.backlog.is_sending() || self.custody.files() > 0
    }

    /// Whether the spool holds nothing that the next receiver would only do again.
    pub fn is_tidy(&self) -> bool {
        let is_busy = self.out.removals > 0 || self.custody.is_adding() || !self.notes.is_tidy();
        !(self.custody.is_spool_open && is_busy)
    }

    /// The longest that a recent message has been on this host and neither acknowledged nor synced.
    pub fn lag(&self, now: Time) -> Duration {
        let present = self.custody.exposed_since().map(|it| now - it);
        self.out.counts.recent_lag(now).max(present.unwrap_or_default())
    }

    fn has_unread(&self, now: Time) -> bool {
        let is_opening = !self.custody.is_spool_open && now - self.started_at < OPENING_PATIENCE;
        is_opening || self.backlog.has_unread()
    }

    fn new_write(&mut self, id: ChunkId, message: Bytes, series: Option<String>) -> Write {
        self.out.counts.received += 1;
        self.keys += 1;
        Write { key: self.keys, id, message, series }
    }

    fn follow_naming(&mut self, now: Time) {
        self.naming.take_closed().iter().for_each(|series| self.watch.end(now, series));
        self.notes.set_last_ended(self.naming.last_ended());
    }

    /// Watches a series that an earlier receiver knew, if it is of this run.
    fn inherit(&mut self, now: Time, series: &str) -> bool {
        let is_own = series.starts_with(self.run.prefix());
        if is_own {
            self.watch.inherit(now, series, Source::Note);
            self.notes.open(now, series, &mut self.out);
        }
        is_own
    }

    fn fail(&mut self, now: Time, writes: Vec<Write>, error: Option<Error>) {
        let Some(error) = error else { return };
        for write in writes {
            self.written(now, write, Written::failed(error.clone()));
        }
    }

    fn written(&mut self, now: Time, write: Write, written: Written) {
        let (out, error) = (&mut self.out, written.error.as_ref());
        out.counts.count_write(error, write.message.len() as u64);
        out.counts.conflicts += u64::from(written.is_conflict);
        if let Some(refusal) = &written.refusal {
            if let Some(series) = write.series.filter(|_| last_part(write.id.as_str()) != "end") {
                self.watch.divert(&series);
            }
            // A message counts once, however many attempts it took.
            if error.is_none_or(crate::cluster::is_closed) {
                count_late(&mut out.counts, &write.id, refusal, written.late.as_ref());
            }
        }
        self.custody.is_cluster_silent &= error.is_some();
        match self.custody.holds(write.key) {
            true => self.custody.written(now, write.key, error, out),
            false => self.backlog.written(now, write.key, error, out),
        }
    }

    fn watch_disk(&mut self, now: Time) {
        if now < self.probe_at {
            return;
        }
        self.probe_at = now + DISK_PATIENCE;
        if self.notes.is_empty() {
            return;
        }
        let is_sync_late = self.custody.syncing_since().is_some_and(|it| now - it >= DISK_PATIENCE);
        if (self.is_probing || is_sync_late || !self.custody.is_spool_open)
            && self.spool_failed().is_power_of_two()
        {
            tracing::error!("the spool's disk does not answer");
        }
        if std::mem::take(&mut self.has_disk_failed) {
            self.notes.doubt_spool();
        }
        if self.custody.is_spool_open && !std::mem::replace(&mut self.is_probing, true) {
            self.out.jobs.push(Job::Probe);
        }
    }
}

fn count_late(counts: &mut Counts, id: &ChunkId, refusal: &Error, kept_as: Option<&ChunkId>) {
    let (count, stage) = match refusal {
        Error::Retired => (&mut counts.retired, "retired"),
        _ => (&mut counts.sealed, "sealed"),
    };
    *count += 1;
    if let Some(late) = kept_as.filter(|_| count.is_power_of_two()) {
        tracing::error!(count, "{id} came after its run was {stage}, and is kept as {late}");
    }
}
