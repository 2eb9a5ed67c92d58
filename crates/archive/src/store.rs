//! Objects in a folder or a bucket. An object appears whole or not at all.

mod bucket;
mod connector;
mod folder;
mod medium;
pub(crate) mod meter;
mod patience;
mod threads;
mod trust;

use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use self::bucket::{Bucket, Upload};
use self::folder::{DraftFile, Folder};
use self::meter::Reading;
use self::patience::{Load, Patience};
use crate::{Error, Layout, Place, Simulation};

/// Cheap to clone.
#[derive(Clone)]
pub struct Store {
    place: Arc<Place>,
    backend: Backend,
    patience: Arc<Patience>,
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
    /// The object is synced, and read past this machine's page cache.
    Medium,
}

/// What is at a place, before anything is written there.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Presence {
    /// A bucket, or a folder that was [prepared](Store::prepare).
    Prepared,
    /// Any other folder. It may be a mount point whose file system is away.
    Unprepared,
    Absent,
    /// It lies beneath this folder, which seems to be such a mount point.
    Unmounted(PathBuf),
}

/// Where a run's files would go on this machine now. No path in it leads through a link.
pub struct Site {
    pub root: PathBuf,
    /// The run's folder, which may not exist yet.
    pub folder: PathBuf,
    /// The innermost mount point around that.
    pub mount: PathBuf,
    /// One further in, which `/etc/fstab` lists.
    pub missing_mount: Option<PathBuf>,
    /// Its device and inode, which change if its file system goes.
    pub mount_identity: Option<(u64, u64)>,
    /// A link leads there from the root, and it has files but has never had the run's archive.
    pub is_borrowed: bool,
    /// The run's folder is on the root file system, or on one that lives in memory.
    pub is_on_system_disk: bool,
    /// The device and inode of the run's folder, which are the same by whatever link or mount.
    pub identity: Option<(u64, u64)>,
}

impl Store {
    /// It touches nothing yet. Its calls fail once none of them has ended or got a byte for `patience`.
    pub fn open(place: Place, patience: Duration) -> Result<Store, Error> {
        let backend = match &place {
            Place::Folder(root) => {
                Backend::Folder(Arc::new(Folder::new(Simulation::real_path(root))))
            }
            Place::Bucket { bucket, prefix, endpoint, region } => {
                let bucket = Bucket::new(bucket, prefix, endpoint.as_deref(), region.as_deref());
                let bad = |error| Error::BadPlace(format!("{place}: {error}"));
                Backend::Bucket(Arc::new(bucket.map_err(bad)?))
            }
        };
        Ok(Store { place: Arc::new(place), backend, patience: Arc::new(Patience::new(patience)) })
    }

    pub fn place(&self) -> &Place {
        &self.place
    }

    /// Whether the environment has other keys by now than those with which it was opened.
    pub(crate) fn has_old_keys(&self) -> bool {
        matches!(&self.backend, Backend::Bucket(it) if it.has_old_keys())
    }

    /// When and why the bucket will delete an object, if it has said so of any that was used here.
    pub fn expiry(&self) -> Option<String> {
        let Backend::Bucket(bucket) = &self.backend else { return None };
        bucket.remarks().expiry
    }

    pub(crate) fn bytes_read(&self) -> u64 {
        self.patience.meter.bytes()
    }

    /// `why` a call has timed out, with the failure that the store keeps trying to get past.
    pub(crate) fn explain_timeout(&self, why: &str) -> String {
        match &self.backend {
            Backend::Bucket(it) if let Some(last) = it.remarks().failure => {
                format!("{why}: {last}")
            }
            _ => why.into(),
        }
    }

    async fn call<T>(
        &self,
        key: &str,
        work: impl Future<Output = io::Result<T>>,
    ) -> Result<T, Error> {
        self.patience.wait_for(work).await.map_err(|error| self.failure(key, error))
    }

