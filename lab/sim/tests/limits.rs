//! Overload and background work cost no frame that would fit.

use chunkcast_check::{Call, History, Outcome};
use chunkcast_sim::{LIMIT_SEEDS, Limit, Transport, draw_limit, for_each_seed, run, transport_of};
use chunkcast_workload::{Host, Workload, nanos};

/// The MB/s of the writes and of the reads that succeeded between the warm-up and the end of the load.
fn goodput(workload: &Workload, history: &History) -> (f64, f64) {
    let span = nanos(workload.warmup_s)..workload.load_end_ns();
    let (mut written, mut read) = (0.0, 0.0);
    for op in history.ops.iter().filter(|op| span.contains(&op.return_ns)) {
        match (&op.call, &op.outcome) {
            (Call::Put(content), Outcome::Acked(_)) => written += f64::from(content.size),
            (Call::Get, Outcome::Read(content)) => read += f64::from(content.size),
            _ => {}
        }
    }
    [written, read].map(|bytes| bytes / 1e6 / (workload.duration_s - workload.warmup_s)).into()
}

/// Runs those of the first seeds whose limits are `wanted`.
fn assert_limits_hold(seeds: u64, wanted: fn(&Limit) -> bool) {
    for_each_seed(LIMIT_SEEDS.start..LIMIT_SEEDS.start + seeds, 4, |seed| {
        let (workload, limit) = draw_limit(seed);
        if !wanted(&limit) {
            return;
        }
        let (report, history) = run(&workload, transport_of(seed)).unwrap();
        assert_eq!(report.first_violations, [], "seed {seed}");
        let (written, read) = goodput(&workload, &history);
        println!("seed {seed}: {limit:?}, {written:.1} and {read:.1} MB/s, {:?}", report.ack_ms);
        match limit {
            Limit::Writes(fits) => assert!(written > 0.85 * fits, "seed {seed}: {written} MB/s"),
            Limit::Reads(fits) => assert!(read > 0.85 * fits, "seed {seed}: {read} MB/s"),
            Limit::Background => {
                assert_eq!(report.frames_lost, 0, "seed {seed}: {report}");
                assert!(report.rebuild_mb_s > Some(0.0), "seed {seed}: {report}");
            }
        }
    });
}

#[test]
fn overloaded_writers_with_deadlines_store_what_fits() {
    assert_limits_hold(15, |it| matches!(it, Limit::Writes(_)));
}

#[test]
fn overloaded_hard_disks_serve_the_reads_that_fit() {
    assert_limits_hold(10, |it| matches!(it, Limit::Reads(_)));
}

#[test]
fn rebuilding_beside_a_busy_log_makes_no_frame_late() {
    assert_limits_hold(10, |it| *it == Limit::Background);
}

#[test]
#[ignore = "takes many core-minutes"]
fn many_more_limits_hold() {
    assert_limits_hold(100, |_| true);
}

/// The ports take 23.6 MB/s.
const PORTS: &str = r#"
duration_s = 30
warmup_s = 8
cluster.servers = 6
fabric = { server_link_mbit = 100, writer_link_mbit = 1000, rates_known = false }
writers = { count = 4, timeout_s = 2 }"#;

fn on_ports(settings: &[&str]) -> (Workload, History) {
    let settings = Vec::from_iter(settings.iter().map(|it| it.to_string()));
    let workload = Workload::parse(PORTS, &settings).unwrap();
    let (_, history) = run(&workload, Transport::Multicast).unwrap();
    (workload, history)
}

/// With one frame each, all would take 6 s.
#[test]
fn a_crowd_of_writers_keeps_out_of_ports_that_leave_no_time() {
    let (workload, history) = on_ports(&["writers.count=40", "writers.chunks_per_s=60"]);
    let (written, _) = goodput(&workload, &history);
    assert!(written > 0.75 * 23.6, "{written} MB/s");
}

#[test]
fn a_standing_queue_of_half_the_timeout_loses_nothing() {
    let (_, history) = on_ports(&["writers.in_flight=6", "writers.timeout_s=8", "drain_s=10"]);
    let mut writes = history.ops.iter().filter(|op| matches!(op.host, Host::Writer(_)));
    assert_eq!(writes.find(|op| !matches!(op.outcome, Outcome::Acked(_))), None);
}

#[test]
fn waits_are_normal_again_soon_after_an_overload() {
    let (_, history) = on_ports(&["writers.chunks_per_s=2", "writers.stages=[[10, 30]]"]);
    let is_later =
        |op: &&chunkcast_check::Op| op.host != Host::Conductor && op.due_ns > nanos(13.0);
    for op in history.ops.iter().filter(is_later) {
        assert!(op.outcome.settles() && op.return_ns - op.due_ns < nanos(1.0), "{op:?}");
    }
}
