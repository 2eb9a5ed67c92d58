//! A server joins a successor log without its disk, which has a chunk's last copy. Only one other
//! server recalls that mount, and `recover` has not heard from it.

use chunkcast_wire::*;

use super::SECOND;
use super::cluster::{CLIENT, CLUSTER, Cluster, chunk, location};

const SERVERS: u16 = 4;
const WITNESS: u16 = 1;
/// It has other bytes under the chunk's ID, from a write that was never committed.
const RIVAL: u16 = 2;
const BARE: u16 = 3;

fn site(mount_depth: u8) -> Option<Site> {
    Some(Site { mount_depth, ..Site::default() })
}

/// Every voter's folder is lost. All but [`BARE`] have registered with the successor.
fn successor() -> Cluster {
    let mut cluster = Cluster::start(SERVERS, 1);
    let map = cluster.voters[&0].core.state_machine().map().clone();
    let founding = map.founding.unwrap().successor(1).unwrap();
    let seed = map.for_successor(founding, ServerId(0));
    (0..SERVERS).for_each(|server| drop(cluster.kill(server)));
    cluster.forget_founding();
    cluster.connection(CLIENT).map = seed.clone();
    (0..SERVERS).for_each(|server| cluster.add(server));
    cluster.connection(BARE).holds_back = true;
    crate::succeed(&*cluster.disks[&0].shared(), CLUSTER, &seed, &Default::default()).unwrap();
    cluster.open_voter(0);
    cluster.run(SECOND);
    let adopt = RecoveryStep::Adopt { heard: vec![ServerId(0), ServerId(RIVAL)] };
    assert_eq!(cluster.ask(0, Request::Recovery(RecoveryRequest::Step(adopt))), Reply::Done);
    cluster.until("they register", |c| (0..BARE).all(|it| c.connections[&it].session.is_some()));
    cluster
}

fn register_anew(cluster: &mut Cluster, site: Option<Site>) {
    let connection = cluster.connection(BARE);
    (connection.site, connection.session, connection.holds_back) = (site, None, false);
    cluster.until("it registers", |c| c.connections[&BARE].session.is_some());
}

fn report(cluster: &mut Cluster, server: u16) {
    let recalled = ServerSites { server: ServerId(BARE), session: 1, by_disk: vec![site(2)] };
    let sites = Vec::from_iter((server == WITNESS).then_some(recalled));
    let session = cluster.connections[&server].session.unwrap();
    let complete = cluster.connections[&server].open_claims.is_empty();
    let reported = Message::Reported { session, complete, sites };
    cluster.connection(server).say_aside(location(0).voter_addr(), reported);
    cluster.run(SECOND);
}

fn mount_late(witness_reports_first: bool) {
    let mut cluster = successor();
    let rival = Chunk::of(chunk(0).id, b"other bytes").unwrap();
    cluster.connection(RIVAL).claim(rival, ClaimKind::Inherited { marked: None, damaged: false });
    if witness_reports_first {
        report(&mut cluster, WITNESS);
    }
    register_anew(&mut cluster, site(1));
    (0..SERVERS).for_each(|server| report(&mut cluster, server));
    cluster.run(3 * SECOND);
    assert!(!cluster.voters[&0].core.state_machine().knows_every_chunk(), "the log has opened");
    let answer = cluster.ask(0, Request::Locate(chunk(0).id));

    register_anew(&mut cluster, site(2));
    let marked = Some([BARE, 0, WITNESS].map(ServerId));
    cluster.connection(BARE).claim(chunk(0), ClaimKind::Inherited { marked, damaged: false });
    cluster.until("its claim is settled", |c| c.connections[&BARE].open_claims.is_empty());
    let outcome = cluster.connections[&BARE].outcomes[0].1;
    let is_rival = matches!(&answer, Reply::Located(Some(it)) if it.chunk != chunk(0));
    assert!(!is_rival, "a reader got the rival's record, and the last copy got {outcome:?}");
    assert_eq!(answer, Reply::Refused(Refusal::Unavailable));
    assert!(matches!(outcome, Outcome::Holder { .. }), "{outcome:?}");
}

#[test]
fn no_rival_is_adopted_while_a_witness_recalls_a_mount_that_a_store_lacks() {
    mount_late(false);
}

#[test]
fn no_rival_is_adopted_if_the_witness_reports_before_the_bare_server_registers() {
    mount_late(true);
}

/// A client gives out whatever a shut log tells it as unconfirmed.
#[test]
fn a_shut_successor_gives_no_generation_above_those_of_a_log_that_may_be_live() {
    let mut cluster = successor();
    let holders = [0, WITNESS, RIVAL];
    let kind = ClaimKind::Inherited { marked: Some(holders.map(ServerId)), damaged: false };
    holders.iter().for_each(|&holder| cluster.connection(holder).claim(chunk(0), kind));
    cluster.run(3 * SECOND);
    assert!(!cluster.voters[&0].core.state_machine().knows_every_chunk(), "the log has opened");
    let answer = cluster.ask(0, Request::Locate(chunk(0).id));
    let Reply::Located(Some(record)) = answer else { panic!("{answer:?}") };
    let generation = record.placement.unconfirmed().generation;
    assert!(generation <= 1, "generation {generation} is above the old log's");
}
