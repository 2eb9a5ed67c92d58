//! A successor log among servers of which few have room for a voter.

use std::collections::BTreeSet;

use super::cluster::{CLIENT, CLUSTER, location};
use super::*;
use crate::succeed;

/// Every voter's folder is lost, and server 0 leads a successor. The `late` servers are cut off.
fn succeeding(servers: u16, with_room: u16, late: &[u16]) -> Cluster {
    let mut cluster = Cluster::start_with(servers, 1, SECOND * 3600);
    let map = cluster.voters[&0].core.state_machine().map().clone();
    let founding = map.founding.unwrap().successor(1).unwrap();
    let seed = map.for_successor(founding, ServerId(0));
    (0..servers).for_each(|server| drop(cluster.kill(server)));
    cluster.forget_founding();
    cluster.connection(CLIENT).map = seed.clone();
    (0..servers).for_each(|server| cluster.add(server));
    cluster.no_room.extend(with_room..servers);
    cluster.cut.extend(late);
    succeed(&*cluster.disks[&0].shared(), CLUSTER, &seed, &Default::default()).unwrap();
    cluster.open_voter(0);
    cluster.run(SECOND);
    let adopt = RecoveryStep::Adopt { heard: (0..servers).map(ServerId).collect() };
    cluster.ask(0, Request::Recovery(RecoveryRequest::Step(adopt)));
    cluster
}

/// All servers have reported to the successor.
fn recovering(servers: u16, with_room: u16) -> Cluster {
    let mut cluster = succeeding(servers, with_room, &[]);
    cluster.until("all register", |c| (0..servers).all(|it| c.connections[&it].session.is_some()));
    for server in 0..servers {
        let session = cluster.connections[&server].session.unwrap();
        let reported = Message::Reported { session, complete: true, sites: Vec::new() };
        cluster.connection(server).say_aside(location(0).voter_addr(), reported);
    }
    run_and_tell_spaces(&mut cluster, 40);
    cluster
}

fn run_and_tell_spaces(cluster: &mut Cluster, seconds: u32) {
    let full = cluster.no_room.clone();
    run_and_tell_full(cluster, seconds, &full);
}

fn run_and_tell_full(cluster: &mut Cluster, seconds: u32, full: &BTreeSet<u16>) {
    for _ in 0..seconds / 4 {
        let leader = location(cluster.leader()).voter_addr();
        for server in Vec::from_iter(cluster.disks.keys().copied()) {
            let free_bytes = if full.contains(&server) { 0 } else { 1 << 40 };
            let space = Space { capacity_bytes: 1 << 40, free_bytes, ..Space::default() };
            cluster.connection(server).say_aside(leader, Message::Space(space));
        }
        cluster.run(4 * SECOND);
    }
}

fn assert_open(cluster: &mut Cluster) {
    let leader = cluster.leader();
    assert!(
        cluster.voters[&leader].core.state_machine().knows_every_chunk(),
        "the log is still shut"
    );
}

#[test]
fn a_successor_with_room_for_three_voters_opens_and_no_two_of_them_are_a_majority() {
    for servers in [4, 5, 7] {
        let mut cluster = recovering(servers, 3);
        assert_open(&mut cluster);
        cluster.write(0..1, &[0, 1, 2]);
        for away in 0..3 {
            run_and_tell_spaces(&mut cluster, 16);
            cluster.cut = [away].into();
            cluster.run(3 * SECOND);
            let reply = cluster.ask((away + 1) % 3, Request::Locate(chunk(1).id));
            assert!(matches!(reply, Reply::Refused(_)), "{servers} servers: {reply:?}");
            cluster.cut.clear();
        }
        cluster.write(1..2, &[0, 1, 2]);
    }
}

