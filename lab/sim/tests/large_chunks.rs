//! Drawn chunks have 150 kB at most, so no seed has a frame of the size that the system is built for.

use chunkcast_sim::{draw, draw_hazards, run_with, transport_of, try_seed};

#[test]
fn drawn_seeds_keep_every_promise_with_frames_of_4_mb() {
    let mut broken = Vec::new();
    for seed in [7_600_104, 7_600_161, 7_600_782, 7_601_259, 7_601_290] {
        let mut workload = draw(seed);
        workload.writers.sizes.extend([(1_200_000, 0.04), (4_000_000, 0.01)]);
        let (report, _) = run_with(&workload, transport_of(seed), draw_hazards(seed)).unwrap();
        broken.extend(report.first_violations.into_iter().map(|violation| (seed, violation)));
    }
    assert_eq!(broken, []);
}

#[test]
fn seeds_that_once_stalled_large_chunks_keep_every_promise() {
    for seed in [7_011_000, 10_001_124] {
        assert_eq!(try_seed(seed).unwrap().first_violations, [], "seed {seed}");
    }
}
