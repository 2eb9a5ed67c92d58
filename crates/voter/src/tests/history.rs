//! A log that goes back, and servers that do.

use std::collections::BTreeMap;

use chunkcast_disk::sim::Snapshot;

use super::*;
use crate::tests::cluster::location;
use crate::voter_message::VoterMessage;

const UNAVAILABLE: Reply = Reply::Refused(Refusal::Unavailable);
/// No server is fenced in these tests, unless one says so.
pub(super) const HOUR: Duration = Duration::from_secs(3600);

pub(super) fn back_up(cluster: &Cluster, voters: &[u16]) -> BTreeMap<u16, Snapshot> {
    voters.iter().map(|&voter| (voter, cluster.disks[&voter].snapshot())).collect()
}

pub(super) fn restore(cluster: &mut Cluster, backup: BTreeMap<u16, Snapshot>) {
    backup.keys().for_each(|&voter| cluster.stop_voter(voter));
    for (voter, snapshot) in backup {
        cluster.disks[&voter].restore(&snapshot);
        cluster.open_voter(voter);
    }
}

pub(super) fn cut_power(cluster: &mut Cluster) {
    (0..5).for_each(|voter| cluster.stop_voter(voter));
    (0..5).for_each(|voter| cluster.open_voter(voter));
    cluster.run(SECOND * 3);
}

/// Chunk 0 is committed on servers 6, 7 and 8, which no other server hears of, and then lost.
fn lose_a_commit(mut cluster: Cluster) -> Cluster {
    cluster.run(SECOND);
    let backup = back_up(&cluster, &[0, 1, 2, 3, 4]);
    cluster.deaf.extend(0..6);
    cluster.write(0..1, &[6, 7, 8]);
    cluster.paused.extend([6, 7, 8]);
    restore(&mut cluster, backup);
    cluster.deaf.clear();
    cluster
}

pub(super) fn assert_closed(cluster: &mut Cluster) {
    let leader = cluster.leader();
    assert_eq!(cluster.ask(leader, Request::Locate(chunk(0).id)), UNAVAILABLE);
    assert_eq!(cluster.ask(leader, Request::Quotas { prefix: String::new() }), UNAVAILABLE);
    let other = Chunk::of(chunk(0).id, b"other bytes").unwrap();
    (0..3).for_each(|server| cluster.connection(server).claim(other.clone(), ClaimKind::Holds));
    cluster.run(SECOND * 15);
    assert_eq!(cluster.status().chunks, 0);
    assert!(
        (0..3).all(|server| cluster.connections[&server].outcomes.is_empty()),
        "none is released"
    );
}

#[test]
fn a_restored_log_stays_closed_however_slow_the_servers_that_know_are() {
    let mut cluster = lose_a_commit(Cluster::start(9, 1));
    // They are fenced meanwhile, the log grows past their position, and the power fails again.
    cluster.run(SECOND * 10);
    assert_closed(&mut cluster);
    cut_power(&mut cluster);
    assert_closed(&mut cluster);
    assert_eq!(cluster.status().custody.history.awaited, [6, 7, 8].map(ServerId));
    let (leader, known) = (cluster.leader(), cluster.connections[&6].position.unwrap());
    assert!(cluster.voters[&leader].core.state_machine().index() > known.index);

    cluster.paused.remove(&6);
    cluster.until_status("it notices", |status| status.custody.history.went_back);
    assert_closed(&mut cluster);
    assert_eq!(cluster.connections[&6].position, Some(known), "the evidence stays");
}

#[test]
fn the_status_says_for_how_long_the_awaited_servers_have_been_silent() {
    let mut cluster = lose_a_commit(Cluster::start_with(9, 10, HOUR));
    cut_power(&mut cluster);
    cluster.until_status("a roll call", |it| it.custody.history.awaited == [6, 7, 8].map(ServerId));
    let at_first = cluster.status().awaited_for;
    cluster.run(SECOND * 4);
    let later = cluster.status().awaited_for;
    assert!(later >= SECOND * 3 && later < at_first + SECOND * 5, "{at_first:?}, then {later:?}");
}

#[test]
fn a_doubt_outlasts_a_restart_of_every_process_before_the_roll_call() {
    let mut cluster = lose_a_commit(Cluster::start_with(9, 10, HOUR));
    cluster.leader();
    (0..5).for_each(|voter| cluster.restart_voter(voter, false));
    cluster.run(SECOND * 3);
    assert_closed(&mut cluster);
}

