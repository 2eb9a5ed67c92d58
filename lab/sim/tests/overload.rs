//! The simulator's processors make overload real, and the system's defences hold against it.

use chunkcast_sim::{Transport, run};
use chunkcast_wire::plant::{Flaw, plant};
use chunkcast_workload::{Report, Workload};

/// `shared-machines-outage.toml` at a quarter of the size, on processors that are ten times slower.
const OUTAGE: &str = r#"
duration_s = 12
drain_s = 1
cluster = { servers = 40, racks = 8 }
processors = { cores = 2, nodes_per_machine = 5, slowdown = 10 }
writers = { count = 10, chunks_per_s = 400, sizes = [[8000, 1]] }
readers = { count = 2, reads_per_s = 20 }
fault = [{ at_s = 2, for_s = 2, kind = "pause", target = "voters:3" }]"#;

/// Twelve nodes on one core, offered far more than that can do.
const ONE_CORE: &str = r#"
duration_s = 1
cluster.servers = 8
processors = { cores = 1, nodes_per_machine = 0 }
writers = { count = 4, in_flight = 16, stop_after_gb = 1, sizes = [[100000, 1]] }"#;

/// Dozens of writers offer four starved servers a second's burst that takes them several to store.
const CROWD: &str = r#"
duration_s = 4
drain_s = 16
cluster.servers = 4
fabric = { delay_us = 100, loss = 0.01, mtu = 1500 }
disk.write_mb_s = 100
processors = { cores = 2, nodes_per_machine = 3, slowdown = 10 }

[writers]
count = 64
chunks_per_s = 2500
on_ms = 1000
off_ms = 4000
sizes = [[3000, 0.65], [20000, 0.31], [150000, 0.04]]"#;

fn report(text: &str, settings: &[String]) -> Report {
    run(&Workload::parse(text, settings).unwrap(), Transport::Fanout).unwrap().0
}

#[test]
fn nodes_that_share_a_core_cannot_use_more_than_that_core() {
    let on_cores = |cores: u32| {
        let report = report(ONE_CORE, &[format!("processors.cores={cores}")]);
        let busy_cores = report.cpu_us_per_write.unwrap() * report.acked_per_s / 1e6;
        assert!((0.8..1.1).contains(&(busy_cores / f64::from(cores))), "{report}");
        report.acked_per_s
    };
    assert!(on_cores(2) > 1.5 * on_cores(1));
}

#[test]
fn the_backlog_of_an_outage_clears() {
    for seed in 1..=3 {
        let report = report(OUTAGE, &[format!("seed={seed}")]);
        assert_eq!((report.violations, report.unsettled), (0, 0), "{report}");
        assert!(report.longest_stall_ms < 4000.0, "{report}");
    }
}

#[test]
fn the_questions_of_dozens_of_writers_do_not_crowd_out_their_writes() {
    for (seed, transport) in [(1, Transport::Multicast), (2, Transport::Fanout)] {
        let workload = Workload::parse(CROWD, &[format!("seed={seed}")]).unwrap();
        let report = run(&workload, transport).unwrap().0;
        assert_eq!((report.violations, report.unsettled), (0, 0), "{report}");
        assert!(report.messages_per_decision.unwrap() < 60.0, "{report}");
    }
}

#[test]
fn a_larger_burst_of_dozens_of_writers_clears_by_multicast_too() {
    for seed in 1..=3 {
        let larger = ["writers.chunks_per_s=4000", "writers.count=80", &format!("seed={seed}")];
        let workload = Workload::parse(CROWD, &larger.map(String::from)).unwrap();
        let report = run(&workload, Transport::Multicast).unwrap().0;
        assert_eq!(report.unsettled, 0, "the burst has not cleared: {report}");
    }
}

/// The same cluster with three and a half times the load, and twice the outage.
#[test]
fn a_large_backlog_clears_with_the_window_of_writes_and_feeds_itself_without() {
    let compare = |seed: u64| {
        let heavier = ["writers.chunks_per_s=1400", "fault.0.for_s=4", "duration_s=14"];
        let mut settings = Vec::from(heavier.map(String::from));
        settings.push(format!("seed={seed}"));
        let with = report(OUTAGE, &settings);
        assert_eq!((with.violations, with.unsettled), (0, 0), "{with}");
        plant(Some(Flaw::NoWriteWindow));
        let without = report(OUTAGE, &settings);
        assert_eq!(without.catch_up_s, None, "{without}");
        let messages = |report: &Report| report.messages_per_decision.unwrap();
        assert!(messages(&without) > 1.5 * messages(&with), "{with}\n{without}");
    };
    std::thread::scope(|scope| {
        for seed in 1..=3 {
            scope.spawn(move || compare(seed));
        }
    });
}

