//! Raising the cluster's version.

use super::*;

const NEXT: Version = Version(2);

fn restart_as(cluster: &mut Cluster, server: u16, oldest: Version, newest: Version) {
    let connection = cluster.connection(server);
    (connection.build, connection.session) = (Some(Build { oldest, newest, ..Build::own() }), None);
    cluster.run(SECOND);
}

fn lacking(cluster: &mut Cluster) -> Vec<ServerId> {
    let Reply::Versions(status) = cluster.ask(0, Request::Activate(NEXT)) else { panic!() };
    assert_eq!((status.active, status.newest()), (Version::FIRST, NEXT));
    status.lacking(NEXT).collect()
}

#[test]
fn a_server_that_has_gone_back_holds_the_next_version_up() {
    let mut cluster = Cluster::start(6, 1);
    (0..5).for_each(|server| restart_as(&mut cluster, server, Version::FIRST, NEXT));
    assert_eq!(lacking(&mut cluster), [ServerId(5)]);
    restart_as(&mut cluster, 5, Version::FIRST, NEXT);
    restart_as(&mut cluster, 2, Version::FIRST, Version::FIRST);
    assert_eq!(lacking(&mut cluster), [ServerId(2)]);
    assert_eq!(cluster.ask(0, Request::Activate(Version::FIRST)), Reply::Done);
}

#[test]
fn a_build_that_lacks_the_active_version_gets_no_session() {
    let mut cluster = Cluster::start(6, 1);
    restart_as(&mut cluster, 5, NEXT, NEXT);
    assert_eq!(cluster.connection(5).session, None);
    restart_as(&mut cluster, 5, Version::FIRST, NEXT);
    assert!(cluster.connection(5).session.is_some());
}

#[test]
#[should_panic(expected = "the cluster runs version 2, and release")]
fn a_voter_stops_at_a_version_that_it_lacks() {
    let mut cluster = Cluster::start(6, 1);
    (0..6).for_each(|server| restart_as(&mut cluster, server, Version::FIRST, NEXT));
    cluster.ask(0, Request::Activate(NEXT));
}
