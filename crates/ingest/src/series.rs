//! Saying of each series whether it is complete.
//!
//! The answer comes from the cluster's listing and never from this receiver's counts. Other
//! receivers may have got the rest of the series, and a spooled message must not count as stored.
//!
//! A series is noted before its first message goes to the cluster, and until its last verdict has
//! been given. So the next receiver inherits those that this one leaves without a verdict.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError, Weak};
use std::time::{Duration, Instant};
use std::{fmt, io};

use chunkcast_client::{ChunkId, Client, Error, Record, Run};
use chunkcast_files::{Files, is_undecided};
use serde::Serialize;
use tokio::sync::Notify;

use crate::header::{Header, Kind};
use crate::note::{self, Note};
use crate::spool::Spool;
use crate::stream_v1::has_made_up_id;

/// Follows the name of a message whose own ID held other bytes.
pub const CONFLICT_MARK: &str = ".conflict-";
/// The folder, beside the series, for messages that could not be understood.
pub const MALFORMED_FOLDER: &str = "malformed";
/// When there are more, the oldest gets its last verdict.
const MAX_WATCHED_SERIES: usize = 256;
/// Other receivers may still be writing when the `end` is stored. A series is called incomplete
/// only once it has not grown for this long, and is watched even after that.
const GRACE: Duration = Duration::from_secs(5);
const FIRST_CHECK_AFTER: Duration = Duration::from_millis(200);
const LONGEST_BETWEEN_CHECKS: Duration = Duration::from_secs(60);

/// What the cluster holds of a series.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Verdict {
    /// The run that holds the series.
    pub series: String,
    pub complete: bool,
    /// Acknowledged images, of those that the `start` announced.
    pub images: u64,
    /// Unknown if the `start` is missing, or announces no number.
    pub expected: Option<u64>,
    /// Acknowledged images beyond those. A gap among them makes the series incomplete.
    pub extra: u64,
    /// Messages whose IDs held other bytes, so that the series may be a mixture of two.
    pub conflicts: u64,
    /// It is given on behalf of an earlier receiver: no message of the series has come to this one
    /// from the detector, nor has this one finished the series from the spool.
    #[serde(skip)]
    pub is_inherited: bool,
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Verdict { series, images, extra, conflicts, .. } = self;
        match self.expected {
            _ if self.complete => write!(f, "{series} is complete: {images} images")?,
            Some(expected) => write!(f, "{series} is INCOMPLETE: {images} of {expected} images")?,
            None => write!(f, "{series} is INCOMPLETE: {images} images, and no start to count by")?,
        }
        if *extra > 0 {
            write!(f, "; {extra} more came than were announced")?;
        }
        match conflicts {
            0 => Ok(()),
            _ => write!(f, "; {conflicts} messages conflict with what it held before"),
        }
    }
}

/// The series of which this receiver has seen a message, and those that it has inherited.
pub struct Tracker {
    pub run: Run,
    all: Mutex<BTreeMap<String, Watched>>,
    /// When the detector last sent a message of any series, even one that is no longer watched. It is
    /// locked only while `all` is.
    last_heard_at: Mutex<Option<Instant>>,
    /// The notes in the spool. Only the threads that wait for its disk lock this.
    spooled_notes: Mutex<BTreeMap<String, Weak<Note>>>,
    /// Says that [`Tracker::update_notes`] has work.
    pub notes_changed: Notify,
}

/// How a receiver knows of a series, from the least direct way to the most.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Source {
    Note,
    Spool,
    Detector,
}

/// Lives as long as one message is neither acknowledged nor given up.
#[derive(Default)]
pub struct Pending {
    _count: Arc<()>,
    /// A malformed message has no series.
    pub note: Option<Arc<Note>>,
}

/// The number of images in a series' `start`, once that has been read. It cannot change, and a
/// `start` may have hundreds of megabytes.
type Announced = Arc<OnceLock<Option<u64>>>;

