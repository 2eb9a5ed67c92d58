//! Stores that share one disk, each keeping and noting chunks as fast as it can, then restarting.
//!
//! `cargo run --release -p chunkcast-store --example ingest -- FOLDER`

use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use chunkcast_disk::{Access, Disk, RealDisk};
use chunkcast_store::{Done, Job, Store, StoreConfig, Workers, assembler};
use chunkcast_wire::{Chunk, ChunkId, ClusterId, Digest, Holder, Placement, Record, ServerId};
use clap::Parser;
use rand::RngCore;

#[derive(Parser)]
struct Options {
    /// The stores go in a temporary folder within this one.
    folder: PathBuf,
    #[arg(long, default_value_t = 6)]
    stores: usize,
    /// For each store.
    #[arg(long, default_value_t = 150)]
    chunks: u64,
    #[arg(long, default_value_t = 4 << 20)]
    size: usize,
    /// For each store.
    #[arg(long, default_value_t = 8)]
    in_flight: u64,
    #[arg(long, default_value_t = 3)]
    lanes: usize,
    /// Measure the disk instead: a direct write and a sync for each chunk, in a preallocated file.
    #[arg(long)]
    raw: bool,
}

#[derive(Default)]
struct Measured {
    keeps: Vec<Duration>,
    notes: Vec<Duration>,
    bytes_written: u64,
}

fn open(options: &Options, path: &Path) -> Store {
    let usual = StoreConfig::new(ClusterId(1), ServerId(1));
    let config = StoreConfig { write_lanes: options.lanes, ..usual };
    Store::open(Arc::new(RealDisk::open(path).unwrap()), config).unwrap().0
}

fn ingest(options: &Options, store: Store, bytes: &Bytes) -> (Measured, Option<Workers>) {
    let (sender, outcomes) = mpsc::channel();
    let workers =
        Workers::spawn(store, move |tag, outcome| sender.send((tag, outcome)).unwrap()).unwrap();
    let (digest, size) = (Digest::of(bytes), bytes.len() as u32);
    let chunk = |n| Chunk { id: ChunkId::new(&format!("run/{n}")).unwrap(), digest, size };
    let holders = [1, 2, 3].map(|n| Holder { server: ServerId(n), incarnation: 1 });
    let placement = Placement { generation: 1, holders };

    let mut measured = Measured::default();
    let mut since = std::collections::HashMap::new();
    let mut waiting = 0..options.chunks;
    loop {
        for n in waiting.by_ref().take(options.in_flight as usize - since.len()) {
            since.insert(n, Instant::now());
            workers.submit(n, Job::keep(chunk(n), bytes.clone()));
        }
        if since.is_empty() {
            return (
                Measured { bytes_written: workers.meter().bytes_written(), ..measured },
                Some(workers),
            );
        }
        let (n, outcome) = outcomes.recv().unwrap();
        let took = since.remove(&n).unwrap().elapsed();
        if let Done::Kept { .. } = outcome.unwrap() {
            measured.keeps.push(took);
            since.insert(n, Instant::now());
            workers.submit(n, Job::Note(Record::new(chunk(n), placement)));
        } else {
            measured.notes.push(took);
        }
    }
}

fn raw(options: &Options, path: &Path, bytes: &[u8]) -> Measured {
    let file = RealDisk::open(path).unwrap().open("raw", Access::Direct).unwrap();
    let bytes_written = options.chunks * bytes.len() as u64;
    file.allocate(bytes_written).unwrap();
    let write = |n| {
        let start = Instant::now();
        file.write_at(n * bytes.len() as u64, &[bytes]).and_then(|()| file.sync()).unwrap();
        start.elapsed()
    };
    Measured { keeps: (0..options.chunks).map(write).collect(), notes: Vec::new(), bytes_written }
}

fn percentiles(times: impl Iterator<Item = Duration>) -> String {
    let mut times = Vec::from_iter(times);
    times.sort();
    let at = |percent: usize| times.get(times.len() * percent / 100).copied().unwrap_or_default();
    format!("p50 {:.1?} p99 {:.1?}", at(50), at(99))
}

fn main() {
    let options = &Options::parse();
    let folder = tempfile::tempdir_in(&options.folder).unwrap();
    let paths = Vec::from_iter((0..options.stores).map(|n| folder.path().join(n.to_string())));
    let mut random = vec![0; options.size];
    rand::rng().fill_bytes(&mut random);
    let mut assembly = assembler()(options.size);
    assembly.put(0, &random);
    let bytes = &assembly.finish();

    let stores =
        Vec::from_iter(paths.iter().map(|path| (!options.raw).then(|| open(options, path))));
    let start = Instant::now();
    let (all, workers): (Vec<_>, Vec<_>) = std::thread::scope(|scope| {
        let threads = Vec::from_iter(paths.iter().zip(stores).map(|(path, store)| {
            scope.spawn(move || match store {
                Some(store) => ingest(options, store, bytes),
                None => (raw(options, path, bytes), None),
            })
        }));
        threads.into_iter().map(|thread| thread.join().unwrap()).unzip()
    });
    let seconds = start.elapsed().as_secs_f64();
    drop(workers);

    let start = Instant::now();
    let _reopened = (!options.raw).then(|| open(options, &paths[0]));
    let chunks = options.chunks as f64 * options.stores as f64;
    let payload = chunks * options.size as f64;
    println!(
        "{:.0} MB/s, {:.0} chunks/s, {:.3} bytes per byte; keep {}; note {}; restart {:.0?}",
        payload / seconds / 1e6,
        chunks / seconds,
        all.iter().map(|measured| measured.bytes_written).sum::<u64>() as f64 / payload,
        percentiles(all.iter().flat_map(|measured| measured.keeps.clone())),
        percentiles(all.iter().flat_map(|measured| measured.notes.clone())),
        start.elapsed(),
    );
}
