//! Starting on folders that earlier releases wrote.
//!
//! Each archive in `tests/saved` has the data folders of six servers. A small chunk holds its own ID
//! and a newline. The run `old` was retired before the voters' last checkpoint, and `late` after it.

use std::path::Path;
use std::process::{Child, Stdio};

use serde_json::Value;

use crate::lab::{Ran, Room, command, eventually, finish, run};

/// The run `kept` in order of commit, in the archives after fcad07b's. The servers were killed before
/// a checkpoint had the last two. `kept/large` has 17 MiB, and each byte is the number of its MiB.
const KEPT: [&str; 6] = ["kept/3", "kept/1", "kept/large", "kept/4", "kept/0", "kept/2"];

fn unpack(dir: &Path, release: &str) {
    let saved = format!("{}/tests/saved/six-servers-{release}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    finish(std::process::Command::new("tar").args(["-xzf", &saved]).current_dir(dir), &[]).ok();
}

fn ask(dir: &Path, line: &str) -> Ran {
    run(dir, &format!("--cluster cluster.toml {line}"))
}

/// It runs for longer than the tenth of `archive_after_s` in which it would seal nothing anyway.
fn tier_leaves_a_run_with_no_times_open(dir: &Path) {
    let policy = "every_s = 0.1\n[[rule]]\nruns = 'kept'\narchive = '.'\narchive_after_s = 20";
    std::fs::write(dir.join("tier.toml"), policy).unwrap();
    let mut tier = command(dir, "--cluster cluster.toml tier tier.toml");
    let tier = crate::archives::Background::start(&mut tier);
    std::thread::sleep(std::time::Duration::from_secs(3));
    drop(tier);
    assert_eq!(ask(dir, "stage kept --json").ok().json()["stage"], "open");
}

fn wait_until_healthy(dir: &Path) {
    eventually("it is healthy", || {
        let status = ask(dir, "status --json");
        status.code == 0 && status.json()["health"] == "healthy"
    });
}

struct Servers(Vec<Child>);

impl Servers {
    fn spawn(dir: &Path, numbers: std::ops::Range<u16>) -> Servers {
        let serve = |n| command(dir, &format!("server {n}.toml")).stderr(Stdio::null()).spawn();
        Servers(numbers.map(|n| serve(n).unwrap()).collect())
    }

    fn start(dir: &Path) -> Servers {
        let servers = Servers::spawn(dir, 0..6);
        wait_until_healthy(dir);
        servers
    }
}

impl Drop for Servers {
    fn drop(&mut self) {
        for server in &mut self.0 {
            server.kill().unwrap();
            server.wait().unwrap();
        }
    }
}

/// Every voter's folder is lost, so the successor has only the catalogue that the upgrade has written.
fn assert_recovers(dir: &Path) {
    let ask = |line: &str| ask(dir, &format!("{line} --timeout 60"));
    let all_that_is_said = || {
        let ids = ask("ls").ok().text();
        let bytes = Vec::from_iter(ids.lines().map(|id| ask(&format!("get {id}")).ok().stdout));
        let stage = |run| ask(&format!("stage {run}")).text();
        let groups = ask("groups").ok().text();
        let names = |line: &str| line.split_whitespace().take(2).collect::<String>();
        let groups = Vec::from_iter(groups.lines().map(names));
        (ids, bytes, ["old", "late", "gone", "shut", "shut/inner"].map(stage), groups)
    };
    let servers = Servers::start(dir);
    let before = all_that_is_said();
    drop(servers);
    // An order that is only there may be one that an earlier `recover` was told to forget.
    assert!((0..6).all(|n| !dir.join(format!("server-{n}/data/chunks/retirements")).exists()));
    (0..6).for_each(|n| _ = std::fs::remove_dir_all(dir.join(format!("server-{n}/data/voter"))));
    let _servers = Servers::spawn(dir, 0..6);
    eventually("the log is recovered", || self::ask(dir, "recover --yes").code == 0);
    wait_until_healthy(dir);
    assert!(all_that_is_said() == before);
    ask("put recovered/0 -").ok();
    ask("retire recovered --yes").ok();
}

#[test]
fn a_cluster_from_before_foundings_and_signatures_carries_on() {
    let room = Room::take();
    let _lease = crate::saved::lease_addresses();
    let dir = room.dir();
    unpack(dir, "fcad07b");
    let mut cluster =
        "id = '71a7c30cde936254'\nvoters = [0, 1, 2, 3, 4]\nfabric.kind = 'unicast'\n".to_owned();
    for n in 0..6 {
        let address = format!("127.223.219.253:{}", 22300 + 2 * n);
        cluster += &format!("[[servers]]\nid = {n}\nrack = {n}\naddress = '{address}'\n");
        let server = format!("cluster = 'cluster.toml'\nid = {n}\ndata = 'server-{n}/data'\n");
        std::fs::write(dir.join(format!("{n}.toml")), server).unwrap();
    }
    std::fs::write(dir.join("cluster.toml"), cluster).unwrap();
    let ask = |line: &str| ask(dir, line);
    ask("keys create").ok();

    // The second start reads what the first one saved in the new formats.
    for start in 0..2 {
        let _servers = Servers::start(dir);
        assert_eq!(ask("ls").ok().text(), "kept/1\nkept/2\n");
        assert_eq!(ask("follow --count 2").ok().text(), "kept/1\nkept/2\n");
        assert_eq!(ask("get kept/2").ok().text(), "kept/2\n");
        tier_leaves_a_run_with_no_times_open(dir);
        ask("get old/1").fails(8, "retired");
        ask("put late/2 -").fails(8, "retired");
        ask(&format!("put new{start}/1 - --timeout 60")).ok();
        ask(&format!("retire new{start} --yes --timeout 60")).ok();
        assert_eq!(ask("status --json").ok().json()["custody"]["retirements"], 3 + start);
    }
    assert_recovers(dir);
}

/// These archives also have the configuration, the keys, and in `followed.json` what that release's
/// `follow --json` printed. Its `recover` forgot the order, so a new follower then gets them by ID.
fn assert_opens_whole(release: &str, was_recovered: bool) {
    let room = Room::take();
    let _lease = crate::saved::lease_addresses();
    let dir = room.dir();
    unpack(dir, release);
    let ask = |line: &str| ask(dir, line);
    let followed = std::fs::read_to_string(dir.join("followed.json")).unwrap();
    let large = Vec::from_iter((0..17).flat_map(|n| vec![n; 1 << 20]));
    let mut kept = Vec::from(KEPT.map(String::from));
    let assert_follows = |options: &str, ids: &[String]| {
        let given = ask(&format!("follow kept/ {options} --count {}", ids.len())).ok().text();
        assert_eq!(Vec::from_iter(given.lines()), ids, "{options}");
    };

    // The second start reads what the first one saved in the new formats.
    for start in 0..2 {
        let _servers = Servers::start(dir);
        let mut sorted = kept.clone();
        sorted.sort();
        assert_eq!(Vec::from_iter(ask("ls").ok().text().lines()), sorted);
        for id in KEPT {
            let bytes = if id == "kept/large" { large.clone() } else { format!("{id}\n").into() };
            assert!(ask(&format!("get {id}")).ok().stdout == bytes, "{id}");
        }
        ask("put kept/2 -").fails(7, "conflict");
        for line in ["get old/1", "ls old/", "follow old/", "get late/1", "put late/2 -"] {
            ask(line).fails(8, "retired");
        }

        kept.push(format!("kept/new{start}"));
        ask(&format!("put kept/new{start} - --timeout 60")).ok();
        let mut from_the_oldest = kept.clone();
        if was_recovered {
            from_the_oldest[..KEPT.len()].sort();
        }
        assert_follows("", &from_the_oldest);
        for line in followed.lines() {
            let commit: Value = serde_json::from_str(line).unwrap();
            let seen = kept.iter().position(|id| commit["id"] == **id).unwrap();
            assert_follows(&format!("--cursor {}", commit["cursor"]), &kept[seen + 1..]);
        }
        // Longer than the time between two checkpoints.
        std::thread::sleep(std::time::Duration::from_millis(2500 * (1 - start)));
    }
    assert_recovers(dir);
}

#[test]
fn a_cluster_of_fcecef5_opens_whole() {
    assert_opens_whole("fcecef5", false);
}

#[test]
fn a_cluster_of_f7c1d65_opens_whole() {
    assert_opens_whole("f7c1d65", false);
}

#[test]
fn a_cluster_that_f7c1d65_recovered_opens_whole() {
    assert_opens_whole("f7c1d65-recovered", true);
}

#[test]
fn evicting_a_run_from_before_the_feed_changes_nothing_for_followers_and_groups() {
    let room = Room::take();
    let _lease = crate::saved::lease_addresses();
    let dir = room.dir();
    unpack(dir, "f7c1d65-recovered");
    let _servers = Servers::start(dir);
    let text = |line: &str| ask(dir, &format!("{line} --timeout 60")).ok().text();
    text("put kept/new -");
    let before = text("follow kept/ --json --count 7");
    text("archive kept tape");
    text("evict kept --yes");
    let mut dealt = Vec::from_iter(text("follow kept --group g").lines().map(String::from));
    dealt.sort();
    assert_eq!(dealt, Vec::from_iter(text("ls kept/").lines()));
    assert_eq!(text("follow kept/ --json --count 7"), before);
    let third: Value = serde_json::from_str(before.lines().nth(2).unwrap()).unwrap();
    let rest = text(&format!("follow --json --count 4 --cursor {}", third["cursor"]));
    assert!(rest.lines().eq(before.lines().skip(3)), "{rest}");
}

/// Its `recover` had no table. Then `mx` got a quota with room for three chunks, and the group `spots`
/// dealt `mx/0`. The servers were killed before a checkpoint had `mx/2`.
#[test]
fn a_cluster_that_4a446ef2_recovered_keeps_its_quota_and_its_group() {
    let room = Room::take();
    let _lease = crate::saved::lease_addresses();
    let dir = room.dir();
    unpack(dir, "4a446ef2-recovered");
    // The second start reads what the first one saved in the new format.
    for next in ["mx/1\n", "mx/2\n"] {
        let _servers = Servers::start(dir);
        assert_eq!(ask(dir, "ls").ok().text(), "mx/0\nmx/1\nmx/2\n");
        assert_eq!(ask(dir, &format!("get {next}")).ok().text(), next);
        ask(dir, "put mx/3 cluster.toml --timeout 60").fails(11, "over-quota");
        assert_eq!(ask(dir, "follow mx --group spots --count 1").ok().text(), next);
        // Longer than the time between two checkpoints.
        std::thread::sleep(std::time::Duration::from_millis(2500));
    }
    assert_recovers(dir);
}

/// The series `scan` has four frames, of which the group `spots` dealt one. `mx` has a quota with room for
/// three chunks, the key `lost` is revoked, and `gone` is evicted to a place of which `archive` is a
/// copy. The servers were killed before a checkpoint had `mx/2`.
#[test]
fn a_cluster_of_4a446ef2_opens_whole() {
    let room = Room::take();
    let _lease = crate::saved::lease_addresses();
    let dir = room.dir();
    unpack(dir, "4a446ef2");
    for next in ["1\n", "2\n"] {
        let _servers = Servers::start(dir);
        assert_eq!(ask(dir, "ls mx/").ok().text(), "mx/0\nmx/1\nmx/2\n");
        assert_eq!(ask(dir, "get mx/2").ok().text(), "mx/2\n");
        assert_eq!(ask(dir, "series get scan 0-3").ok().text(), "00112233");
        assert_eq!(ask(dir, "follow scan --group spots --count 1").ok().text(), next);
        ask(dir, "put mx/3 cluster.toml --timeout 60").fails(11, "over-quota");
        ask(dir, "get mx/0 --key keys/lost.key").fails(9, "revoked");
        assert!(ask(dir, "stage gone").ok().text().contains("evicted"));
        ask(dir, "archive gone archive").ok();
        assert_eq!(ask(dir, "get gone/1").ok().text(), "gone/1\n");
        // Longer than the time between two checkpoints.
        std::thread::sleep(std::time::Duration::from_millis(2500));
    }
    assert_recovers(dir);
}

/// These have all that the last has. `shut` was sealed with three chunks, and `shut/inner` then retired.
/// `kept` has six. The run `old` was retired before the voters' last checkpoint, and `late` after it.
fn assert_opens_with_every_order(release: &str) {
    let room = Room::take();
    let _lease = crate::saved::lease_addresses();
    let dir = room.dir();
    unpack(dir, release);
    let ask = |line: &str| ask(dir, &format!("{line} --timeout 60"));
    let assert_orders_hold = || {
        ask("put mx/3 cluster.toml").fails(11, "over-quota");
        ask("get mx/0 --key keys/lost.key").fails(9, "revoked");
        assert!(ask("put shut/2 -").stderr.contains("sealed"));
        for line in ["get old/1", "get late/1", "put late/2 -", "get shut/inner/0"] {
            ask(line).fails(8, "retired");
        }
        assert!(ask("stage gone").ok().text().contains("evicted"));
        assert_eq!(ask("series get scan 0-3").ok().text(), "00112233");
    };
    for next in ["1\n", "2\n"] {
        let _servers = Servers::start(dir);
        assert_orders_hold();
        ask("archive gone archive").ok();
        for (run, count) in [("mx", 3), ("kept", 6), ("shut", 2), ("gone", 2)] {
            let ids = Vec::from_iter((0..count).map(|n| format!("{run}/{n}\n")));
            assert_eq!(ask(&format!("ls {run}/")).ok().text(), ids.concat());
            ids.iter().for_each(|id| assert_eq!(&ask(&format!("get {id}")).ok().text(), id));
        }
        assert_eq!(ask("follow scan --group spots --count 1").ok().text(), next);
        // Longer than the time between two checkpoints.
        std::thread::sleep(std::time::Duration::from_millis(2500));
    }
    assert_recovers(dir);
    let _servers = Servers::start(dir);
    assert_orders_hold();
}

#[test]
fn a_cluster_of_3e015efd_opens_whole() {
    assert_opens_with_every_order("3e015efd");
}

/// That `recover` had no table, and was told that server 5 is lost. Its disk is still of the first log.
#[test]
fn a_cluster_that_3e015efd_recovered_without_a_server_opens_whole() {
    assert_opens_with_every_order("3e015efd-recovered");
}

#[test]
fn a_cluster_of_0_3_0_opens_whole() {
    assert_opens_with_every_order("0.3.0");
}

/// That `recover` was told the same, and then to reopen `scan`. `kept` and `mx` are doubtful until
/// server 5 is back.
#[test]
fn a_cluster_that_0_3_0_recovered_without_a_server_opens_whole() {
    assert_opens_with_every_order("0.3.0-recovered");
}

/// That release opened a second first log while server 5 was off. Its two disks hold the first log's
/// chunks that `held.txt` names.
#[test]
fn a_second_init_of_f7c1d65_refuses_only_the_ids_that_a_foreign_server_may_hold() {
    let room = Room::take();
    let _lease = crate::saved::lease_addresses();
    let dir = room.dir();
    unpack(dir, "f7c1d65-second-init");
    // The log must open while the sixth server is off.
    let file = std::fs::read_to_string(dir.join("cluster.toml")).unwrap();
    std::fs::write(dir.join("cluster.toml"), format!("copysets = true\n{file}")).unwrap();
    let held = std::fs::read_to_string(dir.join("held.txt")).unwrap();
    let assert_refused = |id: &str| {
        eventually("the write is refused for that reason", || {
            let ran = ask(dir, &format!("put {id} - --timeout 2"));
            assert_ne!(ran.code, 0, "{id} was taken");
            let words = ["from before a second `init`", "recover --lost"];
            ran.code == 4 && words.iter().all(|it| ran.stderr.contains(it))
        });
    };
    let assert_neither_denied_nor_changed = |id: &str| {
        let read = ask(dir, &format!("get {id} --timeout 2"));
        assert!((4..=6).contains(&read.code) || read.text() == format!("{id}\n"), "{id}");
        assert_refused(id);
    };
    let assert_all_are_kept = || {
        std::thread::scope(|scope| {
            held.lines().for_each(|id| _ = scope.spawn(|| assert_neither_denied_nor_changed(id)));
        });
    };
    let _voters = Servers::spawn(dir, 0..5);
    ask(dir, "put new/0 - --timeout 60").ok();

    let (disk, aside) = (dir.join("server-5/second"), dir.join("aside"));
    std::fs::rename(&disk, &aside).and_then(|()| std::fs::write(&disk, "")).unwrap();
    let foreign = Servers::spawn(dir, 5..6);
    eventually("a new ID waits for the disk", || {
        ask(dir, "put new/1 - --timeout 1").stderr.contains("a second `init`")
    });
    assert_all_are_kept();
    drop(foreign);

    std::fs::remove_file(&disk).and_then(|()| std::fs::rename(&aside, &disk)).unwrap();
    let foreign = Servers::spawn(dir, 5..6);
    ask(dir, "put new/2 - --timeout 60").ok();
    assert_all_are_kept();
    drop(foreign);

    assert_all_are_kept();
    ask(dir, "recover --yes --timeout 3 --lost server:5").ok();
    ask(dir, "put new/3 - --timeout 60").ok();
}
