//! Runs congestion cases in the simulator, and prints how near each comes to what its links allow.
//!
//! ```sh
//! cargo run --release -p chunkcast-sim --example matrix
//! ```

use std::error::Error;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

use chunkcast_sim::{CannotRun, Transport, run};
use chunkcast_wire::{DATA_OVERHEAD_BYTES, REPLICAS};
use chunkcast_workload::{FaultKind, Host, Report, Target, Workload};
use clap::Parser;

#[derive(Parser)]
struct Options {
    /// Workload files, or folders of them
    #[arg(default_value = "workloads/congestion")]
    cases: Vec<PathBuf>,
    /// Each case runs with the seeds from 1 to this
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u64).range(1..))]
    seeds: u64,
    /// Leave out the comparison with three unicasts
    #[arg(long)]
    no_fanout: bool,
    /// Change a key of every case, like fabric.priority=false
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
}

struct Case {
    name: String,
    workload: Workload,
}

/// One run's figures.
struct Outcome {
    /// The goodput after the warm-up. The report's own figures include the cold start.
    steady_mb_s: f64,
    report: Report,
}

fn main() -> Result<(), Box<dyn Error>> {
    let options = Options::parse();
    let cases = load_cases(&options)?;
    let transports = [Transport::Multicast, Transport::Fanout];
    let transports = &transports[..if options.no_fanout { 1 } else { 2 }];
    let mut jobs = Vec::new();
    for case in &cases {
        for &transport in transports {
            jobs.extend((1..=options.seeds).map(|seed| (case, transport, seed)));
        }
    }
    let outcomes = in_parallel(&jobs, |&(case, by, seed)| measure(&case.workload, by, seed));
    let outcomes = outcomes.into_iter().collect::<Result<Vec<_>, _>>()?;

    println!(
        "| Case | Optimum, MB/s | MB/s | % of optimum | % of fanout | Longest wait, s \
         | Bytes a byte | Jain | Six wide, % | Messages a chunk | Violations |"
    );
    println!("{}|", "|---".repeat(11));
    let mut percents = Vec::new();
    for (case, outcomes) in cases.iter().zip(outcomes.chunks(jobs.len() / cases.len())) {
        let (multicast, fanout) = outcomes.split_at(options.seeds as usize);
        println!("| {} |", row(case, multicast, fanout).join(" | "));
        percents.extend(percent_of_optimum(&case.workload, multicast));
    }
    if let Some(worst) = percents.iter().copied().reduce(f64::min) {
        let mean = percents.iter().sum::<f64>() / percents.len() as f64;
        println!("\nFlat out: {mean:.0}% of the optimum on average, and {worst:.0}% at worst.");
    }
    Ok(())
}

fn load_cases(options: &Options) -> Result<Vec<Case>, Box<dyn Error>> {
    let mut paths = Vec::new();
    for path in &options.cases {
        if !path.is_dir() {
            paths.push(path.clone());
            continue;
        }
        let files = path.read_dir()?.map(|entry| Ok(entry?.path()));
        let mut files = files.collect::<std::io::Result<Vec<_>>>()?;
        files.sort();
        paths.extend(files.into_iter().filter(|file| file.extension() == Some("toml".as_ref())));
    }
    if paths.is_empty() {
        return Err("there are no workload files there".into());
    }
    let load = |path: &Path| {
        let name = path.file_stem().unwrap_or_default().to_string_lossy().into_owned();
        Ok(Case { name, workload: Workload::load(path, &options.set)? })
    };
    paths.iter().map(|path| load(path)).collect()
}

fn in_parallel<J: Sync, R: Send + Sync>(jobs: &[J], work: impl Fn(&J) -> R + Sync) -> Vec<R> {
    let results: Vec<OnceLock<R>> = jobs.iter().map(|_| OnceLock::new()).collect();
    let next = AtomicUsize::new(0);
    thread::scope(|scope| {
        for _ in 0..thread::available_parallelism().map_or(1, usize::from) {
            scope.spawn(|| {
                while let at = next.fetch_add(1, Ordering::Relaxed)
                    && let Some(job) = jobs.get(at)
                {
                    results[at].get_or_init(|| work(job));
                }
            });
        }
    });
    results.into_iter().filter_map(OnceLock::into_inner).collect()
}

