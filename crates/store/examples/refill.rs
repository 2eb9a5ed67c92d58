//! One store with limited space, through its life cycle: fill it, retire a run, fill it again, and
//! then write run after run while the oldest are retired.
//!
//! `cargo run --release -p chunkcast-store --example refill -- FOLDER`

use std::collections::{HashMap, VecDeque};
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use chunkcast_disk::RealDisk;
use chunkcast_store::{Done, Failure, Job, Store, StoreConfig, Workers, assembler};
use chunkcast_wire::{Chunk, ChunkId, ClusterId, Digest, Holder, Placement, Record, Run, ServerId};
use clap::Parser;
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};

/// A store that has written nothing for this long has come to rest, and is full if it refuses chunks.
const QUIET: Duration = Duration::from_millis(700);

#[derive(Parser)]
struct Options {
    /// The store goes in a temporary folder within this one.
    folder: PathBuf,
    #[arg(long, default_value_t = 3.5)]
    disk_gb: f64,
    /// Each chunk has one of these sizes, drawn at random.
    #[arg(long, value_delimiter = ',', default_value = "4000000,4000000,4000000,4000000,1200000")]
    sizes: Vec<usize>,
    /// How many runs are written at once.
    #[arg(long, default_value_t = 3)]
    runs: usize,
    /// Give each chunk a directory of its own within its run.
    #[arg(long)]
    nested: bool,
    /// In the steady state, runs are retired to keep the payload below this share of the space.
    #[arg(long, default_value_t = 0.7)]
    fullness: f64,
    /// In the steady state, this share of the chunks is freed singly, as a spare's copy is.
    #[arg(long, default_value_t = 0.02)]
    spare_share: f64,
    /// How many times the steady state writes the whole space.
    #[arg(long, default_value_t = 3.0)]
    refills: f64,
    #[arg(long, default_value_t = 8)]
    in_flight: usize,
}

struct Bench {
    options: Options,
    workers: Workers,
    outcomes: mpsc::Receiver<(u64, Result<Done, Failure>)>,
    payloads: Vec<(Digest, Bytes)>,
    rng: SmallRng,
    next_tag: u64,
    /// The runs that are being written, and the bytes of all that are not retired.
    current: Vec<u64>,
    finished: VecDeque<u64>,
    run_bytes: HashMap<u64, u64>,
    live_bytes: u64,
    next_run: u64,
}

#[derive(Default)]
struct Phase {
    bytes: u64,
    disk_bytes: u64,
    took: Duration,
    waits: Vec<Duration>,
    refusals: u64,
}

impl Bench {
    fn submit(&mut self, job: Job) -> u64 {
        self.next_tag += 1;
        self.workers.submit(self.next_tag, job);
        self.next_tag
    }

    fn start_run(&mut self) -> u64 {
        self.next_run += 1;
        self.next_run
    }

    fn retire(&mut self, run: u64) -> u64 {
        self.submit(Job::Retire(Run::new(&format!("run{run}")).unwrap()));
        let bytes = self.run_bytes.remove(&run).unwrap_or(0);
        self.live_bytes -= bytes;
        bytes
    }

    fn start_chunk(&mut self) -> (u64, (Chunk, u64, Instant)) {
        let run = self.current[self.rng.random_range(0..self.current.len())];
        let (digest, bytes) = self.payloads[self.rng.random_range(0..self.payloads.len())].clone();
        let name = if self.options.nested { "/data" } else { "" };
        let id = ChunkId::new(&format!("run{run}/{}{name}", self.next_tag)).unwrap();
        let chunk = Chunk { id, digest, size: bytes.len() as u32 };
        (self.submit(Job::keep(chunk.clone(), bytes)), (chunk, run, Instant::now()))
    }

    /// Ends runs at random, and retires the oldest as the space requires.
    fn turn_over(&mut self, chunk_bytes: u32) {
        let limit = self.options.disk_gb * 1e9 * self.options.fullness;
        let usual_run_bytes = limit / (3 * self.options.runs) as f64;
        if self.rng.random_bool((f64::from(chunk_bytes) / usual_run_bytes).min(1.0)) {
            let (place, run) = (self.rng.random_range(0..self.current.len()), self.start_run());
            self.finished.push_back(std::mem::replace(&mut self.current[place], run));
        }
        while self.live_bytes as f64 > limit
            && let Some(run) = self.finished.pop_front()
        {
            self.retire(run);
        }
    }

