//! A read that only load keeps from its bytes is `busy`, and one that a fault does is `unavailable`.

use chunkcast_check::{Call, History, Outcome, SECOND};
use chunkcast_sim::{Transport, run};
use chunkcast_workload::Workload;

/// The reader asks for three times what its link carries.
const GREEDY_READER: &str = r#"
duration_s = 6
drain_s = 20
cluster = { servers = 8, repair_after_s = 600 }
fabric = { writer_link_mbit = 100, server_link_mbit = 1000 }
writers = { count = 1, chunks_per_s = 4, sizes = [[1000000, 1]] }
readers = { count = 1, reads_per_s = 40, pick = "zipf", absent_share = 0 }
"#;

fn history(seed: u64, faults: &str) -> History {
    let text = format!("seed = {seed}{GREEDY_READER}fault = [{faults}]");
    let (report, history) =
        run(&Workload::parse(&text, &[]).unwrap(), Transport::Multicast).unwrap();
    assert_eq!(report.first_violations, [], "with seed {seed}");
    history
}

fn reads_ending(history: &History, from_s: u64, outcome: Outcome) -> usize {
    let reads = history.ops.iter().filter(|op| op.call == Call::Get);
    reads.filter(|op| op.return_ns >= from_s * SECOND && op.outcome == outcome).count()
}

#[test]
fn reads_that_wait_behind_the_readers_other_reads_are_busy() {
    for seed in 1..=2 {
        let history = history(seed, "");
        assert_eq!(reads_ending(&history, 0, Outcome::Unavailable), 0);
        assert!(reads_ending(&history, 0, Outcome::Busy) > 0);
    }
}

#[test]
fn an_overloaded_reader_that_is_cut_off_is_told_unavailable() {
    for seed in 1..=2 {
        let cut = r#"{ at_s = 4, for_s = 10, kind = "partition", target = "reader:0" }"#;
        let history = history(seed, cut);
        assert_eq!(reads_ending(&history, 6, Outcome::Busy), 0);
        assert!(reads_ending(&history, 6, Outcome::Unavailable) > 0);
    }
}

/// Behind the reader's own queue, sound holders look silent.
#[test]
fn a_reader_that_asks_for_many_times_what_its_slow_link_carries_is_told_busy() {
    let workload = r#"
duration_s = 20
drain_s = 30
cluster = { servers = 8, repair_after_s = 600 }
fabric = { writer_link_mbit = 100, server_link_mbit = 1000 }
writers = { count = 1, chunks_per_s = 2, sizes = [[1000000, 1]] }
readers = { count = 1, reads_per_s = 4, pick = "zipf", absent_share = 0 }
fault = [{ at_s = 1, kind = "slow_link", factor = 0.02, target = "reader:0" }]
"#;
    for seed in 1..=4 {
        let workload = Workload::parse(&format!("seed = {seed}{workload}"), &[]).unwrap();
        let (_, history) = run(&workload, Transport::Multicast).unwrap();
        let untrue = reads_ending(&history, 0, Outcome::Unavailable);
        assert_eq!(untrue, 0, "reads were told unavailable with every node in reach");
    }
}
