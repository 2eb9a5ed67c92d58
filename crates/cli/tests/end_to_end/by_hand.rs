//! What a new user does in the first ten minutes.

use std::fs;
use std::process::Stdio;

use chunkcast_wire::{Digest, MAX_CHUNK_BYTES};
use serde_json::json;

use crate::lab::{Lab, frame, has_namespaces};

fn outlives_two_of_its_holders(lab: &Lab) {
    let bytes = frame(1, 4_000_000);
    fs::write(lab.dir().join("frame"), &bytes).unwrap();
    lab.run("put run/1 frame").ok();
    let holders = lab.holders("run/1");

    lab.kill(&holders[0]);
    lab.kill(&holders[1]);

    lab.assert_holds("run/1", &bytes);
    let others = lab.put("run/2", &frame(2, 4_000_000));
    assert!(!others.contains(&holders[0]) && !others.contains(&holders[1]));
    lab.assert_holds("run/2", &frame(2, 4_000_000));
}

#[test]
fn a_chunk_outlives_two_of_its_holders_on_the_relay() {
    outlives_two_of_its_holders(&Lab::up(""));
}

#[test]
fn a_chunk_outlives_two_of_its_holders_on_real_multicast() {
    if has_namespaces() {
        outlives_two_of_its_holders(&Lab::up("--fabric multicast"));
    }
}

#[test]
fn chunks_of_every_size_are_written_located_listed_and_read() {
    let lab = Lab::up("--servers 6");
    for (id, size) in [("a/empty", 0), ("a/byte", 1), ("b/largest", MAX_CHUNK_BYTES as u32)] {
        let bytes = frame(7, size);
        let put = lab.put_described(id, &bytes);
        assert!(put["generation"].as_u64() >= Some(1), "{put}");
        let digest = Digest::of(&bytes).to_string();
        let expected = json!({
            "id": id, "size": size, "digest": digest,
            "generation": put["generation"], "holders": put["holders"], "confirmed": true,
        });
        assert_eq!(lab.run(&format!("locate {id} --json")).ok().json(), expected);
        lab.run(&format!("get {id} -o copy --timeout 60")).ok();
        assert!(fs::read(lab.dir().join("copy")).unwrap() == bytes);
    }
    assert_eq!(lab.run("ls a/").ok().text(), "a/byte\na/empty\n");
    assert_eq!(lab.run("ls --json").ok().json()[2]["id"], "b/largest");
    assert_eq!(lab.run("ls c/ --json").ok().json(), json!([]));
    assert_eq!(lab.run("status --json").ok().json()["chunks"], 3);
    assert!(lab.run("status").ok().text().contains("6 up"));
    assert!(
        lab.run("dev exec . -- printenv CHUNKCAST_CLUSTER").ok().text().contains("cluster.toml")
    );

    for (line, code) in [("ls", 0), ("status", 0), ("dev list .", 0), ("get b/largest", 1)] {
        let (reader, writer) = std::io::pipe().unwrap();
        drop(reader);
        let closed = lab.command(line).stdout(writer).stderr(Stdio::null()).status().unwrap();
        assert_eq!(closed.code(), Some(code), "{line} into a closed pipe");
    }
}

#[test]
fn an_id_keeps_its_first_bytes_and_a_failed_get_writes_nothing() {
    let lab = Lab::up("--servers 6");
    fs::write(lab.dir().join("old"), "precious").unwrap();
    lab.run("get run/1").fails(3, "not-found");
    lab.run("locate run/1 --json").fails(3, "not-found");
    lab.run("get run/1 -o old").fails(3, "not-found");
    lab.run("get run/1 -o new").fails(3, "not-found");
    assert_eq!(fs::read(lab.dir().join("old")).unwrap(), b"precious");
    assert!(!lab.dir().join("new").exists());

    let holders = lab.put("run/1", b"first");
    assert_eq!(lab.put("run/1", b"first"), holders);
    lab.feed("put run/1 -", b"second").fails(7, "another ID");
    lab.assert_holds("run/1", b"first");
}

#[test]
fn down_keeps_the_data_for_the_next_up() {
    let lab = Lab::up("--servers 6");
    lab.put("run/1", b"frame");
    lab.run("dev down .").ok();
    assert!(lab.servers().iter().all(|server| server["pid"].is_null()));
    lab.run("get run/1").fails(4, "dev up");
    lab.run("dev up . --servers 7").fails(2, "other settings");

    lab.run("dev up .").ok();

    lab.assert_holds("run/1", b"frame");
    let count = |field: &str| lab.servers().iter().filter(|server| server[field] == true).count();
    assert_eq!((count("voter"), count("leader")), (5, 1));
}

#[test]
fn a_key_allows_only_what_its_role_does() {
    let lab = Lab::up("--servers 6");
    lab.feed("put run/1 - --key keys/reader.key", b"frame").fails(9, "denied");
    lab.run("drain server:1 --key keys/writer.key").fails(9, "denied");
    lab.run("get run/1").fails(3, "not-found");

    let issued = lab.run("keys issue writer --name detector").ok().text();
    lab.feed(&format!("put run/1 - --key {issued}"), b"frame").ok();
    assert_eq!(lab.run("get run/1 --key keys/reader.key").ok().stdout, b"frame");

    lab.run("configure other 127.0.0.1:1 127.0.0.1:3 127.0.0.1:5").ok();
    lab.run("get run/1 --key other/keys/admin.key").fails(9, "that cluster's key");
}
