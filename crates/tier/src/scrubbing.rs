//! Reading the archives of evicted runs again, and having `status` show the damaged ones.
//!
//! A rule's ledger keeps how far its scrub has come, and the findings for which `status` has no room.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, UNIX_EPOCH};

use chunkcast_archive::{Archive, Layout, Place, Store};
use chunkcast_client::{ArchiveAt, Client, Run, RunStage};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::archiving::add_place;
use crate::policy::Rule;
use crate::steps::existing;
use crate::{Error, Metrics, Policy, Risks, ledgers};

/// With so many findings the scrub goes no further until some are mended.
const MAX_DAMAGED: usize = 4096;
/// A place is written again from the run's others once it has failed for this long. A file system that
/// is being mounted or restored fails for a while too, and a mend that has failed waits as long.
const MEND_AFTER: Duration = Duration::from_secs(20);
/// Damaged archives are read again for one over this of the time, at most.
const RECHECK_SHARE: u32 = 10;

/// Reads the whole archive of a run. `others` are places that should have one too, and any
/// third place passes, since nothing is read from it any more.
pub async fn check(
    client: &Client,
    ArchiveAt { run, place }: &ArchiveAt,
    others: &[String],
    risks: Risks,
) -> Result<(), Error> {
    let state = client.run_state(run.clone()).await?;
    let is_evicted = state.summary.stage == RunStage::Evicted;
    let own = state.archive.filter(|it| it.run == *run);
    let recorded = own.iter().flat_map(|it| it.at_each_place()).find(|it| it.place == *place);
    let is_first = own.as_ref().is_some_and(|it| it.place == *place);
    let is_gone = state.summary.stage == RunStage::Retired || is_evicted && own.is_none();
    let archive = match recorded {
        _ if is_gone || !is_first && !others.contains(place) => return Ok(()),
        Some(it) => Archive::recorded_within(&it, client.timeout()).await?,
        None => Archive::latest(Store::open(Place::parse(place)?, client.timeout())?, run).await?,
    };
    archive.verify().await?;
    risks.check_expiry(archive.store())
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Ledger {
    /// When the last pass began, in seconds since 1970.
    began_at: f64,
    is_in_a_pass: bool,
    /// The last run that this pass has come to.
    after: Option<Run>,
    damaged: BTreeSet<ArchiveAt>,
}

/// Scrubs the evicted runs that one rule names, and those within and around them, one at a time.
pub struct Scrubber {
    client: Client,
    rule: Rule,
    /// The first rule that fits a run counts.
    earlier_rules: Vec<Rule>,
    every: Duration,
    metrics: Arc<Metrics>,
    ledger: Mutex<Ledger>,
}

impl Scrubber {
    pub fn new(client: Client, policy: &Policy, rule: usize, metrics: Arc<Metrics>) -> Scrubber {
        let (earlier_rules, rule) = (policy.rules[..rule].to_vec(), policy.rules[rule].clone());
        let (every, ledger) = (policy.every, Mutex::default());
        Scrubber { client, rule, earlier_rules, every, metrics, ledger }
    }

    fn is_own(&self, run: &Run) -> bool {
        self.rule.concerns(run)
            && !self.earlier_rules.iter().any(|it| it.keeps_from_later_rules(run))
    }

    /// Never returns.
    pub async fn run(self) {
        tokio::join!(self.keep_scrubbing(), self.keep_rechecking(), self.keep_voters_informed());
    }

    fn ledger(&self) -> MutexGuard<'_, Ledger> {
        self.ledger.lock().unwrap_or_else(PoisonError::into_inner)
    }

    async fn keep_scrubbing(&self) {
        let (mut saved, mut has_failed) = (None, false);
        loop {
            let kept = self.keep_ledger(&mut saved).await;
            // A place that is away must not have all its runs called damaged. One that is only full
            // must not stop the scrub before `status` has something to show.
            let may_go_on = kept.is_ok() || self.ledger().damaged.is_empty();
            let stepped = if may_go_on { self.step().await } else { Ok(false) };
            let failure = kept.as_ref().err().or(stepped.as_ref().err());
            if let Some(error) = failure {
                self.metrics.scrub_failures.fetch_add(1, Relaxed);
                if !has_failed {
                    tracing::error!("the scrub of {} is hindered: {error}", self.rule.runs);
                }
            }
            has_failed = failure.is_some();
            if !matches!(stepped, Ok(true)) {
                sleep(self.every).await;
            }
        }
    }

    /// Loads the ledger at first, and then saves its changes.
    async fn keep_ledger(&self, saved: &mut Option<Ledger>) -> Result<(), Error> {
        let store = || Store::open(Place::parse(&self.rule.archive[0])?, self.client.timeout());
        let layout = Layout::of_rule(&self.rule.runs);
        let key = layout.ledger();
        if saved.is_none() {
            let loaded = saved.insert(ledgers::load::<Ledger>(&store()?, &key).await?).clone();
            let mut ledger = self.ledger();
            *ledger = Ledger { damaged: &ledger.damaged | &loaded.damaged, ..loaded };
        }
        let ledger = self.ledger().clone();
        if saved.as_ref() != Some(&ledger) {
            ledgers::save(&store()?, (&layout, &key), &ledger).await?;
            *saved = Some(ledger);
        }
        Ok(())
    }

    /// Returns whether there was a run to read.
    async fn step(&self) -> Result<bool, Error> {
        let mut ledger = self.ledger().clone();
        let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64();
        let since = (now - ledger.began_at).abs();
        let is_due = since.is_nan() || since >= self.rule.scrub_every.as_secs_f64();
        if !ledger.is_in_a_pass && !is_due || ledger.damaged.len() >= MAX_DAMAGED {
            return Ok(false);
        }
        let next = self.next_run(ledger.after.take()).await?;
        if let Some(run) = &next {
            let recorded = self.client.run_state(run.clone()).await?.archive.map(|it| it.place);
            for place in BTreeSet::from_iter(recorded.iter().chain(self.rule.scrubbed_places())) {
                self.examine(&ArchiveAt { run: run.clone(), place: place.clone() }, false).await?;
            }
            self.metrics.scrubbed_runs.fetch_add(1, Relaxed);
        }
        let mut ledger = self.ledger();
        if !ledger.is_in_a_pass && next.is_some() {
            ledger.began_at = now;
        }
        (ledger.is_in_a_pass, ledger.after) = (next.is_some(), next);
        Ok(ledger.is_in_a_pass)
    }

    async fn next_run(&self, mut after: Option<Run>) -> Result<Option<Run>, Error> {
        loop {
            after =
                self.client.evicted_run(&self.rule.fixed_prefix(), after).await?.map(|it| it.run);
            if after.as_ref().is_none_or(|run| self.is_own(run)) {
                return Ok(after);
            }
        }
    }

    /// Returns whether the archive fails. It fails itself only if the cluster does.
    async fn examine(&self, archive: &ArchiveAt, is_shown: bool) -> Result<bool, Error> {
        let (places, state) =
            (self.rule.scrubbed_places(), self.client.run_state(archive.run.clone()).await?);
        // The steps see to the places of a run that the cluster has.
        if !state.summary.stage.is_freed() {
            self.ledger().damaged.remove(archive);
            return Ok(false);
        }
        let mut checked = check(&self.client, archive, places, self.rule.risks()).await;
        // Readers do not yet turn to it, as when an earlier release has evicted the run.
        if let Some(recorded) = state.archive.filter(|it| it.run == archive.run)
            && checked.is_ok()
            && places.contains(&archive.place)
            && recorded.at_each_place().all(|it| it.place != archive.place)
        {
            checked = self.mend(archive).await;
        }
        match &checked {
            Err(Error::Cluster(error)) => return Err(error.clone().into()),
            Err(error) => {
                if self.ledger().damaged.insert(archive.clone()) {
                    tracing::error!("the archive of {} fails its scrub: {error}", archive.run);
                }
            }
            Ok(()) => {
                if self.ledger().damaged.remove(archive) | is_shown {
                    tracing::info!("the archive of {} no longer fails its scrub", archive.run);
                    self.client.note_archive(archive.clone(), false).await?;
                }
            }
        }
        Ok(checked.is_err())
    }

    async fn mend(&self, ArchiveAt { run, place }: &ArchiveAt) -> Result<(), Error> {
        let (place, progress) =
            (existing(&self.client, place).await?, self.metrics.progress.clone());
        add_place(&self.client, run, (&place, self.rule.risks()), progress).await
    }

    /// It also takes over the findings that only `status` has, so that they go once they are mended.
    async fn keep_rechecking(&self) {
        let mut failing_since = BTreeMap::<ArchiveAt, Instant>::new();
        loop {
            let (began, status) = (Instant::now(), self.client.status().await);
            let mut shown =
                BTreeSet::from_iter(status.into_iter().flat_map(|it| it.damaged_archives));
            shown.retain(|it| self.is_own(&it.run));
            let (all, earlier) =
                (&self.ledger().damaged | &shown, std::mem::take(&mut failing_since));
            for archive in all {
                let mut since = earlier.get(&archive).copied().unwrap_or(began);
                if since.elapsed() >= MEND_AFTER
                    && self.rule.scrubbed_places().contains(&archive.place)
                {
                    if let Err(error) = self.mend(&archive).await {
                        tracing::error!("the archive of {} is not mended: {error}", archive.run);
                    }
                    since = Instant::now();
                }
                // After an error, the next round asks the cluster again.
                if self.examine(&archive, shown.contains(&archive)).await.unwrap_or(true) {
                    failing_since.insert(archive, since);
                }
            }
            sleep(self.every.max(began.elapsed() * RECHECK_SHARE)).await;
        }
    }

    async fn keep_voters_informed(&self) {
        loop {
            if let Ok(status) = self.client.status().await {
                let shown = &status.damaged_archives;
                let unshown = self.ledger().damaged.iter().find(|it| !shown.contains(it)).cloned();
                self.metrics.damaged_archives.store(shown.len() as u64, Relaxed);
                if let Some(archive) = unshown {
                    // The next round tells it again.
                    let _ = self.client.note_archive(archive, true).await;
                }
            }
            sleep(self.every).await;
        }
    }
}