/// The third holder's disk is put back too.
#[test]
fn a_restored_log_stays_closed_while_the_only_two_servers_that_know_are_silent() {
    let mut cluster = lose_a_commit(Cluster::start_with(9, 11, HOUR));
    cluster.connection(6).position = None;
    cluster.paused.remove(&6);
    cluster.run(SECOND * 3);
    assert_closed(&mut cluster);
}

/// The power fails, and voters 3 and 4 come back with nothing.
pub(super) fn cut_power_and_empty_two(cluster: &mut Cluster) {
    (0..5).for_each(|voter| cluster.stop_voter(voter));
    (0..3).for_each(|voter| cluster.open_voter(voter));
    for _ in 0..10 {
        cluster.run(SECOND / 2);
        for (server, voter) in [3, 4].into_iter().flat_map(|it| [(it, 0), (it, 1), (it, 2)]) {
            let voter = location(voter).voter_addr();
            cluster.connection(server).say_aside(voter, Message::SeatIsEmpty);
        }
    }
}

#[test]
fn beside_two_empty_voters_the_log_opens_once_every_server_has_confirmed_it() {
    let mut cluster = Cluster::start_with(9, 21, HOUR);
    cluster.copysets = true;
    cluster.write(0..3, &[5, 6, 7]);
    cluster.paused.insert(8);
    cut_power_and_empty_two(&mut cluster);
    assert_eq!(cluster.status().custody.history.awaited, [ServerId(8)]);
    cluster.paused.clear();
    cluster.write(3..4, &[5, 6, 7]);
    assert_eq!(cluster.list(0).len(), 4);

    // The next roll call is an ordinary one again.
    cluster.until_status("five seats", |it| it.seats.len() == 5 && it.absent_voters.is_empty());
    let voters = Vec::from_iter(cluster.voters.keys().copied());
    cluster.paused.extend((0..9).rev().find(|it| !voters.contains(it)));
    voters.iter().for_each(|&voter| cluster.stop_voter(voter));
    voters.iter().for_each(|&voter| cluster.open_voter(voter));
    cluster.run(SECOND * 5);
    assert_eq!(cluster.list(voters[0]).len(), 4);
}

/// Only voters 2, 3 and 4 had the commit. Of the chunk's holders, only one has kept its disk, and is slow.
#[test]
fn two_empty_voters_and_an_old_one_deny_no_chunk_while_one_server_knows_of_it() {
    let mut cluster = Cluster::start_with(9, 22, HOUR);
    cluster.run(SECOND);
    let backup = back_up(&cluster, &[0, 1, 2]);
    cluster.deaf.extend(0..6);
    cluster.write(0..1, &[6, 7, 8]);
    cluster.paused.extend([6, 7, 8]);
    [3, 4].into_iter().for_each(|voter| cluster.stop_voter(voter));
    restore(&mut cluster, backup);
    cluster.deaf.clear();
    for server in [6, 7] {
        cluster.connection(server).position = None;
        cluster.paused.remove(&server);
    }
    cut_power_and_empty_two(&mut cluster);
    assert_closed(&mut cluster);

    cluster.paused.clear();
    cluster.until_status("it notices", |status| status.custody.history.went_back);
    assert_closed(&mut cluster);
}

#[test]
fn a_restored_log_neither_ends_a_followers_feed_nor_calls_its_cursor_mistyped() {
    let mut cluster = lose_a_commit(Cluster::start_with(9, 12, HOUR));
    for went_back in [false, true] {
        cluster.run(SECOND * 3);
        assert_eq!(cluster.status().custody.history.went_back, went_back);
        for from in [Cursor::Oldest, Cursor::At(1), Cursor::Newest] {
            let request = Request::Follow { prefix: String::new(), from, after: None };
            assert_eq!(cluster.ask(0, request), UNAVAILABLE, "from {from:?}");
        }
        cluster.paused.clear();
    }
}

/// Servers archive retirements by number, and would take this one for the one that was lost.
#[test]
fn a_restored_log_takes_no_retirement() {
    let mut cluster = Cluster::start_with(9, 17, HOUR);
    cluster.write(1..2, &[6, 7, 8]);
    let mut cluster = lose_a_commit(cluster);
    let retirement = SimulatedAdmin.retire(ClusterId(1), Retirable::from_name("run/").unwrap());
    for went_back in [false, true] {
        cluster.run(SECOND * 3);
        assert_eq!(cluster.status().custody.history.went_back, went_back);
        assert_eq!(cluster.ask(0, Request::Retire(retirement.clone())), UNAVAILABLE);
        assert_eq!(cluster.status().custody.retirements, 0);
        cluster.paused.clear();
    }
}

