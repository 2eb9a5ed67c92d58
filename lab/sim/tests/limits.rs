//! Overload and background work cost no frame that would fit.

use std::sync::Mutex;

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

/// Runs those of the first seeds whose limits are `wanted`. A case has about a hundred frames, and its part of
/// what fits moves by a twentieth with any change of timing. So the strict bound is on the mean.
fn assert_limits_hold(seeds: u64, wanted: fn(&Limit) -> bool) {
    let parts = Mutex::new(Vec::new());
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
            Limit::Writes(fits) => parts.lock().unwrap().push((seed, written / fits)),
            Limit::Reads(fits) => parts.lock().unwrap().push((seed, read / fits)),
            Limit::Background => {
                assert_eq!(report.frames_lost, 0, "seed {seed}: {report}");
                assert!(report.rebuild_mb_s > Some(0.0), "seed {seed}: {report}");
            }
        }
    });
    let parts = parts.into_inner().unwrap();
    assert!(parts.iter().all(|&(_, part)| part > 0.78), "{parts:?}");
    assert!(parts.iter().map(|it| it.1).sum::<f64>() >= 0.92 * parts.len() as f64, "{parts:?}");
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
    assert_limits_hold(15, |it| *it == Limit::Background);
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

/// With one frame each, all would take 6 s. Single seeds get 65 to 100% of what fits.
#[test]
fn a_crowd_of_writers_keeps_out_of_ports_that_leave_no_time() {
    let written = [1, 2, 3, 4, 5, 6].map(|seed| {
        let seed = format!("seed={seed}");
        let (workload, history) = on_ports(&["writers.count=40", "writers.chunks_per_s=60", &seed]);
        goodput(&workload, &history).0
    });
    assert!(written.iter().sum::<f64>() > 0.75 * 23.6 * written.len() as f64, "{written:?} MB/s");
}

#[test]
fn a_standing_queue_that_is_well_within_the_timeout_loses_nothing() {
    let (_, history) = on_ports(&["writers.in_flight=6", "writers.timeout_s=10", "drain_s=12"]);
    let mut writes = history.ops.iter().filter(|op| matches!(op.host, Host::Writer(_)));
    assert_eq!(writes.find(|op| !matches!(op.outcome, Outcome::Acked(_))), None);
}

#[test]
fn waits_are_normal_again_soon_after_an_overload() {
    let (_, history) = on_ports(&["writers.chunks_per_s=2", "writers.stages=[[10, 30]]"]);
    let is_later =
        |op: &&chunkcast_check::Op| op.host != Host::Conductor && op.due_ns > nanos(13.0);
    let later = Vec::from_iter(history.ops.iter().filter(is_later));
    assert_eq!(later.iter().find(|op| !op.outcome.settles()), None);
    // With no overload before, the median is 0.33 to 0.4 s, and the longest 1 s.
    let mut waits = Vec::from_iter(later.iter().map(|op| op.return_ns - op.due_ns));
    waits.sort();
    assert!(waits[waits.len() / 2] < nanos(0.6), "{waits:?}");
}

// Known issue: see journal/bugs/transport/bug-crowd-of-lone-readers.md.
#[test]
#[should_panic(expected = "a crowd of readers got")]
fn a_crowd_of_readers_of_large_chunks_gets_most_of_what_fits() {
    let writers = "writers={count=2, chunks_per_s=5, stages=[[6, 1], [100, 0.001]]}";
    let readers = r#"readers={count=40, reads_per_s=100, pick="uniform", timeout_s=2}"#;
    let (workload, history) = on_ports(&[writers, readers, "duration_s=18", "warmup_s=10"]);
    let (_, read) = goodput(&workload, &history);
    assert!(read > 0.75 * 72.0, "a crowd of readers got {read} MB/s");
}
