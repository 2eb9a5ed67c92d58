//! `keys revoke` succeeds only when the key is revoked in its own cluster.

use std::fs;

use crate::lab::{Lab, eventually};

/// Restarts every server without its voter's folder.
pub fn lose_every_table(lab: &Lab) {
    let names = Vec::from_iter((0..lab.servers().len()).map(|server| format!("server:{server}")));
    names.iter().for_each(|name| lab.kill(name));
    for name in &names {
        let folder = lab.data(name).join("voter");
        if folder.exists() {
            fs::remove_dir_all(folder).unwrap();
        }
        lab.run(&format!("dev start . {name}"));
    }
}

#[test]
fn a_revocation_among_founders_that_have_lost_their_seats_is_no_success() {
    let lab = Lab::up("--servers 8 --repair-after 600");
    for option in ["--wait", "--undo"] {
        (0..3).for_each(|server| drop(lab.run(&format!("drain server:{server} {option}")).ok()));
    }
    lab.run("dev fault . partition server:0,server:1,server:2,writer:1").ok();
    lab.run("keys revoke writer --host writer:1 --timeout 3").fails(5, "most voters");
}

/// The other half could elect a successor log that has never heard of the order.
#[test]
fn an_order_that_half_the_servers_lack_is_no_success_although_all_voters_have_it() {
    let lab = Lab::up("--servers 10 --repair-after 600");
    let half = [5, 6, 7, 8, 9].map(|server| format!("server:{server}"));
    half.iter().for_each(|name| lab.kill(name));
    for order in ["keys revoke writer", "quota set mx --bytes 1GB"] {
        lab.run(&format!("{order} --timeout 2")).fails(4, "server:9");
    }
    lab.run("dev start . server:5").ok();
    eventually("six of ten have it", || lab.run("keys revoke writer --timeout 2").code == 0);
}

#[test]
fn a_revocation_that_every_server_has_needs_no_log() {
    let lab = Lab::up("--servers 6");
    lose_every_table(&lab);
    eventually("it was revoked", || lab.run("keys revoke writer --timeout 2").code == 0);
}

#[test]
fn a_key_that_has_taken_anothers_file_is_not_revoked_with_it() {
    let lab = Lab::up("--servers 3");
    let key = |name: &str| lab.dir().join(format!("keys/{name}.key"));
    lab.run("keys issue writer --name successor").ok();
    fs::rename(key("successor"), key("writer")).unwrap();
    lab.run("keys revoke writer").fails(2, "successor");
    fs::rename(key("writer"), key("successor")).unwrap();
    lab.run("keys revoke writer").ok();
    lab.run("ls run --key keys/successor.key").ok();
}

#[test]
fn another_clusters_key_is_not_called_revoked() {
    let lab = Lab::up("--servers 3");
    lab.run("configure other 127.0.0.1:27000 127.0.0.2:27000 127.0.0.3:27000 --unicast").ok();
    fs::copy(lab.dir().join("other/keys/writer.key"), lab.dir().join("keys/stray.key")).unwrap();
    for name in ["other/keys/writer.key", "stray"] {
        lab.run(&format!("keys revoke {name}")).fails(2, "another cluster");
    }
    lab.run("keys revoke keys/writer.key").ok();
}

#[test]
fn doctor_serves_a_limited_key_until_it_lapses() {
    let lab = Lab::up("--servers 3");
    lab.run("keys issue reader --name brief --prefix mx --expires 1s").ok();
    lab.run("keys issue reader --name valid --prefix mx").ok();
    let doctor = |key| lab.run(&format!("doctor --key keys/{key}.key --timeout 2")).code;
    eventually("the valid key was served", || doctor("valid") == 0);
    eventually("the expired key was denied", || doctor("brief") == 9);
}
