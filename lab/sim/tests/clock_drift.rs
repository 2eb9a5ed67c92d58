//! Clocks that run at different speeds must not pass for a queue.

use chunkcast_sim::{Hazards, Transport, run_with};
use chunkcast_workload::Workload;

/// One writer on an idle, lossless network, with no faults.
const CALM: &str = r#"
duration_s = 12
warmup_s = 2
drain_s = 60
cluster.servers = 4
fabric = { writer_link_mbit = 100, server_link_mbit = 100, delay_us = 100 }
writers = { count = 1, in_flight = 2 }"#;

#[test]
fn the_drift_that_seeds_draw_does_not_slow_chunks_of_4_mb() {
    let mut slowed = Vec::new();
    for seed in 1..=6 {
        let workload = Workload::parse(CALM, &[format!("seed={seed}")]).unwrap();
        let [exact, drifting] = [0, 10_000].map(|drift_ppm| {
            let hazards = Hazards { drift_ppm, ..Hazards::default() };
            run_with(&workload, Transport::Multicast, hazards).unwrap().0
        });
        if drifting.violations > 0 || drifting.goodput_mb_s < 0.8 * exact.goodput_mb_s {
            slowed.push((seed, exact.goodput_mb_s, drifting.goodput_mb_s, drifting.violations));
        }
    }
    assert_eq!(slowed, [], "seed, MB/s with exact clocks, MB/s with drift, violations");
}

/// No server is told of the uplinks, so only their queues keep the buffers from overflowing.
#[test]
fn a_queue_is_still_seen_with_drift() {
    let drops = |drift_ppm| {
        let of_seed = |seed: u64| {
            let narrow = ["fabric.uplink_mbit=60", "fabric.buffer_kib=512", "writers.count=2"];
            let mut settings = Vec::from(narrow.map(String::from));
            settings.extend(["cluster.servers=6", "cluster.racks=3"].map(String::from));
            settings.push(format!("seed={seed}"));
            let workload = Workload::parse(CALM, &settings).unwrap();
            let hazards = Hazards { drift_ppm, ..Hazards::default() };
            run_with(&workload, Transport::Multicast, hazards).unwrap().0.overflow_drops.unwrap()
        };
        (1..=4).map(of_seed).sum::<u64>()
    };
    let (exact, drifting) = (drops(0), drops(10_000));
    assert!(drifting <= 2 * exact + 200, "{drifting} packets dropped with drift, {exact} without");
}
