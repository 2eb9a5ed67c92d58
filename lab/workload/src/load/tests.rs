use std::collections::BTreeMap;

use std::collections::BTreeSet;

use chunkcast_check::{Fault, FaultKind, History, Placement};

use super::*;
use crate::{MILLISECOND, Measured, Report};

fn workload(settings: &[&str]) -> Workload {
    let text = "duration_s = 10\n[cluster]\nservers = 6\n[writers]\ncount = 4\nsizes = [[100, 1]]";
    Workload::parse(text, &settings.iter().map(|&text| text.into()).collect::<Vec<_>>()).unwrap()
}

/// Runs every host against a perfect store that answers in 10 ms, and is busy until `opens`.
fn run(workload: &Workload, opens: Nanos) -> History {
    let mut loads: Vec<Load> = workload.hosts().map(|host| Load::new(workload, host)).collect();
    let mut calls: BTreeMap<(Nanos, usize, u64), Request> = BTreeMap::new();
    let mut stored = HashMap::new();
    let mut retired: Vec<ChunkId> = Vec::new();
    let placement = Placement { generation: 1, holders: vec![0, 1, 2] };
    let mut now = 0;
    while !loads.iter().all(|load| load.is_done(now)) {
        while let Some(call) = calls.first_entry().filter(|call| call.key().0 <= now) {
            let ((_, host, token), Request { id, action, .. }) = call.remove_entry();
            let outcome = match (action, stored.get(&id).copied()) {
                (Action::Retire, _) if stored.is_empty() => Outcome::NotFound,
                (Action::Retire, _) => {
                    retired.push(id);
                    Outcome::Retired
                }
                _ if retired.iter().any(|run| id.as_str().starts_with(run.as_str())) => {
                    Outcome::Retired
                }
                (Action::Put(_), _) if now < opens => Outcome::Busy,
                (Action::Put(ours), Some(theirs)) if ours.content() != theirs => Outcome::Conflict,
                (Action::Put(ours), _) => {
                    stored.insert(id, ours.content());
                    Outcome::Acked(placement.clone())
                }
                (_, None) => Outcome::NotFound,
                (Action::Get, Some(content)) => Outcome::Read(content),
                (Action::Locate, Some(content)) => {
                    Outcome::Located { content, placement: placement.clone(), confirmed: true }
                }
            };
            loads[host].answer(now, token, outcome);
        }
        for (host, load) in loads.iter_mut().enumerate() {
            while let Some(request) = load.next(now) {
                calls.insert((now + 10 * MILLISECOND, host, request.token), request);
            }
        }
        let wakes = loads.iter().filter(|load| !load.is_done(now)).map(Load::wake_at);
        now = wakes.chain(calls.keys().next().map(|key| key.0)).min().unwrap_or(now);
    }
    let ops = loads.into_iter().flat_map(|load| load.finish(now)).collect();
    History { header: workload.history_header(), ops, ..History::default() }
}

fn report(settings: &[&str], opens: Nanos) -> Report {
    let workload = workload(settings);
    Report::new(&workload, &run(&workload, opens), &Measured::default())
}

#[test]
fn a_closed_loop_reader_keeps_its_reads_in_flight_until_the_load_ends() {
    let settings = ["writers.stop_after_gb=1e-5", "readers.count=1", "readers.in_flight=5"];
    let workload = workload(&settings);
    let history = run(&workload, 0);
    let calls = history.ops.iter().filter(|op| op.host == Host::Reader(0));
    // Five every 10 ms, for 10 s.
    assert_eq!(calls.clone().filter(|op| op.invoke_ns < 10 * SECOND).count(), 5000);
    let read = calls.filter(|op| matches!(op.outcome, Outcome::Read(_))).count();
    assert!(read > 3000, "{read}");
    let report = Report::new(&workload, &history, &Measured::default());
    assert_eq!(report.read_mb_s, Some(read as f64 * 100.0 / 1e6 / 10.0));
}

#[test]
fn an_open_loop_keeps_its_rate_and_a_closed_loop_its_window() {
    let open = report(&["writers.chunks_per_s=100"], 0);
    assert_eq!((open.offered, open.acked, open.frames_lost, open.violations), (1000, 1000, 0, 0));
    assert_eq!((open.ack_ms.unwrap().max, open.longest_stall_ms), (10.0, 10.0));
    assert!(open.writer_fairness.unwrap() > 0.999);
    assert_eq!(report(&["writers.in_flight=2"], 0).offered, 8000);
}

