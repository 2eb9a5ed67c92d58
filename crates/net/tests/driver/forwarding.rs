//! A server's driver passes a writer's datagrams on, under the writer's own seal.

use std::net::UdpSocket;
use std::sync::Arc;

use chunkcast_net::Fabric;
use chunkcast_wire::forwarding::{Onward, Passed};
use chunkcast_wire::frame::{HEADER_BYTES, Header, Kind};
use chunkcast_wire::*;

use crate::puppet::*;

fn chained(left: u8) -> Burst {
    Burst { first_index: 0, hops: Hops::of(left), ..burst() }
}

/// Has `server` accept the transfer of `writer`, which is open for as long as the result lives.
fn open(server: &Node, writer: &Node, to: Addr) -> Arc<Passed> {
    let Burst { transfer, payload, piece_bytes, .. } = burst();
    let passed = Arc::new(Passed::new(payload.len(), piece_bytes.into()));
    let key = (Source { addr: writer.addr, key: writer.key }, transfer);
    let onward = Onward { to, passed: Arc::downgrade(&passed) };
    server.order(move |net| net.onward.push((key, Some(onward))));
    await_reading(server, writer);
    passed
}

/// Returns when `server` has read all that was sent to it, and has passed on what it would.
fn await_reading(server: &Node, writer: &Node) {
    for id in ["first", "second"] {
        let to = server.addr;
        writer.order(move |net| net.control(to, KeyId::default(), ask(id)));
        while !matches!(server.hear(), Heard::Control(_, control) if control == ask(id)) {}
    }
}

/// A socket of the test's own, in the place of a server.
struct Tap(UdpSocket, Addr);

impl Tap {
    fn new() -> Tap {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        socket.set_nonblocking(true).unwrap();
        let addr = socket.local_addr().unwrap().to_string().parse().unwrap();
        Tap(socket, addr)
    }

    fn take(&self) -> Vec<Vec<u8>> {
        let mut buffer = [0; 2000];
        std::iter::from_fn(|| self.0.recv(&mut buffer).ok().map(|len| buffer[..len].to_vec()))
            .collect()
    }
}

#[test]
fn a_burst_goes_as_far_down_a_chain_as_its_writer_asks_even_if_it_came_before_its_offer() {
    let cluster = Cluster::new(Fabric::Unicast {});
    let [first, second, third] = [0, 1, 2].map(|n| cluster.server(n));
    let (writer, beyond, to) = (cluster.client(Role::Writer), Tap::new(), first.addr);
    let _open = [open(&second, &writer, third.addr), open(&third, &writer, beyond.1)];
    writer.order(move |net| net.burst(to, chained(2)));
    first.hear_burst(&chained(2));
    let _first = open(&first, &writer, second.addr);
    second.hear_burst(&chained(2));
    third.hear_burst(&chained(2));
    await_reading(&third, &writer);
    assert!(beyond.take().is_empty());
    eventually(|| first.handle.counters().forwarded_bytes == burst().wire_bytes() as u64);
}

#[test]
fn only_sealed_pieces_of_an_open_transfer_are_passed_on_and_each_only_once() {
    let cluster = Cluster::new(Fabric::Unicast {});
    let (server, writer, next) = (cluster.server(0), cluster.client(Role::Writer), Tap::new());
    let (other, reader) = (cluster.client(Role::Writer), cluster.client(Role::Reader));
    let passed = open(&server, &writer, next.1);
    // The first stop is outside the seal, so a captured datagram can be aimed at the server.
    let capture = |from: &Node, index: u32| {
        let (tap, payload) = (Tap::new(), pattern(burst().piece_bytes.into()).into());
        let to = tap.1;
        from.order(move |net| net.burst(to, Burst { first_index: index, payload, ..chained(1) }));
        tap.take().pop().unwrap()
    };
    let passed_on = |datagram: &[u8], change: fn(&mut Header)| {
        let mut header = Header { to: server.addr, ..Header::decode(datagram).unwrap().0 };
        change(&mut header);
        let datagram = [&header.encode()[..], &datagram[HEADER_BYTES..]].concat();
        next.0.send_to(&datagram, server.addr).unwrap();
        await_reading(&server, &writer);
        next.take()
    };
    let genuine = capture(&writer, 0);
    let forgeries: [fn(&mut Header); 5] = [
        |header| header.hops.left = 2,
        |header| header.index = 1,
        |header| header.kind = Kind::Repair,
        |header| header.from.set_port(1),
        |header| header.key = KeyId::new(9, true),
    ];
    for change in forgeries {
        assert_eq!(passed_on(&genuine, change).len(), 0);
    }
    let mut damaged = genuine.clone();
    damaged[HEADER_BYTES] ^= 1;
    for stray in [damaged, capture(&other, 0), capture(&reader, 0), capture(&writer, 1000)] {
        assert_eq!(passed_on(&stray, |_| {}).len(), 0);
    }

    let [onward] = &passed_on(&genuine, |_| {})[..] else { panic!("it did not go on once") };
    let header = Header::decode(onward).unwrap().0;
    assert_eq!((header.from, header.key, header.hops.left), (writer.addr, writer.key, 0));
    assert_eq!(onward[HEADER_BYTES..], genuine[HEADER_BYTES..]);
    for again in [genuine, capture(&writer, 0)] {
        assert_eq!(passed_on(&again, |_| {}).len(), 0);
    }
    drop(passed);
    assert_eq!(passed_on(&capture(&writer, 1), |_| {}).len(), 0);
}
