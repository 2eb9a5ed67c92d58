//! Series under the drawn faults, with every promise checked for each frame.

use chunkcast_sim::{draw, draw_hazards, run_with, transport_of};
use chunkcast_workload::Report;

/// A few workloads are too large to run with real bytes.
fn run_as_series(seed: u64) -> Option<(u64, Report)> {
    let mut workload = draw(seed);
    workload.writers.series = true;
    Some((seed, run_with(&workload, transport_of(seed), draw_hazards(seed)).ok()?.0))
}

#[test]
fn drawn_seeds_keep_every_promise_for_the_frames_of_series() {
    let seeds = std::env::var("SEEDS").map_or(60, |seeds| seeds.parse().unwrap());
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let share =
        |first| Vec::from_iter((first as u64..seeds).step_by(threads).filter_map(run_as_series));
    let reports = std::thread::scope(|scope| {
        let shares = Vec::from_iter((0..threads).map(|first| scope.spawn(move || share(first))));
        Vec::from_iter(shares.into_iter().flat_map(|share| share.join().unwrap()))
    });
    let failures = Vec::from_iter(reports.iter().filter_map(|(seed, report)| {
        Some(format!("seed {seed}: {}", report.first_violations.first()?))
    }));
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert!(reports.len() as u64 > seeds * 9 / 10);

    let sum = |count: fn(&Report) -> u64| reports.iter().map(|it| count(&it.1)).sum::<u64>();
    assert!(sum(|it| it.conflicts) > 0 && sum(|it| it.reads_not_found) > 0);
    assert!(sum(|it| it.records.unwrap_or(0)) < sum(|it| it.acked));
}

#[test]
fn frames_that_are_put_long_after_a_cut_do_not_share_an_older_packs_busy() {
    assert_eq!(run_as_series(332).unwrap().1.first_violations, []);
}
