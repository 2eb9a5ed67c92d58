//! What writers see of clusters with hard disks.

use chunkcast_sim::{Transport, run};
use chunkcast_workload::{Report, Workload};

/// A fifth of what the disks can take.
const HARD_DISKS: &str = r#"
duration_s = 5
cluster.servers = 12
disk = { hard_disks = 1, hard_mb_s = 25 }
writers = { count = 2, chunks_per_s = 60, sizes = [[300000, 1]] }"#;

fn report(keys: &[&str]) -> Report {
    let keys = Vec::from_iter(keys.iter().map(|key| key.to_string()));
    let workload = Workload::parse(HARD_DISKS, &keys).unwrap();
    let (report, _) = run(&workload, Transport::Multicast).unwrap();
    assert_eq!((report.violations, report.unsettled), (0, 0), "{report}");
    report
}

#[test]
fn ingest_goes_to_the_servers_that_have_flash() {
    let p99_ms = |key| report(&[key, "duration_s=3", "warmup_s=1"]).ack_ms.unwrap().p99;
    let (mixed, hard) = (p99_ms("disk.servers_with_flash=4"), p99_ms("disk.servers_with_flash=0"));
    assert!(mixed < 30.0 && hard > 100.0, "{mixed} ms with some flash, and {hard} without");
}

#[test]
fn a_holder_whose_hard_disk_all_but_stops_is_replaced_before_a_frame_is_lost() {
    let fault = "fault=[{at_s=3, for_s=4, kind='slow_disk', target='non_leaders:2', factor=0.01}]";
    for seed in 1..=3 {
        let report = report(&[fault, &format!("seed={seed}")]);
        assert_eq!(report.frames_lost, 0, "{report}");
    }
}
