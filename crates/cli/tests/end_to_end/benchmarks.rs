//! `bench`, `demo` and `check`. These judge answers and tidiness, never speed.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};

use rustix::process::Signal;
use serde_json::Value;

use crate::lab::{Lab, Ran, Room, command, eventually, finish, has_namespaces, run, signal};

const LIGHT: &str = "\
duration_s = 3
drain_s = 60
[cluster]
servers = 9
repair_after_s = 2
[writers]
count = 2
chunks_per_s = 20
sizes = [[0, 0.1], [5000, 0.6], [300001, 0.3]]
retry_share = 0.1
conflict_share = 0.1
[readers]
count = 1
reads_per_s = 20
absent_share = 0.2
";

fn fault(at_s: u32, kind: &str, target: &str) -> String {
    format!("[[fault]]\nat_s = {at_s}\nfor_s = 1\nkind = '{kind}'\ntarget = '{target}'\n")
}

fn room_with(faults: &str) -> Room {
    let room = Room::take();
    fs::write(room.dir().join("w.toml"), format!("{LIGHT}{faults}")).unwrap();
    room
}

fn cluster_folder(room: &Room) -> Option<PathBuf> {
    fs::read_dir(room.dir()).unwrap().map(|entry| entry.unwrap().path()).find(|path| path.is_dir())
}

/// The processes that name `dir` in their arguments, with those arguments.
fn processes_in(dir: &Path) -> Vec<(u32, String)> {
    let dir = dir.canonicalize().unwrap();
    let read = |entry: fs::DirEntry| {
        let line = fs::read_to_string(entry.path().join("cmdline")).ok()?.replace('\0', " ");
        line.contains(dir.to_str()?).then_some((entry.file_name().to_str()?.parse().ok()?, line))
    };
    fs::read_dir("/proc").unwrap().flatten().filter_map(read).collect()
}

#[test]
fn the_log_alone_decides_every_chunk_on_top_of_its_old_records() {
    let room = Room::take();
    let command = "bench-log --json --seconds 2 --servers 6 --in-flight 64 --records 1000 --dir .";
    let report = run(room.dir(), command).ok().json();
    assert_eq!(report["violations"], 0);
    assert!(report["decisions"].as_u64() >= Some(64) && report["decisions_per_s"].is_f64());
    assert_eq!((cluster_folder(&room), processes_in(room.dir())), (None, Vec::new()));
}

#[track_caller]
fn bench(room: &Room, options: &str) -> Value {
    all_acknowledged(room, run(room.dir(), &format!("bench w.toml --json {options}")).ok().json())
}

#[track_caller]
fn all_acknowledged(room: &Room, report: Value) -> Value {
    assert_eq!((&report["violations"], &report["unsettled"]), (&0.into(), &0.into()));
    assert_eq!(report["acked"], report["offered"]);
    assert!(report["acked"].as_u64() > Some(20));
    assert_eq!((cluster_folder(room), processes_in(room.dir())), (None, Vec::new()));
    report
}

#[test]
fn a_lossy_relay_breaks_no_promise_and_check_sees_a_forged_one() {
    let room = room_with("");
    let report = bench(&room, "--set fabric.loss=0.02 --history h");
    for counted in ["injected_drops", "nack_packets", "repair_bytes", "disk_bytes_per_byte"] {
        assert!(report[counted].as_f64() > Some(0.0), "{counted} is {}", report[counted]);
    }
    run(room.dir(), "check h").ok();

    let history = fs::read_to_string(room.dir().join("h")).unwrap();
    fs::write(room.dir().join("h"), history.replacen("\"good\":true", "\"good\":false", 1))
        .unwrap();
    assert!(run(room.dir(), "check h").exits(1).text().contains("holders-hold"));
}

#[track_caller]
fn sound(room: &Room, options: &str) -> Ran {
    run(room.dir(), &format!("bench w.toml {options}")).exits(0)
}

