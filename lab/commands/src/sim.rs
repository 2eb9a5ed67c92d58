//! `sim`, and `bench --fabric sim`.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::PathBuf;
use std::sync::{Mutex, PoisonError};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use chunkcast_console::{BadInput, output};
use chunkcast_sim::{
    Costs, Crash, Disaster, Hazards, Layers, Transport, draw, draw_hazards, for_each_seed,
    transport_of, try_disaster, try_layers, try_seed,
};
use chunkcast_testbed::bench::Outcome;
use chunkcast_workload::Workload;
use indicatif::ProgressBar;
use serde::Serialize;

use crate::bench;

const DEBUGGING: &str = "\
To see what happened in one seed:
  chunkcast sim --seed 17 --history 17.jsonl
  CHUNKCAST_LOG=debug chunkcast sim --seed 17 2> 17.log    # info: faults and leaders; trace: packets
  chunkcast sim --seed 17 --print > 17.toml                # edit it, and run it with bench --fabric sim --costs fixed";

#[derive(clap::Args)]
#[command(after_help = DEBUGGING)]
pub struct Sim {
    /// How many seeds to run
    #[arg(long, default_value_t = 100)]
    seeds: u32,
    /// The first of them
    #[arg(long, default_value_t = 0)]
    from: u32,
    /// How many run at once [default: one for each core]
    #[arg(long)]
    jobs: Option<std::num::NonZeroUsize>,
    /// Run only this seed, and print its whole report
    #[arg(long, conflicts_with_all = ["seeds", "from", "jobs"])]
    seed: Option<u32>,
    /// Record that seed's calls and faults here, for `chunkcast check`
    #[arg(long, value_name = "FILE", requires = "seed")]
    history: Option<PathBuf>,
    /// Print that seed's workload file instead of running it
    #[arg(long, requires = "seed", conflicts_with = "history")]
    print: bool,
    /// Draw disasters, from which a simulated operator brings the cluster back with `recover`
    #[arg(long, conflicts_with_all = ["history", "print"])]
    disasters: bool,
    /// Draw files, series, followers, groups and `tier` together, on the real client
    #[arg(long, conflicts_with_all = ["history", "print", "disasters"])]
    layers: bool,
}

#[derive(Default, Serialize)]
struct Totals {
    seeds: u64,
    #[serde(flatten)]
    counts: BTreeMap<&'static str, u64>,
    /// The first thing that went wrong, by seed.
    failed: BTreeMap<u64, String>,
}

