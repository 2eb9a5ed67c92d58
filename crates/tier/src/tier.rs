//! Deciding which runs to archive and evict, and keeping that work going.
//!
//! The clock decides only when a step is taken. What makes a step safe is in the step itself.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};

use chunkcast_client::{Archived, Client, ClusterStatus, KnownHolds, Run, RunStage, RunSummary};
use chunkcast_wire::{REPLICAS, ServerStatus, Space};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use crate::policy::Rule;
use crate::scrubbing::Scrubber;
use crate::steps::{Step, take_step};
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
    /// Since its last commit, or if it is open, since its last hold if that is later.
    age: Duration,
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
    /// The start of the last survey.
    until: Instant,
    is_full: bool,
    /// The log's. An outage between two surveys shows as an election.
    term: u64,
}

pub struct Tier {
    client: Client,
    policy: Policy,
    metrics: Arc<Metrics>,
    /// The last survey in which a client held each open run, or one within it.
    held_at: BTreeMap<Run, Instant>,
    /// As of the last survey. They take no writes, so they count as held until their doubt has ended.
    doubtful: BTreeSet<Run>,
    /// The last survey has heard of every connected client's holds.
    knows_holds: bool,
    /// As of the last survey, oldest first.
    candidates: Vec<Candidate>,
    /// What must yet be evicted for the cluster's fullness, counting each chunk once.
    excess_bytes: u64,
    /// The cluster has passed the upper mark, and not yet the lower.
    is_freeing: bool,
    /// `None` during an outage.
    service: Option<Service>,
    /// When each run that has no time of commit was first seen so.
    undated: BTreeMap<Run, Instant>,
    jobs: BTreeMap<Run, Job>,
    running: JoinSet<(Run, Result<Archived, Error>)>,
    failures: BTreeMap<Run, Failure>,
}

impl Tier {
    pub fn new(client: Client, policy: Policy, metrics: Arc<Metrics>) -> Tier {
        Tier {
            client,
            policy,
            metrics,
            held_at: BTreeMap::new(),
            doubtful: BTreeSet::new(),
            knows_holds: false,
            candidates: Vec::new(),
            excess_bytes: 0,
            is_freeing: false,
            service: None,
            undated: BTreeMap::new(),
            jobs: BTreeMap::new(),
            running: JoinSet::new(),
            failures: BTreeMap::new(),
        }
    }

