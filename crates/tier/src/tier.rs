//! Deciding which runs to archive and evict, and keeping that work going.
//!
//! Time decides only when a step is taken. What makes a step safe is in the step itself.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};

use chunkcast_client::{Client, ClusterStatus, KnownHolds, Run, RunStage, RunSummary};
use chunkcast_wire::plant::{Flaw, planted};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use crate::fullness::{bytes_above, is_full};
use crate::quiet::{Interval, Keeper, Ledger, MAX_SAVED_SPELLS, Watch};
use crate::scrubbing::Scrubber;
use crate::steps::{Step, Work};
use crate::survey::runs_of;
use crate::{Error, Metrics, Policy};

/// For each rule and kind of step, so that an archive that hangs holds up no other.
const MAX_STEPS_AT_ONCE: usize = 4;
/// The pause after a run's failure doubles, up to so many times that between surveys.
const MAX_PAUSE_FACTOR: u32 = 16;

/// After an outage, writers get one over this of `archive_after` to show that their runs go on.
const RETURN_SHARE: u32 = 10;
/// A survey that begins later than this may have missed an outage.
const MAX_LATENESS: Duration = Duration::from_secs(2);

/// A run that the cluster still holds.
struct Candidate {
    summary: RunSummary,
    rule: usize,
    watch: Watch,
    /// Since its last commit.
    age: Duration,
    /// No run that can make room has gone longer without a commit or a hold.
    is_idlest: bool,
    /// This process has found it at every place of its rule.
    is_placed: bool,
    /// The places for which `status` names it.
    findings: BTreeSet<String>,
}

struct Job {
    step: Step,
    rule: usize,
    bytes: u64,
    began_at: Instant,
}

struct Failure {
    pause: Duration,
    retry_at: Instant,
}

/// A time in which every survey has found the cluster taking writes, or refusing them only for room.
#[derive(Clone, Copy)]
struct Service {
    since: Instant,
    /// The end of the last survey, and what that took.
    until: Instant,
    survey_took: Duration,
    is_full: bool,
    /// The log's. An outage between two surveys shows as an election.
    term: u64,
}

type Calendar = Box<dyn Fn() -> SystemTime + Send + Sync>;

pub struct Tier {
    client: Client,
    policy: Policy,
    metrics: Arc<Metrics>,
    calendar: Calendar,
    /// By rule.
    keepers: Vec<Keeper>,
    /// The last survey has heard of every connected client's holds.
    knows_holds: bool,
    has_surveyed: bool,
    /// As of the last survey that succeeded, oldest first.
    candidates: Vec<Candidate>,
    /// What must yet be evicted for the cluster's fullness, counting each chunk once.
    excess_bytes: u64,
    /// The cluster has passed the upper mark, and not yet the lower.
    is_freeing: bool,
    /// `None` during an outage.
    service: Option<Service>,
    jobs: BTreeMap<Run, Job>,
    running: JoinSet<(Run, Result<(), Error>)>,
    failures: BTreeMap<Run, Failure>,
}

impl Tier {
    pub fn new(client: Client, policy: Policy, metrics: Arc<Metrics>) -> Tier {
        Tier {
            client,
            policy,
            metrics,
            calendar: Box::new(SystemTime::now),
            keepers: Vec::new(),
            knows_holds: false,
            has_surveyed: false,
            candidates: Vec::new(),
            excess_bytes: 0,
            is_freeing: false,
            service: None,
            jobs: BTreeMap::new(),
            running: JoinSet::new(),
            failures: BTreeMap::new(),
        }
    }

    /// For a simulator.
    #[doc(hidden)]
    pub fn with_calendar(self, calendar: impl Fn() -> SystemTime + Send + Sync + 'static) -> Tier {
        Tier { calendar: Box::new(calendar), ..self }
    }

