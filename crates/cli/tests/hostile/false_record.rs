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

/// Two of the drained founders' seats and all their copies go to others, so some receipts are for rebuilt copies, and
/// some by voters that the reader's cluster file does not name.
#[test]
fn every_holder_alone_serves_its_copies_after_healing_new_seats_and_new_keys() {
    let mut cluster = Cluster::found(7);
    let mut ids = Vec::from_iter((0..6).map(|n| cluster.chunk_held_by(&format!("old{n}"), &[n])));
    (0..4)
        .for_each(|server| drop(outcome(cluster.run(&format!("drain server:{server}"))).unwrap()));
    let has_voter = |n| cluster.room.path().join(format!("data/server-{n}/voter")).exists();
    assert!(within(120, || has_voter(5) && has_voter(6)));
    ids.push(cluster.chunk_held_by("new", &[4, 5, 6]));
    let has_moved =
        |id: &String| (4..7).all(|n| cluster.locate(id).contains(&format!("server:{n}")));
    assert!(within(120, || ids.iter().all(has_moved)));
    // Only an acknowledgement shows that all three holders have noted their copies.
    ids.iter().for_each(|id| assert!(within(60, || cluster.put(id, id.as_bytes()).is_ok())));

    for (server, has_new_keys) in [(4, false), (5, false), (6, false), (6, true)] {
        cluster.stop(0);
        let _ = fs::remove_dir_all(cluster.room.path().join(format!("data/server-{server}/voter")));
        if has_new_keys {
            fs::remove_dir_all(cluster.room.path().join("keys")).unwrap();
            outcome(cluster.run("keys create")).unwrap();
        }
        cluster.start_one(server);
        for id in &ids {
            let is_read = || outcome(cluster.run(&format!("get {id}"))) == Ok(id.clone().into());
            assert!(within(60, is_read), "{id} from server {server}");
        }
    }
}
