//! `runs` adds up to what a listing has, whatever was retired within evicted runs.

use std::fs;

use chunkcast_console::block_on;
use serde_json::{Value, json};

use crate::archives_replaced::{run_all, with_chunks};
use crate::lab::Lab;
use crate::series::connect;

/// Each run with its evicted chunks and bytes, by the command and by the library.
fn evicted(lab: &Lab, within: &str) -> Value {
    let listed = lab.run(format!("runs --json {within}").trim()).ok().json();
    let row = |it: &Value| json!([it["run"], it["evicted_chunks"], it["evicted_bytes"]]);
    let printed = Value::from_iter(listed.as_array().unwrap().iter().map(row));
    let page = block_on(connect(lab).runs(within.parse().ok(), None)).unwrap();
    let rows = page.runs.iter();
    let rows = rows.map(|it| json!([it.run.to_string(), it.evicted_chunks, it.evicted_bytes]));
    assert_eq!(Value::from_iter(rows), printed);
    printed
}

#[test]
fn retired_runs_are_counted_in_no_run_around_them() {
    let ids =
        ["o/p/a/0", "o/p/b/0", "o/p/b/1", "o/p/c/d/0", "o/p/c/e/0", "o/q/a/0", "o/r/0", "s/0"];
    let lab = &with_chunks(&ids);
    for run in ["o/p", "o/q", "o/r", "s"] {
        lab.run(&format!("archive {run} tape")).ok();
    }
    run_all(lab, &["retire o/p/a --yes", "evict o/p --yes", "evict o/q --yes", "evict o/r --yes"]);
    run_all(lab, &["evict s --yes", "retire o/p/c/d --yes", "retire o/q/a --yes"]);
    assert_eq!(evicted(lab, ""), json!([["o", 4, 28], ["s", 1, 3]]));
    assert_eq!(evicted(lab, "o"), json!([["o/p", 3, 23], ["o/r", 1, 5]]));
    assert_eq!(evicted(lab, "o/p"), json!([["o/p/b", 2, 14], ["o/p/c", 1, 9]]));
    for (run, chunks) in [("o", 4), ("o/p/b", 2)] {
        assert_eq!(lab.run(&format!("seal {run} --json")).ok().json()["chunks"], chunks);
    }

    fs::remove_dir_all(lab.dir().join("tape")).unwrap();
    assert_eq!(evicted(lab, "")[1], json!(["s", 1, 3]));
    let listed = lab.run("runs --json").ok().json();
    assert_eq!([0, 1].map(|it| listed[it]["evicted_is_upper_bound"].as_bool()), [Some(true), None]);
    run_all(lab, &["seal o", "retire o/p --yes", "retire o/q --yes"]);
    assert_eq!(evicted(lab, ""), json!([["o", 1, 5], ["s", 1, 3]]));
}

#[test]
fn a_retired_run_is_not_counted_with_its_archive_out_of_reach() {
    let lab = &with_chunks(&["p/a/0", "p/b/0"]);
    run_all(lab, &["archive p tape", "evict p --yes", "retire p/a --yes"]);
    fs::remove_dir_all(lab.dir().join("tape")).unwrap();
    assert_eq!(evicted(lab, "")[0][1], 1, "a retired run is counted");
}

#[test]
fn the_log_takes_each_retired_run_off_once_however_evictions_nest() {
    let lab = &with_chunks(&["o/p/a/0", "o/p/b/0", "o/p/c/d/0", "o/p/c/e/0", "o/q/a/0", "o/r/0"]);
    run_all(lab, &["archive o/p tape", "evict o/p --yes", "retire o/p/a --yes"]);
    run_all(lab, &["archive o tape", "evict o --yes", "retire o/p/c/d --yes"]);
    fs::remove_dir_all(lab.dir().join("tape")).unwrap();
    assert_eq!(evicted(lab, ""), json!([["o", 4, 28]]));
    for (run, chunks, bytes) in [("o/p/c", 3, 19), ("o/p", 2, 12), ("o/q/a", 1, 5)] {
        lab.run(&format!("retire {run} --yes")).ok();
        assert_eq!(evicted(lab, ""), json!([["o", chunks, bytes]]));
    }
}
