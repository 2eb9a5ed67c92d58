//! Power cuts after which servers stay off, in a cluster that is large enough to keep copysets.

use super::history::{HOUR, assert_closed, back_up, cut_power, cut_power_and_empty_two, restore};
use super::*;
use crate::tests::cluster::location;

const VOTERS: [u16; 5] = [0, 1, 2, 3, 4];
/// It has no voter.
const RACK: [u16; 4] = [5, 11, 17, 23];

fn start(seed: u64) -> Cluster {
    let mut cluster = Cluster::start_with_copysets(24, seed, HOUR, true);
    cluster.run(SECOND);
    cluster
}

/// Three servers in three racks that do not vote.
fn triple(cluster: &Cluster, shares_a_group: bool) -> [u16; 3] {
    let groups = &cluster.connections[&0].map.groups;
    let all = (5..24).flat_map(|a| (5..a).flat_map(move |b| (5..b).map(move |c| [c, b, a])));
    let mut apart = all.filter(|[a, b, c]| a % 6 != b % 6 && b % 6 != c % 6 && a % 6 != c % 6);
    let is_in =
        |members: &[ServerId], it: &[u16]| it.iter().all(|&n| members.contains(&ServerId(n)));
    apart
        .find(|it| groups.values().any(|group| is_in(&group.members, it)) == shares_a_group)
        .unwrap()
}

/// Only the voters' servers and `holders` hear of what `act` commits. The voters' folders are then put
/// back, and the holders are silent.
fn lose_commits(cluster: &mut Cluster, holders: &[u16], act: impl FnOnce(&mut Cluster)) {
    let backup = back_up(cluster, &VOTERS);
    cluster.deaf.extend((5..24).filter(|it| !holders.contains(it)));
    act(cluster);
    cluster.paused.extend(holders);
    restore(cluster, backup);
    cluster.deaf.clear();
    cluster.run(SECOND * 3);
}

fn awaited_after_a_power_cut(cluster: &mut Cluster, off: &[u16]) -> usize {
    cluster.paused.extend(off);
    cut_power(cluster);
    let awaited = cluster.status().custody.history.awaited.len();
    let answer = cluster.ask(0, Request::Locate(chunk(999).id));
    assert_eq!(answer == Reply::Located(None), awaited == 0);
    cluster.paused.clear();
    cluster.run(SECOND * 2);
    awaited
}

#[test]
fn a_rack_may_stay_off_and_so_may_three_servers_that_share_no_group() {
    let mut cluster = start(1);
    let (together, apart) = (triple(&cluster, true), triple(&cluster, false));
    cluster.write(0..5, &together);
    assert_eq!(awaited_after_a_power_cut(&mut cluster, &RACK), 0);
    assert_eq!(awaited_after_a_power_cut(&mut cluster, &[&RACK[..], &[6]].concat()), 0);
    assert_eq!(awaited_after_a_power_cut(&mut cluster, &apart), 0);
    assert_eq!(awaited_after_a_power_cut(&mut cluster, &together), 3);
}

#[test]
fn a_rack_may_stay_off_straight_after_a_new_clusters_first_writes() {
    for seed in 1..5 {
        let mut cluster = Cluster::start_with(24, seed, HOUR);
        cluster.copysets = true;
        let holders = triple(&cluster, true);
        (0..3).for_each(|number| _ = cluster.write(number..number + 1, &holders));
        assert_eq!(awaited_after_a_power_cut(&mut cluster, &RACK), 0, "seed {seed}");
    }
}

#[test]
fn servers_that_have_lately_shared_a_chunk_are_awaited_until_the_copysets_narrow() {
    let mut cluster = start(2);
    for (number, holders) in (0..).zip([&triple(&cluster, false), &RACK[..3]]) {
        cluster.write(number..number + 1, holders);
        assert_eq!(awaited_after_a_power_cut(&mut cluster, holders), 3);
        cluster.run(SECOND * 11);
        assert_eq!(awaited_after_a_power_cut(&mut cluster, holders), 0);
    }
}

#[test]
fn a_restored_log_waits_for_a_copyset_that_alone_knows_of_a_commit() {
    let mut cluster = start(3);
    let holders = triple(&cluster, true);
    cluster.deaf.extend(VOTERS);
    lose_commits(&mut cluster, &holders, |cluster| _ = cluster.write(0..1, &holders));
    assert_closed(&mut cluster);
    assert_eq!(cluster.status().custody.history.awaited, holders.map(ServerId));
}

