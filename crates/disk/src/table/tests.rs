//! The tree on a simulated disk, against a map in memory.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::tree::Tree;
use crate::sim::SimDisk;
use crate::{Changes, Disk, KeyRange, View, prefix_range};

/// Small, so that a few thousand rows make many files and merges of many steps.
const FILE_BYTES: u64 = 32 << 10;

type Model = BTreeMap<Vec<u8>, Vec<u8>>;

fn create(seed: u64) -> (SimDisk, Tree) {
    let disk = SimDisk::new(seed);
    Tree::create(&disk).unwrap();
    let tree = open(&disk);
    (disk, tree)
}

fn open(disk: &SimDisk) -> Tree {
    Tree::open(disk.shared(), 0, FILE_BYTES).unwrap()
}

fn key(run: u32, index: u32) -> Vec<u8> {
    format!("{}/{}/{index:06}", run / 4, run % 4).into_bytes()
}

fn rows(run: u32, indexes: std::ops::Range<u32>) -> Changes {
    indexes.map(|index| (key(run, index), Some(vec![index as u8; 47]))).collect()
}

fn scan(view: &dyn View, from: &[u8], until: Option<&[u8]>) -> std::io::Result<Model> {
    let mut found = Model::new();
    view.scan_range(from, until, &mut |key, value| {
        assert!(found.last_key_value().is_none_or(|(last, _)| &last[..] < key));
        found.insert(key.to_vec(), value.to_vec());
        ControlFlow::Continue(())
    })?;
    Ok(found)
}

fn contents(tree: &Tree) -> Model {
    scan(&tree.snapshot(), &[], None).unwrap()
}

fn settle(tree: &Tree) {
    while tree.compact().unwrap() | tree.remove_unused_files().unwrap() {}
}

fn draw_key(rng: &mut SmallRng) -> Vec<u8> {
    key(rng.random_range(0..16), rng.random_range(0..600))
}

fn draw_commit(rng: &mut SmallRng) -> (Vec<KeyRange>, Changes) {
    let cleared = match rng.random_range(0..16) {
        0 => vec![prefix_range(&draw_key(rng)[..2])],
        1 | 2 => vec![prefix_range(&draw_key(rng)[..4]), prefix_range(&draw_key(rng)[..9])],
        3 => vec![draw_key(rng)..draw_key(rng)],
        _ => vec![],
    };
    if rng.random_ratio(1, 4) {
        let first = rng.random_range(0..400);
        return (cleared, rows(rng.random_range(0..16), first..first + 200));
    }
    let count = rng.random_range(0..300);
    let mut change = |_| {
        let len = if rng.random_ratio(1, 200) { 9000 } else { rng.random_range(0..60) };
        (draw_key(rng), rng.random_ratio(4, 5).then(|| vec![rng.random(); len]))
    };
    (cleared, (0..count).map(&mut change).collect())
}

fn after(model: &Model, cleared: &[KeyRange], changes: &Changes) -> Model {
    let mut model = model.clone();
    model.retain(|key, _| !cleared.iter().any(|range| range.contains(key)));
    for (key, value) in changes.clone() {
        match value {
            Some(value) => model.insert(key, value),
            None => model.remove(&key),
        };
    }
    model
}

#[test]
fn it_agrees_with_a_map_while_commits_overtake_compactions() {
    for seed in 0..8 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let (_disk, tree) = create(seed);
        let mut model = Model::new();
        let mut frozen = (tree.snapshot(), model.clone());
        for round in 0..120 {
            let step = tree.begin_step();
            for _ in 0..rng.random_range(0..3) {
                let (cleared, changes) = draw_commit(rng);
                model = after(&model, &cleared, &changes);
                tree.commit(&cleared, changes).unwrap();
            }
            step.into_iter().for_each(|step| tree.finish_step(step).unwrap());
            tree.remove_unused_files().unwrap();

            assert!(contents(&tree) == model, "seed {seed}, round {round}");
            for key in (0..20).map(|_| draw_key(rng)) {
                assert_eq!(tree.snapshot().get(&key).unwrap().as_ref(), model.get(&key));
            }
            let (from, until) = (draw_key(rng), draw_key(rng));
            let expected = model.iter().filter(|(key, _)| (&from..&until).contains(key));
            assert!(scan(&tree.snapshot(), &from, Some(&until)).unwrap().iter().eq(expected));
            if round % 30 == 29 {
                assert!(scan(&frozen.0, &[], None).unwrap() == frozen.1, "seed {seed}");
                frozen = (tree.snapshot(), model.clone());
            }
        }
    }
}

