//! Bad input gets exit code 2 and an error that names the remedy.

use std::fs;

use crate::lab::{Lab, run};

/// A cluster's files, in `c`, with nothing running.
fn configured() -> tempfile::TempDir {
    let dir = tempfile::tempdir().unwrap();
    run(dir.path(), "configure c 127.0.0.1:1 127.0.0.1:3 127.0.0.1:5 --unicast").ok();
    dir
}

#[test]
fn bad_chunks_are_refused_before_any_server_is_asked() {
    let dir = configured();
    let run = |line: &str| run(dir.path(), &format!("--cluster c/cluster.toml {line}"));
    run("put run/.chunkcast-part-1 -").fails(2, "choose another");
    run("put run/1 absent").fails(2, "check the path");
    run(&format!("put {} -", "x".repeat(257))).fails(2, "shorten it");
    run("get bell\x07").fails(2, "remove it");
    run("follow bell\x07").fails(2, "remove it");
    run("get run/1 --timeout soon").fails(2, "give seconds");
    run("get run/1 --host attic").fails(2, "writer:0");
    run("put run/1 - --transport wide").fails(2, "--transport fanout");
}

#[test]
fn a_wrong_configuration_is_named() {
    let dir = configured();
    let run = |line: &str| run(dir.path(), line);
    run("").fails(2, "Usage");
    run("get run/1").fails(2, "CHUNKCAST_CLUSTER");
    run("status --cluster absent.toml").fails(2, "check the path");
    run("dev list .").fails(2, "dev up");
    run("dev up c").fails(2, "empty folder");
    run("configure d 127.0.0.1:1 127.0.0.1:2 127.0.0.1:5").fails(2, "two apart");
    run("keys create --cluster c/cluster.toml").fails(2, "never overwritten");

    fs::write(dir.path().join("typo.toml"), "clutser = 'cluster.toml'").unwrap();
    for command in ["server", "init", "relay --config", "status --cluster"] {
        run(&format!("{command} typo.toml")).fails(2, "clutser");
    }
    run("check typo.toml").fails(2, "bench --history");
}

#[test]
fn what_a_fabric_cannot_honour_is_never_ignored() {
    let dir = tempfile::tempdir().unwrap();
    let least = "duration_s = 1\ncluster.servers = 6\nwriters.count = 1";
    fs::write(dir.path().join("w.toml"), least).unwrap();
    run(dir.path(), "bench w.toml --set writers.cuont=1").fails(2, "cuont");
    run(dir.path(), "bench w.toml --set fabric.loss=0.1 --fabric multicast")
        .fails(2, "fabric.loss");
}

#[test]
fn a_folder_in_use_or_of_another_cluster_is_left_alone() {
    let lab = Lab::up("--servers 3");
    lab.put("run/1", b"frame");
    lab.run("server server-1/server.toml").fails(2, "in use");
    lab.run("init server-1/server.toml").fails(2, "only for a new cluster");
    lab.run("dev start . server:3").fails(2, "0 to 2");
    lab.run("dev fault . kill boss").fails(2, "non_leaders:K");
    lab.run("dev down .").ok();

    lab.run("configure other 127.0.0.1:1 127.0.0.1:3 127.0.0.1:5 --unicast").ok();
    let usurper = "cluster = 'other/cluster.toml'\nid = 1\ndata = 'server-1/data'";
    fs::write(lab.dir().join("usurper.toml"), usurper).unwrap();
    lab.run("server usurper.toml").fails(2, "use another folder");

    lab.run("dev up .").ok();
    lab.assert_holds("run/1", b"frame");
}
