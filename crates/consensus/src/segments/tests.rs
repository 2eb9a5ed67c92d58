use chunkcast_disk::sim::SimDisk;

use super::record::Stored;
use super::*;
use crate::MemoryNote;
use crate::log::{Entry, LogId, Mark, NO_DIGEST};

#[test]
fn the_raft_logs_formats_are_frozen() {
    chunkcast_wire::layout::Layout::default()
        .of::<(Stored, Vec<u32>)>("a record")
        .of::<crate::folder::SeatFile>("the seat")
        .of::<crate::Position>("a checkpoint's position")
        .check("raft.txt");
}

const FIRST: &str = "log-0000000000000000";

fn open(disk: &SimDisk) -> Result<(LogWriter, HardState, Log), OpenError> {
    LogWriter::recover(disk.shared(), 7, 25_000)
}

/// Appends one entry of 10 kB, so that a file takes three.
fn append(writer: &LogWriter, index: u64, trim: u64) -> bool {
    let entries = vec![Entry { term: 1, command: vec![9; 10_000].into(), ..Entry::default() }];
    let after = Mark { id: LogId { term: 1, index: index - 1 }, digest: NO_DIGEST };
    let record = Record { state: HardState::default(), after, entries };
    writer.run(Work { record, trim, whole: true }).0.is_ok()
}

fn disk_with(entries: u64) -> SimDisk {
    let disk = SimDisk::new(1);
    let (writer, ..) = open(&disk).unwrap();
    assert!((1..=entries).all(|index| append(&writer, index, 0)));
    disk
}

#[test]
fn a_power_cut_at_any_moment_keeps_every_finished_write() {
    for seed in 0..400 {
        let disk = SimDisk::new(seed);
        let mut last = 0;
        for _ in 0..3 {
            let (writer, _, log) = open(&disk).unwrap();
            assert!((last..=last + 1).contains(&log.last().index), "seed {seed}");
            last = log.last().index;
            disk.lose_power_after(seed % 40);
            while append(&writer, last + 1, last.saturating_sub(4)) {
                last += 1;
            }
            disk.revive();
        }
        assert!(disk.shared().list().unwrap().len() <= 5, "seed {seed}");
    }
}

/// Each record has a term of its own and one of a few sizes, so new ones often end where torn ones did.
#[test]
fn a_torn_record_never_returns_once_a_start_has_gone_on_without_it() {
    use rand::{Rng, SeedableRng};
    for seed in 0..std::env::var("CHUNKCAST_SEEDS").map_or(8, |it| it.parse().unwrap()) * 20 {
        let (disk, mut rng) = (SimDisk::new(seed), rand::rngs::SmallRng::seed_from_u64(seed));
        let (mut term, mut durable, mut attempted) = (0, LogId::default(), LogId::default());
        for _ in 0..60 {
            match rng.random_range(0..6) {
                0 => disk.fail_next_sync(),
                _ => disk.lose_power_after(rng.random_range(0..30)),
            }
            disk.set_full(rng.random_bool(0.2));
            match open(&disk) {
                Err(OpenError::Damaged(what)) => panic!("seed {seed}: {what}"),
                Err(_) => {}
                Ok((writer, state, log)) => {
                    assert!([durable, attempted].contains(&log.last()), "seed {seed}");
                    assert_eq!(state.term, log.last().term, "seed {seed}");
                    attempted = log.last();
                    loop {
                        (durable, term) = (attempted, term + 1);
                        let size = [1, 4050, 10_000][rng.random_range(0..3)];
                        let command = vec![rng.random_range(0..2); size].into();
                        let record = Record {
                            state: HardState { term, ..state },
                            after: Mark { id: durable, digest: NO_DIGEST },
                            entries: vec![Entry { term, command, ..Entry::default() }],
                        };
                        attempted = record.last();
                        if rng.random_bool(0.1) {
                            disk.fail_next_sync();
                        }
                        let trim = durable.index.saturating_sub(4);
                        if writer.run(Work { record, trim, whole: true }).0.is_err() {
                            break;
                        }
                    }
                }
            }
            match (disk.is_powered(), rng.random()) {
                (false, _) => disk.revive(),
                (true, false) => disk.kill(),
                (true, true) => disk.power_loss(),
            }
        }
        assert!(durable.index > 10, "seed {seed}");
    }
}

#[test]
fn a_full_disk_still_takes_small_records() {
    let disk = SimDisk::new(1);
    let (writer, ..) = open(&disk).unwrap();
    assert!(append(&writer, 1, 0));
    disk.set_full(true);
    let after = Mark { id: LogId { term: 1, index: 1 }, digest: NO_DIGEST };
    let vote = Record { state: HardState { term: 2, vote: 1, commit: 1 }, after, entries: vec![] };
    assert!(writer.run(Work { record: vote, trim: 0, whole: true }).0.is_ok());
    assert!(!append(&writer, 2, 0));
}