    /// Returns only if the key is refused. It may be dropped at any moment.
    pub async fn run(mut self) -> chunkcast_client::Error {
        use chunkcast_client::Error::{Denied, Stopped};
        let mut tasks = JoinSet::new();
        for (number, rule) in self.policy.rules.iter().enumerate() {
            let (keeper, keeping) = Keeper::new(&self.client, rule);
            self.keepers.push(keeper);
            tasks.spawn(keeping);
            if !rule.scrub_every.is_zero() {
                let (client, metrics) = (self.client.clone(), self.metrics.clone());
                tasks.spawn(Scrubber::new(client, &self.policy, number, metrics).run());
            }
        }
        loop {
            let surveyed = self.survey().await;
            match &surveyed {
                Ok(()) => _ = self.metrics.surveys.fetch_add(1, Relaxed),
                Err(error @ (Denied | Stopped)) => return error.clone(),
                Err(error) => {
                    tracing::warn!("the runs cannot be listed: {error}");
                    self.service = None;
                }
            }
            let survey_at = Instant::now() + self.policy.every;
            loop {
                if surveyed.is_ok() {
                    self.start_steps();
                }
                let ended = tokio::select! {
                    biased;
                    () = sleep_until(survey_at) => break,
                    Some(ended) = self.running.join_next() => ended,
                };
                match ended.expect("no step panics") {
                    (_, Err(Error::Cluster(Denied))) => return Denied,
                    (run, outcome) => self.on_ended(run, outcome),
                }
            }
        }
    }

    async fn survey(&mut self) -> Result<(), chunkcast_client::Error> {
        let (calendar, began_at, mut found) = ((self.calendar)(), Instant::now(), BTreeMap::new());
        for (number, rule) in self.policy.rules.iter().enumerate() {
            for summary in runs_of(&self.client, rule).await?.summaries {
                // A run may appear between two rules' listings, so only its name decides.
                if !self.policy.rules[..number].iter().any(|it| it.concerns(&summary.run)) {
                    found.insert(summary.run.clone(), (summary, number));
                }
            }
        }
        let status = self.client.status().await?;
        let KnownHolds { holds, is_complete } = self.client.holds(&status, "").await?;
        let now = Instant::now();
        let interval = self.note_service(&status, began_at, now);
        self.knows_holds = is_complete;
        self.failures.retain(|run, _| found.contains_key(run));

        let mut earlier =
            BTreeMap::from_iter(self.candidates.drain(..).map(|it| (it.summary.run.clone(), it)));
        let mut idlest = vec![None; self.policy.rules.len()];
        for (run, (summary, rule)) in found {
            let is_held = summary.stage == RunStage::Open && holds.protects(&run);
            let (watch, is_placed) = match earlier.remove(&run) {
                Some(Candidate { mut watch, is_placed, .. }) => {
                    watch.on_survey(now, &summary, is_held, interval);
                    (watch, is_placed)
                }
                None => (Watch::new(now, &summary, self.has_surveyed, is_held), false),
            };
            let by_calendar =
                summary.last_commit.and_then(|it| calendar.duration_since(it.into()).ok());
            let rank = (watch.idle_for(now, by_calendar), std::cmp::Reverse(summary.last_commit));
            idlest[rule] = idlest[rule].max((!is_held).then_some((rank, self.candidates.len())));
            let findings = status.damaged_archives.iter().filter(|it| it.run == run);
            let (findings, age) =
                (findings.map(|it| it.place.clone()).collect(), watch.age(now, by_calendar));
            self.candidates.push(Candidate {
                summary,
                rule,
                watch,
                age,
                is_idlest: false,
                is_placed,
                findings,
            });
        }
        // A rule whose idlest run cannot go yet, or fails to, holds up no other rule.
        idlest.sort();
        for (_, at) in idlest.into_iter().rev().flatten() {
            let it = &mut self.candidates[at];
            it.is_idlest = true;
            let is_due = it.summary.stage != RunStage::Open
                || it.watch.spell.in_service >= self.policy.rules[it.rule].archive_after;
            if is_due && !self.failures.contains_key(&it.summary.run) {
                break;
            }
        }
        self.has_surveyed = true;
        self.hand_spells_on(&status, interval);
        self.candidates.sort_by_key(|it| it.summary.last_commit);

        let mark =
            if self.is_freeing { self.policy.evict_down_to } else { self.policy.evict_above };
        self.is_freeing = bytes_above(&status, mark) > 0;
        let excess =
            if self.is_freeing { bytes_above(&status, self.policy.evict_down_to) } else { 0 };
        let under_way = self.jobs.values().filter(|it| it.step == Step::Evict).map(|it| it.bytes);
        self.excess_bytes = excess.saturating_sub(under_way.sum());
        self.update_gauges();
        Ok(())
    }

