//! A server with no seat has made-up copies, and is all that a reader can reach.

use super::*;

const THIEF: u16 = 5;

/// The receipt of a true copy is no use for a false one. One from before a recovery still counts.
#[test]
fn a_lone_server_serves_its_true_copies_to_a_minority_and_no_others() {
    let mut cluster = Cluster::found(6);
    let [old, forged] = ["old", "forged"].map(|run| cluster.chunk_held_by(run, &[THIEF]));
    assert!(within(120, || outcome(cluster.run("recover --yes --force")).is_ok()));
    let new = cluster.chunk_held_by("new", &[THIEF]);
    cluster.stop(0);
    cluster.forge_copies(THIEF, std::slice::from_ref(&forged));
    cluster.start_one(THIEF);

    let get = |id: &str| outcome(cluster.run(&format!("get {id} --timeout 10")));
    for id in [old, new] {
        assert!(within(60, || get(&id).is_ok_and(|bytes| bytes == id.as_bytes())), "{id}");
    }
    assert!(get(&forged).is_err(), "the reader took made-up bytes");
}
