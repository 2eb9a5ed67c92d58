//! An admin's key that is revoked while some servers cannot hear of it.

use std::fs;

use chunkcast_client::ServerId;

use crate::lab::{Lab, eventually};
use crate::revoking::lose_every_table;

const AS_FORMER: &str = "--key keys/former.key --host writer:1 --timeout 2";

/// Server 5 has no seat. The key `old` was revoked by `former` in good standing.
fn with_a_server_that_missed_the_revocation() -> Lab {
    miss_the_revocation(Lab::up("--servers 6 --repair-after 600"))
}

fn miss_the_revocation(lab: Lab) -> Lab {
    lab.put("run/0", b"frame");
    for line in [
        "keys issue admin --name former",
        "keys issue writer --name old",
        "keys revoke old --key keys/former.key",
        "dev fault . partition server:5,writer:1",
        "keys revoke former --host writer:0",
    ] {
        lab.run(line).ok();
    }
    lab
}

#[test]
fn what_a_revoked_admin_orders_at_a_cut_off_server_is_void_and_earlier_orders_stand() {
    let lab = with_a_server_that_missed_the_revocation();
    lab.run(&format!("keys revoke writer {AS_FORMER}")).fails(4, "only 1 servers");
    // This one travels with it, and so shows when it has arrived.
    lab.run("keys issue reader --name marker").ok();
    lab.run("keys revoke marker --host writer:1 --timeout 2").fails(4, "only 1 servers");
    lab.run("dev heal .").ok();
    eventually("the orders had spread", || lab.run("ls run/ --key keys/marker.key").code == 9);
    lab.feed("put run/1 - --key keys/writer.key", b"frame").ok();
    let keys = lab.run("keys list --json").ok().json();
    let revoked = keys.as_array().unwrap().iter().filter(|it| it["revoked"] == true);
    assert_eq!(Vec::from_iter(revoked.map(|it| &it["name"])), ["former", "marker", "old"]);
}

const OTHERS: &str = "server:0,server:1,server:2,server:3,server:4";

/// One server is no majority, so this works only because the former admin can read the authority's key.
fn found_a_false_log(lab: &Lab) {
    // While they run, they cannot be declared lost.
    lab.run(&format!("dev fault . kill {OTHERS}")).ok();
    lab.run(&format!("recover --force --yes --lost {OTHERS} {AS_FORMER}")).ok();
    OTHERS.split(',').for_each(|server| drop(lab.run(&format!("dev start . {server}")).ok()));
}

#[test]
fn no_other_server_follows_the_log_of_a_revoked_admin() {
    let lab = with_a_server_that_missed_the_revocation();
    found_a_false_log(&lab);
    let saved = || fs::read(lab.data("server:5").join("restrictions")).unwrap();
    let before = saved();
    let status = lab.run(&format!("status --json {AS_FORMER}")).json();
    assert_eq!(status["leader"], "server:5", "{status}");
    lab.feed_at("writer:0", "put run/1 - --timeout 60", b"later").ok();
    lab.run("dev heal .").ok();
    eventually("it had met the others", || saved() != before);
    lab.put("run/2", b"last");
    lab.assert_holds("run/1", b"later");
    let status = chunkcast_console::block_on(crate::series::connect(&lab).status()).unwrap();
    assert_eq!(status.custody.founding.unwrap().recoveries, 0);
}

#[test]
fn the_log_that_an_admin_founded_outlasts_that_key() {
    let lab = Lab::up("--servers 6");
    lab.put("run/0", b"frame");
    for line in [
        "recover --force --yes",
        "keys issue admin --name next",
        "keys revoke admin --key keys/next.key",
        "dev fault . wipe server:5",
        "dev down .",
        "dev up .",
    ] {
        lab.run(line).ok();
    }
    lab.feed("put run/1 - --key keys/writer.key --timeout 60", b"frame").ok();
}

#[test]
fn dev_up_does_not_wait_for_a_revoked_server() {
    let lab = Lab::up("--servers 6");
    eventually("the key was revoked", || lab.run("keys revoke server:5").code == 0);
    lab.run("dev down .").ok();
    let ran = lab.run("dev up .");
    assert!(ran.code == 0 && ran.stderr.contains("5 servers take writes"), "{}", ran.stderr);
}

