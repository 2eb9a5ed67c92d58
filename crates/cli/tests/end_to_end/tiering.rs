//! `tier`, beside writers that would fill the cluster many times.

use std::fs;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};

use chunkcast_console::block_on;

use crate::archives::Background;
use crate::lab::{Lab, eventually, frame};
use crate::series::connect;

fn metric(address: SocketAddr, name: &str) -> Option<u64> {
    let (mut stream, mut text) = (TcpStream::connect(address).ok()?, String::new());
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").ok()?;
    stream.read_to_string(&mut text).ok()?;
    text.lines().find_map(|it| it.strip_prefix(&format!("chunkcast_tier_{name} "))?.parse().ok())
}

fn stage(lab: &Lab, run: &str) -> serde_json::Value {
    lab.run(&format!("stage {run} --json --timeout 60")).ok().json()["stage"].take()
}

#[test]
fn nothing_is_freed_while_the_archive_is_away_and_then_runs_go_by_their_rules() {
    let lab = &Lab::up("--servers 3");
    let runs = ["a/1", "a/2", "b/1", "c/1", "d/1"];
    runs.iter().for_each(|run| drop(lab.put(&format!("{run}/0"), b"frame")));
    let rule = |runs, rest| format!("[[rule]]\nruns = '{runs}'\narchive = 'tape'\n{rest}\n");
    let policy = [
        "every_s = 0.1\nevict_above = 1\n".into(),
        rule("a/*", "archive_after_s = 0\nevict_after_s = 0"),
        rule("b/*", "archive_after_s = 0"),
        rule("c/*", "archive_after_s = 3600\nevict_after_s = 0"),
    ];
    fs::write(lab.dir().join("policy.toml"), policy.concat()).unwrap();
    let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let _tier =
        Background::start(&mut lab.command(&format!("tier policy.toml --metrics {address}")));
    eventually("it showed the trouble", || metric(address, "failing_runs") == Some(3));
    assert_eq!(runs.map(|run| stage(lab, run)), ["open"; 5]);

    fs::create_dir(lab.dir().join("tape")).unwrap();
    let counts = || {
        ["archived_runs_total", "evicted_runs_total", "failing_runs"].map(|it| metric(address, it))
    };
    eventually("it caught up", || counts() == [3, 2, 0].map(Some));
    assert_eq!(runs.map(|run| stage(lab, run)), ["evicted", "evicted", "archived", "open", "open"]);
}

#[test]
fn two_tiers_that_are_killed_in_turn_keep_a_small_cluster_writing() {
    const RUNS: u64 = 30;
    const FRAMES: u64 = 16;
    const SIZE: u32 = 1_000_000;
    let lab = &Lab::up("--servers 4 --disk-gb 0.15");
    let policy = "every_s = 0.2\nevict_above = 0.6\nevict_down_to = 0.5\n\
                  [[rule]]\nruns = '*'\narchive = 'tape'\narchive_after_s = 3600";
    fs::write(lab.dir().join("policy.toml"), policy).unwrap();
    fs::create_dir(lab.dir().join("tape")).unwrap();
    let start = || Background::start(&mut lab.command("tier policy.toml"));
    let (mut tiers, client) = ([start(), start()], connect(lab));
    let id = |n| format!("run{}/{n}", n / FRAMES).parse().unwrap();
    for run in 0..RUNS {
        for n in run * FRAMES..(run + 1) * FRAMES {
            eventually("there was room", || block_on(client.put(id(n), frame(n, SIZE))).is_ok());
        }
        lab.run(&format!("seal run{run} --timeout 60")).ok();
        if run % 3 == 0 {
            tiers[run as usize % 2] = start();
        }
    }
    assert_eq!(stage(lab, "run0"), "evicted");
    for n in 0..RUNS * FRAMES {
        assert!(block_on(client.get(id(n))).unwrap() == frame(n, SIZE), "frame {n} differs");
    }
}

#[test]
fn no_run_is_sealed_while_too_few_servers_are_up() {
    let lab = &Lab::up("--servers 3");
    lab.put("run/0", b"frame");
    lab.kill("server:2");
    lab.feed("put run/1 - --timeout 3", b"frame");
    let policy = "every_s = 0.1\n[[rule]]\nruns = '*'\narchive = '.'\narchive_after_s = 1";
    fs::write(lab.dir().join("policy.toml"), policy).unwrap();
    let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let _tier =
        Background::start(&mut lab.command(&format!("tier policy.toml --metrics {address}")));
    eventually("it had looked often", || metric(address, "surveys_total") > Some(10));
    assert_eq!(stage(lab, "run"), "open");
    lab.run("dev start . server:2").ok();
    eventually("it went on", || stage(lab, "run") == "archived");
}
