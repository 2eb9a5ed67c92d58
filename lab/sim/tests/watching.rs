//! `top` names what was made slow, and nobody in a cluster that is well.

use chunkcast_admin::status::pace::Pace;
use chunkcast_sim::{Transport, watch};
use chunkcast_workload::Workload;

const CLUSTER: &str = r#"
duration_s = 8
drain_s = 0
cluster = { servers = 8, racks = 4 }
fabric = { writer_link_mbit = 1000, server_link_mbit = 1000, delay_us = 20 }
writers = { count = 3, chunks_per_s = 90, sizes = [[200000, 1]] }
readers = { count = 1, reads_per_s = 20 }"#;

/// Whom each second's look names.
fn named(keys: &[&str], transport: Transport) -> Vec<Vec<String>> {
    let keys = Vec::from_iter(keys.iter().map(|it| it.to_string()));
    let looks = watch(&Workload::parse(CLUSTER, &keys).unwrap(), transport).unwrap();
    let names = |pace: Pace| {
        Vec::from_iter(pace.findings.iter().map(|it| format!("{}: {}", it.kind.word(), it.name)))
    };
    looks.into_iter().map(names).collect()
}

/// The fault begins after 1.5 s, and is judged at 7 s.
fn assert_named(fault: &str, expected: &[&str]) {
    let fault = format!("fault=[{{at_s=1.5, {fault}}}]");
    for transport in [Transport::Multicast, Transport::Forward] {
        assert_eq!(named(&[&fault], transport)[6], expected, "{transport:?}");
    }
}

#[test]
fn nobody_is_named_in_a_well_cluster() {
    for transport in [Transport::Multicast, Transport::Forward] {
        assert_eq!(named(&[], transport).concat(), [""; 0], "{transport:?}");
    }
}

#[test]
fn a_writer_on_a_slow_link_is_named_and_no_server() {
    assert_named("kind='slow_link', target='writer:1', factor=0.02", &["writer: writer:1 pid 0"]);
}

#[test]
fn a_frozen_writer_is_named() {
    assert_named("kind='pause', target='writer:1'", &["writer: writer:1 pid 0"]);
}

#[test]
fn a_slow_port_is_named() {
    assert_named("kind='slow_link', target='server:7', factor=0.02", &["port: server:7"]);
}

#[test]
fn a_lossy_port_is_named() {
    assert_named("kind='lossy_link', target='server:7', factor=0.8", &["port: server:7"]);
}

#[test]
fn a_slow_disk_is_named() {
    assert_named("kind='slow_disk', target='server:7', factor=0.002", &["disk: server:7 disk 0"]);
}

#[test]
fn a_greedy_reader_is_named() {
    let last = named(&["readers.reads_per_s=550"], Transport::Multicast).remove(6);
    assert!(matches!(&last[..], [it] if it.starts_with("reader: key ")), "{last:?}");
}
