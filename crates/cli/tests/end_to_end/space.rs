//! Servers with little space: filling it, seeing that it is full, and getting it back.

use std::fs;
use std::time::{Duration, Instant};

use crate::lab::{Lab, eventually, frame};

const SIZE: u32 = 2_000_000;

#[test]
fn a_full_cluster_says_so_reads_retires_and_takes_writes_again() {
    let lab = Lab::up("--servers 3 --disk-gb 0.3");
    let fits = |n| lab.put_if_room(&format!("old/{n}"), &frame(n, SIZE));
    assert!(!(0..200).all(fits), "the space is not limited");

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
fn status_counts_as_free_only_what_can_be_written() {
    let lab = Lab::up("--servers 4 --disk-gb 0.3");
    for server in ["server:2", "server:3"] {
        lab.kill(server);
        let file = lab.data(server).with_file_name("server.toml");
        let small = fs::read_to_string(&file).unwrap();
        fs::write(file, small.replace("disk_gb = 0.3", "disk_gb = 1.5")).unwrap();
        lab.run(&format!("dev start . {server}")).ok();
    }
    lab.await_status("the larger disks count", |it| {
        it["health"] == "healthy" && it["space"]["capacity_bytes"].as_f64() > Some(2.4e9)
    });
    let free = lab.run("status --json").json()["space"]["free_bytes"].as_f64().unwrap();

    let put = |&n: &u64| lab.put_if_room(&format!("run/{n}"), &frame(n, SIZE));
    let copies = 3.0 * (0..400).take_while(put).count() as f64 * f64::from(SIZE);
    // It is 4/3 if the writes happen to spread evenly.
    assert!((0.95..1.5).contains(&(copies / free)), "{free} bytes were free, and {copies} fit");
    lab.await_status("it is full", |it| it["health"] == "full" && it["space"]["free_bytes"] == 0);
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