/// What one seed has done, and the first thing that went wrong.
type Tried = Result<(Vec<(&'static str, u64)>, Option<String>), Crash>;

fn try_faults(seed: u64) -> Tried {
    let report = try_seed(seed)?;
    let faults = report.timeline.iter().map(|tick| tick.faults.len() as u64).sum();
    let counts = vec![("faults", faults), ("acked", report.acked), ("reads", report.reads)];
    Ok((counts, report.first_violations.first().map(ToString::to_string)))
}

fn try_recoveries(seed: u64) -> Tried {
    let Disaster { breaches, successors, forced, acknowledged, orders, excused } =
        try_disaster(seed)?;
    let counts = vec![
        ("successors", successors),
        ("forced", forced),
        ("acked", acknowledged),
        ("orders", orders),
        ("excused", excused),
    ];
    Ok((counts, breaches.first().map(ToString::to_string)))
}

fn try_upper_layers(seed: u64) -> Tried {
    let Layers { breaches, faults, acknowledged, reads, redeliveries, cut_short, .. } =
        try_layers(seed)?;
    let counts = vec![
        ("faults", faults),
        ("acked", acknowledged),
        ("reads", reads),
        ("redeliveries", redeliveries),
        ("cut_short", cut_short),
    ];
    Ok((counts, breaches.first().map(ToString::to_string)))
}

impl Sim {
    pub fn run(self, json: bool) -> Result<()> {
        let Some(seed) = self.seed.map(u64::from).filter(|_| !self.disasters && !self.layers)
        else {
            return self.run_many(json);
        };
        let (workload, transport) = (draw(seed), transport_of(seed));
        let hazards = draw_hazards(seed);
        if !self.print {
            return bench::conclude(
                &simulate(&workload, transport, hazards, Costs::fixed(), self.history)?,
                json,
                "",
            );
        }
        let transport = format!("{transport:?}").to_lowercase();
        output::write(format_args!(
            "# Drawn with --transport {transport}.\n# Only `sim --seed` adds its {hazards:?}\n{}",
            workload.to_toml()
        ))
    }

    fn run_many(self, json: bool) -> Result<()> {
        let jobs = self.jobs.or(std::thread::available_parallelism().ok()).map_or(1, usize::from);
        let (from, seeds) = self.seed.map_or((self.from, self.seeds), |seed| (seed, 1));
        let (started, bar) = (Instant::now(), ProgressBar::new(seeds.into()));
        let (from, totals) = (u64::from(from), Mutex::new(Totals::default()));
        let (flag, try_one): (_, fn(u64) -> Tried) = match self {
            Sim { disasters: true, .. } => (" --disasters", try_recoveries),
            Sim { layers: true, .. } => (" --layers", try_upper_layers),
            _ => ("", try_faults),
        };
        for_each_seed(from..from + u64::from(seeds), jobs, |seed| {
            let tried = try_one(seed);
            let (counts, failure) = tried.unwrap_or_else(|crash| (Vec::new(), Some(crash)));
            let mut totals = totals.lock().unwrap_or_else(PoisonError::into_inner);
            totals.seeds += 1;
            counts
                .into_iter()
                .for_each(|(name, count)| *totals.counts.entry(name).or_default() += count);
            if let Some(failure) = failure {
                bar.suspend(|| output::note(format_args!("seed {seed}: {failure}")));
                totals.failed.insert(seed, failure);
            }
            bar.inc(1);
        });
        bar.finish_and_clear();
        let totals = totals.into_inner().unwrap_or_else(PoisonError::into_inner);
        let Totals { seeds, counts, failed } = &totals;
        let count = |name| counts.get(name).copied().unwrap_or(0);
        let trouble = match self.disasters {
            true => format!("{} recoveries", count("successors")),
            false => format!("{} faults", count("faults")),
        };
        let unit = if self.layers { "files and frames" } else { "chunks" };
        let checked = if self.disasters { "orders" } else { "reads" };
        let printed = match json {
            true => output::json(&totals),
            false => output::line(format_args!(
                "{} of {seeds} seeds passed in {:.0} s: {trouble}, {} {unit} acknowledged, {} {checked}.",
                seeds - failed.len() as u64,
                started.elapsed().as_secs_f64(),
                count("acked"),
                count(checked),
            )),
        };
        let first = failed.keys().next().copied().unwrap_or_default();
        ensure!(
            failed.is_empty(),
            "seeds failed; see one with `chunkcast sim{flag} --seed {first}`"
        );
        printed
    }
}

/// The costs that `--costs` names.
pub fn costs(name: &str) -> Result<Costs, BadInput> {
    let read = || std::fs::read_to_string(name).map_err(|why| why.to_string())?.parse();
    match name {
        "fitted" => Ok(Costs::fitted()),
        "fixed" => Ok(Costs::fixed()),
        _ => read().map_err(|why| BadInput(format!("cannot use the costs in {name}: {why}"))),
    }
}

pub fn simulate(
    workload: &Workload,
    transport: Transport,
    hazards: Hazards,
    costs: Costs,
    history_file: Option<PathBuf>,
) -> Result<Outcome> {
    if workload.disk.discard || workload.readers.one_server {
        let why = "the simulator has no disk.discard or readers.one_server; use --fabric multicast";
        return Err(BadInput(why.into()).into());
    }
    let create = |path: PathBuf| {
        File::create(&path).with_context(|| format!("cannot create the history {}", path.display()))
    };
    let history_file = history_file.map(create).transpose()?;
    let (servers, seconds) = (workload.cluster.servers, workload.duration_s);
    output::note(format_args!("Simulating {servers} servers under {seconds} s of load"));
    let (report, history) = chunkcast_sim::run_at_costs(workload, transport, hazards, costs)?;
    if let Some(file) = history_file {
        history.write(file).context("cannot write the history")?;
    }
    Ok(Outcome { incidents: Vec::new(), report })
}
