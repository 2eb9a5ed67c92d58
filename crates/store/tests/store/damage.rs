use std::sync::{Arc, Mutex, OnceLock, Weak};

use chunkcast_disk::{Access, Disk};
use chunkcast_store::{audit, rot};

use crate::hooked::Hooked;
use crate::*;

const JOURNAL: &str = "journal-000000000000";

/// An identity in page 0 of the journal, and a copy in each of the next three.
fn short_history() -> (SimDisk, [Frame; 3]) {
    let disk = SimDisk::new(0);
    let (store, _) = open(&disk);
    one(&store, Job::SaveIdentity(identity(1))).unwrap();
    let frames = [1, 2, 3].map(|n| Frame::new(n, 100));
    frames.iter().for_each(|frame| drop(one(&store, frame.keep())));
    disk.kill();
    (disk, frames)
}

#[test]
fn rot_in_one_block_of_a_page_is_mended() {
    let (disk, _) = short_history();
    let (_, before) = open(&disk);
    for block in 0..12 {
        assert!(disk.flip_bit(JOURNAL, block * 4096 + 9, 0));
        assert_eq!(open(&disk).1, before);
    }
}

#[test]
fn a_destroyed_page_costs_the_identity_and_no_copy() {
    for page in 1..4 {
        for operations in 0..12 {
            let (disk, frames) = short_history();
            disk.flip_bit(JOURNAL, page * 8192, 0);
            disk.flip_bit(JOURNAL, page * 8192 + 4096, 0);
            disk.lose_power_after(operations);
            drop(Store::open(disk.shared(), config()));
            disk.power_loss();

            let (store, recovered) = open(&disk);
            assert_eq!((recovered.identity, recovered.mark.session), (Identity::default(), 0));
            assert!(recovered.undecided.iter().eq(frames.iter().map(|frame| &frame.chunk)));
            frames.iter().for_each(|frame| assert_eq!(frame.read(&store), Ok(false)));
            one(&store, Job::SaveIdentity(identity(2))).unwrap();
            assert_eq!(open(&disk).1.identity, identity(2));
        }
    }
}

#[test]
fn a_missing_journal_costs_the_identity_and_no_copy_wherever_the_power_fails() {
    for operations in 0..24 {
        let (disk, frames) = short_history();
        disk.remove(JOURNAL).unwrap();
        disk.sync_names().unwrap();
        disk.lose_power_after(operations);
        drop(Store::open(disk.shared(), config()));
        disk.power_loss();
        let (store, recovered) = open(&disk);
        assert_eq!(recovered.identity, Identity::default());
        frames.iter().for_each(|frame| assert_eq!(frame.read(&store), Ok(false)));
    }
}

#[test]
fn rotten_copies_are_found_and_replaced_with_their_notes() {
    let disk = SimDisk::new(0);
    let (store, _) = open(&disk);
    let frames = Vec::from_iter((0..50).map(|n| Frame::new(n, [1, 9000, 300_000][n as usize % 3])));
    for some in frames.chunks(7) {
        store.run(some.iter().map(Frame::keep).collect());
        store.run(some.iter().map(|frame| frame.note(1)).collect());
    }
    let hit = rot(&disk, 7).unwrap();
    assert_eq!(hit.len(), 5);
    assert!(audit(&disk).unwrap().copies.iter().all(|c| c.sound != hit.contains(&c.chunk)));
    for frame in frames.iter().filter(|frame| hit.contains(&frame.chunk)) {
        assert_eq!(frame.read(&store), Err(Failure::Damaged));
        one(&store, frame.keep()).unwrap();
        assert_eq!(frame.read(&store), Ok(true));
    }
}

#[test]
fn a_missing_newest_journal_file_costs_no_bytes() {
    let disk = SimDisk::new(0);
    let config = StoreConfig { checkpoint_changes: 1 << 20, ..config() };
    let (store, _) = Store::open(disk.shared(), config.clone()).unwrap();
    (0..1100).for_each(|n| drop(one(&store, Frame::new(n, 5000).keep())));
    disk.kill();
    disk.remove("journal-000000000001").unwrap();
    let (store, _) = Store::open(disk.shared(), config).unwrap();
    one(&store, Job::SaveIdentity(identity(1))).unwrap();
    (0..1100).for_each(|n| assert_eq!(Frame::new(n, 5000).read(&store), Ok(false)));
}