/// The voter that took it from the admin was paused, and passes it on only after the restore.
#[test]
fn a_restored_log_takes_no_retirement_that_a_voter_accepted_before() {
    let mut cluster = Cluster::start_with(9, 18, HOUR);
    cluster.write(1..2, &[6, 7, 8]);
    let mut cluster = lose_a_commit(cluster);
    let retirement = SimulatedAdmin.retire(ClusterId(1), Retirable::from_name("run/").unwrap());
    for went_back in [false, true] {
        cluster.run(SECOND * 3);
        assert_eq!(cluster.status().custody.history.went_back, went_back);
        let (leader, order) = (cluster.leader(), VoterMessage::Retire(retirement.clone()));
        cluster
            .connection((leader + 1) % 5)
            .say_aside(location(leader).voter_addr(), order.message());
        cluster.run(SECOND);
        assert_eq!(cluster.status().custody.retirements, 0);
        cluster.paused.clear();
    }
}

#[test]
fn one_server_that_was_added_after_the_backup_closes_the_log() {
    let mut cluster = Cluster::start_with(5, 14, HOUR);
    cluster.run(SECOND);
    let backup = back_up(&cluster, &[0, 1, 2, 3, 4]);
    // As if their whole folders were put back.
    cluster.deaf.extend(0..5);
    cluster.add(5);
    cluster.run(SECOND);
    cluster.paused.insert(5);
    restore(&mut cluster, backup);
    cluster.deaf.clear();
    cluster.run(SECOND * 3);
    cluster.paused.clear();
    cluster.run(SECOND * 3);
    assert!(cluster.status().custody.history.went_back);
    assert_closed(&mut cluster);
}

#[test]
fn one_server_that_has_followed_a_successor_closes_the_log_from_before_the_recovery() {
    let mut cluster = Cluster::start_with(7, 16, HOUR);
    cluster.run(SECOND);
    let mut map = cluster.kill(6).map;
    map.founding = map.founding.unwrap().successor(1);
    cluster
        .connections
        .insert(6, super::connection::Connection::new(Some(cluster::location(6)), map));
    cluster.run(SECOND);
    assert!(!cluster.status().custody.history.needs_recovery(), "it may be a stolen key");
    cut_power(&mut cluster);
    assert!(cluster.status().custody.history.went_back);
    assert_closed(&mut cluster);
}

#[test]
fn a_new_servers_false_position_stops_no_write_in_a_log_that_was_never_in_doubt() {
    let mut cluster = Cluster::start_with(8, 15, HOUR);
    cluster.run(SECOND);
    cluster.add(8);
    let position = cluster.connections[&7].position;
    cluster.connection(8).position =
        position.map(|it| LogPosition { epoch: 1, index: u64::MAX, ..it });
    cluster.until_status("it is shown", |status| status.custody.history.ahead == [ServerId(8)]);
    cluster.write(0..1, &[5, 6, 7]);
}

#[test]
fn three_old_disks_are_noticed_although_two_voters_stayed_up() {
    let mut cluster = Cluster::start_with(9, 2, HOUR);
    cluster.run(SECOND);
    let leader = cluster.leader();
    let [a, b, c, d] = [1, 2, 3, 4].map(|n| (leader + n) % 5);
    let backup = back_up(&cluster, &[leader, a, b]);
    cluster.cut.extend([c, d]);
    cluster.write(0..1, &[6, 7, 8]);
    restore(&mut cluster, backup);
    cluster.drop_what_is_cut_off();
    cluster.cut.clear();
    cluster.until_status("it notices", |status| status.custody.history.went_back);
    assert_closed(&mut cluster);
}

#[test]
fn a_wrongly_trusted_disk_is_noticed() {
    let mut cluster = Cluster::start_with(9, 3, HOUR);
    cluster.run(SECOND);
    let leader = cluster.leader();
    let [a, b, c, d] = [1, 2, 3, 4].map(|n| (leader + n) % 5);
    let backup = back_up(&cluster, &[a]);
    cluster.cut.extend([c, d]);
    cluster.write(0..1, &[6, 7, 8]);
    cluster.paused.extend([6, 7, 8]);
    [leader, b].into_iter().for_each(|voter| cluster.stop_voter(voter));
    restore(&mut cluster, backup);
    cluster.restart_voter(a, true);
    cluster.drop_what_is_cut_off();
    cluster.cut.clear();
    cluster.run(SECOND * 3);
    assert_closed(&mut cluster);
    cluster.paused.clear();
    cluster.until_status("it notices", |status| status.custody.history.went_back);
}

