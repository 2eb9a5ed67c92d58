//! What a server tells an operator about itself. No protocol depends on any of it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Advance, Equipment, Refusal, Release, ServerId, Session, Space};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vitals {
    pub server: ServerId,
    pub release: Release,
    /// The session that this process has on all its disks.
    pub session: Option<Session>,
    /// What a new write would be told.
    pub refusal: Option<Refusal>,
    /// It was fenced or lost a disk, and has not yet verified and claimed all its copies again.
    pub catching_up: bool,
    pub leader_term: Option<u64>,
    pub has_seat: bool,
    pub voter: VoterState,
    /// Whether it has ever heard from a leader, before or since its last start.
    pub knows_founding: bool,
    /// `None` in the moment before its disks are first measured.
    pub space: Option<Space>,
    pub working_disks: u64,
    /// Those that its file names, and that are out of use.
    pub failed_disks: u64,
    pub equipment: Equipment,
    /// The most that chunks on their way in may take.
    pub write_memory_bytes: u64,
    /// The receive buffer that its datagram socket really has.
    pub socket_bytes: u64,
    /// Memory taken by chunks that are arriving or waiting for the disk.
    pub held_bytes: u64,
    pub copies_in_progress: u64,
    pub damage_found: u64,
    /// The walk that is verifying its copies, in bytes. What is left is an estimate.
    pub scrub: Option<Advance>,
    /// Chunk bytes handed to readers and to rebuilding servers, since the server started.
    pub served_bytes: u64,
    pub ingest: Ingest,
    pub recent: crate::Recent,
}

/// What has become of the voter in a server's process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum VoterState {
    /// Its folder holds no voter, which is right for most servers.
    #[default]
    Absent,
    Running,
    /// The server's user may not use the voter's files.
    Forbidden,
    Failed,
    /// Its folder is corrupt or unreadable, so it counts as an empty one until its seat is replaced.
    Damaged,
    /// The process is out of descriptors or memory. The voter starts again when that passes.
    InShortage,
}

/// Counts since the server started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ingest {
    /// Received in full as a keeper.
    pub kept_bytes: u64,
    pub pieces: u64,
    /// Those of the pieces that were sent again, for this server or another of the group.
    pub repairs: u64,
    pub nacks: u64,
    /// From a chunk's last piece until it is verified and fsynced.
    pub until_stored: Waits,
    /// From its last piece until the log's verdict is noted.
    pub until_decided: Waits,
}

/// A server counts for so many beamlines apart, in the order in which it meets them.
pub const MAX_COUNTED_BEAMLINES: usize = 128;
/// It counts further ones under this name, with keys that have no limits and with other servers.
pub const OTHER_BEAMLINES: &str = "(other)";

/// What one beamline's keys have done at a server since it started.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BeamlineVitals {
    pub name: String,
    pub kept_chunks: u64,
    pub kept_bytes: u64,
    pub served_bytes: u64,
    /// Offers and chunks that a key's limits, a seal or a quota did not allow.
    pub refused: u64,
    pub until_decided: Waits,
}

/// A histogram.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waits {
    /// By the first bound that the wait does not exceed. The last has no bound.
    pub counts: [u64; Waits::BOUNDS_MS.len() + 1],
    pub sum_us: u64,
}

impl Waits {
    pub const BOUNDS_MS: [u64; 12] = [1, 2, 5, 10, 20, 50, 100, 200, 500, 1000, 2000, 5000];

    pub fn record(&mut self, wait: Duration) {
        let micros = wait.as_micros() as u64;
        self.counts[Self::BOUNDS_MS.partition_point(|&ms| ms * 1000 < micros)] += 1;
        self.sum_us += micros;
    }

    pub fn count(&self) -> u64 {
        self.counts.iter().sum()
    }

    /// Adds what was recorded between `before` and `after`.
    pub fn add_change(&mut self, before: &Waits, after: &Waits) {
        for (n, count) in self.counts.iter_mut().enumerate() {
            *count += after.counts[n].saturating_sub(before.counts[n]);
        }
        self.sum_us += after.sum_us.saturating_sub(before.sum_us);
    }

    /// An estimate, which takes each bucket to be evenly filled. It stops at the last bound.
    pub fn quantile_ms(&self, fraction: f64) -> Option<f64> {
        let (mut rank, mut low) = (self.count() as f64 * fraction, 0.0);
        for (&count, high) in self.counts.iter().zip(Self::BOUNDS_MS.map(|ms| ms as f64)) {
            if count > 0 && rank <= count as f64 {
                return Some(low + (high - low) * rank / count as f64);
            }
            (rank, low) = (rank - count as f64, high);
        }
        (self.count() > 0).then_some(low)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_fall_in_their_buckets() {
        let mut waits = Waits::default();
        assert_eq!(waits.quantile_ms(0.5), None);
        [10, 11, 20, 60_000].into_iter().for_each(|ms| waits.record(Duration::from_millis(ms)));
        let quantiles = [0.25, 0.5, 1.0].map(|fraction| waits.quantile_ms(fraction).unwrap());
        assert_eq!(quantiles, [10.0, 15.0, 5000.0]);
    }
}