#[test]
fn a_read_only_disk_serves_its_copies_before_and_after_a_restart() {
    let (disk, frames) = short_history();
    let (store, _) = open(&disk);
    disk.set_read_only(true);
    assert!(matches!(one(&store, frames[0].note(1)), Err(Failure::Failed(_))));
    assert_eq!(frames[0].read(&store), Ok(false));

    disk.kill();
    let (store, recovered) = open(&disk);
    assert!(recovered.read_only);
    frames.iter().for_each(|frame| assert_eq!(frame.read(&store), Ok(false)));
    assert!(matches!(one(&store, frames[0].free()), Err(Failure::Failed(_))));
}

/// A journal whose last pages are zeroed looks like one that was never written that far.
#[test]
fn records_past_the_journals_end_stay_until_the_log_has_judged_the_disk() {
    let disk = SimDisk::new(0);
    let (store, _) = open(&disk);
    one(&store, Job::SaveIdentity(identity(1))).unwrap();
    // The later ones overwrite a retired run, whose records must not come back.
    let retired = Vec::from_iter((0..40).map(|n| Frame::named(&format!("old/{n}"), 30_000)));
    let kept = Vec::from_iter((0..70).map(|n| Frame::new(n, 30_000)));
    retired.iter().chain(&kept[..45]).for_each(|frame| drop(one(&store, frame.keep())));
    one(&store, retire("old")).unwrap();
    let without_the_rest = disk.snapshot();
    kept[45..].iter().for_each(|frame| drop(one(&store, frame.keep())));

    let old = SimDisk::new(0);
    old.restore(&without_the_rest);
    for name in disk.list().unwrap().iter().filter(|name| name.starts_with("segment")) {
        let file = disk.open(name, Access::Buffered).unwrap();
        let mut bytes = vec![0; file.size().unwrap() as usize];
        file.read_at(0, &mut bytes).unwrap();
        old.open(name, Access::Buffered).unwrap().write_at(0, &[&bytes]).unwrap();
    }
    for _restart in 0..2 {
        let (store, _) = open(&old);
        one(&store, Job::Measure).unwrap();
        assert_eq!(kept[45].read(&store), Err(Failure::Missing));
    }
    let (store, _) = open(&old);
    let found = one(&store, Job::SaveIdentity(Identity { incarnation: 2, ..identity(2) }));
    assert!(matches!(found, Ok(Done::Salvaged(chunks)) if chunks.len() == 25));
    kept.iter().for_each(|frame| assert_eq!(frame.read(&store), Ok(false)));
    retired.iter().for_each(|frame| assert_eq!(frame.read(&store), Err(Failure::Missing)));
}

#[test]
fn a_file_that_appears_under_the_next_segments_name_is_not_overwritten() {
    let disk = SimDisk::new(0);
    let (store, _) = open(&disk);
    let theirs = disk.open("segment-0000000000", Access::Buffered).unwrap();
    theirs.write_at(0, &[&[7; 8192]]).unwrap();
    assert!(matches!(one(&store, Frame::new(1, 100).keep()), Err(Failure::Failed(_))));
    let mut bytes = [0; 8192];
    theirs.read_at(0, &mut bytes).unwrap();
    assert_eq!(bytes, [7; 8192]);
}

#[test]
fn the_search_of_a_disk_shows_that_it_advances() {
    let (disk, _) = short_history();
    let (opened, measured) = (Arc::new(OnceLock::new()), Arc::new(Mutex::new(Vec::new())));
    let measure = {
        let (opened, measured) = (opened.clone(), measured.clone());
        move |name: &str| {
            let store = opened.get().and_then(Weak::upgrade);
            if let Some(store) = store.filter(|_| name.starts_with("segment"))
                && let Ok(mut measured) = measured.try_lock()
            {
                measured.extend([0, 1].map(|_| one(&store, Job::Measure)));
            }
            Ok(())
        }
    };
    let store = Arc::new(Store::open(Arc::new(Hooked(disk, measure)), config()).unwrap().0);
    opened.set(Arc::downgrade(&store)).unwrap();
    one(&store, Job::SaveIdentity(Identity { incarnation: 2, ..identity(2) })).unwrap();
    let measured = measured.lock().unwrap();
    assert!(matches!(measured[..], [Ok(Done::Advancing), Ok(Done::Measured(_))]), "{measured:?}");
    assert!(matches!(one(&store, Job::Measure), Ok(Done::Measured(_))));
}

