//! Following each series from its first message to its last verdict.
//!
//! A series is noted before its first message goes to the cluster, and until its last verdict has
//! been given. So the next receiver inherits those that this one leaves without a verdict.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant};

use chunkcast_client::{ChunkId, Client, Error, Run};
use chunkcast_files::Files;
use tokio::sync::Notify;

use crate::folder::Left;
use crate::header::Kind;
use crate::lock;
use crate::naming::parent;
use crate::note::{self, Note, Stage};
use crate::spool::Spool;
use crate::stream_v1::{has_made_up_id, is_shared_v1};
use crate::verdict::{Announced, Found, Verdict, look};

/// The folder, beside the series, for messages that could not be understood.
pub const MALFORMED_FOLDER: &str = "malformed";
/// When there are more, the oldest gets its last verdict.
const MAX_WATCHED_SERIES: usize = 256;
/// How many series are remembered after their `end`, in case a message of theirs strays in.
const MAX_ENDED_SERIES: usize = 16;
/// Other receivers may still be writing when the `end` is stored. A series is called incomplete
/// only once it has not grown for this long, and is watched even after that.
pub const GRACE: Duration = Duration::from_secs(5);
pub const FIRST_CHECK_AFTER: Duration = Duration::from_millis(200);
pub const LONGEST_BETWEEN_CHECKS: Duration = Duration::from_secs(60);

/// The series of which this receiver has seen a message, and those that it has inherited.
pub struct Tracker {
    pub run: Run,
    all: Mutex<BTreeMap<String, Watched>>,
    /// Whoever needs both locks `all` first.
    heard: Mutex<Heard>,
    /// Only the threads that wait for the spool's disk lock this.
    spooled: Mutex<Spooled>,
    /// Each [`Unread`] holds a clone.
    unread: Arc<()>,
    /// Says that [`Tracker::update_notes`] has work.
    pub notes_changed: Notify,
}

/// What is known of the stream as a whole.
#[derive(Default)]
struct Heard {
    /// When the detector last began a series, even one that is no longer watched.
    last_begun_at: Option<Instant>,
    /// The series whose `end` came, the latest last.
    ended: VecDeque<String>,
    /// The detector has gone past whatever series an earlier receiver left.
    has_moved_on: bool,
    /// This receiver has left the detector, and has named every message that it took.
    has_handed_over: bool,
}

/// What the spool has been told.
#[derive(Default)]
struct Spooled {
    notes: BTreeMap<String, (Weak<Note>, Stage)>,
    last_ended: Option<String>,
}

/// Lives as long as the spool may hold a message whose series is not known yet.
#[derive(Clone)]
pub struct Unread {
    _count: Arc<()>,
}

/// How a receiver knows of a series, from the least direct way to the most.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Source {
    Note,
    Spool,
    Detector,
}

/// Lives as long as one message is neither acknowledged nor given up.
#[derive(Default)]
pub struct Pending {
    _count: Arc<()>,
    /// No verdict waits for a malformed message, or for an `end` that has come before.
    pub note: Option<Arc<Note>>,
}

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
    announced: Arc<Announced>,
    last_found: Option<Verdict>,
    last_reported: Option<Verdict>,
    source: Source,
    stage: Stage,
    /// An earlier receiver knew of it, and may have left messages of it in the spool.
    is_handed_down: bool,
    /// Some of it came over an earlier connection, to this receiver or another.
    spans_a_break: bool,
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
            announced: Arc::default(),
            last_found: None,
            last_reported: None,
            source: Source::Note,
            stage: Stage::Going,
            is_handed_down: false,
            spans_a_break: false,
            failures: 0,
            is_left: false,
        }
    }

    fn begin(&mut self, source: Source, now: Instant) -> Pending {
        self.source = self.source.max(source);
        self.last_message_at = now;
        self.changed_at = now;
        self.check_at = now + FIRST_CHECK_AFTER;
        Pending { _count: self.pending.clone(), note: Some(self.note.clone()) }
    }

    /// Adds what only this receiver knows to what the cluster holds.
    fn verdict_on(&self, Found { mut verdict, has_ended }: Found) -> Verdict {
        verdict.diverted |= self.note.is_diverted.load(Relaxed);
        verdict.complete &= !verdict.diverted;
        verdict.is_inherited =
            self.source == Source::Note || (self.source == Source::Spool && !has_ended);
        // Evicting or retiring an incomplete series is no news about it.
        let stands = |it: &Verdict| !it.complete && verdict.unchecked && !verdict.diverted;
        self.last_reported.clone().filter(stands).unwrap_or(verdict)
    }
}

