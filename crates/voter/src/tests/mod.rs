//! Whole voters, together.

mod authority;
mod bad_disks;
mod balance;
mod catalogue;
mod chaos;
mod cluster;
mod connection;
mod copysets;
mod damaged_files;
mod follower_groups;
mod foundings;
mod full_disks;
mod history;
mod late_mounts;
mod log_ends;
mod over_quota;
mod own_disks;
mod proofs;
mod receipts;
mod replicas;
mod reserve;
mod resumed;
mod seats;
mod slow_lookups;
mod snapshots;
mod surveys;
mod upkeep;
mod versions;

use std::time::Duration;

use chunkcast_wire::plant::{Flaw, plant};
use chunkcast_wire::*;
use cluster::{Cluster, chunk};

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn every_voter_gives_the_same_placement() {
    let mut cluster = Cluster::start(9, 1);
    let wait = cluster.write(0..1, &[5, 6, 7]);
    assert!(wait <= Duration::from_millis(12), "no timer delays an idle log: {wait:?}");
    let (_, Outcome::Holder { placement, whole: true, .. }) = cluster.connections[&5].outcomes[0]
    else {
        panic!()
    };
    for voter in 0..5 {
        let record = Record::new(chunk(0), placement);
        assert_eq!(cluster.ask(voter, Request::Locate(chunk(0).id)), Reply::Located(Some(record)));
        assert_eq!(cluster.ask(voter, Request::Locate(chunk(1).id)), Reply::Located(None));
    }
    cluster.run(SECOND);
    let follower = (cluster.leader() + 1) % 5;
    let Reply::Status(status) = cluster.ask(follower, Request::Status) else { panic!() };
    assert!(status.chunks == 1 && status.healing.surveyed && status.servers.iter().all(|s| s.up));
}

#[test]
fn a_cursor_beyond_the_newest_commit_is_refused_by_every_voter() {
    let mut cluster = Cluster::start(9, 8);
    cluster.write(0..2, &[5, 6, 7]);
    let follow =
        |number| Request::Follow { prefix: String::new(), from: Cursor::At(number), after: None };
    for voter in 0..5 {
        assert!(matches!(cluster.ask(voter, follow(2)), Reply::Followed(page) if page.next == 2));
        assert_eq!(cluster.ask(voter, follow(3)), Reply::CursorInFuture { newest: 2 });
    }
}

#[test]
fn a_follower_that_has_seen_all_is_answered_when_its_run_grows_or_its_time_is_up() {
    let mut cluster = Cluster::start(9, 8);
    cluster.write(0..1, &[5, 6, 7]);
    for (number, prefix) in (1..11).zip(["run/", "other/"].into_iter().cycle()) {
        cluster.run(SECOND);
        for server in [5, 6, 7] {
            cluster.connection(server).claim(chunk(number), ClaimKind::Holds);
        }
        let (began, from) = (cluster.now, number as u64);
        let hold = chunkcast_wire::timeouts::FOLLOWER_HELD.1;
        let request = Request::FollowWhenNew { prefix: prefix.into(), from, hold };
        let Reply::Followed(page) = cluster.ask(number as u16 % 5, request) else { panic!() };
        let (has_news, took) = (prefix == "run/", cluster.now - began);
        assert_eq!((page.commits.len(), page.next), (has_news.into(), from + 1));
        let soon = chunkcast_wire::timeouts::FOLLOWER_HELD.0;
        assert!(if has_news { took < soon } else { took >= hold }, "{took:?}");
    }
}

#[test]
fn a_flood_makes_large_entries_and_says_busy() {
    let mut cluster = Cluster::start(9, 2);
    cluster.write(0..40_000, &[0, 1, 2, 3, 4, 5, 6, 7, 8]);
    let status = cluster.status();
    assert!(status.chunks == 40_000 && status.batches < 100, "{status:?}");
    assert!(cluster.connections.values().all(|connection| connection.saw_overload));
    assert_eq!(cluster.list(0).len(), 40_000);
}