#[test]
fn a_full_server_that_registers_first_does_not_hold_up_those_with_room() {
    let seats = |cluster: &Cluster, votes: bool| {
        let seats = cluster.voters[&0].core.state_machine().map().seats.iter();
        BTreeSet::from_iter(seats.filter(|it| it.joining.is_none() == votes).map(|it| it.server.0))
    };
    let mut cluster = succeeding(4, 3, &[1, 2]);
    cluster.until("the full server is offered a seat", |it| seats(it, false).contains(&3));
    cluster.cut.clear();
    run_and_tell_spaces(&mut cluster, 8);
    assert_eq!(seats(&cluster, true), [0, 1, 2].into());
}

#[test]
fn a_successor_with_room_for_three_voters_survives_two_old_disks() {
    let mut cluster = recovering(5, 3);
    let backups = [0, 1].map(|voter| cluster.disks[&voter].snapshot());
    cluster.write(0..3, &[0, 1, 2]);
    cluster.paused.insert(2);
    for (voter, backup) in (0..).zip(backups) {
        cluster.stop_voter(voter);
        cluster.disks[&voter].restore(&backup);
        cluster.open_voter(voter);
    }
    let tell_empty_and_run = |cluster: &mut Cluster| {
        for (server, voter) in [(3, 0), (3, 1), (4, 0), (4, 1)] {
            cluster
                .connection(server)
                .say_aside(location(voter).voter_addr(), Message::SeatIsEmpty);
        }
        cluster.run(5 * SECOND);
    };
    tell_empty_and_run(&mut cluster);
    assert!(matches!(cluster.ask(0, Request::Locate(chunk(0).id)), Reply::Refused(_)));
    cluster.paused.clear();
    tell_empty_and_run(&mut cluster);
    assert_eq!(cluster.list(0).len(), 3);
}

#[test]
fn whichever_full_server_gets_room_becomes_the_fourth_voter() {
    for server in [3, 4] {
        let mut cluster = recovering(5, 3);
        assert_open(&mut cluster);
        cluster.no_room.remove(&server);
        run_and_tell_spaces(&mut cluster, 40);
        cluster.cut = [0].into();
        cluster.write(0..1, &[1, 2, server]);
    }
}

/// Something else takes the room again, or the voter's folder is on another disk than the chunks.
#[test]
fn a_server_that_fails_to_take_its_new_seat_keeps_the_fourth_vote() {
    let voters = |cluster: &mut Cluster| {
        let leader = cluster.leader();
        let seats = cluster.voters[&leader].core.state_machine().map().seats.iter();
        Vec::from_iter(seats.filter(|it| it.joining.is_none()).map(|it| it.server.0))
    };
    for (servers, seconds_of_room) in [(4, 4), (5, 4), (4, 24)] {
        let mut cluster = recovering(servers, 3);
        let mut others = cluster.no_room.clone();
        voters(&mut cluster).iter().for_each(|voter| _ = others.remove(voter));
        run_and_tell_full(&mut cluster, seconds_of_room, &others);
        let full = if seconds_of_room > 4 { others } else { cluster.no_room.clone() };
        run_and_tell_full(&mut cluster, 24, &full);
        for _ in 0..10 {
            assert_eq!(voters(&mut cluster).len(), 4, "two voters are a majority");
            run_and_tell_full(&mut cluster, 4, &full);
        }
        run_and_tell_spaces(&mut cluster, 4);
        cluster.no_room.clear();
        run_and_tell_spaces(&mut cluster, 40);
        cluster.cut = [0].into();
        cluster.write(0..1, &[1, 2, 3]);
    }
}

