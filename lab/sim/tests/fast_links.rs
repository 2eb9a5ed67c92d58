//! Behind 100 Gb/s links the bottleneck is a thread, and not a port.

use chunkcast_sim::{Cost, Costs, Transport, run, run_at_costs};
use chunkcast_workload::Workload;

/// Each writer and each server has the load that it has in `larkspur-dense.toml`.
const DENSE: &str = r#"
duration_s = 1.5
warmup_s = 0.2
cluster = { servers = 12, racks = 6 }
processors = { cores = 16, socket_kib = 16384 }
fabric = { writer_link_mbit = 100000, server_link_mbit = 100000, buffer_kib = 32768, delay_us = 10 }
disk = { write_mb_s = 4500, fsync_us = 100 }
writers = { count = 3, chunks_per_s = 1875 }"#;

/// This needs the writers' lanes, which their rate bound must not keep idle. Transfers narrow,
/// because six members' statuses take over a fifth of each writer's event loop.
#[test]
fn writers_send_2500_mb_a_second_each_and_spare_the_servers_threads() {
    let (report, _) = run(&Workload::parse(DENSE, &[]).unwrap(), Transport::Multicast).unwrap();
    assert_eq!((report.violations, report.frames_lost), (0, 0), "{report}");
    assert!(report.ack_ms.as_ref().unwrap().p50 < 100.0, "{report}");
    assert!(report.narrowed_share.unwrap() > 0.2, "{report}");
    assert!(report.rate_over_bound.unwrap() <= 1.0, "{report}");
}

/// Two of Larkspur's writers, which need no lanes.
const UNHURRIED: &str = r#"
duration_s = 1
warmup_s = 0.3
cluster = { servers = 24, racks = 6 }
processors = { cores = 16 }
fabric = { writer_link_mbit = 10000, server_link_mbit = 10000, buffer_kib = 8192, delay_us = 25 }
writers = { count = 2, chunks_per_s = 312 }"#;

#[test]
fn a_writer_with_time_to_spare_keeps_its_spares() {
    let (workload, mut costs) = (Workload::parse(UNHURRIED, &[]).unwrap(), Costs::fixed());
    // Statuses then take well over a fifth of each writer's loop.
    costs.0[Cost::ControlByte as usize] *= 6.0;
    let (report, _) =
        run_at_costs(&workload, Transport::Multicast, Default::default(), costs).unwrap();
    assert_eq!((report.violations, report.frames_lost), (0, 0), "{report}");
    assert!(report.narrowed_share.unwrap() < 0.1, "{report}");
}

/// One writer whose bound is under its link's rate, and well over what one thread sends.
const BOUND: &str = r#"
duration_s = 0.6
warmup_s = 0.3
cluster = { servers = 24, racks = 6 }
processors = { cores = 16, socket_kib = 16384, stalled_share = 0.03, stall_ms = 2 }
fabric = { writer_link_mbit = 400000, server_link_mbit = 100000, buffer_kib = 32768, delay_us = 10 }
disk = { write_mb_s = 4500, fsync_us = 100 }
writers = { count = 1, in_flight = 48, rate_limit_mbit = 40000, sizes = [[4000000, 1]] }"#;

#[test]
fn a_bound_writer_reaches_its_bound_through_lanes_that_stall_and_never_passes_it() {
    let (report, _) = run(&Workload::parse(BOUND, &[]).unwrap(), Transport::Multicast).unwrap();
    assert_eq!((report.violations, report.frames_lost), (0, 0), "{report}");
    assert!((0.9..=1.0).contains(&report.rate_over_bound.unwrap()), "{report}");
}

/// One writer on few servers, whose processors cannot take six copies at its rate.
const FEW_SERVERS: &str = r#"
duration_s = 0.45
warmup_s = 0.3
cluster = { servers = 12, racks = 6 }
processors = { cores = 32, socket_kib = 16384, stalled_share = 0.01, stall_ms = 1 }
disk = { write_mb_s = 12000, fsync_us = 100 }
writers = { count = 1, in_flight = 32, sizes = [[4000000, 1]] }

[fabric]
writer_link_mbit = 400000
server_link_mbit = 200000
buffer_kib = 32768
delay_us = 10
rates_known = false"#;

#[test]
fn a_bound_writer_spares_busy_servers_until_it_nears_its_bound() {
    let workload = Workload::parse(FEW_SERVERS, &["writers.rate_limit_mbit=100000".into()]);
    let (report, _) = run(&workload.unwrap(), Transport::Multicast).unwrap();
    assert_eq!((report.violations, report.frames_lost), (0, 0), "{report}");
    assert!((0.85..=1.0).contains(&report.rate_over_bound.unwrap()), "{report}");
}

/// Each server has the load that it has in `national-lab.toml` with no multicast, and passes two thirds of it on.
const FORWARDING: &str = r#"
duration_s = 0.25
warmup_s = 0.1
cluster = { servers = 6, racks = 6 }
processors = { cores = 64, socket_kib = 16384 }
disk = { write_mb_s = 24000, fsync_us = 100 }
writers = { count = 16, chunks_per_s = 6800, sizes = [[4000000, 1]] }

[fabric]
multicast = false
writer_link_mbit = 200000
server_link_mbit = 400000
buffer_kib = 65536
delay_us = 10"#;

#[test]
fn servers_that_pass_data_on_keep_enough_lanes_for_it() {
    let workload = Workload::parse(FORWARDING, &[]).unwrap();
    let (report, _) =
        run_at_costs(&workload, Transport::Forward, Default::default(), Costs::fixed()).unwrap();
    assert_eq!((report.violations, report.frames_lost), (0, 0), "{report}");
    assert!(report.host_drops.unwrap() < 1000, "{report}");
}
