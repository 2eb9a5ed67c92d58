//! Lookups in the table take long, and the log goes on meanwhile.

use std::time::Duration;

use chunkcast_wire::*;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::SECOND;
use super::cluster::{CLIENT, CLUSTER, Cluster, chunk, location};
use crate::workers::QUERY_WORKERS;

/// The first hundred chunks are in the voters' tables alone.
fn with_old_chunks(seed: u64) -> Cluster {
    let mut cluster = Cluster::start_with(9, seed, SECOND * 60);
    cluster.voters.values_mut().for_each(|voter| voter.core.forget_records_early());
    for numbers in [0..100, 100..101] {
        cluster.write(numbers, &[5, 6, 7]);
        cluster.run(SECOND * 3);
    }
    cluster
}

fn begin_asking(cluster: &mut Cluster, voter: u16, request: Request) -> StreamId {
    let message = Message::Request { number: 0, request };
    cluster.connection(CLIENT).say_aside(location(voter).voter_addr(), message)
}

fn reply_on(cluster: &Cluster, stream: StreamId) -> Option<Reply> {
    match cluster.connections[&CLIENT].aside.get(&stream)? {
        StreamEvent::Message(Message::Reply { reply, .. }) => Some(reply.clone()),
        other => panic!("{other:?}"),
    }
}

fn retire_the_run(cluster: &mut Cluster, voter: u16) {
    let retirement = SimulatedAdmin.retire(CLUSTER, Retirable::Run(Run::new("run").unwrap()));
    assert_eq!(cluster.ask(voter, Request::Retire(retirement)), Reply::Done);
}

#[test]
fn writers_do_not_wait_for_readers_of_old_chunks() {
    let mut cluster = with_old_chunks(1);
    let leader = cluster.leader();
    cluster.lookup_ends = Box::new(|_, worker| !QUERY_WORKERS.contains(&worker));
    let locate =
        |number: usize| begin_asking(&mut cluster, leader, Request::Locate(chunk(number % 100).id));
    let readers = Vec::from_iter((0..1000).map(locate));
    cluster.run(SECOND);

    let began = cluster.now;
    cluster.write(200..300, &[5, 6, 7]);
    let reply = cluster.ask(leader, Request::Lookup((200..300).map(|n| chunk(n).id).collect()));
    assert!(matches!(reply, Reply::Unconfirmed(records) if records.len() == 100));
    // A retry of an old write needs its record.
    cluster.write(0..1, &[5, 6, 7]);
    assert!(cluster.now - began < Duration::from_millis(40));
    assert!(readers.iter().all(|&stream| reply_on(&cluster, stream).is_none()));

    cluster.lookup_ends = Box::new(|_, _| true);
    cluster.run(SECOND / 10);
    for (number, stream) in readers.into_iter().enumerate() {
        let reply = reply_on(&cluster, stream);
        assert!(matches!(reply, Some(Reply::Located(Some(it))) if it.chunk == chunk(number % 100)));
    }
}

#[test]
fn a_read_that_a_retirement_overtakes_never_says_that_there_is_no_such_chunk() {
    let mut cluster = with_old_chunks(2);
    cluster.lookup_ends = Box::new(|_, worker| !QUERY_WORKERS.contains(&worker));
    let list = Request::List { prefix: "run/".into(), after: None, limit: 1000 };
    let [located, listed] =
        [Request::Locate(chunk(0).id), list].map(|it| begin_asking(&mut cluster, 0, it));
    cluster.run(SECOND / 10);
    retire_the_run(&mut cluster, 0);
    cluster.run(SECOND * 5);
    assert_eq!(cluster.ask(0, Request::Locate(chunk(0).id)), Reply::Retired);

    cluster.lookup_ends = Box::new(|_, _| true);
    cluster.run(SECOND / 10);
    assert!(matches!(reply_on(&cluster, located), Some(Reply::Located(Some(_)))));
    let listed = reply_on(&cluster, listed);
    assert!(matches!(listed, Some(Reply::Listed { records, .. }) if records.len() == 101));
}

