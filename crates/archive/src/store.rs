//! Objects in a folder or a bucket. An object appears whole or not at all.

mod bucket;
mod connector;
mod folder;

use std::fmt::Display;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::Notify;

use self::bucket::{Bucket, Upload};
use self::folder::{DraftFile, Folder};
use crate::{Error, Layout, Place};

/// Cheap to clone.
#[derive(Clone)]
pub struct Store {
    place: Arc<Place>,
    backend: Backend,
    patience: Option<Duration>,
    read_ended: Arc<Notify>,
}

#[derive(Clone)]
enum Backend {
    Folder(Arc<Folder>),
    Bucket(Arc<Bucket>),
}

/// What may answer a read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Source {
    Any,
    /// The object is synced, and dropped from this machine's page cache first.
    Medium,
}

async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    tokio::task::spawn_blocking(work).await?
}

impl Store {
    /// It touches nothing yet.
    pub fn open(place: Place) -> Result<Store, Error> {
        let backend = match &place {
            Place::Folder(root) => Backend::Folder(Arc::new(Folder::new(root.clone()))),
            Place::Bucket { bucket, prefix, endpoint, region } => {
                let bucket = Bucket::new(bucket, prefix, endpoint.as_deref(), region.as_deref());
                let bad = |error| Error::BadPlace(format!("{place}: {error}"));
                Backend::Bucket(Arc::new(bucket.map_err(bad)?))
            }
        };
        Ok(Store { place: Arc::new(place), backend, patience: None, read_ended: Arc::default() })
    }

    /// Reads fail once none has ended for so long. Many that share a slow link may each take longer.
    pub fn with_patience(self, patience: Duration) -> Store {
        Store { patience: Some(patience), ..self }
    }

    async fn hangs(&self) -> io::Error {
        let Some(patience) = self.patience else { return std::future::pending().await };
        while tokio::time::timeout(patience, self.read_ended.notified()).await.is_ok() {}
        io::Error::new(io::ErrorKind::TimedOut, format!("no answer for {patience:?}"))
    }

    pub fn place(&self) -> &Place {
        &self.place
    }

    /// As much of `range` as the object has, and its whole length.
    pub async fn read(
        &self,
        key: &str,
        range: Range<u64>,
        source: Source,
    ) -> Result<(Bytes, u64), Error> {
        let read = async {
            match (self.backend.clone(), key.to_owned()) {
                (Backend::Folder(it), key) => blocking(move || it.read(&key, range, source)).await,
                (Backend::Bucket(it), key) => it.read(&key, range).await.map_err(io::Error::from),
            }
        };
        let read = tokio::select! {
            biased;
            read = read => read,
            error = self.hangs() => return Err(self.failure(key, error)),
        };
        self.read_ended.notify_waiters();
        read.map_err(|error| match error.kind() {
            io::ErrorKind::NotFound => Error::Missing(self.place.name_of(key)),
            _ => self.failure(key, error),
        })
    }

    /// Whether [`Self::create`] can keep its word. If not, only a name that follows from the content
    /// is safe from a slow upload of other bytes.
    pub async fn has_conditional_writes(&self, layout: &Layout) -> Result<bool, Error> {
        let (Backend::Bucket(it), key) = (&self.backend, layout.probe()) else { return Ok(true) };
        it.has_conditional_writes(&key).await.map_err(|error| self.failure(&key, error))
    }

    /// Begins an object of the run that has this `layout`. Without `replace`, one that appears
    /// meanwhile is kept, and this fails.
    pub async fn create(
        &self,
        layout: &Layout,
        key: &str,
        size: u64,
        replace: bool,
    ) -> Result<Draft, Error> {
        let state = match (self.backend.clone(), layout.clone()) {
            (Backend::Folder(it), layout) => {
                blocking(move || it.create(layout.folder())).await.map(DraftState::File)
            }
            (Backend::Bucket(it), _) => it.create(key, size, replace).map(DraftState::Upload),
        };
        let state = state.map_err(|error| self.failure(key, error))?;
        Ok(Draft { store: self.clone(), key: key.into(), replace, state })
    }

    /// Makes durable the names of all objects that were read from the [medium](Source::Medium).
    pub async fn sync_names(&self) -> Result<(), Error> {
        let Backend::Folder(folder) = self.backend.clone() else { return Ok(()) };
        blocking(move || folder.sync_names()).await.map_err(|error| self.failure("", error))
    }

    /// Removes what archivers that were killed have left. Call it once every object is there.
    pub async fn remove_drafts(&self, layout: Layout) {
        if let Backend::Folder(folder) = self.backend.clone() {
            // They only take space.
            let _ = blocking(move || folder.remove_drafts(layout.folder())).await;
        }
    }

    pub fn damaged(&self, key: &str) -> Error {
        Error::Damaged(self.place.name_of(key))
    }

    fn failure(&self, key: &str, why: impl Display) -> Error {
        Error::Store { object: self.place.name_of(key), why: why.to_string() }
    }
}

/// An object that is being written, and that no reader sees yet.
pub struct Draft {
    store: Store,
    key: String,
    replace: bool,
    state: DraftState,
}

enum DraftState {
    File(DraftFile),
    Upload(Upload),
}

impl Draft {
    pub async fn append(self, pieces: Vec<Bytes>) -> Result<Draft, Error> {
        let Draft { store, key, replace, state } = self;
        let state = match state {
            DraftState::File(it) => {
                blocking(move || it.append(&pieces)).await.map(DraftState::File)
            }
            DraftState::Upload(it) => it.append(pieces).await.map(DraftState::Upload),
        };
        let state = state.map_err(|error| store.failure(&key, error))?;
        Ok(Draft { store, key, replace, state })
    }

    pub async fn commit(self) -> Result<(), Error> {
        let replace = self.replace;
        let committed = match (self.state, self.key.clone()) {
            (DraftState::File(it), key) => blocking(move || it.commit(&key, replace)).await,
            (DraftState::Upload(it), _) => it.commit().await,
        };
        committed.map_err(|error| self.store.failure(&self.key, error))
    }
}
