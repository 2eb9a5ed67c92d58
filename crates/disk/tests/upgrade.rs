//! `format-1/` is a voter's table as commit fcad07b left it when it was killed. It has rows in
//! files, rows and tombstones that are only in the library's journal, and 645 live records.

use std::fs;
use std::ops::ControlFlow;
use std::path::Path;

use chunkcast_disk::{Disk, RealDisk};

const TABLE: &str = "placements-a";

fn copy_folder(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        match entry.path().is_dir() {
            true => copy_folder(&entry.path(), &to.join(entry.file_name())),
            false => drop(fs::copy(entry.path(), to.join(entry.file_name())).unwrap()),
        }
    }
}

fn record_ids(folder: &Path) -> Vec<String> {
    let table = RealDisk::open(folder).unwrap().table(TABLE, 0).unwrap();
    let mut ids = Vec::new();
    let mut visit = |key: &[u8], _: &[u8]| {
        ids.push(String::from_utf8(key.to_vec()).unwrap());
        ControlFlow::Continue(())
    };
    table.scan(&[1], &mut visit).unwrap();
    ids
}

#[test]
fn a_table_of_the_first_format_is_upgraded_in_place_even_after_a_failed_attempt() {
    let folder = tempfile::tempdir().unwrap();
    copy_folder(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/format-1"), folder.path());
    let table = folder.path().join(format!("{TABLE}.table"));
    fs::create_dir(table.join("tables")).unwrap();
    fs::write(table.join("tables/0000000000.rows"), "half written").unwrap();

    let ids = record_ids(folder.path());
    assert_eq!(ids.len(), 645);
    assert_eq!(
        ids[..5],
        ["beam/a/0", "beam/a/1", "beam/b/0", "beam/notes", "filler-det01/0000000000"]
    );
    let mut left = Vec::from_iter(fs::read_dir(&table).unwrap().map(|it| it.unwrap().file_name()));
    left.sort();
    assert_eq!(left, ["tables", "version"]);
    assert_eq!(record_ids(folder.path()), ids);
}
