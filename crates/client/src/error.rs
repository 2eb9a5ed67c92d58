use bytes::Bytes;
use chunkcast_wire::{BadChunk, Wait};

/// Why a call failed.
///
/// After [`Unavailable`](Error::Unavailable), and any other error that
/// [is transient](Error::is_transient), a write may still take effect. Writing the same bytes
/// under the same ID again settles it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    BadChunk(#[from] BadChunk),
    /// The word of a current majority of the voters.
    #[error("not-found: no chunk has this ID")]
    NotFound,
    #[error("unavailable: the servers that are needed did not answer; try again, and see `status`")]
    Unavailable,
    /// A kind of [`Unavailable`](Error::Unavailable) that may need an operator.
    #[error("unavailable: {0}")]
    Waiting(Wait),
    #[error("no-majority: too few voters are in reach; check them and the network, then try again")]
    NoMajority,
    /// A kind of [`NoMajority`](Error::NoMajority) that may need an operator.
    #[error(
        "no-majority: most voters run, but after `init`, a power cut or a restore they must hear \
         from more voters, as their disks may be old copies. `status` names the silent ones. \
         Start any that is off; for one that runs, `doctor` says what is wrong. If \
         no voter's folder was restored, `chunkcast resume` goes on without them. So does starting \
         each running voter once with \
         `chunkcast server FILE --trust-disk`"
    )]
    AwaitingVoters,
    /// Another such kind.
    #[error(
        "no-majority: the log is being recovered, and most servers or most of the old voters have \
         yet to join it, so the old log may be live. Start or reconnect those that `status` names, \
         or name any that are gone for good in `chunkcast recover --lost`"
    )]
    RecoveryInMinority,
    #[error("busy: the cluster has more writes than it can take; slow down and try again")]
    Busy,
    #[error(
        "busy: the servers' disks are full or have failed; retire runs, add servers or free space"
    )]
    NoSpace,
    #[error("conflict: this ID already holds other bytes; choose another ID")]
    Conflict,
    #[error("retired: this run was retired, and its IDs are never used again; choose another run")]
    Retired,
    #[error(
        "the cursor lies beyond this cluster's newest commit, {newest}, so it is mistyped or of \
         another cluster; follow from the beginning"
    )]
    CursorInFuture { newest: u64 },
    #[error("denied: the key is of another cluster, or its role does not allow this")]
    Denied,
    #[error("the cluster has no such server; `status` lists those that it has")]
    UnknownServer,
    #[error("the client's network thread has stopped; connect again")]
    Stopped,
}

impl Error {
    /// Whether the same call may succeed later.
    pub fn is_transient(&self) -> bool {
        matches!(
            self,
            Error::Unavailable
                | Error::NoMajority
                | Error::Waiting(_)
                | Error::AwaitingVoters
                | Error::RecoveryInMinority
                | Error::Busy
                | Error::NoSpace
        )
    }
}

/// A write that was given up, with its bytes, so that the caller can keep them elsewhere.
#[derive(thiserror::Error)]
#[error("{error}")]
pub struct PutError {
    pub error: Error,
    pub bytes: Bytes,
}

impl std::fmt::Debug for PutError {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "PutError({:?}, {} bytes)", self.error, self.bytes.len())
    }
}
