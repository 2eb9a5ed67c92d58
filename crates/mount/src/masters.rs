//! NXmx master files. `chunkcast-nxmx` writes them, so that the geometry has one implementation.

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use chunkcast_client::Bytes;
use quick_cache::Weighter;
use quick_cache::unsync::Cache;
use tokio::process::Command;
use tokio::sync::Semaphore;

use crate::error::{Error, Result};
use crate::inodes::{Identity, identity};
use crate::names::FRAMES_SUFFIX;
use crate::views::Version;

const MAX_BYTES: u64 = 256 << 20;
const PROGRAMS_AT_ONCE: usize = 2;
/// The program compresses a detector's mask and flat field, which takes seconds.
pub const PATIENCE: Duration = Duration::from_secs(60);

/// How to run `chunkcast-nxmx`.
#[derive(Clone, Debug)]
pub struct Exporter {
    pub program: PathBuf,
    pub arguments: Vec<String>,
    /// It names the mount's cluster and key.
    pub environment: Vec<(&'static str, OsString)>,
}

#[derive(Clone)]
pub struct Master {
    pub identity: Identity,
    pub bytes: Bytes,
}

#[derive(Clone)]
struct ByMemory;

impl Weighter<Identity, Master> for ByMemory {
    fn weight(&self, _: &Identity, master: &Master) -> u64 {
        master.bytes.len() as u64
    }
}

pub struct Masters {
    exporter: Option<Exporter>,
    known: Mutex<Cache<Identity, Master, ByMemory>>,
    programs: Semaphore,
}

impl Masters {
    pub fn new(exporter: Option<Exporter>) -> Masters {
        let known = Mutex::new(Cache::with_weighter(1024, MAX_BYTES, ByMemory));
        Masters { exporter, known, programs: Semaphore::new(PROGRAMS_AT_ONCE) }
    }

    pub fn can_be_made(&self) -> bool {
        self.exporter.is_some()
    }

    fn known(&self) -> MutexGuard<'_, Cache<Identity, Master, ByMemory>> {
        self.known.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub async fn of(&self, version: &Version) -> Result<Master> {
        let exporter = self.exporter.as_ref().ok_or_else(|| {
            Error::other("a master needs chunkcast-nxmx; install it, and mount again")
        })?;
        let known = || self.known().get(&version.identity).cloned();
        if let Some(master) = known() {
            return Ok(master);
        }
        let _turn = self.programs.acquire().await.map_err(Error::other)?;
        if let Some(master) = known() {
            return Ok(master);
        }
        let folder = tempfile::tempdir().map_err(Error::other)?;
        let bytes = exporter.write(version, &folder.path().join("master")).await?;
        let master = Master { identity: identity("master", version.run.prefix(), &bytes), bytes };
        self.known().insert(version.identity, master.clone());
        Ok(master)
    }
}

impl Exporter {
    async fn write(&self, Version { run, frames, .. }: &Version, path: &Path) -> Result<Bytes> {
        let name = run.stem().rsplit('/').next().unwrap_or_default();
        let mut command = Command::new(&self.program);
        command.args(&self.arguments).envs(self.environment.clone());
        command.args([format!("--frames={frames}"), format!("--link=./{name}{FRAMES_SUFFIX}")]);
        command.args(["--", run.prefix()]).arg(path).stdin(Stdio::null()).kill_on_drop(true);
        let failed = |why| Error::other(format_args!("{}: {why}", self.program.display()));
        let output = command.output().await.map_err(failed)?;
        if !output.status.success() {
            return Err(Error::other(String::from_utf8_lossy(&output.stderr).trim()));
        }
        Ok(std::fs::read(path).map_err(failed)?.into())
    }
}
