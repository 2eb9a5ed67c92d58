//! The two streams between a pair of voters.

use serde::{Deserialize, Serialize};

/// A voter has two streams to each other voter, so that heartbeats and votes never wait behind
/// entries or snapshots, however slow the link is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Channel {
    Control,
    Bulk,
}
