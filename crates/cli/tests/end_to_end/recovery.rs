//! `recover`, after the voters' disks are lost for good.

use std::collections::BTreeMap;

use serde_json::Value;

use crate::authority::copies_on;
use crate::lab::{Lab, eventually, frame};

const CHUNKS: u64 = 24;
const SIZE: u32 = 10_000;

fn names(servers: std::ops::Range<u16>) -> String {
    Vec::from_iter(servers.map(|number| format!("server:{number}"))).join(",")
}

/// Nine servers, of which the first five vote, with a run that is kept and one that is retired.
struct Site {
    lab: Lab,
    /// What `locate` said of each chunk.
    located: BTreeMap<u64, Value>,
}

impl Site {
    fn new() -> Site {
        let lab = Lab::up("--servers 9 --repair-after 600");
        let mut located = BTreeMap::new();
        for n in 0..CHUNKS {
            lab.put(&format!("run/{n:02}"), &frame(n, SIZE));
            located.insert(n, lab.run(&format!("locate run/{n:02} --json")).ok().json());
        }
        (0..6).for_each(|n| drop(lab.put(&format!("old/{n}"), b"retired")));
        // This one misses the retirement, and so offers its copies to the new log.
        let absent = (0..6).flat_map(|n| lab.holders(&format!("old/{n}"))).max().unwrap();
        lab.kill(&absent);
        lab.run("retire old --yes").ok();
        lab.run("recover --yes").fails(2, "has a leader");
        // Voters save their tables every two seconds.
        std::thread::sleep(std::time::Duration::from_secs(3));
        Site { lab, located }
    }

    fn wipe(&self, servers: std::ops::Range<u16>) {
        self.lab.run(&format!("dev fault . wipe {}", names(servers))).ok();
    }

    fn start(&self, servers: std::ops::Range<u16>) {
        // One that is running already says so, and fails.
        servers.for_each(|number| drop(self.lab.run(&format!("dev start . server:{number}"))));
    }

    /// The chunks that had a copy on one of these servers, and the others.
    fn split_by_copy_on(&self, servers: std::ops::Range<u16>) -> (Vec<u64>, Vec<u64>) {
        let is_held = |n: &u64| {
            let holders = self.located[n]["holders"].as_array().unwrap();
            servers.clone().any(|number| holders.contains(&format!("server:{number}").into()))
        };
        (0..CHUNKS).partition(is_held)
    }

    fn assert_recovered(&self, survivors: &[u64], listed: &[u64]) {
        let lab = &self.lab;
        let listing: String = listed.iter().map(|n| format!("run/{n:02}\n")).collect();
        // A write that was refused may take effect all the same, if a server had stored it.
        assert_eq!(lab.run("ls").ok().text().replace("refused/0\n", ""), listing);
        for &n in survivors {
            lab.assert_holds(&format!("run/{n:02}"), &frame(n, SIZE));
            let generation = |it: &Value| it["generation"].as_u64().unwrap();
            let now = lab.run(&format!("locate run/{n:02} --json")).ok().json();
            assert!(generation(&now) > generation(&self.located[&n]));
        }
        lab.feed(&format!("put run/{:02} -", survivors[0]), b"other").fails(7, "conflict");
        for line in ["get old/0", "get old/never", "put old/7 -"] {
            lab.run(line).fails(8, "retired");
        }
        lab.run("get run/never").fails(3, "not-found");
        lab.run("follow --cursor 5 --count 1").fails(1, "too old");
        lab.put("new/0", b"writes are back");
        let lost = listed.len() - survivors.len();
        lab.await_status("five vote, and the survivors have three copies", |status| {
            let healing = &status["healing"];
            status["voters"].as_array().unwrap().len() == 5
                && healing["surveyed"] == true
                && healing["short_of_copies"] == lost
                && healing["no_copy"] == lost
        });
    }
}