/// With a capacity, the files that compaction empties are overwritten instead of being deleted.
#[test]
fn no_length_of_zeroed_end_costs_a_copy_that_compaction_has_moved_between_reused_files() {
    (0..16).for_each(zero_each_end_after_compaction);
}

/// Each bit says whether one file's survivors lie at its end, which the next segment does not reach.
fn zero_each_end_after_compaction(at_end: usize) {
    let config =
        StoreConfig { capacity_bytes: Some(64 << 20), checkpoint_changes: 1 << 20, ..config() };
    let disk = SimDisk::new(0);
    let (store, _) = Store::open(disk.shared(), config.clone()).unwrap();
    one(&store, Job::SaveIdentity(identity(1))).unwrap();
    let name = |n: usize| format!("run{}/{n}", n / 16);
    let frames = Vec::from_iter((0..64).map(|n| Frame::named(&name(n), 30_000)));
    frames.iter().for_each(|frame| drop(one(&store, frame.keep())));
    store.run(frames.iter().map(|frame| frame.note(1)).collect());
    let (kept, freed): (Vec<_>, Vec<_>) =
        (0..64).partition(|n| n % 16 / 4 == 3 * (at_end >> (n / 16) & 1));
    let outcomes = store.run(freed.iter().map(|&n| frames[n].free()).collect());
    let Ok(Done::Freed { mark: reported }) = outcomes[0] else { panic!() };
    disk.kill();
    let pages = Store::open(disk.shared(), config.clone()).unwrap().1.mark.pages();
    assert!(pages > reported.pages() + 4, "compaction has run");

    let compacted = disk.snapshot();
    for first_lost in reported.pages()..pages {
        let disk = SimDisk::new(0);
        disk.restore(&compacted);
        let zeros = vec![0; (pages - first_lost) as usize * 8192];
        disk.open(JOURNAL, Access::Buffered)
            .unwrap()
            .write_at(first_lost * 8192, &[&zeros])
            .unwrap();
        let (store, recovered) = Store::open(disk.shared(), config.clone()).unwrap();
        assert_eq!(recovered.identity, identity(1));
        one(&store, Job::SaveIdentity(identity(2))).unwrap();
        (0..40).for_each(|n| drop(one(&store, Frame::new(n, 30_000).keep())));
        kept.iter().for_each(|&n| assert_eq!(frames[n].read(&store), Ok(true), "{first_lost}"));
    }
}

#[test]
fn a_file_that_the_store_did_not_write_is_kept() {
    let (disk, _) = short_history();
    let mut bytes = vec![0; 8192];
    disk.open("segment-0000000000", Access::Buffered).unwrap().read_at(0, &mut bytes).unwrap();
    let strays = ["segment-0000000009", "segment-7"];
    for name in strays {
        disk.open(name, Access::Buffered).unwrap().write_at(0, &[&bytes]).unwrap();
    }
    let (store, _) = open(&disk);
    one(&store, Job::SaveIdentity(identity(2))).unwrap();
    one(&store, Frame::new(4, 100).keep()).unwrap();
    assert!(strays.iter().all(|name| disk.list().unwrap().contains(&name.to_string())));
}

/// Leaves so much of the first segment file, or with 0 removes it.
fn cut_short(disk: &SimDisk, size: usize) {
    const NAME: &str = "segment-0000000000";
    let mut bytes = vec![0; size];
    disk.open(NAME, Access::Buffered).unwrap().read_at(0, &mut bytes).unwrap();
    disk.remove(NAME).unwrap();
    if size > 0 {
        disk.open(NAME, Access::Buffered).unwrap().write_at(0, &[&bytes]).unwrap();
    }
}

