//! The operator who makes room: reads back a share of each old run, and then retires it.

use std::collections::{BTreeSet, VecDeque};

use chunkcast_check::Outcome;
use chunkcast_wire::ChunkId;

use super::Action;
use crate::plan::Plan;
use crate::{MILLISECOND, Nanos, Workload, mix};

/// For each series of runs.
const MAX_OPEN_READS: usize = 8;
const RETRY_AFTER: Nanos = 100 * MILLISECOND;

/// A read of one of a run's chunks, or the run's retirement.
#[derive(Clone, Debug)]
pub(super) struct Order {
    pub id: ChunkId,
    pub action: Action,
    pub due: Nanos,
    series: u16,
    /// Whose chunk is read.
    writer: Option<u16>,
    run: u64,
    /// Whether it repeats a retirement that found no chunks. The series has moved on meanwhile.
    is_repeat: bool,
}

#[derive(Debug)]
pub(super) struct Operator {
    plan: Plan,
    pub load_end: Nanos,
    series: Vec<Series>,
    /// The runs that had no chunks when they were to be retired, as (next try, series, run). Their
    /// writers may only be late. Each run of the load is here at most once.
    empty_runs: BTreeSet<(Nanos, u16, u64)>,
}

/// The work on the oldest run of a series that is not yet retired.
#[derive(Debug)]
struct Series {
    run: u64,
    /// When the work may begin, or go on after a refusal.
    due: Nanos,
    /// The writers that have frames left to read.
    samples: VecDeque<Sample>,
    open_calls: usize,
}

/// Evenly spaced frames of one writer in one run.
#[derive(Debug)]
struct Sample {
    writer: u16,
    first_frame: u64,
    /// The next frame to read, counted from the first.
    position: f64,
    /// Unknown in a closed loop, where the first read that finds nothing ends the sample.
    frames: f64,
}

impl Operator {
    pub fn new(workload: &Workload) -> Operator {
        let plan = Plan::new(workload);
        let series = (0..plan.runs.count).map(|series| Series::new(&plan, series, 0)).collect();
        Operator { plan, load_end: workload.load_end_ns(), series, empty_runs: BTreeSet::new() }
    }

    pub fn next_due(&self) -> Option<Nanos> {
        self.earliest().map(|(due, _)| due).into_iter().chain(self.next_repeat()).min()
    }

    pub fn next(&mut self, now: Nanos) -> Option<Order> {
        if self.next_repeat().is_some_and(|due| due <= now) {
            let (due, series, run) = self.empty_runs.pop_first()?;
            return Some(Order { is_repeat: true, ..retirement(&self.plan, due, series, run) });
        }
        let (due, number) = self.earliest().filter(|&(due, _)| due <= now)?;
        let series = &mut self.series[usize::from(number)];
        series.open_calls += 1;
        let Some(mut sample) = series.samples.pop_front() else {
            return Some(retirement(&self.plan, due, number, series.run));
        };
        let id = self.plan.id(sample.writer, sample.first_frame + sample.position as u64);
        let writer = Some(sample.writer);
        sample.position += self.plan.runs.check_share.recip();
        if sample.position < sample.frames {
            series.samples.push_back(sample);
        }
        let run = series.run;
        Some(Order { id, action: Action::Get, due, series: number, writer, run, is_repeat: false })
    }

    pub fn answered(&mut self, now: Nanos, order: &Order, outcome: &Outcome) {
        let try_later = match outcome {
            Outcome::Retired | Outcome::Failed(_) => false,
            Outcome::NotFound => order.action == Action::Retire,
            _ => order.is_repeat,
        };
        if try_later {
            // The waits double, since the run may stay empty for ever.
            let wait = RETRY_AFTER.max(now - retirement_due(&self.plan, order.run));
            self.empty_runs.insert((now + wait, order.series, order.run));
        }
        if order.is_repeat {
            return;
        }
        let series = &mut self.series[usize::from(order.series)];
        series.open_calls -= 1;
        match (order.action, outcome) {
            // A run that has no chunks must not hold up the later ones.
            (Action::Retire, Outcome::Retired | Outcome::NotFound | Outcome::Failed(_)) => {
                *series = Series::new(&self.plan, order.series, series.run + 1);
            }
            (Action::Retire, _) => series.due = now + RETRY_AFTER,
            (_, Outcome::Read(_)) => {}
            _ if self.plan.is_open_loop() => {}
            _ => series.samples.retain(|sample| Some(sample.writer) != order.writer),
        }
    }

    fn next_repeat(&self) -> Option<Nanos> {
        self.empty_runs.first().map(|&(due, ..)| due).filter(|&due| due < self.load_end)
    }

    /// The series that can make a call soonest. A run is retired only once all its reads have ended.
    fn earliest(&self) -> Option<(Nanos, u16)> {
        let can_call = |series: &Series| {
            let limit = if series.samples.is_empty() { 1 } else { MAX_OPEN_READS };
            series.open_calls < limit && retirement_due(&self.plan, series.run) < self.load_end
        };
        let ready = (0..).zip(&self.series).filter(|(_, series)| can_call(series));
        ready.map(|(number, series)| (series.due, number)).min()
    }
}

impl Series {
    fn new(plan: &Plan, series: u16, run: u64) -> Series {
        let sample = |writer: u16| {
            let first_frame = plan.first_frame(writer, run);
            let phase = (mix(&[writer.into(), run]) >> 11) as f64 / (1u64 << 53) as f64;
            let frames = (plan.first_frame(writer, run + 1) - first_frame) as f64;
            let position = phase / plan.runs.check_share;
            (position < frames).then_some(Sample { writer, first_frame, position, frames })
        };
        let writers = (0..plan.writers.count).filter(|&writer| plan.series_of(writer) == series);
        let samples = writers.filter_map(sample).collect();
        Series { run, due: retirement_due(plan, run), samples, open_calls: 0 }
    }
}

fn retirement(plan: &Plan, due: Nanos, series: u16, run: u64) -> Order {
    let id = ChunkId::new(&plan.run_prefix(series, run)).expect("a short, plain name");
    Order { id, action: Action::Retire, due, series, writer: None, run, is_repeat: false }
}

/// A run is retired when `keep` newer ones have finished.
fn retirement_due(plan: &Plan, run: u64) -> Nanos {
    plan.run_start(run + 1 + u64::from(plan.runs.keep))
}