    /// As much of `range` as the object has, and its whole length.
    pub async fn read(
        &self,
        key: &str,
        range: Range<u64>,
        source: Source,
    ) -> Result<(Bytes, u64), Error> {
        let _load = (source == Source::Medium).then(|| self.patience.load(range.end - range.start));
        let reading = Reading::new(self.patience.meter.clone());
        let count = move |bytes| reading.count(bytes);
        let read = async {
            match (&self.backend, key.to_owned()) {
                (Backend::Folder(it), key) => {
                    it.run(move |it| it.read(&key, range, source, &count)).await
                }
                (Backend::Bucket(it), key) => Ok(it.read(&key, range, count).await?),
            }
        };
        self.patience.wait_for(read).await.map_err(|error| match error.kind() {
            io::ErrorKind::NotFound => Error::Missing(self.place.name_of(key)),
            _ if medium::is_bad_data(&error) => {
                Error::Unreadable { object: self.place.name_of(key), why: error.to_string() }
            }
            _ => self.failure(key, error),
        })
    }

    pub async fn presence(&self) -> Result<Presence, Error> {
        let Backend::Folder(folder) = &self.backend else { return Ok(Presence::Prepared) };
        self.call("", folder.run(|it| it.presence())).await
    }

    /// `None` for a bucket.
    pub async fn site(&self, layout: &Layout) -> Result<Option<Site>, Error> {
        let (Backend::Folder(folder), layout) = (&self.backend, layout.clone()) else {
            return Ok(None);
        };
        self.call("", folder.run(move |it| Ok(Some(it.site(layout.folder()))))).await
    }

    /// Whether a link within the run's folder leads to this object, out of the place.
    pub async fn is_linked_in(&self, layout: &Layout, key: &str) -> Result<bool, Error> {
        let (Backend::Folder(folder), layout, name) =
            (&self.backend, layout.clone(), key.to_owned())
        else {
            return Ok(false);
        };
        self.call(key, folder.run(move |it| it.is_linked_in(layout.folder(), &name))).await
    }

    /// The same place, by a path that leads through no link.
    pub async fn resolved_place(&self) -> Result<Place, Error> {
        let Backend::Folder(folder) = &self.backend else { return Ok(self.place().clone()) };
        self.call("", folder.run(|it| Ok(Place::Folder(it.resolved_root())))).await
    }

    /// Whether one missing mount may hide both this place and `other`.
    pub async fn may_be_hidden_with(&self, other: &Place) -> Result<bool, Error> {
        let (Backend::Folder(folder), Place::Folder(other)) = (&self.backend, other.clone()) else {
            return Ok(false);
        };
        self.call("", folder.run(move |it| it.may_be_hidden_with(&other))).await
    }

    /// From now on it takes an object only while the file system of this site stays mounted.
    pub fn stay_on(&self, site: &Site) {
        if let Backend::Folder(folder) = &self.backend {
            folder.stay_on(site);
        }
    }

    /// Makes the folder, and marks it as an archive's. Without that mark it takes no object.
    pub async fn prepare(&self) -> Result<(), Error> {
        let Backend::Folder(folder) = &self.backend else { return Ok(()) };
        self.call("", folder.run(|it| it.prepare())).await
    }

    /// Whether [`Self::create`] can keep its word. If not, only a name that follows from the content
    /// is safe from a slow upload of other bytes.
    pub async fn has_conditional_writes(&self, layout: &Layout) -> Result<bool, Error> {
        let (key, drafts) = (layout.probe(), layout.folder().to_owned());
        match &self.backend {
            Backend::Folder(it) => self.call(&key, it.run(move |it| it.probe(&drafts))).await,
            Backend::Bucket(it) => {
                self.call(&key, async { Ok(it.has_conditional_writes(&key).await?) }).await
            }
        }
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
        let create = async {
            match (&self.backend, layout.clone()) {
                (Backend::Folder(it), layout) => {
                    it.run(move |it| it.create(layout.folder())).await.map(DraftState::File)
                }
                (Backend::Bucket(it), _) => it.create(key, size, replace).map(DraftState::Upload),
            }
        };
        let (state, load) = (self.call(key, create).await?, self.patience.load(size));
        Ok(Draft { store: self.clone(), key: key.into(), replace, state, load })
    }

