//! `salvage`, on the folders of stopped servers.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use chunkcast_client::ClusterFile;
use chunkcast_disk::RealDisk;
use chunkcast_store::{Job, SEGMENT_PREFIX, Store, StoreConfig, audit};
use chunkcast_wire::{Chunk, Digest, ServerId};
use serde_json::{Value, json};

use crate::lab::{Lab, Room, finish, frame, run};

fn contents(folder: &Path) -> BTreeMap<PathBuf, (SystemTime, Option<Digest>)> {
    let describe = |entry: walkdir::DirEntry| {
        let digest = fs::read(entry.path()).ok().map(|bytes| Digest::of(&bytes));
        (entry.path().into(), (entry.metadata().unwrap().modified().unwrap(), digest))
    };
    walkdir::WalkDir::new(folder).into_iter().map(|it| describe(it.unwrap())).collect()
}

fn keep_unmarked(lab: &Lab, id: &str, bytes: &'static [u8]) {
    let cluster = ClusterFile::load(lab.dir().join("cluster.toml")).unwrap().id;
    let disk = Arc::new(RealDisk::open(lab.data("server:0").join("chunks")).unwrap());
    let (store, found) = Store::open(disk, StoreConfig::new(cluster, ServerId(0))).unwrap();
    let keep = Job::keep(Chunk::of(id.parse().unwrap(), bytes).unwrap(), bytes.into());
    for job in [Job::SaveIdentity(found.identity), keep] {
        store.run(vec![job]).remove(0).unwrap();
    }
}

fn rot(folder: &Path, bytes: &[u8]) {
    let is_segment = |it: &PathBuf| it.to_string_lossy().contains(&format!("/{SEGMENT_PREFIX}"));
    for path in contents(folder).into_keys().filter(|it| is_segment(it) && it.is_file()) {
        let mut content = fs::read(&path).unwrap();
        if let Some(at) = content.windows(bytes.len()).position(|it| it == bytes) {
            content[at] ^= 1;
            return fs::write(path, content).unwrap();
        }
    }
    panic!("no segment has those bytes");
}

#[test]
fn a_stopped_servers_chunks_reach_another_cluster_and_its_folder_is_unchanged() {
    let lab = Lab::up("--servers 3");
    let large = frame(1, 70 << 20);
    let stored =
        [("run/1", &b"one"[..]), ("run/1/a", b"beneath"), ("../x", b"odd"), ("run/large", &large)];
    stored.iter().for_each(|(id, bytes)| drop(lab.put(id, bytes)));
    lab.put("run/rotten", b"these bytes will rot");
    let data = lab.data("server:0");
    let salvage = format!("salvage {} --json -o", data.display());
    lab.run(&format!("{salvage} out")).fails(2, "in use");
    lab.run("dev down .").ok();
    keep_unmarked(&lab, "run/1", b"a rival");
    rot(&data, b"these bytes will rot");

    let before = contents(&data);
    lab.run(&format!("{salvage} {}/out", data.display())).fails(2, "outside");
    lab.run("salvage keys -o out").fails(2, "no server's data folder");
    let report = lab.run(&format!("{salvage} out")).exits(4).json();
    lab.run(&format!("{salvage} out")).fails(2, "no empty folder");
    assert_eq!(contents(&data), before);
    assert_eq!(
        [&report["unmarked"], &report["damaged"]],
        [&json!(["run/1"]), &json!(["run/rotten"])]
    );
    let out = lab.dir().join("out");
    assert_eq!(fs::read(out.join("committed/run/1")).unwrap(), b"one");
    assert!(fs::read(out.join("committed/run/large")).unwrap() == large);
    assert_eq!(fs::read(out.join("unmarked/run/1")).unwrap(), b"a rival");
    assert!(!out.join("x").exists() && !out.join("committed/run/rotten").exists());

    lab.run("dev up other --servers 3").ok();
    let other = |line: &str| lab.run(&format!("--cluster other/cluster.toml {line}"));
    let answers = [other("salvage out --put-back --timeout 60")].into_iter();
    let answers = Vec::from_iter(answers.chain(stored.map(|(id, _)| other(&format!("get {id}")))));
    lab.run("dev down other").ok();
    let bytes = answers.into_iter().map(|it| it.ok().stdout).skip(1);
    assert!(bytes.eq(stored.map(|(_, bytes)| bytes)));
}

#[test]
fn the_folders_of_every_release_are_read() {
    for saved in fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/saved")).unwrap() {
        let saved = saved.unwrap().path();
        let name = saved.file_name().unwrap().to_string_lossy();
        if !name.starts_with("six-servers") {
            continue;
        }
        let room = Room::take();
        let dir = room.dir();
        finish(std::process::Command::new("tar").arg("-xzf").arg(&saved).current_dir(dir), &[])
            .ok();
        let mut copies = 0;
        for n in 0..6 {
            let data = dir.join(format!("server-{n}/data"));
            let before = contents(&data);
            run(dir, &format!("salvage server-{n}/data -o out-{n}")).ok();
            assert_eq!(contents(&data), before, "{name}");
            let out = dir.join(format!("out-{n}"));
            let list = fs::read_to_string(out.join("chunks.jsonl")).unwrap();
            let listed = Vec::from_iter(list.lines().map(|it| it.parse::<Value>().unwrap()));
            for copy in audit(&RealDisk::open(data.join("chunks")).unwrap()).unwrap().copies {
                let listed = listed.iter().find(|it| it["id"] == copy.chunk.id.as_str());
                let file = listed.filter(|it| it["committed"] == true).map(|it| &it["file"]);
                let saved = fs::read(out.join(file.and_then(Value::as_str).unwrap_or_default()));
                // The run `late` is retired, and a server was stopped while it freed that.
                if saved.is_err() && copy.chunk.id.as_str().starts_with("late/") {
                    continue;
                }
                assert!(copy.chunk.matches(&saved.unwrap()), "{name}");
                copies += 1;
            }
        }
        assert!(copies >= 6, "{name}");
    }
}
