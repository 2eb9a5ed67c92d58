//! Compares ways to get rid of whole runs: our table, and the two that the fjall library offers.
//!
//! `cargo run --release -p chunkcast-disk --example clear_range -- FOLDER MILLIONS METHOD`
//!
//! It fills 64 interleaved runs, and then removes them all while 10,000 rows a second are written
//! to another run and a reader looks up new keys, as a voter's thread does. The methods are
//!
//! - `table`: [`Table::clear_and_commit`];
//! - `drop-range`: fjall, dropping the files that lie within a run, with a compaction filter for the rest;
//! - `keyspaces`: fjall, with a keyspace for each run.

use std::error::Error;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use chunkcast_disk::{Disk, RealDisk, Table, prefix_range};
use fjall::compaction::filter::{
    CompactionFilter, CompactionFilterResult, Context, Factory, ItemAccessor, Verdict,
};
use fjall::config::{PartitioningPolicy, PinningPolicy};
use fjall::{AbstractTree, Database, Keyspace, KeyspaceCreateOptions, PersistMode};

const RUNS: u64 = 64;
const NEW_RUN: u64 = RUNS;
const ROWS_PER_COMMIT: u64 = 1 << 15;
const WATCH_FOR: Duration = Duration::from_secs(30);

static RETIRED: AtomicBool = AtomicBool::new(false);

fn prefix(run: u64) -> String {
    if run == NEW_RUN { "det31a/".into() } else { format!("det{run:02}/") }
}

fn key(run: u64, index: u64) -> Vec<u8> {
    format!("{}{index:010}", prefix(run)).into_bytes()
}

enum Method {
    Table(Arc<dyn Table>),
    DropRange(Database, Keyspace),
    Keyspaces(Database, Vec<Keyspace>),
}

struct DropRetired;

impl CompactionFilter for DropRetired {
    fn filter_item(&mut self, item: ItemAccessor<'_>, _: &Context) -> CompactionFilterResult {
        let retired = RETIRED.load(Relaxed) && !item.key().starts_with(b"det31a/");
        Ok(if retired { Verdict::Destroy } else { Verdict::Keep })
    }
}

impl Factory for DropRetired {
    fn name(&self) -> &str {
        "retired"
    }

    fn make_filter(&self, _: &Context) -> Box<dyn CompactionFilter> {
        Box::new(DropRetired)
    }
}

impl Method {
    fn open(folder: &Path, name: &str) -> Result<Method, Box<dyn Error>> {
        if name == "table" {
            return Ok(Method::Table(RealDisk::open(folder)?.table("t", 512 << 20)?));
        }
        // As the first format of the voters' table was set up.
        let database = Database::builder(folder)
            .cache_size(256 << 20)
            .worker_threads(3)
            .with_compaction_filter_factories(Arc::new(|_| Some(Arc::new(DropRetired))))
            .open()?;
        let keyspace = |name: &str, memtable_bytes| {
            database.keyspace(name, || {
                KeyspaceCreateOptions::default()
                    .max_memtable_size(memtable_bytes)
                    .filter_block_partitioning_policy(PartitioningPolicy::new([false, true]))
                    .index_block_partitioning_policy(PartitioningPolicy::new([false, true]))
                    .filter_block_pinning_policy(PinningPolicy::new([true, false]))
                    .index_block_pinning_policy(PinningPolicy::new([true, false]))
            })
        };
        match name {
            "drop-range" => Ok(Method::DropRange(database.clone(), keyspace("rows", 64 << 20)?)),
            "keyspaces" => {
                let all = (0..=RUNS).map(|run| keyspace(&format!("run{run}"), 4 << 20));
                Ok(Method::Keyspaces(database.clone(), all.collect::<Result<_, _>>()?))
            }
            _ => Err("the methods are table, drop-range and keyspaces".into()),
        }
    }

    fn keyspace(&self, run: u64) -> (&Database, &Keyspace) {
        match self {
            Method::Table(_) => unreachable!("only fjall has keyspaces"),
            Method::DropRange(database, rows) => (database, rows),
            Method::Keyspaces(database, all) => (database, &all[run as usize]),
        }
    }

    fn commit(&self, rows: impl Iterator<Item = (u64, u64)>) {
        let rows =
            rows.map(|(run, index)| (run, key(run, index), rand::random::<[u8; 47]>().to_vec()));
        if let Method::Table(table) = self {
            return table.commit(rows.map(|(_, key, value)| (key, Some(value))).collect()).unwrap();
        }
        let mut batch = self.keyspace(0).0.batch().durability(Some(PersistMode::SyncData));
        rows.for_each(|(run, key, value)| batch.insert(self.keyspace(run).1, key, value));
        batch.commit().unwrap();
    }

    fn has(&self, run: u64, key: &[u8]) -> bool {
        match self {
            Method::Table(table) => table.get(key).unwrap().is_some(),
            _ => self.keyspace(run).1.get(key).unwrap().is_some(),
        }
    }

    fn remove(&self, run: u64) {
        let keys = prefix_range(prefix(run).as_bytes());
        match self {
            Method::Table(table) => table.clear_and_commit(&[keys], Vec::new()).unwrap(),
            Method::DropRange(_, rows) => rows.tree.drop_range(keys).unwrap(),
            Method::Keyspaces(_, all) => all[run as usize].clear().unwrap(),
        }
    }
}

fn megabytes(path: &Path) -> f64 {
    use std::os::unix::fs::MetadataExt;
    match path.read_dir() {
        Ok(entries) => entries.flatten().map(|entry| megabytes(&entry.path())).sum(),
        Err(_) => path.metadata().map_or(0.0, |file| file.blocks() as f64 * 512e-6),
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let [_, folder, millions, name] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("give a folder, how many million rows, and a method".into());
    };
    let (folder, total) = (Path::new(folder), millions.parse::<u64>()? * 1_000_000);
    let method = Method::open(folder, name)?;
    let start = Instant::now();
    for first in (0..total).step_by(ROWS_PER_COMMIT as usize) {
        method.commit((first..first + ROWS_PER_COMMIT).map(|row| (row % RUNS, row / RUNS)));
    }
    println!("{name}: filled in {:.1?}; {:.0} MB", start.elapsed(), megabytes(folder));

    let start = Instant::now();
    let mut slowest = Duration::ZERO;
    std::thread::scope(|scope| {
        scope.spawn(|| {
            RETIRED.store(true, Relaxed);
            (0..RUNS).for_each(|run| method.remove(run));
            println!("{name}: removed in {:.1?}", start.elapsed());
        });
        scope.spawn(|| {
            for first in (0..).step_by(2500).take_while(|_| start.elapsed() < WATCH_FOR) {
                method.commit((first..first + 2500).map(|index| (NEW_RUN, index)));
                std::thread::sleep(Duration::from_millis(250));
            }
            println!("{name}: {:.0} MB after {WATCH_FOR:?}", megabytes(folder));
            // Enough to fill a memtable, which is when fjall lets go of dropped files.
            for first in (1..=48).map(|commit| commit << 20) {
                method.commit((first..first + ROWS_PER_COMMIT).map(|index| (NEW_RUN, index)));
            }
        });
        while start.elapsed() < WATCH_FOR + Duration::from_secs(10) {
            let asked = Instant::now();
            assert!(!method.has(NEW_RUN, &key(NEW_RUN, 1 << 30)));
            slowest = slowest.max(asked.elapsed());
            std::thread::sleep(Duration::from_micros(100));
        }
    });
    let left = megabytes(folder);
    println!("{name}: {left:.0} MB with 100 MB of new rows; the slowest lookup took {slowest:.1?}");
    Ok(())
}
