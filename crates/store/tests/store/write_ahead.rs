//! Chunks that are hashed and written while they arrive.

use std::sync::{Arc, mpsc};

use chunkcast_disk::{Access, Disk, RealDisk};
use chunkcast_store::{PartialRecord, Workers, audit};
use chunkcast_wire::plant::{Flaw, plant};
use rand::Rng;

use crate::*;

const STEP_BYTES: usize = 256 << 10;
const SIZE: usize = 2 * STEP_BYTES + 5000;

/// Segments that take several large records.
fn roomy_config() -> StoreConfig {
    StoreConfig { segment_bytes: 2 << 20, ..config() }
}

/// A store that the log has admitted.
fn admitted(disk: &SimDisk, config: StoreConfig) -> Option<Store> {
    let (store, _) = Store::open(disk.shared(), config).ok()?;
    one(&store, Job::SaveIdentity(identity(1))).ok()?;
    Some(store)
}

/// One transfer of a frame.
struct Arrival {
    frame: Frame,
    partial: PartialRecord,
}

impl Arrival {
    fn of(frame: &Frame) -> Arrival {
        Arrival { frame: frame.clone(), partial: PartialRecord::default() }
    }

    fn with_wrong_byte(frame: &Frame, at: usize) -> Arrival {
        let mut bytes = frame.bytes.to_vec();
        bytes[at] ^= 1;
        Arrival::of(&Frame { chunk: frame.chunk.clone(), bytes: bytes.into() })
    }

    /// `None` once only the end is left.
    fn next_part(&mut self) -> Option<Job> {
        let (Frame { chunk, bytes }, len) =
            (&self.frame, self.partial.submitted_bytes() + STEP_BYTES);
        (len <= bytes.len()).then(|| self.partial.write_ahead(chunk.clone(), bytes.slice(..len)))
    }

    fn write_all_parts(&mut self, store: &Store) {
        while let Some(job) = self.next_part() {
            assert_eq!(one(store, job), Ok(Done::Saved));
        }
    }

    fn keep(self) -> Job {
        let Frame { chunk, bytes } = self.frame;
        Job::Keep { chunk, bytes, partial: Some(self.partial), turn: None }
    }
}

#[test]
fn each_byte_is_written_once_and_the_copy_exists_only_after_keep() {
    let disk = SimDisk::new(0);
    let store = admitted(&disk, roomy_config()).unwrap();
    for (number, size) in [SIZE, SIZE, 2 * STEP_BYTES, 2 * STEP_BYTES].into_iter().enumerate() {
        let frame = Frame::new(number as u64, size);
        let (mut arrival, before) = (Arrival::of(&frame), store.meter().bytes_written());
        let written = || (store.meter().bytes_written() - before) as usize;
        arrival.write_all_parts(&store);
        assert!(written() >= 2 * STEP_BYTES);
        assert_eq!(frame.read(&store), Err(Failure::Missing));
        assert!(matches!(one(&store, arrival.keep()), Ok(Done::Kept { .. })));
        assert!(written() < size + 20_000);
        assert_eq!(frame.read(&store), Ok(false));
    }
}

#[test]
fn abandoned_and_wrong_chunks_take_no_space() {
    let config = StoreConfig { capacity_bytes: Some(32 << 20), ..roomy_config() };
    let (disk, frame) = (SimDisk::new(0), Frame::new(1, SIZE));
    let store = admitted(&disk, config).unwrap();
    // The segment holds a live copy, so recycling it cannot be what frees the space.
    one(&store, Frame::new(2, 100).keep()).unwrap();
    for round in 0..200 {
        let mut arrival = Arrival::with_wrong_byte(&frame, [0, SIZE - 1][round / 2 % 2]);
        arrival.write_all_parts(&store);
        if round % 2 == 0 {
            assert_eq!(one(&store, arrival.keep()), Err(Failure::WrongBytes));
        }
    }
    assert!(store.meter().bytes_written() > 100 << 20);
    assert!(disk.used_bytes() < 2 << 20);
    assert_eq!(frame.read(&store), Err(Failure::Missing));
}

