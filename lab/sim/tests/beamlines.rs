//! Under overload, beamlines share the cluster whatever their number of processes.

use chunkcast_sim::{Transport, run};
use chunkcast_workload::{Report, Workload};

fn report(settings: &[&str]) -> Report {
    let smaller = ["cluster.servers=6", "duration_s=8", "warmup_s=2", "readers.count=2"];
    let settings = Vec::from_iter(smaller.iter().chain(settings).map(|it| it.to_string()));
    let workload = Workload::parse(include_str!("../../../workloads/beamlines.toml"), &settings);
    let (report, _) = run(&workload.unwrap(), Transport::Multicast).unwrap();
    assert_eq!((report.violations, report.beamlines[0].frames_lost), (0, 0), "{report}");
    report
}

/// The most that a greedy beamline got, as a multiple of the least. Their processes differ twelvefold.
fn spread(report: &Report) -> f64 {
    let greedy = report.beamlines[1..].iter().map(|it| it.goodput_mb_s);
    greedy.clone().fold(0.0, f64::max) / greedy.fold(f64::INFINITY, f64::min)
}

#[test]
fn a_modest_beamline_waits_under_twice_as_long_beside_greedy_ones_that_share_full_ports() {
    let modest = "beamline.0.chunks_per_s=20";
    let calm = report(&[modest, "writers.chunks_per_s=0.001", "readers={}"]);
    let full = report(&[modest]);
    let p99 = |report: &Report| report.beamlines[0].ack_ms.unwrap().p99;
    assert!(p99(&full) < 2.0 * p99(&calm), "{full}\n{calm}");
    // The ports carry 247 MB/s.
    assert!(spread(&full) < 1.2 && full.goodput_mb_s > 0.9 * 247.0, "{full}");
}

#[test]
fn beamlines_share_slow_disks_and_a_modest_one_loses_no_frame() {
    let full = report(&["beamline.0.chunks_per_s=15", "disk.write_mb_s=60"]);
    // The disks take 120 MB/s.
    assert!(spread(&full) < 1.5 && full.goodput_mb_s > 0.85 * 120.0, "{full}");
}

/// Each steady beamline takes over four fifths of its share. The greedy one sleeps through the first 20 s.
#[test]
fn a_greedy_newcomer_does_not_shut_out_steady_beamlines() {
    for (steady, rate) in [(1, 21), (2, 13)] {
        let line = |name| format!("{{ name = 's{name}', writers = 1, chunks_per_s = {rate} }},");
        let (beamlines, count) = (String::from_iter((0..steady).map(line)), steady + 1);
        let text = format!(
            "duration_s = 30
            cluster = {{ servers = 6 }}
            fabric = {{ writer_link_mbit = 1000, server_link_mbit = 200, delay_us = 100 }}
            writers = {{ count = {count}, in_flight = 16, sizes = [[1000000, 1.0]] }}
            beamline = [{beamlines} {{ name = 'new', writers = 1 }}]
            fault = [{{ at_s = 0.1, for_s = 20, kind = 'pause', target = 'writer:{steady}' }}]"
        );
        let (report, _) = run(&Workload::parse(&text, &[]).unwrap(), Transport::Multicast).unwrap();
        assert_eq!(report.violations, 0, "{report}");
        for beamline in &report.beamlines[..steady] {
            assert!(beamline.frames_lost == 0 && beamline.ack_ms.unwrap().max < 600.0, "{report}");
        }
    }
}

#[test]
fn one_process_gets_as_much_as_four_from_ports_whose_speed_is_learnt() {
    let text = "duration_s = 19
        warmup_s = 4
        cluster = { servers = 6 }
        fabric = { server_link_mbit = 200, delay_us = 100, rates_known = false }
        writers = { count = 6, in_flight = 12, sizes = [[1000000, 1.0]] }
        beamline = [
            { name = 'modest', writers = 1, chunks_per_s = 5 },
            { name = 'one', writers = 1 },
            { name = 'four', writers = 4 },
        ]";
    let (report, _) = run(&Workload::parse(text, &[]).unwrap(), Transport::Multicast).unwrap();
    assert_eq!((report.violations, report.beamlines[0].frames_lost), (0, 0), "{report}");
    // The ports carry 49 MB/s.
    assert!(spread(&report) < 1.2 && report.goodput_mb_s > 0.85 * 49.0, "{report}");
}
