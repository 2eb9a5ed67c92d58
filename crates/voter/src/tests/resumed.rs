//! Voters that are resumed from a snapshot of their memory and disk.

use std::collections::BTreeMap;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;

/// A cluster and its voters, the leader first. Runs are repeatable, so a second one with the same
/// seed holds a snapshot of each voter.
fn settled(seed: u64) -> (Cluster, [u16; 5]) {
    let mut cluster = Cluster::start_with(9, seed, SECOND * 3600);
    cluster.run(SECOND);
    let leader = cluster.leader();
    (cluster, [0, 1, 2, 3, 4].map(|n| (leader + n) % 5))
}

/// Chunk 0 is committed by the leader, `a` and `old`, of which `old` then goes back, and the other two
/// are cut off. `meanwhile` runs after the snapshot, and `on_resuming` after the return to it.
fn lose_a_vote(seed: u64, meanwhile: fn(&mut Cluster, u16), on_resuming: fn(&mut Cluster, u16)) {
    let ((mut cluster, [leader, a, old, b, c]), (mut twin, _)) = (settled(seed), settled(seed));
    meanwhile(&mut cluster, old);
    cluster.cut.extend([b, c]);
    cluster.write(0..1, &[6, 7, 8]);
    cluster.drop_what_is_cut_off();
    cluster.paused.extend([6, 7, 8]);
    cluster.cut = [leader, a].into();
    cluster.resume_voter(old, &mut twin, seed.is_multiple_of(2));
    on_resuming(&mut cluster, old);
    cluster.run(SECOND * 15);
    let reply = cluster.ask(b, Request::Locate(chunk(0).id));
    assert!(matches!(reply, Reply::Refused(_)), "seed {seed}: {reply:?}");

    cluster.cut.clear();
    cluster.paused.clear();
    cluster.run(SECOND * 5);
    assert_all_list(&mut cluster, 1);
}

fn assert_all_list(cluster: &mut Cluster, chunks: usize) {
    for voter in 0..5 {
        let listed = cluster.list(voter).into_iter().map(|record| record.chunk);
        assert_eq!(Vec::from_iter(listed), Vec::from_iter((0..chunks).map(chunk)), "at {voter}");
    }
    assert_eq!(cluster.status().absent_voters, []);
}

#[test]
fn voters_that_have_heard_a_voter_since_its_snapshot_elect_no_leader_with_it() {
    (0..4).for_each(|seed| lose_a_vote(seed, |cluster, _| cluster.run(SECOND / 2), |_, _| {}));
}

#[test]
fn a_snapshot_of_an_earlier_process_is_noticed_too() {
    let restart = |cluster: &mut Cluster, old| {
        cluster.restart_voter(old, false);
        cluster.run(SECOND);
    };
    (0..4).for_each(|seed| lose_a_vote(seed, restart, |_, _| {}));
}

#[test]
fn a_snapshot_from_before_a_power_cut_is_noticed_too() {
    let cut_power = |cluster: &mut Cluster, old| {
        cluster.stop_voter(old);
        cluster.open_voter(old);
        cluster.run(SECOND * 2);
    };
    (0..4).for_each(|seed| lose_a_vote(seed, cut_power, |_, _| {}));
}

#[test]
fn voters_that_have_heard_a_voter_since_its_snapshot_remember_it_when_they_restart() {
    let restart_the_others = |cluster: &mut Cluster, old| {
        (0..5).filter(|&it| it != old).for_each(|voter| cluster.restart_voter(voter, false));
    };
    (0..4).for_each(|seed| lose_a_vote(seed, run_on, restart_the_others));
}

#[test]
fn a_resumed_voter_that_restarts_before_it_has_reached_another_is_noticed() {
    let restart = |cluster: &mut Cluster, old| cluster.restart_voter(old, false);
    (0..4).for_each(|seed| lose_a_vote(seed, run_on, restart));
}

#[test]
fn voters_that_have_heard_a_voter_since_its_snapshot_remember_it_after_their_power_cuts() {
    let cut_power_in_turn = |cluster: &mut Cluster, old| {
        run_on(cluster, old);
        cluster.paused.insert(old);
        for voter in [1, 2].map(|n| (old + n) % 5) {
            cluster.stop_voter(voter);
            cluster.open_voter(voter);
            cluster.run(SECOND * 2);
        }
        cluster.paused.clear();
    };
    (0..4).for_each(|seed| lose_a_vote(seed, cut_power_in_turn, |_, _| {}));
}

