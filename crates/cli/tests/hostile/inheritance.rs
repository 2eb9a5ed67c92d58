//! What a successor inherits, also when a stolen key has made new keys necessary.

use serde_json::{Value, json};

use super::*;

/// Voters save their tables every two seconds.
const CHECKPOINT: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, PartialEq)]
enum Table {
    Current,
    /// From before all the orders.
    Old,
    None,
}

impl Cluster {
    #[track_caller]
    fn insist(&self, line: &str) -> String {
        let mut last = Err(String::new());
        within(120, || {
            last = outcome(self.run(line));
            last.is_ok()
        });
        String::from_utf8(last.unwrap()).unwrap()
    }

    fn json(&self, line: &str) -> Value {
        serde_json::from_str(&self.insist(&format!("{line} --json"))).unwrap()
    }

    fn remove(&self, server: u16, folder: &str) {
        let path = self.room.path().join(format!("data/server-{server}/{folder}"));
        if path.exists() {
            fs::remove_dir_all(path).unwrap();
        }
    }
}

/// With `sets_voters`, the cluster file is brought up to date as the manual says.
fn adopts_a_late_server_after_new_keys(sets_voters: bool) {
    let mut cluster = Cluster::found(7);
    let last = cluster.chunk_held_by("last", &[3, 4, 5]);
    cluster.stop(0);
    (0..3).for_each(|server| cluster.remove(server, "voter"));
    (3..5).for_each(|server| cluster.remove(server, ""));
    cluster.start(5);
    cluster.start_one(6);
    cluster.insist("recover --yes --timeout 3 --lost server:3,server:4,server:5");
    if !sets_voters {
        cluster.file.voters = vec![ServerId(0)];
        cluster.save_file();
    }
    cluster.make_new_keys();
    cluster.start(7);
    if !sets_voters {
        assert!(within(60, || cluster.put("new/0", b"frame").is_ok()));
        cluster.insist("recover --yes");
    }
    assert!(cluster.reads(&last, &last), "the late server was not adopted");
}

#[test]
fn a_late_server_is_adopted_after_new_keys() {
    adopts_a_late_server_after_new_keys(true);
}

#[test]
fn recover_signs_again_for_a_log_that_too_few_founders_vouch_for() {
    adopts_a_late_server_after_new_keys(false);
}

/// What server 5 is without, from before the orders until after the recovery.
#[derive(Clone, Copy, PartialEq)]
enum Late {
    Nothing,
    Server,
    Disk,
}

fn keeps_or_names_every_order(table: Table, has_new_keys: bool) {
    keeps_or_names_every_order_beside(Late::Nothing, table, has_new_keys);
}

fn keeps_or_names_every_order_beside(late: Late, table: Table, has_new_keys: bool) {
    let mut cluster = Cluster::found(7);
    for id in ["full/0", "sealed/0", "sealed/1", "evicted/0", "retired/0"] {
        assert!(within(60, || cluster.put(id, b"frame").is_ok()));
    }
    let deal = "follow sealed --group spots --count";
    cluster.insist(&format!("{deal} 2"));
    if table == Table::Old {
        thread::sleep(CHECKPOINT);
        cluster.servers[4].kill().unwrap();
    }
    let data = cluster.room.path().join("data");
    let (disk, aside) = (data.join("server-5"), data.join("aside"));
    if late != Late::Nothing {
        cluster.servers[5].kill().unwrap();
    }
    for line in [
        "quota set full --bytes 5",
        "seal sealed",
        "archive evicted tape",
        "evict evicted --yes",
        "retire retired --yes",
        "keys revoke reader",
        "drain server:6",
        "groups sealed --forget spots",
        &format!("{deal} 1"),
    ] {
        cluster.insist(line);
    }
    let room = cluster.room.path().to_owned();
    fs::copy(room.join("keys/reader.key"), room.join("revoked.key")).unwrap();
    thread::sleep(CHECKPOINT);
    cluster.stop(0);
    let lost = (0..7).filter(|&server| server != 4 || table == Table::None);
    lost.for_each(|server| cluster.remove(server, "voter"));
    if has_new_keys {
        cluster.make_new_keys();
    }
    if late == Late::Disk {
        fs::rename(&disk, &aside).unwrap();
    }
    cluster.start(7);
    if late == Late::Server {
        cluster.servers[5].kill().unwrap();
    }
    let lost = if late == Late::Nothing { "" } else { " --lost server:5" };
    let report = cluster.json(&format!("recover --yes --archive tape{lost}"));
    if late != Late::Nothing {
        cluster.stop(5);
        if late == Late::Disk {
            fs::remove_dir_all(&disk).unwrap();
            fs::rename(aside, disk).unwrap();
        }
        (5..7).for_each(|server| cluster.start_one(server));
        cluster.insist("scrub server:5");
        // The empty folder has run in the disk's place, and is missing now.
        cluster.insist(if late == Late::Disk { "recover --reopen full/" } else { "recover --yes" });
    }

    let may_be_void = has_new_keys && table != Table::Current;
    for (line, code, list, name) in [
        ("put full/1 input", 11, "unverified_quotas", "full"),
        ("put sealed/2 input", 10, "unverified_stages", "sealed"),
        ("get retired/0", 8, "unverified_retirements", "retired"),
    ] {
        let is_named = report[list].to_string().contains(name);
        assert_eq!(is_named, may_be_void && list == "unverified_quotas", "{report}");
        assert!(is_named || cluster.code(&format!("{line} --timeout 60")) == code, "{line}");
    }
    assert!(cluster.reads("evicted/0", "frame"));
    assert!(within(60, || cluster.code("get full/0 --key revoked.key") == 9));
    assert_eq!(cluster.json("status")["servers"][6]["draining"], json!(true));
    cluster.insist("seal sealed");
    let dealt = cluster.insist("follow sealed --group spots");
    assert!(dealt.contains("sealed/0") && dealt.contains("sealed/1"), "{dealt:?}");
}

#[test]
fn every_order_is_kept_with_a_current_table() {
    keeps_or_names_every_order(Table::Current, false);
}

#[test]
fn every_order_is_kept_or_named_with_a_current_table_and_new_keys() {
    keeps_or_names_every_order(Table::Current, true);
}

#[test]
fn every_order_is_kept_with_an_old_table() {
    keeps_or_names_every_order(Table::Old, false);
}

#[test]
fn every_order_is_kept_or_named_with_an_old_table_and_new_keys() {
    keeps_or_names_every_order(Table::Old, true);
}

#[test]
fn every_order_is_kept_with_no_table() {
    keeps_or_names_every_order(Table::None, false);
}

#[test]
fn every_order_is_kept_or_named_with_no_table_and_new_keys() {
    keeps_or_names_every_order(Table::None, true);
}

#[test]
fn every_order_is_kept_beside_a_late_server() {
    keeps_or_names_every_order_beside(Late::Server, Table::None, false);
}

#[test]
fn every_order_is_kept_or_named_beside_a_late_server_and_new_keys() {
    keeps_or_names_every_order_beside(Late::Server, Table::Old, true);
}

#[test]
fn every_order_is_kept_beside_a_late_disk() {
    keeps_or_names_every_order_beside(Late::Disk, Table::Current, false);
}

#[test]
fn every_order_is_kept_or_named_beside_a_late_disk_and_new_keys() {
    keeps_or_names_every_order_beside(Late::Disk, Table::None, true);
}
