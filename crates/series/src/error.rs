use std::time::Duration;

use chunkcast_client::ErrorKind;
use chunkcast_wire::{BadChunk, ChunkId, Wait};
use tokio::time::Instant;

const ARCHIVE_FAILS: chunkcast_client::Error = chunkcast_client::Error::Waiting(Wait::Archive);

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
    /// An evicted run gains nothing, so a follower does not wait for its archive for ever.
    #[error("{}", ARCHIVE_FAILS)]
    ArchiveFails,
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
            Error::ArchiveFails => ARCHIVE_FAILS.kind(),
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

/// Since when a reader that tries again by itself has got nothing but failures of an archive.
#[derive(Default)]
pub struct ArchiveOutage(Option<Instant>);

impl ArchiveOutage {
    /// The error to give for a read that `began` then. After `timeout` that is [`Error::ArchiveFails`].
    pub fn judge(&mut self, error: Error, began: Instant, timeout: Duration) -> Error {
        if error != Error::Cluster(ARCHIVE_FAILS) || self.0.get_or_insert(began).elapsed() < timeout
        {
            return error;
        }
        self.end();
        Error::ArchiveFails
    }

    pub fn end(&mut self) {
        self.0 = None;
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
