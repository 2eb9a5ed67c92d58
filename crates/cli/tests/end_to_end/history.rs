//! Folders that are put back, and servers that are no longer what the log takes them for.

use std::process::Command;

use rustix::process::Signal;

use crate::lab::{Lab, frame, signal};

const VOTERS: [&str; 5] = ["server:0", "server:1", "server:2", "server:3", "server:4"];

/// Stops the voters, copies each one's folder `from` over `to`, and starts them again.
fn copy_voter_folders(lab: &Lab, from: &str, to: &str) {
    VOTERS.iter().for_each(|name| lab.kill(name));
    for data in VOTERS.map(|name| lab.data(name)) {
        let _ = std::fs::remove_dir_all(data.join(to));
        let copied = Command::new("cp").arg("-a").arg(data.join(from)).arg(data.join(to)).status();
        assert!(copied.unwrap().success());
    }
    VOTERS.iter().for_each(|name| drop(lab.run(&format!("dev start . {name}")).ok()));
}

#[test]
fn restored_voters_are_noticed_and_recover_brings_every_chunk_back() {
    let lab = Lab::up("--servers 7 --repair-after 600");
    lab.await_status("it is healthy", |status| status["health"] == "healthy");
    copy_voter_folders(&lab, "voter", "backup");
    lab.await_status("it is healthy again", |status| status["health"] == "healthy");
    (0..6).for_each(|n| drop(lab.put(&format!("run/{n}"), &frame(n, 1000))));

    // The other servers restart too, so only their disks can know.
    ["server:5", "server:6"].iter().for_each(|name| lab.kill(name));
    copy_voter_folders(&lab, "backup", "voter");
    ["server:5", "server:6"].iter().for_each(|it| drop(lab.run(&format!("dev start . {it}")).ok()));
    lab.await_status("it notices", |status| status["health"] == "log-went-back");
    assert!(lab.run("status").text().contains("chunkcast recover"));
    for line in ["get run/0 --timeout 1", "ls run/ --timeout 1", "put run/0 - --timeout 1"] {
        // Whether that is `unavailable` or `busy` depends on how far a slow client gets in time.
        let code = lab.command(line).stdin(std::process::Stdio::null()).output().unwrap().status;
        assert!(matches!(code.code(), Some(4..=6)), "{line}: {code}");
    }

    lab.run("recover --yes").ok();
    (0..6).for_each(|n| lab.assert_holds(&format!("run/{n}"), &frame(n, 1000)));
    lab.put("new/0", b"writes are back");
    lab.await_status("it is healthy at last", |status| status["health"] == "healthy");
}

#[test]
fn status_is_not_healthy_the_moment_after_a_server_falls_silent() {
    let lab = Lab::up("--servers 6 --repair-after 600");
    lab.await_status("it is healthy", |status| status["health"] == "healthy");
    // Like a machine that loses power, it closes no stream.
    let pid = lab.servers()[5]["pid"].as_u64().unwrap() as u32;
    signal(pid, Signal::STOP);
    let status = lab.run("status --json").json();
    signal(pid, Signal::CONT);
    assert_ne!(status["health"], "healthy");
}
