//! What the servers say of themselves, which the leader cannot know.

use std::collections::BTreeMap;

use chunkcast_wire::{Advance, DiskClass, Release, ServerId, Vitals};

use super::pace::Pace;
use crate::words::some_of;

/// What the servers themselves have shown.
#[derive(Default)]
pub struct Probed {
    /// Between servers that are up, or between them and this machine.
    pub network_faults: Vec<String>,
    pub failed_disks: FailedDisks,
    pub scrubs: BTreeMap<ServerId, Advance>,
    pub releases: BTreeMap<ServerId, Release>,
    pub vitals: BTreeMap<ServerId, Vitals>,
    /// Empty until the voters have been asked too.
    pub pace: Pace,
    /// All findings, with their remedies.
    pub notes: Vec<String>,
}

impl Probed {
    pub fn of(vitals: &BTreeMap<ServerId, Vitals>) -> Probed {
        let scrubs = vitals.iter().filter_map(|(&server, it)| Some((server, it.scrub?))).collect();
        let releases = vitals.iter().map(|(&server, it)| (server, it.release)).collect();
        let failed_disks = FailedDisks::new(vitals.values());
        Probed { failed_disks, scrubs, releases, vitals: vitals.clone(), ..Probed::default() }
    }

    pub fn has_a_stalled_disk(&self) -> bool {
        self.vitals.values().any(|it| it.recent.slowest_disk.is_some_and(|it| it.is_stalled()))
    }

    /// The class of the disks that take the server's new chunks, if it has answered.
    pub fn writes_to(&self, server: ServerId) -> Option<DiskClass> {
        Some(self.vitals.get(&server)?.recent.disk_class)
    }
}

/// How many disks each server has lost, by its own word.
#[derive(Default, PartialEq)]
pub struct FailedDisks(BTreeMap<ServerId, u64>);

impl FailedDisks {
    pub fn new<'a>(vitals: impl IntoIterator<Item = &'a Vitals>) -> FailedDisks {
        let struck = vitals.into_iter().filter(|it| it.failed_disks > 0);
        FailedDisks(struck.map(|it| (it.server, it.failed_disks)).collect())
    }

    pub fn of(&self, server: ServerId) -> u64 {
        self.0.get(&server).copied().unwrap_or(0)
    }

    pub fn total(&self) -> u64 {
        self.0.values().copied().fold(0, u64::saturating_add)
    }

    /// Such as `2 failed, on server:1, server:4`.
    pub fn describe(&self) -> Option<String> {
        Some(format!("{} failed, on {}", self.total(), some_of(self.0.keys())?))
    }
}