fn measure(workload: &Workload, transport: Transport, seed: u64) -> Result<Outcome, CannotRun> {
    let (report, _) = run(&Workload { seed, warmup_s: 0.0, ..workload.clone() }, transport)?;
    let steady = workload.warmup_s - 1e-6..workload.duration_s - 1e-6;
    let ticks = report.timeline.iter().filter(|tick| steady.contains(&tick.at_s));
    let ticks: Vec<f64> = ticks.map(|tick| tick.goodput_mb_s).collect();
    Ok(Outcome { steady_mb_s: mean(&ticks, |&mb_s| mb_s), report })
}

/// Means of the seeds, but the worst seed's wait. A plus sign shows that some writes never settled.
fn row(case: &Case, ours: &[Outcome], fanout: &[Outcome]) -> Vec<String> {
    let of = |figure: fn(&Report) -> Option<f64>| {
        mean(ours, |it| figure(&it.report).unwrap_or(f64::NAN))
    };
    let whole = |value: Option<f64>| {
        value.filter(|value| value.is_finite()).map_or(String::new(), |value| format!("{value:.0}"))
    };
    let goodput = mean(ours, |it| it.steady_mb_s);
    let waits = ours.iter().filter_map(|it| Some(it.report.ack_ms?.max / 1e3));
    let unsettled = if ours.iter().any(|it| it.report.unsettled > 0) { "+" } else { "" };
    vec![
        case.name.clone(),
        format!("{:.1}", optimum_mb_s(&case.workload)),
        format!("{goodput:.1}"),
        whole(percent_of_optimum(&case.workload, ours)),
        whole(Some(100.0 * goodput / mean(fanout, |it| it.steady_mb_s))),
        format!("{:.2}{unsettled}", waits.fold(0.0, f64::max)),
        format!("{:.2}", of(|report| report.writer_bytes_per_byte)),
        format!("{:.2}", of(|report| report.writer_fairness)),
        whole(Some(100.0 - 100.0 * of(|report| report.narrowed_share))),
        whole(Some(of(|report| report.messages_per_decision))),
        ours.iter().map(|it| it.report.violations).sum::<u64>().to_string(),
    ]
}

/// An open loop offers less than the optimum, so it has no such figure.
fn percent_of_optimum(workload: &Workload, outcomes: &[Outcome]) -> Option<f64> {
    let goodput = mean(outcomes, |it| it.steady_mb_s);
    (workload.writers.chunks_per_s == 0.0).then(|| 100.0 * goodput / optimum_mb_s(workload))
}

/// The fluid ceiling: one copy on the writers' links and three on the servers', less headers and
/// random loss. It takes no account of reads, healing, processors or disks.
fn optimum_mb_s(workload: &Workload) -> f64 {
    let Workload { cluster, fabric, writers, faults, .. } = workload;
    let limit = |mbit: f64| if mbit > 0.0 { mbit } else { f64::INFINITY };
    let speed = |server: u16| {
        let aimed =
            faults.iter().filter(|it| it.target.0.contains(&Target::Host(Host::Server(server))));
        let factors = aimed.map(|fault| match fault.kind {
            FaultKind::Kill => 0.0,
            FaultKind::SlowLink => fault.factor,
            _ => 1.0,
        });
        factors.product::<f64>()
    };
    let (copies, racks) = (REPLICAS as f64, f64::from(cluster.racks));
    let ports = limit(fabric.server_link_mbit) * (0..cluster.servers).map(speed).sum::<f64>();
    // An uplink carries a chunk once, however many of its copies lie behind it.
    let uplinks = racks * limit(fabric.uplink_mbit) / racks.min(copies);
    let mbit = (f64::from(writers.count) * limit(fabric.writer_link_mbit))
        .min(ports / copies)
        .min(uplinks);
    let payload = 1.0 - DATA_OVERHEAD_BYTES as f64 / f64::from(fabric.mtu);
    mbit / 8.0 * payload * (1.0 - fabric.loss) * (1.0 - fabric.data_loss)
}

fn mean<T>(items: &[T], value: impl Fn(&T) -> f64) -> f64 {
    items.iter().map(value).sum::<f64>() / items.len() as f64
}
