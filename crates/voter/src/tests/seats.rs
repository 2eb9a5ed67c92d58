//! Changes of seats beside voters that cannot answer.

use super::history::HOUR;
use super::*;

#[test]
fn a_living_voter_keeps_its_seat_while_the_others_would_have_no_majority() {
    let mut cluster = Cluster::start_with(40, 1, HOUR);
    cluster.until_status("seven vote", |it| {
        it.seats.iter().filter(|it| it.joining.is_none()).count() == 7
    });
    let leader = cluster.leader();
    let others =
        Vec::from_iter(cluster.voters.keys().copied().filter(|it| ![0, leader].contains(it)));
    others[..3].iter().for_each(|&voter| drop(cluster.kill(voter)));
    cluster.run(SECOND * 3);
    cluster.drain(leader, others[3], true);
    cluster.run(SECOND * 3);
    cluster.write(0..1, &[30, 31, 32]);
    assert_eq!(cluster.list(leader).len(), 1);
}

// Known issue: two of four are no majority. See journal/bugs/consensus/bug-reseating-leaves-two-a-majority.md.
#[test]
#[should_panic(expected = "a leader: timed out")]
fn four_voters_go_on_after_two_have_lost_their_folders() {
    let mut cluster = Cluster::start(4, 1);
    cluster.write(0..1, &[0, 1, 2]);
    for voter in [2, 3] {
        cluster.stop_voter(voter);
        cluster.disks[&voter].wipe();
    }
    cluster.run(SECOND * 3);
    let leader = cluster.leader();
    assert_eq!(cluster.list(leader).len(), 1);
}

#[test]
fn voters_that_are_all_damaged_are_all_replaced_with_no_server_to_spare() {
    let mut cluster = Cluster::start_with(5, 1, HOUR);
    cluster.write(0..1, &[0, 1, 2]);
    cluster.disks.values().for_each(|disk| disk.shared().remove(crate::SEAT_FILE).unwrap());
    let is_new = |seat: &Seat| seat.id > SeatId(5) && seat.joining.is_none();
    cluster.until("five new seats", |cluster| {
        cluster.connections[&0].map.seats.iter().filter(|it| is_new(it)).count() == 5
    });
    assert_eq!(cluster.status().chunks, 1);
}

/// The other voters are a majority throughout, so no change of seats may make the log need the newcomer.
#[test]
fn a_newcomer_that_dies_beside_lost_voters_never_stops_the_log() {
    for (servers, voters) in [(6, 5), (40, 7)] {
        for has_vote in [false, true] {
            let mut cluster = Cluster::start_with(servers, 1, SECOND);
            let seats =
                |c: &Cluster, at: u16| c.voters[&at].core.state_machine().map().seats.clone();
            let leader = cluster.leader();
            cluster.until("all seats vote", |c| {
                seats(c, leader).iter().filter(|it| it.joining.is_none()).count() == voters
            });
            let mut kept = Vec::from_iter(seats(&cluster, leader).iter().map(|it| it.server.0));
            let newest = seats(&cluster, leader).iter().map(|it| it.id).max().unwrap();
            kept.sort_by_key(|&it| it != leader);
            kept.drain(voters / 2 + 1..).for_each(|voter| drop(cluster.kill(voter)));

            let newcomer = |c: &Cluster| seats(c, leader).into_iter().find(|it| it.id > newest);
            cluster.until("a newcomer that has caught up, or votes", |c| {
                newcomer(c).is_some_and(|seat| {
                    let voter = c.voters.get(&seat.server.0);
                    let index = |it: &crate::VoterCore| it.state_machine().index();
                    voter.is_some_and(|it| index(&it.core) == index(&c.voters[&leader].core))
                        && seat.joining.is_none() == has_vote
                })
            });
            // The leader hears that it has caught up.
            cluster.run(Duration::from_millis(5));
            cluster.kill(newcomer(&cluster).unwrap().server.0);
            cluster.run(SECOND * 3);
            cluster.write(0..1, &kept[..3]);
        }
    }
}

/// Four of the five voters live, so one more may fail at any step of the drain.
#[test]
fn a_draining_voter_that_lags_still_stands_in_for_one_that_dies() {
    for has_hung_disk in [false, true] {
        let mut cluster = Cluster::start_with(6, 1, HOUR);
        let leader = cluster.leader();
        let others = Vec::from_iter((0..5).filter(|&it| it != leader));
        let [dead, lagging, dying, sound] = others[..] else { unreachable!() };
        cluster.kill(dead);
        if has_hung_disk {
            cluster.hung_disks.insert(lagging);
            cluster.write(0..1, &[leader, sound, 5]);
            cluster.run(SECOND * 11);
        } else {
            cluster.paused.insert(lagging);
            cluster.run(SECOND / 2);
        }
        cluster.drain(leader, lagging, true);
        let (began, seats) =
            (cluster.now, |c: &Cluster| c.voters[&leader].core.state_machine().map().seats.clone());
        cluster.until("its removal, or a second", |c| {
            c.now - began >= SECOND || seats(c).iter().all(|it| it.server.0 != lagging)
        });
        assert!(cluster.voters[&5].core.state_machine().index() > 0, "the newcomer has a table");
        cluster.kill(dying);
        cluster.hung_disks.clear();
        cluster.paused.clear();
        cluster.write(1..2, &[leader, sound, 5]);
    }
}

#[test]
fn a_drain_replaces_a_dead_voter_beside_another_without_waiting_for_its_fence() {
    let mut cluster = Cluster::start_with(6, 1, HOUR);
    let leader = cluster.leader();
    let dead = Vec::from_iter((0..5).filter(|&it| it != leader).take(2));
    dead.iter().for_each(|&voter| drop(cluster.kill(voter)));
    cluster.drain(leader, dead[0], true);
    let took = cluster.until_status("the newcomer votes", |it| {
        it.seats.iter().any(|seat| seat.server.0 == 5 && seat.joining.is_none())
    });
    assert!(took < SECOND * 4, "{took:?}");
}
