//! Alone in its process, since it sets a limit for all tables.

use std::fs;

use chunkcast_disk::{Disk, RealDisk, limit_files_of_each_table};

#[test]
fn a_table_keeps_within_its_share_of_descriptors() {
    limit_files_of_each_table(1);
    let folder = tempfile::tempdir().unwrap();
    let table = RealDisk::open(&folder).unwrap().table("t", 0).unwrap();
    let key = |file: u8, row: u32| [&[file][..], &row.to_be_bytes()].concat();
    for (file, rows) in [(0, 100_000), (1, 10_000), (2, 1000)] {
        table
            .commit((0..rows).map(|row| (key(file, row), Some(vec![file; 100]))).collect())
            .unwrap();
    }
    table.settle();
    (0..3).for_each(|file| assert!(table.get(&key(file, 0)).unwrap().is_some()));

    let rows = folder.path().canonicalize().unwrap().join("t.table/tables");
    assert!(fs::read_dir(&rows).unwrap().count() > 2, "two files of rows and a manifest");
    let open =
        fs::read_dir("/proc/self/fd").unwrap().filter_map(|it| it.ok()?.path().read_link().ok());
    assert!(open.filter(|it| it.parent() == Some(&rows)).count() <= 1);
}
