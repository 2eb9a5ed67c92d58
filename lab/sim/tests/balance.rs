//! Copies of whole chunks move into more racks, and off full servers, while writes and reads go on.
//! Every run ends with an audit of the disks and of each chunk's racks.

use std::collections::BTreeSet;

use chunkcast_check::{History, Outcome, Placement, SECOND};
use chunkcast_sim::{Transport, run};
use chunkcast_workload::{Report, Workload};

fn simulate(text: &str, keys: &[String]) -> (Report, History) {
    let (report, history) =
        run(&Workload::parse(text, keys).unwrap(), Transport::Multicast).unwrap();
    assert_eq!(report.violations, 0, "{report}");
    (report, history)
}

fn acked_after(history: &History, seconds: u64) -> impl Iterator<Item = &Placement> {
    let later = history.ops.iter().filter(move |op| op.return_ns >= seconds * SECOND);
    later.filter_map(|op| match &op.outcome {
        Outcome::Acked(placement) if Some(op.return_ns) < history.healed_ns => Some(placement),
        _ => None,
    })
}

fn racks_of(placement: &Placement, racks: u16) -> u32 {
    BTreeSet::from_iter(placement.holders.iter().map(|server| server % racks)).len() as u32
}

const STEADY: &str = r#"
duration_s = 16
cluster.servers = 9
writers = { count = 2, chunks_per_s = 100, sizes = [[20000, 1]] }
readers = { count = 1, reads_per_s = 100 }"#;

#[test]
fn chunks_written_to_one_rack_spread_as_far_as_the_cluster_allows_and_no_further() {
    for (racks, others) in [(1, "server:8"), (2, "rack:1"), (3, "rack:1,rack:2")] {
        let fault = format!("fault=[{{at_s=1, for_s=3, kind='disk_full', target='{others}'}}]");
        // Two full racks of three have most voters, and stop all writes within half a second.
        let (rate, time) = ("writers.chunks_per_s=400".into(), "duration_s=6".into());
        let (_, history) = simulate(STEADY, &[fault, format!("cluster.racks={racks}"), rate, time]);
        let born = Vec::from_iter(acked_after(&history, 0).map(|it| racks_of(it, racks)));
        assert!(born.iter().filter(|&&count| count == 1).count() > 100, "{racks} racks");
        let needed: u32 = born.iter().map(|count| u32::from(racks) - count).sum();
        let replaced_by_writers: u32 = acked_after(&history, 0).map(|it| it.generation - 1).sum();
        let records = history.audit.as_ref().unwrap().records.iter();
        let of_the_load = records.filter(|record| !record.id.starts_with("after/"));
        let replaced: u32 = of_the_load.map(|record| record.placement.generation - 1).sum();
        assert_eq!(replaced - replaced_by_writers, needed, "{racks} racks");
    }
}

/// Six servers are full within 20 s. Six more come, a trickle of writes goes on, and then 300 more.
const GROWTH: &str = r#"
duration_s = 100
cluster = { servers = 6, racks = 6, disk_gb = 0.06 }
writers = { count = 2, chunks_per_s = 60, sizes = [[100000, 1]], stages = [[20, 1], [70, 0.03], [10, 0.5]] }
readers = { count = 1, reads_per_s = 50 }
fault = [{ at_s = 30, kind = "add_servers", count = 6 }]"#;

#[test]
fn after_growth_the_servers_that_were_full_take_writes_again() {
    let (report, history) = simulate(GROWTH, &[]);
    let takers = |seconds| {
        BTreeSet::from_iter(acked_after(&history, seconds).flat_map(|it| it.holders.clone()))
    };
    let acked = |seconds| acked_after(&history, seconds).count();
    assert_eq!(acked(26), acked(30), "the cluster never filled: {report}");
    assert_eq!(takers(75).len(), 12, "{:?}", takers(75));
}
