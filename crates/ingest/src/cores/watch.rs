//! Each series, from its first message to its last verdict.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use chunkcast_wire::Time;
use chunkcast_wire::plant::{Flaw, planted};

use crate::header::Kind;
use crate::names::{after_v1, has_made_up_id};
use crate::verdict::{Announced, Found, Verdict};

/// An incomplete series may grow at any time, as from another receiver's spool. If more than this
/// many wait for that, the oldest gets its last verdict.
const MAX_INCOMPLETE_SERIES: usize = 16_384;
/// If more wait, each is looked at less often, so that the looks of all take no longer.
const MAX_LOOKS_PER_ROUND: usize = 256;
/// Other receivers may still be writing when the `end` is stored. A series is called incomplete
/// only once it has not grown for this long, and is watched even after that.
const GRACE: Duration = Duration::from_secs(5);
const FIRST_CHECK_AFTER: Duration = Duration::from_millis(200);
const LONGEST_BETWEEN_CHECKS: Duration = Duration::from_secs(60);

/// The series of which this receiver has seen a message, and those that it has inherited.
#[derive(Default)]
pub struct Watch {
    all: BTreeMap<String, Watched>,
    /// Counts the messages, which gives them an order.
    messages: u64,
    /// The message with which the detector last began a series, even one that is no longer watched.
    last_begun: Option<u64>,
    /// The spool has gained files since it was opened, which may be of another detector's receiver.
    pub has_taken_over: bool,
}

/// How a receiver knows of a series, from the least direct way to the most.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Source {
    /// The series is of another run, whose receiver may never come. This one has sent its spool.
    #[default]
    Foreign,
    Note,
    Spool,
    Detector,
}

#[derive(Default)]
struct Watched {
    source: Source,
    was_in_first_spool: bool,
    /// The messages that are neither acknowledged nor given up.
    pending: u64,
    last_message: u64,
    /// The last message that came from the detector. The spool and the notes keep no such order.
    last_heard: Option<u64>,
    came_after: Option<Time>,
    /// When a message last came, or the stored series was last seen to have grown.
    changed_at: Time,
    check_at: Time,
    announced: Arc<Announced>,
    last_found: Option<Verdict>,
    last_reported: Option<Verdict>,
    /// No message has come since the last look that gave a verdict.
    is_judged: bool,
    has_ended: bool,
    /// A message cannot be stored under the series' name. This is known even if no mark can be set.
    is_diverted: bool,
    /// An earlier receiver knew of the series, and may have left messages of it in the spool.
    is_handed_down: bool,
    /// Looks in a row that failed. Such a series waits behind the others, and holds none up.
    failures: u64,
    /// The series has had this receiver's last verdict, and keeps its note for the next one.
    is_left: bool,
}

/// A series that is to be looked at, as it was before the look.
pub struct Due {
    pub series: String,
    pub announced: Arc<Announced>,
    /// The series need not be listed until it has its `end`.
    pub awaits_end: bool,
    pub is_foreign: bool,
    last_message: u64,
    has_pending: bool,
    is_over: bool,
    is_last_look: bool,
}

#[derive(Default)]
pub struct Judgement {
    /// `None` if the verdict is no news.
    pub verdict: Option<Verdict>,
    /// The series is no longer watched. Its notes go once the verdict has been given, so that a kill
    /// can repeat a verdict but never lose one.
    pub is_last: bool,
}

impl Watched {
    fn has_pending(&self, has_unread: bool) -> bool {
        (self.pending > 0 || (self.is_handed_down && has_unread))
            && !planted(Flaw::VerdictIgnoresPending)
    }

    /// Adds what only this receiver knows to what the cluster holds.
    fn verdict_on(
        &self,
        Found { mut verdict, has_ended, .. }: Found,
        has_taken_over: bool,
    ) -> Verdict {
        verdict.came_after = self.came_after.filter(|_| has_ended);
        verdict.is_received = self.source == Source::Detector;
        verdict.diverted |= self.is_diverted;
        verdict.complete &= !verdict.diverted;
        let is_own = has_ended && (self.was_in_first_spool || !has_taken_over);
        verdict.is_inherited =
            self.source <= Source::Note || (self.source == Source::Spool && !is_own);
        // Evicting or retiring an incomplete series is no news about it.
        let stands = |it: &Verdict| !it.complete && verdict.unchecked && !verdict.diverted;
        self.last_reported.clone().filter(stands).unwrap_or(verdict)
    }
}

