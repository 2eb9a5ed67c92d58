//! Stops a store at every operation of random histories, and holds it to what it had answered.

use std::collections::BTreeSet;

use chunkcast_store::audit;
use chunkcast_wire::Mark;
use chunkcast_wire::plant::{Flaw, plant};
use rand::Rng;
use rand::seq::index::sample;

use crate::*;

/// Absent, or present with the generation of its note, 0 for none.
type State = Option<u32>;

/// What the disk may hold: more than one thing where a job failed.
struct Model<'a> {
    frames: &'a [Frame],
    copies: Vec<BTreeSet<State>>,
    sessions: BTreeSet<u32>,
    mark: Mark,
    clock: u32,
    rng: SmallRng,
}

/// Long IDs make batches span pages of the journal, and each two frames are rivals.
fn frames() -> Vec<Frame> {
    let frame = |n: u64| {
        let size = if n < 2 { 263_000 } else { [0, 1, 3000, 9000][n as usize % 4] };
        let Frame { chunk, bytes } = Frame::new(n, size);
        let id = ChunkId::new(&format!("{:0250}", n / 2)).unwrap();
        Frame { chunk: Chunk { id, ..chunk }, bytes }
    };
    (0..40).map(frame).collect()
}

impl<'a> Model<'a> {
    fn new(frames: &'a [Frame], seed: u64) -> Self {
        let (copies, sessions) = (vec![[None].into(); frames.len()], [0].into());
        let rng = SmallRng::seed_from_u64(seed);
        Model { frames, copies, sessions, mark: Mark::default(), clock: 0, rng }
    }

    /// Runs batches until one fails.
    fn work(&mut self, store: &Store, batches: usize) {
        for _ in 0..batches {
            self.clock += 1;
            let count = [1, 3, 40][self.rng.random_range(0..3)];
            let picks = sample(&mut self.rng, self.frames.len(), count).into_vec();
            let (mut jobs, goals): (Vec<_>, Vec<_>) = picks.iter().map(|n| self.plan(*n)).unzip();
            if self.rng.random_bool(0.2) {
                jobs.push(Job::SaveIdentity(identity(self.clock)));
            }
            let outcomes = store.run(jobs);
            for ((n, goal), outcome) in picks.into_iter().zip(goals).zip(&outcomes) {
                record(&mut self.copies[n], goal, outcome);
                if let Ok(Done::Kept { mark }) = outcome {
                    self.mark = self.mark.max(*mark);
                }
            }
            if let Some(outcome) = outcomes.get(count) {
                record(&mut self.sessions, self.clock, outcome);
            }
            if outcomes.iter().any(|outcome| matches!(outcome, Err(Failure::Failed(_)))) {
                return;
            }
        }
    }

    fn plan(&mut self, n: usize) -> (Job, State) {
        let frame = &self.frames[n];
        match (*self.copies[n].first().unwrap(), self.rng.random_range(0..4)) {
            (state @ None, _) | (state, 0) => (frame.keep(), state.or(Some(0))),
            (_, 1) => (frame.free(), None),
            _ => (frame.note(self.clock), Some(self.clock)),
        }
    }

    /// Opens the store and checks it. What it shows is from then on all that it may show.
    fn recover(&mut self, disk: &SimDisk) -> Store {
        let audited = audit(disk).unwrap().copies;
        let (store, recovered) = open(disk);
        assert!(recovered.mark >= self.mark, "the mark went back");
        assert_eq!(one(&store, Job::CheckMark(self.mark)), Ok(Done::Saved), "its own mark");
        assert!(self.sessions.contains(&recovered.identity.session));
        (self.mark, self.sessions) = (recovered.mark, [recovered.identity.session].into());

        let listed = list(&store);
        assert!(audited.iter().all(|copy| copy.sound), "a copy is damaged");
        assert!(audited.iter().map(|c| &c.chunk).eq(listed.iter().map(|c| &c.chunk)));
        let undecided = listed.iter().filter(|copy| copy.noted.is_none()).map(|copy| &copy.chunk);
        assert!(undecided.eq(&recovered.undecided));
        for (frame, allowed) in self.frames.iter().zip(&mut self.copies) {
            let copy = listed.iter().find(|copy| copy.chunk == frame.chunk);
            let state = copy.map(|copy| copy.noted.map_or(0, |noted| noted.generation));
            assert!(allowed.contains(&state), "{state:?} is none of {allowed:?}");
            assert_eq!(frame.read(&store), state.map(|g| g > 0).ok_or(Failure::Missing));
            *allowed = [state].into();
        }
        store
    }
}

