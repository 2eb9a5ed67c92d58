//! A server that has never had a seat tells each voter that its seat was removed.

use super::*;

const THIEF: ServerId = ServerId(5);

/// `VoterMessage::Raft(PeerMessage { from, to, boot, term, body: Body::Removed, commit })`, whose types
/// are private. The sender's seat is one that was never issued.
fn removed(seat: SeatId) -> Message {
    let (version, raft, removed) = (8u8, 3u8, 13u8);
    let (from, boot, term, commit) = (SeatId(1000), 1u64, 1u64, (0u64, 0u64, 0u32));
    Message::Voter(codec::encode(&(version, raft, from, seat, boot, term, removed, commit)).into())
}

#[test]
fn a_server_that_never_had_a_seat_cannot_unseat_the_voters() {
    let cluster = Cluster::found(6);
    assert!(within(60, || cluster.put("run/0", b"frame").is_ok()));
    let key = cluster.file.credential(Role::Server(THIEF)).unwrap();
    let thief = Peer::start(&cluster.file, &key, EndpointConfig::default());
    let map = cluster.file.seed_map();
    thief.order(move |net| {
        for seat in &map.seats {
            assert_ne!(seat.server, THIEF);
            let stream = net.open(map.location(seat.server).unwrap().voter_addr());
            net.send(stream, removed(seat.id));
        }
    });
    let _ = thief.heard.recv_timeout(Duration::from_secs(3));

    let has_log = |n: &u16| cluster.room.path().join(format!("data/server-{n}/voter")).exists();
    let voters = (0..5).filter(has_log).count();
    let write = cluster.put("run/1", b"frame");
    assert!(voters == 5 && write.is_ok(), "{voters} voters are left, and put gives {write:?}");

    // This shows that `removed` is still encoded as voters expect.
    let key = cluster.file.credential(Role::Server(ServerId(1))).unwrap();
    let (voter, to) =
        (Peer::start(&cluster.file, &key, Default::default()), cluster.file.servers[0]);
    voter.order(move |net| {
        let stream = net.open(to.voter_addr());
        net.send(stream, removed(SeatId(1)));
    });
    let set_aside = cluster.room.path().join("data/server-0/voter.removed");
    assert!(within(60, || set_aside.exists()), "a voter's key was not heard either");
}
