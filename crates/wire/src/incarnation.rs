//! The counters that tell one life of a server or a disk from another.

use serde::{Deserialize, Serialize};

/// Counts a server's registrations. Only claims of its newest session count.
pub type Session = u32;

/// Names one unbroken history of one of a server's disks. A wiped or rolled back disk starts a new
/// incarnation, which holds nothing until it claims it.
pub type Incarnation = u32;

/// The most disks that one server can have.
pub const MAX_DISKS: usize = 64;
/// The most that it could have up to version 0.2.0.
pub const FEW_DISKS: usize = 16;

/// A disk's place in its server's configuration. It holds for one session.
pub type DiskNumber = u8;

/// The incarnation of each of a server's disks, by number. 0 is no disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Incarnations(#[serde(with = "crate::by_disk")] pub [Incarnation; MAX_DISKS]);

impl Default for Incarnations {
    fn default() -> Incarnations {
        Incarnations([0; MAX_DISKS])
    }
}

impl Incarnations {
    /// Of a server with a single disk.
    pub fn one(incarnation: Incarnation) -> Incarnations {
        Incarnations(std::array::from_fn(|disk| if disk == 0 { incarnation } else { 0 }))
    }

    /// Of the first disk, which also holds the voter's folder.
    pub fn first(&self) -> Incarnation {
        self.0[0]
    }

    pub fn of(&self, disk: DiskNumber) -> Option<Incarnation> {
        self.0.get(usize::from(disk)).copied().filter(|&incarnation| incarnation != 0)
    }

    pub fn contains(&self, incarnation: Incarnation) -> bool {
        incarnation != 0 && self.0.contains(&incarnation)
    }

    pub fn is_empty(&self) -> bool {
        *self == Incarnations::default()
    }
}

/// How far a disk's history has come. It only grows, and is durable before a claim carries it, so
/// a disk that shows a lower mark than the log has seen is an old copy.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Mark {
    pub session: Session,
    /// A count, or in a store's marks [that and a checksum](Mark::new).
    pub writes: u64,
}

/// A mark for each of a server's disks, by number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Marks(#[serde(with = "crate::by_disk")] pub [Mark; MAX_DISKS]);

impl Default for Marks {
    fn default() -> Marks {
        Marks([Mark::default(); MAX_DISKS])
    }
}

/// Marks from before checksums lack this bit, and are plain counts.
const HAS_CHECKSUM: u64 = 1 << 55;

impl Mark {
    /// Two histories of a disk can be equally long. The checksum of the last page tells them apart.
    /// A mark with none is the greatest of its length.
    pub fn new(session: Session, pages: u64, checksum: Option<u16>) -> Mark {
        let last = u64::from(checksum.unwrap_or(u16::MAX));
        Mark { session, writes: if pages == 0 { 0 } else { HAS_CHECKSUM | pages << 16 | last } }
    }

    /// The length of the disk's journal.
    pub fn pages(self) -> u64 {
        if self.writes & HAS_CHECKSUM == 0 {
            self.writes
        } else {
            (self.writes ^ HAS_CHECKSUM) >> 16
        }
    }

    pub fn checksum(self) -> Option<u16> {
        Some(self.writes as u16).filter(|&it| self.writes & HAS_CHECKSUM != 0 && it != u16::MAX)
    }
}
