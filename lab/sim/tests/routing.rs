//! A server that is slow, dead or full is routed around, and its healthy partners stay in use.

use chunkcast_sim::{Hazards, Transport, run, run_with};
use chunkcast_workload::{Report, Workload};

const SLOW: &str =
    include_str!("../../../scripts/repro/transport/slow-receiver-throttles-its-half.toml");
const DEAD: &str = include_str!("../../../scripts/repro/transport/dead-server-halves-goodput.toml");
const FULL: &str = include_str!("../../../scripts/repro/transport/room-left-unused.toml");
const FULL_UPLINK: &str = include_str!("../../../workloads/full-uplink.toml");
/// Two writers at two thirds of their links, which cannot carry three copies. For 1.5 s the servers'
/// links crawl, so that offers pass and data waits.
const CRAWL: &str = r#"
duration_s = 14
drain_s = 40
cluster.servers = 12
fabric = { writer_link_mbit = 100, server_link_mbit = 100, buffer_kib = 1024, delay_us = 200 }
writers = { count = 2, chunks_per_s = 16, sizes = [[1000000, 1.0]] }
fault = [{ at_s = 2, for_s = 1.5, kind = "slow_link", target = "all", factor = 0.005 }]
"#;

fn report(text: &str, settings: &[&str], transport: Transport) -> Report {
    let settings: Vec<String> = settings.iter().map(|it| it.to_string()).collect();
    run(&Workload::parse(text, &settings).unwrap(), transport).unwrap().0
}

fn part_of_fanout(text: &str, settings: &[&str], figure: fn(&Report) -> f64) -> f64 {
    let [ours, fanout] =
        [Transport::Multicast, Transport::Fanout].map(|by| figure(&report(text, settings, by)));
    ours / fanout
}

#[test]
fn hundreds_of_writers_behind_one_uplink_do_not_collapse() {
    let text = include_str!("../../../workloads/congestion/stress/08-128-writers.toml");
    for (writers, seed) in [(64, 1), (128, 1), (256, 1), (256, 2), (256, 3), (256, 4)] {
        let settings =
            [&format!("writers.count={writers}"), &format!("seed={seed}"), "duration_s=20"];
        let report = report(text, &settings, Transport::Multicast);
        assert_eq!(report.violations, 0, "{settings:?}: {report}");
        assert!(report.writer_bytes_per_byte.unwrap() < 1.5, "{settings:?}: {report}");
        // The uplink carries 7.4 MB/s.
        assert!(report.goodput_mb_s >= 0.8 * 7.4, "{settings:?}: {report}");
    }
}

/// The writers offer 30 MB/s, a seventh of what the ports carry.
const LOSS_AND_JITTER: &str = r#"
duration_s = 7
warmup_s = 1
cluster = { servers = 12, racks = 6 }
fabric = { writer_link_mbit = 1000, server_link_mbit = 400, delay_us = 100, jitter_us = 3000, loss = 0.2 }
writers = { count = 3, chunks_per_s = 30, sizes = [[1000000, 1.0]] }"#;

#[test]
fn heavy_loss_does_not_make_jitter_pass_for_a_queue() {
    let report = report(LOSS_AND_JITTER, &[], Transport::Multicast);
    assert!(report.goodput_mb_s >= 24.0, "{report}");
}

#[test]
fn two_dozen_writers_lose_no_frame_under_heavy_loss_and_jitter() {
    for seed in ["seed=1", "seed=2", "seed=3"] {
        let report = report(LOSS_AND_JITTER, &["writers.count=24", seed], Transport::Multicast);
        assert_eq!((report.frames_lost, report.violations), (0, 0), "{report}");
    }
}

/// All chunks together take the uplink 4.3 s.
#[test]
fn a_hundred_writers_take_turns_behind_a_queue_that_counts_packets() {
    let text = include_str!("../../../workloads/congestion/08-packet-queue.toml");
    for seed in 1..=8 {
        let settings = ["writers.count=128", "warmup_s=0", &format!("seed={seed}")];
        let longest_ms = report(text, &settings, Transport::Multicast).ack_ms.unwrap().max;
        assert!(longest_ms < 8600.0, "seed {seed}: a write took {longest_ms:.0} ms");
    }
}

/// The final read-back asks for 64 chunks at once, which take the uplink 2 s.
#[test]
fn hedged_reads_do_not_overload_a_slow_uplink() {
    for text in [
        include_str!("../../../workloads/congestion/07-no-priority.toml"),
        include_str!("../../../workloads/congestion/08-packet-queue.toml"),
    ] {
        for seed in ["seed=1", "seed=2", "seed=3"] {
            let report = report(text, &["duration_s=10", seed], Transport::Multicast);
            assert!(report.violations == 0 && report.readback_mb_s.unwrap() > 6.0, "{report}");
        }
    }
}

