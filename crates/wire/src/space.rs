//! How much room a disk, a server or a cluster has for chunks.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// What kind of drive a store has found beneath it. Ingest goes to the lowest class that has room.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum DiskClass {
    #[default]
    Flash,
    Hard,
}

impl DiskClass {
    /// For how long such a disk gathers writes for one sync, when it is saturated.
    pub const fn cycle(self) -> Duration {
        match self {
            DiskClass::Flash => Duration::ZERO,
            DiskClass::Hard => crate::timeouts::HARD_DISK_CYCLE,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Space {
    /// What chunks may take in all, after the reserves of the store and of a voter beside it.
    pub capacity_bytes: u64,
    /// What new chunks could take, with the space that is still being reclaimed. 0 is full.
    pub free_bytes: u64,
    /// How fast chunks have been taking space lately. It is negative if they have been freeing it.
    pub filling_bytes_per_s: i64,
}

impl Space {
    pub fn is_full(&self) -> bool {
        self.free_bytes == 0
    }

    /// From 0 to 1.
    pub fn free_share(&self) -> f64 {
        self.free_bytes as f64 / self.capacity_bytes.max(self.free_bytes).max(1) as f64
    }

    /// As it would be with so many more bytes of chunks.
    pub fn with_more(self, bytes: u64) -> Space {
        Space { free_bytes: self.free_bytes.saturating_sub(bytes), ..self }
    }

    /// Until it is full at the present rate. `None` if it is not filling.
    pub fn time_left(&self) -> Option<Duration> {
        let rate = u64::try_from(self.filling_bytes_per_s).ok().filter(|rate| *rate > 0)?;
        Some(Duration::from_secs(self.free_bytes / rate))
    }
}

impl std::iter::Sum for Space {
    fn sum<I: Iterator<Item = Space>>(parts: I) -> Space {
        parts.fold(Space::default(), |sum, part| Space {
            capacity_bytes: sum.capacity_bytes.saturating_add(part.capacity_bytes),
            free_bytes: sum.free_bytes.saturating_add(part.free_bytes),
            filling_bytes_per_s: sum.filling_bytes_per_s.saturating_add(part.filling_bytes_per_s),
        })
    }
}