    /// Returns only if the key is refused. It may be dropped at any moment.
    pub async fn run(mut self) -> chunkcast_client::Error {
        use chunkcast_client::Error::{Denied, Stopped};
        let (mut survey_at, mut scrubbers) = (Instant::now(), JoinSet::new());
        let rules = self.policy.rules.iter().enumerate();
        for (number, _) in rules.filter(|(_, rule)| !rule.scrub_every.is_zero()) {
            let (client, metrics) = (self.client.clone(), self.metrics.clone());
            scrubbers.spawn(Scrubber::new(client, &self.policy, number, metrics).run());
        }
        loop {
            match self.survey(survey_at).await {
                Ok(()) => _ = self.metrics.surveys.fetch_add(1, Relaxed),
                Err(error @ (Denied | Stopped)) => return error,
                Err(error) => {
                    tracing::warn!("the runs cannot be listed: {error}");
                    self.candidates.clear();
                    self.service = None;
                }
            }
            survey_at = Instant::now() + self.policy.every;
            loop {
                self.start_steps();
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

    async fn survey(&mut self, due_at: Instant) -> Result<(), chunkcast_client::Error> {
        // Read first, so that a slow survey makes no run look idle.
        let (now, began_at, mut found) = (SystemTime::now(), Instant::now(), BTreeMap::new());
        let mut doubtful = BTreeSet::new();
        for (number, rule) in self.policy.rules.iter().enumerate() {
            let own = runs_of(&self.client, rule).await?;
            doubtful.extend(own.doubtful);
            for summary in own.summaries {
                let age = match summary.last_commit {
                    Some(last) => now.duration_since(last.into()).unwrap_or_default(),
                    None => began_at - *self.undated.entry(summary.run.clone()).or_insert(began_at),
                };
                found.entry(summary.run.clone()).or_insert(Candidate {
                    summary,
                    rule: number,
                    age,
                });
            }
        }
        self.failures.retain(|run, _| found.contains_key(run));
        self.undated
            .retain(|run, _| found.get(run).is_some_and(|it| it.summary.last_commit.is_none()));
        self.candidates = found.into_values().collect();
        let status = self.client.status().await?;
        let were_doubtful = std::mem::replace(&mut self.doubtful, doubtful);
        self.held_at.extend(were_doubtful.into_iter().map(|run| (run, Instant::now())));
        self.heed_holds(&status, began_at).await;
        self.candidates.sort_by_key(|it| std::cmp::Reverse(it.age));

        // Nor is anything known of a time in which this process was paused.
        let unbroken = self.service.filter(|it| {
            it.term == status.term && began_at.saturating_duration_since(due_at) <= MAX_LATENESS
        });
        let (since, term) = (unbroken.map_or_else(Instant::now, |it| it.since), status.term);
        self.service =
            is_full(&status).map(|is_full| Service { since, until: began_at, is_full, term });
        let mark =
            if self.is_freeing { self.policy.evict_down_to } else { self.policy.evict_above };
        self.is_freeing = bytes_above(&status, mark) > 0;
        let excess =
            if self.is_freeing { bytes_above(&status, self.policy.evict_down_to) } else { 0 };
        let under_way = self.jobs.values().filter(|it| it.step == Step::Evict).map(|it| it.bytes);
        self.excess_bytes = excess.saturating_sub(under_way.sum());

        let due = self.candidates.iter().filter(|it| self.due_step(it) == Some(Step::Archive));
        let overdue =
            |it: &Candidate| it.age.saturating_sub(self.policy.rules[it.rule].archive_after);
        let running = self.jobs.values().map(|it| it.began_at.elapsed());
        let longest = due.clone().map(overdue).chain(running).max().unwrap_or_default();
        self.metrics.overdue_seconds.store(longest.as_secs(), Relaxed);
        self.metrics.due_bytes.store(due.map(|it| it.summary.bytes).sum(), Relaxed);
        Ok(())
    }

    /// An open run ages from the end of its last hold, so that a client that restarts finds it open.
    async fn heed_holds(&mut self, status: &ClusterStatus, now: Instant) {
        let KnownHolds { holds, is_complete } = self.client.holds(status, "").await;
        let (earlier, mut held_runs) = (std::mem::take(&mut self.held_at), 0);
        for Candidate { summary: RunSummary { run, stage, .. }, rule, age } in &mut self.candidates
        {
            let held_at = holds.protects(run).then_some(now).or(earlier.get(run).copied());
            if let (RunStage::Open, Some(at)) = (*stage, held_at) {
                held_runs += u64::from(at == now && *age >= self.policy.rules[*rule].archive_after);
                *age = (now - at).min(*age);
                self.held_at.insert(run.clone(), at);
            }
        }
        self.knows_holds = is_complete;
        self.metrics.held_runs.store(held_runs, Relaxed);
    }

    fn due_step(&self, Candidate { summary, rule, age }: &Candidate) -> Option<Step> {
        let rule = &self.policy.rules[*rule];
        let [youngest, oldest] = [self.candidates.last(), self.candidates.first()]
            .map(|it| it.map_or(*age, |it| it.age));
        match summary.stage {
            RunStage::Open => {
                let Service { since, until, is_full, .. } = self.service?;
                let is_free = self.knows_holds && self.held_at.get(&summary.run) != Some(&until);
                (is_free
                    && has_ended(rule, *age, until - since, is_full.then_some(youngest..oldest)))
                .then_some(Step::Archive)
            }
            RunStage::Sealed => Some(Step::Archive),
            RunStage::Archived if *age >= rule.evict_after || self.excess_bytes > 0 => {
                Some(Step::Evict)
            }
            _ => None,
        }
    }

    fn start_steps(&mut self) {
        let now = Instant::now();
        for candidate in &self.candidates {
            let (run, rule, bytes) =
                (&candidate.summary.run, candidate.rule, candidate.summary.bytes);
            let is_paused = self.failures.get(run).is_some_and(|it| now < it.retry_at);
            if is_paused || self.jobs.contains_key(run) {
                continue;
            }
            let Some(step) = self.due_step(candidate) else {
                self.failures.remove(run);
                continue;
            };
            let alike = self.jobs.values().filter(|it| (it.step, it.rule) == (step, rule));
            if alike.count() >= MAX_STEPS_AT_ONCE {
                continue;
            }
            if step == Step::Evict {
                self.excess_bytes = self.excess_bytes.saturating_sub(bytes);
            }
            self.jobs.insert(run.clone(), Job { step, rule, bytes, began_at: now });
            let (client, metrics) = (self.client.clone(), self.metrics.clone());
            let (seen, rule) = (candidate.summary.clone(), self.policy.rules[rule].clone());
            self.running.spawn(async move {
                let outcome = take_step(step, &client, &seen, &rule, &metrics).await;
                (seen.run, outcome)
            });
        }
        self.metrics.failing_runs.store(self.failures.len() as u64, Relaxed);
    }

    fn on_ended(&mut self, run: Run, outcome: Result<Archived, Error>) {
        let Job { step, bytes, .. } = self.jobs.remove(&run).expect("each step has its job");
        let stage = match (step, outcome) {
            (Step::Archive, Ok(Archived { place, .. })) => {
                tracing::info!(bytes, "{run} is archived at {place}");
                self.metrics.archived_runs.fetch_add(1, Relaxed);
                RunStage::Archived
            }
            (Step::Evict, Ok(_)) => {
                tracing::info!(bytes, "{run} is evicted");
                self.metrics.evicted_runs.fetch_add(1, Relaxed);
                self.metrics.evicted_bytes.fetch_add(bytes, Relaxed);
                RunStage::Evicted
            }
            // The next survey judges it afresh.
            (_, Err(Error::InUse)) => return self.candidates.retain(|it| it.summary.run != run),
            (_, Err(error)) => {
                tracing::error!(?step, "{run} stays in the cluster: {error}");
                self.metrics.failures.fetch_add(1, Relaxed);
                let every = self.policy.every;
                let pause = self.failures.get(&run).map_or(every, |it| it.pause * 2);
                let pause = pause.min(every * MAX_PAUSE_FACTOR);
                self.failures.insert(run, Failure { pause, retry_at: Instant::now() + pause });
                return;
            }
        };
        self.failures.remove(&run);
        if let Some(candidate) = self.candidates.iter_mut().find(|it| it.summary.run == run) {
            candidate.summary.stage = stage;
        }
    }
}

/// A run also has no commits while the cluster is down or full, and its writers then hold frames for it.
/// But a full cluster must give up some run, so of the ages of all its runs, the oldest goes.
fn has_ended(
    rule: &Rule,
    age: Duration,
    in_service_for: Duration,
    if_full: Option<Range<Duration>>,
) -> bool {
    age >= rule.archive_after
        && in_service_for >= rule.archive_after / RETURN_SHARE
        && if_full.is_none_or(|all| age - all.start >= rule.archive_after || age == all.end)
}

fn members(status: &ClusterStatus) -> impl Iterator<Item = &ServerStatus> {
    status.servers.iter().filter(|it| !it.member.draining)
}

fn space_of(server: &ServerStatus) -> Option<Space> {
    server.space.filter(|_| server.up && !server.member.fenced)
}

/// `None` in an outage: the cluster takes no writes, and may only be short of servers.
fn is_full(status: &ClusterStatus) -> Option<bool> {
    let is_open = status.leader.is_some() && status.custody.history.awaited.is_empty();
    let are_full = are_full(&Vec::from_iter(members(status).map(space_of)));
    are_full.filter(|_| is_open).map(|it| it || status.log_is_full)
}

fn are_full(servers: &[Option<Space>]) -> Option<bool> {
    let heard = servers.iter().flatten().count();
    let full = servers.iter().flatten().filter(|it| it.is_full()).count();
    if heard - full >= REPLICAS {
        return Some(false);
    }
    (heard >= REPLICAS && servers.len() - full < REPLICAS).then_some(true)
}

/// How many bytes of chunks must go for the cluster to be no fuller than `share`. A server that is
/// away may be an empty one, and counts so until the cluster gives it up.
fn bytes_above(status: &ClusterStatus, share: f64) -> u64 {
    let heard = Vec::from_iter(members(status).filter_map(space_of));
    if heard.len() < REPLICAS {
        return 0;
    }
    let empty = Space { free_bytes: heard[0].capacity_bytes, ..heard[0] };
    let counted = members(status).filter(|it| !it.member.fenced);
    excess(counted.map(|it| space_of(it).unwrap_or(empty)), share).max(status.log_is_full.into())
}

/// A write needs room on three servers, so two empty ones among full ones do not help.
fn excess(servers: impl Iterator<Item = Space>, share: f64) -> u64 {
    let above =
        |it: Space| (it.capacity_bytes as f64 * (1.0 - share) - it.free_bytes as f64) as i64;
    let mut above = Vec::from_iter(servers.map(above));
    above.sort_unstable();
    let of_all = above.iter().fold(0, |sum: i64, it| sum.saturating_add(*it)) / REPLICAS as i64;
    of_all.max(above.get(REPLICAS - 1).copied().unwrap_or(0)).max(0) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_is_not_sealed_for_a_pause_that_the_cluster_has_forced() {
        let policy = "[[rule]]\nruns = '*'\narchive = 'tape'\narchive_after_s = 100";
        let rule = &Policy::parse(policy, "/".as_ref()).unwrap().rules[0];
        let has_ended = |age, youngest, writable_for: Option<u64>| {
            let seconds = Duration::from_secs;
            let if_full = writable_for.is_none().then(|| seconds(youngest)..seconds(950));
            has_ended(rule, seconds(age), seconds(writable_for.unwrap_or(10)), if_full)
        };
        assert!(has_ended(100, 100, Some(10)) && !has_ended(99, 0, Some(900)));
        assert!(!has_ended(900, 900, Some(9)), "the cluster is only just back");
        assert!(!has_ended(900, 890, None) && has_ended(900, 800, None), "it is full");
        assert!(has_ended(950, 890, None), "it is full of runs that were open");
    }

    #[test]
    fn servers_that_are_away_do_not_make_a_cluster_full() {
        let space = |free_bytes| {
            Some(Space { capacity_bytes: 1 << 40, free_bytes, filling_bytes_per_s: 0 })
        };
        let (free, full) = (space(1 << 40), space(0));
        assert_eq!(are_full(&[free, free, None]), None);
        assert_eq!(are_full(&[None; 7]), None);
        assert_eq!(are_full(&[free, free, full, None]), None);
        assert_eq!(are_full(&[free, free, free, None]), Some(false));
        assert_eq!(are_full(&[free, full, full, None]), Some(true));
    }

    #[test]
    fn a_cluster_is_too_full_as_a_whole_or_if_no_three_servers_have_room() {
        let space = |free_bytes| Space { capacity_bytes: 1000, free_bytes, filling_bytes_per_s: 0 };
        for (free, expected) in [([600; 4], 0), ([200; 4], 400), ([1000, 1000, 100, 0], 400)] {
            assert_eq!(excess(free.into_iter().map(space), 0.5), expected);
        }
    }
}
