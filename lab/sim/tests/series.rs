//! Series under the drawn faults, with every promise checked for each frame.

use chunkcast_sim::{draw, draw_hazards, run_with, transport_of};

#[test]
fn drawn_seeds_keep_every_promise_for_the_frames_of_series() {
    let seeds = std::env::var("SEEDS").map_or(60, |seeds| seeds.parse().unwrap());
    let (mut failures, mut conflicts, mut frames, mut records) = (Vec::new(), 0, 0, 0);
    for seed in 0..seeds {
        let mut workload = draw(seed);
        workload.writers.series = true;
        let (report, _) = run_with(&workload, transport_of(seed), draw_hazards(seed)).unwrap();
        failures.extend(report.first_violations.first().map(|it| format!("seed {seed}: {it}")));
        conflicts += report.conflicts;
        frames += report.acked;
        records += report.records.unwrap_or(0);
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert!(conflicts > 0 && records < frames, "{conflicts}, {records}, {frames}");
}
