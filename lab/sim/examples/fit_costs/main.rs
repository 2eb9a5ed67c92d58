//! Fits the simulator's processor costs to a build of chunkcast on this machine. It needs root, and 32 quiet cores.
//!
//! ```sh
//! cargo build --release
//! cargo run --release -p chunkcast-sim --example fit_costs -- --out lab/sim/costs/fitted.toml
//! ```
//!
//! Each load of `workloads/costs` runs on real processes, which tell how long their threads ran, and in
//! the simulator, which tells what work they did. The costs are those that explain the one by the other.
//! As a check, each load is also predicted by a fit that has not seen it.

mod real;

use std::collections::BTreeMap;
use std::error::Error;
use std::path::PathBuf;
use std::{fs, thread};

use chunkcast_sim::{CannotRun, Cost, Costs, Node, Work, count_work};
use chunkcast_workload::Workload;
use clap::Parser;
use serde::{Deserialize, Serialize};

/// No cost is fitted to a load whose name ends so.
const HELD_OUT: &str = "held-out";
/// The busy loads need so many. Without those, every thread is cold and asleep whenever it gets work, and
/// the fit charges a busy node for that too.
const CORES: u16 = 32;
/// A run that falls behind has not done the work that the simulator counts, and is made again.
const TRIES: usize = 4;
/// Cheaper work makes for more and smaller turns, so the work is counted again with each new fit.
const ROUNDS: usize = 3;
/// Some costs always come together, so no load can tell them apart. This much weight keeps them near
/// their proportions in the fixed costs.
const PRIOR_WEIGHT: f64 = 0.4;
/// A part that is less busy than this counts for less, since timers and noise are much of it.
const TELLING_CORES: f64 = 0.1;
/// These keep their built-in values. The loads' handshakes fall in the warm-up, so the example `costs`
/// of chunkcast-net times one. Control messages come in proportion to data, so totals cannot tell their
/// costs apart, and `journal/decisions/simulated-processors.md` fits them turn by turn. It also fits the
/// voters' own, at rates that no load here reaches. `fast-hosts.md` there times the serial parts of a run.
const MEASURED: [Cost; 12] = [
    Cost::Handshake,
    Cost::ControlByte,
    Cost::ControlItem,
    Cost::Offer,
    Cost::ControlOut,
    Cost::VoterTurn,
    Cost::VoterStreamWrite,
    Cost::VoterMessageByte,
    Cost::LogByteOut,
    Cost::Decision,
    Cost::SerialRun,
    Cost::SerialJoinedRun,
];
const DESCENT: (usize, f64) = (50_000, 0.01);

#[derive(Parser)]
struct Options {
    /// Write the costs here, for `chunkcast bench --fabric sim --costs`
    #[arg(long)]
    out: Option<PathBuf>,
    #[arg(long, default_value = "target/release/chunkcast")]
    binary: PathBuf,
    /// A folder of workloads, each at a fixed rate that this machine can carry
    #[arg(long, default_value = "workloads/costs")]
    loads: PathBuf,
    /// Each load runs so often, and the medians count
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..))]
    repeats: u8,
    /// Where the real servers keep their data, about 4 GB. On tmpfs, a byte costs several times as much
    #[arg(long, default_value = "/var/tmp")]
    dir: PathBuf,
    /// Keep the real runs in this file. Those that it has already are not made again
    #[arg(long)]
    runs: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Threads {
    /// An event loop and its lanes.
    Network,
    /// Those of a disk, or of a client's caller.
    Workers,
}

type Part = (Node, Threads);
/// The cores of each part, in each run of each load.
type Runs = BTreeMap<String, Vec<Vec<(Part, f64)>>>;

struct Load {
    name: String,
    file: PathBuf,
    workload: Workload,
    /// In each run.
    real_cores: BTreeMap<Part, Vec<f64>>,
}

/// One part under one load: its work in a second, and the cores that it really took.
struct Row<'a> {
    load: &'a str,
    part: Part,
    work: Work,
    real_cores: f64,
}

fn main() -> Result<(), Box<dyn Error>> {
    let options = Options::parse();
    let mut loads = Vec::new();
    for file in fs::read_dir(&options.loads)? {
        let file = file?.path();
        let name = file.file_stem().unwrap_or_default().to_string_lossy().into_owned();
        loads.push(Load {
            name,
            workload: Workload::load(&file, &[])?,
            file,
            real_cores: BTreeMap::new(),
        });
    }
    loads.sort_by_key(|load| (load.name.ends_with(HELD_OUT), load.name.clone()));
    measure_all(&options, &mut loads)?;
    let mut costs = Costs::fixed();
    for _ in 0..ROUNDS {
        costs = fit(&simulate_all(&loads, costs)?, HELD_OUT);
    }
    let rows = simulate_all(&loads, costs)?;
    println!("| Load | Node | Threads | Real cores | Simulated | Ratio |\n{}|", "|---".repeat(6));
    for Row { load, part: (node, threads), work, real_cores } in &rows {
        let cores = nanoseconds(work, &costs) / 1e9;
        let ratio = cores / real_cores;
        println!("| {load} | {node:?} | {threads:?} | {real_cores:.3} | {cores:.3} | {ratio:.2} |");
    }
    let mut text = String::from(
        "# Nanoseconds, as the example fit_costs found them.\n\
         # Simulated over real processor time, for each load by a fit that left it out:\n",
    );
    for Load { name, .. } in &loads {
        text += &format!("#   {:.2} {name}\n", predicted_share(&rows, name));
    }
    text += &costs.to_string();
    println!("\n{text}");
    Ok(options.out.map_or(Ok(()), |out| fs::write(out, text))?)
}

