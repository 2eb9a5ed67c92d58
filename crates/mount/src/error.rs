//! Why a call fails.

use std::fmt::Display;
use std::time::Duration;

use chunkcast_client::{Error as ClusterError, ErrorKind, Wait};
use chunkcast_files::folding::Stop;
use tokio::time::{Instant, sleep};

pub const RETRY_PAUSE: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Error {
    pub kind: ErrorKind,
    /// What an operator must end, if that is the cause.
    pub wait: Option<Wait>,
    pub why: String,
}

pub type Result<T> = std::result::Result<T, Error>;

impl Error {
    pub fn new(kind: ErrorKind, why: impl ToString) -> Error {
        Error { kind, wait: None, why: why.to_string() }
    }

    /// For what no retry mends.
    pub fn other(why: impl ToString) -> Error {
        Error::new(ErrorKind::Other, why)
    }

    pub fn about(self, name: impl Display) -> Error {
        Error { why: format!("{name}: {}", self.why), ..self }
    }

    pub fn is_transient(&self) -> bool {
        ErrorKind::TRANSIENT.contains(&self.kind)
    }

    /// The voters have answered, but what they say leaves the question open.
    pub fn is_beyond_the_voters(&self) -> bool {
        matches!(self.wait, Some(Wait::Archive | Wait::Doubt))
    }
}

impl From<ClusterError> for Error {
    fn from(error: ClusterError) -> Error {
        let wait = if let ClusterError::Waiting(wait) = &error { Some(*wait) } else { None };
        Error { wait, ..Error::new(error.kind(), error) }
    }
}

impl From<chunkcast_series::Error> for Error {
    fn from(error: chunkcast_series::Error) -> Error {
        match error {
            chunkcast_series::Error::Cluster(error) => error.into(),
            error => Error::new(error.kind(), error),
        }
    }
}

impl From<Stop> for Error {
    fn from(stop: Stop) -> Error {
        match stop {
            Stop::Retired(_) => ClusterError::Retired.into(),
            Stop::Failed(error) => error.into(),
        }
    }
}

/// Tries `call` again while the voters may soon answer, until `patience` has passed. No try is cut short:
/// each of its requests has the client's timeout, so it lasts only as long as it makes progress.
pub async fn persist<T, F>(patience: Duration, mut call: impl FnMut() -> F) -> Result<T>
where
    F: Future<Output = Result<T>>,
{
    let deadline = Instant::now() + patience;
    loop {
        match call().await {
            Err(error)
                if error.is_transient()
                    && !error.is_beyond_the_voters()
                    && Instant::now() + RETRY_PAUSE < deadline =>
            {
                sleep(RETRY_PAUSE).await;
            }
            outcome => return outcome,
        }
    }
}