#[test]
fn voters_that_come_back_on_old_disks_are_told_what_they_had_heard() {
    let restore_in_turn = |cluster: &mut Cluster, old| {
        let voters = [1, 2].map(|n| (old + n) % 5);
        let backups = voters.map(|voter| cluster.disks[&voter].snapshot());
        run_on(cluster, old);
        cluster.paused.insert(old);
        for (voter, backup) in voters.into_iter().zip(backups) {
            cluster.stop_voter(voter);
            cluster.disks[&voter].restore(&backup);
            cluster.open_voter(voter);
            cluster.run(SECOND * 2);
        }
        cluster.paused.clear();
    };
    (0..4).for_each(|seed| lose_a_vote(seed, restore_in_turn, |_, _| {}));
}

#[test]
fn a_snapshot_from_before_a_power_cut_of_all_voters_is_noticed() {
    let cut_all_power = |cluster: &mut Cluster, _| {
        let leader = cluster.leader();
        for _ in 0..3 {
            (0..5).for_each(|voter| cluster.stop_voter(voter));
            (0..5).for_each(|voter| cluster.open_voter(voter));
            cluster.run(SECOND * 3);
        }
        while let other = cluster.leader()
            && other != leader
        {
            cluster.cut = [other].into();
            cluster.run(SECOND);
            cluster.cut.clear();
            cluster.run(SECOND);
        }
    };
    (0..4).for_each(|seed| lose_a_vote(seed, cut_all_power, |_, _| {}));
}

/// Cuts the power of each of `voters` in turn, so many times.
fn boot_often(cluster: &mut Cluster, voters: &[u16], times: usize) {
    for (boot, &voter) in voters.iter().cycle().take(times * voters.len()).enumerate() {
        cluster.stop_voter(voter);
        cluster.open_voter(voter);
        // One that never catches up would lose its seat.
        cluster.run(if boot % 20 == 19 { SECOND } else { SECOND / 20 });
    }
    cluster.run(SECOND * 2);
}

/// The two voters that stay in reach lose their lists after those boots, and are told only of the newest.
fn lose_a_vote_after_boots<const BOOTS: usize>() {
    let meanwhile = |cluster: &mut Cluster, old: u16| {
        let [a, b, c] = [4, 1, 2].map(|n| (old + n) % 5);
        boot_often(cluster, &[a, old], BOOTS);
        for voter in [b, c] {
            cluster.stop_voter(voter);
            lose_counts(cluster, &[voter]);
            cluster.open_voter(voter);
            cluster.run(SECOND * 2);
        }
    };
    // With so high a seed, boots have names as long as real ones.
    lose_a_vote(1 << 31, meanwhile, assert_is_told);
}

#[test]
fn a_snapshot_from_before_more_boots_than_a_tick_tells_of_is_noticed() {
    lose_a_vote_after_boots::<28>();
}

#[test]
fn a_snapshot_from_before_more_boots_than_anyone_remembers_is_noticed() {
    lose_a_vote_after_boots::<200>();
}

/// So many do not fit in what is told when a stream opens. Only their ranks show it.
#[test]
fn a_snapshot_from_before_more_boots_than_a_new_stream_tells_of_is_noticed() {
    lose_a_vote_after_boots::<360>();
}

/// The rig fails if a voter stops.
#[test]
fn an_old_or_empty_disk_from_before_many_boots_is_not_taken_for_a_snapshot() {
    let mut cluster = Cluster::start(5, 1 << 31);
    let (seat, backup) = (cluster.voters[&4].core.seat(), cluster.disks[&4].snapshot());
    boot_often(&mut cluster, &[3, 4], 60);
    cluster.stop_voter(4);
    cluster.disks[&4].restore(&backup);
    cluster.open_voter(4);
    cluster.run(SECOND * 2);
    cluster.kill(4);
    cluster.add(4);
    cluster.until_status("a new seat", |status| {
        let voting = status.seats.iter().filter(|it| it.joining.is_none());
        voting.count() == 5 && status.seats.iter().all(|it| it.id != seat)
    });
    cluster.run(SECOND * 2);
}

