//! Followers and groups get every ID that a listing has, through evictions, recoveries and restores.

use std::collections::BTreeSet;
use std::process::Command;
use std::time::Duration;

use chunkcast_client::{Client, Commit, Cursor, Error, Follower};
use chunkcast_console::block_on;
use chunkcast_groups::{Item, Options, Worker};
use futures_util::FutureExt;

use crate::archives::store;
use crate::archives_at_risk::{NINE_SERVERS, lose};
use crate::lab::{Lab, eventually, finish};
use crate::series::connect;

pub fn listed(client: &Client, prefix: &str) -> BTreeSet<String> {
    let (mut ids, mut after) = (BTreeSet::new(), None);
    loop {
        let page = block_on(client.list(prefix, after)).unwrap();
        after = page.records.last().map(|it| it.chunk.id.clone());
        ids.extend(page.records.iter().map(|it| it.chunk.id.to_string()));
        if !page.more {
            return ids;
        }
    }
}

fn catch_up(follower: &mut Follower) -> Vec<Commit> {
    let mut commits = Vec::new();
    eventually("the follower has caught up", || {
        loop {
            match block_on(follower.next_batch()) {
                Err(error) if error.is_transient() => return false,
                batch => commits.extend(batch.unwrap()),
            }
            if follower.is_caught_up() {
                return true;
            }
        }
    });
    commits
}

fn ids(commits: Vec<Commit>) -> Vec<String> {
    commits.iter().map(|it| it.id.to_string()).collect()
}

/// A follower that is paused between checks, and a group that goes on at each.
pub struct Readers {
    prefix: &'static str,
    follower: Follower,
    followed: BTreeSet<String>,
    dealt: BTreeSet<String>,
}

impl Readers {
    pub fn new(client: &Client, prefix: &'static str) -> Readers {
        let follower = client.follow(prefix, Cursor::Oldest);
        Readers { prefix, follower, followed: BTreeSet::new(), dealt: BTreeSet::new() }
    }

    /// Both have had all of these afterwards, and a new follower gets each once.
    pub fn check(&mut self, client: &Client, listed: &BTreeSet<String>) {
        let mut anew = ids(catch_up(&mut client.follow(self.prefix, Cursor::Oldest)));
        anew.sort();
        assert_eq!(anew, Vec::from_iter(listed.iter().cloned()));
        for id in ids(catch_up(&mut self.follower)) {
            assert!(self.followed.insert(id) || self.follower.may_repeat());
        }
        assert_eq!(listed - &self.followed, BTreeSet::new());
        if listed.is_subset(&self.dealt) {
            return;
        }
        let run = self.prefix.parse().unwrap();
        let mut worker = block_on(Worker::join(client, &run, "g", Options::default())).unwrap();
        while !listed.is_subset(&self.dealt) {
            let delivery = block_on(worker.next(Some(Duration::from_secs(60)))).unwrap();
            let delivery = delivery.unwrap_or_else(|| panic!("lacks {:?}", listed - &self.dealt));
            let Item::Chunk(id) = delivery.item else { panic!("it is no series") };
            self.dealt.insert(id.to_string());
            worker.acks().ack([delivery.ticket]);
        }
        block_on(worker.acks().close()).unwrap();
    }
}

const SERVERS: [&str; 3] = ["server:0", "server:1", "server:2"];

/// Does this to each server's data folder, while all are stopped.
fn in_a_full_stop(lab: &Lab, change: impl Fn(&std::path::Path)) {
    SERVERS.iter().for_each(|name| lab.kill(name));
    SERVERS.iter().for_each(|name| change(&lab.data(name)));
    SERVERS.iter().for_each(|name| drop(lab.run(&format!("dev start . {name}")).ok()));
}

