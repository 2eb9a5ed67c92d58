//! Bulk replies, which move between the event loop and the stream lanes.

use std::sync::mpsc;

use chunkcast_net::Fabric;
use chunkcast_wire::StreamEvent::{BytesSent, Closed};
use chunkcast_wire::{MAX_CHUNK_BYTES, Message, Reply, Role, StreamEvent, StreamId};

use crate::puppet::*;
use crate::streams::connect;

fn bulk(number: u64, size: usize) -> Message {
    Message::Reply { number, reply: Reply::Bytes(pattern(size)) }
}

fn send(node: &Node, stream: StreamId, messages: Vec<Message>) {
    node.order(move |net| messages.into_iter().for_each(|message| net.send(stream, message)));
}

/// The pauses lie on both sides of the time after which a lane gives a stream back.
#[test]
fn messages_keep_their_order_while_a_stream_goes_to_a_lane_and_back() {
    let cluster = Cluster::new(Fabric::Unicast {});
    let (server, reader) = (cluster.server(0), cluster.client(Role::Reader));
    let (opened, accepted) = connect(&reader, Role::Reader, &server);
    let mut sent = Vec::new();
    for round in 0..24 {
        for number in 0..round * 8 {
            let message = match number {
                0 => bulk(round, 300_000),
                _ => Message::Reply { number, reply: Reply::Done },
            };
            sent.push(message.clone());
            server.handle.send(Box::new(move |net| net.send(accepted, message)));
            std::thread::sleep(std::time::Duration::from_micros(50));
        }
    }
    for message in sent {
        assert!(reader.hear_stream() == (opened, StreamEvent::Message(message)));
    }
    (1..24).for_each(|_| assert_eq!(server.hear_stream(), (accepted, BytesSent(300_000))));
}

/// Holds the node's event loop until the result is dropped.
fn hold_up(node: &Node) -> mpsc::Sender<()> {
    let ((release, released), (tell, is_held)) = (mpsc::channel(), mpsc::channel());
    node.handle.send(Box::new(move |_| {
        tell.send(()).unwrap();
        let _ = released.recv();
    }));
    is_held.recv_timeout(PATIENCE).unwrap();
    release
}

/// The reply is far more than the sockets hold, so only another thread can have sent the rest.
#[test]
fn a_bulk_reply_goes_on_while_the_servers_event_loop_is_busy() {
    let cluster = Cluster::new(Fabric::Unicast {});
    let (server, reader) = (cluster.server(0), cluster.client(Role::Reader));
    let (opened, accepted) = connect(&reader, Role::Reader, &server);
    let reply = bulk(1, MAX_CHUNK_BYTES);
    let reader_waits = hold_up(&reader);
    send(&server, accepted, vec![reply.clone()]);
    let _server_waits = hold_up(&server);
    drop(reader_waits);
    assert!(reader.hear_stream() == (opened, StreamEvent::Message(reply)));
}

/// There are more such streams than lanes, so they share each lane with the sound one.
#[test]
fn a_reader_that_stops_holds_up_no_other_and_its_streams_can_be_closed() {
    let cluster = Cluster::new(Fabric::Unicast {});
    let server = cluster.server(0);
    let (stopped, sound) = (cluster.client(Role::Reader), cluster.client(Role::Reader));
    let stalled = [(); 17].map(|()| connect(&stopped, Role::Reader, &server));
    let (opened, accepted) = connect(&sound, Role::Reader, &server);
    let (waits, reply) = (hold_up(&stopped), bulk(1, 32 << 20));
    stalled.iter().for_each(|&(_, stream)| send(&server, stream, vec![reply.clone()]));
    send(&server, accepted, vec![reply.clone()]);
    assert!(sound.hear_stream() == (opened, StreamEvent::Message(reply.clone())));

    server.order(move |net| stalled.map(|(_, stream)| net.close(stream)));
    let Message::Reply { reply: Reply::Bytes(bytes), .. } = reply else { unreachable!() };
    eventually(|| bytes.is_unique());
    drop(waits);
    stalled.iter().for_each(|_| assert_eq!(stopped.hear_stream().1, Closed { denied: false }));
}

#[test]
fn what_one_key_does_not_read_is_bounded_on_lanes_too() {
    let cluster = Cluster::new(Fabric::Unicast {});
    let (server, reader) = (cluster.server(0), cluster.client(Role::Reader));
    let streams = [(); 2].map(|()| connect(&reader, Role::Reader, &server).1);
    let (_waits, reply) = (hold_up(&reader), bulk(1, 32 << 20));
    streams.iter().for_each(|&stream| send(&server, stream, vec![reply.clone()]));
    // Each stays under the bound of a stream, and both together pass the key's.
    let messages = vec![Message::Voter(pattern(12 << 20)); 4];
    streams.iter().for_each(|&stream| send(&server, stream, messages.clone()));
    let (stream, event) = server.hear_stream();
    assert!(streams.contains(&stream) && event == Closed { denied: false });
}
