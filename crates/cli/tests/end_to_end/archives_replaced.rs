//! Nothing takes the place of an archive, or of a server's copy, unless it has the same IDs.

use std::fs;
use std::os::unix::fs::MetadataExt;

use chunkcast_client::{Cursor, Error};
use chunkcast_console::block_on;
use rustix::process::Signal;

use crate::archives::{Background, store};
use crate::archives_at_risk::{NINE_SERVERS, lose};
use crate::authority::copies_on;
use crate::lab::{Lab, eventually, signal};
use crate::series::connect;

pub fn with_chunks(ids: &[&str]) -> Lab {
    let lab = Lab::up("--servers 3");
    ids.iter().for_each(|id| drop(lab.put(id, id.as_bytes())));
    lab
}

pub fn run_all(lab: &Lab, lines: &[&str]) {
    lines.iter().for_each(|line| drop(lab.run(line).ok()));
}

fn replace_keys(lab: &Lab) {
    lab.run("dev down .").ok();
    fs::remove_dir_all(lab.dir().join("keys")).unwrap();
    run_all(lab, &["keys create", "dev up ."]);
}

#[test]
fn a_stray_run_is_retired_by_the_name_that_runs_shows() {
    let lab = &with_chunks(&["mx1//test/0", "mx1/scan/0"]);
    let name = lab.run("runs mx1 --json").ok().json()[0]["run"].take();
    lab.run(&format!("retire {} --yes", name.as_str().unwrap())).ok();
    lab.run("get mx1//test/0").exits(8);
    lab.assert_holds("mx1/scan/0", b"mx1/scan/0");
}

#[test]
fn a_retired_run_stays_in_its_archive_through_mending_and_moving() {
    let lab = &with_chunks(&["p/kept/0", "p/gone/0", "p/gone//packed", "p/gone/deleted"]);
    let movie = crate::lab::frame(1, 66 << 20);
    lab.put("p/gone/movie", &movie);
    let manifest = || lab.run("archive p tape --json").ok().json()["manifest"].take();
    let first = manifest();
    lab.run("retire p/gone --yes").ok();
    assert_eq!(manifest(), first);
    fs::remove_file(lab.dir().join("tape/p/gone/deleted")).unwrap();
    run_all(
        lab,
        &["archive p tape", "evict p --yes", "archive p moved", "archived verify p moved"],
    );
    for id in ["p/gone/0", "p/gone//packed"] {
        assert_eq!(lab.run(&format!("archived get p moved {id}")).ok().text(), id);
    }
    assert!(fs::read(lab.dir().join("moved/p/gone/movie")).unwrap() == movie);
    assert_eq!(lab.run("ls").ok().text(), "p/kept/0\n");
}

#[test]
fn an_archive_that_the_log_does_not_know_is_not_hidden() {
    let tape = tempfile::tempdir().unwrap();
    let which = format!("run {}", tape.path().display());
    with_chunks(&["run/first"]).run(&format!("archive {which}")).ok();
    let lab = &with_chunks(&["run/second"]);
    lab.run(&format!("archive {which}")).fails(7, "run/first");
    assert_eq!(lab.run(&format!("archived ls {which}")).ok().text(), "run/first\n");
    lab.put("run/first", b"run/first");
    lab.run(&format!("archive {which}")).ok();
}

#[test]
fn archiving_again_after_new_keys_hides_no_chunk_that_recover_has_lost() {
    let lab = &Lab::up(NINE_SERVERS);
    store(lab, (0..200).map(|n| format!("run/{n}")), 100);
    lab.run("archive run tape").ok();
    replace_keys(lab);
    lose(lab, "run/0");
    lab.run("archive run tape").exits(7);
    lab.run("archived get run tape run/0").ok();
}

#[test]
fn an_archive_that_cannot_be_compared_after_recover_is_given_up_only_by_name() {
    let lab = &Lab::up(NINE_SERVERS);
    store(lab, (0..200).map(|n| format!("run/{n}")).chain(["run/test/0".into()]), 100);
    run_all(lab, &["retire run/test --yes", "archive run tape"]);
    lose(lab, "run/0");
    fs::remove_dir_all(lab.dir().join("tape")).unwrap();
    lab.run("archive run other").fails(4, "--give-up-old");
    lab.run("archive run other --give-up-old").ok();
}

