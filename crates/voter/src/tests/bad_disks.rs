//! Power cuts after which more voters' disks are bad than the voters alone can survive.

use super::connection::Connection;
use super::history::{HOUR, back_up, cut_power, cut_power_and_empty_two, restore};
use super::*;
use crate::tests::cluster::{CLIENT, location};

const VOTERS: [u16; 5] = [0, 1, 2, 3, 4];

fn assert_denies_nothing(cluster: &mut Cluster, awaited: &[u16]) {
    assert_ne!(cluster.ask(0, Request::Locate(chunk(0).id)), Reply::Located(None));
    let awaited = Vec::from_iter(awaited.iter().copied().map(ServerId));
    assert_eq!(cluster.status().custody.history.awaited, awaited);
}

/// Servers 5, 6 and 7 join and take a chunk. The first five servers and three voters forget all that.
fn forget_newcomers(seed: u64) -> Cluster {
    let mut cluster = Cluster::start_with(5, seed, HOUR);
    cluster.run(SECOND);
    let backup = back_up(&cluster, &[0, 1, 2]);
    cluster.deaf.extend(VOTERS);
    (5..8).for_each(|server| cluster.add(server));
    cluster.write(0..1, &[5, 6, 7]);
    cluster.paused.extend(5..8);
    VOTERS.into_iter().for_each(|voter| cluster.stop_voter(voter));
    restore(&mut cluster, backup);
    cluster.deaf.clear();
    cluster
}

fn assert_closes_when_all_run(cluster: &mut Cluster) {
    cluster.paused.clear();
    cluster.until_status("it notices", |status| status.custody.history.went_back);
}

#[test]
fn beside_two_empty_voters_a_newcomer_in_the_cluster_file_is_awaited() {
    let mut cluster = forget_newcomers(1);
    cluster.copysets = true;
    cluster.configured.members.insert(ServerId(6), Member::unregistered(location(6)));
    cut_power_and_empty_two(&mut cluster);
    assert_denies_nothing(&mut cluster, &[6]);
    assert_closes_when_all_run(&mut cluster);
}

#[test]
fn beside_two_empty_voters_nothing_is_denied_although_no_disk_recalls_the_silent_newcomers() {
    let mut cluster = forget_newcomers(7);
    cut_power_and_empty_two(&mut cluster);
    assert_denies_nothing(&mut cluster, &[0, 1, 2]);
    assert_closes_when_all_run(&mut cluster);
}

/// It reaches one voter for a moment, a second after the others could have opened the log.
#[test]
fn beside_two_empty_voters_a_newcomer_that_any_voter_has_seen_is_awaited() {
    for voter in 0..3 {
        let mut cluster = forget_newcomers(2);
        cluster.copysets = true;
        for tenth in 0..50 {
            say_empty(&mut cluster, [3, 4]);
            if tenth == 15 {
                cluster.paused.remove(&6);
                cluster.connection(6).say_aside(location(voter).voter_addr(), Message::Ping);
                cluster.run(Duration::from_millis(1));
                cluster.paused.insert(6);
            }
        }
        assert_ne!(cluster.ask(0, Request::Locate(chunk(0).id)), Reply::Located(None));
        assert_closes_when_all_run(&mut cluster);
    }
}

#[test]
fn voters_that_listen_beside_two_empty_ones_vouch_for_a_majority_until_one_is_paused() {
    let mut cluster = Cluster::start(5, 1);
    cluster.write(0..1, &[0, 1, 2]);
    (0..5).for_each(|voter| cluster.stop_voter(voter));
    (0..3).for_each(|voter| cluster.open_voter(voter));
    let proof_age = |cluster: &mut Cluster| {
        (0..8).for_each(|_| say_empty(cluster, [3, 4]));
        cluster.voters[&0].core.majority_proven_at(cluster.now).map(|at| cluster.now - at)
    };
    assert!(proof_age(&mut cluster).is_some_and(|age| age < SECOND / 2));
    cluster.paused.insert(2);
    assert!(proof_age(&mut cluster).is_none_or(|age| age > SECOND / 2));
}

/// Takes a tenth of a second.
fn say_empty(cluster: &mut Cluster, servers: [u16; 2]) {
    for voter in Vec::from_iter(cluster.voters.keys().copied()) {
        for server in servers {
            cluster
                .connection(server)
                .say_aside(location(voter).voter_addr(), Message::SeatIsEmpty);
        }
    }
    cluster.run(SECOND / 10);
}

#[test]
fn beside_two_empty_voters_a_folder_that_is_known_to_be_a_copy_needs_an_admins_word() {
    let mut cluster = forget_newcomers(3);
    cluster.copysets = true;
    cluster.notes[&1].on_folder_copied();
    cut_power_and_empty_two(&mut cluster);
    assert_denies_nothing(&mut cluster, &[1]);

    let HistoryStatus { roll_call, awaited: servers, .. } = cluster.status().custody.history;
    let step = RecoveryRequest::Step(RecoveryStep::Excuse { roll_call, servers });
    assert_eq!(cluster.ask(0, Request::Recovery(step)), Reply::Done);
    cluster.write(1..2, &[0, 1, 2]);
}

