//! A server that was resumed from a snapshot, and restarts before it has reached a voter.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use chunkcast_disk::RealDisk;
use chunkcast_net::ClusterFile;
use chunkcast_store::{Job, Store, StoreConfig};
use chunkcast_wire::{Chunk, ServerId};
use rustix::process::Signal;

use crate::lab::{Lab, eventually, signal};

const SERVER: &str = "server:5";

fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

#[test]
fn a_disk_that_went_back_and_wrote_more_than_it_lost_gets_its_copies_again() {
    let lab = Lab::up("--servers 6 --repair-after 600");
    let mut ids = (0..200).map(|n| format!("run/{n}"));
    let mut put_on_server =
        || ids.find(|id| lab.put(id, b"frame").iter().any(|it| it == SERVER)).unwrap();
    put_on_server();
    let (data, snapshot) = (lab.data(SERVER), lab.dir().join("snapshot"));
    let pid = lab.servers()[5]["pid"].as_u64().unwrap() as u32;
    signal(pid, Signal::STOP);
    copy(&data, &snapshot);
    signal(pid, Signal::CONT);
    let lost = put_on_server();
    let generation =
        || lab.run(&format!("locate {lost} --json")).ok().json()["generation"].as_u64().unwrap();
    let before = generation();
    lab.kill(SERVER);

    fs::remove_dir_all(&data).unwrap();
    fs::rename(&snapshot, &data).unwrap();
    let cluster = ClusterFile::load(lab.dir().join("cluster.toml")).unwrap().id;
    let disk = Arc::new(RealDisk::open(data.join("chunks")).unwrap());
    let (store, _) = Store::open(disk, StoreConfig::new(cluster, ServerId(5))).unwrap();
    for n in 0..100 {
        let chunk = Chunk::of(format!("unclaimed/{n}").parse().unwrap(), b"").unwrap();
        store.run(vec![Job::keep(chunk, "".into())]).remove(0).unwrap();
    }
    drop(store);

    lab.run(&format!("dev start . {SERVER}")).ok();
    eventually("the lost copy is rebuilt", || generation() > before);
}