/// The trusted disks elect a leader for a term that has had one, so Raft takes its entries for that
/// one's. The voters that return would skip the very entries that close the log.
#[test]
fn voters_that_have_the_lost_commits_do_not_reopen_a_wrongly_trusted_log() {
    for seed in 20..24 {
        let mut cluster = Cluster::start_with(9, seed, HOUR);
        cluster.run(SECOND);
        let leader = cluster.leader();
        let [a, b, c, d] = [1, 2, 3, 4].map(|n| (leader + n) % 5);
        let backup = back_up(&cluster, &[leader, a, b]);
        cluster.restart_voter(leader, false);
        cluster.run(SECOND);
        (0..40).for_each(|number| _ = cluster.write(number..number + 1, &[6, 7, 8]));
        cluster.run(SECOND);
        [c, d].into_iter().for_each(|voter| cluster.stop_voter(voter));
        restore(&mut cluster, backup);
        [leader, a, b].into_iter().for_each(|voter| cluster.restart_voter(voter, true));
        cluster.until_status("it notices", |status| status.custody.history.went_back);
        [c, d].into_iter().for_each(|voter| cluster.open_voter(voter));
        cluster.run(SECOND * 5);
        for voter in [c, d] {
            let reply = cluster.ask(voter, Request::Locate(chunk(40).id));
            assert!(matches!(reply, Reply::Refused(_)), "seed {seed}: {reply:?}");
        }
        assert!(cluster.status().custody.history.went_back);
    }
}

/// Forty chunks are committed, of which two voters miss the last twenty. Then the other three are
/// trusted on disks from before them all. Returns the two, which are down.
fn trust_three_old_disks(cluster: &mut Cluster, lost_commits_rest_on_trust: bool) -> [u16; 2] {
    let leader = cluster.leader();
    let [a, b, c, d] = [1, 2, 3, 4].map(|n| (leader + n) % 5);
    let backup = back_up(cluster, &[leader, a, b]);
    let deaf = std::mem::take(&mut cluster.deaf);
    if lost_commits_rest_on_trust {
        cluster.stop_voter(leader);
    }
    cluster.restart_voter(leader, lost_commits_rest_on_trust);
    cluster.run(SECOND * 2);
    cluster.deaf = deaf;
    for number in 0..40 {
        if number == 20 {
            [c, d].into_iter().for_each(|voter| cluster.stop_voter(voter));
        }
        cluster.write(number..number + 1, &[6, 7, 8]);
    }
    restore(cluster, backup);
    [leader, a, b].into_iter().for_each(|voter| cluster.restart_voter(voter, true));
    [c, d]
}

/// No server has heard of the lost commits, so the log opens, and takes chunks that the two lack.
#[test]
fn voters_that_have_commits_of_which_no_server_knows_deny_no_later_chunk_and_close_the_log() {
    for seed in 30..38 {
        let mut cluster = Cluster::start(9, seed);
        cluster.run(SECOND);
        let position = cluster.connections[&0].position;
        cluster.deaf.extend(0..9);
        let away = trust_three_old_disks(&mut cluster, seed % 2 == 1);
        cluster.connections.values_mut().for_each(|connection| connection.position = position);
        cluster.deaf.clear();
        cluster.write(100..101, &[6, 7, 8]);
        away.into_iter().for_each(|voter| cluster.open_voter(voter));
        for _ in 0..30 {
            cluster.run(SECOND / 10);
            for voter in 0..5 {
                let request = Request::Locate(chunk(100).id);
                let asked = cluster.say(0, voter, Message::Request { number: 1, request });
                let denial = Message::Reply { number: 1, reply: Reply::Located(None) };
                assert_ne!(asked, StreamEvent::Message(denial), "seed {seed}, voter {voter}");
            }
        }
        assert!(cluster.status().custody.history.went_back, "seed {seed}");
        for voter in Vec::from_iter(cluster.voters.keys().copied()) {
            let reply = cluster.ask(voter, Request::Locate(chunk(0).id));
            assert_ne!(reply, Reply::Located(None), "seed {seed}");
        }
    }
}

