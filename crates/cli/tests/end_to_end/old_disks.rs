//! Voters that restart, and what they may believe of their disks.

use std::fs::{self, File};
use std::os::unix::fs::chown;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use chunkcast_net::ClusterFile;

use crate::lab::{Lab, Ran, Room, command, eventually, finish, refusal, run};

const NOBODY: u32 = 65_534;

/// Five servers, set up by hand and with no settings of their own. Under root they run as nobody.
struct Site {
    servers: [Option<Child>; 5],
    room: Room,
}

impl Site {
    fn up() -> Site {
        let mut site = Site { servers: Default::default(), room: Room::take() };
        let dir = site.room.dir();
        let ip = format!("127.{}.{}.3", rand::random_range(1..255), rand::random_range(1..255));
        let addresses: String = (0..5).map(|at| format!(" {ip}:{}", 24_000 + 2 * at)).collect();
        run(dir, &format!("configure . --unicast --data . {addresses}")).ok();
        (0..5).for_each(|number| drop(run(dir, &format!("init server-{number}.toml")).ok()));
        for entry in walkdir::WalkDir::new(dir).into_iter().filter(|_| is_root()) {
            chown(entry.unwrap().path(), Some(NOBODY), None).unwrap();
        }
        (0..5).for_each(|number| site.restart(number, &[]));
        site.await_health();
        site
    }

    fn await_health(&self) {
        eventually("the cluster is healthy", || self.run("status", b"").text().contains("healthy"));
    }

    fn restart(&mut self, number: usize, options: &[&str]) {
        self.kill(number);
        // The user nobody may be unable to reach the build folder, but can run an open file.
        let mut server = Command::new("/proc/self/fd/0");
        server.args(["server", &format!("server-{number}.toml")]).args(options);
        server.stdin(File::open(env!("CARGO_BIN_EXE_chunkcast")).unwrap());
        if is_root() {
            server.uid(NOBODY);
        }
        let server = server.current_dir(self.room.dir()).stderr(Stdio::null());
        self.servers[number] = Some(server.spawn().unwrap());
    }

    fn kill(&mut self, number: usize) {
        if let Some(mut server) = self.servers[number].take() {
            let _ = server.kill().and_then(|()| server.wait());
        }
    }

    fn notes(&self) -> Vec<PathBuf> {
        let cluster = ClusterFile::load(self.room.dir().join("cluster.toml")).unwrap().id;
        let paths = fs::read_dir("/dev/shm").unwrap().map(|entry| entry.unwrap().path());
        paths.filter(|path| path.to_string_lossy().contains(&cluster.to_string())).collect()
    }

    /// Nothing in memory survives.
    fn cut_power(&mut self) {
        (0..5).for_each(|number| self.kill(number));
        self.notes().into_iter().for_each(|note| drop(fs::remove_file(note)));
    }

    fn run(&self, line: &str, input: &[u8]) -> Ran {
        finish(&mut command(self.room.dir(), &format!("--cluster cluster.toml {line}")), input)
    }

    fn put(&self, id: &str) {
        eventually("a write is taken", || {
            self.run(&format!("put {id} -"), id.as_bytes()).code == 0
        });
    }

    fn assert_holds(&self, id: &str) {
        assert_eq!(self.run(&format!("get {id} --timeout 60"), b"").ok().text(), id);
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        self.cut_power();
    }
}

fn is_root() -> bool {
    rustix::process::geteuid().is_root()
}

#[test]
fn a_third_voter_restarts_while_two_are_dead_and_writes_go_on() {
    let mut site = Site::up();
    [3, 4].into_iter().for_each(|number| site.kill(number));
    site.put("run/first");
    for number in 0..3 {
        site.restart(number, &[]);
        site.put(&format!("run/{number}"));
    }
    ["run/first", "run/0", "run/1", "run/2"].into_iter().for_each(|id| site.assert_holds(id));
    assert_eq!(site.notes().len(), 5);
}

#[test]
fn after_a_power_cut_three_voters_say_what_they_wait_for_and_an_operator_ends_it() {
    let mut site = Site::up();
    let ids = Vec::from_iter((0..10).map(|index| format!("run/{index}")));
    ids.iter().for_each(|id| site.put(id));
    site.cut_power();
    (0..3).for_each(|number| site.restart(number, &[]));

    for line in ["put run/new -", "ls run/", "status"] {
        eventually("the refusal names the command", || {
            let ran = site.run(line, b"run/new");
            assert_ne!(ran.code, 0, "{line}");
            ran.code == 5 && ran.stderr.contains("chunkcast server FILE --trust-disk")
        });
    }
    eventually("status names the two", || {
        let status = site.run("status", b"").text();
        status.contains("for server:3, server:4") && status.contains("--trust-disk")
    });

    (0..3).for_each(|number| site.restart(number, &["--trust-disk"]));
    site.put("run/new");
    // The operator's word holds for the rest of the boot, so the usual start will do from here on.
    (0..3).for_each(|number| site.restart(number, &[]));
    site.put("run/newer");
    ids.iter().for_each(|id| site.assert_holds(id));
}