#[test]
fn chunks_that_only_an_archive_has_are_followed_and_dealt() {
    let lab = &Lab::up(NINE_SERVERS);
    let all = store(lab, (0..40).map(|n| format!("run/{n}")), 10);
    lab.run("archive run tape").ok();
    lose(lab, "run/7");
    let client = &connect(lab);
    let held = block_on(client.list_held("run/", None)).unwrap().records;
    let left = BTreeSet::from_iter(held.iter().map(|it| it.chunk.id.to_string()));
    assert!(!left.contains("run/7") && listed(client, "run/").len() == all.len());
    let mut readers = Readers::new(client, "run/");
    let all = all.into_iter().map(|(id, _)| id).collect();
    readers.check(client, &all);
    lab.run("evict run --yes --timeout 60").ok();
    readers.check(client, &all);
}

#[test]
fn evicted_runs_are_followed_whole_through_two_recoveries() {
    let lab = &Lab::up("--servers 3");
    let mut readers = Readers::new(&connect(lab), "run/");
    for round in 1..=2 {
        // As many chunks are retired in the inner archive as the outer one adds.
        let names = ["a/good/0", "a/junk/0", "a/junk/1", "b/0", "b/1"];
        store(lab, names.map(|name| format!("run/{round}/{name}")), 10);
        for line in [
            "archive R/a tape",
            "evict R/a -y",
            "retire R/a/junk -y",
            "archive R tape",
            "evict R -y",
        ] {
            lab.run(&line.replace('R', &format!("run/{round}"))).ok();
        }
        in_a_full_stop(lab, |data| std::fs::remove_dir_all(data.join("voter")).unwrap());
        lab.run("recover --yes --timeout 60").ok();
        let client = &connect(lab);
        let listed = listed(client, "run/");
        assert_eq!(listed.len(), 3 * round);
        readers.check(client, &listed);
    }
}

#[test]
fn a_cursor_from_after_a_backup_is_refused_once_that_is_put_back() {
    let lab = &Lab::up("--servers 3");
    let write = |run: &str, count| {
        lab.await_status("it is healthy", |status| status["health"] == "healthy");
        store(lab, (0..count).map(|n| format!("{run}/{n}")), 10);
        catch_up(&mut connect(lab).follow("", Cursor::Oldest)).last().unwrap().cursor
    };
    let copy = |from: &str, to: &str| {
        in_a_full_stop(lab, |data| {
            let [from, to] = [from, to].map(|it| data.with_extension(it));
            let _ = std::fs::remove_dir_all(&to);
            finish(Command::new("cp").arg("-a").args([from, to]), &[]).ok();
        })
    };
    let kept = write("early", 2);
    copy("", "backup");
    let mut forgotten = Vec::new();
    for _ in 0..2 {
        forgotten.push(write("forgotten", 3));
        copy("backup", "");
    }
    write("new", 5);
    let follow = |cursor| connect(lab).follow("", Cursor::At(cursor));
    assert_eq!(catch_up(&mut follow(kept)).len(), 5);
    for cursor in forgotten {
        let answer = block_on(follow(cursor).next_batch());
        assert!(matches!(answer, Err(Error::CursorInFuture { .. })), "{answer:?}");
    }
}

#[test]
fn a_follower_of_new_chunks_misses_none_if_its_first_call_is_cancelled_or_fails() {
    let lab = &Lab::up("--servers 3");
    let client = connect(lab);
    lab.put("run/old", b"x");
    block_on(client.list("", None)).unwrap();
    let mut cancelled = client.follow("run/", Cursor::Newest);
    let _ = cancelled.next_batch().now_or_never();
    // The voter answers this after the follower's question.
    block_on(client.list("", None)).unwrap();
    lab.put("run/first", b"x");
    assert_eq!(ids([catch_up(&mut cancelled), catch_up(&mut cancelled)].concat()), ["run/first"]);

    let mut failed = client.with_timeout(Duration::from_secs(2)).follow("run/", Cursor::Newest);
    lab.run(&format!("dev fault . pause {}", SERVERS.join(","))).ok();
    assert!(block_on(failed.next_batch()).is_err());
    lab.run("dev heal .").ok();
    lab.put("run/second", b"x");
    assert!(ids(catch_up(&mut failed)).contains(&"run/second".into()) && failed.may_repeat());
}
