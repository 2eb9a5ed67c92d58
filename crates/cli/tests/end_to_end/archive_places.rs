//! Folders that are not mounted or not private, and buckets that hang.

use std::fs;
use std::net::TcpListener;
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};

use crate::archives::Background;
use crate::archives_replaced::{run_all, with_chunks};
use crate::lab::eventually;

#[test]
fn no_archive_is_made_beneath_a_missing_mount() {
    let lab = &with_chunks(&["mx/old/0", "mx/new/0"]);
    let (point, away) = (lab.dir().join("mnt"), lab.dir().join("away"));
    lab.run("archive mx/old mnt").ok();
    fs::rename(&point, &away).unwrap();
    fs::create_dir(&point).unwrap();
    fs::set_permissions(&point, fs::Permissions::from_mode(0o755)).unwrap();
    for dest in ["mnt", "mnt/never/used"] {
        lab.run(&format!("archive mx/new {dest}")).fails(4, "mounted");
    }
    assert_eq!(lab.run("stage mx/new --json").ok().json()["stage"], "open");
    // An earlier release has left no mark.
    fs::remove_dir(away.join(".chunkcast-archive")).unwrap();
    fs::rename(&away, &point).unwrap();
    lab.run("archive mx/new mnt").ok();
}

#[test]
fn no_archive_is_made_beside_those_that_a_missing_mount_hides() {
    let lab = &with_chunks(&["old/0", "new/0"]);
    let (point, away) = (lab.dir().join("mnt"), lab.dir().join("away"));
    lab.run("archive old mnt/2026").ok();
    fs::rename(&point, &away).unwrap();
    fs::create_dir(&point).unwrap();
    fs::write(point.join("NOT_MOUNTED"), "").unwrap();
    for dest in ["mnt", "mnt/2027", "mnt/2026/late"] {
        lab.run(&format!("archive new {dest}")).fails(4, "mounted");
    }
    fs::create_dir(point.join("2027")).unwrap();
    lab.run("archive new mnt/2027").fails(4, "mounted");
    lab.run("archive new elsewhere").ok();
    fs::remove_dir_all(&point).unwrap();
    fs::rename(&away, &point).unwrap();
    lab.run("archive new mnt/2027").ok();
}

#[test]
fn a_link_leads_no_archive_beneath_a_missing_mount() {
    for (recorded, dest) in [("mnt/tape", "link"), ("link", "mnt/tape")] {
        let lab = &with_chunks(&["old/0", "new/0"]);
        let (point, away) = (lab.dir().join("mnt/tape"), lab.dir().join("away"));
        fs::create_dir_all(&point).unwrap();
        symlink(&point, lab.dir().join("link")).unwrap();
        lab.run(&format!("archive old {recorded}")).ok();
        fs::rename(&point, &away).unwrap();
        fs::create_dir(&point).unwrap();
        lab.run(&format!("archive new {dest}")).fails(4, "mounted");
        fs::rename(&away, &point).unwrap();
        lab.run(&format!("archive new {dest}")).ok();
    }
}

#[test]
fn an_archive_is_private_until_its_mark_is_opened() {
    let lab = &with_chunks(&["a/deep/0", "b/0"]);
    let tape = lab.dir().join("tape");
    lab.run("archive a tape").ok();
    for entry in walkdir::WalkDir::new(&tape).into_iter().flatten() {
        assert_eq!(entry.metadata().unwrap().mode() & 0o077, 0, "{entry:?}");
    }
    fs::set_permissions(tape.join(".chunkcast-archive"), fs::Permissions::from_mode(0o750))
        .unwrap();
    run_all(lab, &["archive b tape"]);
    let by_umask = fs::File::create(lab.dir().join("any")).unwrap().metadata().unwrap().mode();
    assert_eq!(tape.join("b/0").metadata().unwrap().mode() & 0o777, by_umask & 0o640);
}

#[test]
fn archive_gives_up_on_a_place_that_hangs() {
    let (lab, silent) = (&with_chunks(&["run/0"]), TcpListener::bind("127.0.0.1:0").unwrap());
    let dest = format!("s3://tape?endpoint=http://{}", silent.local_addr().unwrap());
    for command in ["archive", "archived verify"] {
        let mut command = lab.command(&format!("{command} run {dest} --timeout 2"));
        let mut waiting = Background::start(command.env("NO_PROXY", "127.0.0.1"));
        eventually("it gave up", || waiting.0.try_wait().unwrap().is_some());
        assert!(matches!(waiting.0.wait().unwrap().code(), Some(4..=6)));
    }
}

#[test]
fn a_linked_folder_may_hold_an_archive_but_lends_it_no_file() {
    let lab = &with_chunks(&["mx/1/0", "mx/2/0", "mx/3/0", "mx/4/sub/0"]);
    let (linked, volume) = (lab.dir().join("tape/mx"), lab.dir().join("volume"));
    lab.run("archive mx/1 tape").ok();
    fs::rename(&linked, &volume).unwrap();
    symlink(&volume, &linked).unwrap();
    run_all(lab, &["evict mx/1 --yes", "archived verify mx/1 tape", "archive mx/2 tape"]);
    run_all(lab, &["archive mx/2 tape", "evict mx/2 --yes", "archive mx/1 moved"]);

    let scratch = lab.dir().join("scratch");
    fs::create_dir_all(volume.join("3")).unwrap();
    fs::write(volume.join("3/0"), "mx/3/0").unwrap();
    fs::create_dir_all(volume.join("4/.chunkcast-archive")).unwrap();
    fs::create_dir(&scratch).unwrap();
    fs::write(scratch.join("0"), "mx/4/sub/0").unwrap();
    symlink(&scratch, volume.join("4/sub")).unwrap();
    for run in ["mx/3", "mx/3", "mx/4", "mx/4"] {
        lab.run(&format!("archive {run} tape")).fails(4, "symbolic link");
    }
}

#[test]
fn an_outer_run_is_archived_beside_a_copy_of_its_evicted_runs_lost_archive() {
    let lab = &with_chunks(&["p/scan/0", "p/other/0"]);
    run_all(lab, &["archive p/scan first", "evict p/scan --yes"]);
    fs::rename(lab.dir().join("first"), lab.dir().join("second")).unwrap();
    run_all(lab, &["archive p second", "evict p --yes"]);
    lab.assert_holds("p/scan/0", b"p/scan/0");
}

#[test]
fn an_outer_run_is_archived_around_an_inner_archive_that_was_moved_and_linked() {
    let lab = &with_chunks(&["p/scan/0", "p/other/0"]);
    let (linked, volume) = (lab.dir().join("tape/p/scan"), lab.dir().join("volume"));
    run_all(lab, &["archive p/scan tape", "evict p/scan --yes"]);
    fs::rename(&linked, &volume).unwrap();
    symlink(&volume, &linked).unwrap();
    run_all(lab, &["archive p tape", "evict p --yes"]);
    lab.assert_holds("p/scan/0", b"p/scan/0");
}