#[test]
fn discarding_commits_every_chunk_keeps_no_bytes_and_says_so() {
    let room = Room::take();
    let workload = "duration_s = 2\ndrain_s = 40\ncluster.servers = 3\ndisk.discard = true\n\
                    [writers]\ncount = 1\nchunks_per_s = 20\nsizes = [[4000000, 3], [5000, 1]]";
    fs::write(room.dir().join("w.toml"), workload).unwrap();
    let report = all_acknowledged(&room, sound(&room, "--json").json());
    assert_eq!((&report["durable"], &report["readback_mb_s"]), (&false.into(), &Value::Null));
    let journal_only = report["disk_bytes_per_byte"].as_f64().unwrap();
    assert!(0.0 < journal_only && journal_only < 0.1, "{journal_only}");
    let text = sound(&room, "--set duration_s=0.2").text();
    assert!(text.starts_with("NOT DURABLE") && !text.contains("Every promise held"), "{text}");

    for option in ["--fabric sim", "--set readers.count=1", "--set duration_s=60"] {
        run(room.dir(), &format!("bench w.toml {option}")).fails(2, "disk.discard");
    }
}

#[test]
fn verifying_a_discarded_copy_starts_no_healing() {
    let lab = Lab::up("--servers 3 --discard");
    lab.put("run/0", &[7; 100_000]);
    lab.run("scrub").ok();
    let log = fs::read_to_string(lab.dir().join("server-0/log")).unwrap();
    assert!(!log.contains("damaged"), "{log}");
    lab.await_status("health", |it| it["health"] == "healthy");
}

#[test]
fn readers_can_be_confined_to_one_server() {
    if !has_namespaces() {
        return;
    }
    let room = room_with("");
    let options = "--set cluster.servers=3 --set readers.one_server=true";
    run(room.dir(), &format!("bench w.toml {options}")).fails(2, "--fabric multicast");
    let report = bench(&room, &format!("{options} --fabric multicast"));
    assert!(report["notes"].to_string().contains("server:0 served 100.0%"), "{}", report["notes"]);
    assert!(report["durable"] == true && report["read_mb_s"].as_f64() > Some(0.0));
}

#[test]
fn real_multicast_sends_each_byte_once_where_fanout_sends_it_thrice() {
    if !has_namespaces() {
        return;
    }
    let room = room_with("");
    let options = "--fabric multicast --set writers.retry_share=0 --set writers.conflict_share=0";
    let [once, thrice] =
        ["wide", "fanout"].map(|it| bench(&room, &format!("{options} --transport {it}")));
    assert!((1.0..2.0).contains(&once["writer_bytes_per_byte"].as_f64().unwrap()), "{once:.2000}");
    assert!(thrice["writer_bytes_per_byte"].as_f64() >= Some(3.0));
    assert!(once["nack_packets"].is_null());
}

/// The bound is low enough for any machine to reach, and high enough for the writer to start lanes.
/// The load ends after the bytes that the bound allows in two seconds.
#[test]
fn the_kernels_counters_show_a_greedy_writer_within_its_bound() {
    if !has_namespaces() {
        return;
    }
    let room = Room::take();
    let workload = "duration_s = 20\ndrain_s = 25\ncluster.servers = 3\ndisk.discard = true\n\
                    [writers]\ncount = 1\nin_flight = 16\nstop_after_gb = 1\nrate_limit_mbit = 4000";
    fs::write(room.dir().join("w.toml"), workload).unwrap();
    let report = all_acknowledged(&room, sound(&room, "--json --fabric multicast").json());
    let over_bound = report["rate_over_bound"].as_f64().unwrap();
    assert!(0.0 < over_bound && over_bound <= 1.0, "{over_bound}");
}

#[test]
fn faults_of_processes_and_links_break_no_promise() {
    let faults = [
        fault(1, "kill", "leader,writer:1"),
        fault(3, "pause", "random:1,reader:0"),
        fault(4, "slow_link", "random:2"),
        fault(5, "partition", "leader,random:2,writer:0"),
        fault(7, "burst_loss", "rack:1"),
        "[[fault]]\nat_s = 8\nkind = 'add_servers'\ncount = 2\n".into(),
    ];
    bench(&room_with(&faults.concat()), "--set duration_s=10");
}

#[test]
fn faults_of_disks_break_no_promise() {
    let faults = [
        fault(1, "power_loss", "random:2"),
        fault(3, "disk_full", "rack:0"),
        fault(4, "slow_disk", "random:2"),
        fault(6, "rollback", "leader"),
        fault(8, "bit_rot", "random:1"),
    ];
    bench(&room_with(&faults.concat()), "--set duration_s=10");
}

/// With no readers, only the scrub after the load finds the rot, and the audit follows at once.
#[test]
fn copies_that_are_found_rotten_just_before_the_audit_are_freed_by_then() {
    let room = room_with(&fault(1, "bit_rot", "server:5,server:6"));
    bench(&room, "--set duration_s=1.5 --set readers.count=0 --set readers.reads_per_s=0");
}

