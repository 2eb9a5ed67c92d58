//! A store on a disk that says that it is a hard one.

use std::sync::mpsc;

use chunkcast_store::{PartialRecord, Workers, audit};
use chunkcast_wire::DiskClass;

use crate::*;

fn hard_disk() -> SimDisk {
    let disk = SimDisk::new(0);
    disk.set_hard(true);
    disk
}

#[test]
fn the_arm_answers_every_job_and_what_it_has_answered_outlasts_a_power_cut() {
    let disk = hard_disk();
    let (store, recovered) = open(&disk);
    assert_eq!(recovered.class, DiskClass::Hard);
    let (sender, outcomes) = mpsc::channel();
    let workers =
        Workers::spawn(store, move |tag, outcome| sender.send((tag, outcome)).unwrap()).unwrap();
    let frame = |n: usize| Frame::named(&format!("{}/{n}", n % 4), [8000, 1, 300_001][n % 3]);
    let (frames, absent) = (Vec::from_iter((0..100).map(frame)), frame(100));
    workers.submit(0, Job::Read(absent.chunk.clone()));
    workers.submit(0, Job::keep(absent.chunk, Bytes::from_static(b"?")));
    let refused = Vec::from_iter(outcomes.iter().take(2).map(|(_, outcome)| outcome));
    assert!([Failure::Missing, Failure::WrongBytes].map(Err).iter().all(|it| refused.contains(it)));

    workers.submit_all((0..).zip(frames.iter().map(Frame::keep)));
    for (tag, outcome) in outcomes.iter().take(3 * frames.len()) {
        let frame = &frames[tag as usize];
        match outcome.unwrap() {
            Done::Kept { .. } => workers.submit(tag, frame.note(1)),
            Done::Saved => workers.submit(tag, Job::Read(frame.chunk.clone())),
            read => assert!(read == Done::Read { bytes: frame.bytes.clone(), noted: true }),
        }
    }
    disk.drop_unsynced();
    drop(workers);
    let copies = audit(&disk).unwrap().copies;
    assert!(copies.len() == 100 && copies.iter().all(|it| it.sound && it.noted.is_some()));
}

#[test]
fn the_setting_overrules_the_disk() {
    for (disk, is_hard) in [(hard_disk(), false), (SimDisk::new(0), true)] {
        let config = StoreConfig { is_hard: Some(is_hard), ..config() };
        assert_eq!(Store::open(disk.shared(), config).unwrap().1.class == DiskClass::Hard, is_hard);
    }
}

#[test]
fn nothing_is_written_ahead() {
    let (disk, frame) = (hard_disk(), Frame::new(1, 400_000));
    let (store, _) = open(&disk);
    one(&store, Job::SaveIdentity(identity(1))).unwrap();
    let before = disk.counters().bytes_written;
    let ahead = PartialRecord::default().write_ahead(frame.chunk, frame.bytes.slice(..300_000));
    assert_eq!((one(&store, ahead), disk.counters().bytes_written), (Ok(Done::Saved), before));
}

/// Each part of a long stretch starts on a fresh block, which its segment must have room for.
#[test]
fn a_long_stretch_stays_within_its_segment() {
    const SEGMENT_BYTES: u32 = 17 << 20;
    let disk = hard_disk();
    let config = StoreConfig { segment_bytes: SEGMENT_BYTES, ..config() };
    let (store, _) = Store::open(disk.shared(), config).unwrap();
    let frames = Vec::from_iter((0..9000).map(|n| Frame::new(n, 2000)));
    assert!(store.run(frames.iter().map(Frame::keep).collect()).iter().all(Result::is_ok));
    let first = disk.shared().open("segment-0000000000", chunkcast_disk::Access::Direct).unwrap();
    assert_eq!(first.size().unwrap(), u64::from(SEGMENT_BYTES));
    disk.drop_unsynced();
    let copies = audit(&disk).unwrap().copies;
    assert_eq!(copies.iter().filter(|copy| copy.sound).count(), frames.len());
}

#[test]
fn a_batch_of_many_directories_fills_a_small_hard_disk_as_far_as_flash() {
    let kept = [SimDisk::new(0), hard_disk()].map(|disk| {
        let config = StoreConfig { capacity_bytes: Some(4 << 20), ..config() };
        let (store, _) = Store::open(disk.shared(), config).unwrap();
        let keep = |n: usize| Frame::named(&format!("{}/{n}", n % 8), 30_000).keep();
        let batch = |at: usize| store.run((8 * at..8 * at + 8).map(keep).collect());
        (0..20).flat_map(batch).filter(Result::is_ok).count()
    });
    assert!(kept[0] > 80 && kept[1] >= kept[0], "{kept:?}");
}

#[test]
fn a_small_chunk_that_comes_again_costs_no_read_and_keeps_its_note_even_on_a_full_disk() {
    let (disk, frame) = (hard_disk(), Frame::new(1, 16_000));
    let (store, _) = open(&disk);
    one(&store, frame.keep()).unwrap();
    one(&store, frame.note(1)).unwrap();
    let before = disk.counters().bytes_read;
    assert!(matches!(one(&store, frame.keep()), Ok(Done::Kept { .. })));
    assert_eq!(disk.counters().bytes_read, before);
    disk.set_full(true);
    assert!(matches!(one(&store, frame.keep()), Ok(Done::Kept { .. })));
    assert!(disk.counters().bytes_read > before);
    disk.drop_unsynced();
    drop(store);
    assert_eq!(frame.read(&open(&disk).0), Ok(true));
}

#[test]
fn the_journal_does_not_grow_with_each_large_batch() {
    let disk = hard_disk();
    let config = StoreConfig { checkpoint_changes: 1 << 20, ..config() };
    let (store, _) = Store::open(disk.shared(), config).unwrap();
    let journal = disk.shared().open("journal-000000000000", chunkcast_disk::Access::Direct);
    let size_after = |batch: usize| {
        let keep = |n: usize| Frame::named(&format!("run/{batch}-{n:0240}"), 0).keep();
        assert!(store.run((0..1000).map(keep).collect()).iter().all(Result::is_ok));
        journal.as_ref().unwrap().size().unwrap()
    };
    assert_eq!([1, 2, 3].map(size_after), [size_after(4); 3]);
}
