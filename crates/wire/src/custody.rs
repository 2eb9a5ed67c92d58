use serde::{Deserialize, Serialize};

use crate::{CatalogueStatus, Founding, HistoryStatus, RecoveryStatus, ServerId};

/// What the log knows about data that it cannot account for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CustodyStatus {
    pub founding: Option<Founding>,
    /// How many retirements the log has committed.
    pub retirements: u64,
    /// Servers whose disks belong to another founding. They keep their chunks and take no part.
    pub foreign: Vec<ServerId>,
    /// How many copies each server keeps although the log has no use for them.
    pub unexplained: Vec<(ServerId, u64)>,
    /// For a log that `recover` made.
    pub recovery: Option<RecoveryStatus>,
    /// For a log that `init` made: the servers of the cluster file that it has not heard from, for
    /// as long as it refuses unknown IDs because of them.
    pub unheard: Vec<ServerId>,
    pub catalogue: CatalogueStatus,
    pub history: HistoryStatus,
    /// Servers that have yet to register with this log, report to it or answer its roll call, whether
    /// or not it still waits for them.
    pub unaccounted: Vec<ServerId>,
}