#[test]
fn a_store_that_is_short_of_space_writes_nothing_ahead() {
    let config = StoreConfig { capacity_bytes: Some(16 << 20), ..roomy_config() };
    let store = admitted(&SimDisk::new(0), config).unwrap();
    let mut written_ahead = Vec::new();
    for number in 0.. {
        let mut arrival = Arrival::of(&Frame::new(number, SIZE));
        let before = store.meter().bytes_written();
        arrival.write_all_parts(&store);
        let wrote = store.meter().bytes_written() > before;
        match one(&store, arrival.keep()) {
            Ok(_) => written_ahead.push(wrote),
            Err(Failure::Full) => break,
            Err(other) => panic!("{other}"),
        }
    }
    assert!(written_ahead.starts_with(&[true; 10]) && written_ahead.ends_with(&[false; 3]));
}

#[test]
fn a_chunk_is_kept_whatever_became_of_its_parts() {
    let [store, other] = [0, 1].map(|n| admitted(&SimDisk::new(n), roomy_config()).unwrap());
    let frames = Vec::from_iter((0..4).map(|number| Frame::new(number, SIZE)));

    // The parts run in the wrong order, and one of them after `Keep`.
    let mut arrival = Arrival::of(&frames[0]);
    let parts = [arrival.next_part().unwrap(), arrival.next_part().unwrap()];
    for job in [parts[1].clone(), parts[0].clone(), arrival.keep(), parts[1].clone()] {
        one(&store, job).unwrap();
    }
    // They went to another disk.
    let mut arrival = Arrival::of(&frames[1]);
    arrival.write_all_parts(&other);
    one(&store, arrival.keep()).unwrap();
    assert_eq!(frames[1].read(&other), Err(Failure::Missing));
    // Another transfer of the chunk brings wrong bytes at the same time.
    let (mut good, mut bad) = (Arrival::of(&frames[2]), Arrival::with_wrong_byte(&frames[2], 9));
    bad.write_all_parts(&store);
    good.write_all_parts(&store);
    one(&store, good.keep()).unwrap();
    assert_eq!(one(&store, bad.keep()), Err(Failure::WrongBytes));
    frames[..3].iter().for_each(|frame| assert_eq!(frame.read(&store), Ok(false)));
    // Another transfer has finished first, and its copy has been marked committed.
    let mut arrival = Arrival::of(&frames[3]);
    arrival.write_all_parts(&store);
    for job in [frames[3].keep(), frames[3].note(1), arrival.keep()] {
        one(&store, job).unwrap();
    }
    assert_eq!(frames[3].read(&store), Ok(true));
}

#[test]
fn a_failed_sync_of_a_partial_record_ends_all_writing() {
    let (disk, frame) = (SimDisk::new(0), Frame::new(1, SIZE));
    let store = admitted(&disk, roomy_config()).unwrap();
    let mut arrival = Arrival::of(&frame);
    arrival.write_all_parts(&store);
    disk.fail_next_sync();
    for job in [arrival.keep(), frame.keep()] {
        assert!(matches!(one(&store, job), Err(Failure::Failed(_))));
    }
    assert_eq!(frame.read(&store), Err(Failure::Missing));
}

/// What a history has done with the frames, by their places.
#[derive(Default)]
struct History {
    /// `Keep` was given the right bytes.
    verified: Vec<usize>,
    answered: Vec<usize>,
}