#[test]
fn the_reserve_outlasts_restarts_and_the_end_of_a_segment() {
    for (entries, restarts) in [(1, true), (3, false), (3, true)] {
        let disk = SimDisk::new(1);
        let mut writer = open(&disk).unwrap().0;
        assert!((1..=entries).all(|index| append(&writer, index, 0)));
        disk.set_full(true);
        let after = Mark { id: LogId { term: 1, index: entries }, digest: NO_DIGEST };
        for term in 2..100 {
            let state = HardState { term, vote: 1, commit: 1 };
            let record = Record { state, after, entries: vec![] };
            writer.run(Work { record, trim: 0, whole: true }).0.unwrap();
            if restarts {
                disk.power_loss();
                let (reopened, on_disk, log) = open(&disk).unwrap();
                assert_eq!((on_disk, log.last()), (state, after.id));
                writer = reopened;
            }
        }
    }
}

#[test]
fn a_bad_last_record_is_a_torn_tail() {
    let disk = disk_with(3);
    assert!(disk.flip_bit(FIRST, 25_000, 0));
    assert_eq!(open(&disk).unwrap().2.last().index, 2);
}

#[test]
fn any_other_bad_record_is_damage() {
    for (entries, offset) in [(3, 13), (3, 15_000), (4, 25_000)] {
        let disk = disk_with(entries);
        assert!(disk.flip_bit(FIRST, offset, 0));
        assert!(matches!(open(&disk), Err(OpenError::Damaged(_))));
    }
}

#[test]
fn a_record_whose_fsync_failed_is_durable_once_recovered() {
    let disk = disk_with(1);
    let (writer, ..) = open(&disk).unwrap();
    assert!(append(&writer, 2, 0));
    disk.fail_next_sync();
    assert!(!append(&writer, 3, 0));
    disk.kill();
    let seen = open(&disk).unwrap().2.last();
    disk.drop_unsynced();
    assert_eq!(open(&disk).unwrap().2.last(), seen);
}

/// Opens the log, and appends these entries. Returns whether the note vouched for it.
fn run_noted(disk: &SimDisk, note: &MemoryNote, entries: std::ops::Range<u64>) -> bool {
    let (writer, ..) = open(disk).unwrap();
    let is_intact = writer.take_note(Some(note.shared())).unwrap();
    entries.for_each(|index| assert!(append(&writer, index, 0)));
    is_intact
}

#[test]
fn the_note_vouches_only_for_a_log_that_has_the_newest_record() {
    let (disk, note) = (SimDisk::new(1), MemoryNote::default());
    assert!(!run_noted(&disk, &note, 1..3));
    let old = disk.snapshot();
    assert!(run_noted(&disk, &note, 3..4));
    let new = disk.snapshot();
    disk.restore(&old);
    assert!(!run_noted(&disk, &note, 0..0));
    // The old copy has run since, and may have made promises that the newer one lacks.
    disk.restore(&new);
    assert!(!run_noted(&disk, &note, 4..5));
    note.power_loss();
    assert!(!run_noted(&disk, &note, 0..0));
}

#[test]
fn a_record_that_was_synced_but_not_yet_noted_is_noted_at_the_next_start() {
    let (disk, note) = (SimDisk::new(1), MemoryNote::default());
    run_noted(&disk, &note, 1..3);
    let old = disk.snapshot();
    assert!(append(&open(&disk).unwrap().0, 3, 0));
    assert!(run_noted(&disk, &note, 0..0));
    disk.restore(&old);
    assert!(!run_noted(&disk, &note, 0..0));
}

#[test]
fn a_log_that_is_put_back_under_its_writer_takes_no_more_records() {
    let put_back: [fn(&dyn Disk) -> io::Result<()>; 2] = [
        |disk| disk.remove(FIRST),
        |disk| disk.open(FIRST, Access::Buffered)?.write_at(10_000, &[&[0; 15_000]]),
    ];
    for put_back in put_back {
        let disk = SimDisk::new(1);
        let (writer, ..) = open(&disk).unwrap();
        assert!(append(&writer, 1, 0) && append(&writer, 2, 0));
        writer.check_in_place().unwrap();
        put_back(&disk).unwrap();
        assert!(writer.check_in_place().is_err() && !append(&writer, 3, 0));
    }
}

#[test]
fn a_record_from_before_there_were_digests_is_read_and_contradicts_nothing() {
    // Term 2, vote 1 and commit 1. After entry 1 of term 1 comes one of term 2, with a byte.
    let body = [2, 1, 1, 1, 1, 1, 2, 1, 9, 0];
    let mut replay = Replay::default();
    replay.segment(0, &[&header(0, &body, 7)[..], &body].concat(), Some(7)).unwrap();
    assert_eq!(replay.log.get(2).unwrap().command, [9][..]);
    assert!(replay.log.reaches(Mark { id: LogId { term: 2, index: 2 }, digest: 5 }));
}

#[test]
fn fuzz_segment() {
    bolero::check!().for_each(|bytes: &[u8]| {
        let framed = [&header(0, bytes, 7), bytes].concat();
        for salt in [Some(7), None] {
            let _ = Replay::default().segment(0, bytes, salt);
            let _ = Replay::default().segment(0, &framed, salt);
        }
    });
}