    /// Writes until `goal` bytes are kept or the store stays full.
    fn write(&mut self, goal: u64, steady: bool) -> Phase {
        let holders = [1, 2, 3].map(|n| Holder { server: ServerId(n), incarnation: 1 });
        let placement = Placement { generation: 1, holders };
        let (start, disk_before) = (Instant::now(), self.workers.meter().bytes_written());
        let (mut phase, mut open) = (Phase::default(), HashMap::new());
        let (mut active_at, mut written) = (start, disk_before);
        loop {
            if self.workers.meter().bytes_written() != written {
                (active_at, written) = (Instant::now(), self.workers.meter().bytes_written());
            }
            let going = phase.bytes < goal && active_at.elapsed() < QUIET;
            while going && open.len() < self.options.in_flight {
                open.extend([self.start_chunk()]);
            }
            if open.is_empty() {
                phase.disk_bytes = self.workers.meter().bytes_written() - disk_before;
                return phase;
            }
            let (tag, outcome) = self.outcomes.recv().unwrap();
            let Some((chunk, run, since)) = open.remove(&tag) else { continue };
            if outcome == Err(Failure::Full) {
                phase.refusals += 1;
                self.submit(Job::Measure);
                std::thread::sleep(Duration::from_micros(200));
                continue;
            }
            outcome.unwrap();
            phase.waits.push(since.elapsed());
            phase.bytes += u64::from(chunk.size);
            phase.took = start.elapsed();
            let size = chunk.size;
            if steady && self.rng.random_bool(self.options.spare_share) {
                self.submit(Job::Free(chunk));
            } else if self.current.contains(&run) || self.finished.contains(&run) {
                *self.run_bytes.entry(run).or_default() += u64::from(size);
                self.live_bytes += u64::from(size);
                self.submit(Job::Note(Record::new(chunk, placement)));
            } else {
                self.submit(Job::Free(chunk));
            }
            if steady {
                self.turn_over(size);
            }
        }
    }

    /// How long the store goes on writing by itself, and how much.
    fn await_rest(&self) -> (Duration, u64) {
        let (start, meter) = (Instant::now(), self.workers.meter());
        let before = meter.bytes_written();
        let (mut took, mut written) = (Duration::ZERO, before);
        while start.elapsed() < took + QUIET {
            std::thread::sleep(Duration::from_millis(1));
            if meter.bytes_written() != written {
                (took, written) = (start.elapsed(), meter.bytes_written());
            }
        }
        (took, written - before)
    }
}

impl Phase {
    fn describe(mut self) -> String {
        self.waits.sort();
        let p99 = self.waits.get(self.waits.len() * 99 / 100).copied().unwrap_or_default();
        format!(
            "{:.0} MB/s, {:.2} bytes per byte, p99 {p99:.1?}, max {:.1?}",
            self.bytes as f64 / self.took.as_secs_f64() / 1e6,
            self.disk_bytes as f64 / self.bytes as f64,
            self.waits.last().copied().unwrap_or_default(),
        )
    }
}

fn main() {
    let options = Options::parse();
    let folder = tempfile::tempdir_in(&options.folder).unwrap();
    let capacity = (options.disk_gb * 1e9) as u64;
    let usual = StoreConfig::new(ClusterId(1), ServerId(1));
    let config = StoreConfig { capacity_bytes: Some(capacity), ..usual };
    let open =
        || Store::open(Arc::new(RealDisk::open(&folder).unwrap()), config.clone()).unwrap().0;
    let (sender, outcomes) = mpsc::channel();
    let mut rng = SmallRng::seed_from_u64(1);
    let payloads = Vec::from_iter(options.sizes.iter().map(|&size| {
        let mut random = vec![0; size];
        rng.fill_bytes(&mut random);
        let mut assembly = assembler()(size);
        assembly.put(0, &random);
        (Digest::of(&random), assembly.finish())
    }));
    let mut bench = Bench {
        workers: Workers::spawn(open(), move |tag, outcome| drop(sender.send((tag, outcome))))
            .unwrap(),
        outcomes,
        payloads,
        rng,
        next_tag: 0,
        current: (1..=options.runs as u64).collect(),
        finished: VecDeque::new(),
        run_bytes: HashMap::new(),
        live_bytes: 0,
        next_run: options.runs as u64,
        options,
    };

    let filled = bench.write(u64::MAX, false);
    let percent = |part: u64, whole: u64| 100.0 * part as f64 / whole as f64;
    println!(
        "fill: {:.1}% of the space is payload; {}",
        percent(filled.bytes, capacity),
        filled.describe()
    );

    bench.await_rest();
    let doomed = Vec::from_iter(bench.current.drain(..bench.options.runs.div_ceil(3)));
    let retired: u64 = doomed.iter().map(|&run| bench.retire(run)).sum();
    let (took, written) = bench.await_rest();
    println!(
        "retire a third: at rest after {took:.0?}, having written {:.2} MB",
        written as f64 / 1e6
    );

    for _ in doomed {
        let run = bench.start_run();
        bench.current.push(run);
    }
    let again = bench.write(u64::MAX, false);
    let (share, took) = (percent(again.bytes, retired), again.took);
    println!("refill: {share:.0}% of it in {took:.1?}; {}", again.describe());

    for run in std::mem::take(&mut bench.current) {
        bench.retire(run);
        let next = bench.start_run();
        bench.current.push(next);
    }
    bench.await_rest();
    let steady = bench.write((capacity as f64 * bench.options.refills) as u64, true);
    let refusals = steady.refusals;
    println!("steady: {refusals} refusals; {}", steady.describe());

    drop(bench);
    let start = Instant::now();
    let _reopened = open();
    println!("restart: {:.0?}", start.elapsed());
}