#[test]
fn a_restored_log_notices_a_commit_on_servers_that_it_takes_for_no_copyset() {
    for is_in_one_rack in [false, true] {
        let mut cluster = start(4);
        let apart = triple(&cluster, false);
        let holders = if is_in_one_rack { &RACK[..3] } else { &apart };
        lose_commits(&mut cluster, holders, |cluster| _ = cluster.write(0..1, holders));
        assert!(cluster.status().custody.history.went_back);
        assert_closed(&mut cluster);
    }
}

#[test]
fn a_holder_with_an_empty_store_counts_as_silent() {
    let mut cluster = start(10);
    let holders @ [a, b, emptied] = triple(&cluster, true);
    let rack_mate = (5..24).find(|&it| it != a && it % 6 == a % 6).unwrap();
    cluster.deaf.extend(VOTERS);
    cluster.paused.insert(rack_mate);
    lose_commits(&mut cluster, &holders, |cluster| _ = cluster.write(0..1, &holders));
    cluster.kill(emptied);
    cluster.add(emptied);
    cluster.paused.remove(&emptied);
    for holds_back in [true, false] {
        cluster.connection(emptied).holds_back = holds_back;
        cluster.run(SECOND * 2);
        assert_closed(&mut cluster);
    }
    cluster.paused.remove(&b);
    cluster.until_status("it notices", |status| status.custody.history.went_back);
}

#[test]
fn a_retirement_is_acknowledged_only_once_a_roll_call_would_miss_it() {
    let mut cluster = start(11);
    cluster.write(0..1, &triple(&cluster, true));
    let retirement = SimulatedAdmin.retire(ClusterId(1), Retirable::from_name("run/").unwrap());
    let backup = back_up(&cluster, &VOTERS);
    cluster.deaf.extend((0..24).filter(|it| !RACK.contains(it)));
    assert_eq!(cluster.ask(0, Request::Retire(retirement.clone())), Reply::Refused(Refusal::Busy));
    cluster.deaf.clear();
    assert_eq!(cluster.ask(0, Request::Retire(retirement)), Reply::Done);
    cluster.paused.extend(RACK);
    restore(&mut cluster, backup);
    cluster.until_status("it notices", |status| status.custody.history.went_back);
}

#[test]
fn no_placement_leaves_the_copysets_until_enough_servers_have_saved_that_it_may() {
    let mut cluster = start(5);
    let holders = triple(&cluster, false);
    cluster.deaf.extend((2..24).filter(|it| !holders.contains(it)).chain([0, 1]));
    for server in holders {
        cluster.connection(server).claim(chunk(0), ClaimKind::Holds);
    }
    cluster.run(SECOND * 3);
    assert_eq!(cluster.status().chunks, 0);
    cluster.deaf.retain(|it| *it > 2);
    cluster.until_status("three voters' servers are enough", |status| status.chunks == 1);
}

#[test]
fn healing_leaves_the_copysets_only_in_the_same_way() {
    let mut cluster = Cluster::start(24, 6);
    cluster.run(SECOND);
    let [a, b, c] = triple(&cluster, true);
    cluster.write(0..1, &[a, b, c]);
    cluster.connections.values_mut().for_each(|it| it.follows_advice = false);
    cluster.kill(c);
    cluster.until_status("it is fenced", |it| it.servers[usize::from(c)].member.fenced);
    cluster.deaf.extend(0..24);
    let rack_mate = (5..24).find(|&it| it != a && it % 6 == a % 6).unwrap();
    cluster.connection(rack_mate).claim(chunk(0), ClaimKind::Holds);
    cluster.run(SECOND * 3);
    assert_eq!(cluster.status().healing.rebuilt, 0);
    cluster.deaf.clear();
    cluster.until_status("it is rebuilt", |status| status.healing.rebuilt == 1);
}

#[test]
fn beside_two_empty_voters_no_server_may_stay_off() {
    let mut cluster = start(7);
    cluster.paused.extend(RACK);
    cut_power_and_empty_two(&mut cluster);
    assert_eq!(cluster.status().custody.history.awaited, RACK.map(ServerId));
}

