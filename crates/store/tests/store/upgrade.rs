//! `tests/format-1` is a folder that commit fcad07b wrote: 24 chunks in two runs, a checkpoint, and
//! a journal that goes on after it. Chunks 3 and 18 were freed, and every fifth is not committed.

use std::path::Path;
use std::sync::Arc;

use chunkcast_disk::{Disk, RealDisk};
use tempfile::TempDir;

use crate::*;

fn saved_frame(number: u8) -> Frame {
    let size = if number == 23 { 270_000 } else { [0, 1, 3000, 9000][usize::from(number) % 4] };
    let bytes = Bytes::from(vec![number; size]);
    let id = format!("{}/{number}", ["old", "new"][usize::from(number) / 4 % 2]);
    Frame { chunk: Chunk::of(ChunkId::new(&id).unwrap(), &bytes).unwrap(), bytes }
}

fn copy_of_saved_folder() -> TempDir {
    let folder = tempfile::tempdir().unwrap();
    let saved = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/format-1");
    copy_into(&saved, folder.path());
    // Git keeps no empty folders.
    std::fs::create_dir_all(folder.path().join("index.table/keyspaces/1/tables")).unwrap();
    folder
}

fn open_real(folder: &TempDir) -> (Store, Recovered) {
    Store::open(Arc::new(RealDisk::open(folder).unwrap()), config()).unwrap()
}

fn check_saved_frames(store: &Store) {
    for number in 0..24 {
        let freed = [3, 18].contains(&number);
        let expected = if freed { Err(Failure::Missing) } else { Ok(number % 5 != 0) };
        assert_eq!(saved_frame(number).read(store), expected, "chunk {number}");
        assert_eq!(saved_frame(number).read_range(store, 2000..5000), expected.map(drop));
    }
}

#[test]
fn a_folder_of_the_first_format_is_read_and_written() {
    let folder = copy_of_saved_folder();
    let (store, recovered) = open_real(&folder);
    assert_eq!((recovered.identity, recovered.undecided.len()), (identity(7), 5));
    assert_eq!(recovered.map, Some("a map".into()));
    check_saved_frames(&store);

    let frames = Vec::from_iter((0..50).map(|n| Frame::new(n, 20_000)));
    frames.iter().for_each(|frame| drop(one(&store, frame.keep()).unwrap()));
    drop(store);
    let (store, _) = open_real(&folder);
    check_saved_frames(&store);
    frames.iter().for_each(|frame| assert_eq!(frame.read(&store), Ok(false)));
}

#[test]
fn a_table_can_be_read_without_opening_it_in_place() {
    let folder = copy_of_saved_folder();
    let table = RealDisk::open(&folder).unwrap().table_read_only("index", 1 << 20).unwrap();
    assert!(table.get(b"h").unwrap().is_some());
}

#[test]
fn segments_of_the_first_format_are_compacted_and_then_deleted() {
    let folder = copy_of_saved_folder();
    let (store, _) = open_real(&folder);
    one(&store, retire("new")).unwrap();
    assert!(!folder.path().join("segment-0000000001").exists());
    for number in [0, 1, 2, 8, 9, 10, 11, 16, 17, 19] {
        assert_eq!(saved_frame(number).read(&store), Ok(number % 5 != 0));
    }
    one(&store, retire("old")).unwrap();
    drop(store);
    assert_eq!(chunkcast_store::audit(&RealDisk::open(&folder).unwrap()).unwrap().bytes_on_disk, 0);
}

/// No `cp`: until a child process starts its program, it holds the folder locks of every other test.
fn copy_into(from: &Path, to: &Path) {
    for entry in std::fs::read_dir(from).unwrap().map(Result::unwrap) {
        let target = to.join(entry.file_name());
        if entry.file_type().unwrap().is_dir() {
            std::fs::create_dir(&target).unwrap();
            copy_into(&entry.path(), &target);
        } else {
            std::fs::copy(entry.path(), target).unwrap();
        }
    }
}
