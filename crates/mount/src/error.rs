//! Why a call fails, and what the kernel is told.

use std::fmt::Display;
use std::time::Duration;

use chunkcast_client::ErrorKind;
use chunkcast_files::folding::Stop;
use tokio::time::{Instant, sleep, timeout_at};

const RETRY_PAUSE: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Error {
    pub kind: ErrorKind,
    pub why: String,
}

pub type Result<T> = std::result::Result<T, Error>;

impl Error {
    pub fn new(kind: ErrorKind, why: impl ToString) -> Error {
        Error { kind, why: why.to_string() }
    }

    /// For what no retry mends.
    pub fn other(why: impl ToString) -> Error {
        Error::new(ErrorKind::Other, why)
    }

    pub fn about(self, name: impl Display) -> Error {
        Error { why: format!("{name}: {}", self.why), ..self }
    }
}

impl From<chunkcast_client::Error> for Error {
    fn from(error: chunkcast_client::Error) -> Error {
        Error::new(error.kind(), error)
    }
}

impl From<chunkcast_series::Error> for Error {
    fn from(error: chunkcast_series::Error) -> Error {
        Error::new(error.kind(), error)
    }
}

impl From<Stop> for Error {
    fn from(stop: Stop) -> Error {
        match stop {
            Stop::Retired(_) => chunkcast_client::Error::Retired.into(),
            Stop::Failed(error) => error.into(),
        }
    }
}

/// Tries `call` until its answer is one that no retry changes, or `patience` has passed.
pub async fn persist<T, F>(patience: Duration, mut call: impl FnMut() -> F) -> Result<T>
where
    F: Future<Output = Result<T>>,
{
    let deadline = Instant::now() + patience;
    loop {
        let late = |_| Err(chunkcast_client::Error::Unavailable.into());
        match timeout_at(deadline, call()).await.unwrap_or_else(late) {
            Err(error)
                if ErrorKind::TRANSIENT.contains(&error.kind)
                    && Instant::now() + RETRY_PAUSE < deadline =>
            {
                sleep(RETRY_PAUSE).await;
            }
            outcome => return outcome,
        }
    }
}