#[test]
fn beside_two_empty_voters_a_fenced_server_is_awaited_unless_it_was_drained() {
    let mut cluster = Cluster::start(9, 4);
    cluster.copysets = true;
    cluster.drain(0, 7, true);
    cluster.paused.extend([7, 8]);
    cluster.until_status("fences", |it| it.servers[7..].iter().all(|it| it.member.fenced));
    cluster.run(SECOND);
    let backup = back_up(&cluster, &[0, 1, 2]);
    cluster.deaf.extend(0..7);
    cluster.paused.remove(&8);
    cluster.write(0..1, &[3, 4, 8]);
    cluster.paused.insert(8);
    restore(&mut cluster, backup);
    VOTERS.into_iter().for_each(|voter| cluster.stop_voter(voter));
    cluster.deaf.clear();
    cut_power_and_empty_two(&mut cluster);
    assert_denies_nothing(&mut cluster, &[8]);
    assert_closes_when_all_run(&mut cluster);
}

/// Voters 3 and 4 are away while 5 and 6 join and take their seats. Then 0 and 2 lose their folders,
/// and 1 gets its old disk back. The two newcomers start a second after the others.
#[test]
fn voters_that_joined_after_a_backup_are_heard_before_the_old_ones_go_on() {
    let mut cluster = Cluster::start(5, 5);
    cluster.copysets = true;
    cluster.run(SECOND);
    let backup = back_up(&cluster, &[1]);
    [3, 4].into_iter().for_each(|voter| cluster.stop_voter(voter));
    cluster.paused.extend([3, 4]);
    cluster.deaf.extend(VOTERS);
    (5..7).for_each(|server| cluster.add(server));
    cluster.until_status("they are replaced", |status| {
        status.seats.iter().all(|it| it.joining.is_none() && ![3, 4].contains(&it.server.0))
    });
    cluster.write(0..1, &[0, 5, 6]);
    (0..7).for_each(|voter| cluster.stop_voter(voter));
    restore(&mut cluster, backup);
    [3, 4].into_iter().for_each(|voter| cluster.open_voter(voter));
    (cluster.paused, cluster.deaf) = ([5, 6].into(), [].into());
    for tenth in 0..60 {
        if tenth == 12 {
            cluster.paused.clear();
            [5, 6].into_iter().for_each(|voter| cluster.open_voter(voter));
        }
        say_empty(&mut cluster, [0, 2]);
    }
    let reply = cluster.ask(1, Request::Locate(chunk(0).id));
    assert!(matches!(reply, Reply::Located(Some(_))), "{reply:?}");
    cluster.write(1..2, &[1, 5, 6]);
}

/// One holder has forgotten the chunk too, and the other two are silent.
#[test]
fn three_folders_that_are_known_to_be_copies_excuse_no_server() {
    let mut cluster = Cluster::start_with(9, 6, HOUR);
    cluster.run(SECOND);
    let backup = back_up(&cluster, &VOTERS);
    cluster.deaf.extend(0..7);
    cluster.write(0..1, &[6, 7, 8]);
    cluster.paused.extend([7, 8]);
    (0..3).for_each(|voter| cluster.notes[&voter].on_folder_copied());
    restore(&mut cluster, backup);
    cluster.deaf.clear();
    cluster.run(SECOND * 3);
    assert_denies_nothing(&mut cluster, &[7, 8]);
    assert_closes_when_all_run(&mut cluster);
}

// Known issue: it looks like a plain power cut. See journal/decisions/three-bad-disks.md.
#[test]
#[should_panic(expected = "a committed chunk is denied")]
fn whole_images_deny_nothing_although_no_disk_recalls_the_silent_newcomers() {
    let mut cluster = Cluster::start_with(5, 1, HOUR);
    cluster.run(SECOND);
    let backup = back_up(&cluster, &VOTERS);
    cluster.deaf.extend(VOTERS);
    (5..8).for_each(|server| cluster.add(server));
    cluster.write(0..1, &[5, 6, 7]);
    cluster.paused.extend(5..8);
    restore(&mut cluster, backup);
    cluster.deaf.clear();
    cluster.run(SECOND * 5);
    let answer = cluster.ask(0, Request::Locate(chunk(0).id));
    assert_ne!(answer, Reply::Located(None), "a committed chunk is denied");
}

// Known issue: see journal/bugs/consensus/bug-restored-former-voters-revive-the-old-log.md.
#[test]
#[should_panic(expected = "a second log denies a committed chunk")]
fn restored_former_voters_deny_nothing_while_the_real_leader_is_out_of_reach() {
    let mut cluster = Cluster::start_with(5, 1, HOUR);
    cluster.run(SECOND);
    let (backup, old_map) = (back_up(&cluster, &VOTERS), cluster.connections[&0].map.clone());
    (5..10).for_each(|server| cluster.add(server));
    for server in VOTERS {
        let leader = cluster.leader();
        cluster.drain(leader, server, true);
        cluster.until("its seat moves", |it| it.unseated.contains(&server));
    }
    cluster.write(0..1, &[5, 6, 7]);
    cluster.cut.extend(VOTERS.into_iter().chain([CLIENT]));
    for server in VOTERS {
        cluster.kill(server);
        cluster
            .connections
            .insert(server, Connection::new(Some(location(server)), old_map.clone()));
    }
    restore(&mut cluster, backup);
    cluster.run(SECOND * 10);
    let answer = cluster.ask(0, Request::Locate(chunk(0).id));
    assert_ne!(answer, Reply::Located(None), "a second log denies a committed chunk");
}

// Known issue: the silent server may know of later commits. See journal/decisions/three-bad-disks.md.
#[test]
#[should_panic(expected = "the log waits for an operator")]
fn the_log_opens_after_a_power_cut_although_a_server_stays_off() {
    let mut cluster = Cluster::start_with(9, 1, HOUR);
    cluster.write(0..1, &[5, 6, 7]);
    cluster.paused.insert(8);
    cut_power(&mut cluster);
    cluster.run(SECOND * 10);
    assert_eq!(cluster.status().custody.history.awaited, [], "the log waits for an operator");
}