impl Watch {
    /// For a message from the detector. It is pending until [`Watch::settle`].
    pub fn hear(&mut self, now: Time, series: &str, kind: &Kind, is_stray: bool) {
        let (order, is_start) = (self.messages + 1, matches!(kind, Kind::Start { .. }));
        let watched = self.begin(now, series, Source::Detector);
        watched.has_ended = is_stray || *kind == Kind::End;
        if (watched.last_heard.replace(order).is_none() && !is_stray) || is_start {
            self.last_begun = Some(order);
        }
    }

    /// For a message that has been read from the spool. It is pending until [`Watch::settle`].
    pub fn resume(&mut self, now: Time, series: &str) {
        self.begin(now, series, Source::Spool).is_handed_down = true;
    }

    pub fn inherit(&mut self, now: Time, series: &str, source: Source) {
        self.watch(now, series, source).is_handed_down = source != Source::Foreign;
    }

    pub fn note_in_first_spool(&mut self, series: &str) {
        self.all.get_mut(series).into_iter().for_each(|it| it.was_in_first_spool = true);
    }

    pub fn note_arrival(&mut self, series: &str, came_after: Time) {
        self.all
            .get_mut(series)
            .into_iter()
            .for_each(|it| _ = it.came_after.get_or_insert(came_after));
    }

    pub fn settle(&mut self, series: &str) {
        self.all.get_mut(series).expect("a series is watched while it is pending").pending -= 1;
    }

    pub fn divert(&mut self, series: &str) {
        self.all.get_mut(series).into_iter().for_each(|it| it.is_diverted = true);
    }

    /// The detector sends no more of this series, although its `end` has not come.
    pub fn end(&mut self, now: Time, series: &str) {
        if let Some(watched) = self.all.get_mut(series) {
            watched.has_ended = true;
            watched.check_at = watched.check_at.min(now + FIRST_CHECK_AFTER);
        }
    }

    pub fn has(&self, series: &str) -> bool {
        self.all.contains_key(series)
    }

    /// Whether the series that the detector sent last may go on.
    pub fn awaits_an_end(&self) -> bool {
        let is_under_way = |it: &Watched| !it.has_ended && !it.is_judged;
        let is_last = |it: &&Watched| it.last_heard.is_some() && it.last_heard >= self.last_begun;
        self.all.values().filter(is_last).any(is_under_way)
    }

    /// Whether a receiver that is stopping has said what it can of every series.
    pub fn has_judged_all(&self) -> bool {
        self.all.values().all(|watched| watched.is_left)
    }

    /// The series that may get more messages from this receiver. If `has_unknown`, the spool has
    /// messages whose series are not known.
    pub fn in_use(&self, has_unknown: bool) -> impl Iterator<Item = &String> {
        let is_in_use = move |it: &Watched| has_unknown || it.pending > 0 || !it.is_judged;
        self.all.iter().filter(move |(_, it)| is_in_use(it)).map(|(series, _)| series)
    }

    /// When the receiver `is_stopping`, every series is due. If `has_unread`, the spool may have
    /// messages of any series that is handed down.
    pub fn due(&self, now: Time, is_stopping: bool, has_unread: bool) -> Vec<Due> {
        let age = |it: &Watched| (it.last_heard, it.last_message);
        let incomplete = || self.all.iter().filter(|(_, it)| it.is_judged);
        let is_crowded = incomplete().count() > MAX_INCOMPLETE_SERIES;
        let mut given_up = Vec::from_iter(incomplete().filter(|_| is_crowded));
        given_up.sort_by_key(|(_, it)| age(it));
        given_up.truncate(given_up.len().saturating_sub(MAX_INCOMPLETE_SERIES));
        let given_up = BTreeSet::from_iter(given_up.into_iter().map(|(series, _)| series));
        let mut due =
            Vec::from_iter(self.all.iter().filter(|(_, it)| {
                is_stopping || (!it.has_pending(has_unread) && now >= it.check_at)
            }));
        due.sort_by_key(|(_, it)| (it.source == Source::Foreign, it.failures, age(it)));
        Vec::from_iter(due.into_iter().map(|(series, it)| {
            // A series whose `end` was lost is over when the detector sends another. The `end` of an
            // inherited series may have died with its receiver, so it is not waited for.
            let is_overtaken = !has_made_up_id(series) && self.last_begun > it.last_heard;
            let is_over = it.has_ended || is_overtaken || it.source != Source::Detector;
            let is_last_look = is_stopping || given_up.contains(series);
            Due {
                series: series.clone(),
                announced: it.announced.clone(),
                awaits_end: !is_over && !is_last_look,
                is_foreign: it.source == Source::Foreign,
                last_message: it.last_message,
                has_pending: it.has_pending(has_unread),
                is_over,
                is_last_look,
            }
        }))
    }

