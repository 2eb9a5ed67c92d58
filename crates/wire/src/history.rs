//! How the log and a server tell that the other has gone back in time.

use serde::{Deserialize, Serialize};

use crate::{Founding, Mark, ServerId, Session};

/// A committed entry of a log.
///
/// A log that is put back from a backup gives out the same terms and indexes again. So each leader
/// begins an *epoch* with a random name, and no other history has that epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogPosition {
    pub founding: Founding,
    pub epoch: u64,
    pub index: u64,
}

impl LogPosition {
    /// Whether every log that has this entry is sure to have the other.
    pub fn covers(self, other: LogPosition) -> bool {
        (self.founding, self.epoch) == (other.founding, other.epoch) && self.index >= other.index
    }
}

/// How far a server has come, as it tells its voter before it says anything else to the log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerProgress {
    /// Counts these messages, so that the answer to an earlier one is not taken for this one's.
    pub number: u64,
    /// The session that this process has on all its disks.
    pub session: Option<Session>,
    /// The newest entry that it has heard of.
    pub position: Option<LogPosition>,
    /// The highest number among the claims that it has sent.
    pub last_claim: u64,
    /// By disk.
    pub marks: Vec<Mark>,
}

/// What the servers have said of the log's history.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryStatus {
    /// The log has lost commits, and stays closed until `recover` replaces it.
    pub went_back: bool,
    /// Servers that know of an entry which the log lacks.
    pub ahead: Vec<ServerId>,
    /// The log stays closed until the silent ones among these could not have held a chunk alone, or
    /// until all have shown their positions if the voters went on beside two empty folders.
    pub awaited: Vec<ServerId>,
    /// Names the roll call that awaits them, or is 0.
    pub roll_call: u64,
}

impl HistoryStatus {
    pub fn needs_recovery(&self) -> bool {
        self.went_back || !self.ahead.is_empty()
    }
}