#[test]
fn a_commit_is_atomic_and_durable_through_crashes_and_failed_calls() {
    for seed in 0..12 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let (disk, mut tree) = create(seed);
        let mut model = Model::new();
        for round in 0..40 {
            match rng.random_range(0..3) {
                0 => disk.lose_power_after(rng.random_range(0..60)),
                1 => disk.kill_after(rng.random_range(0..60)),
                _ => disk.set_error_chance(0.02),
            }
            // A commit that failed may have happened, until a later one succeeds.
            let mut in_doubt = Vec::new();
            for _ in 0..4 {
                let (cleared, changes) = draw_commit(rng);
                let next = after(&model, &cleared, &changes);
                match tree.commit(&cleared, changes) {
                    Ok(()) => (model, in_doubt) = (next, Vec::new()),
                    Err(_) => in_doubt.push(next),
                }
                let _ = (tree.compact(), tree.remove_unused_files());
            }
            disk.set_error_chance(0.0);
            disk.revive();
            if rng.random() {
                // A process that lives only long enough to remove files.
                disk.kill();
                while open(&disk).remove_unused_files().unwrap() {}
            }
            disk.power_loss();
            tree = open(&disk);
            let found = contents(&tree);
            assert!(found == model || in_doubt.contains(&found), "seed {seed}, round {round}");
            model = found;
        }
    }
}

#[test]
fn clearing_a_range_touches_few_bytes_leaves_nothing_to_walk_and_frees_its_space() {
    let (disk, tree) = create(1);
    for batch in 0..50 {
        let interleaved = (0..8).flat_map(|run| rows(run, batch * 200..(batch + 1) * 200));
        tree.commit(&[], interleaved.collect()).unwrap();
        settle(&tree);
    }
    tree.commit(&[], rows(9, 0..10)).unwrap();
    let (full, before) = (disk.used_bytes(), disk.counters());
    tree.commit(&[prefix_range(b"0/"), prefix_range(b"1/")], Changes::new()).unwrap();
    assert_eq!(contents(&tree).len(), 10);
    let after = disk.counters();
    let touched = after.bytes_read + after.bytes_written - before.bytes_read - before.bytes_written;
    assert!(full > 4_000_000 && touched < 40_000, "{full} {touched}");
    settle(&tree);
    disk.sync_names().unwrap();
    assert!(disk.used_bytes() < 20_000 && tree.used_bytes() < 2000);
}

#[test]
fn runs_that_come_and_go_for_ever_leave_neither_files_nor_slices_behind() {
    let (disk, tree) = create(2);
    let prefix = |run: u32| format!("{:08x}/", run.wrapping_mul(0x9e37_79b9));
    for run in 0..1500u32 {
        let key = |index| format!("{}{index:04}", prefix(run)).into_bytes();
        let changes = (0..20).map(|index| (key(index), Some(vec![0; 47]))).collect();
        let retired = run.checked_sub(200).map(|old| prefix_range(prefix(old).as_bytes()));
        tree.commit(retired.as_slice(), changes).unwrap();
        settle(&tree);
        let slices = tree.version().slices().count();
        assert!(disk.used_bytes() < 700_000 && slices < 250, "run {run}: {slices} slices");
    }
    assert_eq!(contents(&tree).len(), 200 * 20);
}

#[test]
fn rows_that_arrive_in_order_are_written_once() {
    let (disk, tree) = create(3);
    for batch in 0..20 {
        tree.commit(&[], rows(0, batch * 500..(batch + 1) * 500)).unwrap();
        assert!(!tree.compact().unwrap());
    }
    assert!(tree.tier_count() == 1 && disk.counters().bytes_written < tree.used_bytes() * 11 / 10);
}

#[test]
fn a_flipped_bit_or_a_missing_file_is_an_error_and_never_a_wrong_answer() {
    let (disk, tree) = create(4);
    tree.commit(&[], rows(0, 0..400)).unwrap();
    let read_all = || scan(&Tree::open(disk.shared(), 0, FILE_BYTES)?.snapshot(), &[], None);
    for name in disk.list().unwrap() {
        for offset in (0..).step_by(29).take_while(|&offset| disk.flip_bit(&name, offset, 3)) {
            assert_eq!(read_all().unwrap_err().kind(), std::io::ErrorKind::InvalidData);
            disk.flip_bit(&name, offset, 3);
        }
        disk.rename(&name, "aside").unwrap();
        assert_eq!(read_all().unwrap_err().kind(), std::io::ErrorKind::InvalidData);
        disk.rename("aside", &name).unwrap();
    }
    assert_eq!(read_all().unwrap().len(), 400);
}