#[test]
fn voters_that_have_the_lost_commits_deny_no_chunk_in_the_moment_of_their_return() {
    for seed in 40..46 {
        let mut cluster = Cluster::start_with(9, seed, HOUR);
        cluster.run(SECOND);
        let away = trust_three_old_disks(&mut cluster, false);
        cluster.until_status("it notices", |status| status.custody.history.went_back);
        // The closed log grows past the end of theirs.
        for number in 50..150 {
            cluster.connection(6).claim(chunk(number), ClaimKind::Holds);
            cluster.run(SECOND / 100);
        }
        for voter in away {
            cluster.open_voter(voter);
            for _ in 0..3 {
                let reply = cluster.ask(voter, Request::Locate(chunk(39).id));
                assert_ne!(reply, Reply::Located(None), "seed {seed}");
            }
        }
    }
}

/// No operator vouches here: all five are restored, and take each other's word. Then two of them are
/// given back the folders that they had, which lack the last twenty of forty chunks.
#[test]
fn voters_that_get_their_folders_back_after_a_restore_deny_no_chunk() {
    for seed in 50..58 {
        let mut cluster = Cluster::start_with(9, seed, HOUR);
        cluster.run(SECOND);
        let backup = back_up(&cluster, &[0, 1, 2, 3, 4]);
        cut_power(&mut cluster);
        let leader = cluster.leader();
        let away = [1, 2].map(|n| (leader + n) % 5);
        for number in 0..40 {
            if number == 20 {
                away.into_iter().for_each(|voter| cluster.stop_voter(voter));
            }
            cluster.write(number..number + 1, &[6, 7, 8]);
        }
        let newer = back_up(&cluster, &away);
        restore(&mut cluster, backup);
        cluster.until_status("it notices", |status| status.custody.history.went_back);
        for number in 50..150 {
            cluster.connection(6).claim(chunk(number), ClaimKind::Holds);
            cluster.run(SECOND / 100);
        }
        restore(&mut cluster, newer);
        for _ in 0..30 {
            for voter in 0..5 {
                let request = Request::Locate(chunk(39).id);
                let asked = cluster.say(0, voter, Message::Request { number: 1, request });
                let denial = Message::Reply { number: 1, reply: Reply::Located(None) };
                assert_ne!(asked, StreamEvent::Message(denial), "seed {seed}, voter {voter}");
            }
        }
    }
}

/// With a third, neither history can have a leader. Clients must not be told that one is on its way.
#[test]
fn voters_that_have_other_commits_make_no_majority() {
    let mut cluster = Cluster::start_with(9, 60, HOUR);
    cluster.run(SECOND);
    let backup = back_up(&cluster, &[0, 1, 2, 3, 4]);
    (0..20).for_each(|number| _ = cluster.write(number..number + 1, &[6, 7, 8]));
    let newer = back_up(&cluster, &[0, 1, 2]);
    restore(&mut cluster, backup);
    cluster.until_status("it notices", |status| status.custody.history.went_back);
    for number in 50..150 {
        cluster.connection(6).claim(chunk(number), ClaimKind::Holds);
        cluster.run(SECOND / 100);
    }
    restore(&mut cluster, newer);
    assert_no_majority(&mut cluster);
}

/// The two that were only paused do not hear the trusted ones at all, so no leader finds it out.
#[test]
fn voters_that_do_not_hear_a_wrongly_trusted_log_make_no_majority_with_it() {
    let mut cluster = Cluster::start_with(9, 61, HOUR);
    cluster.run(SECOND);
    let backup = back_up(&cluster, &[0, 1, 2]);
    (0..20).for_each(|number| _ = cluster.write(number..number + 1, &[6, 7, 8]));
    cluster.run(SECOND);
    let newer = back_up(&cluster, &[2]);
    cluster.paused.extend([3, 4]);
    restore(&mut cluster, backup);
    (0..3).for_each(|voter| cluster.restart_voter(voter, true));
    cluster.run(SECOND * 5);
    restore(&mut cluster, newer);
    [3, 4].into_iter().for_each(|voter| cluster.restart_voter(voter, false));
    cluster.paused.clear();
    assert_no_majority(&mut cluster);
}

fn assert_no_majority(cluster: &mut Cluster) {
    cluster.run(SECOND * 10);
    for voter in 0..5 {
        let proven_at = cluster.voters[&voter].core.majority_proven_at(cluster.now);
        assert!(proven_at.is_none_or(|at| cluster.now - at > SECOND * 2), "voter {voter}");
    }
}

