//! Quotas, as an admin sets them and writers meet them.

use chunkcast_console::block_on;
use chunkcast_wire::{Quota, Restriction, ServerId};
use serde_json::json;

use crate::lab::{Lab, Ran, eventually, frame};

const SIZE: u32 = 100_000;

fn put(lab: &Lab, id: &str) -> Ran {
    lab.feed(&format!("put {id} - --timeout 60"), &frame(0, SIZE))
}

#[test]
fn a_quota_warns_then_refuses_new_ids_and_retiring_gives_room_back() {
    let lab = Lab::up("--servers 6 --repair-after 2");
    lab.run("quota set mx --bytes 500kB --key keys/writer.key").fails(9, "denied");
    lab.run("quota set mx --bytes 500kB").ok();
    let warns = |n| put(&lab, &format!("mx/a/{n}")).ok().stderr.contains("quota");
    assert_eq!([0, 1, 2].map(warns), [false; 3]);
    // Neither command waits for a slow log just to warn.
    eventually("put warned", || warns(3));
    eventually("status warned", || {
        lab.run("status").ok().text().contains("mx/ has used 400.00 kB")
    });
    put(&lab, "mx/a/4").ok();
    put(&lab, "mx/b/0").fails(11, "over-quota");
    lab.run("get mx/b/0").fails(3, "not-found");
    put(&lab, "mx/a/4").ok();
    put(&lab, "mx2/0").ok();

    lab.run("quota set mx --bytes 1").ok();
    let lost = lab.holders("mx/a/0").remove(0);
    lab.kill(&lost);
    eventually("the copy was rebuilt", || !lab.holders("mx/a/0").contains(&lost));
    (0..5).for_each(|n| lab.assert_holds(&format!("mx/a/{n}"), &frame(0, SIZE)));

    lab.run("quota set mx --bytes 150000").ok();
    lab.run("retire mx/a --yes").ok();
    put(&lab, "mx/b/0").ok();
    let listed = json!([{ "prefix": "mx/", "bytes": 150_000, "used_bytes": SIZE, "state": "ok" }]);
    assert_eq!(lab.run("quota list --json").ok().json(), listed);
    lab.run("dev down .").ok();
    lab.run("dev up .").ok();
    put(&lab, "mx/b/1").fails(11, "over-quota");
    lab.run("quota remove mx").ok();
    put(&lab, "mx/b/1").ok();
    assert_eq!(lab.run("quota list --json").ok().json(), json!([]));
}

#[test]
fn racing_writers_fill_nested_quotas_exactly() {
    let lab = Lab::up("--servers 6");
    lab.run("quota set mx --bytes 1MB").ok();
    lab.run("quota set mx/small --bytes 200kB").ok();
    let stored = std::thread::scope(|scope| {
        let write = |run| {
            let codes = Vec::from_iter((0..8).map(|n| put(&lab, &format!("mx/{run}/{n}")).code));
            assert!(codes.iter().all(|code| [0, 11].contains(code)), "{codes:?}");
            codes.iter().filter(|&&code| code == 0).count()
        };
        let writers = ["small/a", "small/b", "c", "d"].map(|run| scope.spawn(move || write(run)));
        writers.map(|writer| writer.join().unwrap())
    });
    assert!(stored[0] + stored[1] <= 2 && stored.iter().sum::<usize>() == 10, "{stored:?}");
    assert_eq!(lab.run("runs --json").ok().json()[0]["bytes"], 1_000_000);
}

#[test]
fn an_order_that_failed_does_not_undo_a_later_one() {
    let lab = Lab::up("--servers 3");
    lab.run("quota set mx --bytes 1").ok();
    let client = crate::series::connect(&lab);
    let serial = block_on(client.quotas("mx/")).unwrap()[0].quota.serial + 1;
    lab.run("quota set mx --bytes 1000").ok();
    // The second travels with the first, and so shows when that has arrived.
    for run in ["mx", "witness"] {
        let late = Restriction::Quota(run.parse().unwrap(), Quota { serial, bytes: Some(1 << 30) });
        block_on(client.restrict(ServerId(0), late)).unwrap();
    }
    eventually("the orders had spread", || lab.run("quota list").text().contains("witness"));
    put(&lab, "mx/0").fails(11, "over-quota");
}
