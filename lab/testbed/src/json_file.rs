//! The small files through which the testbed's processes tell each other things.

use std::fs;
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result};
use chunkcast_sys::Draft;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Replaces the file at a stroke, so that no reader sees half of it.
pub fn save(path: &Path, value: &impl Serialize) -> Result<()> {
    let bytes = serde_json::to_vec(value)?;
    let write = || {
        let mut draft = Draft::new(path, 0o666)?;
        draft.file().write_all(&bytes)?;
        draft.publish()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

pub fn load<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    serde_json::from_slice(&bytes).with_context(|| format!("{} is damaged", path.display()))
}
