//! Deciding which runs to archive and evict, and keeping that work going.
//!
//! The clock decides only when a step is taken. What makes a step safe is in the step itself.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};

use chunkcast_archive::Place;
use chunkcast_client::{Archived, Client, ClusterStatus, Run, RunStage, RunSummary};
use chunkcast_wire::{REPLICAS, Space};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use crate::policy::Rule;
use crate::{Error, Metrics, Policy};

/// For each rule and kind of step, so that an archive that hangs holds up no other.
const MAX_STEPS_AT_ONCE: usize = 4;
/// The pause after a run's failure doubles, up to so many times that between surveys.
const MAX_PAUSE_FACTOR: u32 = 16;

/// After an outage, writers get one over this of `archive_after` to show that their runs go on.
const RETURN_SHARE: u32 = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    Archive,
    Evict,
}

/// A run that the cluster still holds.
struct Candidate {
    summary: RunSummary,
    rule: usize,
    /// Since its last commit.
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

pub struct Tier {
    client: Client,
    policy: Policy,
    metrics: Arc<Metrics>,
    /// As of the last survey, oldest first.
    candidates: Vec<Candidate>,
    /// What must yet be evicted for the cluster's fullness, counting each chunk once.
    excess_bytes: u64,
    /// The cluster has passed the upper mark, and not yet the lower.
    is_freeing: bool,
    /// Since when every survey has found the cluster able to take writes.
    writable_since: Option<Instant>,
    /// How long that was at the last survey. `None` if the cluster was full.
    writable_for: Option<Duration>,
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
            candidates: Vec::new(),
            excess_bytes: 0,
            is_freeing: false,
            writable_since: None,
            writable_for: None,
            jobs: BTreeMap::new(),
            running: JoinSet::new(),
            failures: BTreeMap::new(),
        }
    }

    /// Returns only if the key is refused. It may be dropped at any moment.
    pub async fn run(mut self) -> chunkcast_client::Error {
        use chunkcast_client::Error::{Denied, Stopped};
        loop {
            match self.survey().await {
                Ok(()) => _ = self.metrics.surveys.fetch_add(1, Relaxed),
                Err(error @ (Denied | Stopped)) => return error,
                Err(error) => {
                    tracing::warn!("the runs cannot be listed: {error}");
                    self.candidates.clear();
                    self.writable_since = None;
                }
            }
            let survey_at = Instant::now() + self.policy.every;
            loop {
                self.start_steps();
                let ended = tokio::select! {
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
        // Read first, so that a slow survey makes no run look idle.
        let (now, began_at, mut found) = (SystemTime::now(), Instant::now(), BTreeMap::new());
        for (number, rule) in self.policy.rules.iter().enumerate() {
            for summary in runs_of(&self.client, rule).await? {
                let last = summary.last_commit.map_or(SystemTime::UNIX_EPOCH, SystemTime::from);
                let age = now.duration_since(last).unwrap_or_default();
                found.entry(summary.run.clone()).or_insert(Candidate {
                    summary,
                    rule: number,
                    age,
                });
            }
        }
        self.failures.retain(|run, _| found.contains_key(run));
        self.candidates = found.into_values().collect();
        self.candidates.sort_by_key(|it| std::cmp::Reverse(it.age));

        let status = self.client.status().await?;
        self.writable_since =
            takes_writes(&status).then(|| self.writable_since.unwrap_or_else(Instant::now));
        self.writable_for = self.writable_since.map(|since| began_at - since);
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

    fn due_step(&self, Candidate { summary, rule, age }: &Candidate) -> Option<Step> {
        let rule = &self.policy.rules[*rule];
        let [youngest, oldest] = [self.candidates.last(), self.candidates.first()]
            .map(|it| it.map_or(*age, |it| it.age));
        match summary.stage {
            RunStage::Open if has_ended(rule, *age, youngest..oldest, self.writable_for) => {
                Some(Step::Archive)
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
            let (run, place) = (run.clone(), self.policy.rules[rule].archive.clone());
            self.running.spawn(async move {
                let outcome = take_step(step, &client, &run, &place, &metrics).await;
                (run, outcome)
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
/// But a full cluster must give up some run, so the oldest goes by the clock alone.
fn has_ended(
    rule: &Rule,
    age: Duration,
    all_ages: Range<Duration>,
    writable_for: Option<Duration>,
) -> bool {
    age >= rule.archive_after
        && match writable_for {
            Some(span) => span >= rule.archive_after / RETURN_SHARE,
            None => age - all_ages.start >= rule.archive_after || age == all_ages.end,
        }
}

fn spaces(status: &ClusterStatus) -> impl Iterator<Item = Space> {
    let serving = status.servers.iter().filter(|it| it.up && it.member.takes_writes());
    serving.filter_map(|it| it.space)
}

fn takes_writes(status: &ClusterStatus) -> bool {
    !status.log_is_full && spaces(status).filter(|it| !it.is_full()).count() >= REPLICAS
}

async fn take_step(
    step: Step,
    client: &Client,
    run: &Run,
    place: &str,
    metrics: &Metrics,
) -> Result<Archived, Error> {
    let has_own = !matches!(
        crate::own_archive(client, run).await,
        Err(Error::NotArchived(_) | Error::ArchivedWithin { .. })
    );
    if !has_own {
        let place = Place::parse(place)?;
        // It would be made on whatever disk lies beneath a file system that is not mounted.
        if let Place::Folder(root) = place.clone()
            && !tokio::task::spawn_blocking(move || root.is_dir()).await.unwrap_or(false)
        {
            return Err(chunkcast_archive::Error::Missing(place.to_string()).into());
        }
        crate::archive(client, run, &place, metrics.progress.clone()).await?;
    }
    match step {
        Step::Archive => crate::own_archive(client, run).await,
        Step::Evict => crate::evict(client, run).await,
    }
}

/// Those of the rule's runs that have chunks in the cluster.
async fn runs_of(client: &Client, rule: &Rule) -> Result<Vec<RunSummary>, chunkcast_client::Error> {
    let (mut outer, mut found) = (vec![None], Vec::new());
    for name in rule.names() {
        found.clear();
        for within in outer {
            if name != "*" {
                if let Ok(run) = Run::new(&[within.as_ref().map_or("", Run::prefix), name].concat())
                {
                    found.push(client.run_state(run).await?.summary);
                }
                continue;
            }
            let mut after = None;
            loop {
                let page = match client.runs(within.clone(), after).await {
                    Err(chunkcast_client::Error::Retired) => break,
                    page => page?,
                };
                found.extend(page.runs.into_iter().filter(|it| it.chunks > 0));
                after = page.next;
                if after.is_none() {
                    break;
                }
            }
        }
        found.retain(|it| it.chunks > 0);
        outer = found.iter().map(|it| Some(it.run.clone())).collect();
    }
    Ok(found)
}

/// How many bytes of chunks must go for the cluster to be no fuller than `share`.
fn bytes_above(status: &ClusterStatus, share: f64) -> u64 {
    excess(spaces(status), share).max(status.log_is_full.into())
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
            has_ended(
                rule,
                seconds(age),
                seconds(youngest)..seconds(950),
                writable_for.map(seconds),
            )
        };
        assert!(has_ended(100, 100, Some(10)) && !has_ended(99, 0, Some(900)));
        assert!(!has_ended(900, 900, Some(9)), "the cluster is only just back");
        assert!(!has_ended(900, 890, None) && has_ended(900, 800, None), "it is full");
        assert!(has_ended(950, 890, None), "it is full of runs that were open");
    }

    #[test]
    fn a_cluster_is_too_full_as_a_whole_or_if_no_three_servers_have_room() {
        let space = |free_bytes| Space { capacity_bytes: 1000, free_bytes, filling_bytes_per_s: 0 };
        for (free, expected) in [([600; 4], 0), ([200; 4], 400), ([1000, 1000, 100, 0], 400)] {
            assert_eq!(excess(free.into_iter().map(space), 0.5), expected);
        }
    }
}
