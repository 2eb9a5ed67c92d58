//! Reading the archives of evicted runs again, and having `status` show the damaged ones.
//!
//! The voters keep such findings only in memory. A rule's ledger keeps them for good, with how far its
//! scrub has come, and lies in the rule's own archive so that `tier` needs no disk.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, UNIX_EPOCH};

use chunkcast_archive::Error::Missing;
use chunkcast_archive::{Archive, Layout, Place, Source, Store};
use chunkcast_client::{ArchiveAt, Client, Run, RunStage};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::policy::Rule;
use crate::{Error, Metrics, Policy, Risks};

/// With so many findings the scrub goes no further until some are mended.
const MAX_DAMAGED: usize = 4096;
const MAX_LEDGER_BYTES: u64 = 16 << 20;
/// Damaged archives are read again for one over this of the time, at most.
const RECHECK_SHARE: u32 = 10;

/// Reads the whole archive of an evicted run. `others` are places that should have one too, and any
/// third place passes, since nothing is read from it any more.
pub async fn check(
    client: &Client,
    ArchiveAt { run, place }: &ArchiveAt,
    others: &[String],
    risks: Risks,
) -> Result<(), Error> {
    let state = client.run_state(run.clone()).await?;
    let is_evicted = state.summary.stage == RunStage::Evicted;
    let archive = match state.archive.filter(|it| is_evicted && it.run == *run) {
        Some(it) if it.place == *place => Archive::recorded_within(&it, client.timeout()).await?,
        Some(_) if others.contains(place) => {
            Archive::latest(Store::open(Place::parse(place)?, client.timeout())?, run).await?
        }
        _ => return Ok(()),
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
        if saved.is_none() {
            let loaded = saved.insert(load(&store()?, &layout).await?).clone();
            let mut ledger = self.ledger();
            *ledger = Ledger { damaged: &ledger.damaged | &loaded.damaged, ..loaded };
        }
        let ledger = self.ledger().clone();
        if saved.as_ref() != Some(&ledger) {
            save(&store()?, &layout, &ledger).await?;
            *saved = Some(ledger);
        }
        Ok(())
    }

    /// Returns whether there was a run to read.
    async fn step(&self) -> Result<bool, Error> {
        let mut ledger = self.ledger().clone();
        let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64();
        let is_due = (now - ledger.began_at).abs() >= self.rule.scrub_every.as_secs_f64();
        if !ledger.is_in_a_pass && !is_due || ledger.damaged.len() >= MAX_DAMAGED {
            return Ok(false);
        }
        let next = self.next_run(ledger.after.take()).await?;
        if let Some(run) = &next {
            let recorded = self.client.run_state(run.clone()).await?.archive.map(|it| it.place);
            // A rule with one place may have had another, where its earlier runs are.
            for place in BTreeSet::from_iter(recorded.iter().chain(self.rule.demanded_places())) {
                self.examine(ArchiveAt { run: run.clone(), place: place.clone() }).await?;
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

    /// Fails only if the cluster does.
    async fn examine(&self, archive: ArchiveAt) -> Result<(), Error> {
        let places = self.rule.demanded_places();
        match check(&self.client, &archive, places, self.rule.risks()).await {
            Err(error @ Error::Cluster(_)) => return Err(error),
            Err(error) => {
                if self.ledger().damaged.insert(archive.clone()) {
                    tracing::error!("the archive of {} fails its scrub: {error}", archive.run);
                }
            }
            Ok(()) => {
                if self.ledger().damaged.remove(&archive) {
                    tracing::info!("the archive of {} no longer fails its scrub", archive.run);
                    self.client.note_archive(&self.client.status().await?, archive, false).await;
                }
            }
        }
        Ok(())
    }

    async fn keep_rechecking(&self) {
        loop {
            let (began, damaged) = (Instant::now(), self.ledger().damaged.clone());
            for archive in damaged {
                // The next round asks the cluster again.
                let _ = self.examine(archive).await;
            }
            sleep(self.every.max(began.elapsed() * RECHECK_SHARE)).await;
        }
    }

    /// A finding that only the voters have is taken over, so that it is withdrawn once it is mended.
    async fn keep_voters_informed(&self) {
        loop {
            if let Ok(status) = self.client.status().await {
                let shown = &status.damaged_archives;
                let unshown = {
                    let damaged = &mut self.ledger().damaged;
                    damaged.extend(shown.iter().filter(|it| self.is_own(&it.run)).cloned());
                    damaged.iter().find(|it| !shown.contains(it)).cloned()
                };
                self.metrics.damaged_archives.store(shown.len() as u64, Relaxed);
                if let Some(archive) = unshown {
                    self.client.note_archive(&status, archive, true).await;
                }
            }
            sleep(self.every).await;
        }
    }
}

/// A ledger that is missing or damaged has the scrub begin again, which finds all that it said.
async fn load(store: &Store, layout: &Layout) -> Result<Ledger, Error> {
    match store.read(&layout.ledger(), 0..MAX_LEDGER_BYTES, Source::Any).await {
        Err(Missing(_)) => Ok(Ledger::default()),
        read => Ok(toml::from_str(&String::from_utf8_lossy(&read?.0)).unwrap_or_default()),
    }
}

async fn save(store: &Store, layout: &Layout, ledger: &Ledger) -> Result<(), Error> {
    let text = toml::to_string(ledger).expect("TOML has all of its types");
    let draft = store.create(layout, &layout.ledger(), text.len() as u64, true).await?;
    Ok(draft.append(vec![text.into()]).await?.commit().await?)
}