/// At 20,000 decisions a second, voters hold outcomes back. No timer makes up for one that is lost.
#[test]
fn a_busy_log_tells_every_outcome_while_servers_switch_voters() {
    let mut cluster = Cluster::start(9, 11);
    cluster.connections.values_mut().for_each(|it| it.be_patient());
    for step in 0..200 {
        for number in step * 100..(step + 1) * 100 {
            for server in number..number + 3 {
                cluster.connection(server as u16 % 9).claim(chunk(number), ClaimKind::Holds);
            }
        }
        if step % 7 == 0 {
            cluster.connection(step as u16 % 9).switch_voter();
        }
        cluster.run(Duration::from_millis(5));
    }
    cluster.run(Duration::from_millis(100));
    let outcomes = cluster.connections.values().flat_map(|it| &it.outcomes);
    assert_eq!(outcomes.filter(|(_, it)| matches!(it, Outcome::Holder { .. })).count(), 60_000);
}

#[test]
fn without_batching_each_chunk_takes_its_own_entries() {
    plant(Some(Flaw::NoBatching));
    let mut cluster = Cluster::start(6, 2);
    cluster.write(0..20, &[0, 1, 2]);
    assert_eq!(cluster.status().batches, 20);
}

/// What the old leader says, once cut off, of a chunk that the majority then committed.
fn answer_of_a_deposed_leader() -> (Reply, Duration) {
    let mut cluster = Cluster::start(9, 3);
    let old = cluster.leader();
    cluster.cut.extend([old, 8]);
    cluster.write(0..1, &[5, 6, 7]);
    let asked = cluster.now;
    (cluster.ask_as(8, old, Request::Locate(chunk(0).id)), cluster.now - asked)
}

#[test]
fn a_minority_never_says_not_found() {
    let (reply, wait) = answer_of_a_deposed_leader();
    assert_eq!(reply, Reply::Refused(Refusal::NoMajority));
    assert!(wait < SECOND * 5 / 4);
    plant(Some(Flaw::NotFoundFromLaggingVoter));
    assert_eq!(answer_of_a_deposed_leader().0, Reply::Located(None));
}

#[test]
fn a_key_speaks_only_for_itself() {
    let mut cluster = Cluster::start(9, 4);
    let claims =
        Claims { server: ServerId(6), session: 1, disk: 0, mark: Mark::default(), claims: vec![] };
    let location = cluster::location(6);
    let request =
        Registration { location, nonce: 1, replaces: 1, disks: vec![Some(Default::default())] };
    for message in [
        Message::Claims(claims),
        Message::Register(request, Vec::new(), chunkcast_wire::Build::own()),
    ] {
        assert!(matches!(cluster.say(7, 0, message), StreamEvent::Closed { .. }));
    }
    let drain =
        |server| Request::DrainAsOf { server: ServerId(server), draining: true, map_version: 0 };
    assert_eq!(cluster.ask_as(7, 0, drain(6)), Reply::Refused(Refusal::Denied));
    assert_eq!(cluster.ask(0, drain(60)), Reply::Refused(Refusal::UnknownServer));

    let mut batch = Vec::new();
    chunkcast_placement::Command::Fence { server: ServerId(6), session: 1 }.append_to(&mut batch);
    let leader = cluster.leader();
    let forged = crate::voter_message::VoterMessage::Forward(batch.into()).message();
    cluster.connection(7).say_aside(cluster::location(leader).voter_addr(), forged);
    cluster.run(SECOND);
    assert_eq!(cluster.connections[&6].session, Some(1), "only a voter forwards commands");
}

#[test]
fn a_lone_claim_expires_through_the_log() {
    let mut cluster = Cluster::start(6, 5);
    cluster.connection(5).be_patient();
    cluster.connection(5).claim(chunk(0), ClaimKind::Holds);
    let wait = cluster.until("expiry", |c| !c.connections[&5].outcomes.is_empty());
    assert_eq!((cluster.connections[&5].outcomes[0].1, wait.as_secs()), (Outcome::Expired, 10));
}

#[test]
fn records_outlive_a_power_cut_of_every_voter() {
    let mut cluster = Cluster::start(9, 6);
    cluster.write(0..500, &[5, 6, 7, 8]);
    cluster.run(SECOND * 3);
    cluster.write(500..600, &[5, 6, 7, 8]);
    let before = cluster.list(0);
    (0..5).for_each(|voter| cluster.stop_voter(voter));
    (0..5).for_each(|voter| cluster.open_voter(voter));
    cluster.run(SECOND * 2);
    assert!((0..5).all(|voter| cluster.list(voter) == before));
}