/// Interleaves arrivals that complete, are abandoned or have wrong bytes, until a job fails.
fn run_arrivals(store: &Store, frames: &[Frame], seed: u64) -> History {
    let (mut rng, mut history) = (SmallRng::seed_from_u64(seed), History::default());
    let (mut waiting, mut open) = (frames.iter().enumerate(), Vec::new());
    loop {
        if open.len() < 2
            && let Some((place, frame)) = waiting.next()
        {
            let wrong_byte = rng.random_range(0..4 * frame.bytes.len());
            open.push(match wrong_byte < frame.bytes.len() {
                true => (None, Arrival::with_wrong_byte(frame, wrong_byte)),
                false => (Some(place), Arrival::of(frame)),
            });
            continue;
        }
        if open.is_empty() {
            return history;
        }
        let at = rng.random_range(0..open.len());
        let outcome = match open[at].1.next_part() {
            Some(job) => one(store, job),
            None => {
                let (place, arrival) = open.remove(at);
                if rng.random_bool(0.25) {
                    continue;
                }
                history.verified.extend(place);
                let outcome = one(store, arrival.keep());
                assert!(place.is_some() || outcome.is_err(), "wrong bytes were kept");
                history.answered.extend(place.filter(|_| outcome.is_ok()));
                outcome
            }
        };
        if let Err(Failure::Failed(_)) = outcome {
            return history;
        }
    }
}

fn cut_power_at_every_operation(seed: u64) {
    let size = |number: u64| [SIZE, 2 * STEP_BYTES, 3000][number as usize % 3];
    let frames = Vec::from_iter((0..8).map(|number| Frame::new(number, size(number))));
    for operations in 0.. {
        let disk = SimDisk::new(seed << 32 | operations);
        let store = admitted(&disk, roomy_config()).unwrap();
        disk.lose_power_after(operations);
        let history = run_arrivals(&store, &frames, seed);
        let was_cut = !disk.is_powered();
        // A kill leaves every unsynced part in place, which is the worse case for a search.
        if was_cut || seed.is_multiple_of(2) {
            disk.power_loss()
        } else {
            disk.kill()
        }
        disk.revive();

        assert!(audit(&disk).unwrap().copies.iter().all(|copy| copy.sound), "a copy is damaged");
        let (store, _) = Store::open(disk.shared(), roomy_config()).unwrap();
        history
            .answered
            .iter()
            .for_each(|&place| assert_eq!(frames[place].read(&store), Ok(false)));
        // A new incarnation searches the segments for records that the journal does not name.
        one(&store, Job::SaveIdentity(Identity { incarnation: 2, ..identity(2) })).unwrap();
        for (place, frame) in frames.iter().enumerate() {
            match frame.read(&store) {
                Ok(_) => assert!(history.verified.contains(&place), "an unverified record counts"),
                Err(failure) => assert_eq!(failure, Failure::Missing),
            }
        }
        if !was_cut {
            return;
        }
    }
}

#[test]
fn a_power_cut_at_any_operation_leaves_only_verified_copies_and_all_that_were_answered() {
    let seeds = std::env::var("CHUNKCAST_SEEDS").map_or(6, |seeds| seeds.parse().unwrap());
    (0..seeds).for_each(cut_power_at_every_operation);
}

#[test]
#[should_panic(expected = "a copy is damaged")]
fn a_partial_record_that_is_claimed_before_its_fsync_is_caught() {
    let (disk, frame) = (SimDisk::new(0), Frame::new(1, SIZE));
    let store = admitted(&disk, roomy_config()).unwrap();
    plant(Some(Flaw::ClaimBeforeFsync));
    let mut arrival = Arrival::of(&frame);
    arrival.write_all_parts(&store);
    one(&store, arrival.keep()).unwrap();
    disk.power_loss();
    assert!(audit(&disk).unwrap().copies.iter().all(|copy| copy.sound), "a copy is damaged");
}

#[test]
fn a_search_finds_every_record_that_follows_an_abandoned_one() {
    let (disk, sizes) = (SimDisk::new(0), [SIZE, 3000, SIZE]);
    let store = admitted(&disk, roomy_config()).unwrap();
    let before = disk.snapshot();
    let frames = Vec::from_iter((0..).zip(sizes).map(|(number, size)| Frame::new(number, size)));
    for frame in &frames {
        Arrival::of(&Frame::new(9, SIZE)).write_all_parts(&store);
        let mut arrival = Arrival::of(frame);
        arrival.write_all_parts(&store);
        one(&store, arrival.keep()).unwrap();
    }
    let old = SimDisk::new(0);
    old.restore(&before);
    copy_segments(&disk, &old);
    let (store, _) = Store::open(old.shared(), roomy_config()).unwrap();
    let found = one(&store, Job::SaveIdentity(Identity { incarnation: 2, ..identity(2) }));
    assert_eq!(found, Ok(Done::Salvaged(frames.into_iter().map(|frame| frame.chunk).collect())));
}

