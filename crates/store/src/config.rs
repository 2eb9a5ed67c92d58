use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex};
use std::thread::available_parallelism;

use chunkcast_disk::Disk;
use chunkcast_wire::{ClusterId, DiskClass, Release, ServerId, Version};

use crate::Neighbours;

#[derive(Clone, Debug)]
pub struct StoreConfig {
    pub cluster: ClusterId,
    pub server: ServerId,
    /// The space that the store may use. With `None`, only the file system limits it.
    pub capacity_bytes: Option<u64>,
    /// The server's other stores. Each has the same capacity, and gives up some for one that holds more.
    pub neighbours: Neighbours,
    /// The largest size to which a segment file grows. A store with little space uses smaller ones.
    pub segment_bytes: u32,
    /// Chunks are refused when less than this is free, which leaves room for notes and frees.
    pub reserve_bytes: u64,
    /// What a voter on the same disk needs.
    pub voter_space: VoterSpace,
    /// The index is checkpointed after so many changes. It bounds memory and restart time.
    pub checkpoint_changes: usize,
    pub index_memory_bytes: u64,
    /// How many threads of [`crate::Workers`] may hash and write at once, each to its own segment.
    pub write_lanes: usize,
    /// The descriptors that the store may use. It keeps half of them for writing, and an eighth for reading.
    pub open_files: usize,
    /// Whether to work the disk as a hard one. With `None`, the disk is asked.
    pub is_hard: Option<bool>,
    pub pulse: Pulse,
}

impl StoreConfig {
    pub fn new(cluster: ClusterId, server: ServerId) -> StoreConfig {
        StoreConfig {
            cluster,
            server,
            capacity_bytes: None,
            neighbours: Neighbours::none(),
            segment_bytes: 256 << 20,
            reserve_bytes: 128 << 20,
            voter_space: VoterSpace::default(),
            checkpoint_changes: 16_384,
            index_memory_bytes: 32 << 20,
            write_lanes: write_lanes_for(available_parallelism().map_or(1, usize::from)),
            open_files: 512,
            is_hard: None,
            pulse: Pulse::default(),
        }
    }

    pub(crate) fn class_of(&self, disk: &dyn Disk) -> DiskClass {
        let is_hard = self.is_hard.unwrap_or_else(|| disk.is_hard());
        if is_hard { DiskClass::Hard } else { DiskClass::Flash }
    }
}

/// A lane hashes and writes 1 to 4 GB/s, so a disk has one for every four cores.
pub fn write_lanes_for(cores: usize) -> usize {
    (cores / 4).clamp(3, 16)
}

/// The same for the threads that read and verify.
pub fn read_lanes_for(cores: usize) -> usize {
    write_lanes_for(cores).max(4)
}

/// Shows that work whose length grows with the disk, such as opening the store, is not hung. Clones
/// share it.
#[derive(Clone, Debug, Default)]
pub struct Pulse(Arc<AtomicBool>);

impl Pulse {
    pub fn beat(&self) {
        self.0.store(true, Relaxed);
    }

    /// Whether the work has advanced since the last call.
    pub fn take(&self) -> bool {
        self.0.swap(false, Relaxed)
    }
}

/// The space of a voter that shares the store's disk. It comes before chunks, so that runs can
/// always be retired. Clones share the figures, which may change while the store runs.
#[derive(Clone, Debug, Default)]
pub struct VoterSpace {
    used_bytes: Arc<AtomicU64>,
    reserve_bytes: Arc<AtomicU64>,
    quota_bytes: Arc<Mutex<Option<u64>>>,
}

impl VoterSpace {
    /// Chunks leave `reserve_bytes` more of the file system free. Both figures count against
    /// [`StoreConfig::capacity_bytes`], the reserve only in part if that is small.
    pub fn set(&self, used_bytes: u64, reserve_bytes: u64) {
        self.used_bytes.store(used_bytes, Relaxed);
        self.reserve_bytes.store(reserve_bytes, Relaxed);
    }

    pub fn used_bytes(&self) -> u64 {
        self.used_bytes.load(Relaxed)
    }

    pub fn reserve_bytes(&self) -> u64 {
        self.reserve_bytes.load(Relaxed)
    }

    /// The most that the voter's folder may take and stay safely within [`StoreConfig::capacity_bytes`],
    /// as of the store's last measurement. `None` if only the file system limits it.
    pub fn quota_bytes(&self) -> Option<u64> {
        *crate::lock(&self.quota_bytes)
    }

    pub(crate) fn set_quota(&self, bytes: Option<u64>) {
        *crate::lock(&self.quota_bytes) = bytes;
    }
}

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("the data folder is of cluster {found}, not {wanted}; use another folder or empty it")]
    OtherCluster { found: ClusterId, wanted: ClusterId },
    #[error("the data folder is {found}'s, not {wanted}'s; correct the ID or use another folder")]
    OtherServer { found: ServerId, wanted: ServerId },
    #[error("the data folder has format {0}, which this build cannot read; run a newer chunkcast")]
    UnknownVersion(u32),
    #[error(
        "the cluster was upgraded to version {version}, which release {} does not support; start release {release} again",
        Release::own()
    )]
    LaterVersion { version: Version, release: Release },
    #[error(
        "the data folder is damaged ({0}); nothing was deleted; restore it, or empty it and the cluster rebuilds its copies"
    )]
    Damaged(&'static str),
    #[error("the data folder cannot be used ({0}); check the disk and its free space")]
    Io(#[from] io::Error),
}

/// Counts what a store has written since it was opened. Clones share the count.
#[derive(Clone, Debug, Default)]
pub struct Meter(Arc<AtomicU64>);

impl Meter {
    /// To segments and the journal, padding included.
    pub fn bytes_written(&self) -> u64 {
        self.0.load(Relaxed)
    }

    pub(crate) fn add(&self, bytes: u64) {
        self.0.fetch_add(bytes, Relaxed);
    }
}