/// A series as it was before a look.
struct Due {
    series: String,
    source: Source,
    announced: Arc<Announced>,
    last_message_at: Instant,
    has_pending: bool,
    /// A series whose `end` was lost is over when the detector sends another.
    is_over: bool,
    is_last_look: bool,
}

impl Tracker {
    pub fn new(run: Run) -> Tracker {
        let (all, heard, spooled, unread, notes_changed) = Default::default();
        Tracker { run, all, heard, spooled, unread, notes_changed }
    }

    /// For a message from the detector.
    pub fn hear(&self, series: &str, kind: &Kind) -> Pending {
        let has_ended = lock(&self.heard).ended.iter().any(|it| it == series);
        if has_ended && *kind == Kind::End {
            return Pending::default();
        }
        self.watch(series, |watched| {
            let (now, mut heard) = (Instant::now(), lock(&self.heard));
            let stage = match kind {
                Kind::Start { .. } => {
                    heard.ended.retain(|it| it != series);
                    Stage::Armed
                }
                Kind::Image { .. } if has_ended => Stage::Ended,
                Kind::Image { index: 1.. } if watched.stage == Stage::Armed => Stage::Armed,
                Kind::Image { .. } => Stage::Going,
                Kind::End => {
                    if heard.ended.len() >= MAX_ENDED_SERIES {
                        heard.ended.pop_front();
                    }
                    heard.ended.push_back(series.into());
                    Stage::Ended
                }
            };
            let is_first = watched.heard_at.replace(now).is_none() && !has_ended;
            if is_first || matches!(kind, Kind::Start { .. }) {
                heard.last_begun_at = Some(now);
            }
            self.set_stage(watched, stage);
            watched.begin(Source::Detector, now)
        })
    }

    /// For a message that has been read from the spool.
    pub fn resume(&self, id: &ChunkId) -> Pending {
        let series = parent(id.as_str());
        if series.rsplit('/').next() == Some(MALFORMED_FOLDER) {
            return Pending::default();
        }
        self.inherit(series, None, |watched| watched.begin(Source::Spool, Instant::now()))
            .unwrap_or_default()
    }

    /// No series of an earlier receiver is judged while this lives.
    pub fn unread(&self) -> Unread {
        Unread { _count: self.unread.clone() }
    }

    /// The series with a made-up ID that a message with no header continues, unless that is in doubt.
    pub fn open_with_prefix(&self, prefix: &str, kind: &Kind) -> Option<String> {
        let all = self.lock();
        let named = all.range(prefix.to_owned()..).take_while(|(it, _)| it.starts_with(prefix));
        let mut open = named.filter(|(_, it)| it.stage != Stage::Ended);
        let (series, watched) = open.next().filter(|_| open.next().is_none())?;
        // A receiver that was killed may have taken the header of the series that this image begins.
        let may_begin = watched.heard_at.is_some() || watched.stage == Stage::Armed;
        (may_begin || *kind != Kind::Image { index: 0 }).then(|| series.clone())
    }

    /// Whether the detector may have restarted since the series began.
    pub fn spans_a_break(&self, series: &str) -> bool {
        self.lock().get(series).is_some_and(|it| it.spans_a_break)
    }

    /// The connection broke or was refused.
    pub fn note_break(&self) {
        self.close_made_up(|_| true);
        self.lock().values_mut().for_each(|watched| watched.spans_a_break = true);
    }