/// Hedges once piled up at the holder that fell silent last, and a read behind them ran out of time.
#[test]
fn no_read_waits_behind_a_pile_of_hedges() {
    let text = include_str!("../../../workloads/congestion/07-no-priority.toml");
    let report = report(text, &["seed=2", "warmup_s=0"], Transport::Multicast);
    assert_eq!(report.violations, 0, "{report}");
}

#[test]
fn a_flush_into_full_ports_sends_each_byte_about_once() {
    let report = report(include_str!("../../../workloads/flush.toml"), &[], Transport::Multicast);
    assert!(report.writer_bytes_per_byte.unwrap() <= 1.3 && report.violations == 0, "{report}");
}

#[test]
fn writes_leave_a_half_whose_shared_port_crawls() {
    let four = "fault.0.target=\"random:4\"";
    for settings in [&["seed=1"][..], &["seed=2", four], &["seed=3"], &["seed=3", four]] {
        let report = report(SLOW, settings, Transport::Multicast);
        assert_eq!(report.violations, 0, "{report}");
    }
}

#[test]
fn dead_servers_leave_nine_tenths_of_the_goodput_of_unicast() {
    for setting in ["seed=1", "cluster.servers=6", "fault.0.target=\"server:5,server:7\""] {
        let part = part_of_fanout(DEAD, &[setting], |report| report.goodput_mb_s);
        assert!(part >= 0.9, "{part:.2} of fanout's goodput with {setting}");
    }
}

#[test]
fn servers_whose_partners_are_full_are_filled_too() {
    let part = part_of_fanout(FULL, &[], |report| report.acked as f64);
    assert!(part >= 0.9, "{part:.2} of the chunks that fanout stores");
}

#[test]
fn full_uplinks_leave_nine_tenths_of_the_goodput_of_unicast() {
    let text = include_str!("../../../workloads/full-uplink.toml");
    let part = part_of_fanout(text, &["duration_s=12"], |report| report.goodput_mb_s);
    assert!(part >= 0.9, "{part:.2} of fanout's goodput");
}

#[test]
fn writers_soon_go_back_to_multicast_after_links_have_crawled() {
    for seed in 1..=6 {
        let report = report(CRAWL, &[&format!("seed={seed}")], Transport::Multicast);
        assert!(report.frames_lost * 5 < report.offered, "seed {seed}: {report}");
    }
}

#[test]
fn links_that_crawl_for_less_than_the_deadline_make_few_frames_late() {
    let late = |seed| report(CRAWL, &[&format!("seed={seed}")], Transport::Multicast).frames_lost;
    let late: u64 = (1..=6).map(late).sum();
    assert!(late <= 20, "{late} frames were late");
}

#[test]
fn narrow_uplinks_leave_nine_tenths_of_the_goodput_of_unicast() {
    let text = include_str!("../../../workloads/full-uplink.toml");
    let settings = ["fabric.uplink_mbit=200", "duration_s=12"];
    let part = part_of_fanout(text, &settings, |report| report.goodput_mb_s);
    assert!(part >= 0.9, "{part:.2} of fanout's goodput");
}

/// Single seeds give 0.8 to 1.25, and any change of timing draws them anew.
#[test]
fn tiny_buffers_and_unknown_rates_leave_nine_tenths_of_the_goodput_of_unicast() {
    let part = |seed| {
        let settings = ["fabric.buffer_kib=128", "duration_s=12", &format!("seed={seed}")];
        let workload = Workload::parse(FULL_UPLINK, &settings.map(String::from)).unwrap();
        let hazards = Hazards { untold_servers: true, ..Hazards::default() };
        let [ours, fanout] = [Transport::Multicast, Transport::Fanout]
            .map(|by| run_with(&workload, by, hazards).unwrap().0.goodput_mb_s);
        ours / fanout
    };
    let parts = std::thread::scope(|scope| {
        [1, 2, 3, 4].map(|seed| scope.spawn(move || part(seed))).map(|run| run.join().unwrap())
    });
    assert!(parts[0] >= 0.9, "{parts:.2?} of fanout's goodput");
    assert!(parts.iter().sum::<f64>() / 4.0 >= 0.9, "{parts:.2?} of fanout's goodput");
}

#[test]
fn tiny_buffers_on_narrow_uplinks_leave_nine_tenths_of_the_goodput_of_unicast() {
    for seed in 1..=8 {
        let seed = format!("seed={seed}");
        let cluster = ["cluster.servers=12", "writers.count=12", "duration_s=12", "warmup_s=2"];
        let fabric = ["fabric.uplink_mbit=100", "fabric.buffer_kib=128", &seed];
        let settings = [&cluster[..], &fabric].concat();
        let part = part_of_fanout(FULL_UPLINK, &settings, |report| report.goodput_mb_s);
        assert!(part >= 0.9, "{seed}: {part:.2} of fanout's goodput");
    }
}

