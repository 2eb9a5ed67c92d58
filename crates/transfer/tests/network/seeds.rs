//! Runs a test once for each of several seeds, because a test that passes on one seed only is failing.
//!
//! `CHUNKCAST_SEEDS=20` runs seeds 1 to 20, and `CHUNKCAST_SEEDS=21..41` runs seeds 21 to 40.

use std::cell::Cell;
use std::ops::Range;
use std::panic::{RefUnwindSafe, catch_unwind};
use std::sync::{Condvar, Mutex};
use std::thread;

/// By default there is a seed for every this many cores, so that the suite takes about a minute.
const CORES_PER_SEED: usize = 4;

thread_local! {
    static SEED: Cell<u64> = const { Cell::new(1) };
}

/// How many seeds are running, of all tests together.
static RUNNING: Mutex<usize> = Mutex::new(0);
static ONE_ENDED: Condvar = Condvar::new();

/// The seed that this thread is running. Every `Setup` starts with it.
pub fn current() -> u64 {
    SEED.get()
}

/// For a test that draws `count` cases from each seed: the seeds of this thread's cases.
pub fn cases(count: u64) -> Range<u64> {
    (current() - 1) * count..current() * count
}

/// Runs `test` on every seed, and fails with the list of the seeds on which it failed.
pub fn for_each_seed(test: impl Fn() + Sync + RefUnwindSafe) {
    for_seeds(seeds(), test);
}

/// The same on given seeds, for a bug that few seeds show.
pub fn for_seeds(seeds: impl IntoIterator<Item = u64>, test: impl Fn() + Sync + RefUnwindSafe) {
    let failed: Vec<u64> = thread::scope(|scope| {
        let mut runs = Vec::new();
        for seed in seeds {
            let running = RUNNING.lock().unwrap();
            *ONE_ENDED.wait_while(running, |running| *running >= threads()).unwrap() += 1;
            let test = &test;
            let run = move || {
                SEED.set(seed);
                let passed = catch_unwind(test).is_ok();
                *RUNNING.lock().unwrap() -= 1;
                ONE_ENDED.notify_one();
                (!passed).then_some(seed)
            };
            let thread = thread::Builder::new().name(format!("seed {seed}"));
            runs.push(thread.spawn_scoped(scope, run).unwrap());
        }
        runs.into_iter().filter_map(|run| run.join().unwrap()).collect()
    });
    assert!(failed.is_empty(), "failed on seeds {failed:?}");
}

fn seeds() -> Range<u64> {
    let Ok(text) = std::env::var("CHUNKCAST_SEEDS") else {
        return 1..1 + threads().div_ceil(CORES_PER_SEED) as u64;
    };
    let number = |text: &str| text.parse::<u64>().expect("CHUNKCAST_SEEDS is COUNT or FIRST..END");
    let seeds = match text.split_once("..") {
        Some((first, end)) => number(first)..number(end),
        None => 1..1 + number(&text),
    };
    assert!(
        seeds.start > 0 && !seeds.is_empty(),
        "seeds count from 1, and a range leaves out its end"
    );
    seeds
}

fn threads() -> usize {
    let asked = std::env::var("RUST_TEST_THREADS").ok().and_then(|count| count.parse().ok());
    asked.unwrap_or_else(|| thread::available_parallelism().map_or(1, usize::from))
}