    pub fn ended_with_prefix(&self, prefix: &str) -> Option<String> {
        lock(&self.heard).ended.iter().rfind(|it| it.starts_with(prefix)).cloned()
    }

    /// No later message gets the made-up ID of these series.
    pub fn close_made_up(&self, is_over: impl Fn(&str) -> bool) {
        let mut all = self.lock();
        lock(&self.heard).has_moved_on = true;
        for (_, watched) in all.iter_mut().filter(|(it, _)| has_made_up_id(it) && is_over(it)) {
            self.set_stage(watched, Stage::Ended);
        }
    }

    pub fn has_moved_on(&self) -> bool {
        lock(&self.heard).has_moved_on
    }

    /// Follows the last message that this receiver takes.
    pub fn hand_over(&self) {
        lock(&self.heard).has_handed_over = true;
        self.notes_changed.notify_one();
    }

    fn set_stage(&self, watched: &mut Watched, stage: Stage) {
        if std::mem::replace(&mut watched.stage, stage) != stage {
            watched.check_at = watched.check_at.min(Instant::now() + FIRST_CHECK_AFTER);
            self.notes_changed.notify_one();
        }
    }

    fn watch<T>(&self, series: &str, change: impl FnOnce(&mut Watched) -> T) -> T {
        change(self.lock().entry(series.into()).or_insert_with(|| {
            self.notes_changed.notify_one();
            Watched::new(Note::new(&self.run, series))
        }))
    }

    /// Watches a series that an earlier receiver knew, if it is of this run.
    fn inherit<T>(
        &self,
        series: &str,
        stage: Option<Stage>,
        change: impl FnOnce(&mut Watched) -> T,
    ) -> Option<T> {
        let inherit = |watched: &mut Watched| {
            watched.is_handed_down = true;
            if watched.heard_at.is_none() {
                watched.spans_a_break = true;
                let is_past = has_made_up_id(series) && self.has_moved_on();
                watched.stage = if is_past { Stage::Ended } else { stage.unwrap_or(watched.stage) };
            }
            change(watched)
        };
        series.starts_with(self.run.prefix()).then(|| self.watch(series, inherit))
    }

    /// This waits for the disk.
    pub fn inherit_from_spool(&self, spool: &Spool, left: &Left) {
        let mut spooled = lock(&self.spooled);
        for (series, stage) in spool.noted_series(left) {
            if let Some(note) = self.inherit(&series, Some(stage), |it| Arc::downgrade(&it.note)) {
                spooled.notes.insert(series, (note, stage));
            }
        }
        let is_a_series = |it: &String| ChunkId::new(&format!("{it}/end")).is_ok();
        spooled.last_ended = spool.last_ended().filter(is_a_series);
        let mut heard = lock(&self.heard);
        if heard.last_begun_at.is_none() {
            heard.ended = spooled.last_ended.iter().cloned().collect();
        }
        self.notes_changed.notify_one();
    }

