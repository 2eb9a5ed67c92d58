//! Archives of runs: their format, the folders and buckets that hold them, and verified reads.
//!
//! Nothing here needs a cluster. The digest of a manifest vouches for the pages of its index, and those
//! for every chunk. `docs/reference/archive-format.md` has the format.
//!
//! Calls must run inside a Tokio runtime, except those of [`Archives`], which has its own.

mod allowance;
mod archive;
mod cache;
mod format;
mod layout;
mod place;
mod simulated;
mod store;

use tokio_util::task::AbortOnDropHandle;

pub use self::archive::{Archive, Content, Finding, inspect};
pub use self::cache::Archives;
pub use self::format::{Entry, Manifest, PAGE_CHUNKS, PageRef};
pub use self::layout::{Layout, OWN_FOLDER, is_plain};
pub use self::place::Place;
pub use self::simulated::Simulation;
pub use self::store::{Draft, Presence, Site, Source, Store};

/// What a runtime should allow, so that many folders can hang and leave threads for the others.
pub const BLOCKING_THREADS: usize = 8192;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// Trying again cannot help.
    #[error("{0}")]
    BadPlace(String),
    /// The store has failed, or is out of reach.
    #[error("{object}: {why}")]
    Store { object: String, why: String, timed_out: bool },
    #[error("{0} is missing")]
    Missing(String),
    #[error("{0} is damaged")]
    Damaged(String),
    /// The file system reports an error for this file's data. A bad sector does, and so may a bad link.
    #[error("{object}: {why}")]
    Unreadable { object: String, why: String },
}

/// Runs `work` in a task of its own, which ends if the result is no longer awaited.
pub async fn in_task<T: Send + 'static>(work: impl Future<Output = T> + Send + 'static) -> T {
    match AbortOnDropHandle::new(tokio::spawn(work)).await.map_err(|it| it.try_into_panic()) {
        Ok(result) => result,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and is about to drop the caller too.
        Err(Err(_)) => std::future::pending().await,
    }
}
