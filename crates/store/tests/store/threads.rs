use std::sync::{Arc, mpsc};

use chunkcast_disk::RealDisk;
use chunkcast_store::{Workers, audit, rot};

use crate::*;

#[test]
fn workers_fill_a_real_folder_that_can_rot_under_them() {
    let folder = tempfile::tempdir().unwrap();
    let (store, _) = Store::open(Arc::new(RealDisk::open(&folder).unwrap()), config()).unwrap();
    let (sender, outcomes) = mpsc::channel();
    let workers =
        Workers::spawn(store, move |tag, outcome| sender.send((tag, outcome)).unwrap()).unwrap();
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
