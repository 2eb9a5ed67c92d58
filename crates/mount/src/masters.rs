//! NXmx master files. `chunkcast-nxmx` writes them, so that the geometry has one implementation.

use std::ffi::OsString;
use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use chunkcast_client::{Bytes, ErrorKind};
use quick_cache::Weighter;
use quick_cache::unsync::Cache;
use tokio::process::Command;
use tokio::sync::Semaphore;

use crate::error::{Error, Result};
use crate::flights::Flights;
use crate::inodes::{Identity, identity};
use crate::lock;
use crate::names::FRAMES_SUFFIX;
use crate::views::Version;

const MAX_BYTES: u64 = 256 << 20;
const PROGRAMS_AT_ONCE: usize = 2;
/// The program takes seconds, and its requests have timeouts. After this long it hangs.
const PATIENCE: Duration = Duration::from_secs(600);
/// How the program's last words name a failure that may pass.
const OUTAGES: [&str; 3] = ["nxmx: unavailable:", "nxmx: no-majority:", "nxmx: busy:"];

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
    exporter: Option<Arc<Exporter>>,
    known: Arc<Mutex<Cache<Identity, Master, ByMemory>>>,
    programs: Arc<Semaphore>,
    flights: Flights<Identity, Master>,
}

impl Masters {
    pub fn new(exporter: Option<Exporter>) -> Masters {
        Masters {
            exporter: exporter.map(Arc::new),
            known: Mutex::new(Cache::with_weighter(1024, MAX_BYTES, ByMemory)).into(),
            programs: Semaphore::new(PROGRAMS_AT_ONCE).into(),
            flights: Flights::default(),
        }
    }

    pub fn can_be_made(&self) -> bool {
        self.exporter.is_some()
    }

    pub async fn of(&self, version: &Version) -> Result<Master> {
        let exporter = self.exporter.clone().ok_or_else(|| {
            Error::other("a master needs chunkcast-nxmx; install it, and mount again")
        })?;
        if let Some(master) = lock(&self.known).get(&version.identity) {
            return Ok(master.clone());
        }
        let (known, programs, of) = (self.known.clone(), self.programs.clone(), version.clone());
        let write = async move {
            let _turn = programs.acquire().await.map_err(Error::other)?;
            let written = tokio::time::timeout(PATIENCE, exporter.write(&of)).await;
            let bytes = written.map_err(|_| Error::other("chunkcast-nxmx hangs"))??;
            let master = Master { identity: identity("master", of.run.prefix(), &bytes), bytes };
            lock(&known).insert(of.identity, master.clone());
            Ok(master)
        };
        self.flights.join(version.identity, write).0.await
    }
}

impl Exporter {
    async fn write(&self, Version { run, frames, .. }: &Version) -> Result<Bytes> {
        let private = Permissions::from_mode(0o700);
        let folder =
            tempfile::Builder::new().permissions(private).tempdir().map_err(Error::other)?;
        let path = folder.path().join("master");
        let name = run.stem().rsplit('/').next().unwrap_or_default();
        let mut command = Command::new(&self.program);
        command.args(&self.arguments).envs(self.environment.clone());
        command.args([format!("--frames={frames}"), format!("--link=./{name}{FRAMES_SUFFIX}")]);
        command.args(["--", run.prefix()]).arg(&path).stdin(Stdio::null()).kill_on_drop(true);
        let failed = |why| Error::other(format_args!("{}: {why}", self.program.display()));
        let output = command.output().await.map_err(failed)?;
        if !output.status.success() {
            let why = String::from_utf8_lossy(&output.stderr);
            let is_outage = OUTAGES.iter().any(|it| why.contains(it));
            let kind = if is_outage { ErrorKind::Unavailable } else { ErrorKind::Other };
            return Err(Error::new(kind, why.trim()));
        }
        Ok(std::fs::read(path).map_err(failed)?.into())
    }
}