/// At each step of giving server 3 a new seat, a voter is cut off and a write is tried. Then the two
/// others, of which one leads, lose power and come back with older disks.
fn two_old_disks_lose_no_commit_while_a_seat_is_replaced(begin: impl Fn() -> Cluster) {
    for (step, backed_up_early) in (0..3).flat_map(|step| [(step, false), (step, true)]) {
        let mut cluster = begin();
        let leader = cluster.leader();
        let (follower, away) = ((leader + 1) % 3, (leader + 2) % 3);
        let back_up = |c: &Cluster| [leader, follower].map(|it| (it, c.disks[&it].snapshot()));
        let early = back_up(&cluster);
        let space = Space { capacity_bytes: 1 << 40, free_bytes: 1 << 40, ..Space::default() };
        cluster.connection(3).say_aside(location(leader).voter_addr(), Message::Space(space));
        cluster.no_room.clear();
        for (seats, voters) in [(3, 3), (4, 3), (4, 4)].into_iter().take(step + 1) {
            cluster.until("the next step", |c| count_seats(c, leader) == (seats, voters));
        }
        let backups = if backed_up_early { early } else { back_up(&cluster) };
        cluster.cut.insert(away);
        let holders = [leader, follower, 3];
        holders.iter().for_each(|&it| cluster.connection(it).claim(chunk(0), ClaimKind::Holds));
        // Long enough for a server to leave the voter that is cut off.
        cluster.run(5 * SECOND);
        let is_confirmed = !cluster.connections[&leader].outcomes.is_empty();
        assert_eq!(is_confirmed, step == 2, "two voters are a majority at step {step}");
        for (voter, backup) in backups {
            cluster.stop_voter(voter);
            cluster.disks[&voter].restore(&backup);
            cluster.open_voter(voter);
        }
        cluster.run(3 * SECOND);
        let reply = cluster.ask(leader, Request::Locate(chunk(0).id));
        assert!(matches!(reply, Reply::Refused(_)), "step {step}: {reply:?}");
        cluster.cut.clear();
        run_and_tell_spaces(&mut cluster, 16);
        cluster.write(1..2, &[0, 1, 2]);
        assert_eq!(cluster.list(away).len(), 2, "step {step}");
        cluster.cut.insert(leader);
        cluster.write(2..3, &[follower, away, 3]);
    }
}

/// All of them, and those that vote.
fn count_seats(cluster: &Cluster, voter: u16) -> (usize, usize) {
    let seats = &cluster.voters[&voter].core.state_machine().map().seats;
    (seats.len(), seats.iter().filter(|it| it.joining.is_none()).count())
}

#[test]
fn two_old_disks_lose_no_commit_while_the_idle_vote_is_replaced() {
    two_old_disks_lose_no_commit_while_a_seat_is_replaced(|| recovering(4, 3));
}

#[test]
fn two_old_disks_lose_no_commit_while_one_of_four_voters_is_replaced() {
    two_old_disks_lose_no_commit_while_a_seat_is_replaced(|| {
        let mut cluster = Cluster::start_with(4, 1, SECOND * 3600);
        cluster.run(SECOND);
        cluster.kill(3);
        cluster.add(3);
        cluster
    });
}

/// The fourth has lost its voter, and has no room for the next.
fn three_voters_of_four() -> Cluster {
    let mut cluster = Cluster::start_with(4, 1, SECOND * 3600);
    cluster.run(SECOND);
    cluster.kill(3);
    cluster.no_room.insert(3);
    cluster.add(3);
    cluster.until("the removal", |c| (0..3).all(|it| count_seats(c, it).1 == 3));
    cluster
}

#[test]
fn two_of_three_voters_that_need_all_three_say_no_majority_and_not_busy() {
    let mut cluster = three_voters_of_four();
    cluster.stop_voter(2);
    cluster.run(3 * SECOND);
    for voter in 0..2 {
        let reply = cluster.ask(voter, Request::Locate(chunk(0).id));
        assert_eq!(reply, Reply::Refused(Refusal::NoMajority));
    }
}

#[test]
fn writes_stop_while_one_of_three_voters_that_need_all_three_is_short_of_space() {
    let mut cluster = three_voters_of_four();
    for (capacity, is_full) in [(100 << 20, true), (200 << 20, false)] {
        cluster.disks[&2].set_capacity(capacity);
        cluster.run(2 * SECOND);
        assert_eq!(cluster.status().log_is_full, is_full);
    }
}

// Known issue: a commit on two disks would not survive two old ones, so no safe fix is possible.
#[test]
#[should_panic(expected = "the log is still shut")]
fn a_successor_with_room_for_two_voters_opens() {
    assert_open(&mut recovering(5, 2));
}
