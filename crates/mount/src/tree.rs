//! Asking the cluster what a name stands for. Each call is one try.

use std::time::{Duration, Instant};

use chunkcast_client::{
    ChunkId, Client, CommitTime, Error as ClusterError, ErrorKind, Run, RunSummary, Wait,
};
use chunkcast_files::{FileInfo, Files, INTERNAL_PREFIX, folder_of};
use quick_cache::sync::Cache;

use crate::Options;
use crate::error::{Error, Result};
use crate::masters::Masters;
use crate::names::{self, Answer, FRAMES_SUFFIX, MASTER_SUFFIX, Meaning, Stored, meaning};
use crate::node::Node;
use crate::views::Views;

/// A retirement or a revocation shows within this time, in every `stat` and `open` of a file.
pub const RUN_TRUSTED_FOR: Duration = Duration::from_secs(1);
const MAX_CHECKED_RUNS: usize = 4096;

pub struct Tree {
    pub files: Files,
    pub views: Views,
    pub masters: Masters,
    pub shows_series: bool,
    /// When each run, or file with no run, was last seen to be readable.
    checked: Cache<String, Instant>,
}

fn unit_of_retirement(id: &ChunkId) -> &str {
    Some(folder_of(id)).filter(|it| !it.is_empty()).unwrap_or(id.as_str())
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

    pub fn client(&self) -> &Client {
        self.files.client()
    }

    pub async fn find(&self, folder: &str, name: &str) -> Answer<Node> {
        if name.starts_with(INTERNAL_PREFIX) {
            return Ok(None);
        }
        let asked_at = Instant::now();
        let (id, stored) = match meaning(name) {
            Meaning::File(name) => {
                let id = format!("{folder}{name}");
                let file = self.file(&id).await.map(|it| it.map(Stored::File));
                (id, file)
            }
            Meaning::Folder(name) => {
                let id = format!("{folder}{name}");
                let found = self.has_folder(&format!("{id}/")).await;
                (id, found.map(|it| it.then_some(Stored::Folder)))
            }
            Meaning::Any(name) => {
                let id = format!("{folder}{name}");
                let stored = self.stored(&id).await;
                if names::is_free(&stored)
                    && let Some(node) = self.series(folder, name).await?
                {
                    return Ok(Some(node));
                }
                (id, stored)
            }
        };
        Ok(stored?.map(|it| match it {
            Stored::Folder => Node::folder(format!("{id}/")),
            Stored::File(file) => {
                self.checked.insert(unit_of_retirement(file.id()).into(), asked_at);
                Node::File { file, asked_at }
            }
        }))
    }

    async fn stored(&self, id: &str) -> Answer<Stored<FileInfo>> {
        let prefix = format!("{id}/");
        if self.leads_to_own_runs(&prefix) {
            return Ok(Some(Stored::Folder));
        }
        let (file, mut folder) = tokio::join!(self.file(id), self.folder_of_chunks(&prefix));
        if !matches!(file, Ok(Some(_))) {
            folder = self.or_other_signs(&prefix, folder).await;
        }
        let file = file.map(|it| it.map(|file| (file.clone(), file.confirmed)));
        names::stored(file, folder, id.contains('/'))
    }

    async fn file(&self, id: &str) -> Answer<FileInfo> {
        let Ok(id) = ChunkId::new(id) else { return Ok(None) };
        match self.files.locate(id).await {
            Err(ClusterError::NotFound) => Ok(None),
            file => Ok(Some(file?)),
        }
    }

    /// A retired run counts.
    pub async fn has_folder(&self, prefix: &str) -> Result<bool> {
        if self.leads_to_own_runs(prefix) {
            return Ok(true);
        }
        match self.or_other_signs(prefix, self.folder_of_chunks(prefix).await).await {
            Err(Error { kind: ErrorKind::Retired, .. }) => Ok(true),
            folder => Ok(folder?.is_some()),
        }
    }

    fn leads_to_own_runs(&self, prefix: &str) -> bool {
        self.client().grant().is_some_and(|it| !it.prefixes_within(prefix).is_empty())
    }

    async fn folder_of_chunks(&self, prefix: &str) -> Answer<()> {
        Ok((ChunkId::new(prefix).is_ok() && self.client().has_any(prefix).await?).then_some(()))
    }

    /// These cost the voters more: retired runs within the folder, and what is known of one in doubt.
    async fn or_other_signs(&self, prefix: &str, folder: Answer<()>) -> Answer<()> {
        let client = self.client();
        let is_in_doubt = matches!(folder, Err(Error { wait: Some(Wait::Doubt), .. }));
        if ChunkId::new(prefix).is_err() || folder != Ok(None) && !is_in_doubt {
            return folder;
        }
        let has_sign = client.first_retired_run(prefix).await?.is_some()
            || is_in_doubt && !client.list_known(prefix, None).await?.records.is_empty();
        if has_sign { Ok(Some(())) } else { folder }
    }

    /// The newest commit in a folder, at any depth. Outside every run, files at the top do not count.
    pub async fn last_commit(&self, prefix: &str) -> Result<Option<CommitTime>> {
        let (client, run) = (self.client(), Run::new(prefix).ok());
        if let Some(run) = run.clone().filter(|_| !self.leads_to_own_runs(prefix)) {
            return Ok(client.run_state(run).await?.summary.last_commit);
        }
        let (mut newest, mut after) = (None, None);
        loop {
            let page = client.runs_as_logged(run.clone(), after).await?;
            newest = page.runs.iter().map(|it: &RunSummary| it.last_commit).fold(newest, Ord::max);
            after = page.next;
            if after.is_none() {
                return Ok(newest);
            }
        }
    }

    /// The file of a series that has this name.
    async fn series(&self, folder: &str, name: &str) -> Answer<Node> {
        let master = name.strip_suffix(MASTER_SUFFIX);
        let stem = name.strip_suffix(FRAMES_SUFFIX).or(master).filter(|_| self.shows_series);
        let Some(run) = stem.and_then(|it| Run::new(&format!("{folder}{it}/")).ok()) else {
            return Ok(None);
        };
        let view = match self.views.now(&run).await {
            Err(error @ Error { kind: ErrorKind::Retired, .. }) => {
                return Ok(Some(Node::Unreadable { id: format!("{folder}{name}"), error }));
            }
            view => view?,
        };
        let Some(of) = view.map(|it| it.version.clone()) else { return Ok(None) };
        if master.is_none() {
            return Ok(Some(Node::Frames(of)));
        } else if !of.is_of_detector {
            return Ok(None);
        }
        let frames = self.stored(&format!("{}{FRAMES_SUFFIX}", run.stem())).await;
        if !names::is_free(&frames) {
            return frames.map(|_| None);
        }
        let master = self.masters.of(&of).await?;
        Ok(Some(Node::Master { of, identity: master.identity, size: master.bytes.len() as u64 }))
    }

    /// For how much longer a file that was found at this time is taken to be readable.
    pub fn trust_left(&self, id: &ChunkId, asked_at: Instant) -> Duration {
        let checked_at = self.checked.get(unit_of_retirement(id)).unwrap_or(asked_at);
        RUN_TRUSTED_FOR.saturating_sub(checked_at.max(asked_at).elapsed())
    }

    /// Fails if the file has been retired or its key revoked, though the kernel still has its bytes.
    pub async fn check(&self, id: &ChunkId, asked_at: Instant) -> Result<()> {
        if self.trust_left(id, asked_at).is_zero() {
            let asked_at = Instant::now();
            self.client().locate(id.clone()).await?;
            self.checked.insert(unit_of_retirement(id).into(), asked_at);
        }
        Ok(())
    }
}