#[test]
fn stages_multiply_the_load_for_their_time() {
    let staged = workload(&["writers.chunks_per_s=400", "writers.stages=[[2, 0.5], [3, 4]]"]);
    let ops = run(&staged, 0).ops;
    let due_in = |second| ops.iter().filter(|op| op.due_ns / SECOND == second).count();
    assert_eq!([0, 1, 2, 4, 5, 9].map(due_in), [200, 200, 1600, 1600, 400, 400]);

    let plan = crate::plan::Plan::new(&staged);
    assert_eq!([1, 3, 6].map(|second| plan.due_by(0, second * SECOND)), [50, 500, 1400]);
}

#[test]
fn skew_bursts_and_a_quota_shape_the_load() {
    let bursts = workload(&["writers.chunks_per_s=400", "writers.on_ms=100", "writers.off_ms=300"]);
    let ops = run(&bursts, 0).ops;
    assert_eq!(ops.len(), 1000);
    assert!(ops.iter().all(|op| op.due_ns % (400 * MILLISECOND) < 100 * MILLISECOND));

    let ops = run(&workload(&["writers.chunks_per_s=250", "writers.skew=1"]), 0).ops;
    let sent = |writer| ops.iter().filter(|op| op.host == Host::Writer(writer)).count();
    assert_eq!([sent(0), sent(1), sent(3)], [1200, 600, 300]);

    let quota = report(&["writers.stop_after_gb=0.00032"], 0);
    assert_eq!(quota.offered, 3200);
    assert!((3100.0..3300.0).contains(&quota.acked_per_s), "{}", quota.acked_per_s);
}

#[test]
fn refused_frames_are_sent_again_and_wait_from_when_they_were_due() {
    let report = report(&["writers.chunks_per_s=100"], 3 * SECOND);
    assert_eq!((report.acked, report.unsettled), (1000, 0));
    assert!((100..125).contains(&report.frames_lost), "{}", report.frames_lost);
    assert!(report.refused_busy > 300 && report.ack_ms.unwrap().max > 2900.0);
    assert!(report.longest_stall_ms > 2900.0);
}

#[test]
fn frames_that_never_reach_the_client_still_count_as_lost() {
    let settings = ["writers.chunks_per_s=5000", "writers.count=1", "duration_s=1", "drain_s=0.1"];
    let report = report(&settings, Nanos::MAX);
    assert_eq!((report.offered, report.acked, report.frames_lost), (5000, 0, 5000));
}

#[test]
fn twins_race_from_another_writer_or_follow_from_the_same() {
    let shares =
        ["writers.chunks_per_s=200", "writers.retry_share=0.1", "writers.conflict_share=0.1"];
    let history = run(&workload(&shares), 0);
    assert_eq!(chunkcast_check::check(&history), []);
    let mut kinds = BTreeSet::new();
    let mut first: HashMap<&str, &Op> = HashMap::new();
    for op in &history.ops {
        if let Some(other) = first.insert(&op.id, op) {
            assert_eq!(op.host != other.host, op.due_ns == other.due_ns);
            kinds.insert((op.host == other.host, op.call == other.call));
        }
    }
    assert_eq!((first.len(), kinds.len()), (2000, 4));
    assert!((2300..2500).contains(&history.ops.len()));
}

#[test]
fn readers_find_what_was_written_without_being_told() {
    for rate in ["writers.chunks_per_s=100", "writers.chunks_per_s=0"] {
        for pick in ["readers.pick=latest", "readers.pick=zipf", "readers.pick=uniform"] {
            let settings = [rate, pick, "readers.count=2", "readers.reads_per_s=200"];
            let history = run(&workload(&settings), 0);
            let gets = history.ops.iter().filter(|op| op.call == Call::Get);
            let found = gets.clone().filter(|op| matches!(op.outcome, Outcome::Read(_)));
            assert_eq!(gets.count(), 2000);
            assert!(found.clone().count() > 1700, "{rate} {pick}");
            let distinct: BTreeSet<&str> = found.map(|op| &*op.id).collect();
            assert!(distinct.len() > 100, "{rate} {pick}");
        }
    }
}