fn record<T: Ord>(allowed: &mut BTreeSet<T>, goal: T, outcome: &Result<Done, Failure>) {
    match outcome {
        Ok(_) => *allowed = [goal].into(),
        Err(Failure::Full) => {}
        Err(Failure::Failed(_)) => drop(allowed.insert(goal)),
        Err(other) => panic!("{other}"),
    }
}

fn list(store: &Store) -> Vec<chunkcast_store::Copy> {
    let mut all: Vec<chunkcast_store::Copy> = Vec::new();
    loop {
        let after = all.last().map(|copy| copy.chunk.clone());
        match one(store, Job::List { after, limit: 7 }) {
            Ok(Done::Listed(copies)) if copies.is_empty() => return all,
            Ok(Done::Listed(copies)) => all.extend(copies),
            other => panic!("{other:?}"),
        }
    }
}

fn cut_power_at_every_operation(seed: u64) {
    cut_power_with(&frames(), false, seed);
}

fn cut_power_with(frames: &[Frame], is_hard: bool, seed: u64) {
    for operations in 0.. {
        let disk = SimDisk::new(seed << 32 | operations);
        disk.set_hard(is_hard);
        let mut model = Model::new(frames, seed);
        disk.lose_power_after(operations);
        if let Ok((store, _)) = Store::open(disk.shared(), config()) {
            model.work(&store, 8);
        }
        let was_cut = !disk.is_powered();
        disk.power_loss();
        // And again, in the middle of the recovery.
        disk.lose_power_after(operations % 7);
        drop(Store::open(disk.shared(), config()));
        disk.power_loss();

        let store = model.recover(&disk);
        model.work(&store, 2);
        disk.power_loss();
        model.recover(&disk);
        if !was_cut {
            return;
        }
    }
}

#[test]
fn a_power_cut_at_any_operation_loses_nothing_that_was_answered() {
    let seeds = std::env::var("CHUNKCAST_SEEDS").map_or(20, |seeds| seeds.parse().unwrap());
    (0..seeds).for_each(cut_power_at_every_operation);
}

/// A hard disk writes to the segments of several directories before it syncs the first.
fn frames_of_three_directories() -> Vec<Frame> {
    let frame = |n: usize| Frame::named(&format!("{}/{n}", n % 3), [0, 3000, 70_000, 9000][n % 4]);
    (0..40).map(frame).collect()
}

#[test]
fn nor_does_a_power_cut_on_a_hard_disk() {
    let frames = frames_of_three_directories();
    (0..4).for_each(|seed| cut_power_with(&frames, true, seed));
}

#[test]
#[should_panic(expected = "a copy is damaged")]
fn a_claim_before_its_fsync_is_caught() {
    plant(Some(Flaw::ClaimBeforeFsync));
    cut_power_at_every_operation(0);
}

#[test]
fn what_a_restart_shows_stays_through_errors_kills_and_full_disks() {
    mix_faults(&frames(), false, 0..4);
}

#[test]
fn so_it_does_on_a_hard_disk() {
    mix_faults(&frames_of_three_directories(), true, 0..24);
}