/// Nobody else can have been told.
#[test]
fn a_voter_that_hears_only_one_other_keeps_its_counts_on_disk() {
    let ((mut cluster, [_, _, old, b, _]), (mut twin, _)) = (settled(0), settled(0));
    cluster.paused.extend((0..5).filter(|it| ![old, b].contains(it)));
    cluster.cut = [old, b].into();
    cluster.run(SECOND);
    cluster.drop_what_is_cut_off();
    cluster.stop_voter(b);
    cluster.resume_voter(old, &mut twin, true);
    cluster.open_voter(b);
    cluster.run(SECOND);
    assert!(cluster.resumed.is_empty(), "it was not told that it went back");
}

/// Only the next voter hears `old` after its snapshot, and briefly. It then ends as `restart` has it.
fn hear_briefly(cluster: &mut Cluster, old: u16, restart: fn(&mut Cluster, u16)) {
    let witness = (old + 1) % 5;
    cluster.cut = [old, witness].into();
    cluster.run(SECOND * 2 / 5);
    cluster.drop_what_is_cut_off();
    cluster.cut = [old].into();
    restart(cluster, witness);
    cluster.run(SECOND * 2);
    cluster.cut.clear();
}

fn assert_is_told(cluster: &mut Cluster, _: u16) {
    cluster.run(SECOND * 3);
    assert!(cluster.resumed.is_empty(), "it was not told that it went back");
}

#[test]
fn a_voter_that_is_killed_just_after_it_has_heard_another_remembers_it() {
    let meanwhile = |cluster: &mut Cluster, old| {
        hear_briefly(cluster, old, |cluster, voter| cluster.restart_voter(voter, false));
    };
    lose_a_vote(0, meanwhile, assert_is_told);
}

#[test]
fn a_voter_that_loses_power_just_after_it_has_heard_another_remembers_it() {
    let meanwhile = |cluster: &mut Cluster, old| {
        hear_briefly(cluster, old, |cluster, voter| {
            cluster.stop_voter(voter);
            cluster.open_voter(voter);
        });
    };
    lose_a_vote(0, meanwhile, assert_is_told);
}

/// The power fails at each moment of a tick, for all voters but the resumed one.
#[test]
fn a_power_cut_loses_no_count_that_was_heard_before_it() {
    for millis in (410..610).step_by(40) {
        let ((mut cluster, [_, _, old, ..]), (mut twin, _)) = (settled(0), settled(0));
        let others = Vec::from_iter((0..5).filter(|&it| it != old));
        cluster.run(SECOND / 1000 * millis);
        others.iter().for_each(|&voter| cluster.stop_voter(voter));
        cluster.resume_voter(old, &mut twin, true);
        others.iter().for_each(|&voter| cluster.open_voter(voter));
        assert_is_told(&mut cluster, old);
    }
}

/// As if the file were old, so that these voters, which are off, can tell nobody that it went back.
fn lose_counts(cluster: &mut Cluster, voters: &[u16]) {
    voters.iter().for_each(|voter| cluster.disks[voter].shared().remove("counts").unwrap());
}

fn run_on(cluster: &mut Cluster, _: u16) {
    cluster.run(SECOND / 2);
}

#[test]
fn the_hypervisors_word_is_enough_when_no_voter_in_reach_can_know() {
    (0..4).for_each(|seed| lose_a_vote(seed, |_, _| {}, Cluster::tell_resumed));
}

/// It would put other entries in the places of those that it has forgotten, in the same term.
#[test]
fn a_resumed_leader_or_follower_forgets_no_chunk_and_catches_up() {
    for seed in 0..4 {
        let ((mut cluster, voters), (mut twin, _)) = (settled(seed), settled(seed));
        (0..5).for_each(|number| _ = cluster.write(number..number + 1, &[6, 7, 8]));
        cluster.run(SECOND / 2);
        cluster.resume_voter(voters[seed as usize / 2], &mut twin, seed.is_multiple_of(2));
        (5..20).for_each(|number| _ = cluster.write(number..number + 1, &[6, 7, 8]));
        cluster.run(SECOND * 15);
        assert_all_list(&mut cluster, 20);
    }
}

