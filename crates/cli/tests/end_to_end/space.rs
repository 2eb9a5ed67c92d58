//! Servers with little space: filling it, seeing that it is full, and getting it back.

use std::fs;
use std::time::{Duration, Instant};

use crate::lab::{Lab, eventually, frame};

const SIZE: u32 = 2_000_000;

#[test]
fn a_full_cluster_says_so_reads_retires_and_takes_writes_again() {
    let lab = Lab::up("--servers 3 --disk-gb 0.3");
    let put = |n| lab.feed(&format!("put old/{n} - --timeout 3"), &frame(n, SIZE));
    let refused = (0..200).map(put).find(|ran| ran.code != 0).expect("the space is limited");
    refused.fails(6, "disks are full");

    lab.await_status("it is full", |it| it["health"] == "full" && it["space"]["full"] == true);
    // A patient writer is refused too, without waiting for its timeout.
    let began = Instant::now();
    lab.feed("put old/patient - --timeout 60", &frame(0, SIZE)).fails(6, "disks are full");
    assert!(began.elapsed() < Duration::from_secs(60));
    assert!(lab.run("status").ok().text().contains("so writes are refused"));
    assert!(lab.run("doctor").exits(1).text().contains("FAILED   space"));
    lab.assert_holds("old/0", &frame(0, SIZE));

    lab.run("retire old --yes --timeout 60").ok();
    lab.await_status("it has room", |it| it["health"] == "healthy");
    lab.put("new/0", &frame(0, SIZE));
}

#[test]
fn a_drained_server_gives_its_space_back() {
    let lab = Lab::up("--servers 7");
    let holders = (0..6).map(|n| lab.put(&format!("run/{n}"), &frame(n, SIZE)));
    let server = holders.collect::<Vec<_>>().remove(0).remove(0);
    lab.run(&format!("drain {server} --wait")).ok();
    eventually("it has no segment left", || {
        let mut files = fs::read_dir(lab.data(&server).join("chunks")).unwrap();
        !files.any(|file| file.unwrap().file_name().to_string_lossy().starts_with("segment-"))
    });
    (0..6).for_each(|n| lab.assert_holds(&format!("run/{n}"), &frame(n, SIZE)));
}
