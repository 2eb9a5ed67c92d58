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

impl Cluster {
    pub(super) fn make_new_keys(&mut self) {
        self.stop(0);
        fs::remove_dir_all(self.room.path().join("keys")).unwrap();
        outcome(self.run("keys create")).unwrap();
    }

    /// Six servers on the folders of `end_to_end/upgrade.rs`, which hold `kept/1` and `kept/2`.
    fn upgraded() -> Cluster {
        let mut cluster = Cluster::configure(6);
        let room = cluster.room.path();
        let saved = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/saved/six-servers-fcad07b.tar.gz");
        assert!(
            Command::new("tar").args(["-xzf", saved]).current_dir(room).status().unwrap().success()
        );
        fs::create_dir_all(room.join("data")).unwrap();
        for n in 0..6 {
            let [old, new] = [format!("server-{n}/data"), format!("data/server-{n}")];
            fs::rename(room.join(old), room.join(new)).unwrap();
        }
        // The saved log knows its voters by these addresses.
        cluster.lease = Some(saved::lease_addresses());
        for at in &mut cluster.file.servers {
            at.addr = Addr::new([127, 223, 219, 253].into(), 22300 + 2 * at.server.0);
        }
        cluster.file.id = ClusterId(0x71a7_c30c_de93_6254);
        cluster.save_file();
        cluster.make_new_keys();
        cluster.start(6);
        cluster
    }

    pub(super) fn save_file(&self) {
        let path = self.room.path().join("cluster.toml");
        fs::remove_file(&path).unwrap();
        self.file.save(path).unwrap();
    }

    fn receipts(&self) -> serde_json::Value {
        let status = serde_json::from_slice(&self.run("status --json --timeout 2").stdout);
        status.map(|it: serde_json::Value| it["receipts"].clone()).unwrap_or_default()
    }

    /// Waits until `status` says that every copy has a receipt, and does as it says.
    fn demand_receipts(&mut self) {
        let mut receipts = serde_json::Value::Null;
        let is_complete = within(60, || {
            receipts = self.receipts();
            receipts["state"] == "complete"
        });
        assert!(is_complete, "old copies earn no receipts: {receipts}");
        self.file.receipts = receipts["stamp"].as_str().map(String::from);
        self.save_file();
        assert!(within(60, || self.receipts()["state"] == "demanded"));
    }

    fn start_alone(&mut self, server: u16) {
        self.stop(0);
        let _ = fs::remove_dir_all(self.room.path().join(format!("data/server-{server}/voter")));
        self.start_one(server);
    }

    pub(super) fn reads(&self, id: &str, bytes: &str) -> bool {
        within(60, || outcome(self.run(&format!("get {id}"))) == Ok(bytes.into()))
    }
}

#[test]
fn an_upgraded_cluster_earns_receipts_and_then_a_lone_server_serves_only_true_copies() {
    let mut cluster = Cluster::upgraded();
    cluster.demand_receipts();
    let located = cluster.locate("kept/1");
    let holders = Vec::from_iter((0..6).filter(|n| located.contains(&format!("server:{n}"))));
    assert_eq!(holders.len(), 3);
    for server in holders {
        cluster.start_alone(server);
        assert!(cluster.reads("kept/1", "kept/1\n"), "from server {server}");
    }
    cluster.stop(0);
    cluster.forge_copies(THIEF, &["kept/2".into()]);
    cluster.start_alone(THIEF);
    assert!(outcome(cluster.run("get kept/2")).is_err(), "the reader took made-up bytes");
}

#[test]
fn after_new_keys_status_waits_for_every_holder_and_its_stamp_is_void_with_the_next_keys() {
    let mut cluster = Cluster::found(6);
    assert_eq!(cluster.receipts()["state"], "demanded");
    let [old, forged] = ["old", "forged"].map(|run| cluster.chunk_held_by(run, &[THIEF]));
    cluster.make_new_keys();
    cluster.start(5);
    assert!(within(60, || cluster.receipts()["servers"] == serde_json::json!(["server:5"])));
    cluster.start_one(THIEF);
    cluster.demand_receipts();

    // The servers have checked their receipts against other founders than this reader's.
    cluster.file.voters.pop();
    cluster.save_file();
    assert!(within(60, || cluster.receipts()["servers"]
        .as_array()
        .is_some_and(|it| it.len() == 6)));
    cluster.file.voters.push(ServerId(4));
    cluster.save_file();

    cluster.stop(0);
    cluster.forge_copies(THIEF, std::slice::from_ref(&forged));
    cluster.start_alone(THIEF);
    assert!(cluster.reads(&old, &old));
    assert!(
        outcome(cluster.run(&format!("get {forged}"))).is_err(),
        "the reader took made-up bytes"
    );

    cluster.make_new_keys();
    cluster.start_alone(THIEF);
    let read = outcome(cluster.run(&format!("get {forged} --timeout 10")));
    assert!(read.is_err(), "the reader took made-up bytes");

    cluster.stop(0);
    cluster.start(5);
    assert!(within(60, || cluster.receipts()["servers"] == serde_json::json!(["server:5"])));
    assert_ne!(cluster.receipts()["state"], "demanded");
}

/// Nothing asks the servers to earn receipts, and the readers demand none.
#[test]
fn a_last_copy_from_before_the_keys_does_not_wait_for_the_servers_that_are_off() {
    // With ten servers, the election does without two voters' servers that nobody has named.
    let mut cluster = Cluster::found(10);
    let beside_two_voters = |n| {
        let id = cluster.chunk_held_by(&format!("last{n}"), &[5]);
        let located = cluster.locate(&id);
        let voters = (0..5).filter(|it| located.contains(&format!("\"server:{it}\"")));
        Some((id, <[u16; 2]>::try_from(Vec::from_iter(voters)).ok()?))
    };
    let (last, off) = (0..200).find_map(beside_two_voters).unwrap();
    cluster.make_new_keys();
    cluster.start(10);
    within(30, || cluster.receipts()["state"] == "complete");
    cluster.stop(0);
    let voter = |server| cluster.room.path().join(format!("data/server-{server}/voter"));
    (0..5).for_each(|server| fs::remove_dir_all(voter(server)).unwrap());
    (0..10).filter(|it| !off.contains(it)).for_each(|server| cluster.start_one(server));
    let is_waiting = |complaint: String| complaint.contains("last copy");
    assert!(within(120, || outcome(cluster.run("recover --yes")).is_err_and(is_waiting)));
    let is_healed = || {
        let located = outcome(cluster.run(&format!("locate {last} --json --timeout 2")));
        let located = located.map(|it| String::from_utf8(it).unwrap());
        located.is_ok_and(|it| !off.iter().any(|server| it.contains(&format!("server:{server}"))))
    };
    assert!(within(60, is_healed), "the last copy was not copied");
}

/// Two of the drained founders' seats and all their copies go to others, so some receipts are for rebuilt copies, and
/// some by voters that the reader's cluster file does not name.
#[test]
fn every_holder_alone_serves_its_copies_after_healing_and_new_seats() {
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

    for server in 4..7 {
        cluster.stop(0);
        let _ = fs::remove_dir_all(cluster.room.path().join(format!("data/server-{server}/voter")));
        cluster.start_one(server);
        for id in &ids {
            let is_read = || outcome(cluster.run(&format!("get {id}"))) == Ok(id.clone().into());
            assert!(within(60, is_read), "{id} from server {server}");
        }
    }
}
