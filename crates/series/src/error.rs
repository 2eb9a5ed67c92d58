use chunkcast_client::ErrorKind;
use chunkcast_wire::{BadChunk, ChunkId};

/// Why a call on a series failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// Something that the caller handed in can never be stored.
    #[error("{0}")]
    Invalid(String),
    /// The word of a current majority of the voters.
    #[error("not-found: {0}")]
    NotFound(String),
    #[error("conflict: {0}")]
    Conflict(String),
    #[error("{id} has a name that belongs to a series, but {why}")]
    Malformed { id: ChunkId, why: String },
    /// After a transient one, a frame may still take effect. Putting it again settles it.
    #[error(transparent)]
    Cluster(#[from] chunkcast_client::Error),
}

impl Error {
    pub fn kind(&self) -> ErrorKind {
        match self {
            Error::Invalid(_) => ErrorKind::BadInput,
            Error::NotFound(_) => ErrorKind::NotFound,
            Error::Conflict(_) => ErrorKind::Conflict,
            Error::Malformed { .. } => ErrorKind::Other,
            Error::Cluster(error) => error.kind(),
        }
    }

    /// Whether the same call may succeed later.
    pub fn is_transient(&self) -> bool {
        matches!(self, Error::Cluster(error) if error.is_transient())
    }

    pub(crate) fn malformed(id: &ChunkId, why: impl Into<String>) -> Error {
        Error::Malformed { id: id.clone(), why: why.into() }
    }
}

impl From<BadChunk> for Error {
    fn from(bad: BadChunk) -> Error {
        Error::Invalid(bad.to_string())
    }
}

pub(crate) fn require(holds: bool, otherwise: impl FnOnce() -> String) -> Result<(), Error> {
    if holds { Ok(()) } else { Err(Error::Invalid(otherwise())) }
}