/// The leader is resumed, and logs a command in the place of a commit that it has forgotten. It reaches
/// only a follower that was cut off all along. Then `next` runs, with the leader and one that knows.
fn forge_an_entry(seed: u64, next: fn(&mut Cluster, u16, u16)) {
    let ((mut cluster, [old, a, b, c, away]), (mut twin, _)) = (settled(seed), settled(seed));
    cluster.cut = [away].into();
    (0..5).for_each(|number| _ = cluster.write(number..number + 1, &[6, 7, 8]));
    cluster.run(SECOND / 2);
    cluster.drop_what_is_cut_off();
    (cluster.cut, cluster.paused) = (Default::default(), [a, b, c].into());
    cluster.resume_voter(old, &mut twin, true);
    let command = Message::Unexplained { copies: 1 };
    cluster.connection(6).say_aside(cluster::location(old).voter_addr(), command);
    cluster.run(SECOND);
    next(&mut cluster, old, c);
    cluster.paused.clear();
    cluster.run(SECOND * 15);
    assert_state_machines_agree(&cluster, seed);
    assert_all_list(&mut cluster, 5);
}

fn assert_state_machines_agree(cluster: &Cluster, seed: u64) {
    let state_machines = Vec::from_iter(cluster.voters.values().map(|it| it.core.state_machine()));
    assert!(
        state_machines.iter().all(|it| *it == state_machines[0]),
        "seed {seed}: the voters have diverged"
    );
}

#[test]
fn what_a_resumed_leader_logs_before_it_is_told_reaches_no_state_machine() {
    (0..4).for_each(|seed| forge_an_entry(seed, |_, _, _| {}));
    let tell_it_before_any_election = |cluster: &mut Cluster, _, knowing| {
        cluster.paused.remove(&knowing);
        cluster.run(SECOND * 3);
    };
    (0..4).for_each(|seed| forge_an_entry(seed, tell_it_before_any_election));
}

#[test]
fn what_a_resumed_leader_logs_before_it_loses_power_reaches_no_state_machine() {
    let cut_power = |cluster: &mut Cluster, old, _| {
        cluster.stop_voter(old);
        cluster.paused.clear();
        cluster.run(SECOND * 3);
        cluster.open_voter(old);
    };
    (0..4).for_each(|seed| forge_an_entry(seed, cut_power));
}

#[test]
fn what_a_resumed_leader_logs_before_all_lose_power_reaches_no_state_machine() {
    let cut_all_power = |cluster: &mut Cluster, _, _| {
        (0..5).for_each(|voter| cluster.stop_voter(voter));
        (0..5).for_each(|voter| cluster.open_voter(voter));
    };
    (0..4).for_each(|seed| forge_an_entry(seed, cut_all_power));
}

/// If the others have lost their counts, it is never told. Their disks may not show the last commit.
#[test]
fn a_leader_that_is_resumed_after_a_power_cut_of_all_is_not_followed() {
    let cases = |lost| (0..4).flat_map(move |seed| [(seed, 1, lost), (seed, 5, lost)]);
    for (seed, chunks, are_counts_lost) in cases(false).chain(cases(true)) {
        let ((mut cluster, [old, others @ ..]), (mut twin, _)) = (settled(seed), settled(seed));
        (0..chunks).for_each(|number| _ = cluster.write(number..number + 1, &[6, 7, 8]));
        cluster.run(SECOND / 2);
        others.into_iter().for_each(|voter| cluster.stop_voter(voter));
        if are_counts_lost {
            lose_counts(&mut cluster, &others);
        }
        cluster.resume_voter(old, &mut twin, true);
        others.into_iter().for_each(|voter| cluster.open_voter(voter));
        let command = Message::Unexplained { copies: 1 };
        cluster.connection(6).say_aside(cluster::location(old).voter_addr(), command);
        cluster.run(SECOND * 15);
        assert_state_machines_agree(&cluster, seed);
        assert_all_list(&mut cluster, chunks);
    }
}

/// The rig fails if a voter stops.
#[test]
fn pauses_cuts_and_restarts_of_a_bare_majority_are_not_taken_for_snapshots() {
    let (mut cluster, [a, b, c, d, e]) = settled(5);
    [d, e].into_iter().for_each(|voter| cluster.stop_voter(voter));
    for (round, voter) in [a, b, c].into_iter().cycle().take(12).enumerate() {
        let away = if round % 2 == 0 { &mut cluster.paused } else { &mut cluster.cut };
        away.insert(voter);
        for _ in 0..round % 4 {
            cluster.restart_voter(if voter == a { b } else { a }, false);
            cluster.run(SECOND / 10);
        }
        cluster.run(SECOND * round as u32);
        cluster.paused.clear();
        cluster.cut.clear();
        cluster.write(round..round + 1, &[6, 7, 8]);
    }
}

