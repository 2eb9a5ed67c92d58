//! A writer with a sound path to three servers does not wait for anybody else's slow link.

use chunkcast_check::{Host, SECOND};
use chunkcast_sim::{Hazards, Transport, run, run_with};
use chunkcast_workload::Workload;

/// The longest that a write of the first writer takes, in seconds.
fn longest_wait(workload: &str, seed: u64, transport: Transport) -> f64 {
    let workload = Workload::parse(workload, &[format!("seed={seed}")]).unwrap();
    let (report, history) = run(&workload, transport).unwrap();
    assert_eq!((&report.first_violations, report.unsettled), (&vec![], 0), "with seed {seed}");
    let writes = history.ops.iter().filter(|op| op.host == Host::Writer(0));
    writes.map(|op| op.return_ns - op.due_ns).max().unwrap() as f64 / SECOND as f64
}

/// The second writer's data queues for a second in front of its own link, and both lose last pieces.
const ANOTHER_WRITER_CRAWLS: &str = r#"
duration_s = 4
drain_s = 40
cluster.servers = 6
fabric = { writer_link_mbit = 100, server_link_mbit = 100, buffer_kib = 256, loss = 0.05, mtu = 1500 }
writers = { count = 2, chunks_per_s = 8, sizes = [[300000, 1]] }
fault = [{ at_s = 0, for_s = 8, kind = "slow_link", target = "writer:1", factor = 0.02 }]"#;

#[test]
fn a_queue_at_one_writers_link_does_not_put_off_the_repairs_of_another() {
    for seed in 1..=4 {
        let wait = longest_wait(ANOTHER_WRITER_CRAWLS, seed, Transport::Multicast);
        assert!(wait < 2.0, "a write took {wait} s with seed {seed}");
    }
}

/// Eight servers are sound, but some groups have only two of them. A chunk takes 8 s at the others.
const FOUR_PORTS_CRAWL: &str = r#"
duration_s = 3
drain_s = 40
cluster = { servers = 12, racks = 3 }
fabric = { writer_link_mbit = 100, server_link_mbit = 100, buffer_kib = 256, mtu = 1500 }
writers = { count = 2, chunks_per_s = 3, sizes = [[2000000, 1]] }
fault = [{ at_s = 0, kind = "slow_link", target = "server:5,server:6,server:10,server:11", factor = 0.02 }]"#;

#[test]
fn a_keeper_that_holds_its_group_to_a_crawl_is_replaced() {
    for (seed, transport) in
        (1..=4).flat_map(|it| [(it, Transport::Multicast), (it, Transport::Wide)])
    {
        let wait = longest_wait(FOUR_PORTS_CRAWL, seed, transport);
        assert!(wait < 2.0, "a write took {wait} s with seed {seed} by {transport:?}");
    }
}

/// The servers are sound, and the writer's own link needs 2.2 s for a chunk. Nobody is told any rate.
const OWN_LINK_CRAWLS: &str = r#"
duration_s = 14
drain_s = 30
cluster.servers = 8
fabric = { writer_link_mbit = 100, server_link_mbit = 1000, buffer_kib = 256, jitter_us = 2000, mtu = 1500 }
writers = { count = 1, chunks_per_s = 0.3, sizes = [[2000000, 1]] }
fault = [{ at_s = 0, kind = "slow_link", target = "writer:0", factor = 0.08 }]"#;

#[test]
fn a_writer_whose_own_link_crawls_replaces_no_keeper() {
    let hazards = Hazards { untold_servers: true, untold_writers: true, ..Hazards::default() };
    for seed in 1..=6 {
        let workload = Workload::parse(OWN_LINK_CRAWLS, &[format!("seed={seed}")]).unwrap();
        let (report, history) = run_with(&workload, Transport::Multicast, hazards).unwrap();
        let longest = history.ops.iter().map(|op| op.return_ns - op.due_ns).max().unwrap();
        assert!(longest < 3 * SECOND, "with seed {seed}: {report}");
    }
}

/// The servers forget a transfer while its writer is paused, and then ask for all of it again.
const PAUSED_IN_A_TRANSFER: &str = r#"
duration_s = 1
drain_s = 40
cluster.servers = 6
fabric = { writer_link_mbit = 1000, server_link_mbit = 1000, loss = 0.02, mtu = 9000 }
writers = { count = 1, chunks_per_s = 2, sizes = [[4000000, 1]], rate_limit_mbit = 80 }
fault = [{ at_s = 0.8, for_s = 6, kind = "pause", target = "writer:0" }]"#;

#[test]
fn repairs_to_a_member_that_was_left_behind_do_not_hold_up_a_writer_after_its_pause() {
    for seed in 1..=8 {
        let wait = longest_wait(PAUSED_IN_A_TRANSFER, seed, Transport::Multicast);
        assert!(wait < 10.0, "a write took {wait} s with seed {seed}");
    }
}

/// A port that is left alone soon reports its full rate again, so most trios have one that crawls.
const HALF_THE_PORTS_CRAWL: &str = r#"
duration_s = 4
cluster = { servers = 18, repair_after_s = 600 }
fabric = { writer_link_mbit = 1000, server_link_mbit = 1000, buffer_kib = 1024, delay_us = 100, rates_known = false }
writers = { count = 4, chunks_per_s = 60, sizes = [[1000000, 1.0]] }
fault = [{ at_s = 1, kind = "slow_link", target = "non_leaders:9", factor = 0.005 }]"#;

#[test]
fn writers_keep_their_spares_where_half_the_ports_crawl() {
    let workload = Workload::parse(HALF_THE_PORTS_CRAWL, &[]).unwrap();
    let (report, _) = run(&workload, Transport::Multicast).unwrap();
    assert!(report.violations == 0 && report.narrowed_share.unwrap() < 0.65, "{report}");
}