fn recovers_from_the_loss_of(voters: u16) {
    let site = Site::new();
    site.wipe(0..voters);
    site.start(0..9);
    site.lab.feed("put refused/0 -", b"frame").exits(5);
    site.lab.run("recover --yes --key keys/writer.key").fails(9, "admin");
    site.lab.run("recover").fails(2, "--yes");

    let report = site.lab.run("recover --yes --json").ok().json();
    let (survivors, lost) = site.split_by_copy_on(voters..9);
    // Only a surviving voter knows the names of the chunks that lost every copy.
    let (named, listed) = match voters {
        5 => (Vec::new(), survivors.clone()),
        _ => {
            (Vec::from_iter(lost.iter().map(|n| format!("run/{n:02}"))), Vec::from_iter(0..CHUNKS))
        }
    };
    assert_eq!(report["chunks_without_a_copy"], Value::from(named));
    site.assert_recovered(&survivors, &listed);

    eventually("no copy of the retired run is left", || {
        site.lab.run("dev down .").ok();
        let left = (0..9).flat_map(|it| copies_on(&site.lab, it)).any(|id| id.starts_with("old/"));
        site.lab.run("dev up .").ok();
        !left
    });
    site.lab.assert_holds("new/0", b"writes are back");
}

#[test]
fn three_voters_lose_their_disks() {
    recovers_from_the_loss_of(3);
}

#[test]
fn four_voters_lose_their_disks() {
    recovers_from_the_loss_of(4);
}

#[test]
fn all_five_voters_lose_their_disks() {
    recovers_from_the_loss_of(5);
}

#[test]
fn unknown_ids_wait_for_three_unheard_servers_and_a_late_server_is_adopted() {
    let site = Site::new();
    let lab = &site.lab;
    site.wipe(0..5);
    site.start(0..9);
    lab.run("dev fault . kill server:6,server:7,server:8").ok();
    let report = lab.run("recover --yes --json").exits(4).json();
    assert_eq!(report["unheard_servers"], Value::from(["server:6", "server:7", "server:8"]));
    assert_eq!(lab.run("status --json").ok().json()["health"], "recovering");
    for line in ["get run/never", "ls", "put new/0 -"] {
        let code = lab.run(&format!("{line} --timeout 2")).code;
        assert!([4, 6].contains(&code), "{line} exited {code}");
    }
    for n in site.split_by_copy_on(5..6).0 {
        lab.assert_holds(&format!("run/{n:02}"), &frame(n, SIZE));
    }

    lab.run("recover --lost server:5").fails(2, "not lost");
    lab.run("recover --lost server:6,server:7,server:8").ok();
    lab.run("get run/never").fails(3, "not-found");
    site.start(6..9);
    let (survivors, _) = site.split_by_copy_on(5..9);
    lab.await_status("the late copies are adopted", |status| status["chunks"] == survivors.len());
    site.assert_recovered(&survivors, &survivors);
}

/// The operator is wrong: the three voters are only cut off, and go on electing each other.
#[test]
fn old_voters_that_were_only_cut_off_are_shut_out() {
    let site = Site::new();
    let lab = &site.lab;
    site.start(0..9);
    lab.run(&format!("dev fault . partition {},writer:1", names(0..3))).ok();
    lab.run("recover --yes --timeout 3").exits(4);
    let meanwhile = b"acknowledged by the old log";
    eventually("the old log, with its three servers, takes a write", || {
        lab.feed_at("writer:1", "put run/99 -", meanwhile).code == 0
    });
    assert_ne!(lab.feed("put run/99 - --timeout 2", b"other bytes").code, 0);
    lab.run("get run/99 --timeout 2").exits(4);

    lab.run("dev heal .").ok();
    lab.await_status("they have joined the successor", |status| {
        status["health"] == "healthy" && status["chunks"] == CHUNKS + 1
    });
    lab.assert_holds("run/99", meanwhile);
    for number in 0..3 {
        let old_folder = lab.data(&format!("server:{number}")).join("voter.removed");
        eventually("the old voter is set aside", || old_folder.exists());
    }
}