#[test]
fn a_power_cut_catches_a_claim_before_fsync_and_nothing_else() {
    let room = room_with(&fault(2, "power_loss", "all"));
    bench(&room, "");
    let mut flawed = command(room.dir(), "bench w.toml --json");
    let report = finish(flawed.env("CHUNKCAST_PLANT", "claim-before-fsync"), &[]).exits(1).json();
    assert!(report["first_violations"].to_string().contains("survives"), "{report:.2000}");
}

#[test]
fn a_wiped_voter_breaks_no_promise() {
    bench(&room_with(&fault(1, "wipe", "voters:1")), "");
}

/// Returns once the load runs.
fn start_bench(room: &Room, options: &str) -> Child {
    let mut command = command(room.dir(), &format!("bench w.toml --json {options}"));
    let bench = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    eventually("the load began", || {
        cluster_folder(room).is_some_and(|dir| dir.join("start.json").exists())
    });
    bench
}

#[test]
fn a_bench_that_is_interrupted_or_killed_leaves_nothing() {
    let room = room_with("[[fault]]\nat_s = 0\nkind = 'pause'\ntarget = 'server:8'\n");
    for ending in [Signal::INT, Signal::KILL] {
        let mut bench = start_bench(&room, "--set duration_s=300");
        signal(bench.id(), ending);
        assert!(!bench.wait().unwrap().success());
        eventually("nothing is left", || {
            cluster_folder(&room).is_none() && processes_in(room.dir()).is_empty()
        });
    }
}

#[test]
fn a_server_that_ends_unasked_fails_the_run() {
    let room = room_with("");
    let bench = start_bench(&room, "--set duration_s=6");
    // Reading a starved process's arguments can take seconds, and the run must not end meanwhile.
    signal(bench.id(), Signal::STOP);
    let processes = processes_in(room.dir());
    let server = processes.iter().find(|(_, line)| line.ends_with("server 8 "));
    if let Some(&(pid, _)) = server {
        signal(pid, Signal::KILL);
    }
    signal(bench.id(), Signal::CONT);
    assert!(server.is_some(), "server 8 is not among {processes:?}");

    let output = bench.wait_with_output().unwrap();

    assert_eq!(output.status.code(), Some(1));
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    let incident = report["incidents"][0].as_str().unwrap();
    assert!(incident.contains("server:8 was ended by signal 9") && incident.contains("serving"));
}

#[test]
fn the_demo_tells_its_story() {
    let room = Room::take();
    let demo = run(room.dir(), "demo").ok();
    assert!(demo.stderr.contains("kill: server:"));
    assert!(demo.text().contains("0 violations") && demo.text().contains("In short"));
    assert_eq!(cluster_folder(&room), None);
}

#[test]
fn a_search_finds_the_rate_that_a_writers_link_allows() {
    let room = room_with("");
    // 8 Mbit/s carries under 100 chunks of 10 kB a second, from each of two writers.
    let options = "--set writers.count=2 --set fabric.writer_link_mbit=8 --set duration_s=5 \
                   --set writers.sizes=[[10000,1]] --set writers.chunks_per_s=100";
    let line = format!("bench w.toml --search --fabric sim --json {options}");
    let findings = run(room.dir(), &line).ok().json();
    let rate = findings["chunks_per_s"].as_f64().unwrap();
    assert!((100.0..200.0).contains(&rate), "{findings}");
    assert!(findings["failed_at_chunks_per_s"].as_f64().unwrap() <= rate * 1.05);
    run(room.dir(), "bench w.toml --search --binary ./absent").fails(2, "absent");
}

#[test]
fn a_series_keeps_every_promise_for_its_frames_while_a_writer_and_the_leader_die() {
    let room = room_with(&(fault(1, "kill", "writer:0") + &fault(2, "kill", "leader")));
    let line = "bench w.toml --json --dir . --set writers.series=true \
                --set writers.chunks_per_s=1000 --set writers.sizes=[[0,0.1],[500,0.9]]";
    let report = run(room.dir(), line).ok().json();
    assert_eq!((report["violations"].as_u64(), report["acked"].as_u64()), (Some(0), Some(3000)));
    assert!(report["conflicts"].as_u64() > Some(0) && report["records"].as_u64() < Some(3000));
}