/// All five voters share one machine with five servers. When those get the backlog, it takes 8 s or never
/// clears. Single seeds differ by half a second, so the bound is on the mean.
#[test]
fn the_backlog_of_an_outage_keeps_away_from_the_voters_machine() {
    let catch_up_s = |seed: u64| {
        let seed = format!("seed={seed}");
        let heavier = ["writers.chunks_per_s=1400", "fault.0.for_s=4", "duration_s=14", &seed];
        let report = report(OUTAGE, &heavier.map(String::from));
        report.catch_up_s.unwrap_or_else(|| panic!("{report}"))
    };
    let times = std::thread::scope(|scope| {
        let runs = [10, 11, 12, 13, 14, 15].map(|seed| scope.spawn(move || catch_up_s(seed)));
        runs.map(|run| run.join().unwrap())
    });
    assert!(times.iter().sum::<f64>() < 5.5 * times.len() as f64, "{times:?}");
}

/// An open miss: see journal/bugs/laboratory/bug-tests-that-fail-now-and-then.md.
#[test]
#[should_panic(expected = "the backlog lasts")]
fn the_backlog_of_an_outage_clears_as_soon_on_every_seed() {
    for seed in 10..=25 {
        let seed = format!("seed={seed}");
        let heavier = ["writers.chunks_per_s=1400", "fault.0.for_s=4", "duration_s=14", &seed];
        let report = report(OUTAGE, &heavier.map(String::from));
        assert!(report.catch_up_s.is_some_and(|took| took < 5.5), "the backlog lasts: {report}");
    }
}

/// A metastable failure: a load that the cluster carries for good, until a short outage tips it over.
#[test]
fn without_the_window_of_writes_goodput_collapses_after_an_outage_and_stays_down() {
    // The part of the offered load that is acknowledged from 8 s to 10 s. The outage ends at 4 s.
    let late_goodput = |seed: u64, flaw: Option<Flaw>, outage_s: f64| {
        let mut settings = vec![format!("seed={seed}"), format!("fault.0.for_s={outage_s}")];
        settings.extend(["writers.chunks_per_s=800", "duration_s=10"].map(String::from));
        plant(flaw);
        let workload = Workload::parse(OUTAGE, &settings).unwrap();
        let (report, _) = run(&workload, Transport::Multicast).unwrap();
        report.timeline[80..100].iter().map(|tick| tick.goodput_mb_s).sum::<f64>() / 20.0 / 6.4
    };
    let flaw = Some(Flaw::NoWriteWindow);
    let collapses = |seed: u64| {
        for (flaw, outage_s, expected) in [(flaw, 0.001, 0.9..1.1), (None, 2.0, 0.9..5.0)] {
            let part = late_goodput(seed, flaw, outage_s);
            assert!(expected.contains(&part), "{part} with {flaw:?}, {outage_s} s, {seed}");
        }
        late_goodput(seed, flaw, 2.0) < 0.25
    };
    let collapsed = std::thread::scope(|scope| {
        let runs = [1, 2, 3, 4, 5, 6].map(|seed| scope.spawn(move || collapses(seed)));
        runs.map(|run| run.join().unwrap())
    });
    // The other defences save a flawed writer now and then.
    assert!(collapsed.iter().filter(|&&it| it).count() >= 4, "{collapsed:?}");
}

/// `failure-at-peak.toml` with one writer far busier than the others, at 90% of the disks' 200 chunks a
/// second. While two servers are out, that is all that the others can take.
#[test]
fn faults_at_nine_tenths_of_the_disks_peak_lose_no_frame() {
    let workload = include_str!("../../../workloads/failure-at-peak.toml");
    let run_seed = |seed: u64| {
        let at_peak = ["disk.write_mb_s=100", "writers.chunks_per_s=180", "writers.skew=1"];
        let mut settings = Vec::from(at_peak.map(String::from));
        settings.push(format!("seed={seed}"));
        let workload = Workload::parse(workload, &settings).unwrap();
        let report = run(&workload, Transport::Multicast).unwrap().0;
        assert_eq!((report.violations, report.frames_lost), (0, 0), "{report}");
    };
    std::thread::scope(|scope| {
        for seed in 1..=2 {
            scope.spawn(move || run_seed(seed));
        }
    });
}

/// Six disks that take 50 MB/s in three copies are offered 70, and runs are retired on time.
const FALLING_BEHIND: &str = r#"
duration_s = 45
warmup_s = 10
drain_s = 1
cluster.servers = 6
disk.write_mb_s = 25
runs = { length_s = 3, keep = 1 }
writers = { count = 2, chunks_per_s = 70, sizes = [[1000000, 1]], rate_limit_mbit = 2000 }"#;

#[test]
fn late_frames_of_a_retired_run_do_not_take_the_disks_from_the_next_run() {
    let workload = Workload::parse(FALLING_BEHIND, &[]).unwrap();
    let report = run(&workload, Transport::Multicast).unwrap().0;
    assert!(report.violations == 0 && report.goodput_mb_s > 40.0, "{report}");
}