/// The rig fails if a voter stops. Messages of dead processes wait at the cuts and pauses.
#[test]
fn kills_and_power_cuts_at_any_moment_are_not_taken_for_snapshots() {
    for seed in 0..4 {
        let ((mut cluster, _), mut rng) = (settled(seed), SmallRng::seed_from_u64(seed));
        for _ in 0..300 {
            let voter = rng.random_range(0..5);
            match rng.random_range(0..12) {
                0 => _ = cluster.cut.insert(voter),
                1 => _ = cluster.paused.insert(voter),
                2..5 => (cluster.cut, cluster.paused) = Default::default(),
                5 => {
                    cluster.stop_voter(voter);
                    cluster.open_voter(voter);
                }
                _ => cluster.restart_voter(voter, false),
            }
            let longest = if rng.random() { 5 } else { 600 };
            cluster.run(SECOND / 1000 * rng.random_range(0..longest));
        }
        (cluster.cut, cluster.paused) = Default::default();
        cluster.run(SECOND * 5);
        cluster.write(0..1, &[6, 7, 8]);
    }
}

/// The rig fails if a voter stops for any other reason than the loss of its seat.
#[test]
fn old_disks_and_replaced_voters_are_not_taken_for_snapshots() {
    for seed in 0..4 {
        let (mut cluster, mut rng) = (Cluster::start(9, seed), SmallRng::seed_from_u64(seed));
        let mut backups = BTreeMap::new();
        for round in 0..24 {
            let voters = Vec::from_iter(cluster.voters.keys().copied());
            let voter = voters[rng.random_range(0..voters.len())];
            let seat = cluster.voters[&voter].core.seat();
            let backup = backups.entry(seat).or_insert_with(|| cluster.disks[&voter].snapshot());
            cluster.stop_voter(voter);
            if round % 6 == 5 {
                cluster.disks[&voter].wipe();
                cluster.until_status("a new seat", |status| {
                    let voting = status.seats.iter().filter(|it| it.joining.is_none());
                    voting.count() == 5 && status.seats.iter().all(|it| it.id != seat)
                });
            } else {
                cluster.disks[&voter].restore(backup);
                cluster.open_voter(voter);
            }
            cluster.run(SECOND / 1000 * rng.random_range(0..1500));
            cluster.write(round..round + 1, &[6, 7, 8]);
        }
    }
}

/// Nothing tells the three that they went back, so they skip no terms, and one gets a second leader. The
/// two that return would take its entries for their own, and skip those that close the log.
fn resume_three_while_two_are_off(seed: u64, are_counts_lost: bool) {
    let ((mut cluster, [leader, a, b, c, d]), (mut twin, _)) = (settled(seed), settled(seed));
    cluster.restart_voter(leader, false);
    cluster.run(SECOND);
    for number in 0..40 {
        if number == 20 {
            [c, d].into_iter().for_each(|voter| cluster.stop_voter(voter));
        }
        cluster.write(number..number + 1, &[6, 7, 8]);
    }
    if are_counts_lost {
        lose_counts(&mut cluster, &[c, d]);
    }
    [leader, a, b].into_iter().for_each(|voter| cluster.resume_voter(voter, &mut twin, true));
    cluster.restart_voter(leader, false);
    cluster.until_status("it notices", |status| status.custody.history.went_back);
    // The closed log grows past the end of theirs.
    for number in 50..150 {
        cluster.connection(6).claim(chunk(number), ClaimKind::Holds);
        cluster.run(SECOND / 100);
    }
    [c, d].into_iter().for_each(|voter| cluster.open_voter(voter));
    cluster.run(SECOND * 5);
    for voter in [c, d] {
        let reply = cluster.ask(voter, Request::Locate(chunk(39).id));
        assert!(matches!(reply, Reply::Refused(_)), "seed {seed}: {reply:?}");
    }
}

#[test]
fn voters_that_have_the_lost_commits_do_not_reopen_the_log_of_three_resumed_ones() {
    (0..12).for_each(|seed| resume_three_while_two_are_off(seed, false));
    (0..12).for_each(|seed| resume_three_while_two_are_off(seed, true));
}

