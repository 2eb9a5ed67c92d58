//! For how long `tier` has seen each run unused.
//!
//! A spell is a sum of times between two surveys, by the steady clock of the `tier` that made both. No
//! host's calendar has a part in it, and neither has a time in which nobody looked or nobody could write.
//! A ledger hands the spells on to the next `tier`.

use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use chunkcast_archive::{Layout, Place, Presence, Store};
use chunkcast_client::{Client, Run, RunStage, RunSummary};
use chunkcast_wire::Activity;
use chunkcast_wire::plant::{Flaw, planted};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::archiving::prove;
use crate::policy::Rule;
use crate::{Error, ledgers};

/// With the longest names they fit a ledger. The others begin again after a restart.
pub const MAX_SAVED_SPELLS: usize = 32_768;
/// A restart takes at most one over this of `archive_after` from a spell.
const SAVES_PER_SPELL: u32 = 10;
/// A new place is marked for a ledger only after a while, since its mount may come later than `tier`.
const MAX_WAIT_TO_MARK: Duration = Duration::from_secs(600);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spell {
    /// While the cluster took writes.
    pub with_room: Duration,
    /// And while it refused them only for want of room.
    pub in_service: Duration,
}

/// The time since the last survey in which the cluster is known to have been in service.
#[derive(Clone, Copy, Default)]
pub struct Interval {
    pub length: Duration,
    pub was_full: bool,
}

/// What the surveys of this process have shown of a run.
#[derive(Clone)]
pub struct Watch {
    activity: Activity,
    pub spell: Spell,
    pub is_held: bool,
    /// The last survey that found it changed or new, and the last that found it held.
    changed_at: Option<Instant>,
    held_at: Option<Instant>,
    first_seen_at: Instant,
}

impl Watch {
    /// A run `is_new` if an earlier survey did not find it.
    pub fn new(now: Instant, run: &RunSummary, is_new: bool, is_held: bool) -> Watch {
        Watch {
            activity: run.activity(),
            spell: Spell::default(),
            is_held,
            changed_at: is_new.then_some(now),
            held_at: is_held.then_some(now),
            first_seen_at: now,
        }
    }

    pub fn on_survey(&mut self, now: Instant, run: &RunSummary, is_held: bool, interval: Interval) {
        let before = std::mem::replace(&mut self.activity, run.activity());
        // A run also changes when one within it is evicted or retired.
        if self.activity.last_commit != before.last_commit || self.activity.chunks > before.chunks {
            self.changed_at = Some(now);
        }
        let was_held = std::mem::replace(&mut self.is_held, is_held);
        if is_held || was_held {
            self.held_at = Some(now);
        }
        if is_held || was_held || self.activity != before {
            self.spell = Spell::default();
        } else {
            self.spell.in_service += interval.length;
            self.spell.with_room += interval.length * u32::from(!interval.was_full);
        }
    }

    /// The log has refused to seal it, so it counts as held until the next survey.
    pub fn on_refusal(&mut self) {
        (self.is_held, self.spell) = (true, Spell::default());
    }

    /// Takes over an earlier `tier`'s spell, unless the run has been used since. `after` was seen since
    /// that was read.
    pub fn inherit(&mut self, saved: &SavedSpell, after: Interval) {
        if self.activity == saved.activity() && self.changed_at.or(self.held_at).is_none() {
            let with_room = after.length * u32::from(!after.was_full);
            self.spell = Spell {
                with_room: self
                    .spell
                    .with_room
                    .max(saved.spell.with_room.saturating_add(with_room)),
                in_service: self
                    .spell
                    .in_service
                    .max(saved.spell.in_service.saturating_add(after.length)),
            };
        }
    }

    /// Since its last commit. The calendars count only for a run that this process has never seen change.
    pub fn age(&self, now: Instant, by_calendar: Option<Duration>) -> Duration {
        match self.changed_at {
            Some(at) if !planted(Flaw::TierTrustsCalendars) => now - at,
            _ => by_calendar.unwrap_or_default().max(now - self.first_seen_at),
        }
    }

    /// The same since its last commit or hold.
    pub fn idle_for(&self, now: Instant, by_calendar: Option<Duration>) -> Duration {
        self.age(now, by_calendar).min(self.held_at.map_or(Duration::MAX, |at| now - at))
    }

