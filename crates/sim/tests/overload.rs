//! The simulator's processors make overload real, and the system's defences hold against it.

use chunkcast_lab::{Report, Workload};
use chunkcast_sim::{Transport, run};
use chunkcast_wire::plant::{Flaw, plant};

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
fn without_a_window_of_writes_the_backlog_prolongs_the_outage() {
    plant(Some(Flaw::NoWriteWindow));
    for seed in 1..=3 {
        let report = report(OUTAGE, &[format!("seed={seed}")]);
        // The majority is back at 4 s. A stray acknowledgement would end a stall, so count goodput.
        let afterwards = report.timeline.iter().filter(|tick| (4.0..6.5).contains(&tick.at_s));
        let acked_mb: f64 = afterwards.map(|tick| tick.goodput_mb_s / 10.0).sum();
        let offered_mb = 2.5 * 400.0 * 8000.0 / 1e6;
        assert!(acked_mb < offered_mb / 10.0 && report.violations > 0, "{report}");
    }
}