    /// Whether `other` is this store by another name: it shows an object that has just been written here.
    /// The `nonce` must be random.
    pub async fn is_same_as(
        &self,
        other: &Store,
        layout: &Layout,
        nonce: u64,
    ) -> Result<bool, Error> {
        let identity = async |it: &Store| Ok(it.site(layout).await?.and_then(|it| it.identity));
        if let Some(own) = identity(self).await?
            && identity(other).await? == Some(own)
        {
            return Ok(true);
        }
        // A place that is full must not keep the runs in the cluster that it has already.
        match self.shows_in(other, layout, nonce).await {
            Err(error) => other.shows_in(self, layout, nonce).await.map_err(|_| error),
            shown => shown,
        }
    }

    async fn shows_in(&self, other: &Store, layout: &Layout, nonce: u64) -> Result<bool, Error> {
        let key = layout.trial(nonce);
        self.create(layout, &key, 0, true).await?.commit().await?;
        let shown = other.read(&key, 0..0, Source::Any).await;
        // It is empty, so a bucket that allows no deletion may keep it.
        let _ = match (&self.backend, key.clone()) {
            (Backend::Folder(it), name) => {
                self.call(&key, it.run(move |it| it.remove(&name))).await
            }
            (Backend::Bucket(it), _) => self.call(&key, async { Ok(it.remove(&key).await?) }).await,
        };
        match shown {
            Err(Error::Missing(_)) => Ok(false),
            shown => shown.map(|_| true),
        }
    }

    /// Makes durable the names of all objects that were read from the [medium](Source::Medium).
    pub async fn sync_names(&self) -> Result<(), Error> {
        let Backend::Folder(folder) = &self.backend else { return Ok(()) };
        while self.call("", folder.run(|it| it.sync_next_folder())).await? {}
        Ok(())
    }

    /// Removes what archivers that were killed have left.
    pub async fn remove_drafts(&self, layout: Layout) {
        if let Backend::Folder(folder) = &self.backend {
            // They only take space.
            let _ = self.call("", folder.run(move |it| it.remove_drafts(layout.folder()))).await;
        }
    }

    pub fn damaged(&self, key: &str) -> Error {
        Error::Damaged(self.place.name_of(key))
    }

    fn failure(&self, key: &str, why: io::Error) -> Error {
        let timed_out = why.kind() == io::ErrorKind::TimedOut;
        let why = if timed_out { self.explain_timeout(&why.to_string()) } else { why.to_string() };
        Error::Store { object: self.place.name_of(key), why, timed_out }
    }
}

/// An object that is being written, and that no reader sees yet.
pub struct Draft {
    store: Store,
    key: String,
    replace: bool,
    state: DraftState,
    load: Load,
}

enum DraftState {
    File(DraftFile),
    Upload(Upload),
}

impl Draft {
    pub async fn append(self, pieces: Vec<Bytes>) -> Result<Draft, Error> {
        let Draft { store, key, replace, state, load } = self;
        let append = async {
            match state {
                DraftState::File(it) => {
                    it.folder().run(move |_| it.append(&pieces)).await.map(DraftState::File)
                }
                DraftState::Upload(it) => it.append(pieces).await.map(DraftState::Upload),
            }
        };
        let state = store.call(&key, append).await?;
        Ok(Draft { store, key, replace, state, load })
    }

    pub async fn commit(self) -> Result<(), Error> {
        let Draft { store, key, replace, state, load: _load } = self;
        let commit = async {
            match (state, key.clone()) {
                (DraftState::File(it), key) => {
                    it.folder().run(move |_| it.commit(&key, replace)).await
                }
                (DraftState::Upload(it), _) => it.commit().await,
            }
        };
        store.call(&key, commit).await
    }
}

#[cfg(test)]
mod tests;
