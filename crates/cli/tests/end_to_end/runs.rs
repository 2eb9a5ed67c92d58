//! Whole runs: following, retiring, and copying to and from folders.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Stdio;

use serde_json::Value;

use crate::lab::{Lab, eventually, frame};

fn commits(lines: impl Iterator<Item = String>) -> Vec<(String, u64)> {
    let parse = |line: String| serde_json::from_str::<Value>(&line).unwrap();
    lines
        .map(parse)
        .map(|it| (it["id"].as_str().unwrap().into(), it["cursor"].as_u64().unwrap()))
        .collect()
}

#[test]
fn a_follower_sees_each_chunk_once_and_in_order_while_the_leader_dies() {
    let lab = Lab::up("--servers 9 --repair-after 600");
    // Not in the order of their names, with another run and a retry in between.
    let ids: Vec<_> = (0..12).map(|n| format!("run/{}", n * 5 % 12)).collect();
    lab.put(&ids[0], b"frame");
    let mut live = lab.command("follow run/ --json --count 12");
    let mut live = live.stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(live.stdout.take().unwrap()).lines().map(Result::unwrap);
    let mut seen = commits(lines.by_ref().take(1));
    for (n, id) in ids.iter().enumerate() {
        if n == 6 {
            lab.run("dev fault . kill leader").ok();
        }
        lab.put(id, b"frame");
        lab.put(&format!("run2/{n}"), b"other");
    }
    seen.extend(commits(lines));
    assert!(live.wait().unwrap().success());
    assert_eq!(Vec::from_iter(seen.iter().map(|(id, _)| id.clone())), ids);

    lab.run("dev down .").ok();
    lab.run("dev up .").ok();
    let resumed = lab.run(&format!("follow run/ --json --count 8 --cursor {}", seen[3].1)).ok();
    assert_eq!(commits(resumed.text().lines().map(String::from)), seen[4..]);
}

#[test]
fn a_retired_run_frees_its_space_and_nothing_brings_it_back() {
    const SIZE: u32 = 2_000_000;
    let lab = Lab::up("--servers 6 --repair-after 1");
    (0..10).for_each(|n| drop(lab.put(&format!("run1/{n}"), &frame(n, SIZE))));
    lab.put("run10/0", b"a neighbour");
    lab.run("retire run1").fails(2, "--yes");
    lab.run("retire run1 --yes --key keys/writer.key").fails(9, "denied");

    // One holder misses it, and its copies are being rebuilt meanwhile.
    let absent = lab.holders("run1/0").remove(0);
    lab.kill(&absent);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let put = |n| lab.feed(&format!("put run1/{n} -"), &frame(n, SIZE)).code;
            assert!((10..1000).map(put).any(|code| code == 8), "the writer was never told");
        });
        lab.await_status("healing began", |status| status["healing"]["rebuilt"] != 0);
        lab.feed("retire run1 --timeout 60", b"run1\n").ok();
    });
    lab.run(&format!("dev start . {absent}")).ok();

    for line in ["get run1/0", "locate run1/0", "get run1/never", "put run1/0 -"] {
        lab.run(line).fails(8, "retired");
    }
    assert_eq!(lab.run("ls").ok().text(), "run10/0\n");
    assert_eq!(lab.run("follow --count 1").ok().text(), "run10/0\n");
    lab.await_status("only the neighbour counts", |it| {
        it["chunks"] == 1 && it["health"] == "healthy"
    });
    eventually("the servers have no copy left", || {
        lab.run("dev down .").ok();
        let audit = |n| {
            let folder = lab.dir().join(format!("server-{n}/data/chunks"));
            chunkcast_store::audit(&chunkcast_disk::RealDisk::open(folder).unwrap()).unwrap().copies
        };
        let left = (0..6).flat_map(audit).any(|copy| copy.chunk.size == SIZE);
        lab.run("dev up .").ok();
        !left
    });
    lab.run("get run1/0").fails(8, "retired");
    lab.assert_holds("run10/0", b"a neighbour");
}

