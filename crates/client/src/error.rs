use bytes::Bytes;
use chunkcast_net::NetError;
use chunkcast_wire::{BadChunk, Bar, Wait};

use crate::ConnectError;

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
    /// Another kind. The write may take effect, but to repeat it with this key is of no use.
    #[error(
        "unavailable: the key was revoked or expired after these bytes were sent, so they may be \
         stored. Put the same bytes again with a valid key"
    )]
    KeyLapsed,
    /// In the 2 s within which this is said, voters that give no sign cannot be told from absent ones.
    #[error(
        "no-majority: too few voters are in reach, or they are too overloaded to answer; check them \
         and the network, then try again"
    )]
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
    /// For some seconds, a cut that comes while all is slow looks the same.
    #[error(
        "busy: the cluster or the link to it has more than it can take, unless a slow link has just \
         been cut; slow down and try again"
    )]
    Busy,
    /// A kind of [`Busy`](Error::Busy).
    #[error(
        "busy: the voters have no room for another client with this key; close idle clients, give \
         programs keys of their own, or raise the servers' limit on open files"
    )]
    TooManyClients,
    #[error(
        "busy: the servers' disks are full or have failed; retire runs, add servers or free space"
    )]
    NoSpace,
    #[error("conflict: this ID already holds other bytes; choose another ID")]
    Conflict,
    #[error("retired: this run was retired, and its IDs are never used again; choose another run")]
    Retired,
    #[error("sealed: this run was closed, and takes no new ID; choose another run")]
    Sealed,
    #[error(
        "over-quota: this would exceed a quota; see `quota list`, then free runs or have it raised"
    )]
    OverQuota,
    #[error(
        "the cursor lies beyond this cluster's newest commit, {newest}, or was never given out by its \
         log. It is mistyped, of another cluster, or from before a backup was put back; follow from the \
         beginning"
    )]
    CursorInFuture { newest: u64 },
    #[error(
        "denied: the key's role or prefixes do not allow this, or it is revoked, expired or of \
         another cluster"
    )]
    Denied,
    #[error("the cluster has no such server; `status` lists those that it has")]
    UnknownServer,
    #[error("the client's network thread has stopped; connect again")]
    Stopped,
}

/// What a program can act on. The numbers are the command's exit codes, and the C library's statuses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ErrorKind {
    Other = 1,
    BadInput = 2,
    NotFound = 3,
    Unavailable = 4,
    NoMajority = 5,
    Busy = 6,
    Conflict = 7,
    Retired = 8,
    Denied = 9,
    Sealed = 10,
    OverQuota = 11,
}

impl ErrorKind {
    pub const TRANSIENT: [ErrorKind; 3] =
        [ErrorKind::Unavailable, ErrorKind::NoMajority, ErrorKind::Busy];

    pub fn of_network(error: &NetError) -> ErrorKind {
        match error {
            NetError::NoRoute { .. } => ErrorKind::Unavailable,
            NetError::Io(_) => ErrorKind::Other,
            _ => ErrorKind::BadInput,
        }
    }
}

impl Error {
    pub fn kind(&self) -> ErrorKind {
        match self {
            Error::BadChunk(_) | Error::UnknownServer | Error::CursorInFuture { .. } => {
                ErrorKind::BadInput
            }
            Error::NotFound => ErrorKind::NotFound,
            Error::Unavailable | Error::Waiting(_) | Error::KeyLapsed => ErrorKind::Unavailable,
            Error::NoMajority | Error::AwaitingVoters | Error::RecoveryInMinority => {
                ErrorKind::NoMajority
            }
            Error::Busy | Error::TooManyClients | Error::NoSpace => ErrorKind::Busy,
            Error::Conflict => ErrorKind::Conflict,
            Error::Denied => ErrorKind::Denied,
            Error::Retired => ErrorKind::Retired,
            Error::Sealed => ErrorKind::Sealed,
            Error::OverQuota => ErrorKind::OverQuota,
            Error::Stopped => ErrorKind::Other,
        }
    }

    /// Whether the same call may succeed later.
    pub fn is_transient(&self) -> bool {
        ErrorKind::TRANSIENT.contains(&self.kind()) && *self != Error::KeyLapsed
    }
}

impl From<Bar> for Error {
    fn from(bar: Bar) -> Error {
        match bar {
            Bar::Sealed => Error::Sealed,
            Bar::OverQuota => Error::OverQuota,
            Bar::Doubtful => Error::Waiting(Wait::Doubt),
        }
    }
}

impl ConnectError {
    pub fn kind(&self) -> ErrorKind {
        match self {
            ConnectError::Key(_) | ConnectError::Network(NetError::WrongCluster { .. }) => {
                ErrorKind::Denied
            }
            ConnectError::Network(error) => ErrorKind::of_network(error),
            ConnectError::Thread(_) => ErrorKind::Other,
        }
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
