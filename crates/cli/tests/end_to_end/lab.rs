//! Running `chunkcast`, and a `dev` cluster that is stopped when its test ends.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::{Condvar, Mutex};
use std::time::{Duration, Instant};

use chunkcast_workload::Payload;
use rustix::process::{Pid, Signal};
use serde_json::Value;
use tempfile::TempDir;

/// Only ever used up by a failure, so it can be generous to a loaded machine.
const PATIENCE: Duration = Duration::from_secs(90);
/// Clusters that share a core or a disk with many others would test the machine.
const CLUSTERS_AT_ONCE_MAX: usize = 4;
const TOLD_LOG_LINES: usize = 30;

pub struct Ran {
    pub code: i32,
    pub stdout: Vec<u8>,
    pub stderr: String,
}

impl Ran {
    #[track_caller]
    pub fn exits(self, code: i32) -> Ran {
        assert_eq!(self.code, code, "{}{:.2000}", self.stderr, self.text());
        self
    }

    #[track_caller]
    pub fn ok(self) -> Ran {
        self.exits(0)
    }

    /// Exits with `code`, prints no result, and says `words`.
    #[track_caller]
    pub fn fails(self, code: i32, words: &str) {
        let ran = self.exits(code);
        assert!(ran.stderr.contains(words), "no {words:?} in: {}", ran.stderr);
        assert!(ran.stdout.is_empty(), "a failure printed: {:.200}", ran.text());
    }

    pub fn text(&self) -> String {
        String::from_utf8_lossy(&self.stdout).into()
    }

    #[track_caller]
    pub fn json(&self) -> Value {
        serde_json::from_slice(&self.stdout).expect("the output is JSON")
    }
}

/// `chunkcast` with the words of `line` as its arguments, to run in `dir`.
pub fn command(dir: &Path, line: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_chunkcast"));
    command.args(line.split_whitespace()).current_dir(dir).env("TMPDIR", dir);
    for name in ["CHUNKCAST_CLUSTER", "CHUNKCAST_HOST", "CHUNKCAST_KEY"] {
        command.env_remove(name);
    }
    command
}

pub fn finish(command: &mut Command, input: &[u8]) -> Ran {
    let command = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn().unwrap();
    // A command that refuses its arguments reads nothing.
    let _ = child.stdin.take().unwrap().write_all(input);
    let output = child.wait_with_output().unwrap();
    let stderr = String::from_utf8_lossy(&output.stderr).into_owned();
    Ran { code: output.status.code().unwrap_or(-1), stdout: output.stdout, stderr }
}

pub fn run(dir: &Path, line: &str) -> Ran {
    finish(&mut command(dir, line), &[])
}

pub fn frame(key: u64, size: u32) -> Vec<u8> {
    Payload { key, size }.bytes()
}

pub fn signal(pid: u32, signal: Signal) {
    rustix::process::kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
    // A process goes on answering until its main thread gets a core, and takes the signal.
    let runs = |stat: String| !stat.rsplit(") ").next().unwrap().starts_with(['T', 'Z']);
    while signal == Signal::STOP
        && std::fs::read_to_string(format!("/proc/{pid}/stat")).is_ok_and(runs)
    {
        std::thread::sleep(Duration::from_millis(1));
    }
}

#[track_caller]
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let start = Instant::now();
    while !holds() {
        assert!(start.elapsed() < PATIENCE, "it never came true that {what}");
        std::thread::sleep(Duration::from_millis(100));
    }
}

/// The refusal of a call that must be refused with `code`, and that waits out a short timeout. A client
/// that has not heard from the cluster by then says `busy`, and so asks up to twice more.
#[track_caller]
pub fn refusal(code: i32, mut call: impl FnMut() -> Ran) -> Ran {
    (0..2).map(|_| call()).find(|ran| ran.code != 6).unwrap_or_else(call).exits(code)
}

/// Whether real multicast can be tested. If not it says so, or under CI fails.
pub fn has_namespaces() -> bool {
    let Err(why) = chunkcast_testbed::check_namespaces_allowed() else { return true };
    skip(&format!("{why:#}"))
}

/// Likewise, for a program that `scripts/test` installs where it can.
pub fn has_program(name: &str) -> bool {
    let runs = Command::new(name).arg("--version").output().is_ok_and(|it| it.status.success());
    runs || skip(&format!("install {name}"))
}

fn skip(why: &str) -> bool {
    assert!(std::env::var_os("CI").is_none(), "CI must run this test: {why}");
    let test = std::thread::current().name().unwrap_or_default().to_owned();
    // Past the harness, which would hide it.
    let _ = writeln!(std::io::stderr(), "SKIPPED {test}: {why}");
    false
}

/// A folder, and the right to run a cluster.
pub struct Room(TempDir);

static ROOMS: (Mutex<usize>, Condvar) = (Mutex::new(0), Condvar::new());