struct Watched {
    note: Arc<Note>,
    /// Those that earlier receivers left in the cluster.
    inherited_notes: Vec<ChunkId>,
    /// Each pending message holds a clone.
    pending: Arc<()>,
    last_message_at: Instant,
    /// When the detector last sent a message of it. The spool and the notes keep no such order.
    heard_at: Option<Instant>,
    /// When a message last came, or the stored series was last seen to have grown.
    changed_at: Instant,
    check_at: Instant,
    announced: Announced,
    last_found: Option<Verdict>,
    last_reported: Option<Verdict>,
    source: Source,
    /// Looks in a row that failed. Such a series waits behind the others, and holds none up.
    failures: u64,
    /// It has had this receiver's last verdict, and keeps its note because more of it may come.
    is_left: bool,
}

impl Watched {
    fn new(note: Note) -> Watched {
        let now = Instant::now();
        Watched {
            note: Arc::new(note),
            inherited_notes: Vec::new(),
            pending: Arc::default(),
            last_message_at: now,
            heard_at: None,
            changed_at: now,
            check_at: now,
            announced: Announced::default(),
            last_found: None,
            last_reported: None,
            source: Source::Note,
            failures: 0,
            is_left: false,
        }
    }

    fn has_pending(&self) -> bool {
        Arc::strong_count(&self.pending) > 1
    }
}

/// A series as it was before a look.
struct Due {
    series: String,
    source: Source,
    announced: Announced,
    last_message_at: Instant,
    has_pending: bool,
    /// A series whose `end` was lost is over when the detector sends another.
    is_followed: bool,
    is_last_look: bool,
}

struct Found {
    verdict: Verdict,
    has_ended: bool,
}

impl Tracker {
    pub fn new(run: Run) -> Tracker {
        let (all, last_heard_at, spooled_notes, notes_changed) = Default::default();
        Tracker { run, all, last_heard_at, spooled_notes, notes_changed }
    }

    pub fn begin(&self, id: &ChunkId, source: Source) -> Pending {
        let series = id.as_str().rsplit_once('/').map_or("", |(series, _)| series);
        if series.rsplit('/').next() == Some(MALFORMED_FOLDER) {
            return Pending::default();
        }
        self.watch(series, |watched| {
            let now = Instant::now();
            watched.source = watched.source.max(source);
            watched.last_message_at = now;
            if source == Source::Detector {
                watched.heard_at = Some(now);
                *lock(&self.last_heard_at) = Some(now);
            }
            watched.changed_at = now;
            watched.check_at = now + FIRST_CHECK_AFTER;
            Pending { _count: watched.pending.clone(), note: Some(watched.note.clone()) }
        })
    }

    pub fn last_with_prefix(&self, prefix: &str) -> Option<String> {
        self.lock().keys().rfind(|series| series.starts_with(prefix)).cloned()
    }

    fn watch<T>(&self, series: &str, change: impl FnOnce(&mut Watched) -> T) -> T {
        change(self.lock().entry(series.into()).or_insert_with(|| {
            self.notes_changed.notify_one();
            Watched::new(Note::new(&self.run, series))
        }))
    }

    /// This waits for the disk.
    pub fn inherit_from_spool(&self, spool: &Spool) {
        for series in spool.noted_series() {
            let note = self.watch(&series, |watched| Arc::downgrade(&watched.note));
            lock(&self.spooled_notes).insert(series, note);
        }
    }

    /// A note that cannot be read holds up no other.
    pub async fn inherit_from_cluster(&self, client: &Client) -> Result<(), Error> {
        let mut outcome = Ok(());
        for id in note::list(client, &self.run).await? {
            match note::read(client, id.clone()).await {
                Ok(Some(series)) => self.watch(&series, |watched| {
                    if !watched.inherited_notes.contains(&id) {
                        watched.inherited_notes.push(id);
                    }
                }),
                Ok(None) => tracing::warn!("{id} names no series"),
                Err(error) => outcome = Err(error),
            }
        }
        outcome
    }

    pub fn notes(&self) -> Vec<Arc<Note>> {
        self.lock().values().map(|watched| watched.note.clone()).collect()
    }

    /// Writes the notes that the spool lacks, and removes those that nothing holds any more. This
    /// waits for the disk.
    pub fn update_notes(&self, spool: &Spool) -> io::Result<()> {
        let mut spooled = lock(&self.spooled_notes);
        for note in self.notes() {
            if !spooled.contains_key(&note.series) {
                spool.note_series(&note.series)?;
            }
            spooled.insert(note.series.clone(), Arc::downgrade(&note));
            note.set_in_spool();
        }
        let mut outcome = Ok(());
        spooled.retain(|series, note| {
            note.strong_count() > 0
                || spool.forget_series(series).map_err(|error| outcome = Err(error)).is_err()
        });
        outcome
    }

