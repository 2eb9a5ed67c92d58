//! Who may retire a run.

use chunkcast_placement::Command;
use chunkcast_wire::*;

use super::SECOND;
use super::cluster::{CLUSTER, Cluster, chunk, location};
use crate::council::Council;

fn signed(name: &str) -> Retirement {
    SimulatedAdmin.retire(CLUSTER, Retirable::from_name(name).unwrap())
}

#[test]
fn a_voters_key_cannot_retire_a_run() {
    let mut cluster = Cluster::start(9, 1);
    cluster.write(0..3, &[5, 6, 7]);
    let leader = cluster.leader();
    let thief = (leader + 1) % 5;
    let run = Run::new(chunk(0).id.as_str().split('/').next().unwrap()).unwrap();
    let genuine = signed(run.prefix());
    let forged = Retirement { target: genuine.target.clone(), ..signed("another/") };

    let mut batch = Vec::new();
    Command::RetireUnsigned(run).append_to(&mut batch);
    Command::Retire(forged.clone()).append_to(&mut batch);
    for council in [Council::Forward(batch.into()), Council::Retire(forged.clone())] {
        cluster.guest(thief).say_aside(location(leader).voter_addr(), council.message());
    }
    let denied = Reply::Refused(Refusal::Denied);
    assert_eq!(cluster.ask_as(thief, leader, Request::Retire(forged.clone())), denied);
    assert_eq!(cluster.ask(leader, Request::Retire(forged)), denied);
    cluster.run(SECOND);
    assert!((0..5).all(|voter| cluster.list(voter).len() == 3));

    assert_eq!(cluster.ask(thief, Request::Retire(genuine.clone())), Reply::Done);
    assert_eq!(cluster.ask(leader, Request::Locate(chunk(0).id)), Reply::Retired);
    assert_eq!(cluster.ask(thief, Request::Retire(genuine.clone())), Reply::Done);
    let page = Reply::Retirements { first: 0, page: vec![genuine] };
    assert_eq!(cluster.ask_as(8, thief, Request::Retirements { from: 0 }), page);
}

#[test]
fn retiring_what_does_not_exist_leaves_its_name_free() {
    let mut cluster = Cluster::start(6, 2);
    let id = chunk(0).id;
    let run = format!("{}/", id.as_str().split('/').next().unwrap());
    assert_eq!(cluster.ask(0, Request::Retire(signed(&run))), Reply::Located(None));
    cluster.write(0..1, &[3, 4, 5]);
    assert_eq!(cluster.ask(0, Request::Retire(signed(&format!("{id}/")))), Reply::Located(None));
    assert_eq!((cluster.list(0).len(), cluster.status().custody.retirements), (1, 0));
}
