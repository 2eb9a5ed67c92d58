//! Packs of series that come back after `recover --adopt` has given them up.

use chunkcast_console::block_on;
use chunkcast_series::{Description, Follower, Series};

use crate::archives_at_risk::NINE_SERVERS;
use crate::lab::{Lab, eventually, frame};
use crate::revoking::lose_every_table;
use crate::series::{connect, create, put};

const FRAMES: u64 = 60;

fn start(lab: &Lab, servers: &[String]) {
    servers.iter().for_each(|name| drop(lab.run(&format!("dev start . {name}")).ok()));
}

/// Writes packs of two frames, runs `command`, and recovers without the holders of one pack. Returns
/// those, and the pack's first frame.
fn lose_a_pack(lab: &Lab, command: &str) -> (Vec<String>, u64) {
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
    servers.iter().for_each(|name| lab.kill(name));
    servers.iter().for_each(|name| drop(std::fs::remove_dir_all(lab.data(name).join("voter"))));
    servers.retain(|name| !away.contains(name));
    start(lab, &servers);
    lab.run(&format!("recover --yes --servers 9 --lost {} --adopt run/", away.join(","))).ok();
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

fn assert_whole(series: &Series, changed: Option<u64>) {
    for (number, bytes) in (0..).zip(block_on(series.read(0, 0..FRAMES)).unwrap()) {
        let key = if changed == Some(number) { FRAMES } else { number };
        assert_eq!(bytes, Some(frame(key, 16).into()), "frame {number}");
    }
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

/// A reader and a follower from before `bring_back` must get every frame.
fn assert_brings_back(lab: &Lab, changed: Option<u64>, bring_back: impl FnOnce()) {
    let series = open_reader(lab);
    let mut follower = series.follow(0);
    let mut given = count_new_frames(&mut follower);
    bring_back();
    assert_whole(&series, changed);
    eventually("the follower has every frame", || {
        given += count_new_frames(&mut follower);
        given == FRAMES
    });
}

fn return_and_adopt(lab: &Lab, away: &[String]) {
    start(lab, away);
    eventually("no frame is missing", || {
        lab.run("recover --adopt run/").code == 0 && lab.run("series missing run").code == 0
    });
}

#[test]
fn a_returning_pack_brings_its_frames_back_and_changes_none() {
    let lab = &Lab::up(NINE_SERVERS);
    let (away, first) = lose_a_pack(lab, "stage run");
    assert_eq!(put(&open_reader(lab), 0, [(first, frame(FRAMES, 16))]), [Ok(())]);
    assert_brings_back(lab, Some(first), || return_and_adopt(lab, &away));
}

#[test]
fn a_returning_pack_brings_its_frames_back_to_a_sealed_run() {
    let lab = &Lab::up(NINE_SERVERS);
    let (away, _) = lose_a_pack(lab, "seal run");
    assert_brings_back(lab, None, || return_and_adopt(lab, &away));
}

#[test]
fn an_open_series_finds_the_frames_that_an_eviction_brings_back() {
    let lab = &Lab::up(NINE_SERVERS);
    lose_a_pack(lab, "archive run tape");
    assert_brings_back(lab, None, || drop(lab.run("evict run --yes --timeout 60").ok()));
}

#[test]
fn a_sealed_run_with_a_changed_frame_gets_the_rest_back_and_keeps_it_all() {
    let lab = &Lab::up(NINE_SERVERS);
    let (away, first) = lose_a_pack(lab, "stage run");
    assert_eq!(put(&open_reader(lab), 0, [(first, frame(FRAMES, 16))]), [Ok(())]);
    lab.run("archive run tape").ok();
    assert_brings_back(lab, Some(first), || return_and_adopt(lab, &away));
    lose_every_table(lab);
    eventually("it had recovered", || lab.run("recover --yes").code == 0);
    for line in ["stage run", "archive run tape", "evict run --yes --timeout 60"] {
        lab.run(line).ok();
        assert_whole(&open(lab), Some(first));
    }
}

#[test]
fn a_changed_frame_stays_if_its_pack_returns_only_for_the_next_recovery() {
    let lab = &Lab::up(NINE_SERVERS);
    let (away, first) = lose_a_pack(lab, "stage run");
    assert_eq!(put(&open_reader(lab), 0, [(first, frame(FRAMES, 16))]), [Ok(())]);
    lab.run("dev fault . kill all").ok();
    let servers = Vec::from_iter((0..9).map(|n| format!("server:{n}")));
    servers.iter().for_each(|name| drop(std::fs::remove_dir_all(lab.data(name).join("voter"))));
    // The pack's holders report while all but one of the others are off.
    let others = Vec::from_iter(servers.into_iter().filter(|name| !away.contains(name)));
    start(lab, &[&away[..], &others[..1]].concat());
    lab.run("recover --yes").exits(4);
    return_and_adopt(lab, &others[1..]);
    assert_whole(&open(lab), Some(first));
}

#[test]
fn a_pack_that_returns_after_its_runs_eviction_joins_the_archive() {
    let lab = &Lab::up(NINE_SERVERS);
    let (away, _) = lose_a_pack(lab, "stage run");
    lab.run("archive run tape").ok();
    lab.run("evict run --yes --timeout 60").ok();
    assert_brings_back(lab, None, || return_and_adopt(lab, &away));
    lab.run("archived verify run tape").ok();
}
