//! Snapshots of a table that changes while it is copied.

use std::ops::ControlFlow;

use chunkcast_wire::*;

use super::SECOND;
use super::cluster::{Cluster, chunk};

/// Every row of a voter's table.
fn rows(cluster: &Cluster, voter: u16) -> Vec<(Vec<u8>, Vec<u8>)> {
    let disk = cluster.disks[&voter].shared();
    let table = crate::folder::Slot::in_use(&*disk).unwrap().unwrap().open(&*disk).unwrap();
    let mut rows = Vec::new();
    let mut visit = |key: &[u8], value: &[u8]| {
        rows.push((key.to_vec(), value.to_vec()));
        ControlFlow::Continue(())
    };
    table.scan(&[], &mut visit).unwrap();
    rows
}

#[test]
fn a_voter_is_replaced_under_load_although_its_snapshot_outlasts_the_log() {
    let mut cluster = Cluster::start(6, 1);
    cluster.write(0..120_000, &[1, 2, 3]);
    for (id, server) in ["old/0", "zz/0"].into_iter().flat_map(|id| [1, 2, 3].map(|at| (id, at))) {
        let chunk = Chunk { id: id.parse().unwrap(), ..chunk(0) };
        cluster.connection(server).claim(chunk, ClaimKind::Holds);
    }
    cluster.run(SECOND * 3);
    // The load below fills this much log in under three seconds, and the snapshot takes over ten.
    cluster.max_retain_bytes = 700_000;
    (0..5).for_each(|voter| cluster.restart_voter(voter, false));
    cluster.slow_tables.insert(5);
    cluster.kill(0);

    // New chunks land before, within and after the part of the table that has been copied.
    let mut number = 0;
    let took = cluster.until("a new voter", |cluster| {
        number += 1;
        let run = ["early", "run", "run/00060000", "zenith"][number % 4];
        let id = format!("{run}/{}", number * 7919 % 100_003).parse().unwrap();
        for server in 1..=3 {
            cluster
                .connection(server)
                .claim(Chunk { id: Clone::clone(&id), ..chunk(0) }, ClaimKind::Holds);
        }
        // These runs are retired when the copy has passed one, and has yet to reach the other.
        for run in ["old", "zz"].into_iter().filter(|_| number == 9000) {
            let target = Retirable::Run(Run::new(run).unwrap());
            let request = Request::Retire(SimulatedAdmin.retire(ClusterId(1), target));
            assert_eq!(cluster.ask(1, request), Reply::Done);
        }
        let seats = &cluster.voters[&1].core.state_machine().map().seats;
        seats.iter().any(|seat| seat.server.0 == 5 && seat.joining.is_none())
    });
    assert!(took > SECOND * 13 && took < SECOND * 25, "{took:?}");
    cluster.run(SECOND * 5);
    assert!(rows(&cluster, 5) == rows(&cluster, 1));
}

#[test]
fn a_state_machine_that_is_larger_than_a_message_is_copied() {
    let mut cluster = Cluster::start(6, 2);
    cluster.kill(0);
    cluster.run(SECOND * 2);
    cluster.connection(1).be_patient();
    for number in 0..60_000 {
        let id = format!("{number:0>MAX_ID_BYTES$}").parse().unwrap();
        cluster.connection(1).claim(Chunk { id, ..chunk(0) }, ClaimKind::Holds);
    }
    cluster.until("a new voter", |cluster| {
        let seats = &cluster.voters[&1].core.state_machine().map().seats;
        seats.iter().any(|seat| seat.server.0 == 5 && seat.joining.is_none())
    });
    assert!(rows(&cluster, 5)[0].1.len() > 16 << 20, "the claims have not expired yet");
}

