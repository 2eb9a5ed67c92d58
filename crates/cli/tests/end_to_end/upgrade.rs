//! Starting on folders that commit fcad07b wrote.

use std::process::{Child, Stdio};

use crate::lab::{Room, command, eventually, finish, run};

/// The data folders of six servers. They hold `kept/1` and `kept/2`, each its own ID and a newline.
/// The run `old` was retired before the voters' last checkpoint, and `late` after it.
const SAVED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/saved/six-servers-fcad07b.tar.gz");

struct Servers(Vec<Child>);

impl Drop for Servers {
    fn drop(&mut self) {
        for server in &mut self.0 {
            server.kill().unwrap();
            server.wait().unwrap();
        }
    }
}

#[test]
fn a_cluster_from_before_foundings_and_signatures_carries_on() {
    let room = Room::take();
    let _lease = crate::saved::lease_addresses();
    let dir = room.dir();
    let mut untar = std::process::Command::new("tar");
    finish(untar.args(["-xzf", SAVED]).current_dir(dir), &[]).ok();
    let mut cluster =
        "id = '71a7c30cde936254'\nvoters = [0, 1, 2, 3, 4]\nfabric.kind = 'unicast'\n".to_owned();
    for n in 0..6 {
        let address = format!("127.223.219.253:{}", 22300 + 2 * n);
        cluster += &format!("[[servers]]\nid = {n}\nrack = {n}\naddress = '{address}'\n");
        let server = format!("cluster = 'cluster.toml'\nid = {n}\ndata = 'server-{n}/data'\n");
        std::fs::write(dir.join(format!("{n}.toml")), server).unwrap();
    }
    std::fs::write(dir.join("cluster.toml"), cluster).unwrap();
    let ask = |line: &str| run(dir, &format!("--cluster cluster.toml {line}"));
    ask("keys create").ok();

    // The second start reads what the first one saved in the new formats.
    for start in 0..2 {
        let serve = |n| command(dir, &format!("server {n}.toml")).stderr(Stdio::null()).spawn();
        let _servers = Servers((0..6).map(|n| serve(n).unwrap()).collect());
        eventually("it is healthy", || {
            let status = ask("status --json");
            status.code == 0 && status.json()["health"] == "healthy"
        });
        assert_eq!(ask("ls").ok().text(), "kept/1\nkept/2\n");
        assert_eq!(ask("follow --count 2").ok().text(), "kept/1\nkept/2\n");
        assert_eq!(ask("get kept/2").ok().text(), "kept/2\n");
        ask("get old/1").fails(8, "retired");
        ask("put late/2 -").fails(8, "retired");
        ask(&format!("put new{start}/1 - --timeout 60")).ok();
        ask(&format!("retire new{start} --yes --timeout 60")).ok();
        assert_eq!(ask("status --json").ok().json()["custody"]["retirements"], 3 + start);
    }
}
