use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use chunkcast_net::{Endpoint, Fabric, NetError, keys};
use chunkcast_wire::StreamEvent::{BytesSent, Closed, Up};
use chunkcast_wire::{
    Crowd, MAX_CHUNK_BYTES, Message, Reply, Role, ServerId, StreamEvent, StreamId, Time,
};

use crate::puppet::*;

const PING: StreamEvent = StreamEvent::Message(Message::Ping);

/// Returns the stream's name at the client and at the server.
pub fn connect(client: &Node, role: Role, server: &Node) -> (StreamId, StreamId) {
    let to = server.addr;
    let opened = client.order(move |net| {
        let stream = net.open(to);
        net.send(stream, Message::Ping);
        stream
    });
    let (stream, up) = client.hear_stream();
    assert!(stream == opened && matches!(up, Up { peer: Role::Server(ServerId(0)), .. }));
    let (accepted, up) = server.hear_stream();
    assert!(matches!(up, Up { peer, .. } if peer == role));
    assert_eq!(server.hear_stream(), (accepted, PING));
    (opened, accepted)
}

#[test]
fn the_largest_reply_arrives_whole_and_in_order() {
    let cluster = Cluster::new(Fabric::Unicast {});
    let (server, reader) = (cluster.server(0), cluster.client(Role::Reader));
    let (opened, accepted) = connect(&reader, Role::Reader, &server);
    let reply = Message::Reply { number: 3, reply: Reply::Bytes(pattern(MAX_CHUNK_BYTES)) };
    let messages = [reply.clone(), Message::Ping];
    server.order(move |net| messages.map(|message| net.send(accepted, message)));
    assert!(reader.hear_stream() == (opened, StreamEvent::Message(reply)));
    assert_eq!(reader.hear_stream(), (opened, PING));
    assert_eq!(server.hear_stream(), (accepted, BytesSent(MAX_CHUNK_BYTES)));
    reader.order(move |net| net.close(opened));
    assert_eq!(server.hear_stream(), (accepted, Closed { denied: false }));
}

#[test]
fn a_key_of_another_cluster_is_denied() {
    let (ours, theirs) = (Cluster::new(Fabric::Unicast {}), Cluster::new(Fabric::Unicast {}));
    let (server, stranger) = (ours.server(0), theirs.client(Role::Admin));
    let to = server.addr;
    let stream = stranger.order(move |net| {
        net.control(to, Default::default(), ask("let me in"));
        net.open(to)
    });
    assert_eq!(stranger.hear_stream(), (stream, Closed { denied: true }));
    eventually(|| server.handle.counters().bad_datagrams == 1);
    connect(&ours.client(Role::Admin), Role::Admin, &server);

    let key = theirs.file.credential(Role::Admin).unwrap();
    let bound = Endpoint::bind(&ours.file, &key, Default::default());
    assert!(matches!(bound, Err(NetError::WrongCluster { .. })));
}

/// The stranger trusts our servers, so here it is the server that must refuse.
#[test]
fn a_certificate_from_another_authority_is_denied_by_the_server() {
    let (ours, theirs) = (Cluster::new(Fabric::Unicast {}), Cluster::new(Fabric::Unicast {}));
    let path = |cluster: &Cluster| keys::path(&cluster.file.keys, Role::Admin);
    let read = |cluster| std::fs::read_to_string(path(cluster)).unwrap().parse::<toml::Table>();
    let mut forged = read(&theirs).unwrap();
    forged["authority"] = read(&ours).unwrap()["authority"].clone();
    std::fs::write(path(&theirs), forged.to_string()).unwrap();

    let (server, stranger) = (ours.server(0), theirs.client(Role::Admin));
    let to = server.addr;
    let stream = stranger.order(move |net| net.open(to));
    // In TLS 1.3 the opener finishes before its own certificate is judged.
    assert!(matches!(stranger.hear_stream(), (_, Up { .. })));
    assert_eq!(stranger.hear_stream(), (stream, Closed { denied: true }));
    connect(&ours.client(Role::Reader), Role::Reader, &server);
}

#[test]
fn noise_and_silence_on_the_port_do_not_reach_the_core() {
    let cluster = Cluster::new(Fabric::Unicast {});
    let server = cluster.server(0);
    let [_silent, mut noisy] = [(); 2].map(|()| TcpStream::connect(server.addr).unwrap());
    noisy.write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
    let _ = noisy.read_to_end(&mut Vec::new());
    connect(&cluster.client(Role::Writer), Role::Writer, &server);
}

#[test]
fn only_a_server_listens_and_only_one_at_an_address() {
    let cluster = Cluster::new(Fabric::Unicast {});
    let server = cluster.server(0);
    let bind = |role| cluster.bind(role, Some(server.addr));
    assert!(matches!(bind(Role::Admin), Err(NetError::NotAServer(_))));
    assert!(matches!(bind(Role::Server(ServerId(0))), Err(NetError::InUse(_))));
}

#[test]
fn a_stream_to_nobody_closes() {
    let cluster = Cluster::new(Fabric::Unicast {});
    let (reader, nobody) = (cluster.client(Role::Reader), cluster.file.servers[0].addr);
    let stream = reader.order(move |net| net.open(nobody));
    assert_eq!(reader.hear_stream(), (stream, Closed { denied: false }));
}

/// Each stream stays under its own bound of 64 MiB, which is how one reader once took 940 MiB.
#[test]
fn replies_that_one_key_does_not_read_are_bounded_over_all_its_streams() {
    let cluster = Cluster::new(Fabric::Unicast {});
    let server = cluster.server(0);
    let (reader, admin) = (cluster.client(Role::Reader), cluster.client(Role::Admin));
    let streams = [(); 4].map(|()| connect(&reader, Role::Reader, &server).1);
    let (opened, other_key) = connect(&admin, Role::Admin, &server);
    // All is queued in one turn, before any of it can be written.
    server.order(move |net| {
        let reply = Message::Voter(pattern(12 << 20));
        for stream in streams.into_iter().chain([other_key]) {
            (0..3).for_each(|_| net.send(stream, reply.clone()));
        }
    });
    for _ in 0..3 {
        let (stream, event) = server.hear_stream();
        assert!(streams.contains(&stream) && event == Closed { denied: false });
    }
    for _ in 0..3 {
        assert!(matches!(admin.hear_stream(), (it, StreamEvent::Message(_)) if it == opened));
    }
}

#[test]
fn a_crowd_is_read_when_it_is_due_and_holds_up_no_other_stream() {
    let cluster = Cluster::new(Fabric::Unicast {});
    let (server, reader) = (cluster.server(0), cluster.client(Role::Reader));
    let [(gathered, in_crowd), (plain, alone)] =
        [(); 2].map(|()| connect(&reader, Role::Reader, &server));
    server.order(move |net| {
        net.gather(in_crowd, Crowd::Clients);
        net.gather_until.clients = Time::NEVER;
    });
    for stream in [gathered, plain] {
        reader.order(move |net| net.send(stream, Message::Ping));
    }
    reader.order(move |net| net.close(gathered));
    assert_eq!(server.hear_stream(), (alone, PING));
    let due_at = chunkcast_net::now() + Duration::from_millis(50);
    server.order(move |net| net.gather_until.clients = due_at);
    assert_eq!(server.hear_stream(), (in_crowd, PING));
    assert!(chunkcast_net::now() >= due_at);
    assert_eq!(server.hear_stream(), (in_crowd, Closed { denied: false }));
}
