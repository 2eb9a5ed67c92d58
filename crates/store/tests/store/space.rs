//! Filling, retiring and refilling a store with little space.

use std::collections::VecDeque;

use chunkcast_disk::{Access, Disk};
use chunkcast_store::audit;
use chunkcast_wire::Space;

use crate::*;

const CAPACITY: u64 = 16 << 20;

pub fn small_config(capacity: u64) -> StoreConfig {
    StoreConfig { capacity_bytes: Some(capacity), segment_bytes: 256 << 10, ..config() }
}

fn small_store(disk: &SimDisk) -> Store {
    let config = StoreConfig { checkpoint_changes: 2000, ..small_config(CAPACITY) };
    Store::open(disk.shared(), config).unwrap().0
}

fn space(store: &Store) -> Space {
    match one(store, Job::Measure) {
        Ok(Done::Measured(space)) => space,
        other => panic!("{other:?}"),
    }
}

/// Writes batches of 64 chunks until one is refused, and returns those that were kept.
fn fill(store: &Store, size: usize, name: impl Fn(usize) -> String) -> Vec<Frame> {
    let mut kept = Vec::new();
    for first in (0..).step_by(64) {
        let frames = Vec::from_iter((first..first + 64).map(|n| Frame::named(&name(n), size)));
        let outcomes = store.run(frames.iter().map(Frame::keep).collect());
        let before = kept.len();
        kept.extend(frames.into_iter().zip(outcomes).filter(|it| it.1.is_ok()).map(|it| it.0));
        if kept.len() == before {
            break;
        }
    }
    kept
}

#[test]
fn a_retired_runs_space_can_be_written_again_however_its_chunks_were_named() {
    type Naming = fn(usize) -> String;
    let namings: [(&str, Naming); 4] = [
        ("interleaved", |n| format!("{}/{n}", ["old", "kept", "kept2"][n % 3])),
        ("nested", |n| format!("{}/module{}/{n}", ["old", "kept"][n % 2], n % 3)),
        ("a directory each", |n| format!("{}/{n}/data", ["old", "kept"][n % 2])),
        ("hundreds at once", |n| format!("{}/{}/{n}", ["old", "kept"][n % 2], n % 300)),
    ];
    for (naming, name) in namings {
        for size in [1000, 30_000] {
            let store = small_store(&SimDisk::new(0));
            let frames = fill(&store, size, name);
            assert!(space(&store).is_full(), "{naming}");
            assert!((frames.len() * size) as u64 > CAPACITY * 6 / 10, "{naming}: {}", frames.len());
            one(&store, retire("old")).unwrap();
            assert!(!space(&store).is_full());

            let (old, kept): (Vec<_>, Vec<_>) =
                frames.iter().partition(|frame| frame.chunk.id.as_str().starts_with("old/"));
            let again = fill(&store, size, |n| format!("new/{n}")).len();
            assert!(again * 10 >= old.len() * 9, "{naming}, {size}: {again} of {}", old.len());
            old.iter().for_each(|frame| assert_eq!(frame.read(&store), Err(Failure::Missing)));
            kept.iter().for_each(|frame| assert_eq!(frame.read(&store), Ok(false)));
        }
    }
}

#[test]
fn large_chunks_among_small_ones_leave_no_segments_half_empty() {
    let store = small_store(&SimDisk::new(0));
    // These have too little padding for compaction to pack them later.
    let sizes = (0..).map(|n| (n, if n % 5 == 4 { 250_000 } else { 40_700 }));
    let is_kept = |&(n, size): &(usize, usize)| {
        one(&store, Frame::named(&format!("run/{n}"), size).keep()).is_ok()
    };
    let kept_bytes: usize = sizes.take_while(is_kept).map(|(_, size)| size).sum();
    assert!(kept_bytes as u64 > CAPACITY * 8 / 10, "{kept_bytes} of {CAPACITY}");
}

#[test]
fn retiring_a_run_costs_a_few_writes_and_its_files_are_overwritten_in_place() {
    let disk = SimDisk::new(0);
    let store = small_store(&disk);
    fill(&store, 1000, |n| format!("{}/{n}", ["old", "kept"][n % 2]));
    let segments =
        || Vec::from_iter(disk.list().unwrap().into_iter().filter(|it| it.starts_with("seg")));
    let (files, written) = (segments(), store.meter().bytes_written());
    one(&store, retire("old")).unwrap();
    assert!(store.meter().bytes_written() - written < CAPACITY / 50);

    store.run((0..100).map(|n| Frame::new(n, 30_000).keep()).collect());
    assert!(segments().iter().all(|name| files.contains(name)));
}