#[test]
fn catching_up_counts_from_the_last_fault_until_the_backlog_is_gone() {
    let workload = workload(&["writers.chunks_per_s=100"]);
    let catch_up_s = |opens, fault_ends| {
        let fault = Fault {
            kind: FaultKind::Pause,
            targets: vec![Host::Server(0)],
            start_ns: SECOND,
            end_ns: fault_ends,
            slack_ns: 0,
            one_way: false,
            voters: Vec::new(),
            learners: Vec::new(),
            drained: Vec::new(),
            hung: Vec::new(),
            silences: Vec::new(),
            failing: Vec::new(),
        };
        let history = History { faults: vec![fault], ..run(&workload, opens) };
        Report::new(&workload, &history, &Measured::default()).catch_up_s
    };
    assert_eq!(catch_up_s(0, Some(2 * SECOND)), Some(0.0));
    assert!((1.0..1.25).contains(&catch_up_s(3 * SECOND, Some(2 * SECOND)).unwrap()));
    assert!((2.0..2.25).contains(&catch_up_s(3 * SECOND, None).unwrap()));
    assert_eq!(catch_up_s(Nanos::MAX, Some(2 * SECOND)), None);
}

#[test]
fn a_backlog_of_a_million_writes_waits_as_a_counter() {
    let workload = workload(&["writers.chunks_per_s=200000", "writers.count=1"]);
    let mut load = Load::new(&workload, Host::Writer(0));
    let handed_over = std::iter::from_fn(|| load.next(5 * SECOND)).count();
    assert_eq!((handed_over, load.open.len(), load.answered.len()), (4096, 4096, 0));
    assert_eq!(load.finish(5 * SECOND).len(), 1_000_000);
}

#[test]
fn old_runs_are_sampled_and_then_retired() {
    for rate in ["writers.chunks_per_s=1000", "writers.chunks_per_s=0"] {
        let runs = ["runs.count=2", "runs.length_s=1", "runs.keep=2", "runs.check_share=0.1"];
        let readers = ["readers.count=1", "readers.reads_per_s=100", "readers.pick=uniform"];
        let workload = workload(&[&runs[..], &readers, &[rate]].concat());
        let history = run(&workload, 0);
        let retirements = history.ops.iter().filter(|op| op.call == Call::Retire);
        let names: Vec<&str> = retirements.map(|op| &*op.id).collect();
        assert!(names.len() == 2 * 7 && !names.is_sorted(), "{names:?}");

        let report = Report::new(&workload, &history, &Measured::default());
        assert_eq!((report.violations, report.frames_lost), (0, 0), "{report}");
        let retired_chunks = report.retired_gb * 1e9 / 100.0;
        assert!((0.69..0.71).contains(&(retired_chunks / report.acked as f64)), "{report}");
        let checked = report.checked_before_retiring as f64 / retired_chunks;
        assert!((0.09..0.11).contains(&checked), "{report}");
        assert!(report.reads_not_found < report.reads / 5, "{report}");
    }
}

#[test]
fn a_run_that_was_still_empty_when_it_was_due_is_retired_later() {
    let workload =
        workload(&["writers.chunks_per_s=100", "runs.count=1", "runs.length_s=1", "runs.keep=1"]);
    let history = run(&workload, 3500 * MILLISECOND);
    let runs = |outcome: Outcome| {
        let ops = history.ops.iter().filter(|op| op.call == Call::Retire && op.outcome == outcome);
        ops.map(|op| &*op.id).collect::<BTreeSet<_>>()
    };
    let (empty, retired) = (runs(Outcome::NotFound), runs(Outcome::Retired));
    assert!(empty.len() == 2 && empty.is_subset(&retired), "{empty:?} and {retired:?}");
}

#[test]
fn an_open_loop_can_hand_over_all_that_its_buffer_holds() {
    let workload = workload(&["writers.chunks_per_s=400", "writers.sizes=[[4194304, 1]]"]);
    let handed = [0, 400 << 20, 2 << 30].map(|most_bytes| {
        let mut load = Load::new(&workload, Host::Writer(0)).holding_its_buffer(most_bytes);
        std::iter::from_fn(|| load.next(5000 * MILLISECOND)).count()
    });
    assert_eq!(handed, [64, 100, 200]);
}
