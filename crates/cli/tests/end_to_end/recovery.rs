//! `recover`, after the voters' disks are lost for good.

use std::collections::BTreeMap;
use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::process::Stdio;
use std::time::Duration;

use chunkcast_client::{Client, ClusterFile, Options};
use chunkcast_console::block_on;
use chunkcast_wire::{
    Chunk, Location, NO_SERVER, RecoveryRequest, Refusal, Reply, Request, VoterCertificateSigner,
};
use rustix::process::Signal;
use serde_json::Value;
use tokio::runtime::Builder;

use crate::authority::copies_on;
use crate::batches::put_together;
use crate::lab::{Lab, eventually, frame, refusal, signal};

mod schedules;

const CHUNKS: u64 = 24;
const SIZE: u32 = 10_000;

fn names(servers: std::ops::Range<u16>) -> String {
    Vec::from_iter(servers.map(|number| format!("server:{number}"))).join(",")
}

/// The options for a cluster of `count` servers, of which these have lost their disks.
fn declaring(lost: std::ops::Range<u16>, count: u16) -> String {
    format!("--servers {count} --lost {}", names(lost))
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
        std::thread::sleep(Duration::from_secs(3));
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
        let followed = lab.run(&format!("follow run/ --count {}", listed.len())).ok();
        assert_eq!(followed.stderr, "");
        let mut followed = Vec::from_iter(followed.text().lines().map(|id| format!("{id}\n")));
        followed.sort();
        assert_eq!(followed.concat(), listing);
        lab.run("follow run/ --cursor 5 --count 1").ok();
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
    site.lab.run(&format!("recover {}", declaring(0..voters, 9))).fails(2, "--yes");

    let report = site.lab.run("recover --yes --json").exits(4).json();
    let empty = Vec::from_iter((0..voters).map(|n| format!("server:{n}/disk:0")));
    assert_eq!(report["missing_disks"], Value::from(empty));
    let recover = format!("recover --yes --json {}", declaring(0..voters, 9));
    let report = site.lab.run(&recover).ok().json();
    // The refused write is withheld if a server had stored it.
    let withheld = report["withheld_chunks"].as_array().unwrap();
    assert!(withheld.iter().all(|id| id == "refused/0"), "{withheld:?}");
    assert!(report["doubtful_runs"].as_array().unwrap().contains(&"run/".into()), "{report}");
    site.lab.run("get run/never").fails(4, "--reopen");
    site.lab.run(&recover).ok();
    site.lab.run("recover --reopen run/ --adopt refused/").ok();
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
fn three_silent_servers_must_be_named_and_are_adopted_when_they_return() {
    let site = Site::new();
    let lab = &site.lab;
    lose_every_log(lab, 9, &[], &[6, 7, 8]);
    let report = lab.run("recover --yes --json").exits(4).json();
    assert_eq!(report["unheard_servers"], Value::from(["server:6", "server:7", "server:8"]));
    for line in ["get run/never", "ls", "put new/0 -"] {
        let code = lab.run(&format!("{line} --timeout 2")).code;
        assert!((4..=6).contains(&code), "{line} exited {code}");
    }

    lab.run("recover --lost server:5").fails(2, "not lost");
    lab.run(&format!("recover --yes {}", declaring(6..9, 9))).ok();
    lab.run("get run/never").fails(4, "--reopen");
    assert_eq!(lab.run("status --json").ok().json()["doubtful"], Value::from(["run/"]));
    for n in site.split_by_copy_on(0..6).0 {
        lab.assert_holds(&format!("run/{n:02}"), &frame(n, SIZE));
    }
    site.start(6..9);
    lab.await_status("the late copies are adopted", |status| status["health"] == "healthy");
    let all = Vec::from_iter(0..CHUNKS);
    site.assert_recovered(&all, &all);
}

/// The operator is wrong: the three voters are only cut off, and go on electing each other.
#[test]
fn old_voters_that_were_only_cut_off_are_shut_out() {
    let site = Site::new();
    let lab = &site.lab;
    site.start(0..9);
    lab.await_status("it is healthy", |status| status["health"] == "healthy");
    lab.run(&format!("dev fault . partition {},writer:1", names(0..3))).ok();
    lab.run("recover --yes --timeout 3").fails(4, "server:0, server:1, server:2");
    lab.run(&format!("recover --yes --timeout 3 {}", declaring(0..3, 9))).ok();
    let meanwhile = b"acknowledged by the old log";
    eventually("the old log, with its three servers, takes a write", || {
        lab.feed_at("writer:1", "put run/99 -", meanwhile).code == 0
    });
    assert_ne!(lab.feed("put run/99 - --timeout 2", b"other bytes").code, 0);
    refusal(4, || lab.run("get run/99 --timeout 2"));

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

const LOST: &str = "chunkcast recover --lost";

/// A client that is too slow to have heard from the log cannot say why it waits, so it may try again.
#[track_caller]
pub fn assert_names_the_command(lab: &Lab, lines: &[&str], code: i32, why: &str, command: &str) {
    for line in lines {
        eventually(&format!("`{line}` says `{why}` and names `{command}`"), || {
            let ran = lab.feed(&format!("{line} --timeout 1"), b"other bytes");
            assert!((4..=6).contains(&ran.code), "{line}: {}", ran.code);
            ran.code == code && ran.stderr.contains(why) && ran.stderr.contains(command)
        });
    }
    assert!(lab.run("status").text().contains(command));
}

const CALLS: &[&str] = &["put new/0 -", "get new/0", "ls new/"];

#[test]
fn each_wait_for_servers_names_the_command_that_ends_it() {
    let lab = &Lab::up("--servers 8 --repair-after 600");
    lab.put("run/0", b"frame");
    lab.run("dev fault . power_loss all").ok();
    start_together(lab, 0..5);
    assert_names_the_command(lab, CALLS, 4, "disks that could be old", "chunkcast resume");

    lab.run(&format!("dev fault . wipe {}", names(0..5))).ok();
    (0..5).for_each(|n| drop(lab.run(&format!("init server-{n}/server.toml")).ok()));
    start_together(lab, 0..5);
    assert_names_the_command(lab, CALLS, 4, "cannot know that it is the first", LOST);

    lab.run(&format!("dev fault . wipe {}", names(0..5))).ok();
    start_together(lab, 0..7);
    lab.run(&format!("recover --yes --timeout 3 {}", declaring(0..5, 8))).fails(4, LOST);
    lab.run(&format!("recover --yes --timeout 3 {},server:7", declaring(0..5, 8))).ok();
    lab.put("new/0", b"other bytes");
}

/// Writes until a chunk's holders are as wanted, and returns its ID. Each chunk's bytes are its ID.
fn chunk_held_by(lab: &Lab, wanted: impl Fn(&[String]) -> bool) -> String {
    (0..2000).map(|n| format!("run/{n}")).find(|id| wanted(&lab.put(id, id.as_bytes()))).unwrap()
}

#[track_caller]
fn assert_neither_denied_nor_changed(lab: &Lab, id: &str) {
    let read = lab.run(&format!("get {id} --timeout 2"));
    assert!((4..=6).contains(&read.code) || read.stdout == id.as_bytes(), "{id}: {}", read.code);
    assert_ne!(lab.feed(&format!("put {id} - --timeout 2"), b"other bytes").code, 0);
}

fn start_together(lab: &Lab, servers: impl Iterator<Item = u16>) {
    std::thread::scope(|scope| {
        for number in servers {
            scope.spawn(move || lab.run(&format!("dev start . server:{number}")));
        }
    });
}

pub fn number_of(server: &str) -> u16 {
    server.strip_prefix("server:").unwrap().parse().unwrap()
}

/// Of the holders, those that do not vote.
fn beyond_the_voters(holders: &[String]) -> Vec<&str> {
    holders.iter().map(String::as_str).filter(|it| number_of(it) > 4).collect()
}

/// Stops all servers, and starts them again with no voter's folder. Some are `emptied`, and some stay `off`.
pub fn lose_every_log(lab: &Lab, count: u16, emptied: &[u16], off: &[u16]) {
    lab.run("dev fault . kill all").ok();
    (0..count).for_each(|server| lose_log(lab, server));
    for server in emptied {
        fs::remove_dir_all(lab.data(&format!("server:{server}")).join("chunks")).unwrap();
    }
    start_together(lab, (0..count).filter(|it| !off.contains(it)));
}

/// A chunk that one server with no seat holds, that server, and the two voters that hold it too.
fn chunk_beside_two_voters(lab: &Lab) -> (String, u16, [u16; 2]) {
    let id = chunk_held_by(lab, |holders| beyond_the_voters(holders).len() == 1);
    let mut holders = Vec::from_iter(lab.holders(&id).iter().map(|it| number_of(it)));
    holders.sort();
    (id, holders[2], [holders[0], holders[1]])
}

/// With twelve servers, the election does not need the silent one.
#[test]
fn one_server_that_is_switched_off_is_waited_for() {
    let lab = &Lab::up("--servers 12 --repair-after 600");
    let (id, last, emptied @ [first, second]) = chunk_beside_two_voters(lab);
    lose_every_log(lab, 12, &emptied, &[last]);
    let recover = format!("recover --yes --timeout 3 --lost server:{first},server:{second}");
    lab.run(&recover).fails(4, &format!("server:{last}"));
    assert!(lab.run("status").ok().text().contains(&format!("last copy: server:{last}")));
    assert_neither_denied_nor_changed(lab, &id);
    assert_names_the_command(lab, CALLS, 4, "is being recovered", LOST);

    start_together(lab, last..last + 1);
    lab.await_status("it has reported", |status| status["custody"]["recovering"] == false);
    lab.assert_holds(&id, id.as_bytes());
}

/// The server that is unheard might be following a log that is still live.
#[test]
fn a_shut_successor_acknowledges_neither_a_retry_nor_a_retirement() {
    let lab = &Lab::up("--servers 12 --repair-after 600");
    let id = chunk_held_by(lab, |holders| !holders.contains(&"server:6".into()));
    lab.kill("server:6");
    lab.run("recover --yes --force --timeout 3").fails(4, "server:6");
    lab.assert_holds(&id, id.as_bytes());
    for (line, input) in [(format!("put {id} -"), id.as_str()), ("retire run --yes".into(), "")] {
        let code = lab.feed(&format!("{line} --timeout 4"), input.as_bytes()).code;
        assert!((4..=6).contains(&code), "{line} exited {code}");
    }

    std::thread::scope(|scope| {
        let retry = scope.spawn(|| lab.feed(&format!("put {id} - --timeout 90"), id.as_bytes()));
        start_together(lab, 6..7);
        retry.join().unwrap().ok();
    });
    lab.run("retire run --yes --timeout 60").ok();
}

#[test]
fn a_disk_that_does_not_open_is_waited_for_until_it_is_back_or_declared_lost() {
    let lab = &Lab::up("--servers 5 --repair-after 600");
    lab.run("dev down .").ok();
    (0..5).for_each(|number| add_second_disk(lab, number));
    lab.run("dev up .").ok();
    let ids = Vec::from_iter((0..12).map(|n| format!("run/{n}")));
    ids.iter().for_each(|id| drop(lab.put(id, id.as_bytes())));
    lab.run(&format!("dev fault . kill {}", names(0..5))).ok();
    for number in 0..5 {
        lose_log(lab, number);
        set_second_disk(lab, number, false);
    }
    start_together(lab, 0..5);
    lab.run("recover --yes").fails(4, "server:4/disk:1");
    ids.iter().take(4).for_each(|id| assert_neither_denied_nor_changed(lab, id));

    lab.run("recover --lost server:4/disk:0").fails(2, "not lost");
    for number in 0..4 {
        lab.kill(&format!("server:{number}"));
        set_second_disk(lab, number, true);
        start_together(lab, number..number + 1);
    }
    let report = lab.run("recover --yes --json").exits(4).json();
    assert_eq!(report["missing_disks"], Value::from(["server:4/disk:1"]));
    lab.run("recover --yes --lost server:4/disk:1").ok();
    lab.run("get run/never").fails(4, "--reopen");
    ids.iter().for_each(|id| lab.assert_holds(id, id.as_bytes()));

    lab.kill("server:4");
    set_second_disk(lab, 4, true);
    start_together(lab, 4..5);
    eventually("every disk has reported", || lab.run("get run/never").code == 3);
}

fn add_second_disk(lab: &Lab, server: u16) {
    let (config, disk) = (format!("server-{server}/server.toml"), format!("disk-{server}"));
    let old = fs::read_to_string(lab.dir().join(&config)).unwrap();
    let new = format!("more_data = [{:?}]\n{old}", lab.dir().join(disk));
    fs::write(lab.dir().join(config), new).unwrap();
}

/// With a file in its place, the disk fails to open. The server must be stopped.
fn set_second_disk(lab: &Lab, server: u16, works: bool) {
    let [disk, aside] = ["disk", "aside"].map(|name| lab.dir().join(format!("{name}-{server}")));
    if works && aside.exists() {
        fs::remove_file(&disk).unwrap();
        fs::rename(aside, disk).unwrap();
    } else if !works && !aside.exists() {
        fs::rename(&disk, aside).unwrap();
        fs::write(disk, "").unwrap();
    }
}

/// The server must be stopped. It keeps its chunks.
fn lose_log(lab: &Lab, server: u16) {
    let folder = lab.data(&format!("server:{server}")).join("voter");
    if folder.exists() {
        fs::remove_dir_all(folder).unwrap();
    }
}

#[test]
fn commands_that_compete_leave_one_successor() {
    let lab = &Lab::up("--servers 8 --repair-after 600");
    (0..8).for_each(|n| drop(lab.put(&format!("run/{n}"), b"frame")));
    lab.put("old/0", b"retired");
    lab.run("retire old --yes").ok();
    lose_every_log(lab, 8, &[], &[]);
    std::thread::scope(|scope| {
        (0..3).for_each(|_| drop(scope.spawn(|| lab.run("recover --yes --timeout 3"))));
    });

    lab.run("recover --yes").ok();
    await_all_reports(lab);
    (0..8).for_each(|n| lab.assert_holds(&format!("run/{n}"), b"frame"));
    lab.run("get old/0").fails(8, "retired");
}

#[test]
fn init_is_refused_beside_a_recovered_cluster() {
    let lab = &Lab::up("--servers 8 --repair-after 600");
    lab.run(&format!("dev fault . wipe {}", names(0..5))).ok();
    lab.run(&format!("recover --yes --timeout 3 {}", declaring(0..5, 8))).ok();
    lab.run("init server-0/server.toml").fails(2, "only for a new cluster");
}

#[test]
fn a_second_init_neither_denies_nor_changes_the_chunks_of_servers_that_are_off() {
    let lab = &Lab::up("--servers 9 --repair-after 600");
    let id = chunk_held_by(lab, |holders| beyond_the_voters(holders).len() >= 2);
    lab.run(&format!("dev fault . kill {}", names(5..9))).ok();
    lab.run(&format!("dev fault . wipe {}", names(0..5))).ok();
    (0..5).for_each(|n| drop(lab.run(&format!("init server-{n}/server.toml")).ok()));
    start_together(lab, 0..5);
    lab.await_status("the new log runs", |status| status["servers"][0]["up"] == true);
    assert_neither_denied_nor_changed(lab, &id);
    assert!(lab.run("status").ok().text().contains("has not heard from server:5, server:6"));

    start_together(lab, 5..9);
    lab.await_status("they are foreign", |status| status["health"] == "foreign-servers");
    assert_neither_denied_nor_changed(lab, &id);
}

#[test]
fn with_no_majority_the_authority_gives_disks_up_for_ever_and_salvage_saves_their_chunks() {
    let lab = &Lab::up("--servers 6 --repair-after 600");
    let id = chunk_held_by(lab, |_| true);
    let away = lab.holders(&id);
    let numbers = Vec::from_iter(away.iter().map(|it| number_of(it)));
    lose_every_log(lab, 6, &[], &numbers);
    let recover = format!("recover --yes --lost {}", away.join(","));
    let [key, aside] = ["keys/authority.key", "aside"].map(|it| lab.dir().join(it));
    fs::rename(&key, &aside).unwrap();
    lab.run(&recover).fails(9, "authority's key");
    fs::rename(aside, key).unwrap();
    lab.run(&recover).ok();

    let log = lab.dir().join(format!("server-{}/log", numbers[0]));
    lab.run(&format!("dev start . {}", away[0]));
    eventually("it is refused", || fs::read_to_string(&log).unwrap().contains("for ever"));
    let is_up = |status: &Value| status["servers"][usize::from(numbers[0])]["up"] == true;
    assert!(!is_up(&lab.run("status --json").ok().json()));
    let notes = lab.run(&format!("{recover} --force")).ok().stderr;
    assert!(notes.contains(&format!("{} has a disk that is lost for ever", away[0])), "{notes}");
    assert!(!is_up(&lab.run("status --json").ok().json()));

    lab.kill(&away[0]);
    lab.run(&format!("salvage {} -o saved", lab.data(&away[0]).display())).ok();
    lab.run(&format!("dev fault . wipe {}", away[0])).ok();
    lab.run(&format!("dev start . {}", away[0]));
    lab.await_status("it has rejoined empty", is_up);
    lab.run("recover --reopen run/").ok();
    lab.run("salvage saved --put-back --timeout 60").ok();
    lab.assert_holds(&id, id.as_bytes());
}

/// This is all that a `recover` has done if it is killed just after the election.
#[test]
fn promises_end_the_old_log_for_good_and_keep_its_tables() {
    let lab = &Lab::up("--servers 5 --repair-after 600");
    lab.put("run/0", b"frame");
    let client = crate::series::connect(lab);
    let cluster = ClusterFile::load(lab.dir().join("cluster.toml")).unwrap();
    let old = block_on(client.status()).unwrap().custody.founding.unwrap();
    let promises = |at: &Location, nonce| {
        let epoch = old.successor(nonce).unwrap();
        let signed = client.credential().voter_certificate(epoch, NO_SERVER);
        let request = Request::Recovery(RecoveryRequest::Promise { epoch, signed });
        block_on(client.ask_at(at.server, at.addr, request))
    };
    // Voters save their tables every two seconds.
    std::thread::sleep(Duration::from_secs(3));
    for at in &cluster.servers[..3] {
        eventually("it has promised", || matches!(promises(at, 1), Ok(Reply::Recovery(_))));
    }
    for is_restarted in [false, true] {
        if is_restarted {
            lab.run(&format!("dev fault . kill {}", names(0..3))).ok();
            start_together(lab, 0..3);
        }
        let is_refused = |at| promises(at, 2) == Ok(Reply::Refused(Refusal::Unavailable));
        eventually("a rival is refused", || cluster.servers[..3].iter().all(is_refused));
        refusal(5, || lab.feed("put run/1 - --timeout 5", b"frame"));
        refusal(5, || lab.run("ls --timeout 5"));
    }

    lab.run("dev fault . kill server:3,server:4").ok();
    let notes = lab.run("recover --yes --lost server:3,server:4").ok().stderr;
    assert!(notes.contains("starts from the table"), "{notes}");
    lab.assert_holds("run/0", b"frame");
}

#[test]
fn a_drain_that_is_ordered_while_recover_asks_for_confirmation_is_not_forgotten() {
    let lab = &Lab::up("--servers 7");
    let is_draining = |status: &Value| status["servers"][6]["draining"] == true;
    let mut command = lab.command("recover --force");
    let mut recover = command.stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut notes = BufReader::new(recover.stderr.take().unwrap()).lines();
    assert!(notes.any(|note| note.unwrap().contains("servers answer")));
    lab.run("drain server:6 --wait").ok();
    // The servers' maps follow the log's within 50 ms.
    std::thread::sleep(Duration::from_secs(2));
    recover.stdin.take().unwrap().write_all(b"recover\n").unwrap();
    let notes = Vec::from_iter(notes.map(Result::unwrap));
    assert!(recover.wait().unwrap().success(), "{notes:?}");
    assert!(is_draining(&lab.run("status --json").ok().json()));
}

fn await_all_reports(lab: &Lab) {
    lab.await_status("every server is in the new log", |status| {
        status["custody"]["recovering"] == false
            && status["custody"]["founding"].as_str().is_some_and(|it| !it.contains(".0."))
            && status["servers"].as_array().unwrap().iter().all(|server| server["up"] == true)
    });
}

#[test]
fn a_retirement_behind_a_cut_is_never_acknowledged_and_deletes_nothing_in_any_successor() {
    let lab = &Lab::up("--servers 8 --repair-after 600");
    (0..8).for_each(|n| drop(lab.put(&format!("run/{n}"), b"frame")));
    lab.run(&format!("dev fault . partition {},writer:1", names(0..3))).ok();
    lab.run(&format!("recover --yes --timeout 3 --reopen run/ {}", declaring(0..3, 8))).ok();
    let catalogue = || fs::read(lab.data("server:0").join("chunks/standing")).unwrap();
    eventually("the old log works", || lab.feed_at("writer:1", "locate run/0", b"").code == 0);
    let before = catalogue();
    eventually("a server of the old log has saved the order", || {
        assert_ne!(lab.feed_at("writer:1", "retire run --yes --timeout 3", b"").code, 0);
        catalogue() != before
    });
    lab.put("run/new", b"frame");

    // Those three return with the order only after the successor is lost too.
    lab.run("dev fault . kill all").ok();
    lab.run("dev heal .").ok();
    lose_every_log(lab, 8, &[], &[]);
    for again in ["", "--force"] {
        lab.run(&format!("recover --yes {again}")).ok();
        await_all_reports(lab);
        lab.assert_holds("run/new", b"frame");
        assert_eq!(lab.run("stage run --json").ok().json()["stage"], "open");
    }
}

#[test]
fn a_disk_that_is_only_not_mounted_is_waited_for() {
    let lab = &Lab::up("--servers 7 --repair-after 600");
    let (id, last, emptied @ [first, second]) = chunk_beside_two_voters(lab);
    let name = format!("server:{last}");
    lab.kill(&name);
    let (folder, aside) = (lab.data(&name).join("chunks"), lab.dir().join("aside"));
    fs::rename(&folder, &aside).unwrap();
    lose_every_log(lab, 7, &emptied, &[]);
    let recover = format!("recover --yes --lost server:{first},server:{second}");
    // Neither a restart nor another try makes the folder pass for the disk.
    for again in ["", "--force"] {
        lab.run(&format!("{recover} {again}")).fails(4, &format!("{name}/disk:0"));
        assert_neither_denied_nor_changed(lab, &id);
        lab.kill(&name);
        start_together(lab, last..last + 1);
    }

    lab.kill(&name);
    fs::remove_dir_all(&folder).unwrap();
    fs::rename(aside, folder).unwrap();
    start_together(lab, last..last + 1);
    lab.run(&recover).ok();
    lab.assert_holds(&id, id.as_bytes());
}

/// Whatever the log says of the chunk. `None` if the server does not answer.
pub fn has_copy(client: &Client, at: Location, chunk: &Chunk) -> Option<bool> {
    let read = client.ask_at(at.server, at.addr, Request::ReadCommitted(chunk.clone()));
    block_on(read).ok().map(|reply| matches!(reply, Reply::Bytes(_)))
}

/// Returns an ID of which only a rival's copy is left after a recovery.
fn withhold_an_id(lab: &Lab) -> String {
    let id = chunk_held_by(lab, |holders| beyond_the_voters(holders).is_empty());
    let cluster = ClusterFile::load(lab.dir().join("cluster.toml")).unwrap();
    let client = Client::connect(&cluster, Options::default()).unwrap();
    let runtime = Builder::new_current_thread().enable_time().build().unwrap();
    let first = runtime.block_on(client.locate(id.parse().unwrap())).unwrap().record.chunk;
    let rival = Chunk::of(first.id.clone(), b"rival").unwrap();
    let is_kept =
        |chunk| cluster.servers[5..8].iter().any(|&at| has_copy(&client, at, chunk).unwrap());
    eventually("only the holders had a copy", || !is_kept(&first));

    // The rival must reach a disk in the moment before the writer and the servers miss their voters. No
    // command may run in between, and where that moment passes, the voters start again for another.
    for tries in 1.. {
        let voters = lab.servers().into_iter().take(5).map(|it| it["pid"].as_u64().unwrap() as u32);
        let voters = Vec::from_iter(voters);
        runtime.block_on(client.locate(first.id.clone())).unwrap();
        voters.into_iter().for_each(|pid| signal(pid, Signal::KILL));
        assert!(runtime.block_on(client.put(first.id.clone(), b"rival".to_vec())).is_err());
        if is_kept(&rival) {
            break;
        }
        assert!(tries < 20, "no server has stored the rival");
        start_together(lab, 0..5);
        lab.await_status("it is healthy again", |status| status["health"] == "healthy");
    }
    drop(client);
    lab.run(&format!("dev fault . wipe {}", names(0..5))).ok();
    let recover = format!("recover --yes --timeout 3 {}", declaring(0..5, 8));
    assert_eq!(lab.run(&recover).ok().text(), format!("{id}\n"));
    id
}

#[test]
fn writes_to_a_withheld_id_fail_no_other_write() {
    let lab = &Lab::up("--servers 8 --repair-after 600");
    let id = withhold_an_id(lab);
    lab.put("other/0", b"writes are back");
    let name = |n| if n % 20 == 5 { id.clone() } else { format!("new/{n}") };
    let writes = Vec::from_iter((0..1000).map(|n| (name(n), frame(n, 1000))));
    for ((name, _), error) in writes.iter().zip(put_together(lab, &writes, 20)) {
        assert_eq!(error.is_some(), *name == id, "{name}: {error:?}");
    }
}

#[test]
fn a_rivals_copy_is_kept_and_unavailable_until_the_operator_gives_it_up() {
    let lab = &Lab::up("--servers 8 --repair-after 600");
    let id = withhold_an_id(lab);
    refusal(4, || lab.run(&format!("get {id} --timeout 2")));
    lab.run(&format!("ls {id} --json")).fails(4, "--adopt");

    lab.run(&format!("dev fault . kill {}", names(5..8))).ok();
    start_together(lab, 5..8);
    lab.put("other/0", b"writes are back");
    refusal(4, || lab.run(&format!("get {id} --timeout 2")));
    lab.run("recover --adopt other/ --timeout 3").ok();
    refusal(4, || lab.run(&format!("get {id} --timeout 2")));
    assert_eq!(lab.run("recover --adopt run/ --timeout 3").ok().text(), "");
    lab.run(&format!("get {id}")).fails(3, "not-found");
    lab.feed(&format!("put {id} -"), b"rival").exits(10);
}

/// The voters are emptied and founded anew. Returns a chunk that is left on the last two servers, which
/// are off.
fn init_again(lab: &Lab) -> String {
    let id = chunk_held_by(lab, |holders| beyond_the_voters(holders).len() == 2);
    lab.run(&format!("dev fault . kill {}", names(5..7))).ok();
    lab.run(&format!("dev fault . wipe {}", names(0..5))).ok();
    (0..5).for_each(|n| drop(lab.run(&format!("init server-{n}/server.toml")).ok()));
    start_together(lab, 0..5);
    id
}

#[test]
fn a_second_init_does_not_change_a_chunk_that_is_left_on_two_servers() {
    let lab = &Lab::up("--servers 7 --repair-after 600");
    let id = init_again(lab);
    assert_names_the_command(lab, CALLS, 4, "cannot know that it is the first", LOST);
    assert_neither_denied_nor_changed(lab, &id);
    for count in 1..=2 {
        start_together(lab, 4 + count..5 + count);
        let has_count = |it: &Value| it.as_array().unwrap().len() == usize::from(count);
        lab.await_status("they are foreign", |status| {
            has_count(&status["custody"]["foreign_servers"])
        });
        assert_neither_denied_nor_changed(lab, &id);
    }
    assert_names_the_command(lab, CALLS, 4, "from before a second `init`", LOST);
    lab.run(&format!("dev fault . kill {}", names(5..7))).ok();
    assert_neither_denied_nor_changed(lab, &id);
    lab.run(&format!("recover --yes --timeout 3 --lost {}", names(5..7))).ok();
    lab.put("run/last", b"frame");
}

#[test]
fn two_successors_that_each_declare_the_other_side_lost_never_both_take_an_id() {
    let lab = &Lab::up("--servers 6 --repair-after 600");
    lab.run(&format!("dev fault . kill {}", names(0..6))).ok();
    (0..6).for_each(|server| lose_log(lab, server));
    start_together(lab, 0..6);
    lab.run(&format!("dev fault . partition {},writer:1", names(0..3))).ok();
    let took = [("writer:1", 3..6), ("writer:0", 0..3)].map(|(host, others)| {
        let line = format!("recover --yes --timeout 3 --servers 6 --lost {}", names(others));
        eventually("the successor is open, or may not open", || {
            let ran = lab.feed_at(host, &line, b"");
            ran.code == 0 || ran.stderr.contains("no server is declared lost")
        });
        lab.feed_at(host, "put run/0 - --timeout 60", host.as_bytes()).code == 0
    });

    lab.run("dev heal .").ok();
    (0..8).for_each(|_| lab.assert_holds("run/0", b"writer:1"));
    assert_eq!(took, [true, false]);
}

#[test]
fn a_chunk_of_servers_that_are_falsely_declared_lost_is_not_denied_if_its_run_has_left_a_trace() {
    let lab = &Lab::up("--servers 7 --repair-after 600");
    let away = lab.put("run/first", b"run/first");
    chunk_held_by(lab, |holders| holders.iter().any(|it| !away.contains(it)));
    let numbers = Vec::from_iter(away.iter().map(|it| number_of(it)));
    lose_every_log(lab, 7, &[], &numbers);
    lab.run(&format!("recover --yes --lost {}", away.join(","))).ok();
    assert_neither_denied_nor_changed(lab, "run/first");
    start_together(lab, numbers.into_iter());
    eventually("it is back", || lab.run("get run/first").stdout == b"run/first");
}

// A limit: a run whose every copy and record lay on servers that are declared lost looks new.
#[test]
#[should_panic(expected = "a chunk with three copies is denied")]
fn a_chunk_of_servers_that_are_falsely_declared_lost_is_not_denied() {
    let lab = &Lab::up("--servers 7 --repair-after 600");
    let away = lab.put("run/0", b"frame");
    lab.run("dev fault . kill all").ok();
    (0..7).for_each(|server| lose_log(lab, server));
    start_together(lab, (0..7).filter(|it| !away.contains(&format!("server:{it}"))));
    let recover = format!("recover --yes --servers 7 --lost {}", away.join(","));
    eventually("the successor is open", || lab.run(&recover).code == 0);
    assert_ne!(lab.run("get run/0 --timeout 60").code, 3, "a chunk with three copies is denied");
}

#[test]
fn a_drain_that_only_one_survivor_knows_of_is_kept() {
    let lab = &Lab::up("--servers 8 --repair-after 600");
    lab.await_status("it is healthy", |status| status["health"] == "healthy");
    lab.run(&format!("dev fault . kill {}", names(6..8))).ok();
    let saved = || fs::read(lab.data("server:5").join("chunks/standing")).unwrap();
    let before = saved();
    lab.run("drain server:7").ok();
    eventually("the survivor has heard of it", || saved() != before);
    lab.run(&format!("dev fault . wipe {}", names(0..5))).ok();
    start_together(lab, 0..8);
    lab.run(&format!("recover --yes {}", declaring(0..5, 8))).ok();
    assert_eq!(lab.run("status --json").ok().json()["servers"][7]["draining"], true);
}

/// The three have retired a run, and have more copies to note than their journals have room for.
#[test]
fn three_full_disks_do_not_hold_up_a_recovery() {
    let site = Site::new();
    let lab = &site.lab;
    site.start(0..9);
    let folder = lab.dir().join("many");
    fs::create_dir(&folder).unwrap();
    (0..6000).for_each(|n| fs::write(folder.join(n.to_string()), b"frame").unwrap());
    lab.run("put many many").ok();
    (0..60).for_each(|n| drop(lab.put(&format!("older/{n}"), b"retired")));
    lab.run("retire older --yes").ok();
    lab.await_status("it is healthy", |status| status["health"] == "healthy");

    lab.run(&format!("dev fault . power_loss {}", names(0..9))).ok();
    (0..5).for_each(|n| {
        fs::remove_dir_all(lab.dir().join(format!("server-{n}/data/voter"))).unwrap()
    });
    lab.run(&format!("dev fault . disk_full {}", names(6..9))).ok();
    site.start(0..9);
    let mut recover = lab.command("recover --yes").stderr(Stdio::null()).spawn().unwrap();
    eventually("recover ends", || recover.try_wait().unwrap().is_some());
    assert!(recover.wait().unwrap().success());
    assert_eq!(lab.run("ls many/").ok().text().lines().count(), 6000);
    (0..CHUNKS).for_each(|n| lab.assert_holds(&format!("run/{n:02}"), &frame(n, SIZE)));
    lab.put("new/0", b"writes are back");
}