#[test]
fn status_blames_no_mtu_for_a_revoked_server_that_still_runs() {
    let lab = Lab::up("--servers 7");
    eventually("the key was revoked", || lab.run("keys revoke server:6").code == 0);
    // The revoked server's answer races with the news of its revocation.
    for _ in 0..5 {
        let ran = lab.run("status");
        assert!(ran.text().contains("Health") && !ran.stderr.contains("MTU"), "{}", ran.stderr);
    }
}

#[test]
fn a_revocation_that_most_voters_lack_is_no_success() {
    let lab = Lab::up("--servers 6 --repair-after 600");
    lab.run("dev fault . partition server:3,server:4,server:5,writer:1").ok();
    let ran = lab.run("keys revoke writer --host writer:1 --timeout 2");
    assert!(ran.code != 0 && ran.stderr.contains("most voters"), "{}", ran.stderr);
}

#[test]
fn a_revocation_holds_where_a_revoked_admin_had_ordered_the_same() {
    let lab = with_a_server_that_missed_the_revocation();
    lab.run(&format!("keys revoke reader {AS_FORMER}")).fails(4, "only 1 servers");
    lab.run("keys revoke reader --host writer:0").ok();
    lab.run("dev heal .").ok();
    let client = crate::series::connect(&lab);
    let of = |server| chunkcast_console::block_on(client.restrictions(ServerId(server)));
    let all = of(0).unwrap();
    eventually("it had all that the others have", || of(5).is_ok_and(|it| it == all));
}

fn with_a_run_retired_in_a_false_log() -> Lab {
    let lab = Lab::up("--servers 6 --repair-after 600");
    // A run with no chunk there could not be retired.
    let is_held = |n| lab.put(&format!("run/more/{n}"), b"frame").contains(&"server:5".into());
    assert!((0..200).any(is_held));
    let lab = miss_the_revocation(lab);
    found_a_false_log(&lab);
    lab.run(&format!("retire run --yes {AS_FORMER}")).ok();
    lab
}

#[test]
fn recover_inherits_no_retirement_from_the_log_of_a_revoked_admin() {
    let lab = with_a_run_retired_in_a_false_log();
    let saved = || fs::read(lab.data("server:5").join("restrictions")).unwrap();
    let before = saved();
    lab.run("dev heal .").ok();
    eventually("it had met the others", || saved() != before);
    lab.run("recover --force --yes --timeout 5").fails(4, "founded the log of server:5");
    lab.kill("server:5");
    lab.run("recover --force --yes --timeout 5 --lost server:5").ok();
    lab.run("dev start . server:5");
    lab.await_status("it had reported", |status| status["health"] == "healthy");
    lab.put("run/1", b"later");
    lab.assert_holds("run/0", b"frame");
}

#[test]
fn a_false_log_that_was_off_during_a_recovery_yields_with_its_retirement() {
    let lab = with_a_run_retired_in_a_false_log();
    lab.kill("server:5");
    lab.run("dev heal .").ok();
    lab.run("recover --force --yes --timeout 5").fails(4, "server:5");
    lab.run("recover --force --yes --timeout 5 --lost server:5").ok();
    lab.run("dev start . server:5");
    eventually("it had joined", || lab.run("status").text().contains("6 up"));
    lab.run("recover --force --yes").ok();
    lab.put("run/1", b"later");
    lab.assert_holds("run/0", b"frame");
}

#[test]
fn a_retirement_from_before_the_revocation_outlasts_every_table() {
    let lab = Lab::up("--servers 6");
    lab.put("run/0", b"frame");
    for line in [
        "keys issue admin --name former",
        "retire run --yes --key keys/former.key",
        "keys revoke former",
    ] {
        lab.run(line).ok();
    }
    // Servers archive a retirement within milliseconds.
    std::thread::sleep(std::time::Duration::from_secs(3));
    lose_every_table(&lab);
    eventually("it had recovered", || lab.run("recover --yes").code == 0);
    lab.run("get run/0").fails(8, "retired");
}

/// Restrictions spread only through voters.
#[test]
fn recover_heeds_a_dismissal_that_the_false_logs_server_lacks() {
    let lab = with_a_run_retired_in_a_false_log();
    lose_every_table(&lab);
    lab.run("dev heal .").ok();
    lab.run("recover --yes").fails(4, "founded the log of server:5");
}
