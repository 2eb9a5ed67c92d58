//! Nodes of different releases.

use chunkcast_net::Fabric;
use chunkcast_wire::{Build, Message, OtherRelease, Release, Role, StreamEvent, Version};

use crate::puppet::*;
use crate::streams::connect;

/// Release `n` has the versions `n - 1` and `n`.
fn of_release(n: u16, start: impl FnOnce() -> Node) -> Node {
    let build = Build { release: Release([0, n, 0]), oldest: Version(n - 1), newest: Version(n) };
    let (_pose, node) = (build.pose(), start());
    node.order(move |_| std::mem::forget(build.pose()));
    node
}

#[test]
fn a_server_answers_the_previous_releases_client_after_the_activation() {
    let cluster = Cluster::new(Fabric::Unicast {});
    let server = of_release(3, || cluster.server(0));
    let writer = of_release(2, || cluster.client(Role::Writer));
    for node in [&server, &writer] {
        node.order(|net| net.version = Version(3));
    }
    let (opened, accepted) = connect(&writer, Role::Writer, &server);
    server.order(move |net| net.send(accepted, Message::Standby));
    assert_eq!(writer.hear_stream(), (opened, StreamEvent::Message(Message::Standby)));

    let (to, key) = (server.addr, writer.key);
    writer.order(move |net| net.control(to, key, ask("question")));
    let Heard::Control(from, _) = server.hear() else { panic!() };
    server.order(move |net| net.control(from.addr, from.key, ask("answer")));
    assert!(matches!(writer.hear(), Heard::Control(_, control) if control == ask("answer")));
}

#[test]
fn releases_with_no_version_in_common_name_each_other() {
    let cluster = Cluster::new(Fabric::Unicast {});
    let server = of_release(4, || cluster.server(0));
    let reader = of_release(2, || cluster.client(Role::Reader));
    let to = server.addr;
    let stream = reader.order(move |net| net.open(to));
    let named = |n| Heard::OtherRelease(OtherRelease(Some(Release([0, n, 0]))));
    assert_eq!((reader.hear(), server.hear()), (named(4), named(2)));
    assert_eq!(reader.hear_stream(), (stream, StreamEvent::Closed { denied: false }));
}