/// The loads take turns, so that a spell of other work on the machine spoils one run of each at most.
fn measure_all(options: &Options, loads: &mut [Load]) -> Result<(), Box<dyn Error>> {
    let mut runs = match options.runs.as_ref().filter(|file| file.exists()) {
        Some(file) => serde_json::from_slice(&fs::read(file)?)?,
        None => Runs::new(),
    };
    for repeat in 0..usize::from(options.repeats) {
        for Load { name, file, workload, real_cores } in &mut *loads {
            let own = runs.entry(name.clone()).or_default();
            if own.len() == repeat {
                eprintln!("Measuring {name}");
                let measure =
                    |_| real::measure(&options.binary, &options.dir, file, workload).transpose();
                let run = (0..TRIES).find_map(measure);
                own.push(Vec::from_iter(run.ok_or("this machine does not carry that load")??));
            }
            for &(part, cores) in &own[repeat] {
                real_cores.entry(part).or_default().push(cores);
            }
            if let Some(file) = &options.runs {
                fs::write(file, serde_json::to_vec(&runs)?)?;
            }
        }
    }
    Ok(())
}

fn predicted_share(rows: &[Row], load: &str) -> f64 {
    let (costs, own) = (fit(rows, load), || rows.iter().filter(|row| row.load == load));
    let cores: f64 = own().map(|row| nanoseconds(&row.work, &costs) / 1e9).sum();
    cores / own().map(|row| row.real_cores).sum::<f64>()
}

fn simulate_all(loads: &[Load], costs: Costs) -> Result<Vec<Row<'_>>, CannotRun> {
    thread::scope(|scope| {
        let runs = Vec::from_iter(loads.iter().map(|it| scope.spawn(move || simulate(it, costs))));
        let mut rows = Vec::new();
        for run in runs {
            rows.extend(run.join().expect("the simulator does not panic")?);
        }
        Ok(rows)
    })
}

fn simulate(load: &Load, costs: Costs) -> Result<Vec<Row<'_>>, CannotRun> {
    let mut workload = load.workload.clone();
    (workload.processors.cores, workload.processors.socket_kib) = (CORES, 16_384);
    let ledger = count_work(&workload, costs)?;
    let row = |(&part, runs): (&Part, &Vec<f64>)| {
        let mut all = ledger.get(&part.0)?.map(|count| count / workload.duration_s);
        // The real ones fall in the warm-up.
        all[Cost::Handshake as usize] = 0.0;
        let own = |cost| if threads_of(cost) == part.1 { all[cost as usize] } else { 0.0 };
        Some(Row {
            load: &load.name,
            part,
            work: Cost::ALL.map(own),
            real_cores: median(runs.clone()),
        })
    };
    // A simulated reader's caller does not check the bytes that it gets, and a real one does.
    let modelled = load.real_cores.iter().filter(|it| *it.0 != (Node::Reader, Threads::Workers));
    Ok(modelled.filter_map(row).collect())
}

fn median(mut values: Vec<f64>) -> f64 {
    values.sort_by(f64::total_cmp);
    values[values.len() / 2].midpoint(values[(values.len() - 1) / 2])
}

fn nanoseconds(work: &Work, costs: &Costs) -> f64 {
    work.iter().zip(&costs.0).map(|(count, ns)| count * ns).sum()
}

fn threads_of(cost: Cost) -> Threads {
    match cost {
        Cost::CallBatch
        | Cost::Call
        | Cost::PayloadByte
        | Cost::DiskBatch
        | Cost::DiskJob
        | Cost::DiskByte
        | Cost::DiskByteRead
        | Cost::LogWrite => Threads::Workers,
        _ => Threads::Network,
    }
}

/// Least squares of the logarithms, by gradient descent.
fn fit(rows: &[Row], left_out: &str) -> Costs {
    let (mut fixed, (steps, step)) = (Costs::fixed().0, DESCENT);
    // The fixed costs charge for applying claims wherever their bytes pass.
    fixed[Cost::LogByteIn as usize] = fixed[Cost::ChunkByte as usize];
    fixed[Cost::LaneJob as usize] = fixed[Cost::DatagramOut as usize];
    MEASURED.iter().for_each(|&it| fixed[it as usize] = Costs::fitted().0[it as usize]);
    let mut costs = Costs(fixed);
    for _ in 0..steps {
        let moved = Cost::ALL.map(|it| (costs.0[it as usize] / fixed[it as usize]).ln());
        let mean = moved.iter().sum::<f64>() / moved.len() as f64;
        let mut slopes = moved.map(|moved| PRIOR_WEIGHT * (moved - mean));
        for row in rows.iter().filter(|row| {
            !row.load.ends_with(HELD_OUT) && row.load != left_out && row.real_cores > 0.0
        }) {
            let ns = nanoseconds(&row.work, &costs).max(1.0);
            let weight = (row.real_cores / TELLING_CORES).min(1.0);
            let error = weight * (ns / 1e9 / row.real_cores).ln();
            for (at, slope) in slopes.iter_mut().enumerate() {
                *slope += error * row.work[at] * costs.0[at] / ns;
            }
        }
        MEASURED.iter().for_each(|&it| slopes[it as usize] = 0.0);
        costs.0.iter_mut().zip(slopes).for_each(|(ns, slope)| *ns *= (-step * slope).exp());
    }
    Costs(costs.0.map(|ns| format!("{ns:.2e}").parse().expect("a number that was just printed")))
}
