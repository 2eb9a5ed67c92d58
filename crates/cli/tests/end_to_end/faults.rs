//! `dev fault`, and what outside scripts do to a cluster's processes and folders by themselves.

use std::fs;
use std::process::Command;

use serde_json::Value;

use crate::lab::{Lab, eventually, frame, has_namespaces};

fn minority_serves_but_decides_nothing(lab: &Lab) {
    let bytes = frame(1, 300_000);
    let holder = lab.put("run/1", &bytes).remove(0);
    lab.run(&format!("dev fault . partition {holder},writer:1,reader:1")).ok();

    lab.feed_at("writer:1", "put run/2 -", b"minority").fails(5, "no-majority");
    assert!(lab.feed_at("reader:1", "get run/1", &[]).ok().stdout == bytes);
    assert_eq!(lab.feed_at("reader:1", "locate run/1 --json", &[]).ok().json()["confirmed"], false);
    lab.feed_at("reader:1", "get run/never --timeout 3", &[]).fails(4, "unavailable");
    assert!(!lab.put("run/3", &bytes).contains(&holder));

    lab.run("dev heal .").ok();
    lab.feed_at("writer:1", "put run/2 - --timeout 60", b"minority").ok();
    lab.assert_holds("run/2", b"minority");
}

#[test]
fn a_minority_serves_but_decides_nothing_on_the_relay() {
    minority_serves_but_decides_nothing(&Lab::up("--servers 9 --repair-after 600"));
}

#[test]
fn a_minority_serves_but_decides_nothing_on_real_multicast() {
    if has_namespaces() {
        let lab = Lab::up("--servers 9 --repair-after 600 --fabric multicast");
        minority_serves_but_decides_nothing(&lab);
        lab.run("dev fault . burst_loss all").fails(2, "--fabric relay");
    }
}

#[test]
fn a_chunk_with_no_holder_in_reach_is_unavailable_and_never_not_found() {
    let lab = Lab::up("--servers 9 --repair-after 600");
    let holders = lab.put("run/1", b"frame").join(",");
    lab.run(&format!("dev fault . pause {holders}")).ok();
    lab.run("get run/1 --timeout 2").fails(4, "unavailable");
    lab.run("dev heal .").ok();
    lab.assert_holds("run/1", b"frame");
}

#[test]
fn a_power_cut_of_the_whole_cluster_loses_nothing() {
    let lab = Lab::up("--servers 6");
    let frames: Vec<_> = (0..5).map(|key| (format!("run/{key}"), frame(key, 100_000))).collect();
    frames.iter().for_each(|(id, bytes)| drop(lab.put(id, bytes)));
    lab.run("dev fault . power_loss all").ok();
    (0..6).for_each(|number| drop(lab.run(&format!("dev start . server:{number}")).ok()));
    frames.iter().for_each(|(id, bytes)| lab.assert_holds(id, bytes));
}

/// Proves that the chunk is whole again since its acknowledgement `put`: whichever holder is left
/// alone, it serves the bytes.
fn assert_heals(lab: &Lab, put: &Value, bytes: &[u8]) {
    let id = put["id"].as_str().unwrap();
    eventually("the chunk was placed anew", || {
        let located = lab.run(&format!("locate {id} --json"));
        located.code == 0 && located.json()["generation"].as_u64() > put["generation"].as_u64()
    });
    lab.await_status("nothing is short", |status| status["health"] == "healthy");
    for holder in lab.holders(id) {
        lab.run(&format!("dev fault . partition {holder},reader:0")).ok();
        assert!(lab.feed_at("reader:0", &format!("get {id}"), &[]).ok().stdout == bytes);
        lab.run("dev heal .").ok();
    }
}

#[test]
fn a_folder_that_was_removed_by_hand_is_rebuilt() {
    let (lab, bytes) = (Lab::up("--servers 6 --repair-after 600"), frame(1, 100_000));
    let put = lab.put_described("run/1", &bytes);
    let holder = put["holders"][0].as_str().unwrap();
    lab.kill(holder);
    fs::remove_dir_all(lab.data(holder)).unwrap();
    lab.run(&format!("dev start . {holder}")).ok();
    assert_heals(&lab, &put, &bytes);
}

#[test]
fn an_old_copy_of_a_folder_is_noticed_and_made_good() {
    let (lab, bytes) = (Lab::up("--servers 3 --repair-after 600"), frame(1, 100_000));
    let (data, copy) = (lab.data("server:1"), lab.dir().join("backup"));
    lab.kill("server:1");
    assert!(Command::new("cp").arg("-a").args([&data, &copy]).status().unwrap().success());
    lab.run("dev start . server:1").ok();
    let put = lab.put_described("run/1", &bytes);

    lab.kill("server:1");
    fs::remove_dir_all(&data).unwrap();
    fs::rename(&copy, &data).unwrap();
    lab.run("dev start . server:1").ok();

    assert_heals(&lab, &put, &bytes);
}

