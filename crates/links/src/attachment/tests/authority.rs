//! Whose map a client follows. Servers 0 to 4 founded the cluster.

use chunkcast_wire::*;

use super::{Attachment, map_of, ms};

const CLUSTER: ClusterId = ClusterId(1);

/// A map whose only voter is `voter`, with the word of `signer` for that.
fn map(founding: Founding, version: u64, voter: u16, signer: Role) -> MapUpdate {
    let seats = vec![Seat { id: SeatId(9), server: ServerId(voter), joining: None }];
    let voter_certificates =
        vec![SimulatedKey(CLUSTER, signer).voter_certificate(founding, ServerId(voter))];
    MapUpdate { version, seats, voter_certificates, founding: Some(founding), ..map_of(9).whole() }
}

fn server(number: u16) -> Role {
    Role::Server(ServerId(number))
}

/// Runs a client for ten seconds. Each of `peers` answers on both its ports with its map, and the
/// other servers are down.
fn run(client: &mut Attachment, peers: &[(u16, &MapUpdate)]) {
    let (mut net, mut streams) = (NetOut::default(), std::collections::BTreeMap::new());
    let status = LeaderStatus { leader_term: Some(1), ..LeaderStatus::default() };
    let pong = Message::Pong { status, majority_age_ms: Some(0) };
    for now in (0..10_000).step_by(10).map(ms) {
        client.poll(now, false, &mut net);
        for (stream, op) in std::mem::take(&mut net.stream_ops) {
            let said = match (op, streams.get(&stream).map(|&map| MapUpdate::clone(map))) {
                (StreamOp::Open(addr), _) => {
                    let peer = peers.iter().find(|(n, _)| *n == (addr.port() - 7000) / 2);
                    streams.extend(peer.map(|&(_, map)| (stream, map)));
                    let up = peer.map(|&(n, _)| StreamEvent::up_with_usual_key(server(n)));
                    let event = up.unwrap_or(StreamEvent::Closed { denied: false });
                    client.on_stream(now, stream, event, &mut net);
                    continue;
                }
                (StreamOp::Send(Message::Request { number, .. }), Some(map)) => {
                    vec![Message::Reply { number, reply: Reply::Map(map) }]
                }
                (StreamOp::Send(Message::Attach { .. }), Some(map)) => {
                    vec![Message::Map(map), pong.clone()]
                }
                (StreamOp::Send(Message::Ping | Message::Activate), Some(_)) => vec![pong.clone()],
                _ => continue,
            };
            for message in said {
                client.on_stream(now, stream, StreamEvent::Message(message), &mut net);
            }
        }
    }
}

fn client(founding: Option<Founding>) -> Attachment {
    let trust = Trust::new(SimulatedAdmin.verifier(CLUSTER), &map_of(8));
    Attachment::new(ClusterMap { founding, ..map_of(8) }, None, 0, ms(0)).with_trust(trust)
}

#[test]
fn an_ordinary_servers_map_says_where_to_look_for_chunks_and_no_more() {
    let mut client = client(None);
    run(&mut client, &[(7, &map(Founding::first(1), u64::MAX, 7, server(7)))]);
    assert_eq!((client.route(), client.map()), (None, &map_of(8)));
    assert!(client.directory().location(ServerId(8)).is_some());
}

#[test]
fn a_voter_that_was_seated_after_all_founders_were_gone_is_found_in_spite_of_a_liar() {
    let genuine = map(Founding::first(1), 5, 8, server(0));
    let (gossip, lie) = (genuine.clone(), MapUpdate { version: u64::MAX, ..genuine.clone() });
    let mut client = client(None);
    run(&mut client, &[(5, &lie), (6, &gossip), (8, &genuine)]);
    assert!(client.route().is_some());
    assert_eq!((client.map().whole(), client.directory().whole()), (genuine, gossip));
}

#[test]
fn not_even_a_voter_can_replace_the_log() {
    let first = Founding::first(1);
    let successor = first.successor(1).unwrap();
    for (signer, followed) in [(server(0), first), (Role::Admin, successor)] {
        let mut client = client(Some(first));
        run(&mut client, &[(0, &map(successor, 1, 0, signer))]);
        assert_eq!(client.map().founding, Some(followed));
        assert_eq!(client.route().is_some(), followed == successor);
    }
}
