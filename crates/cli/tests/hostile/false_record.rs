//! A server with no seat has made-up copies, and is all that a reader can reach.

use super::*;

const THIEF: u16 = 5;

/// Writes until this server holds a chunk, and returns its ID. Each chunk's bytes are its ID.
fn chunk_held_by(cluster: &Cluster, run: &str, server: u16) -> String {
    let is_held = |id: &String| {
        assert!(within(60, || cluster.put(id, id.as_bytes()).is_ok()));
        let located = String::from_utf8(cluster.run(&format!("locate {id} --json")).stdout);
        located.unwrap().contains(&format!("\"server:{server}\""))
    };
    (0..200).map(|n| format!("{run}/{n}")).find(is_held).unwrap()
}

/// The receipt of a true copy is no use for a false one. One from before a recovery still counts.
#[test]
fn a_lone_server_serves_its_true_copies_to_a_minority_and_no_others() {
    let mut cluster = Cluster::found(6);
    let [old, forged] = ["old", "forged"].map(|run| chunk_held_by(&cluster, run, THIEF));
    assert!(within(120, || outcome(cluster.run("recover --yes --force")).is_ok()));
    let new = chunk_held_by(&cluster, "new", THIEF);
    cluster.stop(0);
    cluster.forge_copies(THIEF, std::slice::from_ref(&forged));
    cluster.start_one(THIEF);

    let get = |id: &str| outcome(cluster.run(&format!("get {id} --timeout 10")));
    for id in [old, new] {
        assert!(within(60, || get(&id).is_ok_and(|bytes| bytes == id.as_bytes())), "{id}");
    }
    assert!(get(&forged).is_err(), "the reader took made-up bytes");
}
