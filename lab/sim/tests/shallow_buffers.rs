//! Switches whose buffers hold only a few bursts.

use chunkcast_sim::{Costs, Transport, run_at_costs};
use chunkcast_workload::Workload;

/// Six copies of one burst overflow the buffer, and the slow disks make the writer leave members out.
const SLOW_DISKS: &str = r#"
duration_s = 3
drain_s = 25
buffer_s = 2
cluster = { servers = 6, racks = 1 }
fabric = { writer_link_mbit = 10000, server_link_mbit = 10000, buffer_kib = 256, delay_us = 100 }
disk = { write_mb_s = 40, fsync_us = 50 }
writers = { count = 1, chunks_per_s = 24, sizes = [[1500000, 0.7], [4000000, 0.3]] }
readers = { count = 2, reads_per_s = 67 }"#;

#[test]
fn a_port_that_was_overrun_holds_no_later_write_up() {
    for seed in [4, 6] {
        let workload = Workload::parse(SLOW_DISKS, &[format!("seed={seed}")]).unwrap();
        let (report, _) =
            run_at_costs(&workload, Transport::Multicast, Default::default(), Costs::fixed())
                .unwrap();
        assert_eq!((report.violations, report.frames_lost), (0, 0), "{report}");
    }
}
