//! Finding what a name stands for.

use std::sync::Arc;
use std::time::Duration;

use chunkcast_client::{ChunkId, CommitTime, Error as ClusterError, ErrorKind, Run, RunStage};
use chunkcast_files::folding::list_records;
use chunkcast_files::{FileInfo, Files, INTERNAL_PREFIX, folder_of};
use chunkcast_wire::MAX_ID_BYTES;
use quick_cache::sync::Cache;
use tokio::time::Instant;

use crate::Options;
use crate::error::{Error, Result, persist};
use crate::inodes::{Identity, identity, identity_of_file};
use crate::masters::{self, Masters};
use crate::names::{FRAMES_SUFFIX, MASTER_SUFFIX, Meaning, meaning};
use crate::views::{Version, Views};

/// A retirement or a revocation shows within this time, in every path and every `open`.
const RUN_TRUSTED_FOR: Duration = Duration::from_secs(1);
/// A file's name and size never change, and its `open` asks about its run.
const FILE_TRUSTED_FOR: Duration = Duration::from_secs(10);
const MAX_CHECKED_RUNS: usize = 4096;

pub enum Node {
    /// With the start of its IDs.
    Folder(String),
    File(FileInfo),
    Frames(Version),
    Master {
        of: Version,
        identity: Identity,
        size: u64,
    },
}

impl Node {
    pub fn identity(&self) -> Identity {
        match self {
            Node::Folder(prefix) => identity("folder", prefix, &[]),
            Node::File(file) => identity_of_file(file),
            Node::Frames(Version { identity, .. }) | Node::Master { identity, .. } => *identity,
        }
    }

    /// Its ID or its run, for messages.
    pub fn name(&self) -> &str {
        match self {
            Node::Folder(prefix) => prefix,
            Node::File(file) => file.id().as_str(),
            Node::Frames(version) | Node::Master { of: version, .. } => version.run.prefix(),
        }
    }

    pub fn size(&self) -> u64 {
        match self {
            Node::Folder(_) => 0,
            Node::File(FileInfo { size, .. })
            | Node::Frames(Version { size, .. })
            | Node::Master { size, .. } => *size,
        }
    }

    pub fn time(&self) -> Option<CommitTime> {
        match self {
            Node::Folder(_) => None,
            Node::File(file) => file.record.committed_at,
            Node::Frames(version) | Node::Master { of: version, .. } => version.time,
        }
    }

    /// How long the kernel may take its name to stand for it.
    pub fn trusted_for(&self) -> Duration {
        match self {
            Node::File(_) => FILE_TRUSTED_FOR,
            Node::Frames(it) | Node::Master { of: it, .. } if !it.is_whole => Duration::ZERO,
            _ => RUN_TRUSTED_FOR,
        }
    }
}

pub struct Tree {
    pub files: Files,
    pub views: Views,
    pub masters: Masters,
    pub shows_series: bool,
    /// When each run, or file with no run, was last seen to be readable.
    checked: Cache<String, Instant>,
}

impl Tree {
    pub fn new(files: Files, options: &Options) -> Tree {
        Tree {
            views: Views::new(files.clone(), options.channel.clone()),
            masters: Masters::new(options.exporter.clone()),
            shows_series: options.shows_series,
            checked: Cache::new(MAX_CHECKED_RUNS),
            files,
        }
    }

    pub fn timeout(&self) -> Duration {
        self.files.client().timeout()
    }

    /// `None` is a majority's word that nothing has this name.
    pub async fn find(&self, folder: &str, name: &str) -> Result<Option<Arc<Node>>> {
        let node = match persist(self.timeout(), || self.find_once(folder, name)).await? {
            Some(Node::Frames(of)) if name.ends_with(MASTER_SUFFIX) => {
                let master = persist(masters::PATIENCE, || self.masters.of(&of)).await?;
                Some(Node::Master {
                    of,
                    identity: master.identity,
                    size: master.bytes.len() as u64,
                })
            }
            node => node,
        };
        Ok(node.map(Arc::new))
    }

