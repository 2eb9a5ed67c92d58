use std::collections::BTreeSet;

use super::*;
use crate::{Aligned, BLOCK_BYTES};

fn first_bytes(disk: &SimDisk) -> Vec<u8> {
    let file = disk.open("f", Access::Buffered).unwrap();
    let mut bytes = vec![0; file.size().unwrap() as usize];
    file.read_at(0, &mut bytes).unwrap();
    bytes.into_iter().step_by(BLOCK_BYTES).collect()
}

/// Three synced blocks of ones, the last two overwritten with unsynced twos.
fn half_synced(seed: u64) -> (SimDisk, Arc<dyn File>) {
    let disk = SimDisk::new(seed);
    let file = disk.open("f", Access::Buffered).unwrap();
    file.write_at(0, &[&[1; 3 * BLOCK_BYTES]]).unwrap();
    file.sync().unwrap();
    disk.sync_names().unwrap();
    file.write_at(BLOCK_BYTES as u64, &[&[2; 2 * BLOCK_BYTES]]).unwrap();
    (disk, file)
}

#[test]
fn a_power_loss_tears_unsynced_blocks_every_way_and_no_others() {
    let outcome = |seed| {
        let (disk, _) = half_synced(seed);
        disk.power_loss();
        first_bytes(&disk)
    };
    let seen: BTreeSet<_> = (0..200).map(outcome).collect();
    assert_eq!(Vec::from_iter(seen), [[1, 1, 1], [1, 1, 2], [1, 2, 1], [1, 2, 2]]);
    assert!((0..50).all(|seed| outcome(seed) == outcome(seed)));
}

#[test]
fn a_kill_leaves_writes_visible_but_unsynced() {
    let (disk, file) = half_synced(0);
    disk.kill();
    assert!(file.sync().is_err());
    assert_eq!(first_bytes(&disk), [1, 2, 2]);
    disk.drop_unsynced();
    assert_eq!(first_bytes(&disk), [1, 1, 1]);
}

#[test]
fn a_retried_sync_does_not_cover_what_a_failed_one_dropped() {
    let (disk, file) = half_synced(0);
    disk.fail_next_sync();
    assert!(file.sync().is_err());
    file.write_at(BLOCK_BYTES as u64, &[&[3]]).unwrap();
    file.sync().unwrap();
    disk.drop_unsynced();
    assert_eq!(first_bytes(&disk), [1, 3, 1]);
}

#[test]
fn names_are_durable_only_once_synced() {
    let (disk, _) = half_synced(0);
    disk.rename("f", "g").unwrap();
    disk.open("h", Access::Buffered).unwrap().sync().unwrap();
    disk.drop_unsynced();
    assert_eq!(disk.list().unwrap(), ["f"]);
}

#[test]
fn a_scheduled_power_loss_lasts_until_revived() {
    let (disk, file) = half_synced(0);
    disk.lose_power_after(1);
    file.sync().unwrap();
    assert!(file.sync().is_err() && disk.list().is_err());
    disk.revive();
    assert_eq!(first_bytes(&disk), [1, 2, 2]);
}

#[test]
fn a_snapshot_brings_back_files_and_tables() {
    let (disk, file) = half_synced(0);
    let snapshot = disk.snapshot();
    file.write_at(0, &[&[0; 3 * BLOCK_BYTES]]).unwrap();
    disk.table("t", 0).unwrap().commit(vec![(vec![1], Some(vec![2]))]).unwrap();
    disk.restore(&snapshot);
    assert_eq!(first_bytes(&disk), [1, 2, 2]);
    assert_eq!(disk.table("t", 0).unwrap().get(&[1]).unwrap(), None);
}

#[test]
fn a_full_disk_takes_writes_only_to_allocated_space() {
    let (disk, file) = half_synced(0);
    disk.set_full(true);
    file.write_at(0, &[&[5]]).unwrap();
    assert_eq!(file.allocate(4 * 4096).unwrap_err().kind(), io::ErrorKind::StorageFull);
    disk.set_full(false);
    file.allocate(4 * 4096).unwrap();
}

#[test]
fn direct_files_refuse_unaligned_calls() {
    let file = SimDisk::new(0).open("f", Access::Direct).unwrap();
    let blocks = Aligned::zeroed(2 * BLOCK_BYTES);
    file.write_at(0, &[&blocks]).unwrap();
    assert!(file.write_at(1, &[&blocks]).is_err());
    assert!(file.write_at(0, &[&blocks[1..=BLOCK_BYTES]]).is_err());
}
