//! A majority that is only slow is never called `no-majority`.

use chunkcast_lab::Workload;
use chunkcast_sim::{Transport, run};

/// Three voters' links fall to 2 Mb/s behind deep buffers. Writers' offers have the same priority
/// there as the voters' own streams, and repeats of them could fill those links several times over.
const SLOW_VOTERS: &str = r#"
duration_s = 6
drain_s = 20
fabric = { writer_link_mbit = 100, server_link_mbit = 100, buffer_kib = 4096, delay_us = 100, loss = 0.01, mtu = 1500 }
writers = { count = 8, chunks_per_s = 400, sizes = [[1, 0.06], [3000, 0.6], [20000, 0.3], [150001, 0.04]] }
fault = [{ at_s = 1, for_s = 5, kind = "slow_link", target = "voters:3", factor = 0.02 }]"#;

fn keeps_its_majority(settings: &[&str]) {
    let check = |servers: u16, seed: u64| {
        let mut settings = Vec::from_iter(settings.iter().map(|&setting| String::from(setting)));
        settings.extend([format!("cluster.servers={servers}"), format!("seed={seed}")]);
        let workload = Workload::parse(SLOW_VOTERS, &settings).unwrap();
        let (report, _) = run(&workload, Transport::Multicast).unwrap();
        let broken = (report.violations, report.refused_no_majority, report.unsettled);
        assert_eq!(broken, (0, 0, 0), "with {settings:?}: {report}");
    };
    std::thread::scope(|scope| {
        for servers in [5, 8] {
            scope.spawn(move || (1..=3).for_each(|seed| check(servers, seed)));
        }
    });
}

#[test]
fn repeated_offers_do_not_bury_the_proofs_of_a_slow_majority() {
    keeps_its_majority(&[]);
}

#[test]
fn offers_of_full_batches_do_not_bury_the_proofs_of_a_slow_majority() {
    keeps_its_majority(&["writers={count=4, chunks_per_s=1500, sizes=[[1000, 1]]}"]);
}
