//! Real multicast, in a network namespace from which no packet can escape.

use std::process::Command;

use chunkcast_net::Fabric;
use chunkcast_wire::{Addr, Role};

use crate::puppet::*;

const INSIDE: &str = "CHUNKCAST_TEST_IN_NAMESPACE";

/// Runs `test` again in a new namespace, unless this is already that run.
fn is_inside_namespace(test: &str) -> bool {
    if std::env::var_os(INSIDE).is_some() {
        return true;
    }
    let unshare = || {
        let mut command = Command::new("unshare");
        command.args(["--net", "sh", "-c", "ip link set lo up && exec \"$@\"", "sh"]);
        command
    };
    if unshare().arg("true").output().is_ok_and(|output| output.status.success()) {
        let program = std::env::current_exe().unwrap();
        let run = unshare().arg(program).args(["--exact", test]).env(INSIDE, "1").output().unwrap();
        let report = String::from_utf8_lossy(&run.stdout);
        assert!(report.contains("ok. 1 passed"), "{report}");
    } else {
        // Not `eprintln!`, which the test runner would hide.
        let notice = format!("skipped {test}: a network namespace needs root, unshare and ip\n");
        std::io::Write::write_all(&mut std::io::stderr(), notice.as_bytes()).unwrap();
    }
    false
}

#[test]
fn servers_on_one_machine_hear_just_their_own_groups() {
    if !is_inside_namespace("multicast::servers_on_one_machine_hear_just_their_own_groups") {
        return;
    }
    let mut cluster = Cluster::new(Fabric::Multicast { interface: None, ttl: 1 });
    let group = |n: u8| Addr::new([239, 192, 0, n].into(), 7399);
    let (first, writer) = (cluster.server(0), cluster.client(Role::Writer));
    cluster.file.fabric = Fabric::Multicast { interface: Some("lo".into()), ttl: 1 };
    let second = cluster.server(1);
    let send = |n| writer.order(move |net| net.burst(group(n), burst()));

    // More than one socket may join.
    first.order(move |net| net.joins = Some((0..50).map(group).collect()));
    second.order(move |net| net.joins = Some(vec![group(49)]));
    for n in 0..50 {
        send(n);
        first.hear_burst(&burst());
    }
    second.hear_burst(&burst());

    first.order(move |net| net.joins = Some(vec![group(60)]));
    send(49);
    second.hear_burst(&burst());
    send(60);
    first.hear_burst(&burst());
    let pieces = burst().pieces().count() as u64;
    for (server, bursts) in [(first, 51), (second, 2)] {
        eventually(|| server.handle.counters().datagrams_received == bursts * pieces);
        assert_eq!(server.handle.counters().misdirected, 0);
    }
}
