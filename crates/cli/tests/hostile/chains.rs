//! A writer cannot make a server pass on what that would not take itself, or pass it to a stranger.

use std::net::UdpSocket;

use chunkcast_wire::frame::Header;

use super::limited_keys::Naming;
use super::*;

#[test]
fn a_server_passes_on_only_what_a_key_may_write_and_only_to_the_next_member() {
    let mut cluster = Cluster::with_chunks(5, &["saxs/0"]);
    let key = cluster.issue("writer", "mx", "--prefix mx");
    let (peer, first, last) =
        (cluster.peer(&key), cluster.file.servers[0], cluster.file.servers[4]);
    cluster.stop(4);
    let in_place_of_last = UdpSocket::bind(last.addr).unwrap();
    in_place_of_last.set_nonblocking(true).unwrap();
    // The server has read a transfer's data by the time that it answers for the next.
    let pieces_passed_on = |id: &str, next: ServerId, expected: Progress| {
        assert_eq!(peer.write_on(&key, first, Some(next), &[id], Naming::InOffer), expected);
        peer.write(&key, first, &["mx/mark"], Naming::InOffer);
        let mut buffer = [0; 9000];
        let read = || in_place_of_last.recv(&mut buffer).ok().map(|len| buffer[..len].to_vec());
        std::iter::from_fn(read).filter(|it| Header::decode(it).unwrap().0.kind.is_bulk()).count()
    };
    assert_eq!(pieces_passed_on("mx/0", last.server, Progress::Stored), 1);
    assert_eq!(pieces_passed_on("saxs/1", last.server, Progress::Failed(Refusal::Denied)), 0);
    for (id, next) in [("mx/1", ServerId(1)), ("mx/2", first.server), ("mx/3", ServerId(999))] {
        assert_eq!(pieces_passed_on(id, next, Progress::Stored), 0);
    }
}
