//! Drivers behind real relays.

use chunkcast_fabric::{Relay, RelayFile};
use chunkcast_net::Fabric;
use chunkcast_wire::{Message, Role, ServerId, StreamEvent};

use crate::puppet::*;

#[test]
fn multicast_answers_and_streams_cross_two_relays() {
    // With one thread, a relay takes a hello before whatever any node sends later.
    let listen = "127.0.0.1:0".parse().unwrap();
    let file = RelayFile { listen, relays: 2, threads: 1, ..RelayFile::default() };
    let relays = [(); 2].map(|()| Relay::start(&file).unwrap());
    let cluster =
        Cluster::new(Fabric::Relay { addresses: relays.iter().map(Relay::addr).collect() });
    let group = cluster.file.multicast;
    let (servers, writer) = ([0, 1].map(|n| cluster.server(n)), cluster.client(Role::Writer));
    servers.iter().for_each(|server| server.order(move |net| net.joins = Some(vec![group])));

    writer.order(move |net| net.burst(group, burst()));
    let (back, key) = (writer.addr, writer.key);
    for server in &servers {
        server.hear_burst(&burst());
        server.order(move |net| net.control(back, key, ask("back")));
        assert!(matches!(writer.hear(), Heard::Control(from, _) if from.addr == server.addr));
    }

    let to = servers[1].addr;
    writer.order(move |net| {
        let stream = net.open(to);
        net.send(stream, Message::Ping);
    });
    assert!(matches!(
        writer.hear_stream().1,
        StreamEvent::Up { peer: Role::Server(ServerId(1)), .. }
    ));
    assert!(matches!(servers[1].hear_stream().1, StreamEvent::Up { peer: Role::Writer, .. }));
    assert_eq!(servers[1].hear_stream().1, StreamEvent::Message(Message::Ping));
    drop(servers);
    assert_eq!(writer.hear_stream().1, StreamEvent::Closed { denied: false });
}
