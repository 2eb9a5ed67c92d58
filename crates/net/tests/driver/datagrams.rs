use std::io::Read;
use std::net::{TcpListener, UdpSocket};

use chunkcast_net::{Fabric, NetError};
use chunkcast_wire::frame::Header;
use chunkcast_wire::relay::{Notice, Place, Preamble};
use chunkcast_wire::{Addr, Burst, Role, Source};

use crate::puppet::*;

#[test]
fn control_and_data_arrive_in_order_and_can_be_answered() {
    let cluster = Cluster::new(Fabric::Unicast {});
    let (server, writer) = (cluster.server(0), cluster.client(Role::Writer));
    let (to, from) = (server.addr, Source { addr: writer.addr, key: writer.key });
    writer.order(move |net| {
        net.control(to, Default::default(), ask("first"));
        net.burst(to, burst());
    });
    assert_eq!(server.hear(), Heard::Control(from, ask("first")));
    server.hear_burst(&burst());
    server.order(move |net| net.control(from.addr, from.key, ask("back")));
    assert_eq!(writer.hear(), Heard::Control(Source { addr: to, ..from }, ask("back")));
}

#[test]
fn pieces_that_span_the_chunks_of_a_batch_arrive_whole() {
    let cluster = Cluster::new(Fabric::Unicast {});
    let (server, writer) = (cluster.server(0), cluster.client(Role::Writer));
    for rounds in [1, 5, 9] {
        let sizes = [0, 1, 63, 1332, 700, 9001].repeat(rounds);
        let burst = Burst { payload: sizes.into_iter().map(pattern).collect(), ..burst() };
        let (to, sent) = (server.addr, burst.clone());
        writer.order(move |net| net.burst(to, sent));
        server.hear_burst(&burst);
    }
}

#[test]
fn multicast_on_a_unicast_fabric_is_an_error() {
    let cluster = Cluster::new(Fabric::Unicast {});
    let (mut writer, group) = (cluster.client(Role::Writer), cluster.file.multicast);
    writer.handle.send(Box::new(move |net| net.burst(group, burst())));
    let ended = writer.thread.take().unwrap().join().unwrap();
    assert!(matches!(ended, Err(NetError::NoMulticast)));
}

/// The test plays the relay, and so can replay what it carries.
#[test]
fn everything_goes_by_the_relay_and_replays_go_nowhere() {
    let (relay, proxy) = loop {
        let relay = UdpSocket::bind("127.0.0.1:0").unwrap();
        if let Ok(proxy) = TcpListener::bind(relay.local_addr().unwrap()) {
            break (relay, proxy);
        }
    };
    relay.set_read_timeout(Some(PATIENCE)).unwrap();
    let addresses = vec![relay.local_addr().unwrap().to_string().parse().unwrap()];
    let cluster = Cluster::new(Fabric::Relay { addresses });
    let (server, writer) = (cluster.server(1), cluster.client(Role::Writer));
    let (to, group): (Addr, Addr) = (server.addr, cluster.file.multicast);
    server.order(move |net| net.joins = Some(vec![group]));
    writer.order(move |net| net.control(group, Default::default(), ask("once")));

    let (mut joined, mut carried, mut buffer) = (false, None, [0; 2000]);
    while !joined || carried.is_none() {
        let len = relay.recv(&mut buffer).unwrap();
        let datagram = &buffer[..len];
        match Notice::decode(datagram) {
            Ok(Notice::Hello { place: Place::Server { rack: 1, .. }, joins, .. }) => {
                joined = joins == [group];
            }
            Err(_) if Header::decode(datagram).unwrap().0.to == group => {
                carried = Some(datagram.to_vec());
            }
            _ => {}
        }
    }
    for _ in 0..3 {
        relay.send_to(carried.as_ref().unwrap(), to).unwrap();
    }
    eventually(|| server.handle.counters().replays == 2);
    let from = Source { addr: writer.addr, key: writer.key };
    assert_eq!(server.hear(), Heard::Control(from, ask("once")));

    writer.order(move |net| net.open(to));
    let mut preamble = [0; Preamble::BYTES];
    proxy.accept().unwrap().0.read_exact(&mut preamble).unwrap();
    assert_eq!(Preamble::decode(&preamble), Ok(Preamble { from: Place::Anonymous, to }));
}

#[test]
fn an_anonymous_client_spreads_its_streams_over_the_relays() {
    let proxies = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let address = |proxy: &TcpListener| proxy.local_addr().unwrap().to_string().parse().unwrap();
    let addresses: Vec<Addr> = proxies.iter().map(address).collect();
    let to = addresses[0];
    let cluster = Cluster::new(Fabric::Relay { addresses });
    let client = cluster.client(Role::Reader);
    // All of them draw the same relay once in eight million runs.
    for _ in 0..24 {
        client.order(move |net| net.open(to));
    }
    for proxy in &proxies {
        proxy.set_nonblocking(true).unwrap();
        eventually(|| proxy.accept().is_ok());
    }
}