    pub fn look_failed(&mut self, now: Time, due: &Due) {
        let Some(watched) = self.all.get_mut(&due.series) else { return };
        watched.failures += 1;
        // This receiver's key may not reach another run at all.
        if due.is_foreign {
            (watched.check_at, watched.is_left) = (now + LONGEST_BETWEEN_CHECKS, true);
        }
    }

    pub fn judge(&mut self, now: Time, due: &Due, found: Option<Found>) -> Judgement {
        let rounds = self.all.len().div_ceil(MAX_LOOKS_PER_ROUND).max(1) as u32;
        // A message that came during the look makes it out of date.
        let watched = self.all.get_mut(&due.series);
        let Some(watched) = watched.filter(|it| it.last_message == due.last_message) else {
            return Judgement::default();
        };
        watched.failures = 0;
        let is_over = due.is_over || found.as_ref().is_some_and(|it| it.has_ended);
        let is_freed = found.as_ref().is_some_and(|it| it.verdict.unchecked);
        // The rest of such a series went over an earlier connection, and is judged under that name.
        let is_lone_end = after_v1(&due.series).is_some()
            && found.as_ref().is_some_and(|it| it.has_ended && it.is_bare())
            && !due.has_pending;
        let found = found.map(|it| watched.verdict_on(it, self.has_taken_over));
        if watched.last_found != found {
            (watched.changed_at, watched.last_found) = (now, found.clone());
        }
        let unchanged_for = now - watched.changed_at;
        watched.check_at =
            now + (unchanged_for / 4).clamp(FIRST_CHECK_AFTER, LONGEST_BETWEEN_CHECKS * rounds);
        let Some(found) = found else { return Judgement::default() };
        if found.complete && due.has_pending {
            // What is still in the spool may conflict with the series, so the next receiver must say.
            watched.is_left = true;
            return Judgement::default();
        }
        let is_final = found.complete || due.is_last_look;
        if !is_final && unchanged_for < GRACE {
            return Judgement::default();
        }
        let earlier = watched.last_reported.replace(found.clone());
        let is_no_concern = due.is_foreign && found.complete && earlier.is_none();
        let is_news = earlier.as_ref() != Some(&found) && !is_no_concern && !is_lone_end;
        (watched.is_left, watched.is_judged) = (due.has_pending, true);
        let cannot_grow = is_freed || (has_made_up_id(&due.series) && is_over);
        let is_last = (is_final || cannot_grow) && watched.pending == 0 && !due.has_pending;
        if is_last {
            self.all.remove(&due.series);
        }
        Judgement { verdict: is_news.then_some(found), is_last }
    }

    fn begin(&mut self, now: Time, series: &str, source: Source) -> &mut Watched {
        self.messages += 1;
        let order = self.messages;
        let watched = self.watch(now, series, source);
        watched.pending += 1;
        (watched.last_message, watched.is_judged) = (order, false);
        (watched.changed_at, watched.check_at) = (now, now + FIRST_CHECK_AFTER);
        watched
    }

    fn watch(&mut self, now: Time, series: &str, source: Source) -> &mut Watched {
        let new = || Watched { changed_at: now, check_at: now, ..Watched::default() };
        let watched = self.all.entry(series.into()).or_insert_with(new);
        watched.source = watched.source.max(source);
        watched
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_oldest_of_too_many_series_is_given_up_even_if_it_is_not_the_one_that_is_due() {
        let mut watch = Watch::default();
        let name = |number| format!("run/{number:05}");
        for number in 0..=MAX_INCOMPLETE_SERIES {
            watch.hear(Time::ZERO, &name(number), &Kind::Start { images: None }, false);
            watch.settle(&name(number));
        }
        let due = watch.due(Time::ZERO + GRACE, false, false);
        assert!(due.iter().all(|it| !it.is_last_look), "none has had a verdict");
        watch.all.values_mut().for_each(|it| it.is_judged = true);
        for (number, is_given_up) in [(MAX_INCOMPLETE_SERIES, false), (0, true)] {
            for (series, watched) in &mut watch.all {
                watched.check_at = if *series == name(number) { Time::ZERO } else { Time::NEVER };
            }
            let [due] = &watch.due(Time::ZERO, false, false)[..] else { panic!("one is due") };
            assert_eq!((&due.series, due.is_last_look), (&name(number), is_given_up));
        }
    }
}