#[test]
fn the_voters_space_comes_before_chunks() {
    let (disk, config) = (SimDisk::new(0), small_config(CAPACITY));
    let (store, _) = Store::open(disk.shared(), config.clone()).unwrap();
    fill(&store, 30_000, |n| format!("old/{n}"));
    one(&store, retire("old")).unwrap();
    config.voter_space.set(CAPACITY / 4, CAPACITY / 4);
    assert!(space(&store).capacity_bytes <= CAPACITY / 2);
    assert!(audit(&disk).unwrap().bytes_on_disk <= CAPACITY / 2);
}

#[test]
fn an_empty_store_is_all_free_and_a_full_one_leaves_the_voter_only_its_reserve() {
    let config = small_config(CAPACITY);
    let (store, _) = Store::open(SimDisk::new(0).shared(), config.clone()).unwrap();
    config.voter_space.set(0, CAPACITY / 4);
    let empty = space(&store);
    assert_eq!(empty.free_bytes, empty.capacity_bytes);
    fill(&store, 30_000, |n| format!("old/{n}"));
    space(&store);
    let quota = config.voter_space.quota_bytes().unwrap();
    assert!((CAPACITY / 5 - CAPACITY / 8..CAPACITY / 3 - CAPACITY / 8).contains(&quota), "{quota}");
}

#[test]
fn a_small_store_beside_a_voter_still_holds_chunks_in_half_of_its_capacity() {
    let config = small_config(CAPACITY);
    let (store, _) = Store::open(SimDisk::new(0).shared(), config.clone()).unwrap();
    config.voter_space.set(0, 192 << 20);
    assert!(fill(&store, 30_000, |n| format!("run/{n}")).len() as u64 * 30_000 > CAPACITY / 2);
}

#[test]
fn mixed_segments_are_compacted_even_after_the_voter_has_taken_the_last_room() {
    let config = small_config(CAPACITY);
    let (store, _) = Store::open(SimDisk::new(0).shared(), config.clone()).unwrap();
    fill(&store, 1000, |n| format!("{}/{n}/data", ["old", "kept"][n % 2]));
    config.voter_space.set(CAPACITY / 8, 0);
    one(&store, retire("old")).unwrap();
    assert!(fill(&store, 30_000, |n| format!("new/{n}")).len() as u64 * 30_000 > CAPACITY / 4);
}

#[test]
fn a_chunk_larger_than_every_free_file_is_stored_after_one_refusal_at_most() {
    let store = small_store(&SimDisk::new(0));
    fill(&store, 30_000, |n| format!("old/{n}"));
    one(&store, retire("old")).unwrap();
    let large = Frame::new(1, 4_000_000);
    one(&store, large.keep()).or_else(|_| one(&store, large.keep())).unwrap();
}

#[test]
fn a_late_copy_of_a_retired_run_is_accounted_for() {
    let disk = SimDisk::new(0);
    let (store, _) = open(&disk);
    let late = Frame::named("old/late", 9000);
    one(&store, Frame::named("old/0", 9000).keep()).unwrap();
    one(&store, retire("old")).unwrap();
    one(&store, late.keep()).unwrap();
    (0..50).for_each(|n| drop(one(&store, Job::SaveIdentity(identity(n)))));
    one(&store, late.free()).unwrap();
    assert_eq!(audit(&disk).unwrap().bytes_on_disk, 0);
}