#[test]
fn an_operator_excuses_voters_and_servers_for_one_power_cut() {
    let mut cluster = start(8);
    let off = triple(&cluster, true);
    cluster.write(0..1, &off);
    cluster.paused.extend(off);
    let mut earlier = None;
    for _ in 0..2 {
        VOTERS.into_iter().for_each(|voter| cluster.stop_voter(voter));
        (0..3).for_each(|voter| cluster.open_voter(voter));
        let silent = RecoveryRequest::ExcuseVoters(vec![ServerId(3), ServerId(4)]);
        let request = Request::Recovery(silent);
        for voter in 0..3 {
            let forged = Message::Request { number: 1, request: request.clone() };
            cluster.connection(0).say_aside(location(voter).voter_addr(), forged);
        }
        cluster.run(SECOND * 3);
        let Reply::Status(status) = cluster.ask(0, Request::Status) else { panic!() };
        assert_eq!(status.awaited_voters.len(), 2, "only an admin is heeded");
        (0..3).for_each(|voter| assert_eq!(cluster.ask(voter, request.clone()), Reply::Done));
        cluster.run(SECOND * 5);
        let take = |step| Request::Recovery(RecoveryRequest::Step(step));
        earlier.inspect(|it: &RecoveryStep| drop(cluster.ask(0, take(it.clone()))));
        let HistoryStatus { roll_call, awaited: servers, .. } = cluster.status().custody.history;
        assert_eq!(servers, off.map(ServerId));
        let step = RecoveryStep::Excuse { roll_call, servers };
        assert_eq!(cluster.ask(0, take(step.clone())), Reply::Done);
        assert_eq!(cluster.list(0).len(), 1);
        earlier = Some(step);
        [3, 4].into_iter().for_each(|voter| cluster.open_voter(voter));
        cluster.run(SECOND * 2);
    }
}

/// It is founded with five, as by an earlier release.
#[test]
fn a_large_cluster_takes_seven_voters_of_which_one_may_stay_off_beside_two_old_disks() {
    let mut cluster = Cluster::start_with(42, 9, HOUR);
    let have_votes = |count| {
        move |it: &ClusterStatus| {
            it.seats.len() == count && it.seats.iter().all(|it| it.joining.is_none())
        }
    };
    cluster.until_status("seven vote", have_votes(7));
    cluster.run(SECOND);
    let leader = cluster.leader();
    let mut voters = Vec::from_iter(cluster.voters.keys().copied());
    voters.sort_by_key(|&it| it != leader);
    let backup = back_up(&cluster, &voters[..2]);
    voters[4..].iter().for_each(|&voter| cluster.stop_voter(voter));
    cluster.write(0..1, &[20, 21, 22]);
    voters[..4].iter().for_each(|&voter| cluster.stop_voter(voter));
    restore(&mut cluster, backup);
    voters[4..].iter().for_each(|&voter| cluster.open_voter(voter));
    cluster.run(SECOND * 5);
    let Reply::Status(status) = cluster.ask(leader, Request::Status) else { panic!() };
    assert_eq!((status.leader, status.awaited_voters.len()), (None, 2), "five lack the commit");
    cluster.open_voter(voters[2]);
    cluster.run(SECOND * 8);
    assert_eq!(cluster.list(leader).len(), 1);

    cluster.open_voter(voters[3]);
    for server in 39..42 {
        cluster.drain(leader, server, true);
    }
    cluster.run(SECOND * 15);
    cluster.until_status("a smaller cluster has five again", have_votes(5));
}

#[test]
fn servers_that_were_drained_and_taken_away_do_not_count_among_the_silent() {
    let mut cluster = Cluster::start_with(24, 1, SECOND * 8);
    cluster.copysets = true;
    for gone in [21, 22] {
        cluster.drain(0, gone, true);
        cluster.kill(gone);
    }
    cluster.until_status("the fences", |status| upkeep::fenced(status) == [21, 22]);
    cluster.write(0..1, &triple(&cluster, false));
    assert_eq!(awaited_after_a_power_cut(&mut cluster, &RACK), 0);
}

/// Three voters run, and one of them has no working store. The other servers that run are in two racks.
fn writes_beside_a_voter_with_no_store(copysets: bool) -> bool {
    let mut cluster = Cluster::start_with_copysets(24, 1, HOUR, copysets);
    cluster.run(SECOND * 2);
    cluster.paused.extend((3..24).filter(|it| ![6, 7].contains(it)));
    cluster.deaf.insert(2);
    for server in [0, 6, 7] {
        cluster.connection(server).claim(chunk(0), ClaimKind::Holds);
    }
    cluster.run(SECOND * 10);
    cluster.status().chunks == 1
}

#[test]
fn without_the_setting_three_voters_take_writes_although_one_has_no_working_store() {
    assert!(writes_beside_a_voter_with_no_store(false));
}

// Known issue: a roll call could do without all who know. See journal/bugs/consensus/bug-copysets-need-every-voters-store.md.
#[test]
#[should_panic(expected = "the write waits")]
fn with_the_setting_three_voters_take_writes_although_one_has_no_working_store() {
    assert!(writes_beside_a_voter_with_no_store(true), "the write waits");
}
