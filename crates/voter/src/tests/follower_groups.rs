//! Groups of followers, in a real log.

use chunkcast_wire::*;

use super::SECOND;
use super::cluster::{CLUSTER, Cluster};

fn group() -> GroupName {
    GroupName { run: "run".parse().unwrap(), name: "spots".into(), of_series: false }
}

fn ask(cluster: &mut Cluster, voter: u16, request: GroupRequest) -> Reply {
    let mut reply = Reply::Done;
    cluster.until("an answer", |c| {
        reply = c.ask(voter, Request::FollowerGroup(request.clone()));
        !matches!(reply, Reply::Refused(Refusal::Busy | Refusal::NoMajority))
    });
    reply
}

fn turn(cluster: &mut Cluster, voter: u16, turn: &WorkerTurn) -> Lease {
    match ask(cluster, voter, GroupRequest::Turn(group(), turn.clone().into())) {
        Reply::FollowerGroup(GroupReply::Lease(lease)) => Lease { index: 0, ..*lease },
        other => panic!("{other:?}"),
    }
}

fn listed(cluster: &mut Cluster, voter: u16) -> usize {
    match ask(cluster, voter, GroupRequest::List { within: Some(group().run), after: None }) {
        Reply::FollowerGroup(GroupReply::Groups { groups, more: false }) => groups.len(),
        other => panic!("{other:?}"),
    }
}

fn restart_all(cluster: &mut Cluster) {
    cluster.run(5 * SECOND);
    (0..5).for_each(|voter| cluster.restart_voter(voter, false));
    cluster.run(3 * SECOND);
}

#[test]
fn a_readers_progress_outlasts_snapshots_and_restarts_and_goes_with_its_run() {
    let cluster = &mut Cluster::start_with(9, 3, 600 * SECOND);
    cluster.client_role = Role::Reader;
    cluster.write(0..10, &[5, 6, 7]);
    let away = (cluster.leader() + 1) % 5;
    let other = (away + 1) % 5;
    cluster.stop_voter(away);
    let join = WorkerTurn { worker: 7, ..WorkerTurn::default() };
    turn(cluster, other, &join);
    let take = WorkerTurn { number: 1, cuts: vec![positions_of(3).end, 1024], ..join };
    let lease = turn(cluster, other, &take);
    assert_eq!(lease.granted.iter().next(), Some(0..positions_of(3).end));

    cluster.write(10..3000, &[5, 6, 7]);
    cluster.run(5 * SECOND);
    cluster.open_voter(away);
    restart_all(cluster);
    (0..5).for_each(|voter| assert_eq!(turn(cluster, voter, &take), lease));

    cluster.client_role = Role::Admin;
    assert_eq!(listed(cluster, away), 1);
    let retirement = SimulatedAdmin.retire(CLUSTER, Retirable::Run("run".parse().unwrap()));
    cluster.ask(other, Request::Retire(retirement));
    let again = GroupRequest::Turn(group(), WorkerTurn::default().into());
    assert_eq!(ask(cluster, away, again), Reply::Retired);
    restart_all(cluster);
    (0..5).for_each(|voter| assert_eq!(listed(cluster, voter), 0));
}

#[test]
fn a_newcomer_expels_a_worker_that_was_silent_only_while_the_log_took_turns() {
    let cluster = &mut Cluster::start_with(9, 3, 600 * SECOND);
    let dead = WorkerTurn { worker: 1, ..WorkerTurn::default() };
    turn(cluster, 0, &dead);
    let join = |cluster: &mut Cluster, worker| {
        let outlook = ask(cluster, 0, GroupRequest::Outlook { group: group(), patience_beats: 10 });
        let Reply::FollowerGroup(GroupReply::Outlook { expel_through, .. }) = outlook else {
            panic!()
        };
        turn(cluster, 0, &WorkerTurn { worker, expel_through, ..dead.clone() }).progress.workers
    };
    (1..4).for_each(|voter| cluster.stop_voter(voter));
    cluster.run(15 * SECOND);
    (1..4).for_each(|voter| cluster.open_voter(voter));
    cluster.run(5 * SECOND);
    assert_eq!(join(cluster, 2), 2);
    cluster.run(13 * SECOND);
    assert_eq!(join(cluster, 3), 1);
}

#[test]
fn a_worker_whose_answer_waits_for_an_order_is_not_taken_for_silent() {
    let cluster = &mut Cluster::start_with(9, 3, 600 * SECOND);
    let first = WorkerTurn { worker: 1, ..WorkerTurn::default() };
    let joined = ask(cluster, 0, GroupRequest::Turn(group(), first.clone().into()));
    let Reply::FollowerGroup(GroupReply::Lease(joined)) = joined else { panic!() };
    cluster.write(0..1, &[0, 1, 2]);
    (4..9).for_each(|server| cluster.connection(server).lags = true);
    let inner = Retirable::Run("run/inner".parse().unwrap());
    cluster.ask(0, Request::RetireEvenIfAbsent(SimulatedAdmin.retire(CLUSTER, inner)));
    let next = GroupRequest::Turn(group(), WorkerTurn { number: 1, ..first }.into());
    assert_eq!(cluster.ask(0, Request::FollowerGroup(next)), Reply::Refused(Refusal::Unavailable));
    let expels = |cluster: &mut Cluster| {
        let outlook = ask(cluster, 1, GroupRequest::Outlook { group: group(), patience_beats: 10 });
        matches!(outlook, Reply::FollowerGroup(GroupReply::Outlook { expel_through, .. })
            if expel_through >= joined.index)
    };
    cluster.run(15 * SECOND);
    assert!(!expels(cluster));
    (4..9).for_each(|server| cluster.connection(server).lags = false);
    cluster.run(5 * SECOND);
    assert!(!expels(cluster));
    cluster.run(10 * SECOND);
    assert!(expels(cluster));
}