    /// A note that cannot be read holds up no other.
    pub async fn inherit_from_cluster(&self, client: &Client) -> Result<(), Error> {
        let mut outcome = Ok(());
        for id in note::list(client, &self.run).await? {
            match note::read(client, id.clone()).await {
                Ok(Some(series)) => {
                    self.inherit(&series, None, |watched| {
                        if !watched.inherited_notes.contains(&id) {
                            watched.inherited_notes.push(id);
                        }
                    });
                }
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
        let mut spooled = lock(&self.spooled);
        let (has_handed_over, last_ended) = {
            let heard = lock(&self.heard);
            (heard.has_handed_over, heard.ended.back().cloned())
        };
        let notes = Vec::from_iter(self.lock().values().map(|it| (it.note.clone(), it.stage)));
        for (note, stage) in notes {
            // Only a made-up ID depends on its stage. That it is armed holds only after a clean stop.
            let is_told =
                has_made_up_id(&note.series) && (stage != Stage::Armed || has_handed_over);
            let stage = if is_told { stage } else { Stage::Going };
            if spooled.notes.get(&note.series).is_none_or(|(_, noted)| *noted != stage) {
                spool.note_series(&note.series, stage)?;
            }
            spooled.notes.insert(note.series.clone(), (Arc::downgrade(&note), stage));
            note.set_in_spool();
        }
        let mut outcome = Ok(());
        if spooled.last_ended != last_ended {
            outcome = spool.set_last_ended(last_ended.as_deref());
            spooled.last_ended = last_ended;
        }
        spooled.notes.retain(|series, (note, _)| {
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
            let series = due.series.clone();
            // The `end` may have died with an earlier receiver, so an inherited series is not waited for.
            let awaits_end = due.source == Source::Detector && !due.is_over && !due.is_last_look;
            let found = match look(files, &series, &due.announced, awaits_end).await {
                Ok(found) => found,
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
        let newest = lock(&self.heard).last_begun_at;
        let has_unread = Arc::strong_count(&self.unread) > 1;
        let has_pending =
            |it: &Watched| Arc::strong_count(&it.pending) > 1 || (it.is_handed_down && has_unread);
        let mut by_age = Vec::from_iter(all.iter());
        by_age.sort_by_key(|(_, it)| (it.heard_at, it.last_message_at));
        let mut due = Vec::from_iter(by_age.into_iter().enumerate());
        due.retain(|(_, (_, it))| stopping || (!has_pending(it) && now >= it.check_at));
        due.sort_by_key(|(_, (_, it))| it.failures);
        Vec::from_iter(due.into_iter().map(|(rank, (series, it))| Due {
            series: series.clone(),
            source: it.source,
            announced: it.announced.clone(),
            last_message_at: it.last_message_at,
            has_pending: has_pending(it),
            is_over: it.stage == Stage::Ended || (!has_made_up_id(series) && newest > it.heard_at),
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
        let is_over = due.is_over || found.as_ref().is_some_and(|it| it.has_ended);
        if is_over && has_made_up_id(series) {
            self.set_stage(watched, Stage::Ended);
        }
        let is_freed = found.as_ref().is_some_and(|it| it.verdict.unchecked);
        let found = found.map(|it| watched.verdict_on(it));
        if watched.last_found != found {
            watched.changed_at = now;
            watched.last_found = found.clone();
        }
        let unchanged_for = now - watched.changed_at;
        watched.check_at =
            now + (unchanged_for / 4).clamp(FIRST_CHECK_AFTER, LONGEST_BETWEEN_CHECKS);
        let found = found?;
        if found.complete && due.has_pending {
            // What is still in the spool may conflict with it, so the next receiver must say.
            watched.is_left = true;
            return None;
        }
        let is_final = found.complete || due.is_last_look;
        if !is_final && unchanged_for < GRACE {
            return None;
        }
        let is_new = watched.last_reported.replace(found.clone()).as_ref() != Some(&found);
        // A made-up ID is kept until its series is over, and no longer, or it would take the images of
        // a later series with the same number.
        let is_final = is_final || is_freed || (has_made_up_id(series) && is_over);
        // Only its note keeps the next receiver from completing a shared one with another's images.
        let may_be_completed = is_shared_v1(series) && !found.complete && !is_freed;
        let is_resumable = is_final && (has_made_up_id(series) || may_be_completed) && !is_over;
        watched.is_left = is_resumable || (due.has_pending && !found.complete);
        let is_done = is_final && !watched.is_left;
        Some((is_new.then_some(found), is_done.then(|| all.remove(series)).flatten()))
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<String, Watched>> {
        lock(&self.all)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_oldest_of_too_many_series_is_given_up_even_if_it_is_not_the_one_that_is_due() {
        let tracker = Tracker::new("run".parse().unwrap());
        let name = |number| format!("run/{number:03}");
        for number in 0..=MAX_WATCHED_SERIES {
            tracker.hear(&name(number), &Kind::Start { images: None });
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