/// Long enough to cross files of the journal.
fn mix_faults(frames: &[Frame], is_hard: bool, seeds: std::ops::Range<u64>) {
    for seed in seeds {
        let disk = SimDisk::new(seed);
        disk.set_hard(is_hard);
        let mut model = Model::new(frames, seed);
        for round in 0..200 {
            let mut store = model.recover(&disk);
            if round % 3 == 0 {
                disk.drop_unsynced();
                store = model.recover(&disk);
            }
            match model.rng.random_range(0..4) {
                0 => disk.set_error_chance(0.03),
                1 => disk.lose_power_after(model.rng.random_range(0..60)),
                2 => disk.set_full(true),
                _ => {}
            }
            model.work(&store, 10);
            disk.kill();
            disk.revive();
            disk.set_error_chance(0.0);
            disk.set_full(false);
        }
        assert!(model.mark.pages() > 1024);
    }
}

#[test]
fn a_disk_that_went_back_and_stored_as_much_again_shows_that_at_its_next_start() {
    let disk = SimDisk::new(0);
    one(&open(&disk).0, Job::SaveIdentity(identity(1))).unwrap();
    let snapshot = disk.snapshot();
    let [lost, own] = [1, 2].map(|number| {
        disk.restore(&snapshot);
        let kept = one(&open(&disk).0, Frame::new(number, 1000).keep());
        let Ok(Done::Kept { mark }) = kept else { panic!("{kept:?}") };
        disk.kill();
        mark
    });
    let (store, shown) = open(&disk);
    assert!(shown.mark >= lost, "the log sees no difference");
    assert_eq!(one(&store, Job::CheckMark(lost)), Ok(Done::Disowned));
    assert_eq!(one(&store, Job::CheckMark(own)), Ok(Done::Saved));

    let by_an_earlier_release = |pages| Job::CheckMark(Mark { session: 1, writes: pages });
    assert_eq!(one(&store, by_an_earlier_release(own.pages())), Ok(Done::Saved));
    assert_eq!(one(&store, by_an_earlier_release(own.pages() + 1)), Ok(Done::Disowned));
}

/// The start writes the last batch again, and its checkpoint then removes the file that has it.
#[test]
fn a_store_that_stopped_at_the_end_of_a_journal_file_takes_writes_again() {
    let disk = SimDisk::new(0);
    let without_checkpoints = StoreConfig { checkpoint_changes: 1 << 20, ..config() };
    let (store, _) = Store::open(disk.shared(), without_checkpoints.clone()).unwrap();
    store.run((0..100).map(|n| Frame::new(n, 1).keep()).collect());
    disk.kill();
    let (store, recovered) = Store::open(disk.shared(), without_checkpoints).unwrap();
    for _ in recovered.mark.pages()..1024 {
        one(&store, Job::SaveIdentity(identity(1))).unwrap();
    }
    disk.kill();
    let (store, recovered) = open(&disk);
    assert_eq!(recovered.mark.pages(), 1024);
    store.run(Vec::new());
    assert!(!disk.shared().list().unwrap().contains(&"journal-000000000000".into()));
    one(&store, Job::SaveIdentity(identity(1))).unwrap();
}

#[test]
fn a_disk_that_went_back_shows_that_even_after_the_page_is_trimmed() {
    let disk = SimDisk::new(0);
    one(&open(&disk).0, Job::SaveIdentity(identity(1))).unwrap();
    let snapshot = disk.snapshot();
    let [lost, own] = [1, 2].map(|number| {
        disk.restore(&snapshot);
        let kept = one(&open(&disk).0, Frame::new(number, 1000).keep());
        let Ok(Done::Kept { mark }) = kept else { panic!("{kept:?}") };
        disk.kill();
        mark
    });
    let (store, _) = open(&disk);
    let mut marks = vec![own];
    for number in 3..1200 {
        let Ok(Done::Kept { mark }) = one(&store, Frame::new(number, 1).keep()) else { panic!() };
        marks.push(mark);
    }
    disk.kill();
    let (store, _) = open(&disk);
    assert!(!disk.shared().list().unwrap().contains(&"journal-000000000000".into()));
    assert_eq!(one(&store, Job::CheckMark(lost)), Ok(Done::Disowned));
    assert!(marks.into_iter().all(|it| one(&store, Job::CheckMark(it)) == Ok(Done::Saved)));
}
