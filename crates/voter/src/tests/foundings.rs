//! `init` is run again on some of the voters.

use chunkcast_wire::*;

use super::SECOND;
use super::cluster::{CLUSTER, Cluster, location};
use crate::{Genesis, found};

/// The new log's leader has the higher term, so an old voter that heard it would follow it.
#[test]
fn voters_of_two_foundings_never_form_one_group() {
    let mut cluster = Cluster::start(5, 1);
    cluster.write(0..3, &[0, 1, 2]);
    cluster.run(3 * SECOND);
    let old = (cluster.leader() + 1) % 5;
    let (before, term) = (cluster.voters[&old].core.state_machine().clone(), cluster.status().term);
    cluster.paused.insert(old);
    let genesis = Genesis {
        cluster: CLUSTER,
        multicast: before.map().multicast,
        servers: (0..5).map(location).collect(),
        voters: (0..5).map(ServerId).collect(),
    };
    let emptied = || (0..5).filter(|&server| server != old);
    emptied().for_each(|server| drop(cluster.kill(server)));
    cluster.forget_founding();
    for server in emptied() {
        cluster.add(server);
        found(&*cluster.disks[&server].shared(), &genesis, SeatId(u64::from(server) + 1)).unwrap();
        cluster.open_voter(server);
    }
    // Four new folders may be old copies, for all that they know, so they wait for the fifth voter.
    cluster.run(2 * SECOND);
    let Reply::Status(status) = cluster.ask((old + 1) % 5, Request::Status) else { panic!() };
    assert_eq!((status.leader, status.awaited_voters), (None, vec![ServerId(old)]));
    emptied().for_each(|server| cluster.restart_voter(server, true));
    cluster.until("they register", |c| emptied().all(|it| c.connections[&it].session.is_some()));
    cluster.write(10..11, &Vec::from_iter(emptied()));
    while cluster.status().term <= term + 1 {
        let leader = cluster.leader();
        cluster.hand_over(leader);
        cluster.run(SECOND);
    }
    (11..40).for_each(|n| _ = cluster.write(n..n + 1, &Vec::from_iter(emptied())));

    cluster.paused.clear();
    cluster.run(2 * SECOND);
    assert_eq!(cluster.voters.get(&old).map(|it| it.core.state_machine()), Some(&before));
    let Reply::Status(status) = cluster.ask(old, Request::Status) else { panic!() };
    assert_eq!((status.leader, status.custody.founding), (None, before.founding()));
    let answer = cluster.ask(old, Request::Locate(super::chunk(0).id));
    assert!(matches!(answer, Reply::Refused(_)), "{answer:?}");
}
