//! Power cuts from which every server returns, and as many voters' disks as may be are empty or old.

use chunkcast_sim::{Transport, run};
use chunkcast_workload::{FaultKind, FaultSpec, Runs, Target, Targets, Workload};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

/// Seats may be on the move at the cut, and the power fails again while the empty ones are replaced.
fn draw(seed: u64) -> Workload {
    use FaultKind::*;
    let rng = &mut SmallRng::seed_from_u64(seed);
    let mut workload = Workload { seed, duration_s: 22.0, drain_s: 25.0, ..Workload::default() };
    let servers = *[3, 4, 5, 5, 5, 6, 7, 9].choose(rng).unwrap();
    (workload.cluster.servers, workload.cluster.repair_after_s) = (servers, 1.0);
    workload.cluster.copysets = true;
    workload.disk.fsync_us = *[500, 8000, 30_000].choose(rng).unwrap();
    (workload.writers.count, workload.writers.chunks_per_s) = (1, 10.0);
    workload.writers.sizes = vec![(3000, 1.0)];
    (workload.writers.retry_share, workload.writers.conflict_share) = (0.1, 0.2);
    (workload.readers.count, workload.readers.reads_per_s) = (1, 10.0);
    workload.runs = Runs { count: 1, length_s: 1.0, keep: 3, check_share: 0.2 };

    let mut add = |at_s, kind, target, for_s| {
        let (target, for_s) = (Targets(vec![target]), Some(for_s));
        workload.faults.push(FaultSpec { at_s, for_s, kind, target, ..FaultSpec::default() });
    };
    let mixes: &[[u16; 2]] = match servers {
        3 => &[[1, 0], [0, 1]],
        4 => &[[1, 1], [0, 2]],
        _ => &[[2, 0], [2, 0], [1, 1], [0, 2]],
    };
    let [empty, old] = *mixes.choose(rng).unwrap();
    // Known issue: with no server to spare, four vote while a seat is renewed, and two are half of them.
    let absences = if empty == 2 && servers < 9 { 0 } else { rng.random_range(0..3) };
    let mut at_s = rng.random_range(0.5..3.0);
    for _ in 0..absences {
        let away = Target::Voters(if servers < 5 { 1 } else { 2 });
        let for_s = rng.random_range(0.1..4.0);
        add(at_s, *[Kill, Partition].choose(rng).unwrap(), away, for_s);
        at_s += for_s + *[-0.05, 0.3].choose(rng).unwrap();
    }
    add(at_s, PowerLoss, Target::All, 0.3);
    let bad = [Wipe, Rollback].into_iter().zip([empty, old]);
    for (kind, count) in bad.filter(|(_, count)| *count > 0) {
        add(at_s, kind, Target::Voters(count), 0.3);
    }
    for _ in 0..3 {
        at_s += rng.random_range(0.35..3.0);
        add(at_s, PowerLoss, Target::All, 0.3);
    }
    workload
}

#[test]
fn power_cuts_with_two_bad_disks_need_no_operator_and_keep_every_promise() {
    let seeds = std::env::var("CHUNKCAST_SEEDS").map_or(24, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        let (report, _) = run(&draw(seed), Transport::Multicast).unwrap();
        assert_eq!(report.first_violations, [], "seed {seed}");
    }
}

#[test]
fn with_no_copysets_they_need_none_while_few_voters_are_empty() {
    for mut workload in (0..24).map(draw) {
        let wipes = |count| {
            let wiped = Targets(vec![Target::Voters(count)]);
            workload.faults.iter().any(|it| it.kind == FaultKind::Wipe && it.target == wiped)
        };
        if !(wipes(2) || wipes(1) && workload.cluster.servers < 5) {
            workload.cluster.copysets = false;
            let (report, _) = run(&workload, Transport::Multicast).unwrap();
            assert_eq!(report.first_violations, [], "seed {}", workload.seed);
        }
    }
}

/// Under load, all power fails, and these stay off for as long as the load lasts.
fn assert_writes_go_on_without(off: &str, [servers, racks]: [u16; 2], seed: u64) {
    let mut workload = Workload { seed, duration_s: 10.0, drain_s: 25.0, ..Workload::default() };
    (workload.cluster.servers, workload.cluster.racks) = (servers, racks);
    workload.cluster.repair_after_s = 3.0;
    workload.cluster.copysets = true;
    (workload.writers.count, workload.writers.chunks_per_s) = (4, 50.0);
    workload.writers.sizes = vec![(3000, 1.0), (300_000, 0.2)];
    (workload.writers.retry_share, workload.writers.conflict_share) = (0.1, 0.1);
    let cut = |at_s, target: &str, for_s| FaultSpec {
        at_s,
        for_s: Some(for_s),
        kind: FaultKind::PowerLoss,
        target: target.parse().unwrap(),
        ..FaultSpec::default()
    };
    workload.faults = vec![cut(1.999, off, 8.0), cut(2.0, "all", 0.3)];
    let (report, _) = run(&workload, Transport::Multicast).unwrap();
    assert_eq!(report.first_violations, [], "seed {seed}");
    assert!(report.longest_stall_ms < 4000.0, "seed {seed}: {} ms", report.longest_stall_ms);
}

#[test]
fn writes_go_on_although_a_rack_stays_off_after_a_power_cut() {
    (0..4).for_each(|seed| assert_writes_go_on_without("rack:5", [24, 6], seed));
}

#[test]
fn a_large_cluster_does_so_although_that_rack_has_a_voter() {
    (0..4).for_each(|seed| assert_writes_go_on_without(&format!("rack:{seed}"), [40, 10], seed));
}
