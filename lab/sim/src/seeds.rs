//! Runs many drawn workloads side by side.

use std::any::Any;
use std::ops::Range;
use std::panic::catch_unwind;
use std::sync::Mutex;

use chunkcast_transfer::Transport;
use chunkcast_workload::Report;

use crate::{draw, draw_hazards, run_with};

/// A run that breaks a promise still has a report. This is for one that never got so far.
pub type Crash = String;

/// Tests name these seeds for what they once showed. So they get no grey faults, hard disks or chains,
/// which came later.
pub(crate) const PINNED_SEEDS: [u64; 6] =
    [4_004_514, 6_007_069, 7_600_782, 17_009_631, 22_001_164, 24_000_464];

fn network_lot(seed: u64) -> u64 {
    seed % if PINNED_SEEDS.contains(&seed) { 8 } else { 16 }
}

/// Most seeds use the default transport.
pub fn transport_of(seed: u64) -> Transport {
    match network_lot(seed) {
        5 if crate::GREY_SEEDS.contains(&seed) => Transport::Narrow,
        6 => Transport::Wide,
        7 => Transport::Fanout,
        13 | 15 => Transport::Forward,
        _ => Transport::Multicast,
    }
}

/// Whether the seed's fabric has multicast. A third of those with none leave writers to find that out.
pub(crate) fn has_multicast(seed: u64) -> bool {
    network_lot(seed) < 13
}

/// Runs the workload that `seed` draws. A panic in the code under test is a result like any other.
pub fn try_seed(seed: u64) -> Result<Report, Crash> {
    match catch_unwind(|| run_with(&draw(seed), transport_of(seed), draw_hazards(seed))) {
        Ok(outcome) => outcome.map(|(report, _)| report).map_err(|why| why.to_string()),
        Err(panic) => Err(crash_of(&panic)),
    }
}

pub(crate) fn crash_of(panic: &Box<dyn Any + Send>) -> Crash {
    let text = panic.downcast_ref::<String>().map(String::as_str);
    let text = text.or(panic.downcast_ref::<&str>().copied());
    format!("panicked: {}", text.unwrap_or("with no message"))
}

/// Calls `on_result` from any of the threads, in no fixed order.
pub fn try_seeds(
    seeds: Range<u64>,
    threads: usize,
    on_result: impl Fn(u64, Result<Report, Crash>) + Sync,
) {
    for_each_seed(seeds, threads, |seed| on_result(seed, try_seed(seed)));
}

pub fn for_each_seed(seeds: Range<u64>, threads: usize, run: impl Fn(u64) + Sync) {
    let seeds = Mutex::new(seeds);
    let next = || seeds.lock().ok()?.next();
    std::thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| std::iter::from_fn(next).for_each(&run));
        }
    });
}