#[test]
fn no_writer_starves_behind_full_uplinks() {
    assert_that_no_writer_starves(4);
}

#[test]
#[ignore = "its 48 seeds take many core-minutes"]
fn no_writer_starves_behind_full_uplinks_on_many_seeds() {
    assert_that_no_writer_starves(48);
}

fn assert_that_no_writer_starves(seeds: u64) {
    let check = |seed: u64| {
        // The workload's bytes in flight, from twice as many writers.
        let writers = ["writers.count=128", "writers.in_flight=2"];
        let settings = ["fabric.buffer_kib=256", "duration_s=6", &format!("seed={seed}")];
        let report = report(FULL_UPLINK, &[&writers[..], &settings].concat(), Transport::Multicast);
        assert_eq!(report.first_violations, [], "seed {seed}");
        assert_that_none_of_64_writers_starves(seed);
    };
    on_seeds_up_to(seeds, check);
}

fn on_seeds_up_to(last: u64, check: impl Fn(u64) + Copy + Send) {
    std::thread::scope(|scope| {
        for first in 1..=8 {
            scope.spawn(move || (first..=last).step_by(8).for_each(check));
        }
    });
}

fn assert_that_none_of_64_writers_starves(seed: u64) {
    let settings = ["fabric.buffer_kib=256", "duration_s=12", &format!("seed={seed}")];
    let report = report(FULL_UPLINK, &settings, Transport::Multicast);
    assert_eq!(report.first_violations, [], "seed {seed}");
}

/// A quick part of the test above.
#[test]
fn none_of_64_writers_starves_behind_full_uplinks_on_the_first_seeds() {
    (1..=2).for_each(assert_that_none_of_64_writers_starves);
}

fn behind_tiny_buffers(seed: u64) -> Report {
    let seed = format!("seed={seed}");
    let cluster = ["cluster.servers=12", "writers.count=12", "duration_s=12", "warmup_s=2"];
    let fabric = ["fabric.uplink_mbit=100", "fabric.buffer_kib=128", &seed];
    report(FULL_UPLINK, &[&cluster[..], &fabric].concat(), Transport::Multicast)
}

#[test]
fn no_write_starves_behind_tiny_buffers_once_the_ports_have_settled() {
    for seed in 1..=4 {
        let longest_ms = behind_tiny_buffers(seed).ack_ms.unwrap().max;
        assert!(longest_ms < 8000.0, "seed {seed}: a write took {longest_ms:.0} ms");
    }
}

#[test]
fn no_write_starves_behind_tiny_buffers() {
    assert_that_no_write_starves(4);
}

#[test]
#[ignore = "its 48 seeds take many core-minutes"]
fn no_write_starves_behind_tiny_buffers_on_many_seeds() {
    assert_that_no_write_starves(48);
}

fn assert_that_no_write_starves(seeds: u64) {
    // Few writers with many writes each. With six servers, every later write uses the same ports.
    let check_few_writers = |servers: &str, seed: u64| {
        let seed_setting = format!("seed={seed}");
        let cluster = [servers, "writers.count=3", "writers.in_flight=12", "duration_s=12"];
        let fabric =
            ["fabric.uplink_mbit=100", "fabric.buffer_kib=192", "warmup_s=0", &seed_setting];
        let report = report(FULL_UPLINK, &[cluster, fabric].concat(), Transport::Multicast);
        assert_that_no_write_starved(&report, seed);
    };
    on_seeds_up_to(seeds.min(8), |seed| check_few_writers("cluster.servers=6", seed));
    on_seeds_up_to(seeds, |seed| {
        check_few_writers("cluster.servers=12", seed);
        assert_that_no_write_starved(&behind_tiny_buffers(seed), seed);
    });
}

fn assert_that_no_write_starved(report: &Report, seed: u64) {
    let starved =
        report.first_violations.iter().find(|it| it.rule.to_string() == "no-write-starves");
    assert!(starved.is_none(), "seed {seed}: {}", starved.unwrap());
}

/// The test above ends at its first failure, before it comes to these.
#[test]
fn no_write_of_twelve_writers_starves_behind_tiny_buffers_on_the_first_seeds() {
    for seed in 1..=8 {
        assert_that_no_write_starved(&behind_tiny_buffers(seed), seed);
    }
}

#[test]
fn fanout_fills_uplinks_with_shallow_buffers() {
    let text =
        include_str!("../../../scripts/repro/transport/congestion-collapse-shallow-buffers.toml");
    let cluster = ["cluster.servers=24", "writers.count=32", "duration_s=2.5"];
    let fabric = ["fabric.uplink_mbit=2000", "fabric.buffer_kib=200"];
    let goodput = report(text, &[&cluster[..], &fabric].concat(), Transport::Fanout).goodput_mb_s;
    assert!(goodput >= 480.0, "{goodput:.0} of the 500 MB/s that the uplinks allow");
}