#[test]
fn a_folder_goes_in_and_comes_out_and_either_way_resumes() {
    let lab = Lab::up("--servers 6");
    let (source, target) = (lab.dir().join("in/sub"), lab.dir().join("out/sub"));
    let write = |n: u64| fs::write(source.join(format!("f{n}.raw")), frame(n, 30_000)).unwrap();
    let counts = |line| {
        let report = lab.run(line).ok().json();
        ["copied", "skipped"].map(|name| report[name].as_u64().unwrap())
    };
    fs::create_dir_all(&source).unwrap();
    (0..40).filter(|n| ![7, 20, 21].contains(n)).for_each(write);
    assert_eq!(counts("put run in --json --timeout 60"), [37, 0]);
    assert_eq!(lab.run("ls run/ --missing --expect 0-41").exits(3).text(), "7\n20-21\n40-41\n");
    write(7);
    assert_eq!(counts("put run in --json --timeout 60"), [1, 37]);

    assert_eq!(counts("get run -r -o out --json --timeout 60"), [38, 0]);
    fs::write(target.join("f3.raw"), frame(99, 30_000)).unwrap();
    assert_eq!(counts("get run -r -o out --json --timeout 60"), [1, 37]);
    assert!(fs::read(target.join("f3.raw")).unwrap() == frame(3, 30_000));

    fs::write(source.join("f3.raw"), b"other bytes").unwrap();
    lab.run("put run in").fails(7, "f3.raw");
    lab.run("get other -r -o out").fails(3, "no ID starts with other/");
}

#[test]
fn a_file_larger_than_a_chunk_is_one_file_to_every_command() {
    let lab = Lab::up("--servers 3");
    let bytes = [frame(1, 40_000_000), frame(2, 30_000_000)].concat();
    lab.feed("put run/movie - --timeout 60", &bytes).ok();
    lab.assert_holds("run/movie", &bytes);
    assert_eq!(lab.run("ls").ok().text(), "run/movie\n");
    assert_eq!(lab.run("follow --count 1").ok().text(), "run/movie\n");
    assert_eq!(lab.run("locate run/movie --json").ok().json()["size"], bytes.len());
    lab.feed("put run/movie -", b"other bytes").fails(7, "conflict");

    assert_eq!(lab.run("get run -r -o out --json --timeout 60").ok().json()["copied"], 1);
    assert_eq!(lab.run("get run -r -o out --json --timeout 60").ok().json()["skipped"], 1);
    assert!(fs::read(lab.dir().join("out/movie")).unwrap() == bytes);
    lab.run("retire run --yes").ok();
    lab.await_status("the parts were retired too", |status| status["chunks"] == 0);
}

#[test]
fn runs_are_listed_with_times_that_outlast_a_retry_and_a_restart() {
    let lab = Lab::up("--servers 3");
    let now = || humantime::format_rfc3339_millis(std::time::SystemTime::now()).to_string();
    let before = now();
    for id in ["beam/a/0", "beam/a/1", "beam/b/0", "old/0"] {
        lab.put(id, b"frame");
    }
    lab.run("retire old --yes").ok();
    let (runs, listed) = (lab.run("runs --json").ok().json(), lab.run("ls --json").ok().json());
    let [first, last] = [0, 2].map(|n| listed[n]["committed_at"].as_str().unwrap());
    assert!([&*before, first, last, &*now()].is_sorted());
    let beam = serde_json::json!([
        { "run": "beam", "chunks": 3, "bytes": 15, "first_commit": first, "last_commit": last }
    ]);
    assert_eq!(runs, beam);
    assert!(lab.run("runs beam").ok().text().contains("\nbeam/a  2 "));

    lab.run("dev down .").ok();
    lab.run("dev up .").ok();
    lab.put("beam/a/0", b"frame");
    assert_eq!(lab.run("runs --json").ok().json(), beam);
    assert_eq!(lab.run("ls --json").ok().json()[0]["committed_at"], first);
}
