//! A folder that goes away with its owner, even one that is killed: a benchmark can leave tens of
//! gigabytes, possibly in memory.

use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use crate::child::Child;
use crate::folder;
use crate::process::{self, Lifetime, Slot};

const PREFIX: &str = "chunkcast-bench-";

pub struct Scratch {
    pub dir: PathBuf,
    /// It waits for its standard input to close, which the kernel sees to if we cannot.
    janitor: Option<std::process::Child>,
}

impl Scratch {
    /// A new folder inside `parent`. Unless `keep` is set, it is removed when this is dropped.
    pub fn new(parent: &Path, keep: bool) -> Result<Scratch> {
        let dir = std::fs::create_dir_all(parent)
            .and_then(|()| tempfile::Builder::new().prefix(PREFIX).tempdir_in(parent))
            .and_then(|dir| dir.keep().canonicalize())
            .with_context(|| format!("cannot write in {}; choose a --dir", parent.display()))?;
        let mut janitor = Child::Janitor.command(&dir, Lifetime::Detached)?;
        janitor.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        let janitor = if keep { None } else { Some(janitor.spawn()?) };
        Ok(Scratch { dir, janitor })
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        if let Err(error) = stop_all_in(&self.dir) {
            eprintln!("{error:#}");
        }
        // Waiting closes its input first.
        let _ = self.janitor.as_mut().map(std::process::Child::wait);
    }
}

fn stop_all_in(dir: &Path) -> Result<()> {
    let slots = std::fs::read_dir(dir)?.flatten().map(|entry| Slot { dir: entry.path() });
    process::stop(&slots.collect::<Vec<_>>(), Duration::ZERO)
}

/// The janitor's main function.
pub fn sweep_when_abandoned(dir: &Path) -> Result<()> {
    let name = dir.file_name().unwrap_or_default().to_string_lossy();
    ensure!(name.starts_with(PREFIX), "{} is no scratch folder", dir.display());
    let _ = std::io::copy(&mut std::io::stdin(), &mut std::io::sink());
    stop_all_in(dir)?;
    folder::remove(dir)
}
