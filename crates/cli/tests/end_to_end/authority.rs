//! Whose word deletes a copy: never another founding's, and never without an admin's signature.

use std::collections::BTreeSet;

use chunkcast_client::ClusterFile;

use crate::lab::{Lab, eventually, frame, refusal};
use crate::recovery::{lose_every_log, number_of};

const VOTERS: &str = "server:0,server:1,server:2,server:3,server:4";

/// The IDs of the copies on one server's disk. The cluster must be down.
pub fn copies_on(lab: &Lab, server: u16) -> BTreeSet<String> {
    let folder = lab.dir().join(format!("server-{server}/data/chunks"));
    let audit = chunkcast_store::audit(&chunkcast_disk::RealDisk::open(folder).unwrap()).unwrap();
    audit.copies.iter().map(|copy| copy.chunk.id.to_string()).collect()
}

#[test]
fn a_second_init_deletes_nothing_and_denies_no_chunk() {
    survives_a_second_init("kill");
}

#[test]
fn a_second_init_deletes_nothing_on_servers_that_never_restart() {
    survives_a_second_init("pause");
}

/// `fault` is what keeps the servers that do not vote from answering `init`.
fn survives_a_second_init(fault: &str) {
    let lab = Lab::up("--servers 9 --repair-after 600");
    (0..12).for_each(|n| drop(lab.put(&format!("run/{n}"), &frame(n, 10_000))));
    let mut before = Vec::new();
    eventually("the first log has freed the spare copies", || {
        lab.run("dev down .").ok();
        before = Vec::from_iter((0..9).map(|server| copies_on(&lab, server)));
        lab.run("dev up .").ok();
        before.iter().flatten().count() == 3 * 12
    });

    lab.run(&format!("dev fault . wipe {VOTERS}")).ok();
    lab.run("init server-0/server.toml").fails(2, "chunkcast recover");
    // With the others stopped, nobody can tell `init` that the cluster is not new.
    match fault {
        "kill" => (5..9).for_each(|n| lab.kill(&format!("server:{n}"))),
        _ => {
            drop(lab.run(&format!("dev fault . {fault} server:5,server:6,server:7,server:8")).ok())
        }
    }
    // Only the second log is quick to fence, so the first has moved no copy from a slow server.
    let path = lab.dir().join("cluster.toml");
    let file = ClusterFile { repair_after_s: 1.0, ..ClusterFile::load(&path).unwrap() };
    std::fs::remove_file(&path).unwrap();
    file.save(path).unwrap();
    (0..5).for_each(|n| drop(lab.run(&format!("init server-{n}/server.toml")).ok()));
    lab.run("dev heal .").ok();
    std::thread::scope(|scope| {
        for n in 0..9 {
            let lab = &lab;
            scope.spawn(move || lab.run(&format!("dev start . server:{n}")));
        }
    });
    lab.await_status("the other servers are reported, and have been fenced", |status| {
        let servers = status["servers"].as_array().unwrap();
        status["health"] == "foreign-servers"
            && status["custody"]["foreign_servers"].as_array().unwrap().len() == 4
            && servers[5..].iter().all(|server| server["state"] == "fenced")
    });
    for line in ["get run/0", "get run/never", "ls run/"] {
        refusal(4, || lab.run(&format!("{line} --timeout 1")));
    }
    lab.run("discard server:5 --yes").fails(2, "another founding");

    lab.run("dev down .").ok();
    assert_eq!(Vec::from_iter((5..9).map(|server| copies_on(&lab, server))), before[5..]);
}

#[test]
fn retire_deletes_only_what_exists_and_can_delete_a_chunk_with_no_run() {
    let lab = Lab::up("--servers 5");
    for id in ["frame.raw", "frame.raw2", "run/1"] {
        lab.put(id, b"frame");
    }
    lab.run("retire run7 --yes").fails(3, "still free");
    lab.run("retire frame.raw --yes").fails(2, "--chunk");
    lab.run("retire run/1 --yes").fails(2, "only with its run");
    lab.run("retire run/1 --chunk --yes").fails(2, "belongs to a run");
    lab.run("retire frame --chunk --yes").fails(3, "still free");
    for id in ["run7/0", "frame.raw/0", "run/1/0", "frame"] {
        lab.put(id, b"the name is still free");
    }

    lab.run("retire frame.raw --chunk --yes").ok();
    lab.run("get frame.raw").fails(8, "retired");
    lab.feed("put frame.raw -", b"frame").fails(8, "retired");
    assert_eq!(lab.run("ls frame").ok().text(), "frame\nframe.raw/0\nframe.raw2\n");
    eventually("its copies are gone, and no others", || {
        lab.run("dev down .").ok();
        let ids: BTreeSet<_> = (0..5).flat_map(|server| copies_on(&lab, server)).collect();
        lab.run("dev up .").ok();
        !ids.contains("frame.raw") && ids.len() == 6
    });
}

#[test]
fn retiring_a_large_file_with_no_run_names_the_parts_that_stay() {
    let lab = Lab::up("--servers 5");
    lab.put("movie", &frame(1, 65 << 20));
    let report = lab.run("retire movie --chunk --yes --json").ok().json();
    let parts = report["parts_kept"].as_array().unwrap();
    for part in parts {
        lab.run(&format!("retire {} --chunk --yes", part.as_str().unwrap())).ok();
    }
    assert!(!parts.is_empty() && lab.run("status --json").ok().json()["chunks"] == 0);
}

/// A chunk's last holder is declared lost, and returns after the ID has taken other bytes.
#[test]
fn a_copy_that_the_log_has_lost_is_kept_and_reported_until_it_is_discarded() {
    let lab = Lab::up("--servers 7 --repair-after 600");
    let (number, holder) = (5, "server:5".to_string());
    let mut ids = (0..200).map(|n| format!("run/late{n}"));
    let is_last = |holders: Vec<String>| holders.iter().max() == Some(&holder);
    let late = ids.find(|id| is_last(lab.put(id, b"frame"))).unwrap();
    let lost = lab.holders(&late);
    let emptied = Vec::from_iter(lost.iter().map(|it| number_of(it)).filter(|&it| it != number));
    lose_every_log(&lab, 7, &emptied, &[number]);
    lab.run(&format!("recover --yes --lost {} --reopen run/", lost.join(","))).ok();
    lab.put("run/early", b"frame");
    lab.put(&late, b"other bytes");

    lab.run("dev start . server:5").ok();
    lab.await_status("the copy is reported", |it| {
        it["custody"]["unexplained_copies"][&holder] == 1
    });
    lab.run("dev down .").ok();
    assert!(copies_on(&lab, number).contains(&late));
    lab.run("dev up .").ok();

    lab.run(&format!("discard {holder} --yes --key keys/writer.key")).fails(9, "denied");
    lab.run(&format!("discard {holder} --yes")).ok();
    lab.await_status("none is left", |it| it["custody"]["unexplained_copies"][&holder].is_null());
    lab.assert_holds("run/early", b"frame");
    lab.run("dev down .").ok();
    assert!(!copies_on(&lab, number).contains(&late));
}

#[test]
fn discard_waits_for_a_server_that_is_starting() {
    let lab = Lab::up("--servers 7 --repair-after 600");
    lab.kill("server:6");
    std::thread::scope(|scope| {
        scope.spawn(|| {
            std::thread::sleep(std::time::Duration::from_secs(1));
            lab.run("dev start . server:6").ok();
        });
        lab.run("discard server:6 --yes").ok();
    });
}
