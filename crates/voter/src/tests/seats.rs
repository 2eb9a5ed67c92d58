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