    /// Returns what counts of the time since the last survey.
    fn note_service(
        &mut self,
        status: &ClusterStatus,
        began_at: Instant,
        now: Instant,
    ) -> Interval {
        let (survey_took, term) = (now - began_at, status.term);
        // Nor is anything known of a time in which this process was paused, or got no answer.
        let unbroken = self.service.filter(|it| {
            it.term == term
                && now - it.until <= self.policy.every + 2 * it.survey_took + MAX_LATENESS
        });
        let since = unbroken.map_or(now, |it| it.since);
        self.service = is_full(status).map(|is_full| Service {
            since,
            until: now,
            survey_took,
            is_full,
            term,
        });
        unbroken.zip(self.service).map_or(Interval::default(), |(last, this)| Interval {
            length: now - last.until,
            was_full: last.is_full || this.is_full,
        })
    }

    /// Takes over the spells of an earlier `tier`, and leaves its own to the next. The candidates are still
    /// in order of name.
    fn hand_spells_on(&mut self, status: &ClusterStatus, interval: Interval) {
        let Some(founding) = status.custody.founding.map(|it| it.to_string()) else { return };
        for (number, keeper) in self.keepers.iter().enumerate() {
            if let Some((ledger, read_at)) =
                keeper.take_loaded().filter(|it| it.0.founding == founding)
            {
                let after = Interval { length: interval.length.min(read_at.elapsed()), ..interval };
                for saved in &ledger.spells {
                    if let Ok(at) =
                        self.candidates.binary_search_by_key(&&saved.run, |it| &it.summary.run)
                    {
                        self.candidates[at].watch.inherit(saved, after);
                    }
                }
            }
            let own = self.candidates.iter().filter(|it| it.rule == number);
            let spells = own.filter_map(|it| it.watch.saved(&it.summary)).take(MAX_SAVED_SPELLS);
            // A shorter one ends with the next survey anyway.
            if self.policy.rules[number].archive_after > self.policy.every {
                keeper.save_soon(Ledger { founding: founding.clone(), spells: spells.collect() });
            }
        }
    }

    fn update_gauges(&self) {
        let mut overdue =
            self.jobs.values().map(|it| it.began_at.elapsed()).max().unwrap_or_default();
        let (mut due_bytes, mut held_runs) = (0, 0);
        for it in &self.candidates {
            let (rule, step) = (&self.policy.rules[it.rule], self.due_step(it));
            held_runs += u64::from(it.watch.is_held && it.age >= rule.archive_after);
            due_bytes += if step == Some(Step::Archive) { it.summary.bytes } else { 0 };
            overdue = overdue.max(match (step, it.summary.stage) {
                (Some(Step::Archive), RunStage::Open) => {
                    it.watch.spell.with_room.saturating_sub(rule.archive_after)
                }
                (Some(Step::Archive), _) => it.age.saturating_sub(rule.archive_after),
                (Some(Step::Evict), _) => {
                    it.age.saturating_sub(rule.evict_after.max(rule.archive_after))
                }
                _ => Duration::ZERO,
            });
        }
        self.metrics.overdue_seconds.store(overdue.as_secs(), Relaxed);
        self.metrics.due_bytes.store(due_bytes, Relaxed);
        self.metrics.held_runs.store(held_runs, Relaxed);
    }

