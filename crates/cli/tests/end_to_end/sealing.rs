//! `seal`, against writes that race with it.

use std::collections::BTreeSet;

use chunkcast_client::Error;
use chunkcast_console::block_on;
use chunkcast_series::Description;
use futures_util::future::join_all;

use crate::lab::{Lab, eventually, frame};
use crate::series::{connect, create, put};

#[test]
fn a_put_that_races_with_a_seal_is_in_the_run_or_refused() {
    let lab = &Lab::up("--servers 4");
    let client = &connect(lab);
    lab.run("seal run").fails(3, "not-found");
    let write_until_refused = |writer| async move {
        let mut acknowledged = Vec::new();
        for id in (0..20_000).map(|n| format!("run/{writer}/{n}")) {
            match client.put(id.parse().unwrap(), frame(1, 100)).await {
                Ok(_) => acknowledged.push(id),
                Err(failed) if failed.error == Error::Sealed => return acknowledged,
                Err(failed) => panic!("{id}: {failed}"),
            }
        }
        panic!("no write was refused");
    };
    let (acknowledged, sealed) = std::thread::scope(|scope| {
        let writers = scope.spawn(|| block_on(join_all((0..32).map(write_until_refused))));
        eventually("the writes were under way", || lab.run("locate run/0/5").code == 0);
        let sealed = lab.run("seal run --json").ok().json();
        (writers.join().unwrap().concat(), sealed)
    });
    let listed = lab.run("ls run/").ok().text();
    assert!(listed.lines().eq(BTreeSet::from_iter(&acknowledged)));
    assert_eq!(sealed["chunks"], acknowledged.len());

    lab.run("dev down .").ok();
    lab.run("dev up .").ok();
    lab.feed("put run/late - --timeout 60", b"frame").fails(10, "sealed");
    lab.feed("put run/0/0 - --timeout 60", b"other").fails(7, "conflict");
    lab.put("run/0/0", &frame(1, 100));
    lab.put("run2/0", b"frame");
    lab.run("seal run").ok();
    lab.run("seal run2 --key keys/writer.key").fails(9, "denied");
}

#[test]
fn a_sealed_series_acknowledges_the_frames_that_it_has_and_no_others() {
    let lab = &Lab::up("--servers 3");
    let series = &create(&connect(lab), "run", Description::default()).unwrap();
    let stored = |n| (n, frame(n, 1000));
    assert!(put(series, 0, (0..100).map(stored)).iter().all(Result::is_ok));
    lab.run("seal run").ok();
    let sealed = Err(Error::Sealed.into());
    assert_eq!(put(series, 0, [5, 100, 50_000].map(stored)), [Ok(()), sealed.clone(), sealed]);
}