/// Two voters and five more servers of twelve stay off, so both the voters and the log wait.
#[test]
fn resume_ends_every_wait_after_a_power_cut_and_loses_nobody() {
    let lab = Lab::up("--servers 12 --repair-after 600");
    let start = |number| drop(lab.run(&format!("dev start . server:{number}")).ok());
    let ids = Vec::from_iter((0..10).map(|index| format!("run/{index}")));
    ids.iter().for_each(|id| drop(lab.put(id, id.as_bytes())));
    assert!(lab.run("resume --yes").ok().stderr.contains("waits for nobody"));
    lab.run("dev fault . power_loss all").ok();
    [0, 1, 2, 5, 6].into_iter().for_each(start);
    eventually("the refusal and the status name the command", || {
        let put = lab.feed("put run/new -", b"new");
        assert_ne!(put.code, 0);
        [put.stderr, lab.run("status").text()].iter().all(|it| it.contains("`chunkcast resume`"))
    });
    assert_eq!(lab.feed("resume", b"no\n").code, 2);
    assert_ne!(lab.feed("put run/new -", b"new").code, 0);

    let said = lab.run("resume --yes").ok().stderr;
    assert!(said.contains("goes on without server:3, server:4, server:7"), "{said}");
    lab.put("run/new", b"new");
    [3, 4, 7, 8, 9, 10, 11].into_iter().for_each(start);
    lab.await_status("it is healthy", |status| status["health"] == "healthy");
    ids.iter().for_each(|id| assert_eq!(lab.run(&format!("get {id}")).ok().text(), *id));
}

#[test]
fn after_a_power_cut_two_emptied_voters_or_one_silent_server_need_resume() {
    let lab = Lab::up("--servers 6 --repair-after 600");
    lab.put("run/old", b"old");
    for (emptied, started) in [(0, 5), (2, 6)] {
        lab.run("dev fault . power_loss all").ok();
        (0..emptied).for_each(|it| fs::remove_dir_all(lab.data(&format!("server:{it}"))).unwrap());
        (0..started).for_each(|it| drop(lab.run(&format!("dev start . server:{it}")).ok()));
        lab.await_status("it waits", |status| status["health"] == "awaiting-servers");
        refusal(4, || lab.run("get run/none --timeout 3"));
        assert!(lab.run("resume --yes").ok().stderr.contains("goes on"));
        lab.put(&format!("run/{emptied}"), b"new");
        lab.assert_holds("run/old", b"old");
    }
}

fn flip_a_byte(path: PathBuf, at: usize) {
    let mut bytes = fs::read(&path).unwrap();
    bytes[at] ^= 0xFF;
    fs::write(path, bytes).unwrap();
}

fn damage_log(data: PathBuf) {
    let files = fs::read_dir(data.join("voter")).unwrap().map(|it| it.unwrap());
    let logs = files.filter(|it| it.file_name().to_string_lossy().starts_with("log-"));
    flip_a_byte(logs.map(|it| it.path()).min().unwrap(), 40);
}

/// Spoils the data folders of the first two voters during a power cut of seven servers.
fn power_cut_with(spoilers: [fn(PathBuf); 2]) {
    let lab = Lab::up("--servers 7 --repair-after 5 --copysets");
    let ids = Vec::from_iter((0..10).map(|index| format!("run/{index}")));
    ids.iter().for_each(|id| drop(lab.put(id, id.as_bytes())));
    let voters = lab.run("status --json").json()["voters"].clone();
    lab.run("dev fault . power_loss all").ok();
    (0..2).for_each(|at| spoilers[at](lab.data(voters[at].as_str().unwrap())));
    (0..7).for_each(|number| drop(lab.run(&format!("dev start . server:{number}")).ok()));

    eventually("a write is taken", || lab.feed("put run/new -", b"new").code == 0);
    ids.iter().for_each(|id| lab.assert_holds(id, id.as_bytes()));
    lab.await_status("five voters are sound again", |it| it["health"] == "healthy");
}

#[test]
fn after_a_power_cut_two_emptied_voters_need_no_operator() {
    power_cut_with([|data| fs::remove_dir_all(data).unwrap(); 2]);
}

#[test]
fn after_a_power_cut_a_damaged_log_and_a_damaged_seat_need_no_operator() {
    power_cut_with([damage_log, |data| flip_a_byte(data.join("voter/seat"), 6)]);
}

