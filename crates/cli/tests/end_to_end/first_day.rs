//! What a newcomer does: the quick start, and the usual slips.

use std::fs::{self, File};
use std::os::unix::fs::{PermissionsExt, chown};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command};

use crate::lab::{Ran, Room, command, eventually, finish, has_namespaces, run};

const QUICK_START: &str = include_str!("../../../../docs/guide/quick-start.md");
const NOBODY: u32 = 65_534;

/// Three servers, set up by hand. Under root they run as nobody, whom permissions bind.
struct Site {
    servers: Vec<Child>,
    room: Room,
}

impl Site {
    fn configure() -> Site {
        let room = Room::take();
        let ip = format!("127.{}.{}.2", rand::random_range(1..255), rand::random_range(1..255));
        let line = format!("configure . --unicast {ip}:23000 {ip}:23002 {ip}:23004 --data .");
        run(room.dir(), &line).ok();
        for entry in walkdir::WalkDir::new(room.dir()).into_iter().filter(|_| is_root()) {
            chown(entry.unwrap().path(), Some(NOBODY), None).unwrap();
        }
        Site { servers: Vec::new(), room }
    }

    fn start(&mut self) {
        let dir = self.room.dir();
        // The user nobody may be unable to reach the build folder, but can run an open file.
        let binary = File::open(env!("CARGO_BIN_EXE_chunkcast")).unwrap();
        for number in 0..3 {
            let mut server = Command::new("/proc/self/fd/0");
            server.args(["server", &format!("server-{number}.toml")]).current_dir(dir);
            server.stdin(binary.try_clone().unwrap());
            server.stderr(File::create(dir.join(format!("log-{number}"))).unwrap());
            if is_root() {
                server.uid(NOBODY);
            }
            self.servers.push(server.spawn().unwrap());
        }
    }

    fn run(&self, line: &str) -> Ran {
        run(self.room.dir(), &format!("--cluster cluster.toml {line}"))
    }

    /// The log, `status` and `doctor` all name the remedy.
    fn assert_all_say(&self, remedy: &str) {
        let log = |number| fs::read_to_string(self.room.dir().join(format!("log-{number}")));
        eventually("all were serving", || (0..3).all(|it| log(it).unwrap().contains("serving")));
        assert!(log(0).unwrap().contains(remedy), "{:?}", log(0));
        eventually("status named it", || self.run("status --timeout 0.2").stderr.contains(remedy));
        eventually("doctor named it", || {
            let doctor = self.run("doctor --timeout 0.2").exits(1).text();
            println!("{doctor}");
            doctor.contains(remedy) && doctor.contains("3 answer datagrams")
        });
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        for server in &mut self.servers {
            let _ = server.kill().and_then(|()| server.wait());
        }
    }
}

fn is_root() -> bool {
    rustix::process::geteuid().is_root()
}

#[test]
fn a_forgotten_init_is_named() {
    let mut site = Site::configure();
    site.start();
    site.assert_all_say("run `chunkcast init`");
}

#[test]
fn an_init_by_the_wrong_user_is_named() {
    let mut site = Site::configure();
    for number in 0..3 {
        let data = site.room.dir().join(format!("server-{number}"));
        fs::create_dir(&data).unwrap();
        chown(&data, is_root().then_some(NOBODY), None).unwrap();
        let init = site.run(&format!("init server-{number}.toml")).ok();
        assert_eq!(init.stderr.contains("chown -R"), is_root());
        // Without root, this stands in for a file of another user's.
        fs::set_permissions(data.join("voter/seat"), fs::Permissions::from_mode(0o000)).unwrap();
    }
    site.start();
    site.assert_all_say("chown -R");
}

#[test]
fn a_route_with_too_small_an_mtu_is_named() {
    if !has_namespaces() {
        return;
    }
    let room = Room::take();
    let script = "ip link set lo up mtu 1500
        chunkcast configure . --unicast --mtu 9000 127.0.0.1:7000 127.0.0.1:7002 127.0.0.1:7004
        chunkcast server server-0.toml 2>log & trap 'kill $!' EXIT
        until grep -q serving log; do sleep 0.1; done; cat log
        chunkcast status --cluster cluster.toml --timeout 0.2 2>&1 || true";
    let said = finish(&mut bash(room.dir(), &["unshare", "--net"], script), &[]).ok().text();
    assert_eq!(said.matches("set mtu = 1500").count(), 2, "{said}");
}

/// Runs a script that stops at its first failure, with `chunkcast` on its path.
fn bash(dir: &Path, wrapper: &[&str], script: &str) -> Command {
    let binary = Path::new(env!("CARGO_BIN_EXE_chunkcast"));
    let path = format!("{}:{}", binary.parent().unwrap().display(), std::env::var("PATH").unwrap());
    let mut bash = Command::new("env");
    bash.args(wrapper).args(["bash", "-euc", script]).current_dir(dir).env("PATH", path);
    for (name, _) in command(dir, "").get_envs() {
        bash.env_remove(name);
    }
    bash
}

#[test]
fn the_quick_start_runs_word_for_word() {
    let block = QUICK_START.split_once("```sh\n").unwrap().1.split_once("```").unwrap().0;
    // Cargo has just built the command.
    let script = block.strip_prefix("cargo install --path crates/cli --locked\n").unwrap();
    let room = Room::take();
    let mut bash = bash(room.dir(), &[], script);
    let ran = finish(bash.env("TMPDIR", room.dir()), &[]);
    for folder in fs::read_dir(room.dir()).unwrap() {
        // In case the script stopped before its own `dev down`.
        run(&folder.unwrap().path(), "dev down lab");
    }
    assert!(ran.ok().text().contains("run43/000003"));
}
