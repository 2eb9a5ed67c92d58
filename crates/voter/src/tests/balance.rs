//! Moving the copies of whole chunks. Server `n` is in rack `n % 6`.

use std::collections::BTreeSet;

use chunkcast_wire::timeouts::REST_BEFORE_MOVE;
use chunkcast_wire::*;

use super::SECOND;
use super::cluster::{Cluster, chunk};

fn racks(record: &Record) -> usize {
    BTreeSet::from(record.placement.servers().map(|server| server.0 % 6)).len()
}

fn set_following(cluster: &mut Cluster, follows: bool) {
    cluster.connections.values_mut().for_each(|it| it.follows_advice = follows);
}

fn advised(cluster: &Cluster) -> usize {
    cluster.connections.values().map(|it| it.advised.len()).sum()
}

fn start(servers: u16, seed: u64) -> Cluster {
    let mut cluster = Cluster::start(servers, seed);
    cluster.connections.values_mut().for_each(|it| it.frees_replaced_copies = true);
    cluster
}

#[test]
fn copies_spread_by_the_fewest_moves_although_the_queues_overflow() {
    let mut cluster = start(18, 1);
    cluster.write(0..500, &[5, 11, 17]);
    cluster.write(500..1000, &[4, 10, 17]);
    cluster.write(1000..1500, &[6, 7, 8]);
    let Balance { in_one_rack, in_two_racks, .. } = cluster.status().healing.balance;
    assert_eq!((in_one_rack, in_two_racks), (500, 500));
    cluster.until_status("the moves", |it| {
        assert_eq!(it.healing.short, [0; 3]);
        it.healing.balance.is_at_rest() && it.pending_claims == 0
    });
    assert!(cluster.list(0).iter().all(|record| racks(record) == 3));
    cluster.run(SECOND * 30);
    assert_eq!((cluster.status().healing.rebuilt, advised(&cluster)), (1500, 1500));
}

#[test]
fn a_new_leader_never_overlooks_chunks_in_one_rack() {
    let mut cluster = start(18, 2);
    set_following(&mut cluster, false);
    cluster.write(0..2000, &[6, 7, 8]);
    cluster.write(2000..2003, &[5, 11, 17]);
    let leader = cluster.leader();
    cluster.hand_over(leader);
    for _ in 0..300 {
        assert!(!cluster.status().healing.balance.survives_a_rack());
        cluster.run(SECOND / 5);
    }
    set_following(&mut cluster, true);
    cluster.until_status("the moves", |it| it.healing.balance.is_at_rest());
    assert!(cluster.list(0).iter().all(|record| racks(record) == 3));

    cluster.run(SECOND * 3);
    let leader = cluster.leader();
    cluster.hand_over(leader);
    cluster.until_status("the old leader's word", |it| it.healing.balance.began_spread);
}

#[test]
fn nothing_moves_while_a_holder_is_silent_and_its_copy_is_rebuilt_first() {
    let mut cluster = Cluster::start_with(18, 3, REST_BEFORE_MOVE * 3);
    cluster.write(0..1, &[5, 11, 10]);
    cluster.kill(10);
    cluster.run(REST_BEFORE_MOVE * 2);
    assert_eq!(advised(&cluster), 0);
    cluster.until_status("the rebuilding", |it| it.healing.rebuilt == 1);
    assert!(!cluster.list(0)[0].placement.names(ServerId(10)));
    cluster.until_status("the move", |it| it.healing.rebuilt == 2);
    assert_eq!(racks(&cluster.list(0)[0]), 3);
}

#[test]
fn each_job_shows_what_is_done_and_what_is_left_until_it_ends() {
    let mut cluster = start(18, 5);
    set_following(&mut cluster, false);
    cluster.write(0..10, &[6, 7, 8]);
    cluster.write(10..30, &[12, 13, 14]);
    cluster.write(30..45, &[5, 11, 17]);
    cluster.kill(8);
    cluster.drain(0, 14, true);
    let figures = |status: &ClusterStatus| {
        let Advances { rebuilding, draining, spreading, .. } = status.healing.advances;
        [rebuilding, draining, spreading]
            .map(|it| it.map(|it| (it.done, it.left, it.seconds_left.is_some())))
    };
    let untouched = [10, 20, 30].map(|left| Some((0, left, false)));
    cluster.until_status("the counts", |it| figures(it) == untouched);
    (6..12).for_each(|number| cluster.connection(9).claim(chunk(number), ClaimKind::Holds));
    let begun = [(4, 6, true), (2, 18, true), (0, 30, false)].map(Some);
    cluster.until_status("the first steps", |it| figures(it) == begun);
    set_following(&mut cluster, true);
    cluster.until_status("the end", |it| it.healing.advances == Advances::default());
}

#[test]
fn a_run_that_is_retired_during_a_pass_is_moved_no_more() {
    let mut cluster = start(18, 4);
    cluster.write(0..2000, &[4, 10, 17]);
    cluster.until_status("a pass", |it| it.healing.rebuilt > 300);
    let run = Retirable::Run(Run::new("run").unwrap());
    assert!(run.covers(chunk(0).id.as_str()));
    let retire = Request::Retire(SimulatedAdmin.retire(ClusterId(1), run));
    assert_eq!(cluster.ask(0, retire), Reply::Done);
    cluster.run(SECOND);
    let before = advised(&cluster);
    cluster.run(REST_BEFORE_MOVE * 2);
    assert_eq!(advised(&cluster), before);
    assert!(cluster.status().healing.balance.is_at_rest());
}
