//! Finding the chunks that need work.

use std::collections::BTreeSet;

use chunkcast_wire::{
    Archived, Chunk, ClaimKind, Digest, Reply, Request, Retirable, Run, RunStep, SimulatedAdmin,
};

use super::cluster::{CLUSTER, Cluster, chunk};
use super::{SECOND, deep_id};

/// Server 8 has died with `count` chunks, far more than a voter tracks here. Nobody rebuilds them yet.
fn after_a_death(count: usize, seed: u64) -> Cluster {
    let mut cluster = Cluster::start(10, seed);
    cluster.write(0..count, &[6, 7, 8]);
    cluster.write(count..2 * count, &[5, 6, 7]);
    cluster.connections.values_mut().for_each(|server| server.follows_advice = false);
    cluster.kill(8);
    cluster.until_status("the survey", |it| it.healing.surveyed && it.healing.short[2] > 0);
    assert_eq!(cluster.status().healing.short, [0, 0, count as u64]);
    cluster
}

#[test]
fn each_new_leader_knows_what_is_short_without_reading_its_table() {
    let mut cluster = after_a_death(1000, 1);
    cluster.run(SECOND);
    cluster.hung_tables.extend(0..5);
    for _ in 0..2 {
        let old = cluster.leader();
        cluster.hand_over(old);
        cluster.until("another leader", |c| c.leader() != old);
        cluster.run(SECOND / 10);
        let healing = cluster.status().healing;
        assert_eq!((healing.surveyed, healing.short), (true, [0, 0, 1000]));
    }
    cluster.hung_tables.clear();
    cluster.connections.values_mut().for_each(|server| server.follows_advice = true);
    cluster.until_status("healing", |it| it.healing.surveyed && it.healing.short == [0; 3]);
    assert_eq!(cluster.status().healing.rebuilt, 1000);
}

#[test]
fn healing_more_chunks_than_fit_in_memory_takes_one_pass() {
    let mut cluster = after_a_death(3000, 2);
    cluster.connections.values_mut().for_each(|server| server.follows_advice = true);
    cluster.until_status("healing", |status| {
        let healing = &status.healing;
        assert!(healing.surveyed && healing.short[2] + healing.rebuilt == 3000, "{healing:?}");
        healing.rebuilt == 3000
    });
}

/// The table has their rows until the next checkpoint, so the survey finds them again.
#[test]
fn chunks_that_are_evicted_meanwhile_do_not_hold_up_healing() {
    let mut cluster = after_a_death(1000, 5);
    let (run, place) = (Run::new("run").unwrap(), "/archive".into());
    let (manifest, chunks, bytes) = (Digest::of(b""), 2000, 16_000);
    let archived = Archived {
        run: run.clone(),
        place,
        mount: None,
        other_places: Vec::new(),
        manifest,
        chunks,
        bytes,
        serial: 1,
    };
    for step in [RunStep::Seal(run), RunStep::Archive(archived.clone()), RunStep::Evict(archived)] {
        let order = SimulatedAdmin.retire(CLUSTER, Retirable::Step(Box::new(step)));
        assert_eq!(cluster.ask(0, Request::Retire(order)), Reply::Done);
    }
    cluster.until_status("healing", |it| it.healing.surveyed && it.healing.short == [0; 3]);
}

#[test]
fn chunks_that_keep_failing_make_way_for_those_that_were_only_counted() {
    let mut cluster = after_a_death(100, 3);
    cluster.until("advice for each", |c| {
        BTreeSet::from_iter(c.connections.values().flat_map(|it| &it.advised)).len() == 100
    });
}

/// Together, the rows of their runs are more than a voter caches.
#[test]
fn chunks_that_each_lie_in_many_runs_are_healed() {
    let mut cluster = Cluster::start(10, 4);
    cluster.connections.values_mut().for_each(|server| server.follows_advice = false);
    for kind in [ClaimKind::Holds, ClaimKind::Damaged] {
        for number in 0..180 {
            let copies = if kind == ClaimKind::Holds { 3 } else { 1 + number % 3 };
            for server in (6..9).take(copies) {
                cluster.connection(server).claim(Chunk { id: deep_id(number), ..chunk(0) }, kind);
            }
        }
        cluster.connections.values_mut().for_each(|server| server.be_patient());
        cluster.run(SECOND * 3);
    }
    assert_eq!(cluster.status().healing.short[0], 60);
    cluster.connections.values_mut().for_each(|server| server.follows_advice = true);
    // The next leader has all of them in its queue at once.
    let leader = cluster.leader();
    cluster.hand_over(leader);
    cluster.run(SECOND * 2);
    assert_eq!(cluster.status().healing.short[0], 0);
}

#[test]
fn copies_on_a_server_that_joins_during_a_survey_are_not_taken_for_lost() {
    let mut cluster = Cluster::start(10, 5);
    cluster.write(0..1000, &[5, 6, 7]);
    cluster.hung_tables.extend(0..5);
    cluster.kill(8);
    cluster.run(SECOND * 5);
    (10..13).for_each(|server| cluster.add(server));
    cluster.write(1000..2000, &[10, 11, 12]);
    assert!(!cluster.status().healing.surveyed);
    cluster.hung_tables.clear();
    for _ in 0..200 {
        assert_eq!(cluster.status().healing.short, [0; 3]);
    }
    assert!(cluster.status().healing.surveyed);
}
