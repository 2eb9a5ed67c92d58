//! Keys that ask a server for more than their roles allow.

use super::*;

/// Server 0 is a voter.
#[test]
fn only_an_admins_key_can_ask_a_server_to_discard_or_to_change_its_log() {
    let cluster = Cluster::found(3);
    let to = cluster.file.servers[2].addr;
    let map = cluster.file.seed_map().whole();
    let succeed = RecoveryRequest::Succeed { map, from_table: false, doubting: Default::default() };
    for role in [Role::Reader, Role::Writer, Role::Server(ServerId(0)), Role::Admin] {
        let key = cluster.file.credential(role).unwrap();
        let peer = Peer::start(&cluster.file, &key, EndpointConfig::default());
        for request in [Request::Discard, Request::Recovery(succeed.clone())] {
            peer.order(move |net| {
                let stream = net.open(to);
                net.send(stream, Message::Request { number: 0, request });
            });
            let answer = peer.heard.recv_timeout(Duration::from_secs(60)).unwrap().1;
            let denied = Message::Reply { number: 0, reply: Reply::Refused(Refusal::Denied) };
            assert_eq!(answer == denied, role != Role::Admin, "{role:?}: {answer:?}");
        }
    }
}
