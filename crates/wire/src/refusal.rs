use serde::{Deserialize, Serialize};

/// Why a node will not do something now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Refusal {
    /// A bound is reached. Try again soon.
    Busy,
    /// The node is not in touch with a majority of the voters.
    NoMajority,
    /// The node has no good copy, or is not ready.
    Unavailable,
    /// The disk is full or has failed.
    NoSpace,
    /// The key's role or limits do not allow it.
    Denied,
    /// It names a server that the cluster does not have.
    UnknownServer,
    /// A recovery may have left the log without a chunk of this name. See [`Doubt`](crate::Doubt).
    Doubtful,
    /// `Busy`, for the log's sake, so another server would say the same. Only a [`Report`](crate::Report) has it.
    LogBehind,
}