#[test]
fn a_leader_hands_over_faster_than_an_election() {
    let mut cluster = Cluster::start(6, 7);
    let old = cluster.leader();
    cluster.hand_over(old);
    assert!(cluster.until("a new leader", |c| c.leader() != old) < Duration::from_millis(50));
}

#[test]
fn a_flood_of_listings_from_one_key_holds_up_neither_another_key_nor_the_log() {
    let mut cluster = Cluster::start(9, 9);
    cluster.write(0..2100, &[5, 6, 7]);
    let leader = cluster.leader();
    let request = Request::List { prefix: String::new(), after: None, limit: u32::MAX };
    let list = Message::Request { number: 0, request };
    cluster.connection(8).flood(cluster::location(leader).voter_addr(), list, 40_000);
    cluster.run(Duration::from_millis(20));

    let asked_at = cluster.now;
    assert!(matches!(cluster.ask(leader, Request::Locate(chunk(0).id)), Reply::Located(Some(_))));
    cluster.write(2100..2101, &[5, 6, 7]);
    assert!(cluster.now - asked_at < Duration::from_millis(30));
}

#[test]
fn a_voter_without_a_majority_still_tells_what_it_knows_to_be_committed() {
    let mut cluster = Cluster::start(9, 10);
    cluster.write(0..1, &[5, 6, 7]);
    cluster.run(SECOND);
    cluster.cut.extend([0, 8]);
    cluster.run(SECOND * 2);
    let reply = cluster.ask_as(8, 0, Request::Lookup(vec![chunk(1).id, chunk(0).id]));
    assert!(matches!(&reply, Reply::Unconfirmed(it) if it.len() == 1 && it[0].chunk == chunk(0)));
}

/// A different ID with 248 slashes for each number.
fn deep_id(number: usize) -> ChunkId {
    format!("{number:x<8}{}", "/".repeat(MAX_ID_BYTES - 8)).parse().unwrap()
}

#[test]
fn no_turn_of_a_voter_reads_much_however_deep_the_ids_are() {
    let mut cluster = Cluster::start(9, 11);
    let (leader, mut most) = (cluster.leader(), 0);
    let mut run = |cluster: &mut Cluster| {
        for _ in 0..300 {
            let reads = |c: &Cluster| c.voters[&leader].core.reads_of_runs();
            let before = reads(cluster);
            cluster.run(Duration::from_millis(1));
            most = most.max(reads(cluster) - before);
        }
        std::mem::take(&mut most)
    };
    for number in 0..2000 {
        let chunk = Chunk::of(deep_id(number), b"").unwrap();
        (5..8).for_each(|server| cluster.connection(server).claim(chunk.clone(), ClaimKind::Holds));
    }
    let applying = run(&mut cluster);
    assert_eq!(cluster.status().chunks, 2000);

    let follow = Request::Follow { prefix: String::new(), from: Cursor::Oldest, after: None };
    let lookups = (0..48).map(|n| Request::Lookup((n << 7..(n + 1) << 7).map(deep_id).collect()));
    for request in lookups.chain([follow]) {
        let to = cluster::location(leader).voter_addr();
        cluster.connection(8).say_aside(to, Message::Request { number: 0, request });
    }
    let answering = run(&mut cluster);
    assert!(applying < 60_000 && answering < 12_000, "{applying} and {answering} reads");
}

#[test]
fn a_key_with_costly_requests_gets_no_more_time_than_one_with_cheap_ones() {
    let mut cluster = Cluster::start(9, 12);
    cluster.write(0..2100, &[5, 6, 7]);
    let to = cluster::location(cluster.leader()).voter_addr();
    let request = Request::List { prefix: String::new(), after: None, limit: u32::MAX };
    cluster.connection(8).flood(to, Message::Request { number: 0, request }, 1000);
    let locate = Message::Request { number: 0, request: Request::Locate(chunk(0).id) };
    let streams =
        Vec::from_iter((0..500).map(|_| cluster.connection(7).say_aside(to, locate.clone())));
    let answered =
        |c: &mut Cluster| streams.iter().all(|it| c.connections[&7].aside.contains_key(it));
    assert!(cluster.until("the answers", answered) < Duration::from_millis(30));
}