#[test]
fn moving_a_run_moves_the_evicted_runs_within_it() {
    let lab = &with_chunks(&["p/a/0", "p/b/0"]);
    run_all(lab, &["archive p/a old", "evict p/a --yes", "archive p new"]);
    fs::remove_dir_all(lab.dir().join("old")).unwrap();
    lab.assert_holds("p/a/0", b"p/a/0");
    // As a backup that is restored under another path.
    fs::rename(lab.dir().join("new"), lab.dir().join("restored")).unwrap();
    lab.run("archive p/a restored").ok();
    lab.assert_holds("p/a/0", b"p/a/0");
}

#[test]
fn an_archive_that_wakes_after_an_eviction_does_not_take_the_run_over() {
    let lab = &Lab::up("--servers 3");
    let place =
        |run: &str| lab.run(&format!("stage {run} --json")).ok().json()["archive"]["place"].take();
    // The signal may come too late.
    for run in (0..).map(|n| format!("run{n}")) {
        store(lab, (0..500).map(|n| format!("{run}/{n}")), 100);
        let mut slow =
            Background::start(&mut lab.command(&format!("archive {run} slow --timeout 600")));
        while !lab.dir().join("slow").join(&run).exists() && slow.0.try_wait().unwrap().is_none() {
            std::thread::yield_now();
        }
        if let Some(status) = slow.0.try_wait().unwrap() {
            assert!(status.success());
            continue;
        }
        signal(slow.0.id(), Signal::STOP);
        if lab.dir().join(format!("slow/{run}/99")).exists() {
            continue;
        }
        run_all(lab, &[&format!("archive {run} tape"), &format!("evict {run} --yes")]);
        let tape = place(&run);
        signal(slow.0.id(), Signal::CONT);
        assert_eq!((slow.0.wait().unwrap().code(), place(&run)), (Some(7), tape));
        break;
    }
}

#[test]
fn a_run_whose_latest_has_rotted_is_not_evicted_until_that_is_mended() {
    let lab = &with_chunks(&["run/0"]);
    lab.run("archive run tape").ok();
    for rot in ["\0", "a"] {
        fs::write(lab.dir().join("tape/run/.chunkcast-archive/latest"), rot.repeat(65)).unwrap();
        lab.run("evict run --yes").fails(4, "latest");
        run_all(lab, &["archive run tape", "archived verify run tape"]);
    }
}

#[test]
fn a_server_that_returns_after_an_eviction_keeps_what_the_archive_may_lack() {
    let lab = &Lab::up("--servers 4 --repair-after 600");
    store(lab, (0..100).map(|n| format!("run/{n}")), 100);
    lab.kill("server:3");
    let before = copies_on(lab, 3);
    assert!(!before.is_empty());
    lab.run("recover --force --yes --lost server:3 --adopt run/").ok();
    run_all(lab, &["archive run tape", "evict run --yes --timeout 60"]);
    for _start in 0..2 {
        lab.run("dev start . server:3").ok();
        lab.await_status("it had counted them", |it| it["health"] == "unexplained-copies");
        eventually("it had reported", || lab.run("scrub server:3").code == 0);
        lab.kill("server:3");
        assert_eq!(copies_on(lab, 3), before);
    }
    eventually("the others had freed theirs", || {
        run_all(lab, &["dev up .", "dev down ."]);
        (0..3).all(|server| copies_on(lab, server).is_empty())
    });
}

#[test]
fn a_run_that_is_retired_within_an_evicted_one_is_no_longer_counted() {
    let lab = &with_chunks(&["p/a/0", "p/b/0"]);
    run_all(lab, &["archive p tape", "evict p --yes", "retire p/a --yes"]);
    let counted = lab.run("runs --json").ok().json()[0]["evicted_chunks"].take();
    assert_eq!(counted, 1, "a retired run is counted");
}

#[test]
fn the_runs_within_an_evicted_one_answer_as_before() {
    let lab = &with_chunks(&["p/run1/0", "p/run2/0", "p/run3/0", "p/run30/0"]);
    run_all(
        lab,
        &["archive p tape", "retire p/run1 --yes", "retire p/run3 --yes", "evict p --yes"],
    );
    assert_eq!(lab.run("runs --json").ok().json()[0]["evicted_chunks"], 2);
    lab.run("ls p/run1").exits(8);
    assert_eq!(lab.run("ls p/run3").ok().text(), "p/run30/0\n");
    let client = connect(lab);
    // Each of these asks briefly, and does without an answer that is late.
    eventually("a follower was told", || {
        block_on(client.follow("p/run1", Cursor::Oldest).next_batch()) == Err(Error::Retired)
    });
    let mut typos = (0..).map(|n| format!("p/typo{n}"));
    for order in ["seal", "retire --yes"] {
        eventually("it was not found", || {
            lab.run(&format!("{order} {}", typos.next().unwrap())).code == 3
        });
    }
}