impl Room {
    pub fn take() -> Room {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let most = (cores / 2).clamp(1, CLUSTERS_AT_ONCE_MAX);
        *ROOMS.1.wait_while(ROOMS.0.lock().unwrap(), |taken| *taken >= most).unwrap() += 1;
        Room(tempfile::tempdir().unwrap())
    }

    pub fn dir(&self) -> &Path {
        self.0.path()
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        *ROOMS.0.lock().unwrap() -= 1;
        ROOMS.1.notify_one();
    }
}

/// A `dev` cluster. Its commands run in its own folder, which they call `.`.
pub struct Lab(Room);

impl Lab {
    pub fn up(options: &str) -> Lab {
        let lab = Lab(Room::take());
        lab.run(&format!("dev up . {options}")).ok();
        lab
    }

    pub fn dir(&self) -> &Path {
        self.0.dir()
    }

    pub fn command(&self, line: &str) -> Command {
        let mut command = command(self.dir(), line);
        command.env("CHUNKCAST_CLUSTER", "cluster.toml");
        command
    }

    pub fn run(&self, line: &str) -> Ran {
        self.feed(line, &[])
    }

    pub fn feed(&self, line: &str, input: &[u8]) -> Ran {
        finish(&mut self.command(line), input)
    }

    pub fn feed_at(&self, host: &str, line: &str, input: &[u8]) -> Ran {
        finish(self.command(line).env("CHUNKCAST_HOST", host), input)
    }

    /// Repeats a put for as long as its exit code says to, and returns its holders.
    #[track_caller]
    pub fn put(&self, id: &str, bytes: &[u8]) -> Vec<String> {
        names(&self.put_described(id, bytes)["holders"])
    }

    /// The acknowledgement. Its generation is above 1 if a holder stalled, and so was replaced.
    #[track_caller]
    pub fn put_described(&self, id: &str, bytes: &[u8]) -> Value {
        let mut last = None;
        eventually("a write was settled", || {
            !(4..=6).contains(&last.insert(self.feed(&format!("put {id} - --json"), bytes)).code)
        });
        last.unwrap().ok().json()
    }

    /// Whether a put is stored, or else refused because the disks are full. It is repeated up to
    /// twice after a plain `busy`.
    #[track_caller]
    pub fn put_if_room(&self, id: &str, bytes: &[u8]) -> bool {
        let put = || self.feed(&format!("put {id} - --timeout 3"), bytes);
        let is_settled = |ran: &Ran| ran.code != 6 || ran.stderr.contains("disks are full");
        let ran = (0..2).map(|_| put()).find(is_settled).unwrap_or_else(put);
        let is_stored = ran.code == 0;
        if !is_stored {
            ran.fails(6, "disks are full");
        }
        is_stored
    }

    #[track_caller]
    pub fn assert_holds(&self, id: &str, bytes: &[u8]) {
        assert!(self.run(&format!("get {id} --timeout 60")).ok().stdout == bytes, "{id} differs");
    }

    #[track_caller]
    pub fn holders(&self, id: &str) -> Vec<String> {
        names(&self.run(&format!("locate {id} --json --timeout 60")).ok().json()["holders"])
    }

    pub fn servers(&self) -> Vec<Value> {
        self.run("dev list . --json").ok().json().as_array().unwrap().clone()
    }

    fn server(&self, name: &str) -> Value {
        self.servers().into_iter().find(|server| server["name"] == name).unwrap()
    }

    pub fn data(&self, name: &str) -> PathBuf {
        self.server(name)["data"].as_str().unwrap().into()
    }

    /// As an outside script would, behind the back of `dev`.
    pub fn kill(&self, name: &str) {
        signal(self.server(name)["pid"].as_u64().unwrap() as u32, Signal::KILL);
        eventually("the server ended", || self.server(name)["pid"].is_null());
    }

    #[track_caller]
    pub fn await_status(&self, what: &str, holds: impl Fn(&Value) -> bool) {
        eventually(what, || {
            let status = self.run("status --json");
            status.code == 0 && holds(&status.json())
        });
    }

    /// The folder goes with the test, so this is all that is left of a rare failure.
    fn tell_state(&self) {
        let status = self.run("status --all");
        eprintln!("--- status\n{}{}", status.text(), status.stderr);
        let log = |n| std::fs::read_to_string(self.dir().join(format!("server-{n}/log"))).ok();
        for (n, log) in (0..).map_while(log).enumerate() {
            let skipped = log.lines().count().saturating_sub(TOLD_LOG_LINES);
            eprintln!("--- server:{n}\n{}", Vec::from_iter(log.lines().skip(skipped)).join("\n"));
        }
    }
}

impl Drop for Lab {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.tell_state();
        }
        self.run("dev down .");
    }
}

fn names(list: &Value) -> Vec<String> {
    list.as_array().unwrap().iter().map(|name| name.as_str().unwrap().into()).collect()
}