    async fn find_once(&self, folder: &str, name: &str) -> Result<Option<Node>> {
        match meaning(name) {
            _ if name.starts_with(INTERNAL_PREFIX) => Ok(None),
            Meaning::File(name) => self.file(&format!("{folder}{name}")).await,
            Meaning::Folder(name) => self.folder(format!("{folder}{name}/")).await,
            Meaning::Any(name) => match self.stored(&format!("{folder}{name}")).await {
                // A key that is limited to the run may not ask about the name beside it.
                absent @ (Ok(None) | Err(Error { kind: ErrorKind::Denied, .. })) => {
                    self.series(folder, name).await?.map_or(absent, |it| Ok(Some(it)))
                }
                stored => stored,
            },
        }
    }

    async fn stored(&self, id: &str) -> Result<Option<Node>> {
        match self.file(id).await {
            Ok(None) => self.folder(format!("{id}/")).await,
            Err(error) if matches!(error.kind, ErrorKind::Denied | ErrorKind::Retired) => {
                self.folder(format!("{id}/")).await?.map(Some).ok_or(error)
            }
            file => file,
        }
    }

    async fn file(&self, id: &str) -> Result<Option<Node>> {
        let Ok(id) = ChunkId::new(id) else { return Ok(None) };
        match self.files.locate(id).await {
            Err(ClusterError::NotFound) => Ok(None),
            file => Ok(Some(Node::File(file?))),
        }
    }

    async fn folder(&self, prefix: String) -> Result<Option<Node>> {
        if prefix.len() > MAX_ID_BYTES || ChunkId::new(&prefix).is_err() {
            return Ok(None);
        }
        // A run's count is cheap. Only a listing knows of evicted, retired and permitted runs within it.
        let state = match Run::new(&prefix) {
            Ok(run) => self.files.client().run_state(run).await.map(|it| it.summary),
            Err(_) => Err(ClusterError::Denied),
        };
        let exists = match state {
            Ok(summary) if summary.stage == RunStage::Retired => Err(ClusterError::Retired)?,
            Ok(summary) if summary.chunks > 0 => true,
            Ok(_) | Err(ClusterError::Denied) => list_records(&self.files, (&prefix, "/"), "", 1)
                .await
                .map(|first| !first.files.is_empty() || !first.folders.is_empty())?,
            Err(error) => Err(error)?,
        };
        Ok(exists.then_some(Node::Folder(prefix)))
    }

    /// The frames of the series that this name is a file of.
    async fn series(&self, folder: &str, name: &str) -> Result<Option<Node>> {
        let master = name.strip_suffix(MASTER_SUFFIX);
        let stem = name.strip_suffix(FRAMES_SUFFIX).or(master).filter(|_| self.shows_series);
        let Some(run) = stem.and_then(|it| Run::new(&format!("{folder}{it}/")).ok()) else {
            return Ok(None);
        };
        let Some(view) = self.views.now(&run).await? else { return Ok(None) };
        if master.is_some() {
            let is_free = match self.stored(&format!("{}{FRAMES_SUFFIX}", run.stem())).await {
                Err(Error { kind: ErrorKind::Denied, .. }) => true,
                stored => stored?.is_none(),
            };
            if !is_free || !view.version.is_of_detector {
                return Ok(None);
            }
        }
        Ok(Some(Node::Frames(view.version.clone())))
    }

    /// Fails if the file has been retired or its key revoked, though the kernel still has its bytes.
    pub async fn check(&self, id: &ChunkId) -> Result<()> {
        let name = Some(folder_of(id)).filter(|it| !it.is_empty()).unwrap_or(id.as_str());
        if self.checked.get(name).is_none_or(|at| at.elapsed() >= RUN_TRUSTED_FOR) {
            let asked_at = Instant::now();
            persist(self.timeout(), || async { Ok(self.files.client().locate(id.clone()).await?) })
                .await?;
            self.checked.insert(name.into(), asked_at);
        }
        Ok(())
    }
}