/// Runs come and go in a store that holds few of them, with single frees in between. Wherever the
/// power fails, every copy that was kept is there, and no freed one is.
#[test]
fn a_power_cut_during_recycling_or_compaction_loses_nothing() {
    for seed in 0..300 {
        let disk = SimDisk::new(seed);
        let config = StoreConfig { segment_bytes: 64 << 10, ..small_config(1 << 20) };
        let mut runs: VecDeque<(String, Vec<Frame>)> = VecDeque::new();
        let mut gone: Vec<Frame> = Vec::new();
        let mut written = 0;
        for life in 0..4 {
            let (store, _) = Store::open(disk.shared(), config.clone()).unwrap();
            one(&store, Job::SaveIdentity(identity(life))).unwrap();
            assert!(audit(&disk).unwrap().copies.iter().all(|copy| copy.sound));
            for frame in runs.iter().flat_map(|(_, frames)| frames) {
                assert_eq!(frame.read(&store), Ok(false), "seed {seed}");
            }
            gone.iter().for_each(|frame| assert_eq!(frame.read(&store), Err(Failure::Missing)));

            disk.lose_power_after(seed + u64::from(life) * 7);
            while disk.is_powered() {
                written += 1;
                let run = format!("run{written}");
                let name = |n: u64| format!("{run}/{}/{n}", n % (1 + seed % 12));
                let frames = Vec::from_iter((0..24).map(|n| Frame::named(&name(n), 5000)));
                let outcomes = store.run(frames.iter().map(Frame::keep).collect());
                let mut kept = Vec::from_iter(
                    frames
                        .into_iter()
                        .zip(outcomes)
                        .filter_map(|(frame, outcome)| outcome.ok().and(Some(frame))),
                );
                for frame in kept.split_off(kept.len() / 3) {
                    gone.extend(one(&store, frame.free()).ok().and(Some(frame)));
                }
                runs.push_back((run, kept));
                if runs.len() > 5 {
                    let (run, frames) = runs.pop_front().unwrap();
                    gone.extend(one(&store, retire(&run)).map_or(Vec::new(), |_| frames));
                }
            }
            disk.power_loss();
        }
    }
}

#[test]
fn a_store_that_refuses_frames_reports_no_free_space() {
    for size in [1_100_000, 1_400_000, 1_700_000] {
        let store = small_store(&SimDisk::new(0));
        fill(&store, size, |n| format!("old/{n}"));
        assert_eq!([space(&store).free_bytes, space(&store).free_bytes], [0, 0], "{size}");
        one(&store, retire("old")).unwrap();
        assert!(!space(&store).is_full(), "{size}");
    }
}

#[test]
fn a_store_with_no_capacity_keeps_a_retired_runs_files_for_the_next_run() {
    let disk = SimDisk::new(0);
    let (store, _) = open(&disk);
    let write = |run: u32| {
        store.run((0..100).map(|n| Frame::named(&format!("{run}/{n}"), 30_000).keep()).collect());
    };
    let segments =
        || Vec::from_iter(disk.list().unwrap().into_iter().filter(|it| it.starts_with("seg")));
    (0..3).for_each(write);
    let files = segments();
    for run in 0..5 {
        one(&store, retire(&run.to_string())).unwrap();
        write(run + 3);
        assert_eq!(segments(), files);
    }
}

/// Each directory has a segment open, and the room in any one of them is too little for the chunk.
#[test]
fn open_segments_are_packed_to_make_room_for_a_chunk_that_was_refused() {
    let store = Store::open(SimDisk::new(0).shared(), small_config(1 << 20)).unwrap().0;
    one(&store, Job::SaveIdentity(identity(0))).unwrap();
    let mut frames = Vec::from_iter((0..3).map(|n| Frame::named(&format!("large/{n}"), 150_000)));
    frames.extend((0..7).map(|run| Frame::named(&format!("{run}/0"), 3000)));
    frames.iter().for_each(|frame| drop(one(&store, frame.keep()).unwrap()));
    let last = Frame::named("large/3", 280_000);
    assert_eq!(one(&store, last.keep()), Err(Failure::Full));
    one(&store, last.keep()).unwrap();
    assert!(frames.iter().all(|frame| frame.read(&store).is_ok()));
}

/// `recover` may drop a retirement, and gives every disk a new incarnation.
#[test]
fn a_retirement_frees_nothing_that_a_later_incarnation_stores() {
    for restarts in 0..4 {
        let disk = SimDisk::new(0);
        let restart_if = |store, wanted: bool| match wanted {
            true => {
                disk.power_loss();
                open(&disk).0
            }
            false => store,
        };
        let (store, _) = open(&disk);
        one(&store, Job::SaveIdentity(identity(1))).unwrap();
        let [old, new] = ["scan/old", "scan/new"].map(|id| Frame::named(id, 1000));
        one(&store, old.keep()).unwrap();
        one(&store, retire("scan")).unwrap();

        let store = restart_if(store, restarts & 1 > 0);
        one(&store, Job::SaveIdentity(Identity { incarnation: 2, ..identity(2) })).unwrap();
        one(&store, new.keep()).unwrap();
        let store = restart_if(store, restarts & 2 > 0);
        one(&store, Job::SaveIdentity(Identity { incarnation: 2, ..identity(3) })).unwrap();
        one(&store, Job::Measure).unwrap();
        assert_eq!((old.read(&store), new.read(&store)), (Err(Failure::Missing), Ok(false)));
    }
}