#[test]
fn after_a_power_cut_a_damaged_table_and_a_missing_one_need_no_operator() {
    let damage_table = |data: PathBuf| {
        let files = walkdir::WalkDir::new(data.join("voter/placements-a.table"));
        for file in files.into_iter().map(Result::unwrap).filter(|it| it.file_type().is_file()) {
            fs::write(file.path(), vec![0x5A; file.metadata().unwrap().len() as usize]).unwrap();
        }
    };
    power_cut_with([damage_table, |it| {
        fs::remove_file(it.join("voter/use-placements-a")).unwrap()
    }]);
}

/// The voter opens, and stops when it replays an entry that needs the bad row.
#[test]
fn after_a_power_cut_one_bad_row_that_the_log_needs_takes_no_operator() {
    let lab = Lab::up("--servers 7 --repair-after 5");
    let start_all =
        || (0..7).for_each(|it| drop(lab.run(&format!("dev start . server:{it}")).ok()));
    fs::create_dir(lab.dir().join("frames")).unwrap();
    for name in (0..300).map(|it| it.to_string()).chain(["200-rotten".into()]) {
        fs::write(lab.dir().join("frames").join(&name), &name).unwrap();
    }
    lab.run("put run frames --timeout 60").ok();
    let table = lab.data("server:0").join("voter/placements-a.table/tables");
    let files = || {
        let paths = fs::read_dir(&table).unwrap().map(|it| it.unwrap().path());
        Vec::from_iter(paths.filter_map(|path| Some((fs::read(&path).ok()?, path))))
    };
    // The feed has the ID too, but comes before the records.
    let find_row = || {
        let place = |bytes: &[u8]| bytes.windows(6).rposition(|it| it == b"rotten");
        files().into_iter().filter_map(|(bytes, path)| Some((place(&bytes)?, path))).max()
    };
    eventually("a checkpoint has the row", || find_row().is_some());

    // This table is put back below, as if the power had failed before the next checkpoint.
    lab.run("dev fault . power_loss all").ok();
    let checkpoint = files();
    start_all();
    eventually("other bytes conflict", || {
        lab.feed("put run/200-rotten -", b"other").stderr.contains("conflict")
    });
    (0..3).for_each(|it| drop(lab.put(&format!("later/{it}"), b"frame")));
    lab.await_status("every voter has that", |it| it["health"] == "healthy");
    lab.run("dev fault . power_loss all").ok();
    fs::remove_dir_all(&table).and_then(|()| fs::create_dir(&table)).unwrap();
    checkpoint.into_iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    let (at, path) = find_row().unwrap();
    flip_a_byte(path, at);
    start_all();

    eventually("a write is taken", || lab.feed("put later/new -", b"new").code == 0);
    lab.await_status("five voters are sound again", |it| it["health"] == "healthy");
    lab.assert_holds("run/200-rotten", b"200-rotten");
}

#[test]
fn a_folder_whose_seat_cannot_be_read_is_set_aside_once_the_seat_is_replaced() {
    let lab = Lab::up("--servers 6 --repair-after 2");
    lab.kill("server:0");
    flip_a_byte(lab.data("server:0").join("voter/seat"), 6);
    lab.await_status("another has the seat", |it| !it["voters"].to_string().contains("server:0"));
    lab.run("dev start . server:0").ok();
    eventually("it is set aside", || lab.data("server:0").join("voter.removed/seat").exists());
    eventually("doctor finds no damage", || !lab.run("doctor").text().contains("is damaged"));
}

#[test]
fn after_a_power_cut_status_waits_only_for_the_voter_that_is_off() {
    let lab = Lab::up("--servers 5 --repair-after 600");
    lab.put("run/1", b"frame");
    lab.run("dev fault . power_loss all").ok();
    damage_log(lab.data("server:3"));
    (0..4).for_each(|number| drop(lab.run(&format!("dev start . server:{number}")).ok()));
    eventually("status names it alone", || lab.run("status").text().contains("for server:4:"));
    lab.run("dev start . server:4").ok();
    eventually("a write is taken", || lab.feed("put run/2 -", b"frame").code == 0);
}

// Known issue: after a real power cut, three voters cannot tell whether a commit is missing. The
// proof is in journal/bugs/consensus/bug-15-restart-with-two-dead-voters.md.
#[test]
#[should_panic(expected = "three of five voters run, and no write is taken")]
fn three_voters_that_return_from_a_real_power_cut_take_writes() {
    let lab = Lab::up("--servers 5 --repair-after 600");
    lab.run("dev fault . power_loss all").ok();
    (0..3).for_each(|number| drop(lab.run(&format!("dev start . server:{number}")).ok()));
    let mut taken = false;
    eventually("the write is taken, or refused for good", || {
        let put = lab.feed("put run/1 -", b"frame");
        taken = put.code == 0;
        taken || put.stderr.contains("--trust-disk")
    });
    assert!(taken, "three of five voters run, and no write is taken");
}
