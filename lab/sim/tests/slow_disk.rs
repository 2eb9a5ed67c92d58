//! A slow disk that no write can avoid may cost time, but writes must end.

use chunkcast_sim::{Transport, run};
use chunkcast_workload::Workload;

/// One small write every 40 s.
const THREE_SERVERS: &str = r#"
duration_s = 120
drain_s = 120
cluster.servers = 3
disk.fsync_us = 30000
writers = { count = 1, chunks_per_s = 0.025, sizes = [[1000, 1]] }"#;

/// In seconds, while one server's fsyncs take `fsync_s`.
fn longest_stall(fsync_s: f64) -> f64 {
    let factor = 0.03 / fsync_s;
    let fault = format!(
        "fault=[{{at_s=0, for_s=120, kind='slow_disk', target='non_leaders:1', factor={factor}}}]"
    );
    let workload = Workload::parse(THREE_SERVERS, &[fault, "seed=1".into()]).unwrap();
    let (report, _) = run(&workload, Transport::Multicast).unwrap();
    assert_eq!((report.violations, report.acked), (0, 3), "{report}");
    report.longest_stall_ms / 1000.0
}

#[test]
fn one_of_three_servers_whose_fsyncs_take_3_s_only_slows_writes() {
    assert!(longest_stall(1.0) < 20.0);
    let stall = longest_stall(3.0);
    assert!(stall < 60.0, "a write waited for twenty fsyncs and more: {stall:.0} s");
}

#[test]
fn a_note_that_takes_longer_than_a_stall_is_waited_for() {
    let stall = longest_stall(5.0);
    assert!(stall < 50.0, "a write waited for ten fsyncs and more: {stall:.0} s");
}

/// Fsyncs take 20 s. One write comes while they do, and one after. A disk with shorter fsyncs is as slow if
/// each batch has chunks of many runs.
#[test]
fn a_write_ends_although_a_disk_takes_a_minute_for_it() {
    let fault =
        "fault=[{at_s=0, for_s=400, kind='slow_disk', target='non_leaders:1', factor=0.0015}]";
    let keys = [fault, "seed=1", "duration_s=490", "writers.stages=[[40,1],[410,0.001]]"]
        .map(String::from);
    let (report, _) =
        run(&Workload::parse(THREE_SERVERS, &keys).unwrap(), Transport::Multicast).unwrap();
    assert_eq!((report.violations, report.acked), (0, 2), "{report}");
    assert!(report.longest_stall_ms < 300_000.0, "the write waited for a fast disk: {report}");
}

/// The disk of one server in eight all but stops, under a steady load.
const HANGING_DISK: &str = r#"
duration_s = 3
drain_s = 4
cluster.servers = 8
disk.fsync_us = 3000
writers = { count = 2, chunks_per_s = 400, sizes = [[2000, 1]] }
fault = [{ at_s = 2, for_s = 4, kind = "slow_disk", target = "server:7", factor = 0.0001 }]"#;

#[test]
fn no_write_waits_two_seconds_for_a_holder_whose_disk_hangs() {
    for seed in 1..=16 {
        let workload = Workload::parse(HANGING_DISK, &[format!("seed={seed}")]).unwrap();
        let (report, _) = run(&workload, Transport::Multicast).unwrap();
        assert_eq!((report.violations, report.unsettled), (0, 0), "{report}");
        assert!(report.frames_lost == 0, "a write waited for the hung disk: {report}");
    }
}

#[test]
fn a_write_waits_for_few_fsyncs_of_a_very_slow_disk() {
    let stall = longest_stall(5.0);
    assert!(stall <= 16.0, "a write waited for over three fsyncs: {stall:.0} s");
}

/// The former leader cannot answer the next one, so it gets no entries, although it still hears heartbeats.
#[test]
fn no_write_waits_a_second_when_the_leaders_disk_hangs() {
    let text = r#"
duration_s = 6
cluster.servers = 8
writers = { count = 6, chunks_per_s = 120, sizes = [[20000, 1]] }
fault = [{ at_s = 2, for_s = 5, kind = "slow_disk", target = "leader", factor = 0.0001 }]"#;
    for seed in 1..=4 {
        let workload = Workload::parse(text, &[format!("seed={seed}")]).unwrap();
        let (report, _) = run(&workload, Transport::Multicast).unwrap();
        assert!(report.violations == 0 && report.ack_ms.unwrap().max < 1000.0, "{report}");
    }
}