#[test]
fn a_disk_that_starts_without_some_copies_gives_up_its_incarnation_until_they_are_freed() {
    for blocks_left in 0..3 {
        let (disk, frames) = short_history();
        cut_short(&disk, blocks_left * 4096);
        let (store, recovered) = open(&disk);
        assert_eq!(recovered.identity.incarnation, 0);
        let anew = Identity { incarnation: 2, ..identity(2) };
        one(&store, Job::SaveIdentity(anew)).unwrap();
        one(&store, Job::Measure).unwrap();
        for frame in &frames[blocks_left..] {
            assert_eq!(frame.read(&store), Err(Failure::Damaged));
            one(&store, frame.free()).unwrap();
        }
        disk.kill();
        assert_eq!(open(&disk).1.identity, anew);
    }
}

#[test]
fn an_empty_chunk_whose_record_is_gone_is_damaged_and_is_written_again() {
    let disk = SimDisk::new(0);
    let (store, _) = open(&disk);
    let empty = Frame::new(1, 0);
    one(&store, empty.keep()).unwrap();
    assert_eq!(empty.read(&store), Ok(false));
    let segment = disk.open("segment-0000000000", Access::Buffered).unwrap();
    segment.write_at(0, &[&[0; 4096]]).unwrap();
    assert_eq!(empty.read(&store), Err(Failure::Damaged));
    one(&store, empty.keep()).unwrap();
    assert_eq!(empty.read(&store), Ok(false));
}

#[test]
fn a_disk_that_loses_a_file_while_it_runs_fails_at_once() {
    for blocks_left in 0..3 {
        let (disk, _) = short_history();
        let (store, _) = open(&disk);
        one(&store, Job::SaveIdentity(identity(2))).unwrap();
        one(&store, Job::Measure).unwrap();
        cut_short(&disk, blocks_left * 4096);
        assert!(matches!(one(&store, Job::Measure), Err(Failure::Failed(_))));
    }
}

#[test]
fn a_store_keeps_within_its_share_of_descriptors() {
    let folder = tempfile::tempdir().unwrap();
    let disk = Arc::new(chunkcast_disk::RealDisk::open(folder.path()).unwrap());
    let config = StoreConfig { open_files: 16, reserve_bytes: 0, ..config() };
    let (store, _) = Store::open(disk, config).unwrap();
    let name = |n| format!("run{}/{n}", n % 40);
    let frames = Vec::from_iter((0..80).map(|n| Frame::named(&name(n), 100)));
    frames.iter().for_each(|frame| drop(one(&store, frame.keep())));
    frames.iter().for_each(|frame| assert_eq!(frame.read(&store), Ok(false)));
    let segments = folder.path().canonicalize().unwrap().join("segment-");
    let open = std::fs::read_dir("/proc/self/fd").unwrap();
    let open = open.filter_map(|it| std::fs::read_link(it.ok()?.path()).ok());
    let open = open.filter(|it| it.to_string_lossy().starts_with(&*segments.to_string_lossy()));
    assert!((1..=10).contains(&open.count()));
}

#[test]
fn a_shortage_of_descriptors_or_memory_is_neither_a_failed_disk_nor_a_damaged_copy() {
    const ENOMEM_ENFILE_EMFILE: [i32; 3] = [12, 23, 24];
    for code in ENOMEM_ENFILE_EMFILE {
        let (disk, frames) = short_history();
        let is_short = Arc::new(Mutex::new(false));
        let refuse = {
            let is_short = is_short.clone();
            move |_: &str| match *is_short.lock().unwrap() {
                true => Err(std::io::Error::from_raw_os_error(code)),
                false => Ok(()),
            }
        };
        let (store, _) = Store::open(Arc::new(Hooked(disk.clone(), refuse)), config()).unwrap();
        let new = Frame::new(4, 100);
        let jobs = [
            Job::SaveIdentity(identity(2)),
            new.keep(),
            Job::Read(frames[0].chunk.clone()),
            Job::SaveMap(Bytes::from_static(b"map")),
        ];
        for job in jobs {
            *is_short.lock().unwrap() = true;
            assert_eq!(one(&store, job.clone()), Err(Failure::Shortage), "{job:?}");
            *is_short.lock().unwrap() = false;
            one(&store, job).unwrap();
        }
        disk.power_loss();
        let (store, _) = open(&disk);
        frames.iter().chain([&new]).for_each(|frame| assert_eq!(frame.read(&store), Ok(false)));
    }
}
