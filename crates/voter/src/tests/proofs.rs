//! A successor log has one server's word for a chunk, and waits for its receipt.

use std::time::Duration;

use chunkcast_wire::*;

use super::SECOND;
use super::cluster::{CLIENT, CLUSTER, Cluster, chunk, location};
use super::connection::Connection;

const WITNESS: u16 = 0;

/// Server 0 votes alone in the successor, and has reported one copy. All the others are off.
fn successor() -> (Cluster, Message) {
    let mut cluster = Cluster::start(5, 1);
    let old = cluster.status().custody.founding.unwrap();
    (0..5).for_each(|server| drop(cluster.kill(server)));
    let (founding, servers) = (old.successor(1).unwrap(), Vec::from_iter((0..5).map(location)));
    let mut map = ClusterMap::seed(location(9).addr, &servers, &[ServerId(WITNESS)]);
    map.founding = Some(founding);
    map.voter_certificates =
        vec![SimulatedKey(CLUSTER, Role::Admin).voter_certificate(founding, ServerId(WITNESS))];
    cluster.forget_founding();
    cluster.connections.insert(CLIENT, Connection::new(None, map.clone()));
    cluster.add(WITNESS);
    crate::succeed(&*cluster.disks[&WITNESS].shared(), CLUSTER, &map, &Default::default()).unwrap();
    cluster.open_voter(WITNESS);
    cluster.run(3 * SECOND);
    let adopt = RecoveryRequest::Step(RecoveryStep::Adopt { heard: vec![ServerId(WITNESS)] });
    assert_eq!(cluster.ask(WITNESS, Request::Recovery(adopt)), Reply::Done);
    cluster.until("it registers", |c| c.connections[&WITNESS].session.is_some());

    let marked = Some([WITNESS, 3, 4].map(ServerId));
    cluster.connection(WITNESS).claim(chunk(0), ClaimKind::Inherited { marked, damaged: false });
    cluster.run(SECOND);
    let session = cluster.connections[&WITNESS].session.unwrap();
    say(&mut cluster, Message::Reported { session, complete: true, sites: Vec::new() });
    cluster.run(3 * SECOND);
    assert_eq!(locate(&mut cluster), Reply::Refused(Refusal::Unavailable));

    let key = SimulatedKey(CLUSTER, Role::Server(ServerId(1)));
    let receipt = Receipt::alone(&chunk(0), &Voucher::new(old, ServerId(1), &key, &[]), &key);
    (cluster, Message::Proof(chunk(0), receipt))
}

fn say(cluster: &mut Cluster, message: Message) {
    cluster.connection(WITNESS).say_aside(location(WITNESS).voter_addr(), message);
    cluster.run(Duration::from_millis(5));
}

fn locate(cluster: &mut Cluster) -> Reply {
    cluster.ask(WITNESS, Request::Locate(chunk(0).id))
}

fn index(cluster: &Cluster) -> u64 {
    cluster.voters[&WITNESS].core.state_machine().index()
}

/// Each reader's question has the witness show its receipt again.
#[test]
fn a_receipt_that_is_shown_many_times_enters_the_log_once() {
    let (mut cluster, proof) = successor();
    let before = index(&cluster);
    cluster.hung_disks.insert(WITNESS);
    (0..20).for_each(|_| say(&mut cluster, proof.clone()));
    cluster.hung_disks.clear();
    cluster.run(Duration::from_millis(100));
    assert!(matches!(locate(&mut cluster), Reply::Located(Some(_))));
    assert_eq!(index(&cluster) - before, 1);
}