#[test]
fn a_new_voters_copy_goes_on_under_each_new_leader() {
    for seed in 3..6 {
        let mut cluster = Cluster::start(9, seed);
        cluster.write(0..120_000, &[6, 7, 8]);
        cluster.run(SECOND * 3);
        cluster.slow_tables.extend(5..9);
        cluster.kill(0);

        // The copy takes over ten seconds, and no leader lasts for four. Meanwhile chunks are added,
        // moved and retired on both sides of where it has come to.
        let (mut number, mut terms) = (0, std::collections::BTreeSet::new());
        let mut newcomer = None;
        cluster.until("a new voter", |cluster| {
            number += 1;
            let side = ["early", "zenith"][number / 10 % 2];
            if number % 10 == 0 {
                let id = format!("{side}{}/{number}", number / 2500).parse().unwrap();
                let new = Chunk { id, ..chunk(0) };
                (6..9).for_each(|server| {
                    cluster.connection(server).claim(new.clone(), ClaimKind::Holds)
                });
            }
            if number % 100 == 0 {
                cluster.connection(6).claim(chunk(number * 7919 % 120_000), ClaimKind::Damaged);
            }
            if number % 3700 == 2000 {
                for side in ["early", "zenith"] {
                    let run = Run::new(&format!("{side}{}", number / 5000)).unwrap();
                    let retirement = SimulatedAdmin.retire(ClusterId(1), Retirable::Run(run));
                    assert_eq!(cluster.ask(1, Request::Retire(retirement)), Reply::Done);
                }
            }
            if number % 3700 == 0 {
                let leader = cluster.leader();
                cluster.restart_voter(leader, false);
            }
            let state_machine = cluster.voters[&1].core.state_machine();
            newcomer = state_machine.map().seats.iter().find(|seat| seat.server.0 >= 5).copied();
            terms.extend(newcomer.map(|_| state_machine.term()));
            newcomer.is_some_and(|seat| seat.joining.is_none())
        });
        assert!(terms.len() >= 3, "{terms:?}");
        cluster.run(SECOND * 8);
        assert!(rows(&cluster, newcomer.unwrap().server.0) == rows(&cluster, 1), "seed {seed}");
    }
}

#[test]
fn a_leader_that_a_snapshot_has_brought_up_leaves_no_hole_in_a_new_voters_copy() {
    let mut cluster = Cluster::start(9, 6);
    let write = |cluster: &mut Cluster, run: &str, count: usize| {
        for number in 0..count {
            let new = Chunk { id: format!("{run}/{number:0240}").parse().unwrap(), ..chunk(0) };
            (6..9).for_each(|it| cluster.connection(it).claim(new.clone(), ClaimKind::Holds));
        }
        cluster.write(0..0, &[6, 7, 8]);
    };
    write(&mut cluster, "run", 60_000);
    cluster.run(SECOND * 3);
    cluster.max_retain_bytes = 100_000;
    (0..5).for_each(|voter| cluster.restart_voter(voter, false));
    cluster.slow_tables.extend(5..9);
    cluster.kill(0);
    cluster.until("a new seat", |c| c.voters.len() == 5);
    let (newcomer, leader) = (*cluster.voters.keys().last().unwrap(), cluster.leader());
    let next = if leader == 4 { 3 } else { 4 };
    write(&mut cluster, "before", 1);
    cluster.run(SECOND * 3);

    cluster.cut.insert(next);
    for number in 0..30 {
        write(&mut cluster, &format!("meanwhile{number}"), 30);
        cluster.run(SECOND / 10);
    }
    cluster.drop_what_is_cut_off();
    cluster.cut.clear();
    let mut number = 0;
    cluster.until("its snapshot", |c| {
        number += 1;
        write(c, &format!("last{number}"), 1);
        c.voters[&next].core.state_machine().counters().chunks > 60_900
    });
    // By then the newcomer has stored a page that was sent after that snapshot, and read before it.
    cluster.run(SECOND * 2);
    cluster.hung_tables.insert(newcomer);
    cluster.until("it leads", |c| {
        let leader = c.leader();
        if leader != next {
            c.hand_over(leader);
            c.run(SECOND / 10);
        }
        leader == next
    });
    cluster.hung_tables.clear();
    cluster.slow_tables.clear();
    cluster.run(SECOND * 15);
    let (new, old) = (rows(&cluster, newcomer), rows(&cluster, next));
    assert!(new == old, "{} rows of {}", new.len(), old.len());
}
