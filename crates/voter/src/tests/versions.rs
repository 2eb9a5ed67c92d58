//! Raising the cluster's version.

use chunkcast_consensus::Committed;

use super::*;
use crate::applier::Applier;
use crate::entries::{PLAIN_ENTRY, batch_entry, commands_of};
use crate::folder::Slot;

const ACTIVE: Version = Version::SECOND;
const NEXT: Version = Version(3);

fn restart_as(cluster: &mut Cluster, server: u16, oldest: Version, newest: Version) {
    let connection = cluster.connection(server);
    (connection.build, connection.session) = (Some(Build { oldest, newest, ..Build::own() }), None);
    cluster.run(SECOND);
}

fn lacking(cluster: &mut Cluster) -> Vec<ServerId> {
    let Reply::Versions(status) = cluster.ask(0, Request::Activate(NEXT)) else { panic!() };
    assert_eq!((status.active, status.newest()), (ACTIVE, NEXT));
    status.lacking(NEXT).collect()
}

#[test]
fn a_server_that_has_gone_back_holds_the_next_version_up() {
    let mut cluster = Cluster::start(6, 1);
    (0..5).for_each(|server| restart_as(&mut cluster, server, ACTIVE, NEXT));
    assert_eq!(lacking(&mut cluster), [ServerId(5)]);
    restart_as(&mut cluster, 5, ACTIVE, NEXT);
    restart_as(&mut cluster, 2, ACTIVE, ACTIVE);
    assert_eq!(lacking(&mut cluster), [ServerId(2)]);
    assert_eq!(cluster.ask(0, Request::Activate(ACTIVE)), Reply::Done);
}

#[test]
fn a_server_that_is_gone_holds_no_version_up_once_it_is_drained() {
    let mut cluster = Cluster::start_with(7, 1, history::HOUR);
    (0..5).for_each(|server| restart_as(&mut cluster, server, ACTIVE, NEXT));
    cluster.kill(6);
    cluster.run(5 * SECOND);
    assert_eq!(lacking(&mut cluster), [5, 6].map(ServerId));
    cluster.drain(0, 6, true);
    assert_eq!(lacking(&mut cluster), [ServerId(5)]);
}

#[test]
fn a_build_that_lacks_the_active_version_gets_no_session() {
    let mut cluster = Cluster::start(6, 1);
    restart_as(&mut cluster, 5, NEXT, NEXT);
    assert_eq!(cluster.connection(5).session, None);
    restart_as(&mut cluster, 5, ACTIVE, NEXT);
    assert!(cluster.connection(5).session.is_some());
}

#[test]
#[should_panic(expected = "the cluster runs version 3, and release")]
fn a_voter_stops_at_a_version_that_it_lacks() {
    let mut cluster = Cluster::start(6, 1);
    (0..6).for_each(|server| restart_as(&mut cluster, server, ACTIVE, NEXT));
    let leader = cluster.leader();
    cluster.ask(leader, Request::Activate(NEXT));
}

#[test]
fn a_voter_stops_at_an_unknown_command_unless_an_earlier_release_proposed_it() {
    let mut cluster = Cluster::start(5, 1);
    cluster.stop_voter(0);
    let disk = cluster.disks[&0].shared();
    let table = Slot::in_use(&*disk).unwrap().unwrap().open(&*disk).unwrap();
    let (mut applier, _) = Applier::open(table).unwrap();
    let mut apply = |command: bytes::Bytes| {
        let (index, term) = (applier.state_machine.index() + 1, applier.state_machine.term());
        let commands = commands_of(&command);
        applier.apply(Committed { index, term, command, seats: None }, commands, &mut Vec::new())
    };
    assert!(apply(vec![PLAIN_ENTRY, 0x7f].into()).is_ok());
    assert!(apply(batch_entry(&[0x7f])).unwrap_err().to_string().contains("does not know"));
}

/// A forged registration for each server would let the rule take the activation.
#[test]
fn a_forwarded_command_that_no_voter_could_apply_stays_out_of_the_log() {
    let mut cluster = Cluster::start(6, 1);
    (0..6).for_each(|server| restart_as(&mut cluster, server, ACTIVE, NEXT));
    let activation = codec::encode(&chunkcast_placement::Command::Activate(NEXT));
    for (number, batch) in [vec![0x7f], activation].into_iter().enumerate() {
        let leader = cluster.leader();
        let forward = crate::voter_message::VoterMessage::Forward(batch.into()).message();
        let answer = cluster.say((leader + 1) % 5, leader, forward);
        assert_eq!(answer, StreamEvent::Closed { denied: false });
        cluster.write(number..number + 1, &[3, 4, 5]);
    }
    assert_eq!(cluster.list(0).len(), 2);
}
