//! Packs of series whose holders are away during `recover`.

use std::time::Duration;

use chunkcast_client::Bytes;
use chunkcast_console::block_on;
use chunkcast_series::{Description, Error, Follower, Series};

use crate::archives_at_risk::NINE_SERVERS;
use crate::lab::{Lab, eventually, frame};
use crate::revoking::lose_every_table;
use crate::series::{connect, create, put};

const FRAMES: u64 = 60;

fn start(lab: &Lab, servers: &[String]) {
    servers.iter().for_each(|name| drop(lab.run(&format!("dev start . {name}")).ok()));
}

/// Writes packs of two frames, runs `command`, and recovers with `options` and without the holders of one
/// pack. Returns those, and the pack's first frame.
fn lose_a_pack(lab: &Lab, command: &str, options: &str) -> (Vec<String>, u64) {
    let client = &connect(lab);
    let writer = create(client, "run", Description::default()).unwrap().writer(drop).unwrap();
    for first in (0..FRAMES).step_by(2) {
        let both = [frame(first, 16), frame(first + 1, 16)].concat();
        writer.put_block(0, first, 1, 16, &both, 0).unwrap();
        writer.flush().unwrap();
    }
    let records = block_on(client.list("run/", None)).unwrap().records;
    let [description, packs @ .., last] = &records[..] else { panic!("{records:?}") };
    let lost = packs.iter().find(|pack| {
        let is_spared = |it: &&chunkcast_client::Record| {
            it.placement.servers().iter().any(|&server| !pack.placement.names(server))
        };
        [description, last].iter().all(is_spared)
    });
    let id = &lost.unwrap().chunk.id;
    let bytes = block_on(client.get(id.clone())).unwrap();
    let away = lab.holders(id.as_str());
    lab.run(command).ok();
    let mut servers = Vec::from_iter((0..9).map(|n| format!("server:{n}")));
    lab.run("dev fault . kill all").ok();
    servers.iter().for_each(|name| drop(std::fs::remove_dir_all(lab.data(name).join("voter"))));
    servers.retain(|name| !away.contains(name));
    start(lab, &servers);
    lab.run(&format!("recover --yes --servers 9 --lost {} {options}", away.join(","))).ok();
    (away, (0..FRAMES).find(|&n| bytes.starts_with(&frame(n, 16))).unwrap())
}

fn open(lab: &Lab) -> Series {
    block_on(Series::open(&connect(lab), "run".parse().unwrap())).unwrap()
}

/// It has seen that frames are missing.
fn open_reader(lab: &Lab) -> Series {
    let series = open(lab);
    assert!(!block_on(series.missing(0)).unwrap().is_empty());
    series
}

/// `None` is a frame that was given up. No read may deny it.
fn read_all(series: &Series) -> Vec<Option<Bytes>> {
    let gaps = block_on(series.missing(0)).unwrap();
    let read = |number| match block_on(series.read(0, [number])) {
        Err(error) if error.is_transient() && gaps.iter().any(|it| it.contains(&number)) => None,
        read => Some(read.unwrap().remove(0).unwrap()),
    };
    (0..FRAMES).map(read).collect()
}

fn assert_whole(series: &Series) {
    assert!(read_all(series).into_iter().eq((0..FRAMES).map(|n| Some(frame(n, 16).into()))));
}

/// Gives a lost frame other bytes, and returns all frames as they are then.
fn change(lab: &Lab, number: u64) -> Vec<Option<Bytes>> {
    let series = open_reader(lab);
    assert_eq!(put(&series, 0, [(number, frame(FRAMES, 16))]), [Ok(())]);
    let frames = read_all(&series);
    assert_eq!(frames[number as usize], Some(frame(FRAMES, 16).into()));
    assert_eq!(frames.last(), Some(&Some(frame(FRAMES - 1, 16).into())));
    frames
}

fn count_new_frames(follower: &mut Follower) -> u64 {
    let mut count = 0;
    loop {
        count += block_on(follower.next_batch()).unwrap().unwrap().len() as u64;
        if follower.is_caught_up() {
            return count;
        }
    }
}

fn assert_follows_all(follower: &mut Follower, mut given: u64) {
    eventually("the follower has every frame", || {
        given += count_new_frames(follower);
        given == FRAMES
    });
}

#[test]
fn a_returning_pack_brings_its_frames_back_and_none_changes_meanwhile() {
    for command in ["stage run", "seal run"] {
        let lab = &Lab::up(NINE_SERVERS);
        let (away, first) = lose_a_pack(lab, command, "");
        let (series, other) = (open(lab), (first, frame(FRAMES, 16)));
        let hasty = series.with_timeout(Duration::from_secs(2));
        assert!(put(&hasty, 0, [other])[0].as_ref().is_err_and(Error::is_transient));
        assert!(block_on(hasty.read(0, [first])).is_err_and(|it| it.is_transient()));
        assert!(block_on(hasty.missing(0)).is_err_and(|it| it.is_transient()));
        start(lab, &away);
        eventually("no frame is missing", || lab.run("series missing run").code == 0);
        assert_whole(&series);
        assert_follows_all(&mut series.follow(0), 0);
    }
}

#[test]
fn an_open_series_finds_the_frames_that_an_eviction_brings_back() {
    let lab = &Lab::up(NINE_SERVERS);
    lose_a_pack(lab, "archive run tape", "--adopt run/");
    let series = open(lab);
    assert_whole(&series);
    let mut follower = series.follow(0);
    let given = count_new_frames(&mut follower);
    lab.run("evict run --yes --timeout 60").ok();
    assert_whole(&series);
    assert_follows_all(&mut follower, given);
}

#[test]
fn a_changed_frame_stays_through_its_packs_return_a_recovery_and_an_eviction() {
    let lab = &Lab::up(NINE_SERVERS);
    let (away, first) = lose_a_pack(lab, "stage run", "--reopen run/");
    let frames = change(lab, first);
    lab.run("archive run tape").ok();
    start(lab, &away);
    lab.await_status("the pack is kept", |it| it["health"] == "unexplained-copies");
    lose_every_table(lab);
    eventually("it had recovered", || lab.run("recover --yes").code == 0);
    for line in ["stage run", "archive run tape", "evict run --yes --timeout 60"] {
        lab.run(line).ok();
        assert_eq!(read_all(&open(lab)), frames);
    }
}

#[test]
fn a_changed_frame_stays_if_its_pack_returns_only_for_the_next_recovery() {
    let lab = &Lab::up(NINE_SERVERS);
    let (away, first) = lose_a_pack(lab, "stage run", "--reopen run/");
    let frames = change(lab, first);
    lab.run("dev fault . kill all").ok();
    let servers = Vec::from_iter((0..9).map(|n| format!("server:{n}")));
    servers.iter().for_each(|name| drop(std::fs::remove_dir_all(lab.data(name).join("voter"))));
    // The pack's holders report while one of the others is off.
    let others = Vec::from_iter(servers.into_iter().filter(|name| !away.contains(name)));
    start(lab, &[&away[..], &others[1..]].concat());
    lab.run("recover --yes").exits(4);
    start(lab, &others[..1]);
    eventually("it had recovered", || lab.run("recover --yes --adopt run/").code == 0);
    assert_eq!(read_all(&open(lab)), frames);
}
