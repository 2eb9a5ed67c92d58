//! A cluster set up and benchmarked the way it is on real machines, with no help from `dev`.

use std::fs;
use std::process::{Child, Stdio};
use std::time::{SystemTime, UNIX_EPOCH};

use rustix::process::Signal;

use crate::lab::{Room, command, eventually, finish, run, signal};

const SERVERS: u16 = 4;
const WORKLOAD: &str = "\
duration_s = 3
drain_s = 60
cluster.servers = 4
writers = { count = 2, chunks_per_s = 20, sizes = [[20000, 1]] }
readers = { count = 1, reads_per_s = 10 }
";

struct Server(Child);

impl Drop for Server {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

#[test]
fn configure_init_serve_load_read_back_audit_and_check() {
    let room = Room::take();
    let dir = room.dir();
    let ip = format!("127.{}.{}.1", rand::random_range(1..255), rand::random_range(1..255));
    let addresses: String = (0..SERVERS).map(|at| format!(" {ip}:{}", 22_000 + 2 * at)).collect();
    run(dir, &format!("configure . --unicast {addresses}")).ok();
    let start = |number| {
        run(dir, &format!("init server-{number}.toml")).ok();
        let mut server = command(dir, &format!("server server-{number}.toml"));
        Server(server.stderr(Stdio::null()).spawn().unwrap())
    };
    let servers: Vec<Server> = (0..SERVERS).map(start).collect();
    let client = |line: &str| command(dir, &format!("--cluster cluster.toml {line}"));
    eventually("the cluster is healthy", || {
        finish(&mut client("status"), &[]).text().contains("healthy")
    });

    fs::write(dir.join("w.toml"), WORKLOAD).unwrap();
    let start = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() + 2;
    let load = |hosts, part| {
        client(&format!("load w.toml --hosts {hosts} --start-at {start} --history {part}"))
    };
    let mut other_machine = load("writer:1", "b").spawn().unwrap();
    finish(&mut load("writer:0,reader:0", "a"), &[]).ok();
    assert!(other_machine.wait().unwrap().success());
    finish(&mut client(&format!("read-back a b --start-at {start} --history back")), &[]).ok();

    let mut parts = String::from("a b back");
    for (number, mut server) in servers.into_iter().enumerate() {
        signal(server.0.id(), Signal::TERM);
        assert!(server.0.wait().unwrap().success(), "SIGTERM is a graceful stop");
        run(dir, &format!("audit server-{number}.toml --history disk-{number}")).ok();
        parts += &format!(" disk-{number}");
    }
    let report = run(dir, &format!("check {parts} --workload w.toml --json")).ok().json();
    assert!(report["acked"].as_u64() > Some(20) && report["acked"] == report["offered"]);
    // Without the read-back's records, every copy would be surplus.
    run(dir, "check a b disk-0").exits(1);
}