#[test]
fn a_full_disk_spends_no_page_on_the_retirement_of_a_run_that_it_lacks() {
    let disk = SimDisk::new(0);
    let (store, _) = open(&disk);
    one(&store, Frame::named("no-run", 1000).keep()).unwrap();
    disk.set_full(true);
    (0..300).for_each(|n| assert_eq!(one(&store, retire(&format!("run{n}"))), Ok(Done::Saved)));
}

/// A full disk cannot save the checkpoint by which it forgets a name, and `recover` waits for it.
#[test]
fn a_full_disk_that_has_retired_a_run_takes_a_new_incarnation_and_frees_no_later_chunk() {
    for restarts in 0..8 {
        let disk = SimDisk::new(0);
        let restart_if = |store, wanted: bool| match wanted {
            true => {
                disk.power_loss();
                open(&disk).0
            }
            false => store,
        };
        let second = |session| Job::SaveIdentity(Identity { incarnation: 2, ..identity(session) });
        let (store, _) = open(&disk);
        one(&store, Job::SaveIdentity(identity(1))).unwrap();
        let [old, new, kept] = ["scan/old", "scan/new", "kept/0"].map(|id| Frame::named(id, 1000));
        [&old, &kept].into_iter().for_each(|frame| drop(one(&store, frame.keep()).unwrap()));
        one(&store, retire("scan")).unwrap();
        disk.set_full(true);

        let store = restart_if(store, restarts & 1 > 0);
        assert_eq!(one(&store, second(2)), Ok(Done::Saved), "restarts {restarts:b}");
        assert_eq!((old.read(&store), kept.read(&store)), (Err(Failure::Missing), Ok(false)));
        assert_eq!(one(&store, new.keep()), Err(Failure::Full));

        let store = restart_if(store, restarts & 2 > 0);
        one(&store, second(3)).unwrap();
        disk.set_full(false);
        one(&store, new.keep()).unwrap();
        let store = restart_if(store, restarts & 4 > 0);
        one(&store, second(4)).unwrap();
        one(&store, Job::Measure).unwrap();
        assert_eq!((old.read(&store), new.read(&store)), (Err(Failure::Missing), Ok(false)));
    }
}

/// Runs of skewed sizes come and go, so each file is sooner or later filled by a large one.
#[test]
fn space_and_descriptors_do_not_grow_with_a_stores_age() {
    let disk = SimDisk::new(0);
    let config = StoreConfig { segment_bytes: 8 << 20, ..config() };
    let (store, _) = Store::open(disk.shared(), config.clone()).unwrap();
    let mut runs: VecDeque<Vec<Frame>> = VecDeque::new();
    let segments = || disk.list().unwrap().into_iter().filter(|name| name.starts_with("seg"));
    for run in 0..120 {
        let frames = (0..if run % 7 == 0 { 20 } else { 2 }).map(|n| format!("{run}/{n}"));
        runs.push_back(frames.map(|id| Frame::named(&id, 100_000)).collect());
        store.run(runs[runs.len() - 1].iter().map(Frame::keep).collect());
        if run >= 10 {
            runs.pop_front();
            one(&store, retire(&(run - 10).to_string())).unwrap();
            // Its segment has been cut to size by now, and must grow again.
            runs[0].push(Frame::named(&format!("{}/late", run - 9), 1000));
            one(&store, runs[0][runs[0].len() - 1].keep()).unwrap();
        }
        runs.iter().for_each(|frames| assert_eq!(frames[0].read(&store), Ok(false)));
        (0..8).for_each(|_| _ = space(&store));
    }
    assert_eq!(segments().filter(|name| disk.is_open(name)).count(), 0);
    let live: u64 = runs.iter().flatten().map(|frame| u64::from(frame.chunk.size)).sum();
    let size = |name: String| disk.open_read_only(&name, Access::Direct).unwrap().size().unwrap();
    let taken: u64 = segments().map(size).sum();
    assert!(taken < live * 7 / 4, "{taken} bytes for {live}");
    disk.power_loss();
    let (store, _) = Store::open(disk.shared(), config).unwrap();
    runs.iter().flatten().for_each(|frame| assert_eq!(frame.read(&store), Ok(false)));
}
