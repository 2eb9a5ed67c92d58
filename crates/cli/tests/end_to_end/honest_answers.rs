//! No command reports as done what it did not do.

use std::fs;
use std::os::unix::net::UnixListener;
use std::process::Stdio;

use crate::lab::{Lab, eventually};

/// The exit code of a command whose output nobody reads, as after `| head`.
fn exit_code_unread(lab: &Lab, line: &str) -> Option<i32> {
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    lab.command(line).stdout(writer).stderr(Stdio::null()).status().unwrap().code()
}

#[test]
fn ls_missing_succeeds_only_for_a_run_that_exists_and_has_no_gap() {
    let lab = Lab::up("--servers 3");
    for id in ["run4/1", "run4/3", "run42/2", "run42/3", "notes/a", "old/1"] {
        lab.put(id, b"frame");
    }
    assert_eq!(lab.run("ls run4 --missing").exits(3).text(), "2\n");
    assert_eq!(exit_code_unread(&lab, "ls run4 --missing"), Some(3));
    assert_eq!(lab.run("ls run42/ --missing --expect 2-3").ok().text(), "");
    lab.run("ls run --missing").fails(3, "no ID starts with run/");
    lab.run("ls notes --missing").fails(2, "nothing could be checked");
    lab.run("retire old --yes").ok();
    lab.run("ls old --missing").fails(8, "retired");
}

#[test]
fn put_stores_all_that_it_is_given_under_names_that_get_can_use() {
    let lab = Lab::up("--servers 3");
    let folder = lab.dir().join("in");
    fs::create_dir(&folder).unwrap();
    lab.run("put run in").fails(2, "holds no file");
    fs::write(folder.join("a"), b"frame").unwrap();
    let _socket = UnixListener::bind(folder.join("socket")).unwrap();
    lab.run("put run in").fails(2, "not a plain file");

    lab.run("put run/ -").fails(2, "add a name");
    lab.run("put run/ in/a --timeout 60").ok();
    lab.run("get run -r -o out --timeout 60").ok();
    assert_eq!(fs::read(lab.dir().join("out/a")).unwrap(), b"frame");
}

#[test]
fn with_servers_down_nothing_is_called_stored_or_verified() {
    let lab = Lab::up("--servers 3 --repair-after 600");
    fs::create_dir(lab.dir().join("in")).unwrap();
    fs::write(lab.dir().join("in/a"), b"frame").unwrap();
    lab.run("put run in --timeout 60").ok();
    lab.kill("server:2");
    lab.await_status("the server was missed", |status| status["servers"][2]["up"] == false);

    // The file has a record, but only two copies.
    assert!((4..=6).contains(&lab.run("put run in --timeout 2").code));
    assert!(lab.run("scrub").exits(4).stderr.contains("not verified: server:2"));
    assert_eq!(exit_code_unread(&lab, "doctor"), Some(1));
}

/// A voter hears only the servers that are attached to it, and only the leader is told of the others.
#[test]
fn with_no_leader_no_running_server_is_called_down() {
    let lab = Lab::up("--servers 7 --repair-after 600");
    let voters = lab.servers().into_iter().filter(|it| it["voter"] == true);
    let killed = Vec::from_iter(voters.take(3).map(|it| it["name"].as_str().unwrap().to_owned()));
    killed.iter().for_each(|name| lab.kill(name));
    let leaderless = |line: &str| {
        let mut text = String::new();
        eventually("a voter answers with no leader", || {
            let ran = lab.run(line);
            text = ran.text();
            ran.code == 5 && !text.is_empty()
        });
        text
    };
    let status: serde_json::Value = serde_json::from_str(&leaderless("status --json")).unwrap();
    for server in status["servers"].as_array().unwrap() {
        assert_eq!(server["state"], if server["up"] == true { "up" } else { "unknown" });
    }
    let text = leaderless("status");
    assert!(text.contains(" unknown") && !text.contains(" down"), "{text}");
    let scrub = lab.run("scrub --timeout 10");
    assert!(scrub.code != 0 && !scrub.stderr.contains("down,"), "{}", scrub.stderr);
}

/// Four voters need three, and so do three that have been four.
#[test]
fn a_log_that_lacks_half_of_its_voters_does_not_say_that_most_are_away() {
    let lab = Lab::up("--servers 4 --repair-after 600");
    lab.run("dev fault . kill server:2,server:3").ok();
    let mut said = String::new();
    eventually("the majority is missed", || {
        said = lab.feed("put run/1 - --timeout 5", b"frame").stderr;
        said.contains("no-majority")
    });
    assert!(said.contains("too few voters are in reach"), "{said}");
}

#[test]
fn a_server_that_may_hold_a_last_copy_is_not_called_drained() {
    let lab = Lab::up("--servers 9 --repair-after 1");
    let is_voter =
        |name: &String| lab.servers().iter().any(|it| it["name"] == **name && it["voter"] == true);
    // The majority must outlast the holders.
    let mut placements = (0..).map(|n| lab.put(&format!("run/{n}"), b"frame"));
    let holders = placements.find(|holders| !holders.iter().all(is_voter)).unwrap();
    lab.run(&format!("dev fault . kill {}", holders.join(","))).ok();
    lab.await_status("the chunk was missed", |status| status["healing"]["no_copy"] != 0);
    lab.run(&format!("drain {} --wait", holders[0])).fails(4, "keep its disk");
}
