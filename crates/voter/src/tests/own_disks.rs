//! Voters whose own disks hang, rot or fill up.

use chunkcast_wire::*;

use super::SECOND;
use super::cluster::Cluster;
use super::upkeep::{has_five_seats_without, healed};
use crate::scrubber::mark_damaged;

#[test]
fn a_leader_whose_disk_hangs_hands_over_and_healing_goes_on() {
    for seed in 0..4 {
        let mut cluster = Cluster::start(9, seed);
        cluster.write(0..50, &[6, 7, 8]);
        let hung = cluster.leader();
        cluster.hung_disks.insert(hung);
        cluster.write(50..51, &[5, 6, 7]);
        let wait = cluster.until("another leader", |c| c.leader() != hung);
        assert!(wait < SECOND * 3, "{wait:?}");
        cluster.kill(8);
        cluster.until_status("healing", |status| status.healing.rebuilt == 50 && healed(status));
    }
}

#[test]
fn the_lead_stays_where_it_is_while_every_disk_hangs() {
    let mut cluster = Cluster::start(6, 1);
    let term = cluster.status().term;
    cluster.hung_disks.extend(0..5);
    cluster.guest(5).claim(super::cluster::chunk(0), ClaimKind::Holds);
    cluster.run(SECOND * 6);
    cluster.hung_disks.clear();
    cluster.run(SECOND);
    assert_eq!(cluster.status().term, term);
}

/// Leaves what a voter leaves when it meets rot. Real rot is in the end-to-end tests.
fn restart_as_damaged(cluster: &mut Cluster, voter: u16) {
    cluster.stop_voter(voter);
    mark_damaged(&*cluster.disks[&voter].shared());
    cluster.open_voter(voter);
}

#[test]
fn voters_with_damaged_tables_are_replaced_even_with_no_server_to_spare() {
    for servers in [5, 8] {
        let mut cluster = Cluster::start(servers, 2);
        cluster.write(0..500, &[0, 1, 2]);
        for voter in [0, 1, 2] {
            restart_as_damaged(&mut cluster, voter);
            cluster.run(SECOND / 10);
        }
        cluster.until_status("three new seats", |status| {
            has_five_seats_without(status, &[])
                && status.seats.iter().all(|seat| seat.id.0 > 3)
                && status.absent_voters.is_empty()
        });
        let seats = cluster.status().seats;
        assert!(seats.iter().all(|seat| cluster.list(seat.server.0).len() == 500));
    }
}

#[test]
fn if_every_table_is_damaged_the_voters_keep_them_and_say_so() {
    let mut cluster = Cluster::start(5, 3);
    (0..5).for_each(|voter| cluster.stop_voter(voter));
    (0..5).for_each(|voter| restart_as_damaged(&mut cluster, voter));
    cluster.run(SECOND * 10);
    let before = cluster.status();
    cluster.write(0..10, &[0, 1, 2]);
    cluster.run(SECOND * 10);
    let after = cluster.status();
    assert_eq!((after.term, after.absent_voters.len()), (before.term, 5));
    assert_eq!(cluster.unseated, []);
}

#[test]
fn seats_move_off_servers_that_are_short_of_space_and_then_stay() {
    let mut cluster = Cluster::start(8, 4);
    cluster.write(0..50, &[0, 1, 2]);
    let leader = cluster.leader();
    let short = [leader, (leader + 1) % 5, 5];
    short.iter().for_each(|server| cluster.disks[server].set_capacity(100 << 20));
    cluster.until_status("the moves", |status| has_five_seats_without(status, &short));
    let seats = cluster.status().seats;
    cluster.run(SECOND * 20);
    assert_eq!(cluster.status().seats, seats);
}

#[test]
fn voters_that_pass_their_quotas_stop_writes_until_chunks_make_room() {
    let mut cluster = Cluster::start(5, 5);
    cluster.write(0..50, &[0, 1, 2]);
    for (quota, is_full) in [(20 << 20, false), (1000, true), (20 << 20, true), (40 << 20, false)] {
        (0..3).for_each(|voter| cluster.set_quota(voter, quota));
        cluster.run(SECOND * 3);
        assert_eq!(cluster.status().log_is_full, is_full);
    }
}