    fn due_step(&self, it: &Candidate) -> Option<Step> {
        let rule = &self.policy.rules[it.rule];
        match it.summary.stage {
            RunStage::Open => {
                let Service { since, until, is_full, .. } = self.service?;
                // A full cluster must give up some run, although all its writers may be waiting for room.
                let spell = it.watch.spell;
                let quiet_for =
                    if is_full && it.is_idlest { spell.in_service } else { spell.with_room };
                let quiet_for = if planted(Flaw::TierTrustsCalendars) { it.age } else { quiet_for };
                if it.watch.is_held || quiet_for < rule.archive_after {
                    return (!it.findings.is_empty()
                        && spell.in_service.is_zero()
                        && until > since)
                        .then_some(Step::Excuse);
                }
                let have_returned = until - since >= rule.archive_after / RETURN_SHARE;
                (self.knows_holds && have_returned).then_some(Step::Archive)
            }
            RunStage::Sealed => Some(Step::Archive),
            RunStage::Archived if it.age >= rule.evict_after || self.excess_bytes > 0 => {
                Some(Step::Evict)
            }
            RunStage::Archived if !it.is_placed || !it.findings.is_empty() => Some(Step::Complete),
            _ => None,
        }
    }

    fn start_steps(&mut self) {
        let (now, mut open) = (Instant::now(), BTreeMap::<_, usize>::new());
        self.jobs.values().for_each(|it| *open.entry((it.step, it.rule)).or_default() += 1);
        for candidate in &self.candidates {
            let (run, rule, bytes) =
                (&candidate.summary.run, candidate.rule, candidate.summary.bytes);
            let Some(step) = self.due_step(candidate) else {
                self.failures.remove(run);
                continue;
            };
            let alike = open.entry((step, rule)).or_default();
            let is_paused = || self.failures.get(run).is_some_and(|it| now < it.retry_at);
            if *alike >= MAX_STEPS_AT_ONCE || is_paused() || self.jobs.contains_key(run) {
                continue;
            }
            *alike += 1;
            if step == Step::Evict {
                self.excess_bytes = self.excess_bytes.saturating_sub(bytes);
            }
            self.jobs.insert(run.clone(), Job { step, rule, bytes, began_at: now });
            let (client, metrics) = (self.client.clone(), self.metrics.clone());
            let (seen, rule) = (candidate.summary.clone(), self.policy.rules[rule].clone());
            let findings = candidate.findings.clone();
            self.running.spawn(async move {
                let work =
                    Work { client: &client, seen: &seen, rule: &rule, metrics: &metrics, findings };
                let outcome = work.take(step).await;
                (seen.run, outcome)
            });
        }
        self.metrics.failing_runs.store(self.failures.len() as u64, Relaxed);
    }

    fn on_ended(&mut self, run: Run, outcome: Result<(), Error>) {
        let Job { step, bytes, rule, .. } = self.jobs.remove(&run).expect("each step has its job");
        let candidate = self.candidates.iter_mut().find(|it| it.summary.run == run);
        let stage = match (step, outcome) {
            (Step::Archive, Ok(())) => {
                let places = self.policy.rules[rule].archive.join(" and ");
                tracing::info!(bytes, "{run} is archived at {places}");
                self.metrics.archived_runs.fetch_add(1, Relaxed);
                RunStage::Archived
            }
            (Step::Evict, Ok(())) => {
                tracing::info!(bytes, "{run} is evicted");
                self.metrics.evicted_runs.fetch_add(1, Relaxed);
                self.metrics.evicted_bytes.fetch_add(bytes, Relaxed);
                RunStage::Evicted
            }
            (Step::Complete, Ok(())) => RunStage::Archived,
            (Step::Excuse, Ok(())) => RunStage::Open,
            (_, Err(Error::InUse)) => {
                return candidate.into_iter().for_each(|it| it.watch.on_refusal());
            }
            (_, Err(error)) => {
                tracing::error!(?step, "{run} stays in the cluster: {error}");
                self.metrics.failures.fetch_add(1, Relaxed);
                let every = self.policy.every;
                let pause = self.failures.get(&run).map_or(every, |it| it.pause * 2);
                let pause = pause.min(every * MAX_PAUSE_FACTOR);
                self.failures.insert(run, Failure { pause, retry_at: Instant::now() + pause });
                return candidate.into_iter().for_each(|it| it.is_placed = false);
            }
        };
        self.failures.remove(&run);
        if let Some(candidate) = candidate {
            candidate.summary.stage = candidate.summary.stage.max(stage);
            candidate.is_placed = stage != RunStage::Open;
            candidate.findings.clear();
        }
    }
}
