//! A journal that has lost its end, together with a second fault.

use chunkcast_disk::{Access, Disk};
use chunkcast_store::LogBinding;

use crate::*;

const JOURNAL: &str = "journal-000000000000";

/// With a capacity, the files that compaction empties are overwritten instead of being deleted.
fn reusing() -> StoreConfig {
    StoreConfig { capacity_bytes: Some(64 << 20), checkpoint_changes: 1 << 20, ..config() }
}

fn reopen(disk: &SimDisk) -> (Store, Recovered) {
    Store::open(disk.shared(), reusing()).unwrap()
}

fn copy_of(disk: &SimDisk) -> SimDisk {
    let copy = SimDisk::new(0);
    copy.restore(&disk.snapshot());
    copy
}

fn zero_pages(disk: &SimDisk, pages: std::ops::Range<u64>) {
    let journal = disk.open(JOURNAL, Access::Buffered).unwrap();
    let zeros = vec![0; (pages.end - pages.start) as usize * 8192];
    journal.write_at(pages.start * 8192, &[&zeros]).unwrap();
    journal.sync().unwrap();
}

/// A disk that has lost all of compaction's pages, and the copies that the log counts on it.
fn after_compaction() -> (SimDisk, Vec<Frame>) {
    let disk = SimDisk::new(0);
    let (store, _) = reopen(&disk);
    one(&store, Job::SaveIdentity(identity(1))).unwrap();
    let name = |n: usize| format!("run{}/{n}", n / 16);
    let frames = Vec::from_iter((0..64).map(|n| Frame::named(&name(n), 30_000)));
    frames.iter().for_each(|frame| drop(one(&store, frame.keep())));
    store.run(frames.iter().map(|frame| frame.note(1)).collect());
    let (kept, freed): (Vec<_>, Vec<_>) = (0..64).partition(|n| n % 16 < 4);
    let outcomes = store.run(freed.iter().map(|&n| frames[n].free()).collect());
    let Ok(Done::Freed { mark: reported }) = outcomes[0] else { panic!() };
    disk.kill();
    zero_pages(&disk, reported.pages()..reopen(&disk).1.mark.pages());
    (disk, kept.into_iter().map(|n| frames[n].clone()).collect())
}

/// The file and the offset of each place that has these bytes.
fn places_of(disk: &SimDisk, wanted: &[u8]) -> Vec<(String, u64)> {
    let mut places = Vec::new();
    for name in disk.list().unwrap().into_iter().filter(|name| name.starts_with("segment")) {
        let file = disk.open(&name, Access::Buffered).unwrap();
        let mut bytes = vec![0; file.size().unwrap() as usize];
        file.read_at(0, &mut bytes).unwrap();
        let found = bytes.windows(wanted.len()).enumerate().filter(|(_, it)| *it == wanted);
        places.extend(found.map(|(at, _)| (name.clone(), at as u64)));
    }
    places
}

/// Starts a store under a log that finds nothing wrong with its mark. Also says whether the log
/// still counts its copies.
fn start(disk: &SimDisk) -> (Store, bool) {
    let (store, recovered) = reopen(disk);
    let is_counted = recovered.identity.incarnation == 1
        && matches!(
            one(&store, Job::SaveIdentity(identity(2))),
            Ok(Done::Saved | Done::Salvaged(_))
        );
    if !is_counted {
        one(&store, Job::SaveIdentity(Identity { incarnation: 2, ..identity(3) })).unwrap();
    }
    (store, is_counted)
}

#[test]
fn a_power_cut_during_the_search_costs_no_moved_copy() {
    let (compacted, kept) = after_compaction();
    assert!(start(&copy_of(&compacted)).1, "a disk that gets every copy back stays counted");
    for operations in 0..40 {
        let disk = copy_of(&compacted);
        let (store, _) = reopen(&disk);
        disk.lose_power_after(operations);
        drop(one(&store, Job::SaveIdentity(identity(2))));
        disk.power_loss();
        let (store, _) = start(&disk);
        for frame in &kept {
            assert!(frame.read(&store).is_ok(), "{} after {operations}", frame.chunk.id);
        }
    }
}

#[test]
fn a_moved_copy_that_has_rotted_is_not_forgotten_while_the_log_counts_it() {
    let (compacted, kept) = after_compaction();
    for rotten in &kept {
        let disk = copy_of(&compacted);
        for (name, at) in places_of(&disk, &rotten.bytes[..32]) {
            disk.flip_bit(&name, at, 0);
        }
        let (store, is_counted) = start(&disk);
        // No scrub comes to a copy that the index has forgotten.
        assert!(!is_counted || rotten.read(&store) == Err(Failure::Damaged), "{}", rotten.chunk.id);
    }
}

#[test]
fn a_rotten_header_hides_no_other_moved_copy() {
    let (compacted, kept) = after_compaction();
    for rotten in &kept {
        let disk = copy_of(&compacted);
        for (name, at) in places_of(&disk, &rotten.chunk.digest.0) {
            disk.flip_bit(&name, at, 0);
        }
        let (store, _) = start(&disk);
        for frame in kept.iter().filter(|frame| frame.chunk != rotten.chunk) {
            assert!(frame.read(&store).is_ok(), "{} after {}", frame.chunk.id, rotten.chunk.id);
        }
    }
}

#[test]
fn retirements_that_were_lost_with_the_journals_end_are_asked_for_again() {
    let disk = SimDisk::new(0);
    let (store, _) = reopen(&disk);
    one(&store, Job::SaveIdentity(identity(1))).unwrap();
    one(&store, Frame::new(1, 100).keep()).unwrap();
    one(&store, retire("run")).unwrap();
    let log_binding = LogBinding { swept: 1, ..Default::default() };
    one(&store, Job::SaveLogBinding { log_binding, part: None }).unwrap();
    disk.kill();
    assert_eq!(reopen(&disk).1.log_binding.swept, 1);
    zero_pages(&disk, 2..9);
    let (store, recovered) = reopen(&disk);
    assert_eq!(recovered.log_binding.swept, 0);
    (2..9).for_each(|session| drop(one(&store, Job::SaveIdentity(identity(session)))));
    disk.power_loss();
    assert_eq!(reopen(&disk).1.log_binding.swept, 0, "though the journal is as long again");
}

#[test]
fn a_rotten_header_at_the_known_end_hides_no_later_write() {
    let disk = SimDisk::new(0);
    let (store, _) = reopen(&disk);
    one(&store, Job::SaveIdentity(identity(1))).unwrap();
    let frames = Vec::from_iter((0..8).map(|n| Frame::new(n, 30_000)));
    frames.iter().for_each(|frame| drop(one(&store, frame.keep())));
    disk.kill();
    zero_pages(&disk, 3..9);
    let [(name, at)] = places_of(&disk, &frames[2].chunk.digest.0).try_into().unwrap();
    disk.flip_bit(&name, at, 0);
    let (store, _) = reopen(&disk);
    one(&store, Job::SaveIdentity(Identity { incarnation: 2, ..identity(2) })).unwrap();
    frames[3..].iter().for_each(|frame| assert_eq!(frame.read(&store), Ok(false)));
}