    /// Looks at the series that are due, and reports the verdicts that are new. When the receiver is
    /// `stopping`, every series is due.
    pub async fn check(
        &self,
        files: &Files,
        stopping: bool,
        report: &mut impl FnMut(Verdict),
    ) -> Result<(), Error> {
        for due in self.due(stopping) {
            let (series, source) = (due.series.clone(), due.source);
            let found = match look(files, &due).await {
                Ok(found) => found,
                Err(Error::Retired) => {
                    let is_inherited = source == Source::Note;
                    let verdict =
                        Verdict { series: series.clone(), is_inherited, ..Verdict::default() };
                    Some(Found { verdict, has_ended: true })
                }
                Err(error) => {
                    self.lock().entry(series).and_modify(|watched| watched.failures += 1);
                    return Err(error);
                }
            };
            let Some((verdict, done)) = self.judge(&due, found) else { continue };
            verdict.into_iter().for_each(&mut *report);
            // Only now do its notes go, so that a kill can repeat a verdict but never lose one.
            if let Some(Watched { note, inherited_notes, .. }) = done {
                for id in inherited_notes.into_iter().chain(note.sent_as()) {
                    if let Err(error) = note::withdraw(files.client(), &id, &series).await {
                        tracing::warn!("the next receiver may judge {series} again: {error}");
                    }
                }
                drop(note);
                self.notes_changed.notify_one();
            }
        }
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.lock().is_empty()
    }

    /// Whether a receiver that is stopping has said what it can of every series.
    pub fn has_judged_all(&self) -> bool {
        self.lock().values().all(|watched| watched.is_left)
    }

    fn due(&self, stopping: bool) -> Vec<Due> {
        let (now, all) = (Instant::now(), self.lock());
        let surplus = all.len().saturating_sub(MAX_WATCHED_SERIES);
        let newest = *lock(&self.last_heard_at);
        let mut by_age = Vec::from_iter(all.iter());
        by_age.sort_by_key(|(_, it)| (it.heard_at, it.last_message_at));
        let mut due = Vec::from_iter(by_age.into_iter().enumerate());
        due.retain(|(_, (_, it))| stopping || (!it.has_pending() && now >= it.check_at));
        due.sort_by_key(|(_, (_, it))| it.failures);
        Vec::from_iter(due.into_iter().map(|(rank, (series, it))| Due {
            series: series.clone(),
            source: it.source,
            announced: it.announced.clone(),
            last_message_at: it.last_message_at,
            has_pending: it.has_pending(),
            is_followed: newest > it.heard_at,
            is_last_look: stopping || rank < surplus,
        }))
    }