#[test]
fn full_disks_refuse_writes_and_keep_what_they_have() {
    let (lab, large) = (Lab::up("--servers 6"), frame(2, 60_000_000));
    lab.put("run/1", b"frame");
    lab.run("dev fault . disk_full all").ok();
    // Space that was set aside earlier may take the first few.
    let mut puts = (0..20).map(|index| lab.feed(&format!("put big/{index} -"), &large));
    puts.find(|put| put.code != 0).expect("a full disk refuses").fails(6, "free space");
    lab.assert_holds("run/1", b"frame");

    lab.run("dev heal .").ok();
    lab.put("run/2", &large);
    assert!(lab.servers().iter().all(|server| server["state"] == "running"));
}

#[test]
fn servers_are_added_and_drained() {
    let lab = Lab::up("--servers 6");
    let holder = lab.put("run/1", b"frame").remove(0);
    lab.run("dev fault . add_servers 2").ok();
    lab.await_status("the new servers are up", |status| status["servers"][7]["up"] == true);

    lab.run("drain server:99").fails(2, "no such server");
    lab.run(&format!("drain {holder} --wait")).ok();

    assert!(!lab.holders("run/1").contains(&holder));
    lab.assert_holds("run/1", b"frame");
}

#[test]
fn a_server_that_loses_one_of_its_disks_loses_only_the_copies_on_it() {
    const CHUNKS: u64 = 40;
    let lab = Lab::up("--servers 3 --repair-after 600");
    let home = lab.data("server:1").parent().unwrap().to_owned();
    let restart_after = |change: &dyn Fn()| {
        lab.kill("server:1");
        change();
        lab.run("dev start . server:1").ok();
    };
    restart_after(&|| {
        let file = fs::read_to_string(home.join("server.toml")).unwrap();
        fs::write(home.join("server.toml"), file + "more_data = ['b', 'c']\n").unwrap();
    });
    (0..CHUNKS).for_each(|n| drop(lab.put(&format!("run/{n}"), &frame(n, 50_000))));

    restart_after(&|| {
        fs::remove_dir_all(home.join("b")).unwrap();
        fs::write(home.join("b"), "not a folder any more").unwrap();
    });
    lab.await_status("the lost copies were rebuilt", |status| {
        let is_healed = status["healing"]["surveyed"] == true;
        let is_healed = is_healed && status["healing"]["short_of_copies"] == 0;
        status["servers"][1]["disks"] == 2
            && is_healed
            && status["health"] == "degraded"
            && status["servers"][1]["failed_disks"] == 1
    });
    assert!(lab.run("status").ok().text().contains("Disks    1 failed, on server:1"));
    assert!(lab.run("doctor").exits(1).text().contains("1 failed, on server:1"));
    let generation =
        |n| lab.run(&format!("locate run/{n} --json")).ok().json()["generation"].clone();
    let untouched = (0..CHUNKS).filter(|&n| generation(n) == 1).count() as u64;
    assert!((CHUNKS / 2..CHUNKS).contains(&untouched), "{untouched} kept their placement");

    lab.kill("server:0");
    lab.kill("server:2");
    (0..CHUNKS).for_each(|n| lab.assert_holds(&format!("run/{n}"), &frame(n, 50_000)));
}

#[test]
fn a_voter_that_meets_rot_in_its_table_is_replaced() {
    let lab = Lab::up("--servers 7 --repair-after 600");
    fs::create_dir(lab.dir().join("frames")).unwrap();
    (0..2000).for_each(|n| fs::write(lab.dir().join(format!("frames/{n}")), "frame").unwrap());
    // The state machine comes first in a file and the index last. Without either, the voter would not start.
    let tables = lab.data("server:0").join("voter/placements-a.table/tables");
    let is_large =
        |path: &std::path::PathBuf| fs::read(path).is_ok_and(|bytes| bytes.len() > 100_000);
    // A checkpoint may split the records over small files. With more of them, those are merged.
    let mut puts = 0;
    eventually("the records reached the table", || {
        lab.run(&format!("put run/{puts}/ frames")).ok();
        puts += 1;
        std::thread::sleep(std::time::Duration::from_secs(3));
        fs::read_dir(&tables).unwrap().any(|it| is_large(&it.unwrap().path()))
    });
    lab.kill("server:0");
    for path in fs::read_dir(&tables).unwrap().map(|it| it.unwrap().path()).filter(is_large) {
        let mut bytes = fs::read(&path).unwrap();
        let at = bytes.len() * 3 / 4;
        bytes[at] ^= 1;
        fs::write(&path, bytes).unwrap();
    }
    lab.run("dev start . server:0").ok();

    eventually("the seat moved", || {
        // Listings go to any voter, and so in time to this one.
        lab.run("ls run/");
        let voters: Vec<_> = lab.servers().into_iter().filter(|it| it["voter"] == true).collect();
        voters.len() == 5 && voters.iter().all(|it| it["name"] != "server:0")
    });
    assert_eq!(lab.run("ls run/").ok().text().lines().count(), 2000 * puts);
}