fn copy_segments(from: &SimDisk, to: &SimDisk) {
    for name in from.list().unwrap().iter().filter(|name| name.starts_with("segment")) {
        let file = from.open(name, Access::Buffered).unwrap();
        let mut bytes = vec![0; file.size().unwrap() as usize];
        file.read_at(0, &mut bytes).unwrap();
        to.open(name, Access::Buffered).unwrap().write_at(0, &[&bytes]).unwrap();
    }
}

#[test]
fn workers_may_run_the_jobs_of_one_chunk_at_once() {
    let folder = tempfile::tempdir().unwrap();
    let disk = Arc::new(RealDisk::open(&folder).unwrap());
    let (store, _) = Store::open(disk, roomy_config()).unwrap();
    one(&store, Job::SaveIdentity(identity(1))).unwrap();
    let (sender, outcomes) = mpsc::channel();
    let workers = Workers::spawn(store, move |_, outcome| sender.send(outcome).unwrap()).unwrap();
    for number in 0..60 {
        let mut arrival = Arrival::of(&Frame::new(number, 4 * STEP_BYTES + 1));
        std::iter::from_fn(|| arrival.next_part()).for_each(|job| workers.submit(0, job));
        if number % 3 != 0 {
            workers.submit(0, arrival.keep());
        }
    }
    drop(workers);
    assert!(outcomes.iter().all(|outcome| outcome.is_ok()));
    let copies = audit(&RealDisk::open(&folder).unwrap()).unwrap().copies;
    assert!(copies.len() == 40 && copies.iter().all(|copy| copy.sound));
}

#[test]
fn a_record_that_was_written_ahead_has_its_subtrees() {
    let (disk, frame) = (SimDisk::new(0), Frame::new(1, SIZE));
    let (store, mut arrival) = (admitted(&disk, roomy_config()).unwrap(), Arrival::of(&frame));
    arrival.write_all_parts(&store);
    one(&store, arrival.keep()).unwrap();
    assert!(frame.cost_of_a_range(&disk, &store) <= crate::slices::SHORT_READ_BYTES);
}

/// Three threads write ahead, abandon and free, so that compaction moves what they read.
#[test]
fn copies_and_their_ranges_outlast_compaction_beside_a_disk_that_fills_or_fails() {
    let seeds = std::env::var("CHUNKCAST_SEEDS").map_or(12, |seeds| seeds.parse().unwrap());
    let size = |number: u64| [SIZE, STEP_BYTES + 1, 3000, 4 * STEP_BYTES][number as usize % 4];
    let frames = Vec::from_iter((0..90).map(|number| Frame::new(number, size(number))));
    for seed in 0..seeds {
        let disk = SimDisk::new(seed);
        let store = admitted(&disk, roomy_config()).unwrap();
        let work = |thread: usize| {
            let (mut rng, mut kept) = (SmallRng::seed_from_u64(3 * seed + thread as u64), vec![]);
            for frame in frames.iter().skip(thread).step_by(3) {
                let mut arrival = Arrival::of(frame);
                if seed % 3 == 1 && frame.chunk == frames[20 + seed as usize % 40].chunk {
                    disk.fail_next_sync();
                }
                while let Some(job) = arrival.next_part() {
                    disk.set_full(seed % 3 == 2 && rng.random_bool(0.2));
                    drop(one(&store, job));
                }
                if rng.random_bool(0.8) && one(&store, arrival.keep()).is_ok() {
                    kept.push(frame);
                }
                if kept.len() > 3 {
                    drop(one(&store, kept.remove(rng.random_range(1..4)).free()));
                }
                kept.iter().for_each(|it| assert_eq!(it.read_range(&store, 1500..9000), Ok(())));
            }
            kept
        };
        let kept = std::thread::scope(|scope| {
            [0, 1, 2].map(|thread| scope.spawn(move || work(thread))).map(|it| it.join().unwrap())
        });
        disk.power_loss();
        disk.set_full(false);
        let (store, _) = Store::open(disk.shared(), roomy_config()).unwrap();
        for frame in kept.concat() {
            assert_eq!(frame.read(&store), Ok(false));
            assert!(frame.cost_of_a_range(&disk, &store) <= crate::slices::SHORT_READ_BYTES);
        }
    }
}

