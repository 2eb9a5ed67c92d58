use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Barrier, mpsc};
use std::time::Duration;

use chunkcast_disk::RealDisk;
use chunkcast_store::{SEGMENT_PREFIX, Workers, audit, rot};

use crate::hooked::Hooked;
use crate::*;

#[test]
fn workers_fill_a_real_folder_that_can_rot_under_them() {
    let folder = tempfile::tempdir().unwrap();
    let (store, _) = Store::open(Arc::new(RealDisk::open(&folder).unwrap()), config()).unwrap();
    let (sender, outcomes) = mpsc::channel();
    let workers = Workers::spawn(store, move |tag, outcome| sender.send((tag, outcome)).unwrap());
    let frames =
        Vec::from_iter((0..200).map(|n| Frame::new(n, [8000, 1, 300_001][n as usize % 3])));
    (0..).zip(&frames).for_each(|(tag, frame)| workers.submit(tag, frame.keep()));
    for (tag, outcome) in outcomes.iter().take(2 * frames.len()) {
        if let Done::Kept { .. } = outcome.unwrap() {
            workers.submit(tag, frames[tag as usize].note(1));
        }
    }
    let hit = rot(&RealDisk::trespass(&folder).unwrap(), 1).unwrap();
    drop(workers);

    let copies = audit(&RealDisk::open(&folder).unwrap()).unwrap().copies;
    assert_eq!((copies.len(), hit.len()), (200, 20));
    assert!(copies.iter().all(|c| c.noted.is_some() && c.sound != hit.contains(&c.chunk)));
}

#[test]
fn a_read_that_races_compaction_and_overwriting_always_finds_its_copy() {
    let config = StoreConfig { capacity_bytes: Some(8 << 20), ..config() };
    let (store, _) = Store::open(SimDisk::new(0).shared(), config).unwrap();
    let (survivor, others) = (Frame::new(0, 9000), [1, 2].map(|n| Frame::new(n, 100_000)));
    one(&store, survivor.keep()).unwrap();
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for _ in 0..1000 {
                assert!(
                    store.run(others.iter().map(Frame::keep).collect()).iter().all(Result::is_ok)
                );
                store.run(others.iter().map(Frame::free).collect());
            }
        });
        while !writer.is_finished() {
            assert_eq!(survivor.read(&store), Ok(false));
            let Ok(Done::Listed(copies)) = one(&store, Job::List { after: None, limit: 1 }) else {
                panic!("no list");
            };
            assert_eq!(copies[0].chunk, survivor.chunk);
        }
    });
}

#[test]
fn a_read_that_races_a_free_never_reports_damage() {
    let (store, _) = open(&SimDisk::new(0));
    let frame = Frame::new(1, 270_000);
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for _ in 0..1000 {
                one(&store, frame.keep()).unwrap();
                one(&store, frame.free()).unwrap();
            }
        });
        while !writer.is_finished() {
            assert_ne!(frame.read(&store), Err(Failure::Damaged));
        }
    });
}

#[test]
fn a_small_chunk_is_kept_while_large_ones_hold_every_lane() {
    let (gate, is_first) = (Arc::new(Barrier::new(2)), AtomicBool::new(true));
    let disk = Hooked(SimDisk::new(0), {
        let gate = gate.clone();
        move |name: &str| {
            if name.starts_with(SEGMENT_PREFIX) && is_first.swap(false, SeqCst) {
                gate.wait();
                gate.wait();
            }
            Ok(())
        }
    });
    let (store, _) =
        Store::open(Arc::new(disk), StoreConfig { write_lanes: 1, ..config() }).unwrap();
    let (sender, outcomes) = mpsc::channel();
    let workers = Workers::spawn(store, move |tag, it| sender.send((tag, it.is_ok())).unwrap());
    workers.submit(0, Frame::new(0, 300_000).keep());
    gate.wait();
    workers.submit(1, Frame::new(1, 4000).keep());
    let first = outcomes.recv_timeout(Duration::from_secs(20));
    gate.wait();
    assert_eq!([first.ok(), outcomes.recv().ok()], [Some((1, true)), Some((0, true))]);
}