#[test]
fn a_snapshot_is_installed_once_the_old_table_has_no_readers() {
    let mut cluster = with_old_chunks(3);
    cluster.max_retain_bytes = 100_000;
    (0..5).for_each(|voter| cluster.restart_voter(voter, false));
    cluster.run(SECOND * 2);
    let leader = cluster.leader();
    let slow = if leader == 4 { 3 } else { 4 };
    cluster.lookup_ends = Box::new(move |machine, _| machine != slow);
    let reader = begin_asking(&mut cluster, slow, Request::Locate(chunk(1).id));
    cluster.run(SECOND / 10);
    cluster.write(0..1, &[5, 6, 7]);
    cluster.cut.insert(slow);
    for part in 1..15 {
        cluster.write(part * 1000..part * 1000 + 500, &[5, 6, 7]);
        cluster.run(SECOND);
    }
    retire_the_run(&mut cluster, leader);
    cluster.run(SECOND * 3);
    cluster.drop_what_is_cut_off();
    cluster.cut.clear();
    cluster.run(SECOND * 3);
    let retirements = |c: &Cluster| c.voters[&slow].core.state_machine().retirements();
    assert_eq!((retirements(&cluster), reply_on(&cluster, reader)), (0, None));

    cluster.lookup_ends = Box::new(|_, _| true);
    assert!(cluster.until("the snapshot", |c| retirements(c) == 1) < Duration::from_millis(5));
    cluster.run(SECOND);
    assert!(matches!(reply_on(&cluster, reader), Some(Reply::Located(Some(_)))));
    assert_eq!(cluster.ask(slow, Request::Locate(chunk(0).id)), Reply::Retired);
}

#[test]
fn reads_never_go_back_while_copies_move_and_lookups_overtake_each_other() {
    let mut cluster = with_old_chunks(4);
    let (mut rng, mut delays) = (SmallRng::seed_from_u64(1), SmallRng::seed_from_u64(2));
    cluster.lookup_ends =
        Box::new(move |_, worker| delays.random_ratio(1, 1 + 20 * (worker as u32 % 4)));
    let mut newest = [0; 100];
    cluster.connections.values_mut().for_each(|server| server.follows_advice = false);
    for round in 0..12 {
        let (leaving, spare) = (5 + round % 4, 5 + (round + 3) % 4);
        cluster.drain(0, leaving, true);
        for tenth in 0..10 {
            for number in (tenth..100).step_by(10) {
                cluster.connection(spare).claim(chunk(number), ClaimKind::Holds);
            }
            let streams = Vec::from_iter((0..100).map(|number| {
                begin_asking(
                    &mut cluster,
                    rng.random_range(0..5),
                    Request::Locate(chunk(number).id),
                )
            }));
            cluster.until("the replies", |c| streams.iter().all(|&it| reply_on(c, it).is_some()));
            for (newest, stream) in newest.iter_mut().zip(streams) {
                let Some(Reply::Located(Some(record))) = reply_on(&cluster, stream) else {
                    panic!("{:?}", reply_on(&cluster, stream))
                };
                assert!(std::mem::replace(newest, record.placement.generation) <= *newest);
            }
        }
        cluster.until("the moves", |c| c.connections[&spare].open_claims.is_empty());
        cluster.drain(0, leaving, false);
    }
    assert!(newest.iter().all(|&generation| generation >= 12), "{newest:?}");
    cluster.run(SECOND * 5);
    let records = cluster.list(0);
    assert!((1..5).all(|voter| cluster.list(voter) == records));
}

#[test]
fn a_voter_that_is_behind_catches_up_before_it_tells_a_writer_that_it_lacks_a_chunk() {
    let mut cluster = with_old_chunks(7);
    let leader = cluster.leader();
    let slow = (leader + 1) % 5;
    cluster.lookup_ends = Box::new(move |voter, _| voter != slow);
    let new = Chunk::of("other/0".parse().unwrap(), b"").unwrap();
    (5..8).for_each(|server| cluster.connection(server).claim(new.clone(), ClaimKind::Holds));
    cluster.run(SECOND / 10);
    cluster.lookup_ends = Box::new(move |voter, it| voter != slow || QUERY_WORKERS.contains(&it));
    let check =
        begin_asking(&mut cluster, slow, Request::Lookup(vec![new.id.clone(), chunk(100).id]));
    cluster.run(SECOND / 10);
    assert_eq!(reply_on(&cluster, check), None);
    cluster.lookup_ends = Box::new(|_, _| true);
    cluster.run(SECOND / 10);
    assert!(
        matches!(reply_on(&cluster, check), Some(Reply::Unconfirmed(it)) if it[0].chunk == new)
    );
}