#[test]
fn on_tmpfs_chunks_go_in_steps_to_new_and_recycled_files() {
    let folder = tempfile::tempdir_in("/dev/shm").unwrap();
    let config = StoreConfig { segment_bytes: 4 << 20, capacity_bytes: Some(80 << 20), ..config() };
    let config = StoreConfig { reserve_bytes: 0, ..config };
    let (store, _) = Store::open(Arc::new(RealDisk::open(&folder).unwrap()), config).unwrap();
    let frames = Vec::from_iter((0..12).map(|n| Frame::new(n, (1 << 20) + n as usize * 70_001)));
    for (round, frames) in frames.chunks(4).enumerate() {
        for (parts, frame) in frames.iter().enumerate() {
            let wrong = Arrival::with_wrong_byte(frame, parts * STEP_BYTES).frame;
            assert_eq!(one(&store, wrong.keep()), Err(Failure::WrongBytes));
            let mut arrival = Arrival::of(frame);
            (0..parts).for_each(|_| drop(one(&store, arrival.next_part().unwrap())));
            one(&store, arrival.keep()).unwrap();
        }
        assert!(frames.iter().all(|frame| frame.read(&store).is_ok()));
        if round < 2 {
            store.run(frames.iter().map(Frame::free).collect());
        }
    }
    let maps = std::fs::read_to_string("/proc/self/maps").unwrap();
    assert!(maps.contains(folder.path().join("segment").to_str().unwrap()));
    drop(store);
    let copies = audit(&RealDisk::open(&folder).unwrap()).unwrap().copies;
    assert_eq!(copies.iter().filter(|copy| copy.sound).count(), 4);
}

#[test]
fn on_tmpfs_the_jobs_of_one_chunk_may_all_run_at_once() {
    let folder = tempfile::tempdir_in("/dev/shm").unwrap();
    let config = StoreConfig { segment_bytes: 16 << 20, ..config() };
    let (store, _) = Store::open(Arc::new(RealDisk::open(&folder).unwrap()), config).unwrap();
    one(&store, Job::SaveIdentity(identity(1))).unwrap();
    for number in 0..20 {
        let frame = Frame::new(number, 12 * STEP_BYTES + 5000);
        let mut arrival = Arrival::of(&frame);
        let parts = Vec::from_iter(std::iter::from_fn(|| arrival.next_part()).step_by(3));
        std::thread::scope(|scope| {
            for job in parts.into_iter().chain([arrival.keep()]) {
                scope.spawn(|| one(&store, job).unwrap());
            }
        });
        assert!(frame.read(&store).is_ok());
    }
}

#[test]
fn on_tmpfs_small_chunks_of_any_length_share_a_write() {
    let folder = tempfile::tempdir_in("/dev/shm").unwrap();
    let open =
        || Store::open(Arc::new(RealDisk::open(&folder).unwrap()), roomy_config()).unwrap().0;
    let frames = Vec::from_iter((0..200).map(|n| Frame::new(n, n as usize * 101)));
    assert!(open().run(frames.iter().map(Frame::keep).collect()).iter().all(Result::is_ok));
    let store = open();
    assert!(frames.iter().all(|frame| frame.read(&store).is_ok()));
}
