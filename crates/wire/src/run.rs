//! Runs: the chunks whose IDs share a folder-like prefix, and are retired together.

use std::borrow::Borrow;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{BadChunk, ChunkId, CommitTime, RunStage};

/// The run `a/b` is every ID that starts with `a/b/`. So `run1` does not include `run10/0`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Run(String);

impl Run {
    /// A closing slash may be given or left out.
    pub fn new(name: &str) -> Result<Run, BadChunk> {
        let name = ChunkId::new(name.strip_suffix('/').unwrap_or(name))?;
        Ok(Run(ChunkId::new(&format!("{name}/"))?.to_string()))
    }

    /// The innermost run that has this ID, unless the ID belongs to none.
    pub fn around(id: &ChunkId) -> Option<Run> {
        Run::new(&id.as_str()[..=id.as_str().rfind('/')?]).ok()
    }

    /// With its closing slash.
    pub fn prefix(&self) -> &str {
        &self.0
    }

    /// The prefix less its closing slash, for making IDs and keys. Given to [`Run::new`] it may name
    /// the run around this one, so users are shown the run itself.
    pub fn stem(&self) -> &str {
        &self.0[..self.0.len() - 1]
    }

    /// Sorts just after every ID of the run, since the digit 0 is the character after the slash.
    pub fn past(&self) -> String {
        format!("{}0", self.stem())
    }

    /// Sorts before every other ID of the run.
    pub fn first_id(&self) -> ChunkId {
        ChunkId::new(&self.0).expect("checked when it was made")
    }
}

/// What a run holds, with all the runs within it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunSummary {
    pub run: Run,
    /// These two count what is in the cluster.
    pub chunks: u64,
    pub bytes: u64,
    /// These two still count the chunks of inner runs that have been retired.
    pub first_commit: Option<CommitTime>,
    pub last_commit: Option<CommitTime>,
    pub stage: RunStage,
    /// These two count what is only in archives.
    pub evicted_chunks: u64,
    pub evicted_bytes: u64,
}

/// One page of runs, in order of their prefixes. It may be empty although more follow.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunPage {
    pub runs: Vec<RunSummary>,
    /// What to pass as `after` for the next page, if there may be one.
    pub next: Option<Run>,
}

/// One page of retired runs, in order of their prefixes. It may be empty although more follow.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetiredPage {
    pub runs: Vec<Run>,
    /// What to pass as `from` for the next page, if there is one.
    pub next: Option<String>,
}

impl FromStr for Run {
    type Err = BadChunk;

    fn from_str(name: &str) -> Result<Run, BadChunk> {
        Run::new(name)
    }
}

impl TryFrom<String> for Run {
    type Error = BadChunk;

    fn try_from(name: String) -> Result<Run, BadChunk> {
        Run::new(&name)
    }
}

impl From<Run> for String {
    fn from(run: Run) -> String {
        run.0
    }
}

impl Borrow<str> for Run {
    fn borrow(&self) -> &str {
        &self.0
    }
}

/// A name that reads back as this run. So the closing slash stays after another slash, and after white
/// space, which a table or a shell would lose.
impl fmt::Display for Run {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let needs_slash = self.stem().ends_with(|it: char| it == '/' || it.is_whitespace());
        if needs_slash { self.prefix() } else { self.stem() }.fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_has_a_name() {
        assert_eq!(Run::new("beam/7/"), Run::new("beam/7"));
        assert!(Run::new("").is_err() && Run::new("/").is_err());
    }

    #[test]
    fn every_name_reads_back_as_its_run() {
        for prefix in ["a/", "a//", "a///", "//", "/a/", "a/ /", "a//b/"] {
            let name = Run::new(prefix).unwrap().to_string();
            assert_eq!(Run::new(name.trim()).unwrap().prefix(), prefix);
        }
    }
}