#[test]
fn a_power_cut_needs_all_servers_but_two_or_an_operators_word() {
    let mut cluster = Cluster::start_with(10, 4, HOUR);
    cluster.copysets = true;
    cluster.write(0..1, &[6, 7, 8]);
    [8, 9].into_iter().for_each(|server| drop(cluster.kill(server)));
    cut_power(&mut cluster);
    assert_eq!(cluster.ask(0, Request::Locate(chunk(1).id)), Reply::Located(None));
    cluster.write(1..2, &[5, 6, 7]);

    cluster.kill(7);
    cut_power(&mut cluster);
    assert_eq!(cluster.ask(0, Request::Locate(chunk(2).id)), UNAVAILABLE);
    assert!(matches!(cluster.ask(0, Request::Locate(chunk(0).id)), Reply::Located(Some(_))));
    let lost = RecoveryRequest::Step(RecoveryStep::DeclareLost(vec![ServerId(9)]));
    assert_eq!(cluster.ask(0, Request::Recovery(lost)), Reply::Done);
    cluster.write(2..3, &[4, 5, 6]);
    assert_eq!(cluster.status().custody.history, HistoryStatus::default());
}

#[test]
fn new_leaders_and_single_restarts_hold_no_roll_call() {
    let mut cluster = Cluster::start_with(12, 5, HOUR);
    cluster.run(SECOND);
    cluster.paused.extend([8, 9, 10, 11]);
    for round in 0..12 {
        let leader = cluster.leader();
        cluster.stop_voter(leader);
        cluster.write(round * 100..round * 100 + 100, &[5, 6, 7]);
        cluster.open_voter(leader);
        cluster.run(SECOND * 2);
    }
    cluster.paused.clear();
    cluster.run(SECOND * 3);
    assert_eq!(cluster.status().custody.history, HistoryStatus::default());
    assert_eq!(
        cluster.connections[&11].position.unwrap().epoch,
        cluster.connections[&5].position.unwrap().epoch
    );
}

#[test]
fn one_servers_false_position_stops_no_write() {
    let mut cluster = Cluster::start(9, 6);
    cut_power(&mut cluster);
    let position = cluster.connections[&8].position;
    cluster.connection(8).position =
        position.map(|it| LogPosition { epoch: 1, index: u64::MAX, ..it });
    cluster.until_status("it is shown", |status| status.custody.history.ahead == [ServerId(8)]);
    cluster.write(0..1, &[5, 6, 7]);
    assert!(!cluster.status().custody.history.went_back);
    cluster.connection(8).position = None;
    cluster.until_status("it is over", |status| status.custody.history.ahead.is_empty());
}

fn is_up(cluster: &mut Cluster, server: usize) -> bool {
    cluster.status().servers[server].up
}

#[test]
fn a_server_is_up_only_as_the_process_that_the_log_has_registered() {
    let mut cluster = Cluster::start_with(9, 7, HOUR);
    cluster.run(SECOND);
    assert!(is_up(&mut cluster, 8));
    cluster.kill(8);
    cluster.run(Duration::from_millis(5));
    assert!(!is_up(&mut cluster, 8), "its stream has closed");

    cluster.add(8);
    cluster.connection(8).holds_back = true;
    cluster.run(SECOND * 2);
    assert!(!is_up(&mut cluster, 8), "the log has not judged its disks");
    cluster.connection(8).holds_back = false;
    cluster.until("it is up", |cluster| is_up(cluster, 8));
}

#[test]
fn an_idle_process_learns_that_another_has_taken_its_session() {
    let mut cluster = Cluster::start_with(9, 8, HOUR);
    cluster.connection(8).holds_back = true;
    let (location, disks) = (cluster::location(8), vec![Some(DiskState::default())]);
    let replaces = cluster.connections[&8].session.unwrap();
    let twin = Message::Register(
        Registration { location, nonce: 1, replaces, disks },
        Vec::new(),
        chunkcast_wire::Build::own(),
    );
    cluster.connection(8).say_aside(cluster::location(0).voter_addr(), twin);
    cluster.run(SECOND);
    assert!(!is_up(&mut cluster, 8));
    assert_eq!(cluster.connections[&8].session, None);
}

#[test]
fn a_server_that_is_resumed_from_a_snapshot_is_told_so() {
    let mut cluster = Cluster::start_with(9, 9, HOUR);
    cluster.write(0..10, &[6, 7, 8]);
    cut_power(&mut cluster);
    assert!(cluster.connections.values().all(|connection| !connection.went_back));
    cluster.connection(8).resume_from_snapshot();
    cluster.run(SECOND);
    assert!(cluster.connections[&8].went_back && !is_up(&mut cluster, 8));
}
