//! Many writers that send a backlog at the same time.

use std::collections::BTreeMap;

use chunkcast_check::{Outcome, SECOND};
use chunkcast_sim::{Transport, run};
use chunkcast_workload::Workload;

/// For 4 s, the writers offer twice what the ports carry.
const FLUSH: &str = "
duration_s = 4
drain_s = 15
cluster = { servers = 10, racks = 5 }
fabric = { writer_link_mbit = 200, server_link_mbit = 90, buffer_kib = 900, delay_us = 150 }
writers = { count = 48, chunks_per_s = 80, sizes = [[720000, 1]] }
";

/// The ports need a second to carry one chunk of each writer.
#[test]
fn each_writer_of_a_crowd_has_a_write_settled_about_every_two_seconds() {
    for seed in 1..=2 {
        let workload = Workload::parse(FLUSH, &[format!("seed={seed}")]).unwrap();
        let (report, history) = run(&workload, Transport::Multicast).unwrap();
        assert_eq!(report.first_violations, []);
        let is_acknowledged = |outcome: &Outcome| matches!(outcome, Outcome::Acked(_));
        let mut puts = Vec::from_iter(history.ops.iter().filter(|op| is_acknowledged(&op.outcome)));
        assert!(puts.len() >= 300);
        puts.sort_by_key(|op| op.return_ns);
        let mut settled_ns = BTreeMap::new();
        for op in puts {
            let since = settled_ns.insert(op.host, op.return_ns).unwrap_or(0).max(op.invoke_ns);
            assert!(op.return_ns - since < 2 * SECOND + SECOND / 5, "seed {seed}: {op:?}");
        }
    }
}