    pub fn saved(&self, run: &RunSummary) -> Option<SavedSpell> {
        let is_quiet = run.stage == RunStage::Open && !self.spell.in_service.is_zero();
        let Activity { chunks, bytes, last_commit } = self.activity;
        is_quiet.then(|| SavedSpell {
            run: run.run.clone(),
            chunks,
            bytes,
            last_commit,
            spell: self.spell,
        })
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct SavedSpell {
    pub run: Run,
    chunks: u64,
    bytes: u64,
    last_commit: Option<chunkcast_client::CommitTime>,
    spell: Spell,
}

impl SavedSpell {
    fn activity(&self) -> Activity {
        Activity { chunks: self.chunks, bytes: self.bytes, last_commit: self.last_commit }
    }
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Ledger {
    /// The spells hold for this log alone.
    pub founding: String,
    pub spells: Vec<SavedSpell>,
}

/// A rule's ledger. A task reads and writes it, so that a place that hangs holds up no survey.
pub struct Keeper {
    loaded: Arc<Mutex<Option<(Ledger, Instant)>>>,
    current: watch::Sender<Ledger>,
}

impl Keeper {
    /// With its task, which never ends.
    pub fn new(client: &Client, rule: &Rule) -> (Keeper, impl Future<Output = ()> + use<>) {
        let (loaded, (current, to_save)) =
            (Arc::<Mutex<_>>::default(), watch::channel(Ledger::default()));
        let (client, rule, slot) = (client.clone(), rule.clone(), loaded.clone());
        let task = async move {
            if let Err(error) = keep(&client, &rule, &slot, to_save).await {
                tracing::warn!(
                    "a restart will begin the quiet spells of {} anew: {error}",
                    rule.runs
                );
            }
        };
        (Keeper { loaded, current }, task)
    }

    /// What an earlier `tier` has left, and when that was read. It is given once.
    pub fn take_loaded(&self) -> Option<(Ledger, Instant)> {
        self.loaded.lock().unwrap_or_else(PoisonError::into_inner).take()
    }

    pub fn save_soon(&self, ledger: Ledger) {
        self.current.send_replace(ledger);
    }
}

async fn keep(
    client: &Client,
    rule: &Rule,
    loaded: &Mutex<Option<(Ledger, Instant)>>,
    mut to_save: watch::Receiver<Ledger>,
) -> Result<(), Error> {
    // A bucket may keep every version of an object.
    let place = rule.archive.iter().find(|it| !it.contains("://")).unwrap_or(&rule.archive[0]);
    let (store, layout) =
        (Store::open(Place::parse(place)?, client.timeout())?, Layout::of_rule(&rule.runs));
    let (began, key) = (Instant::now(), layout.quiet_spells());
    let mut saved: Ledger = ledgers::load(&store, &key).await.unwrap_or_default();
    *loaded.lock().unwrap_or_else(PoisonError::into_inner) = Some((saved.clone(), Instant::now()));
    // The surveys so far have not taken those spells over.
    to_save.mark_unchanged();
    let has_news = |saved: &Ledger, it: &Ledger| it.spells != saved.spells;
    while to_save.changed().await.is_ok() {
        let ledger = to_save.borrow_and_update().clone();
        if has_news(&saved, &ledger) {
            let saving = async {
                // A place that has never taken an archive lacks the mark, and takes no ledger without.
                if let Some(quiet) = ledger.spells.first()
                    && began.elapsed()
                        >= (rule.archive_after / SAVES_PER_SPELL).min(MAX_WAIT_TO_MARK)
                    && store.presence().await? == Presence::Unprepared
                {
                    prove(client, &quiet.run, store.place()).await?;
                }
                ledgers::save(&store, (&layout, &key), &ledger).await
            };
            match saving.await {
                Ok(()) => saved = ledger,
                Err(error) => {
                    tracing::debug!("the quiet spells of {} are not saved: {error}", rule.runs)
                }
            }
            sleep((rule.archive_after / SAVES_PER_SPELL).min(began.elapsed()) / 2).await;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use chunkcast_client::CommitTime;

    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    fn run(chunks: u64) -> RunSummary {
        RunSummary {
            run: Run::new("run").unwrap(),
            chunks,
            bytes: chunks,
            first_commit: None,
            last_commit: CommitTime::from_millis(1),
            stage: RunStage::Open,
            evicted_chunks: 0,
            evicted_bytes: 0,
        }
    }

    fn interval(was_full: bool) -> Interval {
        Interval { length: HOUR, was_full }
    }

    #[test]
    fn a_spell_ends_with_any_use_and_a_full_cluster_adds_nothing_to_it() {
        let now = Instant::now();
        let mut watch = Watch::new(now, &run(1), false, false);
        let mut hours = |chunks, is_held, was_full| {
            watch.on_survey(now, &run(chunks), is_held, interval(was_full));
            [watch.spell.with_room, watch.spell.in_service].map(|it| it.as_secs() / 3600)
        };
        assert_eq!([hours(1, false, false), hours(1, false, true)], [[1, 1], [1, 2]]);
        assert_eq!([hours(2, false, false), hours(2, false, false)], [[0, 0], [1, 1]]);
        assert_eq!([hours(2, true, false), hours(2, false, false)], [[0, 0], [0, 0]]);
    }

    #[test]
    fn a_calendar_counts_only_for_the_age_of_a_run_that_was_never_seen_to_change() {
        let began = Instant::now();
        let mut watch = Watch::new(began, &run(1), false, false);
        assert_eq!((watch.age(began, Some(HOUR)), watch.spell), (HOUR, Spell::default()));
        assert_eq!(watch.age(began + HOUR, Some(Duration::ZERO)), HOUR);
        watch.on_survey(began, &run(2), false, interval(false));
        assert_eq!(watch.age(began, Some(HOUR)), Duration::ZERO);
    }

    #[test]
    fn the_next_tier_takes_over_the_spell_of_a_run_that_has_not_been_used_since() {
        let now = Instant::now();
        let mut first = Watch::new(now, &run(1), false, false);
        first.on_survey(now, &run(1), false, interval(false));
        let ledger =
            Ledger { founding: "log".into(), spells: first.saved(&run(1)).into_iter().collect() };
        let read: Ledger = toml::from_str(&toml::to_string(&ledger).unwrap()).unwrap();
        for (chunks, is_held, spell) in
            [(1, false, HOUR), (2, false, Duration::ZERO), (1, true, Duration::ZERO)]
        {
            let mut next = Watch::new(now, &run(chunks), false, is_held);
            next.inherit(&read.spells[0], Interval::default());
            assert_eq!(next.spell.with_room, spell);
        }
    }
}
