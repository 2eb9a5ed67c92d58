//! Reading parts of copies.

use std::ops::Range;

use chunkcast_wire::Slice;

use crate::*;

const SEGMENT: &str = "segment-0000000000";
const SIZE: usize = 4_000_000;
/// A subtree of a chunk of that size, and a header.
pub const SHORT_READ_BYTES: u64 = (64 + 4) << 10;

impl Frame {
    /// Checks the bytes and their proof.
    pub fn read_range(&self, store: &Store, range: Range<u64>) -> Result<(), Failure> {
        let slice = Slice::covering(&self.chunk, &range);
        let Done::Read { bytes, .. } = one(store, Job::read(self.chunk.clone(), slice))? else {
            panic!("a read ends in bytes")
        };
        assert!(bytes.starts_with(&self.bytes[slice.bytes()]), "{slice:?}");
        assert!(slice.matches(self.chunk.digest, &bytes), "{slice:?}");
        Ok(())
    }

    /// What the disk reads for the first 4 kB.
    pub fn cost_of_a_range(&self, disk: &SimDisk, store: &Store) -> u64 {
        let before = disk.counters().bytes_read;
        self.read_range(store, 0..4000).unwrap();
        disk.counters().bytes_read - before
    }
}

fn stored(size: usize) -> (SimDisk, Store, Frame) {
    let (disk, frame) = (SimDisk::new(0), Frame::new(1, size));
    let (store, _) = open(&disk);
    one(&store, frame.keep()).unwrap();
    (disk, store, frame)
}

#[test]
fn any_range_of_a_copy_of_any_size_comes_with_its_proof() {
    for size in [0_u64, 1, 1024, 1025, 70_000, (256 << 10) - 1, 256 << 10, 1_000_001, 4 << 20] {
        let (_disk, store, frame) = stored(size as usize);
        let places = [0, 1, 1024, size / 3, size.saturating_sub(1025), size, u64::MAX];
        for (start, end) in places.iter().flat_map(|&start| places.map(|end| (start, end))) {
            assert_eq!(frame.read_range(&store, start..end), Ok(()));
        }
        one(&store, frame.free()).unwrap();
        assert_eq!(frame.read_range(&store, 0..1), Err(Failure::Missing));
    }
}

#[test]
fn the_first_range_of_a_copy_reads_one_subtree() {
    let (disk, store, frame) = stored(SIZE);
    assert!(frame.cost_of_a_range(&disk, &store) <= SHORT_READ_BYTES);
}

#[test]
fn compaction_keeps_the_subtrees() {
    let (disk, config) = (SimDisk::new(0), StoreConfig { segment_bytes: 4 << 20, ..config() });
    let (store, _) = Store::open(disk.shared(), config).unwrap();
    let frames = Vec::from_iter((0..20).map(|n| Frame::new(n, 300_000)));
    frames.iter().for_each(|frame| drop(one(&store, frame.keep()).unwrap()));
    frames[1..].iter().for_each(|frame| drop(one(&store, frame.free()).unwrap()));
    disk.flip_bit(SEGMENT, 4096, 0);
    assert!(frames[0].cost_of_a_range(&disk, &store) <= SHORT_READ_BYTES);
}

#[test]
fn a_copy_with_no_sound_subtrees_is_read_whole_only_once() {
    let (disk, store, frame) = stored(SIZE);
    assert!(disk.flip_bit(SEGMENT, 1000, 0));
    assert!(frame.cost_of_a_range(&disk, &store) >= SIZE as u64);
    assert!(frame.cost_of_a_range(&disk, &store) <= SHORT_READ_BYTES);
}

#[test]
fn damage_fails_the_ranges_near_it_and_no_others() {
    let (disk, store, frame) = stored(SIZE);
    assert!(disk.flip_bit(SEGMENT, 4096 + 2_001_000, 0));
    assert_eq!(frame.read_range(&store, 2_000_000..2_004_000), Err(Failure::Damaged));
    assert_eq!(frame.read_range(&store, 0..4000), Ok(()));
}