#[test]
fn unpacking_in_place_leaves_the_only_copies_alone() {
    let lab = &with_chunks(&["run/0"]);
    lab.run("archive run tape").ok();
    let inode = || lab.dir().join("tape/run/0").metadata().unwrap().ino();
    let before = inode();
    lab.run("archived unpack run tape tape/run").ok();
    assert_eq!(inode(), before);
}

#[test]
fn archived_get_writes_nothing_of_a_file_whose_last_part_is_damaged() {
    let (lab, mut movie) = (&with_chunks(&[]), crate::lab::frame(1, 66 << 20));
    lab.put("run/movie", &movie);
    lab.run("archive run tape").ok();
    *movie.last_mut().unwrap() ^= 1;
    fs::write(lab.dir().join("tape/run/movie"), movie).unwrap();
    assert!(lab.run("archived get run tape run/movie").exits(4).stdout.is_empty());
}

#[test]
fn unpacking_goes_on_past_a_damaged_or_missing_file_and_then_fails() {
    let lab = &with_chunks(&["run/0", "run/1", "run/2"]);
    lab.run("archive run tape").ok();
    fs::write(lab.dir().join("tape/run/0"), "wrong").unwrap();
    fs::remove_file(lab.dir().join("tape/run/1")).unwrap();
    let unpacked = lab.run("archived unpack run tape out");
    let names = fs::read_dir(lab.dir().join("out")).unwrap().map(|it| it.unwrap().file_name());
    assert_eq!(Vec::from_iter(names), ["2"]);
    unpacked.fails(4, "2 files");
}

#[test]
fn unpacking_goes_on_past_a_file_whose_read_fails() {
    let lab = &with_chunks(&["run/0", "run/1"]);
    lab.run("archive run tape").ok();
    let unreadable = lab.dir().join("tape/run/0");
    fs::remove_file(&unreadable).unwrap();
    // Unlike a file's mode, this stops root too.
    fs::create_dir(&unreadable).unwrap();
    let unpacked = lab.run("archived unpack run tape out");
    let names = fs::read_dir(lab.dir().join("out")).unwrap().map(|it| it.unwrap().file_name());
    assert_eq!(Vec::from_iter(names), ["1"]);
    unpacked.fails(4, "1 files");
}

#[test]
fn a_retired_file_whose_bytes_were_deleted_leaves_the_archive_altogether() {
    let lab = &with_chunks(&["run/kept/0"]);
    lab.put("run/gone/movie", &crate::lab::frame(1, 66 << 20));
    run_all(lab, &["archive run tape", "retire run/gone --yes"]);
    fs::remove_dir_all(lab.dir().join("tape/run/gone")).unwrap();
    run_all(lab, &["archive run tape", "archived unpack run tape out"]);
    assert_eq!(lab.run("archived ls run tape").ok().text(), "run/kept/0\n");
}

#[test]
fn no_recover_frees_an_evicted_runs_name_after_new_keys() {
    let lab = &with_chunks(&["run/0"]);
    run_all(lab, &["archive run tape", "evict run --yes"]);
    eventually("the copies were freed", || {
        run_all(lab, &["dev down .", "dev up .", "dev down ."]);
        (0..3).all(|server| copies_on(lab, server).is_empty())
    });
    replace_keys(lab);
    lab.run("dev fault . kill all").ok();
    let servers = [0, 1, 2].map(|n| format!("server:{n}"));
    servers.iter().for_each(|it| fs::remove_dir_all(lab.data(it).join("voter")).unwrap());
    servers.iter().for_each(|it| drop(lab.run(&format!("dev start . {it}")).ok()));
    for options in ["--forget-evictions", "--force --archive tape"] {
        lab.run(&format!("recover --yes {options}")).ok();
        lab.feed("put run/0 - --timeout 60", b"new").fails(7, "conflict");
        lab.assert_holds("run/0", b"run/0");
    }
}