/// As above, but the three commit so much before any server can tell them that the log closes, if it
/// does, beyond the end of what the two have. Those are asked for a chunk as they return.
fn return_to_three_that_have_run_on(
    seed: u64,
    witnesses: &[u16],
    asked_for: usize,
    are_counts_lost: bool,
) {
    let ((mut cluster, [leader, a, b, c, d]), (mut twin, _)) = (settled(seed), settled(seed));
    cluster.deaf.extend((0..9).filter(|it| !witnesses.contains(it)));
    cluster.restart_voter(leader, false);
    cluster.run(SECOND);
    for number in 0..40 {
        if number == 20 {
            [c, d].into_iter().for_each(|voter| cluster.stop_voter(voter));
        }
        cluster.write(number..number + 1, &[6, 7, 8]);
    }
    if are_counts_lost {
        lose_counts(&mut cluster, &[c, d]);
    }
    cluster.paused.extend([6, 7, 8]);
    [leader, a, b].into_iter().for_each(|voter| cluster.resume_voter(voter, &mut twin, true));
    [a, b, leader].into_iter().for_each(|voter| cluster.restart_voter(voter, false));
    (50..150).for_each(|number| _ = cluster.write(number..number + 1, &[3, 4, 5]));
    if !witnesses.is_empty() {
        cluster.paused.clear();
        cluster.until_status("it notices", |status| status.custody.history.went_back);
    }
    for voter in [c, d] {
        cluster.open_voter(voter);
        for _ in 0..200 {
            let request = Request::Locate(chunk(asked_for).id);
            let asked = cluster.say(0, voter, Message::Request { number: 1, request });
            let denial = Message::Reply { number: 1, reply: Reply::Located(None) };
            assert_ne!(asked, StreamEvent::Message(denial), "seed {seed}: a chunk is denied");
        }
    }
}

#[test]
fn voters_that_return_to_three_resumed_ones_deny_no_chunk_before_they_reach_the_closing() {
    (0..12).for_each(|seed| return_to_three_that_have_run_on(seed, &[6, 7, 8], 39, false));
    (0..12).for_each(|seed| return_to_three_that_have_run_on(seed, &[6, 7, 8], 39, true));
}

/// No server can say that commits were lost.
#[test]
fn voters_that_return_to_three_resumed_ones_deny_none_of_their_chunks() {
    (0..12).for_each(|seed| return_to_three_that_have_run_on(seed, &[], 50, false));
    (0..12).for_each(|seed| return_to_three_that_have_run_on(seed, &[], 50, true));
}

/// There is no election in either history. Only the two voters can show that chunk 200 is committed.
#[test]
fn voters_that_return_to_a_resumed_leader_of_the_same_term_deny_no_chunk_and_close_the_log() {
    for seed in 0..4 {
        let start = || {
            let mut cluster = Cluster::start(9, seed);
            cluster.run(SECOND);
            cluster
        };
        let (mut cluster, mut twin) = (start(), start());
        let leader = cluster.leader();
        let [a, b, c, d] = [1, 2, 3, 4].map(|n| (leader + n) % 5);
        cluster.deaf.extend(0..9);
        (200..220).for_each(|number| _ = cluster.write(number..number + 1, &[6, 7, 8]));
        for voter in [c, d] {
            cluster.stop_voter(voter);
            twin.stop_voter(voter);
            twin.disks.insert(voter, cluster.disks.remove(&voter).unwrap());
        }
        // The twin is the three that were resumed, and servers that know of nothing since.
        (0..30).for_each(|number| _ = twin.write(number..number + 1, &[6, 7, 8]));
        [c, d].into_iter().for_each(|voter| twin.open_voter(voter));
        twin.resumed.extend([leader, a, b]);
        for voter in [c, d].repeat(100) {
            let request = Request::Locate(chunk(0).id);
            let asked = twin.say(0, voter, Message::Request { number: 1, request });
            let denial = Message::Reply { number: 1, reply: Reply::Located(None) };
            assert_ne!(asked, StreamEvent::Message(denial), "seed {seed}: a chunk is denied");
        }
        twin.run(SECOND * 5);
        for voter in Vec::from_iter(twin.voters.keys().copied()) {
            for number in (0..30).chain([200]) {
                let reply = twin.ask(voter, Request::Locate(chunk(number).id));
                assert_ne!(reply, Reply::Located(None), "seed {seed}");
                let is_found = matches!(reply, Reply::Located(Some(_)));
                assert!(is_found || voter != leader || number == 200, "seed {seed}: {reply:?}");
            }
        }
        assert!(twin.voters[&leader].core.state_machine().went_back());
    }
}