    /// Gives the verdict if it is new, and the series if that is its last.
    fn judge(&self, due: &Due, found: Option<Found>) -> Option<(Option<Verdict>, Option<Watched>)> {
        let (now, series) = (Instant::now(), &due.series);
        let mut all = self.lock();
        // A message that came during the look makes it out of date.
        let watched = all.get_mut(series).filter(|it| it.last_message_at == due.last_message_at)?;
        watched.failures = 0;
        let is_over = due.is_followed || found.as_ref().is_some_and(|it| it.has_ended);
        let found = found.map(|it| it.verdict);
        if watched.last_found != found {
            watched.changed_at = now;
            watched.last_found = found.clone();
        }
        let unchanged_for = now - watched.changed_at;
        watched.check_at =
            now + (unchanged_for / 4).clamp(FIRST_CHECK_AFTER, LONGEST_BETWEEN_CHECKS);
        let found = found?;
        let is_final = found.complete || due.is_last_look;
        if !is_final && unchanged_for < GRACE {
            return None;
        }
        let is_new = watched.last_reported.replace(found.clone()).as_ref() != Some(&found);
        // A made-up ID is kept until its series is over, and no longer, or it would take the images of
        // a later series with the same number.
        let is_final = is_final || (has_made_up_id(series) && is_over);
        let is_resumable = is_final && has_made_up_id(series) && !is_over;
        watched.is_left = is_resumable || (due.has_pending && !found.complete);
        let is_done = is_final && !watched.is_left;
        Some((is_new.then_some(found), is_done.then(|| all.remove(series)).flatten()))
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<String, Watched>> {
        lock(&self.all)
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// `None` if the series is still going on, in which case it is not listed.
async fn look(files: &Files, due: &Due) -> Result<Option<Found>, Error> {
    let (series, source, is_over) = (&due.series, due.source, due.is_last_look || due.is_followed);
    let id = |name: &str| ChunkId::new(&format!("{series}/{name}"));
    let has_ended = match files.client().locate(id("end")?).await {
        // The `end` may have died with an earlier receiver, so an inherited series is not waited for.
        Err(Error::NotFound) if !is_over && source == Source::Detector => return Ok(None),
        Err(Error::NotFound) => false,
        Ok(_) => true,
        Err(error) => return Err(error),
    };
    let is_inherited = source == Source::Note || (source == Source::Spool && !has_ended);
    let expected = match due.announced.get() {
        Some(&announced) => announced,
        None => match files.get(id("start")?).await {
            Ok(start) => *due.announced.get_or_init(|| match Header::parse(&start) {
                Ok(Header { kind: Kind::Start { images }, .. }) => images,
                _ => None,
            }),
            Err(Error::NotFound) => None,
            Err(error) => return Err(error),
        },
    };
    let mut verdict =
        Verdict { series: series.into(), expected, is_inherited, ..Verdict::default() };
    let (prefix, mut after, mut last) = (format!("{series}/"), None, None);
    loop {
        let page = files.list_records(&prefix, after).await?;
        last = last.max(count_images(&page.files, &mut verdict));
        after = page.next;
        if after.is_none() {
            let has_gap = last.is_some_and(|it| it >= verdict.images + verdict.extra);
            verdict.complete =
                expected == Some(verdict.images) && !has_gap && verdict.conflicts == 0;
            return Ok(Some(Found { verdict, has_ended }));
        }
    }
}

/// Adds a page of the series' listing to its verdict, and returns the highest index in that page.
fn count_images(records: &[Record], verdict: &mut Verdict) -> Option<u64> {
    let mut last = None;
    for record in records.iter().filter(|it| !is_undecided(it)) {
        let name = &record.chunk.id.as_str()[verdict.series.len() + 1..];
        // Only one spelling of an index counts, so that no image is counted twice.
        let index = name.parse::<u64>().ok().filter(|index| format!("{index:06}") == name);
        match index {
            Some(index) if verdict.expected.is_some_and(|it| index >= it) => verdict.extra += 1,
            Some(_) => verdict.images += 1,
            None => {}
        }
        last = last.max(index);
        verdict.conflicts += u64::from(name.contains(CONFLICT_MARK));
    }
    last
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::{Chunk, Digest, Holder, Placement, ServerId, WITHHELD_DIGEST};

    use super::*;

    #[test]
    fn an_id_that_recover_withholds_is_no_image() {
        let record = |id: &str, digest| {
            let holders = [Holder { server: ServerId(0), incarnation: 0 }; 3];
            let chunk = Chunk { id: id.parse().unwrap(), digest, size: 0 };
            Record::new(chunk, Placement { generation: 1, holders })
        };
        let page = [record("run/000000", Digest::of(b"")), record("run/000001", WITHHELD_DIGEST)];
        let mut verdict = Verdict { series: "run".into(), ..Verdict::default() };
        count_images(&page, &mut verdict);
        assert_eq!(verdict.images, 1);
    }

    #[test]
    fn only_the_oldest_of_too_many_series_is_given_up_even_if_it_is_not_the_one_that_is_due() {
        let tracker = Tracker::new("run".parse().unwrap());
        let name = |number| format!("run/{number:03}");
        for number in 0..=MAX_WATCHED_SERIES {
            tracker.begin(&format!("{}/start", name(number)).parse().unwrap(), Source::Detector);
        }
        for (number, is_given_up) in [(MAX_WATCHED_SERIES, false), (0, true)] {
            for (series, watched) in tracker.lock().iter_mut() {
                let hours = if *series == name(number) { 0 } else { 1 };
                watched.check_at = Instant::now() + Duration::from_secs(3600 * hours);
            }
            let [due] = &tracker.due(false)[..] else { panic!("one series is due") };
            assert_eq!((&due.series, due.is_last_look), (&name(number), is_given_up));
        }
    }
}
