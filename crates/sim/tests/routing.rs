//! A server that is slow, dead or full is routed around, and its healthy partners stay in use.

use chunkcast_lab::{Report, Workload};
use chunkcast_sim::{Transport, run};

const SLOW: &str = include_str!("../../../scripts/repro/slow-receiver-throttles-its-half.toml");
const DEAD: &str = include_str!("../../../scripts/repro/dead-server-halves-goodput.toml");
const FULL: &str = include_str!("../../../scripts/repro/room-left-unused.toml");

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
fn writes_leave_a_half_whose_shared_port_crawls() {
    for settings in [&["seed=1"][..], &["seed=2", "fault.0.target=\"random:4\""]] {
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

// Known issue: behind full uplinks of 200 Mb/s, three unicasts carry more.
#[test]
#[should_panic(expected = "of fanout's goodput")]
fn narrow_uplinks_leave_nine_tenths_of_the_goodput_of_unicast() {
    let text = include_str!("../../../workloads/full-uplink.toml");
    let settings = ["fabric.uplink_mbit=200", "duration_s=12"];
    let part = part_of_fanout(text, &settings, |report| report.goodput_mb_s);
    assert!(part >= 0.9, "{part:.2} of fanout's goodput");
}
