//! Real multicast, in a network namespace from which no packet can escape.

use std::process::Command;
use std::time::Duration;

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

fn ip(line: &str) {
    assert!(std::env::var_os(INSIDE).is_some());
    assert!(Command::new("ip").args(line.split(' ')).status().unwrap().success(), "ip {line}");
}

/// A device whose cable leads nowhere. Multicast from it comes back to its own members.
fn make_device(address: &str) {
    ip("link add near type veth peer name far");
    ip("link set far up");
    ip("link set near up");
    ip(&format!("address add {address}/24 dev near"));
}

/// Sends from `from` to `to` until `node` hears it, and returns the address that it came from.
fn send_until_heard(from: &Node, to: Addr, node: &Node, id: &'static str) -> Addr {
    let deadline = chunkcast_net::now() + PATIENCE;
    let key = node.key.max(from.key);
    loop {
        assert!(chunkcast_net::now() < deadline, "{id} was never heard");
        from.handle.send(Box::new(move |net| net.control(to, key, ask(id))));
        match node.hear_within(Duration::from_millis(20)) {
            Some(Heard::Control(source, control)) if control == ask(id) => return source.addr,
            _ => {}
        }
    }
}

#[test]
fn multicast_goes_on_through_a_device_that_is_made_anew() {
    if !is_inside_namespace("multicast::multicast_goes_on_through_a_device_that_is_made_anew") {
        return;
    }
    for interface in [None, Some("near".to_string())] {
        make_device("198.18.0.1");
        let mut cluster = Cluster::new(Fabric::Multicast { interface, ttl: 1 });
        list_servers_beyond_the_device(&mut cluster);
        let group = |n: u8| Addr::new([239, 192, 0, n].into(), 7399);
        let (server, writer) = (cluster.server_at(0, "198.18.0.1:0"), cluster.client(Role::Writer));
        // More than one socket holds these.
        server.order(move |net| net.joins = Some((0..50).map(group).collect()));
        send_until_heard(&writer, group(0), &server, "before");

        ip("link delete near");
        make_device("198.18.0.1");
        send_until_heard(&writer, group(0), &server, "first");
        send_until_heard(&writer, group(49), &server, "last");
        ip("link delete near");
    }
}

#[test]
fn a_client_follows_its_machine_to_another_address() {
    if !is_inside_namespace("multicast::a_client_follows_its_machine_to_another_address") {
        return;
    }
    make_device("198.18.0.1");
    let mut cluster = Cluster::new(Fabric::Unicast {});
    list_servers_beyond_the_device(&mut cluster);
    let (server, writer) = (cluster.server(0), cluster.client(Role::Writer));
    assert_eq!(send_until_heard(&writer, server.addr, &server, "before"), writer.addr);

    ip("address flush dev near");
    ip("address add 198.18.0.2/24 dev near");
    let moved = send_until_heard(&writer, server.addr, &server, "after");
    assert_eq!(moved.ip().octets(), [198, 18, 0, 2]);
    send_until_heard(&server, moved, &writer, "answer");
}

/// At 198.18.0.10 and the addresses after it.
fn list_servers_beyond_the_device(cluster: &mut Cluster) {
    for (server, last) in cluster.file.servers.iter_mut().zip(10..) {
        server.addr.set_ip([198, 18, 0, last].into());
    }
}

#[test]
fn no_one_servers_route_decides_a_clients_address() {
    if !is_inside_namespace("multicast::no_one_servers_route_decides_a_clients_address") {
        return;
    }
    make_device("198.18.0.1");
    ip("address add 192.0.2.9/24 dev near");
    let mut cluster = Cluster::new(Fabric::Unicast {});
    list_servers_beyond_the_device(&mut cluster);
    let (server, running) = (cluster.server(0), cluster.client(Role::Writer));
    for to in cluster.file.servers.iter().map(|it| it.addr.ip()) {
        for route in [format!("unreachable {to}"), format!("{to} dev near src 192.0.2.9")] {
            ip(&format!("route add {route}"));
            assert_eq!(cluster.client(Role::Writer).addr.ip(), running.addr.ip(), "{route}");
            let id = route.clone().leak();
            // By then, the running client is due to look at its routes.
            std::thread::sleep(Duration::from_millis(1100));
            assert_eq!(send_until_heard(&running, server.addr, &server, id), running.addr);
            ip(&format!("route del {route}"));
        }
    }
}

#[test]
fn a_client_that_starts_with_no_route_goes_on_when_it_has_one() {
    if !is_inside_namespace("multicast::a_client_that_starts_with_no_route_goes_on_when_it_has_one")
    {
        return;
    }
    let mut cluster = Cluster::new(Fabric::Multicast { interface: None, ttl: 1 });
    list_servers_beyond_the_device(&mut cluster);
    let (server, writer) = (cluster.server(0), cluster.client(Role::Writer));
    make_device("198.18.0.1");
    let group = Addr::new([239, 192, 0, 1].into(), 7399);
    cluster.file.fabric = Fabric::Multicast { interface: Some("near".into()), ttl: 1 };
    let member = cluster.server(1);
    member.order(move |net| net.joins = Some(vec![group]));
    let addr = send_until_heard(&writer, group, &member, "hello");
    assert_eq!(addr.ip().octets(), [198, 18, 0, 1]);
    send_until_heard(&server, addr, &writer, "answer");
}
