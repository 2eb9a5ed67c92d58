//! Folders that are put back, and servers that are no longer what the log takes them for.

use std::os::unix::fs::FileExt;
use std::process::Command;
use std::time::Duration;

use rustix::process::Signal;

use crate::lab::{Lab, eventually, frame, signal};
use crate::recovery::assert_names_the_command;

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

    let calls = ["get run/0", "ls run/", "put run/0 -"];
    assert_names_the_command(&lab, &calls, 4, "lacks commits", "chunkcast recover");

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

/// Runs a shell's line in the data folders of these voters, while their processes are stopped.
fn while_stopped(lab: &Lab, voters: &[usize], line: &str) {
    let pids = Vec::from_iter(voters.iter().map(|&it| lab.servers()[it]["pid"].as_u64().unwrap()));
    pids.iter().for_each(|&pid| signal(pid as u32, Signal::STOP));
    let run = |&it: &usize| {
        let mut shell = Command::new("sh");
        shell.args(["-c", line]).current_dir(lab.data(VOTERS[it])).status().unwrap().success()
    };
    let succeeded = voters.iter().all(run);
    pids.iter().for_each(|&pid| signal(pid as u32, Signal::CONT));
    assert!(succeeded, "{line}");
}

/// Each time, the voters must mend their disks at once, or old ones would gather unseen.
#[test]
fn voters_whose_folders_are_put_back_while_they_are_paused_lose_no_chunk() {
    let lab = Lab::up("--servers 5 --repair-after 600");
    let in_place = "for f in backup/log-*; do cat $f > voter/${f#backup/}; done";
    let rounds =
        [(&[0][..], in_place), (&[1, 2], in_place), (&[3, 4], "rm -r voter; mv backup voter")];
    for (round, (voters, put_back)) in rounds.into_iter().enumerate() {
        lab.await_status("it is healthy", |status| status["health"] == "healthy");
        while_stopped(&lab, voters, "cp -a voter backup");
        (0..5).for_each(|n| drop(lab.put(&format!("run/{round}-{n}"), &frame(n, 1000))));
        while_stopped(&lab, voters, put_back);
        lab.put(&format!("more/{round}"), b"frame");
        voters.iter().for_each(|&voter| await_log_line(&lab, voter, "the voter has stopped"));
    }
    lab.await_status("it is healthy", |status| status["health"] == "healthy");
    lab.run("dev fault . power_loss all").ok();
    VOTERS.iter().for_each(|name| drop(lab.run(&format!("dev start . {name}")).ok()));
    for (round, n) in (0..3).flat_map(|round| (0..5).map(move |n| (round, n))) {
        eventually("it is read", || {
            lab.run(&format!("get run/{round}-{n}")).stdout == frame(n, 1000)
        });
    }
    lab.put("last/0", b"frame");
}

/// A machine that is resumed from a snapshot, and whose process then restarts, finds just this.
#[test]
fn a_voter_that_starts_on_an_old_folder_and_its_note_is_told_so_by_voters_that_have_restarted() {
    let lab = Lab::up("--servers 5 --repair-after 600");
    let start = |name: &str| drop(lab.run(&format!("dev start . {name}")).ok());
    let in_folder = |line: &str| {
        let mut shell = Command::new("sh");
        shell.args(["-c", &format!("note=$(ls $notes/chunkcast-voter-*) && {line}")]);
        shell.env("notes", lab.dir().join("notes/0")).current_dir(lab.data("server:0"));
        shell.status().unwrap().success()
    };
    lab.await_status("it is healthy", |status| status["health"] == "healthy");
    VOTERS[3..].iter().for_each(|name| lab.kill(name));
    lab.put("run/0", b"frame");
    eventually("its note is not blank", || in_folder("! cmp -s -n 16 $note /dev/zero"));
    lab.kill("server:0");
    assert!(in_folder("cp -a voter backup && rm backup/seat && cp $note old-note"));
    start("server:0");
    lab.put("run/1", b"frame");
    // Several probes pass.
    std::thread::sleep(Duration::from_secs(3));
    VOTERS[..3].iter().for_each(|name| lab.kill(name));
    assert!(in_folder("find voter -mindepth 1 ! -name seat -delete && mv backup/* voter"));
    assert!(in_folder("cat old-note > $note"));
    VOTERS.iter().for_each(|name| start(name));
    await_log_line(&lab, 0, "resumed from a snapshot");
    eventually("it is read", || lab.run("get run/1").stdout == b"frame");
    lab.await_status("it is healthy", |status| status["health"] == "healthy");
}

fn await_log_line(lab: &Lab, server: usize, words: &str) {
    let log = lab.dir().join(format!("server-{server}/log"));
    eventually(words, || std::fs::read_to_string(&log).unwrap().contains(words));
}

/// A file stands in for the hypervisor's device.
#[test]
fn a_voter_that_the_hypervisor_says_was_resumed_doubts_its_disk() {
    let lab = Lab::up("--servers 5 --repair-after 600");
    let device = std::fs::File::create(lab.dir().join("vmclock")).unwrap();
    let write = |offset, number: u64| device.write_all_at(&number.to_le_bytes(), offset).unwrap();
    write(24, 1 << 8);
    write(104, 1);
    let file = lab.dir().join("server-0/server.toml");
    let settings = std::fs::read_to_string(&file).unwrap();
    std::fs::write(file, format!("vmclock = '../vmclock'\n{settings}")).unwrap();
    lab.kill("server:0");
    lab.run("dev start . server:0").ok();
    lab.await_status("it is healthy", |status| status["health"] == "healthy");
    VOTERS[3..].iter().for_each(|name| lab.kill(name));
    lab.put("run/0", b"frame");

    write(104, 2);
    await_log_line(&lab, 0, "all copies will be claimed anew");
    await_log_line(&lab, 0, "resumed from a snapshot");
    eventually("writes wait for another voter", || {
        let put = lab.feed("put run/1 -", b"frame");
        assert_ne!(put.code, 0);
        put.stderr.contains("--trust-disk")
    });
    lab.run("dev start . server:3").ok();
    lab.put("run/1", b"frame");
}
